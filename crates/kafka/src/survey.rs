//! Surveys of the cluster, from which metadata is made: who leads, and which nodes are alive.
//!
//! A survey needs a connection to every node, and a Kafka client asks any node that it likes. In a large
//! cluster that one would seldom have the connections, and making hundreds takes a small machine longer
//! than the client is kept waiting. So the followers of the control shard, which have little else to do,
//! make the surveys for all. They need neither the controller nor a majority for it, and if none of them
//! answers, a node makes its own.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tagline_control::protocol::{Reply, Request, Survey, decode, encode};
use tagline_control::{Catalog, SurveyRequest};
use tagline_log::{NodeId, ShardId};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::{Door, scout};

/// In a cluster of up to this many nodes, each makes its own surveys.
const SMALL_CLUSTER_NODES: usize = 12;
/// So many surveyors are asked at once. One then has its connections ready when another's rack is lost.
const SURVEYORS_ASKED: usize = 2;
/// Longer than any survey takes.
const SURVEYOR_PATIENCE: Duration = Duration::from_secs(1);
/// After a survey that lacks a leader, the wait for another surveyor that may have found it.
const SECOND_OPINION_PATIENCE: Duration = Duration::from_millis(100);

/// A fresh survey that names the leaders of those of `shards` that have one.
pub async fn obtain(door: &Door, shards: &[ShardId]) -> Survey {
    let mut survey = match delegate(door, shards).await {
        Some(survey) => survey,
        None => make(door, shards).await,
    };
    survey.alive.insert(door.host.node);
    survey
}

/// Makes the surveys that other nodes ask for.
pub async fn serve_other_nodes(door: Weak<Door>, mut requests: mpsc::Receiver<SurveyRequest>) {
    while let Some(mut request) = requests.recv().await
        && let Some(door) = door.upgrade()
    {
        let catalog = door.catalog();
        request.shards.retain(|shard| catalog.shards.contains_key(shard));
        // A node that has only just started knows of no other, and its answer would say so.
        if catalog.version > 0 {
            tokio::spawn(async move {
                let survey = make(&door, &request.shards).await;
                request.answer(survey);
            });
        }
    }
}

/// The nodes that `me` should ask, best first. The first replica is usually the controller's.
fn surveyors(catalog: &Catalog, me: NodeId) -> Vec<NodeId> {
    let is_large = catalog.nodes.len() > SMALL_CLUSTER_NODES;
    let control = catalog.shards.get(&ShardId::CONTROL).filter(|_| is_large);
    let surveyors = Vec::from_iter(control.iter().flat_map(|place| &place.replicas).rev().copied());
    let is_surveyor = surveyors.iter().take(SURVEYORS_ASKED).any(|&node| node == me);
    if is_surveyor { Vec::new() } else { surveyors }
}

/// What the surveyors say, unless there are none or none answers.
async fn delegate(door: &Door, shards: &[ShardId]) -> Option<Survey> {
    let ask = async |node| {
        let question = encode(&Request::Survey(shards.to_vec()));
        match decode(&door.host.client.ask(node, question).await.ok()?)? {
            Reply::Survey(survey) => Some(survey),
            _ => None,
        }
    };
    let mut surveyors = surveyors(&door.catalog(), door.host.node).into_iter();
    let mut answers =
        FuturesUnordered::from_iter(surveyors.by_ref().take(SURVEYORS_ASKED).map(&ask));
    let (mut deadline, mut best) = (Instant::now() + SURVEYOR_PATIENCE, None::<Survey>);
    while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
        match answer {
            Some(survey) if survey.leaders.len() == shards.len() => return Some(survey),
            Some(survey) => {
                deadline = deadline.min(Instant::now() + SECOND_OPINION_PATIENCE);
                best = best.into_iter().chain([survey]).max_by_key(|survey| survey.leaders.len());
            }
            None => answers.extend(surveyors.next().map(&ask)),
        }
    }
    best
}

/// Asks the leaders and the nodes themselves. Only a node that has answered is named: a client that is
/// told of a silent one may dial it for ten seconds.
async fn make(door: &Door, shards: &[ShardId]) -> Survey {
    let (catalog, me, scout) = (door.catalog(), door.host.node, &door.scout);
    let others = catalog.nodes.keys().copied().filter(|&node| node != me);
    let (leaders, mut alive) =
        tokio::join!(scout.leaders(shards, scout::WAIT), scout.alive(others));

    // A node that should lead and does not may have frozen since it last answered. Clients give up the
    // requests that they have there as soon as it is left out, and otherwise only when those time out.
    let displaced = leaders.iter().filter_map(|(shard, leader)| {
        let preferred = *catalog.shards.get(shard)?.replicas.first()?;
        (preferred != leader.node && alive.contains(&preferred)).then_some(preferred)
    });
    let mut silent = scout.silent(displaced.collect()).await;
    // The rest of its rack may have gone with it.
    let rack_of = |node: &NodeId| catalog.nodes.get(node).map(|node| node.rack.as_str());
    let racks = BTreeSet::from_iter(silent.iter().map(rack_of));
    let neighbours =
        alive.iter().filter(|node| !silent.contains(node) && racks.contains(&rack_of(node)));
    silent.extend(scout.silent(neighbours.copied().collect()).await);

    alive.retain(|node| !silent.contains(node));
    alive.extend(leaders.values().map(|leader| leader.node).chain([me]));
    Survey { leaders, alive }
}
