//! What every log node runs beside the log.
//!
//! The agent follows the catalog and gives the log its topology, tells the controller that the node
//! is alive, applies retention to the shards that the node leads, and is the controller while the
//! node leads the control shard. With that shard down, it goes on with the catalog that it has.

mod catalog_follower;
mod catalog_log;
mod commit_points;
mod follow_ups;
mod mover;
mod new_shards;
mod read_back;
mod recovered_catalog;
mod redial;
mod requests;
mod retention;
mod revocations;
mod rollback_check;
mod saved_catalog;
mod ticks;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub use self::requests::Helpers;
use tagline_log::{Client, ClusterIdentity, NodeId, Role, ShardId, Stamp};
use tagline_metadata::protocol::{JobLatency, NodeHeartbeat, Reply, Request};
use tagline_metadata::{Admin, Catalog, Node, SavedFile, SoughtStarts};
use tagline_server::Server;
use tokio::sync::{broadcast, watch};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep, timeout};

const BEAT: Duration = NodeHeartbeat::LEAST_INTERVAL;
/// The pause before something that needs the control shard is tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A crowd's calls on the control shard are spread over this long for each node.
const SPREAD_PER_NODE: Duration = Duration::from_millis(6);

/// The shards that this node leads, with their terms.
type Leading = watch::Receiver<BTreeMap<ShardId, u64>>;

/// A running agent. Dropping it stops it, and its node.
pub struct Agent {
    catalog: watch::Receiver<Catalog>,
    routing: watch::Receiver<Catalog>,
    progress: watch::Receiver<catalog_follower::Progress>,
    job_latencies: broadcast::Sender<JobLatency>,
    sought_starts: SoughtStarts,
    tasks: JoinSet<()>,
}

impl Agent {
    /// Takes charge of a node of `cluster`, whose folder is `dir`. The current runtime should be one
    /// that nothing keeps busy: a slow controller is slow to replace workers.
    ///
    /// # Panics
    /// If the server's questions have been taken.
    pub fn start(
        mut server: Server,
        cluster: &ClusterIdentity,
        dir: PathBuf,
        node: Node,
        helpers: Helpers,
    ) -> Self {
        let questions = server.take_questions().expect("the agent answers the node's questions");
        let (publisher, catalog) = watch::channel(Catalog::default());
        let (client, leading) = (server.client(), server.leading());
        let file = SavedFile::<Catalog>::new(&dir, saved_catalog::FILE_NAME, cluster.id);
        let at_start = file.load().unwrap_or_default();
        let (saver, saved) = watch::channel(at_start.clone());
        let (router, routing) = watch::channel(Catalog::default());
        let catalogs = requests::Catalogs {
            live: publisher.clone(),
            saved,
            at_start,
            routing: routing.clone(),
        };
        let was_heard = Arc::new(AtomicBool::new(false));
        let desk = requests::RequestHandler::new(
            client.clone(),
            server.id(),
            &cluster.name,
            catalogs,
            was_heard.clone(),
            helpers,
        );
        let (mut tasks, job_latencies) = (JoinSet::new(), desk.job_latencies.clone());
        let offered = saver.clone();
        tasks
            .spawn(file.keep_up(catalog.clone(), move |it| drop(offered.send_replace(it.clone()))));
        tasks.spawn(saved_catalog::route(
            client.clone(),
            server.id(),
            catalog.clone(),
            saver,
            router,
        ));
        let (gap_reporter, gap) = watch::channel(None);
        let (reporter, progress) = watch::channel(Default::default());
        tasks.spawn(desk.serve(questions, leading.clone(), gap.clone(), progress.clone()));
        let (in_touch, is_in_touch) = watch::channel(true);
        tasks.spawn(redial::stand_in(is_in_touch.clone(), server.lacks_controller()));
        tasks.spawn(catalog_follower::follow_log(
            client.clone(),
            server.id(),
            publisher.clone(),
            reporter,
            gap_reporter,
        ));
        tasks.spawn(new_shards::tell_log(client.clone(), server.id(), progress.clone()));
        tasks.spawn(catalog_follower::follow_peers(
            client.clone(),
            server.id(),
            is_in_touch,
            gap,
            publisher,
        ));
        let admin = Admin::new(client.clone());
        tasks.spawn(beat(
            admin,
            server.id(),
            node,
            catalog.clone(),
            leading.clone(),
            in_touch,
            was_heard,
        ));
        tasks.spawn(commit_points::tell_log(
            client.clone(),
            server.id(),
            routing.clone(),
            leading.clone(),
        ));
        tasks.spawn(ticks::keep_time(client.clone(), catalog.clone(), leading.clone()));
        let sought_starts = SoughtStarts::default();
        tasks.spawn(retention::enforce(
            client.clone(),
            server.id(),
            catalog.clone(),
            leading,
            sought_starts.clone(),
        ));
        tasks.spawn(shape_log(server, client, catalog.clone()));
        Self { catalog, routing, progress, job_latencies, sought_starts, tasks }
    }

