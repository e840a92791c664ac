//! Following the changelogs of a new task's parents, while those still run.
//!
//! Each parent is replayed into a [`Task`] of the old generation, which never runs. In its changelog, each of
//! the job's stores gives way to a [`StoreCopy`] that writes into the new task's own store. The new task
//! commits those entries as it goes, so little is left to write when the parents close. It leaves two kinds
//! of store in the old task: those that are [taken over whole](super::ancestors), and those that are merged at
//! the handover.
//!
//! An instance that ends before the handover leaves a partial copy. The next one deletes that, and starts again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use tagline_state::{BlockStore, KeyFilter, SharedStore, StoreCopy, dropped_store};

use crate::graph::NamedStore;
use crate::graph::division::{Division, KeyHasher};
use crate::plan::PlannedJob;
use crate::task::operator_chain::OperatorChain;
use crate::task::{Task, TaskError};

pub(super) struct Parent {
    pub task: Task,
    pub copies: Vec<Copied>,
    /// Each of the child's arenas that is taken over whole, with the parent's.
    pub arenas: Vec<(SharedStore, SharedStore)>,
    /// The numbers of all of the parent's arenas that some child takes over whole.
    pub bequeathed: Vec<usize>,
}

/// One of a child's stores, as far as it comes from one parent.
pub(super) struct Copied {
    name: String,
    pub target: SharedStore,
    pub copy: Rc<RefCell<StoreCopy>>,
    /// Set if the parent has an entry that by its key is not.
    is_misplaced: Rc<Cell<bool>>,
}

/// Whether a store can be left in its changelog. Its entries must expire or be seldom read, or that changelog
/// would be needed all the time, and the job must announce their keys. After a shuffle, a later rescale may have to copy it.
fn stays_behind(state: &NamedStore, store: &SharedStore) -> bool {
    let may_stay = |it: &mut BlockStore| it.is_on_demand && (!state.is_table || it.is_seldom_read);
    state.stage == 0 && store.borrow_mut().as_arena().is_some_and(may_stay)
}

/// Says whether an entry is for the task with this index, if that runs `stage`. Without a hasher all are.
fn keys_of(
    wiring: &Rc<PlannedJob>,
    index: u32,
    stage: usize,
    hasher: Option<&KeyHasher>,
) -> KeyFilter {
    let (wiring, hasher) = (wiring.clone(), hasher.cloned());
    let (_, number) = wiring.locate(index);
    Box::new(move |key| {
        hasher.iter().all(|hash| wiring.layout.stages[stage].task_for(hash(key)) == number)
    })
}

impl Task {
    /// The old tasks whose changelogs it wants replayed into them, for as long as it has yet to take over.
    /// They may also want to [fetch](Task::fetch_indexes) their indexes.
    pub fn parents(&mut self) -> impl Iterator<Item = &mut Task> {
        self.handover.parents.iter_mut().map(|parent| &mut parent.task)
    }

    /// Whether the replay of this parent may start with its [recent markers](Task::recent_start).
    pub fn needs_only_recent_markers_of(&self, parent: usize) -> bool {
        !self.handover.follows_all && !self.handover.parents[parent].arenas.is_empty()
    }

    /// Whether it has committed enough of what it has copied to be given more of its parents' markers.
    pub fn wants_markers_of_parents(&self) -> bool {
        !self.is_blocked()
    }

    /// Notes that all replays have caught up, and have their indexes. Says no if they began too late. It then
    /// has new [parents](Task::parents), which must be replayed afresh.
    pub fn note_parents_followed(&mut self) -> Result<bool, TaskError> {
        for (number, Parent { task, copies, .. }) in self.handover.parents.iter().enumerate() {
            if let Some(copied) = copies.iter().find(|it| it.is_misplaced.get()) {
                return Err(TaskError::MisplacedEntry(copied.name.clone()));
            }
            let is_partial = copies.iter().any(|it| it.copy.borrow().lacks_older_entries());
            if !self.needs_only_recent_markers_of(number) {
                if is_partial || !task.markers.has_replayed(task.changelog.needed_from()) {
                    return Err(TaskError::Lost(task.changelog()));
                }
            } else if is_partial {
                self.handover.follows_all = true;
                return self.begin_inheriting().map(|()| false);
            }
        }
        self.handover.is_ready = true;
        Ok(true)
    }

