//! A shard's replicated clock, which keeps three times.
//!
//! The *logged time* is stored with each record, and jobs judge events by it. It follows the
//! nodes' wall clocks as long as they are plausible. When they are not, nobody here can tell
//! whether they were wrong before or are wrong now. The logged time then runs on by itself and
//! producers are refused, until the wall clocks come back or an operator accepts them.
//!
//! The *steady time* caps watermarks, which can never be taken back. It is like the logged time, but
//! believes no outage or pause: clocks that are wrong at a boot, or that all jump, look just like one.
//! It catches up at double speed, so wrong clocks move it only by as long as they stay wrong.
//!
//! The *uptime* is the sum of what the leaders measured between their proposals, as far as their
//! monotonic clocks and most wall clocks agreed. It leaves out the leaders' pauses, since a jump of
//! both kinds of clock looks just like one. Everything that expires is aged by it.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::validation::LAST_STAMP;
use crate::{ClockLead, Stamp};

const MILLISECOND_NS: u64 = 1_000_000;
const SECOND_NS: u64 = 1000 * MILLISECOND_NS;
const MINUTE_NS: u64 = 60 * SECOND_NS;
/// The largest step of the wall clocks that is plausible, in either direction. A job may reject
/// events that are an hour ahead of the logged time, so this is well below an hour.
const MAX_STEP_NS: u64 = 30 * MINUTE_NS;
/// After a step ahead of more than this, the logged time catches up at double speed and does not
/// jump. Producers often share the nodes' time server, and their events would carry watermarks
/// along for good, which expires what a job holds.
const MAX_JUMP_NS: u64 = MINUTE_NS;
/// The steady time's largest jump at an election. An idle leader leaves up to a minute unmeasured.
const MAX_STEADY_GAP_NS: u64 = MAX_JUMP_NS + MINUTE_NS;
/// The steady time's largest jump under a leader that has kept running. It gains as much in 20 s of catching up.
const MAX_STEADY_STEP_NS: u64 = 20 * SECOND_NS;
/// Before this format, the steady time jumped whenever it was within [`MAX_JUMP_NS`] of the wall clocks.
const CAUTIOUS_FORMAT: u32 = 21;
/// From this format on, a record says by how much the wall clocks were behind the steady time.
const SIGNED_LEAD_FORMAT: u32 = 23;
/// Jobs wait this long before they follow a leap in full.
const HARMLESS_LEAP_DURATION_NS: u64 = 30 * SECOND_NS;
/// A job's input is refused if its producer's clock is this far ahead. That begins just short of the
/// hour at which billing rejects events, and ends at the longest that clocks may have stood still.
const REFUSED_PRODUCER_LEAD_MS: Range<u64> = 59 * 60_000..YEAR_MS;
const YEAR_MS: u64 = 365 * 86_400_000;
/// A logged time before 2026 comes from clocks that were never set, which may be decades behind.
const EARLIEST_SET_CLOCK_MS: u64 = 1_767_225_600_000;
/// The reading that an operator confirms may be a minute old, and the command may be delayed.
const MAX_CONFIRMATION_AGE_NS: u64 = 5 * MINUTE_NS;
/// Clocks that have gone back by more than this since an operator saw them are not those confirmed.
const MAX_UNCONFIRMED_STEP_BACK_NS: u64 = 5 * SECOND_NS;
/// The longest time without a leader that is believed on the word of the wall clocks alone.
const MAX_OUTAGE_NS: u64 = 24 * 60 * MINUTE_NS;
/// While the logged time is ahead of the wall clocks, it runs slower by one part in this many.
const SLEW_DIVISOR: u64 = 10;

/// What a leader's clocks showed when it made a proposal.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockReading {
    /// The wall clock of most of the shard's nodes.
    pub wall_ns: u64,
    /// The time since the leader's previous proposal. The first of a term has none.
    pub elapsed_ns: Option<u64>,
    /// The part of that time in which the leader did not run, or by which its clocks jumped.
    /// The first of a term has the time since the shard's last proposal here, or zero if that is not known.
    pub paused_ns: u64,
}

