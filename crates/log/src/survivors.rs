//! A local tag whose oldest slices have been replaced by a smaller copy in another tag.
//!
//! The log does not know what is in the copy. It keeps the pointer to it with the tag, and changes
//! that pointer in the same step as it trims, so a reader finds either the slices or their copy.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{FieldSince, HolderId, Stamp, Tag};

/// Where the copy is that stands for a tag's oldest slices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivors {
    /// The tag that has the copy. It stays on its anchor if the original tag moves.
    pub tag: Tag,
    /// The stamp of the copy's first slice.
    pub first: Stamp,
    /// The stamp of its last.
    pub last: Stamp,
    /// The sum of the lengths of its slices.
    pub bytes: u64,
    /// The stamp of the last slice that it stands for. A trim beyond that ends the copy too.
    pub through: Stamp,
    /// The offsets that it stands for.
    pub offsets: Range<u64>,
    /// The offset after the last tombstone that was dropped because its time was up, or zero. Whoever had
    /// read less than this when that happened may have missed a deletion.
    #[serde(with = "FieldSince::<21>")]
    pub tombstones_dropped_below: u64,
}

impl Survivors {
    /// Holds the copy's tag for as long as the pointer is in use.
    pub const HOLDER: HolderId = HolderId(u32::MAX as u64);
}

/// Replaces a tag's [`Survivors`], and trims the slices and the copy that the new one stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compact {
    /// The version of the catalog that calls for it, as in [`Command::Expire`](crate::Command::Expire).
    pub version: u64,
    /// A local tag that is on this shard.
    pub tag: Tag,
    /// What the tag must point to now.
    pub old: Option<Survivors>,
    /// What it is to point to. All of that copy must be on this shard, and nobody may hold any of
    /// the slices that it stands for.
    pub new: Option<Survivors>,
}
