//! What the log needs to recognise a batch's records when their sequence numbers cannot.
//!
//! At a new epoch, librdkafka and franz-go may send all that is unanswered as new, on every partition.
//! Java does so on a partition where a batch has expired or failed. franz-go and Java send the same
//! batches. librdkafka joins what is left of a batch whose first records have timed out with those
//! behind it, so its records are looked at one by one.
//!
//! What is left of a full batch may no longer fit in one, because times are written relative to the
//! first record's. But no record then grows by as much as the smallest one takes. So the cut comes
//! beyond the middle, and there is none if half of the records have timed out.
//!
//! Sarama 1.45 gives a retry the present epoch and new timestamps, and groups its records afresh, but
//! keeps their sequence numbers. So only a batch at sequence 0 can be stored again, and the key and
//! value of its first record stand for it. Headers do not, since tracing changes them at each try.
//! A client that gives no name may also be one that sends the same batches, so it gets both checksums.
//! Its later batches get a checksum of their sequence number, keys and values. That tells other records
//! under the same number from a retry with new timestamps, and matches nothing that begins an epoch.

use std::num::NonZeroU32;

use tagline_batch::{Batch, Record};
use tagline_log::EpochStart;

use super::Library;

/// The most records that an [`EpochStart`] lists. By default librdkafka's batches have up to 10,000.
const MAX_LISTED: u32 = 1 << 16;
/// The start of the year 2100. It is fixed, so that every node judges a retry as it did the first try.
const ABSURD_MS: u64 = 4_102_444_800_000;

/// It is complete once it has been given each of the batch's records. The default takes only their times.
#[derive(Default)]
pub struct Fingerprint {
    /// See [`tagline_log::RetryEvidence::checksum`].
    pub checksum: Option<NonZeroU32>,
    /// See [`tagline_log::RetryEvidence::second_checksum`].
    pub second_checksum: Option<NonZeroU32>,
    pub opening: Option<Box<EpochStart>>,
    /// The latest of the records' [`plausible`] times.
    pub latest_ms: u64,
    /// If so, the log may judge the batch by its timestamps, so it must not be merged with others.
    pub begins_epoch: bool,
    /// The index of the record that stands for the batch, if one does.
    last_index: Option<u32>,
    is_by_first_record: bool,
    /// Of the sequence number, and the keys and values so far, if those stand for the batch.
    payloads: Option<u32>,
}

impl Fingerprint {
    /// A batch that its topic objects to may be refused for good wherever it comes in an epoch, so it
    /// lists its records as the first one does.
    pub fn new(batch: Batch, library: Library, has_objection: bool) -> Self {
        let producer = batch.producer();
        let is_whole = producer.is_some() && library.renumbers_whole_batches();
        let is_by_record = producer.is_some() && library.is_librdkafka();
        let is_unnamed = producer.is_some() && library.may_be_unnamed();
        let begins_epoch = producer.is_some_and(|it| it.epoch > 0 && it.sequence == 0);
        let is_listed = begins_epoch || has_objection && producer.is_some_and(|it| it.epoch > 0);
        let empty = || Box::new(EpochStart { first_ms: 0, checksums: Vec::new() });
        Self {
            checksum: is_whole.then(|| non_zero(batch.content_checksum())),
            second_checksum: is_unnamed.then(|| non_zero(batch.content_checksum())),
            opening: (is_by_record && is_listed).then(empty),
            latest_ms: 0,
            begins_epoch,
            last_index: batch.count().checked_sub(1).filter(|_| is_by_record),
            is_by_first_record: is_unnamed && producer.is_some_and(|it| it.sequence == 0),
            payloads: producer.map(|it| it.sequence as u32).filter(|&it| is_unnamed && it > 0),
        }
    }

    /// One whose checksum covers the keys and values, which no library changes in a retry.
    pub fn of_payloads() -> Self {
        Self { payloads: Some(u32::MAX), ..Self::default() }
    }

    /// KafkaJS gives each try new timestamps and never takes a new epoch, so its first batch too must be known by its
    /// keys and values. Those that give sequence 0 to other records are told from it: franz-go by its
    /// leader epoch, and Sarama because it does so only in later epochs. So Sarama's very first batch is known in this way too.
    pub fn allow_for_kafkajs(&mut self, batch: Batch) {
        if self.is_by_first_record && !self.begins_epoch && batch.leader_epoch() == 0 {
            // From zero, a batch of one record would get the same checksum twice.
            self.payloads = Some(u32::MAX);
        }
    }

    #[inline]
    pub fn add(&mut self, record: &Record) {
        let time_ms = plausible(record.timestamp_ms);
        self.latest_ms = self.latest_ms.max(time_ms);
        if self.last_index == Some(record.index) {
            self.checksum = Some(non_zero(record.checksum()));
        } else if self.last_index.is_some_and(|last| last / 2 == record.index) {
            self.second_checksum = Some(non_zero(record.checksum()));
        }
        if self.is_by_first_record && record.index == 0 {
            self.checksum = Some(non_zero(record.payload_checksum()));
        }
        if let Some(payloads) = &mut self.payloads {
            *payloads =
                payloads.wrapping_mul(0x9e37_79b1).rotate_left(15) ^ record.payload_checksum();
            let checksum = if self.is_by_first_record {
                &mut self.second_checksum
            } else {
                &mut self.checksum
            };
            *checksum = Some(non_zero(*payloads));
        }
        if let Some(opening) = self.opening.as_mut().filter(|_| record.index < MAX_LISTED) {
            if record.index == 0 {
                opening.first_ms = time_ms;
            }
            opening.checksums.push(non_zero(record.checksum()));
        }
    }
}

/// Takes an absurd timestamp to be in microseconds or nanoseconds. Where the log has only times to go
/// by, a new batch must be later than all that it could repeat, and none would be later than that one.
/// Any rule is safe here, as long as a record always gets the same time.
fn plausible(timestamp_ms: i64) -> u64 {
    let mut time_ms = timestamp_ms.max(0) as u64;
    while time_ms >= ABSURD_MS {
        time_ms /= 1000;
    }
    time_ms
}

fn non_zero(checksum: u32) -> NonZeroU32 {
    NonZeroU32::new(checksum).unwrap_or(NonZeroU32::MIN)
}

#[cfg(test)]
mod tests {
    use tagline_batch::{BatchBuilder, Compression, Producer};

    use super::*;

    #[test]
    fn a_batch_that_its_topic_objects_to_lists_its_records_wherever_it_comes_in_a_new_epoch() {
        let is_listed = |epoch, sequence, has_objection| {
            let (mut builder, mut data) = (BatchBuilder::new(Compression::None), Vec::new());
            builder.push(0, None, None);
            builder.finish(Some(Producer { id: 1, epoch, sequence }), &mut data);
            let library = Library::Librdkafka;
            Fingerprint::new(Batch::parse(&data).unwrap(), library, has_objection).opening.is_some()
        };
        assert!(is_listed(1, 3, true), "stored records among its own would be called refused");
        assert!(is_listed(1, 0, false) && !is_listed(1, 3, false) && !is_listed(0, 3, true));
    }
}
