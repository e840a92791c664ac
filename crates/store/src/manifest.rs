//! The manifest: everything that a restart starts from, in two copies.
//!
//! ```text
//! copy = "TAGLINE\0", checksum: u32, format: u32, length: u32, body, padding
//! ```
//!
//! `format` speaks for the whole folder, and every later one must keep the first four fields.
//!
//! The copies are overwritten one after the other, and nothing relies on a new manifest until both
//! are synced. So it survives a torn write, and damage to either copy, and saving it on a full disk
//! needs no new room.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tagline_log::{
    DiskId, FORMAT, FieldSince, Identity, OLDEST_FORMAT, ShardId, Stamp, Tag, format,
};

use super::io_job::{IoFailure, synced};
use super::page::checksum;
use super::salts::Salts;
use super::shard_meta::{Gap, RaftLog, Shard, ShardGeneration, Shards, Trims};
use super::table::Table;
use super::value_log::{LogId, VALUE_LOGS};
use super::wal::Boundary;
use super::wal_frame::SyncProof;
use super::{Disk, FileName, StoreConfig};

/// The last format that changed the store's own files. What they hold may be of a later one, which the
/// stored [topology](tagline_log::Topology::format) then names.
const FILES_FORMAT: u32 = 19;
const MAGIC: &[u8; 8] = b"TAGLINE\0";
const HEADER_BYTES: usize = MAGIC.len() + 12;
/// A copy is padded to a multiple of this many pages, so that it seldom has to grow. At least a
/// quarter of that is padding, unless the disk is full: then there is room for a witness.
const PADDING_PAGES: usize = 16;

/// The node's state at one point of the stream.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct StoreCheckpoint {
    pub number: u64,
    /// Replay starts here.
    pub at: Boundary,
    /// Where each value log stood.
    pub values_at: [Boundary; VALUE_LOGS],
    pub topology: Option<Bytes>,
    pub shards: Vec<ShardAtCheckpoint>,
    pub last_tenancy: ShardGeneration,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ShardAtCheckpoint {
    pub id: ShardId,
    pub tenancy: ShardGeneration,
    pub log: RaftLog,
    /// Each tail's `passed` and `held`.
    tags: Vec<(Tag, Stamp, Stamp)>,
}

impl StoreCheckpoint {
    pub fn of(
        shards: &Shards,
        number: u64,
        at: Boundary,
        values_at: [Boundary; VALUE_LOGS],
    ) -> Self {
        let of_shard = |(&id, shard): (&ShardId, &Shard)| {
            let tags = shard.tails.0.iter().map(|(&tag, tail)| (tag, tail.passed, tail.held));
            ShardAtCheckpoint {
                id,
                tenancy: shard.tenancy,
                log: shard.log.clone(),
                tags: tags.collect(),
            }
        };
        let (topology, last_tenancy) = (shards.topology.clone(), shards.last_tenancy);
        Self {
            number,
            at,
            values_at,
            topology,
            shards: shards.present.iter().map(of_shard).collect(),
            last_tenancy,
        }
    }

    /// Where the log that this segment is of stood.
    pub fn boundary_in(&self, segment: u32) -> Boundary {
        LogId::of_segment(segment).value_index().map_or(self.at, |index| self.values_at[index])
    }

    /// How many of a segment's `pages` had been written, unless none had.
    pub fn extent_of(&self, segment: u32, pages: u32) -> Option<u32> {
        let at = self.boundary_in(segment);
        (segment < at.segment)
            .then_some(pages)
            .or((segment == at.segment && at.page > 0).then_some(at.page))
    }

    pub fn includes(&self, tenancy: ShardGeneration) -> bool {
        self.shards.iter().any(|shard| shard.tenancy == tenancy)
    }
}

/// A cut, and the tables that index it. Tables are rewritten between cuts, so they are saved with
/// the trims and the gaps that account for whatever they no longer have.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub generation: u64,
    pub identity: Identity,
    pub page_bytes: u32,
    pub salts: Arc<Salts>,
    pub cut: Arc<StoreCheckpoint>,
    /// How many pages of each segment are in use.
    pub extents: BTreeMap<u32, u32>,
    pub tables: Vec<Arc<Table>>,
    /// No table's number is used again, lest an old file or manifest pass for the new one.
    pub last_table: u32,
    pub trims: Trims,
    pub gaps: Vec<(ShardGeneration, Gap)>,
    /// How far the stream went beyond the cut, if an opening had no room to make a new one.
    pub witness: SyncProof,
    #[serde(with = "FieldSince::<19>")]
    pub disk_id: DiskId,
    /// Whether the copy that was read names an earlier format than this build writes.
    #[serde(skip)]
    pub has_older_format: bool,
}

/// What one copy turned out to be.
pub(super) enum Copy {
    Valid(Box<Manifest>),
    OtherFormat(u32),
    Unreadable,
}

