//! The catalog's form in the log: runs of changes, with a snapshot now and then.
//!
//! A reader may start anywhere. It has a catalog from the first snapshot on, and never skips a
//! change, because each run names the version that it follows.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Change};

/// One slice of the catalog's tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// A whole catalog. Earlier entries are no longer needed.
    Snapshot(Box<Catalog>),
    /// Changes that were made together.
    Changes {
        /// The version that they apply to.
        base: u64,
        /// The changes, in order.
        changes: Vec<Change>,
    },
}

impl Catalog {
    /// Decodes the entry that comes after those that this has followed. None if it is damaged, as is a
    /// run of changes to another version: the log has no entry twice, and lacks none.
    pub fn decode_next(&self, entry: &[u8]) -> Option<Entry> {
        crate::protocol::decode(entry).filter(|entry| match *entry {
            Entry::Changes { base, .. } => self.version == 0 || base == self.version,
            Entry::Snapshot(_) => true,
        })
    }

    /// Moves on by `entry` if it is news that follows from here, and says whether it was.
    pub fn follow(&mut self, entry: Entry) -> bool {
        let before = self.version;
        match entry {
            Entry::Snapshot(catalog) if catalog.version > before => *self = *catalog,
            Entry::Changes { base, changes } if base == before => {
                changes.iter().for_each(|change| self.apply(change));
            }
            _ => {}
        }
        self.version > before
    }
}
