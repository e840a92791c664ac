//! ListOffsets: the earliest offset, the latest, the first at a time, or that of the greatest timestamp.
//!
//! The shard's leader gives the answer, wherever it is, so any node can be asked.
//!
//! Where a gap in the offsets borders on either end of a partition, that end is given as the gap's start.
//! Clients compare their positions with the ends, and a position only moves by records.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use futures::{StreamExt, TryStreamExt};
use kafka_protocol::ResponseError::{self, InvalidRequest, NotLeaderOrFollower};
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use tagline_compaction::Log;
use tagline_log::{Tag, TagInfo};

use super::{RequestContext, code_of};
use crate::broker::{Broker, tag_of};
use crate::compat::streams_state::asks_for_changelog;
use crate::partitions::{ask_in_lots, log_start};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const MAX_TIMESTAMP: i64 = -3;
/// These are about tiered storage. Everything here is local.
const EARLIEST_LOCAL: i64 = -4;
const LATEST_TIERED: i64 = -5;
const EARLIEST_PENDING_UPLOAD: i64 = -6;
const UNKNOWN: i64 = -1;

const CONCURRENT_SEARCHES: usize = 32;

pub async fn serve(call: &RequestContext<'_>, request: ListOffsetsRequest) -> ListOffsetsResponse {
    let (library, client_id) = (*call.caller.library.lock(), call.header.client_id.as_deref());
    let mut questions = Vec::new();
    for topic in &request.topics {
        let stream = call.caller.visible_stream(&topic.name);
        let is_changelog = asks_for_changelog(library, client_id.unwrap_or_default(), &topic.name);
        for partition in &topic.partitions {
            let tag = tag_of(&stream, partition.partition_index);
            questions.push((tag, partition.timestamp, is_changelog));
        }
    }
    let is_start = |timestamp| matches!(timestamp, EARLIEST | EARLIEST_LOCAL);
    let starts = questions.iter().filter(|it| is_start(it.1)).filter_map(|it| it.0.ok());
    let starts = BTreeSet::from_iter(starts.map(|tag| (call.broker.home(tag), tag)));
    call.caller.seeker.begin(&Vec::from_iter(starts), Instant::now()).await;
    let infos =
        describe(call.broker, questions.iter().filter_map(|(tag, ..)| tag.ok()).collect()).await;
    // A search is large, so each is made only when its turn comes.
    let searches = questions.into_iter().map(|(tag, timestamp, is_changelog)| {
        let info = tag.and_then(|tag| infos.get(&tag).ok_or(NotLeaderOrFollower));
        async move {
            if is_changelog && timestamp == LATEST {
                return Ok((info?.end_offset() as i64, UNKNOWN));
            }
            let found = async { find(call.broker, info?, timestamp).await }.await;
            if let Some(tag) = tag.ok().filter(|_| is_start(timestamp)) {
                call.caller.seeker.note_told(tag, found.ok().map(|it| it.0 as u64));
            }
            found
        }
    });
    let found = futures::stream::iter(searches).buffered(CONCURRENT_SEARCHES);
    let mut found = found.collect::<Vec<_>>().await.into_iter();

    let topics = request.topics.into_iter().map(|topic| {
        let answers = topic.partitions.iter().zip(&mut found).map(|(partition, found)| {
            let (offset, timestamp) = found.unwrap_or((UNKNOWN, UNKNOWN));
            ListOffsetsPartitionResponse::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(code_of(&found))
                .with_offset(offset)
                .with_timestamp(timestamp)
        });
        ListOffsetsTopicResponse::default().with_partitions(answers.collect()).with_name(topic.name)
    });
    ListOffsetsResponse::default().with_topics(topics.collect())
}

/// The state of those tags whose shards answer. One of a deleted stream is left out, since the
/// client may mean a new stream of that name, which this node has yet to hear of.
pub async fn describe(broker: &Broker, tags: BTreeSet<Tag>) -> BTreeMap<Tag, TagInfo> {
    let survey = |_, lot: Vec<Tag>| async move { broker.host.client.survey(&lot).await };
    let answers = ask_in_lots(Vec::from_iter(tags), |&tag| broker.home(tag), survey);
    let infos = answers.await.into_iter().flatten().flatten();
    infos.filter(|info| !info.is_retired()).map(|info| (info.tag, info)).collect()
}

/// An offset, and its record's timestamp if that was the question.
async fn find(
    broker: &Broker,
    info: &TagInfo,
    timestamp: i64,
) -> Result<(i64, i64), ResponseError> {
    let client = &broker.host.client;
    let found = match timestamp {
        LATEST => Some((info.written_end(), UNKNOWN)),
        EARLIEST | EARLIEST_LOCAL => {
            Some((info.gaps.rewind(log_start(client, info).await?), UNKNOWN))
        }
        MAX_TIMESTAMP => newest(broker, info).await?,
        LATEST_TIERED | EARLIEST_PENDING_UPLOAD => None,
        0.. => search(broker, info, timestamp).await?,
        _ => return Err(InvalidRequest),
    };
    Ok(found.map_or((UNKNOWN, UNKNOWN), |(offset, time)| (offset as i64, time)))
}

async fn search(
    broker: &Broker,
    info: &TagInfo,
    time_ms: i64,
) -> Result<Option<(u64, i64)>, ResponseError> {
    let client = &broker.host.client;
    match broker
        .survivors
        .first_at_or_after(client, info, time_ms)
        .await
        .or(Err(NotLeaderOrFollower))?
    {
        None => broker.time_search.first_at_or_after(client, info, time_ms).await,
        found => Ok(found),
    }
}

/// The log knows the greatest timestamp so far. Only if that record is gone must the others be read.
async fn newest(broker: &Broker, info: &TagInfo) -> Result<Option<(u64, i64)>, ResponseError> {
    let client = &broker.host.client;
    if let Some(found) = search(broker, info, info.last.unwrap_or_default().peak_ms as i64).await? {
        return Ok(Some(found));
    }
    let compacted =
        broker.survivors.max_timestamp_ms(client, info).await.or(Err(NotLeaderOrFollower))?;
    let mut slices = Log::read(client, info.tag, info.trimmed, info.last.unwrap_or_default().stamp);
    let mut max_ms = compacted.unwrap_or(0);
    while let Some(slice) = slices.try_next().await.or(Err(NotLeaderOrFollower))? {
        max_ms = max_ms.max(broker.time_search.max_timestamp_ms(slice, info.expired_below).await?);
    }
    search(broker, info, max_ms).await
}
