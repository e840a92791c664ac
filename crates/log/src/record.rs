//! Records: what a writer appends, packed once and never re-encoded on the way to disk.
//!
//! ```text
//! run    = record*
//! record = number of slices, slice+     tags strictly ascending
//! slice  = step, route, size, [count | 0, count, time], bytes
//! ```
//!
//! All numbers are varints. `step` is how far the tag's space and index are above those of the
//! slice before, and `route` is twice its anchor, plus one if it is shared. `size` is twice the
//! length, plus one if there is a count, which is otherwise one. No count is zero, so a zero says
//! that the writer declares a time. A marker's tags are mostly neighbours, so a small slice has a
//! header of three bytes.

use bytes::Bytes;

use crate::{MAX_OPERATION_BYTES, Tag, varint};

/// The most that one record may count for: see [`Record::packed_len`].
pub const MAX_RECORD_BYTES: usize = 8 << 20;

/// What a record and a slice count for besides their data. It is more than their headers usually
/// take, so that a limit on bytes is also a limit on how many slices a replica has to apply.
const RECORD_OVERHEAD_BYTES: usize = 4;
const SLICE_OVERHEAD_BYTES: usize = 16;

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
    slices: Vec<(Tag, u32, Option<u64>, Bytes)>,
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
        self.push_timed(tag, count, None, data);
    }

    /// The same, with the latest time among its items, by which the tag is
    /// [searched](crate::Seek::PeakMs). A slice that declares none has the time of its append.
    pub fn push_timed(&mut self, tag: Tag, count: u32, time_ms: Option<u64>, data: Bytes) {
        assert!(count > 0, "a slice holds at least one item");
        self.slices.push((tag, count, time_ms, data));
    }

    /// The tags that have a slice.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.slices.iter().map(|&(tag, ..)| tag)
    }

    /// What the record counts for against [`MAX_RECORD_BYTES`]: its data, 16 bytes for each
    /// slice, and 4 more.
    pub fn packed_len(&self) -> usize {
        let data: usize = self.slices.iter().map(|(.., data)| data.len()).sum();
        RECORD_OVERHEAD_BYTES + SLICE_OVERHEAD_BYTES * self.slices.len() + data
    }

    /// Puts the slices in order, and checks what a shard will check.
    pub(crate) fn prepare(&mut self) -> Result<(), RecordError> {
        self.slices.sort_unstable_by_key(|&(tag, ..)| tag);
        if let Some(pair) = self.slices.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(RecordError::RepeatedTag(pair[0].0));
        }
        match self.packed_len() {
            RECORD_OVERHEAD_BYTES => Err(RecordError::Empty),
            len if len > MAX_RECORD_BYTES => Err(RecordError::TooLarge(len)),
            _ => Ok(()),
        }
    }

    /// The record as the run of an [`Append`](crate::Append), for a writer that numbers its own.
    pub fn into_run(mut self) -> Result<Bytes, RecordError> {
        let mut run = Vec::new();
        self.prepare()?;
        self.pack_into(&mut run);
        Ok(run.into())
    }

    /// Adds a prepared record to the end of a run.
    pub(crate) fn pack_into(&self, run: &mut Vec<u8>) {
        run.reserve(self.packed_len());
        varint::put(self.slices.len() as u64, run);
        let mut previous_name = 0;
        for (tag, count, time_ms, data) in &self.slices {
            let (name, route) = tag.to_parts();
            varint::put(name - std::mem::replace(&mut previous_name, name), run);
            varint::put(route, run);
            varint::put((data.len() as u64) << 1 | u64::from(*count > 1 || time_ms.is_some()), run);
            if let Some(time_ms) = *time_ms {
                [0, (*count).into(), time_ms].into_iter().for_each(|it| varint::put(it, run));
            } else if *count > 1 {
                varint::put((*count).into(), run);
            }
            run.extend_from_slice(data);
        }
    }
}

/// A slice inside a packed record.
pub(crate) struct PackedSlice<'a> {
    /// How many of the run's records come before its own.
    pub record: u64,
    pub tag: Tag,
    pub count: u32,
    pub time_ms: Option<u64>,
    pub data: &'a [u8],
}

/// Bytes that should be one or more records, as [`Record::pack_into`] makes them.
pub(crate) struct PackedRun<'a>(pub &'a [u8]);

