//! One data folder, reduced to the few operations that the store needs.

mod aligned;
mod ballast;
mod direct;
mod file;
mod memory;
mod read_back;
mod write_times;

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

pub(crate) use aligned::AlignedBuffer;
pub(crate) use ballast::{BallastedDisk, is_full, tend_ballast};
pub use file::FileDisk;
pub use memory::{DiskSnapshot, MemoryDisk};

/// A file of the store. A segment's or table's number is never used for other contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileName {
    /// Says that the folder may have lost anything.
    LossNote,
    /// The ids of the processes that have run on the folder.
    Processes,
    /// An empty file, whose number is a checksum of the folder's owner. It outlasts the manifests.
    Owner(u32),
    /// One of the files below, from before both manifests were damaged. It is never read.
    Aside(FileKind, u32),
    /// One of the two copies of the manifest.
    Manifest(u32),
    /// A piece of the stream of writes.
    Segment(u32),
    /// A piece of the index, with any slices that were moved into it.
    Table(u32),
}

/// What a file was before it was set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileKind {
    /// A [`FileName::Manifest`].
    Manifest,
    /// A [`FileName::Segment`].
    Segment,
    /// A [`FileName::Table`].
    Table,
}

impl FileName {
    pub(super) fn number(self) -> u32 {
        match self {
            Self::LossNote | Self::Processes => 0,
            Self::Owner(it)
            | Self::Aside(_, it)
            | Self::Manifest(it)
            | Self::Segment(it)
            | Self::Table(it) => it,
        }
    }

    /// Its name once it is set aside, if it can be.
    pub(super) fn aside(self) -> Option<Self> {
        match self {
            Self::LossNote | Self::Processes | Self::Owner(_) | Self::Aside(..) => None,
            Self::Manifest(number) => Some(Self::Aside(FileKind::Manifest, number)),
            Self::Segment(number) => Some(Self::Aside(FileKind::Segment, number)),
            Self::Table(number) => Some(Self::Aside(FileKind::Table, number)),
        }
    }

    fn parse(text: &str) -> Option<Self> {
        let number = text.split_once('.')?.0.parse().unwrap_or(0);
        let names = [Self::Manifest(number), Self::Segment(number), Self::Table(number)];
        (names.into_iter().chain(names.into_iter().filter_map(Self::aside)))
            .chain([Self::LossNote, Self::Processes, Self::Owner(number)])
            .find(|name| name.to_string() == text)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::LossNote => write!(f, "loss.note"),
            Self::Processes => write!(f, "processes.list"),
            Self::Owner(checksum) => write!(f, "{checksum:010}.owner"),
            Self::Aside(FileKind::Manifest, it) => write!(f, "{}.aside", Self::Manifest(it)),
            Self::Aside(FileKind::Segment, it) => write!(f, "{}.aside", Self::Segment(it)),
            Self::Aside(FileKind::Table, it) => write!(f, "{}.aside", Self::Table(it)),
            Self::Manifest(number) => write!(f, "{number}.manifest"),
            Self::Segment(number) => write!(f, "{number:010}.segment"),
            Self::Table(number) => write!(f, "{number:010}.table"),
        }
    }
}

/// A folder of files. Every call may block.
///
/// A power cut may undo any part of any write since the file's last [`Disk::sync`], and any
/// creation, renaming or removal since the last [`Disk::sync_names`]. It changes nothing else.
pub trait Disk: Send + Sync {
    /// What to call the folder in a message.
    fn location(&self) -> String;

    /// Every file and its length.
    fn list(&self) -> io::Result<BTreeMap<FileName, u64>>;

    /// Fills `buffer`, or as much of it as the file has, and returns how much that was.
    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;

    /// Has the next read of these bytes of a file go to the device, as far as the file is synced.
    fn drop_cached(&self, _file: FileName, _bytes: std::ops::Range<u64>) {}

    /// Writes all of `data`, creating the file if need be. A failure may have written a part.
    fn write(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()>;

    /// The same for the next part of a log, which need not pass through the page cache. It still has
    /// to be synced.
    fn write_uncached(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write(file, offset, data)
    }

    /// Whether such writes do bypass it.
    fn writes_directly(&self) -> bool {
        false
    }

    /// The file to which the caller may itself make such a write of this range, if it is open for that
    /// already. This does not block.
    fn begin_direct_write(&self, _file: FileName, _range: Range<u64>) -> Option<Arc<File>> {
        None
    }

    /// Takes note that the caller has made that write, or an [uncached](Disk::write_uncached) one, of a log's next pages.
    fn end_direct_write(&self, _file: FileName, _range: Range<u64>) {}

    /// Whether much of the write-ahead log's newest part is only on the device, because that is or was slow.
    fn is_log_cold(&self) -> bool {
        false
    }

    /// Makes a file at least this long, with zeros, creating it if need be.
    fn allocate(&self, file: FileName, len: u64) -> io::Result<()>;

    /// Makes the file's contents durable. After a failure, no later success means anything.
    fn sync(&self, file: FileName) -> io::Result<()>;

    /// Gives a file a name that is not in use.
    fn rename(&self, from: FileName, to: FileName) -> io::Result<()>;

    /// Deletes a file, if it exists.
    fn remove(&self, file: FileName) -> io::Result<()>;

    /// Makes the list of names durable.
    fn sync_names(&self) -> io::Result<()>;

    /// How much more the disk can take.
    fn free_bytes(&self) -> io::Result<u64>;

    /// The length of the ballast: a file that only takes up room, and is not listed.
    fn ballast_bytes(&self) -> u64 {
        0
    }

    /// Makes the ballast this long. A failure may have lengthened it in part.
    fn resize_ballast(&self, _len: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
