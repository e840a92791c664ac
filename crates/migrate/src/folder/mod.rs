//! Reads one node's folder: for each shard, its Raft log and where its slices are.

mod manifest;
mod pages;
mod wal;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::rc::Rc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tagline_log::{ClusterIdentity, LogEnd, NodeId, ShardId, SliceMeta, Tag};

use crate::old_format::OldFormat;
use manifest::{Block, Manifest, ShardAtCut, StoredEntry, unpack};
pub use pages::{FileKind, Pages, Place};

pub struct Folder {
    pub format: OldFormat,
    /// In format 14 its id is zero.
    pub cluster: ClusterIdentity,
    pub node: NodeId,
    pub pages: Rc<Pages>,
    pub replicas: BTreeMap<ShardId, Replica>,
    /// Keeps a node from starting on it.
    _lock: File,
}

#[derive(Default)]
pub struct Replica {
    /// The shard's state before the first of `entries`.
    pub checkpoint: Option<(LogEnd, Bytes)>,
    pub entries: Vec<StoredEntry>,
    /// Set if entries were damaged: the log once reached this far.
    pub lost_through: Option<LogEnd>,
    /// In any order, with repeats, and with slices that are trimmed or that follow the checkpoint.
    pub slices: BTreeMap<Tag, Vec<(SliceMeta, Place)>>,
}

pub fn damaged(path: &Path) -> String {
    format!(
        "{} is damaged. Leave that node's folder out, or let the old release repair it from its peers",
        path.display()
    )
}

impl Folder {
    pub fn is_at(dir: &Path) -> bool {
        Manifest::COPIES.iter().any(|name| dir.join(name).exists())
    }

    pub fn read(dir: &Path) -> Result<Self> {
        let lock = File::open(dir)?;
        ensure!(lock.try_lock_shared().is_ok(), "{} is in use; stop its node first", dir.display());
        let (format, manifest) = Manifest::load(dir)?;
        let pages = Pages { dir: dir.into(), page_bytes: manifest.page_bytes, salt: manifest.salt };
        let mut replicas = BTreeMap::new();
        for ShardAtCut { id, tenancy, checkpoint, entries, lost_through, .. } in manifest.shards {
            let mut replica = Replica { checkpoint, entries, lost_through, ..Replica::default() };
            for table in &manifest.tables {
                for section in table.sections.iter().filter(|it| it.tenancy == tenancy) {
                    let blocks = pages.read(table.place(section.extent))?;
                    for block in format.decode::<Vec<Block>>(&blocks)? {
                        let packed = pages.read(table.place(block.extent))?;
                        replica.index(block.tag, unpack(block.kind(), &packed));
                    }
                }
            }
            replicas.insert(id, replica);
        }
        let cluster = ClusterIdentity::new(manifest.cluster_name, manifest.cluster_id);
        let (node, pages) = (manifest.node, pages.into());
        let mut folder = Self { format, cluster, node, pages, replicas, _lock: lock };
        folder.replay(manifest.replay_from)?;
        Ok(folder)
    }
}

impl Replica {
    pub fn base(&self) -> LogEnd {
        self.checkpoint.as_ref().map_or_else(LogEnd::default, |(end, _)| *end)
    }

    pub fn end(&self) -> LogEnd {
        let index = self.base().index + self.entries.len() as u64;
        self.entries.last().map_or(self.base(), |last| LogEnd { term: last.term, index })
    }

    /// Replaces the log from `index` on.
    fn append(&mut self, index: u64, entry: StoredEntry) -> Result<()> {
        let first = self.base().index + 1;
        ensure!((first..=self.end().index + 1).contains(&index), "entry {index} is out of order");
        self.entries.truncate((index - first) as usize);
        self.entries.push(entry);
        Ok(())
    }

    fn index(&mut self, tag: Tag, slices: impl IntoIterator<Item = (SliceMeta, Place)>) {
        self.slices.entry(tag).or_default().extend(slices);
    }
}