    /// Where consumers keep this node's retention from the records that they are about to read.
    pub fn sought_starts(&self) -> SoughtStarts {
        self.sought_starts.clone()
    }

    /// Where workers' reports of late jobs are passed on.
    pub fn job_latencies(&self) -> broadcast::Sender<JobLatency> {
        self.job_latencies.clone()
    }

    /// The newest catalog that this node has from the log, itself or through a peer. Its version is
    /// zero until it has one.
    pub fn catalog(&self) -> watch::Receiver<Catalog> {
        self.catalog.clone()
    }

    /// The same or, while the control shard has not answered since the nodes started, a copy from
    /// their disks. That may be old, so it is for finding streams, and never for judging logins.
    pub fn routing_catalog(&self) -> watch::Receiver<Catalog> {
        self.routing.clone()
    }

    /// The stamp of the last entry that this node has read from the catalog's log, and the catalog
    /// after it. Whoever knows where that log ends can tell whether this is current.
    pub fn logged_catalog(&self) -> watch::Receiver<(Stamp, Catalog)> {
        self.progress.clone()
    }

    /// Waits until a part of the agent has crashed, after which the node should too.
    pub async fn failed(&mut self) -> JoinError {
        loop {
            if let Err(crash) = self.tasks.join_next().await.expect("some parts never end") {
                return crash;
            }
        }
    }
}

/// Publishes `catalog` if it is news.
fn offer(publisher: &watch::Sender<Catalog>, catalog: &Catalog) {
    if catalog.version > publisher.borrow().version {
        publisher.send_replace(catalog.clone());
    }
}

async fn shape_log(server: Server, client: Client, mut catalog: watch::Receiver<Catalog>) {
    let mut version = 0;
    while let Ok(newer) = catalog.wait_for(|it| it.topology_version() > version).await {
        let topology = newer.topology();
        version = topology.version;
        client.learn(topology.clone());
        server.set_topology(topology);
    }
}

