//! Offsets that were skipped on purpose, and never had a record.
//!
//! When a log goes back to an earlier state, as in a restore, consumers may hold offsets beyond its end.
//! If those offsets were given to new records, the consumers would pass over them. So the shard
//! [skips](crate::Command::SkipOffsets) to an offset that no earlier history can have reached.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Offsets are not skipped beyond this. It leaves room for 2^48 records below 2^53, up to which a
/// JSON number is exact.
pub const MAX_OFFSET_FLOOR: u64 = (1 << 53) - (1 << 48);

/// How fast [`offset_floor`] rises. No partition takes four million records a second for long.
pub const OFFSET_FLOOR_PER_MS: u64 = 4096;
/// The start of 2026, in Unix time. The floor reaches its limit 67 years later.
const ORIGIN_MS: u64 = 1_767_225_600_000;

/// An offset that no partition has reached at this Unix time, even if it skipped to an earlier floor.
pub fn offset_floor(wall_ms: u64) -> u64 {
    wall_ms.saturating_sub(ORIGIN_MS).saturating_mul(OFFSET_FLOOR_PER_MS).min(MAX_OFFSET_FLOOR)
}

/// The earliest Unix time at which [`offset_floor`] has reached `floor`.
pub(crate) fn floor_time_ms(floor: u64) -> u64 {
    ORIGIN_MS + floor.div_ceil(OFFSET_FLOOR_PER_MS)
}

/// The ranges of one tag's offsets that were skipped. They ascend, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffsetGaps(Vec<Range<u64>>);

impl OffsetGaps {
    /// Whether the tag's offsets are dense.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The gaps, in ascending order.
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    /// The first offset from `offset` on that was not skipped.
    #[inline]
    pub fn skip(&self, offset: u64) -> u64 {
        self.0.iter().find(|gap| gap.contains(&offset)).map_or(offset, |gap| gap.end)
    }

    /// The lowest offset from which a reader gets the same records as from `offset`.
    pub fn rewind(&self, offset: u64) -> u64 {
        let gap = self.0.iter().find(|gap| (gap.start..=gap.end).contains(&offset));
        gap.map_or(offset, |gap| gap.start)
    }

    /// How many of these offsets were not skipped.
    #[inline]
    pub fn count(&self, Range { start, end }: Range<u64>) -> u64 {
        let skipped =
            self.0.iter().map(|gap| gap.end.min(end).saturating_sub(gap.start.max(start)));
        skipped.fold(end.saturating_sub(start), u64::saturating_sub)
    }

    /// The offset of the record that has so many before it.
    pub fn nth(&self, records: u64) -> u64 {
        self.0.iter().fold(records, |offset, gap| match gap.start <= offset {
            true => offset.saturating_add(gap.end.saturating_sub(gap.start)),
            false => offset,
        })
    }

    /// Adds what another home of the tag, or a later answer, says.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|gap| self.add(gap.clone()));
    }

    /// Adds a range, which may be empty or overlap others.
    pub fn add(&mut self, mut gap: Range<u64>) {
        if gap.is_empty() {
            return;
        }
        let Range { start, end } = gap;
        for other in self.0.extract_if(.., |other| other.start <= end && start <= other.end) {
            gap = gap.start.min(other.start)..gap.end.max(other.end);
        }
        self.0.insert(self.0.partition_point(|other| other.start < gap.start), gap);
    }

    /// Whether a shard could have made them.
    pub(crate) fn is_sound(&self) -> bool {
        let bounds = self.0.iter().flat_map(|gap| [gap.start, gap.end]);
        bounds.chain([MAX_OFFSET_FLOOR + 1]).is_sorted_by(|first, second| first < second)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn gaps_agree_with_a_list_of_the_offsets_that_are_left() {
        for seed in 0..500 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let (mut gaps, mut left) = (OffsetGaps::default(), Vec::from_iter(0..60));
            for _ in 0..rng.random_range(0..6) {
                let start = rng.random_range(0..40);
                let gap = start..start + rng.random_range(0..10);
                left.retain(|offset| !gap.contains(offset));
                gaps.add(gap);
            }
            assert!(gaps.is_sound(), "{gaps:?}");
            for offset in 0..55 {
                let before = left.partition_point(|&it| it < offset);
                assert_eq!(gaps.count(0..offset), before as u64);
                assert_eq!(gaps.count(offset..60), (left.len() - before) as u64);
                assert_eq!([gaps.skip(offset), gaps.nth(before as u64)], [left[before]; 2]);
                assert_eq!(gaps.rewind(offset), left[..before].last().map_or(0, |it| it + 1));
            }
        }
    }

    #[test]
    fn the_floor_rises_until_2093_and_stays_exact_in_json() {
        let in_2093_ms = 3_881_520_000_000;
        assert!(offset_floor(in_2093_ms) < offset_floor(in_2093_ms + 1));
        assert!(offset_floor(u64::MAX) < 1 << 53);
    }
}
