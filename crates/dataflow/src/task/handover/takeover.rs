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

use tagline_state::StoreCopy;
use tagline_state::encoding::DecodeError;

use super::ancestors::take_over_arenas;
use super::parents::Parent;
use super::{Inheritance, Phase, Saved};
use crate::api::Placement;
use crate::api::arrivals::Arrivals;
use crate::graph::OperatorContext;
use crate::graph::division::Division;
use crate::graph::forward::partitioner_of;
use crate::graph::{NamedStore, position_of};
use crate::task::handover::Handover;
use crate::task::inputs::Input;
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;
use crate::task::operator_chain::{LaneStore, OperatorChain};
use crate::task::plan::TaskPlan;
use crate::task::{Task, TaskError, archives};
use tagline_state::Table;
use tagline_state::Time;

/// Each of its stores that gets entries, with its lane, and with the stores that give them and their lanes.
fn successions<'a>(
    parents: &[&'a Task],
    planned: &'a TaskPlan,
    lanes: &'a Lanes,
) -> Vec<(LaneStore<'a>, Vec<LaneStore<'a>>)> {
    let mut found = BTreeMap::<*const NamedStore, usize>::new();
    let mut successions = Vec::new();
    for parent in parents {
        for lane in parent.lanes.iter() {
            for (at, theirs) in lane.graph.stores.iter().enumerate() {
                let Some(heir) = planned.heir_of(parent, lane, at, lanes) else { continue };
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
fn stage_successions(
    parents: &[&Task],
    planned: &TaskPlan,
    lanes: &Lanes,
) -> Vec<BTreeSet<(usize, usize)>> {
    let (stages, _) = planned.place();
    let of = |parent: &&Task| {
        let pairs = parent.lanes.iter().flat_map(|lane| stages.clone().map(move |it| (lane, it)));
        let is_heir = |&(lane, stage): &(&OperatorChain, usize)| {
            (lane.stage, stage) == (0, 0)
                || planned.heir_of_lane(parent, lane, stage, lanes).is_some()
        };
        pairs.filter(is_heir).map(|(lane, stage)| (lane.stage, stage)).collect()
    };
    parents.iter().map(of).collect()
}

/// Takes some more of its parents' state that is merged in steps. Says whether it has all of that.
fn merge_next_step(parents: &[Parent], planned: &TaskPlan, lanes: &Lanes) -> bool {
    let (_, number) = planned.place();
    let parents = Vec::from_iter(parents.iter().map(|it| &it.task));
    successions(&parents, planned, lanes).into_iter().all(|((_, store), old)| {
        let Division::InSteps(ours, merge) = &store.division else { return true };
        let has = |hash| planned.layout.stages[store.stage].task_for(hash) == number;
        let theirs = old.iter().filter_map(|(_, it)| match &it.division {
            Division::InSteps(theirs, _) => Some(&**theirs),
            _ => None,
        });
        !planned.is_regrouped(old[0].1.stage, store.stage)
            || merge(&**ours, &Vec::from_iter(theirs), &has)
    })
}

/// The same for its share of the events that wait to be sorted.
fn merge_sorters(
    parents: &mut [Parent],
    planned: &TaskPlan,
    lanes: &mut Lanes,
    step: &mut OperatorContext,
) -> Result<bool, DecodeError> {
    let (_, number) = planned.place();
    let heir_of_shuffle = |old: usize| match planned.carryover() {
        Some(carryover) => carryover.shuffles.get(&old).copied(),
        None => Some(old),
    };
    for Parent { task, .. } in parents {
        let their_lanes = task.lanes.iter().enumerate();
        let sorters = their_lanes
            .flat_map(|(index, lane)| (0..lane.sorters.len()).map(move |it| (index, it)));
        for (index, sorter) in Vec::from_iter(sorters) {
            let lane = &task.lanes[index];
            let Some(first) = heir_of_shuffle(lane.sorters[sorter].first_shuffle()) else {
                continue;
            };
            let stage = lanes.graph().shuffles[first].to;
            let Some(heir) = planned.heir_of_lane(task, lane, stage, lanes) else { continue };
            let is_whole = !planned.is_regrouped(lane.stage, stage);
            let own = &mut lanes[heir];
            let has = |hash| planned.layout.stages[stage].task_for(hash) == number;
            let senders = &task.planned.layout.stages[lane.stage - 1];
            let ours = own.sorters.iter_mut().find(|it| it.sorts(first)).ok_or(DecodeError)?;
            let theirs = &mut task.lanes[index].sorters[sorter];
            let has_all = ours.inherit(theirs, heir_of_shuffle, |shuffle, sender, mut event| {
                let shuffle = &own.graph.shuffles[shuffle];
                if !(is_whole || shuffle.is_keyed) {
                    // Such an event goes by the lane that sent it.
                    let lane =
                        if shuffle.from == 0 { sender } else { senders.partitions_of(sender)[0] };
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
fn inherit_annexes(parents: &[&Task], planned: &TaskPlan, lanes: &Lanes) {
    for ((lane, store), old) in successions(parents, planned, lanes) {
        for &(their_lane, theirs) in &old {
            for (ours, theirs) in arrivals_of(lane, store).zip(arrivals_of(their_lane, theirs)) {
                ours.borrow_mut().inherit(&theirs.borrow());
            }
        }
        archives::inherit((lane, store), &old, planned.is_regrouped(old[0].1.stage, store.stage));
    }
}

fn inherit_received_clocks(parents: &[&Task], lanes: &Lanes, received: &mut Table<usize, Time>) {
    for (number, shuffle) in lanes[0].graph.shuffles.iter().enumerate() {
        let receives = |lanes: &Lanes| lanes.iter().any(|lane| lane.stage == shuffle.to);
        let clocks = parents.iter().filter(|it| receives(&it.lanes)).map(|parent| {
            let mut clock = None;
            parent.received.for_each(|at, &time| clock = clock.or((at == number).then_some(time)));
            clock
        });
        if let Some(least) = clocks.min().flatten().filter(|_| receives(lanes)) {
            received.insert(&number, least);
        }
    }
}

impl Handover {
    /// Whether the rescale that made it did.
    fn was_repartitioned(&self) -> bool {
        self.store.read(|saved| saved.is_repartitioned)
    }

    /// Where the state that it has to move was placed.
    pub(in crate::task) fn former_placement(&self, planned: &TaskPlan, lanes: &Lanes) -> Placement {
        if !self.was_repartitioned() {
            return Placement::ByProducers;
        }
        let graph = &lanes[0].graph;
        let stream = &graph.inlets[graph.forwards[0].inlet].stream;
        let ancestry = planned.ancestry.as_ref().filter(|_| self.hands_over_time);
        let placement = ancestry.and_then(|ancestry| {
            let old = &ancestry.old;
            Some(Placement::By(partitioner_of(&old.job.plan.release)?, old.partitions_of(stream)))
        });
        placement.unwrap_or(Placement::Unspecified)
    }
}

impl Inputs {
    /// Goes on in each input from where the parent that had read the least of it was.
    fn inherit_positions(&mut self, parents: &[&Task], planned: &TaskPlan, lanes: &Lanes) {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for parent in parents {
            parent
                .inputs
                .reached
                .for_each(|input, &position| found.entry(input).or_default().push(position));
        }
        for ((tag, shard), positions) in found {
            let readers = parents.iter().filter(|it| it.inputs.roles.contains_key(&tag)).count();
            let inheritance = match self.roles.get(&tag) {
                Some(&(_, Input::Source { inlet, .. })) => planned.inheritance_of(inlet, lanes),
                Some(_) => Inheritance::All,
                None => Inheritance::Nothing,
            };
            let is_known = positions.len() == readers && inheritance != Inheritance::Nothing;
            if let Some(mut least) =
                positions.into_iter().min_by_key(|it| it.offset).filter(|_| is_known)
            {
                least.watermark = inheritance.watermark(least.watermark);
                least.uncapped = least.uncapped.filter(|_| inheritance == Inheritance::All);
                self.set_position(tag, shard, least);
                self.inherited.insert((tag, shard), least.stamp);
            }
        }
    }
}

impl TaskPlan {
    /// Whether this rescale gives the keys that the job checks other own partitions.
    pub(super) fn places_keys_anew(&self, lanes: &Lanes) -> bool {
        let (graph, new) = (&lanes[0].graph, &self.job.plan);
        let mut rescale = self.ancestry.iter().filter(|it| it.carryover.is_none());
        rescale.any(|it| graph.places_keys_anew(&it.old.job.plan, new))
    }
}

impl Task {
    pub(super) fn can_take_over(&self) -> bool {
        let is_over = |it: &Parent| it.task.is_closed() && !it.task.is_fetching();
        self.handover.is_ready
            && !self.is_blocked()
            && self.handover.parents.iter().all(is_over)
            && !self.handover.awaits_watermarks(&self.planned, &self.lanes)
    }

    pub(super) fn take_over(&mut self, now: Duration) -> Result<(), TaskError> {
        let mut parents = std::mem::take(&mut self.handover.parents);
        let count = parents.len() - self.planned.watermark_donors(&self.lanes).len();
        if !(merge_next_step(&parents[..count], &self.planned, &self.lanes)
            && merge_sorters(
                &mut parents[..count],
                &self.planned,
                &mut self.lanes,
                &mut self.step,
            )?)
        {
            self.handover.parents = parents;
            self.step.outbox.state_bytes = self.changelog.pending_bytes();
            return Ok(());
        }
        self.inherit_source_watermarks(&parents);
        parents.truncate(count);
        let tasks = Vec::from_iter(parents.iter().map(|parent| &parent.task));
        let mut saved = Saved {
            ancestors: take_over_arenas(&parents, &self.planned, &self.changelog)?,
            ..Saved::default()
        };
        finish_copies(&parents);
        // A job that is replaced leaves nothing in its shuffles.
        let shares_shuffles = self.planned.carryover().is_none();
        let reads_on = self.planned.carryover().is_none_or(|it| !it.positions.is_empty());
        for parent in &tasks {
            if reads_on {
                self.step.read_to = self.step.read_to.max(position_of(parent.last_replayed.stamp));
            }
            if shares_shuffles {
                saved.closings.extend(parent.handover.store.read(|it| it.closings.clone()));
            }
        }
        saved.old_tags = self.add_old_inputs(|_| true);
        self.inputs.inherit_positions(&tasks, &self.planned, &self.lanes);
        saved.positions = self.inputs.inherited.clone();
        if shares_shuffles {
            inherit_received_clocks(&tasks, &self.lanes, &mut self.received);
        }
        self.aging.inherit_age(
            &tasks,
            &stage_successions(&tasks, &self.planned, &self.lanes),
            &self.planned,
            &self.inputs,
        );
        inherit_annexes(&tasks, &self.planned, &self.lanes);
        saved.is_repartitioned = self.planned.places_keys_anew(&self.lanes);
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
        if self.handover.was_repartitioned() {
            self.load_all_state();
        } else {
            self.load_unannounced_state();
        }
        tracing::debug!(task = ?self.planned.id, parents = tasks.len(), "took over in a rescale");
        Ok(())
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
