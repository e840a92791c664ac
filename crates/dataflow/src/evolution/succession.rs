//! The rules for what a new release may change.
//!
//! An upgrade that only adds and converts is *on trial*: it can be rolled back until it is finalized. One
//! that discards or moves anything is final at once.

use std::collections::{BTreeMap, BTreeSet};

use tagline_metadata::Release;
use tagline_state::schema::change::Comparison;
use tagline_state::schema::conversion::{Conversion, DeclaredConversion};
use tagline_state::schema::facts::{DeclaredState, below, escaped, states, values_of};
use tagline_state::schema::shape::Shape;

use super::SchemaHistory;
use super::topology::shuffle_in;
use super::wording::{explain, given_names, in_the_jobs_words};
use crate::graph::Graph;
use crate::graph::idleness::Quiet;
use crate::plan::binding::event_codecs;
use crate::plan::history::{Place, Trial};

/// A history on its way to a new release.
pub(super) struct Successor<'a> {
    pub old: &'a Release,
    pub new: &'a Release,
    pub graph: &'a Graph,
    conversions: Vec<Conversion>,
    pub history: SchemaHistory,
    pub differences: Vec<String>,
    pub refusals: Vec<String>,
    pub is_final: bool,
}

/// The history for the release `new`, which built `graph`, and what changes in words. Or else all the
/// reasons against that. Any `final_changes` that the shape does not show make the upgrade final.
pub(super) fn evolve(
    history: Option<SchemaHistory>,
    [old, new]: [&Release; 2],
    graph: &Graph,
    final_changes: &[String],
) -> Result<(SchemaHistory, Vec<String>), Vec<String>> {
    let conversions = DeclaredConversion::resolve(&graph.conversions).map_err(|it| vec![it])?;
    let mut history = history.unwrap_or_else(|| first_history(old));
    let places_before = history.places.len();
    history.version += 1;
    let (differences, refusals, is_final) =
        (final_changes.into(), Vec::new(), !final_changes.is_empty());
    let mut successor =
        Successor { old, new, graph, conversions, history, differences, refusals, is_final };
    successor.compare_states();
    successor.compare_streams();
    if successor.add_shuffles() {
        event_codecs(graph).for_each(|(subject, _)| successor.compare_type(&subject));
        successor.compare_the_rest();
    }
    let Successor { mut history, differences, refusals, is_final, .. } = successor;
    let [differences, refusals] = [differences, refusals].map(|it| in_the_jobs_words(it, graph));
    history.trial = (!is_final).then(|| Trial {
        code_version_before: old.code.version,
        shape_before: old.shape.clone(),
        places_before,
        differences: differences.clone(),
    });
    if refusals.is_empty() { Ok((history, differences)) } else { Err(refusals) }
}

/// The history of a job whose state is still as its first release had it.
pub(super) fn first_history(release: &Release) -> SchemaHistory {
    let places = Vec::from_iter(states(&release.shape).iter().map(|it| place_for(it, release)));
    SchemaHistory { first_places: places.len(), places, ..SchemaHistory::default() }
}

/// Tables and queues have a second store for their overflow, unless the engine keeps them for itself.
fn place_for(state: &DeclaredState<'_>, release: &Release) -> Place {
    let overflows =
        state.kind == "queues" || state.kind == "a table" && !is_engines_table(state.name, release);
    let stores = 1 + usize::from(overflows);
    Place { name: Some(state.name.into()), stage: state.stage, stores, shuffle: None }
}

/// Whether a table is one of the two that a window keeps, or that of a source's idle timeout.
fn is_engines_table(name: &str, Release { shape, .. }: &Release) -> bool {
    let window = name.strip_suffix(" stamps of late events").or(name.strip_prefix("pieces of "));
    let kind = window.and_then(|window| shape.get(&format!("state \"{window}\"")));
    kind.is_some_and(|kind| kind.contains("panes of "))
        || name.starts_with("idleness of ")
            && Shape::of_subject(shape, &values_of(name)) == Shape::of_type::<Quiet>()
}

