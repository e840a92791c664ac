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
use crate::plan::carryover::StoreId;
use crate::task::handover::Handover;
use crate::task::lanes::Lanes;
use crate::task::operator_chain::OperatorChain;
use crate::task::plan::TaskPlan;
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
pub(super) fn stays_behind(state: &NamedStore, store: &SharedStore) -> bool {
    let may_stay = |it: &mut BlockStore| it.is_on_demand && (!state.is_table || it.is_seldom_read);
    state.stage == 0 && store.borrow_mut().as_arena().is_some_and(may_stay)
}

/// Says whether an entry is for the task with this index, if that runs `stage`. Without a hasher all are.
fn keys_of(
    planned: &Rc<PlannedJob>,
    index: u32,
    stage: usize,
    hasher: Option<&KeyHasher>,
) -> KeyFilter {
    let (planned, hasher) = (planned.clone(), hasher.cloned());
    let (_, number) = planned.locate(index);
    Box::new(move |key| {
        hasher.iter().all(|hash| planned.layout.stages[stage].task_for(hash(key)) == number)
    })
}

/// Adds a copy of a part of a parent's `state` into `target`, which is in this stage, and gives it.
fn copy(
    parent: &Task,
    state: &NamedStore,
    (stage, target): (usize, &SharedStore),
    hasher: Option<&KeyHasher>,
    copies: &mut Vec<Copied>,
    planned: &TaskPlan,
) -> SharedStore {
    let their_keys = || keys_of(&parent.planned, parent.planned.id.index, state.stage, hasher);
    let ours = keys_of(planned, planned.id.index, stage, hasher);
    let (theirs, is_misplaced) = (their_keys(), Rc::new(Cell::new(false)));
    let has_found_one = is_misplaced.clone();
    let keeps = Box::new(move |key: &[u8]| {
        has_found_one.update(|before| before || !theirs(key));
        ours(key)
    });
    let copy = Rc::new(RefCell::new(StoreCopy::new(target.clone(), keeps, their_keys())));
    let (name, target) = (state.name.clone(), target.clone());
    copies.push(Copied { name, target, copy: copy.clone(), is_misplaced });
    copy
}

