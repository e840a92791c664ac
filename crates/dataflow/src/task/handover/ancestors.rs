//! State that stays in the changelogs of earlier generations, until it has expired.
//!
//! A task fetches those blocks as it does its own, from the changelog that has them. Several tasks may depend
//! on one old changelog. So each of its arenas has a hold there, which rises as that arena's blocks expire, and
//! the task that has the first of them trims. A changelog that was moved is held and trimmed on each of its homes, since
//! a shard trims only what was logged on it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tagline_log::{HolderId, Position, Stamp, Tag};
use tagline_state::{BlockStore, Fetch, SharedStore};

use super::parents::{Parent, stays_behind};
use crate::task::handover::Handover;
use crate::task::lanes::Lanes;
use crate::task::plan::TaskPlan;
use crate::task::{HoldsAndTrims, Task, TaskError, archives};
use tagline_state::Changelog;

/// How many inherited blocks one turn writes again.
const ADOPTED_BLOCKS: usize = 16;

/// An earlier task that had one of this task's arenas.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Ancestor {
    /// What this task's commits call the arena.
    arena: usize,
    changelog: Tag,
    /// What that changelog's commits call it.
    logged_as: usize,
    /// The closing marker.
    last: Position,
    /// If this task trims that changelog, all the arenas that have holds on it.
    holders: Vec<usize>,
}

/// Takes over its parents' arenas that stay behind, and gives the tasks that had them.
pub(super) fn take_over_arenas(
    parents: &[Parent],
    planned: &TaskPlan,
    changelog: &Changelog,
) -> Result<Vec<Ancestor>, TaskError> {
    let mut ancestors = Vec::new();
    for Parent { task, arenas, bequeathed, .. } in parents {
        if !task.changelog.arenas().all(|arena| arena.is_restored()) {
            return Err(TaskError::Lost(task.changelog()));
        }
        let mut earlier = task.handover.store.read(|saved| saved.ancestors.clone());
        earlier.retain(|it| planned.job.lineage.changelogs.contains(&it.changelog));
        for (ours, theirs) in arenas {
            let numbers = changelog.number_of(ours).zip(task.changelog.number_of(theirs));
            let (arena, logged_as) = numbers.expect("both are arenas");
            let older = earlier.iter().filter(|it| it.arena == logged_as);
            ancestors.extend(older.map(|it| Ancestor { arena, ..it.clone() }));
            let holders = if bequeathed[0] == logged_as { bequeathed.clone() } else { Vec::new() };
            let (changelog, last) = (task.changelog(), task.last_replayed);
            ancestors.push(Ancestor { arena, changelog, logged_as, last, holders });
            let (mut ours, mut theirs) = (ours.borrow_mut(), theirs.borrow_mut());
            let (ours, theirs) = ours.as_arena().zip(theirs.as_arena()).expect("both are arenas");
            ours.take_over(theirs);
        }
    }
    Ok(ancestors)
}

/// Shows `look` the arena of an ancestor, unless an upgrade has dropped it.
fn with_arena<T>(
    ancestor: &Ancestor,
    look: impl FnOnce(&mut BlockStore) -> T,
    changelog: &Changelog,
) -> Option<T> {
    changelog.logged_as(ancestor.arena)?.borrow_mut().as_arena().map(look)
}

/// The first marker of an ancestor that is still needed, if any is.
fn first_needed(ancestor: &Ancestor, changelog: &Changelog) -> Option<Stamp> {
    let first = with_arena(ancestor, |arena| arena.first_inherited(), changelog)?;
    first.filter(|&stamp| stamp <= ancestor.last.stamp)
}

impl Handover {
    /// Tells each arena which of the blocks that a replay has found are not in the task's own changelog.
    pub(in crate::task) fn note_inherited_blocks(&self, changelog: &Changelog) {
        self.store.read(|saved| {
            for ancestor in &saved.ancestors {
                with_arena(ancestor, |arena| arena.note_inherited(ancestor.last.stamp), changelog);
            }
        });
    }

