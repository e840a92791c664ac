//! OffsetFetch: a group's committed offsets, none of which is older than an answered commit.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponsePartition, OffsetFetchResponseTopic,
};
use kafka_protocol::messages::{OffsetFetchRequest, OffsetFetchResponse, TopicName};

use super::{Call, code_of};
use crate::groups::{Committed, Partition};

pub async fn serve(call: &Call<'_>, request: OffsetFetchRequest) -> OffsetFetchResponse {
    let offsets = offsets(call, &request.group_id).await;
    let code = code_of(&offsets);
    let offsets = offsets.unwrap_or_default();

    let mut wanted = BTreeMap::<TopicName, Vec<i32>>::new();
    match request.topics {
        Some(topics) => topics.into_iter().for_each(|topic| {
            wanted.entry(topic.name).or_default().extend(topic.partition_indexes);
        }),
        None => offsets.keys().for_each(|(topic, partition)| {
            wanted.entry(TopicName(topic.clone().into())).or_default().push(*partition);
        }),
    }
    let topics = wanted.into_iter().map(|(name, mut partitions)| {
        partitions.sort_unstable();
        partitions.dedup();
        let mut key = (name.to_string(), 0);
        let answers = partitions.into_iter().map(|partition| {
            key.1 = partition;
            let committed = offsets.get(&key);
            let metadata = committed.map(|it| it.metadata.clone()).unwrap_or_default();
            OffsetFetchResponsePartition::default()
                .with_partition_index(partition)
                .with_error_code(code)
                .with_committed_offset(committed.map_or(-1, |it| it.offset))
                .with_metadata(Some(metadata.into()))
        });
        OffsetFetchResponseTopic::default().with_partitions(answers.collect()).with_name(name)
    });
    OffsetFetchResponse::default().with_error_code(code).with_topics(topics.collect())
}

/// Offsets in a deleted stream do not carry over to a new one of its name.
async fn offsets(
    call: &Call<'_>,
    group: &str,
) -> Result<BTreeMap<Partition, Committed>, ResponseError> {
    let seat = call.caller.seat(group)?;
    let offsets =
        seat.surely(|coordinator, _| coordinator.ledger().offsets(group).cloned()).await?;
    let (mut offsets, catalog) = (offsets.unwrap_or_default(), call.door.catalog());
    offsets.retain(|(topic, _), committed| {
        call.caller.may_see(topic) && !catalog.is_dead_space(committed.space)
    });
    Ok(offsets)
}
