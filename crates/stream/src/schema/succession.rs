//! The rules for what a new release may change about what is stored.

use super::change::Comparison;
use super::codec::FormHistory;
use super::conversion::{Conversion, DeclaredConversion};
use super::history::{Place, SchemaHistory, Trial};
use super::{Schema, Shape, StateId, StateSchema, StoreKind};
use crate::flow::{Graph, StoredType};

/// What the operators that have several states add to the name that the job gave them.
const NAME_SUFFIXES: [&str; 6] = [" spans", " left", " right", " expiries", " panes", " ends"];

/// A history on its way to a new release's schema.
struct Successor<'a> {
    graph: &'a Graph,
    schema: &'a Schema,
    conversions: Vec<Conversion>,
    differences: Vec<String>,
    refusals: Vec<String>,
    /// Whether any type changes, and the parts of the others that probing could not see.
    changes_a_type: bool,
    hidden_parts: Vec<String>,
}

impl SchemaHistory {
    /// The history on trial for the release that built `graph`, or all the reasons against that.
    pub(super) fn evolve(
        &self,
        version_before: u32,
        graph: &Graph,
        schema: &Schema,
    ) -> Result<Self, Vec<String>> {
        let conversions = DeclaredConversion::resolve(&graph.conversions).map_err(|it| vec![it])?;
        let advise = |change| format!("{change}; keep it as it was");
        let refusals = self.changed_constants(schema).map(advise).collect();
        let mut successor = Successor {
            graph,
            schema,
            conversions,
            differences: Vec::new(),
            refusals,
            changes_a_type: false,
            hidden_parts: Vec::new(),
        };
        let mut next = self.clone();
        next.places.iter_mut().for_each(|place| successor.carry_over(place));
        for (state, value) in schema.states.iter().filter(|(it, _)| self.find(&it.id).is_none()) {
            successor.check_name(&state.id);
            successor.differences.push(format!("state {:?} is added", state.id.name));
            next.places.push(Place::State(state.clone(), FormHistory::new(value.clone())));
        }
        let shuffles = next.shuffles.iter_mut().zip(&schema.shuffles).zip(&graph.shuffles);
        for (number, ((forms, event), declared)) in shuffles.enumerate() {
            let subject = format!("shuffle {number} event");
            successor.extend(&subject, forms, event, declared.event);
        }
        let Successor { differences, mut refusals, changes_a_type, hidden_parts, .. } = successor;
        refusals.extend(hidden_parts.iter().filter(|_| changes_a_type).map(|part| {
            format!(
                "{part} may have a type that changes, but it lies in a tuple behind a type that accepts no \
                 made-up value, so it cannot be seen; store that type as a String, or keep all types as they were"
            )
        }));
        next.trial = Some(Box::new(Trial { before: self.clone(), version_before, differences }));
        if refusals.is_empty() { Ok(next) } else { Err(refusals) }
    }
}

impl Successor<'_> {
    fn carry_over(&mut self, place: &mut Place) {
        let Place::State(old, values) = place else { return };
        let subject = format!("state {:?}", old.id.name);
        let Some(number) = self.schema.states.iter().position(|(new, _)| new.id == old.id) else {
            self.check_drop(&subject, old, values);
            return place.vacate();
        };
        let (new, value) = &self.schema.states[number];
        let change = if old.kind != new.kind {
            format!("{subject} was {} and would be {}", old.kind, new.kind)
        } else if old.key != new.key {
            first_difference(&format!("{subject} key"), &old.key, &new.key)
        } else {
            let value_type = self.graph.state_types[number].value;
            return self.extend(&format!("{subject} value"), values, value, value_type);
        };
        self.refusals.push(format!(
            "{change}; keep it as it was, or drop the state with Job::drop_state and start an empty \
             one under another name"
        ));
    }

    /// Adds a form to a history, unless its latest is `new` already.
    fn extend(
        &mut self,
        subject: &str,
        history: &mut FormHistory,
        new: &Shape,
        stored: StoredType,
    ) {
        if history.latest() == new {
            let hidden = new.path_to(&|part, _| *part == Shape::Unknown);
            return self.hidden_parts.extend(hidden.map(|path| format!("{subject}{path}")));
        }
        self.changes_a_type = true;
        let (conversions, default_at) = (&self.conversions, &stored.default_at);
        let mut comparison =
            Comparison { subject, conversions, default_at, differences: Vec::new() };
        match comparison.compare("", history.latest(), new) {
            Ok(change) => history.push(change, new.clone()),
            Err(refusal) => self.refusals.push(refusal),
        }
        self.differences.extend(comparison.differences);
    }

    /// A state must be dropped by name, or renaming one would empty it without a word.
    fn check_drop(&mut self, subject: &str, state: &StateSchema, values: &FormHistory) {
        self.check_name(&state.id);
        let name = state.id.name.as_str();
        let shorten =
            |name: &&str| NAME_SUFFIXES.iter().find_map(|it| name.strip_suffix(it).map(str::len));
        let mut names = std::iter::successors(Some(name), |longer| Some(&name[..shorten(longer)?]));
        if !names.any(|name| self.graph.dropped_states.iter().any(|dropped| dropped == name)) {
            self.refusals.push(format!(
                "{subject} would be gone from stage {}; keep its name, or say job.drop_state({name:?})",
                state.id.stage
            ));
        } else if state.parts.contains(&StoreKind::Slots)
            && let Some(path) = values.shapes().find_map(Shape::path_to_unknown)
        {
            self.refusals.push(format!(
                "{subject} could not be kept for a rollback, since how its value{path} is stored \
                 could not be found out; go on declaring it, and remove its entries instead"
            ));
        }
        self.differences.push(format!("{subject} is dropped"));
    }

    /// States that share a name are told apart only by their order, so none of them may come or go.
    fn check_name(&mut self, id: &StateId) {
        let is_first = |other: &StateId| {
            (&other.name, other.stage, other.namesakes_before) == (&id.name, id.stage, 0)
        };
        if id.namesakes_before > 0
            && self.schema.states.iter().any(|(other, _)| is_first(&other.id))
        {
            self.refusals.push(format!(
                "stage {} would have another number of states that are called {:?}; keep those that \
                 it has, and give a new one a name of its own",
                id.stage, id.name
            ));
        }
    }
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
