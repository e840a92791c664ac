//! A copy of the catalog in the node's folder, by which clients find their streams if every node
//! has restarted and the control shard cannot elect a leader.
//!
//! Nobody can tell whether such a copy is the newest. So it only routes clients, which a catalog that
//! is behind does safely: a shard itself refuses what was deleted or has moved. It judges no login,
//! trims nothing and places no replica, and any catalog from the log replaces it, whatever its version.

use std::time::Duration;

use futures::future::join_all;
use tagline_log::{Client, NodeId, Topology};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Admin, Catalog};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::neighbours::{neighbours, ring};

pub(super) const FILE_NAME: &str = "catalog";
/// How long a node that has started waits for the control shard before it turns to the copies.
const GRACE: Duration = Duration::from_secs(3);
/// In a larger cluster, so many stand for all.
const PEERS_ASKED: usize = 16;
/// How long peers get to send theirs, and the pause before they are asked again.
const PEER_PATIENCE: Duration = Duration::from_secs(2);
const PEER_PAUSE: Duration = Duration::from_secs(1);

/// Keeps `routing` the same as the `live` catalog or, until there is one, as the newest saved copy.
pub(super) async fn route(
    client: Client,
    me: NodeId,
    mut live: watch::Receiver<Catalog>,
    saved: watch::Sender<Catalog>,
    routing: watch::Sender<Catalog>,
) {
    let admin = Admin::new(client.with_patience(PEER_PATIENCE));
    let fall_back = async {
        sleep(GRACE + 2 * super::spread(&client).await.unwrap_or_default()).await;
        loop {
            let own = saved.borrow().clone();
            let newest = survey(&admin, me, own).await;
            if let Some(newest) = newest.filter(|it| it.version > routing.borrow().version) {
                tracing::warn!(
                    version = newest.version,
                    "the control shard does not answer; routing clients by a saved catalog"
                );
                saved.send_replace(newest.clone());
                routing.send_replace(newest);
            }
            sleep(PEER_PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        _ = live.wait_for(|it| it.version > 0) => {}
        () = fall_back => {}
    }
    live.mark_changed();
    while live.changed().await.is_ok() {
        routing.send_replace(live.borrow_and_update().clone());
    }
}

async fn survey(admin: &Admin, me: NodeId, own: Catalog) -> Option<Catalog> {
    let topology = admin.client().topology().await;
    let request = Request::SavedCatalog { known: own.version };
    let (nodes, at) = ring(&topology, me);
    let peers = neighbours(&nodes, at, PEERS_ASKED);
    let replies = join_all(peers.map(|&peer| admin.ask(peer, &request))).await;
    let copies = replies.into_iter().filter_map(|reply| match reply? {
        Reply::Catalog { catalog, .. } => Some(*catalog),
        Reply::Noted => Some(own.clone()),
        _ => None,
    });
    choose(copies.chain([own.clone()]).collect(), &topology)
}

/// The newest copy, if half of those asked have shown theirs: a few alone may have been off for long.
/// Of two histories, only the control shard knows which one a restore has undone.
fn choose(mut copies: Vec<Catalog>, topology: &Topology) -> Option<Catalog> {
    copies.retain(|copy| copy.version > 0);
    let newest = copies.iter().max_by_key(|copy| copy.version)?;
    let its = newest.topology();
    let is_one_history = !its.conflicts_with(topology)
        && copies
            .iter()
            .all(|it| it.version == newest.version || !its.conflicts_with(&it.topology()));
    (is_one_history && 2 * copies.len() >= topology.nodes.len().min(PEERS_ASKED + 1))
        .then(|| newest.clone())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tagline_metadata::Change;

    fn catalog(branch: u64, version: u64) -> Catalog {
        let mut catalog = Catalog::default();
        [Change::Branch(branch), Change::SkipVersion(version)]
            .iter()
            .for_each(|it| catalog.apply(it));
        catalog
    }

    #[test]
    fn the_newest_copy_is_taken_only_from_half_of_the_nodes_and_of_one_history() {
        let (old, undone) = (catalog(1, 10), catalog(2, 30));
        let mut new = old.clone();
        new.apply(&Change::Served(1));
        let nodes = (1..=6).map(|id| (NodeId(id), String::new())).collect();
        let topology = Topology { nodes, ..old.topology() };
        let with = |third| choose(vec![old.clone(), new.clone(), third], &topology);
        assert_eq!(with(old.clone()), Some(new.clone()));
        assert_eq!(with(Catalog::default()), None);
        assert_eq!(with(undone), None);
    }
}
