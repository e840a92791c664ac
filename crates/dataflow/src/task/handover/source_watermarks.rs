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
use crate::task::inputs::Input;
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

impl Task {
    fn needs_all_watermarks(&self) -> bool {
        let ((stages, number), graph) = (self.wiring.locate(self.id.index), &self.lanes[0].graph);
        self.wiring.ancestry.iter().any(|it| it.heirs_of_all(graph, stages.start).contains(&number))
    }

    /// Whether it cannot take over until the controller has said where its new partitions start.
    pub(super) fn awaits_watermarks(&self) -> bool {
        self.wiring.ancestry.iter().any(|it| it.gathers_watermarks)
            && self.handover.least_watermarks.is_none()
            && self.needs_all_watermarks()
    }

    /// What it tells the controller for that, once its closing marker is saved.
    pub(super) fn closing_watermarks(&self) -> Option<InputWatermarks> {
        let is_closed = self.handover.has_ended() && self.markers.is_saved_to(self.markers.end());
        (is_closed && self.handover.gathers_watermarks).then(|| {
            let (mut saved, mut least) = (BTreeMap::new(), InputWatermarks::new());
            self.received.for_each(|key, &time| saved.extend([(key, time)]));
            for (tag, _) in self.inputs.partitions() {
                let time = saved.get(&key(tag)).copied().unwrap_or(Time::MIN);
                least.entry(tag.space()).and_modify(|it| *it = time.min(*it)).or_insert(time);
            }
            least
        })
    }

    /// The old tasks that it follows only for their watermarks.
    pub(super) fn watermark_donors(&self) -> Vec<u32> {
        let (stages, number) = self.wiring.locate(self.id.index);
        let Some(ancestry) = &self.wiring.ancestry else { return Vec::new() };
        if ancestry.gathers_watermarks || !self.needs_all_watermarks() {
            return Vec::from_iter(ancestry.donor(stages.start, number));
        }
        let parents = &ancestry.parents[0][number as usize];
        ancestry.old.layout.stages[0].indexes().filter(|it| !parents.contains(it)).collect()
    }

    /// Its partitions, each with its watermark.
    fn source_clocks(&self) -> BTreeMap<Tag, Watermark> {
        let clocks = self.inputs.roles.iter().filter_map(|(&tag, &(_, input))| {
            let Input::Source { lane, inlet } = input else { return None };
            Some((tag, self.lanes[lane].graph.inlets[inlet].clock.clone()))
        });
        clocks.collect()
    }

    /// Called just before it closes.
    pub(super) fn save_source_watermarks(&mut self) {
        if self.handover.hands_over_time {
            for (tag, clock) in self.source_clocks() {
                self.received.insert(&key(tag), clock.get());
            }
            self.step.outbox.state_bytes = self.changelog.pending_bytes();
        }
    }

    /// Whether one of its inputs goes on from the watermark that it had in the old generation.
    pub(super) fn keeps_watermark_of(&self, tag: Tag) -> bool {
        let (_, Input::Source { inlet, .. }) = self.inputs.roles[&tag] else { return true };
        self.wiring
            .carryover()
            .is_none_or(|it| it.watermarks.contains(&self.graph().inlets[inlet].stream))
    }

    pub(super) fn inherit_source_watermarks(&mut self, parents: &[Parent]) {
        self.writers.inherit(parents.iter().map(|it| &it.task.writers));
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
        for tag in self.source_clocks().into_keys() {
            if !self.keeps_watermark_of(tag) {
                continue;
            }
            let inherited = || least.get(&tag.space())?.filter(|&it| it < ENDED);
            let time = saved.get(&key(tag)).copied().or_else(inherited);
            time.into_iter().for_each(|time| self.received.insert(&key(tag), time));
        }
    }

    pub(in crate::task) fn resume_source_watermarks(&mut self) {
        for (tag, clock) in self.source_clocks() {
            self.received.get(&key(tag)).inspect(|time| clock.raise(**time));
        }
    }
}
