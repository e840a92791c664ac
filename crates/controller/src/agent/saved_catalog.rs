//! A copy of the catalog in the node's folder, by which clients find their streams if every node
//! has restarted and the control shard cannot elect a leader.
//!
//! Nobody can tell whether such a copy is the newest. So it only routes clients, which a catalog that
//! is behind does safely: a shard itself refuses what was deleted or has moved. It judges no login,
//! trims nothing and places no replica, and any catalog from the log replaces it, whatever its version.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use tagline_log::{Client, ClusterId, FORMAT, NodeId, Topology, format};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Admin, Catalog};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

const FILE_NAME: &str = "catalog";
const DRAFT_NAME: &str = "catalog.new";
/// How long a node that has started waits for the control shard before it turns to the copies.
const GRACE: Duration = Duration::from_secs(3);
/// How long peers get to send theirs, and the pause before they are asked again.
const PEER_PATIENCE: Duration = Duration::from_secs(2);
const PEER_PAUSE: Duration = Duration::from_secs(1);
/// A large catalog that keeps changing is saved less often, so that it takes no more of the disk.
const BYTES_PER_SECOND: f64 = 1e6;

/// The file, and the cluster that it must be of.
#[derive(Clone)]
pub(super) struct CatalogFile {
    pub dir: PathBuf,
    pub cluster: ClusterId,
}

impl CatalogFile {
    /// None if the file is missing or damaged, or of a later format or another cluster.
    pub fn load(&self) -> Option<Catalog> {
        let bytes = fs::read(self.dir.join(FILE_NAME)).ok()?;
        let (body, checksum) = bytes.split_last_chunk()?;
        let ((_, cluster), rest): ((u32, ClusterId), _) = format::take(body).ok()?;
        let is_intact = crc_fast::crc32_iscsi(body) == u32::from_le_bytes(*checksum);
        (is_intact && cluster == self.cluster).then(|| format::decode(rest).ok())?
    }

    /// Replaces the file in one step, and returns its size.
    fn save(&self, catalog: &Catalog) -> io::Result<usize> {
        let mut bytes = format::encode(&(FORMAT, self.cluster));
        format::append(catalog, &mut bytes);
        bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        let draft = self.dir.join(DRAFT_NAME);
        write_privately(&draft, &bytes).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(draft, self.dir.join(FILE_NAME))?;
        File::open(&self.dir)?.sync_all()?;
        Ok(bytes.len())
    }

    /// Saves each catalog that comes from the log, and offers it to peers as the `saved` one.
    pub async fn keep_up(self, mut live: watch::Receiver<Catalog>, saved: watch::Sender<Catalog>) {
        let mut is_failing = false;
        while is_failing || live.changed().await.is_ok() {
            let (file, catalog) = (self.clone(), live.borrow_and_update().clone());
            saved.send_replace(catalog.clone());
            // The runtime would wait for one of its own threads when the node stops, on a hung disk too.
            let (sender, outcome) = oneshot::channel();
            let writer = std::thread::Builder::new().name("catalog".into());
            drop(writer.spawn(move || drop(sender.send(file.save(&catalog)))));
            match outcome.await.map_err(io::Error::other).flatten() {
                Ok(bytes) => {
                    is_failing = false;
                    sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)).await;
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!(%error, "this node's copy of the catalog cannot be saved");
                    }
                    sleep(PEER_PAUSE).await;
                }
            }
        }
    }
}

/// The catalog has the hashes of passwords.
fn write_privately(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(bytes)?;
    file.sync_data()
}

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
        sleep(GRACE).await;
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
    let peers = topology.nodes.keys().filter(|&&node| node != me);
    let replies = join_all(peers.map(|&peer| admin.ask(peer, &request))).await;
    let copies = replies.into_iter().filter_map(|reply| match reply? {
        Reply::Catalog { catalog, .. } => Some(*catalog),
        Reply::Noted => Some(own.clone()),
        _ => None,
    });
    choose(copies.chain([own.clone()]).collect(), &topology)
}

/// The newest copy, if half of the nodes have shown theirs: a few alone may have been off for long.
/// Of two histories, only the control shard knows which one a restore has undone.
fn choose(mut copies: Vec<Catalog>, topology: &Topology) -> Option<Catalog> {
    copies.retain(|copy| copy.version > 0);
    let newest = copies.iter().max_by_key(|copy| copy.version)?;
    let its = newest.topology();
    let is_one_history = !its.conflicts_with(topology)
        && copies
            .iter()
            .all(|it| it.version == newest.version || !its.conflicts_with(&it.topology()));
    (is_one_history && 2 * copies.len() >= topology.nodes.len()).then(|| newest.clone())
}

#[cfg(test)]
mod tests {
    use tagline_log::ClusterIdentity;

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

    #[test]
    #[cfg(target_os = "linux")]
    fn a_full_disk_leaves_the_last_copy_and_no_draft() {
        let dir = tempfile::tempdir().unwrap();
        let cluster = ClusterIdentity::new("tagline", 1).id;
        let file = CatalogFile { dir: dir.path().into(), cluster };
        file.save(&catalog(1, 10)).unwrap();
        std::os::unix::fs::symlink("/dev/full", dir.path().join(DRAFT_NAME)).unwrap();
        assert_eq!(file.save(&catalog(1, 11)).unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(file.load(), Some(catalog(1, 10)));
        file.save(&catalog(1, 11)).unwrap();
        assert_eq!(file.load(), Some(catalog(1, 11)));
    }

    #[test]
    fn a_damaged_file_or_another_clusters_is_not_loaded() {
        let dir = tempfile::tempdir().unwrap();
        let [own, foreign] = [1, 2].map(|id| CatalogFile {
            dir: dir.path().into(),
            cluster: ClusterIdentity::new("tagline", id).id,
        });
        own.save(&catalog(1, 10)).unwrap();
        assert_eq!((own.load(), foreign.load()), (Some(catalog(1, 10)), None));
        let path = dir.path().join(FILE_NAME);
        let intact = fs::read(&path).unwrap();
        for at in 0..intact.len() {
            let mut bytes = intact.clone();
            bytes[at] ^= 1;
            fs::write(&path, bytes).unwrap();
            assert_eq!(own.load(), None);
        }
    }
}
