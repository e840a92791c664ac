//! Where a job's events come from and go to, which its shape does not say.
//!
//! Events on their way name a shuffle only by its number, and state is only found in the task to which its key
//! is routed. So [`Release::wiring`] records both, for upgrades and starting tasks to compare.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tagline_log::format;
use tagline_metadata::{InputRoles, Release};
use tagline_state::encoding::DecodeError;

use crate::graph::Graph;
use crate::watermark::Watermark;

/// A place that events pass through.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Node {
    Input(String),
    Shuffle(usize),
    Forward(usize),
    /// A state's name, and the side of its operator. An operator with one input has only side 0.
    State(String, usize),
    Output(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Wiring {
    /// For each node, the inputs, shuffles and forwards whose events reach it, directly or not.
    pub sources: BTreeMap<Node, BTreeSet<Node>>,
    /// The groups of shuffles that send all keys of a partition to one task.
    pub routed_by_partition: BTreeSet<usize>,
}

impl Wiring {
    /// The wiring that a new job gets. Watermarks flow as events do, so they show what feeds what.
    pub fn new(graph: &Graph) -> Self {
        let (mut producers, mut consumers) = (Vec::new(), Vec::<(_, &Watermark)>::new());
        for (inlet, clock) in graph.inlets.iter().zip(&graph.source_clocks) {
            let clock = inlet.frontier.as_ref().unwrap_or(clock);
            producers.push((Node::Input(inlet.stream.clone()), clock));
        }
        for (number, shuffle) in graph.shuffles.iter().enumerate() {
            producers.push((Node::Shuffle(number), &shuffle.received));
            consumers.push((Node::Shuffle(number), &shuffle.sent));
        }
        for (number, forward) in graph.forwards.iter().enumerate() {
            producers.push((Node::Forward(number), &forward.arrived));
            consumers.push((Node::Forward(number), &forward.sent));
        }
        for store in &graph.stores {
            let sides = store.inputs.iter().enumerate();
            consumers.extend(sides.map(|(side, it)| (Node::State(store.name.clone(), side), it)));
        }
        consumers
            .extend(graph.outputs.iter().map(|it| (Node::Output(it.stream.clone()), &it.clock)));
        let mut sources = BTreeMap::<_, BTreeSet<_>>::new();
        for (node, clock) in consumers {
            let feeding = producers.iter().filter(|it| clock.follows(it.1));
            sources.entry(node).or_default().extend(feeding.map(|it| it.0.clone()));
        }
        let groups = (0..graph.shuffles.len()).filter(|&it| graph.needs_whole_partitions(it));
        Self { sources, routed_by_partition: groups.collect() }
    }

    /// None if the release was made before format 21.
    pub fn of(release: &Release) -> Result<Option<Self>, DecodeError> {
        let bytes = Some(&release.wiring).filter(|bytes| !bytes.is_empty());
        bytes.map(|bytes| format::decode(bytes).map_err(|_| DecodeError)).transpose()
    }

    /// Adds it and the roles of the graph's inputs to a release.
    pub fn record(&self, graph: &Graph, release: Release) -> Release {
        let awaited = graph.inlets.iter().filter(|it| it.feeds_aged_state);
        let awaited = awaited.map(|it| it.stream.clone()).collect();
        Release {
            wiring: format::encode(self),
            input_roles: Some(InputRoles { awaited }),
            ..release
        }
    }
}
