//! A task's readings of its job's [age clock](tagline_metadata::ticker).
//!
//! The first stage reads [ticks] among its records, so a backlog, a replay and a takeover see the same
//! age at each record. A later stage is told by its [senders].
//!
//! A tick alone causes no commit: a successor reads it again.

mod doze;
mod first_grace;
mod senders;
mod ticks;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tagline_log::{ShardId, Slice, Stamp, Tag};
use tagline_metadata::RoomNotice;
use tagline_state::encoding::DecodeError;
use tagline_state::{Age, SharedStore, Table, Time};

use super::inputs::{Input, Inputs};
use super::operator_chain::OperatorChain;
use super::{Part, Task, TaskError};
use crate::graph::InputGroup;
use crate::graph::OperatorContext;
use crate::plan::PlannedJob;
use crate::plan::binding::Binding;
use crate::task::commit::CommitPolicy;
use crate::task::lanes::Lanes;
use crate::task::plan::TaskPlan;
use doze::Doze;
use first_grace::FirstGrace;
use senders::{AgeAnnouncer, Senders};
use ticks::Ticks;

pub(super) use ticks::read_tick;

/// An idle task commits after this much age, so that the ticks that it has read can be trimmed.
const IDLE_COMMIT_MS: Time = 300_000;

pub(super) struct Aging {
    ticks: Ticks,
    /// When each feed's last tick was logged.
    tick_times: BTreeMap<InputGroup, Time>,
    senders: Senders,
    announcers: Vec<AgeAnnouncer>,
    doze: Doze,
    /// Brought up to date just before a commit.
    saved: Table<(), Saved>,
    is_saved: bool,
    /// The first lane's age at the last commit.
    committed: Age,
    /// Names the last notice of a shortage on which this instance has acted.
    obeyed_after: Option<Stamp>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    ticks: Ticks,
    /// The logged and the settled age of each stage.
    stages: Vec<(Time, Time)>,
}

impl Aging {
    /// For the task with this `number` in its stage. Adds the tags of its senders' ages to `inputs`.
    pub fn new(
        planned: &PlannedJob,
        binding: &Binding,
        lanes: &[OperatorChain],
        number: u32,
        inputs: &mut Inputs,
    ) -> Self {
        let (graph, mut announcers) = (&lanes[0].graph, Vec::new());
        let mut senders = Senders::new(FirstGrace::new(planned.job.ticks(), binding));
        let lane_of = |stage| lanes.iter().position(|lane| lane.stage == stage);
        for (shuffle, it) in graph.shuffles.iter().enumerate() {
            // Receivers always listen, since an upgrade may reach their senders first.
            let (tag, has_watermarks) =
                (planned.ages(shuffle, it.to), it.received.grain().is_some());
            if let Some(lane) = lane_of(it.to) {
                inputs.add(tag, it.feed, Input::Watermarks { lane, shuffle });
                senders.add(tag, lane, planned.layout.stages[it.from].tasks, has_watermarks);
            }
            let is_for_state = has_watermarks && it.to <= graph.last_aged_stage;
            let sending =
                lane_of(it.from).filter(|_| is_for_state || it.to <= graph.last_announcing_stage);
            announcers
                .extend(sending.map(|lane| AgeAnnouncer::new(tag, number, lane, is_for_state)));
        }
        let (ticks, tick_times, committed, obeyed_after) = Default::default();
        let saved = Table::new();
        Self {
            ticks,
            tick_times,
            senders,
            announcers,
            doze: Doze::default(),
            saved,
            is_saved: true,
            committed,
            obeyed_after,
        }
    }

    pub fn stores(&self) -> [SharedStore; 2] {
        [self.saved.store(), self.senders.store()]
    }

    /// The next record of the task's own partitions was logged no later than this.
    pub fn birth(&self) -> Time {
        self.ticks.bound
    }

    /// The age up to which the task has read its own partitions.
    pub fn settled_by_ticks(&self, inputs: &Inputs) -> Time {
        self.ticks.age(inputs).settled
    }

    /// The tags in which it tells later stages its age.
    pub fn destinations(&self) -> impl Iterator<Item = Tag> {
        self.announcers.iter().map(|announcer| announcer.tag)
    }

    /// Whether the tag brings the ages of senders.
    pub fn hears(&self, tag: Tag) -> bool {
        self.senders.has(tag)
    }

