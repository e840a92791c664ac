//! A shard's replicated clock, which keeps two times.
//!
//! The *logged time* is stored with each record, and jobs judge events by it. It follows the
//! nodes' wall clocks as long as they are plausible. When they are not, nobody here can tell
//! whether they were wrong before or are wrong now. The logged time then runs on by itself and
//! producers are refused, until the wall clocks come back or an operator accepts them.
//!
//! The *uptime* is the sum of what the leaders measured between their proposals, as far as their
//! monotonic clocks and most wall clocks agreed. It never runs faster than real time, so everything
//! that expires is aged by it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Stamp;
use crate::vetting::LAST_STAMP;

const MILLISECOND_NS: u64 = 1_000_000;
const MINUTE_NS: u64 = 60_000 * MILLISECOND_NS;
/// The largest step of the wall clocks that is plausible, in either direction. A job may reject
/// events that are an hour ahead of the logged time, so this is well below an hour.
const MAX_STEP_NS: u64 = 30 * MINUTE_NS;
/// After a step ahead of more than this, the logged time catches up at double speed and does not
/// jump. Producers often share the nodes' time server, and their events would carry watermarks
/// along for good, which expires what a job holds.
const MAX_JUMP_NS: u64 = MINUTE_NS;
/// Clocks that have gone back by more than this since an operator saw them are not those confirmed.
const MAX_UNCONFIRMED_STEP_BACK_NS: u64 = 5000 * MILLISECOND_NS;
/// The longest time without a leader that is believed on the word of the wall clocks alone.
const MAX_OUTAGE_NS: u64 = 24 * 60 * MINUTE_NS;
/// While the logged time is ahead of the wall clocks, it runs slower by one part in this many.
const SLEW_DIVISOR: u64 = 10;

/// What a leader's clocks showed when it made a proposal.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClockReading {
    /// The wall clock of most of the shard's nodes.
    pub wall_ns: u64,
    /// The time since the leader's previous proposal. The first of a term has none.
    pub elapsed_ns: Option<u64>,
}

/// Wall clocks that a shard does not believe. Until that ends, it refuses producers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSkew {
    /// What the nodes' clocks show, in milliseconds since the Unix epoch.
    pub wall_ms: u64,
    /// The shard's own time at the same moment.
    pub logged_ms: u64,
}

impl fmt::Display for ClockSkew {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let side = if self.wall_ms > self.logged_ms { "ahead of" } else { "behind" };
        let minutes = self.wall_ms.abs_diff(self.logged_ms).saturating_add(30_000) / 60_000;
        let (days, hours, minutes) = (minutes / (24 * 60), minutes / 60 % 24, minutes % 60);
        write!(
            f,
            "the nodes' clocks are {days}d {hours}h {minutes}m {side} the log's time, so producers \
             are refused. Put the clocks right or, if they are right, run `tagline clock accept`"
        )
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    /// Goes back only when an operator accepts an earlier time.
    logged_ns: u64,
    uptime_ns: u64,
    /// The last reading of the wall clocks, if it was not believed.
    doubted_ns: Option<u64>,
    /// Whether time may have passed unmeasured since the wall clocks were last believed.
    has_gap: bool,
}

impl Clock {
    pub fn logged_ms(&self) -> u64 {
        self.logged_ns / MILLISECOND_NS
    }

    /// The logged time as a stamp.
    pub fn stamp(&self) -> Stamp {
        Stamp(self.logged_ns).min(LAST_STAMP)
    }

    pub fn uptime_ms(&self) -> u64 {
        self.uptime_ns / MILLISECOND_NS
    }

    pub fn skew(&self) -> Option<ClockSkew> {
        let wall_ms = self.doubted_ns? / MILLISECOND_NS;
        Some(ClockSkew { wall_ms, logged_ms: self.logged_ms() })
    }

    /// Takes in the reading of the next proposal.
    pub fn advance(&mut self, reading: ClockReading) {
        let ClockReading { wall_ns, elapsed_ns } = reading;
        // An election or a restart does not make clocks plausible that were already in doubt.
        self.has_gap |= elapsed_ns.is_none() && self.doubted_ns.is_none();
        let elapsed_ns = elapsed_ns.unwrap_or(0);
        self.uptime_ns = self.uptime_ns.saturating_add(elapsed_ns);
        let expected_ns = self.logged_ns.saturating_add(elapsed_ns);
        if self.is_plausible(wall_ns, expected_ns) {
            let target_ns = self.approach(wall_ns, elapsed_ns);
            self.set(target_ns.max(expected_ns - elapsed_ns / SLEW_DIVISOR));
        } else {
            (self.logged_ns, self.doubted_ns) = (expected_ns, Some(wall_ns));
        }
    }

    /// About the time that a proposal with this reading would be logged at.
    pub fn estimate_ns(&self, reading: ClockReading) -> u64 {
        let (wall_ns, elapsed_ns) = (reading.wall_ns, reading.elapsed_ns.unwrap_or(0));
        let expected_ns = self.logged_ns.saturating_add(elapsed_ns);
        match self.is_plausible(wall_ns, expected_ns) {
            true => self.approach(wall_ns, elapsed_ns),
            false => expected_ns,
        }
    }

