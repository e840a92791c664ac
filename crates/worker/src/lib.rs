//! A worker's thread: many tasks taking turns on one log session. No I/O, and no clock.
//!
//! A task gets a turn only when the session has news for it or an alarm of its own rings, so idle
//! tasks cost nothing. A worker process runs a few of these on real sockets, and the simulator
//! runs the same.

mod backpressure;
mod changelog_reader;
mod clock_check;
mod cpu;
mod earliest_read;
mod fetcher;
mod gap_check;
mod hold_transfer;
mod inheritance;
mod log_maintenance;
mod lookup_polls;
pub mod process;
mod repeat_check;
mod run_queue;
mod runner;
mod running_task;
mod schema_fetch;
mod start_offset_check;
mod supervisor;
mod task_session;
#[cfg(test)]
mod tests;
mod timeliness;

pub use process::connectors::{Connector, ConnectorTask};
pub use process::memory_budget::machine_memory_bytes;
pub use process::serve::WorkerArgs;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tagline_batch::Unpacker;
use tagline_dataflow::Definition;
use tagline_log::phases::{self, Phase};
use tagline_log::{ColdStart, Event, Fence, NodeId, Session, ShardId};
use tagline_metadata::{
    AssignedTask, AssignedTasks, JobId, TaskAnswer, TaskId, TaskQuestion, TaskReport,
};
use tagline_state::{Memory, ProgressCounter};

use backpressure::Backpressure;
use cpu::{ThreadCpu, TimeLimit};
use log_maintenance::LogMaintenance;
use lookup_polls::LookupPolls;
use run_queue::{Need, RunQueue};
use runner::{Runner, TaskFactory, task_factory};
use task_session::{Owners, TaskSession};
use timeliness::{LiveJobs, Timeliness};

pub use supervisor::{Supervisor, ThreadId};

/// How often holds and trims are sent, and lag is measured.
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// A sweep is done in pieces between rounds. If those are so slow that it lasts this long, the rest is done at once.
const SWEEP_TIME: Duration = Duration::from_millis(100);
/// On a thread with no time to spare, a standby that is being built still gets a turn this often.
const BUILDING_GAP: Duration = Duration::from_millis(5);
/// A real thread sends its markers, and looks for new input, after this much work or the turn that exceeds it.
const ROUND_TIME: Duration = Duration::from_micros(400);

/// Runs tasks over a [`Session`]. Equal calls give equal results.
///
/// Its driver passes on the controller's [duties](Worker::assign) and the session's
/// [events](Worker::handle_event), calls [`Worker::work`] after each exchange with the network and
/// at its [next alarm](Worker::next_alarm), and sends off its [reports](Worker::poll_report).
/// `now` is any monotonic time.
pub struct Worker {
    definitions: Vec<Definition>,
    memory: Memory,
    runners: BTreeMap<TaskId, Runner>,
    owners: Owners,
    /// Tasks that have work.
    ready: RunQueue,
    /// Standbys that have a whole changelog to apply, and tasks that read history beside a live job.
    /// Nobody waits for them, so they take turns one at a time, when nothing else is ready.
    building: VecDeque<TaskId>,
    built_at: Duration,
    alarms: BinaryHeap<Reverse<(Duration, TaskId)>>,
    log_maintenance: LogMaintenance,
    polls: LookupPolls,
    backpressure: Backpressure,
    live_jobs: LiveJobs,
    next_sweep: Duration,
    /// The tasks that the present sweep has yet to visit.
    unswept: VecDeque<TaskId>,
    /// [`Session::connections_lost`], when it was last looked at.
    connections_lost: u64,
    /// The same for [`Session::shards_lost`].
    shards_lost: u64,
    /// Each shard's last [cold start](Fence::cold_start), and when a fence first told of it.
    cold_starts: BTreeMap<ShardId, (ColdStart, Duration)>,
    /// The last report that was queued for each task.
    reported: BTreeMap<TaskId, TaskReport>,
    reports: BTreeMap<TaskId, TaskReport>,
    /// The task whose report was polled last, while others are waiting.
    last_polled: Option<TaskId>,
    unpacker: Unpacker,
    progress_counter: Arc<ProgressCounter>,
    cpu: Option<ThreadCpu>,
}

impl Worker {
    /// A worker that can run these kinds of job, and has no duties yet.
    pub fn new(definitions: &[Definition]) -> Self {
        Self {
            definitions: definitions.to_vec(),
            memory: Memory::unlimited(),
            runners: BTreeMap::new(),
            owners: Owners::default(),
            ready: RunQueue::default(),
            building: VecDeque::new(),
            built_at: Duration::ZERO,
            alarms: BinaryHeap::new(),
            log_maintenance: LogMaintenance::default(),
            polls: LookupPolls::default(),
            backpressure: Backpressure::default(),
            live_jobs: LiveJobs::default(),
            next_sweep: Duration::ZERO,
            unswept: VecDeque::new(),
            connections_lost: 0,
            shards_lost: 0,
            cold_starts: BTreeMap::new(),
            reported: BTreeMap::new(),
            reports: BTreeMap::new(),
            last_polled: None,
            unpacker: Unpacker::new(),
            progress_counter: Arc::default(),
            cpu: None,
        }
    }

