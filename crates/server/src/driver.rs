//! The loop that runs a [`Node`]: take in all that has arrived, flush once, send all that results.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tagline_log::net::connection::{FrameSender, FramedConnection};
use tagline_log::net::connection_limit::Connections;
use tagline_log::net::frame::HUGE_BYTES;
use tagline_log::net::local::{Link, LocalClient, Message};
use tagline_log::phases::{self, Phase};
use tagline_log::protocol::{Reply, Request, RequestId, Response};
use tagline_log::{
    AccessRights, Credentials, Identity, NodeId, OtherProtocol, ProcessId, Route, ShardId, TICK,
    Topology,
};
use tagline_node::{ConnectionId, Envelope, Node, Now, Output};
use tagline_store::IoResult;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::alarm::Alarm;
use crate::client_budget::{self, Holding, subscription_bytes};
use crate::crash_note_file::CrashNoteFile;
use crate::events::{Diversion, DriverEvent, Presence, Question};
use crate::helper_threads::{HelperThreads, LoadMeter, thread_cpu_time};
use crate::io_threads::IoThreads;
use crate::link_monitor::LinkMonitor;
use crate::listener::{PortListener, report};
use crate::peer_verification::PeerVerifier;
use crate::peers::Peers;
use crate::tls_acceptor::SecureAcceptor;

/// Frames that may wait for the loop.
const ARRIVALS: usize = 256;
/// A client with this much unread is sent no more slices until it has read half of it.
const CONGESTED_BYTES: usize = 16 << 20;
/// A client with this much unread is cut off.
const MAX_BACKLOG_BYTES: usize = 256 << 20;
/// How many questions one client may have with the node's owner.
const MAX_QUESTIONS: usize = 1024;
/// Where the clients come from that are parts of the node itself. No budget closes those.
const LOCAL: &str = "this process";

/// The driver's ends of the channels to its [`Server`](crate::server::Server).
pub(crate) struct Channels {
    pub identity: Identity,
    pub data_dir: std::path::PathBuf,
    pub started: Instant,
    pub memory: tagline_log::NodeMemory,
    pub offers: watch::Receiver<Topology>,
    pub lacks_controller: watch::Receiver<bool>,
    pub topology: watch::Sender<Topology>,
    pub leading: watch::Sender<BTreeMap<ShardId, u64>>,
    pub successors: watch::Sender<BTreeMap<ShardId, NodeId>>,
    pub foreign: mpsc::Sender<OtherProtocol>,
    pub guard: Option<SecureAcceptor>,
    pub credentials: Credentials,
    pub questions: mpsc::Sender<Question>,
    pub diversion: Arc<std::sync::OnceLock<Diversion>>,
}

pub(crate) struct Driver {
    node: Node,
    wiring: Channels,
    port: Arc<PortListener>,
    arrivals: mpsc::Receiver<DriverEvent>,
    done: mpsc::UnboundedReceiver<IoResult>,
    io: IoThreads,
    alarm: Alarm,
    crash_notes: CrashNoteFile,
    helpers: Arc<HelperThreads>,
    load_meter: LoadMeter,
    peers: Peers,
    link_monitor: LinkMonitor,
    clients: FxHashMap<ConnectionId, ConnectedClient>,
    last_connection: u64,
    /// Clients with responses that are not flushed yet.
    written: Vec<ConnectionId>,
    congested: BTreeSet<ConnectionId>,
    /// How much clients may have added to their budgets since those were last counted.
    uncounted_bytes: usize,
    /// Why this process must stop acting as its node.
    displaced: Option<String>,
}

struct ConnectedClient {
    link: Link<Response>,
    from: String,
    is_visitor: bool,
    /// When it last had nothing left to read.
    behind_since: Instant,
    /// Tasks that wait for the owner's replies. They end with the connection.
    questions: JoinSet<()>,
    /// What each question's [`Presence`] watches.
    presence: Arc<()>,
}

pub(crate) fn now(started: Instant) -> Now {
    let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { monotonic: started.elapsed(), wall_ns: wall.as_nanos() as u64 }
}

