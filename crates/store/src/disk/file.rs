//! A real folder, locked against other processes, with a bounded number of open files.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Disk, FileName};
use crate::interface::OpenError;

const MAX_OPEN_FILES: usize = 128;

/// A folder of the file system. Files that are not the store's are left alone.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// Holds the lock for as long as it is open.
    folder: File,
    open: Mutex<OpenFiles>,
}

#[derive(Debug, Default)]
struct OpenFiles {
    /// Each file, and the value of `uses` when it was last used.
    files: FxHashMap<FileName, (Arc<File>, u64)>,
    uses: u64,
    /// Counts renamings and removals, so that a file opened during one is not kept.
    changes: u64,
}

impl Drop for FileDisk {
    /// Closing is not enough while another thread starts a program, since the child has a copy of the
    /// descriptor until it has started.
    fn drop(&mut self) {
        _ = self.folder.unlock();
    }
}

impl FileDisk {
    /// Locks the folder, creating it if need be.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, OpenError> {
        let path = path.as_ref().to_owned();
        let name = || path.display().to_string();
        let refused = |error| OpenError::Io { folder: name(), error };
        create_durably(&path).map_err(refused)?;
        let folder = File::open(&path).map_err(refused)?;
        match folder.try_lock() {
            Ok(()) => Ok(Self { path, folder, open: Mutex::default() }),
            Err(TryLockError::WouldBlock) => Err(OpenError::InUse { folder: name() }),
            Err(TryLockError::Error(error)) => Err(refused(error)),
        }
    }

    fn path_of(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }

    /// Opens and closes outside the lock, since either can wait for the disk.
    fn file(&self, name: FileName, create: bool) -> io::Result<Arc<File>> {
        let changes = {
            let open = &mut *self.open.lock();
            open.uses += 1;
            if let Some((file, used)) = open.files.get_mut(&name) {
                *used = open.uses;
                return Ok(file.clone());
            }
            open.changes
        };
        let mut options = File::options();
        let file = options.read(true).write(true).create(create).open(self.path_of(name))?;
        let file = Arc::new(file);
        let _closed_after_unlocking = self.open.lock().keep(name, &file, changes);
        Ok(file)
    }

    fn forget(&self, name: FileName) -> Option<(Arc<File>, u64)> {
        let mut open = self.open.lock();
        open.changes += 1;
        open.files.remove(&name)
    }
}

impl OpenFiles {
    /// Returns the file that had to make room.
    fn keep(&mut self, name: FileName, file: &Arc<File>, changes: u64) -> Option<Arc<File>> {
        if changes == self.changes {
            self.files.insert(name, (file.clone(), self.uses));
        }
        if self.files.len() <= MAX_OPEN_FILES {
            return None;
        }
        let (&oldest, _) = self.files.iter().min_by_key(|(_, (_, used))| *used)?;
        self.files.remove(&oldest).map(|(file, _)| file)
    }
}

/// Creates a folder and its missing parents, so that a power cut cannot undo it.
fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

impl Disk for FileDisk {
    fn location(&self) -> String {
        self.path.display().to_string()
    }

    fn list(&self) -> io::Result<BTreeMap<FileName, u64>> {
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().and_then(FileName::parse) {
                files.insert(name, entry.metadata()?.len());
            }
        }
        Ok(files)
    }

    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let file = self.file(file, false)?;
        let mut filled = 0;
        while filled < buffer.len() {
            match file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file(file, true)?.write_all_at(data, offset)
    }

    fn allocate(&self, file: FileName, len: u64) -> io::Result<()> {
        let file = self.file(file, true)?;
        // Reading ahead in it would zero megabytes without giving up the core, on which the
        // kernel's own disk thread may be waiting, and behind that every sync of the machine.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&*file, 0, None, rustix::fs::Advice::Random);
        Ok(rustix::fs::fallocate(&*file, rustix::fs::FallocateFlags::empty(), 0, len)?)
    }

    fn sync(&self, file: FileName) -> io::Result<()> {
        let file = self.file(file, false)?;
        file.sync_data().inspect_err(|_| {
            // Linux now treats the unwritten pages as clean. The next process must not read them
            // from the cache and take them for durable.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&*file, 0, None, rustix::fs::Advice::DontNeed);
        })
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        fs::rename(self.path_of(from), self.path_of(to))?;
        self.forget(from);
        Ok(())
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        let result = fs::remove_file(self.path_of(file));
        self.forget(file);
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.folder)?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_free_once_its_disk_is_dropped_even_if_a_child_has_the_descriptor() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(folder.path()).unwrap();
        let _inherited = disk.folder.try_clone().unwrap();
        assert!(FileDisk::open(folder.path()).is_err());
        drop(disk);
        assert!(FileDisk::open(folder.path()).is_ok());
    }
}
