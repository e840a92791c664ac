//! Fetch: a long poll that is woken by the commit.
//!
//! Only committed records exist here, so both isolation levels read alike.

mod changelogs;
mod encode;
mod gather;
mod session;
mod wait;

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse, TopicName};
use tagline_log::{Tag, TagInfo};
use tagline_metadata::Right;
use uuid::Uuid;

use super::{ClientContext, RequestContext, code_of, leader_hints, millis};
use crate::broker::Found;
use crate::compat::streams_state::restores_stores;
use crate::error::CloseReason;
use crate::partitions::OffsetStatus;
use crate::rope::Rope;

pub use self::session::Session;

const MAX_ANSWER_BYTES: usize = 16 << 20;
const MAX_WAIT: Duration = Duration::from_secs(30);
/// A consumer before last offsets without records does not wait for a commit. This keeps it from spinning.
const LOST_TAIL_PAUSE: Duration = Duration::from_millis(100);

/// The first version that names topics by id.
const TOPIC_ID_VERSION: i16 = 13;

/// A topic as the client names it.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Topic {
    Name(TopicName),
    Id(Uuid),
}

/// One partition that a client is reading.
struct Want {
    topic: Topic,
    partition: i32,
    offset: u64,
    max_bytes: usize,
    /// Its tag, or the error that the next answer gives for it.
    tag: Result<Tag, ResponseError>,
    /// None until the partition has a tail.
    standing: Option<OffsetStatus>,
    /// The end, as the shard's leader gave it during this request.
    confirmed_end: Option<u64>,
    /// Whether this request has found that only offsets without records follow.
    is_past_last_record: bool,
    records: Rope,
    /// The start and the end that the session's last answer gave.
    told: Option<(Option<u64>, u64)>,
}

/// About how much memory the partitions that a request names take until it is answered. Each may be
/// asked about in the log, whose answer is in memory twice, and may be queued for a read of its history.
pub fn memory_bytes(request: &FetchRequest) -> usize {
    let partitions: usize = request.topics.iter().map(|it| it.partitions.len()).sum();
    partitions * (size_of::<Want>() + 2 * size_of::<TagInfo>() + size_of::<OffsetStatus>())
}

pub async fn serve(call: &RequestContext<'_>, request: FetchRequest) -> Result<Rope, CloseReason> {
    call.caller.moves_records.store(true, Ordering::Relaxed);
    let earlier = call.caller.fetch_session.lock().take();
    let mut session = match Session::of(call.caller, earlier, &request, call.version()) {
        Ok(session) => session,
        Err(error) => return call.encode(&FetchResponse::default().with_error_code(error.code())),
    };
    let max_wait = millis(request.max_wait_ms).min(MAX_WAIT);
    let min_bytes = request.min_bytes.max(0) as usize;
    let max_bytes = (request.max_bytes.max(0) as usize).min(MAX_ANSWER_BYTES);
    // It may be large, and the wait may be long.
    drop(request);
    let deadline = tokio::time::Instant::now() + max_wait.min(LOST_TAIL_PAUSE);
    wait::until_ready(call, &mut session.wants, min_bytes, max_wait).await;
    let library = *call.caller.library.lock();
    gather::records(call.broker, &mut session, max_bytes, library).await;
    if restores_stores(library, call.header.client_id.as_deref().unwrap_or_default()) {
        Box::pin(changelogs::mind_gaps(call.broker, &mut session.wants)).await;
    }
    let has_nothing = session.wants.iter().all(|it| it.tag.is_ok() && it.records.is_empty());
    if has_nothing && session.wants.iter().any(|it| it.is_past_last_record) {
        tokio::time::sleep_until(deadline).await;
    }
    let served = session.wants.iter().filter(|want| !want.records.is_empty());
    call.caller.epoch_checks.lock().note_served(served.filter_map(|want| want.tag.ok()));

    let mut topics = Vec::<FetchableTopicResponse>::new();
    let (mut last_topic, mut records) = (None, Vec::new());
    for want in &mut session.wants {
        if want.tag == Err(ResponseError::NotLeaderOrFollower)
            && let Ok(stream) = want.topic.find(call.caller)
        {
            call.caller.misrouted.lock().refuse(&stream.name, want.partition, Instant::now());
        }
        let Some(news) = want.take_news() else { continue };
        records.push(std::mem::take(&mut want.records));
        match topics.last_mut() {
            Some(last) if last_topic == Some(&want.topic) => last.partitions.push(news),
            _ => topics.push(want.topic.answer().with_partitions(vec![news])),
        }
        last_topic = Some(&want.topic);
    }
    let mut response =
        FetchResponse::default().with_session_id(session.id()).with_responses(topics);
    *call.caller.fetch_session.lock() = session.is_lasting().then_some(session);
    leader_hints::add_to_fetch(call, &mut response).await;
    encode::frame(call.header.correlation_id, call.version(), &response, records)
}

impl Topic {
    /// Its stream, if the client may read that.
    fn find(&self, caller: &ClientContext<'_>) -> Found {
        match self {
            Self::Name(name) => caller.stream(Right::Read, name),
            Self::Id(id) => caller.stream_by_id(Right::Read, *id),
        }
    }

    fn answer(&self) -> FetchableTopicResponse {
        match self {
            Self::Name(name) => FetchableTopicResponse::default().with_topic(name.clone()),
            Self::Id(id) => FetchableTopicResponse::default().with_topic_id(*id),
        }
    }
}

impl Want {
    /// What the client has not been told yet, if anything, without the records.
    fn take_news(&mut self) -> Option<PartitionData> {
        // A consumer may be in a gap after the last record. It is then at the end.
        let end = self.standing.map(|standing| standing.end).max(self.confirmed_end.take());
        let is_at_end = std::mem::take(&mut self.is_past_last_record);
        let end = end.map(|end| if is_at_end { self.offset } else { end.max(self.offset) });
        let start = self.standing.and_then(|standing| standing.start);
        let bounds = end.filter(|_| self.tag.is_ok()).map(|end| (start, end));
        if bounds.is_some() && bounds == self.told && self.records.is_empty() {
            return None;
        }
        self.told = bounds;
        let (start, end) =
            bounds.map_or((-1, -1), |(start, end)| (start.map_or(-1, |it| it as i64), end as i64));
        let news = PartitionData::default()
            .with_partition_index(self.partition)
            .with_error_code(code_of(&self.tag))
            .with_log_start_offset(start)
            .with_high_watermark(end)
            .with_last_stable_offset(end);
        Some(news.with_records(Some(Default::default())))
    }
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};

    use super::*;

    #[test]
    fn each_partition_counts_with_its_state_and_the_logs_answer_about_it() {
        let topic = FetchTopic::default().with_partitions(vec![FetchPartition::default(); 5000]);
        let request = FetchRequest::default().with_topics(vec![topic; 2]);
        assert!(memory_bytes(&request) >= 10_000 * size_of::<(Want, TagInfo)>());
    }
}
