//! How much time has passed while a replica leads, by two witnesses.
//!
//! The leader's monotonic clock can jump, as after a faulty migration of a virtual machine, and so
//! can the wall clocks of most nodes. Time counts only as far as both have advanced.
//!
//! If both leap, the nodes were suspended or both clocks are wrong, and nothing tells which. That
//! time counts, but is reported as a pause, which ages nothing.

use std::time::Duration;

/// The two may differ by this much from one reading to the next, as the median changes nodes.
const TOLERANCE_NS: u64 = 5_000_000_000;
/// For how long a leap of one waits for the other. When all nodes wake from a suspension, the
/// leader sees its own clock leap before it hears that its peers' clocks have leapt too.
const GRACE: Duration = Duration::from_secs(10);

/// What a leader's clocks show at one moment.
#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub monotonic: Duration,
    /// The wall clock of most of the shard's nodes.
    pub wall_ns: u64,
    /// See [`Context::running_time`](crate::context::Context::running_time).
    pub running: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct ElapsedTime {
    last: ClockSample,
    /// By how much the monotonic clock has advanced beyond what was counted.
    monotonic_surplus_ns: u64,
    /// The same for the wall clocks. One of the two is always zero.
    wall_surplus_ns: u64,
    /// The part of the monotonic surplus in which this node did not run. It is counted first.
    paused_surplus_ns: u64,
    /// By how much the wall clocks have gone back in small steps, and have not made up for it.
    setback_ns: u64,
    /// The running time at which neither surplus was beyond the tolerance.
    agreed_at: Duration,
    /// What has been counted, and not yet taken.
    pub elapsed_ns: u64,
    /// The part of that in which this node did not run.
    pub paused_ns: u64,
}

impl ElapsedTime {
    pub fn start(now: ClockSample) -> Self {
        Self {
            last: now,
            monotonic_surplus_ns: 0,
            wall_surplus_ns: 0,
            paused_surplus_ns: 0,
            setback_ns: 0,
            agreed_at: now.running,
            elapsed_ns: 0,
            paused_ns: 0,
        }
    }

    /// How far the wall clocks are beyond what was counted, and their new setback.
    ///
    /// Their median wavers as it changes nodes. A step forward that only makes up for a step back is no time that has
    /// passed, although a leap of the monotonic clock would seem to confirm it.
    fn wall_advance(&self, wall_ns: u64, running_ns: u64) -> (u64, u64) {
        let ahead_ns = self.wall_surplus_ns.saturating_add(wall_ns);
        let advance_ns = ahead_ns.saturating_sub(self.last.wall_ns);
        let fall_ns =
            Some(self.last.wall_ns.saturating_sub(ahead_ns)).filter(|&it| it <= TOLERANCE_NS);
        let made_up_ns = advance_ns.saturating_sub(running_ns).min(self.setback_ns);
        let setback_ns = self.setback_ns - made_up_ns + fall_ns.unwrap_or(0);
        (advance_ns - made_up_ns, setback_ns.min(TOLERANCE_NS))
    }

