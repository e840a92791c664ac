//! The folder that holds backups, reduced to the operations that they need. None of them can
//! overwrite anything.

mod disk;
mod memory;

use std::io;

use bytes::Bytes;

pub use disk::DiskFiles;
pub use memory::MemoryFiles;

use crate::BackupError;

/// A tree of files. Paths have `/` between their parts, and the empty one is the root. Every call
/// may block.
///
/// A power cut may undo any creation, link, renaming or removal in a folder since that folder's last
/// [`Files::sync_folder`], and any part of an append that had not returned.
pub trait Files: Send + Sync {
    /// What to call a path in a message.
    fn location(&self, path: &str) -> String;

    /// The names in a folder.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// A file's length.
    fn len(&self, path: &str) -> io::Result<u64>;

    /// All of a file.
    fn read(&self, path: &str) -> io::Result<Bytes>;

    /// Makes a folder that must not exist.
    fn create_folder(&self, path: &str) -> io::Result<()>;

    /// Makes an empty file that must not exist.
    fn create(&self, path: &str) -> io::Result<()>;

    /// Adds to a file, and makes its contents durable.
    fn append(&self, path: &str, data: &[u8]) -> io::Result<()>;

    /// Gives a file a second name that must not exist, or else copies it.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;

    /// Renames a folder in the root, to a name that must not exist.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, or a folder with all that it holds.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// Makes the names in a folder durable.
    fn sync_folder(&self, folder: &str) -> io::Result<()>;
}

impl dyn Files {
    /// Does something with a path, and names that path if it fails.
    pub(crate) fn at<T>(
        &self,
        path: &str,
        operation: impl FnOnce(&Self, &str) -> io::Result<T>,
    ) -> Result<T, BackupError> {
        operation(self, path).map_err(|error| BackupError::Io { path: self.location(path), error })
    }
}

/// The path of `name` in `folder`.
pub(crate) fn join(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.into() } else { format!("{folder}/{name}") }
}
