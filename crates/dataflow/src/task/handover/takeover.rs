//! The one commit by which a new task goes on from its parents' closing markers.
//!
//! The job's state is in place by then. What is left is the engine's own: how far each input has been read,
//! watermarks and ages. Events that wait are copied in the commits just before.
//! Where parents differ, the task takes what holds time back,
//! so that for the keys of a parent that was ahead it is as if time had stood still for a moment.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tagline_log::Tag;
use tagline_state::StoreCopy;
use tagline_state::encoding::DecodeError;

use super::parents::Parent;
use super::{Phase, Saved};
use crate::api::Placement;
use crate::api::arrivals::Arrivals;
use crate::graph::division::Division;
use crate::graph::forward::partitioner_of;
use crate::graph::{NamedStore, position_of};
use crate::task::inputs::Input;
use crate::task::operator_chain::{LaneStore, OperatorChain};
use crate::task::{Task, TaskError, archives};

impl Task {
    /// Whether this rescale gives the keys that the job checks other own partitions.
    pub(super) fn places_keys_anew(&self) -> bool {
        let (graph, new) = (&self.lanes[0].graph, &self.wiring.job.plan);
        let mut rescale = self.wiring.ancestry.iter().filter(|it| it.carryover.is_none());
        rescale.any(|it| graph.places_keys_anew(&it.old.job.plan, new))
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
        // A job that is replaced leaves nothing in its shuffles.
        let shares_shuffles = self.wiring.carryover().is_none();
        for parent in &tasks {
            self.step.read_to = self.step.read_to.max(position_of(parent.last_replayed.stamp));
            if shares_shuffles {
                saved.closings.extend(parent.handover.store.read(|it| it.closings.clone()));
            }
        }
        saved.old_tags = self.add_old_inputs(|_| true);
        self.inherit_positions(&tasks);
        saved.positions = self.inputs.inherited.clone();
        if shares_shuffles {
            self.inherit_received_clocks(&tasks);
        }
        self.inherit_age(&tasks, &self.stage_successions(&tasks));
        self.inherit_annexes(&tasks);
        saved.is_repartitioned = self.places_keys_anew();
        self.inherit_forwarding(&tasks, saved.is_repartitioned);
        self.handover.store.table.insert(&(), saved);
        self.handover.enter(Phase::Draining);

        self.changelog.resume();
        self.start();
        if shares_shuffles {
            self.inherit_senders(&tasks);
        }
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

    /// Each of its stores that gets entries, with its lane, and with the stores that give them and their lanes.
    fn successions<'a>(&'a self, parents: &[&'a Task]) -> Vec<(LaneStore<'a>, Vec<LaneStore<'a>>)> {
        let mut found = BTreeMap::<*const NamedStore, usize>::new();
        let mut successions = Vec::new();
        for parent in parents {
            for lane in &parent.lanes {
                for (at, theirs) in lane.graph.stores.iter().enumerate() {
                    let Some(heir) = self.heir_of(parent, lane, at) else { continue };
                    let number = *found.entry(heir.1).or_insert_with(|| {
                        successions.push((heir, Vec::new()));
                        successions.len() - 1
                    });
                    successions[number].1.push((lane, theirs));
                }
            }
        }
        successions
    }

    /// For each parent, its stages that give state to this task, each with the stage that gets it.
    fn stage_successions(&self, parents: &[&Task]) -> Vec<BTreeSet<(usize, usize)>> {
        let (stages, _) = self.wiring.locate(self.id.index);
        let of = |parent: &&Task| {
            let pairs =
                parent.lanes.iter().flat_map(|lane| stages.clone().map(move |it| (lane, it)));
            let is_heir = |&(lane, stage): &(&OperatorChain, usize)| {
                (lane.stage, stage) == (0, 0) || self.heir_of_lane(parent, lane, stage).is_some()
            };
            pairs.filter(is_heir).map(|(lane, stage)| (lane.stage, stage)).collect()
        };
        parents.iter().map(of).collect()
    }

    /// Takes some more of its parents' state that is merged in steps. Says whether it has all of that.
    fn merge_next_step(&self, parents: &[Parent]) -> bool {
        let (_, number) = self.wiring.locate(self.id.index);
        let parents = Vec::from_iter(parents.iter().map(|it| &it.task));
        self.successions(&parents).into_iter().all(|((_, store), old)| {
            let Division::InSteps(ours, merge) = &store.division else { return true };
            let has = |hash| self.wiring.layout.stages[store.stage].task_for(hash) == number;
            let theirs = old.iter().filter_map(|(_, it)| match &it.division {
                Division::InSteps(theirs, _) => Some(&**theirs),
                _ => None,
            });
            !self.is_regrouped(old[0].1.stage, store.stage)
                || merge(&**ours, &Vec::from_iter(theirs), &has)
        })
    }

    /// The same for its share of the events that wait to be sorted.
    fn merge_sorters(&mut self, parents: &mut [Parent]) -> Result<bool, DecodeError> {
        let wiring = self.wiring.clone();
        let (_, number) = wiring.locate(self.id.index);
        let heir_of_shuffle = |old: usize| match wiring.carryover() {
            Some(carryover) => carryover.shuffles.get(&old).copied(),
            None => Some(old),
        };
        for Parent { task, .. } in parents {
            let lanes = task.lanes.iter().enumerate();
            let sorters =
                lanes.flat_map(|(index, lane)| (0..lane.sorters.len()).map(move |it| (index, it)));
            for (index, sorter) in Vec::from_iter(sorters) {
                let lane = &task.lanes[index];
                let Some(first) = heir_of_shuffle(lane.sorters[sorter].first_shuffle()) else {
                    continue;
                };
                let stage = self.graph().shuffles[first].to;
                let Some(heir) = self.heir_of_lane(task, lane, stage) else { continue };
                let is_whole = !self.is_regrouped(lane.stage, stage);
                let (own, step) = (&mut self.lanes[heir], &mut self.step);
                let has = |hash| wiring.layout.stages[stage].task_for(hash) == number;
                let senders = &task.wiring.layout.stages[lane.stage - 1];
                let ours = own.sorters.iter_mut().find(|it| it.sorts(first)).ok_or(DecodeError)?;
                let theirs = &mut task.lanes[index].sorters[sorter];
                let has_all =
                    ours.inherit(theirs, heir_of_shuffle, |shuffle, sender, mut event| {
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

    /// Merges what its parents' stores have beside their entries: the times of recent events, and archives.
    fn inherit_annexes(&self, parents: &[&Task]) {
        for ((lane, store), old) in self.successions(parents) {
            for &(their_lane, theirs) in &old {
                for (ours, theirs) in arrivals_of(lane, store).zip(arrivals_of(their_lane, theirs))
                {
                    ours.borrow_mut().inherit(&theirs.borrow());
                }
            }
            archives::inherit((lane, store), &old, self.is_regrouped(old[0].1.stage, store.stage));
        }
    }

    /// Whether it goes on in one of its inputs from its parents' position.
    fn keeps_position_in(&self, tag: Tag) -> bool {
        match self.inputs.roles.get(&tag) {
            Some(&(_, Input::Source { inlet, .. })) => self
                .wiring
                .carryover()
                .is_none_or(|it| it.positions.contains(&self.graph().inlets[inlet].stream)),
            role => role.is_some(),
        }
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
            let is_known = positions.len() == readers && self.keeps_position_in(tag);
            if let Some(mut least) =
                positions.into_iter().min_by_key(|it| it.offset).filter(|_| is_known)
            {
                if !self.keeps_watermark_of(tag) {
                    (least.watermark, least.uncapped) = (None, None);
                }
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

/// The times of recent events that are kept in an annex of this store.
fn arrivals_of<'a>(
    lane: &'a OperatorChain,
    host: &'a NamedStore,
) -> impl Iterator<Item = &'a RefCell<Arrivals>> {
    let is_hosted = |it: &&RefCell<Arrivals>| {
        host.annexes.iter().any(|annex| Rc::ptr_eq(&annex.store, &it.borrow().store()))
    };
    lane.graph.arrivals.iter().map(|it| &*it.1).filter(is_hosted)
}

fn finish_copies(parents: &[Parent]) {
    let mut by_target = BTreeMap::<*const (), Vec<_>>::new();
    for copied in parents.iter().flat_map(|parent| &parent.copies) {
        by_target.entry(Rc::as_ptr(&copied.target).cast()).or_default().push(copied.copy.borrow());
    }
    by_target.values().for_each(|copies| StoreCopy::finish(copies));
}