    pub(super) fn begin_inheriting(&mut self) -> Result<(), TaskError> {
        // Moving state takes all of it, which is best read while the parents still run.
        self.handover.follows_all |= self.places_keys_anew();
        let wiring = self.wiring.clone();
        let ancestry = wiring.ancestry.as_ref().ok_or(TaskError::RescaleUndone)?;
        let states = self.lanes.iter().flat_map(|lane| &lane.graph.stores);
        states.flat_map(NamedStore::inherited_parts).for_each(|store| store.borrow_mut().clear());
        self.lanes.iter_mut().flat_map(|lane| &mut lane.sorters).for_each(|it| it.clear());
        let (stages, number) = wiring.locate(self.id.index);
        let parents = stages.flat_map(|stage| {
            let first = ancestry.old.layout.stages[stage].first_task;
            ancestry.parents[stage][number as usize].iter().map(move |parent| first + parent)
        });
        let parents = BTreeSet::from_iter(parents).into_iter().chain(self.watermark_donors());
        let parents = parents.map(|it| self.follow(&ancestry.old, it));
        self.handover.parents = parents.collect::<Result<_, _>>()?;
        Ok(())
    }

    /// Whether a stage's keys are dealt out afresh in this rescale. Otherwise its lanes are inherited whole.
    pub(super) fn is_regrouped(&self, stage: usize) -> bool {
        let tasks = |wiring: &PlannedJob| wiring.layout.stages[stage].tasks;
        stage > 0 && self.wiring.ancestry.iter().any(|it| tasks(&it.old) != tasks(&self.wiring))
    }

    /// The index of its lane that comes from this lane of one of its parents, if any does.
    pub(super) fn heir_of(&self, lane: &OperatorChain) -> Option<usize> {
        let is_heir = |own: &OperatorChain| {
            own.stage == lane.stage && (own.stage > 0 || own.writable == lane.writable)
        };
        self.lanes.iter().position(is_heir)
    }

    fn follow(&self, old: &Rc<PlannedJob>, index: u32) -> Result<Parent, TaskError> {
        let mut task = Task::new(&self.handover.definition, old.clone(), index)?;
        task.attach(&self.handover.memory);
        let (mut copies, mut arenas, mut bequeathed) = (Vec::new(), Vec::new(), Vec::new());
        let mut stand_ins = std::collections::BTreeMap::<*const (), SharedStore>::new();
        for lane in &task.lanes {
            let (heir, is_whole) = (self.heir_of(lane), !self.is_regrouped(lane.stage));
            for (at, state) in lane.graph.stores.iter().enumerate() {
                for (part, store) in state.inherited_parts().enumerate() {
                    let stays = stays_behind(state, store);
                    bequeathed.extend(task.changelog.number_of(store).filter(|_| stays));
                    let own = heir.and_then(|lane| {
                        self.lanes[lane].graph.stores[at].inherited_parts().nth(part)
                    });
                    let stand_in = match (own, &state.division) {
                        (None, _) => dropped_store(),
                        (Some(own), _) if stays => {
                            arenas.push((own.clone(), store.clone()));
                            continue;
                        }
                        (Some(own), _) if is_whole => {
                            self.copy(&task, state, own, None, &mut copies)
                        }
                        (Some(own), Division::ByKey(hasher)) => {
                            self.copy(&task, state, own, Some(hasher), &mut copies)
                        }
                        (Some(_), Division::Impossible(reason)) => {
                            return Err(TaskError::Reshaped(format!(
                                "its state {:?} {reason}",
                                state.name
                            )));
                        }
                        (Some(_), _) => continue,
                    };
                    stand_ins.insert(Rc::as_ptr(store).cast(), stand_in);
                }
            }
        }
        task.changelog.replace(|store| stand_ins.remove(&Rc::as_ptr(store).cast()));
        Ok(Parent { task, copies, arenas, bequeathed })
    }

    /// Adds a copy of a part of a parent's `state` into `target`, and gives it.
    fn copy(
        &self,
        parent: &Task,
        state: &NamedStore,
        target: &SharedStore,
        hasher: Option<&KeyHasher>,
        copies: &mut Vec<Copied>,
    ) -> SharedStore {
        let keys = |task: &Task| keys_of(&task.wiring, task.id.index, state.stage, hasher);
        let (ours, theirs, is_misplaced) = (keys(self), keys(parent), Rc::new(Cell::new(false)));
        let has_found_one = is_misplaced.clone();
        let keeps = Box::new(move |key: &[u8]| {
            has_found_one.update(|before| before || !theirs(key));
            ours(key)
        });
        let copy = Rc::new(RefCell::new(StoreCopy::new(target.clone(), keeps, keys(parent))));
        let (name, target) = (state.name.clone(), target.clone());
        copies.push(Copied { name, target, copy: copy.clone(), is_misplaced });
        copy
    }
}
