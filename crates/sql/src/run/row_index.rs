//! Finding one of a key's many numbered rows by its contents.

use siphasher::sip::SipHasher13;
use tagline_stream::{Key, SortedLists, State};

/// For each key, the hash and the number of each row.
pub(super) struct RowIndex<K>(SortedLists<K, (u64, u64)>);

/// This is a stored format. Its 35 bits take five bytes, and each change logs a page of them.
fn hash(row: &[u8]) -> u64 {
    SipHasher13::new().hash(row) >> 29
}

impl<K: Key> RowIndex<K> {
    /// An index in annexes of the store with this name.
    pub fn new(state: &mut State<K>, host: &str) -> Self {
        Self(state.annexed_lists(host))
    }

    pub fn insert(&mut self, key: &K, row: &[u8], number: u64) {
        self.0.insert(key, (hash(row), number), |it, new| it <= new);
    }

    pub fn remove(&mut self, key: &K, row: &[u8], number: u64) {
        let entry = (hash(row), number);
        self.0.remove(key, |it| it.cmp(&entry)).expect("the row is in the index");
    }

    /// The lowest number of such a row. Since hashes may collide, `has_row` must confirm it.
    pub fn find(
        &mut self,
        key: &K,
        row: &[u8],
        mut has_row: impl FnMut(u64) -> bool,
    ) -> Option<u64> {
        let mut from = (hash(row), 0);
        loop {
            let (_, number) =
                self.0.first_after(key, |it| *it < from).filter(|it| it.0 == from.0)?;
            if has_row(number) {
                return Some(number);
            }
            from.1 = number + 1;
        }
    }
}
