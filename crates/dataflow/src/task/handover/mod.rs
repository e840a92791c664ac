//! A task's part in a rescale, which replaces all of a job's tasks by a new generation.
//!
//! ```text
//! old task:  running ──────────────────────► Closed
//!               │ changelog                    │ closing marker
//! new task:     └──► inheriting ───────────────┴──► Draining ──► Settled
//! ```
//!
//! A new task's *parents* are the old tasks that have some of its partitions or keys. It [follows](parents)
//! their changelogs while they run. Each parent closes with a last marker, which ends every tag that it sends
//! to. Once all have, the task [takes over](takeover) from exactly there. It sends only to new tasks, but also
//! reads [what is left](old_inputs) in its parents' tags, until all old senders have closed. Large state that
//! expires stays in [the old changelogs](ancestors).
//!
//! If the job is replaced by a changed one, the new tasks could make nothing of the old shuffles. So the old tasks
//! [wind down](winding_down) stage by stage, and leave nothing in those.

mod ancestors;
mod old_inputs;
mod parents;
mod source_watermarks;
mod table_wait;
mod takeover;
mod winding_down;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::{ShardId, Stamp, Tag};
use tagline_metadata::{HandoverReport, HandoverStep, InputWatermarks, Job, Lineage};
use tagline_state::{Memory, SharedStore, Store, Table};

use super::{Part, Task, TaskError};
use crate::api::Definition;
use crate::graph::division::Division;
use crate::plan::carryover::Carryover;
use ancestors::Ancestor;
use old_inputs::OldSenders;
use parents::Parent;
pub(super) use source_watermarks::{
    Inheritance, is_before_first_read, raise_partition, resume_source_watermarks,
};
use table_wait::TableWait;

/// The slice with which a task ends each tag that it shuffles to. Any event is longer.
const CLOSING: &[u8] = &[0];

fn closing(tag: Tag) -> Part {
    Part { tag, count: 1, data: Bytes::from_static(CLOSING) }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    /// Its stores have only a partial copy of its parents' state. It is not saved as such: a task of a job
    /// that has been rescaled is in this phase until it has saved another.
    Inheriting,
    Draining,
    /// A task of a job that has never been rescaled starts in this phase.
    #[default]
    Settled,
    Closed,
}

/// What a task saves of its handovers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Saved {
    phase: Phase,
    /// The tags of the old generation that it still reads.
    old_tags: BTreeSet<Tag>,
    /// How many senders have ended each tag of shuffled events.
    closings: BTreeMap<Tag, u32>,
    /// See [`Inputs::inherited`](super::inputs::Inputs::inherited).
    positions: BTreeMap<(Tag, ShardId), Stamp>,
    /// Oldest first.
    ancestors: Vec<Ancestor>,
    is_repartitioned: bool,
}

/// Says where in its life a task is, to anyone who follows its changelog.
pub(crate) struct HandoverStore {
    table: Table<(), Saved>,
    is_rescaled: bool,
}

impl HandoverStore {
    pub fn new(job: &Job) -> Self {
        Self { table: Table::of_own_types(), is_rescaled: job.lineage.clock_space.is_some() }
    }

    pub fn store(&self) -> SharedStore {
        self.table.store()
    }

    fn read<T>(&self, look: impl Fn(&Saved) -> T) -> T {
        let mut found = None;
        self.table.for_each(|(), saved| found = Some(look(saved)));
        let phase = if self.is_rescaled { Phase::Inheriting } else { Phase::Settled };
        found.unwrap_or_else(|| look(&Saved { phase, ..Saved::default() }))
    }

    /// Whether the task has yet to take over, so that its state is still with its parents.
    pub fn is_inheriting(&self) -> bool {
        self.read(|saved| saved.phase) == Phase::Inheriting
    }

    /// Whether the task has handed over, so that its state will change only in its children.
    pub fn is_closed(&self) -> bool {
        self.read(|saved| saved.phase) == Phase::Closed
    }
}

pub(super) struct Handover {
    definition: Definition,
    pub memory: Memory,
    /// See [`Rescale::hands_over_time`](tagline_metadata::Rescale::hands_over_time).
    hands_over_time: bool,
    /// See [`Rescale::gathers_watermarks`](tagline_metadata::Rescale::gathers_watermarks), and the field after it.
    gathers_watermarks: bool,
    least_watermarks: Option<InputWatermarks>,
    store: HandoverStore,
    /// The saved one, once the task has resumed.
    phase: Phase,
    /// Whether new tasks are to take over from it.
    pub is_outgoing: bool,
    /// Set once it has been told to close, to whether it first takes all that its senders have sent.
    closes: Option<bool>,
    /// What the job that replaces its own takes over, once it has been told to close for that.
    carryover: Option<Rc<Carryover>>,
    /// How many stages have [ended](winding_down), if it runs them all.
    pub ended_stages: usize,
    table_wait: TableWait,
    /// The old changelogs that the catalog keeps, unless a rescale is under way. Each has its homes, if it was moved.
    kept_changelogs: Option<BTreeMap<Tag, Vec<ShardId>>>,
    /// Its [donors](Task::watermark_donors) come last.
    parents: Vec<Parent>,
    /// Whether it follows those from their oldest markers, even where it could leave some blocks behind.
    follows_all: bool,
    /// Whether it has caught up with them.
    is_ready: bool,
    old_senders: OldSenders,
    /// Set while it does nothing but fetch every block of its state.
    is_loading: bool,
    /// What it can report once markers are saved up to some place, and what it reports meanwhile.
    unsaved_report: Option<(u64, HandoverReport)>,
    report: Option<HandoverReport>,
}

