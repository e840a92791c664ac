//! One duty of a worker, from its start to its end.
//!
//! ```text
//! Waiting ──► Following ──► Fencing ──► Restoring ──► Indexing ──► Running
//!  ▲    └──── no standby ─────▲                                       │
//!  └──────────────────── after a failure or a refusal ────────────────┘
//! ```
//!
//! A takeover fences *first*, and then restores exactly through the last marker before the fence,
//! so nothing that an earlier instance does can be missed or come later.

mod lookups;
mod periodic;
mod rescale;
mod rollback;
mod stopwatch;

use std::any::Any;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tagline_batch::Unpacker;
use tagline_dataflow::Definition;
use tagline_dataflow::plan::PlannedJob;
use tagline_dataflow::task::{OpenQuestion, Origin, Task, TaskError};
use tagline_log::{Event, NodeId, Position, Refusal, ShardId, Source, Tag, WriterKey, WriterSpec};
use tagline_metadata::{AssignedTask, Job, Phase, TaskReport};
use tagline_state::{Memory, Unavailable};

use self::stopwatch::Stopwatch;
use super::backpressure::Sample;
use super::changelog_reader::{ChangelogReader, Goal};
use super::cpu::TaskCpu;
use super::fetcher::{self, Fetcher};
use super::hold_transfer::HoldTransfer;
use super::inheritance::Inheritance;
use super::run_queue::Need;
use super::running_task::RunningTask;
use super::task_session::TaskSession;
use super::timeliness::Timeliness;

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// A replaced task is usually told so by the controller. In case a stray fence of its own did it,
/// it tries again after this long, which the log refuses if there is a later claim.
const REPLACED_PAUSE: Duration = Duration::from_secs(2);

/// What a job's tasks are made from, or why they cannot be.
pub(super) type TaskFactory = Result<(Definition, Rc<PlannedJob>), String>;

pub(super) fn task_factory(definitions: &[Definition], job: &Arc<Job>) -> TaskFactory {
    let code = &job.plan.release.code;
    let definition = Definition::find(definitions, &code.kind, Some(code.version));
    let definition = definition.ok_or(format!("this worker cannot run {code}"))?;
    let planned = PlannedJob::new(job.clone()).map_err(|error| error.to_string())?;
    Ok((definition, Rc::new(planned.with_old_code(definitions))))
}

enum State {
    /// It has no task in memory, and makes one at this time.
    Waiting(Duration),
    Following(ChangelogReader, Goal),
    Fencing(ChangelogReader),
    /// With the last marker before the fence.
    Restoring(ChangelogReader, Option<Position>),
    /// It has replayed, and is fetching the sealed indexes of whatever it left out.
    Indexing,
    Running(RunningTask, Duration),
    /// Its input is not the one that it read. Only another restore can mend that, so it tries again
    /// only once a connection has broken, and not before this time. Or else it waits for a new claim.
    Stopped(Duration),
}

pub(super) struct Runner {
    task_factory: TaskFactory,
    /// What the recipe was made from.
    job: Arc<Job>,
    duty: AssignedTask,
    state: State,
    task: Option<Task>,
    memory: Memory,
    fetcher: Fetcher,
    inheritance: Inheritance,
    /// Set once a task of a rescale's new generation has taken over.
    hold_transfer: Option<HoldTransfer>,
    /// Whether the task's group has been told to change over in a rescale.
    is_changing_over: bool,
    /// Why it has to read all of its state before it runs, if it has to.
    reads_all: Option<Unavailable>,
    /// Outlives a failure, so that markers from before it are still saved.
    writer: Option<WriterKey>,
    backoff: Duration,
    suspect: Option<Origin>,
    /// Slices that it needed were gone. Only the second time is that a failure.
    has_met_gap: bool,
    /// When the task was last made afresh.
    started_at: Duration,
    stopwatch: Stopwatch,
    /// Whether a connection has broken since then.
    has_lost_connection: bool,
    /// Whether a restore may have undone its claim, so that it needs a new one.
    is_claim_in_doubt: bool,
    /// The [`asked_at`](tagline_metadata::AssignedTasks::asked_at) of its duty.
    pub asked_at: Duration,
    /// The [format](tagline_metadata::AssignedTasks::format) in its worker's duties. Its session may not hear of that.
    pub format: u32,
    /// The [`job_outputs`](tagline_metadata::AssignedTasks::job_outputs) in those duties.
    pub job_outputs: Rc<BTreeMap<u32, bool>>,
    /// The last fence that showed its claim to be good.
    good_fence: Option<Position>,
    /// How far each input is known to go.
    ends: BTreeMap<(Tag, ShardId), (u64, tagline_log::OffsetGaps)>,
    /// The questions that its task has yet to answer, each after the node that asks.
    questions: Vec<(NodeId, OpenQuestion)>,
    pub timeliness: Timeliness,
    report: TaskReport,
    /// As of the last sweep.
    pinned_bytes: u64,
    /// When it is next due for a turn, if the worker has set an alarm for that.
    pub alarm: Option<Duration>,
    pub is_queued: bool,
    /// Since when, if the process [measures](tagline_log::phases) that.
    pub queued_at: Option<std::time::Instant>,
    pub cpu: TaskCpu,
}

