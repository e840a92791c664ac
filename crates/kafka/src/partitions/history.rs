//! Reading a partition's past from the log. Every answer is vouched for by the shard's leader.

use std::ops::ControlFlow;

use kafka_protocol::ResponseError::{self, NotLeaderOrFollower, OffsetOutOfRange};
use tagline_batch::{Batch, Unpacker, set_base_offset};
use tagline_log::{
    Client, Cursor, Mark, Order, Position, ReadError, ReadSpec, Seek, ShardId, Slice, Stamp, Start,
    Tag, TagInfo,
};

use super::Standing;
use crate::door::PATIENCE;

/// How far a search by time reads before it settles for the offset that it has reached.
const MAX_SEARCH_BYTES: u64 = 16 << 20;

/// The batches from `offset` to the `end`, or as many as start within `max_bytes`.
pub async fn read_from(
    client: &Client,
    tag: Tag,
    offset: u64,
    Standing { end, total_bytes, .. }: Standing,
    max_bytes: usize,
) -> Result<Vec<u8>, ResponseError> {
    let first = seek(client, tag, Seek::Offset(offset)).await?;
    let first = first.filter(|mark| mark.offset <= offset).ok_or(OffsetOutOfRange)?;
    // Knowing where to stop keeps the log from reading a further window that nobody wants.
    let limit = first.bytes_before + max_bytes.max(1) as u64;
    let beyond = match limit < total_bytes {
        true => seek(client, tag, Seek::BytesBefore(limit)).await?,
        false => None,
    };
    let through = beyond.map(|mark| mark.stamp.previous().max(first.stamp));
    let mut batches = Vec::new();
    scan(client, tag, first, through, |slice| {
        let at = batches.len();
        batches.extend_from_slice(&slice.data);
        set_base_offset(&mut batches[at..], slice.mark.offset as i64);
        let is_last = slice.mark.end_offset() >= end;
        if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
    .await?;
    Ok(batches)
}

/// The oldest offset that is retained, or the end if none is.
pub async fn first_offset(client: &Client, info: &TagInfo) -> Result<u64, ResponseError> {
    if info.trimmed == Stamp::ZERO {
        return Ok(0);
    }
    let first = client.first(info).await.map_err(|_| NotLeaderOrFollower)?;
    Ok(first.map_or(info.end_offset(), |mark| mark.offset))
}

/// The offset and timestamp of the first record whose timestamp is at least `time_ms`.
///
/// The log knows only the greatest timestamp so far, which may be that of a trimmed record. If
/// so, the answer may be an earlier record, but never a later one.
pub async fn first_at_or_after(
    client: &Client,
    info: &TagInfo,
    time_ms: i64,
) -> Result<Option<(u64, i64)>, ResponseError> {
    let mut first = seek(client, info.tag, Seek::PeakMs(time_ms as u64)).await?;
    // An earlier home may still have what a later one has trimmed.
    if first.is_some_and(|mark| mark.stamp <= info.trimmed) {
        first = client.first(info).await.map_err(|_| NotLeaderOrFollower)?;
    }
    let Some(first) = first else { return Ok(None) };
    let through = first.stamp.max(info.last.unwrap_or_default().stamp);
    let mut unpacker = Unpacker::new();
    let search = scan(client, info.tag, first, Some(through), |slice| {
        let has_gone_far = slice.mark.bytes_before - first.bytes_before > MAX_SEARCH_BYTES;
        let records = Batch::parse(&slice.data).and_then(|batch| unpacker.records(batch));
        let mut records = records.into_iter().flatten().flatten();
        match records.find(|it| it.timestamp_ms >= time_ms || has_gone_far) {
            Some(it) => ControlFlow::Break((slice.mark.offset + it.index as u64, it.timestamp_ms)),
            None => ControlFlow::Continue(()),
        }
    });
    // If retention overtook the search, asking again will do.
    search.await.map_err(|_| NotLeaderOrFollower)
}

async fn seek(client: &Client, tag: Tag, seek: Seek) -> Result<Option<Mark>, ResponseError> {
    client.seek(tag.anchor(), tag, seek).await.map_err(|_| NotLeaderOrFollower)
}

/// Shows `visit` the slices from `first` on, until it breaks off or `through` is passed.
async fn scan<T>(
    client: &Client,
    tag: Tag,
    first: Mark,
    through: Option<Stamp>,
    mut visit: impl FnMut(&Slice) -> ControlFlow<T>,
) -> Result<Option<T>, ResponseError> {
    let before = Position { stamp: first.stamp.previous(), shard: ShardId::MAX };
    let (from, order) = (Start::After(Cursor::after(before)), Order::Ahead);
    let mut reader = client.reader(ReadSpec { from, through, order, ..ReadSpec::new([tag]) });
    let reading = async {
        while let Some(batch) = reader.next().await? {
            if let ControlFlow::Break(found) = batch.slices.iter().try_for_each(&mut visit) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    };
    let read = tokio::time::timeout(PATIENCE, reading).await.map_err(|_| NotLeaderOrFollower)?;
    read.map_err(|error| match error {
        ReadError::Trimmed(_) => OffsetOutOfRange,
        // A consumer that was told the same would skip what is still there.
        ReadError::Forbidden | ReadError::TooManyTags => NotLeaderOrFollower,
    })
}
