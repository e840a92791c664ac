//! A copy, in a node's folder, of something that the control shard holds. It serves while that shard is down.

use std::fs::{self, File};
use std::io::{self, Write};
use std::marker::PhantomData;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tagline_log::{ClusterId, FORMAT, format};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

/// A large value that keeps changing is saved less often, so that it takes no more of the disk.
const BYTES_PER_SECOND: f64 = 1e6;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The file, and the cluster that it must be of.
#[derive(Clone)]
pub struct SavedFile<T> {
    dir: PathBuf,
    name: &'static str,
    cluster: ClusterId,
    contents: PhantomData<T>,
}

impl<T: Clone + Serialize + DeserializeOwned + Send + 'static> SavedFile<T> {
    /// The file of this name in a node's folder.
    pub fn new(dir: &Path, name: &'static str, cluster: ClusterId) -> Self {
        Self { dir: dir.into(), name, cluster, contents: PhantomData }
    }

    /// None if the file is missing or damaged, or of a later format or another cluster.
    pub fn load(&self) -> Option<T> {
        let bytes = fs::read(self.dir.join(self.name)).ok()?;
        let (body, checksum) = bytes.split_last_chunk()?;
        let ((_, cluster), rest): ((u32, ClusterId), _) = format::take(body).ok()?;
        let is_intact = crc_fast::crc32_iscsi(body) == u32::from_le_bytes(*checksum);
        (is_intact && cluster == self.cluster).then(|| format::decode(rest).ok())?
    }

    /// Replaces the file in one step, and returns its size.
    fn save(&self, value: &T) -> io::Result<usize> {
        let mut bytes = format::encode(&(FORMAT, self.cluster));
        format::append(value, &mut bytes);
        bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        let draft = self.dir.join(self.name).with_extension("new");
        write_privately(&draft, &bytes).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(draft, self.dir.join(self.name))?;
        File::open(&self.dir)?.sync_all()?;
        Ok(bytes.len())
    }

    /// Saves each value that `live` takes on, after showing it to `saving`.
    pub async fn keep_up(self, mut live: watch::Receiver<T>, saving: impl Fn(&T)) {
        let mut is_failing = false;
        while is_failing || live.changed().await.is_ok() {
            let (file, value) = (self.clone(), live.borrow_and_update().clone());
            saving(&value);
            // The runtime would wait for one of its own threads when the node stops, on a hung disk too.
            let (sender, outcome) = oneshot::channel();
            let writer = std::thread::Builder::new().name(self.name.into());
            drop(writer.spawn(move || drop(sender.send(file.save(&value)))));
            match outcome.await.map_err(io::Error::other).flatten() {
                Ok(bytes) => {
                    is_failing = false;
                    sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)).await;
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!(%error, "this node's copy of the {} cannot be saved", self.name);
                    }
                    sleep(RETRY_PAUSE).await;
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

#[cfg(test)]
mod tests {
    use tagline_log::ClusterIdentity;

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_full_disk_leaves_the_last_copy_and_no_draft() {
        let dir = tempfile::tempdir().unwrap();
        let cluster = ClusterIdentity::new("tagline", 1).id;
        let file = SavedFile::new(dir.path(), "copy", cluster);
        file.save(&10_u64).unwrap();
        std::os::unix::fs::symlink("/dev/full", dir.path().join("copy.new")).unwrap();
        assert_eq!(file.save(&11_u64).unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(file.load(), Some(10_u64));
        file.save(&11_u64).unwrap();
        assert_eq!(file.load(), Some(11_u64));
    }

    #[test]
    fn a_damaged_file_or_another_clusters_is_not_loaded() {
        let dir = tempfile::tempdir().unwrap();
        let [own, foreign] = [1, 2]
            .map(|id| SavedFile::new(dir.path(), "copy", ClusterIdentity::new("tagline", id).id));
        own.save(&10_u64).unwrap();
        assert_eq!((own.load(), foreign.load()), (Some(10_u64), None));
        let path = dir.path().join("copy");
        let intact = fs::read(&path).unwrap();
        for at in 0..intact.len() {
            let mut bytes = intact.clone();
            bytes[at] ^= 1;
            fs::write(&path, bytes).unwrap();
            assert_eq!(own.load(), None);
        }
    }
}
