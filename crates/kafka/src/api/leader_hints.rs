//! Says who leads, in the same answer that says that this node does not (KIP-951).
//!
//! The client then goes there at once, where it would have backed off and asked for metadata. A node
//! that is cut off from its peers cannot find out who has replaced it. It names one of them all the
//! same, which either leads or gives a better hint.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;
use std::time::Duration;

use kafka_protocol::ResponseError::NotLeaderOrFollower;
use kafka_protocol::messages::metadata_response::MetadataResponseBroker;
use kafka_protocol::messages::{
    BrokerId, FetchResponse, ProduceResponse, fetch_response, produce_response,
};
use tagline_log::{NodeId, ShardId, Tag};
use tagline_metadata::Catalog;
use tokio::sync::watch;

use super::metadata::{broker_id, describe_broker};
use super::{ClientContext, RequestContext};
use crate::Broker;
use crate::broker::tag_of;
use crate::leader_epoch::{LeaderTerm, leader_epoch};

/// The first versions whose answers have room for a leader's address.
const PRODUCE_VERSION: i16 = 10;
const FETCH_VERSION: i16 = 16;
/// Enough for a handover. The answer is not held up for a whole election, because those behind it on
/// the connection may be for healthy shards.
const PATIENCE: Duration = Duration::from_millis(100);

pub async fn add_to_produce(
    caller: &ClientContext<'_>,
    version: i16,
    response: &mut ProduceResponse,
) {
    let mut answers = response.responses.iter().flat_map(|topic| &topic.partition_responses);
    if version < PRODUCE_VERSION || answers.all(|it| it.error_code != NotLeaderOrFollower.code()) {
        return;
    }
    caller.broker.host.farewell.note_redirect();
    let mut refused = Vec::new();
    for topic in &mut response.responses {
        let stream = match version {
            super::produce::TOPIC_ID_VERSION.. => caller.stream_with_id(topic.topic_id),
            _ => caller.visible_stream(&topic.name),
        };
        for answer in &mut topic.partition_responses {
            if answer.error_code == NotLeaderOrFollower.code()
                && let Ok(tag) = tag_of(&stream, answer.index)
            {
                refused.push((tag, &mut answer.current_leader));
            }
        }
    }
    let brokers = fill_in(caller, refused, |hint, id, epoch| {
        (hint.leader_id, hint.leader_epoch) = (id, epoch);
    });
    response.node_endpoints.extend(brokers.await.into_iter().map(|broker| {
        let endpoint = produce_response::NodeEndpoint::default().with_node_id(broker.node_id);
        endpoint.with_host(broker.host).with_port(broker.port).with_rack(broker.rack)
    }));
}

pub async fn add_to_fetch(call: &RequestContext<'_>, response: &mut FetchResponse) {
    let mut refused = Vec::new();
    for topic in response.responses.iter_mut().filter(|_| call.version() >= FETCH_VERSION) {
        for answer in &mut topic.partitions {
            // A fetch is also refused to make its client notice new partitions in the metadata.
            if answer.error_code == NotLeaderOrFollower.code()
                && let stream = call.caller.stream_with_id(topic.topic_id)
                && let Ok(tag) = tag_of(&stream, answer.partition_index)
                && !call.broker.leads(call.broker.home(tag))
            {
                refused.push((tag, &mut answer.current_leader));
            }
        }
    }
    let brokers = fill_in(call.caller, refused, |hint, id, epoch| {
        (hint.leader_id, hint.leader_epoch) = (id, epoch);
    });
    response.node_endpoints.extend(brokers.await.into_iter().map(|broker| {
        let endpoint = fetch_response::NodeEndpoint::default().with_node_id(broker.node_id);
        endpoint.with_host(broker.host).with_port(broker.port).with_rack(broker.rack)
    }));
}

/// Has `fill` put a leader and its epoch in each partition's hint. Returns the brokers so named.
async fn fill_in<H>(
    ClientContext { broker, .. }: &ClientContext<'_>,
    refused: Vec<(Tag, &mut H)>,
    fill: impl Fn(&mut H, BrokerId, i32),
) -> Vec<MetadataResponseBroker> {
    if refused.is_empty() {
        return Vec::new();
    }
    let catalog = broker.catalog();
    let shards = BTreeSet::from_iter(refused.iter().map(|&(tag, _)| catalog.home(tag)));
    let leaders = broker.leaders.leaders(&Vec::from_iter(shards), PATIENCE).await;
    let mut brokers = BTreeMap::new();
    for (tag, hint) in refused {
        let shard = catalog.home(tag);
        // What was found a moment ago may be this node's own lead, which it has just lost.
        let found =
            leaders.get(&shard).filter(|it| it.node != broker.host.node || broker.leads(shard));
        let found = found.map(|leader| (leader.node, LeaderTerm::During(leader.term)));
        if let Some((id, reign)) = found.or_else(|| guess(broker, &catalog, shard))
            && let Some(node) = catalog.nodes.get(&id)
        {
            fill(hint, broker_id(id), leader_epoch(&catalog, tag, reign));
            brokers.entry(id).or_insert_with(|| describe_broker(id, node));
        }
    }
    brokers.into_values().collect()
}

/// Only a former leader may guess. Anyone else could outbid a leader that is still in office.
fn guess(broker: &Broker, catalog: &Catalog, shard: ShardId) -> Option<(NodeId, LeaderTerm)> {
    let term = *broker.ended_terms.lock().get(&shard).filter(|_| !broker.leads(shard))?;
    let successor = broker.host.successors.borrow().get(&shard).copied();
    // A node that has deleted its replica knows only where the shard has gone.
    let preferred = || catalog.shards.get(&shard)?.replicas.first().copied();
    let heir = successor.or_else(preferred).filter(|&id| id != broker.host.node)?;
    Some((heir, LeaderTerm::After(term)))
}

/// Notes each lead that the node gains or loses, and starts on what its clients are about to ask.
pub async fn watch_leads(
    broker: Weak<Broker>,
    mut leading: watch::Receiver<BTreeMap<ShardId, u64>>,
) {
    let mut before = BTreeMap::new();
    leading.mark_changed();
    while leading.changed().await.is_ok()
        && let Some(broker) = broker.upgrade()
    {
        let now = leading.borrow_and_update().clone();
        let next_space = broker.host.catalog.borrow().next_space();
        let begun = now.iter().filter(|&(id, term)| before.get(id) != Some(term));
        let time = std::time::Instant::now();
        broker.lead_times.lock().extend(begun.clone().map(|(&id, &term)| (id, (term, time))));
        broker.lead_starts.lock().extend(begun.map(|(&id, &term)| (id, (term, next_space))));
        let ended =
            Vec::from_iter(before.into_iter().filter(|(id, term)| now.get(id) != Some(term)));
        if !ended.is_empty() {
            broker.ended_terms.lock().extend(ended);
            broker.leaders.call_witnesses();
        }
        before = now;
    }
}
