//! The watermarks of sources that are read [in the order of logging](crate::Source::in_order_of_logging).
//!
//! An event is sorted by the watermark before it. Records from before a job's start have no ticks between them, so that
//! would be the time of the partition's last record, however old.

use tagline_log::Slice;
use tagline_state::Time;

use super::Task;
use super::handover::raise_partition;
use super::inputs::Input;
use crate::graph::InputGroup;
use crate::graph::idleness::FOREIGN_TICK_MS;

impl Task {
    /// Raises the watermarks of a lane's sources to just before a slice that it is about to take.
    #[inline]
    pub(super) fn approach(&mut self, feed: InputGroup, input: Input, slice: &Slice) {
        let Input::Source { lane, inlet } = input else { return };
        let (graph, mark) = (&self.lanes[lane].graph, &slice.mark);
        if !graph.inlets[inlet].is_in_order_of_logging
            || mark.lead.has_leap()
            || !graph.span.contains(mark.logged_ms)
        {
            return;
        }
        let before = mark.logged_ms as Time - 1;
        graph.inlets[inlet].clock.raise(before);
        // The order of the log shows that the lane's other partitions have nothing earlier either, as a tick would.
        for (&tag, &(its_feed, other)) in
            self.inputs.roles.iter().filter(|_| graph.inlets.len() > 1)
        {
            if let Input::Source { lane: its_lane, inlet: other } = other
                && (its_lane, its_feed) == (lane, feed)
                && other != inlet
                && feed.is_ordered()
                && graph.inlets[other].is_in_order_of_logging
            {
                let is_from_home = self.inputs.is_from_home(tag, feed, slice);
                let slack = if is_from_home { 0 } else { FOREIGN_TICK_MS };
                raise_partition(
                    &mut self.received,
                    tag,
                    &graph.inlets[other].clock,
                    before - slack,
                );
            }
        }
    }
}
