//! Some workers, kept in order of load. Equal loads keep the order in which they were given.

use std::collections::{BTreeMap, BTreeSet};

use crate::WorkerId;

pub(super) struct Pool<'a> {
    loads: &'a mut BTreeMap<WorkerId, u64>,
    ranks: BTreeMap<WorkerId, usize>,
    order: BTreeSet<(u64, usize, WorkerId)>,
}

impl<'a> Pool<'a> {
    pub fn new(workers: &[WorkerId], loads: &'a mut BTreeMap<WorkerId, u64>) -> Self {
        let ranks: BTreeMap<_, _> = workers.iter().copied().zip(0..).collect();
        let order = ranks.iter().map(|(&id, &rank)| (*loads.entry(id).or_default(), rank, id));
        Self { order: order.collect(), loads, ranks }
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.ranks.contains_key(&worker)
    }

    pub fn load(&self, worker: WorkerId) -> u64 {
        self.loads[&worker]
    }

    pub fn lightest_first(&self) -> impl DoubleEndedIterator<Item = WorkerId> {
        self.order.iter().map(|&(.., worker)| worker)
    }

    pub fn shift(&mut self, worker: WorkerId, by: i64) {
        let (rank, load) = (self.ranks[&worker], self.loads.entry(worker).or_default());
        self.order.remove(&(*load, rank, worker));
        *load = load.saturating_add_signed(by);
        self.order.insert((*load, rank, worker));
    }
}
