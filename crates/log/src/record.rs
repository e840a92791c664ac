//! Records: what a writer appends, packed once and never re-encoded on the way to disk.
//!
//! ```text
//! run    = record*
//! record = length: u32, slice+          tags strictly ascending
//! slice  = tag: u64, count: u32, length: u32, bytes
//! ```

use bytes::{Buf, BufMut, Bytes};

use crate::Tag;

/// The most that one record may take, headers included.
pub const MAX_RECORD_BYTES: usize = 8 << 20;

const RECORD_HEADER_BYTES: usize = 4;
const SLICE_HEADER_BYTES: usize = 16;

/// A slice for each of one or more tags. It is saved in all of them or in none.
///
/// ```
/// # use tagline_log::{Record, ShardId, Tag};
/// let (orders, audit) = (Tag::local(ShardId(1), 70, 0), Tag::shared(ShardId(2), 71, 0));
/// let record = Record::new().with(orders, "two apples").with(audit, "sold");
/// assert_eq!(record.tags().count(), 2);
/// ```
#[derive(Clone, Debug, Default)]
pub struct Record {
    slices: Vec<(Tag, u32, Bytes)>,
}

/// Why a record cannot be appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// It has no slice.
    #[error("a record needs at least one tag")]
    Empty,
    /// It has two slices for one tag.
    #[error("a record has two slices for tag {0}; join them")]
    RepeatedTag(Tag),
    /// It is over [`MAX_RECORD_BYTES`].
    #[error("a record of {0} bytes is over the limit of {MAX_RECORD_BYTES}; split it")]
    TooLarge(usize),
}

impl Record {
    /// A record with no slices yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a slice that holds one item.
    pub fn with(mut self, tag: Tag, data: impl Into<Bytes>) -> Self {
        self.push(tag, 1, data.into());
        self
    }

    /// Adds a slice that takes `count` of the tag's offsets, at least one.
    pub fn push(&mut self, tag: Tag, count: u32, data: Bytes) {
        assert!(count > 0, "a slice holds at least one item");
        self.slices.push((tag, count, data));
    }

    /// The tags that have a slice.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.slices.iter().map(|&(tag, ..)| tag)
    }

    /// What the record counts for against [`MAX_RECORD_BYTES`].
    pub fn packed_len(&self) -> usize {
        let data: usize = self.slices.iter().map(|(.., data)| data.len()).sum();
        RECORD_HEADER_BYTES + SLICE_HEADER_BYTES * self.slices.len() + data
    }

    /// Puts the slices in order, and checks what a shard will check.
    pub(crate) fn prepare(&mut self) -> Result<(), RecordError> {
        self.slices.sort_unstable_by_key(|&(tag, ..)| tag);
        if let Some(pair) = self.slices.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(RecordError::RepeatedTag(pair[0].0));
        }
        match self.packed_len() {
            RECORD_HEADER_BYTES => Err(RecordError::Empty),
            len if len > MAX_RECORD_BYTES => Err(RecordError::TooLarge(len)),
            _ => Ok(()),
        }
    }

    /// Adds a prepared record to the end of a run.
    pub(crate) fn pack_into(&self, run: &mut Vec<u8>) {
        let len = self.packed_len();
        run.reserve(len);
        run.put_u32_le((len - RECORD_HEADER_BYTES) as u32);
        for (tag, count, data) in &self.slices {
            run.put_u64_le(tag.to_bits());
            run.put_u32_le(*count);
            run.put_u32_le(data.len() as u32);
            run.put_slice(data);
        }
    }
}

/// A slice inside a packed record.
pub(crate) struct PackedSlice<'a> {
    pub tag: Tag,
    pub count: u32,
    pub data: &'a [u8],
}

/// The slices of one packed record. Stops early at bytes that are not a slice.
pub(crate) struct PackedRecord<'a>(&'a [u8]);

impl<'a> Iterator for PackedRecord<'a> {
    type Item = PackedSlice<'a>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (mut header, rest) = self.0.split_at_checked(SLICE_HEADER_BYTES)?;
        let (tag, count) = (Tag::from_bits(header.get_u64_le()), header.get_u32_le());
        let (data, rest) = rest.split_at_checked(header.get_u32_le() as usize)?;
        self.0 = rest;
        Some(PackedSlice { tag, count, data })
    }
}

/// The records of a run. Stops early at bytes that are not a record.
pub(crate) struct PackedRun<'a>(pub &'a [u8]);

impl<'a> Iterator for PackedRun<'a> {
    type Item = PackedRecord<'a>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (mut header, rest) = self.0.split_at_checked(RECORD_HEADER_BYTES)?;
        let (record, rest) = rest.split_at_checked(header.get_u32_le() as usize)?;
        self.0 = rest;
        Some(PackedRecord(record))
    }
}

impl PackedRun<'_> {
    /// Whether these bytes are one or more records, as [`Record::pack_into`] makes them.
    pub fn is_well_formed(&self) -> bool {
        let mut rest = Self(self.0);
        !self.0.is_empty() && rest.all(|record| record.is_well_formed()) && rest.0.is_empty()
    }
}

impl PackedRecord<'_> {
    fn is_well_formed(&self) -> bool {
        let fits = (1..=MAX_RECORD_BYTES - RECORD_HEADER_BYTES).contains(&self.0.len());
        let (mut rest, mut previous) = (Self(self.0), None);
        let in_order = rest.all(|it| it.count > 0 && previous.replace(it.tag) < Some(it.tag));
        fits && in_order && rest.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_packed_alike_until_the_format_rises() {
        let mut run = Vec::new();
        Record::new().with(Tag::local(crate::ShardId(1), 2, 3), "x").pack_into(&mut run);
        assert_eq!(run, b"\x11\0\0\0\x01\x60\0\0\x04\0\0\0\x01\0\0\0\x01\0\0\0x", "raise FORMAT");
    }
}
