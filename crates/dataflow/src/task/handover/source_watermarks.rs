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

use tagline_log::{Slice, Tag};
use tagline_metadata::InputWatermarks;
use tagline_state::{Table, Time};

use super::parents::Parent;
use crate::graph::position_of;
use crate::task::Task;
use crate::task::handover::Handover;
use crate::task::inputs::Input;
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;
use crate::task::marker::Markers;
use crate::task::plan::TaskPlan;
use crate::task::watermarks::ENDED;
use crate::watermark::Watermark;

/// The first format in which a task saves from when on it has read a partition.
const FIRST_READ_FORMAT: u32 = 23;

/// A partition's key in [`Task::received`]. No stream has space 0, so it is above the number of any shuffle.
fn key(partition: Tag) -> usize {
    (partition.space() as usize) << u32::BITS | partition.index() as usize
}

/// The key there of the position from which the job has read a partition, if that is later than its first tick.
fn first_read_key(partition: Tag) -> usize {
    1 << 63 | key(partition)
}

/// Whether a tick is from before the replacement with which the job began to read a partition afresh. A new job has
/// no such ticks, so they must not show the pauses among the partition's earlier records.
pub(in crate::task) fn is_before_first_read(
    received: &mut Table<usize, Time>,
    partition: Tag,
    tick: &Slice,
) -> bool {
    received.get(&first_read_key(partition)).is_some_and(|it| position_of(tick.mark.stamp) < *it)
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

    /// How much one of its inputs has of what the old generation knew of it.
    pub(super) fn inheritance_of(&self, inlet: usize, lanes: &Lanes) -> Inheritance {
        let stream = &lanes.graph().inlets[inlet].stream;
        match self.carryover() {
            Some(it) if !it.positions.contains(stream) => Inheritance::Nothing,
            Some(it) if !it.watermarks.contains(stream) => Inheritance::Position,
            _ => Inheritance::All,
        }
    }
}

/// What a new task takes over for one input. All that the task inherits about an input must go by this.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::task) enum Inheritance {
    /// It is read as by a new job.
    Nothing,
    /// It is read on, but nothing is kept that was worked out from its events' times.
    Position,
    All,
}

impl Inheritance {
    /// The watermark that a partition goes on from. One that has ended stays so, since no record would end it again.
    pub fn watermark(self, old: Option<Time>) -> Option<Time> {
        old.filter(|&it| self == Self::All || self == Self::Position && it >= ENDED)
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
        let inheritance = |inlet| self.planned.inheritance_of(inlet, &self.lanes);
        let receivers = parents.iter().map(|it| &it.task.announcement_receiver);
        self.announcement_receiver.inherit(receivers, inheritance);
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
        let handover = parents.iter().map(|it| position_of(it.task.last_replayed.stamp)).max();
        let marks_first_read = self.lanes.graph().cluster_format.has(FIRST_READ_FORMAT);
        for (tag, _) in self.inputs.partitions() {
            let (_, Input::Source { inlet, .. }) = self.inputs.roles[&tag] else { continue };
            let inherited = || least.get(&tag.space())?.filter(|&it| it < ENDED);
            let time =
                inheritance(inlet).watermark(saved.get(&key(tag)).copied().or_else(inherited));
            time.into_iter().for_each(|time| self.received.insert(&key(tag), time));
            let first_read = match inheritance(inlet) {
                Inheritance::Nothing => handover.filter(|_| marks_first_read),
                _ => saved.get(&first_read_key(tag)).copied(),
            };
            first_read.into_iter().for_each(|it| self.received.insert(&first_read_key(tag), it));
        }
    }
}