/// Goes to the back of the runtime's queue. Tokio's own `yield_now` would also ask the kernel for events.
async fn let_connections_write() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

impl Driver {
    pub fn new(
        mut node: Node,
        wiring: Channels,
        listener: TcpListener,
        uses_io_uring: bool,
        mut local: mpsc::UnboundedReceiver<LocalClient>,
    ) -> std::io::Result<Self> {
        let (arrivals_in, arrivals) = mpsc::channel(ARRIVALS);
        let (done_in, done) = mpsc::unbounded_channel();
        let process = ProcessId(rand::random());
        let (mut crash_notes, inherited) = CrashNoteFile::open(&wiring.identity, &wiring.data_dir);
        let mut saved = Ok(());
        let processes = node.begin_process(process, &inherited, |it| saved = crash_notes.write(it));
        saved?;
        let callers = Arc::new(PeerVerifier {
            identity: wiring.identity.clone(),
            process,
            credentials: wiring.credentials.clone(),
            topology: wiring.topology.subscribe(),
            processes: processes.into(),
            dialler: Default::default(),
            was_called: false.into(),
        });
        let port = Arc::new(PortListener {
            callers: Arc::clone(&callers),
            identity: wiring.identity.clone(),
            topology: wiring.topology.subscribe(),
            foreign: wiring.foreign.clone(),
            guard: wiring.guard.clone(),
            arrivals: arrivals_in.clone(),
        });
        let connections = Connections::new(wiring.guard.is_some(), wiring.memory);
        tokio::spawn(Arc::clone(&port).accept(listener, Arc::clone(&connections)));
        tokio::spawn(async move {
            while let Some(client) = local.recv().await {
                drop(arrivals_in.send(DriverEvent::LocalClient(client)).await);
            }
        });
        let helpers = HelperThreads::new();
        Ok(Self {
            node,
            peers: Peers::new(callers, port.arrivals.clone(), Arc::clone(&helpers)),
            helpers,
            load_meter: LoadMeter::new(),
            link_monitor: LinkMonitor::new(connections),
            wiring,
            port,
            arrivals,
            done,
            io: IoThreads::start(&done_in, uses_io_uring)?,
            alarm: Alarm::new()?,
            crash_notes,
            clients: FxHashMap::default(),
            last_connection: 0,
            written: Vec::new(),
            congested: BTreeSet::new(),
            uncounted_bytes: 0,
            displaced: None,
        })
    }

    /// Runs until the disk fails or another process is found to be this node, and says which.
    pub async fn run(mut self) -> String {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut arrivals = Vec::new();
        phases::start_counting();
        let mut turn_end = Instant::now();
        loop {
            let (mut is_tick, mut done, mut pause) = (false, None, Phase::AwaitMessage);
            tokio::select! {
                biased;
                _ = ticks.tick() => is_tick = true,
                () = self.alarm.rung() => pause = Phase::AwaitBeat,
                () = self.io.ring_completed() => pause = Phase::AwaitDisk,
                Some(job) = self.done.recv() => (done, pause) = (Some(job), Phase::AwaitDisk),
                _ = self.arrivals.recv_many(&mut arrivals, ARRIVALS) => {}
                Ok(()) = self.wiring.offers.changed() => {
                    self.node.set_topology(self.wiring.offers.borrow_and_update().clone());
                }
            }
            // Before the clock is read. After a pause in between, messages would seem to come from the future.
            arrivals.extend(std::iter::from_fn(|| self.arrivals.try_recv().ok()).take(ARRIVALS));
            let time = now(self.wiring.started);
            let turn_start = self.wiring.started + time.monotonic;
            pause.observe(turn_start - turn_end);
            self.node.set_time(time);
            for job in done.into_iter().chain(std::iter::from_fn(|| {
                self.done.try_recv().ok().or_else(|| self.io.poll_ring())
            })) {
                self.node.handle_done(job);
            }
            arrivals.drain(..).for_each(|arrival| self.handle(arrival));
            if let Some(reason) = self.displaced.take() {
                return reason;
            }
            if is_tick {
                self.handle_tick();
            }
            self.relieve_congested();
            if let Err(failure) = self.flush().await {
                return failure;
            }
            turn_end = Instant::now();
            Phase::LogTurn.observe(turn_end - turn_start);
        }
    }

