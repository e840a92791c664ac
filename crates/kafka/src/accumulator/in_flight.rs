//! A command that awaits its answer, and the batches that must not be sent behind it.

use std::sync::OnceLock;
use std::time::Duration;

use foldhash::HashSet;
use tagline_log::Tag;

use super::held::Sender;
use super::merge::ProducedBatch;

/// A batch in a queue.
pub struct Waiting {
    pub batch: ProducedBatch,
    pub sender: Sender,
    /// Its submission's number, and its place in that.
    pub origin: (u64, usize),
    pub came: Duration,
    pub expires: Duration,
}

pub struct InFlight {
    pub sent: Duration,
    pub bytes: usize,
    pub batches: Vec<Waiting>,
    /// How many of the batches each item stands for.
    pub item_lens: Vec<usize>,
    /// Who has a batch for which partition here. Most commands are never asked.
    writers: OnceLock<HashSet<(Sender, Tag)>>,
}

impl InFlight {
    pub fn new(sent: Duration, bytes: usize, batches: Vec<Waiting>, item_lens: Vec<usize>) -> Self {
        Self { sent, bytes, batches, item_lens, writers: OnceLock::new() }
    }

    /// Whether the log may send batches back. It does so with a merged item, and the partition's items after that.
    pub fn has_merged_item(&self) -> bool {
        self.item_lens.len() < self.batches.len()
    }

    /// Whether the producer of `later` has a batch for the same partition here.
    pub fn has_predecessor_of(&self, later: &Waiting) -> bool {
        let writer = |it: &Waiting| (it.sender, it.batch.tag);
        let writers = || self.batches.iter().map(writer).collect();
        self.writers.get_or_init(writers).contains(&writer(later))
    }
}
