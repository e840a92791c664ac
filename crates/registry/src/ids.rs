//! Ids that are never given to two schemas, even if the log goes back to an earlier state.
//!
//! Producers remember their ids, and Avro that is read by another schema is misread without an error. So ids
//! follow the clock: none is above the number of seconds since 2026. A restore or a recovery leaves its time in
//! the shard's offset floor, and ids go on from there, above any that the lost history can have given out.

use tagline_log::{OFFSET_FLOOR_PER_MS, offset_floor};

/// The highest id that Confluent's clients can hold. The clock reaches it in 2094.
pub const MAX_ID: u32 = i32::MAX as u32;
/// Ids trail the clock by at most this, so that so many can be given out at once. They rise with it even when no
/// restore is known, which keeps them apart from another registry's, and from those that a disk's snapshot undid.
const LONGEST_LAG_S: u64 = 1_000_000;
/// The clock gives out no id up to this one, so those are another registry's.
pub const LAST_FOREIGN_ID: u32 = 1_000_000;

/// What the control shard says of the time.
#[derive(Clone, Copy, Debug)]
pub struct IdClock {
    /// Its Unix time, which never goes back.
    pub now_ms: u64,
    /// The offset to which it last skipped.
    pub offset_floor: u64,
    /// The last of those that followed a loss. A recovery that loses nothing skips too.
    pub floor_after_loss: u64,
}

fn seconds(offset: u64) -> u64 {
    offset / OFFSET_FLOOR_PER_MS / 1000
}

impl IdClock {
    /// That of a shard whose last skip, if any, followed a loss.
    pub fn new(now_ms: u64, offset_floor: u64) -> Self {
        Self { now_ms, offset_floor, floor_after_loss: offset_floor }
    }

    /// The highest id that a history which was undone can have given out, if there was one.
    pub fn last_lost(self) -> Option<u32> {
        (self.floor_after_loss > 0)
            .then(|| seconds(self.floor_after_loss).min(MAX_ID.into()) as u32)
    }

    /// The first free id above `last_issued`, or the seconds until the clock allows that.
    pub fn next(self, last_issued: u32, is_taken: impl Fn(u32) -> bool) -> Result<u32, u64> {
        let now_s = seconds(offset_floor(self.now_ms)).min(MAX_ID.into());
        let used = seconds(self.offset_floor).max(now_s.saturating_sub(LONGEST_LAG_S));
        let mut id = used.max(last_issued.into()) + 1;
        while u32::try_from(id).is_ok_and(&is_taken) {
            id += 1;
        }
        if id <= now_s { Ok(id as u32) } else { Err(id - now_s) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;

    #[test]
    fn a_new_registry_gives_many_ids_at_once_and_passes_over_imported_ones() {
        let clock = IdClock::new(NOW_MS, 0);
        let first = clock.next(0, |_| false).unwrap();
        assert_eq!(clock.next(first + 100_000, |_| false), Ok(first + 100_001));
        assert_eq!(clock.next(first, |id| id <= first + 2), Ok(first + 3));
    }

    #[test]
    fn after_a_restore_ids_are_above_any_that_was_possible_before() {
        let before = IdClock::new(NOW_MS, 0);
        let restored = IdClock { offset_floor: offset_floor(NOW_MS), ..before };
        assert_eq!(restored.next(0, |_| false), Err(1));
        let first = IdClock { now_ms: NOW_MS + 1000, ..restored }.next(0, |_| false).unwrap();
        assert_eq!(before.next(first - 1, |_| false), Err(1));
    }
}