/// Wall clocks that a shard does not believe. Until that ends, it refuses producers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSkew {
    /// What the nodes' clocks show, in milliseconds since the Unix epoch.
    pub wall_ms: u64,
    /// The shard's own time at the same moment.
    pub logged_ms: u64,
}

impl ClockSkew {
    fn distance(&self) -> String {
        let minutes = self.wall_ms.abs_diff(self.logged_ms).saturating_add(30_000) / 60_000;
        let (days, hours, minutes) = (minutes / (24 * 60), minutes / 60 % 24, minutes % 60);
        format!("{days}d {hours}h {minutes}m")
    }
}

impl fmt::Display for ClockSkew {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let side = if self.wall_ms > self.logged_ms { "ahead of" } else { "behind" };
        let distance = self.distance();
        write!(
            f,
            "the nodes' clocks are {distance} {side} the log's time, so producers \
             are refused. Put the clocks right or, if they are right, run `tagline clock accept`"
        )
    }
}

/// A disagreement about the time that does not stop the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClockNotice {
    /// The nodes' clocks have leapt ahead of the shard's steady time, which holds watermarks back.
    CatchingUp(ClockSkew),
    /// A batch was refused lately, since its producer's clock is far ahead of the logged time.
    ProducerAhead(ClockSkew),
    /// The nodes' clocks have gone back from a time that was believed, and that watermarks may have kept.
    WentBack(ClockSkew),
}

impl fmt::Display for ClockNotice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CatchingUp(skew) => write!(
                f,
                "event time is catching up with the nodes' clocks, which are {} ahead after an \
                 outage or a step, so windows may close late. If the clocks are right, `tagline clock \
                 accept` ends that at once",
                skew.distance()
            ),
            Self::ProducerAhead(skew) => write!(
                f,
                "records for a job are refused for now, because their timestamps are {} ahead of \
                 the log's time. Put the producer's clock right, or the nodes' clocks",
                skew.distance()
            ),
            Self::WentBack(skew) => write!(
                f,
                "the nodes' clocks have gone back, and event time may be {} ahead of them. If producers' \
                 clocks were ahead too, jobs take new events for late until that has passed, and billing \
                 may leave clicks unbilled. Check what the jobs have written since",
                skew.distance()
            ),
        }
    }
}

/// A shard's replicated time, which follows the readings in its leaders' proposals.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Clock {
    /// Goes back only when an operator accepts an earlier time.
    logged_ns: u64,
    uptime_ns: u64,
    /// The last reading of the wall clocks, if it was not believed.
    doubted_ns: Option<u64>,
    /// Whether time may have passed unmeasured since the wall clocks were last believed.
    has_gap: bool,
    /// Never ahead of the logged time.
    steady_ns: u64,
    /// How far the wall clocks were ahead of the steady time, when they were last believed.
    wall_lead_ns: u64,
    /// The last producer that was refused for its clock, and the uptime then.
    producer_ahead: Option<(ClockSkew, u64)>,
    /// The wall clocks, when they were last believed.
    wall_ns: u64,
    /// The latest time that was believed for long enough to reach watermarks, and then taken back.
    peak_ns: u64,
}

impl Clock {
    /// The time that records are logged at, in milliseconds since 1970.
    pub fn logged_ms(&self) -> u64 {
        self.logged_ns / MILLISECOND_NS
    }

    /// The logged time as a stamp.
    pub fn stamp(&self) -> Stamp {
        Stamp(self.logged_ns).min(LAST_STAMP)
    }

    /// For how long the shard has had a leader.
    pub fn uptime_ms(&self) -> u64 {
        self.uptime_ns / MILLISECOND_NS
    }