    /// Each part's output leaves before the next part is worked out. So the disk and the peers work while
    /// entries are applied, and clients do not wait for the shards that this node only follows.
    async fn flush(&mut self) -> Result<(), String> {
        self.node.replicate();
        self.carry_out()?;
        let_connections_write().await;
        if self.node.apply_as_leader() {
            self.carry_out()?;
            let_connections_write().await;
        }
        self.node.flush();
        self.carry_out()?;
        self.alarm.set(self.node.next_flush_at().map(|it| self.wiring.started + it));
        match self.helpers.has_sockets() {
            // They are still registered here, so it is this thread that must ask the kernel which are ready.
            true => tokio::task::yield_now().await,
            false => let_connections_write().await,
        }
        Ok(())
    }

    fn handle(&mut self, arrival: DriverEvent) {
        match arrival {
            DriverEvent::Client(stream, from, pass) => self.welcome(stream, from, pass),
            DriverEvent::LocalClient(client) => self.welcome_local(client),
            DriverEvent::Requests(connection, requests) => {
                let Some(client) = self.clients.get(&connection) else { return };
                let handle = if client.is_visitor {
                    Node::handle_user_request
                } else {
                    Node::handle_request
                };
                let outcome = requests.into_iter().try_for_each(|request| {
                    if let Request::Subscribe(_, wish) = &request {
                        self.uncounted_bytes += subscription_bytes(1, wish.tags.len());
                    }
                    handle(&mut self.node, connection, request)
                });
                if let Err(reason) = outcome {
                    tracing::warn!(from = client.from, %reason, "closed a connection");
                    self.disconnect(connection);
                }
                self.keep_to_budgets();
            }
            DriverEvent::OwnerResponse(connection, response) => self.respond(connection, response),
            DriverEvent::Disconnected(connection) => self.disconnect(connection),
            DriverEvent::Peer(peer, process, route, stream) => {
                self.peers.adopt(peer, process, route, stream)
            }
            DriverEvent::PeerLinked(peer, endpoints) => self.link_monitor.watch(peer, endpoints),
            // Another thread may have found it replaced while this was on its way here.
            DriverEvent::Envelopes((peer, process), ..)
                if self.port.callers.processes.lock().is_replaced(peer, process) => {}
            DriverEvent::Envelopes((peer, _), route, envelopes) => {
                let others = self.port.callers.processes.lock().take_news_of_self();
                if !others.is_empty() {
                    self.node.handle_other_processes(&others);
                }
                if envelopes.iter().any(Envelope::asks_for_call) {
                    let callers = Arc::clone(&self.port.callers);
                    tokio::spawn(async move { callers.knock(peer).await });
                }
                self.link_monitor.note_frame(peer);
                self.peers.heard(peer, route);
                if !envelopes.iter().all(Envelope::is_receipt) {
                    self.acknowledge(peer, route);
                }
                envelopes
                    .into_iter()
                    .for_each(|envelope| self.node.handle_envelope(peer, envelope));
            }
            DriverEvent::Trickle(peer, route) => {
                self.peers.heard(peer, route);
                self.acknowledge(peer, route);
                self.node.handle_trickle(peer, route);
            }
            DriverEvent::PeerLost(peer) => self.node.handle_peer_lost(peer),
            DriverEvent::Strain => self.node.handle_strain(),
            DriverEvent::Displaced(reason) => self.displaced = Some(reason),
        }
    }

    /// Gives a receipt for what has come in bulk, which may itself answer a live message.
    fn acknowledge(&mut self, peer: NodeId, route: Route) {
        if route == Route::Bulk {
            self.peers.heard(peer, Route::Live);
            self.node.send_receipt(peer);
        }
    }

