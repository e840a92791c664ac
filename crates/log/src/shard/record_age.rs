//! How old a shard's records are, by its [uptime](super::clock).
//!
//! The shard notes its last stamp now and then, and thins these samples out as they grow old. A
//! record may therefore seem a few percent younger than it is, and never seems older.

use serde::{Deserialize, Serialize};

use crate::Stamp;

const SAMPLE_INTERVAL_MS: u64 = 500;
/// A sample is dropped if the gap that it leaves is at most one part in this many of its age.
const PRECISION: u64 = 32;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ages {
    /// Oldest first.
    samples: Vec<Sample>,
}

/// Every record at or below `stamp` was logged before the uptime reached `uptime_ms`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sample {
    uptime_ms: u64,
    stamp: Stamp,
}

impl Ages {
    /// Notes the shard's last stamp, if a sample is due.
    pub fn note(&mut self, now_ms: u64, stamp: Stamp) {
        let is_recent = |last: &Sample| now_ms.saturating_sub(last.uptime_ms) < SAMPLE_INTERVAL_MS;
        if self.samples.last().is_some_and(is_recent) {
            return;
        }
        let newest = Sample { uptime_ms: now_ms.saturating_add(1), stamp };
        let mut kept = self.samples.len().min(1);
        for at in 1..self.samples.len() {
            let next_ms = self.samples.get(at + 1).unwrap_or(&newest).uptime_ms;
            let gap_ms = next_ms.saturating_sub(self.samples[kept - 1].uptime_ms);
            if gap_ms > now_ms.saturating_sub(next_ms) / PRECISION {
                self.samples[kept] = self.samples[at];
                kept += 1;
            }
        }
        self.samples.truncate(kept);
        self.samples.push(newest);
    }

    /// A stamp at and below which every record is at least `age_ms` old.
    pub fn older_than(&self, age_ms: u64, now_ms: u64) -> Stamp {
        let then_ms = now_ms.saturating_sub(age_ms);
        let old = self.samples.partition_point(|sample| sample.uptime_ms <= then_ms);
        self.samples[..old].last().map_or(Stamp::ZERO, |sample| sample.stamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::{ClockReading, Proposal, ShardState};
    use crate::{NodeId, ShardId};

    /// After a leap of its monotonic clock alone, a leader reports ten seconds as paused.
    #[test]
    fn a_pause_that_many_proposals_share_delays_expiry_by_its_own_length() {
        let mut state = ShardState::new(ShardId(1), &[NodeId(1)]);
        let mut wall_ns = 1_800_000_000_000_000_000;
        let mut pass = |state: &mut ShardState, elapsed_ns, paused_ns| {
            wall_ns += elapsed_ns;
            let clock = ClockReading { wall_ns, elapsed_ns: Some(elapsed_ns), paused_ns };
            let (floor, ceiling, commands) = (Stamp::ZERO, Stamp::ZERO, Vec::new());
            state.apply(Proposal { floor, ceiling, clock, commands }, |_, _| {});
        };
        pass(&mut state, 1_000_000_000, 0);
        (0..100_000).for_each(|_| pass(&mut state, 100_000, 100_000));
        pass(&mut state, 5_000_000_000, 0);
        assert!(state.older_than(5_000) == Stamp::ZERO, "the pause has aged a record");
        assert!(state.older_than(4_990) > Stamp::ZERO, "more than the pause was left out");
    }

    #[test]
    fn a_week_takes_few_samples_and_no_record_seems_older_than_it_is() {
        let (mut ages, week_ms, step_ms) = (Ages::default(), 7 * 86_400_000, 10_000);
        (0..=week_ms).step_by(step_ms as usize).for_each(|now_ms| ages.note(now_ms, Stamp(now_ms)));
        assert!(ages.samples.len() < 600, "{}", ages.samples.len());
        for age_ms in (0..week_ms).step_by(99_991) {
            let true_age_ms = week_ms - ages.older_than(age_ms, week_ms).0;
            assert!((age_ms..=age_ms + age_ms / PRECISION + step_ms).contains(&true_age_ms));
        }
        assert_eq!(ages.older_than(u64::MAX, week_ms), Stamp::ZERO);
    }
}
