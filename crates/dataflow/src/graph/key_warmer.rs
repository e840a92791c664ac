//! Starting the cache misses of a shuffled event's lookups a few events before its turn.
//!
//! A process nearly always looks up the key by which its event was shuffled. So the hash of that key is
//! all that is needed, and a wrong guess changes no result.

use std::cell::{Cell, RefCell};

use serde::Serialize;
use tagline_state::encoding::put;
use tagline_state::{Warmer, key_hash};

#[derive(Default)]
pub(crate) struct KeyWarmer {
    /// For each table whose keys are those of its process, after its stage.
    pub tables: RefCell<Vec<(usize, Warmer)>>,
    last_hash: Cell<Option<u64>>,
    bytes: RefCell<Vec<u8>>,
}

impl KeyWarmer {
    /// Notes the key of an event that was decoded, and not pushed on.
    #[inline]
    pub fn note<K: Serialize>(&self, key: impl FnOnce() -> K) {
        if !self.tables.borrow().is_empty() {
            let mut bytes = self.bytes.borrow_mut();
            bytes.clear();
            put(&mut bytes, &key());
            self.last_hash.set(Some(key_hash(&bytes)));
        }
    }

    /// The hash of that key.
    pub fn take_hash(&self) -> Option<u64> {
        self.last_hash.take()
    }

    /// Does what a [`Warmer`] does, for all the tables.
    #[inline]
    pub fn warm(&self, hashes: [Option<u64>; 2]) -> bool {
        self.tables.borrow().iter().filter(|(_, warm)| warm(hashes)).count() > 0
    }
}
