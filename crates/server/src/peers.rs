//! A node's connections to its peers. Raft copes with loss, so when a peer is away or not reading,
//! its messages are dropped rather than queued.
//!
//! Whoever has something to say first dials, and both then use that connection. TCP's
//! acknowledgements ride on Raft's, where two one-way connections would send them separately.
//!
//! A connection on which we ask and hear nothing is given up, since TCP would take a quarter of an
//! hour. Raft answers what comes over the live one. The bulk one has receipts instead.
//!
//! A connection ends as soon as it brings a message from a process that is no longer the peer. It is
//! also closed when it falls out of use, unless it is the live one to a node that shares a shard with
//! this one. That must be ready for an election, and its end would be taken for a death.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tagline_log::net::connection::{Backlog, FrameSender, FramedConnection, MAX_NODE_FRAME_BYTES};
use tagline_log::net::relay::Call;
use tagline_log::{ConnectError, NodeId, ProcessId, Route, Topology, WireError};
use tagline_node::Envelope;
use tokio::sync::mpsc;

use crate::events::DriverEvent;
use crate::helper_threads::HelperThreads;
use crate::listener::report;
use crate::peer_verification::PeerVerifier;

const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// A shard's state is one message, and a replica that could not be sent it would never catch up.
const MAX_BULK_FRAME_BYTES: usize = 1 << 30;
/// The pause after a failed attempt to connect.
const REDIAL_TIME: Duration = Duration::from_millis(40);
/// A peer that dials within this many ticks of our dialling did so without knowing of it.
const CROSSING_TICKS: u64 = 30;
/// A peer that we write to but do not hear from is dialled afresh after this many ticks. A
/// connection that has been through a partition can take TCP far longer to get going again.
const DEAF_TICKS: u64 = 150;
/// The same for the bulk connection alone, where starting again can cost a long message.
const BULK_DEAF_TICKS: u64 = 500;
/// A new connection that has reached the peer's machine has this long to get going. Between starved
/// nodes a greeting is slow, and starting again would never end.
const FRESH_TICKS: u64 = 500;
/// A connection is out of use if it has carried nothing from one look to the next, this far apart.
const UNUSED_TICKS: u64 = 500;

pub(crate) struct Peers {
    callers: Arc<PeerVerifier>,
    arrivals: mpsc::Sender<DriverEvent>,
    helpers: Arc<HelperThreads>,
    lines: BTreeMap<(NodeId, Route), Line>,
    /// When we first wrote on each route that has been silent since.
    unanswered: BTreeMap<(NodeId, Route), u64>,
    ticks: u64,
}

/// A connection, and how it came about.
struct Line {
    link: FrameSender,
    opened_tick: u64,
    is_dialled: bool,
    has_reached: Arc<AtomicBool>,
    /// The version of this node's sightings that it has carried.
    told_version: u64,
    /// Whether it has carried anything, either way, since the last look.
    is_used: bool,
}

impl Line {
    fn is_fresh(&self, tick: u64) -> bool {
        self.has_reached.load(Relaxed) && tick < self.opened_tick + FRESH_TICKS
    }

    /// Whether a peer that dials now may not have known of it.
    fn may_cross(&self, tick: u64) -> bool {
        let is_recent = tick < self.opened_tick + CROSSING_TICKS || self.is_fresh(tick);
        self.is_dialled && !self.link.is_closed() && is_recent
    }
}

impl Peers {
    pub fn new(
        callers: Arc<PeerVerifier>,
        arrivals: mpsc::Sender<DriverEvent>,
        helpers: Arc<HelperThreads>,
    ) -> Self {
        Self {
            callers,
            arrivals,
            helpers,
            lines: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            ticks: 0,
        }
    }

    pub fn send(&mut self, to: NodeId, route: Route, envelope: &Envelope, topology: &Topology) {
        if self.lines.get(&(to, route)).is_none_or(|line| line.link.is_closed()) {
            let Some(call) = self.callers.call(topology, to) else { return };
            self.lines.insert((to, route), self.dial(to, route, call));
        }
        let Line { link, told_version, is_used, .. } =
            self.lines.get_mut(&(to, route)).expect("just dialled");
        *is_used = true;
        if link.backlog_bytes() < MAX_BACKLOG_BYTES {
            let processes = self.callers.processes.lock();
            if route == Route::Live && *told_version < processes.version() {
                *told_version = processes.version();
                link.push(&envelope.with_sightings(processes.sightings()));
            }
            link.push_sharing(envelope, |part| {
                envelope.payloads().find(|it| std::ptr::eq(&it[..], part)).cloned()
            });
        }
        if envelope.expects_answer() {
            self.unanswered.entry((to, route)).or_insert(self.ticks);
        }
    }

    /// Takes a connection that a peer has dialled. A peer dials only when it has none, so ours is
    /// dead, unless the two crossed. Then the lower node's is kept.
    pub fn adopt(
        &mut self,
        peer: NodeId,
        process: ProcessId,
        route: Route,
        stream: FramedConnection,
    ) {
        let has_crossed = self.lines.get(&(peer, route)).is_some_and(|it| it.may_cross(self.ticks));
        if !(has_crossed && self.callers.identity.node < peer) {
            let (callers, arrivals) = (Arc::clone(&self.callers), self.arrivals.clone());
            let link = FrameSender::spawn(|backlog| {
                Arc::clone(&self.helpers).serve(converse(
                    (peer, process),
                    route,
                    stream,
                    backlog,
                    arrivals,
                    callers,
                ))
            });
            let (opened_tick, has_reached) = (self.ticks, Arc::new(AtomicBool::new(true)));
            self.lines.insert(
                (peer, route),
                Line {
                    link,
                    opened_tick,
                    is_dialled: false,
                    has_reached,
                    told_version: 0,
                    is_used: true,
                },
            );
        }
    }

