//! Puts the old cluster together from its nodes' folders.
//!
//! Each shard is taken from the replica with the best log among a majority. An election could have made
//! that one the leader, so its log has all that was committed, and the rest of it may be committed too.
//! But a disk that was replaced or rolled back has forgotten what it acknowledged, and its folder does not show
//! that. So every replica is needed, unless the operator accepts the risk.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tagline_log::{ClusterId, ClusterIdentity, LogEnd, NodeId, Placement, ShardId};
use tagline_metadata::Catalog;

use crate::folder::{Folder, Replica};
use crate::old_format::OldFormat;
use crate::shard::Shard;

pub struct Cluster {
    pub format: OldFormat,
    pub identity: ClusterIdentity,
    pub catalog: Catalog,
    pub shards: BTreeMap<ShardId, Shard>,
    /// They stay locked while their slices are read.
    _folders: Vec<Folder>,
}

impl Cluster {
    pub fn read(paths: &[PathBuf], lost: &[u32]) -> Result<Self> {
        let mut folders = Vec::<Folder>::new();
        for dir in node_folders(paths)? {
            let folder = Folder::read(&dir)?;
            for other in &folders {
                let both = || format!("{} and {}", other.pages.dir.display(), dir.display());
                let is_peer = (other.format, &other.cluster) == (folder.format, &folder.cluster);
                ensure!(is_peer, "{} are of different clusters", both());
                ensure!(other.node != folder.node, "{} are of the same node", both());
            }
            folders.push(folder);
        }
        let mut witnesses = BTreeSet::new();
        for folder in &folders {
            let intact = folder.replicas.iter().filter(|(_, it)| it.lost_through <= Some(it.end()));
            witnesses.extend(intact.map(|(&shard, _)| (shard, folder.node)));
        }
        let control = load_best(ShardId::CONTROL, &mut folders)?;
        let catalog = crate::catalog::read(&control)?;
        let mut shards = BTreeMap::from([(ShardId::CONTROL, control)]);
        for (&id, placement) in &catalog.shards {
            check_majority(id, placement, &witnesses)?;
            if id != ShardId::CONTROL {
                shards.insert(id, load_best(id, &mut folders)?);
            }
        }
        check_absent(&catalog, &folders, lost)?;
        let (format, mut identity) = (folders[0].format, folders[0].cluster.clone());
        if format == OldFormat::V14 {
            identity.id = ClusterId(rand::random());
        }
        folders.iter_mut().for_each(|folder| folder.replicas.clear());
        Ok(Self { format, identity, catalog, shards, _folders: folders })
    }
}

/// Each path is a node's folder, or has some.
fn node_folders(paths: &[PathBuf]) -> Result<BTreeSet<PathBuf>> {
    let mut folders = BTreeSet::new();
    for path in paths {
        let inside = path.read_dir().with_context(|| format!("reading {}", path.display()))?;
        let all = inside.flatten().map(|it| it.path()).chain([path.clone()]);
        let found = Vec::from_iter(all.filter(|it| Folder::is_at(it)));
        ensure!(!found.is_empty(), "{} has no node's data", path.display());
        folders.extend(found);
    }
    Ok(folders)
}

fn load_best(id: ShardId, folders: &mut [Folder]) -> Result<Shard> {
    let end = |folder: &Folder| folder.replicas.get(&id).map(Replica::end);
    let holders = folders.iter_mut().filter_map(|folder| Some((end(folder)?, folder)));
    let (_, best) = holders
        .max_by_key(|&(LogEnd { term, index }, _)| (term, index))
        .with_context(|| format!("none of the folders has shard {id}; give those of all nodes"))?;
    Shard::load(id, best).with_context(|| format!("shard {id} cannot be read"))
}

fn check_majority(
    id: ShardId,
    placement: &Placement,
    witnesses: &BTreeSet<(ShardId, NodeId)>,
) -> Result<()> {
    let holders = Vec::from_iter(placement.holders().map(|node| node.0));
    let present = placement.holders().filter(|&node| witnesses.contains(&(id, node))).count();
    // While a shard is moving, the catalog does not say who its voters are.
    let needed = if placement.leaving.is_empty() { holders.len() / 2 + 1 } else { holders.len() };
    ensure!(
        present >= needed,
        "shard {id} is on nodes {holders:?}. It takes intact copies from {needed} of them to be sure of \
         all that was confirmed, and these folders have {present}"
    );
    Ok(())
}

fn check_absent(catalog: &Catalog, folders: &[Folder], lost: &[u32]) -> Result<()> {
    let holders = catalog.shards.values().flat_map(Placement::holders);
    let absent = holders.filter(|&node| folders.iter().all(|it| it.node != node));
    let absent = BTreeSet::from_iter(absent.map(|node| node.0));
    let ids = Vec::from_iter(absent.iter().map(u32::to_string)).join(",");
    ensure!(
        absent.iter().all(|node| lost.contains(node)),
        "there is no folder for nodes {ids}. If another node's disk was replaced or rolled back, and had \
         not caught up, they may have the only copy of acknowledged records. Give their folders too, or add \
         `--lost {ids}` to accept that loss"
    );
    Ok(())
}
