//! The one commit by which a new task goes on from its parents' closing markers.
//!
//! The job's state is in place by then. What is left is the engine's own: how far each input has been read,
//! watermarks and ages. Events that wait are copied in the commits just before.
//! Where parents differ, the task takes what holds time back,
//! so that for the keys of a parent that was ahead it is as if time had stood still for a moment.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tagline_state::StoreCopy;
use tagline_state::encoding::DecodeError;

use super::parents::Parent;
use super::{Phase, Saved};
use crate::api::Placement;
use crate::graph::division::Division;
use crate::graph::forward::partitioner_of;
use crate::graph::position_of;
use crate::task::operator_chain::OperatorChain;
use crate::task::{Task, TaskError, archives};

impl Task {
    /// Whether this rescale gives the keys that the job checks other own partitions.
    pub(super) fn places_keys_anew(&self) -> bool {
        let (graph, new) = (&self.lanes[0].graph, &self.wiring.job.plan);
        self.wiring.ancestry.iter().any(|it| graph.places_keys_anew(&it.old.job.plan, new))
    }

    /// Whether the rescale that made it did.
    fn was_repartitioned(&self) -> bool {
        self.handover.store.read(|saved| saved.is_repartitioned)
    }

    /// Where the state that it has to move was placed.
    pub(in crate::task) fn former_placement(&self) -> Placement {
        if !self.was_repartitioned() {
            return Placement::ByProducers;
        }
        let graph = &self.lanes[0].graph;
        let stream = &graph.inlets[graph.forwards[0].inlet].stream;
        let ancestry = self.wiring.ancestry.as_ref().filter(|_| self.handover.hands_over_time);
        let placement = ancestry.and_then(|ancestry| {
            let old = &ancestry.old;
            Some(Placement::By(partitioner_of(&old.job.plan.release)?, old.partitions_of(stream)))
        });
        placement.unwrap_or(Placement::Unspecified)
    }

    pub(super) fn can_take_over(&self) -> bool {
        let is_over = |it: &Parent| it.task.is_closed() && !it.task.is_fetching();
        self.handover.is_ready
            && !self.is_blocked()
            && self.handover.parents.iter().all(is_over)
            && !self.awaits_watermarks()
    }

    pub(super) fn take_over(&mut self, now: Duration) -> Result<(), TaskError> {
        let mut parents = std::mem::take(&mut self.handover.parents);
        let count = parents.len() - self.watermark_donors().len();
        if !(self.merge_next_step(&parents[..count])
            && self.merge_sorters(&mut parents[..count])?)
        {
            self.handover.parents = parents;
            self.step.outbox.state_bytes = self.changelog.pending_bytes();
            return Ok(());
        }
        self.inherit_source_watermarks(&parents);
        parents.truncate(count);
        let tasks = Vec::from_iter(parents.iter().map(|parent| &parent.task));
        let mut saved = Saved { ancestors: self.take_over_arenas(&parents)?, ..Saved::default() };
        finish_copies(&parents);
        for parent in &tasks {
            self.step.read_to = self.step.read_to.max(position_of(parent.last_replayed.stamp));
            saved.closings.extend(parent.handover.store.read(|it| it.closings.clone()));
        }
        saved.old_tags = self.add_old_inputs(|_| true);
        self.inherit_positions(&tasks);
        saved.positions = self.inputs.inherited.clone();
        self.inherit_received_clocks(&tasks);
        self.inherit_age(&tasks);
        for lane in tasks.iter().flat_map(|it| &it.lanes) {
            self.heir_of(lane).inspect(|&heir| inherit_arrivals(&self.lanes[heir], lane));
        }
        for (heir, lane) in self.lanes.iter().enumerate() {
            let old = tasks.iter().flat_map(|it| &it.lanes);
            let old = Vec::from_iter(old.filter(|it| self.heir_of(it) == Some(heir)));
            archives::inherit(lane, &old, self.is_regrouped(lane.stage));
        }
        saved.is_repartitioned = self.places_keys_anew();
        self.inherit_forwarding(&tasks, saved.is_repartitioned);
        self.handover.store.table.insert(&(), saved);
        self.handover.enter(Phase::Draining);

        self.changelog.resume();
        self.start();
        self.inherit_senders(&tasks);
        self.recount_consumed();
        self.commit(now);
        self.prepare_handover_report();
        // Its next turn would otherwise start it again, perhaps before this commit has been sent.
        if self.was_repartitioned() {
            self.load_all_state();
        }
        tracing::debug!(task = ?self.id, parents = tasks.len(), "took over in a rescale");
        Ok(())
    }

