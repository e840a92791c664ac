//! The folder that a restore fills.
//!
//! It holds a note until all of it is durable, and so does each node's folder. Neither `up` nor `node`
//! runs on a folder with that note, so a restore that is interrupted leaves nothing that runs.
//!
//! `tagline up` is told its ports only when it is run. So a restore for it saves its last step, the
//! [`Bootstrap`], in a file. The first `up` takes that step, and then removes the nodes' notes.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use tagline_backup::{Bootstrap, Restore};
use tagline_controller::InitialNode;
use tagline_log::NodeId;
use tagline_store::{FileDisk, StoreConfig};

use crate::commands::backup::report::progress_bar;
use crate::commands::node::last_cluster::JUST_RESTORED;
use crate::commands::up::shape::Shape;

const NOTE: &str = "restore.incomplete";
const PENDING: &str = "restore.pending";
/// A file system that has just been made has this one entry.
const LOST_AND_FOUND: &str = "lost+found";
/// How many nodes' folders are written at once.
const THREADS: usize = 4;

pub struct Target {
    dir: PathBuf,
    folders: Vec<(NodeId, PathBuf)>,
}

/// Fails if a restore into `dir` was interrupted, or is still running.
pub fn check_complete(dir: &Path) -> anyhow::Result<()> {
    let advice = match dir.parent().is_some_and(|parent| parent.join(PENDING).exists()) {
        true => "Run `tagline up` on the folder above it, or restore again with --create",
        false => "Unless it is still running, delete the folder and restore again",
    };
    ensure!(
        !dir.join(NOTE).exists(),
        "a restore into {} has not finished. {advice}",
        dir.display()
    );
    Ok(())
}

/// The same, and also fails if `dir` still waits for its first `tagline up`.
pub fn check_finished(dir: &Path) -> anyhow::Result<()> {
    ensure!(
        !dir.join(PENDING).exists(),
        "{} was restored and has never run; use the backup that it came from",
        dir.display()
    );
    check_complete(dir)
}

/// Takes the last step of a restore into `dir`, if that was left for `tagline up`.
pub fn finish_pending(dir: &Path, shape: &Shape) -> anyhow::Result<()> {
    let path = dir.join(PENDING);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => read.with_context(|| format!("reading {}", path.display()))?,
    };
    let damaged = || format!("{} is damaged; delete the folder and restore again", path.display());
    let (mut bootstrap, founders) =
        (Bootstrap::decode(&bytes).with_context(damaged)?, shape.checked_founders()?);
    bootstrap.topology.nodes = founders.iter().map(|it| (it.id, it.address.clone())).collect();
    Target::new(dir, &founders, None)?.finish(&bootstrap)?;
    Ok(remove_durably(dir, PENDING)?)
}

impl Target {
    /// With `only`, `dir` is that node's own folder.
    pub fn new(dir: &Path, founders: &[InitialNode], only: Option<u32>) -> anyhow::Result<Self> {
        let folders =
            Vec::from_iter(founders.iter().filter_map(|&InitialNode { id, .. }| match only {
                Some(only) => (only == id.0).then(|| (id, dir.into())),
                None => Some((id, dir.join(format!("node-{id}")))),
            }));
        ensure!(!folders.is_empty(), "--create must list the node");
        Ok(Self { dir: dir.into(), folders })
    }

    pub fn check_empty(&self) -> anyhow::Result<()> {
        check_empty(&self.dir)
            .with_context(|| format!("cannot restore into {}", self.dir.display()))
    }

    /// Writes everything, or else removes what it has written. A `shape` makes it a folder for `up`.
    pub fn fill(&self, restore: &Restore, shape: Option<&Shape>) -> anyhow::Result<()> {
        let dir = &self.dir;
        let is_new =
            claim(dir).with_context(|| format!("cannot restore into {}", dir.display()))?;
        let written = self.write_folders(restore).and_then(|()| match shape {
            Some(shape) => {
                create_privately(&dir.join(PENDING), &restore.bootstrap.encode())?;
                shape.save(dir)
            }
            None => self.finish(&restore.bootstrap),
        });
        written.inspect_err(|_| drop(self.clear(is_new)))?;
        Ok(remove_durably(dir, NOTE)?)
    }

