//! Settling the transactions that have timed out, or whose settlers have died, so that none can hang.

use std::collections::BTreeSet;

use futures::stream::iter;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tagline_log::transaction::{Overdue, OverdueReason, Phase};
use tagline_log::{Answer, Failure, Query, ShardId};

use crate::{Log, Name, Settler};

/// How many shards are asked at once.
const MAX_ASKED: usize = 16;

impl<L: Log> Settler<'_, L> {
    /// Settles what is overdue on each shard that `rounds` names. A shard's leader should name it about once
    /// a second, while it has [any](tagline_log::ReplicaStatus::unsettled_transactions). A transaction that
    /// takes long holds up no other, and no later round. Only the [copying](crate::Turns) is limited, for each shard.
    pub async fn sweep(self, rounds: impl Stream<Item = ShardId>) {
        let settling = &Mutex::new(BTreeSet::new());
        let ask = |shard| async move {
            let overdue = match self.log.call(shard, Query::Overdue(()).into()).await {
                Ok(Answer::Overdue(overdue)) => overdue,
                _ => Vec::new(),
            };
            iter(overdue).map(move |it| (shard, it))
        };
        let settle = |(shard, overdue): (ShardId, Overdue)| async move {
            let key = (shard, overdue.id, overdue.reason == OverdueReason::Home);
            if settling.lock().insert(key) {
                if let Err(failure) = self.settle_overdue(shard, &overdue).await {
                    tracing::debug!(name = overdue.name, %failure, "a transaction waits for the next round");
                }
                settling.lock().remove(&key);
            }
        };
        rounds
            .map(ask)
            .buffer_unordered(MAX_ASKED)
            .flatten()
            .for_each_concurrent(None, settle)
            .await;
    }

    async fn settle_overdue(self, shard: ShardId, overdue: &Overdue) -> Result<(), Failure> {
        let &Overdue { home, ref name, id, reason } = overdue;
        if reason == OverdueReason::CommittedSlot {
            return self.close(shard, id, true).await;
        }
        let is_doubted = reason == OverdueReason::DoubtedSlot;
        let state = Name::new(self, home, name).revoke(id, !is_doubted).await?;
        match state.as_ref().and_then(|it| it.transaction(id)).map(|it| it.phase) {
            _ if reason == OverdueReason::Home => Ok(()),
            Some(Phase::Open) => Ok(()),
            None if state.as_ref().is_some_and(|it| it.may_open(id)) => Ok(()),
            // A recovery has undone its publishing.
            Some(Phase::Committing | Phase::Committed) if is_doubted => {
                self.close(shard, id, true).await
            }
            phase => {
                if is_doubted && phase.is_none() {
                    tracing::warn!(name, %shard, "dropped the records of a transaction whose outcome a restore or a recovery has lost");
                }
                // The transaction is finished or can no longer open, so this slot is no part of it.
                self.close(shard, id, false).await
            }
        }
    }
}