    /// Set while the last reading of the wall clocks is not believed.
    pub fn skew(&self) -> Option<ClockSkew> {
        let wall_ms = self.doubted_ns? / MILLISECOND_NS;
        Some(ClockSkew { wall_ms, logged_ms: self.logged_ms() })
    }

    /// The wall clocks, whether or not they are believed. If they are, it is at least the steady time.
    pub fn wall_ms(&self) -> u64 {
        self.doubted_ns.unwrap_or(self.steady_ns.saturating_add(self.wall_lead_ns)) / MILLISECOND_NS
    }

    /// How far the logged time and the wall clocks are ahead of the steady time, as a shard of this format stores it.
    pub fn lead(&self, format: u32) -> ClockLead {
        let seconds = |lead_ns: u64| i32::try_from(lead_ns / SECOND_NS).unwrap_or(i32::MAX);
        let logged_s = seconds(self.logged_ns.saturating_sub(self.steady_ns)).cast_unsigned();
        let ahead_s = seconds(self.wall_lead_ns);
        if format < SIGNED_LEAD_FORMAT || self.doubted_ns.is_some() || self.wall_ns == 0 {
            return ClockLead::new(logged_s, ahead_s);
        }
        let behind_s = seconds(self.steady_ns.saturating_sub(self.wall_ns));
        ClockLead::new(logged_s, ahead_s - behind_s)
    }

    /// What an operator should be told of the clocks.
    pub fn notice(&self) -> Option<ClockNotice> {
        let is_recent = |&(_, when_ns): &(_, u64)| self.uptime_ns.abs_diff(when_ns) < MINUTE_NS;
        let producer = self.producer_ahead.filter(is_recent).map(|(skew, _)| skew);
        let wall_ms = self.steady_ns.saturating_add(self.wall_lead_ns) / MILLISECOND_NS;
        let behind = ClockSkew { wall_ms, logged_ms: self.steady_ns / MILLISECOND_NS };
        let catching_up = (self.wall_lead_ns > 0).then_some(ClockNotice::CatchingUp(behind));
        let [wall_ms, logged_ms] = [self.wall_ns, self.peak_ns].map(|it| it / MILLISECOND_NS);
        let went_back = (self.peak_ns > self.wall_ns.saturating_add(MAX_JUMP_NS))
            .then_some(ClockNotice::WentBack(ClockSkew { wall_ms, logged_ms }));
        let notice = catching_up.or(went_back).or(producer.map(ClockNotice::ProducerAhead));
        notice.filter(|_| self.skew().is_none())
    }

    /// Whether a job's input can be logged now, given the time by its producer's clock.
    pub fn check_producer(&self, wall_ms: u64) -> Result<(), ClockSkew> {
        let Range { start, end } = REFUSED_PRODUCER_LEAD_MS;
        let end = if self.logged_ms() < EARLIEST_SET_CLOCK_MS { 100 * YEAR_MS } else { end };
        match (start..end).contains(&wall_ms.saturating_sub(self.logged_ms())) {
            true => Err(ClockSkew { wall_ms, logged_ms: self.logged_ms() }),
            false => Ok(()),
        }
    }

    /// Notes a producer whose clock is ahead, for the next minute's [notices](Self::notice).
    pub fn note_producer_ahead(&mut self, skew: ClockSkew) {
        self.producer_ahead = Some((skew, self.uptime_ns));
    }