impl Handover {
    fn follow(
        &self,
        mut task: Task,
        planned: &TaskPlan,
        lanes: &Lanes,
    ) -> Result<Parent, TaskError> {
        task.attach(&self.memory);
        let (mut copies, mut arenas, mut bequeathed) = (Vec::new(), Vec::new(), Vec::new());
        let mut stand_ins = std::collections::BTreeMap::<*const (), SharedStore>::new();
        for lane in task.lanes.iter() {
            for (at, state) in lane.graph.stores.iter().enumerate() {
                let heir = planned.heir_of(&task, lane, at, lanes).map(|(_, heir)| heir);
                for (part, store) in state.inherited_parts().enumerate() {
                    let stays = planned.is_bequeathed(lane, at, part, lanes);
                    bequeathed.extend(task.changelog.number_of(store).filter(|_| stays));
                    let own = heir.and_then(|it| Some((it.stage, it.inherited_parts().nth(part)?)));
                    let stand_in = match (own, &state.division) {
                        (None, _) => dropped_store(),
                        (Some((_, own)), _) if stays => {
                            arenas.push((own.clone(), store.clone()));
                            continue;
                        }
                        (Some(own), _) if !planned.is_regrouped(lane.stage, own.0) => {
                            copy(&task, state, own, None, &mut copies, planned)
                        }
                        (Some(own), Division::ByKey(hasher)) => {
                            copy(&task, state, own, Some(hasher), &mut copies, planned)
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
}

impl TaskPlan {
    /// Whether the keys of an old stage are dealt out afresh in a new one. Otherwise its lanes are inherited whole.
    pub(super) fn is_regrouped(&self, old_stage: usize, new_stage: usize) -> bool {
        let old = &self.ancestry().old.layout.stages[old_stage];
        new_stage > 0 && !self.layout.stages[new_stage].is_dealt_like(old)
    }

    /// The index of its lane of a stage, if that gets state from this lane of a parent.
    pub(super) fn heir_of_lane(
        &self,
        parent: &Task,
        lane: &OperatorChain,
        stage: usize,
        lanes: &Lanes,
    ) -> Option<usize> {
        let heir = lanes
            .iter()
            .position(|own| own.stage == stage && (stage > 0 || own.writable == lane.writable))?;
        let [own, theirs] = [self, &parent.planned].map(|it| it.place().1);
        let parents = self.ancestry().key_parents(lane.stage, stage).get(own as usize)?;
        parents.contains(&theirs).then_some(heir)
    }

    /// Its lane and its store that get entries from the store with this index in a parent's lane, if any do.
    pub(super) fn heir_of<'a>(
        &self,
        parent: &Task,
        lane: &OperatorChain,
        index: usize,
        lanes: &'a Lanes,
    ) -> Option<(&'a OperatorChain, &'a NamedStore)> {
        let heir = self.ancestry().heir_of(StoreId { stage: lane.stage, index })?;
        let own = &lanes[self.heir_of_lane(parent, lane, heir.stage, lanes)?];
        Some((own, &own.graph.stores[heir.index]))
    }

    /// Whether some new task takes over this part of a parent's store whole. That goes by the parent's version alone,
    /// since blocks that it has inherited itself cannot be copied.
    fn is_bequeathed(
        &self,
        lane: &OperatorChain,
        index: usize,
        part: usize,
        lanes: &Lanes,
    ) -> bool {
        let state = &lane.graph.stores[index];
        let heir = self.ancestry().heir_of(StoreId { stage: lane.stage, index });
        let heir = heir.filter(|it| it.stage == 0 && lanes[0].stage == 0);
        state.inherited_parts().nth(part).is_some_and(|it| stays_behind(state, it))
            && lane.writable[0] < self.layout.stages[0].partitions()
            && heir
                .is_some_and(|it| lanes[0].graph.stores[it.index].inherited_parts().count() > part)
    }
}

impl Task {
    /// The old tasks whose changelogs it wants replayed into them, for as long as it has yet to take over.
    /// They may also want to [fetch](Task::fetch_indexes) their indexes.
    pub fn parents(&mut self) -> impl Iterator<Item = &mut Task> {
        self.handover.parents.iter_mut().map(|parent| &mut parent.task)
    }

    /// Whether the replay of this parent may start with its [recent markers](Task::recent_start).
    pub fn needs_only_recent_markers_of(&self, parent: usize) -> bool {
        let Parent { copies, arenas, .. } = &self.handover.parents[parent];
        let gives_no_state = copies.is_empty() && self.planned.carryover().is_some();
        !self.handover.follows_all && (gives_no_state || !arenas.is_empty())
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
        self.handover.follows_all |= self.planned.places_keys_anew(&self.lanes);
        let planned = self.planned.clone();
        let ancestry = planned.ancestry.as_ref().ok_or(TaskError::RescaleUndone)?;
        let states = self.lanes.iter().flat_map(|lane| &lane.graph.stores);
        states.flat_map(NamedStore::inherited_parts).for_each(|store| store.borrow_mut().clear());
        self.lanes.iter_mut().flat_map(|lane| &mut lane.sorters).for_each(|it| it.clear());
        let (stages, number) = planned.locate(self.planned.id.index);
        let parents = match &ancestry.carryover {
            Some(carryover) => carryover.parents[self.planned.id.index as usize].clone(),
            None => Vec::from_iter(stages.flat_map(|stage| {
                let first = ancestry.old.layout.stages[stage].first_task;
                ancestry.parents[stage][number as usize].iter().map(move |parent| first + parent)
            })),
        };
        let code = match (&ancestry.carryover, ancestry.old_code.get()) {
            (None, _) => self.handover.definition,
            (Some(_), Some(&code)) => code,
            (Some(_), None) => {
                return Err(TaskError::LacksOldCode(
                    ancestry.old.job.plan.release.code.to_string(),
                ));
            }
        };
        let parents = BTreeSet::from_iter(parents)
            .into_iter()
            .chain(self.planned.watermark_donors(&self.lanes));
        let parents = parents.map(|it| {
            self.handover.follow(
                Task::new(&code, ancestry.old.clone(), it)?,
                &self.planned,
                &self.lanes,
            )
        });
        self.handover.parents = parents.collect::<Result<_, _>>()?;
        // A task of a stage that a replacement adds waits for nobody.
        self.handover.is_ready = self.handover.parents.is_empty();
        Ok(())
    }
}
