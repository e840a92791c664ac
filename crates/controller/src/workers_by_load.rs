//! What each worker carries, and some workers in order of that.

use std::collections::{BTreeMap, BTreeSet};

use tagline_metadata::{TaskId, WorkerId};

use super::weights::Weight;

/// What one task adds to its worker's load.
#[derive(Clone, Copy)]
pub(super) struct TaskLoad {
    /// The first task of its stage.
    pub stage: TaskId,
    pub weight: Weight,
}

/// The tasks of one worker.
#[derive(Default)]
pub(super) struct WorkerLoad {
    weight: Weight,
    /// The total weight of those of each stage.
    stages: BTreeMap<TaskId, i64>,
}

impl WorkerLoad {
    pub fn add(&mut self, task: TaskLoad, times: i64) {
        self.weight.add(task.weight, times);
        *self.stages.entry(task.stage).or_default() += task.weight.total() as i64 * times;
    }

    fn of_stage(&self, stage: TaskId) -> i64 {
        self.stages.get(&stage).copied().unwrap_or(0)
    }
}

/// Workers in order of their total load. Equal loads keep the order in which they were given.
pub(super) struct WorkersByLoad<'a> {
    loads: &'a mut BTreeMap<WorkerId, WorkerLoad>,
    ranks: BTreeMap<WorkerId, usize>,
    order: BTreeSet<(u64, usize, WorkerId)>,
}

impl<'a> WorkersByLoad<'a> {
    pub fn new(workers: &[WorkerId], loads: &'a mut BTreeMap<WorkerId, WorkerLoad>) -> Self {
        let ranks: BTreeMap<_, _> = workers.iter().copied().zip(0..).collect();
        let order = ranks
            .iter()
            .map(|(&id, &rank)| (loads.entry(id).or_default().weight.total(), rank, id));
        Self { order: order.collect(), loads, ranks }
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.ranks.contains_key(&worker)
    }

    pub fn load(&self, worker: WorkerId) -> u64 {
        self.loads[&worker].weight.total()
    }

    pub fn lightest_first(&self) -> impl DoubleEndedIterator<Item = WorkerId> {
        self.order.iter().map(|&(.., worker)| worker)
    }

    /// The lightest worker in all, in each part of a weight, and in this stage.
    pub fn lightest_in_any_way(&self, stage: TaskId) -> Vec<WorkerId> {
        let in_part = |part| self.lightest_first().min_by_key(|it| self.loads[it].weight.0[part]);
        let in_stage = self.lightest_first().min_by_key(|it| self.loads[it].of_stage(stage));
        let mut lightest = Vec::from_iter(self.lightest_first().next());
        for worker in (0..3).filter_map(in_part).chain(in_stage) {
            lightest.extend(Some(worker).filter(|worker| !lightest.contains(worker)));
        }
        lightest
    }

    /// How much more even the pool would be if `task` moved, if that is worth a move.
    pub fn gain(&self, task: TaskLoad, from: WorkerId, to: WorkerId) -> Option<i64> {
        let (from, to) = (&self.loads[&from], &self.loads[&to]);
        task.weight.gain(
            from.weight,
            to.weight,
            from.of_stage(task.stage) - to.of_stage(task.stage),
        )
    }

    pub fn add(&mut self, worker: WorkerId, task: TaskLoad, times: i64) {
        let (rank, load) = (self.ranks[&worker], self.loads.entry(worker).or_default());
        self.order.remove(&(load.weight.total(), rank, worker));
        load.add(task, times);
        self.order.insert((load.weight.total(), rank, worker));
    }
}