/// Beats for ever, and tells whether the controller has answered the last beat, and whether one ever has.
/// A change in what the node leads is told at once, since it may [show a lost machine](crate::roll_call).
async fn beat(
    admin: Admin,
    id: NodeId,
    node: Node,
    catalog: watch::Receiver<Catalog>,
    mut leading: Leading,
    is_in_touch: watch::Sender<bool>,
    was_heard: Arc<AtomicBool>,
) {
    let (mut controller, mut last, mut offers) = (None, None, commit_points::Offers::default());
    // The leads that a controller has last been told of, and when.
    let mut noted = None;
    wait_for_turn(admin.client()).await;
    loop {
        let interval = NodeHeartbeat::interval(catalog.borrow().nodes.len());
        last.take_if(|(sent_at, _): &mut (Instant, _)| sent_at.elapsed() >= interval);
        let memory_bytes = node.memory_bytes.filter(|_| catalog.borrow().format() >= 22);
        let node = Node { memory_bytes, ..node.clone() };
        let leads = leading.borrow_and_update().clone();
        let known = controller;
        let sent = send_beat(&admin, &mut controller, &mut last, &mut offers, id, &node);
        let is_noted = tokio::select! {
            biased;
            reply = sent => reply == Some(Reply::Noted),
            _ = timeout(BEAT, replaced(admin.client(), known)) => false,
        };
        if is_noted {
            is_in_touch.send_replace(true);
            noted = Some((leads, Instant::now()));
            was_heard.store(true, Ordering::Relaxed);
            if let Ok(Err(_stopped)) = timeout(BEAT, leading.changed()).await {
                return;
            }
            continue;
        }
        (controller, last) = (None, None);
        // A crowd's nodes would all ask their peers for the catalog, during each failover.
        let spread = spread(admin.client()).await.unwrap_or_default();
        if noted.as_ref().is_none_or(|(_, at)| at.elapsed() >= spread) {
            is_in_touch.send_replace(false);
        }
        sleep(RETRY_PAUSE).await;
        let has_news = |leads: &_| noted.as_ref().is_some_and(|it| it.0 != *leads);
        let turn = spread.mul_f32(rand::random_range(0.25..1.0));
        if spread.is_zero() || timeout(turn, leading.wait_for(has_news)).await.is_err() {
            continue;
        }
        // It has news, and goes first. But there may be no controller for a long time.
        sleep(noted.as_ref().map_or(turn, |(_, at)| turn.min(at.elapsed() / 8))).await;
    }
}

/// A crowd's nodes all start at once, and all lose the controller at once. Only its workers are in a hurry then.
async fn wait_for_turn(client: &Client) {
    if let Some(spread) = spread(client).await {
        sleep(spread.mul_f32(rand::random())).await;
    }
}

/// The longest that a node waits for its turn, if it is of a crowd. A new controller puts off its own calls for as long.
async fn spread(client: &Client) -> Option<Duration> {
    let topology = client.topology().await;
    topology.is_crowd().then(|| SPREAD_PER_NODE * topology.nodes.len() as u32)
}

/// Ends when the log's client has heard of another leader of the control shard than the `known` one.
async fn replaced(client: &Client, known: Option<NodeId>) {
    loop {
        sleep(crate::TICK).await;
        if known.is_some() && client.presumed_leader(ShardId::CONTROL).await != known {
            return;
        }
    }
}

/// Sends a beat, unless it would only repeat the `last`, which is recent.
async fn send_beat(
    admin: &Admin,
    controller: &mut Option<NodeId>,
    last: &mut Option<(Instant, NodeHeartbeat)>,
    offers: &mut commit_points::Offers,
    id: NodeId,
    node: &Node,
) -> Option<Reply> {
    let to = match *controller {
        Some(known) => known,
        None => *controller.insert(admin.client().leader(ShardId::CONTROL).await.ok()?),
    };
    let status = admin.client().status(id).await.ok()?;
    let node = Node { disk: status.enrolled_disk(), process: status.process, ..node.clone() };
    let milestones = offers.due(&status);
    let leads = status.replicas.iter().filter(|it| it.role == Role::Leader);
    let led = leads.clone().map(|replica| (replica.shard, replica.voters.len())).collect();
    let settled = leads.filter(|replica| replica.learners.is_empty());
    let voters = settled.map(|replica| (replica.shard, replica.voters.clone())).collect();
    // Lost clients are nothing to a worker, and must not hide that its machine is slow.
    let symptom = status.slowness.or(status.symptom);
    let tagline_log::NodeStatus { topology_version, has_stalled_copy, .. } = status;
    let beat = NodeHeartbeat {
        id,
        node,
        topology_version,
        voters,
        symptom,
        led,
        milestones,
        has_stalled_copy,
    };
    if last.as_ref().is_some_and(|(_, last)| *last == beat) {
        return Some(Reply::Noted);
    }
    *last = Some((Instant::now(), beat.clone()));
    admin.ask(to, &Request::Node(beat)).await
}
