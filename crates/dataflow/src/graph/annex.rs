//! Stores that a release adds to the state of jobs that may be running already.
//!
//! An *annex* belongs to a named store, its *host*, and is no part of the job's shape. So a job that an earlier
//! release started has the same annexes as a new one.

use std::collections::BTreeSet;
use std::rc::Rc;

use tagline_state::{SharedStore, Table, Time};

use super::{Graph, NamedStore};
use crate::watermark::Watermark;

/// The slot of a [`SavedWatermark`]. A host's other annexes take the next ones, in the order in which they are made.
const WATERMARK_SLOT: usize = 0;
/// The first of those. An archive's list of segments has it.
pub(crate) const FIRST_SLOT: usize = WATERMARK_SLOT + 1;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AnnexKind {
    /// Its keys start as its host's do, and a rescale divides both alike.
    Keyed,
    /// The same with values of its host's type, which an upgrade of the job converts alike.
    LikeHost,
    /// It is one for all keys. A new task of a rescale merges its parents' when it takes over.
    Merged,
    /// A new task of a rescale starts without it.
    Own,
    /// It is empty whenever its lane is settled, and a task waits for that before it closes.
    Transient,
}

pub(crate) struct Annex {
    pub slot: usize,
    pub kind: AnnexKind,
    pub store: SharedStore,
}

impl Annex {
    pub fn has_entries(&self) -> bool {
        let store = self.store.borrow();
        store.live_bytes() > 0 || store.pending_bytes() > 0
    }
}

impl NamedStore {
    pub(crate) fn add_annex(&mut self, kind: AnnexKind, store: SharedStore) {
        let slot = 1 + self.annexes.iter().map(|it| it.slot).max().unwrap_or(WATERMARK_SLOT);
        store.borrow_mut().as_arena().into_iter().for_each(|arena| arena.is_annex = true);
        self.annexes.push(Annex { slot, kind, store });
    }

    /// Whether it is of a kind that a job's author can give an archive.
    pub(crate) fn can_be_archived(&self) -> bool {
        self.kind == "expiring"
    }

    /// Its parts, and those of its annexes whose kind passes the test.
    fn parts_with(&self, test: fn(AnnexKind) -> bool) -> impl Iterator<Item = &SharedStore> {
        self.parts().chain(self.annexes.iter().filter(move |it| test(it.kind)).map(|it| &it.store))
    }

    /// The stores whose entries a rescale hands over.
    pub(crate) fn inherited_parts(&self) -> impl Iterator<Item = &SharedStore> {
        self.parts_with(|kind| matches!(kind, AnnexKind::Keyed | AnnexKind::LikeHost))
    }

    /// The stores that have values of its type.
    pub(crate) fn typed_parts(&self) -> impl Iterator<Item = &SharedStore> {
        self.parts_with(|kind| kind == AnnexKind::LikeHost)
    }
}

impl Graph {
    /// The last store that was kept under this name.
    pub(crate) fn host(&mut self, name: &str) -> &mut NamedStore {
        self.stores.iter_mut().rfind(|it| it.name == name).expect("a host is made first")
    }

    /// The names of the stores that have one.
    pub(crate) fn archived_stores(&self) -> BTreeSet<&str> {
        let is_archived = |part: &SharedStore| {
            self.archives.iter().any(|it| std::ptr::addr_eq(Rc::as_ptr(&it.1), Rc::as_ptr(part)))
        };
        self.stores.iter().filter(|it| it.parts().any(is_archived)).map(|it| &*it.name).collect()
    }

    pub(crate) fn annexes(&self) -> impl Iterator<Item = &Annex> {
        self.stores.iter().flat_map(|it| &it.annexes)
    }
}

/// An operator's own watermark, which is saved while it has [overdue](super::Due::is_overdue) work. At other times
/// a successor works that watermark out from what is still due.
pub(crate) struct SavedWatermark {
    table: Table<(), Time>,
    clock: Watermark,
    /// What the table has, once that has been looked up.
    saved: Option<Option<Time>>,
}

impl SavedWatermark {
    pub fn new(host: &mut NamedStore, clock: &Watermark) -> Self {
        let (table, kind) = (Table::of_own_types(), AnnexKind::Transient);
        host.annexes.push(Annex { slot: WATERMARK_SLOT, kind, store: table.store() });
        Self { table, clock: clock.clone(), saved: None }
    }

    /// Raises the clock to what an earlier instance has saved, and gives what is saved now.
    #[inline]
    pub fn restore(&mut self) -> Option<Time> {
        let Self { table, clock, saved } = self;
        *saved.get_or_insert_with(|| table.get(&()).map(|it| *it).inspect(|&it| clock.raise(it)))
    }

    /// Call this before every commit.
    pub fn save_if(&mut self, is_overdue: bool) {
        let (saved, wanted) = (self.restore(), is_overdue.then(|| self.clock.get()));
        self.saved = Some(wanted);
        match wanted {
            _ if wanted == saved => {}
            Some(time) => self.table.insert(&(), time),
            None => _ = self.table.remove(&()),
        }
    }
}
