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

/// For each such stage, the key under which that age is saved. State that is rolled back and added again gets another.
pub(super) struct FirstGrace(BTreeMap<usize, (Tag, u32)>);

impl FirstGrace {
    pub fn new(ticks: Tag, binding: &Binding) -> Self {
        Self(
            binding
                .added_aging
                .iter()
                .map(|(&stage, &place)| (stage, (ticks, place as u32)))
                .collect(),
        )
    }

    /// Whether a lane must keep its settled age, although its senders have reached this later one.
    pub fn holds_back(&self, saved: &mut SavedAges, lane: &OperatorChain, settled: Time) -> bool {
        let Some(key) = self.0.get(&lane.stage) else { return false };
        let known = saved.get(key).map(|it| *it);
        let first = known.unwrap_or_else(|| {
            saved.insert(key, lane.age.logged);
            lane.age.logged
        });
        settled.saturating_sub(lane.graph.grace.get()) <= first
    }

    /// Goes on with the first graces of a parent in a rescale.
    pub fn inherit(&self, saved: &mut SavedAges, parents: &SavedAges) {
        parents.for_each(|key, &first| {
            if self.0.values().any(|it| *it == key) && saved.get(&key).is_none_or(|it| *it < first)
            {
                saved.insert(&key, first);
            }
        });
    }
}
