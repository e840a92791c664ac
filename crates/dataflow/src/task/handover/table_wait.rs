//! How a job that is being replaced finishes the events that wait for a table, if the new job cannot take them.
//!
//! Each must see the versions that were logged up to some time after it, and any task may be the one to read those.
//! So the first stage stops in two steps. Each task first stops taking events, and reports the last that it has taken.
//! The controller tells all of them the latest of those. They read their tables that far and the wait beyond, and
//! only then [wind down](super::winding_down).
//!
//! A task saves that it has stopped as a closing of its job's ticks, since time stands still for it from then on.

use std::time::Duration;

use tagline_log::{Slice, Stamp};
use tagline_metadata::{HandoverReport, HandoverStep};
use tagline_state::Time;

use crate::graph::position_of;
use crate::task::inputs::Input;
use crate::task::{Task, TaskError};

#[derive(Default)]
pub(super) struct TableWait {
    /// Once it takes no more events: the place in its changelog up to which markers must be saved for that to hold.
    stopped_at: Option<u64>,
    /// See [`Rescale::last_event`](tagline_metadata::Rescale::last_event).
    pub last_event: Option<Stamp>,
}

impl Task {
    /// How far beyond the job's last event it must read its tables, if it has been told to close and must do that first.
    fn table_wait(&self) -> Option<Duration> {
        self.handover.carryover.as_ref()?.table_wait
    }

    /// Whether it leaves all input records to the new job, but those of tables.
    #[inline]
    pub(in crate::task) fn reads_only_tables(&self) -> bool {
        self.handover.table_wait.stopped_at.is_some()
    }

    pub(super) fn resume_table_wait(&mut self) {
        let ticks = self.planned.job.ticks();
        let has_stopped = self.handover.store.read(|saved| saved.closings.contains_key(&ticks));
        self.handover.table_wait.stopped_at = has_stopped.then_some(0);
    }

    pub(super) fn can_stop_taking_events(&self) -> bool {
        self.table_wait().is_some()
            && self.lanes[0].stage == 0
            && !self.reads_only_tables()
            && !(self.step.is_deferring() || self.is_moving_state() || self.is_blocked())
    }

    pub(super) fn stop_taking_events(&mut self, now: Duration) {
        self.handover.store.table.entry(&()).closings.insert(self.planned.job.ticks(), 1);
        self.commit(now);
        self.handover.table_wait.stopped_at = Some(self.markers.end());
    }

    /// Says whether a slice is left to the new job. A tick still dates the versions that follow it.
    pub(in crate::task) fn passes_over(&mut self, slice: &Slice) -> Result<bool, TaskError> {
        if slice.tag.is_ticks() {
            self.take_birth_from(slice)?;
        }
        Ok(match self.inputs.roles.get(&slice.tag) {
            Some(&(_, Input::Source { inlet, .. })) => !self.is_table(inlet),
            Some((_, Input::Events { .. } | Input::Watermarks { .. })) => false,
            Some((_, Input::Forwarded(_) | Input::ReturnedRejects)) | None => true,
        })
    }

    fn is_table(&self, inlet: usize) -> bool {
        self.lanes.graph().inlets[inlet].frontier.is_some()
    }

    /// What it tells the controller, once it has stopped taking events. A task of a later stage takes none.
    pub(super) fn last_event_report(&self) -> Option<HandoverReport> {
        let is_saved = |place| {
            self.markers.is_saved_to(place) && self.hold_tracker.is_confirmed(&self.markers)
        };
        let has_stopped =
            self.lanes[0].stage > 0 || self.handover.table_wait.stopped_at.is_some_and(is_saved);
        self.table_wait().filter(|_| has_stopped)?;
        let mut last = Stamp::ZERO;
        self.inputs.reached.for_each(|(tag, _), reached| {
            if matches!(self.inputs.roles[&tag].1, Input::Source { inlet, .. } if !self.is_table(inlet)) {
                last = last.max(reached.stamp);
            }
        });
        Some(HandoverReport { last_event: Some(last), ..HandoverReport::at(HandoverStep::Settled) })
    }

    /// Whether it has read all the versions that an event which the old job finishes may see.
    pub(super) fn has_read_tables(&self) -> bool {
        let is_its_turn = self.lanes[0].stage == 0 && self.handover.ended_stages == 0;
        let Some(wait) = self.table_wait().filter(|_| is_its_turn) else { return true };
        let Some(last) = self.handover.table_wait.last_event else { return false };
        let horizon =
            position_of(last).saturating_add(Time::try_from(wait.as_nanos()).unwrap_or(Time::MAX));
        let lanes = self.lanes.iter().filter(|lane| lane.stage == 0);
        let mut frontiers = lanes.flat_map(|lane| &lane.graph.inlets).flat_map(|it| &it.frontier);
        last == Stamp::ZERO || frontiers.all(|it| it.get() >= horizon)
    }
}
