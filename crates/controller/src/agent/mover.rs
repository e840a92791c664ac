//! Seeing through the moves that the catalog lists.
//!
//! The log's steps can be repeated, so a new controller starts each unfinished move from the top,
//! and one that was replaced does no harm by carrying on.

use std::collections::BTreeSet;
use std::time::Duration;

use tagline_log::{CatalogPolicy, Client, Command, Failure, Move};
use tagline_metadata::Catalog;
use tokio::task::JoinSet;

/// How long the first attempt at a move may take, and how long any may.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const MAX_PATIENCE: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct Mover {
    /// The numbers of the listed moves that it has taken up.
    begun: BTreeSet<u64>,
    running: JoinSet<(u64, bool)>,
}

impl Mover {
    /// Takes up what is new in a catalog that has been saved.
    pub fn follow(&mut self, client: &Client, catalog: &Catalog) {
        for (number, what) in catalog.moves().filter(|(number, _)| !self.begun.contains(number)) {
            let (client, what) = (client.clone(), what.clone());
            let policy = catalog.policy(what.to);
            self.running.spawn(async move { (number, see_through(&client, what, policy).await) });
        }
        self.begun = catalog.moves().map(|(number, _)| number).collect();
    }

    /// The next move to end, and whether it was made. Cancel-safe.
    pub async fn next(&mut self) -> (u64, bool) {
        match self.running.join_next().await {
            Some(ended) => ended.expect("a move does not panic"),
            None => std::future::pending().await,
        }
    }
}

/// The log refuses a move only if it has sealed nothing of it, and never will.
async fn see_through(client: &Client, what: Move, policy: CatalogPolicy) -> bool {
    let (from, to) = (what.from, what.to);
    // The new home must know first who may write what comes. If it refuses, it has a later policy.
    let enforce = Command::Enforce(policy.into());
    while client.call(to, enforce.clone()).await == Err(Failure::Unknown) {
        tracing::warn!(%from, %to, "a move waits for a shard");
    }
    let attempt = |patience| {
        let (client, what) = (client.with_patience(patience), what.clone());
        async move { client.relocate(what).await }
    };
    repeat_until_ended(&what, attempt).await
}

/// An attempt that runs out of time may have sealed the move, and the next begins with the first
/// piece of the handover again. So each gets twice as long, or a slow move would never end.
async fn repeat_until_ended<F: Future<Output = Result<(), Failure>>>(
    what: &Move,
    mut attempt: impl FnMut(Duration) -> F,
) -> bool {
    let (from, to, mut patience) = (what.from, what.to, FIRST_PATIENCE);
    loop {
        match attempt(patience).await {
            Ok(()) => {
                let (writers, tags) = (what.writers.len(), what.tags.len());
                tracing::info!(%from, %to, writers, tags, "moved");
                return true;
            }
            Err(Failure::Refused(refusal)) => {
                tracing::error!(%from, %to, %refusal, "a move was given up");
                return false;
            }
            Err(Failure::Unknown) => tracing::warn!(%from, %to, "a move waits for a shard"),
        }
        patience = MAX_PATIENCE.min(2 * patience);
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;

    use super::*;

    #[tokio::test]
    async fn a_handover_that_takes_longer_than_the_first_attempt_may_is_finished() {
        let (from, to) = (ShardId(1), ShardId(2));
        let what = Move { number: 1, from, to, writers: Vec::new(), tags: Vec::new() };
        for needed in [11, 60, 3600].map(Duration::from_secs) {
            let mut sealed_for = Duration::ZERO;
            let attempt = |patience| {
                sealed_for += needed.min(patience);
                assert!(sealed_for <= 3 * needed, "its partitions stay sealed");
                std::future::ready((needed <= patience).then_some(()).ok_or(Failure::Unknown))
            };
            assert!(repeat_until_ended(&what, attempt).await);
        }
    }
}
