//! Metadata: the nodes, the topics, and who leads each partition.
//!
//! Most clients are told only of live nodes and proven leaders. But librdkafka, when it asks for
//! offsets, takes a leader that is missing from its last answers as final, and does not ask again
//! for a quarter of an hour. So it is told of every node that holds a shard, and where there is no
//! leader this node stands in, since any node can give offsets.
//!
//! A client that shows signs of writing or reading gets no stand-in. It asks again by itself, and
//! leaders that come and go can lead it [astray](crate::compat::misrouted_clients).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Instant;

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{BrokerId, MetadataRequest, MetadataResponse, TopicName};
use tagline_log::{NodeId, ShardId};
use tagline_metadata::protocol::ClusterSurvey;
use tagline_metadata::{Catalog, Edit, Node, Right, check_name};

use super::{ApiError, ClientContext, RequestContext, acls, code_of, topics};
use crate::broker::Found;
use crate::cluster_survey;
use crate::error::CloseReason;
use crate::leader_epoch::{LeaderTerm, NO_EPOCH, leader_epoch};

pub async fn serve(
    call: &RequestContext<'_>,
    request: MetadataRequest,
) -> Result<MetadataResponse, CloseReason> {
    let RequestContext { broker, caller, .. } = *call;
    let mut unknown_ids = BTreeSet::new();
    let name_of = |topic: MetadataRequestTopic| {
        if topic.topic_id.is_nil() {
            return topic.name;
        }
        let stream = caller.stream_with_id(topic.topic_id);
        unknown_ids.extend(stream.is_err().then_some(topic.topic_id));
        stream.ok().map(|stream| TopicName(stream.name.clone().into()))
    };
    // Version 0 cannot say null, so there an empty list means every topic.
    let names: BTreeSet<TopicName> = match request.topics {
        Some(topics) if call.version() > 0 || !topics.is_empty() => {
            topics.into_iter().filter_map(name_of).collect()
        }
        _ => {
            let catalog = broker.catalog();
            let visible = catalog.streams.keys().filter(|name| caller.may_see(name));
            visible.map(|name| TopicName(name.clone().into())).collect()
        }
    };
    let mut may_create = request.allow_auto_topic_creation && broker.catalog().settings.auto_create;
    let mut streams = Vec::new();
    for name in &names {
        streams.push(match caller.visible_stream(name) {
            Err(UnknownTopicOrPartition) if may_create && caller.may(Right::Admin, name) => {
                create(caller, name).await
            }
            Err(UnknownTopicOrPartition) if check_name(name).is_err() => Err(InvalidTopicException),
            found => found,
        });
        may_create &= !matches!(streams.last(), Some(Err(LeaderNotAvailable)));
    }

    let catalog = broker.catalog();
    let tags = streams.iter().flatten().flat_map(|stream| stream.tags());
    let mut shards: BTreeSet<_> = tags.map(|tag| catalog.home(tag)).collect();
    let is_any_unknown = streams.iter().any(Result::is_err) || !unknown_ids.is_empty();
    shards.extend(is_any_unknown.then_some(ShardId::CONTROL));
    let shards = Vec::from_iter(shards);

    let library = *caller.library.lock();
    // By default librdkafka's producers allow topics to be created, and its consumers do not.
    let is_at_work =
        request.allow_auto_topic_creation || caller.moves_records.load(Ordering::Relaxed);
    let is_librdkafka =
        library.is_librdkafka() || !is_at_work && caller.may_be_librdkafka.load(Ordering::Relaxed);
    let may_hang_up =
        !library.needs_a_first_answer() || caller.requests.load(Ordering::Relaxed) > 1;
    let ClusterSurvey { leaders, alive } = tokio::select! {
        biased;
        survey = cluster_survey::obtain(broker, &shards) => survey,
        () = broker.leaders.cut_off(), if may_hang_up => return Err(CloseReason::CutOff),
    };
    // A node that reaches few others may be the one that is lost. It must not make clients forget
    // the rest, and if it has nothing to offer, they should ask one of them.
    let is_outnumbered = 2 * alive.len() <= catalog.nodes.len();
    if may_hang_up && is_outnumbered && leaders.is_empty() && !shards.is_empty() {
        return Err(CloseReason::CutOff);
    }
    let epoch_of = |tag, shard| {
        Some(leader_epoch(&catalog, tag, LeaderTerm::During(leaders.get(&shard)?.term)))
    };
    let stand_in = (is_librdkafka && !is_at_work).then_some(&broker.host.node);
    let holders = BTreeSet::from_iter(catalog.shards.values().flat_map(|it| it.holders()));
    let brokers = catalog.nodes.iter().filter(|&(&id, _)| {
        is_outnumbered || alive.contains(&id) || is_librdkafka && holders.contains(&id)
    });

    let leader_of = |shard| leaders.get(&shard).map(|leader| &leader.node).or(stand_in);
    let led_home = |&shard| (shard, home(&catalog, shard, leader_of(shard), &alive));
    let homes: BTreeMap<_, _> = shards.iter().map(led_home).collect();
    let mut misrouted = caller.misrouted.lock();
    misrouted.forget_the_gone(Instant::now());
    let is_any_hung_up_on = is_librdkafka && {
        let mut hung_up_on = broker.hung_up_on.lock();
        hung_up_on.forget_the_gone(Instant::now());
        !hung_up_on.is_empty()
    };
    let mut is_stuck = |topic: &str, index| {
        misrouted.take(topic, index)
            || is_any_hung_up_on
                && broker.hung_up_on.lock().take((caller.address, caller.user(), topic), index)
    };
    // Out of touch with the control shard, this node cannot know that there is no such topic.
    let is_in_touch = leaders.contains_key(&ShardId::CONTROL);
    let if_sure = |error| if is_in_touch { error } else { LeaderNotAvailable };
    let topics = names.into_iter().zip(streams).map(|(name, stream)| {
        let stream = stream.map_err(if_sure);
        let partitions = stream.iter().flat_map(|stream| stream.tags()).zip(0..);
        let partitions = partitions.map(|(tag, index)| {
            let shard = catalog.home(tag);
            let told = if is_stuck(&name, index) {
                home(&catalog, shard, None, &alive)
            } else {
                let epoch = epoch_of(tag, shard).unwrap_or(NO_EPOCH);
                homes[&shard].clone().with_leader_epoch(epoch)
            };
            told.with_partition_index(index)
        });
        MetadataResponseTopic::default()
            .with_partitions(partitions.collect())
            .with_error_code(code_of(&stream))
            .with_topic_id(stream.as_ref().map(|it| broker.topic_id(it)).unwrap_or_default())
            .with_topic_authorized_operations(match request.include_topic_authorized_operations {
                true => acls::operations_on_topic(caller, &name),
                false => acls::NOT_ASKED,
            })
            .with_name(Some(name))
    });
    let unknown = unknown_ids.into_iter().map(|id| {
        let topic = MetadataResponseTopic::default().with_topic_id(id);
        // Earlier versions have no way to leave the name out.
        let name = (call.version() < 12).then(TopicName::default);
        topic.with_name(name).with_error_code(if_sure(UnknownTopicId).code())
    });
    Ok(MetadataResponse::default()
        .with_cluster_authorized_operations(match request.include_cluster_authorized_operations {
            true => acls::operations_on_cluster(caller),
            false => acls::NOT_ASKED,
        })
        .with_cluster_id(Some(broker.host.client.cluster().id.to_string().into()))
        // Every node passes changes on to the controller.
        .with_controller_id(broker_id(broker.host.node))
        .with_brokers(brokers.map(|(&id, node)| describe_broker(id, node)).collect())
        .with_topics(topics.chain(unknown).collect()))
}

