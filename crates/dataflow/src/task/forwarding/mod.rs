//! Taking forwarded events, and learning how far all tasks of the first stage have come.
//!
//! Any task may forward to any other, so nothing can be settled until all of them have passed it. If each
//! told each, the messages would grow as the square of their number. So each *reports* its progress to
//! task 0, in or after the marker that has the last events that this covers. Task 0 sends each a *summary*:
//! the least of all reports. A summary is caused by those reports, so the log orders it after those events,
//! and its tag is a [barrier](tagline_log::ReadSpec::barrier_tag) in a read that otherwise runs ahead.
//!
//! The same messages take a job that has begun to check its keys through the [phases](Phase) of moving its state.

mod progress;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::panic::resume_unwind;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_log::{ShardId, Slice, Stamp, Tag};
use tagline_state::encoding::{DecodeError, take};
use tagline_state::{Age, SharedStore, Table, Time, Unavailable};

use super::Part;
use super::inputs::{Input, Inputs};
use super::operator_chain::{OperatorChain, settle};
use super::{Origin, Task};
use crate::api::Placement;
use crate::graph::forward::Pass;
use crate::graph::forward::{ItemHeader, ItemKind};
use crate::graph::{InputGroup, OperatorContext};
use crate::plan::PlannedJob;
use progress::{Announcement, Phase, Progress};

/// Bounds on the time between a task's reports, and between summaries.
const MIN_PERIOD: Duration = Duration::from_millis(200);
const MAX_PERIOD: Duration = Duration::from_secs(5);
/// The period allows this long for each task, which limits what task 0 has to take and to send.
const TASK_TIME: Duration = Duration::from_micros(100);
/// A summary has each task ask each shard that forwards for its frontier. Each question is allowed this long.
const FRONTIER_QUESTION_TIME: Duration = Duration::from_micros(20);
/// How many keys or entries a turn takes while state is moved.
const MOVE_FUEL: usize = 2048;

/// What one of the tags in [`InputGroup::Forwarded`] has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Channel {
    /// Events and entries of state.
    Items,
    Reports,
    Summaries,
}

/// Whose progress an entry has.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Subject {
    /// The task's own, as of its last change of phase.
    Own,
    /// That of all tasks, by the summaries.
    All,
    /// That of one task, by its reports. Only task 0 has these.
    Task(u32),
    LastReport,
    LastSummary,
}

/// The store in which a task notes how far it is with moving state, for those who only read its changelog.
pub(crate) struct ForwardingStore(Table<Subject, Progress>);

impl ForwardingStore {
    pub fn new() -> Self {
        Self(Table::new())
    }

    pub fn store(&self) -> SharedStore {
        self.0.store()
    }

    /// None until the task has committed as one that forwards.
    pub fn is_moving_state(&self) -> Option<bool> {
        saved_phase(&self.0).map(|it| it < Phase::Running)
    }
}

fn saved_phase(known: &Table<Subject, Progress>) -> Option<Phase> {
    let mut phase = None;
    known.for_each(|subject, progress| {
        if matches!(subject, Subject::Own) {
            phase = Some(progress.phase);
        }
    });
    phase
}

pub(super) struct Forwarding {
    /// The task's number in the first stage, and how many tasks that has.
    number: u32,
    tasks: u32,
    /// How many of the task's lanes are of the first stage. They come first, in the order of their partitions.
    lanes: usize,
    /// The shards from which this instance has had items.
    senders: BTreeSet<ShardId>,
    phase: Phase,
    /// The age up to which it has checked all of its own partitions.
    age: Time,
    known: Table<Subject, Progress>,
    report: Announcement,
    summary: Announcement,
}

