//! A worker's side of the controller: it beats, reports, and learns its duties. No I/O.
//!
//! The controller keeps each beat until it has news or wants the next, so the controller sets the
//! pace, news arrives at once, and a dead worker's closed connection is noticed. While there is no
//! controller, duties stay as they were.
//!
//! A worker that finds the controller slow looks for another, but does not hang up until it has
//! one. So a closed connection means a dead worker, and a slow node is not dialled by a thousand.
//! In a [crowd](tagline_log::Topology::is_crowd), it keeps a connection ready to the next controller's node,
//! which tells it of an election. It calls on the other replicas one after another, and on further nodes only after those.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use futures::FutureExt;
use tagline_log::protocol::{self as log, NodeQuery};
use tagline_log::{CallId, Contact, Event, NodeId, Session, ShardId, Transport};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::pause_probe::PauseProbe;
use crate::protocol::{MAX_REQUEST_BYTES, SLOW_BEAT, SLOWEST_BEAT, decode, encode, spare_beat};
use crate::{
    AssignedTask, AssignedTasks, HandoverStep, Hang, JobId, Phase, Reply, Request, TaskId,
    TaskReport, Worker, WorkerHeartbeat,
};

/// A search begins when the controller has kept a beat for this much longer than the last.
const OVERDUE: Duration = Duration::from_millis(220);
/// A node that has kept a beat for this much longer than any node should is gone or very slow.
const STALE_MARGIN: Duration = Duration::from_millis(500);
/// The pause before a node that gave no useful answer is called on again.
const SEARCH_PAUSE: Duration = Duration::from_millis(50);
/// How often a search goes beyond the control shard's replicas.
const WIDE_SEARCH_PAUSE: Duration = Duration::from_millis(500);
/// If no controller has answered for this long, the nodes that the worker knows may all be gone.
const LOST: Duration = Duration::from_secs(2);
/// In a crowd, a search goes on to one more replica after this long for each node.
const WIDENING_PER_NODE: Duration = Duration::from_millis(4);
/// And a worker is lost only after this long for each node, since it then has every replica send the topology.
const LOST_PER_NODE: Duration = Duration::from_millis(20);
/// The next controller's node is pinged this often. A session closes what it has not used for 5 s.
const READY_PAUSE: Duration = Duration::from_secs(4);
/// The least time between two requests for the controller's topology.
const REFRESH_PAUSE: Duration = Duration::from_secs(1);
/// A worker that is leaving does not wait longer than this for a controller.
const ABANDONED: Duration = Duration::from_secs(2);
/// A worker is idle when its duties and its tasks' progress have been the same for this long.
const IDLE_AFTER: Duration = Duration::from_secs(3);
/// Errors are cut to this length, so that a beat stays small.
const MAX_ERROR_BYTES: usize = 1024;
/// What all of a beat's errors share. A beat that is too large is not read, so the worker would be
/// taken for dead, and never learn that it is rid of the tasks that fail.
const ALL_ERRORS_BYTES: usize = MAX_REQUEST_BYTES / 8;

/// Keeps one worker known to the controller, and learns its duties. They stay as they were while
/// there is no controller.
pub struct WorkerSession {
    worker: Worker,
    duties: AssignedTasks,
    /// Those of the jobs in `duties`.
    fingerprints: BTreeMap<JobId, u64>,
    /// Their [`AssignedTasks::asked_at`], which is no news in itself.
    asked_at: Duration,
    version: u64,
    /// The last [`AssignedTasks::topology_version`].
    topology_version: u64,
    /// The earliest that it may ask for that topology.
    refresh_at: Duration,
    /// When to call on the next controller's node again.
    ready_at: Duration,
    has_news: bool,
    /// If it is leaving, when it will go unless the controller tells it to wait.
    leave_at: Option<Duration>,
    reports: BTreeMap<TaskId, TaskReport>,
    hangs: BTreeMap<TaskId, Hang>,
    /// See [`WorkerHeartbeat::missed_nodes`].
    missed_nodes: BTreeSet<NodeId>,
    /// Whether the next beat should go without waiting for the last one's answer.
    has_new_hang: bool,
    /// Whether a task has made progress, or duties have changed, since the last beat.
    has_progress: bool,
    /// When a beat last had such news.
    busy_at: Duration,
    pauses: PauseProbe,
    /// In a crowd, the node that the session last took for the control shard's leader.
    presumed_leader: Option<NodeId>,
    /// The node that last answered as the controller.
    controller: Option<NodeId>,
    /// The same even if it is slow, unless the connection has broken since.
    connected: Option<NodeId>,
    /// See [`AssignedTasks::reconnections`]. There is no count before the first answer.
    reconnections: Option<u32>,
    /// When a controller last answered.
    answered_at: Duration,
    /// How long it kept the last beat.
    pace: Duration,
    /// When the present search began, and the controller that had failed then.
    search: Option<(Duration, Option<NodeId>)>,
    search_at: Duration,
    wide_search_at: Duration,
    searches: usize,
    /// The unanswered beats: at most one for each node.
    beats: BTreeMap<CallId, Beat>,
    /// Inquiries that are put only for what the session learns from them.
    side_calls: BTreeSet<CallId>,
}

