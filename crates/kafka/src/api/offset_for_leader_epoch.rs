//! OffsetForLeaderEpoch: where a consumer must go back to, if a restore has taken its records back.
//!
//! It names the [epoch](crate::leader_epoch) of the last batch that it read, and is told where that
//! epoch ends. Any epoch that is not a batch's ends where the partition does.

use std::time::Instant;

use futures::StreamExt;
use kafka_protocol::ResponseError::{self, NotLeaderOrFollower, RequestTimedOut};
use kafka_protocol::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use kafka_protocol::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use tagline_log::TagInfo;

use super::fetch::Question;
use super::list_offsets::describe;
use super::{Call, Library, code_of};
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
        questions.extend(topic.partitions.iter().map(|it| {
            let question =
                Question { batch_epoch: it.leader_epoch, leader_epoch: it.current_leader_epoch };
            (tag_of(&stream, it.partition), question)
        }));
    }
    let infos =
        describe(call.door, questions.iter().filter_map(|(tag, _)| tag.ok()).collect()).await;
    // A search is large, so each is made only when its turn comes.
    let searches = questions.into_iter().map(|(tag, question)| {
        let info = tag.and_then(|tag| infos.get(&tag).ok_or(NotLeaderOrFollower));
        async move { answer(call, info?, question).await }
    });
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

async fn answer(call: &Call<'_>, info: &TagInfo, question: Question) -> Result<u64, ResponseError> {
    let validations = &call.caller.validations;
    // Only librdkafka can be moved past the epoch that it names before it has the answer.
    // An unknown name may be one that an application has given it.
    let may_move =
        matches!(*call.caller.library.lock(), Library::Librdkafka { .. } | Library::Unknown { .. });
    let is_served = validations.lock().is_served(info.tag);
    let end = match may_move && is_served {
        // Its position comes from this connection's records, which no restore has undone.
        true => info.end_offset(),
        false => end_of_epoch(&call.door.host.client, info, question.batch_epoch).await?,
    };
    let mut validations = validations.lock();
    if may_move
        && end < info.end_offset()
        && !validations.has_stood_still(info.tag, question, Instant::now())
    {
        // It then asks again in half a second, and fetches nothing meanwhile.
        return Err(RequestTimedOut);
    }
    validations.note_check(info.tag, end);
    Ok(end)
}
