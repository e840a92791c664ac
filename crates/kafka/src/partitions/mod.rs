//! Reading partitions by offset: the newest batches from memory, older ones from the log.

mod buffer;
mod history;
mod tails;
mod time_search;

use std::collections::BTreeMap;

pub use history::{end_of_epoch, first_offset, read_from};
use tagline_batch::{set_base_offset, set_leader_epoch};
use tagline_log::{Mark, ShardId};
pub use tails::{Standing, Tails};
pub use time_search::TimeSearch;

use crate::leader_epoch::batch_epoch;

/// Far fewer than the log takes in one question.
const TAGS_PER_QUESTION: usize = 10_000;

/// Fills in what a batch is stored without.
fn label(batch: &mut [u8], mark: &Mark) {
    set_base_offset(batch, mark.offset as i64);
    set_leader_epoch(batch, batch_epoch(mark.stamp));
}

/// Sorts items into lots whose tags one question to one shard can cover.
pub fn by_shard<T>(
    items: impl Iterator<Item = T>,
    home: impl Fn(&T) -> ShardId,
) -> Vec<(ShardId, Vec<T>)> {
    let (mut full, mut open) = (Vec::new(), BTreeMap::<ShardId, Vec<T>>::new());
    for item in items {
        let shard = home(&item);
        let lot = open.entry(shard).or_default();
        if lot.len() == TAGS_PER_QUESTION {
            full.push((shard, std::mem::take(lot)));
        }
        lot.push(item);
    }
    full.extend(open);
    full
}

/// How much of one partition may go into an answer.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// No batch is added that would pass this,
    pub bytes: usize,
    /// except the first, which only has to fit in this.
    pub first_batch_bytes: usize,
}

impl Allowance {
    /// Whether a batch of `len` bytes may follow `taken` bytes.
    pub fn admits(self, taken: usize, len: usize) -> bool {
        taken + len <= if taken == 0 { self.first_batch_bytes } else { self.bytes }
    }
}
