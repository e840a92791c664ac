//! Reading partitions by offset: the newest batches from memory, older ones from the log.

mod buffer;
mod cursors;
mod log_reads;
mod survivors;
mod tail_cache;
mod time_search;

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures::future::join_all;
use tagline_batch::{Batch, Unpacker, set_base_offset, set_leader_epoch};
use tagline_log::{ShardId, SliceMeta};

use crate::leader_epoch::batch_epoch;

pub use cursors::{Cursors, History};
pub use log_reads::{end_of_epoch, log_start, lost_tail, read_from};
pub use survivors::{Compacted, SurvivorReads};
pub use tail_cache::{OffsetStatus, START_LEASE, TailCache};
pub use time_search::{TimeSearch, first_offset_at};

/// Far fewer than the log takes in one question.
const TAGS_PER_QUESTION: usize = 10_000;

thread_local! {
    static UNPACKER: RefCell<Unpacker> = RefCell::default();
}

/// A batch as clients read it, if it is stored otherwise. One that cannot be read is left to fail in
/// the client, like any other.
fn restore(stored: &[u8]) -> Option<Vec<u8>> {
    UNPACKER.with_borrow_mut(|unpacker| unpacker.restore(Batch::parse(stored).ok()?).ok()?)
}

/// Fills in what a batch is stored without.
fn label(batch: &mut [u8], mark: &SliceMeta) {
    set_base_offset(batch, mark.offset as i64);
    set_leader_epoch(batch, batch_epoch(mark.stamp));
}

/// Asks each shard about its items, one lot at a time, and gives the answers. Lots that reached a
/// leader together would be answered in one step, in which it sends no heartbeat.
pub async fn ask_in_lots<T, F: Future>(
    items: Vec<T>,
    home: impl Fn(&T) -> ShardId,
    ask: impl Fn(ShardId, Vec<T>) -> F,
) -> Vec<F::Output> {
    let (mut queues, ask) = (BTreeMap::<_, Vec<_>>::new(), &ask);
    for (shard, lot) in by_shard(items.into_iter(), home) {
        queues.entry(shard).or_default().push(lot);
    }
    let in_turn = queues.into_iter().map(|(shard, lots)| async move {
        let mut answers = Vec::new();
        for lot in lots {
            answers.push(ask(shard, lot).await);
        }
        answers
    });
    join_all(in_turn).await.into_iter().flatten().collect()
}

/// Sorts items into lots whose tags one question to one shard can cover.
fn by_shard<T>(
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::pin::pin;

    use futures::FutureExt;
    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn shards_are_asked_side_by_side_but_none_has_two_questions_at_once() {
        let (items, unanswered) = (0..5 * TAGS_PER_QUESTION, RefCell::new(Vec::new()));
        let ask = |shard, lot| {
            let (reply, answer) = oneshot::channel();
            unanswered.borrow_mut().push((shard, lot, reply));
            answer
        };
        let mut asking =
            pin!(ask_in_lots(items.clone().collect(), |it| ShardId(*it as u16 % 2), ask));
        for lot_len in [TAGS_PER_QUESTION, TAGS_PER_QUESTION, TAGS_PER_QUESTION / 2] {
            assert!(asking.as_mut().now_or_never().is_none());
            let asked = Vec::from_iter(unanswered.borrow().iter().map(|it| (it.0, it.1.len())));
            assert_eq!(asked, [(ShardId(0), lot_len), (ShardId(1), lot_len)]);
            unanswered.take().into_iter().for_each(|(_, lot, reply)| reply.send(lot).unwrap());
        }
        let answers = asking.now_or_never().unwrap().into_iter().flat_map(Result::unwrap);
        let mut answered = Vec::from_iter(answers);
        answered.sort_unstable();
        assert!(answered.into_iter().eq(items));
    }
}