impl Successor<'_> {
    fn compare_states(&mut self) {
        let (old, new) = (states(&self.old.shape), states(&self.new.shape));
        let mut names = Vec::new();
        for DeclaredState { name, .. } in old.iter().chain(&new) {
            if names.contains(name) {
                continue;
            }
            names.push(*name);
            // States that share a name are told apart only by their order, so they come and go together.
            let [was, would_be] = [&old, &new].map(|all| {
                let named = all.iter().filter(|state| state.name == *name);
                Vec::from_iter(named.map(|it| format!("{} in stage {}", it.kind, it.stage)))
                    .join(" and ")
            });
            if was.is_empty() {
                let added = new.iter().filter(|state| state.name == *name);
                self.history.places.extend(added.map(|state| place_for(state, self.new)));
                self.differences.push(format!("state \"{}\" is added", given_name(name, self.new)));
            } else if would_be.is_empty() {
                self.drop_state(name);
            } else {
                self.carry_over(name, &was, &would_be);
            }
        }
    }

    fn carry_over(&mut self, name: &str, was: &str, would_be: &str) {
        let subject = format!("state \"{name}\" key");
        let [old_key, new_key] =
            [self.old, self.new].map(|it| Shape::of_subject(&it.shape, &subject));
        let window = format!("window \"{}\"", given_name(name, self.old));
        let sizes = self.old.shape.get(&window).zip(self.new.shape.get(&window));
        let change = if sizes.is_some_and(|(old, new)| old != new) {
            // That is refused once, and not for each of the window's states.
            return;
        } else if was != would_be {
            format!("state \"{name}\" was {was} and would be {would_be}")
        } else if old_key != new_key {
            first_difference(&subject, &old_key, &new_key)
        } else {
            return self.compare_type(&values_of(name));
        };
        self.refusals.push(format!(
            "{change}; keep it as it was, or drop the state with Job::drop_state and start an empty \
             one under another name"
        ));
    }

    /// A state must be dropped by name, or renaming one would empty it without a word.
    fn drop_state(&mut self, name: &str) {
        let given = given_name(name, self.old);
        let is_dropped = |name| self.graph.dropped_states.iter().any(|it| escaped(it) == name);
        if !given_names(name).any(is_dropped) {
            self.refusals.push(format!(
                "state \"{given}\" would be gone; keep its name, or say job.drop_state(\"{given}\")"
            ));
        }
        for place in &mut self.history.places {
            place.name.take_if(|its_name| its_name == name);
        }
        self.history.changes.remove(&values_of(name));
        self.differences.push(format!("state \"{given}\" is dropped"));
        self.is_final = true;
    }

    fn compare_type(&mut self, subject: &str) {
        let [old, new] = [self.old, self.new].map(|it| Shape::of_subject(&it.shape, subject));
        if old == new || !self.old.shape.contains_key(subject) {
            return;
        }
        let stored = self.graph.stored_types().find(|(its_subject, _)| its_subject == subject);
        let (_, stored) = stored.expect("the release was made from the graph");
        let default_at = |path: &str| {
            let samples = (stored.samples_without)(path);
            samples.iter().find_map(|sample| new.find(path, sample)).map(Vec::from)
        };
        let mut comparison = Comparison {
            subject,
            conversions: &self.conversions,
            default_at: &default_at,
            dropped_fields: &self.graph.dropped_fields,
            aliased: &(stored.findings)().aliased,
            differences: Vec::new(),
        };
        match comparison.compare("", &old, &new) {
            Ok(change) => {
                self.is_final |= change.is_one_way(&self.conversions);
                // Shuffled events then keep their form, so that old tasks wait only at a new variant.
                if !(shuffle_in(subject).is_some() && change.keeps_bytes()) {
                    let changes = self.history.changes.entry(subject.into()).or_default();
                    changes.push((self.history.version, change));
                }
            }
            Err(refusal) => self.refusals.push(refusal),
        }
        self.differences.extend(comparison.differences);
    }

    /// The inputs, shuffles, windows and fixed parameters that the job had must stay as they are.
    fn compare_the_rest(&mut self) {
        let (was, would_be) = (&self.old.shape, &self.new.shape);
        let begins_forwarding =
            !was.contains_key(Release::FORWARDING) && would_be.contains_key(Release::FORWARDING);
        let may_differ = |subject: &str| {
            let is_in_both = was.contains_key(subject) && would_be.contains_key(subject);
            subject.starts_with("state \"")
                || subject.starts_with("output ")
                || !is_in_both && subject.starts_with("input ")
                || subject == Release::RETURNED_REJECTS && !was.contains_key(subject)
                || shuffle_in(subject).is_some_and(|it| !was.contains_key(&format!("shuffle {it}")))
                || event_codecs(self.graph)
                    .any(|(it, _)| was.contains_key(&it) && below(subject, &it).is_some())
                || !is_in_both
                    && ["window \"", "join \"", "top \""].iter().any(|it| subject.starts_with(it))
                || begins_forwarding
                    && subject.starts_with(Release::FORWARDING)
                    && subject != Release::IMMOVABLE_STATE
        };
        let [mut old, mut new] = [self.old.clone(), self.new.clone()];
        for shape in [&mut old.shape, &mut new.shape] {
            shape.retain(|subject, _| !may_differ(subject));
        }
        for (subject, fact) in old.shape.iter_mut().filter(|(it, _)| it.starts_with("input ")) {
            if let Some(at) = fact.find(", and paced with ")
                && new.shape.get(subject) != Some(fact)
            {
                fact.truncate(at);
                self.differences.push(format!("{subject} is no longer paced"));
                self.is_final = true;
            }
        }
        let returns_rejects =
            |shape: &BTreeMap<_, _>| shape.contains_key(Release::RETURNED_REJECTS);
        if returns_rejects(would_be) && !returns_rejects(was) {
            self.differences.push("later steps can reject records".into());
            self.is_final = true;
        }
        if begins_forwarding {
            self.differences.push("misplaced events and state go to their keys' partitions".into());
            self.is_final = true;
        }
        let subjects = BTreeSet::from_iter(old.shape.keys().chain(new.shape.keys()));
        let reasons =
            subjects.into_iter().filter_map(|it| explain(it, old.shape.get(it), new.shape.get(it)));
        self.refusals.splice(..0, reasons);
        // Only the parameters are left to compare.
        let new =
            Release { shape: old.shape.clone(), first_outputs: old.first_outputs.clone(), ..new };
        self.refusals.splice(..0, old.check_successor(&new).err());
    }
}

/// The name that the job gave the operator to which a state belongs.
fn given_name<'a>(state: &'a str, release: &Release) -> &'a str {
    let is_declared = |name: &&str| {
        ["state", "join"]
            .iter()
            .any(|kind| release.shape.contains_key(&format!("{kind} \"{name}\"")))
    };
    given_names(state).filter(is_declared).last().unwrap_or(state)
}

/// Says where two shapes first differ, and how.
fn first_difference(subject: &str, old: &Shape, new: &Shape) -> String {
    if let (Shape::Parts(_, old_parts), Shape::Parts(_, new_parts)) = (old, new)
        && old.to_string() == new.to_string()
        && let Some(((step, old), (_, new))) = old_parts.iter().zip(new_parts).find(|(a, b)| a != b)
    {
        return first_difference(&format!("{subject}{step}"), old, new);
    }
    format!("{subject} was {old} and would be {new}")
}
