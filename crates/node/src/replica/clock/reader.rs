//! How a leader reads its clocks for the shard's replicated [`Clock`].
//!
//! Every proposal carries a reading. An idle leader proposes one now and then, so that idleness is
//! not mistaken for an outage later, and at once when the wall clocks have stepped.

use std::time::Duration;

use tagline_log::shard::{Clock, ClockReading};
use tagline_log::{ShardId, Stamp};

use super::elapsed::{ClockSample, ElapsedTime};
use crate::context::Context;

const IDLE_INTERVAL: Duration = Duration::from_secs(60);
/// Well above what a change from one node's clock to another's amounts to.
const STEP: Duration = Duration::from_secs(10);

/// For how long a replica has seen its logged time stand still. What came before its process started
/// is left out, since only the wall clocks could tell that, and they may have stepped at the boot.
#[derive(Default)]
pub(crate) struct ProposalAge {
    logged_ms: u64,
    first_seen: Duration,
}

impl ProposalAge {
    /// Call it at every tick.
    pub fn measure(&mut self, logged_ms: u64, cx: &Context) -> Duration {
        if std::mem::replace(&mut self.logged_ms, logged_ms) != logged_ms {
            self.first_seen = cx.time();
        }
        cx.time().saturating_sub(self.first_seen)
    }
}

#[derive(Default)]
pub(crate) struct ClockReader {
    /// The time between the shard's last proposal and the start of this term.
    gap_ns: u64,
    /// Counts from this term's last proposal, if it has had one.
    elapsed_time: Option<ElapsedTime>,
    /// The wall clock at that proposal.
    proposed_wall_ns: u64,
    /// Whether a reading should be proposed even if there is nothing else.
    pub is_due: bool,
    /// Whether a reading of this term has been applied. Until then the clock may be far behind.
    is_current: bool,
    was_skewed: bool,
}

impl ClockReader {
    pub fn after(gap: Duration) -> Self {
        Self { gap_ns: (gap.as_nanos() as u64).max(1), ..Self::default() }
    }

    /// What the clocks show now, and the stopwatch if this term has had a proposal.
    fn read(
        &self,
        shard: ShardId,
        clock: &Clock,
        cx: &Context,
    ) -> (ClockSample, Option<ElapsedTime>) {
        let wall_ns = cx.trusted_time_ns(shard, clock.logged_ms());
        let now = ClockSample { monotonic: cx.time(), wall_ns, running: cx.running_time() };
        (now, self.elapsed_time.map(|elapsed_time| elapsed_time.at(now)))
    }

    /// The reading for a proposal that is made now, and the stamp that it should start above.
    pub fn take(&mut self, shard: ShardId, clock: &Clock, cx: &Context) -> (ClockReading, Stamp) {
        let (now, mut elapsed_time) = self.read(shard, clock, cx);
        let elapsed_ns = elapsed_time.as_mut().map(|it| std::mem::take(&mut it.elapsed_ns));
        let paused_ns =
            elapsed_time.as_mut().map_or(self.gap_ns, |it| std::mem::take(&mut it.paused_ns));
        self.elapsed_time = elapsed_time.or(Some(ElapsedTime::start(now)));
        (self.proposed_wall_ns, self.is_due) = (now.wall_ns, false);
        let reading = ClockReading { wall_ns: now.wall_ns, elapsed_ns, paused_ns };
        (reading, self.stamp_at(reading, clock))
    }

    /// The present as a stamp. Stamps never go back, so they must not follow implausible clocks.
    pub fn stamp(&self, shard: ShardId, clock: &Clock, cx: &Context) -> Stamp {
        let (ClockSample { wall_ns, .. }, elapsed_time) = self.read(shard, clock, cx);
        let elapsed_ns = elapsed_time.map(|it| it.elapsed_ns);
        let paused_ns = elapsed_time.map_or(0, |it| it.paused_ns);
        self.stamp_at(ClockReading { wall_ns, elapsed_ns, paused_ns }, clock)
    }

    fn stamp_at(&self, reading: ClockReading, clock: &Clock) -> Stamp {
        if self.is_current { Stamp(clock.estimate_ns(reading)) } else { Stamp::ZERO }
    }

    pub fn handle_tick(&mut self, shard: ShardId, clock: &Clock, cx: &Context) {
        let (now, elapsed_time) = self.read(shard, clock, cx);
        self.elapsed_time = elapsed_time;
        self.is_due = elapsed_time.is_none_or(|ElapsedTime { elapsed_ns, .. }| {
            let step_ns = now.wall_ns.abs_diff(self.proposed_wall_ns.saturating_add(elapsed_ns));
            Duration::from_nanos(elapsed_ns) >= IDLE_INTERVAL
                || Duration::from_nanos(step_ns) > STEP
        });
    }

    /// Notes that one of this term's proposals was applied, and logs what that has changed.
    pub fn handle_applied(&mut self, shard: ShardId, clock: &Clock) {
        match (clock.skew(), self.was_skewed) {
            (Some(skew), false) => tracing::error!(%shard, why = %skew, "the clocks are in doubt"),
            (None, true) => tracing::info!(%shard, "the clocks agree with the log's time again"),
            _ => {}
        }
        (self.is_current, self.was_skewed) = (true, clock.skew().is_some());
    }
}
