//! The workers that tasks are kept away from, because they cannot reach a log node that is alive,
//! not even through a [relay](tagline_log::net::relay).
//!
//! Such a worker sends heartbeats, and its threads turn, but its tasks wait for a leader that no
//! election will replace. It is treated as if it were being drained, until it reaches the node again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_metadata::WorkerId;

/// Longer than a worker takes to notice that a node has come back.
const CONFIRM_AFTER: Duration = Duration::from_secs(2);

struct Disconnection {
    since: Duration,
    is_avoided: bool,
}

#[derive(Default)]
pub(crate) struct DisconnectedWorkers {
    workers: BTreeMap<WorkerId, Disconnection>,
}

impl DisconnectedWorkers {
    /// Notes whether the worker misses a living node. Says whether tasks should be placed again.
    pub fn handle_beat(&mut self, now: Duration, worker: WorkerId, misses_any: bool) -> bool {
        if !misses_any {
            return self.forget(worker);
        }
        let fresh = Disconnection { since: now, is_avoided: false };
        let cut = self.workers.entry(worker).or_insert(fresh);
        let is_news = !cut.is_avoided && now >= cut.since + CONFIRM_AFTER;
        if is_news {
            cut.is_avoided = true;
            tracing::warn!(%worker, "a worker cannot reach a node that is alive; avoiding it");
        }
        is_news
    }

    /// Says whether it was avoided.
    pub fn forget(&mut self, worker: WorkerId) -> bool {
        self.workers.remove(&worker).is_some_and(|cut| cut.is_avoided)
    }

    /// The workers to avoid. There are none if that would leave none of the `living`.
    pub fn avoided(&self, mut living: impl Iterator<Item = WorkerId>) -> BTreeSet<WorkerId> {
        let has_refuge = living.any(|worker| !self.workers.contains_key(&worker));
        let avoided = self.workers.iter().filter(|(_, cut)| cut.is_avoided && has_refuge);
        avoided.map(|(&worker, _)| worker).collect()
    }
}
