//! DeleteRecords: raises a partition's first offset, but never past what a job has yet to read.
//!
//! Any node takes it, because librdkafka does not look for another leader if this request is refused.

use futures::StreamExt;
use kafka_protocol::ResponseError::{self, NotLeaderOrFollower, OffsetOutOfRange, PolicyViolation};
use kafka_protocol::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use kafka_protocol::messages::{DeleteRecordsRequest, DeleteRecordsResponse};
use tagline_log::{Command, Seek, Stamp, Tag, TagInfo};
use tagline_metadata::Right;

use super::{RequestContext, code_of};
use crate::broker::{Broker, Found, tag_of};
use crate::partitions::{START_LEASE, log_start};

/// The offset that stands for the partition's end.
const END: i64 = -1;
const CONCURRENT_DELETIONS: usize = 32;

pub async fn serve(
    call: &RequestContext<'_>,
    request: DeleteRecordsRequest,
) -> DeleteRecordsResponse {
    let (mut topics, mut is_cached_elsewhere) = (Vec::new(), false);
    for topic in request.topics {
        let stream = &call.caller.stream(Right::Admin, &topic.name);
        let deletions = topic.partitions.into_iter().map(|partition| async move {
            let start =
                delete(call.broker, stream, partition.partition_index, partition.offset).await;
            DeleteRecordsPartitionResult::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(code_of(&start))
                .with_low_watermark(start.map_or(-1, |it| it as i64))
        });
        let partitions: Vec<DeleteRecordsPartitionResult> =
            futures::stream::iter(deletions).buffered(CONCURRENT_DELETIONS).collect().await;
        let deleted = partitions.iter().filter(|it| it.error_code == 0);
        let mut tags = deleted.flat_map(|it| tag_of(stream, it.partition_index));
        is_cached_elsewhere |= tags.any(|tag| !has_only_cache(call.broker, tag));
        topics.push(
            DeleteRecordsTopicResult::default().with_name(topic.name).with_partitions(partitions),
        );
    }
    if is_cached_elsewhere {
        // The leader serves the deleted records from its cache until its lease ends. Its clock may be slower.
        tokio::time::sleep(START_LEASE + START_LEASE / 20).await;
    }
    DeleteRecordsResponse::default().with_topics(topics)
}

/// Whether this node leads the partition, and has for so long that no former leader relies on its cache.
fn has_only_cache(broker: &Broker, tag: Tag) -> bool {
    // The time of a move is not recorded, so the former shard's leader may still hold a lease.
    if broker.catalog().times_moved(tag) > 0 {
        return false;
    }
    let shard = tag.anchor();
    let Some(term) = broker.host.leading.borrow().get(&shard).copied() else { return false };
    let begun = broker.lead_times.lock().get(&shard).copied();
    term == 1 || begun.is_some_and(|(it, time)| it == term && time.elapsed() > 2 * START_LEASE)
}

/// Gives the partition's first offset afterwards, as ListOffsets does: in a gap, the gap's near side.
async fn delete(
    broker: &Broker,
    stream: &Found,
    partition: i32,
    offset: i64,
) -> Result<u64, ResponseError> {
    let (tag, client, catalog) =
        (tag_of(stream, partition)?, &broker.host.client, broker.catalog());
    let stream = catalog.stream_in(tag.space()).ok_or(NotLeaderOrFollower)?;
    if !stream.cleanup.deletes() {
        return Err(PolicyViolation);
    }
    let trail = client.trace(&[tag]).await.or(Err(NotLeaderOrFollower))?.remove(0);
    let (homes, infos): (Vec<_>, Vec<_>) = trail.into_iter().unzip();
    let info = infos.into_iter().reduce(TagInfo::followed_by).ok_or(NotLeaderOrFollower)?;
    let offset = match offset {
        END => info.written_end(),
        _ => u64::try_from(offset)
            .ok()
            .filter(|&it| it <= info.end_offset())
            .ok_or(OffsetOutOfRange)?,
    };
    broker.host.sought_starts.revoke(tag);
    let last = info.last.unwrap_or_default();
    let kept =
        client.seek(tag.anchor(), tag, Seek::Offset(offset)).await.or(Err(NotLeaderOrFollower))?;
    // Whole slices are trimmed. What is left of a slice, or of survivors, is hidden by the offset.
    let through = match kept {
        _ if offset >= last.end_offset() => last.stamp,
        Some(kept) if kept.offset <= info.gaps.skip(offset) => kept.stamp.previous(),
        _ => Stamp::ZERO,
    };
    let split = kept.filter(|it| it.offset < offset).map_or(Stamp::ZERO, |it| it.stamp);
    let compacted = info.live_survivors().map_or(Stamp::ZERO, |it| it.through);
    let touched = through.max(split).max(compacted);
    let whole = TagInfo { trimmed: info.gone_through(), ..info };
    let start = log_start(client, &whole).await?;
    if offset > start {
        let home = catalog.home(tag);
        if homes.last() != Some(&home) {
            return Err(NotLeaderOrFollower);
        } else if touched > catalog.read_by_all(stream, &whole) {
            return Err(PolicyViolation);
        }
        for (home, through) in homes.iter().map(|&it| (it, through)).chain([(home, Stamp::ZERO)]) {
            let expire =
                Command::Expire { version: catalog.version, trims: vec![(tag, through, offset)] };
            client.call(home, expire).await.or(Err(NotLeaderOrFollower))?;
        }
    } else if offset == 0 || through <= whole.trimmed {
        // The same deletion may still be waiting at another node.
        broker.tails.confirm(catalog.home(tag), vec![tag]).await.or(Err(NotLeaderOrFollower))?;
        return Ok(whole.gaps.rewind(start.max(offset)));
    }
    // A shard leaves out an expiry of slices that a backup needs, but it puts a trim off until they are copied.
    for home in homes {
        client.trim_on(home, &[(tag, through)]).await.or(Err(NotLeaderOrFollower))?;
    }
    // Otherwise fetches would learn of it only seconds later.
    broker.tails.confirm(catalog.home(tag), vec![tag]).await.or(Err(NotLeaderOrFollower))?;
    Ok(whole.gaps.rewind(start.max(offset)))
}
