//! The ends of a [replay's](crate::Replay) period: its start must still be in the log, and event time ends with it.
//!
//! A partition ends at its first record from that time on. A quiet one ends at its shard's first such tick.

use std::time::Duration;

use tagline_log::{Slice, SliceMeta, Tag, TagInfo};
use tagline_state::Time;

use super::inputs::Input;
use super::{Task, TaskError};
use crate::graph::InputGroup;
use crate::plan::history::SchemaHistory;
use crate::replay::InputSpan;
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;

/// A quiet partition's own shard may give no tick, as while the partition moves. So any shard's tick ends it too, if that is late enough to
/// allow for the difference between their clocks.
const CLOCK_TOLERANCE_MS: u64 = 60_000;

impl Lanes {
    pub(super) fn end_quiet_partitions(&mut self, feed: InputGroup, tick: &Slice, inputs: &Inputs) {
        let (span, logged_ms) = (self[0].graph.span, tick.mark.logged_ms);
        if !span.has_ended_by(logged_ms) {
            return;
        }
        let ends_all = span.has_ended_by(logged_ms.saturating_sub(CLOCK_TOLERANCE_MS));
        for (&tag, &(its_feed, input)) in &inputs.roles {
            if let Input::Source { lane, inlet } = input
                && its_feed == feed
                && (ends_all || inputs.is_from_home(tag, feed, tick))
            {
                self[lane].graph.inlets[inlet].clock.raise(Time::MAX);
                self[lane].wake = Some(Duration::ZERO);
            }
        }
    }
}

impl Task {
    /// Fails if it is about to start a partition that no longer has all of the replay's period.
    pub fn check_period(&self, partition: &TagInfo) -> Result<(), TaskError> {
        self.refuse_start_if(partition.tag, |span| span.shortfall(partition).is_some())
    }

    /// Where it starts a partition, given a slice that comes before any that it has taken. Records can be gone although
    /// their slices are not trimmed yet, so this also fails if any of those is of the replay's period.
    pub(super) fn start_at(&self, tag: Tag, mark: &SliceMeta) -> Result<u64, TaskError> {
        let first = self.inputs.first_offsets.get(&tag).copied().unwrap_or(0);
        self.refuse_start_if(tag, |span| {
            mark.offset < first && span.from.is_some() && span.contains(mark.logged_ms)
        })?;
        Ok(mark.offset.max(first))
    }

    /// An input that an upgrade has added is read from its oldest record, whenever that was logged.
    fn refuse_start_if(
        &self,
        tag: Tag,
        lacks_part_of: impl FnOnce(InputSpan) -> bool,
    ) -> Result<(), TaskError> {
        if let Some(&(_, Input::Source { lane, inlet })) = self.inputs.roles.get(&tag)
            && let graph = &self.lanes[lane].graph
            && self.reached_offset(tag).is_none()
            && lacks_part_of(graph.span)
            && !SchemaHistory::of(&self.planned.job)?
                .is_some_and(|it| it.added_inputs.contains_key(&graph.inlets[inlet].stream))
        {
            return Err(TaskError::PeriodGone(self.name_of(tag)));
        }
        Ok(())
    }
}
