//! The catalog keeps an entry that each data shard has committed, so that a shard all of whose replicas
//! were rolled back finds out and stops.
//!
//! A leader offers a newer one at the start of its term, and then now and again while it is written to.
//! Whatever was written since the last can be lost unnoticed.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::protocol::NodeQuery;
use tagline_log::{Client, CommitPoint, NodeId, NodeStatus, Role, ShardId};
use tagline_metadata::Catalog;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Leading, RETRY_PAUSE};

/// The time between a busy shard's milestones. Each is a change to the catalog.
const INTERVAL: Duration = Duration::from_secs(10);

/// Tells the node's log of the milestones of the shards that it holds, whenever they or its leads change.
pub(super) async fn tell_log(
    client: Client,
    id: NodeId,
    mut catalog: watch::Receiver<Catalog>,
    mut leading: Leading,
) {
    let mut told = None;
    loop {
        let milestones = {
            let catalog = catalog.borrow_and_update();
            let held = catalog.shards.iter().filter(|(_, it)| it.holders().any(|it| it == id));
            Vec::from_iter(
                held.filter_map(|(shard, _)| Some((*shard, *catalog.milestones.get(shard)?))),
            )
        };
        let news = Some((milestones.clone(), leading.borrow_and_update().clone()));
        if news != told && client.inquire(id, NodeQuery::Milestones(milestones)).await.is_err() {
            sleep(RETRY_PAUSE).await;
            continue;
        }
        told = news;
        tokio::select! {
            Ok(()) = catalog.changed() => {}
            Ok(()) = leading.changed() => {}
            else => std::future::pending().await,
        }
    }
}

/// Each led shard's milestone, and when this node first saw it.
#[derive(Default)]
pub(super) struct Offers(BTreeMap<ShardId, (Option<CommitPoint>, Instant)>);

impl Offers {
    /// See [`NodeBeat::milestones`](tagline_metadata::protocol::NodeHeartbeat::milestones).
    pub fn due(&mut self, status: &NodeStatus) -> Vec<(ShardId, Option<CommitPoint>, CommitPoint)> {
        let mut due = Vec::new();
        for replica in status.replicas.iter().filter(|it| it.role == Role::Leader) {
            let (shard, old, new) = (replica.shard, replica.milestone, replica.last_applied);
            let seen = self.0.entry(shard).or_insert((old, Instant::now()));
            if seen.0 != old {
                *seen = (old, Instant::now());
            }
            let is_outdated = old.is_none_or(|old| {
                (old.end.term, old.term_id) != (new.end.term, new.term_id)
                    || old.end.index > new.end.index
                    || old.end.index < replica.changed_index && seen.1.elapsed() >= INTERVAL
            });
            let has_checked = new.end.term == replica.term && !replica.is_rolled_back;
            if shard != ShardId::CONTROL && has_checked && is_outdated {
                due.push((shard, old, new));
            }
        }
        due
    }
}
