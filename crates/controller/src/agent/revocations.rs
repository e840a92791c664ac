//! Keeping back the answer to an edit that takes a user's access away, until the nodes go by it.
//!
//! A node that is cut off sees just what it would if the control shard were down, when its users must
//! still be served. So it cannot shut anybody out by itself. But it serves no records without the
//! majority of their shard, so an edit is confirmed once the nodes that lack it are no shard's majority.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tagline_log::{Client, NodeId, Placement, Topology};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Admin, Edit, UserEdit};
use tokio::time::{Instant, sleep, timeout_at};

/// How long the answer waits for nodes that can serve no records by themselves.
const SHORT_WAIT: Duration = Duration::from_millis(250);
/// After this long an asker is told which shard the answer waits for, and must ask again.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const POLL_PAUSE: Duration = Duration::from_millis(10);

/// Whether the request takes access away from somebody else. Its author's own connection is closed
/// by such an edit, and so cannot wait for the answer.
pub(super) fn is_revocation(request: &Request) -> bool {
    let (edit, author) = match request {
        Request::Edit { edit, .. } => (edit, None),
        Request::EditBy { edit, author, .. } => (edit, Some(&author.name)),
        _ => return false,
    };
    matches!(edit, Edit::User(name, UserEdit::Remove | UserEdit::Revoke(_) | UserEdit::Password(_))
        if Some(name) != author)
}

/// The reply to a revocation that is in the catalog of this version, which `me` has already.
pub(super) async fn confirm(client: Client, me: NodeId, topology: Topology, version: u64) -> Reply {
    let admin = &Admin::new(client);
    let until_told = |node| async move {
        if node == me {
            return;
        }
        loop {
            match admin.ask(node, &Request::Sightings).await {
                Some(Reply::Sightings(seen)) if seen.catalog_version >= version => return,
                _ => sleep(POLL_PAUSE).await,
            }
        }
    };
    await_nodes(&topology, version, until_told).await
}

async fn await_nodes<F: Future<Output = ()>>(
    topology: &Topology,
    version: u64,
    until_told: impl Fn(NodeId) -> F,
) -> Reply {
    let (start, mut unaware) =
        (Instant::now(), BTreeSet::from_iter(topology.nodes.keys().copied()));
    let named = |&node| until_told(node).map(move |()| node);
    let mut told = FuturesUnordered::from_iter(unaware.iter().map(named));
    loop {
        let open = topology.shards.iter().find(|(_, it)| may_be_served_by(it, &unaware));
        let wait = if open.is_some() { LONGEST_WAIT } else { SHORT_WAIT };
        let Ok(Some(node)) = timeout_at(start + wait, told.next()).await else {
            return open.map_or(Reply::Edited(Ok(version)), |it| Reply::Unconfirmed(*it.0));
        };
        unaware.remove(&node);
    }
}

/// During a move, the nodes that are leaving may still be voters.
fn may_be_served_by(shard: &Placement, nodes: &BTreeSet<NodeId>) -> bool {
    2 * shard.holders().filter(|it| nodes.contains(it)).count() > shard.replicas.len()
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;

    use super::*;

    /// The reply and its delay, if the nodes from 1 on hear of the edit after so many milliseconds.
    async fn outcome(delays_ms: [u64; 5], leaving: &[u32]) -> (Reply, u128) {
        let mut data = Placement::new([3, 4, 5].map(NodeId).into());
        data.leaving.extend(leaving.iter().copied().map(NodeId));
        let control = Placement::new([1, 2, 3].map(NodeId).into());
        let topology = Topology {
            nodes: (1..=5).map(|id| (NodeId(id), String::new())).collect(),
            shards: [(ShardId::CONTROL, control), (ShardId(1), data)].into(),
            ..Topology::default()
        };
        let until_told =
            |node: NodeId| sleep(Duration::from_millis(delays_ms[node.0 as usize - 1]));
        let start = Instant::now();
        (await_nodes(&topology, 7, until_told).await, start.elapsed().as_millis())
    }

    #[tokio::test]
    async fn a_revocation_is_confirmed_once_the_nodes_that_lack_it_can_serve_no_shard() {
        let never = 3_600_000;
        let outcomes = tokio::join!(
            outcome([0, 1, 2, 3, 90], &[]),
            outcome([0, never, 2, 3, never], &[]),
            outcome([0, 1, 2, 900, never], &[]),
            outcome([0, 1, 2, never, never], &[]),
            outcome([0, never, 2, 3, never], &[2]),
        );
        assert!(matches!(outcomes.0, (Reply::Edited(Ok(7)), 90..)));
        assert!(matches!(outcomes.1, (Reply::Edited(Ok(7)), 250..)));
        assert!(matches!(outcomes.2, (Reply::Edited(Ok(7)), 900..)));
        assert_eq!([outcomes.3.0, outcomes.4.0], [const { Reply::Unconfirmed(ShardId(1)) }; 2]);
    }
}