impl<'a> PackedRun<'a> {
    /// Visits each slice, and returns the number of records. If the run turns out to be malformed
    /// the result is none, and what was visited must be thrown away.
    #[inline(always)]
    pub fn walk(&self, mut visit: impl FnMut(PackedSlice<'a>)) -> Option<u64> {
        let (mut rest, mut records, mut run_bytes) = (self.0, 0, 0);
        while records == 0 || !rest.is_empty() {
            let (mut previous, mut record_bytes) = (None::<Tag>, RECORD_OVERHEAD_BYTES);
            let mut name = 0u64;
            for _ in 0..varint::take(&mut rest)? {
                let (step, route) = (varint::take(&mut rest)?, varint::take(&mut rest)?);
                let size = varint::take(&mut rest)?;
                let (count, time_ms) =
                    match if size & 1 == 0 { 1 } else { varint::take(&mut rest)? } {
                        0 => (varint::take(&mut rest)?, Some(varint::take(&mut rest)?)),
                        count => (count, None),
                    };
                let data = rest.split_off(..usize::try_from(size >> 1).ok()?)?;
                name = name.checked_add(step)?;
                let (tag, count) = (Tag::from_parts(name, route)?, u32::try_from(count).ok()?);
                record_bytes += SLICE_OVERHEAD_BYTES + data.len();
                if count == 0 || previous >= Some(tag) || record_bytes > MAX_RECORD_BYTES {
                    return None;
                }
                previous = Some(tag);
                visit(PackedSlice { record: records, tag, count, time_ms, data });
            }
            run_bytes += record_bytes;
            if previous.is_none() || run_bytes > MAX_OPERATION_BYTES {
                return None;
            }
            records += 1;
        }
        Some(records)
    }

    /// The sum of its records' [`Record::packed_len`], unless it is malformed.
    pub fn counted_bytes(&self) -> Option<usize> {
        let mut bytes = 0;
        let records = self.walk(|slice| bytes += SLICE_OVERHEAD_BYTES + slice.data.len())?;
        Some(bytes + RECORD_OVERHEAD_BYTES * records as usize)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::ShardId;

    fn pack(mut record: Record) -> Vec<u8> {
        let mut run = Vec::new();
        record.prepare().unwrap();
        record.pack_into(&mut run);
        run
    }

    #[test]
    fn records_are_packed_alike_until_the_format_rises() {
        let mut record = Record::new().with(Tag::local(ShardId(1), 2, 3), "x");
        record.push(Tag::shared(ShardId(2), 2, 9), 7, "yz".into());
        assert_eq!(
            pack(record),
            b"\x02\x83\x80\x80\x01\x02\x02x\x06\x05\x05\x07yz",
            "raise FORMAT"
        );
    }

    #[test]
    fn a_slice_can_declare_its_time() {
        let mut record = Record::new();
        record.push_timed(Tag::local(ShardId(1), 0, 3), 1, Some(9), "x".into());
        let (run, mut walked) = (pack(record), Vec::new());
        assert_eq!(run, b"\x01\x03\x02\x03\0\x01\x09x", "raise FORMAT");
        PackedRun(&run).walk(|it| walked.push((it.count, it.time_ms, it.data)));
        assert_eq!(walked, [(1, Some(9), &b"x"[..])]);
    }

    #[test]
    fn a_marker_pays_three_bytes_for_each_small_slice() {
        let tags = (0..48).map(|nth| Tag::shared(ShardId(nth as u16 % 3), 63, 8 * nth));
        let marker = tags.fold(Record::new(), |record, tag| record.with(tag, vec![0; 24]));
        assert_eq!(pack(marker).len(), 4 + 48 * (3 + 24));
    }

    #[test]
    fn a_run_that_no_writer_could_have_packed_is_malformed() {
        let runs: [(&str, &[u8]); 9] = [
            ("no record", b""),
            ("no slice", b"\0"),
            ("a missing slice", b"\x02\x01\0\0"),
            ("missing data", b"\x01\x01\0\x04x"),
            ("a count of zero", b"\x01\x01\0\x01\0"),
            ("a repeated tag", b"\x02\x01\x02\0\0\x02\0"),
            ("tags out of order", b"\x02\x01\x04\0\0\x02\0"),
            ("no such anchor", b"\x01\x01\x80\x40\0"),
            ("no such space", b"\x01\x80\x80\x80\x80\x80\x80\x80\x04\0\0"),
        ];
        for (flaw, run) in runs {
            assert!(PackedRun(run).counted_bytes().is_none(), "{flaw}");
        }
    }

    #[test]
    fn short_headers_let_no_more_slices_into_a_run() {
        let most = MAX_OPERATION_BYTES / (RECORD_OVERHEAD_BYTES + SLICE_OVERHEAD_BYTES);
        let is_taken =
            |records| PackedRun(&b"\x01\x01\0\0".repeat(records)).counted_bytes().is_some();
        assert!(is_taken(most) && !is_taken(most + 1));
    }

    proptest! {
        #[test]
        fn a_run_gives_back_what_was_packed(records in vec(
            btree_map(
                prop_oneof![any::<u64>(), 0..20_000u64],
                (prop_oneof![1..3u32, 1..=u32::MAX], vec(any::<u8>(), 0..200)),
                1..6,
            ),
            1..4,
        )) {
            let (mut run, mut packed, mut walked) = (Vec::new(), Vec::new(), Vec::new());
            for (nth, slices) in (0..).zip(&records) {
                let mut record = Record::new();
                for (&tag, (count, data)) in slices {
                    record.push(Tag::from_bits(tag), *count, data.clone().into());
                    packed.push((nth, Tag::from_bits(tag), *count, &data[..]));
                }
                run.extend(pack(record));
            }
            let count = PackedRun(&run).walk(|it| walked.push((it.record, it.tag, it.count, it.data)));
            prop_assert_eq!((count, walked), (Some(records.len() as u64), packed));
        }
    }
}
