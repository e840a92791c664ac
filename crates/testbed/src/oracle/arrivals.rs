//! The order in which each partition got its records, and so the watermark that each of them met.
//!
//! With one producer for each partition, that is the script's order. With mixed producers it is
//! known only from their acknowledgements, which may come after the outputs that they explain.

use std::collections::BTreeMap;
use std::time::Duration;

use super::watermarks::NONE;
use super::{Violation, require};
use crate::load::Event;
use crate::stream::Stream;

/// Where the log says that it has put a record.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Receipt {
    pub stream: Stream,
    pub partition: u32,
    pub offset: u64,
    pub beat: u64,
    pub event: Event,
    /// When the log said so, from the start of the run.
    pub at: Duration,
}

pub(super) struct Arrivals {
    lateness_ms: i64,
    /// The next offset and the watermark of each input partition.
    ends: [Vec<(u64, i64)>; 5],
    /// Receipts that wait for those of earlier offsets.
    ahead: BTreeMap<(Stream, u32, u64), Receipt>,
    /// For each beat, its records that were played less those whose place is known. Zeros are left
    /// out. Senders can be ahead of the oracle, so a count can be negative.
    unplaced: BTreeMap<u64, i64>,
}

impl Arrivals {
    pub fn new(partitions: [usize; 5], lateness: Duration) -> Self {
        Self {
            lateness_ms: lateness.as_millis() as i64,
            ends: partitions.map(|count| vec![(0, NONE); count]),
            ahead: BTreeMap::new(),
            unplaced: BTreeMap::new(),
        }
    }

    /// Takes a partition's next record, and gives its offset and the watermark before it.
    pub fn append(&mut self, stream: Stream, partition: u32, event: &Event) -> (u64, i64) {
        let end = &mut self.ends[stream as usize][partition as usize];
        let watermark = event.ts().map_or(end.1, |ts| end.1.max(ts - self.lateness_ms));
        std::mem::replace(end, (end.0 + 1, watermark))
    }

    /// Notes that a record of this beat will have a receipt.
    pub fn expect(&mut self, beat: u64) {
        self.count(beat, 1);
    }

    pub fn take(&mut self, receipt: Receipt) -> Result<(), Violation> {
        let Receipt { stream, partition, offset, .. } = receipt;
        let is_free = offset >= self.ends[stream as usize][partition as usize].0
            && self.ahead.insert((stream, partition, offset), receipt).is_none();
        require!(is_free, Durability, "two records were given {stream}/{partition}@{offset}");
        Ok(())
    }

    /// The receipt of the record that is to be [appended](Self::append) next, if it has come.
    pub fn poll(&mut self, stream: Stream, partition: u32) -> Option<Receipt> {
        let (offset, _) = self.ends[stream as usize][partition as usize];
        let receipt = self.ahead.remove(&(stream, partition, offset))?;
        self.count(receipt.beat, -1);
        Some(receipt)
    }

    /// Whether the place of every record up to this beat is known.
    pub fn is_known_to(&self, beat: u64) -> bool {
        self.unplaced.first_key_value().is_none_or(|(&first, _)| first > beat)
    }

    /// Once all is acknowledged, a receipt that still waits follows a record that nobody sent.
    pub fn gap(&self) -> Result<(), Violation> {
        let first = self.ahead.keys().next();
        require!(first.is_none(), Durability, "no producer was given the offset before {first:?}");
        Ok(())
    }

    fn count(&mut self, beat: u64, change: i64) {
        let count = self.unplaced.entry(beat).or_default();
        *count += change;
        if *count == 0 {
            self.unplaced.remove(&beat);
        }
    }
}
