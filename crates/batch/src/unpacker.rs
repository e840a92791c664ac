//! Opening batches: decompression into one reused buffer, and full validation.

use crate::columns::Decoded;
use crate::compression::{Compressor, Decompressor, Trust};
use crate::header::{restored_attributes, with_payload};
use crate::{Batch, BatchBuilder, BatchError, Columns, Compression, Record, Records};

/// The most that one batch's records may take once decompressed.
pub const MAX_UNPACKED_BYTES: usize = 32 << 20;

/// Reads and validates batches. Keep one for each thread: its buffer grows to the largest batch
/// that it has seen, and is never cleared or zeroed again.
#[derive(Default)]
pub struct Unpacker {
    decompressor: Decompressor,
    decoded: Decoded,
    /// For rebuilding records from columns, by codec.
    builders: [Option<Box<BatchBuilder>>; Compression::ALL.len()],
    value: Vec<u8>,
    /// For restoring recompressed batches, by codec.
    compressors: [Option<Box<Compressor>>; Compression::ALL.len()],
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
        if batch.is_columnar() {
            return Ok(Records::new(batch, self.rebuild(batch, Compression::None)?.payload()));
        }
        Ok(Records::new(batch, self.decompressor.open(batch, Trust::Validated)?))
    }

    /// The fields of a batch that is stored as columns. That costs far less than its records do.
    #[inline]
    pub fn columns<'a>(&'a mut self, batch: Batch<'a>) -> Result<Option<Columns<'a>>, BatchError> {
        batch.is_columnar().then(|| self.decoded.read(batch)).transpose()
    }

    /// The batch as clients can read it, if it is [stored otherwise](Batch::is_in_own_form).
    pub fn restore(&mut self, batch: Batch<'_>) -> Result<Option<Vec<u8>>, BatchError> {
        if !batch.is_in_own_form() {
            return Ok(None);
        }
        let codec = batch.compression()?;
        if !batch.is_columnar() {
            let plain = self.decompressor.open(batch, Trust::Validated)?;
            let compressor = self.compressors[codec as usize]
                .get_or_insert_with(|| Compressor::new(codec).into());
            let attributes = restored_attributes(batch, codec);
            return Ok(Some(with_payload(batch, attributes, |out| {
                compressor.compress(plain, out)
            })));
        }
        let mut restored = Vec::new();
        self.rebuild(batch, codec)?.finish(batch.producer(), &mut restored);
        restored.shrink_to_fit();
        Ok(Some(restored))
    }

    fn rebuild(
        &mut self,
        batch: Batch<'_>,
        codec: Compression,
    ) -> Result<&mut BatchBuilder, BatchError> {
        let builder =
            self.builders[codec as usize].get_or_insert_with(|| BatchBuilder::new(codec).into());
        builder.clear();
        self.decoded.read(batch)?.rebuild(&mut self.value, builder)?;
        Ok(builder)
    }

    /// Checks everything that any reader relies on.
    pub fn validate(&mut self, batch: Batch<'_>) -> Result<Validated, BatchError> {
        self.validate_with(batch, |_| {}).map(|(validated, _)| validated)
    }

    /// The same, showing each record to `visit`. It also gives the records' bytes, decompressed.
    pub fn validate_with<'a>(
        &'a mut self,
        batch: Batch<'a>,
        mut visit: impl FnMut(&Record),
    ) -> Result<(Validated, &'a [u8]), BatchError> {
        batch.check_header()?;
        let payload = self.decompressor.open(batch, Trust::Unchecked)?;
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
        Ok((Validated { max_timestamp_ms, unpacked_bytes: payload.len() }, payload))
    }
}
