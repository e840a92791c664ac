//! When a busy leader starts a round of entries.
//!
//! A round costs every replica packets, wake-ups and a sync, and every reader a wake-up, however little it
//! carries. Unpaced, rounds take whatever CPU is free. So a busy leader starts one on each beat, which is a
//! multiple of its [length](beat_length) on the wall clock. Since all leaders have the same beats, their
//! entries [share each node's sync](crate::sync_gathering).
//!
//! The wall clock gives only the phase, and waits are timed by the monotonic clock. So a wrong one costs
//! some sharing, and can neither stop rounds nor hasten them much.
//!
//! A leader is busy while operations arrive behind entries in flight. A lone client that waits for each
//! answer has nobody to share with, and is never held.

mod beat_length;

use std::ops::Range;
use std::time::Duration;

use self::beat_length::BeatLength;
use crate::interface::Now;
use crate::tuning::Tuning;

/// A leader counts as busy for so many of the longest beats after an operation has found an entry in flight.
const BUSY_BEATS: u32 = 4;
/// A round that starts within this part of a beat before the next counts for that one too.
const MIN_GAP_DIVISOR: u32 = 8;

#[derive(Default)]
pub(super) struct RoundPacer {
    beat_length: BeatLength,
    busy_until: Duration,
    /// The first beat after the last round.
    next_beat: Duration,
    /// All entries that are proposed at this time are of one round.
    last_round_at: Option<Duration>,
    /// The beat for which the last round was started, if the leader was busy.
    last_beat: Option<Duration>,
}

impl RoundPacer {
    /// Notes that an operation has arrived while an entry was in flight.
    pub fn note_overlap(&mut self, now: Duration, tuning: &Tuning) {
        self.busy_until = now + tuning.beat * BUSY_BEATS;
    }

    /// Notes that an entry of so many bytes has committed, this long after it was proposed.
    pub fn note_commit(&mut self, now: Duration, bytes: usize, latency: Duration, tuning: &Tuning) {
        self.beat_length.note_commit(now, bytes, latency, tuning);
    }

    /// The time before which no round starts, if that is still to come.
    pub fn held_until(&self, now: Duration) -> Option<Duration> {
        Some(self.next_beat).filter(|&it| now < it && now < self.busy_until)
    }

    /// From the beat of the round that has started at this very time until the next, if the leader is busy.
    pub fn beat_started(&self, now: Duration) -> Option<Range<Duration>> {
        self.last_beat.filter(|_| self.last_round_at == Some(now)).map(|at| at..self.next_beat)
    }

    /// Whether an entry may be proposed now. One that `is_full` always may, and does not use up a beat.
    pub fn admit(&mut self, now: Now, tuning: &Tuning, is_full: bool) -> bool {
        let (time, beat) = (now.monotonic, self.beat_length.get(tuning));
        if self.last_round_at == Some(time) {
            return true;
        } else if self.held_until(time).is_some() {
            return is_full;
        }
        let mut wait = beat - Duration::from_nanos(now.wall_ns % beat.as_nanos() as u64);
        if wait < beat / MIN_GAP_DIVISOR {
            wait += beat;
        }
        (self.next_beat, self.last_round_at) = (time + wait, Some(time));
        self.last_beat = (time < self.busy_until).then(|| self.next_beat.saturating_sub(beat));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times in the first 100 ms at which a leader that always has work starts a round, in µs.
    fn rounds(is_busy: bool, wall_us: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut pacer, tuning) = (RoundPacer::default(), &Tuning::default());
        let starts = |&us: &u64| {
            let now = Now { monotonic: Duration::from_micros(us), wall_ns: 1000 * wall_us(us) };
            if is_busy {
                pacer.note_overlap(now.monotonic, tuning);
            }
            pacer.admit(now, tuning, false)
        };
        (0..100_000).step_by(50).filter(starts).collect()
    }

    #[test]
    fn a_busy_leader_keeps_to_the_wall_clocks_beat_and_a_quiet_one_never_waits() {
        let beats = Vec::from_iter((1300..100_000).step_by(2000));
        assert_eq!(rounds(true, |us| us + 700)[1..], beats);
        assert_eq!(rounds(false, |us| us + 700).len(), 2000);
    }

    #[test]
    fn a_wall_clock_that_stands_still_runs_back_or_jumps_stops_no_round() {
        let clocks: [fn(u64) -> u64; 4] =
            [|_| 0, |_| 1999, |us| 1_000_000 - us, |us| us * us % 3_600_000_001];
        for clock in clocks {
            let rounds = rounds(true, clock);
            let mut gaps = rounds.windows(2).map(|it| it[1] - it[0]);
            assert!(rounds.len() > 40 && gaps.all(|it| (250..=2250).contains(&it)), "{rounds:?}");
        }
    }

    #[test]
    fn a_full_entry_does_not_wait_for_the_beat() {
        let (mut pacer, tuning) = (RoundPacer::default(), &Tuning::default());
        let at = |us| Now { monotonic: Duration::from_micros(us), wall_ns: 1000 * us };
        pacer.note_overlap(Duration::ZERO, tuning);
        assert!(pacer.admit(at(0), tuning, false) && pacer.admit(at(0), tuning, false));
        assert!(!pacer.admit(at(1), tuning, false) && pacer.admit(at(1), tuning, true));
        assert_eq!(pacer.held_until(at(2).monotonic), Some(tuning.beat));
    }
}