struct Beat {
    node: NodeId,
    sent_at: Duration,
    /// If so, it may wait for a controller to take office, and says nothing of the pace.
    is_searching: bool,
}

impl WorkerSession {
    /// An attendant for this worker, which has no duties yet.
    pub fn new(now: Duration, worker: Worker) -> Self {
        Self {
            worker,
            duties: AssignedTasks::default(),
            fingerprints: BTreeMap::new(),
            asked_at: now,
            version: 0,
            topology_version: 0,
            refresh_at: now,
            ready_at: now,
            has_news: false,
            leave_at: None,
            reports: BTreeMap::new(),
            hangs: BTreeMap::new(),
            missed_nodes: BTreeSet::new(),
            has_new_hang: false,
            has_progress: false,
            busy_at: now,
            pauses: PauseProbe::default(),
            presumed_leader: None,
            controller: None,
            connected: None,
            reconnections: None,
            answered_at: now,
            pace: SLOW_BEAT,
            search: None,
            search_at: now,
            wide_search_at: now,
            searches: 0,
            beats: BTreeMap::new(),
            side_calls: BTreeSet::new(),
        }
    }

    /// The moment from which [`WorkerSession::attend`] counts time. Whoever acts on its duties must
    /// count from the same.
    pub fn epoch() -> Instant {
        static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
        *EPOCH
    }

    /// Attends on a connection of its own, until `reports` closes, or until `stop` has come and
    /// the tasks are handed over. Run it on a thread that nothing blocks: a worker that is silent
    /// for a third of a second is replaced.
    pub async fn attend(
        contact: impl Into<Contact>,
        worker: Worker,
        duties: watch::Sender<AssignedTasks>,
        mut reports: mpsc::Receiver<(TaskId, TaskReport)>,
        mut hangs: watch::Receiver<BTreeMap<TaskId, Hang>>,
        stop: impl Future<Output = ()>,
    ) {
        let (contact, mut stop) = (contact.into(), pin!(stop.fuse()));
        let (mut transport, mut session) = loop {
            match Transport::connect(contact.clone()).await {
                Ok(connected) => break connected,
                Err(error) => tracing::warn!(%error, "waiting for the cluster"),
            }
            if timeout(WIDE_SEARCH_PAUSE, &mut stop).await.is_ok() {
                return;
            }
        };
        let start = Self::epoch();
        let mut attendant = Self::new(start.elapsed(), worker);
        while !reports.is_closed() && !attendant.may_go(start.elapsed()) {
            attendant.pauses.look_at_cpu(start.elapsed());
            let alarm = start + attendant.poll(start.elapsed(), &mut session);
            tokio::select! {
                biased;
                () = transport.exchange(&mut session) => {}
                // An answer may be waiting, if it is this process that was held up.
                () = sleep_until(alarm) => transport.exchange_now(&mut session).await,
                Ok(()) = hangs.changed() => attendant.set_hangs(hangs.borrow().clone()),
                () = &mut stop => attendant.leave(start.elapsed()),
            }
            while let Ok((task, report)) = reports.try_recv() {
                attendant.report(task, report);
            }
            while let Some(event) = session.poll_event() {
                attendant.handle_event(start.elapsed(), &event);
            }
            if let Some(news) = attendant.take_duties() {
                duties.send_replace(news);
            }
        }
    }

    /// Asks for the worker's tasks to be moved, so that it can stop.
    pub fn leave(&mut self, now: Duration) {
        self.leave_at = Some(now + ABANDONED);
    }

    /// Whether it is leaving, and there is nothing more to wait for.
    pub fn may_go(&self, now: Duration) -> bool {
        self.leave_at.is_some_and(|at| at <= now)
    }

    /// Says how a duty is going. It travels with the next beat.
    pub fn report(&mut self, task: TaskId, report: TaskReport) {
        if self.duties.tasks.contains_key(&task) {
            let progress = |it: &TaskReport| (it.phase, it.markers, it.records);
            self.has_progress |= self.reports.get(&task).map(progress) != Some(progress(&report));
            self.reports.insert(task, report);
        }
    }

