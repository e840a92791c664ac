//! Telling a process that is often kept from running from one that was held up once.
//!
//! A CPU quota, a starved virtual machine, swapping and a crowded machine all look the same from inside:
//! timers fire late. No pause need be long enough for a timeout, and yet each delays every event that
//! passes. Nodes and workers are judged by the same measure, and only against their peers.

use std::time::Duration;

/// A shorter delay is ordinary scheduling.
const LEAST_PAUSE: Duration = Duration::from_millis(25);
/// A pause counts for no more than this, so that it takes three to make a process slow.
const MOST_PAUSE: Duration = Duration::from_millis(250);
/// A pause's weight falls to 1/e in this time.
const MEMORY: Duration = Duration::from_secs(2);
/// A process is slow from this reading on, which it reaches if it is paused for a quarter of the time.
const SLOW_MS: u16 = 500;
/// And only if it is so many times the median of its peers.
const TIMES_WORSE: u16 = 5;
const FIRST_ABSENCE: Duration = Duration::from_secs(10);

/// Adds up a process's recent pauses.
#[derive(Clone, Copy, Debug, Default)]
pub struct PauseMeter {
    paused_ms: f64,
    noted_at: Duration,
}

impl PauseMeter {
    /// Notes for how long the process was kept from running just before `now`, even if not at all.
    pub fn note(&mut self, now: Duration, delay: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.noted_at, now));
        self.paused_ms *= (-elapsed.div_duration_f64(MEMORY)).exp();
        if delay >= LEAST_PAUSE {
            self.paused_ms += delay.min(MOST_PAUSE).as_millis() as f64;
        }
    }

    /// Forgets the pauses so far, because the machine is [full](crate::net::CpuTime::is_small_and_full_since)
    /// of its own work.
    pub fn excuse(&mut self) {
        self.paused_ms = 0.0;
    }

    /// About the time for which it was paused in the last two seconds.
    pub fn paused_ms(&self) -> u16 {
        self.paused_ms as u16
    }
}

/// Whether a process with this reading is slow, and most of its `peers` are not. Of two, both must be well.
pub fn is_slow_alone(paused_ms: u16, peers: impl Iterator<Item = u16>) -> bool {
    paused_ms >= SLOW_MS
        && peers.map(|it| if it <= paused_ms / TIMES_WORSE { 1 } else { -1 }).sum::<i32>() > 0
}

/// Whether one more of so many processes may be relieved of its work. The rest must be able to take it.
pub fn can_spare_another(relieved: usize, all: usize) -> bool {
    relieved < (all / 4).max(1)
}

/// For how long a process gets no work after it was last slow, if that makes so many times in a row. Under a
/// quota it seems well as soon as it is idle, and each try delays events again, so the time grows quickly.
pub fn absence(times: u32) -> Duration {
    FIRST_ABSENCE * 3_u32.pow(times.clamp(1, 5) - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a process that runs and pauses in turn for so many milliseconds is found slow, if within ten seconds.
    fn found_ms(runs_ms: u64, pauses_ms: u64) -> Option<u64> {
        let mut meter = PauseMeter::default();
        (1..).map(|turn| turn * (runs_ms + pauses_ms)).take_while(|&now| now < 10_000).find(
            |&now| {
                meter.note(Duration::from_millis(now), Duration::from_millis(pauses_ms));
                is_slow_alone(meter.paused_ms(), [0, 50].into_iter())
            },
        )
    }

    #[test]
    fn frequent_pauses_are_found_within_two_seconds_and_rare_or_short_ones_never() {
        assert_eq!([found_ms(20, 80), found_ms(50, 50)], [Some(800), Some(1400)]);
        assert_eq!([found_ms(900, 100), found_ms(10, 20), found_ms(10, 4000)], [None; 3]);
    }

    #[test]
    fn a_process_is_not_slow_alone_if_it_has_no_peers_or_half_of_them_are_slow_too() {
        let peers: [&[u16]; 4] = [&[], &[0, 400], &[0, 0, 900], &[150]];
        assert_eq!(
            peers.map(|it| is_slow_alone(900, it.iter().copied())),
            [false, false, true, true]
        );
    }
}
