//! TxnOffsetCommit: answered once the offsets are saved as pending, and the notice that will commit them is staged.

use futures::future::try_join;
use kafka_protocol::ResponseError::{
    self, CoordinatorLoadInProgress, InvalidProducerEpoch, ProducerFenced, UnknownTopicOrPartition,
};
use kafka_protocol::messages::txn_offset_commit_response::{
    TxnOffsetCommitResponsePartition, TxnOffsetCommitResponseTopic,
};
use kafka_protocol::messages::{TxnOffsetCommitRequest, TxnOffsetCommitResponse};
use tagline_metadata::Right;

use super::deleted_topic_check::doubted_spaces;
use super::offset_commit::{Positions, add_position};
use super::{RequestContext, code_of};
use crate::groups::{Identity, shard_of, stage_notice};

pub async fn serve(
    call: &RequestContext<'_>,
    request: TxnOffsetCommitRequest,
) -> TxnOffsetCommitResponse {
    let (mut offsets, mut checks) = (Positions::new(), Vec::new());
    for topic in &request.topics {
        let stream = call.caller.stream(Right::Read, &topic.name);
        checks.extend(topic.partitions.iter().map(|it| {
            add_position(
                &mut offsets,
                &stream,
                it.partition_index,
                it.committed_offset,
                it.committed_metadata.as_deref(),
            )
        }));
    }
    let saved = save(call, &request, offsets).await;
    let saved = saved.map_err(|error| match error {
        ProducerFenced => InvalidProducerEpoch,
        // It is the only error after which KafkaJS sends this request again. Others that use its version do so too.
        CoordinatorLoadInProgress if call.version() == 1 => UnknownTopicOrPartition,
        _ => error,
    });

    let mut checks = checks.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut checks).map(|(partition, check)| {
            TxnOffsetCommitResponsePartition::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(code_of(&check.and(saved)))
        });
        TxnOffsetCommitResponseTopic::default()
            .with_partitions(answers.collect())
            .with_name(topic.name)
    });
    TxnOffsetCommitResponse::default().with_topics(topics.collect())
}

async fn save(
    call: &RequestContext<'_>,
    request: &TxnOffsetCommitRequest,
    offsets: Positions,
) -> Result<(), ResponseError> {
    let holder = call.caller.holder(
        &request.transactional_id,
        *request.producer_id,
        request.producer_epoch,
    )?;
    let who = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id_or_member_epoch,
    };
    let (group, broker) = (request.group_id.as_str(), call.broker);
    let coordinator_handle = call.caller.coordinator_handle(group)?;
    let spaces = offsets.values().map(|(tag, _)| tag.space()).collect();
    let positions = Vec::from_iter(offsets.iter().map(|(partition, it)| (partition, it.1.offset)));
    let (shard, arrival) = (shard_of(&broker.catalog(), group), call.arrival((group, positions)));
    let (id, doubted) = try_join(
        broker.transactions.meant_by_offsets(holder, shard, arrival),
        doubted_spaces(call, group, spaces),
    )
    .await?;
    let added = coordinator_handle.hastily(|coordinator, now| {
        let catalog = broker.catalog();
        if !doubted.is_empty()
            || offsets.values().any(|(tag, _)| catalog.is_dead_space(tag.space()))
        {
            return Err(CoordinatorLoadInProgress);
        }
        let offsets = offsets.into_iter().map(|(partition, (_, committed))| (partition, committed));
        coordinator.add_pending(now, group, who, (holder, id), offsets.collect())
    })?;
    if added == Err(CoordinatorLoadInProgress) {
        // The offsets of transactions that have ended may be in the way, and need not be when it is sent again.
        broker.offset_settler(&coordinator_handle).catch_up(Some(group)).await?;
    }
    added?;
    try_join(coordinator_handle.confirm(), stage_notice(&broker.host, group, holder.owner, id))
        .await
        .map(drop)
}
