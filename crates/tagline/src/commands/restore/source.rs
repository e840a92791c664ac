//! Opens what `--from` names: a backup, or copies of nodes' folders.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use tagline_backup::{Backup, BackupError, ColdCopy, DiskFiles, RestoreSource};
use tagline_log::Stamp;
use tagline_store::{Disk, FileDisk};

use super::target::check_finished;
use crate::commands::up::shape::Shape;
use crate::output::list;

pub struct Source {
    pub contents: Box<dyn RestoreSource>,
    /// It has every record at or below this stamp that was not trimmed, and no other.
    pub last_stamp: Stamp,
    /// Whether the cluster had its clients log in.
    pub is_secured: bool,
}

impl Source {
    pub fn open(paths: &[PathBuf], lost: &[u32]) -> anyhow::Result<Self> {
        let [path] = paths else { return Self::open_cold_copy(paths, lost) };
        match Backup::open(Arc::new(DiskFiles::open(path))) {
            Err(BackupError::NoBackup(_)) => Self::open_cold_copy(paths, lost),
            Err(error) => Err(error.into()),
            Ok(backup) => {
                let (last_stamp, is_secured) = (backup.cut(), backup.is_secured());
                Ok(Self { contents: Box::new(backup), last_stamp, is_secured })
            }
        }
    }

    fn open_cold_copy(paths: &[PathBuf], lost: &[u32]) -> anyhow::Result<Self> {
        let (mut disks, mut is_secured) = (Vec::<Arc<dyn Disk>>::new(), false);
        for path in paths {
            let folders =
                node_folders(path).with_context(|| format!("reading {}", path.display()))?;
            ensure!(
                !folders.is_empty(),
                "{} holds no complete backup, and no node's folder",
                path.display()
            );
            check_finished(path)?;
            is_secured |= Shape::saved(path)?.is_some_and(|shape| shape.is_secure);
            for folder in folders {
                check_finished(&folder)?;
                disks.push(Arc::new(FileDisk::open(folder)?.read_only()));
            }
        }
        let location = Vec::from_iter(paths.iter().map(|path| path.to_string_lossy())).join(", ");
        let copy = ColdCopy::open(location, disks)?;
        let absent = Vec::from_iter(copy.absent_nodes()?.iter().map(|node| node.0));
        let ids = list(&absent);
        ensure!(
            absent.iter().all(|node| lost.contains(node)),
            "there is no folder for nodes {ids}. If another node's disk was replaced or rolled back, and had \
             not caught up, they may have the only copy of acknowledged records. Give their folders too, or \
             add `--lost {ids}` to accept that loss"
        );
        // A node's folder does not say how the node was started.
        is_secured |= !copy.catalog()?.accounts.is_empty();
        Ok(Self { last_stamp: copy.highest_stamp(), contents: Box::new(copy), is_secured })
    }
}

/// `path` if it is a node's folder, and otherwise those that it holds.
fn node_folders(path: &Path) -> std::io::Result<Vec<PathBuf>> {
    let has_manifest = |folder: &Path| {
        let mut entries = folder.read_dir().into_iter().flatten().flatten();
        entries.any(|entry| entry.path().extension().is_some_and(|it| it == "manifest"))
    };
    if has_manifest(path) {
        return Ok(vec![path.into()]);
    }
    let entries = path.read_dir()?.map(|entry| Ok(entry?.path()));
    entries.filter(|entry| entry.as_deref().map_or(true, has_manifest)).collect()
}
