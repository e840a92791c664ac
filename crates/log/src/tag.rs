//! Tags: the names under which slices are written and read.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// The name of one sequence of slices.
///
/// A tag names its *anchor*, the shard where a reader starts looking. A *local* tag is written
/// only there, or wherever it was [moved](crate::Move), so reading it waits for no other shard.
/// A *shared* tag may be written from any shard that its anchor has admitted, so the anchor always
/// knows the full list.
///
/// `space` and `index` mean nothing to the log. The catalog gives each stream a space, and uses
/// the index for the partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(u64);

// From the top: 31 bits of space, 20 of index, 1 for "shared", 12 of anchor.
const SHARED: u64 = 1 << 12;
const INDEX_SHIFT: u32 = 13;
const SPACE_SHIFT: u32 = 33;

impl Tag {
    /// The highest space.
    pub const MAX_SPACE: u32 = (1 << 31) - 1;
    /// The highest index.
    pub const MAX_INDEX: u32 = (1 << 20) - 1;

    /// A tag that only writers at home on `shard` can write.
    pub const fn local(shard: ShardId, space: u32, index: u32) -> Self {
        assert!(shard.0 <= ShardId::MAX.0 && space <= Self::MAX_SPACE && index <= Self::MAX_INDEX);
        Self((space as u64) << SPACE_SHIFT | (index as u64) << INDEX_SHIFT | shard.0 as u64)
    }

    /// A tag that writers on any shard can write.
    pub const fn shared(anchor: ShardId, space: u32, index: u32) -> Self {
        Self(Self::local(anchor, space, index).0 | SHARED)
    }

    /// The tag of a space's [ticks](crate::Tick). Any shard may have some, and none is its anchor.
    pub const fn ticks(space: u32) -> Self {
        Self::shared(ShardId::MAX, space, Self::MAX_INDEX)
    }

    /// Whether it is the tag of some space's [ticks](Tag::ticks).
    pub const fn is_ticks(self) -> bool {
        self.0 == Self::ticks(self.space()).0
    }

    /// The tag in which the job that writes a stream announces its watermarks, given that stream's first partition.
    pub const fn announcements(first_partition: Self) -> Self {
        Self::shared(first_partition.anchor(), first_partition.space(), Self::MAX_INDEX)
    }

    /// Whether it is the tag of some stream's [announcements](Tag::announcements).
    pub const fn is_announcements(self) -> bool {
        self.is_lossy() && !self.is_ticks()
    }

    /// Whether a read passes over its slices that have been trimmed, as with ticks and announcements.
    pub const fn is_lossy(self) -> bool {
        self.is_shared() && self.index() == Self::MAX_INDEX
    }

    /// The shard that knows which shards write this tag.
    pub const fn anchor(self) -> ShardId {
        ShardId((self.0 & (SHARED - 1)) as u16)
    }

    /// Whether shards other than the anchor may write this tag.
    pub const fn is_shared(self) -> bool {
        self.0 & SHARED != 0
    }

    /// The family of tags that this one belongs to.
    pub const fn space(self) -> u32 {
        (self.0 >> SPACE_SHIFT) as u32
    }

    /// The tag's number within its space.
    pub const fn index(self) -> u32 {
        (self.0 >> INDEX_SHIFT) as u32 & Self::MAX_INDEX
    }

    /// The tag as it is stored. Every `u64` is some tag.
    pub const fn to_bits(self) -> u64 {
        self.0
    }

    /// The inverse of [`Tag::to_bits`].
    pub const fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    /// Its space and index as one number, and the rest as another that is small for a low anchor.
    #[inline]
    pub(crate) fn to_parts(self) -> (u64, u64) {
        (self.0 >> INDEX_SHIFT, u64::from(self.anchor().0) << 1 | u64::from(self.is_shared()))
    }

    /// The inverse of [`Tag::to_parts`], unless a number is too large.
    #[inline]
    pub(crate) fn from_parts(name: u64, route: u64) -> Option<Self> {
        let fits = name <= u64::MAX >> INDEX_SHIFT && route < 1 << INDEX_SHIFT;
        fits.then_some(Self(name << INDEX_SHIFT | ((route & 1) * SHARED) | route >> 1))
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mark = if self.is_shared() { "+" } else { "" };
        write!(f, "{}/{}@{}{mark}", self.space(), self.index(), self.anchor())
    }
}

impl fmt::Debug for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
