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

use crate::host::PATIENCE;
use crate::leader_epoch::batch_epoch;

/// How many indexes are kept. Each takes about a ten thousandth of its copy.
const CACHED_INDEXES: usize = 64;

/// What a partition's survivors have from some offset on.
pub enum Compacted {
    Batches(Vec<u8>),
    /// No record before this offset.
    NoneBefore(u64),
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
        mut offset: u64,
        max_bytes: usize,
    ) -> Result<Compacted, ResponseError> {
        let attempts = async {
            loop {
                let info = client.survey(&[tag]).await.or(Err(NotLeaderOrFollower))?.remove(0);
                let copy = info.live_survivors().ok_or(OffsetOutOfRange)?;
                if info.gaps.skip(offset) < info.start_offset(None) {
                    return Err(OffsetOutOfRange);
                }
                match self.batches(client, copy, offset, max_bytes).await {
                    // A newer copy has just replaced it.
                    Err(Error::Read(ReadError::Trimmed(_))) => {}
                    Ok(Compacted::NoneBefore(next)) if next < copy.offsets.end => offset = next,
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
    ) -> Result<Compacted, Error> {
        let index = self.index(client, copy).await?;
        let Some((first, later)) = index.chunks_from(offset).split_first() else {
            return Ok(Compacted::NoneBefore(copy.offsets.end));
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
        Ok(if batches.is_empty() {
            Compacted::NoneBefore(last.end_offset)
        } else {
            Compacted::Batches(batches)
        })
    }

    /// The offset and timestamp of the first survivor whose timestamp is at least `time_ms`.
    pub async fn first_at_or_after(
        &self,
        client: &Client,
        info: &TagInfo,
        time_ms: i64,
    ) -> Result<Option<(u64, i64)>, Error> {
        let Some(copy) = info.live_survivors() else { return Ok(None) };
        let start = info.start_offset(None);
        for entry in self.index(client, copy).await?.chunks_from(start) {
            if entry.max_timestamp_ms < time_ms {
                continue;
            }
            let mut slices = Log::read(client, copy.tag, entry.stamp.previous(), entry.stamp);
            let Some(slice) = slices.try_next().await? else { continue };
            let chunk = Chunk::decode(&slice.data)?;
            let found = spawn_blocking(move || times(&chunk, start, time_ms));
            if let Some(&found) = found.await.or(Err(Error::Undecodable))??.first() {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The greatest timestamp of the survivors that have not expired.
    pub async fn max_timestamp_ms(
        &self,
        client: &Client,
        info: &TagInfo,
    ) -> Result<Option<i64>, Error> {
        let Some(copy) = info.live_survivors() else { return Ok(None) };
        let index = self.index(client, copy).await?;
        let start = info.start_offset(None);
        let Some((first, later)) = index.chunks_from(start).split_first() else { return Ok(None) };
        let mut max_ms = later.iter().map(|it| it.max_timestamp_ms).max();
        // The first chunk's entry also covers its records that were deleted.
        let mut slices = Log::read(client, copy.tag, first.stamp.previous(), first.stamp);
        if let Some(slice) = slices.try_next().await? {
            let chunk = Chunk::decode(&slice.data)?;
            let times = spawn_blocking(move || times(&chunk, start, i64::MIN));
            let times = times.await.or(Err(Error::Undecodable))??;
            max_ms = max_ms.max(times.into_iter().map(|(_, ms)| ms).max());
        }
        Ok(max_ms)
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

/// The offset and timestamp of each record from `start` on whose timestamp is at least `time_ms`.
fn times(chunk: &Chunk, start: u64, time_ms: i64) -> Result<Vec<(u64, i64)>, Error> {
    let (mut unpacker, mut found) = (Unpacker::new(), Vec::new());
    for (batch, _) in chunk.batches().filter(|it| it.0.max_timestamp_ms() >= time_ms) {
        for record in unpacker.records(batch)? {
            let record = record?;
            let offset = batch.base_offset() as u64 + u64::from(record.index);
            if offset >= start && record.timestamp_ms >= time_ms {
                found.push((offset, record.timestamp_ms));
            }
        }
    }
    Ok(found)
}
