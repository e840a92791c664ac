//! Slices that the disk fails to read. They may be intact, so their table is kept until they are replaced.
//!
//! They are reported like damage, so that the owner fetches them from its peers. Such a gap is a *doubt*.
//! The table is rewritten again now and then, and the result is thrown away unless it lacks only slices whose
//! gaps have been mended. If reads succeed again first, the doubts are withdrawn. None of this is saved:
//! after a restart the table is still there, and a read that still fails begins it all again.

use std::time::Duration;

use super::shard_meta::{Gap, Shard};
use super::table_compaction::{Loss, TableCompaction};
use super::{Event, Store};

/// A table that is kept because some of it cannot be read.
#[derive(Default)]
pub(super) struct KeptTable {
    /// What has been reported of it.
    losses: Vec<Loss>,
    retry_at: Duration,
}

impl Loss {
    fn includes(&self, other: &Self) -> bool {
        self.tenancy == other.tenancy
            && [other.tags.start(), other.tags.end()].iter().all(|it| self.tags.contains(it))
            && self.after <= other.after
            && other.through <= self.through
    }

    fn overlaps(&self, gap: Gap) -> bool {
        self.tags.contains(&gap.tag) && gap.within(self.after, self.through).is_some()
    }
}

impl Shard {
    /// The gaps that are not doubts.
    pub fn lasting_gaps(&self) -> Vec<Gap> {
        let mut gaps = self.gaps.clone();
        self.doubts.iter().for_each(|&(_, doubt)| _ = gaps.remove(doubt));
        gaps.iter().collect()
    }

    /// Makes a doubt of a gap that is about to be added, if it only narrows doubts down.
    pub fn inherit_doubt(&mut self, part: Gap) {
        let overlaps =
            |it: &Gap| it.tag == part.tag && it.within(part.after, part.through).is_some();
        if let Some(&(table, _)) = self.doubts.iter().find(|it| overlaps(&it.1))
            && !self.lasting_gaps().iter().any(overlaps)
        {
            self.doubts.push((table, part));
        }
    }
}

impl Store {
    /// The kept tables whose next rewrite is not due.
    pub(super) fn waiting_tables(&self) -> Vec<u32> {
        let doubts = || self.shards.present.values().flat_map(|shard| &shard.doubts);
        let early = self.maintenance.kept.iter().filter(|(_, kept)| self.now < kept.retry_at);
        early.map(|it| *it.0).filter(|&table| doubts().any(|it| it.0 == table)).collect()
    }

    /// Judges a finished rewrite. If it may replace its inputs, it is left with the losses that are news.
    pub(super) fn may_replace_inputs(&mut self, rewrite: &mut TableCompaction) -> bool {
        let [input] = &rewrite.inputs[..] else { return true };
        let table = input.table.number;
        let mut kept = self.maintenance.kept.remove(&table).unwrap_or_default();
        let (open, replaced): (Vec<_>, Vec<_>) =
            kept.losses.drain(..).partition(|loss| self.is_in_doubt(loss));
        let is_replaced = |loss: &Loss| replaced.iter().any(|it| it.includes(loss));
        // A shard that has been removed is not repaired, but a crash may bring it back.
        let is_present =
            |loss: &Loss| self.shards.present.values().any(|it| it.tenancy == loss.tenancy);
        rewrite.losses.retain(|loss| !is_replaced(loss) || !is_present(loss));
        if !rewrite.has_skipped_pages || !rewrite.losses.iter().any(is_present) {
            return true;
        }
        for loss in open.iter().filter(|it| !rewrite.losses.contains(it)) {
            self.withdraw_doubts(table, Some(loss));
        }
        for loss in &rewrite.losses {
            if !open.contains(loss) || !self.is_in_doubt(loss) {
                self.note_loss(loss, Some(table));
            }
        }
        kept.losses = replaced.into_iter().chain(rewrite.losses.drain(..)).collect();
        kept.retry_at = self.now + self.config.read_retry_time;
        self.maintenance.kept.insert(table, kept);
        false
    }

    fn is_in_doubt(&self, loss: &Loss) -> bool {
        let shards = self.shards.present.values().filter(|it| it.tenancy == loss.tenancy);
        shards.flat_map(|shard| shard.gaps.iter()).any(|gap| loss.overlaps(gap))
    }

    /// Ends the doubts about tables that have been replaced, or have nothing live left.
    pub(super) fn forget_tables(&mut self, tables: &[u32]) {
        for &table in tables {
            self.maintenance.kept.remove(&table);
            self.withdraw_doubts(table, None);
        }
    }

    /// Those about a table, or only those within one of its losses.
    fn withdraw_doubts(&mut self, table: u32, loss: Option<&Loss>) {
        for (&id, shard) in &mut self.shards.present {
            let is_meant =
                |gap| loss.is_none_or(|it| it.tenancy == shard.tenancy && it.overlaps(gap));
            let doubts = shard.doubts.extract_if(.., |it| it.0 == table && is_meant(it.1));
            for (_, gap @ Gap { tag, after, through }) in Vec::from_iter(doubts) {
                shard.close_gap(gap);
                self.events.push_back(Event::Readable { shard: id, tag, after, through });
            }
        }
    }
}
