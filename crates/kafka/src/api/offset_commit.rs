//! OffsetCommit: answered once the offsets are on a majority of disks.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress, OffsetMetadataTooLarge};
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::{OffsetCommitRequest, OffsetCommitResponse};
use tagline_log::Tag;
use tagline_metadata::Right;

use super::deleted_topic_check::doubted_spaces;
use super::{RequestContext, code_of};
use crate::broker::{Found, tag_of};
use crate::groups::{Committed, Identity, Partition};

const MAX_METADATA_BYTES: usize = 4096;
/// The first version that names topics by id.
const TOPIC_ID_VERSION: i16 = 10;

pub(super) type Positions = BTreeMap<Partition, (Tag, Committed)>;

pub async fn serve(
    call: &RequestContext<'_>,
    request: OffsetCommitRequest,
) -> OffsetCommitResponse {
    let (mut offsets, mut checks) = (BTreeMap::new(), Vec::new());
    for topic in &request.topics {
        let stream = match call.version() {
            TOPIC_ID_VERSION.. => call.caller.stream_by_id(Right::Read, topic.topic_id),
            _ => call.caller.stream(Right::Read, &topic.name),
        };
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
    let committed = commit(call, &request, offsets).await;
    let fails_whole = call.caller.library.lock().retries_only_whole_commits();
    let outcome = |tag: Tag| match &committed {
        // A client tries again after this, and stays with its coordinator.
        Ok(unchecked) if unchecked.contains(&tag) || fails_whole && !unchecked.is_empty() => {
            Err(CoordinatorLoadInProgress)
        }
        Ok(_) => Ok(()),
        Err(error) => Err(*error),
    };

    let mut checks = checks.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut checks).map(|(partition, check)| {
            OffsetCommitResponsePartition::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(code_of(&check.and_then(outcome)))
        });
        OffsetCommitResponseTopic::default()
            .with_partitions(answers.collect())
            .with_name(topic.name)
            .with_topic_id(topic.topic_id)
    });
    OffsetCommitResponse::default().with_topics(topics.collect())
}

/// Of a partition that is named several times, only the last offset is kept.
pub(super) fn add_position(
    positions: &mut Positions,
    stream: &Found,
    partition: i32,
    offset: i64,
    metadata: Option<&str>,
) -> Result<Tag, ResponseError> {
    let metadata = metadata.unwrap_or_default();
    if metadata.len() > MAX_METADATA_BYTES {
        return Err(OffsetMetadataTooLarge);
    }
    let (tag, stream) = (tag_of(stream, partition)?, stream.as_ref().map_err(|error| *error)?);
    let committed =
        Committed { space: tag.space(), offset, unused_epoch: None, metadata: metadata.into() };
    positions.insert((stream.name.clone(), partition), (tag, committed));
    Ok(tag)
}

/// Gives the partitions whose offsets were left out, because they could not be checked.
async fn commit(
    call: &RequestContext<'_>,
    request: &OffsetCommitRequest,
    offsets: Positions,
) -> Result<BTreeSet<Tag>, ResponseError> {
    let who = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id_or_member_epoch,
    };
    let (group, user) = (&request.group_id, call.caller.user());
    let coordinator_handle = call.caller.coordinator_handle(group)?;
    let tags = || offsets.values().map(|&(tag, _)| tag);
    let doubted = doubted_spaces(call, group, tags().map(|tag| tag.space()).collect()).await?;
    let mut unchecked = BTreeSet::from_iter(tags().filter(|tag| doubted.contains(&tag.space())));
    coordinator_handle
        .surely(|coordinator, now| {
            // If the topic has been deleted since the check, its successor may have an offset by now.
            let catalog = call.broker.catalog();
            let tags = offsets.values().map(|&(tag, _)| tag);
            unchecked.extend(tags.filter(|tag| catalog.is_dead_space(tag.space())));
            let checked = offsets.into_iter().filter(|(_, (tag, _))| !unchecked.contains(tag));
            let offsets =
                checked.map(|(partition, (_, committed))| (partition, committed)).collect();
            coordinator.commit(now, group, user, who, offsets)
        })
        .await??;
    Ok(unchecked)
}
