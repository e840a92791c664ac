//! What a new task reads of the old generation's tags, until all old senders have closed.
//!
//! A parent's tag also has events for the task's siblings, which it passes over. It reads that tag in one feed
//! with its own, and an old sender is on the same shard as its children, so a sender's events keep their order.
//!
//! Watermarks and ages are kept for each *new* sender. Until one has spoken, it counts as having said the least
//! of what its parents have.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tagline_log::{Slice, SliceMeta, Tag};
use tagline_state::encoding::{DecodeError, take};
use tagline_state::{Age, Time};

use super::{CLOSING, Phase};
use crate::graph::InputGroup;
use crate::graph::OperatorContext;
use crate::graph::forward::{ItemHeader, ItemKind};
use crate::plan::PlannedJob;
use crate::task::forwarding::Channel;
use crate::task::handover::Handover;
use crate::task::inputs::Input;
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;
use crate::task::plan::TaskPlan;
use crate::task::watermarks::ENDED;
use crate::task::{Origin, Task};

/// What each old sender has said last, in each tag of watermarks or ages. It is not saved: the new senders
/// will speak for themselves.
pub(super) type OldSenders = BTreeMap<(Tag, u32), Time>;

/// Takes an item from the front of a slice, and says whether it is for this task.
fn is_next_item_own(
    input: Input,
    items: &mut &[u8],
    planned: &TaskPlan,
    lanes: &Lanes,
    step: &OperatorContext,
) -> Result<bool, DecodeError> {
    let (graph, stage) = (&lanes[input.lane()].graph, lanes[input.lane()].stage);
    let Input::Events { shuffle: carrier, .. } = input else {
        let (ItemHeader { partition, kind, .. }, _) = ItemHeader::take(items)?;
        match kind {
            ItemKind::Event(number) => {
                (graph.forwards.get(number).ok_or(DecodeError)?.receive)(None, items)?
            }
            ItemKind::Entry(number) => {
                (graph.movers.get(number).ok_or(DecodeError)?.receive)(None, items)?
            }
        }
        return Ok(lanes.iter().any(|lane| lane.stage == 0 && lane.writable[0] == partition));
    };
    let link = graph.shuffles[carrier].link.get().expect("it was linked");
    if !link.take_rises(items)?.is_empty() {
        return Ok(true);
    }
    let (shuffle, _) = link.take_header(items, &mut Vec::new())?;
    let hash = (graph.shuffles.get(shuffle).ok_or(DecodeError)?.hash_next)(step, items)?;
    let (_, number) = planned.place();
    Ok(!planned.is_regrouped(stage, stage) || planned.layout.stages[stage].task_for(hash) == number)
}

impl Handover {
    /// Whether one of its inputs is a tag of the old generation.
    #[inline]
    pub(in crate::task) fn is_old(&self, tag: Tag, planned: &TaskPlan) -> bool {
        self.phase == Phase::Draining
            && tag.is_shared()
            && tag.space() < planned.job.first_space
            && Some(tag) != planned.job.returned_rejects()
    }

    /// Whether a slice is for [`Task::receive_for_handover`].
    #[inline]
    pub(in crate::task) fn is_for_handover(
        &self,
        input: Input,
        slice: &Slice,
        planned: &TaskPlan,
    ) -> bool {
        self.is_old(slice.tag, planned)
            || matches!(input, Input::Events { .. }) && slice.data.len() == CLOSING.len()
    }

    /// Whether it has had the closing slice of every sender, in those of its tags of events that are `wiring`'s.
    pub(super) fn have_senders_closed(
        &self,
        planned: &PlannedJob,
        lanes: &Lanes,
        inputs: &Inputs,
    ) -> bool {
        let mut roles =
            inputs.roles.iter().filter(|(tag, _)| planned.job.spaces().contains(&tag.space()));
        roles.all(|(tag, &(_, input))| {
            let Input::Events { lane, .. } = input else { return true };
            let senders = planned.layout.stages[lanes[lane].stage - 1].tasks;
            self.store.read(|saved| saved.closings.get(tag) == Some(&senders))
        })
    }
}

