//! Which node to send to, and which nodes to avoid.
//!
//! A wrong guess here costs time only. Silence is counted in ticks rather than by a clock, so a
//! client that was itself paused does not wake up blaming every node.

use std::collections::{BTreeMap, VecDeque};

use super::Transmit;
use crate::protocol::{Request, RequestId};
use crate::{NodeId, ShardId, Topology};

/// A node that owes us something is pinged after this many silent ticks.
const PING_TICKS: i32 = 12;
/// After a pong it may be silent this much longer, unless it is sent something new.
const RESPITE_TICKS: i32 = 18;
/// It is suspected if the ping stays unanswered for this long, or for a few of its round trips if
/// that is longer. Each time, the wait doubles, so that a very slow network still works.
const PATIENCE_TICKS: i32 = 20;
const MAX_PATIENCE_TICKS: i32 = 320;
/// The pause before a node whose connection broke is tried again.
const REDIAL_TICKS: i32 = 5;

pub(super) struct Router {
    topology: Topology,
    /// The node that is tried for each shard until it says otherwise.
    leaders: BTreeMap<ShardId, NodeId>,
    links: BTreeMap<NodeId, Link>,
    outbox: VecDeque<Transmit>,
    last_id: u64,
}

#[derive(Default)]
struct Link {
    /// Requests and subscriptions that are open on it.
    open: usize,
    silent_ticks: i32,
    /// The age of the ping that is on its way.
    ping_ticks: Option<i32>,
    /// How long an answer is thought to take at worst.
    slowness_ticks: i32,
    /// It gets nothing but pings until it answers one.
    suspect: bool,
}

impl Router {
    pub fn new(topology: Topology) -> Self {
        let (leaders, links, outbox) = Default::default();
        Self { topology, leaders, links, outbox, last_id: 0 }
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn learn(&mut self, topology: &Topology) {
        if topology.version > self.topology.version {
            self.topology = topology.clone();
            self.links.retain(|node, link| link.open > 0 || topology.nodes.contains_key(node));
        }
    }

    /// The best guess at the shard's leader, unless every candidate is suspect.
    pub fn leader(&mut self, shard: ShardId) -> Option<NodeId> {
        match self.leaders.get(&shard).copied() {
            Some(node) if self.is_usable(node) => Some(node),
            failed => self.try_next(shard, failed),
        }
    }

    /// A replica to read from: the `turn`th of the followers, then the leader, and so on around.
    pub fn follower(&mut self, shard: ShardId, spread: u64, turn: u64) -> Option<NodeId> {
        let leader = self.leader(shard)?;
        let replicas = self.topology.shards.get(&shard)?.replicas.iter().copied();
        let mut nodes: Vec<_> = replicas.filter(|&n| n != leader && self.is_usable(n)).collect();
        let first = spread as usize % nodes.len().max(1);
        nodes.rotate_left(first);
        nodes.push(leader);
        Some(nodes[turn as usize % nodes.len()])
    }

    /// Notes that `node` does not lead. True if the hint is worth following without a pause.
    pub fn redirect(&mut self, shard: ShardId, node: NodeId, hint: Option<NodeId>) -> bool {
        if let Some(leader) = hint.filter(|&hint| hint != node && self.is_usable(hint)) {
            self.leaders.insert(shard, leader);
            return true;
        }
        if self.leaders.get(&shard) == Some(&node) {
            self.try_next(shard, Some(node));
        }
        false
    }

    /// Any usable node, a different one for each `turn`.
    pub fn any(&self, turn: u64) -> Option<NodeId> {
        let nodes = self.topology.nodes.keys().copied();
        let usable: Vec<_> = nodes.filter(|&node| self.is_usable(node)).collect();
        usable.get(turn as usize % usable.len().max(1)).copied()
    }

    fn try_next(&mut self, shard: ShardId, failed: Option<NodeId>) -> Option<NodeId> {
        let mut nodes: Vec<_> = self.topology.shards.get(&shard)?.holders().collect();
        let tried = nodes.iter().position(|&node| Some(node) == failed).map_or(0, |at| at + 1);
        nodes.rotate_left(tried);
        let next = nodes.into_iter().find(|&node| self.is_usable(node))?;
        self.leaders.insert(shard, next);
        Some(next)
    }

    fn is_usable(&self, node: NodeId) -> bool {
        self.topology.nodes.contains_key(&node) && !self.links.get(&node).is_some_and(|l| l.suspect)
    }

    /// Sends a request that stays open until [`Router::close`].
    pub fn open(&mut self, node: NodeId, request: impl FnOnce(RequestId) -> Request) -> RequestId {
        self.last_id += 1;
        let id = RequestId(self.last_id);
        let link = self.links.entry(node).or_default();
        (link.open, link.silent_ticks) = (link.open + 1, link.silent_ticks.max(0));
        self.send(node, request(id));
        id
    }

    pub fn close(&mut self, node: NodeId) {
        self.links.get_mut(&node).expect("a link outlives its requests").open -= 1;
    }

    pub fn send(&mut self, node: NodeId, request: Request) {
        self.outbox.push_back(Transmit::Send(node, request));
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.outbox.pop_front()
    }

    pub fn heard(&mut self, node: NodeId, is_pong: bool) {
        let Some(link) = self.links.get_mut(&node) else { return };
        link.silent_ticks = if is_pong { -RESPITE_TICKS } else { 0 };
        if let Some(round_trip_ticks) = link.ping_ticks.take_if(|_| is_pong) {
            link.slowness_ticks = 4 * round_trip_ticks;
        }
        // That round trip may have been the end of an outage, so another is timed.
        if std::mem::take(&mut link.suspect) && link.ping_ticks.is_none() {
            link.ping_ticks = Some(0);
            self.send(node, Request::Ping);
        }
    }

    /// Notes a broken connection. What was queued for it must not reach the next one.
    pub fn lost(&mut self, node: NodeId) {
        self.outbox.retain(|transmit| !matches!(transmit, Transmit::Send(to, _) if *to == node));
        let link = self.links.entry(node).or_default();
        (link.suspect, link.ping_ticks) = (true, None);
        link.silent_ticks = PING_TICKS - REDIAL_TICKS;
    }

    /// Pings quiet nodes, and hangs up on silent ones, which it returns.
    pub fn tick(&mut self) -> Vec<NodeId> {
        let mut silent = Vec::new();
        for (&node, link) in &mut self.links {
            if link.open == 0 && !link.suspect && link.ping_ticks.is_none() {
                link.silent_ticks = 0;
                continue;
            }
            link.silent_ticks += 1;
            link.ping_ticks = link.ping_ticks.map(|ticks| ticks + 1);
            let patience = link.slowness_ticks.clamp(PATIENCE_TICKS, MAX_PATIENCE_TICKS);
            if link.silent_ticks >= PING_TICKS && link.ping_ticks.is_none() {
                link.ping_ticks = Some(0);
                self.outbox.push_back(Transmit::Send(node, Request::Ping));
            } else if link.silent_ticks >= PING_TICKS + patience {
                link.slowness_ticks = 2 * patience;
                self.outbox.push_back(Transmit::HangUp(node));
                silent.push(node);
            }
        }
        silent
    }
}
