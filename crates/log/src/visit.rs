//! The times that a local tag has spent on one shard.
//!
//! A tag's stamps and offsets rise from each home to the next, so a shard that it has returned to
//! has several runs of its slices, with gaps between them that other shards fill.

use serde::{Deserialize, Serialize};

use crate::{Mark, Moved, Stamp};

/// One stretch of a local tag's life on one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    /// Its slices are above this. Zero for the first, on the tag's anchor.
    pub arrived: Stamp,
    /// The offset at which it began.
    pub first_offset: u64,
    /// The tag's last slice as of its end. That is on another shard if it had none of its own.
    pub last: Mark,
    /// The sum of the lengths of all slices up to there.
    pub total_bytes: u64,
    /// How it ended, if it has.
    pub left: Option<Moved>,
}

impl Visit {
    /// Whether any slice was written during it.
    pub fn has_slices(&self) -> bool {
        self.last.stamp > self.arrived
    }
}

/// Whether `next` can be the first slice after `last` on a shard with these visits, oldest first.
/// Either may have been cut down to some of its bytes, which changes its `bytes_before`.
pub(crate) fn may_follow(visits: impl Iterator<Item = Visit>, last: &Mark, next: &Mark) -> bool {
    let mut written = visits.filter(Visit::has_slices);
    last.end_offset() == next.offset
        || written.any(|visit| (visit.last.stamp, visit.last.offset) == (last.stamp, last.offset))
            && written.next().is_some_and(|visit| visit.first_offset == next.offset)
}

/// Where a shard with these visits, oldest first, would put its trim point if asked for `wanted`.
///
/// A trim point counts for readers of the tag's other homes too. So one that falls between two
/// visits is taken back to the end of the earlier, and leaves alone what was written elsewhere.
pub(crate) fn trim_point(visits: impl DoubleEndedIterator<Item = Visit>, wanted: Stamp) -> Stamp {
    let reached = visits.rev().find(|visit| visit.has_slices() && visit.arrived < wanted);
    reached.map_or(Stamp::ZERO, |visit| wanted.min(visit.last.stamp))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_between_two_visits_is_no_hole_to_a_reader_of_only_some_bytes() {
        let mark = |at| Mark { stamp: Stamp(at), offset: at, count: 1, ..Mark::default() };
        let visit = |at| Visit {
            arrived: Stamp(at - 1),
            first_offset: at,
            last: mark(at),
            total_bytes: 0,
            left: None,
        };
        let cut = Mark { bytes_before: 7, ..mark(3) };
        assert!(may_follow([visit(3), visit(9)].into_iter(), &cut, &mark(9)));
        assert!(!may_follow([visit(3), visit(9)].into_iter(), &mark(2), &mark(9)));
    }
}