    fn handle_tick(&mut self) {
        assert!(!self.io.is_broken(), "a disk thread has died");
        self.link_monitor.handle_tick(&mut self.node);
        self.load_meter.handle_tick(&self.helpers);
        self.node.handle_cpu_time(thread_cpu_time());
        self.node.handle_tick();
        self.node.check_port(self.port.callers.was_called.swap(false, Relaxed));
        if *self.wiring.lacks_controller.borrow() {
            self.node.introduce_itself();
        }
        self.peers.handle_tick(self.node.patience_ticks(), self.node.topology());
    }

    fn welcome(
        &mut self,
        FramedConnection { input, output, .. }: FramedConnection,
        from: String,
        pass: Option<AccessRights>,
    ) {
        self.last_connection += 1;
        let is_visitor = pass.is_some();
        let (connection, port, name) =
            (ConnectionId(self.last_connection), Arc::clone(&self.port), from.clone());
        let link = FrameSender::spawn(|backlog| {
            Arc::clone(&self.helpers).serve(async move {
                let error = tokio::select! {
                    biased;
                    error = backlog.drain_into(output) => error,
                    error = port.listen_to_client(connection, input, pass) => error,
                };
                report(&name, &error);
                drop(port.arrivals.send(DriverEvent::Disconnected(connection)).await);
            })
        });
        self.add_client(connection, Link::Socket(link), from, is_visitor);
    }

    fn welcome_local(&mut self, (link, mut input): LocalClient) {
        self.last_connection += 1;
        let (connection, arrivals) =
            (ConnectionId(self.last_connection), self.port.arrivals.clone());
        tokio::spawn(async move {
            while let Some(requests) = input.recv().await {
                if requests.iter().map(Request::backlog_bytes).sum::<usize>() >= HUGE_BYTES {
                    // The peers must have been warned before the work begins.
                    drop(arrivals.send(DriverEvent::Strain).await);
                    tokio::task::yield_now().await;
                }
                drop(arrivals.send(DriverEvent::Requests(connection, requests)).await);
            }
            drop(arrivals.send(DriverEvent::Disconnected(connection)).await);
        });
        self.add_client(connection, Link::Local(link), LOCAL.into(), false);
    }

    fn add_client(
        &mut self,
        connection: ConnectionId,
        link: Link<Response>,
        from: String,
        is_visitor: bool,
    ) {
        let ((questions, presence), behind_since) = (Default::default(), Instant::now());
        self.clients.insert(
            connection,
            ConnectedClient { link, from, is_visitor, behind_since, questions, presence },
        );
    }

    fn disconnect(&mut self, connection: ConnectionId) {
        self.clients.remove(&connection);
        self.congested.remove(&connection);
        self.node.handle_disconnect(connection);
    }

    fn relieve_congested(&mut self) {
        let has_drained =
            |it: &ConnectionId| self.clients[it].link.backlog_bytes() < CONGESTED_BYTES / 2;
        for connection in self.congested.extract_if(.., has_drained) {
            self.node.handle_congestion(connection, false);
        }
    }

