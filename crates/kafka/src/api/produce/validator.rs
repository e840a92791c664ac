//! Validating one batch, and taking from it what the log judges it by.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::time::SystemTime;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use tagline_batch::{
    Batch, BatchError, ColumnBuilder, Recompressor, Record, Unpacker, Validated, set_append_time,
};
use tagline_log::{ProducerSequence, Tag};

use crate::FIRST_SOURCE;
use crate::accumulator::{FormBackoffs, ProducedBatch};
use crate::compat::Sender;

/// A batch of so many records, or bytes, needs no company to be worth storing as columns. It becomes
/// those while it is validated, so that it is decompressed only once.
const COLUMN_RECORDS: u32 = 32;
const COLUMN_BYTES: usize = 2 << 10;
/// Each pair of a stream and a producer has one of so many, by its hash.
const BACKOFFS: usize = 1 << 12;

thread_local! {
    pub static UNPACKER: RefCell<Unpacker> = RefCell::default();
    static COLUMNS: RefCell<ColumnBuilder> = RefCell::default();
    static RECOMPRESSOR: RefCell<Recompressor> = RefCell::default();
    static BACKOFF: RefCell<Vec<FormBackoffs>> = RefCell::new(vec![FormBackoffs::default(); BACKOFFS]);
}

/// What the batches that a request has for one stream have in common.
#[derive(Clone, Copy, Default)]
pub struct Validator {
    pub sender: Sender,
    pub owner: u64,
    pub is_input: bool,
    pub as_columns: bool,
    pub may_recompress: bool,
}

pub struct Findings {
    pub unpacked_bytes: usize,
    pub lacks_key: bool,
}

impl Validator {
    /// Adds the batch to `valid`, if it is that.
    pub fn validate(
        &self,
        tag: Tag,
        data: Bytes,
        has_objection: bool,
        valid: &mut Vec<ProducedBatch>,
    ) -> Result<Findings, BatchError> {
        let batch = Batch::parse(&data)?;
        let (mut fingerprint, mut lacks_key) =
            (self.sender.fingerprint(batch, has_objection), false);
        let (validated, smaller) = self.validate_and_shrink(tag, batch, |record| {
            lacks_key |= record.key.is_none();
            fingerprint.add(record);
        })?;
        let max_timestamp_ms = validated.max_timestamp_ms.max(0) as u64;
        let plausible_ms = Some(fingerprint.latest_ms).filter(|&it| it != max_timestamp_ms);
        // Merged records would lose a broker's kind of timestamp, and "none" is no base for the others'.
        let is_mergeable = batch.common_timestamp_ms().is_none()
            && validated.max_timestamp_ms >= 0
            && plausible_ms.is_none()
            && smaller.is_none()
            && !fingerprint.begins_epoch;
        let serial = batch.producer().map(|producer| ProducerSequence {
            source: FIRST_SOURCE + producer.id as u64,
            epoch: producer.epoch as u16,
            first: producer.sequence as u32,
            owner: self.owner,
        });
        valid.push(ProducedBatch {
            tag,
            count: batch.count(),
            max_timestamp_ms,
            serial,
            evidence: self.sender.evidence(&fingerprint),
            opening: fingerprint.opening,
            plausible_ms,
            is_repeat: false,
            is_input: self.is_input,
            may_recompress: self.may_recompress,
            compression: batch.compression()?,
            mergeable_bytes: is_mergeable.then_some(validated.unpacked_bytes),
            data: smaller.map_or(data, Bytes::from),
        });
        Ok(Findings { unpacked_bytes: validated.unpacked_bytes, lacks_key })
    }

    /// Also gives the batch in a smaller form, if it is large enough for one by itself.
    fn validate_and_shrink(
        &self,
        tag: Tag,
        batch: Batch,
        mut visit: impl FnMut(&Record),
    ) -> Result<(Validated, Option<Vec<u8>>), BatchError> {
        let sent_bytes = batch.as_bytes().len();
        let as_columns = self.as_columns
            && batch.common_timestamp_ms().is_none()
            && (batch.count() >= COLUMN_RECORDS || sent_bytes >= COLUMN_BYTES)
            && with_backoffs(tag, batch, |it| it.columns.admits());
        UNPACKER.with_borrow_mut(|unpacker| {
            let (validated, columns) = match as_columns {
                true => COLUMNS.with_borrow_mut(|columns| {
                    let validated = unpacker.validate_with(batch, |record| {
                        visit(record);
                        columns.push(record);
                    });
                    (validated, finish_columns(columns, batch))
                }),
                false => (unpacker.validate_with(batch, visit), None),
            };
            let ((validated, plain), codec) = (validated?, batch.compression()?);
            if as_columns {
                with_backoffs(tag, batch, |it| it.columns.note(columns.is_some()));
            }
            if columns.is_some() || !self.may_recompress || !Recompressor::suits(codec, plain.len())
            {
                return Ok((validated, columns));
            }
            let recompress = || {
                RECOMPRESSOR.with_borrow_mut(|it| it.recompress(batch, plain, codec, sent_bytes))
            };
            Ok((validated, with_backoffs(tag, batch, |it| it.zstd.attempt(recompress))))
        })
    }
}

/// A producer usually keeps to one shape of events, whatever the stream's other producers send.
fn with_backoffs<T>(tag: Tag, batch: Batch, act: impl FnOnce(&mut FormBackoffs) -> T) -> T {
    let hash = FxBuildHasher.hash_one((tag.space(), batch.producer().map(|it| it.id)));
    BACKOFF.with_borrow_mut(|all| act(&mut all[hash as usize % BACKOFFS]))
}