    /// Has it show its progress on `progress_counter`, and report what its tasks take of the calling thread.
    /// That figure and the length of a round are all that it then takes from a clock.
    pub fn on_real_thread(self, progress_counter: Arc<ProgressCounter>) -> Self {
        progress_counter.attach_to_thread();
        Self { progress_counter, cpu: Some(ThreadCpu::new()), ..self }
    }

    /// Has its tasks keep their state within a budget. Without this they keep all of it in memory.
    pub fn with_memory(self, memory: Memory) -> Self {
        Self { memory, ..self }
    }

    /// Makes `duties` all that it does.
    pub fn assign(&mut self, session: &mut Session, duties: &AssignedTasks) {
        session.watch_feeds_closely();
        self.polls.assign(session, duties);
        let owners = &mut self.owners;
        let is_over = |task: &TaskId, runner: &mut Runner| {
            !duties.tasks.get(task).is_some_and(|&it| runner.suits(it, &duties.jobs[&task.job]))
        };
        for (task, mut runner) in self.runners.extract_if(.., is_over) {
            let link = &mut TaskSession { session, owners, task };
            runner.stop(link);
            runner.answer_questions(Duration::ZERO, link, &mut self.polls);
            self.reported.remove(&task);
            self.reports.remove(&task);
        }
        let mut recipes = BTreeMap::<JobId, TaskFactory>::new();
        for (&task, &duty) in &duties.tasks {
            match self.runners.get_mut(&task) {
                Some(runner) if runner.duty() == duty => {
                    // A busy thread misses duties that are soon replaced. If those lacked a standby,
                    // its report was dropped, and it has no claim whose change would bring another.
                    if duty == AssignedTask::Standby {
                        self.reported.remove(&task);
                    } else if runner.is_rescaling() {
                        self.wake(task);
                    }
                    continue;
                }
                Some(runner) => runner
                    .reassign(&mut TaskSession { session, owners: &mut self.owners, task }, duty),
                None => {
                    let job = &duties.jobs[&task.job];
                    let make = || task_factory(&self.definitions, job);
                    let task_factory = recipes.entry(task.job).or_insert_with(make).clone();
                    // A duty can outlive the release that it was given for. That this worker lacks
                    // the next one is no failure of that release, and must not halt its rollout.
                    let code = &job.plan.release.code;
                    let found = Definition::find(&self.definitions, &code.kind, Some(code.version));
                    let revision = found.map_or(0, |_| job.revision);
                    let runner =
                        Runner::new(task_factory, job.clone(), revision, duty, self.memory.clone());
                    self.runners.insert(task, runner);
                }
            }
            self.runners.get_mut(&task).expect("it has a duty").asked_at = duties.asked_at;
            self.reported.remove(&task);
            self.reports.remove(&task);
            self.wake(task);
        }
        let job_outputs = Rc::new(duties.job_outputs.clone());
        for task in Vec::from_iter(self.runners.keys().copied()) {
            let runner = self.runners.get_mut(&task).expect("just listed");
            let has_news = (runner.format, &runner.job_outputs) != (duties.format, &job_outputs);
            (runner.format, runner.job_outputs) = (duties.format, job_outputs.clone());
            if runner.note_reconnections(duties.reconnections) || has_news {
                self.wake(task);
            }
        }
        // One of them may have been told to take over.
        self.building.drain(..).for_each(|task| self.ready.push(task, Need::Ordinary));
    }

