//! What tells one data directory from every other that its node has had.

use std::fmt;

use serde::{Deserialize, Serialize};

const DRAWN: u64 = 1 << 63;

/// Names a data directory, from the moment that it is formatted. A copy has the same id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DiskId(u64);

impl DiskId {
    /// The id of a new directory.
    pub fn drawn(random: u64) -> Self {
        Self(random | DRAWN)
    }

    /// The id of a directory of format 18, which had none, from the checksum of its last manifest.
    /// It is the same at every opening until a manifest has been saved that holds it.
    pub fn inherited(checksum: u32) -> Self {
        Self(checksum.into())
    }

    /// Whether the directory may have held replicas before shards recorded their disks.
    pub fn is_inherited(self) -> bool {
        self.0 & DRAWN == 0
    }
}

impl fmt::Display for DiskId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
