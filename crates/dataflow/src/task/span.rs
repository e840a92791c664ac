//! Ending event time in a job that reads only [until some time](crate::Replay::until).
//!
//! A partition ends at its first record from that time on. A quiet one ends at its shard's first such tick.

use std::time::Duration;

use tagline_log::Slice;
use tagline_state::Time;

use super::Task;
use super::inputs::Input;
use crate::graph::InputGroup;

/// A quiet partition may have moved unnoticed. So any shard's tick ends it too, if that is late enough to
/// allow for the difference between their clocks.
const CLOCK_TOLERANCE_MS: u64 = 60_000;

impl Task {
    pub(super) fn end_quiet_partitions(&mut self, feed: InputGroup, tick: &Slice) {
        let (span, logged_ms) = (self.lanes[0].graph.span, tick.mark.logged_ms);
        if !span.has_ended_by(logged_ms) {
            return;
        }
        let ends_all = span.has_ended_by(logged_ms.saturating_sub(CLOCK_TOLERANCE_MS));
        for (&tag, &(its_feed, input)) in &self.inputs.roles {
            let home = || self.inputs.furthest(tag).map_or(tag.anchor(), |(_, home)| home);
            if let Input::Source { lane, inlet } = input
                && its_feed == feed
                && (ends_all || home() == tick.shard)
            {
                self.lanes[lane].graph.inlets[inlet].clock.raise(Time::MAX);
                self.lanes[lane].wake = Some(Duration::ZERO);
            }
        }
    }
}