    /// Takes an event of the session. It ignores those that are not its own.
    pub fn handle_event(&mut self, now: Duration, session: &mut Session, event: &Event) {
        self.notice_lost_connections(session);
        if let Some(task) = self.owners.of(event) {
            let runner = self.runners.get_mut(&task).expect("a stopped task owns nothing");
            if let Event::Opened { fence, .. } = event {
                runner.judge_claim(fence, note_cold_start(&mut self.cold_starts, now, fence));
            }
            let was_steady = runner.is_steady();
            runner.handle_event(
                now,
                &mut TaskSession { session, owners: &mut self.owners, task },
                event,
            );
            if let Event::Saved { first, .. } = event
                && let Some(sample) = runner.take_latency()
            {
                self.live_jobs.note(now, task.job);
                self.backpressure.note(now, session, first.shard, sample);
            }
            runner.trim_inherited(&mut self.log_maintenance, session);
            let link = &mut TaskSession { session, owners: &mut self.owners, task };
            runner.answer_questions(now, link, &mut self.polls);
            // A saved marker seldom gives a task anything to do.
            match was_steady && runner.is_steady() {
                true => self.schedule(now, task),
                false => {
                    self.wake(task);
                    self.review(task);
                }
            }
        } else if let Event::Told { call, reply } = event {
            if let Some((node, questions)) =
                self.polls.handle_reply(now, session, *call, reply.as_ref())
            {
                questions.into_iter().for_each(|it| self.ask(now, session, node, it));
            }
        } else if let Event::Answered { call, result } = event {
            let ends = self.log_maintenance.handle_answer(*call, result, session);
            for ends in ends.chunk_by(|a, b| a.task == b.task) {
                let task = ends[0].task;
                let Some(runner) = self.runners.get_mut(&task) else { continue };
                let link = &mut TaskSession { session, owners: &mut self.owners, task };
                if runner.handle_ends(now, link, ends) {
                    self.wake(task);
                }
                self.review(task);
            }
        }
    }

    fn ask(&mut self, now: Duration, session: &mut Session, node: NodeId, question: TaskQuestion) {
        let task = question.task;
        let Some(runner) = self.runners.get_mut(&task) else {
            return self.polls.answer(node, question.id, TaskAnswer::NotNow);
        };
        let link = &mut TaskSession { session, owners: &mut self.owners, task };
        self.progress_counter.note(Some(task));
        runner.ask(now, link, &mut self.polls, (node, question));
        self.progress_counter.note(None);
        self.schedule(now, task);
    }

    /// Gives some tasks a turn, and says whether there is more to do at once.
    pub fn work(&mut self, now: Duration, session: &mut Session) -> bool {
        self.notice_lost_connections(session);
        while let Some(&Reverse((at, task))) = self.alarms.peek().filter(|it| it.0.0 <= now) {
            self.alarms.pop();
            if self
                .runners
                .get_mut(&task)
                .is_some_and(|it| it.alarm.take_if(|it| *it == at).is_some())
            {
                // What the alarm was set for has often been done in an earlier turn.
                self.schedule(now, task);
            }
        }
        if now >= self.next_sweep || !self.unswept.is_empty() {
            self.sweep(now, session);
        }
        if (self.ready.is_empty() || now >= self.built_at + BUILDING_GAP)
            && let Some(task) = self.building.pop_front()
        {
            self.built_at = now;
            self.turn(now, session, task);
        }
        self.ready.start_round();
        let mut round = self.allow(ROUND_TIME);
        while round.goes_on()
            && let Some(task) = self.ready.pop()
        {
            let can_wait = |it: &Runner| {
                it.is_building()
                    || it.timeliness == Timeliness::History
                        && self.live_jobs.has_other_than(task.job)
            };
            match self.runners.get(&task).is_some_and(can_wait) {
                true => self.building.push_back(task),
                false => self.turn(now, session, task),
            }
        }
        self.polls.send(now, session);
        !(self.ready.is_empty() && self.building.is_empty() && self.unswept.is_empty())
    }

    fn allow(&self, time: Duration) -> TimeLimit {
        TimeLimit::new(self.cpu.is_some().then_some(time))
    }

    /// Nodes restart when they are restored from a backup, so nothing that is in memory can be
    /// taken to be in the log once a connection has broken.
    fn notice_lost_connections(&mut self, session: &mut Session) {
        let lost = session.connections_lost();
        if std::mem::replace(&mut self.connections_lost, lost) != lost {
            self.log_maintenance.clear();
            for task in Vec::from_iter(self.runners.keys().copied()) {
                self.runners.get_mut(&task).expect("just listed").handle_lost_connection();
                self.wake(task);
                self.review(task);
            }
        }
        let lost = session.shards_lost();
        if std::mem::replace(&mut self.shards_lost, lost) != lost {
            self.log_maintenance.clear();
            for task in Vec::from_iter(self.runners.keys().copied()) {
                let link = &mut TaskSession { session, owners: &mut self.owners, task };
                self.runners.get_mut(&task).expect("just listed").handle_lost_shard(link);
                self.wake(task);
                self.review(task);
            }
        }
    }

    fn turn(&mut self, now: Duration, session: &mut Session, task: TaskId) {
        let Some(runner) = self.runners.get_mut(&task) else { return };
        runner.is_queued = false;
        let was_steady = runner.is_steady();
        let link = &mut TaskSession { session, owners: &mut self.owners, task };
        self.progress_counter.note(Some(task));
        let began = self.cpu.is_some().then(Instant::now);
        runner.turn(now, link, &mut self.unpacker);
        runner.answer_questions(now, link, &mut self.polls);
        if let Some(began) = began {
            let took = began.elapsed();
            runner.cpu.busy += took;
            Phase::TaskTurn.observe(took);
            runner.queued_at.take().into_iter().for_each(|at| Phase::RunQueue.observe(began - at));
        }
        self.progress_counter.note(None);
        if !(was_steady && runner.is_steady()) {
            self.review(task);
        }
        self.schedule(now, task);
    }

