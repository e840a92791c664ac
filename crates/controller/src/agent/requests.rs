//! Where a node's questions are answered: by the controller if the node is that, and otherwise
//! with what the node knows for itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse};
use tagline_log::{Client, Failure, NodeId, ShardId, Traffic};
use tagline_metadata::protocol::{
    JobLatency, MAX_REQUEST_BYTES, NodeHeartbeat, RecentWorkers, Reply, Request, WorkerHeartbeat,
    decode, encode, spare_beat,
};
use tagline_metadata::{Catalog, SchemaRequest, SurveyRequest, Viewer};
use tagline_node::ConnectionId;
use tagline_server::{Presence, Question};
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use super::catalog_follower::{Gap, Progress};
use super::catalog_log::CatalogLog;
use super::follow_ups::FollowUp;
use super::read_back::ReadBack;
use super::{Leading, offer, redial};
use crate::retention::Sizes;
use crate::{Asker, TICK};

/// A beat shows that its worker is up until the next is this late at the least.
const SIGHTING_MARGIN: Duration = Duration::from_millis(500);
/// How long a node that has begun to beat may take to answer at its own address.
const CALL_BACK: Duration = Duration::from_secs(5);
const MAX_SIGHTINGS: usize = 20_000;
const MAX_UNREAD_LATENCIES: usize = 256;

/// The catalogs that a node has: see [`saved_catalog`](super::saved_catalog).
pub(super) struct Catalogs {
    pub live: watch::Sender<Catalog>,
    pub saved: watch::Receiver<Catalog>,
    /// What the file held when the node started.
    pub at_start: Catalog,
    pub routing: watch::Receiver<Catalog>,
}

impl Catalogs {
    /// The routing catalog follows the live one only after a moment, so that is preferred.
    fn for_clients(&self) -> Catalog {
        let live = self.live.borrow().clone();
        if live.version > 0 { live } else { self.routing.borrow().clone() }
    }

    /// See [`Request::CatalogBeyond`].
    fn beyond(&self, version: u64, branch: u64) -> Option<Catalog> {
        let live = self.live.borrow();
        let later = [&*live, &self.at_start].into_iter().filter(|it| it.version > version);
        later.filter(|it| !it.has_branch(branch)).max_by_key(|it| it.version).cloned()
    }
}

/// The other parts of a node, to which its agent passes questions on.
pub struct Helpers {
    /// The Kafka broker.
    pub surveys: mpsc::Sender<SurveyRequest>,
    /// The schema registry.
    pub schemas: mpsc::Sender<SchemaRequest>,
}

pub(super) struct RequestHandler {
    client: Client,
    id: NodeId,
    cluster: String,
    catalogs: Catalogs,
    epoch: Instant,
    /// Drawn at random.
    process_id: u64,
    /// Whether any controller has heard this process. If so, a takeover follows no cold start.
    was_heard: Arc<AtomicBool>,
    catalog_log: Option<CatalogLog>,
    /// Questions that are parked, or that the controller has yet to answer.
    open: BTreeMap<Asker, oneshot::Sender<Bytes>>,
    /// What must follow some of their edits, before those are confirmed.
    follow_ups: BTreeMap<Asker, FollowUp>,
    /// Beats that wait for this node to become the controller, oldest first.
    parked: VecDeque<(Instant, Asker, WorkerHeartbeat)>,
    /// The controller's last question on each connection, whether or not it has been answered.
    lines: BTreeMap<ConnectionId, (Asker, Presence)>,
    /// The connections of nodes that have answered at their listed addresses since they first beat.
    reached: BTreeMap<ConnectionId, Presence>,
    /// Each gives a connection's first beat back if its node answers.
    call_backs: JoinSet<Option<Question>>,
    askers: u64,
    /// Each worker's last beat, by its name.
    sightings: BTreeMap<String, (Instant, Asker, WorkerHeartbeat)>,
    sizes: Sizes,
    helpers: Helpers,
    pub job_latencies: broadcast::Sender<JobLatency>,
}

