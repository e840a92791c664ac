//! The rules for the streams and shuffles that a new release adds or drops.
//!
//! Shuffles are numbered in the order in which the job declares them, and events that are on their way are
//! found by those numbers. So new shuffles must come after all the others, and none can be dropped. Tasks
//! keep positions in what was added, which the old release could not use, so such an upgrade is final.

use std::collections::{BTreeMap, BTreeSet};

use tagline_metadata::{Addition, Release};
use tagline_state::schema::facts::{escaped, states};

use super::succession::Successor;
use super::wording::{given_names, target};
use crate::graph::Graph;
use crate::plan::PlannedJob;
use crate::plan::history::Place;

/// The number of the shuffle that a subject, or a sentence about one, starts with.
pub(super) fn shuffle_in(text: &str) -> Option<usize> {
    text.strip_prefix("shuffle ")?.split(' ').next()?.parse().ok()
}

pub(super) fn shuffles(release: &Release) -> usize {
    release.shape.keys().filter_map(|it| shuffle_in(it)).max().map_or(0, |last| last + 1)
}

pub(crate) fn inputs(release: &Release) -> BTreeSet<&str> {
    release.shape.keys().filter_map(|subject| subject.strip_prefix("input ")).collect()
}

/// Each output, with the stages that write it.
pub(crate) fn outputs(release: &Release) -> BTreeMap<&str, BTreeSet<usize>> {
    let first = release.first_outputs.iter().map(|it| (it.as_str(), BTreeSet::from([0])));
    let mut outputs = BTreeMap::from_iter(first);
    for (subject, fact) in &release.shape {
        if let Some(stream) = subject.strip_prefix("output ") {
            let stages = fact.split([' ', ',']).filter_map(|word| word.parse::<usize>().ok());
            outputs.entry(stream).or_default().extend(stages);
        }
    }
    outputs
}

impl Successor<'_> {
    pub fn compare_streams(&mut self) {
        let [old, new] = [self.old, self.new].map(inputs);
        for &stream in new.difference(&old) {
            self.history.added_inputs.insert(stream.into(), self.history.version);
            self.differences.push(format!("input {stream} is added, from its oldest record"));
            self.is_final = true;
            self.refusals.extend(self.sorted_shuffle_behind(stream).map(|number| {
                format!(
                    "the new input {stream} would set event time back for the events that wait for \
                     their turn at {}; give it an operator of its own",
                    target(self.graph, number)
                )
            }));
        }
        self.refusals.extend(old.difference(&new).map(|stream| {
            format!("input {stream} would be gone; keep reading it, and filter out its events")
        }));
        let [old, new] = [self.old, self.new].map(outputs);
        let added = new.keys().filter(|&stream| !old.contains_key(stream));
        self.differences.extend(added.map(|stream| format!("output {stream} is added")));
        for (&stream, stages) in &old {
            match new.get(stream) {
                Some(new_stages) if new_stages == stages => {}
                Some(_) => self.refusals.push(format!(
                    "output {stream} would be written on another side of a shuffle, which would mix up \
                     its order; write a new stream from there"
                )),
                None if self.graph.dropped_outputs.iter().any(|it| it == stream) => {
                    self.differences.push(format!("output {stream} is no longer written"));
                    self.is_final = true;
                }
                None => self.refusals.push(format!(
                    "output {stream} would be gone; keep its name, or say job.drop_output({stream:?})"
                )),
            }
        }
    }

    /// An old shuffle whose events are ranked by a watermark that this input would hold back. Later events
    /// would then overtake those that wait there.
    fn sorted_shuffle_behind(&self, stream: &str) -> Option<usize> {
        let inlet = self.graph.inlets.iter().position(|it| it.stream == stream)?;
        let mut old = self.graph.shuffles.iter().take(shuffles(self.old));
        old.position(|it| {
            it.received.needs_order() && it.sent.follows(&self.graph.source_clocks[inlet])
        })
    }

    /// Says whether the shuffles that both releases have can be compared by their numbers.
    pub fn add_shuffles(&mut self) -> bool {
        let before = shuffles(self.old);
        if let Some(refusal) = self.refuse_shuffles(before) {
            self.refusals.insert(0, refusal);
            return false;
        }
        for (number, shuffle) in self.graph.shuffles.iter().enumerate().skip(before) {
            let place = Place { name: None, stage: shuffle.to, stores: 0, shuffle: Some(number) };
            self.history.places.push(place);
            self.history.added_shuffles.insert(number, self.history.version);
            self.differences.push(format!("a shuffle to {} is added", target(self.graph, number)));
            self.is_final = true;
        }
        true
    }

    fn refuse_shuffles(&self, before: usize) -> Option<String> {
        let (graph, old_states) = (self.graph, states(&self.old.shape));
        let Some((kept, added)) = graph.shuffles.split_at_checked(before) else {
            return Some(
                "a key_by would be gone, with the events that are on their way through it; keep its \
                 operator, and filter out all events before it"
                    .into(),
            );
        };
        let last_stage = kept.iter().map(|it| it.to).max().unwrap_or(0);
        let is_old = |name| old_states.iter().any(|it| it.name == escaped(name));
        let mut later =
            graph.stores.iter().filter(|it| it.stage > 0 && it.shuffles_before > before);
        // These stamps are declared only once the whole job is known.
        let overtaken =
            later.find(|it| is_old(&it.name) && !it.name.ends_with(" stamps of late events"));
        let old_outputs = outputs(self.old);
        let mut later = graph.outputs.iter().filter(|it| it.shuffle.is_some_and(|it| it >= before));
        let rerouted = later.find(|it| old_outputs.contains_key(it.stream.as_str()));
        let is_kept = |name| graph.stores.iter().any(|it| escaped(&it.name) == name);
        let name = |at: usize| target(graph, before + at);
        if added.is_empty() {
            None
        } else if let Some(at) = added.iter().position(|it| it.to > last_stage) {
            Some(format!(
                "the key_by before {} would need a further stage of tasks; branch off before an earlier \
                 key_by, use already_partitioned if the key is the same, or let a second job read an output",
                name(at)
            ))
        } else if let Some(at) = added.iter().position(|it| it.group < before) {
            Some(format!(
                "a new key_by would lead to {}, beside those that it has; merge the new events into the \
                 stream before its present key_by instead",
                name(at)
            ))
        } else if let Some(old) = overtaken.map(|it| &it.name).or(rerouted.map(|it| &it.stream)) {
            let old = given_names(old).last()?;
            Some(format!(
                "a new keyed operator would come before {old:?}; declare it after all that the job \
                 has now, at the end of its function, and give it an output of its own"
            ))
        } else {
            let dropped = old_states.iter().find(|it| it.stage > 0 && !is_kept(it.name))?;
            Some(format!(
                "state \"{}\" would go as a new key_by comes, so one could be taken for the other; \
                 make two upgrades of it",
                dropped.name
            ))
        }
    }
}

