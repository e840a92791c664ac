//! OffsetCommit: answered once the offsets are on a majority of disks.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError::{self, OffsetMetadataTooLarge};
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::{OffsetCommitRequest, OffsetCommitResponse};
use tagline_control::Right;

use super::{Call, code_of};
use crate::door::tag_of;
use crate::groups::{Committed, Identity, Partition};
use crate::leader_epoch::is_a_batchs;

const MAX_METADATA_BYTES: usize = 4096;

pub async fn serve(call: &Call<'_>, request: OffsetCommitRequest) -> OffsetCommitResponse {
    // With too early an epoch, a successor would go back and read records again.
    let keeps_epochs = call.caller.library.lock().commits_true_epochs();
    // Of a partition that is named several times, only the last offset is saved.
    let (mut offsets, mut checks) = (BTreeMap::new(), Vec::new());
    for topic in &request.topics {
        let stream = call.caller.stream(Right::Read, &topic.name);
        for partition in &topic.partitions {
            let metadata = partition.committed_metadata.as_deref().unwrap_or_default();
            let tag = match metadata.len() {
                ..=MAX_METADATA_BYTES => tag_of(&stream, partition.partition_index),
                _ => Err(OffsetMetadataTooLarge),
            };
            if let Ok(tag) = tag {
                let (space, offset) = (tag.space(), partition.committed_offset);
                // A leader's epoch may be from before a restore. Java would then ignore every leader.
                let batch_epoch = Some(partition.committed_leader_epoch)
                    .filter(|&it| keeps_epochs && is_a_batchs(it));
                let committed = Committed { space, offset, batch_epoch, metadata: metadata.into() };
                offsets.insert((topic.name.to_string(), partition.partition_index), committed);
            }
            checks.push(tag);
        }
    }
    let committed = commit(call, &request, Vec::from_iter(offsets)).await;

    let mut checks = checks.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut checks).map(|(partition, check)| {
            OffsetCommitResponsePartition::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(code_of(&check.and(committed)))
        });
        OffsetCommitResponseTopic::default()
            .with_partitions(answers.collect())
            .with_name(topic.name)
    });
    OffsetCommitResponse::default().with_topics(topics.collect())
}

async fn commit(
    call: &Call<'_>,
    request: &OffsetCommitRequest,
    offsets: Vec<(Partition, Committed)>,
) -> Result<(), ResponseError> {
    let who = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id_or_member_epoch,
    };
    let (group, user) = (&request.group_id, call.caller.user());
    let seat = call.caller.seat(group)?;
    seat.surely(|coordinator, now| coordinator.commit(now, group, user, who, offsets)).await?
}
