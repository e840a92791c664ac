//! The fixed header of a batch, read in place. All its integers are big-endian.

use crate::{BatchError, Compression};

/// The size of a batch without its records.
pub const HEADER_BYTES: usize = 61;

/// Where each field starts. The length counts from the leader epoch, the CRC from the attributes.
pub(crate) mod at {
    pub const BASE_OFFSET: usize = 0;
    pub const LENGTH: usize = 8;
    pub const LEADER_EPOCH: usize = 12;
    pub const MAGIC: usize = 16;
    pub const CRC: usize = 17;
    pub const ATTRIBUTES: usize = 21;
    pub const LAST_OFFSET_DELTA: usize = 23;
    pub const BASE_TIMESTAMP: usize = 27;
    pub const MAX_TIMESTAMP: usize = 35;
    pub const PRODUCER_ID: usize = 43;
    pub const PRODUCER_EPOCH: usize = 51;
    pub const BASE_SEQUENCE: usize = 53;
    pub const COUNT: usize = 57;
}

pub(crate) const MAGIC: u8 = 2;

/// The stored base offset of a batch whose writer announces its watermark. A fetch gives it a true one.
const ANNOUNCED: i64 = i64::MIN + 1;
/// That of any other batch that a job has written.
const FROM_JOB: i64 = i64::MIN + 2;

const CODEC_MASK: u16 = 0b111;
/// The codec of a batch of columns. That of its records, for a fetch, is in the attributes' upper byte.
const COLUMNS: u16 = 7;
/// That of a batch that is [recompressed](crate::Recompressor), likewise.
const RECOMPRESSED: u16 = 6;
const LOG_APPEND_TIME: u16 = 1 << 3;
const TRANSACTIONAL: u16 = 1 << 4;
/// Control batches and delete horizons, which only a broker may write.
const BROKER_ONLY: u16 = 0b11 << 5;

/// An idempotent producer's numbering of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Producer {
    /// Who sent it.
    pub id: i64,
    /// A higher epoch ends the lower ones.
    pub epoch: i16,
    /// The number of the batch's first record.
    pub sequence: i32,
}

/// The bytes of exactly one batch. Only its framing has been checked.
#[derive(Clone, Copy, Debug)]
pub struct Batch<'a> {
    header: &'a [u8; HEADER_BYTES],
    bytes: &'a [u8],
}

