//! A real folder, locked against other processes, with a bounded number of open files.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{Advice, OFlags, fadvise};

use super::aligned::ALIGNMENT;
use super::direct::{self, ReadAhead};
use super::read_back::ReadBack;
use super::{Disk, FileName};
use crate::interface::OpenError;
use crate::value_log::LogId;

const MAX_OPEN_FILES: usize = 128;
const BALLAST: &str = "ballast";

/// A folder of the file system. Files that are not the store's are left alone.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// Holds the lock for as long as it is open.
    folder: File,
    open: Mutex<OpenFiles>,
    writes_directly: bool,
    is_read_only: bool,
    read_back: Mutex<ReadBack>,
    read_ahead: Mutex<ReadAhead>,
}

/// A file is opened once for each way in which it is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Access {
    Cached,
    /// Cached, but the kernel reads no more than it is asked for.
    Exact,
    Direct,
}

#[derive(Debug, Default)]
struct OpenFiles {
    /// Each file, and the value of `uses` when it was last used.
    files: FxHashMap<(FileName, Access), (Arc<File>, u64)>,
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
        let location = name();
        match folder.try_lock() {
            Ok(()) => Self {
                writes_directly: direct::is_supported(&folder),
                is_read_only: false,
                read_back: ReadBack::new(path.clone()).into(),
                path,
                folder,
                open: Mutex::default(),
                read_ahead: Mutex::default(),
            }
            .await_orphaned_writes()
            .map_err(|error| OpenError::Io { folder: location, error }),
            Err(TryLockError::WouldBlock) => Err(OpenError::InUse { folder: name() }),
            Err(TryLockError::Error(error)) => Err(refused(error)),
        }
    }

    /// Opens its files only for reading, so that they can be on a read-only mount. Every write then fails.
    pub fn read_only(mut self) -> Self {
        self.is_read_only = true;
        self
    }

    /// A write through io_uring can outlive a process that is killed. It keeps its file open, and so locked.
    fn await_orphaned_writes(self) -> io::Result<Self> {
        if self.writes_directly {
            let segments = self.list()?.into_keys().filter(|it| matches!(it, FileName::Segment(_)));
            let newest =
                BTreeMap::from_iter(segments.map(|it| (LogId::of_segment(it.number()), it)));
            for file in newest.into_values().filter_map(|it| File::open(self.path_of(it)).ok()) {
                file.lock().and_then(|()| file.unlock())?;
            }
        }
        Ok(self)
    }

    fn path_of(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }

    /// Opens and closes outside the lock, since either can wait for the disk.
    fn file(&self, name: FileName, access: Access, create: bool) -> io::Result<Arc<File>> {
        let changes = {
            let open = &mut *self.open.lock();
            if let Some(file) = open.get((name, access)) {
                return Ok(file);
            }
            open.changes
        };
        let mut options = File::options();
        if access == Access::Direct {
            options.custom_flags(OFlags::DIRECT.bits() as i32);
        }
        let file =
            options.read(true).write(!self.is_read_only).create(create).open(self.path_of(name))?;
        if access == Access::Exact {
            _ = fadvise(&file, 0, None, Advice::Random);
        } else if access == Access::Direct {
            // See `await_orphaned_writes`.
            file.lock_shared()?;
        }
        let file = Arc::new(file);
        let _closed_after_unlocking = self.open.lock().keep((name, access), &file, changes);
        Ok(file)
    }

    fn note_direct_write(&self, name: FileName, offset: u64) {
        self.read_ahead.lock().note_write(name, offset);
        if is_wal(name) {
            self.read_back.lock().begin_write();
        }
    }

    fn forget(&self, name: FileName) -> [Option<(Arc<File>, u64)>; 3] {
        let mut open = self.open.lock();
        open.changes += 1;
        [Access::Cached, Access::Exact, Access::Direct].map(|it| open.files.remove(&(name, it)))
    }
}

impl OpenFiles {
    fn get(&mut self, key: (FileName, Access)) -> Option<Arc<File>> {
        self.uses += 1;
        let (file, used) = self.files.get_mut(&key)?;
        *used = self.uses;
        Some(file.clone())
    }

    /// Returns the file that had to make room.
    fn keep(
        &mut self,
        key: (FileName, Access),
        file: &Arc<File>,
        changes: u64,
    ) -> Option<Arc<File>> {
        if changes == self.changes {
            self.files.insert(key, (file.clone(), self.uses));
        }
        if self.files.len() <= MAX_OPEN_FILES {
            return None;
        }
        let (&oldest, _) = self.files.iter().min_by_key(|(_, (_, used))| *used)?;
        self.files.remove(&oldest).map(|(file, _)| file)
    }
}

