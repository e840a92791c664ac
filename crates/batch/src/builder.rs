//! Making batches, one after another, in buffers that are kept.

use crate::compression::Compressor;
use crate::header::{MAGIC, Summary, at};
use crate::{Compression, HEADER_BYTES, Header, Producer, Record, varint};

/// Collects records and writes them out as a batch, as often as wanted.
///
/// Keep [`BatchBuilder::size`] under [`MAX_UNPACKED_BYTES`](crate::MAX_UNPACKED_BYTES): nothing
/// here reads a larger batch.
pub struct BatchBuilder {
    compression: Compression,
    compressor: Compressor,
    records: Vec<u8>,
    count: u32,
    /// How many of its offsets have no record.
    skipped: u32,
    base_timestamp_ms: i64,
    max_timestamp_ms: i64,
}

impl Default for BatchBuilder {
    fn default() -> Self {
        Self::new(Compression::None)
    }
}

impl BatchBuilder {
    /// A builder with no records yet.
    pub fn new(compression: Compression) -> Self {
        Self {
            compression,
            compressor: Compressor::new(compression),
            records: Vec::new(),
            count: 0,
            skipped: 0,
            base_timestamp_ms: 0,
            max_timestamp_ms: 0,
        }
    }

    /// Adds a record.
    #[inline]
    pub fn push(&mut self, timestamp_ms: i64, key: Option<&[u8]>, value: Option<&[u8]>) {
        self.push_with_headers(timestamp_ms, key, value, &[]);
    }

    /// Adds a record that has headers.
    #[inline]
    pub fn push_with_headers(
        &mut self,
        timestamp_ms: i64,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: &[Header<'_>],
    ) {
        let header_parts = headers.iter().flat_map(|&(name, value)| [Some(name.as_bytes()), value]);
        let header_bytes = header_parts.clone().map(varint::bytes_size).sum();
        self.begin_record(timestamp_ms, key, value, (headers.len() as i64, header_bytes));
        header_parts.for_each(|part| varint::put_bytes(&mut self.records, part));
    }

    /// Adds a copy of a record of another batch.
    #[inline]
    pub fn push_record(&mut self, record: &Record<'_>) {
        let &Record { timestamp_ms, key, value, header_count, headers, .. } = record;
        self.begin_record(timestamp_ms, key, value, (header_count.into(), headers.len()));
        self.records.extend_from_slice(headers);
    }

    /// Writes all of a record but its headers, of which it is given the number and the size.
    #[inline]
    fn begin_record(
        &mut self,
        timestamp_ms: i64,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        (header_count, header_bytes): (i64, usize),
    ) {
        if self.count == 0 {
            (self.base_timestamp_ms, self.max_timestamp_ms) = (timestamp_ms, timestamp_ms);
        }
        self.max_timestamp_ms = self.max_timestamp_ms.max(timestamp_ms);
        let deltas = [timestamp_ms.wrapping_sub(self.base_timestamp_ms), self.offsets().into()];
        let len = 1
            + deltas.into_iter().map(varint::size).sum::<usize>()
            + varint::bytes_size(key)
            + varint::bytes_size(value)
            + varint::size(header_count)
            + header_bytes;

        let out = &mut self.records;
        varint::put(out, len as i64);
        out.push(0);
        deltas.into_iter().for_each(|delta| varint::put(out, delta));
        varint::put_bytes(out, key);
        varint::put_bytes(out, value);
        varint::put(out, header_count);
        self.count += 1;
    }

    /// Leaves so many offsets without a record, as compaction does. All must stay below 2^31.
    pub fn skip_offsets(&mut self, offsets: u32) {
        self.skipped += offsets;
    }

    /// Whether a record with this timestamp can join it. "None" is no base for the others, nor they for it.
    /// Nor is a time that is over a century away: Go's clients overflow at a difference of 292 years.
    pub fn suits_timestamp(&self, timestamp_ms: i64) -> bool {
        const CENTURY_MS: u64 = 36_525 * 86_400_000;
        let base_ms = self.base_timestamp_ms;
        base_ms == timestamp_ms
            || base_ms.min(timestamp_ms) >= 0 && base_ms.abs_diff(timestamp_ms) <= CENTURY_MS
    }

    /// How many offsets it takes.
    pub fn offsets(&self) -> u32 {
        self.count + self.skipped
    }

    /// How many records it holds.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Whether it holds no record.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The size of the batch so far, before compression.
    pub fn size(&self) -> usize {
        HEADER_BYTES + self.records.len()
    }

    /// The records, before compression.
    pub(crate) fn payload(&self) -> &[u8] {
        &self.records
    }

    /// Drops the records.
    pub fn clear(&mut self) {
        self.records.clear();
        (self.count, self.skipped) = (0, 0);
    }

    /// Adds the batch to the end of `out`, and starts afresh. With no records it adds nothing.
    pub fn finish(&mut self, producer: Option<Producer>, out: &mut Vec<u8>) {
        if self.is_empty() {
            return;
        }
        let start = out.len();
        out.reserve(self.size());
        out.resize(start + HEADER_BYTES, 0);
        self.compressor.compress(&self.records, out);

        let summary = Summary {
            attributes: self.compression as u16,
            count: self.count,
            offsets: self.offsets(),
            base_timestamp_ms: self.base_timestamp_ms,
            max_timestamp_ms: self.max_timestamp_ms,
            producer,
        };
        summary.seal(&mut out[start..]);
        self.clear();
    }
}

/// A batch without records, which moves a consumer past so many offsets, as after Kafka's compaction.
pub fn empty_batch(offsets: u32) -> Vec<u8> {
    let mut batch = vec![0; HEADER_BYTES];
    set(&mut batch, at::LENGTH, ((HEADER_BYTES - at::LEADER_EPOCH) as u32).to_be_bytes());
    set(&mut batch, at::MAGIC, [MAGIC]);
    set(&mut batch, at::LAST_OFFSET_DELTA, (offsets - 1).to_be_bytes());
    // It has no timestamps and no producer.
    batch[at::BASE_TIMESTAMP..at::COUNT].fill(0xff);
    let crc = crc_fast::crc32_iscsi(&batch[at::ATTRIBUTES..]);
    set(&mut batch, at::CRC, crc.to_be_bytes());
    batch
}

fn set<const N: usize>(batch: &mut [u8], start: usize, field: [u8; N]) {
    batch[start..start + N].copy_from_slice(&field);
}
