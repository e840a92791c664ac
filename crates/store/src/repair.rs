//! Importing only those slices of a repair that the store lacks.
//!
//! When part of an index is lost, all that is known of it is a range of tags and stamps, and most of
//! that range may be intact in other tables. A second copy of those would stay until it is trimmed,
//! and each further loss would add another. So the index is asked first. If a slice that it lists
//! turns out to be damaged too, that is a loss of its own, and is reported and repaired as one.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{ShardId, Slice, Stamp, Tag};

use super::Store;
use super::reads::Question;
use super::shard_meta::ShardGeneration;

/// Each tag of `slices` with the stamp just before its first, and the last stamp of all.
pub(super) fn range_of(slices: &[Slice]) -> (Vec<(Tag, Stamp)>, Stamp) {
    let (mut starts, mut through) = (BTreeMap::new(), Stamp::ZERO);
    for Slice { tag, mark, .. } in slices {
        let start = starts.entry(*tag).or_insert(Stamp::MAX);
        (*start, through) = (mark.stamp.previous().min(*start), through.max(mark.stamp));
    }
    (starts.into_iter().collect(), through)
}

impl Store {
    /// As [`Store::import`], but leaves out what is here already. That takes a look at the disk, so
    /// the slices are written later. A call of [`Store::mended`] waits for them.
    pub fn import_lacking(&mut self, id: ShardId, slices: Vec<Slice>) {
        if let Some(shard) = self.shards.present.get_mut(&id).filter(|_| !slices.is_empty()) {
            shard.pending_imports += 1;
            self.ask(id, Question::Lacking(slices));
        }
    }

    /// Whether slices given to [`Store::import_lacking`] have yet to be written.
    pub fn has_pending_imports(&self, shard: ShardId) -> bool {
        self.shards.present.get(&shard).is_some_and(|shard| shard.pending_imports > 0)
    }

    /// Whether the shard has no known damage, and a restart would bring none back.
    pub fn is_whole(&self, shard: ShardId) -> bool {
        self.shards.present.get(&shard).is_some_and(|it| it.gaps.is_empty() && it.mended.is_empty())
    }

    pub(super) fn finish_import(
        &mut self,
        (id, tenancy): (ShardId, ShardGeneration),
        mut slices: Vec<Slice>,
        listed: &BTreeSet<(Tag, Stamp)>,
    ) {
        let Some(shard) = self.shards.present.get_mut(&id).filter(|it| it.tenancy == tenancy)
        else {
            return;
        };
        shard.pending_imports -= 1;
        let filled = std::mem::take(&mut shard.filled_by_pending);
        slices.retain(|slice| !listed.contains(&(slice.tag, slice.mark.stamp)));
        self.import(slices);
        filled.into_iter().for_each(|gap| self.mended(id, gap.tag, gap.after, gap.through));
    }
}
