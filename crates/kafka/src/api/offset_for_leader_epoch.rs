//! OffsetForLeaderEpoch: where a consumer must go back to, if its records were taken back.
//!
//! [None ever are](crate::leader_epoch), so every epoch ends where the partition does. Consumers ask
//! only about an epoch that their application gave them, but some use no epochs at all unless this
//! API is announced.

use kafka_protocol::ResponseError::NotLeaderOrFollower;
use kafka_protocol::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use kafka_protocol::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};

use super::list_offsets::describe;
use super::{Call, code_of};
use crate::door::tag_of;
use crate::leader_epoch::NO_EPOCH;

pub async fn serve(
    call: &Call<'_>,
    request: OffsetForLeaderEpochRequest,
) -> OffsetForLeaderEpochResponse {
    let mut tags = Vec::new();
    for topic in &request.topics {
        let stream = call.caller.visible_stream(&topic.topic);
        tags.extend(topic.partitions.iter().map(|asked| tag_of(&stream, asked.partition)));
    }
    let infos = describe(call.door, tags.iter().flatten().copied().collect()).await;
    let mut tags = tags.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut tags).map(|(asked, tag)| {
            let info = tag.and_then(|tag| infos.get(&tag).ok_or(NotLeaderOrFollower));
            EpochEndOffset::default()
                .with_partition(asked.partition)
                .with_error_code(code_of(&info))
                .with_leader_epoch(if info.is_ok() { asked.leader_epoch } else { NO_EPOCH })
                .with_end_offset(info.map_or(-1, |info| info.end_offset() as i64))
        });
        let result = OffsetForLeaderTopicResult::default().with_partitions(answers.collect());
        result.with_topic(topic.topic)
    });
    OffsetForLeaderEpochResponse::default().with_topics(topics.collect())
}
