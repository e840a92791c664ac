//! Reading a partition's past from the log. Every answer is vouched for by the shard's leader.

use kafka_protocol::ResponseError::{self, NotLeaderOrFollower, OffsetOutOfRange};
use tagline_batch::{empty_batch, set_base_offset};
use tagline_log::{
    Client, Cursor, Order, Position, ReadSpec, Reader, Seek, ShardId, SliceMeta, Stamp, Start, Tag,
    TagInfo,
};

use super::{Cursors, History, OffsetStatus};
use crate::leader_epoch::{batch_epoch, first_stamp_after};

/// The batches from `offset` to the `end`, or as many as start within `max_bytes`.
pub async fn read_from<'a>(
    (client, cursors): (&Client, &'a Cursors),
    tag: Tag,
    offset: u64,
    OffsetStatus { end, end_stamp, total_bytes, arrival, .. }: OffsetStatus,
    max_bytes: usize,
) -> Result<History<'a>, ResponseError> {
    if let Some(mut cursor) = cursors.resume((tag, offset)) {
        match cursor.fill(end, max_bytes).await {
            Err(NotLeaderOrFollower) => return Err(NotLeaderOrFollower),
            _ if cursor.is_spent() => {}
            _ => return Ok(History::Log(cursor)),
        }
    }
    let first = seek(client, tag, Seek::Offset(offset)).await?;
    // Unless the offset was trimmed or skipped, an operator has given its record up.
    // What earlier homes have deleted, the tail does not know.
    if first.is_none_or(|mark| mark.offset > offset) || offset < arrival {
        let infos = client.survey(&[tag]).await.map_err(|_| NotLeaderOrFollower)?;
        let oldest = first_offset(client, &infos[0]).await?;
        // A consumer that is out of range may reset to the end, and so skip sound records. Where a
        // loss follows the trim, it is told so only if its offset is known to have expired.
        let follows_loss =
            infos[0].first_lost.is_some_and(|lost| first.is_none_or(|mark| lost < mark.stamp));
        let compacted_below = infos[0].survivors.as_ref().map_or(0, |it| it.offsets.end);
        let gone_below = infos[0].expired_below.max(compacted_below);
        if infos[0].gaps.skip(offset)
            < if follows_loss { gone_below } else { oldest.max(gone_below) }
        {
            return Err(OffsetOutOfRange);
        }
    }
    let Some(first) = first else { return Ok(History::NoneBefore(end)) };
    let limit = first.bytes_before + max_bytes.max(1) as u64;
    let permit = cursors.permit().filter(|_| limit < total_bytes);
    let through = match permit.is_none() && limit < total_bytes {
        // Knowing where to stop keeps the log from reading a further window that nobody wants.
        true => {
            seek(client, tag, Seek::BytesBefore(limit)).await?.map(|mark| mark.stamp.previous())
        }
        false => None,
    };
    let reader = reader(client, tag, first, Some(through.unwrap_or(end_stamp).max(first.stamp)));
    let mut cursor = cursors.open((tag, offset), reader, permit);
    cursor.fill(end, max_bytes).await?;
    Ok(History::Log(cursor))
}

/// What takes a consumer to the end of a partition whose last offsets have no record.
pub fn lost_tail(offset: u64, end: u64) -> Vec<u8> {
    if offset >= end {
        return Vec::new();
    }
    let count = i32::try_from(end - offset).unwrap_or(1);
    let mut batch = empty_batch(count as u32);
    set_base_offset(&mut batch, end as i64 - i64::from(count));
    batch
}

/// The partition's [start](TagInfo::start_offset), given its survey.
pub async fn log_start(client: &Client, info: &TagInfo) -> Result<u64, ResponseError> {
    let first = match info.trimmed > Stamp::ZERO && info.live_survivors().is_none() {
        true => client.first(info).await.or(Err(NotLeaderOrFollower))?,
        false => None,
    };
    Ok(info.start_offset(first))
}

/// The oldest offset that the partition's own tag retains, or the end if there is none.
async fn first_offset(client: &Client, info: &TagInfo) -> Result<u64, ResponseError> {
    if info.trimmed == Stamp::ZERO {
        return Ok(info.gaps.skip(0));
    }
    let first = client.first(info).await.map_err(|_| NotLeaderOrFollower)?;
    Ok(first.map_or(info.end_offset(), |mark| mark.offset))
}

/// The offset of the first batch whose epoch is later than `epoch`, or the end if there is none.
pub async fn end_of_epoch(
    client: &Client,
    info: &TagInfo,
    epoch: i32,
) -> Result<u64, ResponseError> {
    let is_passed = info.last.is_some_and(|last| batch_epoch(last.stamp) > epoch);
    let Some(next) = first_stamp_after(epoch).filter(|_| is_passed) else {
        return Ok(info.end_offset());
    };
    let first = seek(client, info.tag, Seek::Stamp(next)).await?;
    Ok(first.map_or(info.end_offset(), |mark| mark.offset))
}

pub(super) async fn seek(
    client: &Client,
    tag: Tag,
    seek: Seek,
) -> Result<Option<SliceMeta>, ResponseError> {
    client.seek(tag.anchor(), tag, seek).await.map_err(|_| NotLeaderOrFollower)
}

/// Reads the slices from `first` on.
pub(super) fn reader(
    client: &Client,
    tag: Tag,
    first: SliceMeta,
    through: Option<Stamp>,
) -> Reader {
    let before = Position { stamp: first.stamp.previous(), shard: ShardId::MAX };
    let (from, order) = (Start::After(Cursor::after(before)), Order::Ahead);
    client.reader(ReadSpec { from, through, order, ..ReadSpec::new([tag]) })
}
