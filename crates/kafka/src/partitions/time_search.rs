//! Finding a partition's first record at or after a time.
//!
//! The log knows only the greatest timestamp so far, which may be that of a trimmed record. So the
//! slice that it names is only where to start, and the answer may lie any distance further on.
//! Records are therefore unpacked off the broker's thread, and a node's searches take turns at it.
//! A client that has given up on a long search and asks again does not have it begin anew.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kafka_protocol::ResponseError::{self, NotLeaderOrFollower};
use tagline_batch::{Batch, Unpacker};
use tagline_log::{Client, Seek, Slice, SliceMeta, Tag, TagInfo};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::log_reads::{reader, seek};
use crate::host::PATIENCE;

/// After unpacking this much, a search lets the others have a turn.
const TURN_BYTES: usize = 1 << 20;
/// The most searches whose progress is kept.
const MAX_REMEMBERED: usize = 20_000;

/// What a node's searches share.
#[derive(Default)]
pub struct TimeSearch {
    unpacker: Arc<Mutex<Unpacker>>,
    /// By tag and time: a slice up to which no record is that late.
    passed: parking_lot::Mutex<BTreeMap<(Tag, i64), SliceMeta>>,
}

/// The offset of a partition's first record whose timestamp is at least `time_ms`, for a program that is no node.
pub async fn first_offset_at(
    client: &Client,
    info: &TagInfo,
    time_ms: i64,
) -> Result<Option<u64>, ResponseError> {
    let survivor = super::SurvivorReads::default().first_at_or_after(client, info, time_ms).await;
    let found = match survivor.or(Err(NotLeaderOrFollower))? {
        None => TimeSearch::default().first_at_or_after(client, info, time_ms).await?,
        found => found,
    };
    Ok(found.map(|(offset, _)| offset))
}

impl TimeSearch {
    /// The offset and timestamp of the first record whose timestamp is at least `time_ms`.
    pub async fn first_at_or_after(
        &self,
        client: &Client,
        info: &TagInfo,
        time_ms: i64,
    ) -> Result<Option<(u64, i64)>, ResponseError> {
        let mut first = seek(client, info.tag, Seek::PeakMs(time_ms as u64)).await?;
        // An earlier home may still have what a later one has trimmed.
        if first.is_some_and(|mark| mark.stamp <= info.trimmed) {
            first = client.first(info).await.map_err(|_| NotLeaderOrFollower)?;
        }
        // A pass of the cleaner may have taken slices from under those searches.
        let now = client.survey(&[info.tag]).await.map_err(|_| NotLeaderOrFollower)?;
        if now[0].survivors != info.survivors {
            return Err(NotLeaderOrFollower);
        }
        let Some(first) = first else { return Ok(None) };
        let first =
            self.passed(info.tag, time_ms).filter(|it| it.stamp > first.stamp).unwrap_or(first);
        let through = first.stamp.max(info.last.unwrap_or_default().stamp);
        let mut reader = reader(client, info.tag, first, Some(through));
        // If the log is silent, or retention overtook the search, asking again will do.
        while let Ok(Ok(batch)) = timeout(PATIENCE, reader.next()).await {
            let Some(batch) = batch else { return Ok(None) };
            if let Some(found) =
                self.look_through(batch.slices.into(), info.expired_below, time_ms).await?
            {
                return Ok(Some(found));
            }
        }
        Err(NotLeaderOrFollower)
    }

    /// The greatest timestamp of a slice's records from `start` on, or -1. The header will do, unless it
    /// covers deleted records or its producer left the field unset.
    pub async fn max_timestamp_ms(&self, slice: Slice, start: u64) -> Result<i64, ResponseError> {
        let declared_ms = Batch::parse(&slice.data).map_or(-1, Batch::max_timestamp_ms);
        if slice.mark.offset >= start && declared_ms >= 0 {
            return Ok(declared_ms);
        }
        let mut unpacker = self.unpacker.clone().lock_owned().await;
        let scan = move || {
            let records = unpacker.records(Batch::parse(&slice.data).ok()?).ok()?.flatten();
            let kept = records.filter(|it| slice.mark.offset + u64::from(it.index) >= start);
            kept.map(|it| it.timestamp_ms).max()
        };
        Ok(spawn_blocking(scan).await.or(Err(NotLeaderOrFollower))?.unwrap_or(-1))
    }