impl Task {
    /// Adds those of the old generation's tags to its inputs that it has a use for and are wanted, and gives them.
    pub(super) fn add_old_inputs(&mut self, is_wanted: impl Fn(Tag) -> bool) -> BTreeSet<Tag> {
        let (Some(ancestry), mut found) = (&self.planned.ancestry, Vec::new()) else {
            return BTreeSet::new();
        };
        let (old, (_, number)) = (&ancestry.old, self.planned.place());
        let parents = |stage: usize| ancestry.parents[stage][number as usize].iter().copied();
        for (&own, &role) in &self.inputs.roles {
            let stage = self.lanes[role.1.lane()].stage;
            let tags = match role.1 {
                // A job that is replaced empties its own shuffles.
                Input::Events { .. } | Input::Watermarks { .. } if ancestry.carryover.is_some() => {
                    continue;
                }
                Input::Events { shuffle, .. } => {
                    parents(stage).map(|it| old.events(shuffle, stage, it)).collect()
                }
                Input::Watermarks { shuffle, .. } if self.aging.hears(own) => {
                    vec![old.ages(shuffle, stage)]
                }
                Input::Watermarks { shuffle, .. } => vec![old.watermarks(shuffle, stage)],
                Input::Forwarded(Channel::Items) => {
                    parents(0).map(|it| old.job.forwarded(it)).collect()
                }
                Input::Source { .. } | Input::Forwarded(_) | Input::ReturnedRejects => Vec::new(),
            };
            found.extend(tags.into_iter().filter(|&tag| is_wanted(tag)).map(|tag| (tag, role)));
        }
        found.iter().for_each(|&(tag, (feed, input))| self.inputs.add(tag, feed, input));
        found.into_iter().map(|(tag, _)| tag).collect()
    }

    /// Takes the items of a slice at these offsets, or as many as the turn allows. Gives how many.
    #[cold]
    pub(in crate::task) fn receive_for_handover(
        &mut self,
        input: Input,
        slice: &Slice,
        offsets: Range<u64>,
    ) -> Result<u64, DecodeError> {
        match input {
            _ if offsets.is_empty() => return Ok(0),
            Input::Events { .. } if slice.data.len() == CLOSING.len() => {
                *self.handover.store.table.entry(&()).closings.entry(slice.tag).or_default() += 1;
            }
            Input::Watermarks { lane, shuffle } => {
                let (old, mut data) = (self.planned.old_plan(), &slice.data[..]);
                let is_age = slice.tag == old.ages(shuffle, self.lanes[lane].stage);
                let sender = take(&mut data)?;
                if is_age {
                    let lane = &mut self.lanes[lane];
                    lane.raise_age(Age { logged: take(&mut data)?, ..lane.age });
                    self.aging.note_forwarded_age(&self.lanes, &mut self.commit_policy);
                    self.aging.note_unsaved();
                }
                self.note_old_sender(slice.tag, shuffle, sender, take(&mut data)?)?;
            }
            _ => return self.receive_own_share(input, slice, offsets),
        }
        Ok(1)
    }

    /// Takes each run of items that are its own as if that were a whole slice, and passes over the rest.
    fn receive_own_share(
        &mut self,
        input: Input,
        slice: &Slice,
        offsets: Range<u64>,
    ) -> Result<u64, DecodeError> {
        let (mut rest, mut runs) = (&slice.data[..], Vec::<(Range<u64>, &[u8])>::new());
        for offset in slice.mark.offset..offsets.end {
            let items = rest;
            if is_next_item_own(input, &mut rest, &self.planned, &self.lanes, &self.step)?
                && offset >= offsets.start
            {
                match runs.last_mut().filter(|(run, _)| run.end == offset) {
                    Some((run, _)) => run.end += 1,
                    None => runs.push((offset..offset + 1, items)),
                }
            }
        }
        for (Range { start, end }, items) in runs {
            let step = &mut self.step;
            let taken = match (input, &mut self.forwarding) {
                (Input::Events { lane, shuffle }, _) => {
                    let origin = |taken| Origin::new(slice.tag, slice.shard, start + taken);
                    let admit = |taken| (start + taken < end).then(|| origin(taken));
                    self.lanes[lane].receive(
                        step,
                        &mut self.watermark_mergers,
                        (shuffle, items),
                        0,
                        admit,
                    )?
                }
                (_, forwarding) => {
                    let mark = SliceMeta { offset: start, ..slice.mark };
                    let run = Slice { mark, data: slice.data.slice_ref(items), ..*slice };
                    let forwarding = forwarding.as_mut().expect("made together");
                    forwarding.receive(
                        &mut self.lanes,
                        step,
                        (Channel::Items, &run),
                        (start, end),
                    )?
                }
            };
            if start + taken < end {
                return Ok(start + taken - offsets.start);
            }
        }
        Ok(offsets.end - offsets.start)
    }