    /// The same fetch, from the changelog that has its span.
    pub(in crate::task) fn route(&self, fetch: Fetch) -> Fetch {
        let has_span =
            |it: &&Ancestor| it.arena == fetch.logged_as && fetch.span.from <= it.last.stamp;
        self.store.read(|saved| match saved.ancestors.iter().find(has_span) {
            Some(ancestor) => fetch.from_ancestor(ancestor.changelog, ancestor.logged_as),
            None => fetch,
        })
    }

    /// The tags of earlier generations that still have some of its state: changelogs and archives.
    pub(super) fn needed_changelogs(
        &self,
        planned: &TaskPlan,
        lanes: &Lanes,
        changelog: &Changelog,
    ) -> BTreeSet<Tag> {
        let mut tags = archives::used_tags(lanes);
        tags.retain(|tag| tag.space() != planned.job.first_space);
        self.store.read(|saved| {
            let needed = saved.ancestors.iter().filter(|it| first_needed(it, changelog).is_some());
            needed.map(|ancestor| ancestor.changelog).chain(tags.iter().copied()).collect()
        })
    }

    /// Adds what lets the log forget the expired parts of old changelogs. During a rescale there is nothing,
    /// since some task may have yet to read one of them.
    pub(in crate::task) fn pin_ancestors(&self, pins: &mut HoldsAndTrims, changelog: &Changelog) {
        let Some(kept) = self.kept_changelogs.as_ref().filter(|it| !it.is_empty()) else {
            return;
        };
        let ancestors = self.store.read(|saved| saved.ancestors.clone());
        for ancestor in &ancestors {
            let &Ancestor { changelog: tag, logged_as, last, ref holders, .. } = ancestor;
            let Some(homes) = kept.get(&tag) else { continue };
            let needless_through =
                first_needed(ancestor, changelog).map_or(last.stamp, Stamp::previous);
            for &shard in BTreeSet::from_iter(homes.iter().chain([&last.shard])) {
                let hold = |arena: usize, stamp| (shard, HolderId(arena as u64), tag, stamp);
                pins.holds.push(hold(logged_as, needless_through));
                pins.holds.extend(holders.iter().map(|&arena| hold(arena, Stamp::ZERO)));
                pins.trims.extend(holders.first().map(|_| (shard, tag, last.stamp)));
            }
        }
    }

    /// Whether a tag is of its own generation, or is an old one that it may trim.
    pub(in crate::task) fn may_trim(&self, tag: Tag, planned: &TaskPlan) -> bool {
        tag.space() == planned.job.first_space
            || self.kept_changelogs.iter().any(|it| it.contains_key(&tag))
    }
}

impl Task {
    /// Writes some inherited blocks again, of the stores that its version no longer leaves behind. The next rescale
    /// copies those, and can do so only from the task's own changelog. Says whether more are left.
    pub(in crate::task) fn adopt_inherited_blocks(&mut self) -> bool {
        let states = self.lanes.iter().flat_map(|lane| &lane.graph.stores);
        let parts = states.flat_map(|state| state.inherited_parts().map(move |it| (state, it)));
        let is_inherited = |store: &SharedStore| {
            store.borrow_mut().as_arena().is_some_and(|it| it.first_inherited().is_some())
        };
        let mut adopted = parts.filter(|(state, it)| is_inherited(it) && !stays_behind(state, it));
        let Some((_, store)) = adopted.next() else { return false };
        for _ in 0..if self.is_blocked() || self.is_fetching() { 0 } else { ADOPTED_BLOCKS } {
            if is_inherited(store) {
                store.borrow_mut().renew_oldest();
            }
        }
        true
    }

    /// A store that is no longer on demand may still have blocks in earlier changelogs, and nothing announces its keys.
    pub(in crate::task) fn load_unannounced_state(&mut self) {
        if self.changelog.arenas().any(|arena| !arena.is_on_demand && !arena.is_all_here()) {
            self.load_all_state();
        }
    }

    /// Has a task that has just resumed fetch every block that its own changelog lacks, before it does
    /// anything else. That is for a job that uses keys which it has not announced.
    pub fn load_all_state(&mut self) {
        if !self.handover.is_paused() {
            self.changelog.arenas().for_each(|mut arena| arena.fetch_all());
            self.handover.is_loading = self.is_fetching();
        }
    }
}
