//! Noticing that the log no longer has what a task has read.
//!
//! A shard that is restored from a backup forgets its last records, and then gives their offsets to
//! new ones. A task that went by offsets alone would skip those, or take what a sender produces a
//! second time for new events. So a cursor names the last slice that was consumed by its stamp as
//! well, which a new record never shares, and the log must agree with it in three places:
//!
//! - A read resumes just before that slice, so each shard must deliver it first ([`TruncationCheck`]).
//! - Every slice must lie on the same side of the cursor by stamp as by offset ([`InputPosition::fits`]).
//! - An input that delivers nothing must not end before that slice ([`Task::last_read`]).

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tagline_log::{OffsetGaps, ShardId, Slice, SliceMeta, Stamp, Tag};

use super::inputs::InputPosition;
use super::{Task, TaskError};
use crate::graph::InputGroup;

impl InputPosition {
    /// Whether a slice can be of the history that this cursor was in. A gap is a separate fault.
    #[inline]
    pub fn fits(&self, slice: &SliceMeta) -> bool {
        match slice.stamp.cmp(&self.stamp) {
            Ordering::Less => slice.end_offset() <= self.offset,
            Ordering::Equal => (slice.offset..=slice.end_offset()).contains(&self.offset),
            Ordering::Greater => slice.offset >= self.offset,
        }
    }
}

/// For each shard, the record that a resumed read must start with, until it has.
///
/// A shard that has this record has everything before it too. The task's hold keeps it from being
/// trimmed.
#[derive(Default)]
pub struct TruncationCheck(BTreeMap<ShardId, (Stamp, Tag)>);

impl TruncationCheck {
    /// Checks the read's next slices.
    pub fn confirm(&mut self, slices: &[Slice], task: &Task) -> Result<(), TaskError> {
        for slice in slices {
            if self.0.is_empty() {
                break;
            } else if let Some((stamp, tag)) = self.0.remove(&slice.shard)
                && stamp != slice.mark.stamp
            {
                return Err(task.diverged(tag, slice.shard));
            }
        }
        Ok(())
    }
}

impl Task {
    /// What a read of this feed must start with, if it starts at the feed's cursor.
    pub fn overlap(&self, feed: InputGroup) -> TruncationCheck {
        if self.inputs.backlog_start(feed).is_some() || self.inputs.lacks_cursor(feed) {
            return TruncationCheck::default();
        }
        let mut records = BTreeMap::new();
        self.inputs.reached.for_each(|(tag, shard), reached| {
            if self.inputs.is_in(tag, feed) {
                let last = records.entry(shard).or_insert((reached.stamp, tag));
                *last = (reached.stamp, tag).max(*last);
            }
        });
        TruncationCheck(records)
    }

    /// Learns of offsets that never had records, so that it does not take those for lost.
    pub fn note_gaps(&mut self, news: &[(Tag, OffsetGaps)]) {
        news.iter().for_each(|(tag, gaps)| self.inputs.gaps.entry(*tag).or_default().merge(gaps));
        if !news.is_empty() {
            self.recount_consumed();
        }
    }

    /// The partitions that these slices would have it start, with their first stamps.
    pub fn first_slices(&mut self, slices: &[Slice]) -> Vec<(Tag, Stamp)> {
        let mut firsts = BTreeMap::new();
        for slice in slices.iter().filter(|it| !it.tag.is_shared()) {
            if self.inputs.position(slice.tag, slice.shard).is_none() {
                firsts.entry(slice.tag).or_insert(slice.mark);
            }
        }
        firsts.retain(|&tag, _| self.inputs.furthest(tag).is_none());
        firsts.into_iter().map(|(tag, mark)| (tag, mark.stamp)).collect()
    }

    /// Learns where a partition that it has yet to start begins, which can be inside a slice.
    pub fn note_first_offset(&mut self, partition: Tag, offset: u64) {
        self.inputs.first_offsets.insert(partition, offset);
    }

    /// The first offset of a partition that it has not processed, if it has processed any.
    pub fn reached_offset(&self, partition: Tag) -> Option<u64> {
        self.inputs.furthest(partition).map(|(reached, _)| reached.offset)
    }

    /// The stamp of the last slice that it has read of each input, on each shard.
    pub fn last_read(&self) -> BTreeMap<(Tag, ShardId), Stamp> {
        let mut stamps = BTreeMap::new();
        self.inputs.reached.for_each(|input, reached| stamps.extend([(input, reached.stamp)]));
        stamps
    }

    /// The fault of finding that `shard` lacks what the task has had of an input or its changelog.
    pub fn diverged(&self, tag: Tag, shard: ShardId) -> TaskError {
        let is_changelog = tag == self.changelog();
        let name = if is_changelog { "its changelog".into() } else { self.name_of(tag) };
        TaskError::Diverged { name, shard }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_fits_only_if_its_stamp_and_its_offsets_are_on_the_same_side_of_the_cursor() {
        let cursor = InputPosition { offset: 20, stamp: Stamp(5), watermark: None, uncapped: None };
        let fits = |stamp, offset| {
            cursor.fits(&SliceMeta {
                stamp: Stamp(stamp),
                offset,
                count: 10,
                ..SliceMeta::default()
            })
        };
        assert!(fits(4, 0) && fits(5, 10) && fits(5, 15) && fits(6, 20));
        assert!(!fits(4, 15) && !fits(5, 0) && !fits(6, 0) && !fits(6, 15));
    }
}