impl Forwarding {
    /// Sets the routes of a task's lanes. Gives nothing if no event can be forwarded to or from them.
    pub fn new(
        planned: &PlannedJob,
        number: u32,
        lanes: &[OperatorChain],
        inputs: &mut Inputs,
    ) -> Option<Self> {
        let lanes = &lanes[..lanes.partition_point(|lane| lane.stage == 0)];
        lanes.iter().for_each(|lane| lane.graph.set_routes(|it| planned.partitions_of(it)));
        let stage = &planned.layout.stages[0];
        let forwards = &lanes.first()?.graph.forwards;
        if forwards.is_empty() || stage.partitions() == 1 {
            forwards.iter().for_each(|it| it.arrived.raise(Time::MAX));
            return None;
        }
        let mut read =
            |tag, channel| inputs.add(tag, InputGroup::Forwarded, Input::Forwarded(channel));
        read(planned.job.forwarded(number), Channel::Items);
        read(planned.progress_summaries(number), Channel::Summaries);
        if number == 0 {
            read(planned.progress_reports(), Channel::Reports);
        }
        Some(Self {
            number,
            tasks: stage.tasks,
            lanes: lanes.len(),
            senders: BTreeSet::new(),
            // Only an earlier release can have left state in the wrong place.
            phase: if planned.job.revision > 1 { Phase::Sending } else { Phase::Running },
            age: 0,
            known: Table::new(),
            report: Announcement::default(),
            summary: Announcement::default(),
        })
    }

    pub fn store(&self) -> SharedStore {
        self.known.store()
    }

    pub fn resume(&mut self, lanes: &mut [OperatorChain], step: &mut OperatorContext) {
        match self.known.get(&Subject::Own).map(|own| own.phase) {
            Some(phase) => self.phase = phase,
            None => self.enter(self.phase, lanes),
        }
        self.report.last = self.known.get(&Subject::LastReport).map(|it| it.clone());
        self.summary.last = self.known.get(&Subject::LastSummary).map(|it| it.clone());
        self.summary.is_outdated =
            least(&self.known, self.tasks).is_some_and(|it| self.summary.is_news(&it));
        self.show_summary(lanes, step);
    }

    /// Takes the age up to which the task has read its own partitions. Gives that up to which it has had
    /// the events of all partitions.
    pub fn limit_age(&mut self, own: Time) -> Time {
        self.age = own;
        self.known.get(&Subject::All).map_or(0, |all| all.age.min(own))
    }

    fn enter(&mut self, phase: Phase, lanes: &mut [OperatorChain]) {
        self.phase = phase;
        lanes.iter_mut().for_each(|lane| lane.wake = Some(Duration::ZERO));
        self.known.insert(&Subject::Own, Progress::of(phase, 0, &lanes[..self.lanes]));
    }

    /// Takes the items of a slice from offset `start`, up to `end` or the end of the turn. Gives how many.
    pub fn receive(
        &mut self,
        lanes: &mut [OperatorChain],
        step: &mut OperatorContext,
        (channel, slice): (Channel, &Slice),
        (start, end): (u64, u64),
    ) -> Result<u64, DecodeError> {
        if channel == Channel::Items {
            self.senders.insert(slice.shard);
            return receive_items(&mut lanes[..self.lanes], step, slice, (start, end));
        }
        let (sender, mut progress): (u32, Progress) = take(&mut &slice.data[..])?;
        let subject =
            if channel == Channel::Reports { Subject::Task(sender) } else { Subject::All };
        // A new instance may say less than the last one did, until its clocks have caught up.
        self.known.get(&subject).inspect(|before| progress.merge(before, Ordering::Greater));
        self.known.insert(&subject, progress);
        match subject {
            Subject::All => self.show_summary(lanes, step),
            _ => self.summary.is_outdated = true,
        }
        Ok(1)
    }

    fn show_summary(&mut self, lanes: &mut [OperatorChain], step: &mut OperatorContext) {
        let Some(all) = self.known.get(&Subject::All) else { return };
        for (index, lane) in lanes[..self.lanes].iter_mut().enumerate() {
            lane.wake = Some(Duration::ZERO);
            lane.enter(index, step);
            for (forward, &watermark) in lane.graph.forwards.iter().zip(&all.watermarks) {
                step.raise(&forward.arrived, watermark);
            }
        }
    }

    /// When it next needs a commit.
    pub fn commit_due(&self) -> Option<Duration> {
        self.report.due().into_iter().chain(self.summary.due()).min()
    }