    /// Takes in the reading of the next proposal, by the rules of the shard's `format`.
    pub fn advance(&mut self, reading: ClockReading, format: u32) {
        let ClockReading { wall_ns, elapsed_ns, paused_ns } = reading;
        // An election or a restart does not make clocks plausible that were already in doubt.
        self.has_gap |= elapsed_ns.is_none() && self.doubted_ns.is_none();
        let elapsed_ns = elapsed_ns.unwrap_or(0);
        let running_ns = elapsed_ns.saturating_sub(paused_ns);
        self.uptime_ns = self.uptime_ns.saturating_add(running_ns);
        let expected_ns = self.logged_ns.saturating_add(elapsed_ns);
        if self.is_plausible(wall_ns, expected_ns) {
            let slowest =
                |from_ns: u64, by_ns: u64| from_ns.saturating_add(by_ns - by_ns / SLEW_DIVISOR);
            let jump_ns = self.largest_steady_jump_ns(paused_ns, format);
            // The idle time before a leap was seen is not time spent catching up with it.
            let (from_ns, doubled_ns) = match self.wall_lead_ns {
                0 if self.steady_ns > 0 => (self.steady_ns.saturating_add(running_ns), 0),
                _ => (self.steady_ns, running_ns),
            };
            let least_ns = slowest(self.steady_ns, running_ns);
            self.steady_ns = approach(from_ns, wall_ns, doubled_ns, jump_ns).max(least_ns);
            self.wall_lead_ns = wall_ns.saturating_sub(self.steady_ns);
            self.set(self.approach(wall_ns, elapsed_ns).max(slowest(self.logged_ns, elapsed_ns)));
            // The steady time is ahead by as long as the clocks were.
            if self.steady_ns > wall_ns.saturating_add(HARMLESS_LEAP_DURATION_NS) {
                self.peak_ns = self.peak_ns.max(self.logged_ns.min(self.wall_ns));
            }
            self.wall_ns = wall_ns;
        } else {
            (self.logged_ns, self.doubted_ns) = (expected_ns, Some(wall_ns));
            self.steady_ns = self.steady_ns.saturating_add(running_ns);
        }
    }

    fn largest_steady_jump_ns(&self, paused_ns: u64, format: u32) -> u64 {
        match (format >= CAUTIOUS_FORMAT, self.has_gap) {
            // What is left of a leap is no more to be trusted than the whole of it was.
            (true, _) if self.wall_lead_ns > 0 => 0,
            (true, true) if paused_ns > 0 => {
                MAX_STEADY_STEP_NS.saturating_add(paused_ns).min(MAX_STEADY_GAP_NS)
            }
            (_, true) => MAX_STEADY_GAP_NS,
            (true, false) => MAX_STEADY_STEP_NS.saturating_add(paused_ns).min(MAX_JUMP_NS),
            (false, false) => MAX_JUMP_NS,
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
        let jump_ns = if self.has_gap { u64::MAX } else { MAX_JUMP_NS };
        approach(self.logged_ns, wall_ns, elapsed_ns, jump_ns)
    }

    /// Believes the wall clocks, if they still show about the time that an operator has confirmed.
    pub fn accept(&mut self, confirmed_ms: u64) {
        let confirmed_ns = confirmed_ms.saturating_mul(MILLISECOND_NS);
        let confirmed = confirmed_ns.saturating_sub(MAX_UNCONFIRMED_STEP_BACK_NS)
            ..=confirmed_ns.saturating_add(MAX_CONFIRMATION_AGE_NS);
        let wall_ns = self.doubted_ns.unwrap_or(self.steady_ns.saturating_add(self.wall_lead_ns));
        if confirmed.contains(&wall_ns) {
            (self.steady_ns, self.wall_lead_ns) = (wall_ns, 0);
            // Only clocks that were in doubt can set the logged time back.
            self.set(self.doubted_ns.unwrap_or(self.logged_ns.max(wall_ns)));
            (self.wall_ns, self.peak_ns) = (wall_ns, 0);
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

/// How far a time may go towards the wall clocks: at double speed, or in a jump of up to `jump_ns`.
fn approach(from_ns: u64, wall_ns: u64, elapsed_ns: u64, jump_ns: u64) -> u64 {
    let fastest_ns = from_ns.saturating_add(elapsed_ns.saturating_mul(2));
    if from_ns == 0 || wall_ns.saturating_sub(fastest_ns) <= jump_ns { wall_ns } else { fastest_ns }
}

#[cfg(test)]
mod tests;