impl Handover {
    pub fn new(definition: Definition, job: &Job) -> Self {
        Self {
            definition,
            memory: Memory::unlimited(),
            hands_over_time: false,
            gathers_watermarks: false,
            least_watermarks: None,
            store: HandoverStore::new(job),
            phase: Phase::Settled,
            is_outgoing: false,
            closes: None,
            carryover: None,
            ended_stages: 0,
            table_wait: TableWait::default(),
            kept_changelogs: None,
            parents: Vec::new(),
            follows_all: false,
            is_ready: false,
            old_senders: OldSenders::default(),
            is_loading: false,
            unsaved_report: None,
            report: None,
        }
    }

    pub fn store(&self) -> SharedStore {
        self.store.store()
    }

    /// Whether the task takes no input, and does nothing for event time.
    #[inline]
    pub fn is_paused(&self) -> bool {
        matches!(self.phase, Phase::Inheriting | Phase::Closed) || self.is_loading
    }

    /// Whether the old generation may have sent it events that it has yet to read.
    pub fn is_draining(&self) -> bool {
        self.phase == Phase::Draining
    }

    /// Whether the task makes no more commits.
    #[inline]
    pub fn has_ended(&self) -> bool {
        self.phase == Phase::Closed
    }

    /// Whether a turn may have something to do for it.
    #[inline]
    pub fn is_under_way(&self) -> bool {
        self.phase != Phase::Settled || self.closes.is_some() || self.is_loading
    }

    fn enter(&mut self, phase: Phase) {
        (self.phase, self.store.table.entry(&()).phase) = (phase, phase);
    }
}

impl Task {
    /// Whether it has yet to take over from its [parents](Task::parents), by the markers that it has had.
    pub fn is_inheriting(&self) -> bool {
        self.handover.store.is_inheriting()
    }

    /// Whether it has handed over to its children, by the same.
    pub fn is_closed(&self) -> bool {
        self.handover.store.is_closed()
    }

    /// Takes note of how far its job's rescale has come, and says whether the task's group has been told
    /// to change over. The task needs a turn after this.
    pub fn follow_rescale(&mut self, job: &Job) -> bool {
        let group = job.started_group(self.planned.id.index);
        self.handover.hands_over_time = job.lineage.rescale.iter().any(|it| it.hands_over_time);
        self.handover.gathers_watermarks =
            job.lineage.rescale.iter().any(|it| it.gathers_watermarks);
        self.handover.least_watermarks =
            job.lineage.rescale.as_ref().and_then(|it| it.least_watermarks.clone());
        self.handover.table_wait.last_event =
            job.lineage.rescale.as_ref().and_then(|it| it.last_event);
        self.handover.is_outgoing = job.is_outgoing();
        self.handover.closes = group.filter(|_| job.is_outgoing()).map(|group| group.drains);
        if self.handover.closes.is_some() && self.handover.carryover.is_none() {
            let carryover = Carryover::of(job).expect("a program like this one has encoded it");
            self.handover.carryover = carryover.map(Rc::new);
        }
        let Lineage { changelogs, homes, rescale, .. } = &job.lineage;
        let kept = changelogs.iter().map(|&it| (it, homes.get(&it).cloned().unwrap_or_default()));
        self.handover.kept_changelogs = rescale.is_none().then(|| kept.collect());
        group.is_some()
    }

    /// Ends a replay. Says whether the task runs.
    pub(super) fn resume_handover(&mut self) -> Result<bool, TaskError> {
        self.handover.phase = self.handover.store.read(|saved| saved.phase);
        match self.handover.phase {
            Phase::Inheriting => self.begin_inheriting()?,
            Phase::Closed => {}
            Phase::Draining if self.planned.ancestry.is_none() => {
                return Err(TaskError::RescaleUndone);
            }
            Phase::Draining | Phase::Settled => {
                self.inputs.inherited = self.handover.store.read(|saved| saved.positions.clone());
                let old_tags = self.handover.store.read(|saved| saved.old_tags.clone());
                self.add_old_inputs(|tag| old_tags.contains(&tag));
                self.handover.resume_winding_down(&self.markers);
                self.resume_table_wait();
                self.prepare_handover_report();
            }
        }
        Ok(!self.handover.is_paused())
    }

