//! The local file that takes blocks of state for which a worker has no memory.
//!
//! The file has no name. So no other process, and no later life of this one, can ever read it, and
//! deleting its folder does not disturb it. Where each block lies, and its checksum, are kept only in
//! memory. Nothing is synced, because nothing depends on it after a crash.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

const PAGE_BYTES: usize = 4096;
/// After a write has failed, this many are not even tried.
const WRITES_SKIPPED: u32 = 256;
/// A cache is given up once this much damage has been found, each time in what was written since the last.
const MAX_STRIKES: u8 = 3;

/// Where a worker's thread puts state that does not fit in memory. It may fail, and lose or change
/// what it was given.
pub trait CacheFile {
    /// Writes all of `bytes` at `offset`.
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Fills `bytes` from `offset`.
    fn read(&mut self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
}

/// A file without a name in some folder, made when it is first written to.
pub struct UnnamedFile {
    folder: PathBuf,
    file: Option<File>,
}

impl UnnamedFile {
    /// One that is to be made in this directory.
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, file: None }
    }
}

impl CacheFile for UnnamedFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.file.is_none() {
            std::fs::create_dir_all(&self.folder)?;
            self.file = Some(tempfile::tempfile_in(&self.folder)?);
        }
        self.file.as_ref().expect("just made").write_all_at(bytes, offset)
    }

    fn read(&mut self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file.as_ref().ok_or(io::ErrorKind::NotFound)?.read_exact_at(bytes, offset)
    }
}

/// Some pages of the file.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    first_page: u64,
    /// A power of two.
    pages: u32,
    /// The cache's strikes when it was written.
    strikes: u8,
}

/// A file, and which of its pages are free.
#[derive(Default)]
pub(super) struct Cache {
    file: Option<Box<dyn CacheFile>>,
    end_page: u64,
    /// The first page of each free extent, by its size.
    free: BTreeMap<u32, Vec<u64>>,
    writes_to_skip: u32,
    strikes: u8,
    has_warned: bool,
    /// Whole pages are written, so that the kernel need not read one first.
    padded: Vec<u8>,
}

impl Cache {
    pub fn new(file: Box<dyn CacheFile>) -> Self {
        Self { file: Some(file), ..Self::default() }
    }

    /// Stores the bytes, unless the disk will not have them.
    pub fn write(&mut self, bytes: &[u8]) -> Option<Extent> {
        let file = self.file.as_mut().filter(|_| self.strikes < MAX_STRIKES)?;
        if self.writes_to_skip > 0 {
            self.writes_to_skip -= 1;
            return None;
        }
        let used = bytes.len().div_ceil(PAGE_BYTES);
        let pages = used.next_power_of_two() as u32;
        let first_page = self.free.get_mut(&pages).and_then(Vec::pop).unwrap_or_else(|| {
            self.end_page += u64::from(pages);
            self.end_page - u64::from(pages)
        });
        bytes.clone_into(&mut self.padded);
        self.padded.resize(used * PAGE_BYTES, 0);
        let extent = Extent { first_page, pages, strikes: self.strikes };
        let Err(error) = file.write(first_page * PAGE_BYTES as u64, &self.padded) else {
            return Some(extent);
        };
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(%error, "cannot write to the cache, so state stays in memory beyond the budget; give the worker a --dir with room");
        }
        self.writes_to_skip = WRITES_SKIPPED;
        self.free(extent);
        None
    }

    /// Says whether `bytes` could be filled. They may still be wrong.
    pub fn read(&mut self, extent: Extent, bytes: &mut [u8]) -> bool {
        let offset = extent.first_page * PAGE_BYTES as u64;
        self.file.as_mut().is_some_and(|file| file.read(offset, bytes).is_ok())
    }

    /// Notes that an extent did not hold what was written to it. A task is restored each time, so a
    /// disk that keeps doing this would keep it from ever getting on.
    pub fn note_damage(&mut self, extent: Extent) {
        if extent.strikes == self.strikes {
            self.strikes += 1;
            if self.strikes == MAX_STRIKES {
                tracing::error!(
                    "the cache keeps being damaged, so state now stays in memory beyond the budget; restart the worker with a --dir on a sound disk"
                );
            }
        }
    }

    pub fn free(&mut self, extent: Extent) {
        self.free.entry(extent.pages).or_default().push(extent.first_page);
    }
}
