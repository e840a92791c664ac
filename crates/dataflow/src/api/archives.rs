//! Giving a process's stores archives, and the work that those take.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tagline_state::{ArchiveStep, BlockStore, Data, Expiring, Key, Once, Time};

use super::cooling_pace::CoolingPace;
use super::process::State;
use crate::graph::annex::AnnexKind;
use crate::graph::{Graph, NamedStore, OperatorContext};
use crate::watermark::millis;

/// Workers of earlier formats cannot read the lists of an archive's inbox.
const INBOX_FORMAT: u32 = 23;
/// The fuel that one block's worth of archiving takes.
const BLOCK_FUEL: usize = 64;

pub(crate) type SharedArena = Rc<RefCell<BlockStore>>;

impl<K: Key> State<K> {
    /// Has a map move its entries to an archive in the log, once they are older than its lifetime and `after`. They
    /// then take no memory, and a takeover does not read them. A map whose grace is not much longer archives nothing.
    ///
    /// Only [`Expiring::get_archived`] finds such an entry, by its key and roughly its expiry, and it cannot be removed.
    /// [`Process::prefetch_archived`](super::Process::prefetch_archived) must announce those lookups. The map also
    /// becomes [on demand](Expiring::on_demand).
    pub fn archived<Q: Data, V: Data>(
        &mut self,
        map: Expiring<Q, V>,
        after: Duration,
    ) -> Expiring<Q, V> {
        let (arena, format) = (map.arena(), self.cluster_format());
        self.add_archive(arena.clone(), millis(after));
        let annex = arena.borrow_mut().add_inbox(move || format.has(INBOX_FORMAT));
        host_of(&mut self.graph.borrow_mut(), &arena).add_annex(AnnexKind::Merged, annex);
        map.on_demand()
    }

    /// As [`State::once`], but events go to an [archive](State::archived) after a few minutes. So the horizon costs
    /// only disk. The process must announce each check with both [`Once::prefetch`] and [`Once::prefetch_archived`].
    pub fn archived_once<Q: Data>(&mut self, name: &str) -> Once<Q> {
        self.archived_once_with_notes(name)
    }

    /// The same with a [note](Once::insert_noted) of type `N` for each event.
    pub fn archived_once_with_notes<Q: Data, N: Data + Default + PartialEq>(
        &mut self,
        name: &str,
    ) -> Once<Q, N> {
        self.noted_once(name).archived_by(|arena| self.add_archive(arena, 0))
    }

    pub(crate) fn add_archive(&mut self, arena: SharedArena, after_ms: Time) {
        let graph = &mut *self.graph.borrow_mut();
        let host = host_of(graph, &arena);
        let annexes = arena.borrow_mut().add_archive(after_ms);
        annexes.into_iter().for_each(|it| host.add_annex(AnnexKind::Merged, it));
        let stage = host.stage;
        graph.archives.push((stage, arena.clone()));
        self.archives.arenas.push(arena);
    }
}

fn host_of<'a>(graph: &'a mut Graph, arena: &SharedArena) -> &'a mut NamedStore {
    let is_it = |it: &_| std::ptr::addr_eq(Rc::as_ptr(it), Rc::as_ptr(arena));
    let host = graph.stores.iter_mut().rfind(|it| it.parts().any(is_it));
    host.expect("the map is one of this job's")
}

/// The stores of one process that have archives.
#[derive(Default)]
pub(super) struct Archives {
    pub arenas: Vec<SharedArena>,
    pace: CoolingPace,
    /// Whether any has archived something, once that has been looked up.
    has_entries: Option<bool>,
}

impl Archives {
    #[inline]
    pub fn has_entries(&mut self) -> bool {
        let has_any = |it: &SharedArena| it.borrow().latest_archived() > Time::MIN;
        *self.has_entries.get_or_insert_with(|| self.arenas.iter().any(has_any))
    }

    /// Does a turn's share of the work, given how many blocks the process's stores have ever made. Says whether more
    /// is left. No event may be waiting for its state.
    pub fn work(&mut self, step: &mut OperatorContext, blocks: u64) -> bool {
        if self.arenas.is_empty() {
            return false;
        }
        // Each block is read once and written once.
        let (mut allowed, mut has_more) = (self.pace.allow(step.now, 2 * blocks) as usize, false);
        self.has_entries = None;
        for arena in &self.arenas {
            arena.borrow_mut().sweep_archive(step.now);
            // A segment that is made during a move could take entries out of its way.
            while !step.is_moving_state {
                let ArchiveStep::Done(work, page) = arena.borrow_mut().archive_some(allowed > 0)
                else {
                    has_more |= arena.borrow().is_archiving();
                    break;
                };
                step.pages.extend(page.map(|page| (arena.clone(), page)));
                allowed =
                    if step.spend(work * BLOCK_FUEL) { allowed.saturating_sub(work) } else { 0 };
            }
        }
        self.pace.finish(step.now, has_more).inspect(|&next| step.wake_at(next));
        has_more
    }
}