impl RequestHandler {
    pub fn new(
        client: Client,
        id: NodeId,
        cluster: &str,
        catalogs: Catalogs,
        was_heard: Arc<AtomicBool>,
        helpers: Helpers,
    ) -> Self {
        Self {
            client,
            id,
            cluster: cluster.into(),
            catalogs,
            epoch: Instant::now(),
            process_id: rand::random(),
            was_heard,
            catalog_log: None,
            open: BTreeMap::new(),
            follow_ups: BTreeMap::new(),
            parked: VecDeque::new(),
            lines: BTreeMap::new(),
            reached: BTreeMap::new(),
            call_backs: JoinSet::new(),
            askers: 0,
            sightings: BTreeMap::new(),
            sizes: Sizes::default(),
            helpers,
            job_latencies: broadcast::Sender::new(MAX_UNREAD_LATENCIES),
        }
    }

    /// Runs until the log stops. `gap` says whether this node's read of the catalog has met an
    /// entry that it cannot decode, and no snapshot since.
    pub async fn serve(
        mut self,
        mut questions: mpsc::Receiver<Question>,
        mut leading: Leading,
        mut gap: watch::Receiver<Gap>,
        progress: watch::Receiver<Progress>,
    ) {
        let mut read_back = ReadBack::new(progress);
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut term = None;
        let mut takeover = Fuse::terminated();
        leading.mark_changed();
        loop {
            tokio::select! {
                question = questions.recv() => match question {
                    Some(question) => self.handle(question),
                    None => return,
                },
                Ok(()) = leading.changed() => {
                    let now = leading.borrow_and_update().get(&ShardId::CONTROL).copied();
                    if std::mem::replace(&mut term, now) != now {
                        takeover = self.start_over(term);
                    }
                }
                Ok(()) = gap.changed(), if self.catalog_log.is_some() => {
                    if let (Some(_), Some(catalog_log)) = (*gap.borrow_and_update(), &mut self.catalog_log) {
                        catalog_log.controller.handle_undecodable();
                    }
                }
                Some(called) = self.call_backs.join_next() => {
                    if let Some(beat) = called.expect("a call does not panic") {
                        self.reached.insert(beat.connection, beat.presence.clone());
                        self.handle(beat);
                    }
                }
                () = read_back.changed() => {}
                catalog_log = &mut takeover => self.take_office(catalog_log),
                saved = save(&mut self.catalog_log) => if let Err(failure) = saved {
                    tracing::warn!(%failure, "the catalog could not be written");
                    takeover = self.start_over(term);
                },
                _ = ticks.tick(), if self.catalog_log.is_some() || !self.parked.is_empty() => {
                    // A beat that has arrived must not be judged late.
                    for _ in 0..questions.len() {
                        questions.try_recv().into_iter().for_each(|it| self.handle(it));
                    }
                    self.tick();
                }
            }
            self.flush(&mut read_back).await;
        }
    }

