//! Replays the write-ahead log from the manifest's cut.
//!
//! ```text
//! batch = frame+, zeros to the end of the page
//! frame = head length: u32, data length: u32, head, data
//! label = batch number * 4 + 2 on its first page + 1 on its last
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use serde::Deserialize;
use tagline_log::{LogEnd, ShardId, SliceMeta, Stamp, Tag};

use super::manifest::{Boundary, StoredEntry, unpack};
use super::pages::{FileKind, Place};
use super::{Folder, Replica, damaged};

/// Segments with higher numbers are of the value logs.
const LAST_SEGMENT: u32 = (1 << 29) - 1;

#[derive(Deserialize)]
enum Head {
    RollCall { _standings: BTreeMap<ShardId, [u64; 4]> },
    Entry(ShardId, LogEnd, u8),
    Ballot { _shard: ShardId, _ballot: (u64, u64) },
    Topology,
    Import(ShardId, Tag, #[serde(with = "crate::old_format::OldSliceMeta")] SliceMeta),
    Reset(ShardId, LogEnd),
    Indexed { shard: ShardId, tag: Tag, _trimmed: Stamp },
    Remove(ShardId),
    ForgetLoss(ShardId),
    Pointer { shard: ShardId, end: LogEnd, kind: u8, address: u64, len: u32 },
}

impl Folder {
    /// Leaves out a last batch that is torn, and fails if an earlier one is missing.
    pub(super) fn replay(&mut self, from: Boundary) -> Result<()> {
        let (pages, mut next_batch) = (self.pages.clone(), from.batch);
        let mut last_batch = None::<(u64, Vec<u8>)>;
        for &segment in self.segments()?.range(from.segment..=LAST_SEGMENT) {
            let path = pages.path(FileKind::Segment, segment);
            let (bytes, mut batch) = (std::fs::read(&path)?, None);
            let first = if segment == from.segment { from.page } else { 0 };
            for (number, page) in bytes.chunks_exact(pages.page_bytes).enumerate().skip(first) {
                let (label, payload) = pages.verify((FileKind::Segment, segment, number), page);
                // A batch was written only after the one before it was synced.
                ensure!(label.is_none_or(|it| it >> 2 <= next_batch), damaged(&path));
                let Some((label, payload)) = label.filter(|it| it >> 2 == next_batch).zip(payload)
                else {
                    batch = None;
                    continue;
                };
                if label & 2 != 0 {
                    let offset = (number * pages.payload_bytes()) as u64;
                    batch = Some((u64::from(segment) << 32 | offset, Vec::new()));
                }
                batch.iter_mut().for_each(|(_, frames)| frames.extend_from_slice(payload));
                if let Some((address, frames)) = batch.take_if(|_| label & 1 != 0) {
                    if let Some((address, frames)) = last_batch.replace((address, frames)) {
                        self.apply_batch(address, &frames).with_context(|| damaged(&path))?;
                    }
                    next_batch += 1;
                }
            }
        }
        // A batch was written at the same time as its values, so the last may lack some. It was then never confirmed.
        let Some((address, frames)) = last_batch else { return Ok(()) };
        let lacks_value = |(head, _): &(Head, _)| match *head {
            Head::Pointer { address, len, .. } => {
                pages.read(Place { kind: FileKind::Segment, address, len }).is_err()
            }
            _ => false,
        };
        if !self.split(&frames)?.iter().any(lacks_value) {
            self.apply_batch(address, &frames)?;
        }
        Ok(())
    }

    /// The head of each frame, and where its data is.
    fn split(&self, frames: &[u8]) -> Result<Vec<(Head, Range<usize>)>> {
        let (mut rest, mut heads) = (frames, Vec::new());
        while rest.try_get_u32_le().is_ok_and(|head_len| head_len > 0) {
            let len = rest.try_get_u32_le()? as usize;
            let head = self.format.take(&mut rest)?;
            let start = frames.len() - rest.len();
            rest.split_off(..len).context("a frame is cut short")?;
            heads.push((head, start..start + len));
        }
        Ok(heads)
    }

    fn segments(&self) -> Result<BTreeSet<u32>> {
        let mut numbers = BTreeSet::new();
        for file in std::fs::read_dir(&self.pages.dir)? {
            let name = file?.file_name();
            numbers.extend(
                name.to_str().and_then(|it| it.strip_suffix(".segment")?.parse::<u32>().ok()),
            );
        }
        Ok(numbers)
    }

    fn apply_batch(&mut self, start: u64, frames: &[u8]) -> Result<()> {
        for (head, range) in self.split(frames)? {
            let (address, len, data) =
                (start + range.start as u64, range.len() as u32, &frames[range]);
            match head {
                Head::RollCall { .. } | Head::Ballot { .. } | Head::Topology => {}
                Head::Entry(shard, LogEnd { term, index }, kind) => {
                    self.replica(shard).append(index, StoredEntry { term, kind, address, len })?;
                }
                Head::Pointer { shard, end: LogEnd { term, index }, kind, address, len } => {
                    self.replica(shard).append(index, StoredEntry { term, kind, address, len })?;
                }
                Head::Import(shard, tag, mark) => {
                    let place = Place { kind: FileKind::Segment, address, len };
                    self.replica(shard).index(tag, [(mark, place)]);
                }
                Head::Indexed { shard, tag, .. } => {
                    self.replica(shard).index(tag, unpack(FileKind::Segment, data));
                }
                Head::Reset(shard, end) => {
                    let replica = self.replica(shard);
                    replica.entries.clear();
                    replica.checkpoint = Some((end, Bytes::copy_from_slice(data)));
                }
                Head::Remove(shard) => drop(self.replicas.remove(&shard)),
                Head::ForgetLoss(shard) => self.replica(shard).lost_through = None,
            }
        }
        Ok(())
    }

    fn replica(&mut self, shard: ShardId) -> &mut Replica {
        self.replicas.entry(shard).or_default()
    }
}
