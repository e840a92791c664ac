//! How a node comes by the catalog: from the log or, while it cannot reach the controller, from
//! its peers.
//!
//! The catalog that a node shows only moves forward, and is never one that it merely passes on its
//! way through the log. Those would deny streams that exist, and let in users who were removed.

use std::time::Duration;

use futures::future::join_all;
use tagline_log::{Client, NodeId, ReadSpec, ShardId, Stamp, Topology};
use tokio::sync::watch;
use tokio::time::sleep;

use super::{RETRY_PAUSE, offer};
use crate::protocol::decode;
use crate::{Admin, CATALOG_TAG, Catalog, Reply, Request};

/// A peer may be out of date too, so this many are asked at once and the newest catalog is taken.
const PEERS_AT_ONCE: usize = 4;
/// How long they get to answer. A catalog can take megabytes.
const PEER_PATIENCE: Duration = Duration::from_secs(2);
/// The time between such questions, for a node that has some catalog.
const PEER_PAUSE: Duration = Duration::from_millis(500);

/// The stamp of the last entry that was read from the log, and the catalog after it.
pub(super) type Progress = (Stamp, Catalog);

pub(super) async fn follow_log(
    client: Client,
    publisher: watch::Sender<Catalog>,
    progress: watch::Sender<Progress>,
) {
    // A read that a trim overtakes starts again, and picks up at the next snapshot.
    loop {
        let Ok(tags) = client.describe(ShardId::CONTROL, vec![CATALOG_TAG]).await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let mut replay = Replay::new(tags[0].last.map_or(Stamp::ZERO, |last| last.stamp));
        let mut reader = client.reader(ReadSpec::new([CATALOG_TAG]));
        while let Ok(Some(batch)) = reader.next().await {
            batch.slices.iter().for_each(|slice| replay.follow(slice.mark.stamp, &slice.data));
            let Some(catalog) = replay.current() else { continue };
            progress.send_replace((replay.read, catalog.clone()));
            offer(&publisher, catalog);
        }
    }
}

/// One read of the catalog's tag, from its oldest entry on.
struct Replay {
    catalog: Catalog,
    /// The stamp of the last entry that was read.
    read: Stamp,
    /// That of the tag's last entry when the read began.
    end: Stamp,
}

impl Replay {
    fn new(end: Stamp) -> Self {
        Self { catalog: Catalog::default(), read: Stamp::ZERO, end }
    }

    fn follow(&mut self, stamp: Stamp, entry: &[u8]) {
        self.read = stamp;
        match decode(entry) {
            Some(entry) => _ = self.catalog.follow(entry),
            None => tracing::error!(
                %stamp,
                "a record of the catalog cannot be decoded; this node keeps the catalog that it \
                 has until the next snapshot"
            ),
        }
    }

    /// The catalog, once it has every change that was saved before the read began.
    fn current(&self) -> Option<&Catalog> {
        (self.read >= self.end).then_some(&self.catalog)
    }
}

/// Asks the other nodes in turn for a newer catalog, whenever the controller is out of reach. This
/// node may have restarted with none, or only its own link to the controller may be down.
pub(super) async fn follow_peers(
    client: Client,
    me: NodeId,
    mut is_in_touch: watch::Receiver<bool>,
    publisher: watch::Sender<Catalog>,
) {
    let (admin, mut turn) = (Admin::new(client.with_patience(PEER_PATIENCE)), me.0 as usize);
    while is_in_touch.wait_for(|is_in_touch| !is_in_touch).await.is_ok() {
        let peers = client.topology().await.nodes.into_keys().filter(|&node| node != me);
        let mut peers = Vec::from_iter(peers);
        let first = turn % peers.len().max(1);
        peers.rotate_left(first);
        peers.truncate(PEERS_AT_ONCE);
        turn += PEERS_AT_ONCE;
        let request = Request::CatalogAfter(publisher.borrow().version);
        let replies = join_all(peers.into_iter().map(|peer| admin.ask(peer, &request))).await;
        let catalogs = replies.into_iter().filter_map(|reply| match reply? {
            Reply::Catalog { catalog, .. } => Some(*catalog),
            _ => None,
        });
        if let Some(newest) = newest_of_history(catalogs, &client.topology().await) {
            offer(&publisher, &newest);
        }
        let has_none = publisher.borrow().version == 0;
        sleep(if has_none { RETRY_PAUSE } else { PEER_PAUSE }).await;
    }
}

/// A peer that was left running through a restore has the highest version, of an undone history.
fn newest_of_history(catalogs: impl Iterator<Item = Catalog>, own: &Topology) -> Option<Catalog> {
    catalogs.filter(|it| !it.topology().conflicts_with(own)).max_by_key(|it| it.version)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::encode;
    use crate::{Change, Entry};

    #[test]
    fn no_catalog_is_shown_before_the_read_has_come_to_where_the_log_ended() {
        let mut replay = Replay::new(Stamp(3));
        let shown = [0, 1, 2, 3].map(|base| {
            let entry = Entry::Changes { base, changes: vec![Change::Served(base)] };
            replay.follow(Stamp(base + 1), &encode(&entry));
            replay.current().map(|catalog| catalog.version)
        });
        assert_eq!(shown, [None, None, Some(3), Some(4)]);
    }

    #[test]
    fn a_peers_catalog_is_not_taken_if_it_is_of_another_history() {
        let [restored, undone] = [(1, 10), (2, 20)].map(|(branch, version)| {
            let mut catalog = Catalog::default();
            [Change::Branch(branch), Change::SkipVersion(version)]
                .iter()
                .for_each(|it| catalog.apply(it));
            catalog
        });
        let newest =
            newest_of_history([restored.clone(), undone].into_iter(), &restored.topology());
        assert_eq!(newest, Some(restored));
    }
}
