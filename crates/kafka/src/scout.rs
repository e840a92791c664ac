//! Finding out who leads each shard and which nodes are alive, to tell clients where to go.
//!
//! Nothing is asked unless a client wants to know, and clients that ask together share the
//! questions. A leader is named only on fresh proof: a client that is sent to a frozen node waits
//! out its whole request timeout, whereas one that is told of no leader asks again at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{Client, NodeId, ShardId};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// How long a question stays open.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long a client is kept waiting for it: long enough for most elections.
const WAIT: Duration = Duration::from_millis(500);
const LEADER_FRESHNESS: Duration = Duration::from_millis(20);
const NODE_FRESHNESS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Sought {
    LeaderOf(ShardId),
    Node(NodeId),
}

#[derive(Clone, Copy, Debug)]
enum Search {
    Open { since: Instant, failed_before: bool },
    Over { at: Instant, found: Option<NodeId> },
}

impl Search {
    fn is_worth_waiting_for(&self) -> bool {
        matches!(self, Self::Open { since, .. } if since.elapsed() < WAIT)
    }

    fn found(&self) -> Option<NodeId> {
        match *self {
            Self::Over { found, .. } => found,
            Self::Open { .. } => None,
        }
    }
}

pub struct Scout {
    client: Client,
    searches: watch::Sender<BTreeMap<Sought, Search>>,
}

impl Scout {
    pub fn new(client: &Client) -> Self {
        Self { client: client.with_patience(PATIENCE), searches: watch::Sender::default() }
    }

    /// The leaders of those of `shards` that have one.
    pub async fn leaders(&self, shards: &[ShardId]) -> BTreeMap<ShardId, NodeId> {
        for &shard in shards {
            self.search(Sought::LeaderOf(shard), LEADER_FRESHNESS);
        }
        let (mut leaders, mut wanted) = (BTreeMap::new(), shards.to_vec());
        let mut searches = self.searches.subscribe();
        let all_over = searches.wait_for(|searches| {
            wanted.retain(|&shard| {
                let search = searches[&Sought::LeaderOf(shard)];
                leaders.extend(search.found().map(|leader| (shard, leader)));
                search.is_worth_waiting_for()
            });
            wanted.is_empty()
        });
        drop(timeout(WAIT, all_over).await);
        leaders
    }

    /// Whether `node` answered when it was last asked. This never waits.
    pub fn seems_alive(&self, node: NodeId) -> bool {
        self.search(Sought::Node(node), NODE_FRESHNESS);
        let search = self.searches.borrow()[&Sought::Node(node)];
        match search {
            Search::Open { failed_before, .. } => !failed_before && search.is_worth_waiting_for(),
            Search::Over { found, .. } => found.is_some(),
        }
    }

    /// Asks, unless the question is open or was answered within `freshness`.
    fn search(&self, sought: Sought, freshness: Duration) {
        let is_new = self.searches.send_if_modified(|searches| {
            let failed_before = match searches.get(&sought) {
                Some(Search::Open { .. }) => return false,
                Some(Search::Over { at, .. }) if at.elapsed() < freshness => return false,
                Some(Search::Over { at, found }) => found.is_none() && at.elapsed() < 5 * PATIENCE,
                None => false,
            };
            searches.insert(sought, Search::Open { since: Instant::now(), failed_before });
            true
        });
        if !is_new {
            return;
        }
        let (client, searches) = (self.client.clone(), self.searches.clone());
        tokio::spawn(async move {
            let found = match sought {
                Sought::LeaderOf(shard) => client.leader(shard).await.ok(),
                Sought::Node(node) => client.status(node).await.ok().map(|status| status.id),
            };
            let over = Search::Over { at: Instant::now(), found };
            searches.send_modify(|searches| _ = searches.insert(sought, over));
        });
    }
}
