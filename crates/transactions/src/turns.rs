//! Keeps the tasks of one process from copying the same slot side by side, and from copying too many at once.
//! The first would be safe, but every piece would be logged twice. The second would take too much memory.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::lock::{Mutex, OwnedMutexGuard};
use tagline_log::ShardId;
use tagline_log::transaction::TransactionId;

/// How many pieces may be on their way to one shard. A shard that is down thus holds up no other.
const PIECES_PER_SHARD: u64 = 32;

/// Who is closing which slot. See [`Settler::taking_turns`](crate::Settler::taking_turns).
#[derive(Default)]
pub struct Turns {
    slots: Locks<(ShardId, TransactionId)>,
    pieces: Locks<(ShardId, u64)>,
}

impl Turns {
    pub(crate) async fn take(&self, shard: ShardId, id: TransactionId) -> OwnedMutexGuard<()> {
        self.slots.get((shard, id)).lock_owned().await
    }

    /// Waits until one more piece may be read for a shard.
    pub(crate) async fn take_for_piece(
        &self,
        shard: ShardId,
        id: TransactionId,
    ) -> OwnedMutexGuard<()> {
        let lane = |lane| self.pieces.get((shard, lane));
        match (0..PIECES_PER_SHARD).find_map(|it| lane(it).try_lock_owned()) {
            Some(turn) => turn,
            None => lane(id.producer.source % PIECES_PER_SHARD).lock_owned().await,
        }
    }
}

/// A lock for each key, for as long as anyone wants it.
struct Locks<K>(parking_lot::Mutex<LockTable<K>>);

struct LockTable<K> {
    locks: BTreeMap<K, Weak<Mutex<()>>>,
    /// How many were wanted when the others were last removed.
    wanted: usize,
}

impl<K> Default for Locks<K> {
    fn default() -> Self {
        Self(LockTable { locks: BTreeMap::new(), wanted: 0 }.into())
    }
}

impl<K: Ord> Locks<K> {
    fn get(&self, key: K) -> Arc<Mutex<()>> {
        let LockTable { locks, wanted } = &mut *self.0.lock();
        if locks.len() >= 2 * *wanted {
            locks.retain(|_, it| it.strong_count() > 0);
            *wanted = locks.len();
        }
        let known = locks.entry(key).or_default();
        let lock = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&lock);
        lock
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tagline_log::transaction::Producer;

    use super::*;

    #[test]
    fn only_the_same_slot_is_waited_for_and_nothing_is_kept_of_an_ended_turn() {
        let (turns, id) = (
            Turns::default(),
            TransactionId { producer: Producer { source: 1, epoch: 0 }, number: 0 },
        );
        let take = |shard| turns.take(ShardId(shard), id).now_or_never();
        let first = take(1);
        assert!(first.is_some() && take(1).is_none() && take(2).is_some());
        drop(first);
        assert!(take(1).is_some());
        assert_eq!(turns.slots.0.lock().locks.len(), 1);
    }

    #[test]
    fn the_pieces_for_one_shard_are_limited_and_keep_no_other_shard_waiting() {
        let (turns, producer) = (Turns::default(), Producer { source: 1, epoch: 0 });
        let take = |shard| {
            turns
                .take_for_piece(ShardId(shard), TransactionId { producer, number: 0 })
                .now_or_never()
        };
        let taken = Vec::from_iter((0..100).filter_map(|_| take(1)));
        assert!(taken.len() as u64 == PIECES_PER_SHARD && take(2).is_some());
    }
}