    /// Adds the report and the summaries that are due, behind the other `outputs` of a commit.
    pub fn announce(
        &mut self,
        now: Duration,
        planned: &PlannedJob,
        lanes: &[OperatorChain],
        outputs: &mut Vec<Part>,
    ) {
        let period = |shards: usize| {
            let each = TASK_TIME + FRONTIER_QUESTION_TIME * shards as u32;
            (each * self.tasks).clamp(MIN_PERIOD, MAX_PERIOD)
        };
        let own = || Some(Progress::of(self.phase, self.age, &lanes[..self.lanes]));
        if let Some(report) = self.report.poll(now, period(0), own) {
            outputs.push(report.to_part(planned.progress_reports(), self.number));
            self.known.insert(&Subject::LastReport, report.clone());
        }
        if let Some(least) =
            self.summary.poll(now, period(self.senders.len()), || least(&self.known, self.tasks))
        {
            outputs
                .extend((0..self.tasks).map(|it| least.to_part(planned.progress_summaries(it), 0)));
            self.known.insert(&Subject::LastSummary, least.clone());
        }
    }

    fn phase_of_all(&mut self) -> Phase {
        self.known.get(&Subject::All).map_or(Phase::Sending, |all| all.phase)
    }

    /// Does a turn's worth of moving state, unless it has to wait for other tasks.
    fn move_state(
        &mut self,
        lanes: &mut [OperatorChain],
        step: &mut OperatorContext,
        placement: Placement,
    ) {
        step.fuel = MOVE_FUEL;
        let mut finishes = |pass, count: usize| {
            lanes[..count].iter_mut().enumerate().all(|(index, lane)| {
                // That asks for the next turn too.
                lane.wake = Some(Duration::ZERO);
                lane.enter(index, step);
                let is_done = lane.graph.movers.iter_mut().all(|mover| (mover.advance)(step, pass));
                // A commit may follow, so what the process has emitted or made overdue cannot wait.
                settle(&lane.graph, step);
                lane.end_turn(step);
                is_done
            })
        };
        let next = match (self.phase, self.phase_of_all()) {
            (own, all) if all < own => return,
            (Phase::Sending, _) if finishes(Pass::Send(placement), self.lanes) => Phase::Sent,
            (Phase::Sent, _) if finishes(Pass::Reconcile(placement), self.lanes) => {
                Phase::Reconciled
            }
            (Phase::Reconciled, _) => Phase::Running,
            _ => return,
        };
        self.enter(next, lanes);
    }
}

/// The least progress of all tasks, once each has reported.
fn least(known: &Table<Subject, Progress>, tasks: u32) -> Option<Progress> {
    let (mut least, mut reports) = (None::<Progress>, 0);
    known.for_each(|subject, progress| {
        if matches!(subject, Subject::Task(_)) {
            least.get_or_insert_with(|| progress.clone()).merge(progress, Ordering::Less);
            reports += 1;
        }
    });
    least.filter(|_| reports == tasks)
}

fn receive_items(
    lanes: &mut [OperatorChain],
    step: &mut OperatorContext,
    slice: &Slice,
    (start, end): (u64, u64),
) -> Result<u64, DecodeError> {
    let (tag, shard, mut items) = (slice.tag, slice.shard, &slice.data[..]);
    for offset in slice.mark.offset..end {
        let (ItemHeader { partition, kind, logged }, position) = ItemHeader::take(&mut items)?;
        // The sender may be hours ahead. Later stages must hear of its age before they get the event.
        if offset >= start && logged > lanes[0].age.logged {
            lanes.iter_mut().for_each(|lane| lane.raise_age(Age { logged, ..lane.age }));
            return Ok(offset - start);
        }
        let index =
            lanes.binary_search_by_key(&partition, |it| it.writable[0]).or(Err(DecodeError))?;
        let lane = &mut lanes[index];
        lane.wake = Some(Duration::ZERO);
        let receive = match kind {
            ItemKind::Event(number) => &lane.graph.forwards.get(number).ok_or(DecodeError)?.receive,
            ItemKind::Entry(number) => &lane.graph.movers.get(number).ok_or(DecodeError)?.receive,
        };
        if offset < start {
            receive(None, &mut items)?;
            continue;
        }
        lane.enter(index, step);
        lane.show_source_clocks(step);
        if step.outbox.is_full() || !settle(&lane.graph, step) {
            return Ok(offset - start);
        }
        step.origin =
            Some(Origin { birth: Some(logged), position, ..Origin::new(tag, shard, offset) });
        // An event brings its own time.
        step.time = slice.mark.logged_ms as Time;
        receive(Some(step), &mut items)?;
        // The event may have set a timer that is overdue, and the next may be for another lane.
        settle(&lane.graph, step);
    }
    Ok(end - start)
}