/// Refuses a new shuffle whose ties would go by the tasks of a stage, where a new job would have only one.
pub(super) fn check_ties(planned: &PlannedJob, graph: &Graph) -> Result<(), String> {
    let first = shuffles(&planned.job.plan.release);
    let has_ties = |stage| [false, true].iter().any(|&it| graph.feeds_sorter(stage, it, first));
    let mut stages = planned.layout.stages.iter().enumerate();
    match stages.find(|&(number, stage)| stage.tasks > 1 && has_ties(number)) {
        None => Ok(()),
        Some((number, stage)) => Err(format!(
            "a new key_by would take events from the {} tasks of stage {} to timers, so the order of those with \
             equal times would depend on the number of tasks; call unordered() before it if that order does not \
             matter, or let a second job read an output",
            stage.tasks, planned.layout.outline.stages[number].name
        )),
    }
}

/// What the plan of a job lacks for it to be built as `graph`, but for the outputs of its first stage.
pub(super) fn additions(planned: &PlannedJob, graph: &Graph) -> Vec<Addition> {
    let (old, stages) = (&planned.job.plan.release, &planned.layout.stages);
    let (old_inputs, old_outputs, mut additions) = (inputs(old), outputs(old), Vec::new());
    for (number, inlet) in graph.inlets.iter().enumerate() {
        if !old_inputs.contains(inlet.stream.as_str()) {
            let joined = graph.aligned.iter().filter(|it| it.contains(&number)).flatten();
            let others = joined.filter(|&&it| it != number);
            let partners = others.map(|&it| graph.inlets[it].stream.clone()).collect();
            let (name, priority) = (inlet.stream.clone(), inlet.priority());
            additions.push(Addition::Input { name, priority, partners });
        }
    }
    for output in graph.outputs.iter().filter(|it| it.stage > 0) {
        if !old_outputs.contains_key(output.stream.as_str()) {
            additions.push(Addition::Output(output.stream.clone(), stages[output.stage].indexes()));
        }
    }
    for (number, shuffle) in graph.shuffles.iter().enumerate().skip(shuffles(old)) {
        let first = planned.added_index(number).filter(|_| graph.carrier(number) == number);
        additions.extend(first.map(|it| Addition::Shuffle(stages[shuffle.to].indexes(), it)));
    }
    additions
}
