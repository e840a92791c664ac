//! The rules for where a new release may send events: its [`Wiring`] against the job's.

use std::collections::BTreeSet;

use tagline_metadata::Release;
use tagline_state::schema::facts::{escaped, states};

use super::topology::{inputs, outputs, shuffles};
use super::wording::{given_names, target};
use crate::graph::Graph;
use crate::plan::PlannedJob;
use crate::plan::wiring::{Node, Wiring};

const KEEP_THE_ORDER: &str =
    "keep the job's keyed operators, its sinks and the sides of its joins in their order";

/// A job, and the graph that it is to go on with.
pub(super) struct Rewiring<'a> {
    planned: &'a PlannedJob,
    graph: &'a Graph,
    /// None if the job's release is from before format 21.
    old: Option<Wiring>,
    new: Wiring,
}

impl<'a> Rewiring<'a> {
    pub fn new(planned: &'a PlannedJob, graph: &'a Graph) -> Self {
        Self { planned, graph, old: planned.recorded.clone(), new: Wiring::new(graph) }
    }

    fn release(&self) -> &Release {
        &self.planned.job.plan.release
    }

    /// The new release's wiring. Keys keep their tasks, whatever a new job would do.
    pub fn wiring(&self) -> Wiring {
        let routed_by_partition = &self.new.routed_by_partition ^ &self.rerouted_groups();
        Wiring { routed_by_partition, ..self.new.clone() }
    }

    /// All the reasons against the upgrade. `is_recorded` says whether its release keeps the wiring.
    pub fn refusals(&self, is_recorded: bool) -> Vec<String> {
        let width = |stream: &str| {
            inputs(self.release()).contains(stream).then(|| self.planned.partitions_of(stream))
        };
        let rerouted = self.rerouted_groups().into_iter();
        let sources = match &self.old {
            Some(old) => old.sources.keys().find_map(|node| self.refuse_sources(old, node)),
            None => self.refuse_order_of_states(),
        };
        (sources.into_iter().chain(self.graph.check_alignment(width).err()))
            .chain(rerouted.filter_map(|group| self.refuse_routing(group, is_recorded)))
            .collect()
    }

    /// The groups of shuffles whose keys a new job of this graph would send to other tasks.
    fn rerouted_groups(&self) -> BTreeSet<usize> {
        let kept = self.graph.shuffles.iter().take(shuffles(self.release()));
        let shared = kept.filter(|it| {
            self.planned.layout.stages.get(it.to).is_some_and(|it| it.tasks > it.partitions())
        });
        let differs = |group: &usize| {
            self.was_by_partition(*group) != self.new.routed_by_partition.contains(group)
        };
        shared.map(|it| it.group).filter(differs).collect()
    }

    fn was_by_partition(&self, group: usize) -> bool {
        match &self.old {
            Some(old) => old.routed_by_partition.contains(&group),
            None => {
                let old_outputs = outputs(self.release());
                self.graph.is_partly_keyed(group)
                    && self.graph.written_behind(group).any(|it| old_outputs.contains_key(it))
            }
        }
    }

    fn refuse_routing(&self, group: usize, is_recorded: bool) -> Option<String> {
        let Self { graph, new, .. } = self;
        let gets = |stream: &str, is_keyed: bool| {
            let mut members = graph.members(group).into_iter();
            let sources = &new.sources[&Node::Output(stream.into())];
            members.any(|it| {
                graph.shuffles[it].is_keyed == is_keyed && sources.contains(&Node::Shuffle(it))
            })
        };
        if let Some(stream) =
            graph.written_behind(group).find(|it| gets(it, true) && gets(it, false))
        {
            return Some(format!(
                "output {stream} would get events with and without a key out of order, since its stage \
                 has more tasks than partitions; write each kind to a stream of its own"
            ));
        }
        (!is_recorded).then(|| {
            format!(
                "a new output would send the keys of {} to other tasks than have their state; first run \
                 `tagline upgrade finish`",
                target(graph, group)
            )
        })
    }

