//! Opening batches: decompression into one reused buffer, and full validation.

use crate::compression::{Decompressor, Trust};
use crate::{Batch, BatchError, Compression, Record, Records, lz4};

/// The most that one batch's records may take once decompressed.
pub const MAX_UNPACKED_BYTES: usize = 32 << 20;

/// Reads and validates batches. Keep one for each thread: its buffer grows to the largest batch
/// that it has seen, and is never cleared or zeroed again.
#[derive(Default)]
pub struct Unpacker {
    decompressor: Decompressor,
}

/// What validation learned from a batch's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validated {
    /// The greatest timestamp. Some producers leave the header's field for it unset.
    pub max_timestamp_ms: i64,
    /// What the records take once decompressed.
    pub unpacked_bytes: usize,
}

impl Unpacker {
    /// An unpacker with no buffer yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// The records of a batch that has been validated. Its CRC and lz4's checksum are not checked again.
    pub fn records<'a>(&'a mut self, batch: Batch<'a>) -> Result<Records<'a>, BatchError> {
        let payload = self.decompressor.decompress(
            batch.compression()?,
            batch.payload(),
            Trust::Validated,
        )?;
        Ok(Records::new(batch, payload))
    }

    /// Checks everything that any reader relies on.
    pub fn validate(&mut self, batch: Batch<'_>) -> Result<Validated, BatchError> {
        self.validate_with(batch, |_| {})
    }

    /// The same, showing each record to `visit`.
    pub fn validate_with(
        &mut self,
        batch: Batch<'_>,
        mut visit: impl FnMut(&Record),
    ) -> Result<Validated, BatchError> {
        batch.check_header()?;
        let payload = self.decompressor.decompress(
            batch.compression()?,
            batch.payload(),
            Trust::Unchecked,
        )?;
        let mut max_timestamp_ms = i64::MIN;
        for record in Records::new(batch, payload) {
            let record = record?;
            // Indexes rise, so one that was left out pushes the last beyond the count.
            if record.index >= batch.count() {
                return Err(BatchError::Malformed("its records' offsets are not consecutive"));
            } else if !record.has_sound_headers() {
                return Err(BatchError::Malformed("a record's headers cannot be read"));
            }
            max_timestamp_ms = max_timestamp_ms.max(record.timestamp_ms);
            visit(&record);
        }
        if batch.compression()? == Compression::Lz4 {
            lz4::check_block_endings(batch.payload())?;
        }
        Ok(Validated { max_timestamp_ms, unpacked_bytes: payload.len() })
    }
}
