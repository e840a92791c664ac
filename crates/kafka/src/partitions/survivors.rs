//! Reading the compacted part of a partition, by offset or by time.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::TryStreamExt;
use kafka_protocol::ResponseError::{self, NotLeaderOrFollower, OffsetOutOfRange};
use parking_lot::Mutex;
use tagline_batch::{Unpacker, set_leader_epoch};
use tagline_compaction::{Chunk, Error, Index, Log};
use tagline_log::{Client, ReadError, Survivors, Tag, TagInfo};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::log_reads::lost_tail;
use crate::host::PATIENCE;
use crate::leader_epoch::batch_epoch;

/// How many indexes are kept. Each takes about a ten thousandth of its copy.
const CACHED_INDEXES: usize = 64;

/// The oldest offset of a partition that has survivors. As in Kafka, compaction does not raise it.
pub fn first_survivor_offset(info: &TagInfo) -> Option<u64> {
    info.live_survivors().map(|it| info.gaps.skip(it.offsets.start.max(info.expired_below)))
}

/// What a node's reads of survivors share.
#[derive(Default)]
pub struct SurvivorReads {
    indexes: Mutex<VecDeque<(Survivors, Arc<Index>)>>,
}

impl SurvivorReads {
    /// The batches from `offset` on, or about `max_bytes` of them, for an offset that the partition's
    /// own tag no longer has.
    pub async fn fetch(
        &self,
        client: &Client,
        tag: Tag,
        offset: u64,
        max_bytes: usize,
    ) -> Result<Vec<u8>, ResponseError> {
        let attempts = async {
            loop {
                let info = client.survey(&[tag]).await.or(Err(NotLeaderOrFollower))?.remove(0);
                let (Some(copy), Some(start)) =
                    (info.live_survivors(), first_survivor_offset(&info))
                else {
                    return Err(OffsetOutOfRange);
                };
                if info.gaps.skip(offset) < start {
                    return Err(OffsetOutOfRange);
                }
                match self.batches(client, copy, offset, max_bytes).await {
                    // A newer copy has just replaced it.
                    Err(Error::Read(ReadError::Trimmed(_))) => {}
                    read => return read.or(Err(NotLeaderOrFollower)),
                }
            }
        };
        timeout(PATIENCE, attempts).await.unwrap_or(Err(NotLeaderOrFollower))
    }

    async fn batches(
        &self,
        client: &Client,
        copy: &Survivors,
        offset: u64,
        max_bytes: usize,
    ) -> Result<Vec<u8>, Error> {
        let index = self.index(client, copy).await?;
        let Some((first, later)) = index.chunks_from(offset).split_first() else {
            return Ok(lost_tail(offset, copy.offsets.end));
        };
        let (mut last, mut bytes) = (first, first.bytes);
        for next in later {
            bytes += next.bytes;
            if bytes > max_bytes as u64 {
                break;
            }
            last = next;
        }
        let (mut slices, mut batches) =
            (Log::read(client, copy.tag, first.stamp.previous(), last.stamp), Vec::new());
        while let Some(slice) = slices.try_next().await? {
            for (batch, stamp) in Chunk::decode(&slice.data)?.batches() {
                if batch.base_offset() as u64 + u64::from(batch.offsets()) > offset {
                    let at = batches.len();
                    batches.extend_from_slice(batch.as_bytes());
                    set_leader_epoch(&mut batches[at..], batch_epoch(stamp));
                }
            }
        }
        Ok(if batches.is_empty() { lost_tail(offset, last.end_offset) } else { batches })
    }

    /// The offset and timestamp of the first survivor whose timestamp is at least `time_ms`.
    pub async fn first_at_or_after(
        &self,
        client: &Client,
        info: &TagInfo,
        time_ms: i64,
    ) -> Result<Option<(u64, i64)>, Error> {
        let (Some(copy), Some(start)) = (info.live_survivors(), first_survivor_offset(info)) else {
            return Ok(None);
        };
        for entry in self.index(client, copy).await?.chunks_from(start) {
            if entry.max_timestamp_ms < time_ms {
                continue;
            }
            let mut slices = Log::read(client, copy.tag, entry.stamp.previous(), entry.stamp);
            let Some(slice) = slices.try_next().await? else { continue };
            let chunk = Chunk::decode(&slice.data)?;
            let found = spawn_blocking(move || search(&chunk, start, time_ms));
            if let Some(found) = found.await.or(Err(Error::Undecodable))?? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The greatest timestamp in the chunks that have not expired.
    pub async fn max_timestamp_ms(
        &self,
        client: &Client,
        info: &TagInfo,
    ) -> Result<Option<i64>, Error> {
        let Some(copy) = info.live_survivors() else { return Ok(None) };
        let index = self.index(client, copy).await?;
        Ok(index.chunks_from(info.expired_below).iter().map(|it| it.max_timestamp_ms).max())
    }

    async fn index(&self, client: &Client, copy: &Survivors) -> Result<Arc<Index>, Error> {
        if let Some((_, index)) = self.indexes.lock().iter().find(|it| it.0 == *copy) {
            return Ok(index.clone());
        }
        let index = Arc::new(Index::read(client, copy).await?);
        let mut indexes = self.indexes.lock();
        indexes.push_front((copy.clone(), index.clone()));
        indexes.truncate(CACHED_INDEXES);
        Ok(index)
    }
}

fn search(chunk: &Chunk, start: u64, time_ms: i64) -> Result<Option<(u64, i64)>, Error> {
    let mut unpacker = Unpacker::new();
    for (batch, _) in chunk.batches().filter(|it| it.0.max_timestamp_ms() >= time_ms) {
        for record in unpacker.records(batch)? {
            let record = record?;
            let offset = batch.base_offset() as u64 + u64::from(record.index);
            if offset >= start && record.timestamp_ms >= time_ms {
                return Ok(Some((offset, record.timestamp_ms)));
            }
        }
    }
    Ok(None)
}
