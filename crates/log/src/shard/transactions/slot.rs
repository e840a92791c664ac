//! One transaction's slot on one shard, and the cursors by which each batch is published once.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::numbering::Numbering;
use crate::shard::Tags;
use crate::transaction::{Extent, Piece, SlotHeader, SlotState, StagedBatch, TransactionRefusal};
use crate::validation::MAX_COUNT;
use crate::{FieldSince, Refusal, SliceRange, Stamp, Tag};

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Slot {
    pub header: SlotHeader,
    /// No other slot has it meanwhile, so a long transaction pins nobody else's bytes.
    pub staging: Tag,
    pub phase: SlotPhase,
    /// The uptime from which it is overdue.
    pub deadline_ms: u64,
    /// Never empty. The share of a tag that has moved on no longer changes. It keeps the batches here
    /// until the next home has published them.
    pub shares: BTreeMap<Tag, Share>,
}

/// A slot only goes on to a later phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum SlotPhase {
    Open,
    /// A recovery may have lost some of its batches.
    Doubted,
    Committed,
}

/// One tag's batches that are still to be published.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Share {
    /// Where they lie among other tags' batches: an extent for each home that the tag has had, oldest
    /// first. The start of the first is the cursor.
    extents: Vec<Extent>,
    /// The sum of their counts.
    pub count: u64,
    /// The sum of their lengths.
    pub bytes: u64,
    /// It stays empty if the first batch was staged before format 23. The table of producers then judges them all.
    #[serde(with = "FieldSince::<23>")]
    pub numbering: Numbering,
    /// For how long [outages](super::delays) have kept it waiting.
    #[serde(with = "FieldSince::<23>")]
    pub delay_ms: u64,
}

impl Share {
    /// Gives the count before it.
    pub fn add(&mut self, batch: StagedBatch, extent: Extent) -> u64 {
        match self.extents.last_mut().filter(|last| last.staging == extent.staging) {
            Some(last) => last.through = extent.through,
            None => self.extents.push(extent),
        }
        let before = self.count;
        self.count = before.saturating_add(batch.count.into()).min(MAX_COUNT);
        self.bytes += batch.data.len() as u64;
        before
    }

    /// Its first extent, if a copy of `read` has all of that one's next batches.
    fn continued_by(&mut self, read: Extent) -> Option<&mut Extent> {
        let first = self.extents.first_mut()?;
        (first.staging == read.staging && (read.after..read.through).contains(&first.after))
            .then_some(first)
    }

    pub fn may_lie_in(&self, range: &SliceRange) -> bool {
        let overlaps = |it: &Extent| it.after.max(range.after) < it.through.min(range.through);
        self.extents.iter().any(|it| it.staging == range.tag && overlaps(it))
    }

    pub fn is_sound(&self) -> bool {
        self.count.max(self.bytes) <= MAX_COUNT
            && self.extents.iter().all(|it| it.after < it.through)
    }
}

impl Slot {
    pub fn check_open(&self, owner: u64) -> Result<(), Refusal> {
        let is_open = self.phase == SlotPhase::Open && self.header.owner == owner;
        is_open.then_some(()).ok_or(TransactionRefusal::NotOpen.into())
    }

    /// Moves the cursors past a piece, and gives those of its batches that they had yet to pass.
    pub fn pass<'a>(
        &mut self,
        source: u64,
        piece: Piece<&'a [u8]>,
        tags: &Tags,
    ) -> Vec<StagedBatch<'a>> {
        let is_here = |tag| tags.moved(tag).is_none();
        let is_due = |&(stamp, batch): &(Stamp, StagedBatch)| {
            let Some(share) = self.shares.get_mut(&batch.tag).filter(|_| is_here(batch.tag)) else {
                return false;
            };
            let has_it = |it: &mut Extent| it.after < stamp && stamp <= it.through;
            // After a recovery, another slot may have got the staging tag that an extent points to.
            let is_due =
                batch.source == source && share.continued_by(piece.extent).is_some_and(has_it);
            if is_due {
                share.count = share.count.saturating_sub(batch.count.into());
                share.bytes = share.bytes.saturating_sub(batch.data.len() as u64);
            }
            is_due
        };
        let batches = piece
            .batches
            .iter()
            .filter_map(|&(stamp, slice)| Some((stamp, StagedBatch::parse(slice)?)));
        let due = Vec::from_iter(batches.filter(is_due).map(|(_, batch)| batch));
        for (_, share) in self.shares.iter_mut().filter(|(tag, _)| is_here(**tag)) {
            match share.continued_by(piece.extent) {
                Some(first) if first.through > piece.extent.through => {
                    first.after = piece.extent.through
                }
                Some(_) => _ = share.extents.remove(0),
                None => {}
            }
        }
        due
    }

    /// Forgets the tags that are here and have nothing left to publish.
    pub fn forget_published(&mut self, tags: &Tags) {
        let is_done =
            |&tag: &Tag, share: &mut Share| share.extents.is_empty() && tags.moved(tag).is_none();
        for (tag, Share { count, .. }) in self.shares.extract_if(.., is_done) {
            if count > 0 {
                let name = &self.header.name;
                tracing::warn!(name, %tag, count, "records of a committed transaction were lost");
            }
        }
    }

    /// No share needs a slice of the staging tag at or below this stamp.
    pub fn needed_above(&self) -> Stamp {
        let extents = self.shares.values().flat_map(|share| &share.extents);
        extents
            .filter(|it| it.staging == self.staging)
            .map(|it| it.after)
            .min()
            .unwrap_or(Stamp::MAX)
    }

    /// What the next piece should be a copy of.
    pub fn next_extent(&self, tags: &Tags) -> Option<Extent> {
        let here = self.shares.iter().filter(|(tag, _)| tags.moved(**tag).is_none());
        let join = |all: Extent, next: Extent| match next.staging == all.staging {
            true => Extent {
                after: all.after.min(next.after),
                through: all.through.max(next.through),
                ..all
            },
            false => all,
        };
        here.filter_map(|(_, share)| share.extents.first().copied()).reduce(join)
    }

    pub fn state(&self, tags: &Tags) -> SlotState {
        let is_committed = self.phase == SlotPhase::Committed;
        let next = self.next_extent(tags).filter(|_| is_committed);
        let departed =
            self.shares.keys().filter_map(|&tag| Some((tag, tags.moved(tag)?.to))).collect();
        SlotState { is_committed, next, departed }
    }
}
