//! Some workers, kept in order of their total load. Equal loads keep the order in which they were given.

use std::collections::{BTreeMap, BTreeSet};

use tagline_metadata::WorkerId;

use super::weights::Weight;

pub(super) struct WorkersByLoad<'a> {
    loads: &'a mut BTreeMap<WorkerId, Weight>,
    ranks: BTreeMap<WorkerId, usize>,
    order: BTreeSet<(u64, usize, WorkerId)>,
}

impl<'a> WorkersByLoad<'a> {
    pub fn new(workers: &[WorkerId], loads: &'a mut BTreeMap<WorkerId, Weight>) -> Self {
        let ranks: BTreeMap<_, _> = workers.iter().copied().zip(0..).collect();
        let order =
            ranks.iter().map(|(&id, &rank)| (loads.entry(id).or_default().total(), rank, id));
        Self { order: order.collect(), loads, ranks }
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.ranks.contains_key(&worker)
    }

    pub fn load(&self, worker: WorkerId) -> u64 {
        self.loads[&worker].total()
    }

    pub fn lightest_first(&self) -> impl DoubleEndedIterator<Item = WorkerId> {
        self.order.iter().map(|&(.., worker)| worker)
    }

    /// The lightest worker in all, and the lightest in each part of a weight.
    pub fn lightest_in_any_way(&self) -> Vec<WorkerId> {
        let in_part = |part| self.lightest_first().min_by_key(|worker| self.loads[worker].0[part]);
        let mut lightest = Vec::from_iter(self.lightest_first().next());
        for worker in (0..3).filter_map(in_part) {
            lightest.extend(Some(worker).filter(|worker| !lightest.contains(worker)));
        }
        lightest
    }

    /// How much more even the pool would be if `weight` moved, if that is worth a move.
    pub fn gain(&self, weight: Weight, from: WorkerId, to: WorkerId) -> Option<i64> {
        weight.gain(self.loads[&from], self.loads[&to])
    }

    pub fn add(&mut self, worker: WorkerId, weight: Weight, times: i64) {
        let (rank, load) = (self.ranks[&worker], self.loads.entry(worker).or_default());
        self.order.remove(&(load.total(), rank, worker));
        load.add(weight, times);
        self.order.insert((load.total(), rank, worker));
    }
}
