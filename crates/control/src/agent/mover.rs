//! Seeing through the moves that the catalog lists.
//!
//! The log's steps can be repeated, so a new controller starts each unfinished move from the top,
//! and one that was replaced does no harm by carrying on.

use std::collections::BTreeSet;

use tagline_log::{Client, Failure, Move, Policy};
use tokio::task::JoinSet;

use super::policies;
use crate::Catalog;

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
async fn see_through(client: &Client, what: Move, policy: Policy) -> bool {
    let (from, to) = (what.from, what.to);
    // The new home must know first who may write what comes. If it refuses, it has a later policy.
    while policies::enforce(client, to, policy.clone()).await == Err(Failure::Unknown) {
        tracing::warn!(%from, %to, "a move waits for a shard");
    }
    loop {
        match client.relocate(what.clone()).await {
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
    }
}
