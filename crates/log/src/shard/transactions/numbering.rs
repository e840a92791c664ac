//! Telling a new batch from a retry within one transaction.
//!
//! Producers give the sequence numbers of an aborted batch to the next transaction's records, and may even send the
//! same records again. So what a slot knows of a tag's batches ends with the slot, and a batch is acknowledged only if
//! that slot has its very records. Of earlier transactions, the shard keeps only the number at which they ended.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::shard::producers::{BATCHES, MAX_SEQUENCE, Verdict};
use crate::transaction::TransactionRefusal;
use crate::{ProducerBatch, Published, Refusal};

/// The numbers of the batches that one slot has staged for one tag.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Numbering {
    /// The sequence number of the first.
    start: u32,
    /// The last few, oldest first.
    recent: Vec<Batch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Batch {
    first: u32,
    count: u32,
    checksum: Option<NonZeroU32>,
    at: Published,
}

/// What is known of a producer's earlier transactions on a tag.
#[derive(Clone, Copy)]
pub(super) struct Earlier {
    /// The number after the last batch that they staged in this epoch, if the shard remembers any.
    pub end: Option<u32>,
    pub has_aborted: bool,
}

fn distance(from: u32, to: u32) -> u32 {
    to.wrapping_sub(from) & MAX_SEQUENCE
}

impl Numbering {
    pub fn is_empty(&self) -> bool {
        self.recent.is_empty()
    }

    pub fn check(
        &self,
        part: ProducerBatch,
        earlier: impl FnOnce() -> Earlier,
    ) -> Result<Verdict, Refusal> {
        let (Some(oldest), Some(last)) = (self.recent.first(), self.recent.last()) else {
            return check_first(part, earlier());
        };
        let (first, count) = (part.serial.first, part.count);
        let is_same = |it: &&Batch| {
            (it.first, it.count) == (first, count)
                && it.checksum.zip(part.evidence.checksum).is_none_or(|(old, new)| old == new)
        };
        let is_older = u64::from(distance(self.start, first)) + u64::from(count)
            <= distance(self.start, oldest.first).into();
        if distance(last.first, first) == last.count {
            Ok(Verdict::New)
        } else if let Some(batch) = self.recent.iter().find(is_same) {
            Ok(Verdict::Repeat(Some(batch.at)))
        } else if is_older && !part.evidence.may_reuse_numbers {
            Ok(Verdict::Repeat(None))
        } else {
            Err(Refusal::OutOfOrder)
        }
    }

    pub fn record(
        &mut self,
        ProducerBatch { serial, count, evidence }: ProducerBatch,
        at: Published,
    ) {
        match self.recent.len() {
            0 => self.start = serial.first,
            BATCHES.. => _ = self.recent.remove(0),
            _ => {}
        }
        self.recent.push(Batch { first: serial.first, count, checksum: evidence.checksum, at });
    }
}

/// A first batch that does not follow on may have overtaken another, or be a late copy of an earlier transaction's.
/// Only its producer can say that it is neither. It has no reason to skip numbers unless it has aborted.
fn check_first(part: ProducerBatch, earlier: Earlier) -> Result<Verdict, Refusal> {
    let first = part.serial.first;
    let skips = |end| (1..=MAX_SEQUENCE / 2).contains(&distance(end, first));
    if first == earlier.end.unwrap_or(0) {
        Ok(Verdict::New)
    } else if earlier.end.is_some_and(skips) && !earlier.has_aborted {
        Err(Refusal::OutOfOrder)
    } else if part.evidence.may_begin_midway {
        Ok(Verdict::New)
    } else {
        Err(TransactionRefusal::MayNotBeFirst(()).into())
    }
}