    /// Takes some more of its parents' state that is merged in steps. Says whether it has all of that.
    fn merge_next_step(&self, parents: &[Parent]) -> bool {
        let (_, number) = self.wiring.locate(self.id.index);
        self.lanes.iter().filter(|lane| self.is_regrouped(lane.stage)).all(|lane| {
            let has = |hash| self.wiring.layout.stages[lane.stage].task_for(hash) == number;
            let old =
                parents.iter().flat_map(|it| &it.task.lanes).filter(|it| it.stage == lane.stage);
            lane.graph.stores.iter().enumerate().all(|(at, store)| {
                let Division::InSteps(ours, merge) = &store.division else { return true };
                let theirs = old.clone().filter_map(|it| match &it.graph.stores[at].division {
                    Division::InSteps(theirs, _) => Some(&**theirs),
                    _ => None,
                });
                merge(&**ours, &Vec::from_iter(theirs), &has)
            })
        })
    }

    /// The same for its share of the events that wait to be sorted.
    fn merge_sorters(&mut self, parents: &mut [Parent]) -> Result<bool, DecodeError> {
        let (_, number) = self.wiring.locate(self.id.index);
        let old = &self.wiring.ancestry.as_ref().expect("it has parents").old;
        for lane in parents.iter_mut().flat_map(|it| &mut it.task.lanes).filter(|it| it.stage > 0) {
            let (Some(heir), is_whole) = (self.heir_of(lane), !self.is_regrouped(lane.stage))
            else {
                continue;
            };
            let (own, step) = (&mut self.lanes[heir], &mut self.step);
            let has = |hash| self.wiring.layout.stages[lane.stage].task_for(hash) == number;
            let senders = &old.layout.stages[lane.stage - 1];
            for (ours, theirs) in own.sorters.iter_mut().zip(&mut lane.sorters) {
                let has_all = ours.inherit(theirs, |shuffle, sender, mut event| {
                    let shuffle = &own.graph.shuffles[shuffle];
                    if !(is_whole || shuffle.is_keyed) {
                        // Such an event goes by the lane that sent it.
                        let lane = if shuffle.from == 0 {
                            sender
                        } else {
                            senders.partitions_of(sender)[0]
                        };
                        step.outbox.writable = Rc::new([lane]);
                    }
                    Ok(is_whole || has((shuffle.hash_next)(step, &mut event)?))
                })?;
                if !has_all {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Goes on in each input from where the parent that had read the least of it was.
    fn inherit_positions(&mut self, parents: &[&Task]) {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for parent in parents {
            parent
                .inputs
                .reached
                .for_each(|input, &position| found.entry(input).or_default().push(position));
        }
        for ((tag, shard), positions) in found {
            let readers = parents.iter().filter(|it| it.inputs.roles.contains_key(&tag)).count();
            let is_known = positions.len() == readers && self.inputs.roles.contains_key(&tag);
            if let Some(least) =
                positions.into_iter().min_by_key(|it| it.offset).filter(|_| is_known)
            {
                self.inputs.set_position(tag, shard, least);
                self.inputs.inherited.insert((tag, shard), least.stamp);
            }
        }
    }

    fn inherit_received_clocks(&mut self, parents: &[&Task]) {
        for (number, shuffle) in self.lanes[0].graph.shuffles.iter().enumerate() {
            let receives = |task: &Task| task.lanes.iter().any(|lane| lane.stage == shuffle.to);
            let clocks = parents.iter().filter(|it| receives(it)).map(|parent| {
                let mut clock = None;
                parent
                    .received
                    .for_each(|at, &time| clock = clock.or((at == number).then_some(time)));
                clock
            });
            if let Some(least) = clocks.min().flatten().filter(|_| receives(self)) {
                self.received.insert(&number, least);
            }
        }
    }
}

fn inherit_arrivals(heir: &OperatorChain, parent: &OperatorChain) {
    let pairs = heir.graph.arrivals.iter().zip(&parent.graph.arrivals);
    for ((_, ours), (_, theirs)) in pairs.filter(|((stage, _), _)| *stage == heir.stage) {
        ours.borrow_mut().inherit(&theirs.borrow());
    }
}

fn finish_copies(parents: &[Parent]) {
    let mut by_target = BTreeMap::<*const (), Vec<_>>::new();
    for copied in parents.iter().flat_map(|parent| &parent.copies) {
        by_target.entry(Rc::as_ptr(&copied.target).cast()).or_default().push(copied.copy.borrow());
    }
    by_target.values().for_each(|copies| StoreCopy::finish(copies));
}