impl Runner {
    pub fn new(
        task_factory: TaskFactory,
        job: Arc<Job>,
        revision: u32,
        duty: AssignedTask,
        memory: Memory,
    ) -> Self {
        Self {
            task_factory,
            job,
            duty,
            state: State::Waiting(Duration::ZERO),
            task: None,
            memory,
            fetcher: Fetcher::default(),
            inheritance: Inheritance::default(),
            hold_transfer: None,
            is_changing_over: false,
            reads_all: None,
            writer: None,
            backoff: FIRST_BACKOFF,
            suspect: None,
            has_met_gap: false,
            started_at: Duration::ZERO,
            stopwatch: Stopwatch::default(),
            has_lost_connection: false,
            is_claim_in_doubt: false,
            asked_at: Duration::ZERO,
            format: 0,
            job_outputs: Rc::default(),
            good_fence: None,
            ends: BTreeMap::new(),
            questions: Vec::new(),
            timeliness: Timeliness::Starting,
            report: TaskReport { revision, ..TaskReport::default() },
            pinned_bytes: 0,
            alarm: None,
            is_queued: false,
            queued_at: None,
            cpu: TaskCpu::default(),
        }
    }

    pub fn duty(&self) -> AssignedTask {
        self.duty
    }

    /// Whether it is catching up with a changelog, and nobody waits for that.
    pub fn is_building(&self) -> bool {
        matches!(self.state, State::Following(..)) && self.report.phase != Phase::Following
            || self.inheritance.is_catching_up() && !self.is_changing_over
    }

    /// Why it needs its next turn.
    pub fn need(&self) -> Need {
        let is_taking_over = matches!(self.state, State::Restoring(..) | State::Indexing);
        match is_taking_over || self.task.as_ref().is_some_and(Task::is_swamped) {
            true => Need::Swamped,
            false => Need::Ordinary,
        }
    }

