//! The values that a table's unsaved changes have replaced, so that its committed state can be read at once.
//!
//! A table keeps them only while it is being asked. Otherwise a busy key's reader would wait for a commit.

use std::collections::VecDeque;
use std::ops::Range;

use crate::encoding::{Data, put};
use crate::index::hash;

/// What the changes of one commit have replaced, in the order in which they were made.
#[derive(Default)]
struct Replaced {
    /// Of the keys. They are apart from the rest, since a read goes through all of them.
    hashes: Vec<u32>,
    /// Where each key is in `bytes`, and where its value ends if it had one. That follows the key.
    spans: Vec<(Range<usize>, Option<usize>)>,
    bytes: Vec<u8>,
}

impl Replaced {
    fn first(&self, wanted: u32, key: &[u8]) -> Option<Option<&[u8]>> {
        let candidates = self.hashes.iter().zip(&self.spans).filter(|it| *it.0 == wanted);
        let (span, end) = candidates.map(|it| it.1).find(|it| self.bytes[it.0.clone()] == *key)?;
        Some(end.map(|end| &self.bytes[span.end..end]))
    }
}

pub(crate) struct UndoLog<V> {
    encode: fn(&mut Vec<u8>, &V),
    /// For each commit that is not known to be saved, after its place. The oldest comes first.
    unsaved: VecDeque<(u64, Replaced)>,
    /// For the next commit.
    pending: Replaced,
}

impl<V> UndoLog<V> {
    pub fn new() -> Self
    where
        V: Data,
    {
        Self { encode: put::<V>, unsaved: VecDeque::new(), pending: Replaced::default() }
    }

    /// Notes what a key had before a change. Only its first note in a commit counts.
    #[cold]
    pub fn note(&mut self, key: &[u8], old: Option<&V>) {
        let Replaced { hashes, spans, bytes } = &mut self.pending;
        let span = bytes.len()..bytes.len() + key.len();
        bytes.extend_from_slice(key);
        old.inspect(|old| (self.encode)(bytes, old));
        hashes.push(hash(key) as u32);
        spans.push((span, old.map(|_| bytes.len())));
    }

    /// Notes that the changes so far are in the commit that starts at this place.
    pub fn commit(&mut self, place: u64) {
        self.unsaved.push_back((place, std::mem::take(&mut self.pending)));
    }

    /// Forgets the commits that start before this place.
    pub fn forget_before(&mut self, place: u64) {
        while self.unsaved.pop_front_if(|it| it.0 < place).is_some() {}
    }

    /// If the key has an unsaved change, the encoded value that it had before, if any.
    pub fn committed(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let wanted = hash(key) as u32;
        let mut commits = self.unsaved.iter().map(|it| &it.1).chain([&self.pending]);
        commits.find_map(|it| it.first(wanted, key))
    }
}
