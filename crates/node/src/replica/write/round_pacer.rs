//! How often a busy leader starts a round of entries.
//!
//! A round costs every replica packets, wake-ups and a sync, and every reader a wake-up, however little it
//! carries. Unpaced, a node spends all of its time on ever smaller rounds, and commits then queue behind those.
//! So while entries are in flight, rounds are limited by a token bucket, which a quiet shard never empties.
//!
//! There is no timer. What is held goes with the next flush after it is due, and at the latest when the
//! entries in flight have committed.

use std::time::Duration;

/// How many rounds a leader that has been quiet may start in a row.
const BURST_ROUNDS: u32 = 4;

#[derive(Default)]
pub(super) struct RoundPacer {
    /// Each round adds one interval to this, and the bucket is full again when it has passed.
    refilled_at: Duration,
    /// All entries that are proposed at this time are of one round.
    last_round_at: Option<Duration>,
}

impl RoundPacer {
    /// Whether an entry may be proposed now. One that `cannot_wait` always may, but is counted too.
    pub fn admit(&mut self, now: Duration, interval: Duration, cannot_wait: bool) -> bool {
        if self.last_round_at == Some(now) {
            return true;
        }
        let (refilled_at, empty) =
            (self.refilled_at.max(now) + interval, now + interval * BURST_ROUNDS);
        let is_due = cannot_wait || refilled_at <= empty;
        if is_due {
            (self.refilled_at, self.last_round_at) = (refilled_at.min(empty), Some(now));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_leader_starts_one_round_each_interval_and_a_quiet_one_never_waits() {
        let (mut pacer, interval) = (RoundPacer::default(), Duration::from_millis(1));
        let mut admit =
            |us, cannot_wait| pacer.admit(Duration::from_micros(us), interval, cannot_wait);
        let rounds = (0..=100_000).step_by(50).filter(|&us| admit(us, false)).count();
        assert_eq!(rounds, 100 + BURST_ROUNDS as usize);
        assert!(admit(100_000, false), "a round can have several entries");
        assert!(!admit(100_001, false) && admit(100_001, true));
        assert!([110_000, 110_001, 110_002].into_iter().all(|us| admit(us, false)));
    }
}