    /// The longest latency of its markers since the last call, if it is live.
    pub fn take_latency(&mut self) -> Option<Sample<'_>> {
        let task = self.task.as_mut()?;
        let latency = task.take_latency()?;
        self.timeliness = self.timeliness.after(latency);
        (self.timeliness == Timeliness::Live).then(|| Sample { job: &self.job, latency })
    }

    /// Whether it runs and has committed. While that lasts, only sweeps change its report.
    pub fn is_steady(&self) -> bool {
        matches!(self.state, State::Running(..)) && self.report.markers > 0 && !self.is_rescaling()
    }

    pub fn report(&self) -> &TaskReport {
        &self.report
    }

    /// Whether it is of use for `duty`. A running task keeps its revision until it is replaced.
    /// Revisions are given out again after a restore, so their numbers are not enough to go by.
    pub fn suits(&mut self, duty: AssignedTask, job: &Arc<Job>) -> bool {
        let is_same = Arc::ptr_eq(&self.job, job) || self.job.has_tasks_of(job);
        if is_same && !Arc::ptr_eq(&self.job, job) {
            self.job = job.clone();
            self.follow_rescale();
        }
        let is_older = self.job.revision < job.revision && self.job.spaces() == job.spaces();
        is_same && self.report.revision == job.revision
            || (is_same || is_older) && self.duty == duty && duty != AssignedTask::Standby
    }

    /// A standby that is told to run keeps its state, even if it then has to ask for another claim.
    /// Any other change starts afresh.
    pub fn reassign(&mut self, link: &mut TaskSession<'_>, duty: AssignedTask) {
        match (self.take_state(), duty) {
            (State::Following(replay, goal), AssignedTask::Run { claim }) => {
                goal.cancel(link);
                self.report.phase = Phase::Restoring;
                self.take_claim(link, claim, replay);
            }
            (State::Fencing(replay), AssignedTask::Run { claim }) if self.is_claim_in_doubt => {
                self.take_claim(link, claim, replay);
            }
            (state, _) => {
                self.state = state;
                self.stop(link);
                let (task_factory, memory) = (self.task_factory.clone(), self.memory.clone());
                let mut fresh =
                    Self::new(task_factory, self.job.clone(), self.report.revision, duty, memory);
                if self.report.doubted_claim.is_some() && duty != AssignedTask::Standby {
                    fresh.inherit_failure(self);
                }
                let questions = std::mem::take(&mut self.questions);
                *self = Self { is_queued: self.is_queued, questions, ..fresh };
            }
        }
    }

    /// Lets go of everything that it has in the session.
    pub fn stop(&mut self, link: &mut TaskSession<'_>) {
        self.discard(link);
        self.writer.take().into_iter().for_each(|writer| link.close_writer(writer));
    }

    fn take_state(&mut self) -> State {
        std::mem::replace(&mut self.state, State::Waiting(Duration::ZERO))
    }

    fn discard(&mut self, link: &mut TaskSession<'_>) {
        self.task = None;
        // An answer that waits for a commit must not outlive the instance that would have made that.
        self.questions.iter_mut().for_each(|(_, open)| open.abandon());
        self.fetcher.close(link);
        self.inheritance.close(link);
        self.hold_transfer.take().into_iter().for_each(|transfer| transfer.close(link));
        if let State::Following(_, goal) = self.state {
            goal.cancel(link);
        }
        match self.take_state() {
            State::Following(mut replay, _)
            | State::Fencing(mut replay)
            | State::Restoring(mut replay, _) => replay.close(link),
            State::Running(live, _) => live.close(link),
            State::Waiting(_) | State::Indexing | State::Stopped(_) => {}
        }
    }

    pub fn handle_event(&mut self, now: Duration, link: &mut TaskSession<'_>, event: &Event) {
        match (event, &mut self.state) {
            (Event::Saved { numbers, first, .. }, State::Running(..)) => {
                let task = self.task.as_mut().expect("a running task is in memory");
                let stamps = (0..numbers.end - numbers.start).map(|it| first.stamp.plus(it));
                stamps.for_each(|stamp| task.saved(Position { stamp, ..*first }));
                // The first marker ends a takeover, which is news. Later ones wait for a sweep.
                if self.report.markers == 0 {
                    task.count(now, &mut self.report);
                    if self.report.instance > 1 {
                        self.stopwatch.log(now, link.task);
                    }
                }
            }
            (&Event::Readable(read), State::Running(live, _)) => {
                self.fetcher.handle_readable(read);
                self.inheritance.handle_readable(read);
                live.handle_readable(now, link, read);
            }
            (Event::Answered { call, result }, State::Running(live, _)) => {
                live.handle_answer(link, *call, result);
                let task = self.task.as_ref().expect("a running task is in memory");
                self.inheritance.handle_answer(link, task, *call, result);
                self.hold_transfer.iter_mut().for_each(|it| it.handle_answer(link, *call, result));
            }
            (Event::Told { call, reply }, State::Running(live, _)) => {
                live.schema_fetch
                    .iter_mut()
                    .for_each(|it| it.handle_reply(now, *call, reply.as_ref()));
            }
            (Event::Opened { fence, .. }, State::Fencing(_)) => {
                if self.waits_for_claim(link) {
                    return;
                }
                let State::Fencing(mut replay) = self.take_state() else { unreachable!() };
                let last = fence.last.unwrap_or_default().stamp;
                match replay.applied() {
                    // A standby has only the last moments to fetch, and the leader has them first.
                    Some(_) => replay.read(link, Some(last), Source::Leader),
                    None if self.reads_all.is_none() => replay.read_recent(link, last, Some(last)),
                    None => replay.read(link, Some(last), Source::Follower),
                }
                (self.report.instance, self.report.markers) = (fence.instance, 0);
                (self.report.higher_claim, self.stopwatch.fenced) = (None, now);
                self.state = State::Restoring(replay, fence.last);
            }
            (Event::Ended { refusal: Refusal::Replaced, higher_claim, .. }, _) => {
                tracing::info!(task = ?link.task, "replaced by a later instance");
                self.restart(now + REPLACED_PAUSE, link);
                self.report.higher_claim = *higher_claim;
            }
            (Event::Ended { refusal: Refusal::OutOfOrder, .. }, _) => {
                self.handle_rollback(now, link);
            }
            (Event::Ended { refusal, .. }, _) => {
                self.fail(now, link, format!("the log refused a marker: {refusal}"));
            }
            (Event::Answered { result, .. }, State::Following(replay, goal)) => {
                if let Some(last) = goal.handle_answer(link, result) {
                    replay.read_recent(link, last, None);
                }
            }
            _ => {}
        }
    }

    /// Does a little work. A panic fails this task and no other.
    pub fn turn(&mut self, now: Duration, link: &mut TaskSession<'_>, unpacker: &mut Unpacker) {
        match catch_unwind(AssertUnwindSafe(|| self.advance(now, link, unpacker))) {
            Ok(Ok(())) => {}
            // A replay that a trim has overtaken was only slow, or began on a replica that was. An
            // instance may have been replaced without knowing, which fencing again will show.
            Ok(Err(TaskError::Lost(tag))) if self.is_replaying() || !self.has_met_gap => {
                tracing::info!(task = ?link.task, %tag, "trimmed past; starting again");
                self.has_met_gap |= !self.is_replaying();
                self.discard(link);
                (self.state, self.report.phase) = (State::Waiting(now), Phase::Restoring);
            }
            Ok(Err(fault @ TaskError::Diverged { .. })) => {
                self.handle_divergence(now, link, &fault)
            }
            Ok(Err(fault)) => self.fail(now, link, fault.to_string()),
            Err(panic) => match panic.downcast_ref() {
                Some(&why) => self.handle_unavailable(now, link, why),
                None => self.fail(now, link, format!("panicked: {}", message(&*panic))),
            },
        }
        if let (Phase::Restoring, Some(task)) = (self.report.phase, &mut self.task) {
            self.report.restored_slices = task.restored_slices;
            self.report.restored_slices += task.parents().map(|it| it.restored_slices).sum::<u64>();
        }
        if self.is_rescaling() {
            self.transfer_holds(link);
            self.report_handover();
        }
    }

    /// When it next needs a turn, unless the session has news for it first.
    pub fn due(&self, now: Duration) -> Option<Duration> {
        match &self.state {
            State::Waiting(until) => Some(*until),
            State::Stopped(_) => None,
            State::Following(replay, _) | State::Fencing(replay) | State::Restoring(replay, _) => {
                let is_fetching = self.duty == AssignedTask::Standby && self.fetcher.has_backlog();
                (replay.has_backlog() || is_fetching).then_some(now)
            }
            State::Indexing | State::Running(..) if self.fetcher.has_backlog() => Some(now),
            State::Running(live, _) if self.inheritance.is_under_way() => {
                let task = self.task.as_ref()?;
                self.inheritance
                    .due(task, self.is_changing_over)
                    .into_iter()
                    .chain(live.due(task))
                    .min()
            }
            State::Indexing => None,
            State::Running(live, _) => live.due(self.task.as_ref()?),
        }
    }

    /// The log has whatever a store lacked, so the task is restored from there.
    fn handle_unavailable(&mut self, now: Duration, link: &mut TaskSession<'_>, why: Unavailable) {
        match why {
            Unavailable::CacheDamaged => {}
            Unavailable::Moving => _ = self.reads_all.get_or_insert(why),
            Unavailable::NotFetched | Unavailable::TooMuchDeferred => self.reads_all = Some(why),
        }
        tracing::warn!(task = ?link.task, "{why}; restoring the task from the log");
        self.discard(link);
        (self.state, self.report.phase) = (State::Waiting(now), Phase::Restoring);
    }

    fn is_replaying(&self) -> bool {
        match &self.state {
            State::Running(..) if self.inheritance.is_under_way() => true,
            State::Following(..) | State::Fencing(_) => true,
            State::Restoring(replay, _) => !replay.is_over(),
            State::Waiting(_) | State::Indexing | State::Running(..) | State::Stopped(_) => false,
        }
    }

    fn advance(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        unpacker: &mut Unpacker,
    ) -> Result<(), TaskError> {
        let Some(task) = &mut self.task else {
            let is_due = matches!(self.state, State::Waiting(until) if until <= now);
            return if is_due && !self.waits_for_claim(link) {
                self.start(now, link)
            } else {
                Ok(())
            };
        };
        match &mut self.state {
            State::Following(replay, goal) => {
                // A task that has yet to take over in a rescale has logged none of its indexes.
                if replay.follow(link, task, *goal)?
                    && self.report.phase != Phase::Following
                    && !task.is_inheriting()
                    && self.fetcher.fetch_indexes(link, task, fetcher::STANDBY_INDEXES)?
                {
                    self.report.phase = Phase::Following;
                }
            }
            State::Fencing(replay) => replay.turn(link, task)?,
            State::Restoring(replay, last) => {
                replay.turn(link, task)?;
                if !replay.is_over() {
                    return Ok(());
                } else if replay.applied() != *last {
                    return Err(TaskError::Lost(task.changelog()));
                }
                replay.close(link);
                task.fetch_indexes();
                (self.state, self.stopwatch.replayed) = (State::Indexing, now);
                return self.advance(now, link, unpacker);
            }
            State::Indexing => {
                self.fetcher.receive(link, task)?;
                self.fetcher.send(link, task, fetcher::TAKEOVER_INDEXES);
                if task.is_fetching() {
                    return Ok(());
                }
                task.resume(self.report.instance, self.suspect)?;
                if let Some(why) = self.reads_all {
                    task.load_state_after(why);
                    self.fetcher.send(link, task, fetcher::BLOCKS);
                }
                self.inheritance = Inheritance::new(now, task, &self.job);
                task.count(now, &mut self.report);
                let mut live = RunningTask::open(link, task);
                // When a job starts, one task on each shard has it join, and the others find it
                // done.
                if self.report.instance > 1 || task.is_pioneer() || task.is_inheriting() {
                    live.join(link, task, self.writer.expect("it has fenced"));
                }
                self.state = State::Running(live, now);
                (self.report.phase, self.stopwatch.indexed) = (Phase::Running, now);
                self.follow_rescale();
            }
            State::Running(live, _) => {
                task.note_format(self.format.max(link.session.topology().format()));
                task.note_job_outputs(&self.job_outputs);
                task.note_readers(&self.job_outputs);
                if self.inheritance.is_under_way() {
                    self.inheritance.turn(now, link, task, self.is_changing_over)?;
                }
                self.fetcher.receive(link, task)?;
                live.turn(now, link, task, self.writer.expect("it has fenced"), unpacker)?;
                self.fetcher.send(link, task, fetcher::BLOCKS);
                if self.inheritance.is_under_way() && !task.is_inheriting() {
                    self.inheritance.close(link);
                }
            }
            State::Waiting(_) | State::Stopped(_) => unreachable!("it has no task then"),
        }
        Ok(())
    }

    fn start(&mut self, now: Duration, link: &mut TaskSession<'_>) -> Result<(), TaskError> {
        let mut task = match self.task_factory.clone() {
            Ok((definition, planned)) => Task::new(&definition, planned, link.task.index)?,
            Err(reason) => {
                self.fail(now, link, reason);
                return Ok(());
            }
        };
        task.attach(&self.memory);
        if self.duty == AssignedTask::Standby && self.job.plan.standbys == 0 {
            task.keep_only_indexes();
        }
        self.stop(link);
        let (tag, replay) = (task.changelog(), ChangelogReader::new(task.changelog()));
        (self.task, self.started_at) = (Some(task), now);
        self.has_lost_connection = false;
        self.ends.clear();
        // One that keeps failing shows as failed, and not as restoring again and again.
        if self.report.error.is_none() {
            self.report.phase = Phase::Restoring;
        }
        match self.duty {
            AssignedTask::Run { claim } => self.fence(link, claim, replay),
            AssignedTask::Standby => {
                self.state = State::Following(replay, Goal::ask(link, tag));
            }
        }
        Ok(())
    }

    fn fence(&mut self, link: &mut TaskSession<'_>, claim: u64, replay: ChangelogReader) {
        let home = self.task.as_ref().expect("it has started").changelog().anchor();
        // Markers may use the disk's reserve, because only they let input be trimmed.
        let spec = WriterSpec { id: link.task.writer(), home, claim, reserved: true };
        self.writer = Some(link.open_writer(spec));
        self.state = State::Fencing(replay);
    }

    fn fail(&mut self, now: Duration, link: &mut TaskSession<'_>, mut error: String) {
        let culprit = self.task.as_ref().and_then(Task::culprit);
        if let Some((_, name)) = &culprit {
            error = format!("at {name}: {error}");
        }
        tracing::error!(task = ?link.task, retry_in = ?self.backoff, "{error}");
        self.suspect = culprit.map(|(origin, _)| origin);
        self.discard(link);
        self.state = State::Waiting(now + self.backoff);
        self.backoff = MAX_BACKOFF.min(self.backoff * 2);
        (self.report.phase, self.report.error) = (Phase::Failed, Some(error));
    }
}

fn message(panic: &(dyn Any + Send)) -> &str {
    let owned = || panic.downcast_ref::<String>().map(String::as_str);
    panic.downcast_ref::<&str>().copied().or_else(owned).unwrap_or("with no message")
}
