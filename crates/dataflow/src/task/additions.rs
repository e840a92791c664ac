//! The inputs and shuffles that upgrades have added, which must disturb nothing that was there before.
//!
//! They are read in feeds of their own, and their stores are numbered among those that upgrades have added.

use std::collections::{BTreeMap, BTreeSet};

use tagline_state::SharedStore;

use super::inputs::{Input, Inputs};
use super::operator_chain::OperatorChain;
use super::sorter::Sorter;
use super::watermarks::WatermarkMerger;
use crate::graph::shuffle::Shuffle;
use crate::graph::{Graph, InputGroup};
use crate::plan::PlannedJob;
use crate::plan::binding::Binding;

/// Moves what was added to the feeds of its upgrade.
pub(super) fn separate_feeds(inputs: &mut Inputs, binding: &Binding, graph: &Graph) {
    let roles = std::mem::replace(inputs, Inputs::new()).roles;
    for (tag, (feed, input)) in roles {
        let version = match input {
            Input::Source { inlet, .. } => binding.input_added_at(&graph.inlets[inlet].stream),
            Input::Events { shuffle, .. } | Input::Watermarks { shuffle, .. } => {
                binding.shuffle_added_at(shuffle)
            }
            Input::Forwarded(_) | Input::ReturnedRejects => None,
        };
        let added = |version| InputGroup::Added { version, is_ordered: feed.is_ordered() };
        inputs.add(tag, version.map_or(feed, added), input);
    }
}

/// The senders of a shuffle that have partitions of inputs that upgrades have added, each with how many inputs those are.
pub(super) fn revived_senders(
    planned: &PlannedJob,
    binding: &Binding,
    graph: &Graph,
    shuffle: &Shuffle,
) -> BTreeMap<u32, u32> {
    let inlets = graph.inlets.iter().zip(&graph.source_clocks);
    let feeding = inlets.filter(|it| shuffle.from == 0 && shuffle.sent.follows(it.1));
    let mut revived = BTreeMap::new();
    for stream in feeding.map(|it| &it.0.stream).filter(|it| binding.input_added_at(it).is_some()) {
        let owners = planned.layout.stages[0].owners.iter().copied();
        for reader in BTreeSet::from_iter(owners.take(planned.partitions_of(stream) as usize)) {
            *revived.entry(reader).or_default() += 1;
        }
    }
    revived
}

/// The stores with which a task receives shuffles.
pub(super) struct ShuffleStores<'a> {
    pub binding: &'a Binding,
    pub lanes: &'a [OperatorChain],
    pub mergers: &'a BTreeMap<usize, WatermarkMerger>,
}

impl ShuffleStores<'_> {
    /// The senders' watermarks, for the shuffles that the job started with.
    pub fn first_mergers(&self) -> impl Iterator<Item = SharedStore> {
        self.mergers.iter().filter(|it| self.is_first(*it.0)).map(|it| it.1.store())
    }

    /// The events that wait for their turn, for the same.
    pub fn first_sorters(&self) -> impl Iterator<Item = SharedStore> {
        self.sorters().filter(|it| self.is_first(it.0)).flat_map(|it| it.1.stores())
    }

    /// Both, for one shuffle.
    pub fn of(&self, shuffle: usize) -> Vec<SharedStore> {
        let sorters = self.sorters().filter(|it| it.0 == shuffle).flat_map(|it| it.1.stores());
        self.mergers.get(&shuffle).map(WatermarkMerger::store).into_iter().chain(sorters).collect()
    }

    fn is_first(&self, shuffle: usize) -> bool {
        self.binding.shuffle_added_at(shuffle).is_none()
    }

    /// Each sorter, after the first shuffle that it sorts.
    fn sorters(&self) -> impl Iterator<Item = (usize, &Sorter)> {
        let shuffles = self.lanes[0].graph.shuffles.len();
        let sorters = self.lanes.iter().flat_map(|lane| &lane.sorters);
        sorters.filter_map(move |it| Some(((0..shuffles).find(|&shuffle| it.sorts(shuffle))?, it)))
    }
}