    /// Takes a slice of such a tag for the lane with this index. Says whether the task must commit
    /// before it takes more, to pass its age on.
    pub fn receive(
        &mut self,
        slice: &Slice,
        index: usize,
        lane: &mut OperatorChain,
    ) -> Result<bool, TaskError> {
        self.is_saved = false;
        self.senders.receive(slice, lane)?;
        Ok(self.announcers.iter().any(|it| it.lane == index && it.is_due(lane)))
    }

    /// The settled age that each sender has given in such a tag.
    pub fn settled_by_sender(&self, tag: Tag) -> Vec<Time> {
        self.senders.settled(tag)
    }

    /// Takes a settled age as if a sender had given it in such a tag.
    pub fn note_settled(&mut self, tag: Tag, sender: u32, age: Time) -> Result<(), DecodeError> {
        self.senders.note(tag, sender, age)
    }

    /// Has the task give up no state for a notice that was logged up to this stamp, since that was meant for other tasks.
    pub fn ignore_shortages_through(&mut self, stamp: Stamp) {
        self.senders.raise_stale_through(stamp);
    }

    /// Has the next commit keep the lanes' ages.
    pub fn note_unsaved(&mut self) {
        self.is_saved = false;
    }

    /// Called just before a commit. Gives the slices that announce the task's age.
    pub fn commit(&mut self, lanes: &[OperatorChain]) -> impl Iterator<Item = Part> {
        if !std::mem::replace(&mut self.is_saved, true) {
            let ages = lanes.chunk_by(|a, b| a.stage == b.stage).map(|stage| stage[0].age);
            let stages = ages.map(|age| (age.logged, age.settled)).collect();
            self.saved.insert(&(), Saved { ticks: self.ticks.clone(), stages });
        }
        self.committed = lanes[0].age;
        self.announcers
            .iter_mut()
            .filter_map(|announcer| announcer.announce(&lanes[announcer.lane]))
    }

    /// Saves ages from which it can resume in place of these tasks. Nothing then seems older than it did to any.
    /// For each of them, `successions` has the pairs of an old and a new stage between which state goes.
    pub(super) fn inherit_age(
        &mut self,
        parents: &[&Task],
        successions: &[BTreeSet<(usize, usize)>],
        planned: &TaskPlan,
        inputs: &Inputs,
    ) {
        let (mut ages, mut all_ticks) = (BTreeMap::<usize, (Time, Time)>::new(), Vec::new());
        for (parent, successions) in parents.iter().zip(successions) {
            let (mut ticks, mut stages): (Ticks, _) = Default::default();
            parent
                .aging
                .saved
                .for_each(|(), it| (ticks, stages) = (it.ticks.clone(), it.stages.clone()));
            for &(old_stage, stage) in successions {
                self.senders.inherit(&parent.aging.senders, (old_stage, stage));
                let at = old_stage - parent.lanes[0].stage;
                let (logged, settled) = Vec::as_slice(&stages).get(at).copied().unwrap_or_default();
                let age = ages.entry(stage).or_insert((logged, settled));
                *age = (age.0.max(logged), age.1.min(settled));
            }
            self.ignore_shortages_through(ticks.last_stamp());
            parent.aging.senders.pass_stale_through_to(&mut self.senders);
            all_ticks.push((ticks, &parent.inputs));
        }
        let stages = planned.place().0;
        let stages = stages.map(|stage| ages.get(&stage).copied().unwrap_or_default()).collect();
        self.saved.insert(&(), Saved { ticks: Ticks::inherit(inputs, &all_ticks), stages });
    }

    /// Has the next commit keep an age that forwarded input has raised.
    pub(super) fn note_forwarded_age(&mut self, lanes: &Lanes, commit_policy: &mut CommitPolicy) {
        self.is_saved &= lanes[0].age == self.committed;
        self.announce_age_if_due(lanes, commit_policy);
    }

    /// Gives later stages the age that their senders have reached, unless earlier events still wait.
    pub(super) fn follow_senders(
        &mut self,
        lanes: &mut Lanes,
        commit_policy: &mut CommitPolicy,
        step: &OperatorContext,
    ) {
        if !step.is_deferring() {
            self.is_saved &= !self.senders.settle(lanes);
        }
        self.announce_age_if_due(lanes, commit_policy);
    }

    /// The task takes no more input until it has said how old that input can be.
    fn announce_age_if_due(&self, lanes: &Lanes, commit_policy: &mut CommitPolicy) {
        commit_policy.is_forced |=
            self.announcers.iter().any(|it| it.needs_commit(&lanes[it.lane]));
    }

