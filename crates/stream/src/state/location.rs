//! Where some bytes of state lie in a changelog, so that just those can be read again.
//!
//! A store knows only where in a commit it has written something. A commit may be split over several
//! markers, each with a header, so that becomes a [`Location`] once the commit is saved.

use std::ops::Range;

use smallvec::SmallVec;
use tagline_log::{Position, Slice, Stamp};

use crate::encoding::{Misfit, put, take};

/// The markers that hold one commit.
#[derive(Default)]
pub(crate) struct SavedCommit {
    /// The place at which the first starts.
    pub place: u64,
    pub first: Position,
    pub last: Stamp,
    /// The places of the commit's bytes in each of them.
    pub pieces: Vec<Range<u64>>,
}

/// Some ranges of a changelog's bytes, and the markers that they are in.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Location {
    pub first: Position,
    pub last: Stamp,
    /// In order. There are none until something is added.
    pub ranges: SmallVec<[Range<u64>; 2]>,
}

/// A stamp and a place that a packed [`Location`] counts from. Neither may be after its start.
pub(super) type Base = (Stamp, u64);

impl Location {
    /// Adds some bytes of a commit that is later than those which it has.
    pub(super) fn add(&mut self, commit: &SavedCommit, mut bytes: Range<u64>) {
        if self.ranges.is_empty() {
            self.first = commit.first;
        }
        self.last = commit.last;
        for piece in &commit.pieces {
            let len = piece.end - piece.start;
            if bytes.start < bytes.end.min(len) {
                self.ranges.push(piece.start + bytes.start..piece.start + bytes.end.min(len));
            }
            bytes = bytes.start.saturating_sub(len)..bytes.end.saturating_sub(len);
        }
    }

    /// How many bytes it covers.
    pub fn len(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    /// What a later one can be counted from.
    pub(super) fn end(&self) -> Base {
        (self.last, self.ranges.last().map_or(0, |range| range.end))
    }

    /// Writes it as steps from `base`, which takes about four bytes for each range.
    pub(super) fn pack(&self, (stamp, mut place): Base, out: &mut Vec<u8>) {
        let Position { stamp: first, shard } = self.first;
        put(out, &(first.0 - stamp.0, shard, self.last.0 - first.0, self.ranges.len()));
        for range in &self.ranges {
            put(out, &(range.start - place, range.end - range.start));
            place = range.end;
        }
    }

    /// Takes what [`Location::pack`] wrote from the front of `input`.
    pub(super) fn unpack((stamp, mut place): Base, input: &mut &[u8]) -> Result<Self, Misfit> {
        let (gap, shard, length, count): (u64, _, u64, usize) = take(input)?;
        let first = Position { stamp: Stamp(stamp.0.checked_add(gap).ok_or(Misfit)?), shard };
        let last = Stamp(first.stamp.0.checked_add(length).ok_or(Misfit)?);
        let mut ranges = SmallVec::new();
        for _ in 0..count {
            let (gap, len): (u64, u64) = take(input)?;
            let start = place.checked_add(gap).ok_or(Misfit)?;
            place = start.checked_add(len).ok_or(Misfit)?;
            ranges.push(start..place);
        }
        Ok(Self { first, last, ranges })
    }

    /// Its bytes out of some slices, which may be whole or cut down. Gives none if any are missing.
    pub(super) fn extract(&self, slices: &[Slice]) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.len() as usize);
        for range in &self.ranges {
            let after = slices.partition_point(|slice| slice.mark.bytes_before <= range.start);
            let Slice { mark, data, .. } = slices[..after].last()?;
            let [start, end] = [range.start, range.end].map(|at| (at - mark.bytes_before) as usize);
            bytes.extend_from_slice(data.get(start..end)?);
        }
        Some(bytes)
    }
}
