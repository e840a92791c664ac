//! Making one batch of several small ones of a partition.
//!
//! The records keep their keys, values, headers and timestamps. They share one batch header, and
//! compress far better together. Each producer's sequence numbers go beside the batch, as the
//! item's parts, so the log still recognises a retry of any one of the original batches.
//! A job's input that is not urgent becomes [columns](tagline_batch::Columns), if it fits, and is otherwise
//! [recompressed](Recompressor).

use bytes::Bytes;
use tagline_batch::{
    Batch, BatchBuilder, ColumnBuilder, Compression, HEADER_BYTES, Recompressor, Unpacker,
};
use tagline_log::{EpochStart, ProducerBatch, ProducerSequence, PublishItem, RetryEvidence, Tag};

use super::FormBackoffs;

/// A batch whose records take more than this gains little from company.
pub const SMALL_BYTES: usize = 4 << 10;
/// The most that a merged batch's records take, well below what any consumer fetches at once.
const MERGED_BYTES: usize = 64 << 10;
/// More than the log, or a merge, adds to a batch.
const OVERHEAD_BYTES: usize = 64;
/// The most that a checksum takes in a command.
const CHECKSUM_BYTES: usize = 5;
/// The log judges a job's input and a numbered batch by their timestamps, which must not be others'.
const MAX_SPREAD_MS: u64 = 60_000;

/// A batch of fewer records is not worth a template of its own.
const MIN_COLUMN_RECORDS: u32 = 3;
const VALID: &str = "the batch was validated";

/// A batch that has been validated.
#[derive(Clone, Debug)]
pub struct ProducedBatch {
    pub tag: Tag,
    pub count: u32,
    pub max_timestamp_ms: u64,
    pub serial: Option<ProducerSequence>,
    pub evidence: RetryEvidence,
    /// See [`PublishItem::opening`].
    pub opening: Option<Box<EpochStart>>,
    /// See [`PublishItem::plausible_ms`].
    pub plausible_ms: Option<u64>,
    /// Set to ask only whether it was stored before.
    pub is_repeat: bool,
    /// Whether a job reads its stream.
    pub is_input: bool,
    /// Whether it may be stored in zstd, with others if it is small.
    pub may_recompress: bool,
    pub data: Bytes,
    /// Its codec, or else the last that its connection has used on the stream. Clients send a batch
    /// plain if it is too small to shrink.
    pub compression: Compression,
    /// What its records take once decompressed, unless it must be stored as it came.
    pub mergeable_bytes: Option<usize>,
}

impl ProducedBatch {
    /// At least what it takes in a command.
    pub fn weight(&self) -> usize {
        let checksums = self.opening.as_ref().map_or(0, |opening| opening.checksums.len());
        self.data.len() + CHECKSUM_BYTES * checksums + OVERHEAD_BYTES
    }

    /// What its records take once decompressed, if it may be merged.
    pub fn small_bytes(&self) -> Option<usize> {
        self.mergeable_bytes.filter(|&bytes| bytes <= SMALL_BYTES)
    }

    fn part(&self) -> Option<ProducerBatch> {
        let Self { count, evidence, .. } = *self;
        self.serial.map(|serial| ProducerBatch { serial, count, evidence })
    }

    /// The item that stores it as it came.
    pub fn to_item(&self) -> PublishItem {
        let Self { tag, count, max_timestamp_ms: time_ms, is_repeat, is_input, .. } = *self;
        let (parts, data) = (self.part().into_iter().collect(), self.data.clone());
        PublishItem {
            tag,
            count,
            time_ms,
            parts,
            is_repeat,
            data,
            is_input,
            opening: self.opening.clone(),
            plausible_ms: self.plausible_ms,
        }
    }
}

/// How many of the first `batches` can be one, in a stream that takes batches of `max_batch_bytes`.
pub fn mergeable<'a>(
    batches: impl Iterator<Item = &'a ProducedBatch>,
    max_batch_bytes: usize,
) -> usize {
    // Compression can add a little, and so can each record's distance from the first.
    let (mut room, mut kind) = (MERGED_BYTES.min(max_batch_bytes / 4), None);
    let mut first_ms = None;
    let fits = |batch: &&ProducedBatch| {
        let spread_ms =
            first_ms.get_or_insert(batch.max_timestamp_ms).abs_diff(batch.max_timestamp_ms);
        let is_apart = (batch.is_input || batch.serial.is_some()) && spread_ms > MAX_SPREAD_MS;
        let own_kind = (batch.tag, batch.serial.is_some(), batch.is_input);
        let left = batch.small_bytes().and_then(|bytes| room.checked_sub(bytes + OVERHEAD_BYTES));
        room = left.unwrap_or(0);
        left.is_some() && !is_apart && *kind.get_or_insert(own_kind) == own_kind
    };
    batches.take_while(fits).count()
}

