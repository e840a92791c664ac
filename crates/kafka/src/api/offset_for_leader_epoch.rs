//! OffsetForLeaderEpoch: where a consumer must go back to, if the log was rolled back under it.
//!
//! It names the [epoch](crate::leader_epoch) of the last batch that it read, and is told where that
//! epoch ends. Any epoch that is not a batch's ends where the partition does.
//!
//! librdkafka asks while a fetch may be in flight, and compares the answer with where that fetch has
//! taken it meanwhile. So a client is told where an epoch ends only once it has stood still, unless it
//! is known to wait for the answer.

use std::time::{Duration, Instant};

use futures::StreamExt;
use kafka_protocol::ResponseError::{self, NotLeaderOrFollower, RequestTimedOut};
use kafka_protocol::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use kafka_protocol::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use rustc_hash::{FxHashMap, FxHashSet};
use tagline_log::{Tag, TagInfo};

use super::list_offsets::describe;
use super::{RequestContext, code_of};
use crate::broker::tag_of;
use crate::leader_epoch::NO_EPOCH;
use crate::partitions::end_of_epoch;

const CONCURRENT_SEARCHES: usize = 256;
/// Ample for librdkafka to hand a partition to its new leader's thread, after which it drops what the
/// old leader sends. It asks again after twice this time.
const HANDOVER_TIME: Duration = Duration::from_millis(250);

/// What one connection has shown of its consumer's positions.
#[derive(Default)]
pub struct EpochChecks {
    /// The partitions whose records it has carried. No rollback has come since.
    served: FxHashSet<Tag>,
    /// The last question about each partition that was put off, and when it first came.
    put_off: FxHashMap<Tag, (Question, Instant)>,
}

/// The epochs that a request names for a partition.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Question {
    /// That of the last batch that the client has read.
    batch_epoch: i32,
    leader_epoch: i32,
}

impl EpochChecks {
    /// Notes that records of these partitions are being sent.
    pub fn note_served(&mut self, tags: impl Iterator<Item = Tag>) {
        self.served.extend(tags);
    }

    /// Whether the client has been asking this for so long that no earlier fetch can move it on.
    fn has_stood_still(&mut self, tag: Tag, question: Question, now: Instant) -> bool {
        let first = self.put_off.entry(tag).or_insert((question, now));
        if first.0 != question {
            *first = (question, now);
        }
        now.duration_since(first.1) >= HANDOVER_TIME
    }
}

pub async fn serve(
    call: &RequestContext<'_>,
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
        describe(call.broker, questions.iter().filter_map(|(tag, _)| tag.ok()).collect()).await;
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

async fn answer(
    call: &RequestContext<'_>,
    info: &TagInfo,
    question: Question,
) -> Result<u64, ResponseError> {
    let checks = &call.caller.epoch_checks;
    let may_move = !call.caller.library.lock().waits_for_epoch_checks();
    if may_move && checks.lock().served.contains(&info.tag) {
        return Ok(info.end_offset());
    }
    let end = end_of_epoch(&call.broker.host.client, info, question.batch_epoch).await?;
    if may_move
        && end < info.end_offset()
        && !checks.lock().has_stood_still(info.tag, question, Instant::now())
    {
        // It then asks again in half a second, and fetches nothing meanwhile.
        return Err(RequestTimedOut);
    }
    Ok(end)
}
