//! Finding out who leads each shard and which nodes are alive, to tell clients where to go.
//!
//! Nothing is asked unless a client wants to know, and clients that ask together share the
//! [questions](crate::single_flight). A leader is named only on fresh proof: a client that is sent to a
//! frozen node waits out its whole request timeout, whereas one that is told of no leader asks again
//! at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tagline_log::{Client, Leader, NodeId, ShardId, Symptom};
use tokio::time::sleep;

use crate::Host;
use crate::single_flight::{SingleFlight, SingleFlightMap};

/// How long a client is kept waiting for an answer: long enough for most elections.
pub const WAIT: Duration = Duration::from_millis(500);
/// If the node that led last has not answered after this long, all replicas are asked, this often.
const HEDGE: Duration = Duration::from_millis(25);
/// When many shards are sought at once, it is this long for each. The questions themselves take time.
const HEDGE_PER_SHARD: Duration = Duration::from_micros(500);
/// How long a survey waits for a node that it has no reason to doubt.
const NODE_WAIT: Duration = Duration::from_millis(300);
/// A node is cut off if none of so many others answers a probe.
const WITNESSES: usize = 5;
/// How long a node has to answer when there is reason to doubt it, or the way to it.
const PROBE_WAIT: Duration = Duration::from_millis(150);

/// How long an answer is passed on without asking again.
const LEADER_FRESHNESS: Duration = Duration::from_millis(20);
/// In a crowd it is this long for each shard that is sought, so that a surveyor asks at most 1,000 times a second.
const FRESHNESS_PER_SHARD: Duration = Duration::from_millis(1);
const PROBE_FRESHNESS: Duration = Duration::from_millis(100);
const NODE_FRESHNESS: Duration = Duration::from_secs(1);

/// A node that clients cannot reach is kept from them for this long, so that they give up their
/// requests to it. After that they must try it again, or it would never learn that they can.
const HIDING_TIME: Duration = Duration::from_secs(10);

/// When each node first and last said that clients cannot reach it.
type Sightings = Mutex<BTreeMap<NodeId, (Instant, Instant)>>;

pub struct LeaderCache {
    host: Host,
    leaders: SingleFlightMap<ShardId, Leader>,
    nodes: SingleFlightMap<NodeId, ()>,
    suspects: SingleFlightMap<NodeId, ()>,
    unreachable: Arc<Sightings>,
    any_witness: SingleFlightMap<(), ()>,
}

impl LeaderCache {
    pub fn new(host: Host) -> Self {
        Self {
            host,
            leaders: SingleFlightMap::new(WAIT, LEADER_FRESHNESS),
            nodes: SingleFlightMap::new(WAIT, NODE_FRESHNESS),
            suspects: SingleFlightMap::new(PROBE_WAIT, PROBE_FRESHNESS),
            unreachable: Arc::default(),
            any_witness: SingleFlightMap::new(PROBE_WAIT, PROBE_FRESHNESS),
        }
    }

    /// The leaders of those of `shards` that are found within `patience` of the first question.
    pub async fn leaders(
        &self,
        shards: &[ShardId],
        patience: Duration,
    ) -> BTreeMap<ShardId, Leader> {
        let hedge = (HEDGE_PER_SHARD * shards.len() as u32).clamp(HEDGE, WAIT / 2);
        let find = |shard| find_leader(self.host.clone(), shard, hedge);
        let is_crowd = self.host.catalog.borrow().nodes.len() > tagline_log::Topology::CROWD_NODES;
        let paced_shards = if is_crowd { shards.len() as u32 } else { 0 };
        let freshness = LEADER_FRESHNESS.max(FRESHNESS_PER_SHARD * paced_shards);
        let start = |&shard| (shard, self.leaders.start_with(shard, freshness, || find(shard)));
        let mut leaders = BTreeMap::new();
        for (shard, search) in Vec::from_iter(shards.iter().map(start)) {
            let leader = self.leaders.outcome(shard, search, patience).await;
            leaders.extend(leader.map(|leader| (shard, leader)));
        }
        leaders
    }

    /// Whether `node` answered when it was last asked. This never waits.
    pub fn seems_alive(&self, node: NodeId) -> bool {
        self.call(node).is_hopeful()
    }