    /// How far the logged time may go towards plausible wall clocks, in the time that has elapsed.
    fn approach(&self, wall_ns: u64, elapsed_ns: u64) -> u64 {
        let fastest_ns = self.logged_ns.saturating_add(elapsed_ns.saturating_mul(2));
        let may_jump = self.has_gap || self.logged_ns == 0;
        if may_jump || wall_ns.saturating_sub(fastest_ns) <= MAX_JUMP_NS {
            wall_ns
        } else {
            fastest_ns
        }
    }

    /// Believes the wall clocks, if they still show about the time that an operator has confirmed.
    pub fn accept(&mut self, confirmed_ms: u64) {
        let confirmed_ns = confirmed_ms.saturating_mul(MILLISECOND_NS);
        let confirmed = confirmed_ns.saturating_sub(MAX_UNCONFIRMED_STEP_BACK_NS)
            ..=confirmed_ns.saturating_add(MAX_STEP_NS);
        if let Some(wall_ns) = self.doubted_ns.filter(|wall_ns| confirmed.contains(wall_ns)) {
            self.set(wall_ns);
        }
    }

    /// Keeps the logged time from going back along a tag that comes from another shard.
    pub fn raise_to(&mut self, logged_ms: u64) {
        self.logged_ns = self.logged_ns.max(logged_ms.saturating_mul(MILLISECOND_NS));
    }

    fn set(&mut self, logged_ns: u64) {
        (self.logged_ns, self.doubted_ns, self.has_gap) = (logged_ns, None, false);
    }

    fn is_plausible(&self, wall_ns: u64, expected_ns: u64) -> bool {
        let may_lead = self.has_gap && wall_ns > expected_ns;
        let limit_ns = if may_lead { MAX_OUTAGE_NS } else { MAX_STEP_NS };
        // A new shard has no time of its own to hold against its first reading.
        self.logged_ns == 0 || wall_ns.abs_diff(expected_ns) <= limit_ns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 1_000_000;
    const DAY: u64 = 24 * 60;

    /// Times in these tests are in minutes.
    fn read(clock: &mut Clock, wall: u64, elapsed: Option<u64>) -> (u64, bool) {
        let elapsed_ns = elapsed.map(|minutes| minutes * MINUTE_NS);
        clock.advance(ClockReading { wall_ns: wall * MINUTE_NS, elapsed_ns });
        (clock.logged_ns / MINUTE_NS, clock.skew().is_none())
    }

    fn started() -> Clock {
        Clock { logged_ns: START * MINUTE_NS, ..Clock::default() }
    }

    #[test]
    fn a_step_of_minutes_moves_the_logged_time_only_by_as_long_as_it_lasts() {
        let mut clock = started();
        assert_eq!(read(&mut clock, START + 25, Some(0)), (START, true));
        assert_eq!(read(&mut clock, START + 27, Some(2)), (START + 4, true));
        assert_eq!(read(&mut clock, START + 50, Some(23)), (START + 50, true));
    }

    #[test]
    fn a_small_lead_of_the_logged_time_is_slewed_away() {
        let mut clock = started();
        assert_eq!(read(&mut clock, START + 20, None), (START + 20, true));
        assert_eq!(read(&mut clock, START + 100, Some(100)), (START + 110, true));
        assert_eq!(read(&mut clock, START + 300, Some(200)), (START + 300, true));
        assert_eq!(clock.uptime_ns, 300 * MINUTE_NS);
    }

    #[test]
    fn an_outage_of_under_a_day_is_believed_and_ages_nothing() {
        let mut clock = started();
        assert_eq!(read(&mut clock, START + DAY - 1, None), (START + DAY - 1, true));
        assert_eq!(read(&mut clock, START + 2 * DAY, None), (START + DAY - 1, false));
        assert_eq!(clock.uptime_ns, 0);
    }

    #[test]
    fn an_election_does_not_pass_off_a_step_as_an_outage() {
        let mut clock = started();
        assert_eq!(read(&mut clock, START + 600, Some(1)), (START + 1, false));
        assert_eq!(read(&mut clock, START + 600, None), (START + 1, false));
    }

    #[test]
    fn an_outage_is_still_believed_after_a_boot_with_wrong_clocks() {
        let mut clock = started();
        assert_eq!(read(&mut clock, START - 365 * DAY, None), (START, false));
        assert_eq!(read(&mut clock, START + 600, Some(1)), (START + 600, true));
    }

    #[test]
    fn a_late_repeat_of_an_acceptance_does_not_accept_another_time() {
        let mut clock = started();
        read(&mut clock, START + 8 * DAY, None);
        let confirmed_ms = clock.skew().unwrap().wall_ms;
        clock.accept(confirmed_ms);
        assert_eq!(read(&mut clock, START, Some(0)), (START + 8 * DAY, false));
        clock.accept(confirmed_ms);
        assert!(clock.skew().is_some());
    }

    #[test]
    fn clocks_that_have_gone_back_since_the_operator_saw_them_are_not_accepted() {
        let mut clock = started();
        read(&mut clock, START - DAY, Some(0));
        let confirmed_ms = clock.skew().unwrap().wall_ms;
        read(&mut clock, START - DAY - 11, Some(0));
        clock.accept(confirmed_ms);
        assert_eq!(clock.skew().map(|skew| skew.logged_ms), Some(START * 60_000));
    }
}
