//! How long a leader's beat is.
//!
//! A shorter beat takes time off each commit, and costs more rounds. That is worth it where rounds are still
//! full enough for their fixed cost to matter little. It gains nothing where commits take several beats anyway,
//! as with far followers, a slow disk or a node at its limit. See journal/a-shorter-beat.md.
//!
//! A beat is only ever halved, so leaders under different loads still share the beats of the slowest.

use std::time::Duration;

use crate::tuning::Tuning;

/// The length is chosen anew after the commits of so many of the longest beats.
const PERIOD_BEATS: u32 = 50;
/// It stays the longest while the mean commit takes more than so many of those.
const SLOW_COMMIT_BEATS: u32 = 2;

#[derive(Default)]
pub(super) struct BeatLength {
    halvings: u32,
    /// The rest is of the commits since this time.
    since: Duration,
    commits: u32,
    bytes: usize,
    total_latency: Duration,
}

impl BeatLength {
    pub fn get(&self, tuning: &Tuning) -> Duration {
        tuning.beat / (1 << self.halvings)
    }

    pub fn note_commit(&mut self, now: Duration, bytes: usize, latency: Duration, tuning: &Tuning) {
        self.commits += 1;
        self.bytes += bytes;
        self.total_latency += latency;
        let period = now - self.since;
        if period < tuning.beat * PERIOD_BEATS {
            return;
        }
        let is_quick = self.total_latency / self.commits <= tuning.beat * SLOW_COMMIT_BEATS;
        let beat_bytes = self.bytes as f64 * tuning.beat.div_duration_f64(period);
        let rounds = (beat_bytes as usize / tuning.least_round_bytes).checked_ilog2();
        let halvings = rounds.filter(|_| is_quick).unwrap_or(0).min(tuning.max_beat_halvings);
        *self = Self { halvings, since: now, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The beat in µs after each second, in which there is a commit of so many KiB and ms every 2 ms.
    fn beats<const N: usize>(seconds: [(usize, u64); N]) -> [u128; N] {
        let tuning = Tuning { max_beat_halvings: 2, ..Tuning::default() };
        let (mut length, mut now) = (BeatLength::default(), Duration::ZERO);
        seconds.map(|(kib, latency_ms)| {
            for _ in 0..500 {
                now += tuning.beat;
                length.note_commit(now, kib << 10, Duration::from_millis(latency_ms), &tuning);
            }
            length.get(&tuning).as_micros()
        })
    }

    #[test]
    fn the_beat_follows_the_load_down_to_the_shortest_and_back() {
        let loads = [0, 20, 30, 60, 2000, 30, 8].map(|kib| (kib, 1));
        assert_eq!(beats(loads), [2000, 2000, 1000, 500, 500, 1000, 2000]);
    }

    #[test]
    fn slow_commits_keep_the_longest_beat_under_any_load() {
        assert_eq!(beats([(60, 3), (60, 5), (2000, 60), (60, 1)]), [500, 2000, 2000, 500]);
    }
}
