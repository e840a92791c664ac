//! How a node comes by the catalog: from the log or, while it cannot reach the controller or
//! decode the log, from its peers.
//!
//! The catalog that a node shows only moves forward, and is never one that it merely passes on its
//! way through the log. Those would deny streams that exist, and let in users who were removed.
//! The same goes for the catalog before an entry that cannot be decoded.

use std::time::Duration;

use futures::future::join_all;
use tagline_log::{Client, NodeId, ReadSpec, ShardId, Source, Stamp, Topology};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Admin, CATALOG_TAG, Catalog, Entry};
use tokio::sync::watch;
use tokio::time::sleep;

use super::{RETRY_PAUSE, offer};
use crate::neighbours::{neighbours, ring};

/// A peer may be out of date too, so this many are asked at once and the newest catalog is taken.
const PEERS_AT_ONCE: usize = 4;
/// How long they get to answer. A catalog can take megabytes.
const PEER_PATIENCE: Duration = Duration::from_secs(2);
/// The time between such questions. A node that has no catalog at all begins with shorter pauses.
const PEER_PAUSE: Duration = Duration::from_millis(500);

/// The stamp of the last entry that was read from the log, and the catalog after it.
pub(super) type Progress = (Stamp, Catalog);

/// The stamp of the first entry since the last snapshot that could not be decoded, if there is one.
pub(super) type Gap = Option<Stamp>;

pub(super) async fn follow_log(
    client: Client,
    me: NodeId,
    publisher: watch::Sender<Catalog>,
    progress: watch::Sender<Progress>,
    gap: watch::Sender<Gap>,
) {
    // A read that a trim overtakes starts again, and picks up at the next snapshot.
    loop {
        let source = source(&client.topology().await, me);
        if source != Source::Leader {
            super::wait_for_turn(&client).await;
        }
        let Ok(tags) = client.describe(ShardId::CONTROL, vec![CATALOG_TAG]).await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let mut replay = Replay::new(tags[0].last.map_or(Stamp::ZERO, |last| last.stamp));
        let mut reader = client.reader(ReadSpec { source, ..ReadSpec::new([CATALOG_TAG]) });
        while let Ok(Some(batch)) = reader.next().await {
            batch.slices.iter().for_each(|slice| replay.follow(slice.mark.stamp, &slice.data));
            replay.report(&gap);
            let Some(catalog) = replay.current() else { continue };
            progress.send_replace((replay.read, catalog.clone()));
            offer(&publisher, catalog);
        }
    }
}

/// A crowd reads from the control shard's followers, and leaves the leader to its workers. That shard's own
/// nodes read from the leader, since a controller confirms only what it has read back.
fn source(topology: &Topology, me: NodeId) -> Source {
    let control = topology.shards.get(&ShardId::CONTROL);
    let is_replica = control.is_some_and(|place| place.holders().any(|node| node == me));
    match is_replica || !topology.is_crowd() {
        true => Source::Leader,
        false => Source::Crowd(me.0),
    }
}

/// One read of the catalog's tag, from its oldest entry on.
struct Replay {
    catalog: Catalog,
    /// The stamp of the last entry that was read.
    read: Stamp,
    /// That of the tag's last entry when the read began.
    end: Stamp,
    gap: Gap,
}

impl Replay {
    fn new(end: Stamp) -> Self {
        Self { catalog: Catalog::default(), read: Stamp::ZERO, end, gap: None }
    }

    fn follow(&mut self, stamp: Stamp, entry: &[u8]) {
        self.read = stamp;
        let Some(entry) = self.catalog.decode_next(entry) else {
            if *self.gap.get_or_insert(stamp) != stamp {
                return;
            }
            return tracing::error!(
                %stamp,
                "a record of the catalog cannot be decoded; until the next snapshot, this node \
                 gets the catalog only from its peers"
            );
        };
        self.gap.take_if(|_| matches!(entry, Entry::Snapshot(_)));
        self.catalog.follow(entry);
    }

    /// Tells of each gap once. The controller answers with a snapshot, which may be undecodable too.
    fn report(&self, gap: &watch::Sender<Gap>) {
        gap.send_if_modified(|it| std::mem::replace(it, self.gap) != self.gap);
    }

    /// The catalog, once it has every change that was saved before the read began.
    fn current(&self) -> Option<&Catalog> {
        (self.read >= self.end && self.gap.is_none()).then_some(&self.catalog)
    }
}

