//! A task's start in a rescale: taking over lanes from the tasks that had them, its *parents*.
//!
//! 1. It replays its parents' changelogs, for its own lanes only, through their [last markers](super::closing).
//! 2. It goes on from their cursors. After a shuffle it reads their tags together with its own, and passes
//!    over the events of other lanes. A lane's old and new sender are on one shard, so one read keeps their order.
//! 3. Once every old sender has closed, it stops reading its parents' tags.
//! 4. Its markers renew whatever a takeover would have to replay from its parents. Until they have, each
//!    says that a successor must start at step 1 too.
//!
//! It has then *settled*, and differs from a task that was never rescaled only in that some blocks and
//! indexes that it may fetch are in older changelogs.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{Slice, Tag};

use super::closing::Bequest;
use super::inputs::Input;
use super::marker::{Markers, ReplayStart};
use super::watermarks::{Announcement, Gatherer, Holder};
use super::{Fault, Lane, Task};
use crate::encoding::{Misfit, take};
use crate::plan::Wiring;

/// State that is fetched on demand is left in the changelogs of at most so many earlier generations.
/// Nothing trims those, so this bounds the disk that they take.
const MAX_GENERATIONS: usize = 4;

/// The place before which all state is renewed.
pub(super) fn forsaken_before(wiring: &Wiring) -> u64 {
    wiring.earlier.iter().nth_back(MAX_GENERATIONS - 1).map_or(0, |oldest| oldest.first_place)
}

pub(super) struct Inheritance {
    /// The parents' changelogs, until the task resumes.
    parents: Vec<Markers>,
    /// What the task's report may say, as of the last commit that is known to be saved.
    oldest_changelog: Option<u32>,
    /// A later value for that, after the place up to which markers must be saved first.
    unsaved: Option<(u64, u32)>,
}

impl Inheritance {
    pub fn new(wiring: &Wiring, lanes: &[Lane]) -> Self {
        let parents = wiring.parents().into_iter().flat_map(|old| {
            let owners = BTreeSet::from_iter(lanes.iter().map(|it| old.owner(it.stage, it.number)));
            owners.into_iter().map(|index| Markers::new(old.changelog(index), old.first_place))
        });
        Self { parents: parents.collect(), oldest_changelog: None, unsaved: None }
    }

    pub fn note_saved(&mut self, markers: &Markers) {
        if let Some((_, space)) = self.unsaved.take_if(|(place, _)| markers.is_saved_to(*place))
            && self.oldest_changelog.replace(space).is_none()
        {
            tracing::debug!(changelog = %markers.tag(), "a task has settled");
        }
    }
}

impl Task {
    /// The changelogs of its parents. There are none if the job has never been rescaled.
    pub fn parent_changelogs(&self) -> Vec<Tag> {
        self.inheritance.parents.iter().map(Markers::tag).collect()
    }

    /// The state of a replay of one of its changelogs: a parent's, or else its own.
    pub(super) fn markers_of(&mut self, changelog: Tag) -> &mut Markers {
        let parent = self.inheritance.parents.iter_mut().find(|it| it.tag() == changelog);
        parent.unwrap_or(&mut self.markers)
    }

    /// Applies the next slice of its changelog, or of a parent's. All of theirs come before any of its own.
    pub fn replay(&mut self, slice: &Slice) -> Result<(), Fault> {
        let first_place = self.wiring.current.first_place;
        let follows_parents = self.inheritance.parents.iter().any(Markers::has_begun);
        let parent = self.inheritance.parents.iter_mut().find(|it| it.tag() == slice.tag);
        let (is_own, markers) = (parent.is_none(), parent.unwrap_or(&mut self.markers));
        if !markers.is_next(slice) {
            return Err(self.diverged(slice.tag, slice.shard));
        } else if is_own && follows_parents && !markers.has_begun() && slice.mark.bytes_before > 0 {
            // Another instance has settled meanwhile, and trimmed what would have followed them.
            return Err(Fault::Lost(slice.tag));
        } else if !is_own && markers.end() + slice.data.len() as u64 > first_place {
            return Err(Misfit.into());
        }
        Ok(markers.replay(slice, &mut self.changelog)?)
    }

    /// Whether it has replayed the last marker of each of its parents.
    pub fn have_parents_closed(&self) -> bool {
        self.inheritance.parents.iter().all(Markers::is_closed)
    }

    /// Whether the state of its last commit, if any, can be had only by replaying its parents too.
    pub fn needs_parents(&self) -> bool {
        self.markers.replay_start() == ReplayStart::Parents
    }

