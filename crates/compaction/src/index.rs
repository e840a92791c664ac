//! The last slice of a copy: what each of its chunks has, and since when its tombstones have been kept.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tagline_log::{Stamp, Survivors, format};

use crate::{Chunk, Error, Log};

/// A copy's table of contents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Index {
    /// In order.
    pub chunks: Vec<ChunkEntry>,
    /// Offsets and stamps, both rising. The tombstones below each offset had been seen by a pass when the
    /// shard was at that stamp. Each has at least one tombstone that the one before it does not cover.
    pub(crate) tombstones: Vec<(u64, Stamp)>,
}

/// What an [`Index`] says of one chunk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChunkEntry {
    /// Its own stamp in the copy.
    pub stamp: Stamp,
    /// Its length.
    pub bytes: u64,
    /// The offset after the last that it stands for.
    pub end_offset: u64,
    /// The greatest timestamp of its records.
    pub max_timestamp_ms: i64,
    /// The stamp of the last slice that it stands for.
    pub(crate) through: Stamp,
}

impl ChunkEntry {
    pub(crate) fn new(stamp: Stamp, data: &bytes::Bytes) -> Result<Self, Error> {
        let chunk = Chunk::decode(data)?;
        Ok(Self {
            stamp,
            bytes: data.len() as u64,
            end_offset: chunk.last().end_offset(),
            max_timestamp_ms: chunk.batches().map(|it| it.0.max_timestamp_ms()).max().unwrap_or(-1),
            through: chunk.last().stamp,
        })
    }
}

impl Index {
    /// Reads a copy's index. If an operator has given that up, it is made afresh from the chunks.
    pub async fn read(log: &impl Log, copy: &Survivors) -> Result<Self, Error> {
        let chunks_end = copy.last.previous();
        if let Some(slice) = log.read(copy.tag, chunks_end, copy.last).try_next().await? {
            return format::decode(&slice.data).or(Err(Error::Undecodable));
        }
        let (mut slices, mut chunks) =
            (log.read(copy.tag, copy.first.previous(), chunks_end), Vec::new());
        while let Some(slice) = slices.try_next().await? {
            chunks.push(ChunkEntry::new(slice.mark.stamp, &slice.data)?);
        }
        Ok(Self { chunks, tombstones: vec![(copy.offsets.end, copy.last)] })
    }

    /// The chunks from the one that stands for `offset` on.
    pub fn chunks_from(&self, offset: u64) -> &[ChunkEntry] {
        &self.chunks[self.chunks.partition_point(|it| it.end_offset <= offset)..]
    }
}