    /// Says which tasks are on threads that have stopped turning.
    pub fn set_hangs(&mut self, hangs: BTreeMap<TaskId, Hang>) {
        self.has_new_hang |= self.hangs.is_empty() && !hangs.is_empty();
        self.hangs = hangs;
    }

    /// All of the worker's duties, if they have changed since the last call.
    pub fn take_duties(&mut self) -> Option<AssignedTasks> {
        std::mem::take(&mut self.has_news).then(|| AssignedTasks {
            asked_at: self.asked_at,
            reconnections: self.reconnections.unwrap_or(0),
            ..self.duties.clone()
        })
    }

    /// Takes an event of the session, and says whether it was meant for the attendant.
    pub fn handle_event(&mut self, now: Duration, event: &Event) -> bool {
        let Event::Told { call, reply } = event else { return false };
        let Some(Beat { node, sent_at, is_searching }) = self.beats.remove(call) else {
            let is_ours = self.side_calls.remove(call);
            if is_ours && reply.is_none() {
                self.wide_search_at = now;
            }
            return is_ours;
        };
        let reply = match reply {
            Some(log::Reply::Owner(Some(bytes))) => decode(bytes),
            _ => None,
        };
        if let Some(Reply::Noted | Reply::Duties { .. }) = reply {
            (self.answered_at, self.search) = (now, None);
            self.leave_at = self.leave_at.and(Some(now + ABANDONED));
            if self.connected.replace(node) != Some(node) {
                self.has_news |= self.reconnections.is_some();
                self.reconnections = Some(self.reconnections.map_or(0, |it| it.wrapping_add(1)));
            }
        } else if self.connected == Some(node) {
            self.connected = None;
        }
        match reply {
            Some(Reply::Dismissed) => self.leave_at = self.leave_at.and(Some(now)),
            Some(Reply::Noted) if is_searching => self.controller = Some(node),
            Some(Reply::Noted) => {
                self.controller = Some(node);
                self.pace = SLOWEST_BEAT.min(now - sent_at);
            }
            Some(Reply::Duties { version, duties }) => {
                self.controller = Some(node);
                self.accept(version, duties, sent_at);
            }
            _ if self.controller == Some(node) => {
                self.begin_search(now);
            }
            _ => {}
        }
        true
    }

    /// Sends what is due. Call it after every event, and by the time that it returns.
    pub fn poll(&mut self, now: Duration, session: &mut Session) -> Duration {
        let is_busy = !self.reports.is_empty() && now < self.busy_at + IDLE_AFTER;
        let probe_at = self.pauses.poll(now, is_busy);
        let ready_at = self.watch_successor(now, session);
        let alarm = self.controller.and_then(|node| self.keep_in_touch(now, node, session));
        let alarm = alarm.unwrap_or_else(|| self.search(now, session));
        self.leave_at.into_iter().chain(probe_at).chain(ready_at).fold(alarm, Duration::min)
    }

    /// Beats at the controller, and says when its answer is overdue, unless it is already.
    fn keep_in_touch(
        &mut self,
        now: Duration,
        node: NodeId,
        session: &mut Session,
    ) -> Option<Duration> {
        let stale_after = self.spare_beat(session) + STALE_MARGIN;
        if std::mem::take(&mut self.has_new_hang) || self.sent_at(node).is_none() {
            // If one of these is the controller later, it will be on a connection that works.
            let stale = self.beats.values().filter(|it| now >= it.sent_at + stale_after);
            stale.for_each(|it| session.hang_up(it.node));
            if session.topology().version < self.topology_version && now >= self.refresh_at {
                self.refresh_at = now + REFRESH_PAUSE;
                let informant =
                    session.topology().is_crowd().then(|| self.next_node(session)).flatten();
                let call = session.linger(informant.unwrap_or(node), NodeQuery::Topology);
                self.side_calls.insert(call);
            }
            self.review_missed_nodes(node, session);
            self.beat(now, node, session);
        }
        let pace = self.long_pace(session).unwrap_or(self.pace.min(SLOW_BEAT));
        let overdue_at = self.sent_at(node)? + pace + OVERDUE;
        if now >= overdue_at {
            // Most often it is only slow, and then the rest of the cluster is best left alone.
            self.begin_search(now);
            self.wide_search_at = now + stale_after;
        }
        self.controller.and(Some(overdue_at))
    }

