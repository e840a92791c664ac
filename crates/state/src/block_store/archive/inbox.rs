//! An archive's inbox: the entries that belong to it, and are in no segment yet.
//!
//! The index has one entry for each key, and an archive may have several. So an entry that has come from another
//! partition's archive, or that gives up its key, cannot wait in the index under that key. A key's such entries are kept
//! as one list, under the key and one more byte. No key starts with another, so only the archive finds that list. It is
//! logged like any entry, and is taken apart when its block is archived.
//!
//! ```text
//! list = generation, (expiry, birth, form, value)*
//! ```

use super::super::{BlockStore, Entry};
use crate::encoding::{Time, put, take};
use crate::schema::codec::Form;

/// Marks a list. No type changes so often as to have this form.
const LIST: Form = Form(u32::MAX - 1);
/// A list is logged whole at each change, so a key that has this many entries in it can refuse more.
const CROWDED_ENTRIES: usize = 32;

pub(super) struct Inbox {
    /// Whether all workers of the cluster can read lists.
    pub is_usable: Box<dyn Fn() -> bool>,
    /// Tells this task's lists from those of the tasks before a rescale, whose keys may belong elsewhere.
    pub generation: u32,
}

type Listed<'a> = (Time, Time, Form, &'a [u8]);

fn list_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl<'a> Entry<'a> {
    /// The generation that wrote it, and its entries in the order in which they came, if it is a list of an inbox.
    pub(crate) fn as_list(self) -> Option<(u32, Vec<Self>)> {
        let key = self.key.split_last().filter(|_| self.form == LIST)?.1;
        let (generation, listed): (u32, Vec<Listed<'a>>) =
            take(&mut &self.value[..]).expect("a block is sound");
        let entry = |(expiry, born, form, value)| Self { key, form, value, expiry, born };
        Some((generation, listed.into_iter().map(entry).collect()))
    }

    /// Visits the entries that it lists, or else itself.
    #[inline]
    pub(crate) fn for_each_part(self, mut visit: impl FnMut(Self)) {
        match self.as_list() {
            Some((_, entries)) => entries.into_iter().for_each(visit),
            None => visit(self),
        }
    }
}

impl BlockStore {
    pub(super) fn inbox(&self) -> Option<&Inbox> {
        self.archive.as_ref()?.inbox.as_ref()
    }

    /// Whether entries can be [added to its archive](BlockStore::add_to_archive) one by one.
    pub(crate) fn has_inbox(&self) -> bool {
        self.inbox().is_some_and(|it| (it.is_usable)())
    }

    /// Asks for the block of the key's list, and says whether that is here.
    pub(in super::super) fn prefetch_inbox(&mut self, key: &[u8]) -> bool {
        self.is_all_here() || self.inbox().is_none() || self.fetch_block_of(&list_key(key))
    }

    /// Visits the key's entries in the inbox that are still held, and gives the generation that last added one.
    pub(super) fn visit_inbox(&mut self, key: &[u8], visit: impl FnMut(Entry<'_>)) -> Option<u32> {
        let cutoff = self.clocks.cutoff;
        let (generation, entries) = self.get(&list_key(key))?.as_list()?;
        entries.into_iter().filter(|it| cutoff.holds(it.expiry, it.born)).for_each(visit);
        Some(generation)
    }

    /// Whether the key has so many entries in the inbox that it should get no more until those are in a segment.
    pub(crate) fn is_inbox_crowded(&mut self, key: &[u8]) -> bool {
        let mut count = 0;
        self.visit_inbox(key, |_| count += 1);
        count >= CROWDED_ENTRIES
    }

    /// Has the archive find one more entry, and leaves the index as it is. It must [have an inbox](BlockStore::has_inbox).
    pub(crate) fn add_to_archive(&mut self, entry: Entry<'_>) {
        let Entry { key, form, value, expiry, born } = entry;
        if !self.clocks.cutoff.holds(expiry, born) {
            return;
        }
        let mut all = Vec::new();
        self.visit_inbox(key, |it| all.push((it.expiry, it.born, it.form, it.value.to_vec())));
        // Of those with one expiry, only the one that was written last counts.
        all.retain(|it| it.0 != expiry || it.1 > born);
        if all.iter().all(|it| it.0 != expiry) {
            all.push((expiry, born, form, value.to_vec()));
        }
        let (generation, mut value) = (self.inbox().expect("it has one").generation, Vec::new());
        put(&mut value, &(generation, &all));
        let (expiry, born) = all.iter().fold((expiry, born), |a, b| (a.0.max(b.0), a.1.max(b.1)));
        self.write(Entry { key: &list_key(key), form: LIST, value: &value, expiry, born });
        self.archive.iter_mut().for_each(|it| it.directory.note_in_inbox(expiry));
    }

    /// Removes the key's list, unless this generation has added to it.
    pub(super) fn remove_former_list(&mut self, key: &[u8]) {
        if self.visit_inbox(key, |_| {}) != self.inbox().map(|it| it.generation) {
            self.write(Entry::removal(&list_key(key)));
            self.note_removal();
        }
    }
}
