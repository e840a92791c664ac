//! A shard's state at the cut of a backup, and the changes that make it the start of a new cluster.

use bytes::Bytes;

use super::{Members, ShardState};
use crate::store::{Checkpoint, LogEnd};
use crate::{
    Mark, NodeId, Position, ShardId, Slice, Stamp, Tag, TagInfo, Visit, WriterId, format, visit,
};

/// All that a shard knew at a cut, but for its slices: its tags' ends, trim points and holds, its
/// writers' fences, its producers' sequence numbers, its moves and its clock.
pub struct ShardSnapshot(ShardState);

/// The slices of one tag that a shard had at a cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RetainedTag {
    /// The tag.
    pub tag: Tag,
    /// They are all above this stamp.
    pub trimmed: Stamp,
    /// The last of them.
    pub last: Mark,
    /// The sum of the lengths of all the tag's slices, trimmed ones too.
    pub total_bytes: u64,
    /// Its visits to the shard, if it has ever moved.
    visits: Vec<Visit>,
}

impl RetainedTag {
    /// Whether the slice at `next` can come right after that at `previous`, or be the first if there
    /// is none.
    pub fn may_follow(&self, previous: Option<Mark>, next: Mark) -> bool {
        let after = previous.map_or(self.trimmed, |previous| previous.stamp);
        (after.plus(1)..=self.last.stamp).contains(&next.stamp)
            && previous.is_none_or(|previous| {
                visit::may_follow(self.visits.iter().copied(), &previous, &next)
            })
    }
}

impl ShardSnapshot {
    /// None unless a replica of `shard` could go on from these bytes.
    pub fn decode(bytes: &[u8], shard: ShardId) -> Option<Self> {
        ShardState::decode(bytes, shard).map(Self)
    }

    /// The shard.
    pub fn shard(&self) -> ShardId {
        self.0.shard
    }

    /// The [format](crate::format) that it had been switched to.
    pub fn format(&self) -> u32 {
        self.0.format
    }

    /// The shard's [time](Mark::logged_ms) at the cut.
    pub fn logged_ms(&self) -> u64 {
        self.0.clock.logged_ms()
    }

    /// Every tag of which the shard had slices that were not trimmed, in order.
    pub fn retained(&self) -> Vec<RetainedTag> {
        let retained = self.0.tags.list().into_iter();
        Vec::from_iter(retained.filter_map(|info| {
            let TagInfo { tag, trimmed, last, total_bytes, visits, .. } = info;
            // The last slice of a tag that has just returned is on another shard.
            let own = visits.iter().rfind(|visit| visit.has_slices());
            let (last, total_bytes) =
                own.map_or((last?, total_bytes), |it| (it.last, it.total_bytes));
            Some(RetainedTag { tag, trimmed, last, total_bytes, visits })
        }))
    }

    /// The offset after the tag's last slice here, even if that was trimmed.
    pub fn end_offset(&self, tag: Tag) -> u64 {
        self.0.tags.end_offset(tag)
    }

    /// Makes it the first state of a new Raft group, which stamps its records above `stamp`.
    pub fn refound(&mut self, founders: &[NodeId], stamp: Stamp) {
        let state = &mut self.0;
        state.members = Members::new(founders);
        state.last_stamp = state.last_stamp.max(stamp);
        state.skipped.clear();
        state.clock.note_restore();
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
        let mark = Mark { stamp, count: 1, logged_ms, peak_ms: logged_ms, ..Mark::default() };
        let mark = state.tags.extender(tag)(mark, data.len());
        state.writers.record(writer, stamp, Position { stamp, shard });
        Some(Slice { tag, shard, mark, data })
    }

    /// The state as the start of a Raft log.
    ///
    /// The writers of space 0 use the shard's term for their claim, so the new log's terms go on
    /// from the highest of those. A log that begins after index 0 is given to a replica that has
    /// lost it as a snapshot, and never replayed from the start.
    pub(crate) fn checkpoint(&self) -> Checkpoint {
        let end = LogEnd { term: self.0.writers.highest_term_claimed().max(1), index: 1 };
        Checkpoint { end, state: format::encode(&self.0).into() }
    }
}