fn is_wal(name: FileName) -> bool {
    matches!(name, FileName::Segment(number) if LogId::WAL.segments().contains(&number))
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

    fn drop_cached(&self, name: FileName, bytes: std::ops::Range<u64>) {
        // The kernel drops only whole folios, which can be this large.
        const FOLIO_BYTES: u64 = 2 << 20;
        let start = bytes.start - bytes.start % FOLIO_BYTES;
        let len = std::num::NonZero::new(bytes.end.next_multiple_of(FOLIO_BYTES) - start);
        if let Ok(file) = self.file(name, Access::Cached, false) {
            _ = fadvise(&*file, start, len, Advice::DontNeed);
        }
    }

    fn read(&self, name: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let is_settled = self.read_ahead.lock().unsettled_from(name).is_none();
        let file =
            self.file(name, if is_settled { Access::Cached } else { Access::Exact }, false)?;
        let is_cold = self.writes_directly && is_wal(name);
        if let Some(region) =
            is_cold.then(|| self.read_ahead.lock().note_read(name, offset)).flatten()
        {
            _ = fadvise(
                &*file,
                region.start,
                NonZero::new(region.end - region.start),
                Advice::WillNeed,
            );
        }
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
        self.file(file, Access::Cached, true)?.write_all_at(data, offset)
    }

    fn write_uncached(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        if !self.writes_directly || !direct::is_aligned(offset, data) {
            return self.write(name, offset, data);
        }
        self.note_direct_write(name, offset);
        match self.file(name, Access::Direct, true).and_then(|file| file.write_all_at(data, offset))
        {
            // The device has larger blocks, or the file is encrypted.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                self.write(name, offset, data)
            }
            written => written,
        }
    }

    fn writes_directly(&self) -> bool {
        self.writes_directly
    }

    fn begin_direct_write(&self, name: FileName, range: Range<u64>) -> Option<Arc<File>> {
        let is_aligned = (range.start | range.end).is_multiple_of(ALIGNMENT as u64);
        let file = self.open.lock().get((name, Access::Direct)).filter(|_| is_aligned)?;
        self.note_direct_write(name, range.start);
        Some(file)
    }

    fn end_direct_write(&self, name: FileName, range: Range<u64>) {
        if self.writes_directly && is_wal(name) {
            self.read_back.lock().end_write(name, range);
        }
    }

    fn is_log_cold(&self) -> bool {
        self.read_back.lock().is_behind()
    }

    fn allocate(&self, file: FileName, len: u64) -> io::Result<()> {
        let file = self.file(file, Access::Cached, true)?;
        // Reading ahead in it would zero megabytes without giving up the core, on which the
        // kernel's own disk thread may be waiting, and behind that every sync of the machine.
        _ = fadvise(&*file, 0, None, Advice::Random);
        Ok(rustix::fs::fallocate(&*file, rustix::fs::FallocateFlags::empty(), 0, len)?)
    }

    fn sync(&self, file: FileName) -> io::Result<()> {
        let file = self.file(file, Access::Cached, false)?;
        file.sync_data().inspect_err(|_| {
            // Linux now treats the unwritten pages as clean. The next process must not read them
            // from the cache and take them for durable.
            _ = fadvise(&*file, 0, None, Advice::DontNeed);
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

    fn ballast_bytes(&self) -> u64 {
        // A copy of the folder may have made it sparse.
        fs::metadata(self.path.join(BALLAST)).map_or(0, |it| it.len().min(it.blocks() * 512))
    }

    fn resize_ballast(&self, len: u64) -> io::Result<()> {
        let path = self.path.join(BALLAST);
        if len == 0 {
            return fs::remove_file(path);
        }
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        match len < self.ballast_bytes() {
            true => file.set_len(len),
            false => Ok(rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, len)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_only_disk_opens_no_file_for_writing() {
        let (folder, name) = (tempfile::tempdir().unwrap(), FileName::LossNote);
        FileDisk::open(folder.path()).unwrap().write(name, 0, b"kept").unwrap();
        let disk = FileDisk::open(folder.path()).unwrap().read_only();
        assert_eq!(disk.read(name, 0, &mut [0; 8]).unwrap(), 4);
        assert!(disk.write(name, 0, b"lost").is_err());
    }

    #[test]
    fn the_ballast_takes_real_blocks_and_is_not_listed() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(folder.path()).unwrap();
        File::create(folder.path().join(BALLAST)).unwrap().set_len(1 << 20).unwrap();
        assert_eq!(disk.ballast_bytes(), 0, "a sparse file holds no room");
        for len in [1 << 20, 1 << 16, 0] {
            disk.resize_ballast(len).unwrap();
            assert_eq!((disk.ballast_bytes(), disk.list().unwrap().len()), (len, 0));
        }
    }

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
