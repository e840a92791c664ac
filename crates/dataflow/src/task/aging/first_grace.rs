//! The first grace of a later stage to which an upgrade has given state that waits for age.
//!
//! The senders of the old release did not announce their age, so the stage takes their last events for as old as
//! the job. None of those is younger than the first age that it hears. Its settled age therefore stands still
//! until a whole grace has passed since that one.

use std::collections::BTreeMap;

use tagline_log::Tag;
use tagline_state::{Table, Time};

use crate::plan::binding::Binding;
use crate::task::operator_chain::OperatorChain;

/// The senders' ages. The first age that a stage heard is kept among them, under the tag of the job's ticks.
type SavedAges = Table<(Tag, u32), Time>;

pub(super) struct FirstGrace {
    ticks: Tag,
    /// For each such stage, the number under which that age is saved. State that is rolled back and added again gets another.
    added: BTreeMap<usize, u32>,
}

impl FirstGrace {
    pub fn new(ticks: Tag, binding: &Binding) -> Self {
        let added = binding.added_aging.iter().map(|(&stage, &place)| (stage, place as u32));
        Self { ticks, added: added.collect() }
    }

    /// A stage that has the state from a job which it replaced takes a number from the top.
    fn key(&self, stage: usize) -> (Tag, u32) {
        (self.ticks, self.added.get(&stage).copied().unwrap_or(u32::MAX - stage as u32))
    }

    /// Whether a lane must keep its settled age, although its senders have reached this later one.
    pub fn holds_back(&self, saved: &mut SavedAges, lane: &OperatorChain, settled: Time) -> bool {
        let key = self.key(lane.stage);
        if self.added.contains_key(&lane.stage) && saved.get(&key).is_none() {
            saved.insert(&key, lane.age.logged);
        }
        saved
            .get(&key)
            .is_some_and(|first| settled.saturating_sub(lane.graph.grace.get()) <= *first)
    }

    /// The age at which a stage's first grace began, if it has one.
    pub fn start(&self, saved: &SavedAges, stage: usize) -> Option<Time> {
        let mut start = None;
        saved.for_each(|key, &first| start = start.or((key == self.key(stage)).then_some(first)));
        start
    }

    /// Has a stage go on with the first grace of a parent, which began at this age.
    pub fn inherit(&self, saved: &mut SavedAges, stage: usize, first: Time) {
        let key = self.key(stage);
        if saved.get(&key).is_none_or(|it| *it < first) {
            saved.insert(&key, first);
        }
    }
}
