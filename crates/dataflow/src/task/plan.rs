//! A task's place in the plan of its job.

use std::ops::{Deref, Range};
use std::rc::Rc;

use tagline_log::Tag;
use tagline_metadata::TaskId;

use super::lanes::Lanes;
use crate::plan::{Ancestry, PlannedJob};

/// The plan of a whole job, and which of its tasks this is. It never changes.
pub(super) struct TaskPlan {
    pub id: TaskId,
    whole: Rc<PlannedJob>,
}

impl Deref for TaskPlan {
    type Target = Rc<PlannedJob>;

    fn deref(&self) -> &Rc<PlannedJob> {
        &self.whole
    }
}

impl TaskPlan {
    pub fn new(whole: Rc<PlannedJob>, index: u32) -> Self {
        Self { id: TaskId { job: whole.job.id, index }, whole }
    }

    /// The stages that the task runs, and its number among their tasks.
    pub fn place(&self) -> (Range<usize>, u32) {
        self.locate(self.id.index)
    }

    pub fn old_plan(&self) -> &PlannedJob {
        &self.ancestry.as_ref().expect("it has old inputs").old
    }

    pub fn ancestry(&self) -> &Ancestry {
        self.ancestry.as_ref().expect("it has parents")
    }

    /// Those of them that get its events.
    pub fn event_destinations(&self, lanes: &Lanes) -> impl Iterator<Item = Tag> {
        let (stages, _) = self.place();
        let graph = &lanes[0].graph;
        let shuffles = graph.shuffles.iter().enumerate().filter(|&(at, _)| graph.carrier(at) == at);
        shuffles.filter(move |(_, it)| stages.contains(&it.from)).flat_map(move |(shuffle, it)| {
            let tasks = 0..self.layout.stages[it.to].tasks;
            tasks.map(move |task| self.events(shuffle, it.to, task))
        })
    }
}
