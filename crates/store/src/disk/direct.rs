//! Writing the logs past the page cache, and reading them back without many small requests.
//!
//! A direct write takes half the CPU of a cached one, and its sync has only the device to wait for. Reads
//! still go through the page cache, which Linux keeps in agreement. They are never sent beyond what has
//! been written, so none is in a race with a write.

use std::fs::File;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::FileName;
use super::aligned::ALIGNMENT;
use crate::value_log::{LogId, VALUE_LOGS};

/// All tags share the write-ahead log. Once a few reads have come to a region of it, as when many tasks are
/// taken over or a table is compacted, the rest will follow, so it is fetched whole.
const REGION_BYTES: u64 = 1 << 20;
const READS_BEFORE_PREFETCH: u8 = 3;
const MAX_COUNTED_REGIONS: usize = 4096;

/// Whether a directory is on ext4 or XFS. Other file systems refuse direct writes, gain nothing by them,
/// or do not promise that they agree with cached reads.
pub(super) fn is_supported(directory: &File) -> bool {
    const EXT4: u32 = 0xEF53;
    const XFS: u32 = 0x5846_5342;
    rustix::param::page_size() == ALIGNMENT
        && rustix::fs::fstatfs(directory).is_ok_and(|it| [EXT4, XFS].contains(&(it.f_type as u32)))
}

pub(super) fn is_aligned(offset: u64, data: &[u8]) -> bool {
    (offset as usize | data.len() | data.as_ptr().addr()).is_multiple_of(ALIGNMENT)
}

/// Decides how far the kernel may read beyond what was asked for.
#[derive(Debug, Default)]
pub(super) struct ReadAhead {
    /// For each log, its last direct write's segment and offset.
    ends: [Option<(FileName, u64)>; 1 + VALUE_LOGS],
    reads: FxHashMap<(FileName, u64), u8>,
}

impl ReadAhead {
    pub fn note_write(&mut self, file: FileName, offset: u64) {
        let log = LogId::of_segment(file.number()).value_index();
        self.ends[log.map_or(0, |index| 1 + index)] = Some((file, offset));
    }

    /// Where direct writes may still be changing a file, if anywhere.
    pub fn unsettled_from(&self, file: FileName) -> Option<u64> {
        self.ends.iter().flatten().find(|end| end.0 == file).map(|end| end.1)
    }

    /// Counts a read of the write-ahead log, and gives the region to fetch, if one is due.
    pub fn note_read(&mut self, file: FileName, offset: u64) -> Option<Range<u64>> {
        let start = offset - offset % REGION_BYTES;
        if self.unsettled_from(file).is_some_and(|from| from < start + REGION_BYTES) {
            return None;
        } else if self.reads.len() >= MAX_COUNTED_REGIONS {
            self.reads.clear();
        }
        let reads = self.reads.entry((file, start)).or_default();
        *reads = reads.wrapping_add(1);
        (*reads == READS_BEFORE_PREFETCH).then_some(start..start + REGION_BYTES)
    }
}