    /// Takes an old sender's watermark or settled age for a shuffle, whichever the tag has.
    fn note_old_sender(
        &mut self,
        tag: Tag,
        shuffle: usize,
        sender: u32,
        time: Time,
    ) -> Result<(), DecodeError> {
        let (from, to) =
            (self.lanes[0].graph.shuffles[shuffle].from, self.lanes[0].graph.shuffles[shuffle].to);
        let (ancestry, known) =
            (self.planned.ancestry.as_ref().ok_or(DecodeError)?, &mut self.handover.old_senders);
        // The sender may have been revived, or its child have gained a partition. If not, that soon says the same.
        if from == 0 && time >= ENDED && tag != ancestry.old.ages(shuffle, to) {
            return Ok(());
        }
        known.entry((tag, sender)).and_modify(|it| *it = time.max(*it)).or_insert(time);
        let is_age = tag == ancestry.old.ages(shuffle, to);
        let heirs = ancestry.heirs_of_all(&self.lanes[0].graph, from);
        let least_of_all = heirs.first().and_then(|_| {
            (0..ancestry.old.layout.stages[from].tasks).map(|it| known.get(&(tag, it))).min()?
        });
        let children = ancestry.children[from].get(sender as usize).ok_or(DecodeError)?;
        for &child in children.iter().chain(heirs) {
            let parents = ancestry.parents[from][child as usize].iter().copied();
            let parents = parents.chain(ancestry.donor(from, child));
            let least = match !is_age && heirs.contains(&child) {
                true => least_of_all,
                false => parents.map(|it| known.get(&(tag, it))).min().flatten(),
            };
            let Some(&least) = least else { continue };
            match is_age {
                true => self.aging.note_settled(self.planned.ages(shuffle, to), child, least)?,
                false => self.watermark_mergers.get_mut(&shuffle).ok_or(DecodeError)?.note(
                    &mut self.step,
                    child,
                    least,
                ),
            }
        }
        Ok(())
    }

    /// Takes the least that its parents had heard from each old sender.
    pub(super) fn inherit_senders(&mut self, parents: &[&Task]) {
        for shuffle in 0..self.lanes[0].graph.shuffles.len() {
            let (old, to) = (self.planned.old_plan(), self.lanes[0].graph.shuffles[shuffle].to);
            if self.lanes.iter().all(|lane| lane.stage != to) {
                continue;
            }
            let (watermarks, ages) = (old.watermarks(shuffle, to), old.ages(shuffle, to));
            let mut least = OldSenders::new();
            for parent in parents {
                let merger = parent.watermark_mergers.get(&shuffle);
                let heard = [
                    (watermarks, merger.map_or_else(Vec::new, |it| it.by_sender())),
                    (ages, parent.aging.settled_by_sender(ages)),
                ];
                for (tag, times) in heard {
                    for (sender, time) in (0..).zip(times) {
                        least
                            .entry((tag, sender))
                            .and_modify(|it| *it = time.min(*it))
                            .or_insert(time);
                    }
                }
            }
            for ((tag, sender), time) in least {
                self.note_old_sender(tag, shuffle, sender, time)
                    .expect("parents know only real senders");
            }
        }
    }

    /// Whether the old generation may have forwarded it more. The first summary of the new one follows all of that.
    pub(in crate::task) fn awaits_old_forwards(&self) -> bool {
        self.barrier_tag(InputGroup::Forwarded)
            .is_some_and(|tag| self.inputs.furthest(tag).is_none())
            && self
                .inputs
                .tags(InputGroup::Forwarded)
                .into_iter()
                .any(|tag| self.handover.is_old(tag, &self.planned))
    }

    /// Whether it has had all that the old generation sent it, and has moved any state that had to be.
    pub(super) fn is_drained(&self) -> bool {
        !(self.step.is_deferring() || self.is_moving_state() || self.awaits_old_forwards())
            && self.planned.ancestry.iter().all(|ancestry| {
                self.handover.have_senders_closed(&ancestry.old, &self.lanes, &self.inputs)
            })
    }

    /// Stops reading the old generation's tags, so that they can be deleted.
    pub(super) fn settle(&mut self, now: Duration) {
        self.end_announcements();
        let mut saved = self.handover.store.table.entry(&());
        for tag in std::mem::take(&mut saved.old_tags) {
            saved.closings.remove(&tag);
            self.inputs.remove(tag);
        }
        self.inputs.forget_passed_positions();
        saved.positions.clone_from(&self.inputs.inherited);
        drop(saved);
        self.handover.old_senders.clear();
        self.handover.enter(Phase::Settled);
        self.commit(now);
        self.prepare_handover_report();
    }

    /// Works out [`Inputs::consumed`](crate::task::inputs::Inputs::consumed) for inputs that others began.
    pub(in crate::task) fn recount_consumed(&mut self) {
        if self.handover.store.is_rescaled {
            let counts =
                self.record_offsets().map(|((tag, _), offset)| self.inputs.count(tag, 0..offset));
            self.inputs.consumed = counts.sum();
        }
    }
}
