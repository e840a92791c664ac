//! The command that stages batches, and how a staging tag holds them.
//!
//! ```text
//! slice = source: u64, tag: u64, count: u32, declared time: u64, the batch's own bytes
//! ```
//!
//! Numbers are little-endian. The shard's state has nothing for each batch, so it stays small however
//! long a transaction is.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::{Producer, TransactionId};
use crate::{FieldSince, MAX_RECORD_BYTES, ProducerSequence, PublishItem, Tag};

/// The space of all staging tags. A shard gives each slot one, and uses it again once that has ended.
pub const STAGING_SPACE: u32 = 4;
const HEADER_BYTES: usize = 28;

/// Batches of one producer, for its open slot on a shard. Each is judged alone, as in a publish, but is taken
/// for a retry only if that slot has a batch with its numbers and its [checksum](crate::RetryEvidence::checksum).
///
/// The [offset](crate::Published::offset) that a batch is told is the one that it would get if the slot were
/// published now. It gets a higher one if anything else is stored in its tag first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage<B = Bytes> {
    pub(crate) owner: u64,
    pub(crate) producer: Producer,
    /// Unless it is set, they go to the producer's latest slot.
    pub(crate) number: Option<u64>,
    /// If it is set, they were not sent for a transaction with a lower number.
    #[serde(with = "FieldSince::<23>")]
    pub(crate) not_before: Option<u64>,
    /// The data of each is a whole slice of the staging tag.
    pub(crate) items: Vec<PublishItem<B>>,
}

impl Stage {
    /// An item may have one part, numbered by this producer. One that has none is staged again if it is repeated.
    pub fn new(owner: u64, producer: Producer, mut items: Vec<PublishItem>) -> Self {
        for item in &mut items {
            let mut slice = Vec::with_capacity(HEADER_BYTES + item.data.len());
            slice.put_u64_le(producer.source);
            slice.put_u64_le(item.tag.to_bits());
            slice.put_u32_le(item.count);
            slice.put_u64_le(item.time_ms);
            slice.put_slice(&item.data);
            item.data = slice.into();
        }
        Self { owner, producer, number: None, not_before: None, items }
    }

    /// Keeps it out of its producer's later transactions, however late it comes.
    pub fn only_in(self, id: TransactionId) -> Self {
        Self { number: Some(id.number), ..self }
    }

    /// Says that it was not sent for a transaction with a lower number. See [`TransactionRefusal::MayBeAborted`](super::TransactionRefusal::MayBeAborted).
    pub fn not_before(self, number: u64) -> Self {
        Self { not_before: Some(number), ..self }
    }
}

impl<B: AsRef<[u8]>> Stage<B> {
    pub(crate) fn is_well_formed(&self) -> bool {
        let Producer { source, epoch } = self.producer;
        let is_own =
            |it: ProducerSequence| (it.owner, it.source, it.epoch) == (self.owner, source, epoch);
        self.items.iter().all(|item| {
            let agrees = |it: StagedBatch| {
                (it.source, it.tag, it.count, it.time_ms)
                    == (source, item.tag, item.count, item.time_ms)
                    && it.data.len() <= MAX_RECORD_BYTES
            };
            item.is_well_formed()
                && item.parts.len() <= 1
                && item.parts.iter().all(|part| is_own(part.serial))
                && StagedBatch::parse(item.data.as_ref()).is_some_and(agrees)
        })
    }
}

/// One slice of a staging tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StagedBatch<'a> {
    /// Who staged it.
    pub source: u64,
    /// Where it is to be published.
    pub tag: Tag,
    /// How many offsets it takes there.
    pub count: u32,
    /// The time that it declares.
    pub time_ms: u64,
    /// Its own bytes.
    pub data: &'a [u8],
}

impl<'a> StagedBatch<'a> {
    /// None unless a [`Stage`] could have stored these bytes.
    pub fn parse(slice: &'a [u8]) -> Option<Self> {
        let (mut header, data) = slice.split_at_checked(HEADER_BYTES)?;
        let (source, tag) = (header.get_u64_le(), Tag::from_bits(header.get_u64_le()));
        let (count, time_ms) = (header.get_u32_le(), header.get_u64_le());
        (count > 0).then_some(Self { source, tag, count, time_ms, data })
    }
}
