//! How the tasks of a job that is being replaced come to an end, with nothing left on its way between them.
//!
//! The first stage takes no more input, once it has [read its tables](super::table_wait) far enough. A later one goes on until all of its senders have closed. The stage then
//! does all that is due, and pushes on the waiting events that the new job will not take. No watermark rises for
//! that, so whatever state goes over is as it would have been.
//!
//! A job's only task ends its stages in turn. It saves how many have ended as the closings of its own changelog's tag.

use std::time::Duration;

use tagline_log::Slice;
use tagline_state::encoding::DecodeError;

use super::closing;
use crate::graph::OperatorContext;
use crate::graph::keeping::Keeping;
use crate::plan::carryover::{Carryover, StoreId};
use crate::task::handover::Handover;
use crate::task::inputs::Input;
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;
use crate::task::marker::Markers;
use crate::task::operator_chain::keep_received_clocks;
use crate::task::operator_chain::{OperatorChain, settle};
use crate::task::{Task, TaskError};

/// About how many waiting events one turn pushes on.
const FUEL: usize = 4096;

impl Handover {
    pub(super) fn resume_winding_down(&mut self, markers: &Markers) {
        let ended = self.store.read(|saved| saved.closings.get(&markers.tag()).copied());
        self.ended_stages = ended.unwrap_or(0) as usize;
    }

    /// The first of its stages that has not ended.
    fn open_stage(&self, lanes: &Lanes) -> usize {
        lanes[0].stage.max(self.ended_stages)
    }

    /// Whether a slice is for a first stage that has ended, and so for the new job.
    #[inline]
    pub(in crate::task) fn has_ended_for(&self, slice: &Slice, inputs: &Inputs) -> bool {
        self.ended_stages > 0
            && !matches!(
                inputs.roles.get(&slice.tag),
                Some((_, Input::Events { .. } | Input::Watermarks { .. }))
            )
    }
}

impl Task {
    /// Whether that stage has had all the input that it will take.
    pub(super) fn is_winding_down(&self) -> bool {
        let stage = self.handover.open_stage(&self.lanes);
        let has_had_all = |(tag, &(_, input)): (_, &(_, Input))| match input {
            Input::Events { lane, .. } if self.lanes[lane].stage == stage => {
                let senders = self.planned.layout.stages[stage - 1].tasks;
                self.handover.store.read(|saved| saved.closings.get(tag) >= Some(&senders))
            }
            _ => true,
        };
        self.handover.carryover.is_some()
            && !self.is_moving_state()
            && self.inputs.roles.iter().all(has_had_all)
            && self.has_read_tables()
    }

    /// Takes a turn's worth of steps towards the end. Says whether the task can close now.
    pub(super) fn wind_down(&mut self, now: Duration) -> Result<bool, TaskError> {
        let carryover = self.handover.carryover.clone().expect("it is being replaced");
        let (stage, step, mut is_done) =
            (self.handover.open_stage(&self.lanes), &mut self.step, true);
        step.fuel = FUEL;
        for (index, lane) in self.lanes.iter_mut().enumerate().filter(|it| it.1.stage == stage) {
            lane.enter(index, step);
            is_done = is_done && !step.is_deferring() && flush(lane, step, &carryover)?;
            lane.end_turn(step);
            lane.wake = Some(Duration::ZERO);
        }
        keep_received_clocks(&self.lanes, &mut self.received);
        self.step.outbox.state_bytes = self.changelog.pending_bytes();
        if !is_done || self.step.fuel < FUEL || !self.can_close() {
            return Ok(false);
        }
        // The next stage must close the windows that are complete, in case the new job drops them.
        self.watermark_senders.iter_mut().for_each(|it| it.read_clock(now));
        if self.has_changes() || self.watermark_senders.iter().any(|it| it.has_news()) {
            self.commit_policy.allow_watermarks();
            self.commit(now);
        }
        let is_last = self.lanes.last().is_some_and(|it| it.stage == stage);
        if !is_last {
            self.end_stage(stage);
        }
        Ok(is_last)
    }

    fn end_stage(&mut self, stage: usize) {
        self.handover.ended_stages = stage + 1;
        self.handover.store.table.entry(&()).closings.insert(self.markers.tag(), stage as u32 + 1);
        let is_next = |input| matches!(input, Input::Events { lane, .. } if self.lanes[lane].stage == stage + 1);
        let tags = self.inputs.roles.iter().filter(|it| is_next(it.1.1));
        let mut closings = Vec::from_iter(tags.map(|(&tag, _)| closing(tag)));
        closings.sort_unstable_by_key(|it| it.tag);
        self.markers.commit(&mut self.changelog, closings, self.markers.progress());
    }
}

/// Does what is due in a lane, and pushes on the waiting events that do not go over. Says no if the turn was over first.
fn flush(
    lane: &mut OperatorChain,
    step: &mut OperatorContext,
    carryover: &Carryover,
) -> Result<bool, DecodeError> {
    lane.show_source_clocks(step);
    lane.release_sorted(step)?;
    let OperatorChain { graph, sorters, stage, .. } = lane;
    let may_go_on = |step: &mut OperatorContext| {
        step.may_have_due = true;
        settle(graph, step) && !step.is_deferring() && step.spend(0)
    };
    for sorter in
        sorters.iter_mut().filter(|it| !carryover.shuffles.contains_key(&it.first_shuffle()))
    {
        while !sorter.is_empty() {
            if !may_go_on(step) {
                return Ok(false);
            }
            let (shuffle, event, origin) = sorter.pop();
            (step.origin, step.fuel) = (Some(origin), step.fuel - 1);
            (graph.shuffles[shuffle].receive)(Some(step), &mut &event.0[..])?;
        }
    }
    for (index, store) in graph.stores.iter().enumerate() {
        let Keeping::InTransit(Some(push_on)) = &store.keeping else { continue };
        while carryover.heir_of(StoreId { stage: *stage, index }).is_none() {
            if !may_go_on(step) {
                return Ok(false);
            } else if !push_on(step) {
                break;
            }
            step.fuel = step.fuel.saturating_sub(1);
        }
    }
    Ok(may_go_on(step))
}
