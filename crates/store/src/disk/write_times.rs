//! Whether the disk is slower than usual, judged by the group commits of the write-ahead log.
//!
//! One long write is no sign of that. A disk that stays slow becomes the usual one within a minute or so.

use std::time::{Duration, Instant};

/// No disk is expected to be quicker than this, so that a rise in load does not pass for slowness.
const LEAST_USUAL: Duration = Duration::from_millis(1);
const SLOW_MULTIPLE: u32 = 2;
/// A write counts as no longer than this many usual ones.
const MAX_MULTIPLE: u32 = 6;
/// The recent mean is of about so many writes.
const RECENT_WRITES: u32 = 32;
/// The usual time can nearly triple in this much writing.
const RISE_TIME: Duration = Duration::from_secs(30);
/// Writes get quicker once the disk is spared, so the verdict outlasts its cause by this much.
const VERDICT_TIME: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct WriteTimes {
    recent: Duration,
    /// It follows `recent` down at once, and up slowly.
    usual: Duration,
    slow_at: Option<Instant>,
}

impl WriteTimes {
    pub fn new() -> Self {
        Self { recent: Duration::ZERO, usual: LEAST_USUAL, slow_at: None }
    }

    pub fn note(&mut self, start: Instant, end: Instant) {
        let took = (end - start).min(self.usual * MAX_MULTIPLE);
        self.recent = (self.recent * (RECENT_WRITES - 1) + took) / RECENT_WRITES;
        let risen = self.usual.mul_f64(1.0 + took.div_duration_f64(RISE_TIME));
        self.usual = risen.min(self.recent).max(LEAST_USUAL);
        if self.recent > self.usual * SLOW_MULTIPLE {
            self.slow_at = Some(end);
        }
    }

    pub fn is_slow(&self, now: Instant) -> bool {
        self.was_slow_within(Duration::ZERO, now)
    }

    pub fn was_slow_within(&self, time: Duration, now: Instant) -> bool {
        self.slow_at.is_some_and(|at| now < at + VERDICT_TIME + time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many milliseconds the disk counts as slow, given so many writes of each length in µs.
    fn slow_ms(spells: &[(usize, u64)]) -> u128 {
        let (mut times, mut now, mut slow) = (WriteTimes::new(), Instant::now(), Duration::ZERO);
        for took_us in spells.iter().flat_map(|&(count, us)| std::iter::repeat_n(us, count)) {
            let (start, took) = (now, Duration::from_micros(took_us));
            now += took;
            times.note(start, now);
            slow += took * times.is_slow(now).into();
        }
        slow.as_millis()
    }

    #[test]
    fn a_spell_of_slow_writes_counts_from_its_start_until_soon_after_its_end() {
        assert!((5400..5600).contains(&slow_ms(&[(5000, 900), (1000, 5000), (5000, 900)])));
    }

    #[test]
    fn neither_one_stall_nor_more_load_on_a_quick_disk_counts() {
        assert_eq!(slow_ms(&[(5000, 900), (1, 500_000), (5000, 900)]), 0);
        assert_eq!(slow_ms(&[(5000, 200), (5000, 1800)]), 0);
    }

    #[test]
    fn a_disk_that_is_always_slow_becomes_the_usual_one() {
        assert!(slow_ms(&[(100_000, 8000)]) < 60_000);
    }
}
