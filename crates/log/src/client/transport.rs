//! Sockets and a timer for a [`Session`].
//!
//! Reads from followers have a connection of their own to each node, so that a replay is never in
//! front of an append's answer or a live slice. The session sees the two as one, and both end
//! together. It watches only the live one, so the other is pinged here, and dropped if it alone
//! falls silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::mpsc;

use super::discovery::{Rediscovery, discover};
use super::interval::TickInterval;
use crate::net::ConnectError;
use crate::net::connection::{Backlog, FrameSender, FramedConnection, Hello, MAX_NODE_FRAME_BYTES};
use crate::net::local::{Link, LocalNode};
use crate::net::relay::Dialler;
use crate::protocol::{EndReason, Request, RequestId, Response};
use crate::{
    ClusterIdentity, Contact, Credentials, NodeId, Route, Session, Topology, Transmit, WireError,
};

/// Frames that may wait for the session. Their sizes are bounded by the session's own windows.
const INBOX_FRAMES: usize = 256;
/// A connection for replays is closed when it has had none for so many ticks.
const UNUSED_TICKS: u32 = 100;
/// It is pinged after so many silent ticks.
const PING_TICKS: u32 = 100;
/// While it carries nothing but pongs, that wait doubles up to this.
const KEEPALIVE_TICKS: u32 = 1000;
/// Its replays go elsewhere if a ping is unanswered for longer than the session waits for any node.
const PONG_TICKS: u32 = 350;
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Carries one [`Session`]'s messages to the nodes that it uses.
pub struct Transport {
    cluster: ClusterIdentity,
    /// What it shows to the nodes that it dials.
    pub credentials: Credentials,
    shortcut: Option<LocalNode>,
    lines: BTreeMap<(NodeId, Route), NodeConnection>,
    last_serial: u64,
    inbox: (mpsc::Sender<TransportEvent>, mpsc::Receiver<TransportEvent>),
    tick_interval: TickInterval,
    refusals: RefusalLog,
    dialler: Dialler,
    /// None in a node, which has its topology from the catalog.
    rediscovery: Option<Rediscovery>,
}

/// When a refusal was last logged. A session dials again and again, since its cluster may return.
#[derive(Clone, Default)]
struct RefusalLog(Arc<Mutex<Option<Instant>>>);

impl RefusalLog {
    fn report(&self, error: &ConnectError) {
        let mut last = self.0.lock();
        if last.is_none_or(|last| last.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *last = Some(Instant::now());
            tracing::warn!(%error, "cannot connect");
        }
    }
}

struct NodeConnection {
    link: Link<Request>,
    /// Tells its news from that of an earlier line.
    serial: u64,
    /// The subscriptions that it carries, if its route is [`Route::Bulk`].
    replays: FxHashSet<RequestId>,
    is_answered: bool,
    unused_ticks: u32,
    /// For how long its replays have heard nothing.
    silent_ticks: u32,
    /// The silence after which it is pinged.
    ping_ticks: u32,
}

#[derive(Clone, Copy)]
struct Origin {
    node: NodeId,
    route: Route,
    serial: u64,
}

struct TransportEvent {
    origin: Origin,
    /// None when the connection has ended.
    responses: Option<Vec<Response>>,
}

impl Transport {
    /// Learns the cluster's shape from any node's `HOST:PORT`, or from the first that answers of
    /// several with commas between.
    pub async fn connect(contact: impl Into<Contact>) -> Result<(Self, Session), ConnectError> {
        let contact = contact.into();
        let (cluster, topology) = discover(contact.clone()).await?;
        let (transport, session) = Self::new(cluster, topology);
        let credentials = contact.credentials.clone();
        let rediscovery = Some(Rediscovery::new(contact));
        Ok((Self { credentials, rediscovery, ..transport }, session))
    }

    /// For an unsecured cluster whose identity and shape are known already. Needs a tokio runtime.
    pub fn new(cluster: ClusterIdentity, topology: Topology) -> (Self, Session) {
        let (lines, inbox) = (BTreeMap::new(), mpsc::channel(INBOX_FRAMES));
        let transport = Self {
            cluster,
            credentials: Credentials::default(),
            shortcut: None,
            lines,
            last_serial: 0,
            inbox,
            tick_interval: TickInterval::new(),
            refusals: RefusalLog::default(),
            dialler: Dialler::default(),
            rediscovery: None,
        };
        (transport, Session::new(topology, rand::random()))
    }

    /// The only cluster that it talks to.
    pub fn cluster(&self) -> &ClusterIdentity {
        &self.cluster
    }

    /// Has it reach a node in this process without a socket.
    pub fn set_shortcut(&mut self, shortcut: LocalNode) {
        self.shortcut = Some(shortcut);
    }

