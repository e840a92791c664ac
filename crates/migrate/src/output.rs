//! Writes the new folders. They are made under another name, which changes only once all is on disk.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use ring::digest::{SHA256, digest};
use tagline_log::backup::ShardSnapshot;
use tagline_log::{DiskId, Identity, NodeId, Placement, ShardId, WriterId, format};
use tagline_metadata::{CATALOG_TAG, Catalog, Change, Entry, Node};
use tagline_node::RestoredDirectory;
use tagline_store::{FileDisk, StoreConfig};

use crate::cluster::Cluster;

/// A folder that is being filled. It is deleted unless it is finished.
pub struct Draft {
    dir: PathBuf,
    target: PathBuf,
}

impl Draft {
    pub fn create(target: &Path) -> Result<Self> {
        let target = PathBuf::from_iter(std::path::absolute(target)?.components());
        ensure!(!target.exists(), "{} exists already; name a new folder", target.display());
        let dir = target.with_added_extension("incomplete");
        ensure!(
            !dir.exists(),
            "{} is from a migration that is running, or was interrupted; if so, delete it",
            dir.display()
        );
        // The records and the users' password hashes go into it.
        let created = DirBuilder::new().mode(0o700).create(&dir);
        created.with_context(|| format!("creating {}", dir.display()))?;
        Ok(Self { dir, target })
    }

    pub fn write(self, mut cluster: Cluster, sources: &[PathBuf]) -> Result<()> {
        let disks = declare_disks(&mut cluster.catalog);
        let Cluster { catalog, shards, identity, .. } = &mut cluster;
        let control = shards.get_mut(&ShardId::CONTROL).expect("the catalog came from it");
        let entry = format::encode(&Entry::Snapshot(catalog.clone().into()));
        control.clear(CATALOG_TAG);
        control.append(WriterId::CONTROL, [(CATALOG_TAG, 1, entry.into())]);

        let (owners, now_ms) = (producer_owners(catalog), UNIX_EPOCH.elapsed()?.as_millis() as u64);
        for (node, disk_id) in disks {
            let disk = Arc::new(FileDisk::open(self.dir.join(format!("node-{node}")))?);
            let owner = Identity { cluster: identity.clone(), node };
            let config = StoreConfig { disk_id, salt: rand::random(), ..StoreConfig::default() };
            let mut directory = RestoredDirectory::create(disk, owner, config)?;
            for (id, placement) in catalog.shards.iter().filter(|it| it.1.replicas.contains(&node))
            {
                let shard = shards.get_mut(id).expect("all were loaded");
                for slice in shard.read_all() {
                    directory.import(vec![slice?])?;
                }
                let state = shard.state.encode(&placement.replicas, &owners);
                let mut snapshot = ShardSnapshot::decode(&state, *id)
                    .with_context(|| format!("the state of shard {id} is not sound"))?;
                snapshot.restart(placement, snapshot.highest_stamp(), now_ms);
                directory.install(&snapshot)?;
            }
            directory.finish(&catalog.topology())?;
        }
        for source in sources.iter().filter(|it| it.join("cluster.json").exists()) {
            copy_settings(source, &self.dir)?;
        }
        File::open(&self.dir)?.sync_all()?;
        fs::rename(&self.dir, &self.target)?;
        Ok(File::open(self.target.join(".."))?.sync_all()?)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.dir);
    }
}

/// Has each shard begin anew on the nodes that should have it, on disks with these ids.
fn declare_disks(catalog: &mut Catalog) -> BTreeMap<NodeId, DiskId> {
    let mut disks = BTreeMap::new();
    for (id, node) in catalog.nodes.clone() {
        let disk = *disks.entry(id).or_insert(DiskId::drawn(rand::random()));
        catalog.apply(&Change::Node(id, Node { disk: Some(disk), ..Node::clone(&node) }.into()));
    }
    for (id, old) in catalog.shards.clone() {
        let placement = Placement::new(old.replicas).on_disks(|node| disks.get(&node).copied());
        catalog.apply(&Change::Shard(id, placement));
    }
    if !catalog.accounts.is_empty() {
        catalog.apply(&Change::DecoyKey(rand::random()));
    }
    disks
}

/// The numbers under which format 18 keeps Kafka's producers: one for each user, and one for no login.
fn producer_owners(catalog: &Catalog) -> Vec<u64> {
    let of_user = |name| {
        let digest = digest(&SHA256, format!("kafka:{name}").as_bytes());
        u64::from_le_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes"))
    };
    catalog.accounts.keys().map(of_user).chain([1]).collect()
}

/// Copies what `tagline up` keeps beside its processes' folders: its shape, certificates and password.
fn copy_settings(from: &Path, to: &Path) -> Result<()> {
    for entry in from.read_dir()? {
        let entry = entry?;
        let (name, copy) = (entry.file_name(), to.join(entry.file_name()));
        if ["node-", "worker-"].iter().any(|it| name.to_string_lossy().starts_with(it)) {
            continue;
        } else if name == "tls" {
            DirBuilder::new().mode(0o700).create(&copy)?;
            copy_settings(&entry.path(), &copy)?;
        } else if entry.path().is_file() {
            fs::copy(entry.path(), &copy)?;
        } else {
            continue;
        }
        File::open(copy)?.sync_all()?;
    }
    Ok(())
}
