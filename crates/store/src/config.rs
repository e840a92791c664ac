//! The store's sizes, rates and delays.

use std::time::Duration;

use tagline_log::DiskId;

use super::reserve::Reserve;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// How a [`Store`](super::Store) uses its disk. None of it affects what a read returns.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The unit of checksums. A folder keeps the size that it was made with.
    pub page_bytes: u32,
    /// Goes into the checksums of the files that this opening makes. If each gets another, no file
    /// from before a wipe, or that a restore undid, can pass for its namesake. A node draws its own.
    pub salt: u32,
    /// The id that the folder gets if it is empty. The default is that of a folder of format 18, which
    /// suits shards that name no [disks](tagline_log::Placement::disks).
    pub disk_id: DiskId,
    /// Whether a sound folder stays unchanged until [`begin_writing`](super::Store::begin_writing).
    /// No job is given out till then. A node begins once a peer has confirmed its cluster.
    pub is_read_only: bool,
    /// Whether the write-ahead log is written past the page cache where that can be done, and then read back into it.
    pub is_wal_direct: bool,
    /// Whether new tables end with parity pages. Only tests turn it off, to make tables as earlier releases did.
    pub has_parity: bool,
    /// The size at which a segment is full.
    pub segment_bytes: u64,
    /// The store reports its space as if the disk were no bigger than this.
    pub max_disk_bytes: Option<u64>,
    /// The reserve: space is low below this much room.
    pub low_space_bytes: u64,
    /// A cut is made after this much was written, which bounds the replay at a restart.
    pub cut_bytes: u64,
    /// A cut is made after this many slices were indexed, which bounds memory.
    pub cut_slices: u64,
    /// A cut is made this long after any change.
    pub cut_interval: Duration,
    /// The most slices in one block of the index, and the most blocks in one section.
    pub block_slices: usize,
    /// The size that rewritten tables aim for.
    pub table_bytes: u64,
    /// Slices younger than this are not moved, since many will be trimmed soon anyway.
    pub settle_time: Duration,
    /// The same while the store could grow to twice its size, and so can afford to wait and see.
    pub roomy_settle_time: Duration,
    /// The most that background work writes between two syncs, or scrubs in one go.
    pub step_bytes: u64,
    /// The rate of rewriting while the stream is busy. It is up to three times this otherwise.
    pub rewrite_bytes_per_second: u64,
    /// The rate of scrubbing.
    pub scrub_bytes_per_second: u64,
    /// The rest between two passes of scrubbing.
    pub scrub_pause: Duration,
    /// For how long the pages of a file that cannot be read are tried again, before they count as damaged.
    pub read_retry_time: Duration,
    /// How often free space and trims are looked at, and a full disk is tried again.
    pub round_interval: Duration,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            page_bytes: 4096,
            salt: 0,
            disk_id: DiskId::default(),
            is_read_only: false,
            is_wal_direct: true,
            has_parity: true,
            segment_bytes: 32 * MIB,
            max_disk_bytes: None,
            low_space_bytes: 1024 * MIB,
            cut_bytes: 256 * MIB,
            cut_slices: 4_000_000,
            cut_interval: Duration::from_secs(10),
            block_slices: 256,
            table_bytes: 64 * MIB,
            settle_time: Duration::from_secs(15),
            roomy_settle_time: Duration::from_secs(120),
            step_bytes: MIB,
            rewrite_bytes_per_second: 64 * MIB,
            scrub_bytes_per_second: 8 * MIB,
            scrub_pause: Duration::from_secs(60),
            read_retry_time: Duration::from_secs(30),
            round_interval: Duration::from_millis(250),
        }
    }
}

impl StoreConfig {
    /// Sizes and delays so small that a short test or simulation takes every path.
    pub fn tiny() -> Self {
        Self {
            page_bytes: 128,
            salt: 0,
            disk_id: DiskId::default(),
            is_read_only: false,
            is_wal_direct: true,
            has_parity: true,
            segment_bytes: 4 * KIB,
            max_disk_bytes: None,
            low_space_bytes: 96 * KIB,
            cut_bytes: 8 * KIB,
            cut_slices: 200,
            cut_interval: Duration::from_millis(500),
            block_slices: 4,
            table_bytes: 8 * KIB,
            settle_time: Duration::from_millis(300),
            roomy_settle_time: Duration::from_millis(300),
            step_bytes: 2 * KIB,
            rewrite_bytes_per_second: MIB,
            scrub_bytes_per_second: 128 * KIB,
            scrub_pause: Duration::from_secs(2),
            read_retry_time: Duration::from_secs(30),
            round_interval: Duration::from_millis(100),
        }
    }

    pub(super) fn reserve(&self) -> Reserve {
        Reserve(self.low_space_bytes)
    }

    /// Shrinks the sizes, if need be, so that a small allowance holds many files.
    pub(super) fn fitted(mut self) -> Self {
        if let Some(allowance) = self.max_disk_bytes {
            self.segment_bytes = self.segment_bytes.min(allowance / 32);
            self.cut_bytes = self.cut_bytes.min(allowance / 16);
            self.table_bytes = self.table_bytes.min(allowance / 32);
            self.low_space_bytes = self.low_space_bytes.min(allowance / 4);
        }
        self
    }
}
