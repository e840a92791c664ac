//! Keeps the tasks of one process from copying the same slot side by side. That would be safe, but
//! every piece would be logged twice.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::lock::{Mutex, OwnedMutexGuard};
use tagline_log::ShardId;
use tagline_log::transaction::TransactionId;

/// Who is closing which slot. See [`Settler::taking_turns`](crate::Settler::taking_turns).
#[derive(Default)]
pub struct Turns(parking_lot::Mutex<BTreeMap<SlotName, Weak<Mutex<()>>>>);

type SlotName = (ShardId, TransactionId);

impl Turns {
    pub(crate) async fn take(&self, shard: ShardId, id: TransactionId) -> OwnedMutexGuard<()> {
        let turn = {
            let mut turns = self.0.lock();
            turns.retain(|_, it| it.strong_count() > 0);
            let known = turns.entry((shard, id)).or_default();
            let turn = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&turn);
            turn
        };
        turn.lock_owned().await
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
        assert_eq!(turns.0.lock().len(), 1);
    }
}
