//! Fitting a program's build of a job to the job's history, so that tasks can be made from it.

use std::rc::Rc;

use super::codec::{FormHistory, Translator};
use super::conversion::{DeclaredConversion, MissingFunction};
use super::history::{Place, SchemaHistory};
use super::{Codec, Schema, StoreKind};
use crate::flow::{Graph, NamedStore};
use crate::state::{View, kept_store, vacant_store};

/// What the tasks of one release need of the history. It is worked out once for all on a thread.
pub(crate) struct Binding {
    /// For each state that the job declares, in order: the number of its place, and its translator.
    states: Vec<(usize, Rc<Translator>)>,
    /// The places of the states that it no longer declares.
    undeclared: Vec<Undeclared>,
    shuffles: Vec<Rc<Translator>>,
}

struct Undeclared {
    place: usize,
    stage: usize,
    stores: usize,
    /// Set if the state is kept for a rollback.
    kept: Option<(Vec<StoreKind>, Rc<Translator>)>,
}

impl Binding {
    /// Fails if the graph does not store what the history says, or lacks a function that it needs.
    pub fn new(history: &SchemaHistory, graph: &Graph) -> Result<Self, String> {
        let schema = Schema::of(graph);
        if !history.matches(&schema) {
            return Err("it stores other types or states than the job's release does".into());
        }
        let conversions = DeclaredConversion::resolve(&graph.conversions)?;
        let before = history.trial.as_ref().map(|trial| &trial.before);
        let state_before = |place: usize| before?.places.get(place)?.state();
        let translator = |subject: String, forms: &FormHistory, before| {
            forms.translator(before, &conversions).map(Rc::new).map_err(|MissingFunction(from, to)| {
                format!(
                    "{subject} may still have values that need the function from {from} to {to}; keep \
                     it, with its types stored as they were"
                )
            })
        };
        let mut binding = Self { states: Vec::new(), undeclared: Vec::new(), shuffles: Vec::new() };
        for (state, _) in &schema.states {
            let (place, _, values) = history.find(&state.id).expect("the schema matches");
            let (subject, before) = (format!("state {:?}", state.id.name), state_before(place));
            binding.states.push((place, translator(subject, values, before.map(|it| it.1))?));
        }
        for (place, it) in history.places.iter().enumerate() {
            let &Place::Vacant { stage, stores } = it else { continue };
            let kept = state_before(place);
            let kept =
                kept.map(|(state, values)| (state.parts.clone(), Rc::new(values.measurer())));
            binding.undeclared.push(Undeclared { place, stage, stores, kept });
        }
        for (shuffle, events) in history.shuffles.iter().enumerate() {
            let before = before.map(|before| &before.shuffles[shuffle]);
            binding.shuffles.push(translator(format!("shuffle {shuffle}"), events, before)?);
        }
        Ok(binding)
    }

    /// Tells a new graph's stores their places and histories, and adds those that it does not declare.
    pub fn apply(&self, graph: &mut Graph) {
        for (store, (place, translator)) in graph.stores.iter_mut().zip(&self.states) {
            store.place = *place;
            store.codec.bind(translator);
        }
        for (shuffle, translator) in graph.shuffles.iter().zip(&self.shuffles) {
            shuffle.codec.bind(translator);
        }
        for &Undeclared { place, stage, stores, ref kept } in &self.undeclared {
            let codec = Codec::default();
            kept.iter().for_each(|(_, measurer)| codec.bind(measurer));
            let mut parts = (0..stores).map(|part| match kept {
                Some((kinds, _)) => kept_store(kinds[part], codec.clone()),
                None => vacant_store(),
            });
            let (store, overflow) = (parts.next().expect("a state has a store"), parts.next());
            let (name, view): (_, View) = (String::new(), Box::new(|_| {}));
            graph.stores.push(NamedStore { stage, name, store, overflow, view, place, codec });
        }
    }
}
