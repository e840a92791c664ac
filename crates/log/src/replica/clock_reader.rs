//! How a leader reads its clocks for the shard's replicated [`Clock`].
//!
//! Every proposal carries a reading. An idle leader proposes one now and then, so that idleness is
//! not mistaken for an outage later, and at once when the wall clocks have stepped.

use std::time::Duration;

use crate::node::Context;
use crate::shard::{Clock, ClockReading};
use crate::{ShardId, Stamp};

const IDLE_INTERVAL: Duration = Duration::from_secs(60);
/// Well above what a change from one node's clock to another's amounts to.
const STEP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ClockReader {
    /// The monotonic time and the wall clock at this term's last proposal.
    last: Option<(Duration, u64)>,
    /// Whether a reading should be proposed even if there is nothing else.
    pub is_due: bool,
    /// Whether a reading of this term has been applied. Until then the clock may be far behind.
    is_current: bool,
    was_skewed: bool,
}

impl ClockReader {
    fn read(&self, shard: ShardId, clock: &Clock, cx: &Context) -> ClockReading {
        let elapsed_ns = self.last.map(|(then, _)| (cx.time() - then).as_nanos() as u64);
        ClockReading { wall_ns: cx.trusted_time_ns(shard, clock.logged_ms()), elapsed_ns }
    }

    /// The reading for a proposal that is made now, and the stamp that it should start above.
    pub fn take(&mut self, shard: ShardId, clock: &Clock, cx: &Context) -> (ClockReading, Stamp) {
        let reading = self.read(shard, clock, cx);
        (self.last, self.is_due) = (Some((cx.time(), reading.wall_ns)), false);
        (reading, self.stamp_at(reading, clock))
    }

    /// The present as a stamp. Stamps never go back, so they must not follow implausible clocks.
    pub fn stamp(&self, shard: ShardId, clock: &Clock, cx: &Context) -> Stamp {
        self.stamp_at(self.read(shard, clock, cx), clock)
    }

    fn stamp_at(&self, reading: ClockReading, clock: &Clock) -> Stamp {
        if self.is_current { Stamp(clock.estimate_ns(reading)) } else { Stamp::ZERO }
    }

    pub fn handle_tick(&mut self, shard: ShardId, clock: &Clock, cx: &Context) {
        self.is_due = self.last.is_none_or(|(then, wall_then_ns)| {
            let elapsed = cx.time() - then;
            let wall = Duration::from_nanos(cx.trusted_time_ns(shard, clock.logged_ms()));
            let step = wall.abs_diff(Duration::from_nanos(wall_then_ns) + elapsed);
            elapsed >= IDLE_INTERVAL || step > STEP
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