    pub fn flush(&mut self) {
        self.lines.values_mut().for_each(|line| line.link.flush());
    }

    pub fn heard(&mut self, peer: NodeId, route: Route) {
        self.unanswered.remove(&(peer, route));
        self.lines.entry((peer, route)).and_modify(|line| line.is_used = true);
    }

    /// A peer takes a closed connection for a death, so none is given up while a replica would still
    /// wait for it: `patience_ticks` is the longest that one would.
    pub fn handle_tick(&mut self, patience_ticks: u64, topology: &Topology) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(UNUSED_TICKS) {
            self.close_unused(topology);
        }
        let is_deaf = |&(peer, route): &(NodeId, Route), since: &mut u64| {
            let least = if route == Route::Live { DEAF_TICKS } else { BULK_DEAF_TICKS };
            self.ticks >= *since + least.max(patience_ticks)
                && !self.lines.get(&(peer, route)).is_some_and(|line| line.is_fresh(self.ticks))
        };
        for ((deaf, route), _) in Vec::from_iter(self.unanswered.extract_if(.., is_deaf)) {
            self.lines.remove(&(deaf, route));
            self.lines.remove(&(deaf, Route::Bulk));
        }
    }

    fn close_unused(&mut self, topology: &Topology) {
        let me = self.callers.identity.node;
        let own = topology.shards.values().filter(|place| place.holders().any(|it| it == me));
        let partners = BTreeSet::from_iter(own.flat_map(|place| place.holders()));
        self.lines.retain(|&(peer, route), line| {
            std::mem::take(&mut line.is_used)
                || line.link.backlog_bytes() > 0
                || self.unanswered.contains_key(&(peer, route))
                || route == Route::Live && partners.contains(&peer)
        });
    }

    fn dial(&self, peer: NodeId, route: Route, call: Call) -> Line {
        let (callers, arrivals) = (Arc::clone(&self.callers), self.arrivals.clone());
        let has_reached = Arc::new(AtomicBool::new(false));
        let helpers = Arc::clone(&self.helpers);
        let reach = Arc::clone(&has_reached);
        let on_reach = move || reach.store(true, Relaxed);
        let link = FrameSender::spawn(|backlog| async move {
            match callers.dial(peer, call, Some(route), on_reach).await {
                Ok((stream, process)) => match callers.judge(peer, process).await {
                    Ok(()) => {
                        helpers
                            .serve(converse(
                                (peer, process),
                                route,
                                stream,
                                backlog,
                                arrivals,
                                callers,
                            ))
                            .await
                    }
                    Err(_) => tokio::time::sleep(REDIAL_TIME).await,
                },
                Err(error @ ConnectError::Displaced(..)) => {
                    drop(arrivals.send(DriverEvent::Displaced(error.to_string())).await)
                }
                Err(
                    error @ (ConnectError::Refused(..)
                    | ConnectError::Unreachable(
                        _,
                        WireError::Handshake(_) | WireError::Version(_),
                    )),
                ) => {
                    tracing::warn!(%error, "cannot reach a peer");
                    tokio::time::sleep(25 * REDIAL_TIME).await;
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot reach a peer");
                    tokio::time::sleep(REDIAL_TIME).await;
                }
            }
        });
        Line {
            link,
            opened_tick: self.ticks,
            is_dialled: true,
            has_reached,
            told_version: 0,
            is_used: true,
        }
    }
}

async fn converse(
    (peer, process): (NodeId, ProcessId),
    route: Route,
    FramedConnection { mut input, output, endpoints }: FramedConnection,
    backlog: Backlog,
    arrivals: mpsc::Sender<DriverEvent>,
    callers: Arc<PeerVerifier>,
) {
    let max_bytes = match route {
        Route::Live => MAX_NODE_FRAME_BYTES,
        Route::Bulk => MAX_BULK_FRAME_BYTES,
    };
    if let (Route::Live, Some(endpoints)) = (route, endpoints) {
        drop(arrivals.send(DriverEvent::PeerLinked(peer, endpoints)).await);
    }
    let reporter = arrivals.clone();
    input.on_progress(move || drop(reporter.try_send(DriverEvent::Trickle(peer, route))));
    let reporter = arrivals.clone();
    input.on_huge_frame(move || drop(reporter.try_send(DriverEvent::Strain)));
    let listen = async {
        loop {
            match input.frame(max_bytes).await {
                Ok(envelopes) => {
                    for sightings in envelopes.iter().filter_map(Envelope::sightings) {
                        callers.processes.lock().hear(sightings);
                    }
                    if callers.judge(peer, process).await.is_err() {
                        return WireError::OtherProcess;
                    }
                    drop(
                        arrivals
                            .send(DriverEvent::Envelopes((peer, process), route, envelopes))
                            .await,
                    )
                }
                Err(error) => return error,
            }
        }
    };
    let error = tokio::select! {
        biased;
        error = backlog.drain_into(output) => error,
        error = listen => error,
    };
    report(&format_args!("node {peer}"), &error);
    if route == Route::Live {
        drop(arrivals.send(DriverEvent::PeerLost(peer)).await);
    }
}