impl<'a> Batch<'a> {
    /// Views `bytes`, which must be one batch and nothing else.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, BatchError> {
        let batch = Self::first(bytes)?;
        if batch.bytes.len() == bytes.len() { Ok(batch) } else { Err(BatchError::TrailingBytes) }
    }

    fn first(bytes: &'a [u8]) -> Result<Self, BatchError> {
        if let Some(&magic) = bytes.get(at::MAGIC).filter(|&&magic| magic != MAGIC) {
            return Err(BatchError::OldFormat(magic));
        }
        let header = bytes.first_chunk().ok_or(BatchError::Truncated)?;
        let length = u32::from_be_bytes(Self { header, bytes }.field(at::LENGTH));
        match bytes.get(..at::LEADER_EPOCH.saturating_add(length as usize)) {
            Some(bytes) if bytes.len() >= HEADER_BYTES => Ok(Self { header, bytes }),
            _ => Err(BatchError::Truncated),
        }
    }

    /// The whole batch.
    pub fn as_bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// The first record's offset. It has a meaning only in the answer to a fetch.
    pub fn base_offset(self) -> i64 {
        i64::from_be_bytes(self.field(at::BASE_OFFSET))
    }

    /// Whether it has been [marked as announced](mark_as_announced).
    pub fn is_announced(self) -> bool {
        self.base_offset() == ANNOUNCED
    }

    /// Whether it has been [marked as a job's](mark_as_from_job). Release 0.5.0 marked none.
    pub fn is_from_job(self) -> bool {
        matches!(self.base_offset(), ANNOUNCED | FROM_JOB)
    }

    /// How many records the header claims.
    pub fn count(self) -> u32 {
        u32::from_be_bytes(self.field(at::COUNT))
    }

    /// How many offsets it takes. After compaction that may be more than its count.
    pub fn offsets(self) -> u32 {
        u32::from_be_bytes(self.field(at::LAST_OFFSET_DELTA)).wrapping_add(1)
    }

    /// The greatest timestamp that the header claims.
    pub fn max_timestamp_ms(self) -> i64 {
        i64::from_be_bytes(self.field(at::MAX_TIMESTAMP))
    }

    /// How the records are compressed for clients.
    pub fn compression(self) -> Result<Compression, BatchError> {
        let shift = if self.is_in_own_form() { 8 } else { 0 };
        Compression::from_code((self.attributes() >> shift & CODEC_MASK) as u8)
    }

    /// How its payload is compressed, unless that is columns.
    pub(crate) fn stored_compression(self) -> Result<Compression, BatchError> {
        match self.attributes() & CODEC_MASK {
            RECOMPRESSED => Ok(Compression::Zstd),
            code => Compression::from_code(code as u8),
        }
    }

    /// Whether it must be [restored](crate::Unpacker::restore) before a client can read it.
    #[inline]
    pub fn is_in_own_form(self) -> bool {
        matches!(self.attributes() & CODEC_MASK, COLUMNS | RECOMPRESSED)
    }

    /// Whether it is stored as [columns](crate::Columns).
    #[inline]
    pub fn is_columnar(self) -> bool {
        self.attributes() & CODEC_MASK == COLUMNS
    }

    /// Its leader epoch. Brokers set that, so what a producer puts there is only a habit of its library.
    pub fn leader_epoch(self) -> i32 {
        i32::from_be_bytes(self.field(at::LEADER_EPOCH))
    }

    /// The producer's numbering, if it is idempotent.
    pub fn producer(self) -> Option<Producer> {
        let id = i64::from_be_bytes(self.field(at::PRODUCER_ID));
        let epoch = i16::from_be_bytes(self.field(at::PRODUCER_EPOCH));
        let sequence = i32::from_be_bytes(self.field(at::BASE_SEQUENCE));
        (id >= 0).then_some(Producer { id, epoch, sequence })
    }

    /// A checksum of its records and their times, which does not depend on how it is numbered.
    pub fn content_checksum(self) -> u32 {
        let header = crc_fast::crc32_iscsi(&self.bytes[at::ATTRIBUTES..at::PRODUCER_ID]);
        header ^ crc_fast::crc32_iscsi(&self.bytes[at::COUNT..]).rotate_left(1)
    }

    /// Checks the CRC, and whatever else can be judged without reading the records.
    pub(crate) fn check_header(self) -> Result<(), BatchError> {
        let crc = u32::from_be_bytes(self.field(at::CRC));
        let count = i32::from_be_bytes(self.field(at::COUNT));
        let last_offset_delta = i32::from_be_bytes(self.field(at::LAST_OFFSET_DELTA));
        if crc != crc_fast::crc32_iscsi(&self.bytes[at::ATTRIBUTES..]) {
            Err(BatchError::Checksum)
        } else if self.is_in_own_form() {
            Err(BatchError::UnknownCompression((self.attributes() & CODEC_MASK) as u8))
        } else if self.attributes() & BROKER_ONLY != 0 {
            Err(BatchError::Malformed("it has attributes that only a broker may set"))
        } else if self.attributes() & TRANSACTIONAL != 0 {
            Err(BatchError::Transactional)
        } else if count < 1 || last_offset_delta != count - 1 {
            Err(BatchError::Malformed("its count does not match its range of offsets"))
        } else if self.producer().is_some_and(|it| it.epoch < 0 || it.sequence < 0) {
            Err(BatchError::Malformed("it has a producer id but no epoch or sequence"))
        } else {
            Ok(())
        }
    }

    /// The time from which the records' timestamps count.
    pub(crate) fn base_timestamp_ms(self) -> i64 {
        i64::from_be_bytes(self.field(at::BASE_TIMESTAMP))
    }

    /// The timestamp that overrides those of all the records, if there is one.
    pub fn common_timestamp_ms(self) -> Option<i64> {
        (self.attributes() & LOG_APPEND_TIME != 0).then(|| self.max_timestamp_ms())
    }

    pub(crate) fn payload(self) -> &'a [u8] {
        &self.bytes[HEADER_BYTES..]
    }

    fn attributes(self) -> u16 {
        u16::from_be_bytes(self.field(at::ATTRIBUTES))
    }

    #[inline]
    fn field<const N: usize>(self, start: usize) -> [u8; N] {
        *self.header[start..].first_chunk().expect("fields lie inside the header")
    }
}

pub(crate) fn columnar_attributes(compression: Compression) -> u16 {
    (compression as u16) << 8 | COLUMNS
}

pub(crate) fn recompressed_attributes(batch: Batch<'_>, compression: Compression) -> u16 {
    (compression as u16) << 8 | batch.attributes() & LOG_APPEND_TIME | RECOMPRESSED
}

pub(crate) fn restored_attributes(batch: Batch<'_>, compression: Compression) -> u16 {
    batch.attributes() & LOG_APPEND_TIME | compression as u16
}

/// The same batch with other attributes, and the payload that `write` adds.
pub(crate) fn with_payload(
    batch: Batch<'_>,
    attributes: u16,
    write: impl FnOnce(&mut Vec<u8>),
) -> Vec<u8> {
    let mut bytes = batch.header.to_vec();
    write(&mut bytes);
    bytes.shrink_to_fit();
    let length = (bytes.len() - at::LEADER_EPOCH) as u32;
    bytes[at::LENGTH..at::LEADER_EPOCH].copy_from_slice(&length.to_be_bytes());
    set_attributes(&mut bytes, attributes);
    bytes
}

/// What the header of a new batch says.
pub(crate) struct Summary {
    pub attributes: u16,
    pub count: u32,
    pub offsets: u32,
    pub base_timestamp_ms: i64,
    pub max_timestamp_ms: i64,
    pub producer: Option<Producer>,
}