    fn spare_beat(&self, session: &Session) -> Duration {
        spare_beat(session.topology().nodes.len(), self.duties.format)
    }

    /// How long any controller will keep its beat, if it is a spare among so many that this is over [`SLOW_BEAT`].
    fn long_pace(&self, session: &Session) -> Option<Duration> {
        let is_spare = self.duties.tasks.values().all(|duty| *duty == AssignedTask::Standby);
        let least = self.spare_beat(session);
        (is_spare && least > SLOW_BEAT).then(|| self.pace.max(least))
    }

    /// In a crowd, keeps a connection to the next controller's node, and begins a search when that announces
    /// its election. A spare would otherwise notice it seconds later. Says when to look again.
    fn watch_successor(&mut self, now: Duration, session: &mut Session) -> Option<Duration> {
        let controller = self.controller.filter(|_| session.topology().is_crowd())?;
        let leader = session.leader(ShardId::CONTROL);
        let was = std::mem::replace(&mut self.presumed_leader, leader);
        if was.is_some() && leader.is_some() && ![was, Some(controller)].contains(&leader) {
            self.begin_search(now);
            return None;
        }
        if now >= self.ready_at {
            self.ready_at = now + READY_PAUSE;
            let mut replicas = session.topology().shards.get(&ShardId::CONTROL)?.holders();
            let next = replicas.find(|&node| node != controller && !session.is_suspect(node));
            drop(replicas);
            next.into_iter().for_each(|next| session.ping(next));
        }
        Some(self.ready_at)
    }

    /// Watches the nodes that tasks have missed, so that it can still tell of them once the tasks
    /// have been taken away. Otherwise those would be given back, and stall again.
    fn review_missed_nodes(&mut self, controller: NodeId, session: &mut Session) {
        let reported = self.reports.values().flat_map(|report| &report.missed_nodes);
        let reported = BTreeSet::from_iter(reported.copied());
        for &node in reported.difference(&self.missed_nodes).filter(|&&it| it != controller) {
            self.side_calls.insert(session.inquire(node, NodeQuery::Status));
        }
        self.missed_nodes.retain(|&node| session.is_suspect(node));
        self.missed_nodes.extend(reported);
    }

    fn begin_search(&mut self, now: Duration) {
        (self.search, self.search_at) = (Some((now, self.controller.take())), now);
    }

    /// Each node in turn. Workers begin at different ones.
    fn next_node(&mut self, session: &Session) -> Option<NodeId> {
        let turn = (self.worker.incarnation as usize).wrapping_add(self.searches);
        self.searches += 1;
        let nodes = &session.topology().nodes;
        nodes.keys().nth(turn % nodes.len().max(1)).copied()
    }

    /// The replicas of the control shard to call on by now, and when there will be one more. They campaign in
    /// order of preference, so the first that is left is nearly always the next controller.
    fn candidates(&mut self, now: Duration, session: &Session) -> (Vec<NodeId>, Option<Duration>) {
        let topology = session.topology();
        let control = topology.shards.get(&ShardId::CONTROL);
        let mut replicas = Vec::from_iter(control.into_iter().flat_map(|it| it.holders()));
        if !topology.is_crowd() {
            return (replicas, None);
        }
        let (began, failed) = *self.search.get_or_insert((now, None));
        let step = WIDENING_PER_NODE * topology.nodes.len() as u32;
        let began = began + self.long_pace(session).unwrap_or_default();
        let called = 1 + now.saturating_sub(began).div_duration_f64(step) as usize;
        replicas.retain(|&node| Some(node) != failed);
        replicas.sort_by_key(|&node| session.is_suspect(node));
        let widens_at = (called < replicas.len()).then_some(began + step * called as u32);
        replicas.truncate(called);
        replicas.extend(failed);
        (replicas, widens_at)
    }

    /// Leaves a beat with each replica of the control shard, for whichever becomes the controller.
    /// Now and then it calls on one node more, which may know that the shard has moved, and can
    /// speak for this worker in `status` if all the replicas are down. Says when to look again.
    fn search(&mut self, now: Duration, session: &mut Session) -> Duration {
        if now < self.search_at {
            return self.search_at;
        }
        if now >= self.answered_at + LOST.max(LOST_PER_NODE * session.topology().nodes.len() as u32)
        {
            session.request_search();
        }
        let (candidates, widens_at) = self.candidates(now, session);
        let mut nodes = BTreeSet::from_iter(candidates);
        if widens_at.is_none() && now >= self.wide_search_at {
            self.wide_search_at = now + WIDE_SEARCH_PAUSE;
            if let Some(node) = self.next_node(session).filter(|&it| self.sent_at(it).is_none()) {
                self.side_calls.insert(session.linger(node, NodeQuery::Topology));
                nodes.insert(node);
            }
        }
        nodes.retain(|&node| self.sent_at(node).is_none());
        if nodes.is_empty() {
            return widens_at.unwrap_or(self.wide_search_at);
        }
        nodes.into_iter().for_each(|node| self.beat(now, node, session));
        self.search_at = now + SEARCH_PAUSE;
        self.search_at
    }

