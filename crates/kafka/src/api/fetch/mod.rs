//! Fetch: a long poll that is woken by the commit.
//!
//! Only committed records exist here, so both isolation levels read alike.

mod gather;
mod session;
mod wait;

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{FetchRequest, FetchResponse, TopicName};
use tagline_log::Tag;

pub use self::session::Session;
use super::{Call, code_of, millis};
use crate::partitions::Standing;

const MAX_ANSWER_BYTES: usize = 16 << 20;
const MAX_WAIT: Duration = Duration::from_secs(30);

/// One partition that a client is reading.
struct Want {
    topic: TopicName,
    partition: i32,
    offset: u64,
    max_bytes: usize,
    /// Its tag, or the error that the next answer gives for it.
    tag: Result<Tag, ResponseError>,
    /// None until the partition has a tail.
    standing: Option<Standing>,
    /// The end, as the shard's leader gave it during this request.
    confirmed_end: Option<u64>,
    records: Bytes,
    /// The end that the session's last answer gave.
    told_end: Option<u64>,
}

pub async fn serve(call: &Call<'_>, request: FetchRequest) -> FetchResponse {
    call.caller.moves_records.store(true, Ordering::Relaxed);
    let earlier = call.caller.fetch_session.lock().take();
    let mut session = match Session::of(call.caller, earlier, &request) {
        Ok(session) => session,
        Err(error) => return FetchResponse::default().with_error_code(error.code()),
    };
    let max_wait = millis(request.max_wait_ms).min(MAX_WAIT);
    wait::until_ready(call, &mut session.wants, request.min_bytes.max(0) as usize, max_wait).await;
    let max_bytes = (request.max_bytes.max(0) as usize).min(MAX_ANSWER_BYTES);
    gather::records(call.door, &mut session, max_bytes).await;

    let mut topics = Vec::<FetchableTopicResponse>::new();
    for want in &mut session.wants {
        if want.tag == Err(ResponseError::NotLeaderOrFollower) {
            call.caller.strays.lock().refuse(&want.topic, want.partition, Instant::now());
        }
        let Some(news) = want.take_news() else { continue };
        match topics.last_mut() {
            Some(last) if last.topic == want.topic => last.partitions.push(news),
            _ => {
                let topic = FetchableTopicResponse::default().with_topic(want.topic.clone());
                topics.push(topic.with_partitions(vec![news]));
            }
        }
    }
    let response = FetchResponse::default().with_session_id(session.id()).with_responses(topics);
    *call.caller.fetch_session.lock() = session.is_lasting().then_some(session);
    response
}

impl Want {
    /// What the client has not been told yet, if anything.
    fn take_news(&mut self) -> Option<PartitionData> {
        let end = self.standing.map(|standing| standing.end).max(self.confirmed_end.take());
        let end = end.filter(|_| self.tag.is_ok());
        if end.is_some() && end == self.told_end && self.records.is_empty() {
            return None;
        }
        self.told_end = end;
        let end = end.map_or(-1, |end| end as i64);
        let news = PartitionData::default()
            .with_partition_index(self.partition)
            .with_error_code(code_of(&self.tag))
            .with_high_watermark(end)
            .with_last_stable_offset(end);
        Some(news.with_records(Some(std::mem::take(&mut self.records))))
    }
}