    /// Only what both releases have counts here. What is added has rules of its own.
    fn refuse_sources(&self, old: &Wiring, node: &Node) -> Option<String> {
        let (was, would_be) = (&old.sources[node], self.new.sources.get(node)?);
        let is_old = |source: &&Node| match source {
            Node::Input(stream) => inputs(self.release()).contains(stream.as_str()),
            _ => old.sources.contains_key(source),
        };
        let (mut lost, gained) = (was.difference(would_be), would_be.difference(was).find(is_old));
        let name = self.describe(node);
        match (lost.clone().next(), gained.filter(|_| !matches!(node, Node::Output(_)))) {
            (Some(lost), Some(gained)) => Some(format!(
                "{name} would get the events of {} instead of {}; {KEEP_THE_ORDER}",
                self.describe(gained),
                self.describe(lost)
            )),
            (None, Some(gained)) if self.follows_event_time(node) => Some(format!(
                "{} would set event time back for {name}; give it an operator of its own",
                self.describe(gained)
            )),
            _ => lost.any(|it| !matches!(it, Node::Input(_))).then(|| {
                format!(
                    "{name} would lose the events that are on their way to it; {KEEP_THE_ORDER}"
                )
            }),
        }
    }

    fn follows_event_time(&self, node: &Node) -> bool {
        match node {
            Node::Shuffle(number) => self.graph.shuffles[*number].received.is_awaited(),
            Node::Forward(number) => self.graph.forwards[*number].arrived.is_awaited(),
            Node::State(name, _) => states(&self.release().shape).iter().any(|it| {
                it.name == escaped(name) && (it.kind == "timers" || it.kind.starts_with("panes"))
            }),
            Node::Input(_) | Node::Output(_) => false,
        }
    }

    /// Without a record, the order in which the job declared its states is all that shows the order of its shuffles.
    /// Nor is it known behind which shuffle a dropped output was.
    fn refuse_order_of_states(&self) -> Option<String> {
        let Self { graph, planned, new, .. } = self;
        let (old_states, mut earlier) = (states(&self.release().shape), Vec::new());
        for store in &graph.stores {
            let place = old_states.iter().position(|it| it.name == escaped(&store.name));
            let nearest =
                new.sources.get(&Node::State(store.name.clone(), 0)).and_then(|sources| {
                    sources.iter().find(|it| match it {
                        Node::Shuffle(number) => graph.shuffles[*number].to == store.stage,
                        it => store.stage == 0 && matches!(it, Node::Forward(_)),
                    })
                });
            let Some((place, nearest)) = place.zip(nearest) else { continue };
            if earlier.iter().any(|&(_, other, _)| other == place) {
                continue;
            } else if earlier
                .iter()
                .any(|&(stage, other, it)| stage == store.stage && other > place && it != nearest)
            {
                return Some(format!(
                    "state {:?} would change places with another; {KEEP_THE_ORDER}",
                    store.name
                ));
            }
            earlier.push((store.stage, place, nearest));
        }
        let is_in_doubt = |stage: &usize| {
            let mut groups = graph.shuffles.iter().filter(|it| it.to == *stage).map(|it| it.group);
            planned.layout.stages[*stage].tasks > planned.layout.stages[*stage].partitions()
                && groups.any(|it| graph.is_partly_keyed(it) && !self.was_by_partition(it))
        };
        let (dropped, _) = outputs(self.release()).into_iter().find(|(stream, stages)| {
            graph.outputs.iter().all(|it| it.stream != *stream) && stages.iter().any(is_in_doubt)
        })?;
        Some(format!(
            "without output {dropped}, keys might go to other tasks than have their state; run `tagline \
             upgrade finish`, and upgrade to a version that still has the output before you drop it"
        ))
    }

    fn describe(&self, node: &Node) -> String {
        match node {
            Node::Input(stream) => format!("input {stream}"),
            Node::Shuffle(number) if *number < self.graph.shuffles.len() => {
                format!("the shuffle to {}", target(self.graph, *number))
            }
            Node::Shuffle(_) => "a shuffle".into(),
            Node::Forward(_) => "a call of partitioned_by".into(),
            Node::State(name, _) => format!("state {:?}", given_names(name).last().unwrap_or(name)),
            Node::Output(stream) => format!("output {stream}"),
        }
    }
}

/// Refuses a window that merges late events in only one of two releases. The other keeps them in a store and
/// sends them in a form that the first does not know, so they would be lost in either direction.
pub(super) fn check_late_events(old: &Release, new: &Release) -> Result<(), String> {
    let kept = old.shape.keys().filter(|it| new.shape.contains_key(*it));
    let mut windows = kept.filter_map(|it| it.strip_prefix("window \"")?.strip_suffix('"'));
    let changed = windows.find(|name| {
        let store = format!("state \"{name} rows of late events\"");
        old.shape.contains_key(&store) != new.shape.contains_key(&store)
    });
    changed.map_or(Ok(()), |name| {
        Err(format!(
            "window \"{name}\" would gain or lose `merging_late_events()`, and with it the late events that \
             wait; keep that as it is, and add another window under a new name"
        ))
    })
}
