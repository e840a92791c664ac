//! The rules for where a new release may send events: its [`Wiring`] against the job's.

use std::collections::BTreeSet;

use tagline_metadata::Release;
use tagline_state::schema::facts::{escaped, states};

use super::topology::{inputs, outputs, shuffles};
use super::wording::{given_names, target};
use crate::api::Definition;
use crate::graph::Graph;
use crate::plan::PlannedJob;
use crate::plan::wiring::{Node, Wiring};

const KEEP_THE_ORDER: &str =
    "keep the job's keyed operators, its sinks and the sides of its joins in their order";

/// A job, and the graph that it is to go on with.
pub(super) struct Rewiring<'a> {
    planned: &'a PlannedJob,
    graph: &'a Graph,
    /// None if the job's release has no record, and the program lacks its code.
    old: Option<Wiring>,
    new: Wiring,
}

impl<'a> Rewiring<'a> {
    /// Without a record, the old wiring is derived from the job's `present` graph, if the program has that code.
    pub fn new(planned: &'a PlannedJob, graph: &'a Graph, present: Option<&Graph>) -> Self {
        let old = planned.recorded.clone().or_else(|| present.map(Wiring::new));
        Self { planned, graph, old, new: Wiring::new(graph) }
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
    pub fn refusals(&self, to: &Definition, is_recorded: bool) -> Vec<String> {
        let width = |stream: &str| {
            inputs(self.release()).contains(stream).then(|| self.planned.partitions_of(stream))
        };
        let (rerouted, version) = (self.rerouted_groups().into_iter(), self.release().code.version);
        let sources = match &self.old {
            Some(old) => old.sources.keys().find_map(|node| self.refuse_sources(old, node)),
            None if to.wired_like == Some(version) => None,
            None => Some(format!(
                "the job was started before release 0.5.0, so only its present code can show where its events \
                 go; list version {version} in this program too"
            )),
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
                "a new output would send the keys of {} to other tasks than have their state; raise the job's \
                 version",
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
            (Some(input @ Node::Input(_)), _) if self.follows_event_time(node) => Some(format!(
                "{name} would no longer wait for {}, and a rollback would then set event time back; keep it \
                 merged in, and filter out its events",
                self.describe(input)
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
