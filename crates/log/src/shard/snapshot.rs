//! A shard's state in a backup, and the changes that make it the start of a new cluster.

use bytes::Bytes;

use super::{Backups, Disks, Members, ShardState, SliceRange, TermHistory, TermStart};
use crate::position::{LogEnd, StoredSnapshot};
use crate::{
    OffsetGaps, Placement, Position, ShardId, Slice, SliceMeta, Stamp, Tag, TagInfo, WriterId,
    format,
};

/// Where a restored shard's Raft log begins. Since that is after index 0, a replica that has lost its
/// copy is sent a snapshot, and never replays the log on an empty state.
const RESTORED_END: LogEnd = LogEnd { term: 1, index: 1 };

/// All that a shard knew at one moment, but for its slices: its tags' ends, trim points and holds, its
/// writers' fences, its producers' sequence numbers, its moves and its clock.
pub struct ShardSnapshot(pub ShardState);

/// The slices of one tag that a [`ShardSnapshot`] retains.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RetainedTag {
    /// The tag.
    pub tag: Tag,
    /// They are all above this stamp.
    pub trimmed: Stamp,
    /// The last of them.
    pub last: SliceMeta,
    /// The sum of the lengths of all the tag's slices, trimmed ones too.
    pub total_bytes: u64,
    /// The offset at which the tag began on this shard.
    arrival_offset: u64,
    gaps: OffsetGaps,
    /// The slices that an operator has given up.
    losses: Vec<SliceRange>,
}

impl RetainedTag {
    /// Whether the slice at `next` can come right after that at `previous`, or be the first if there
    /// is none.
    pub fn may_follow(&self, previous: Option<SliceMeta>, next: SliceMeta) -> bool {
        let after = previous.map_or(self.trimmed, |previous| previous.stamp);
        let start = (self.trimmed == Stamp::ZERO).then_some(self.arrival_offset);
        let offset = previous.map(|previous| previous.end_offset()).or(start);
        (after.plus(1)..=self.last.stamp).contains(&next.stamp)
            && (offset.is_none_or(|offset| self.gaps.skip(offset) == next.offset)
                || self.has_lost(after, next.stamp))
    }

    /// Whether nothing is missing if the slice at `mark` is the last that can be read.
    pub fn may_end_with(&self, mark: Option<SliceMeta>) -> bool {
        mark == Some(self.last) || self.has_lost(self.last.stamp.previous(), self.last.stamp)
    }

    fn has_lost(&self, after: Stamp, through: Stamp) -> bool {
        self.losses.iter().any(|lost| lost.after.max(after) < lost.through.min(through))
    }
}

impl ShardSnapshot {
    /// None unless a replica of `shard` could go on from these bytes.
    pub fn decode(bytes: &[u8], shard: ShardId) -> Option<Self> {
        ShardState::decode(bytes, shard).map(Self)
    }

    /// The inverse of [`ShardSnapshot::decode`].
    pub fn encode(&self) -> Bytes {
        format::encode(&self.0).into()
    }

    /// The shard.
    pub fn shard(&self) -> ShardId {
        self.0.shard
    }

    /// The shard's [time](SliceMeta::logged_ms).
    pub fn logged_ms(&self) -> u64 {
        self.0.clock.logged_ms()
    }

    /// The format that the shard had switched to, or zero if it never had.
    pub fn format(&self) -> u32 {
        self.0.format
    }

    /// No record of the shard is above this.
    pub fn last_stamp(&self) -> Stamp {
        self.0.last_stamp
    }

    /// Nor is any frontier that it has announced above this.
    pub fn highest_stamp(&self) -> Stamp {
        self.0.last_stamp.max(self.0.ceiling)
    }

    /// The version of the last [`Policy`](crate::CatalogPolicy) that the shard has taken.
    pub fn policy_version(&self) -> u64 {
        self.0.enforced.version
    }

    /// Every tag of which the shard had slices that were not trimmed, in order.
    pub fn retained(&self) -> Vec<RetainedTag> {
        let retained = self.0.tags.list(self.shard()).into_iter().filter_map(|info| {
            let TagInfo { tag, trimmed, last, total_bytes, arrival_offset, gaps, .. } = info;
            let losses = self.0.losses.of(tag).copied().collect();
            Some(RetainedTag {
                tag,
                trimmed,
                last: last?,
                total_bytes,
                arrival_offset,
                gaps,
                losses,
            })
        });
        retained.collect()
    }

    /// The offset after the tag's last slice here, even if that was trimmed.
    pub fn end_offset(&self, tag: Tag) -> u64 {
        self.0.tags.describe(tag, self.shard()).last.map_or(0, |last| last.end_offset())
    }

    /// The same without the offsets that were skipped.
    pub fn total_count(&self, tag: Tag) -> u64 {
        self.0.tags.describe(tag, self.shard()).total_count()
    }

    /// The highest offset that the shard has [skipped](crate::Command::SkipOffsets) to.
    pub fn offset_floor(&self) -> u64 {
        self.0.tags.offset_floor
    }

    /// Makes it the first state of a new Raft group, which stamps its records above `stamp`, logs them
    /// from `time_ms` on, and skips to the placement's offset floor. The shard's uptime goes on from where it was.
    pub fn restart(&mut self, placement: &Placement, stamp: Stamp, time_ms: u64) {
        let state = &mut self.0;
        state.members = Members::new(&placement.founders);
        state.disks = Disks::declared(&placement.disks);
        (state.lineage, state.backups) = (TermHistory::default(), Backups::default());
        let LogEnd { term, index } = RESTORED_END;
        state.lineage.push(TermStart { term, index, id: Some(0) });
        state.skipped.clear();
        state.recoveries.clear();
        state.writers.restart_terms();
        state.transactions.interrupt(state.clock.uptime_ms());
        state.last_stamp = state.last_stamp.max(stamp);
        state.clock.raise_to(time_ms);
        state.skip_offsets(placement.offset_floor);
    }

    /// Notes the spaces of the ticks of the jobs that are being restored, once it has been [restarted](ShardSnapshot::restart).
    pub fn note_restored_jobs(&mut self, spaces: impl Iterator<Item = u32>) {
        if self.0.format >= 23 {
            self.0.restored_ticks = spaces.map(|space| (space, self.0.last_stamp)).collect();
        }
    }

    /// Appends a record for `writer` that has one slice, and trims all that the tag had before.
    /// None if the writer was never fenced, or if the tag is held.
    pub fn replace_tag(&mut self, writer: WriterId, tag: Tag, data: Bytes) -> Option<Slice> {
        let state = &mut self.0;
        if !state.writers.has(writer) || !state.tags.holds(tag).is_empty() {
            return None;
        }
        state.tags.trim(tag, Stamp::MAX);
        let (stamp, shard, logged_ms) = (state.next_stamp(), state.shard, state.clock.logged_ms());
        let mark =
            SliceMeta { stamp, count: 1, logged_ms, peak_ms: logged_ms, ..SliceMeta::default() };
        let mark = state.tags.extend(tag, |end| end.push(mark, data.len()));
        state.writers.record(writer, stamp, Position { stamp, shard });
        Some(Slice { tag, shard, mark, data })
    }

    /// The start of a Raft log, once the state has been [restarted](ShardSnapshot::restart).
    pub fn checkpoint(&self) -> StoredSnapshot {
        StoredSnapshot { end: RESTORED_END, state: self.encode() }
    }
}
