//! A worker's side of the controller: it beats, reports, and learns its duties. No I/O.
//!
//! The controller keeps each beat until it has news or wants the next, so the controller sets the
//! pace, news arrives at once, and a dead worker's closed connection is noticed. While there is no
//! controller, duties stay as they were.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use tagline_log::protocol::{self as log, Inquiry};
use tagline_log::{CallId, Contact, Event, NodeId, Session, ShardId, Transport};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};

use crate::protocol::{MAX_REQUEST_BYTES, decode, encode};
use crate::{Duties, Reply, Request, TaskId, TaskReport, Worker, WorkerBeat};

/// The pause before a node that gave no useful answer is called on again.
const SEARCH_PAUSE: Duration = Duration::from_millis(50);
/// How often a search goes beyond the control shard's replicas.
const WIDE_SEARCH_PAUSE: Duration = Duration::from_millis(500);
/// A worker that is leaving does not wait longer than this for a controller.
const ABANDONED: Duration = Duration::from_secs(2);
/// Errors are cut to this length, so that a beat stays small.
const MAX_ERROR_BYTES: usize = 1024;
/// What all of a beat's errors share. A beat that is too large is not read, so the worker would be
/// taken for dead, and never learn that it is rid of the tasks that fail.
const ALL_ERRORS_BYTES: usize = MAX_REQUEST_BYTES / 8;

/// Keeps one worker known to the controller, and learns its duties. They stay as they were while
/// there is no controller.
pub struct Attendant {
    worker: Worker,
    duties: Duties,
    version: u64,
    has_news: bool,
    /// If it is leaving, when it will go unless the controller tells it to wait.
    leave_at: Option<Duration>,
    reports: BTreeMap<TaskId, TaskReport>,
    /// The node that last answered as the controller.
    controller: Option<NodeId>,
    search_at: Duration,
    wide_search_at: Duration,
    searches: usize,
    /// The unanswered beats: at most one for each node.
    beats: BTreeMap<CallId, NodeId>,
    topology_call: Option<CallId>,
}

impl Attendant {
    /// An attendant for this worker, which has no duties yet.
    pub fn new(now: Duration, worker: Worker) -> Self {
        Self {
            worker,
            duties: Duties::default(),
            version: 0,
            has_news: false,
            leave_at: None,
            reports: BTreeMap::new(),
            controller: None,
            search_at: now,
            wide_search_at: now,
            searches: 0,
            beats: BTreeMap::new(),
            topology_call: None,
        }
    }

    /// Attends on a connection of its own, until `reports` closes, or until `stop` has come and
    /// the tasks are handed over. Run it on a thread that nothing blocks: a worker that is silent
    /// for a third of a second is replaced.
    pub async fn attend(
        contact: impl Into<Contact>,
        worker: Worker,
        duties: watch::Sender<Duties>,
        mut reports: mpsc::Receiver<(TaskId, TaskReport)>,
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
        let start = Instant::now();
        let mut attendant = Self::new(Duration::ZERO, worker);
        while !reports.is_closed() && !attendant.may_go(start.elapsed()) {
            if stop.as_mut().now_or_never().is_some() {
                attendant.leave(start.elapsed());
            }
            attendant.poll(start.elapsed(), &mut session);
            transport.exchange(&mut session).await;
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
            self.reports.insert(task, report);
        }
    }

    /// All of the worker's duties, if they have changed since the last call.
    pub fn take_duties(&mut self) -> Option<Duties> {
        std::mem::take(&mut self.has_news).then(|| self.duties.clone())
    }

