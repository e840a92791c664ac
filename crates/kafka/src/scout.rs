//! Finding out who leads each shard and which nodes are alive, to tell clients where to go.
//!
//! Nothing is asked unless a client wants to know, and clients that ask together share the
//! questions. A leader is named only on fresh proof: a client that is sent to a frozen node waits
//! out its whole request timeout, whereas one that is told of no leader asks again at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{Client, NodeId, ShardId};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long a client is kept waiting for an answer: long enough for most elections.
const WAIT: Duration = Duration::from_millis(500);
/// The same after a failure. The client's other requests wait too, and may be for healthy shards.
const WAIT_AGAIN: Duration = Duration::from_millis(50);
/// How long a failure is held against what was sought.
const GRUDGE: Duration = Duration::from_secs(10);

/// How long an answer is passed on without asking again.
const LEADER_FRESHNESS: Duration = Duration::from_millis(20);
const NODE_FRESHNESS: Duration = Duration::from_secs(1);
/// The same for one that came after its clients had stopped waiting. They must find it when they
/// come back, or on a shard whose commits are all slow they would never learn of a leader.
const LATE_FRESHNESS: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Sought {
    LeaderOf(ShardId),
    Node(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Search {
    Open { due: Instant, failed_before: bool },
    Over { found: Option<NodeId>, fresh_until: Instant },
}

impl Search {
    /// A new search, unless `last` is open or still fresh.
    fn after(last: Option<Self>, now: Instant) -> Option<Self> {
        let failed_before = match last {
            Some(Self::Open { .. }) => return None,
            Some(Self::Over { fresh_until, .. }) if now < fresh_until => return None,
            Some(Self::Over { found, fresh_until }) => {
                found.is_none() && now < fresh_until + GRUDGE
            }
            None => false,
        };
        Some(Self::Open { due: now + if failed_before { WAIT_AGAIN } else { WAIT }, failed_before })
    }

    fn end(self, found: Option<NodeId>, now: Instant, freshness: Duration) -> Self {
        let is_late = found.is_some() && matches!(self, Self::Open { due, .. } if now >= due);
        Self::Over { found, fresh_until: now + if is_late { LATE_FRESHNESS } else { freshness } }
    }
}

pub struct Scout {
    client: Client,
    searches: watch::Sender<BTreeMap<Sought, Search>>,
}

impl Scout {
    pub fn new(client: Client) -> Self {
        Self { client, searches: watch::Sender::default() }
    }

    /// The leaders of those of `shards` that have one.
    pub async fn leaders(&self, shards: &[ShardId]) -> BTreeMap<ShardId, NodeId> {
        let search = |&shard| (shard, self.search(Sought::LeaderOf(shard), LEADER_FRESHNESS));
        let started: Vec<_> = shards.iter().map(search).collect();
        let (mut leaders, mut searches) = (BTreeMap::new(), self.searches.subscribe());
        for (shard, mut search) in started {
            if let Search::Open { due, .. } = search {
                let is_over = searches.wait_for(|searches| {
                    search = searches[&Sought::LeaderOf(shard)];
                    matches!(search, Search::Over { .. })
                });
                drop(timeout_at(due, is_over).await);
            }
            if let Search::Over { found: Some(leader), .. } = search {
                leaders.insert(shard, leader);
            }
        }
        leaders
    }

    /// Whether `node` answered when it was last asked. This never waits.
    pub fn seems_alive(&self, node: NodeId) -> bool {
        match self.search(Sought::Node(node), NODE_FRESHNESS) {
            Search::Open { due, failed_before } => !failed_before && Instant::now() < due,
            Search::Over { found, .. } => found.is_some(),
        }
    }

    /// The current search, which is started if need be.
    fn search(&self, sought: Sought, freshness: Duration) -> Search {
        self.searches.send_if_modified(|searches| {
            if let Some(search) = Search::after(searches.get(&sought).copied(), Instant::now()) {
                searches.insert(sought, search);
                self.ask(sought, search, freshness);
            }
            // Nobody waits for a search to start.
            false
        });
        self.searches.borrow()[&sought]
    }

    fn ask(&self, sought: Sought, search: Search, freshness: Duration) {
        let (client, searches) = (self.client.clone(), self.searches.clone());
        tokio::spawn(async move {
            let found = match sought {
                Sought::LeaderOf(shard) => client.leader(shard).await.ok(),
                Sought::Node(node) => client.status(node).await.ok().map(|status| status.id),
            };
            let over = search.end(found, Instant::now(), freshness);
            searches.send_modify(|searches| _ = searches.insert(sought, over));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// What a client that comes a second after a search ended would start, and when that is.
    fn next_after(found: Option<NodeId>, took: Duration) -> (Option<Search>, Instant) {
        let start = Instant::now();
        let over = Search::after(None, start).unwrap().end(found, start + took, LEADER_FRESHNESS);
        (Search::after(Some(over), start + took + SECOND), start + took + SECOND)
    }

    #[test]
    fn a_leader_that_was_slow_to_find_is_kept_for_the_clients_that_gave_up() {
        assert_eq!(next_after(Some(NodeId(1)), 2 * WAIT).0, None);
        assert!(next_after(Some(NodeId(1)), WAIT / 2).0.is_some());
    }

    #[test]
    fn a_shard_that_had_no_leader_holds_clients_up_only_briefly() {
        let (next, now) = next_after(None, 3 * SECOND);
        assert_eq!(next, Some(Search::Open { due: now + WAIT_AGAIN, failed_before: true }));
    }
}
