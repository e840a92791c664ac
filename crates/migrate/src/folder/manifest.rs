//! The manifest, and the tables that it lists.
//!
//! ```text
//! copy = "TAGLINE\0", checksum: u32, format: u32, length: u32, body, padding
//! ```

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail};
use bytes::{Buf, Bytes};
use serde::Deserialize;
use tagline_log::{FieldSince, LogEnd, NodeId, ShardId, SliceMeta, Stamp, Tag, varint};

use super::pages::{FileKind, Place};
use crate::old_format::{OldFormat, OldSliceMeta};

/// The start of a manifest. The rest is of no use here.
#[derive(Deserialize)]
pub struct Manifest {
    generation: u64,
    pub cluster_name: String,
    #[serde(with = "FieldSince::<15>")]
    pub cluster_id: u128,
    pub node: NodeId,
    pub page_bytes: usize,
    pub salt: u32,
    _cut_number: u64,
    /// The tables index all that comes before this point of the write-ahead log.
    pub replay_from: Boundary,
    #[serde(with = "FieldSince::<15>")]
    _value_logs: [Boundary; 6],
    _topology: Option<Bytes>,
    pub shards: Vec<ShardAtCut>,
    _last_tenancy: u32,
    _extents: BTreeMap<u32, u32>,
    pub tables: Vec<Table>,
}

#[derive(Clone, Copy, Default, Deserialize)]
pub struct Boundary {
    pub batch: u64,
    pub segment: u32,
    pub page: usize,
}

#[derive(Deserialize)]
pub struct ShardAtCut {
    pub id: ShardId,
    /// What tables call this stay of the shard on the node.
    pub tenancy: u32,
    _ballot: (u64, u64),
    pub checkpoint: Option<(LogEnd, Bytes)>,
    pub entries: Vec<StoredEntry>,
    pub lost_through: Option<LogEnd>,
    _tags: Vec<(Tag, Stamp, Stamp)>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct StoredEntry {
    pub term: u64,
    pub kind: u8,
    pub address: u64,
    pub len: u32,
}

#[derive(Deserialize)]
pub struct Table {
    number: u32,
    _pages: u32,
    _weights: [u64; 3],
    _segments: BTreeMap<u32, u64>,
    pub sections: Vec<Section>,
}

/// Where a list of [`Block`]s is.
#[derive(Deserialize)]
pub struct Section {
    pub tenancy: u32,
    _bounds: (Tag, Tag, Stamp, Stamp),
    pub extent: (u32, u32),
}

/// Where a run of one tag's [index entries](unpack) is.
#[derive(Deserialize)]
pub struct Block {
    pub tag: Tag,
    _first: Stamp,
    #[serde(with = "OldSliceMeta")]
    _last: SliceMeta,
    layout: u32,
    _weight: u64,
    pub extent: (u32, u32),
}

impl Table {
    pub fn place(&self, (offset, len): (u32, u32)) -> Place {
        let address = u64::from(self.number) << 32 | u64::from(offset);
        Place { kind: FileKind::Table, address, len }
    }
}

impl Block {
    /// The kind of file that has its slices.
    pub fn kind(&self) -> FileKind {
        if self.layout == 0 { FileKind::Table } else { FileKind::Segment }
    }
}

impl Manifest {
    pub const COPIES: [&str; 2] = ["0.manifest", "1.manifest"];

    /// The newer of a folder's valid copies.
    pub fn load(dir: &Path) -> Result<(OldFormat, Self)> {
        let mut valid = Vec::new();
        for bytes in Self::COPIES.iter().filter_map(|name| std::fs::read(dir.join(name)).ok()) {
            let (format, body) = match split(&bytes) {
                Some((14, body)) => (OldFormat::V14, body),
                Some((15, body)) => (OldFormat::V15, body),
                Some((other, _)) => bail!(
                    "{} is in format {other}. Only formats 14 and 15 are migrated, and a node opens \
                     those from 18 on by itself",
                    dir.display()
                ),
                None => continue,
            };
            valid.push((format, format.decode::<Self>(body)?));
        }
        valid.into_iter().max_by_key(|(_, it)| it.generation).with_context(|| super::damaged(dir))
    }
}

/// The format and the body of a copy that is intact.
fn split(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let mut rest = bytes.strip_prefix(b"TAGLINE\0")?;
    let (sum, covered) = (rest.try_get_u32_le().ok()?, rest);
    let (format, len) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()? as usize);
    (crc_fast::crc32_iscsi(covered.get(..8 + len)?) == sum).then(|| (format, &rest[..len]))
}

/// Decodes a run of index entries. Each is eight differences from what the one before predicts.
pub fn unpack(kind: FileKind, mut input: &[u8]) -> impl Iterator<Item = (SliceMeta, Place)> {
    let mut expected = [0_u64; 8];
    std::iter::from_fn(move || {
        let differences = take_differences(&mut input)?;
        let [stamp, offset, count, logged_ms, peak_ms, bytes_before, address, len] =
            std::array::from_fn(|nth| expected[nth].wrapping_add(differences[nth]));
        expected =
            [stamp, offset + count, 1, logged_ms, peak_ms, bytes_before + len, address + len, 0];
        let (stamp, count, lead) = (Stamp(stamp), count as u32, Default::default());
        let mark = SliceMeta { stamp, offset, count, logged_ms, peak_ms, bytes_before, lead };
        Some((mark, Place { kind, address, len: len as u32 }))
    })
}

/// A mask says which differences follow as varints. A zero begins the fixed form of format 15.
fn take_differences(input: &mut &[u8]) -> Option<[u64; 8]> {
    const FIXED_WIDTHS: [usize; 8] = [3, 0, 1, 1, 1, 0, 2, 3];
    let (mask, mut differences) = (input.try_get_u8().ok()?, [0; 8]);
    for (nth, difference) in differences.iter_mut().enumerate() {
        if mask == 0 {
            *difference = input.try_get_uint_le(FIXED_WIDTHS[nth]).ok()?;
        } else if mask >> nth & 1 == 1 {
            *difference = varint::take(input)?;
        }
    }
    if mask == 0 {
        // There the length comes before the address.
        differences.swap(6, 7);
    }
    Some(differences)
}
