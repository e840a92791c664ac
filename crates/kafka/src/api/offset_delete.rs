//! OffsetDelete: forgets a group's offsets in topics that none of its members reads.

use std::collections::BTreeSet;

use kafka_protocol::ResponseError::{self, GroupSubscribedToTopic};
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::{OffsetDeleteRequest, OffsetDeleteResponse};
use tagline_metadata::Right;

use super::{RequestContext, code_of};
use crate::broker::tag_of;
use crate::groups::Partition;

pub async fn serve(
    call: &RequestContext<'_>,
    request: OffsetDeleteRequest,
) -> OffsetDeleteResponse {
    let streams =
        Vec::from_iter(request.topics.iter().map(|it| call.caller.stream(Right::Read, &it.name)));
    let mut partitions = BTreeSet::new();
    for (topic, stream) in request.topics.iter().zip(&streams) {
        let known = topic.partitions.iter().filter(|it| tag_of(stream, it.partition_index).is_ok());
        partitions.extend(known.map(|it| (topic.name.to_string(), it.partition_index)));
    }
    let subscribed = match delete(call, &request.group_id, partitions).await {
        Ok(subscribed) => subscribed,
        Err(error) => return OffsetDeleteResponse::default().with_error_code(error.code()),
    };
    let topics = request.topics.into_iter().zip(streams).map(|(topic, stream)| {
        let verdict = if subscribed.contains(topic.name.as_str()) {
            Err(GroupSubscribedToTopic)
        } else {
            Ok(())
        };
        let answers = topic.partitions.iter().map(|it| {
            OffsetDeleteResponsePartition::default()
                .with_partition_index(it.partition_index)
                .with_error_code(code_of(&tag_of(&stream, it.partition_index).and(verdict)))
        });
        OffsetDeleteResponseTopic::default()
            .with_partitions(answers.collect())
            .with_name(topic.name)
    });
    OffsetDeleteResponse::default().with_topics(topics.collect())
}

async fn delete(
    call: &RequestContext<'_>,
    group: &str,
    partitions: BTreeSet<Partition>,
) -> Result<BTreeSet<String>, ResponseError> {
    let coordinator_handle = call.caller.settled_coordinator(group).await?;
    coordinator_handle
        .surely(|coordinator, _| coordinator.delete_offsets(group, partitions))
        .await?
}
