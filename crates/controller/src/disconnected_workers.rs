//! The workers that tasks are kept away from, because they cannot reach a log node that is alive.
//!
//! Such a worker beats, and its threads turn, but its tasks wait for a leader that no election will
//! replace. It is treated as if it were being drained, until it reaches the node again.
//!
//! If that leaves a job no worker, the node is shunned instead: other replicas are preferred as the
//! leaders of its shards, until no worker has missed it for a while. So is the controller's own node,
//! if no worker reaches it and they look for it elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::NodeId;
use tagline_metadata::{Catalog, WorkerId};

/// Longer than a worker takes to notice that a node has come back.
const CONFIRM_AFTER: Duration = Duration::from_secs(2);
/// A node stays shunned for so long after it was last missed, lest leaders follow a flapping link.
const SHUN_FOR: Duration = Duration::from_secs(60);

struct Disconnection {
    since: Duration,
    is_avoided: bool,
    nodes: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(crate) struct DisconnectedWorkers {
    workers: BTreeMap<WorkerId, Disconnection>,
    /// When each shunned node was last missed.
    shunned: BTreeMap<NodeId, Duration>,
    /// Since when no worker has been heard here, while other nodes hear some.
    sought_since: Option<Duration>,
}

impl DisconnectedWorkers {
    /// Notes which living nodes the worker misses. Says whether tasks should be placed again.
    pub fn handle_beat(
        &mut self,
        now: Duration,
        catalog: &Catalog,
        worker: WorkerId,
        mut nodes: BTreeSet<NodeId>,
    ) -> bool {
        self.sought_since = None;
        nodes.retain(|node| {
            let Some(missed_at) = self.shunned.get_mut(node) else { return true };
            *missed_at = now;
            catalog.shards.values().any(|place| place.replicas[0] == *node)
        });
        if nodes.is_empty() {
            return self.forget(worker);
        }
        let fresh = Disconnection { since: now, is_avoided: false, nodes: BTreeSet::new() };
        let cut = self.workers.entry(worker).or_insert(fresh);
        cut.nodes = nodes;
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

    /// Shuns the node that most of a job's `able` workers miss, if none of them is left to run it.
    /// The word of one worker counts only if it is the only one of the `living`.
    pub fn shun_if_stranded(
        &mut self,
        now: Duration,
        able: impl Iterator<Item = WorkerId>,
        living: usize,
    ) {
        let (mut counts, mut witnesses) = (BTreeMap::<NodeId, usize>::new(), 0);
        for worker in able {
            let Some(cut) = self.workers.get(&worker).filter(|cut| cut.is_avoided) else { return };
            let nodes = cut.nodes.iter().filter(|node| !self.shunned.contains_key(node));
            if nodes.clone().next().is_none() {
                return;
            }
            nodes.for_each(|&node| *counts.entry(node).or_default() += 1);
            witnesses += 1;
        }
        let worst = counts.into_iter().max_by_key(|&(_, count)| count);
        if let Some((node, _)) = worst.filter(|_| witnesses >= living.min(2)) {
            tracing::warn!(%node, "workers cannot reach a node that is alive; moving its leaders");
            self.shunned.insert(node, now);
        }
    }

    /// See [`Controller::handle_sought`](super::Controller::handle_sought).
    pub fn handle_sought(&mut self, now: Duration, own: NodeId, is_sought: bool) {
        self.sought_since = is_sought.then(|| self.sought_since.unwrap_or(now));
        let is_confirmed = self.sought_since.is_some_and(|since| now >= since + 2 * CONFIRM_AFTER);
        if is_confirmed && self.shunned.insert(own, now).is_none() {
            tracing::warn!("no worker can reach the controller's node; moving its leaders");
        }
    }

    /// The nodes that should lead nothing.
    pub fn shunned(&mut self, now: Duration) -> BTreeSet<NodeId> {
        self.shunned.retain(|_, missed_at| now < *missed_at + SHUN_FOR);
        self.shunned.keys().copied().collect()
    }
}
