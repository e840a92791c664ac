//! The workers that tasks are kept away from, because they cannot reach a log node that is alive.
//!
//! Such a worker beats, and its threads turn, but its tasks wait for a leader that no election will
//! replace. It is treated as if it were being drained, until it reaches the node again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::WorkerId;

/// Longer than a worker takes to notice that a node has come back.
const CONFIRM_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct CutWorkers {
    /// When each began to miss a living node, and whether it is avoided yet.
    workers: BTreeMap<WorkerId, (Duration, bool)>,
}

impl CutWorkers {
    /// Notes whether the worker misses a living node. Says whether tasks should be placed again.
    pub fn handle_beat(&mut self, now: Duration, worker: WorkerId, is_cut: bool) -> bool {
        if !is_cut {
            return self.forget(worker);
        }
        let (since, is_avoided) = self.workers.entry(worker).or_insert((now, false));
        let is_news = !*is_avoided && now >= *since + CONFIRM_AFTER;
        if is_news {
            *is_avoided = true;
            tracing::warn!(%worker, "a worker cannot reach a node that is alive; avoiding it");
        }
        is_news
    }

    /// Says whether it was avoided.
    pub fn forget(&mut self, worker: WorkerId) -> bool {
        self.workers.remove(&worker).is_some_and(|(_, is_avoided)| is_avoided)
    }

    /// The workers to avoid. There are none if that would leave none of the `living`.
    pub fn avoided(&self, mut living: impl Iterator<Item = WorkerId>) -> BTreeSet<WorkerId> {
        let has_refuge = living.any(|worker| !self.workers.contains_key(&worker));
        let avoided = self.workers.iter().filter(|(_, (_, is_avoided))| *is_avoided && has_refuge);
        avoided.map(|(&worker, _)| worker).collect()
    }
}
