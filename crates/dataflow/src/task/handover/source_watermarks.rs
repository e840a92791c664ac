//! The watermark at which a partition starts, if a rescale adds it to an input.
//!
//! Each partition decides which of its events are late. One that started with no watermark would take an event
//! for a closed window as punctual, and the window would be written again. So a task that closes saves the
//! watermarks of its partitions, and a new partition starts at the least of those in the same stream. No receiver's
//! watermark has passed that. The old tasks report theirs to the controller, which puts the least in the catalog.
//!
//! Before format 22, a task follows all old tasks for that if the job sets late events apart. Otherwise only its
//! parents' partitions count then.

use std::collections::BTreeMap;

use tagline_log::Tag;
use tagline_metadata::InputWatermarks;
use tagline_state::{Table, Time};

use super::parents::Parent;
use crate::task::Task;
use crate::task::handover::Handover;
use crate::task::inputs::Input;
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;
use crate::task::marker::Markers;
use crate::task::plan::TaskPlan;
use crate::task::watermarks::ENDED;
use crate::watermark::Watermark;

/// A partition's key in [`Task::received`]. No stream has space 0, so it is above the number of any shuffle.
fn key(partition: Tag) -> usize {
    (partition.space() as usize) << u32::BITS | partition.index() as usize
}

/// Raises a partition's watermark to a time that none of its records shows, and has the next commit keep that.
pub(in crate::task) fn raise_partition(
    received: &mut Table<usize, Time>,
    partition: Tag,
    clock: &Watermark,
    to: Time,
) {
    if to > clock.get() {
        clock.raise(to);
        received.insert(&key(partition), to);
    }
}

pub(in crate::task) fn resume_source_watermarks(
    lanes: &Lanes,
    inputs: &Inputs,
    received: &mut Table<usize, Time>,
) {
    for (tag, clock) in lanes.source_clocks(inputs) {
        received.get(&key(tag)).inspect(|time| clock.raise(**time));
    }
}

impl Handover {
    /// Whether it cannot take over until the controller has said where its new partitions start.
    pub(super) fn awaits_watermarks(&self, planned: &TaskPlan, lanes: &Lanes) -> bool {
        planned.ancestry.iter().any(|it| it.gathers_watermarks)
            && self.least_watermarks.is_none()
            && planned.needs_all_watermarks(lanes)
    }

    /// What it tells the controller for that, once its closing marker is saved.
    pub(super) fn closing_watermarks(
        &self,
        inputs: &Inputs,
        markers: &Markers,
        received: &Table<usize, Time>,
    ) -> Option<InputWatermarks> {
        let is_closed = self.has_ended() && markers.is_saved_to(markers.end());
        (is_closed && self.gathers_watermarks).then(|| {
            let (mut saved, mut least) = (BTreeMap::new(), InputWatermarks::new());
            received.for_each(|key, &time| saved.extend([(key, time)]));
            for (tag, _) in inputs.partitions() {
                let time = saved.get(&key(tag)).copied().unwrap_or(Time::MIN);
                least.entry(tag.space()).and_modify(|it| *it = time.min(*it)).or_insert(time);
            }
            least
        })
    }
}

impl Lanes {
    /// Its partitions, each with its watermark.
    fn source_clocks(&self, inputs: &Inputs) -> BTreeMap<Tag, Watermark> {
        let clocks = inputs.roles.iter().filter_map(|(&tag, &(_, input))| {
            let Input::Source { lane, inlet } = input else { return None };
            Some((tag, self[lane].graph.inlets[inlet].clock.clone()))
        });
        clocks.collect()
    }
}

impl TaskPlan {
    fn needs_all_watermarks(&self, lanes: &Lanes) -> bool {
        let ((stages, number), graph) = (self.place(), &lanes[0].graph);
        self.ancestry.iter().any(|it| it.heirs_of_all(graph, stages.start).contains(&number))
    }

    /// The old tasks that it follows only for their watermarks.
    pub(super) fn watermark_donors(&self, lanes: &Lanes) -> Vec<u32> {
        let (stages, number) = self.place();
        let Some(ancestry) = &self.ancestry else { return Vec::new() };
        if ancestry.gathers_watermarks || !self.needs_all_watermarks(lanes) {
            return Vec::from_iter(ancestry.donor(stages.start, number));
        }
        let parents = &ancestry.parents[0][number as usize];
        ancestry.old.layout.stages[0].indexes().filter(|it| !parents.contains(it)).collect()
    }

    /// Whether one of its inputs goes on from the watermark that it had in the old generation.
    pub(super) fn keeps_watermark_of(&self, tag: Tag, lanes: &Lanes, inputs: &Inputs) -> bool {
        let (_, Input::Source { inlet, .. }) = inputs.roles[&tag] else { return true };
        self.carryover()
            .is_none_or(|it| it.watermarks.contains(&lanes.graph().inlets[inlet].stream))
    }
}

impl Task {
    /// Called just before it closes.
    pub(super) fn save_source_watermarks(&mut self) {
        if self.handover.hands_over_time {
            for (tag, clock) in self.lanes.source_clocks(&self.inputs) {
                self.received.insert(&key(tag), clock.get());
            }
            self.step.outbox.state_bytes = self.changelog.pending_bytes();
        }
    }

    pub(super) fn inherit_source_watermarks(&mut self, parents: &[Parent]) {
        self.announcement_receiver.inherit(parents.iter().map(|it| &it.task.announcement_receiver));
        let (mut saved, mut least) = (BTreeMap::new(), BTreeMap::<u32, Option<Time>>::new());
        for Parent { task, .. } in parents {
            task.received.for_each(|key, &time| saved.extend([(key, time)]));
            for (tag, _) in task.inputs.partitions() {
                let time = saved.get(&key(tag)).copied();
                least.entry(tag.space()).and_modify(|it| *it = time.min(*it)).or_insert(time);
            }
        }
        let gathered = self.handover.least_watermarks.iter().flatten();
        least.extend(gathered.map(|(&space, &time)| (space, Some(time))));
        for tag in self.lanes.source_clocks(&self.inputs).into_keys() {
            if !self.planned.keeps_watermark_of(tag, &self.lanes, &self.inputs) {
                continue;
            }
            let inherited = || least.get(&tag.space())?.filter(|&it| it < ENDED);
            let time = saved.get(&key(tag)).copied().or_else(inherited);
            time.into_iter().for_each(|time| self.received.insert(&key(tag), time));
        }
    }
}