    /// When the beat that the node has yet to answer was sent.
    fn sent_at(&self, node: NodeId) -> Option<Duration> {
        self.beats.values().find(|it| it.node == node).map(|it| it.sent_at)
    }

    fn beat(&mut self, now: Duration, node: NodeId, session: &mut Session) {
        let is_searching = self.controller.is_none();
        let is_restoring = self.reports.values().any(|it| it.phase == Phase::Restoring);
        let is_behind = self.reports.values().any(|it| it.lag > 0);
        if std::mem::take(&mut self.has_progress) || is_restoring || is_behind {
            self.busy_at = now;
        }
        let beat = WorkerHeartbeat {
            worker: self.worker.clone(),
            searching: is_searching,
            version: self.version,
            leaving: self.leave_at.is_some(),
            idle: now >= self.busy_at + IDLE_AFTER,
            jobs: self.fingerprints.iter().map(|(&id, &fingerprint)| (id, fingerprint)).collect(),
            reports: self.abridged_reports(node),
            missed_nodes: self.missed_nodes.clone(),
            paused_ms: self.pauses.paused_ms().filter(|_| self.duties.format >= 22),
        };
        let question = NodeQuery::Owner(encode(&Request::Worker(beat)));
        let call = session.linger(node, question);
        self.beats.insert(call, Beat { node, sent_at: now, is_searching });
    }

    fn abridged_reports(&self, node: NodeId) -> Vec<(TaskId, TaskReport)> {
        let mut reports = self.reports.clone();
        // A controller deletes old state once tasks have settled. One that was restored while this worker was
        // frozen must not hear that before the tasks have checked it against the log.
        let current = self.reconnections.filter(|_| self.connected == Some(node));
        let unconfirmed = reports.values_mut().filter(|it| Some(it.reconnections) != current);
        for handover in unconfirmed.filter_map(|it| it.handover.as_mut()) {
            handover.step = handover.step.min(HandoverStep::Draining);
        }
        for (&task, &hang) in &self.hangs {
            if self.duties.tasks.get(&task) == Some(&hang.duty) {
                reports.entry(task).or_default().hang = Some(hang);
            }
        }
        let mut reports = Vec::from_iter(reports);
        crate::input_report::abridge(
            reports
                .iter_mut()
                .flat_map(|(task, report)| report.inputs.iter_mut().map(|input| (task.job, input))),
        );
        let errors = Vec::from_iter(reports.iter_mut().filter_map(|(_, it)| it.error.as_mut()));
        let share = MAX_ERROR_BYTES.min(ALL_ERRORS_BYTES / errors.len().max(1));
        errors.into_iter().for_each(|error| error.truncate(error.floor_char_boundary(share)));
        reports
    }

    /// Duties from a replaced controller may be old, or may leave out a plan that has been dropped
    /// since the beat was sent. Either are ignored: the next beat fetches them properly. Those of
    /// the same version are taken, since a restored catalog may have come to it by another way.
    fn accept(&mut self, version: u64, mut duties: AssignedTasks, asked_at: Duration) {
        for task in duties.tasks.keys() {
            match self.duties.jobs.get(&task.job) {
                _ if duties.jobs.contains_key(&task.job) => {}
                Some(job) => drop(duties.jobs.insert(task.job, job.clone())),
                None => return,
            }
        }
        if version >= self.version {
            self.topology_version = std::mem::take(&mut duties.topology_version);
            // A rollout stays halted only while every beat tells of the failure.
            self.reports.retain(|task, report| match duties.tasks.get(task) {
                Some(AssignedTask::Run { .. }) if report.doubted_claim.is_some() => true,
                duty => duty == self.duties.tasks.get(task),
            });
            self.has_news |= duties != self.duties;
            self.has_progress |= self.has_news;
            self.fingerprints.retain(|id, _| duties.jobs.get(id) == self.duties.jobs.get(id));
            for (&id, job) in &duties.jobs {
                self.fingerprints.entry(id).or_insert_with(|| job.fingerprint());
            }
            (self.version, self.duties, self.asked_at) = (version, duties, asked_at);
        }
    }
}