    /// The same stopwatch at a later moment.
    pub fn at(self, now: ClockSample) -> Self {
        let monotonic_ns = now.monotonic.saturating_sub(self.last.monotonic).as_nanos() as u64;
        let running_ns = now.running.saturating_sub(self.last.running).as_nanos() as u64;
        let gap_ns = self.paused_surplus_ns.saturating_add(monotonic_ns.saturating_sub(running_ns));
        let monotonic_ns = self.monotonic_surplus_ns.saturating_add(monotonic_ns);
        let (wall_ns, setback_ns) = self.wall_advance(now.wall_ns, running_ns);
        let counted_ns = monotonic_ns.min(wall_ns);
        let elapsed_ns = self.elapsed_ns.saturating_add(counted_ns);
        let paused_ns = self.paused_ns.saturating_add(gap_ns.min(counted_ns));
        let agrees = monotonic_ns.abs_diff(wall_ns) <= TOLERANCE_NS;
        if !agrees && now.running > self.agreed_at + GRACE {
            return Self { elapsed_ns, paused_ns, ..Self::start(now) };
        }
        Self {
            last: now,
            setback_ns,
            monotonic_surplus_ns: monotonic_ns - counted_ns,
            wall_surplus_ns: wall_ns - counted_ns,
            paused_surplus_ns: gap_ns.saturating_sub(counted_ns),
            agreed_at: if agrees { now.running } else { self.agreed_at },
            elapsed_ns,
            paused_ns,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEEK: u64 = 7 * 86_400;

    /// A stopwatch that has run, given each second by how much the two clocks are ahead.
    fn run(leads: impl IntoIterator<Item = (u64, u64)>) -> ElapsedTime {
        let dials = |(second, (monotonic, wall)): (u64, (u64, u64))| ClockSample {
            monotonic: Duration::from_secs(second + monotonic),
            wall_ns: (second + wall) * 1_000_000_000,
            running: Duration::from_secs(second),
        };
        let elapsed_time = ElapsedTime::start(dials((0, (0, 0))));
        (1..).zip(leads).map(dials).fold(elapsed_time, ElapsedTime::at)
    }

    fn count(leads: impl IntoIterator<Item = (u64, u64)>) -> u64 {
        run(leads).elapsed_ns / 1_000_000_000
    }

    /// Right clocks give the very same readings to a node that looks every two seconds.
    #[test]
    #[should_panic(expected = "records age by more than has passed")]
    fn known_issue_clocks_that_all_run_fast_age_records_early() {
        let dials = |real_second: u64| {
            let time = Duration::from_secs(2 * real_second);
            ClockSample { monotonic: time, wall_ns: time.as_nanos() as u64, running: time }
        };
        let elapsed_time = (1..=100).map(dials).fold(ElapsedTime::start(dials(0)), ElapsedTime::at);
        let aged_ns = elapsed_time.elapsed_ns - elapsed_time.paused_ns;
        assert!(aged_ns <= 100_000_000_000, "records age by more than has passed");
    }

    #[test]
    fn wall_clocks_that_waver_after_a_leap_of_the_monotonic_one_are_not_counted_twice() {
        assert!(count((1..=8).map(|second| (WEEK, second % 2 * 3))) <= 8 + 3);
    }

    #[test]
    fn wall_clocks_that_wavered_before_a_leap_of_the_monotonic_one_are_not_counted_twice() {
        let leads = [(0, 4), (0, 4), (0, 0), (0, 4), (WEEK, 4)];
        let from_second = |second: u64, (monotonic, wall): (u64, u64)| ClockSample {
            monotonic: Duration::from_secs(second + monotonic),
            wall_ns: (second + wall) * 1_000_000_000,
            running: Duration::from_secs(second),
        };
        let samples = (1..).zip(leads).map(|(second, leads)| from_second(second, leads));
        let stopwatch = samples.fold(ElapsedTime::start(from_second(0, (0, 4))), ElapsedTime::at);
        assert!(stopwatch.elapsed_ns <= 5_000_000_000, "{}", stopwatch.elapsed_ns);
    }

    #[test]
    fn a_leap_of_both_clocks_is_a_pause_in_whichever_order_they_make_it() {
        for first in [(WEEK, 0), (0, WEEK), (WEEK, WEEK)] {
            let elapsed_time = run([first, (WEEK, WEEK), (WEEK, WEEK)]);
            assert_eq!(elapsed_time.paused_ns, WEEK * 1_000_000_000);
        }
        assert_eq!(run((1..=100).map(|second| (0, second % 2 * 2))).paused_ns, 0);
        assert!(run([(WEEK, 0); 100]).paused_ns <= 11_000_000_000);
    }

    #[test]
    fn no_run_of_leaps_counts_more_outside_pauses_than_the_node_has_run() {
        let leaps = [(0, 0), (4, 0), (WEEK, 0), (0, 4), (0, WEEK), (0, WEEK.wrapping_neg())];
        for number in 0..leaps.len().pow(5) {
            let mut lead = (0, 5 * WEEK);
            let elapsed_time = run((0..5).flat_map(|at| {
                let (monotonic, wall) = leaps[number / leaps.len().pow(at) % leaps.len()];
                lead = (lead.0 + monotonic, lead.1.wrapping_add(wall));
                [lead; 4]
            }));
            assert!(
                elapsed_time.elapsed_ns - elapsed_time.paused_ns <= 20_000_000_000,
                "run {number}"
            );
        }
    }

    #[test]
    fn a_leap_counts_only_if_both_clocks_make_it_at_about_the_same_time() {
        assert_eq!(count([(WEEK, 0); 3]), 3);
        assert_eq!(count([(0, WEEK); 3]), 3);
        assert_eq!(count([(WEEK, 0), (WEEK, WEEK)]), WEEK + 2);
        assert_eq!(count([(0, WEEK), (WEEK, WEEK)]), WEEK + 2);
        assert_eq!(count([(WEEK, 0); 20].into_iter().chain([(WEEK, WEEK)])), 21);
    }

    #[test]
    fn a_monotonic_clock_that_runs_fast_gains_nothing_and_a_wavering_median_loses_nothing() {
        assert_eq!(count((1..=100).map(|second| (2 * second, 0))), 100);
        assert_eq!(count((1..=100).map(|second| (0, second % 2 * 2))), 100);
    }
}