    /// Stops being the controller, and sets about becoming it again if this node leads in `term`.
    fn start_over(&mut self, term: Option<u64>) -> Fuse<BoxFuture<'static, CatalogLog>> {
        if self.catalog_log.take().is_some() {
            for (_, reply) in std::mem::take(&mut self.open) {
                drop(reply.send(encode(&Reply::NotController)));
            }
        }
        term.map_or(Fuse::terminated(), |term| {
            let first_branch = (!self.was_heard.load(Ordering::Relaxed)).then_some(self.process_id);
            let (client, cluster) = (self.client.clone(), self.cluster.clone());
            CatalogLog::take(client, self.id, cluster, term, self.epoch, first_branch)
                .boxed()
                .fuse()
        })
    }

    fn take_office(&mut self, mut catalog_log: CatalogLog) {
        catalog_log.controller.branch(self.process_id);
        self.notice_hangups();
        for (_, asker, beat) in self.parked.drain(..).filter(|it| self.open.contains_key(&it.1)) {
            catalog_log.controller.handle_worker(self.epoch.elapsed(), asker, &beat);
        }
        self.catalog_log = Some(catalog_log);
    }

    fn handle(&mut self, Question { connection, presence, body, reply }: Question) {
        let request = if body.len() > MAX_REQUEST_BYTES { None } else { decode(&body) };
        if let Some(Request::JobLatency(report)) = request {
            _ = self.job_latencies.send(report);
            return drop(reply.send(encode(&Reply::Noted)));
        }
        self.askers += 1;
        let asker = Asker(self.askers);
        if self.catalog_log.is_some() {
            self.lines.insert(connection, (asker, presence.clone()));
        }
        if let Some(Request::Topology(topology)) = request {
            tokio::spawn(redial::answer(self.client.clone(), topology));
            return drop(reply.send(encode(&Reply::Noted)));
        } else if let Some(Request::Survey(shards)) = request {
            return drop(self.helpers.surveys.try_send(SurveyRequest { shards, reply }));
        } else if let Some(Request::Schema(query)) = request {
            return drop(self.helpers.schemas.try_send(SchemaRequest { query, reply }));
        }
        if let Some(Request::Node(beat)) = &request
            && let Some(catalog_log) = &self.catalog_log
            && !self.reached.contains_key(&connection)
            && !is_listed_process(catalog_log.controller.catalog(), beat)
        {
            return self.call_back(beat.id, Question { connection, presence, body, reply });
        }
        if self.catalog_log.is_some()
            && let Some(follow_up) = request.as_ref().and_then(FollowUp::of)
        {
            self.follow_ups.retain(|it, _| self.open.contains_key(it));
            self.follow_ups.insert(asker, follow_up);
        }
        match self.answer(asker, request) {
            Some(answer) => drop(reply.send(encode(&answer))),
            None => drop(self.open.insert(asker, reply)),
        }
    }

    /// Holds a beat until its node has answered. A copy that runs elsewhere while the node is down
    /// would otherwise keep the node's replicas from being replaced.
    fn call_back(&mut self, node: NodeId, beat: Question) {
        let client = self.client.with_patience(CALL_BACK);
        self.call_backs.spawn(async move { client.status(node).await.is_ok().then_some(beat) });
    }

    /// The answer, unless the controller will give it later.
    fn answer(&mut self, asker: Asker, request: Option<Request>) -> Option<Reply> {
        let now = self.epoch.elapsed();
        let controller = self.catalog_log.as_mut().map(|catalog_log| &mut catalog_log.controller);
        let is_controller = controller.is_some();
        let show = |it| Reply::Catalog { catalog: Box::new(it), controller: is_controller };
        match (request, controller) {
            (
                None
                | Some(
                    Request::Topology(_)
                    | Request::Survey(_)
                    | Request::Schema(_)
                    | Request::Lookup(_)
                    | Request::JobLatency(_),
                ),
                _,
            ) => {
                return Some(Reply::Unreadable);
            }
            (Some(Request::CatalogAfter(known)), _) => {
                let live = self.catalogs.live.borrow().clone();
                return Some(if live.version > known { show(live) } else { Reply::Noted });
            }
            (Some(Request::SavedCatalog { known }), _) => {
                let saved = self.catalogs.saved.borrow().clone();
                return Some(if saved.version != known { show(saved) } else { Reply::Noted });
            }
            (Some(Request::CatalogBeyond { version, branch }), _) => {
                return Some(self.catalogs.beyond(version, branch).map_or(Reply::Noted, show));
            }
            (Some(Request::Sizes(report)), _) => {
                return Some(Reply::Budgets(self.sizes.handle_report(now, report)));
            }
            (Some(Request::Catalog), _) => return Some(show(self.catalogs.for_clients())),
            (Some(Request::CatalogFor(user)), _) => {
                return Some(show(self.catalogs.live.borrow().seen_by(&user)));
            }
            (Some(Request::Sightings), _) => return Some(Reply::Sightings(self.sightings())),
            (Some(Request::SightingsFor(user)), _) => {
                let mut seen = self.sightings();
                Viewer::User(user).restrict_reports(&self.catalogs.live.borrow(), &mut seen);
                return Some(Reply::Sightings(seen));
            }
            (Some(Request::Worker(beat)), None)
                if beat.searching && self.parked.len() < MAX_SIGHTINGS =>
            {
                self.parked.push_back((Instant::now(), asker, beat.clone()));
                self.sight(asker, beat);
                return None;
            }
            (Some(Request::Worker(beat)), controller) => {
                controller.into_iter().for_each(|it| it.handle_worker(now, asker, &beat));
                self.sight(asker, beat);
            }
            (Some(Request::Node(beat)), Some(it)) => it.handle_node(now, asker, &beat),
            (Some(Request::Edit { token, edit }), Some(it)) => {
                it.handle_edit(now, asker, token, &edit)
            }
            (Some(Request::EditBy { author, token, edit }), Some(it)) => {
                it.handle_edit_by(now, asker, &author, token, &edit)
            }
            (Some(_), None) => {}
        }
        (!is_controller).then_some(Reply::NotController)
    }

    fn sight(&mut self, asker: Asker, beat: WorkerHeartbeat) {
        if self.sightings.len() >= MAX_SIGHTINGS {
            self.sightings.clear();
        }
        self.sightings.insert(beat.worker.name.clone(), (Instant::now(), asker, beat));
    }

    fn sightings(&mut self) -> RecentWorkers {
        self.notice_hangups();
        let counts_for = self.longest_beat() + SIGHTING_MARGIN;
        self.sightings.retain(|_, (at, ..)| at.elapsed() < counts_for);
        let aged = |(at, _, beat): &(Instant, _, WorkerHeartbeat)| {
            (beat.clone(), at.elapsed().as_millis() as u64)
        };
        RecentWorkers {
            pid: std::process::id(),
            controller: self.catalog_log.is_some(),
            is_placing: self.catalog_log.as_ref().is_some_and(|it| it.controller.is_placing()),
            catalog_version: self.catalogs.live.borrow().version,
            workers: self.sightings.values().map(aged).collect(),
            relays_to: Traffic::relayed().into_keys().collect(),
        }
    }

    /// The longest that a node keeps a beat. One that is not the controller keeps each for so long, in case it becomes that.
    fn longest_beat(&self) -> Duration {
        let catalog = self.catalogs.live.borrow();
        spare_beat(catalog.nodes.len(), catalog.format())
    }

    fn tick(&mut self) {
        self.notice_hangups();
        if let Some(catalog_log) = &mut self.catalog_log {
            catalog_log.controller.handle_tick(self.epoch.elapsed());
        }
        let parking = self.longest_beat();
        while let Some((_, asker, _)) = self.parked.pop_front_if(|it| it.0.elapsed() > parking) {
            self.reply(asker, &Reply::NotController);
        }
    }

    fn notice_hangups(&mut self) {
        self.reached.retain(|_, presence| !presence.is_over());
        let lines = self.lines.extract_if(.., |_, it| it.1.is_over()).map(|(_, (asker, _))| asker);
        let open = self.open.extract_if(.., |_, it| it.is_closed()).map(|(asker, _)| asker);
        let closed: BTreeSet<_> = lines.chain(open).collect();
        if let Some(catalog_log) = &mut self.catalog_log {
            closed
                .iter()
                .for_each(|&it| catalog_log.controller.handle_hangup(self.epoch.elapsed(), it));
        }
        if !closed.is_empty() {
            self.sightings.retain(|_, (_, asker, _)| !closed.contains(asker));
        }
    }

    async fn flush(&mut self, read_back: &mut ReadBack) {
        let Some(catalog_log) = &mut self.catalog_log else { return };
        catalog_log.flush().await;
        // First, so that whoever is told of an edit finds it in this node's catalog.
        offer(&self.catalogs.live, catalog_log.controller.catalog());
        for (asker, answer) in
            read_back.pass(std::iter::from_fn(|| catalog_log.controller.poll_reply()))
        {
            self.reply(asker, &answer);
        }
    }

    fn reply(&mut self, asker: Asker, answer: &Reply) {
        let Some(reply) = self.open.remove(&asker) else { return };
        let Some(follow_up) = self.follow_ups.remove(&asker) else {
            return drop(reply.send(encode(answer)));
        };
        let catalog = self.catalogs.live.borrow().clone();
        let confirmed = follow_up.run(self.client.clone(), self.id, catalog, answer.clone());
        tokio::spawn(async move { drop(reply.send(encode(&confirmed.await))) });
    }
}

/// If so, some controller has called it back already, and a new one need not dial every node.
fn is_listed_process(catalog: &Catalog, beat: &NodeHeartbeat) -> bool {
    let listed = catalog.nodes.get(&beat.id).and_then(|node| node.process);
    listed.is_some() && listed == beat.node.process
}

async fn save(catalog_log: &mut Option<CatalogLog>) -> Result<(), Failure> {
    match catalog_log {
        Some(catalog_log) => catalog_log.save().await,
        None => std::future::pending().await,
    }
}