    /// Takes an event of the session, and says whether it was meant for the attendant.
    pub fn handle_event(&mut self, now: Duration, event: &Event) -> bool {
        let Event::Told { call, reply } = event else { return false };
        let Some(node) = self.beats.remove(call) else {
            let is_ours = self.topology_call.take_if(|it| it == call).is_some();
            if is_ours && reply.is_none() {
                self.wide_search_at = now;
            }
            return is_ours;
        };
        let reply = match reply {
            Some(log::Reply::Owner(Some(bytes))) => decode(bytes),
            _ => None,
        };
        if let (Some(at), Some(Reply::Noted | Reply::Duties { .. })) = (&mut self.leave_at, &reply)
        {
            *at = now + ABANDONED;
        }
        match reply {
            Some(Reply::Dismissed) => self.leave_at = self.leave_at.and(Some(now)),
            Some(Reply::Noted) => self.controller = Some(node),
            Some(Reply::Duties { version, duties }) => {
                self.controller = Some(node);
                self.accept(version, duties);
            }
            _ if self.controller == Some(node) => {
                (self.controller, self.search_at) = (None, now);
            }
            _ => {}
        }
        true
    }

    /// Sends what is due. Call it after every event and tick.
    pub fn poll(&mut self, now: Duration, session: &mut Session) {
        match self.controller {
            Some(node) => self.beat(node, session),
            None if now >= self.search_at => self.search(now, session),
            None => {}
        }
    }

    /// Leaves a beat with each replica of the control shard, for whichever becomes the controller.
    /// Now and then it calls on one node more, which may know that the shard has moved, and can
    /// speak for this worker in `status` if all the replicas are down.
    fn search(&mut self, now: Duration, session: &mut Session) {
        self.search_at = now + SEARCH_PAUSE;
        let topology = session.topology();
        let control = topology.shards.get(&ShardId::CONTROL);
        let mut nodes: Vec<_> = control.into_iter().flat_map(|it| it.holders()).collect();
        let turn = (self.worker.incarnation as usize).wrapping_add(self.searches);
        let other = topology.nodes.keys().nth(turn % topology.nodes.len().max(1)).copied();
        if let Some(node) = other.filter(|_| now >= self.wide_search_at) {
            self.wide_search_at = now + WIDE_SEARCH_PAUSE;
            self.searches += 1;
            self.topology_call.get_or_insert_with(|| session.inquire(node, Inquiry::Topology));
            nodes.push(node);
        }
        nodes.into_iter().for_each(|node| self.beat(node, session));
    }

    fn beat(&mut self, node: NodeId, session: &mut Session) {
        if self.beats.values().any(|&it| it == node) {
            return;
        }
        let beat = WorkerBeat {
            worker: self.worker.clone(),
            searching: self.controller.is_none(),
            version: self.version,
            leaving: self.leave_at.is_some(),
            jobs: self.duties.jobs.values().map(|job| (job.id, job.revision)).collect(),
            reports: self.abridged_reports(),
        };
        self.beats.insert(session.ask(node, encode(&Request::Worker(beat))), node);
    }

    fn abridged_reports(&self) -> Vec<(TaskId, TaskReport)> {
        let mut reports = Vec::from_iter(self.reports.clone());
        let errors = Vec::from_iter(reports.iter_mut().filter_map(|(_, it)| it.error.as_mut()));
        let share = MAX_ERROR_BYTES.min(ALL_ERRORS_BYTES / errors.len().max(1));
        errors.into_iter().for_each(|error| error.truncate(error.floor_char_boundary(share)));
        reports
    }

    /// Duties from a replaced controller may be old, or may leave out a plan that has been dropped
    /// since the beat was sent. Either are ignored: the next beat fetches them properly.
    fn accept(&mut self, version: u64, mut duties: Duties) {
        for task in duties.tasks.keys() {
            match self.duties.jobs.get(&task.job) {
                _ if duties.jobs.contains_key(&task.job) => {}
                Some(job) => drop(duties.jobs.insert(task.job, job.clone())),
                None => return,
            }
        }
        if version > self.version {
            self.reports.retain(|task, _| duties.tasks.get(task) == self.duties.tasks.get(task));
            self.has_news |= duties != self.duties;
            (self.version, self.duties) = (version, duties);
        }
    }
}
