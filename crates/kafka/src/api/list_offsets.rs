//! ListOffsets: the earliest offset, the latest, or the first at a time.
//!
//! The shard's leader gives the answer, wherever it is, so any node can be asked.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use kafka_protocol::ResponseError::{self, InvalidRequest, NotLeaderOrFollower};
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse};
use tagline_log::{Stamp, Tag, TagInfo};

use super::{RequestContext, code_of};
use crate::broker::{Broker, tag_of};
use crate::partitions::{ask_in_lots, first_offset};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const UNKNOWN: i64 = -1;

const CONCURRENT_SEARCHES: usize = 32;

pub async fn serve(call: &RequestContext<'_>, request: ListOffsetsRequest) -> ListOffsetsResponse {
    let mut questions = Vec::new();
    for topic in &request.topics {
        let stream = call.caller.visible_stream(&topic.name);
        for partition in &topic.partitions {
            let tag = tag_of(&stream, partition.partition_index);
            questions.push((tag, partition.timestamp));
        }
    }
    let infos =
        describe(call.door, questions.iter().filter_map(|(tag, _)| tag.ok()).collect()).await;
    // A search is large, so each is made only when its turn comes.
    let searches = questions.into_iter().map(|(tag, timestamp)| {
        let info = tag.and_then(|tag| infos.get(&tag).ok_or(NotLeaderOrFollower));
        async move { find(call.door, info?, timestamp).await }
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
pub async fn describe(door: &Broker, tags: BTreeSet<Tag>) -> BTreeMap<Tag, TagInfo> {
    let survey = |_, lot: Vec<Tag>| async move { door.host.client.survey(&lot).await };
    let answers = ask_in_lots(Vec::from_iter(tags), |&tag| door.home(tag), survey);
    let infos = answers.await.into_iter().flatten().flatten();
    infos.filter(|info| !is_retired(info)).map(|info| (info.tag, info)).collect()
}

/// Only a partition of a deleted stream has a trim point and no last slice.
pub fn is_retired(info: &TagInfo) -> bool {
    info.last.is_none() && info.trimmed > Stamp::ZERO
}

/// An offset, and its record's timestamp if that was the question.
async fn find(door: &Broker, info: &TagInfo, timestamp: i64) -> Result<(i64, i64), ResponseError> {
    let client = &door.host.client;
    match timestamp {
        LATEST => Ok((info.end_offset() as i64, UNKNOWN)),
        EARLIEST => Ok((first_offset(client, info).await? as i64, UNKNOWN)),
        0.. => {
            let found = door.time_search.first_at_or_after(client, info, timestamp).await?;
            Ok(found.map_or((UNKNOWN, UNKNOWN), |(offset, time)| (offset as i64, time)))
        }
        _ => Err(InvalidRequest),
    }
}