    /// Checks that each replay started early enough, and has left no block unaccounted for.
    pub fn check_replay(&self) -> Result<(), Fault> {
        let parents = self.inheritance.parents.iter().filter(|_| self.needs_parents());
        let short = parents.chain([&self.markers]).find(|markers| !markers.has_replayed_enough());
        let lacks_blocks = !self.changelog.arenas().all(|arena| arena.is_restored());
        let lost = short.or(lacks_blocks.then_some(&self.markers));
        lost.map_or(Ok(()), |markers| Err(Fault::Lost(markers.tag())))
    }

    /// Called before it resumes. If it has never committed, it goes on from where its parents stopped.
    pub(super) fn inherit(&mut self) -> Result<(), Misfit> {
        let parents = std::mem::take(&mut self.inheritance.parents);
        if parents.is_empty() || self.markers.has_committed() {
            return Ok(());
        }
        let bequests = parents.iter().map(|parent| take(&mut parent.bequest().ok_or(Misfit)?));
        let mut bequests: Vec<Bequest> = bequests.collect::<Result<_, _>>()?;
        for (shuffle, gatherer) in &mut self.gatherers {
            let had = Vec::from_iter(bequests.iter().filter_map(|it| it.watermarks.get(shuffle)));
            gatherer.inherit(&had);
        }
        let mut inputs = BTreeMap::<Tag, Vec<_>>::new();
        for Bequest { inputs: progress, backlogs, .. } in &mut bequests {
            for (tag, progress) in std::mem::take(progress) {
                inputs.entry(tag).or_default().push(progress);
            }
            backlogs.retain(|tag, _| self.inputs.roles.contains_key(tag));
            self.pacing.inherit(std::mem::take(backlogs));
        }
        inputs.into_iter().for_each(|(tag, parents)| self.inputs.inherit(tag, &parents));
        Ok(())
    }

    /// Takes a slice of a tag of watermarks, unless it is one that the task must leave to its children.
    pub(super) fn receive_watermark(
        &mut self,
        shuffle: usize,
        is_inherited: bool,
        mut slice: &[u8],
    ) -> Result<bool, Misfit> {
        let gatherer = self.gatherers.get_mut(&shuffle).expect("made together");
        let (from, to) = self.wiring.outline.shuffles[shuffle];
        let has_risen = match (take::<Announcement>(&mut slice)?, self.wiring.parents()) {
            ((sender, Some(time)), _) if is_inherited => {
                gatherer.receive(Holder::OldSender(sender), time)
            }
            ((sender, Some(time)), _) => gatherer.receive(Holder::Sender(sender), time),
            ((sender, None), Some(old)) if is_inherited => {
                let owners = &self.wiring.current.stages[from].owners;
                let children = old.stages[from].lanes_of(sender).map(|lane| owners[lane as usize]);
                gatherer.replace(sender, children)
            }
            // A sender has closed before this task did. What its children send is for this task's.
            ((_, None), _) => {
                self.close();
                return Ok(false);
            }
        };
        let lanes = self.lanes.iter_mut().filter(|lane| has_risen && lane.stage == to);
        lanes.for_each(Lane::wake_now);
        Ok(true)
    }

    /// Stops reading its parents' tags if all of their senders have closed. Says whether it did so now.
    pub(super) fn leave_parents_tags(&mut self) -> bool {
        self.inputs.has_inherited
            && !self.gatherers.values().any(Gatherer::has_old_senders)
            && self.inputs.remove(Input::is_inherited)
    }

    /// Called when all that the task has done is in markers.
    pub(super) fn review_inheritance(&mut self) {
        let is_settled = !self.inputs.has_inherited && !self.needs_parents();
        if is_settled && self.wiring.parents().is_some() && self.inheritance.unsaved.is_none() {
            let oldest = self.wiring.generation_at(self.changelog.oldest().unwrap_or(u64::MAX));
            if self.inheritance.oldest_changelog < Some(oldest.first_space) {
                self.inheritance.unsaved = Some((self.markers.end(), oldest.first_space));
                self.inheritance.note_saved(&self.markers);
            }
        }
    }

    /// See [`TaskReport::oldest_changelog`](tagline_control::TaskReport::oldest_changelog).
    pub fn oldest_changelog(&self) -> Option<u32> {
        self.inheritance.oldest_changelog
    }

    /// Takes back what it has said of its needs, until another commit is saved.
    pub(super) fn doubt_inheritance(&mut self) {
        (self.inheritance.oldest_changelog, self.inheritance.unsaved) = (None, None);
    }
}