    /// Sends what the session has to send, then waits until something has come in or the session
    /// needs a tick, and hands that to the session. It waits at most a second, and not at all if
    /// the session has events already.
    ///
    /// Cancel-safe. A caller that is busy should still call it often: it is what moves the bytes.
    pub async fn exchange(&mut self, session: &mut Session) {
        // What was slept through must not count against a request that is sent only now.
        let ticks = self.tick_interval.count(|| session.stride());
        self.pass_ticks(ticks, session);
        self.flush(session);
        let news = tokio::select! {
            biased;
            () = self.tick_interval.wait(session.stride()) => None,
            news = self.inbox.1.recv() => news,
            () = tokio::task::yield_now(), if session.has_events() => None,
        };
        self.catch_up(news, session);
    }

    /// As [`Transport::exchange`], but waits only for the sockets to have had their turn.
    pub async fn exchange_now(&mut self, session: &mut Session) {
        tokio::select! {
            biased;
            () = self.exchange(session) => {}
            () = tokio::task::yield_now() => self.catch_up(None, session),
        }
    }

    /// All but the last tick passed before the news came. That one may judge by it.
    fn catch_up(&mut self, first: Option<TransportEvent>, session: &mut Session) {
        let ticks = self.tick_interval.count(|| session.stride());
        self.pass_ticks(ticks.saturating_sub(1), session);
        first.into_iter().for_each(|news| self.pass_on(news, session));
        self.take_news(session);
        self.pass_ticks(ticks.min(1), session);
    }

    fn pass_ticks(&mut self, ticks: u32, session: &mut Session) {
        // A node in this process is at worst busy, and to hang up would only put calls in doubt.
        let own = self.shortcut.as_ref().map(|it| it.node);
        let own = own.filter(|&node| self.lines.contains_key(&(node, Route::Live)));
        for _ in 0..ticks {
            own.into_iter().for_each(|node| session.handle_response(node, Response::Pong));
            session.handle_tick();
            self.close_unused();
            self.watch_replays(session);
        }
    }

    fn take_news(&mut self, session: &mut Session) {
        for _ in 0..INBOX_FRAMES {
            let Ok(news) = self.inbox.1.try_recv() else { return };
            self.pass_on(news, session);
        }
    }

    fn pass_on(
        &mut self,
        TransportEvent { origin, responses }: TransportEvent,
        session: &mut Session,
    ) {
        let Origin { node, route, serial } = origin;
        let Some(line) = self.lines.get_mut(&(node, route)).filter(|it| it.serial == serial) else {
            return;
        };
        let Some(responses) = responses else {
            self.hang_up(node);
            return session.handle_disconnect(node);
        };
        line.is_answered = true;
        let was_pinged = std::mem::take(&mut line.silent_ticks) >= line.ping_ticks;
        let is_quiet = was_pinged && matches!(responses[..], [Response::Pong]);
        line.ping_ticks =
            if is_quiet { KEEPALIVE_TICKS.min(2 * line.ping_ticks) } else { PING_TICKS };
        for response in responses {
            if route == Route::Live {
                session.handle_response(node, response);
                continue;
            }
            if let Response::Ended(id, _) = &response {
                line.replays.remove(id);
            }
            // It says nothing of whether the live connection still works.
            session.dispatch(node, response);
        }
    }

    fn hang_up(&mut self, node: NodeId) {
        self.lines.retain(|&(to, _), _| to != node);
    }

    fn close_unused(&mut self) {
        self.lines.retain(|&(_, route), line| {
            let is_unused = route == Route::Bulk && line.replays.is_empty();
            line.unused_ticks = if is_unused { line.unused_ticks + 1 } else { 0 };
            line.unused_ticks < UNUSED_TICKS
        });
    }

    fn watch_replays(&mut self, session: &mut Session) {
        let is_dead = |_: &_, line: &mut NodeConnection| {
            line.silent_ticks += u32::from(!line.replays.is_empty());
            if line.silent_ticks == line.ping_ticks && !line.replays.is_empty() {
                line.link.push(Request::Ping);
            }
            line.silent_ticks >= line.ping_ticks + PONG_TICKS
        };
        for ((node, _), line) in self.lines.extract_if(.., is_dead) {
            tracing::debug!(%node, "a connection for replays has fallen silent");
            for id in line.replays {
                session.dispatch(node, Response::Ended(id, EndReason::Moved(None)));
            }
        }
    }

    fn flush(&mut self, session: &mut Session) {
        self.rediscovery.iter_mut().for_each(|it| it.poll(session));
        while let Some(transmit) = session.poll_transmit() {
            match transmit {
                Transmit::HangUp(node) => {
                    let line = self.lines.get(&(node, Route::Live));
                    if session.is_suspect(node) && line.is_some_and(|it| it.is_answered) {
                        self.dialler.note_stall(node);
                    }
                    self.hang_up(node)
                }
                Transmit::Send(node, request) => self.send(node, request, session.topology()),
            }
        }
        self.lines.values_mut().for_each(|line| line.link.flush());
    }

