//! Noticing that the log no longer has what a task has read.
//!
//! A shard that is restored from a backup forgets its last records, and then gives their offsets to
//! new ones. A task that went by offsets alone would skip those, or take what a sender produces a
//! second time for new events. So a cursor names the last slice that was consumed by its stamp as
//! well, which a new record never shares, and the log must agree with it in three places:
//!
//! - A read resumes just before that slice, so each shard must deliver it first, unless it has expired ([`TruncationCheck`]).
//! - Every slice must lie on the same side of the cursor by stamp as by offset ([`InputPosition::fits`]).
//! - An input that delivers nothing must not end before that slice ([`Task::last_read`]).

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tagline_log::{OffsetGaps, Position, ShardId, Slice, SliceMeta, Stamp, Tag, TagInfo};

use super::inputs::{InputPosition, Inputs};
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

/// What a resumed read must start with, until it has.
#[derive(Default)]
pub struct TruncationCheck {
    /// For a read from one cursor, each shard's record. A shard that has it has everything before it too.
    by_shard: BTreeMap<ShardId, (Stamp, Tag)>,
    /// For a read of each partition from its own position, each partition's slice.
    by_partition: BTreeMap<(Tag, ShardId), Stamp>,
    /// The shards that [`TruncationCheck::poll_overtaken`] has named.
    overtaken: Vec<ShardId>,
}

/// No shard is recovered so soon after it has taken a record.
const QUICKEST_RECOVERY_NS: u64 = 2_000_000_000;

impl TruncationCheck {
    /// The shuffled records that have yet to come, although these much later slices have. Each is given once.
    pub fn poll_overtaken(&mut self, slices: &[Slice]) -> Vec<(Tag, Position)> {
        let mut due = Vec::new();
        for (&shard, &(stamp, tag)) in self.by_shard.iter().filter(|it| it.1.1.is_shared()) {
            let is_much_later = |it: &Slice| it.mark.stamp > stamp.plus(QUICKEST_RECOVERY_NS);
            if !self.overtaken.contains(&shard) && slices.iter().any(is_much_later) {
                self.overtaken.push(shard);
                due.push((tag, Position { stamp, shard }));
            }
        }
        due
    }

    /// Checks the read's next slices.
    pub fn confirm(&mut self, slices: &[Slice], task: &Task) -> Result<(), TaskError> {
        self.first_lacking(slices).map_or(Ok(()), |(tag, shard)| Err(task.diverged(tag, shard)))
    }

    fn first_lacking(&mut self, slices: &[Slice]) -> Option<(Tag, ShardId)> {
        for &Slice { tag, shard, mark, .. } in slices.iter().filter(|it| !it.tag.is_announcements())
        {
            if self.by_shard.is_empty() && self.by_partition.is_empty() {
                break;
            }
            let own = self.by_partition.remove(&(tag, shard)).map(|stamp| (stamp, tag));
            if let Some((stamp, tag)) = own.or_else(|| self.by_shard.remove(&shard))
                && stamp != mark.stamp
            {
                return Some((tag, shard));
            }
        }
        None
    }
}

impl Inputs {
    fn overlap(&self, feed: InputGroup) -> TruncationCheck {
        if self.lacks_cursor(feed) {
            return self.overlap_by_partition(feed, &[]);
        }
        let mut check = TruncationCheck::default();
        if self.backlog_start(feed).is_none() {
            self.reached.for_each(|(tag, shard), reached| {
                if self.is_in(tag, feed) {
                    let last = check.by_shard.entry(shard).or_insert((reached.stamp, tag));
                    *last = (reached.stamp, tag).max(*last);
                }
            });
        }
        check
    }

    fn overlap_by_partition(&self, feed: InputGroup, surveyed: &[TagInfo]) -> TruncationCheck {
        let last_slice = |(tag, its_feed)| {
            let (InputPosition { offset, stamp, .. }, home) = self.furthest(tag)?;
            let is_gone = |it: &TagInfo| {
                it.tag == tag && (stamp <= it.gone_through() || it.first_lost.is_some())
            };
            let is_due = its_feed == feed && offset > 0 && !surveyed.iter().any(is_gone);
            is_due.then_some(((tag, home), stamp))
        };
        let by_partition = self.partitions().filter_map(last_slice).collect();
        TruncationCheck { by_partition, ..TruncationCheck::default() }
    }
}

impl Task {
    /// What a read of this feed must start with, if it goes on from where the task is.
    pub fn overlap(&self, feed: InputGroup) -> TruncationCheck {
        self.inputs.overlap(feed)
    }

    /// The same for a read from the [partitions' starts](Self::partition_starts) after this survey. A hold
    /// lets a slice go once it is wholly processed, and then the offsets of the next ones have to do.
    pub fn overlap_after_trims(&self, feed: InputGroup, surveyed: &[TagInfo]) -> TruncationCheck {
        self.inputs.overlap_by_partition(feed, surveyed)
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
        let is_changelog = tag == self.markers.tag();
        let name = if is_changelog { "its changelog".into() } else { self.name_of(tag) };
        TaskError::Diverged { name, shard }
    }
}

#[cfg(test)]
mod tests {
    use super::super::inputs::Input;
    use super::*;

    #[test]
    fn partitions_that_go_on_from_separate_positions_must_each_deliver_their_last_slice_first() {
        let (shard, mut inputs) = (ShardId(1), Inputs::new());
        let [behind, ahead] = [(1, 100), (2, 900)].map(|(space, stamp)| {
            let (tag, stamp) = (Tag::local(shard, space, 0), Stamp(stamp));
            inputs.add(tag, InputGroup::Ordered, Input::Source { lane: 0, inlet: 0 });
            let reached = InputPosition { offset: 5, stamp, watermark: None, uncapped: None };
            inputs.set_position(tag, shard, reached);
            inputs.inherited.insert((tag, shard), stamp);
            tag
        });
        let lacking = |read: [(Tag, u64); 3]| {
            inputs.overlap(InputGroup::Ordered).first_lacking(&read.map(|(tag, stamp)| {
                let mark = SliceMeta { stamp: Stamp(stamp), ..SliceMeta::default() };
                Slice { tag, shard, mark, data: Default::default() }
            }))
        };
        assert_eq!(lacking([(behind, 100), (behind, 200), (ahead, 900)]), None);
        assert_eq!(lacking([(behind, 100), (behind, 200), (ahead, 950)]), Some((ahead, shard)));
    }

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
