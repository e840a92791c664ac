//! A node's connections to its peers. Raft copes with loss, so when a peer is away or not reading,
//! its messages are dropped rather than queued.
//!
//! Whoever has something to say first dials, and both then use that connection. TCP's
//! acknowledgements ride on Raft's, where two one-way connections would send them separately.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::mpsc;

use super::door::report;
use super::driver::Arrival;
use super::link::{Backlog, ConnectError, Hello, Link, MAX_NODE_FRAME_BYTES, Stream};
use crate::store::Identity;
use crate::{Credentials, Envelope, NodeId, Route, Topology, WireError};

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

pub(super) struct Peers {
    identity: Identity,
    credentials: Credentials,
    arrivals: mpsc::Sender<Arrival>,
    /// Each link, with the tick at which we dialled it if it was we who did.
    links: BTreeMap<(NodeId, Route), (Link, Option<u64>)>,
    /// When we first wrote to each peer that has been silent since.
    unanswered: BTreeMap<NodeId, u64>,
    ticks: u64,
}

impl Peers {
    pub fn new(
        identity: Identity,
        credentials: Credentials,
        arrivals: mpsc::Sender<Arrival>,
    ) -> Self {
        Self {
            identity,
            credentials,
            arrivals,
            links: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            ticks: 0,
        }
    }

    pub fn send(&mut self, to: NodeId, route: Route, envelope: &Envelope, topology: &Topology) {
        if self.links.get(&(to, route)).is_none_or(|(link, _)| link.is_closed()) {
            let Some(address) = topology.nodes.get(&to).cloned() else { return };
            self.links.insert((to, route), (self.dial(to, route, address), Some(self.ticks)));
        }
        let (link, _) = self.links.get_mut(&(to, route)).expect("just dialled");
        if link.backlog_bytes() < MAX_BACKLOG_BYTES {
            link.push(envelope);
        }
        self.unanswered.entry(to).or_insert(self.ticks);
    }

    /// Takes a connection that a peer has dialled. A peer dials only when it has none, so ours is
    /// dead, unless the two crossed. Then the lower node's is kept.
    pub fn adopt(&mut self, peer: NodeId, route: Route, stream: Stream) {
        let has_crossed = self.links.get(&(peer, route)).is_some_and(|(link, dialled)| {
            !link.is_closed() && dialled.is_some_and(|tick| self.ticks < tick + CROSSING_TICKS)
        });
        if !(has_crossed && self.identity.node < peer) {
            let arrivals = self.arrivals.clone();
            let link = Link::spawn(|backlog| converse(peer, route, stream, backlog, arrivals));
            self.links.insert((peer, route), (link, None));
        }
    }

    pub fn flush(&mut self) {
        self.links.values_mut().for_each(|(link, _)| link.flush());
    }

    pub fn heard(&mut self, peer: NodeId) {
        self.unanswered.remove(&peer);
    }

    pub fn handle_tick(&mut self) {
        self.ticks += 1;
        let is_deaf = |_: &NodeId, since: &mut u64| self.ticks >= *since + DEAF_TICKS;
        for (deaf, _) in self.unanswered.extract_if(.., is_deaf) {
            self.links.retain(|&(peer, _), _| peer != deaf);
        }
    }

    fn dial(&self, peer: NodeId, route: Route, address: String) -> Link {
        let (Identity { cluster, node }, arrivals) = (self.identity.clone(), self.arrivals.clone());
        let hello = Hello { to: Some((cluster, peer)), from: Some((node, route)), login: None };
        let credentials = self.credentials.clone();
        Link::spawn(|backlog| async move {
            match Stream::dial(&address, &hello, &credentials).await {
                Ok((stream, _)) => converse(peer, route, stream, backlog, arrivals).await,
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
        })
    }
}

async fn converse(
    peer: NodeId,
    route: Route,
    Stream { mut input, output }: Stream,
    backlog: Backlog,
    arrivals: mpsc::Sender<Arrival>,
) {
    let max_bytes = match route {
        Route::Live => MAX_NODE_FRAME_BYTES,
        Route::Bulk => MAX_BULK_FRAME_BYTES,
    };
    let reporter = arrivals.clone();
    input.on_progress(move || drop(reporter.try_send(Arrival::Trickle(peer, route))));
    let reporter = arrivals.clone();
    input.on_huge_frame(move || drop(reporter.try_send(Arrival::Strain)));
    let listen = async {
        loop {
            match input.frame(max_bytes, None).await {
                Ok(envelopes) => drop(arrivals.send(Arrival::Envelopes(peer, envelopes)).await),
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
        drop(arrivals.send(Arrival::PeerLost(peer)).await);
    }
}