    /// Queues the task if it needs a turn, or sets its alarm.
    fn schedule(&mut self, now: Duration, task: TaskId) {
        let Some(runner) = self.runners.get_mut(&task).filter(|it| !it.is_queued) else { return };
        match runner.due(now) {
            Some(due) if due <= now => self.wake(task),
            Some(due) if runner.alarm.is_none_or(|alarm| due < alarm) => {
                runner.alarm = Some(due);
                self.alarms.push(Reverse((due, task)));
            }
            _ => {}
        }
    }

    /// When [`Worker::work`] should be called next, if nothing comes from the network first.
    pub fn next_alarm(&self) -> Duration {
        self.alarms.peek().map_or(self.next_sweep, |Reverse((at, _))| self.next_sweep.min(*at))
    }

    /// The sum of its tasks' estimates of their memory, as they last reported them.
    pub fn memory_bytes(&self) -> u64 {
        self.runners.values().map(|runner| runner.report().memory_bytes).sum()
    }

    /// The part of that which its running tasks cannot move to the cache.
    pub fn pinned_bytes(&self) -> u64 {
        self.runners.values().map(Runner::pinned_bytes).sum()
    }

    /// Whether it is time for [`Worker::poll_report`]. A sweep's reports go out together.
    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty() && self.unswept.is_empty()
    }

    /// The next task whose report has changed. Tasks take turns, so that the last is not starved if
    /// reports change faster than they are polled.
    pub fn poll_report(&mut self) -> Option<(TaskId, TaskReport)> {
        let after = self.last_polled.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.reports.extract_if((after, Bound::Unbounded), |_, _| true).next();
        let next = next.or_else(|| self.reports.pop_first())?;
        self.last_polled = Some(next.0).filter(|_| self.has_reports());
        Some(next)
    }

    fn wake(&mut self, task: TaskId) {
        if let Some(runner) = self.runners.get_mut(&task).filter(|it| !it.is_queued) {
            (runner.is_queued, runner.queued_at) = (true, phases::now());
            self.ready.push(task, runner.need());
        }
    }

    fn review(&mut self, task: TaskId) {
        let Some(report) = self.runners.get(&task).map(Runner::report) else { return };
        if self.reported.get(&task) != Some(report) {
            self.reported.insert(task, report.clone());
            self.reports.insert(task, report.clone());
        }
    }

    fn start_sweep(&mut self, now: Duration) {
        self.next_sweep = now + SWEEP_PERIOD;
        self.live_jobs.forget_old(now);
        self.backpressure.forget_old(now);
        if let Some(cpu) = &mut self.cpu {
            let scale = cpu.end_period(self.runners.values().map(|runner| runner.cpu.busy).sum());
            self.runners.values_mut().for_each(|runner| runner.measure_cpu(scale));
        }
        self.unswept.extend(self.runners.keys());
    }

    /// Starts a sweep, or goes on with it.
    fn sweep(&mut self, now: Duration, session: &mut Session) {
        if self.unswept.is_empty() {
            self.start_sweep(now);
            self.polls.find_leaders(session);
        }
        let (missed_nodes, mut piece) = (session.missed_nodes(), self.allow(ROUND_TIME / 2));
        while (piece.goes_on() || now + SWEEP_PERIOD >= self.next_sweep + SWEEP_TIME)
            && let Some(task) = self.unswept.pop_front()
        {
            let Some(runner) = self.runners.get_mut(&task) else { continue };
            runner.note_missed_nodes(&missed_nodes);
            runner.sweep(now, task, &mut self.log_maintenance);
            if runner.pass_time(now) || runner.has_questions() {
                self.wake(task);
            }
            // A sweep may spill to a slow disk. Only one task's share of that must fit in a hang's time.
            self.progress_counter.note(None);
            self.review(task);
        }
        if self.unswept.is_empty() {
            self.log_maintenance.start(session);
        }
    }
}

/// When the fence's cold start was first heard of, if it has one.
fn note_cold_start(
    known: &mut BTreeMap<ShardId, (ColdStart, Duration)>,
    now: Duration,
    fence: &Fence,
) -> Option<Duration> {
    let name = fence.cold_start?;
    let seen = known.entry(fence.position.shard).or_insert((name, now));
    if seen.0 != name {
        *seen = (name, now);
    }
    Some(seen.1)
}