    /// When [`Task::handover_turn`] next has something to do, unless something is handed to the task first.
    pub(super) fn handover_due(&self) -> Option<Duration> {
        let is_due = match self.handover.phase {
            _ if self.handover.is_loading => !self.is_fetching(),
            Phase::Inheriting => self.can_take_over(),
            Phase::Draining => self.is_drained(),
            Phase::Settled => self.can_stop_taking_events() || self.can_close(),
            Phase::Closed => false,
        };
        is_due.then_some(Duration::ZERO)
    }

    /// Starts a turn by taking the next step of a handover, if that is due. Says whether the turn goes on.
    pub(super) fn handover_turn(&mut self, now: Duration) -> Result<bool, TaskError> {
        self.step.outbox.state_bytes = self.changelog.pending_bytes();
        if self.handover_due().is_none() {
            return Ok(!self.handover.is_paused());
        }
        let is_replaced =
            self.handover.carryover.is_some() && self.handover.phase == Phase::Settled;
        if is_replaced && !self.handover.is_loading {
            if self.can_stop_taking_events() {
                self.stop_taking_events(now);
                return Ok(false);
            } else if !self.wind_down(now)? {
                return Ok(false);
            }
        }
        match self.handover.phase {
            _ if self.handover.is_loading => self.handover.is_loading = false,
            Phase::Inheriting => self.take_over(now)?,
            Phase::Draining => self.settle(now),
            Phase::Settled | Phase::Closed => self.close(now),
        }
        self.inputs.rewind();
        Ok(false)
    }

    /// Whether it takes no input for now, since further events could keep it from ever closing.
    pub(super) fn is_finishing_to_close(&self) -> bool {
        self.handover.closes.is_some()
            && (self.lanes.has_work_under_way() || self.is_winding_down())
    }

    fn can_close(&self) -> bool {
        let Some(drains) = self.handover.closes else { return false };
        let stores = self.lanes.iter().flat_map(|lane| &lane.graph.stores);
        let mut transient = stores.filter(|it| matches!(it.division, Division::Transient));
        let is_last = self.lanes[0].stage + 1 == self.planned.layout.stages.len();
        let has_entries = |store: &dyn Store| store.live_bytes() > 0 || store.pending_bytes() > 0;
        let must_wait = self.step.is_deferring()
            || self.is_moving_state()
            || self.lanes.has_work_under_way()
            || transient.any(|it| has_entries(&*it.store.borrow()))
            || match self.handover.carryover {
                Some(_) => !self.is_winding_down() || self.is_blocked(),
                None => {
                    drains
                        && is_last
                        && !self.handover.have_senders_closed(
                            &self.planned,
                            &self.lanes,
                            &self.inputs,
                        )
                }
            };
        !must_wait
    }

    /// The closing marker has a commit to itself. A large commit's outputs follow it in further markers,
    /// and a child must not write before those.
    fn close(&mut self, now: Duration) {
        self.save_source_watermarks();
        if self.has_changes() {
            self.commit(now);
        }
        self.handover.enter(Phase::Closed);
        self.changelog.arenas().for_each(|mut arena| arena.log_clocks());
        let closings = Vec::from_iter(self.planned.event_destinations(&self.lanes).map(closing));
        self.markers.commit(&mut self.changelog, closings, self.markers.progress());
        tracing::debug!(task = ?self.planned.id, "closed for a rescale");
    }

    /// Called when all that the task has done is in markers.
    pub(super) fn prepare_handover_report(&mut self) {
        let step = match self.handover.phase {
            Phase::Draining => HandoverStep::Draining,
            Phase::Settled if self.handover.store.is_rescaled => HandoverStep::Settled,
            _ => return,
        };
        let report = HandoverReport {
            changelogs: self.handover.needed_changelogs(
                &self.planned,
                &self.lanes,
                &self.changelog,
            ),
            ..HandoverReport::at(step)
        };
        let earlier = self.handover.unsaved_report.replace((self.markers.end(), report));
        if let Some((_, report)) = earlier.filter(|&(place, _)| self.markers.is_saved_to(place)) {
            self.handover.report = Some(report);
        }
    }

    /// How far it has come, if it is of a job that has been rescaled.
    pub fn handover_report(&self) -> Option<HandoverReport> {
        let Handover { phase, is_ready, unsaved_report, report, .. } = &self.handover;
        if *phase == Phase::Inheriting {
            let step = if *is_ready { HandoverStep::Ready } else { HandoverStep::Copying };
            return Some(HandoverReport::at(step));
        } else if let Some(report) = self.last_event_report() {
            return Some(report);
        } else if let Some(watermarks) =
            self.handover.closing_watermarks(&self.inputs, &self.markers, &self.received)
        {
            let report = HandoverReport::at(HandoverStep::Settled);
            return Some(HandoverReport { watermarks: Some(watermarks), ..report });
        }
        let saved = unsaved_report.as_ref().filter(|(place, _)| self.markers.is_saved_to(*place));
        saved
            .map(|(_, report)| report)
            .or(report.as_ref())
            .filter(|_| self.hold_tracker.is_confirmed(&self.markers))
            .cloned()
    }
}