    /// Those of `nodes` that have answered within about the last second, or do so soon.
    pub async fn answering(&self, nodes: Vec<NodeId>) -> BTreeSet<NodeId> {
        let mut answering = BTreeSet::new();
        for (node, call) in Vec::from_iter(nodes.into_iter().map(|it| (it, self.call(it)))) {
            answering.extend(self.nodes.outcome(node, call, NODE_WAIT).await.map(|()| node));
        }
        answering
    }

    fn call(&self, node: NodeId) -> SingleFlight<()> {
        self.nodes.start(node, || any_answers(self.host.client.clone(), vec![node]))
    }

    /// Those of `nodes` that do not answer now, or have just found that clients cannot reach them.
    pub async fn silent(&self, nodes: BTreeSet<NodeId>) -> Vec<NodeId> {
        let probe = |node| probe(self.host.client.clone(), node, Arc::clone(&self.unreachable));
        let start = |node| (node, self.suspects.start(node, || probe(node)));
        let mut silent = Vec::new();
        for (node, search) in Vec::from_iter(nodes.into_iter().map(start)) {
            let answer = self.suspects.outcome(node, search, WAIT).await;
            silent.extend(answer.is_none().then_some(node));
        }
        silent
    }

    /// Ends only if this node leads nothing, and no other answers it. That shows sooner than a
    /// search for a leader fails, which has to outlast an election.
    pub async fn cut_off(&self) {
        sleep(HEDGE).await;
        let is_leading = || !self.host.leading.borrow().is_empty();
        if is_leading()
            || self.any_witness.outcome((), self.call_witnesses(), WAIT).await.is_some()
            || is_leading()
        {
            std::future::pending().await
        }
    }

    /// Starts to find out whether other nodes answer.
    pub fn call_witnesses(&self) -> SingleFlight<()> {
        self.any_witness.start((), || {
            let (catalog, me) = (self.host.catalog.borrow(), self.host.node);
            let others = catalog.nodes.range(me..).skip(1).chain(catalog.nodes.range(..me));
            // Nodes with neighbouring ids are often on one rack.
            let stride = (catalog.nodes.len() / (WITNESSES + 1)).max(1);
            let spread = others.map(|(&id, _)| id).skip(stride - 1).step_by(stride);
            let mut witnesses = Vec::from_iter(spread.take(WITNESSES));
            witnesses.extend(witnesses.is_empty().then_some(me));
            any_answers(self.host.client.clone(), witnesses)
        })
    }
}

/// The log's client would wait a third of a second for a silent node before it tried another.
async fn find_leader(
    Host { client, catalog, .. }: Host,
    shard: ShardId,
    hedge: Duration,
) -> Option<Leader> {
    let keep_asking = async |node| loop {
        match client.leadership(shard, Some(node)).await {
            Ok(leader) => return leader,
            Err(_) => sleep(hedge).await,
        }
    };
    let ask_all = async {
        sleep(hedge).await;
        let place = catalog.borrow().shards.get(&shard).cloned().unwrap_or_default();
        FuturesUnordered::from_iter(place.holders().map(keep_asking)).next().await
    };
    tokio::select! {
        found = client.leadership(shard, None) => found.ok(),
        Some(leader) = ask_all => Some(leader),
    }
}

async fn probe(client: Client, node: NodeId, unreachable: Arc<Sightings>) -> Option<()> {
    if client.status(node).await.ok()?.symptom != Some(Symptom::UnreachableByClients) {
        unreachable.lock().remove(&node);
        return Some(());
    }
    let (now, mut unreachable) = (Instant::now(), unreachable.lock());
    let known = unreachable.get(&node).filter(|&&(_, last)| now < last + 2 * HIDING_TIME);
    let first = known.map_or(now, |&(first, _)| first);
    unreachable.insert(node, (first, now));
    (now >= first + HIDING_TIME).then_some(())
}

async fn any_answers(client: Client, nodes: Vec<NodeId>) -> Option<()> {
    let answers = FuturesUnordered::from_iter(nodes.into_iter().map(|node| client.status(node)));
    answers.any(|answer| std::future::ready(answer.is_ok())).await.then_some(())
}