/// Asks other nodes for a newer catalog, whenever the controller is out of reach. This
/// node may have restarted with none, or only its own link to the controller may be down. It also
/// asks while its read of the log has a gap, since the controller goes on confirming edits.
///
/// It keeps to the same few, who do likewise, and replaces only those that do not answer.
pub(super) async fn follow_peers(
    client: Client,
    me: NodeId,
    mut is_in_touch: watch::Receiver<bool>,
    mut gap: watch::Receiver<Gap>,
    publisher: watch::Sender<Catalog>,
) {
    let admin = Admin::new(client.with_patience(PEER_PATIENCE));
    let (mut misses, mut pause) = ([0; PEERS_AT_ONCE], RETRY_PAUSE);
    loop {
        tokio::select! {
            Ok(_) = is_in_touch.wait_for(|is_in_touch| !is_in_touch) => {}
            Ok(_) = gap.wait_for(Option::is_some) => {}
            else => return,
        }
        let (nodes, own) = ring(&client.topology().await, me);
        let peers = (0..PEERS_AT_ONCE).filter_map(|nth| {
            let first = neighbours(&nodes, own, PEERS_AT_ONCE).nth(nth)?;
            let others = nodes.iter().filter(|&&node| node != me);
            let mut onward = others.cycle().skip_while(|&node| node != first);
            onward.nth(misses[nth] % (nodes.len() - 1))
        });
        let request = Request::CatalogAfter(publisher.borrow().version);
        let replies = join_all(peers.map(|&peer| admin.ask(peer, &request))).await;
        misses.iter_mut().zip(&replies).for_each(|(it, reply)| *it += usize::from(reply.is_none()));
        let catalogs = replies.into_iter().filter_map(|reply| match reply? {
            Reply::Catalog { catalog, .. } => Some(*catalog),
            _ => None,
        });
        if let Some(newest) = newest_of_history(catalogs, &client.topology().await) {
            offer(&publisher, &newest);
        }
        let has_none = publisher.borrow().version == 0;
        sleep(if has_none { pause } else { PEER_PAUSE }).await;
        pause = PEER_PAUSE.min(pause + pause / 4);
    }
}

/// A peer that was left running through a restore has the highest version, of an undone history.
fn newest_of_history(catalogs: impl Iterator<Item = Catalog>, own: &Topology) -> Option<Catalog> {
    catalogs.filter(|it| !it.topology().conflicts_with(own)).max_by_key(|it| it.version)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tagline_metadata::Change;
    use tagline_metadata::protocol::encode;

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
    fn no_catalog_is_shown_between_an_undecodable_entry_and_the_next_snapshot() {
        let change = |base| encode(&Entry::Changes { base, changes: vec![Change::Served(base)] });
        let mut later = Catalog::default();
        (0..3).for_each(|token| later.apply(&Change::Served(token)));
        let snapshot = encode(&Entry::Snapshot(Box::new(later)));
        let entries = [change(0), "nonsense".into(), change(2), snapshot, change(3)];
        let mut replay = Replay::new(Stamp(3));
        let shown = entries.iter().zip(1..).map(|(entry, stamp)| {
            replay.follow(Stamp(stamp), entry);
            replay.current().map(|catalog| catalog.version)
        });
        assert_eq!(Vec::from_iter(shown), [None, None, None, Some(3), Some(4)]);
    }

    #[test]
    fn changes_that_name_a_wrong_version_leave_a_gap() {
        for wrong_base in [0, 5] {
            let mut replay = Replay::new(Stamp::ZERO);
            for base in [0, wrong_base] {
                let entry = Entry::Changes { base, changes: vec![Change::Served(base)] };
                replay.follow(replay.read.plus(1), &encode(&entry));
            }
            assert_eq!((replay.gap, replay.current()), (Some(Stamp(2)), None));
        }
    }

    #[test]
    fn a_new_gap_is_reported_even_if_it_is_read_together_with_the_snapshot_that_ends_the_last() {
        let snapshot = encode(&Entry::Snapshot(Box::default()));
        let reads: [&[&[u8]]; 3] = [&[b"nonsense"], &[b"nonsense"], &[&snapshot, b"nonsense"]];
        let (mut replay, (sender, mut gap)) = (Replay::new(Stamp::ZERO), watch::channel(None));
        let is_reported = reads.map(|entries| {
            entries.iter().for_each(|entry| replay.follow(replay.read.plus(1), entry));
            replay.report(&sender);
            gap.has_changed().unwrap() && gap.borrow_and_update().is_some()
        });
        assert_eq!(is_reported, [true, false, true]);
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