impl Task {
    /// Saves what it needs to resume in place of these tasks, which had all moved their state. Summaries
    /// stand still from now until every new task has reported. If keys get other own partitions, it `moves_state` first.
    pub(super) fn inherit_forwarding(&mut self, parents: &[&Task], moves_state: bool) {
        let Some(forwarding) = &mut self.forwarding else { return };
        if moves_state {
            return forwarding.enter(Phase::Sending, &mut self.lanes);
        }
        forwarding.enter(Phase::Running, &mut self.lanes);
        let summaries = parents.iter().filter_map(|it| it.forwarding.as_ref()).map(|parent| {
            let mut summary = None;
            parent.known.for_each(|subject, progress| {
                if matches!(subject, Subject::All) {
                    summary = Some(progress.clone());
                }
            });
            summary
        });
        let least = summaries.collect::<Option<Vec<_>>>().into_iter().flatten().reduce(
            |mut least, other| {
                least.merge(&other, Ordering::Less);
                least
            },
        );
        least.into_iter().for_each(|least| forwarding.known.insert(&Subject::All, least));
    }

    /// Whether it takes this feed's slices yet. Only what is forwarded comes before state has moved.
    pub fn reads(&self, feed: InputGroup) -> bool {
        feed == InputGroup::Forwarded || !self.is_moving_state()
    }

    pub(super) fn is_moving_state(&self) -> bool {
        self.forwarding.as_ref().is_some_and(|it| it.phase < Phase::Running)
    }

    /// Whether the markers that it has replayed end in the middle of a move.
    pub(crate) fn was_moving_state(&self) -> bool {
        let phase = self.forwarding.as_ref().and_then(|it| saved_phase(&it.known));
        phase.is_some_and(|it| it < Phase::Running)
    }

    /// The tag whose slices must not overtake anything else in this feed, if there is one.
    pub fn barrier_tag(&self, feed: InputGroup) -> Option<Tag> {
        let forwarding = self.forwarding.as_ref().filter(|_| feed == InputGroup::Forwarded)?;
        Some(self.planned.progress_summaries(forwarding.number))
    }

    /// The tags to which it may forward, if this marker is for any of them. Their readers follow every
    /// shard that has joined them, so they are not joined until they are needed.
    pub fn forwarding_destinations(&self, marker: &[Part]) -> Option<Vec<Tag>> {
        let (tasks, job) = (0..self.forwarding.as_ref()?.tasks, &self.planned.job);
        let is_one = |tag: Tag| tasks.contains(&tag.index()) && tag == job.forwarded(tag.index());
        let is_needed = marker.iter().any(|part| is_one(part.tag));
        is_needed.then(|| tasks.map(|task| job.forwarded(task)).collect())
    }

    /// Starts a turn. Moving state takes all of it, so a task that has left some in the log starts again.
    pub(super) fn require_state_to_move(&mut self) {
        self.step.is_moving_state = self.is_moving_state();
        if self.forwarding.as_ref().is_some_and(|it| it.phase < Phase::Reconciled)
            && !self.changelog.arenas().all(|arena| arena.is_all_here())
        {
            resume_unwind(Box::new(Unavailable::Moving));
        }
    }

    /// Ends a turn: moves some state if that is still to do, and notes whether there is progress to report.
    pub(super) fn advance_forwarding(&mut self) {
        // What the old tasks of a rescale have forwarded must find the state where it was, even if it has to wait for that.
        let moves =
            self.is_moving_state() && !self.awaits_old_forwards() && !self.step.is_deferring();
        let placement = moves.then(|| self.handover.former_placement(&self.planned, &self.lanes));
        let Some(forwarding) = &mut self.forwarding else { return };
        if let Some(placement) = placement {
            forwarding.move_state(&mut self.lanes, &mut self.step, placement);
            if forwarding.phase == Phase::Running {
                // It has other state now, and the move itself may have made the disks short of room.
                self.aging.ignore_shortages_through(Stamp(self.step.read_to as u64));
            }
        }
        let Forwarding { phase, age, lanes, report, .. } = forwarding;
        report.is_outdated = report.is_outdated
            || report.is_news(&Progress::of(*phase, *age, &self.lanes[..*lanes]));
        // Events that came before the last summary may still be waiting for their state.
        if !self.step.is_deferring()
            && forwarding.limit_age(forwarding.age) > self.lanes[0].age.settled
        {
            self.show_ticks();
        }
    }
}