/// The batch as columns, if its records fit and that takes less room.
fn finish_columns(builder: &mut ColumnBuilder, batch: Batch) -> Option<Vec<u8>> {
    let mut columns = Vec::with_capacity(batch.as_bytes().len() / 2);
    let fits =
        builder.finish(batch.compression().unwrap_or_default(), batch.producer(), &mut columns);
    (fits && columns.len() < batch.as_bytes().len()).then_some(columns)
}

/// Gives a batch this node's time. A retry is still told by the times that its producer gave.
pub fn give_append_time(batch: &mut ProducedBatch) {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let mut data = batch.data.to_vec();
    set_append_time(&mut data, now_ms as i64);
    batch.plausible_ms.get_or_insert(batch.max_timestamp_ms);
    (batch.data, batch.max_timestamp_ms, batch.mergeable_bytes) = (data.into(), now_ms, None);
}

#[cfg(test)]
mod tests {
    use tagline_batch::{BatchBuilder, Compression, Producer};
    use tagline_log::{ProducerConnection, ShardId};

    use super::*;
    use crate::compat::Library;

    const NOW_MS: i64 = 1_800_000_000_000;

    /// The times by which the log judges a batch that begins an epoch: its first, and its latest.
    fn judged_times(timestamps: &[i64]) -> [i64; 2] {
        let (mut builder, mut data) = (BatchBuilder::new(Compression::None), Vec::new());
        timestamps.iter().for_each(|&it| builder.push(it, None, None));
        builder.finish(Some(Producer { id: 1, epoch: 1, sequence: 0 }), &mut data);
        let tag = Tag::local(ShardId(1), 100, 0);
        let (validator, mut valid) = (
            Validator {
                sender: Sender::new(Library::Librdkafka, false, || ProducerConnection(0)),
                ..Validator::default()
            },
            Vec::new(),
        );
        validator.validate(tag, data.into(), false, &mut valid).unwrap();
        let item = valid[0].to_item();
        assert_eq!(Some(&(item.time_ms as i64)), timestamps.iter().max());
        [item.opening.unwrap().first_ms, item.plausible_ms.unwrap_or(item.time_ms)]
            .map(|it| it as i64)
    }

    #[test]
    fn only_the_first_batch_of_kafkajs_is_known_by_its_keys_and_values_whatever_its_times() {
        let checksums = |is_like_kafkajs, (epoch, leader_epoch), time_ms, last: &[u8]| {
            let (mut builder, mut data) = (BatchBuilder::new(Compression::None), Vec::new());
            [b"a", last].into_iter().for_each(|it| builder.push(time_ms, None, Some(it)));
            builder.finish(Some(Producer { id: 1, epoch, sequence: 0 }), &mut data);
            tagline_batch::set_leader_epoch(&mut data, leader_epoch);
            let (validator, mut valid) = (
                Validator {
                    sender: Sender::new(Library::Other, is_like_kafkajs, || ProducerConnection(0)),
                    ..Validator::default()
                },
                Vec::new(),
            );
            validator
                .validate(Tag::local(ShardId(1), 100, 0), data.into(), false, &mut valid)
                .unwrap();
            (valid[0].evidence.checksum, valid[0].evidence.second_checksum)
        };
        let is_retry = |is_like, epochs, last| {
            checksums(is_like, epochs, NOW_MS, b"b") == checksums(is_like, epochs, NOW_MS + 1, last)
        };
        assert!(is_retry(true, (0, 0), b"b") && !is_retry(true, (0, 0), b"c"));
        assert!(
            !is_retry(false, (0, 0), b"b")
                && !is_retry(true, (1, 0), b"b")
                && !is_retry(true, (0, -1), b"b")
        );
    }

    #[test]
    fn a_producer_whose_events_never_fit_columns_costs_another_none_and_gets_them_again() {
        let is_columnar = |id, has_one_shape: bool| {
            let (mut builder, mut data) = (BatchBuilder::new(Compression::None), Vec::new());
            for row in 0..COLUMN_RECORDS {
                let name = if has_one_shape { 0 } else { row };
                builder.push(NOW_MS, None, Some(format!(r#"{{"f{name}":{row}}}"#).as_bytes()));
            }
            builder.finish(Some(Producer { id, epoch: 0, sequence: 0 }), &mut data);
            let (validator, mut valid) =
                (Validator { as_columns: true, ..Validator::default() }, Vec::new());
            let tag = Tag::local(ShardId(1), 100, 0);
            validator.validate(tag, data.into(), false, &mut valid).unwrap();
            Batch::parse(&valid[0].data).unwrap().is_columnar()
        };
        assert!((0..20).all(|_| !is_columnar(1, false) && is_columnar(2, true)));
        let later = Vec::from_iter((0..20).map(|_| is_columnar(1, true)));
        assert!(!later[0] && later.is_sorted() && later[19], "{later:?}");
    }

    #[test]
    fn a_timestamp_in_the_wrong_unit_does_not_put_its_producer_in_the_future() {
        assert_eq!(judged_times(&[NOW_MS * 1000, NOW_MS * 1_000_000]), [NOW_MS; 2]);
        assert_eq!(judged_times(&[NOW_MS, i64::MAX, NOW_MS + 1]), [NOW_MS, NOW_MS + 1]);
    }
}
