//! OffsetForLeaderEpoch: where a consumer must go back to, if a restore has taken its records back.
//!
//! It names the [epoch](crate::leader_epoch) of the last batch that it read, and is told where that
//! epoch would be in the log, if the log has lost it. Any other epoch ends where the partition does.

use futures::StreamExt;
use kafka_protocol::ResponseError::NotLeaderOrFollower;
use kafka_protocol::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use kafka_protocol::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};

use super::list_offsets::describe;
use super::{Call, code_of};
use crate::door::tag_of;
use crate::leader_epoch::NO_EPOCH;
use crate::partitions::end_of_epoch;

const CONCURRENT_SEARCHES: usize = 256;

pub async fn serve(
    call: &Call<'_>,
    request: OffsetForLeaderEpochRequest,
) -> OffsetForLeaderEpochResponse {
    let mut questions = Vec::new();
    for topic in &request.topics {
        let stream = call.caller.visible_stream(&topic.topic);
        let asked = topic.partitions.iter();
        questions.extend(asked.map(|it| (tag_of(&stream, it.partition), it.leader_epoch)));
    }
    let infos =
        describe(call.door, questions.iter().filter_map(|(tag, _)| tag.ok()).collect()).await;
    let mut searches = Vec::new();
    for (tag, epoch) in questions {
        let info = tag.and_then(|tag| infos.get(&tag).ok_or(NotLeaderOrFollower));
        searches.push(async move {
            let is_being_served = call.caller.validations.lock().is_served(info?.tag);
            let end = end_of_epoch(&call.door.host.client, info?, epoch, is_being_served).await?;
            call.caller.validations.lock().note_check(info?.tag, end);
            Ok(end)
        });
    }
    let ends = futures::stream::iter(searches).buffered(CONCURRENT_SEARCHES);
    let mut ends = ends.collect::<Vec<_>>().await.into_iter();

    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut ends).map(|(asked, end)| {
            EpochEndOffset::default()
                .with_partition(asked.partition)
                .with_error_code(code_of(&end))
                .with_leader_epoch(if end.is_ok() { asked.leader_epoch } else { NO_EPOCH })
                .with_end_offset(end.map_or(-1, |end| end as i64))
        });
        let result = OffsetForLeaderTopicResult::default().with_partitions(answers.collect());
        result.with_topic(topic.topic)
    });
    OffsetForLeaderEpochResponse::default().with_topics(topics.collect())
}