    fn carry_out(&mut self) -> Result<(), String> {
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Job(job) => self.io.run(job),
                Output::Apply(shard, job) => self.helpers.apply(shard, job),
                Output::Send { to, route, envelope } => {
                    self.peers.send(to, route, &envelope, self.node.topology())
                }
                Output::Respond(connection, response) => self.respond(connection, response),
                Output::Question(connection, id, body) => self.ask_owner(connection, id, body),
                Output::CrashNotes(notes) => self
                    .crash_notes
                    .write(&notes)
                    .map_err(|error| format!("cannot empty its file in /dev/shm: {error}"))?,
                Output::Failed(failure) => return Err(failure),
            }
        }
        self.io.submit();
        self.peers.flush();
        for connection in self.written.drain(..) {
            if let Some(client) = self.clients.get_mut(&connection) {
                client.link.flush();
            }
        }
        self.inform_owner();
        Ok(())
    }

    fn respond(&mut self, connection: ConnectionId, response: Response) {
        let Some(client) = self.clients.get_mut(&connection) else { return };
        let earlier_bytes = client.link.backlog_bytes();
        if earlier_bytes == 0 {
            client.behind_since = Instant::now();
        }
        if client.link.push(response) {
            self.written.push(connection);
        }
        let backlog_bytes = client.link.backlog_bytes();
        self.uncounted_bytes += backlog_bytes.saturating_sub(earlier_bytes);
        if backlog_bytes > MAX_BACKLOG_BYTES {
            tracing::warn!(from = client.from, reason = "it does not read", "closed a connection");
            self.disconnect(connection);
        } else if backlog_bytes > CONGESTED_BYTES && self.congested.insert(connection) {
            self.node.handle_congestion(connection, true);
        }
        self.keep_to_budgets();
    }

    fn keep_to_budgets(&mut self) {
        if self.uncounted_bytes < client_budget::RECOUNT_BYTES {
            return;
        }
        self.uncounted_bytes = 0;
        let (now, mut unread, mut subscribed) = (Instant::now(), Vec::new(), Vec::new());
        for (&connection, client) in self.clients.iter().filter(|(_, it)| it.from != LOCAL) {
            let (is_visitor, bytes) = (client.is_visitor, client.link.backlog_bytes());
            let blame = bytes as u128 * (now - client.behind_since).as_micros();
            unread.push(Holding { connection, is_visitor, bytes, blame });
            let (subscriptions, tags) = self.node.subscriptions_of(connection);
            let bytes = subscription_bytes(subscriptions, tags);
            subscribed.push(Holding { connection, is_visitor, bytes, blame: bytes as u128 });
        }
        for connection in client_budget::excess(
            subscribed,
            self.wiring.memory.budget(client_budget::MAX_SUBSCRIPTION_BYTES),
        ) {
            let from = &self.clients[&connection].from;
            tracing::warn!(from, "ended a client's subscriptions, since the node has too many");
            self.node.refuse_subscriptions(connection);
        }
        for connection in client_budget::excess(
            unread,
            self.wiring.memory.budget(client_budget::MAX_UNREAD_BYTES),
        ) {
            let reason = "the node holds too many unread responses";
            tracing::warn!(from = self.clients[&connection].from, reason, "closed a connection");
            self.disconnect(connection);
        }
    }

    fn ask_owner(&mut self, connection: ConnectionId, id: RequestId, body: Bytes) {
        let Some(client) = self.clients.get_mut(&connection) else { return };
        while client.questions.try_join_next().is_some() {}
        let (reply, answer) = oneshot::channel();
        let presence = Presence::of(&client.presence);
        let question = Question { connection, presence, body, reply };
        let Channels { questions, diversion, .. } = &self.wiring;
        let divert = |question| match diversion.get() {
            Some(divert) => divert(question),
            None => Some(question),
        };
        if client.questions.len() >= MAX_QUESTIONS
            || divert(question).is_some_and(|it| questions.try_send(it).is_err())
        {
            return self.respond(connection, Response::Reply(id, Reply::Owner(None)));
        }
        let arrivals = self.port.arrivals.clone();
        client.questions.spawn(async move {
            let response = Response::Reply(id, Reply::Owner(answer.await.ok()));
            drop(arrivals.send(DriverEvent::OwnerResponse(connection, response)).await);
        });
    }

    fn inform_owner(&self) {
        let Channels { topology, leading, successors, .. } = &self.wiring;
        // After a restore, a topology can give way to another of the same version.
        let name = |it: &Topology| (it.version, it.lineage.last().copied());
        if name(&topology.borrow()) != name(self.node.topology()) {
            topology.send_replace(self.node.topology().clone());
        }
        if !self.node.leading().eq(leading.borrow().iter().map(|(&shard, &term)| (shard, term))) {
            let now = BTreeMap::from_iter(self.node.leading());
            successors.send_modify(|all| {
                for &shard in leading.borrow().keys().filter(|it| !now.contains_key(it)) {
                    all.remove(&shard);
                    all.extend(self.node.likely_leader(shard).map(|node| (shard, node)));
                }
            });
            leading.send_replace(now);
        }
    }
}
