//! Where a node's [crash notes](tagline_node::Output::CrashNotes) outlast its process: a small file in `/dev/shm`.
//!
//! A node can do without the file, but must never leave one that is out of date.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use tagline_log::Identity;

/// The file starts with the machine's boot id and the data folder's path, each of which ends with this.
const SEPARATOR: u8 = 0;

#[derive(Default)]
pub(crate) struct CrashNoteFile {
    /// It is locked, and the notes begin at this offset.
    open: Option<(File, u64)>,
}

impl CrashNoteFile {
    /// Opens a node's file, and returns what its last process left there, if that ran on the same data folder.
    pub fn open(identity: &Identity, data_dir: &Path) -> (Self, Vec<u8>) {
        let open = || {
            let boot_id = fs::read("/proc/sys/kernel/random/boot_id")?;
            let dir = format!("/dev/shm/tagline-{}", rustix::process::geteuid().as_raw());
            Self::open_in(dir.as_ref(), &boot_id, identity, &data_dir.canonicalize()?)
        };
        open().inspect_err(warn).unwrap_or_default()
    }

    fn open_in(
        dir: &Path,
        boot_id: &[u8],
        Identity { cluster, node }: &Identity,
        data_dir: &Path,
    ) -> io::Result<(Self, Vec<u8>)> {
        make_private(dir)?;
        let path = dir.join(format!("{}-node-{node}", cluster.id));
        let open =
            || OpenOptions::new().read(true).write(true).create(true).truncate(false).open(&path);
        let mut file = open()?;
        // Another process runs as this node. Its notes would not cover this one.
        if file.try_lock().is_err() {
            fs::remove_file(&path)?;
            file = open()?;
            file.try_lock()?;
        }
        let header =
            [boot_id, &[SEPARATOR], data_dir.as_os_str().as_bytes(), &[SEPARATOR]].concat();
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        let notes = contents.strip_prefix(&header[..]).map(Vec::from);
        if notes.is_none() {
            file.set_len(0)?;
            file.write_all_at(&header, 0)?;
        }
        for entry in fs::read_dir(dir)?.flatten() {
            drop(remove_if_orphaned(entry.path()));
        }
        Ok((Self { open: Some((file, header.len() as u64)) }, notes.unwrap_or_default()))
    }

    /// Replaces the notes, or else empties the file for good. The node must stop if neither can be done.
    pub fn write(&mut self, notes: &[u8]) -> io::Result<()> {
        let has_failed =
            |(file, at): &mut (File, u64)| file.write_all_at(notes, *at).inspect_err(warn).is_err();
        self.open.take_if(has_failed).map_or(Ok(()), |(file, _)| file.set_len(0))
    }
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot keep a file in /dev/shm, so after a crash this node will wait for all peers of its shards");
}

/// Any user can make a folder in `/dev/shm`, and so could leave notes there.
fn make_private(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let found = fs::symlink_metadata(dir)?;
    let is_own = found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
    match is_own && found.mode() & 0o077 == 0 {
        true => Ok(()),
        false => Err(io::Error::other(format!("{} is open to another user", dir.display()))),
    }
}

/// Removes a file that no process has open, if its data folder is gone.
fn remove_if_orphaned(path: PathBuf) -> io::Result<()> {
    let contents = fs::read(&path)?;
    let data_dir = contents.split(|&it| it == SEPARATOR).nth(1).map(OsStr::from_bytes);
    if data_dir.is_some_and(|it| !Path::new(it).exists()) {
        File::open(&path)?.try_lock()?;
        fs::remove_file(path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tagline_log::{ClusterIdentity, NodeId};
    use tempfile::TempDir;

    use super::*;

    fn open(
        memory: &TempDir,
        boot_id: &str,
        data_dir: &Path,
    ) -> io::Result<(CrashNoteFile, Vec<u8>)> {
        let identity = Identity { cluster: ClusterIdentity::new("test", 1), node: NodeId(1) };
        CrashNoteFile::open_in(
            &memory.path().join("notes"),
            boot_id.as_bytes(),
            &identity,
            data_dir,
        )
    }

    #[test]
    fn notes_reach_only_the_very_next_process_and_only_on_the_same_folder_and_boot() {
        let [memory, own, other] = [(); 3].map(|()| TempDir::new().unwrap());
        let leave = || {
            let (mut file, _) = open(&memory, "first", own.path()).unwrap();
            file.write(b"notes").unwrap();
            file
        };
        let inherit =
            |boot_id, data_dir: &TempDir| open(&memory, boot_id, data_dir.path()).unwrap().1;
        drop(leave());
        assert_eq!(inherit("first", &own), b"notes");
        assert_eq!([inherit("first", &other), inherit("first", &own)], [b""; 2]);
        drop(leave());
        assert_eq!([inherit("later", &own), inherit("later", &own)], [b""; 2]);

        let mut running = leave();
        assert_eq!(inherit("first", &other), b"");
        running.write(b"newer notes").unwrap();
        drop(running);
        assert_eq!(inherit("first", &own), b"");
    }

    #[test]
    fn the_file_of_a_deleted_folder_is_removed_and_a_shared_place_is_refused() {
        let [memory, own, deleted] = [(); 3].map(|()| TempDir::new().unwrap());
        open(&memory, "boot", deleted.path()).unwrap();
        drop(deleted);
        let notes = memory.path().join("notes");
        let file = fs::read_dir(&notes).unwrap().next().unwrap().unwrap().path();
        fs::rename(file, notes.join("of-another-node")).unwrap();
        open(&memory, "boot", own.path()).unwrap();
        assert_eq!(fs::read_dir(&notes).unwrap().count(), 1);
        fs::set_permissions(notes, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(open(&memory, "boot", own.path()).is_err());
    }
}