    /// The stamp above which it needs ticks kept, on each shard that may have some for it.
    pub(super) fn tick_holds(&self, inputs: &Inputs) -> impl Iterator<Item = (ShardId, Stamp)> {
        let mut holds = Vec::new();
        self.saved.for_each(|(), saved| holds = saved.ticks.holds(inputs));
        holds.into_iter()
    }
}

impl Task {
    pub(super) fn resume_aging(&mut self) {
        let Self { aging, lanes, .. } = self;
        if let Some(saved) = aging.saved.get(&()) {
            aging.ticks = saved.ticks.clone();
            let stages = lanes.chunk_by_mut(|a, b| a.stage == b.stage);
            for (stage, &(logged, settled)) in stages.zip(&saved.stages) {
                stage.iter_mut().for_each(|lane| lane.age = Age { logged, settled });
            }
        }
        aging.committed = lanes[0].age;
        aging.announcers.iter_mut().for_each(|it| it.resume(lanes[it.lane].age));
        aging.senders.resume();
        self.show_ticks();
    }

    /// Takes the tick at the front of a feed, once all that was due before it is done. Says no if the
    /// turn was over first.
    pub(super) fn take_tick(&mut self, feed: InputGroup, tick: &Slice) -> Result<bool, TaskError> {
        if !self.lanes.settle_first_stage(&mut self.step) {
            return Ok(false);
        }
        self.time_quiet_partitions(feed, tick)?;
        self.follow_hold(feed, tick);
        let notice = self.aging.ticks.take(feed, tick)?;
        self.aging.tick_times.insert(feed, tick.mark.logged_ms as Time);
        self.lanes.end_quiet_partitions(feed, tick, &self.inputs);
        (self.aging.is_saved, self.lanes.reading) = (false, None);
        self.doze_if(read_tick(tick)?.0.is_idle());
        self.show_ticks();
        if let Some((notice, is_new)) = notice {
            // Every feed has the notice.
            let is_first = is_new && self.inputs.partitions().all(|(_, other)| feed <= other);
            self.take_notice(&notice, tick.mark.stamp, is_first);
        }
        self.commit_policy.is_wanted |=
            self.lanes[0].age.logged - self.aging.committed.logged >= IDLE_COMMIT_MS;
        Ok(true)
    }

    /// Gives up state for the first copy of a notice. The ticker waits for a commit behind all its copies.
    fn take_notice(&mut self, notice: &RoomNotice, stamp: Stamp, is_first: bool) {
        if is_first && notice.is_for(self.planned.id.holder()) {
            // A stale notice is committed too, so that another follows if disks are still short.
            let has_acted = stamp <= self.aging.senders.stale_through()
                || super::room::announce(notice.need, &self.lanes, &mut self.step);
            if has_acted | self.changelog.compact(self.markers.end()) {
                self.aging.obeyed_after = Some(notice.after);
            }
        }
        self.commit_policy.is_wanted |=
            notice.is_roll_call || self.aging.obeyed_after == Some(notice.after);
    }

    /// Takes from a tick only how young the records after it are. It says nothing of how far the task has read.
    pub(super) fn take_birth_from(&mut self, tick: &Slice) -> Result<(), TaskError> {
        self.aging.ticks.raise_bound(tick)?;
        self.aging.is_saved = false;
        self.show_ticks();
        Ok(())
    }

    /// Gives the lanes of the first stage the age that follows from the ticks, as far as all that other
    /// tasks have to forward has arrived, and as far as the jobs that write its inputs have come.
    pub(super) fn show_ticks(&mut self) {
        let mut age = self.aging.ticks.age(&self.inputs);
        let read = age.settled;
        self.forwarding.iter_mut().for_each(|it| age.settled = it.limit_age(age.settled));
        let read_ms = self.aging.tick_times.values().min();
        let mut settled_ms = read_ms.map(|it| it.saturating_sub(read.saturating_sub(age.settled)));
        self.announcement_receiver.hold_back(&mut age.settled, &mut settled_ms);
        for lane in self.lanes.iter_mut().take_while(|lane| lane.stage == 0) {
            lane.raise_age(age);
            lane.settled_ms = settled_ms;
        }
        self.aging.announce_age_if_due(&self.lanes, &mut self.commit_policy);
    }
}
