//! What the log needs to recognise a batch's records when their sequence numbers cannot.
//!
//! At a new epoch, librdkafka and franz-go may send all that is unanswered as new, on every partition.
//! franz-go sends the same batches. librdkafka joins what is left of a batch whose first records have
//! timed out with those behind it, so its records are looked at one by one.
//!
//! What is left of a full batch may no longer fit in one, because times are written relative to the
//! first record's. But no record then grows by as much as the smallest one takes. So the cut comes
//! beyond the middle, and there is none if half of the records have timed out.

use std::num::NonZeroU32;

use tagline_batch::{Batch, Record};
use tagline_log::Opening;

use super::Library;

/// The most records that an [`Opening`] lists. By default librdkafka's batches have up to 10,000.
const MAX_LISTED: u32 = 1 << 16;

/// It is complete once it has been given each of the batch's records.
pub struct Fingerprint {
    /// See [`tagline_log::Part::checksum`].
    pub checksum: Option<NonZeroU32>,
    /// See [`tagline_log::Part::middle_checksum`].
    pub middle_checksum: Option<NonZeroU32>,
    pub opening: Option<Box<Opening>>,
    /// If so, the log may judge the batch by its timestamps, so it must not be merged with others.
    pub begins_epoch: bool,
    /// The index of the record that stands for the batch, if one does.
    last_index: Option<u32>,
}

impl Fingerprint {
    pub fn new(batch: Batch, library: Library) -> Self {
        let producer = batch.producer();
        let is_whole = producer.is_some() && library.may_restart_numbering();
        let is_by_record = producer.is_some() && library.is_librdkafka();
        let begins_epoch = producer.is_some_and(|it| it.epoch > 0 && it.sequence == 0);
        let empty = || Box::new(Opening { first_ms: 0, checksums: Vec::new() });
        Self {
            checksum: is_whole.then(|| non_zero(batch.content_checksum())),
            middle_checksum: None,
            opening: (is_by_record && begins_epoch).then(empty),
            begins_epoch,
            last_index: batch.count().checked_sub(1).filter(|_| is_by_record),
        }
    }

    #[inline]
    pub fn add(&mut self, record: &Record) {
        if self.last_index == Some(record.index) {
            self.checksum = Some(non_zero(record.checksum()));
        } else if self.last_index.is_some_and(|last| last / 2 == record.index) {
            self.middle_checksum = Some(non_zero(record.checksum()));
        }
        if let Some(opening) = self.opening.as_mut().filter(|_| record.index < MAX_LISTED) {
            if record.index == 0 {
                opening.first_ms = record.timestamp_ms.max(0) as u64;
            }
            opening.checksums.push(non_zero(record.checksum()));
        }
    }
}

fn non_zero(checksum: u32) -> NonZeroU32 {
    NonZeroU32::new(checksum).unwrap_or(NonZeroU32::MIN)
}