    /// What holds for an earlier time holds for this one too.
    fn passed(&self, tag: Tag, time_ms: i64) -> Option<SliceMeta> {
        self.passed.lock().range((tag, i64::MIN)..=(tag, time_ms)).next_back().map(|it| *it.1)
    }

    fn note_passed(&self, tag: Tag, time_ms: i64, mark: SliceMeta) {
        let mut passed = self.passed.lock();
        if passed.len() >= MAX_REMEMBERED {
            passed.clear();
        }
        let furthest = passed.entry((tag, time_ms)).or_insert(mark);
        if mark.stamp > furthest.stamp {
            *furthest = mark;
        }
    }

    async fn look_through(
        &self,
        mut slices: VecDeque<Slice>,
        start: u64,
        time_ms: i64,
    ) -> Result<Option<(u64, i64)>, ResponseError> {
        let (mut found, last) = (None, slices.back().map(|it| (it.tag, it.mark)));
        while found.is_none() && !slices.is_empty() {
            let mut unpacker = self.unpacker.clone().lock_owned().await;
            let turn = move || (take_turn(&mut unpacker, &mut slices, start, time_ms), slices);
            (found, slices) = spawn_blocking(turn).await.map_err(|_| NotLeaderOrFollower)?;
        }
        if let (None, Some((tag, mark))) = (found, last) {
            self.note_passed(tag, time_ms, mark);
        }
        Ok(found)
    }
}

fn take_turn(
    unpacker: &mut Unpacker,
    slices: &mut VecDeque<Slice>,
    start: u64,
    time_ms: i64,
) -> Option<(u64, i64)> {
    let mut unpacked_bytes = 0;
    while unpacked_bytes < TURN_BYTES {
        let slice = slices.pop_front()?;
        let records = Batch::parse(&slice.data).and_then(|batch| unpacker.records(batch));
        let Ok(records) = records else { continue };
        unpacked_bytes += records.bytes_left();
        let mut times =
            records.flatten().map(|it| (slice.mark.offset + u64::from(it.index), it.timestamp_ms));
        if let Some(found) = times.find(|&(offset, ms)| offset >= start && ms >= time_ms) {
            return Some(found);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tagline_batch::{BatchBuilder, Compression};
    use tagline_log::ShardId;

    use super::*;

    /// Small slices that each unpack to a whole turn's worth. Their timestamps are their offsets.
    fn dense_slices(count: u64) -> VecDeque<Slice> {
        let slice = |offset| {
            let (mut builder, mut data) = (BatchBuilder::new(Compression::Zstd), Vec::new());
            builder.push(offset as i64, None, Some(&vec![0; TURN_BYTES]));
            builder.finish(None, &mut data);
            let (shard, mark) =
                (ShardId(1), SliceMeta { offset, count: 1, ..SliceMeta::default() });
            Slice { tag: Tag::local(shard, 64, 0), shard, mark, data: data.into() }
        };
        (0..count).map(slice).collect()
    }

    #[test]
    fn a_turn_ends_by_what_was_unpacked_and_not_by_what_was_stored() {
        let mut slices = dense_slices(3);
        assert_eq!(take_turn(&mut Unpacker::new(), &mut slices, 0, 2), None);
        assert_eq!(slices.len(), 2);
    }

    #[tokio::test]
    async fn a_search_goes_on_from_where_one_for_no_later_time_has_found_nothing() {
        let (search, tag) = (TimeSearch::default(), dense_slices(1)[0].tag);
        for count in [3, 2] {
            assert_eq!(search.look_through(dense_slices(count), 0, 3).await, Ok(None));
        }
        assert_eq!(search.look_through(dense_slices(5), 0, 3).await, Ok(Some((3, 3))));
        let passed = |time_ms| search.passed(tag, time_ms).map(|it| it.offset);
        assert_eq!([2, 3, 4].map(passed), [None, Some(2), Some(2)]);
    }

    #[tokio::test]
    async fn a_long_search_holds_up_neither_its_thread_nor_a_short_search() {
        let search = TimeSearch::default();
        let held = search.unpacker.lock().await;
        let mut long = Box::pin(search.look_through(dense_slices(4), 0, 3));
        let mut short = Box::pin(search.look_through(dense_slices(1), 0, 0));
        assert_eq!(((&mut long).now_or_never(), (&mut short).now_or_never()), (None, None));
        drop(held);
        assert_eq!((&mut long).now_or_never(), None);
        assert_eq!(short.await, Ok(Some((0, 0))));
        assert_eq!(long.await, Ok(Some((3, 3))));
    }
}
