//! The clocks that rise with the log itself, even if their partitions get no records: the frontiers of tables,
//! and the watermarks of sources that have an idle timeout.

use std::time::Duration;

use tagline_log::Slice;
use tagline_state::Time;

use super::aging::read_tick;
use super::clock_jump::steady;
use super::handover::{is_before_first_read, raise_partition};
use super::inputs::Input;
use super::operator_chain::settle;
use super::watermark_catch_up::held_time;
use super::{Task, TaskError};
use crate::graph::OperatorContext;
use crate::graph::idleness::{FOREIGN_TICK_MS, Tick};
use crate::graph::{InputGroup, SourceNode};
use crate::task::handover::Handover;
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;
use tagline_state::Table;

/// The time of a tick. A partition that the log times follows a leap that has lasted, as its records would.
fn logged_or_steady(tick: &Slice, follows_leap: bool) -> Time {
    if follows_leap { tick.mark.logged_ms as Time } else { steady(&tick.mark) }
}

impl Lanes {
    /// Does all that is due in the first stage, before its clocks rise without a record. Says no if the turn was over first.
    pub(super) fn settle_first_stage(&mut self, step: &mut OperatorContext) -> bool {
        for index in 0..self.partition_point(|lane| lane.stage == 0) {
            if !self.settle_other_lanes(index, step) {
                return false;
            }
            let lane = &mut self[index];
            lane.wake = Some(Duration::ZERO);
            lane.enter(index, step);
            lane.show_source_clocks(step);
            if !settle(&lane.graph, step) || step.is_deferring() {
                return false;
            }
        }
        true
    }

    /// Notes that it has taken a slice at this position. Tables are read in the log's order, so every
    /// version before that in the same feed has been taken too.
    pub(super) fn raise_frontiers(
        &self,
        feed: InputGroup,
        position: Time,
        inputs: &Inputs,
        handover: &Handover,
        step: &mut OperatorContext,
    ) {
        if !self[0].graph.reads_tables() || handover.ended_stages > 0 {
            return;
        }
        for &(its_feed, input) in inputs.roles.values() {
            if let Input::Source { lane, inlet } = input
                && let Some(frontier) = &self[lane].graph.inlets[inlet].frontier
                && its_feed == feed
            {
                step.raise(frontier, position);
            }
        }
    }

    /// The same for those that follow the log's clock, if any result waits for that.
    fn follow_log_clock(
        &mut self,
        feed: InputGroup,
        (tick, is_believed): (&Slice, bool),
        inputs: &Inputs,
        received: &mut Table<usize, Time>,
    ) {
        for (&tag, &(its_feed, input)) in &inputs.roles {
            if let Input::Source { lane, inlet } = input
                && let SourceNode { follows_log_clock: true, clock, .. } =
                    &self[lane].graph.inlets[inlet]
                && its_feed == feed
                && clock.is_awaited()
                && !is_before_first_read(received, tag, tick)
            {
                let time = match inputs.is_from_home(tag, feed, tick) {
                    true => logged_or_steady(tick, is_believed),
                    false => steady(&tick.mark) - FOREIGN_TICK_MS,
                };
                raise_partition(received, tag, clock, time);
                self[lane].wake = Some(Duration::ZERO);
            }
        }
    }

    pub(super) fn resume_idleness(&mut self) {
        for inlet in self.iter_mut().flat_map(|lane| &mut lane.graph.inlets) {
            inlet.idleness.iter_mut().for_each(|it| inlet.clock.raise(it.watermark()));
        }
    }
}

impl Task {
    /// Shows a tick that the task is about to take to the feed's partitions that have an idle timeout.
    pub(super) fn time_quiet_partitions(
        &mut self,
        feed: InputGroup,
        tick: &Slice,
    ) -> Result<(), TaskError> {
        let is_believed = self.clock_jump_check.is_believed(tick);
        self.lanes.follow_log_clock(feed, (tick, is_believed), &self.inputs, &mut self.received);
        for (&tag, &(its_feed, input)) in &self.inputs.roles {
            if let Input::Source { lane, inlet } = input
                && let SourceNode { idleness: Some(idleness), clock, is_timed_by_log, .. } =
                    &mut self.lanes[lane].graph.inlets[inlet]
                && its_feed == feed
                && !is_before_first_read(&mut self.received, tag, tick)
            {
                let ((reading, note), furthest) = (read_tick(tick)?, self.inputs.furthest(tag));
                let is_from_home = self.inputs.is_from_home(tag, feed, tick);
                let follows_log = is_believed && is_from_home && idleness.timeout == 0;
                let time = logged_or_steady(tick, follows_log);
                idleness.take(Tick {
                    age: Time::try_from(reading.passed_ms).unwrap_or(Time::MAX),
                    last_birth: self.aging.birth(),
                    next_birth: Time::try_from(reading.bound_ms).unwrap_or(Time::MAX),
                    time: if *is_timed_by_log { time } else { time.min(held_time(tick)) },
                    is_from_home,
                    awaits_input: note.awaits_input && !*is_timed_by_log,
                    offset: furthest.map_or(0, |(reached, _)| reached.offset),
                    limit: self.announcement_receiver.idle_limit(tag),
                });
                clock.raise(idleness.watermark());
                self.lanes[lane].wake = Some(Duration::ZERO);
            }
        }
        Ok(())
    }
}