impl Summary {
    /// Fills in the header of a batch whose payload is complete.
    pub fn seal(self, batch: &mut [u8]) {
        fn set<const N: usize>(batch: &mut [u8], start: usize, field: [u8; N]) {
            batch[start..start + N].copy_from_slice(&field);
        }
        let length = (batch.len() - at::LEADER_EPOCH) as u32;
        let producer = self.producer.unwrap_or(Producer { id: -1, epoch: -1, sequence: -1 });
        set(batch, at::LENGTH, length.to_be_bytes());
        set(batch, at::LEADER_EPOCH, (-1_i32).to_be_bytes());
        set(batch, at::MAGIC, [MAGIC]);
        set(batch, at::ATTRIBUTES, self.attributes.to_be_bytes());
        set(batch, at::LAST_OFFSET_DELTA, (self.offsets - 1).to_be_bytes());
        set(batch, at::BASE_TIMESTAMP, self.base_timestamp_ms.to_be_bytes());
        set(batch, at::MAX_TIMESTAMP, self.max_timestamp_ms.to_be_bytes());
        set(batch, at::PRODUCER_ID, producer.id.to_be_bytes());
        set(batch, at::PRODUCER_EPOCH, producer.epoch.to_be_bytes());
        set(batch, at::BASE_SEQUENCE, producer.sequence.to_be_bytes());
        set(batch, at::COUNT, self.count.to_be_bytes());
        let crc = crc_fast::crc32_iscsi(&batch[at::ATTRIBUTES..]);
        set(batch, at::CRC, crc.to_be_bytes());
    }
}

/// The batches in the answer to a fetch. Brokers may cut the last one short; it is left out.
pub fn batches(mut bytes: &[u8]) -> impl Iterator<Item = Batch<'_>> {
    std::iter::from_fn(move || {
        let batch = Batch::first(bytes).ok()?;
        bytes = &bytes[batch.bytes.len()..];
        Some(batch)
    })
}

/// Gives all the records of the batch that is `bytes` a broker's timestamp: Kafka's `LogAppendTime`.
pub fn set_append_time(bytes: &mut [u8], time_ms: i64) {
    let Ok(batch) = Batch::parse(bytes) else { return };
    let attributes = batch.attributes() | LOG_APPEND_TIME;
    bytes[at::MAX_TIMESTAMP..at::PRODUCER_ID].copy_from_slice(&time_ms.to_be_bytes());
    set_attributes(bytes, attributes);
}

/// A transaction's batch as it is to be stored: like that of any idempotent producer.
pub fn without_transaction(bytes: &[u8]) -> Result<Vec<u8>, BatchError> {
    let batch = Batch::parse(bytes)?;
    if batch.check_header() != Err(BatchError::Transactional) || batch.producer().is_none() {
        batch.check_header()?;
        return Err(BatchError::Malformed(
            "it came with a transactional id, and is not part of a transaction",
        ));
    }
    let mut plain = bytes.to_vec();
    set_attributes(&mut plain, batch.attributes() & !TRANSACTIONAL);
    Ok(plain)
}

/// Also renews the checksum.
fn set_attributes(bytes: &mut [u8], attributes: u16) {
    bytes[at::ATTRIBUTES..at::LAST_OFFSET_DELTA].copy_from_slice(&attributes.to_be_bytes());
    let crc = crc_fast::crc32_iscsi(&bytes[at::ATTRIBUTES..]);
    bytes[at::CRC..at::ATTRIBUTES].copy_from_slice(&crc.to_be_bytes());
}

/// Gives the batch that starts `bytes` a leader epoch, which its checksum does not cover.
pub fn set_leader_epoch(bytes: &mut [u8], epoch: i32) {
    if let Some(header) = bytes.first_chunk_mut::<HEADER_BYTES>() {
        header[at::LEADER_EPOCH..at::MAGIC].copy_from_slice(&epoch.to_be_bytes());
    }
}

/// Gives the batch that starts `bytes` its offset, and says that its leader epoch is unknown.
/// Neither is covered by the CRC. Bytes too few to be a batch are left alone.
pub fn set_base_offset(bytes: &mut [u8], offset: i64) {
    if let Some(header) = bytes.first_chunk_mut::<HEADER_BYTES>() {
        header[at::BASE_OFFSET..at::LENGTH].copy_from_slice(&offset.to_be_bytes());
        header[at::LEADER_EPOCH..at::MAGIC].copy_from_slice(&(-1_i32).to_be_bytes());
    }
}

/// Notes in the batch that starts `bytes` that a job writes it, and not a client. No Kafka client sees that.
pub fn mark_as_from_job(bytes: &mut [u8]) {
    set_base_offset(bytes, FROM_JOB);
}

/// Notes in the batch that starts `bytes` that the job which writes it announces its watermark. No Kafka client sees that.
pub fn mark_as_announced(bytes: &mut [u8]) {
    set_base_offset(bytes, ANNOUNCED);
}
