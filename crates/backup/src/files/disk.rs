//! Backups in a real folder. They hold every record and every password's hash, so only their owner
//! may read them.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};

use super::Files;
use crate::BackupError;

/// A folder of the file system.
pub struct DiskFiles {
    root: PathBuf,
    _lock: Option<File>,
}

impl DiskFiles {
    /// A folder to read backups from.
    pub fn open(root: &Path) -> Self {
        Self { root: root.into(), _lock: None }
    }

    /// A folder to add a backup to. It is created if need be, and locked against other writers.
    pub fn lock(root: &Path) -> Result<Self, BackupError> {
        let lock = || {
            let absolute = std::path::absolute(root)?;
            let missing = absolute.ancestors().take_while(|folder| !folder.exists()).count();
            fs::create_dir_all(root)?;
            for parent in absolute.ancestors().skip(1).take(missing) {
                File::open(parent)?.sync_all()?;
            }
            let folder = File::open(root)?;
            folder.try_lock().map_err(|error| match error {
                TryLockError::WouldBlock => io::Error::other("another backup is being taken to it"),
                TryLockError::Error(error) => error,
            })?;
            Ok(Self { root: root.into(), _lock: Some(folder) })
        };
        lock().map_err(|error| BackupError::Io { path: root.display().to_string(), error })
    }

    fn create_file(&self, path: &str) -> io::Result<File> {
        File::options().write(true).create_new(true).mode(0o600).open(self.root.join(path))
    }
}

impl Files for DiskFiles {
    fn location(&self, path: &str) -> String {
        self.root.join(path).display().to_string().trim_end_matches('/').into()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self.root.join(folder))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn len(&self, path: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(path))?.len())
    }

    fn read(&self, path: &str) -> io::Result<Bytes> {
        fs::read(self.root.join(path)).map(Bytes::from)
    }

    fn create_folder(&self, path: &str) -> io::Result<()> {
        DirBuilder::new().mode(0o700).create(self.root.join(path))
    }

    fn create(&self, path: &str) -> io::Result<()> {
        self.create_file(path).map(drop)
    }

    fn append(&self, path: &str, data: &[u8]) -> io::Result<()> {
        let mut file = File::options().append(true).open(self.root.join(path))?;
        file.write_all(data)?;
        file.sync_data()?;
        // A node on the same machine has better use for the cache, and a check should read the disk.
        _ = fadvise(&file, 0, None, Advice::DontNeed);
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.root.join(from);
        fs::hard_link(&from, self.root.join(to)).or_else(|_| {
            let mut copy = self.create_file(to)?;
            io::copy(&mut File::open(from)?, &mut copy)?;
            copy.sync_data()
        })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        // Other writers are locked out, and no folder that holds anything can be renamed over.
        match self.root.join(to).try_exists()? {
            true => Err(ErrorKind::AlreadyExists.into()),
            false => fs::rename(self.root.join(from), self.root.join(to)),
        }
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let path = self.root.join(path);
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        File::open(self.root.join(folder))?.sync_all()
    }
}