async fn create(caller: &ClientContext<'_>, name: &str) -> Found {
    let edit = Edit::CreateStream { name: name.into(), partitions: None, limits: Vec::new() };
    match topics::edit(caller, edit).await {
        Err(ApiError(error @ (InvalidTopicException | PolicyViolation), _)) => Err(error),
        _ => caller.visible_stream(name).or(Err(LeaderNotAvailable)),
    }
}

/// What is said of every partition on `shard`.
fn home(
    catalog: &Catalog,
    shard: ShardId,
    leader: Option<&NodeId>,
    alive: &BTreeSet<NodeId>,
) -> MetadataResponsePartition {
    let mut replicas = catalog.shards.get(&shard).map(|it| it.replicas.clone()).unwrap_or_default();
    replicas.extend(leader.filter(|leader| !replicas.contains(leader)));
    let those = |are_alive| {
        let those = replicas.iter().filter(|node| alive.contains(node) == are_alive);
        those.copied().map(broker_id).collect()
    };
    MetadataResponsePartition::default()
        .with_error_code(code_of(&leader.ok_or(LeaderNotAvailable)))
        .with_leader_id(leader.copied().map_or(BrokerId(-1), broker_id))
        .with_isr_nodes(those(true))
        .with_offline_replicas(those(false))
        .with_replica_nodes(replicas.into_iter().map(broker_id).collect())
}

/// A node as Kafka clients are told of it.
pub fn describe_broker(id: NodeId, node: &Node) -> MetadataResponseBroker {
    let (host, port) = node.kafka_address.rsplit_once(':').unwrap_or((&node.kafka_address, ""));
    MetadataResponseBroker::default()
        .with_node_id(broker_id(id))
        .with_host(host.trim_matches(['[', ']']).to_owned().into())
        .with_port(port.parse().unwrap_or(9092))
        .with_rack((!node.rack.is_empty()).then(|| node.rack.clone().into()))
}

pub fn broker_id(node: NodeId) -> BrokerId {
    BrokerId(node.0 as i32)
}
