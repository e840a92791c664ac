//! What a job stores, and how that may change from one release to the next.
//!
//! A release declares a [`Schema`]. The job's [`SchemaHistory`] in the catalog remembers all the forms that its
//! state and its shuffled events have had, and a task turns that into a [`Codec`] for each. Nothing is
//! converted ahead of need, so an upgrade costs a takeover no more than any other move of a task.

mod binding;
mod change;
mod codec;
mod conversion;
mod history;
mod rollout;
mod shape;
mod succession;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use binding::Binding;
pub(crate) use codec::{Codec, Form};
pub(crate) use conversion::DeclaredConversion;
pub(crate) use history::SchemaHistory;
pub use rollout::Rollout;
pub(crate) use shape::{Container, Leaf, Shape};

use crate::flow::{Graph, NamedStore, StateTypes};

/// What one release stores. It is kept in [`Release::schema`](tagline_control::Release::schema).
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Schema {
    /// In the order in which the job declares them, each with the shape of its values.
    pub states: Vec<(StateSchema, Shape)>,
    /// The shape of each shuffle's events.
    pub shuffles: Vec<Shape>,
    /// What else gives state its meaning, such as the size of a window, each under its subject.
    pub constants: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateSchema {
    pub id: StateId,
    /// Such as "a table".
    pub kind: String,
    pub key: Shape,
    pub parts: Vec<StoreKind>,
}

/// What makes a state the same one in two releases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateId {
    pub name: String,
    pub stage: usize,
    /// How many states of the stage with this name are declared before it.
    pub namesakes_before: usize,
}

/// How one of the stores that make up a state is logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StoreKind {
    Slots,
    Arena { is_on_demand: bool },
}

impl Schema {
    pub fn of(graph: &Graph) -> Self {
        let state = |(number, (store, types)): (usize, (&NamedStore, &StateTypes))| {
            let NamedStore { name, stage, .. } = store;
            let is_namesake = |other: &&NamedStore| (&other.name, other.stage) == (name, *stage);
            let namesakes_before = graph.stores[..number].iter().filter(is_namesake).count();
            let parts = store.parts().map(|part| match part.borrow_mut().as_arena() {
                Some(arena) => StoreKind::Arena { is_on_demand: arena.is_on_demand },
                None => StoreKind::Slots,
            });
            let id = StateId { name: name.clone(), stage: *stage, namesakes_before };
            let (kind, key) = (types.kind.clone(), (types.key.anatomy)());
            (StateSchema { id, kind, key, parts: parts.collect() }, (types.value.anatomy)())
        };
        let shuffles = graph.shuffles.iter();
        // Two windows may share a name.
        let mut constants = BTreeMap::<_, String>::new();
        for (subject, fact) in graph.constants.iter().cloned() {
            constants
                .entry(subject)
                .and_modify(|it| *it += &format!(", and {fact}"))
                .or_insert(fact);
        }
        Self {
            states: graph.stores.iter().zip(&graph.state_types).enumerate().map(state).collect(),
            shuffles: shuffles.map(|it| (it.event.anatomy)()).collect(),
            constants,
        }
    }
}