    fn write_folders(&self, restore: &Restore) -> anyhow::Result<()> {
        let bar =
            progress_bar("restoring", self.folders.iter().map(|it| restore.bytes_for(it.0)).sum());
        let write = |(node, folder): &(NodeId, PathBuf)| -> anyhow::Result<()> {
            if *folder != self.dir {
                claim(folder)?;
            }
            create_privately(&folder.join(JUST_RESTORED), b"")?;
            // The records and the users' password hashes go into it.
            fs::set_permissions(folder, Permissions::from_mode(0o700))?;
            let disk = Arc::new(FileDisk::open(folder)?);
            Ok(restore.write_directory(*node, disk, store_config(), &|bytes| bar.inc(bytes))?)
        };
        std::thread::scope(|scope| {
            let shares = self.folders.chunks(self.folders.len().div_ceil(THREADS));
            let threads =
                Vec::from_iter(shares.map(|it| scope.spawn(|| it.iter().try_for_each(write))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }

    fn finish(&self, bootstrap: &Bootstrap) -> anyhow::Result<()> {
        // A node may have run on a folder that has no note any more.
        let unfinished = || self.folders.iter().filter(|(_, folder)| folder.join(NOTE).exists());
        for (node, folder) in unfinished() {
            bootstrap.finish_directory(*node, Arc::new(FileDisk::open(folder)?), store_config())?;
        }
        Ok(unfinished().try_for_each(|(_, folder)| remove_durably(folder, NOTE))?)
    }

    /// Removes what a restore that failed has written, each folder's note last.
    fn clear(&self, is_new: bool) -> io::Result<()> {
        let inner = self.folders.iter().map(|(_, folder)| folder);
        for folder in inner.filter(|it| **it != self.dir && it.exists()).chain([&self.dir]) {
            for entry in fs::read_dir(folder)? {
                let entry = entry?;
                if entry.file_name() != NOTE && entry.file_name() != LOST_AND_FOUND {
                    fs::remove_file(entry.path())?;
                }
            }
            remove_durably(folder, NOTE)?;
            if is_new || *folder != self.dir {
                fs::remove_dir(folder)?;
            }
        }
        Ok(())
    }
}

fn store_config() -> StoreConfig {
    StoreConfig { salt: rand::random(), ..StoreConfig::default() }
}

fn check_empty(dir: &Path) -> io::Result<()> {
    let is_spare = |entry: fs::DirEntry| entry.file_name() == LOST_AND_FOUND;
    if dir.exists() && !fs::read_dir(dir)?.all(|entry| entry.is_ok_and(is_spare)) {
        return Err(io::Error::other("it is not empty, and a restore overwrites nothing"));
    }
    Ok(())
}

/// Puts the note in a folder that must be empty or missing. True if it was missing.
fn claim(dir: &Path) -> io::Result<bool> {
    let absolute = std::path::absolute(dir)?;
    let missing = absolute.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(dir)?;
    check_empty(dir)?;
    let text = b"`tagline restore` has not finished this folder, and nothing may run on it.\n";
    create_privately(&dir.join(NOTE), text)?;
    absolute.ancestors().take(1 + missing).try_for_each(|folder| File::open(folder)?.sync_all())?;
    Ok(missing > 0)
}

fn create_privately(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// Removes a file if it is there, after all other changes to its folder are durable.
fn remove_durably(folder: &Path, name: &str) -> io::Result<()> {
    File::open(folder)?.sync_all()?;
    match fs::remove_file(folder.join(name)) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => File::open(folder)?.sync_all(),
    }
}
