//! The names and the contents of a backup's files.
//!
//! ```text
//! backup-000007/                 complete by itself; "backup-000007.partial" until then
//!     manifest                 = "TGLB", layout: u32, Manifest, crc64: u64
//!     shard-3.state            = the shard's state at the cut, as the log encodes a checkpoint
//!     000007-000012.slices     = (length: u32, [(tag, mark, data)])*
//!     000005-000001.slices       a second name for a file of backup 5
//! ```
//!
//! Fixed integers are little-endian, and the rest is postcard. The manifest has the length and the
//! CRC-64/NVME of every other file.

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};
use tagline_log::{ClusterIdentity, ShardId, Slice, SliceMeta, Stamp, Tag};

/// The version of all that this file describes. The shards' states and the slices' data are in the
/// log's own [format](tagline_log::FORMAT), which a manifest records too.
pub const LAYOUT: u32 = 1;

pub(crate) const MANIFEST: &str = "manifest";
pub(crate) const PARTIAL_SUFFIX: &str = ".partial";
const MAGIC: &[u8] = b"TGLB";

pub(crate) fn folder_name(number: u32) -> String {
    format!("backup-{number:06}")
}

/// The inverse of [`folder_name`].
pub(crate) fn folder_number(name: &str) -> Option<u32> {
    let number = name.strip_prefix("backup-")?.parse().ok()?;
    (folder_name(number) == name).then_some(number)
}

pub(crate) fn new_digest() -> Digest {
    Digest::new(CrcAlgorithm::Crc64Nvme)
}

pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The newest that the build which took the backup could write.
    pub log_format: u32,
    pub cluster: ClusterIdentity,
    /// Whether the cluster spoke TLS, and had its clients log in.
    pub is_secured: bool,
    /// The last stamp that is in the backup.
    pub cut: Stamp,
    /// A record in the backup may rely on a frontier up to this, so new records go above it.
    pub highest_frontier: Stamp,
    pub shards: Vec<ShardFiles>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardFiles {
    pub shard: ShardId,
    pub state: FileInfo,
    /// Each tag's slices are in order from one of these to the next.
    pub slices: Vec<SliceFile>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileInfo {
    pub name: String,
    pub len: u64,
    pub checksum: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SliceFile {
    pub info: FileInfo,
    /// In order of tag. Any other tags in the file are no part of this backup.
    pub ranges: Vec<TagRange>,
}

/// All the slices of a tag above one stamp, up to and including another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TagRange {
    pub tag: Tag,
    pub after: Stamp,
    pub last: SliceMeta,
}

/// Why bytes are no manifest.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ManifestFault {
    Damaged,
    OtherLayout(u32),
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        let head = [MAGIC, &LAYOUT.to_le_bytes()].concat();
        let mut bytes = postcard::to_extend(self, head).expect("a manifest can be serialized");
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    }

    /// Every layout begins and ends as this one does, so damage never passes for another layout.
    pub fn decode(bytes: &[u8]) -> Result<Self, ManifestFault> {
        let intact = bytes.split_last_chunk().filter(|it| checksum(it.0).to_le_bytes() == *it.1);
        let body = intact.and_then(|(body, _)| body.strip_prefix(MAGIC)?.split_first_chunk());
        let (layout, body) = body.ok_or(ManifestFault::Damaged)?;
        if u32::from_le_bytes(*layout) != LAYOUT {
            return Err(ManifestFault::OtherLayout(u32::from_le_bytes(*layout)));
        }
        let is_local = |manifest: &Self| manifest.files().all(|file| !file.name.contains('/'));
        postcard::from_bytes(body).ok().filter(is_local).ok_or(ManifestFault::Damaged)
    }

    pub fn files(&self) -> impl Iterator<Item = &FileInfo> {
        self.shards
            .iter()
            .flat_map(|shard| shard.slices.iter().map(|file| &file.info).chain([&shard.state]))
    }
}

pub(crate) fn encode_page(slices: &[Slice]) -> Vec<u8> {
    let rows = Vec::from_iter(slices.iter().map(|slice| (slice.tag, slice.mark, &slice.data)));
    let mut page = Vec::with_capacity(slices.iter().map(Slice::weight).sum());
    page.extend([0; 4]);
    let mut page = postcard::to_extend(&rows, page).expect("slices can be serialized");
    let len = u32::try_from(page.len() - 4).expect("a page came in one frame");
    page[..4].copy_from_slice(&len.to_le_bytes());
    page
}

/// Takes the next page off the front of a file.
pub(crate) fn decode_page(file: &mut Bytes, shard: ShardId) -> Option<Vec<Slice>> {
    let len = file.try_get_u32_le().ok()? as usize;
    let page = (len <= file.len()).then(|| file.split_to(len))?;
    let rows: Vec<(Tag, SliceMeta, &[u8])> = postcard::from_bytes(&page).ok()?;
    let slice = |(tag, mark, data)| Slice { tag, shard, mark, data: page.slice_ref(data) };
    Some(rows.into_iter().map(slice).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAG: Tag = Tag::local(ShardId(1), 64, 2);
    const MARK: SliceMeta = SliceMeta {
        stamp: Stamp(9),
        offset: 8,
        count: 7,
        logged_ms: 6,
        peak_ms: 5,
        bytes_before: 4,
        lead: tagline_log::ClockLead::from_words([3, 2]),
    };

    fn manifest() -> Manifest {
        let info = |name: &str| FileInfo { name: name.into(), len: 3, checksum: 2 };
        let ranges = vec![TagRange { tag: TAG, after: Stamp(1), last: MARK }];
        let slices = vec![SliceFile { info: info("b"), ranges }];
        Manifest {
            log_format: 16,
            cluster: ClusterIdentity::new("c", 10),
            is_secured: true,
            cut: Stamp(11),
            highest_frontier: Stamp(12),
            shards: vec![ShardFiles { shard: ShardId(1), state: info("a"), slices }],
        }
    }

    #[test]
    fn nothing_is_encoded_differently_unless_the_layout_has_another_number() {
        let page =
            encode_page(&[Slice { tag: TAG, shard: ShardId(1), mark: MARK, data: "d".into() }]);
        let encoded = Bytes::from([manifest().encode(), page].concat());
        let recorded = "54474c42010000001001630a010b0c0101016103020101620302018180818080100109080706\
            050403025e231c4cc4f013ea110000000181808180801009080706050403020164";
        assert_eq!((LAYOUT, &*format!("{encoded:x}")), (1, recorded));
    }

    #[test]
    fn a_later_layout_is_told_from_damage_to_the_number() {
        let mut bytes = manifest().encode();
        assert_eq!(Manifest::decode(&bytes), Ok(manifest()));
        bytes[4] = 2;
        assert_eq!(Manifest::decode(&bytes), Err(ManifestFault::Damaged));
        bytes.truncate(bytes.len() - 8);
        bytes.extend(checksum(&bytes).to_le_bytes());
        assert_eq!(Manifest::decode(&bytes), Err(ManifestFault::OtherLayout(2)));
    }
}