#[derive(Default)]
pub struct Merger {
    /// By codec.
    builders: [Option<BatchBuilder>; Compression::ALL.len()],
    columns: ColumnBuilder,
    recompressor: Option<Recompressor>,
    backoffs: FormBackoffs,
    unpacker: Unpacker,
}

impl Merger {
    /// The item for a batch that has found no company.
    pub fn alone(&mut self, batch: &ProducedBatch, as_columns: bool) -> PublishItem {
        let mut item = batch.to_item();
        if as_columns
            && batch.small_bytes().is_some()
            && batch.count >= MIN_COLUMN_RECORDS
            && let Some(data) = self.columns_of([batch].into_iter(), batch.compression)
        {
            item.data = data.into();
        }
        item
    }

    /// The records as columns, if they fit and take less room than they came in.
    fn columns_of<'a>(
        &mut self,
        batches: impl Iterator<Item = &'a ProducedBatch>,
        codec: Compression,
    ) -> Option<Vec<u8>> {
        if !self.backoffs.columns.admits() {
            return None;
        }
        let mut bytes = 0;
        for batch in batches {
            let records = self.unpacker.records(Batch::parse(&batch.data).expect(VALID));
            records.expect(VALID).for_each(|record| self.columns.push(&record.expect(VALID)));
            bytes += batch.data.len();
        }
        let mut data = Vec::with_capacity(bytes);
        let fits = self.columns.finish(codec, None, &mut data) && data.len() < bytes;
        self.backoffs.columns.note(fits);
        fits.then_some(data)
    }

    /// The records in zstd, if they are worth a try and that saves enough.
    fn recompressed<'a>(
        &mut self,
        batches: impl Iterator<Item = &'a ProducedBatch> + Clone,
        codec: Compression,
    ) -> Option<Vec<u8>> {
        let plain_bytes = batches.clone().filter_map(|it| it.mergeable_bytes).sum();
        if !batches.clone().all(|it| it.may_recompress)
            || !Recompressor::suits(codec, plain_bytes)
            || !self.backoffs.zstd.admits()
        {
            return None;
        }
        let sent_bytes = batches.clone().map(|it| it.data.len() - HEADER_BYTES).sum();
        let plain = self.records_of(batches, Compression::None);
        let (batch, recompressor) =
            (Batch::parse(&plain).expect(VALID), self.recompressor.get_or_insert_default());
        let stored = recompressor.recompress(batch, &plain[HEADER_BYTES..], codec, sent_bytes);
        self.backoffs.zstd.note(stored.is_some());
        stored
    }

    fn records_of<'a>(
        &mut self,
        batches: impl Iterator<Item = &'a ProducedBatch>,
        codec: Compression,
    ) -> Vec<u8> {
        let builder = self.builders[codec as usize].get_or_insert_with(|| BatchBuilder::new(codec));
        for batch in batches {
            let records = self.unpacker.records(Batch::parse(&batch.data).expect(VALID));
            records.expect(VALID).for_each(|record| builder.push_record(&record.expect(VALID)));
        }
        let mut data = Vec::new();
        builder.finish(None, &mut data);
        data
    }

    /// One item for batches that are [`mergeable`]. It is compressed only if all their producers use
    /// the same codec, since the consumers of one may lack another's.
    pub fn merge<'a>(
        &mut self,
        batches: impl Iterator<Item = &'a ProducedBatch> + Clone,
        as_columns: bool,
    ) -> PublishItem {
        let &ProducedBatch { tag, compression, .. } =
            batches.clone().next().expect("there is a batch to merge");
        let is_shared = batches.clone().all(|batch| batch.compression == compression);
        let codec = if is_shared { compression } else { Compression::None };
        let mut parts = Vec::with_capacity(batches.size_hint().0);
        let (mut count, mut time_ms, mut is_input) = (0, 0, false);
        for batch in batches.clone() {
            parts.extend(batch.part());
            count += batch.count;
            time_ms = time_ms.max(batch.max_timestamp_ms);
            is_input |= batch.is_input;
        }
        let columns = as_columns.then(|| self.columns_of(batches.clone(), codec)).flatten();
        let smaller = columns.or_else(|| self.recompressed(batches.clone(), codec));
        let data = smaller.unwrap_or_else(|| self.records_of(batches, codec));
        PublishItem {
            tag,
            count,
            time_ms,
            parts,
            is_repeat: false,
            data: data.into(),
            is_input,
            opening: None,
            plausible_ms: None,
        }
    }
}
