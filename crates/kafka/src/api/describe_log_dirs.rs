//! DescribeLogDirs: this node's one data directory, and what is retained of the partitions in it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use kafka_protocol::ResponseError::{self, ClusterAuthorizationFailed, KafkaStorageError};
use kafka_protocol::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use kafka_protocol::messages::{DescribeLogDirsRequest, DescribeLogDirsResponse, TopicName};
use tagline_log::{Failure, TagInfo};
use tagline_metadata::Right;

use super::{RequestContext, code_of, list_offsets};
use crate::broker::tag_of;

const CONCURRENT_SEARCHES: usize = 128;

pub async fn serve(
    call: &RequestContext<'_>,
    request: DescribeLogDirsRequest,
) -> DescribeLogDirsResponse {
    let directory = describe(call, request).await;
    DescribeLogDirsResponse::default()
        .with_error_code(code_of(&directory))
        .with_results(Vec::from_iter(directory))
}

async fn describe(
    call: &RequestContext<'_>,
    request: DescribeLogDirsRequest,
) -> Result<DescribeLogDirsResult, ResponseError> {
    if !call.caller.may(Right::Admin, "") {
        return Err(ClusterAuthorizationFailed);
    }
    let (node, client, catalog) =
        (call.broker.host.node, &call.broker.host.client, call.broker.catalog());
    let mut tags = BTreeSet::new();
    if request.topics.is_none() {
        tags.extend(catalog.streams.values().flat_map(|stream| stream.tags()));
    }
    for topic in request.topics.unwrap_or_default() {
        let stream = call.caller.visible_stream(&topic.topic);
        tags.extend(topic.partitions.iter().flat_map(|&index| tag_of(&stream, index)));
    }
    tags.retain(|&tag| {
        catalog.shards.get(&catalog.home(tag)).is_some_and(|it| it.replicas.contains(&node))
    });

    let size = |info: TagInfo| async move {
        let first = client.first(&info).await?;
        let own = first.map_or(0, |it| info.total_bytes.saturating_sub(it.bytes_before));
        Ok::<_, Failure>((info.tag, own + info.live_survivors().map_or(0, |it| it.bytes)))
    };
    let infos = list_offsets::describe(call.broker, tags).await.into_values();
    let sizes = futures::stream::iter(infos).map(size).buffered(CONCURRENT_SEARCHES);
    let mut topics = BTreeMap::<u32, Vec<_>>::new();
    for (tag, bytes) in sizes.try_collect::<Vec<_>>().await.or(Err(KafkaStorageError))? {
        let partition =
            DescribeLogDirsPartition::default().with_partition_index(tag.index() as i32);
        topics.entry(tag.space()).or_default().push(partition.with_partition_size(bytes as i64));
    }
    let topics = topics.into_iter().filter_map(|(space, partitions)| {
        let name = TopicName(catalog.stream_in(space)?.name.clone().into());
        Some(DescribeLogDirsTopic::default().with_name(name).with_partitions(partitions))
    });
    let status = client.status(node).await.or(Err(KafkaStorageError))?;
    Ok(DescribeLogDirsResult::default()
        .with_log_dir(catalog.nodes.get(&node).map(|it| it.dir.clone()).unwrap_or_default().into())
        .with_topics(topics.collect())
        .with_total_bytes(status.disk_bytes.saturating_add(status.room_bytes) as i64)
        .with_usable_bytes(status.room_bytes as i64))
}