    fn send(&mut self, node: NodeId, request: Request, topology: &Topology) {
        let route = self.route_of(node, &request);
        if !self.lines.contains_key(&(node, route)) {
            self.open(node, route, topology);
        }
        let line = self.lines.get_mut(&(node, route)).expect("just opened");
        match (route, &request) {
            (Route::Bulk, Request::Subscribe(id, _)) => {
                // A new replay is answered at once, so it need not wait out a long silence.
                if line.silent_ticks < line.ping_ticks && line.ping_ticks > PING_TICKS {
                    (line.silent_ticks, line.ping_ticks) = (0, PING_TICKS);
                }
                line.replays.insert(*id)
            }
            (Route::Bulk, Request::Unsubscribe(id)) => line.replays.remove(id),
            _ => false,
        };
        line.link.push(request);
    }

    fn route_of(&self, node: NodeId, request: &Request) -> Route {
        let is_replay = match request {
            Request::Subscribe(_, wish) => !wish.leader_only,
            Request::Credit(id, _) | Request::Nudge(id, _) | Request::Unsubscribe(id) => {
                self.lines.get(&(node, Route::Bulk)).is_some_and(|line| line.replays.contains(id))
            }
            _ => false,
        };
        if is_replay { Route::Bulk } else { Route::Live }
    }

    fn open(&mut self, node: NodeId, route: Route, topology: &Topology) {
        self.last_serial += 1;
        let (serial, inbox) = (self.last_serial, self.inbox.0.clone());
        let origin = Origin { node, route, serial };
        let link = match self.shortcut.as_ref().filter(|shortcut| shortcut.node == node) {
            Some(shortcut) => open_local(shortcut, origin, inbox),
            None => Link::Socket(self.dial(origin, topology)),
        };
        let (replays, ping_ticks) = (FxHashSet::default(), PING_TICKS);
        let line = NodeConnection {
            link,
            serial,
            replays,
            is_answered: false,
            unused_ticks: 0,
            silent_ticks: 0,
            ping_ticks,
        };
        self.lines.insert((node, route), line);
    }

    fn dial(&mut self, origin: Origin, topology: &Topology) -> FrameSender {
        let (node, inbox) = (origin.node, self.inbox.0.clone());
        let hello = Hello { to: Some((self.cluster.clone(), node)), ..Hello::default() };
        let (credentials, refusals) = (self.credentials.clone(), self.refusals.clone());
        let call = self.dialler.call(topology, self.shortcut.as_ref().map(|it| it.node), node);
        FrameSender::spawn(|backlog| async move {
            let stream = match call {
                Some(call) => match call.dial(&hello, &credentials, || {}).await {
                    Ok((stream, _)) => Some(stream),
                    Err(error @ ConnectError::Refused(..)) => {
                        refusals.report(&error);
                        None
                    }
                    Err(error) => {
                        tracing::debug!(%node, %error, "cannot connect");
                        None
                    }
                },
                None => None,
            };
            if let Some(stream) = stream {
                let error = carry(stream, backlog, origin, &inbox).await;
                tracing::debug!(%node, %error, "connection lost");
            }
            drop(inbox.send(TransportEvent { origin, responses: None }).await);
        })
    }
}

fn open_local(
    node: &LocalNode,
    origin: Origin,
    inbox: mpsc::Sender<TransportEvent>,
) -> Link<Request> {
    let (link, mut input) = node.connect();
    tokio::spawn(async move {
        while let responses @ Some(_) = input.recv().await {
            drop(inbox.send(TransportEvent { origin, responses }).await);
        }
        drop(inbox.send(TransportEvent { origin, responses: None }).await);
    });
    Link::Local(link)
}

async fn carry(
    FramedConnection { mut input, output, .. }: FramedConnection,
    backlog: Backlog,
    origin: Origin,
    inbox: &mpsc::Sender<TransportEvent>,
) -> WireError {
    let reporter = inbox.clone();
    input.on_progress(move || {
        drop(reporter.try_send(TransportEvent { origin, responses: Some(vec![Response::Pong]) }));
    });
    let receive = async {
        loop {
            match input.frame(MAX_NODE_FRAME_BYTES).await {
                Ok(all) => drop(inbox.send(TransportEvent { origin, responses: Some(all) }).await),
                Err(error) => return error,
            }
        }
    };
    tokio::select! {
        biased;
        error = backlog.drain_into(output) => error,
        error = receive => error,
    }
}