impl Manifest {
    /// The manifest of a new folder.
    pub fn first(
        identity: Identity,
        &StoreConfig { page_bytes, salt, disk_id, .. }: &StoreConfig,
    ) -> Self {
        let start = |log: LogId| Boundary::at_start_of(*log.segments().start());
        let cut = Arc::new(StoreCheckpoint::of(
            &Shards::default(),
            0,
            start(LogId::WAL),
            LogId::VALUES.map(start),
        ));
        let (extents, tables, last_table, trims, gaps, witness) = Default::default();
        Self {
            generation: 0,
            identity,
            page_bytes,
            salts: Arc::new(Salts::new(salt)),
            cut,
            extents,
            tables,
            last_table,
            trims,
            gaps,
            witness,
            disk_id,
            has_older_format: false,
        }
    }

    /// The length of the shortest copy.
    pub fn least_bytes(page_bytes: u32) -> usize {
        PADDING_PAGES * page_bytes as usize
    }

    /// Reads no more of the file than the manifest takes. A bad sector beyond that might never be
    /// written over.
    pub fn load(disk: &dyn Disk, copy: u32, len: u64) -> io::Result<Copy> {
        let mut header = [0; HEADER_BYTES];
        disk.read(FileName::Manifest(copy), 0, &mut header)?;
        let body_len = (&header[HEADER_BYTES - 4..]).get_u32_le();
        let mut bytes = vec![0; len.min(HEADER_BYTES as u64 + u64::from(body_len)) as usize];
        disk.read(FileName::Manifest(copy), 0, &mut bytes)?;
        Ok(Self::decode(&bytes).unwrap_or(Copy::Unreadable))
    }

    fn decode(bytes: &[u8]) -> Option<Copy> {
        let mut rest = bytes.strip_prefix(MAGIC)?;
        let (sum, covered) = (rest.try_get_u32_le().ok()?, rest);
        let (format, len) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()? as usize);
        if checksum(covered.get(..8 + len)?) != sum {
            return None;
        }
        // The checksum rules out damage, so what does not decode was written by another build.
        Some(match format::decode::<Self>(&rest[..len]) {
            Ok(it) if (OLDEST_FORMAT..=FORMAT).contains(&format) => {
                let disk_id = if format < 19 { DiskId::inherited(sum) } else { it.disk_id };
                Copy::Valid(Box::new(Self {
                    has_older_format: format < FILES_FORMAT,
                    disk_id,
                    ..it
                }))
            }
            _ => Copy::OtherFormat(format),
        })
    }

    /// Writes both copies, and returns their length. `weaker` names the copy to write first: the
    /// other is whole, and at least as new. That holds again afterwards, even after a failure.
    pub fn save(&self, disk: &dyn Disk, weaker: &mut u32) -> Result<u64, IoFailure> {
        let mut bytes = vec![0; HEADER_BYTES];
        format::append(self, &mut bytes);
        let body_len =
            u32::try_from(bytes.len() - HEADER_BYTES).expect("a manifest is under 4 GiB");
        let (magic, rest) = bytes.split_at_mut(MAGIC.len());
        let (mut sum, covered) = rest.split_at_mut(4);
        magic.copy_from_slice(MAGIC);
        let mut fields = &mut *covered;
        fields.put_u32_le(FILES_FORMAT);
        fields.put_u32_le(body_len);
        sum.put_u32_le(checksum(covered));
        let (needed, step) = (bytes.len(), Self::least_bytes(self.page_bytes));
        bytes.resize((needed + step / 4).next_multiple_of(step), 0);
        for _ in 0..2 {
            let copy = FileName::Manifest(*weaker);
            match disk.write(copy, 0, &bytes).map_err(IoFailure::from) {
                Err(IoFailure::NoRoom(_)) => {
                    bytes.truncate(needed);
                    disk.write(copy, 0, &bytes)?;
                }
                written => written?,
            }
            synced(disk.sync(copy))?;
            *weaker ^= 1;
        }
        Ok(bytes.len() as u64)
    }

    /// The tables and segments that it refers to, apart from those to be replayed.
    pub fn files(&self) -> BTreeSet<FileName> {
        let mut files: BTreeSet<_> = self.tables.iter().map(|table| table.file()).collect();
        let indexed = self.tables.iter().flat_map(|table| table.segments.keys());
        files.extend(indexed.map(|&segment| FileName::Segment(segment)));
        let entries = self.cut.shards.iter().flat_map(|shard| &shard.log.entries);
        files.extend(entries.map(|entry| entry.place().file));
        files
    }

    /// The node's state at the cut.
    pub fn restore(&self, run_len: usize) -> Shards {
        let (topology, last_tenancy) = (self.cut.topology.clone(), self.cut.last_tenancy);
        let mut shards = Shards { topology, last_tenancy, run_len, ..Shards::default() };
        for saved in &self.cut.shards {
            let (tenancy, log) = (saved.tenancy, saved.log.clone());
            let gaps = self.gaps.iter().filter(|gap| gap.0 == tenancy).map(|gap| gap.1).collect();
            let mut shard = Shard { tenancy, log, gaps, ..Shard::default() };
            for &(tag, passed, held) in &saved.tags {
                let tail = shard.tails.0.entry(tag).or_default();
                (tail.passed, tail.streamed, tail.held, tail.filed) = (passed, passed, held, held);
            }
            if let Some(trims) = self.trims.0.get(&tenancy) {
                for (&tag, &through) in &trims.points {
                    shard.trim(tag, through);
                }
                shard.retire(&trims.retired);
            }
            shards.present.insert(saved.id, shard);
        }
        shards
    }
}
