//! Surveys of the cluster, from which metadata is made: who leads, and which nodes are alive.
//!
//! A survey needs a connection to every node, and a Kafka client asks any node that it likes. In a large
//! cluster that one would seldom have the connections, and making hundreds takes a small machine longer
//! than the client is kept waiting. So followers of the control shard, which have little else to do,
//! make the surveys for all. They need neither the controller nor a majority for it, and if none of them
//! answers, a node makes its own. A crowd keeps those followers busy, so there other nodes do it.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_log::{NodeId, ShardId, Topology};
use tagline_metadata::protocol::{ClusterSurvey, Reply, Request};
use tagline_metadata::{Catalog, SurveyRequest};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::broker::Broker;
use crate::leader_cache;

/// In a cluster of up to this many nodes, each makes its own surveys.
const SMALL_CLUSTER_NODES: usize = 12;
/// So many surveyors are asked at once. One then has its connections ready when another's rack is lost.
const SURVEYORS_ASKED: usize = 2;
/// Among how many of a crowd's last nodes they are sought.
const CANDIDATES: usize = 32;
/// Longer than any survey takes.
const SURVEYOR_PATIENCE: Duration = Duration::from_secs(1);
/// How long a node looks by itself for the leaders that a surveyor has not found.
const SECOND_LOOK_PATIENCE: Duration = Duration::from_millis(100);

/// A fresh survey that names the leaders of those of `shards` that have one.
pub async fn obtain(broker: &Broker, shards: &[ShardId]) -> ClusterSurvey {
    let Ok(Some(mut survey)) = timeout(SURVEYOR_PATIENCE, delegate(broker, shards)).await else {
        return make(broker, shards).await;
    };
    let missing = shards.iter().copied().filter(|shard| !survey.leaders.contains_key(shard));
    let found = broker.leaders.leaders(&Vec::from_iter(missing), SECOND_LOOK_PATIENCE).await;
    survey.alive.extend(found.values().map(|leader| leader.node).chain([broker.host.node]));
    survey.leaders.extend(found);
    survey
}

/// Makes the surveys that other nodes ask for.
pub async fn serve_other_nodes(broker: Weak<Broker>, mut requests: mpsc::Receiver<SurveyRequest>) {
    while let Some(mut request) = requests.recv().await
        && let Some(broker) = broker.upgrade()
    {
        let catalog = broker.catalog();
        request.shards.retain(|shard| catalog.shards.contains_key(shard));
        // A node that has only just started knows of no other, and its answer would say so.
        if catalog.version > 0 {
            tokio::spawn(async move {
                let survey = make(&broker, &request.shards).await;
                request.answer(survey);
            });
        }
    }
}

fn is_large(catalog: &Catalog) -> bool {
    catalog.nodes.len() > SMALL_CLUSTER_NODES
}

/// The nodes that `me` should ask, best first. The first replica is usually the controller's.
fn surveyors(catalog: &Catalog, me: NodeId) -> Vec<NodeId> {
    let control = catalog.shards.get(&ShardId::CONTROL).filter(|_| is_large(catalog));
    let control = Vec::from_iter(control.iter().flat_map(|place| &place.replicas).rev().copied());
    let is_crowd = catalog.nodes.len() > Topology::CROWD_NODES;
    let surveyors = if is_crowd { surveyors_of_crowd(catalog, &control) } else { control };
    let is_surveyor = surveyors.iter().take(SURVEYORS_ASKED).any(|&node| node == me);
    if is_surveyor { Vec::new() } else { surveyors }
}

/// As many as the `control` shard has nodes, each on another rack if possible. A cluster's last founders lead least.
fn surveyors_of_crowd(catalog: &Catalog, control: &[NodeId]) -> Vec<NodeId> {
    let others = catalog.nodes.iter().rev().filter(|(id, _)| !control.contains(id));
    let (mut last, mut racks) = (Vec::from_iter(others.take(CANDIDATES)), BTreeSet::new());
    last.sort_by_cached_key(|(_, node)| !racks.insert(&node.rack));
    last.into_iter().take(control.len()).map(|(&id, _)| id).collect()
}

/// What the first surveyor to answer says.
async fn delegate(broker: &Broker, shards: &[ShardId]) -> Option<ClusterSurvey> {
    let request = Request::Survey(shards.to_vec());
    let ask = |node| broker.host.admin.ask(node, &request);
    let mut surveyors = surveyors(&broker.catalog(), broker.host.node).into_iter();
    let mut answers =
        FuturesUnordered::from_iter(surveyors.by_ref().take(SURVEYORS_ASKED).map(ask));
    loop {
        match answers.next().await? {
            Some(Reply::Survey(survey)) => return Some(survey),
            _ => answers.extend(surveyors.next().map(ask)),
        }
    }
}

/// Asks the leaders and the nodes themselves.
async fn make(broker: &Broker, shards: &[ShardId]) -> ClusterSurvey {
    let (catalog, me, cache) = (broker.catalog(), broker.host.node, &broker.leaders);
    let others = catalog.nodes.keys().copied().filter(|&node| node != me);
    // A client that is told of a silent node may dial it for ten seconds. Among many nodes, most lead
    // nothing, so only an answer shows that they are there.
    let alive = async {
        match is_large(&catalog) {
            true => cache.answering(others.collect()).await,
            false => others.filter(|&node| cache.seems_alive(node)).collect(),
        }
    };
    let (mut alive, leaders) = tokio::join!(alive, cache.leaders(shards, leader_cache::WAIT));

    // A node that should lead and does not may have frozen since it last answered. Clients give up the
    // requests that they have there as soon as it is left out, and otherwise only when those time out.
    let preferred = |shard| catalog.shards.get(shard)?.replicas.first().copied();
    let mut doubted = BTreeSet::from_iter(
        leaders
            .iter()
            .filter_map(|(shard, leader)| preferred(shard).filter(|&it| it != leader.node)),
    );
    if is_large(&catalog) {
        // The asker may yet find a missing leader. And the rest of a node's rack may have gone with it.
        doubted.extend(shards.iter().filter(|it| !leaders.contains_key(it)).filter_map(preferred));
        let rack_of = |node: &NodeId| catalog.nodes.get(node).map(|node| node.rack.as_str());
        let racks = BTreeSet::from_iter(doubted.iter().map(rack_of));
        doubted.extend(alive.iter().filter(|node| racks.contains(&rack_of(node))));
    }
    let silent = cache.silent(&doubted & &alive).await;
    alive.retain(|node| !silent.contains(node));
    alive.extend(leaders.values().map(|leader| leader.node).chain([me]));
    ClusterSurvey { leaders, alive }
}
