//! Output that waits for the end of its task's turn, so that a key which changes often is written only once.
//!
//! No commit comes within a turn, so nothing is seen any later for that.

use std::hash::Hash;

use foldhash::HashMap;

/// Output that has waited does not pause its task as other output does, so its size is limited here.
const MAX_BYTES: usize = 256 << 10;

pub(super) struct Pending<K, V> {
    /// In the order in which the keys came first.
    entries: Vec<(K, V)>,
    places: HashMap<K, usize>,
    bytes: usize,
}

impl<K: Hash + Eq + Clone, V> Pending<K, V> {
    pub fn new() -> Self {
        Self { entries: Vec::new(), places: HashMap::default(), bytes: 0 }
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.places.get(key).map(|&at| &mut self.entries[at].1)
    }

    /// Adds a key that it does not have, whose output will take about so many bytes.
    pub fn add(&mut self, key: K, value: V, bytes: usize) {
        self.places.insert(key.clone(), self.entries.len());
        self.entries.push((key, value));
        self.bytes += bytes;
    }

    pub fn is_full(&self) -> bool {
        self.bytes > MAX_BYTES
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (K, V)> {
        self.places.clear();
        self.bytes = 0;
        self.entries.drain(..)
    }
}
