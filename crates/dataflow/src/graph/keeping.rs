//! What a job's stores are to a job that replaces it, and which of them make up one operator.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::{Graph, OperatorContext};

/// Pushes on the first event that waits in a store, and says whether there was one.
pub(crate) type Flush = Rc<dyn Fn(&mut OperatorContext) -> bool>;

/// What becomes of a store's entries if the job that replaces its own cannot take them.
#[derive(Clone, Default)]
pub(crate) enum Keeping {
    /// They are lost.
    #[default]
    Lasting,
    /// They are events that only wait there, so the old job pushes them on before it closes. If several stores
    /// hold them together, one has the function.
    InTransit(Option<Flush>),
    /// Nothing depends on them once the old job has closed, so they are never handed over.
    Scratch,
}

/// What a job that is made by a planner says of one of its operators, whose names mean nothing to another plan.
#[doc(hidden)]
#[derive(Clone, Debug, Default)]
pub struct OperatorIdentity {
    /// The names of its states. Each also stands for those that add words to it.
    pub names: Vec<String>,
    /// What a user would call it.
    pub label: String,
    /// Two operators that have the same can go on from each other's lasting state.
    pub essence: String,
    /// The same for the events that wait for it.
    pub events: String,
    /// All that is done to those events before it, and all after it. One of the two must stay the same, or an event
    /// would be treated as by neither job.
    pub surroundings: [String; 2],
    /// Tells apart those of one job that have the same essence.
    pub detail: String,
    /// The inputs all of whose records it needs, as it does those of a table.
    pub tables: BTreeSet<String>,
}

impl OperatorIdentity {
    /// Whether it can take the events that wait for `old`.
    pub(crate) fn takes_events_of(&self, old: &Self) -> bool {
        let mut surroundings = self.surroundings.iter().zip(&old.surroundings);
        self.events == old.events && surroundings.any(|(new, old)| new == old)
    }
}

/// Gives the identities of a job's operators. Only a replacement needs them.
pub(crate) type Identities = Box<dyn Fn() -> Vec<OperatorIdentity>>;

impl Graph {
    /// Sets that of the store that was kept last.
    pub(crate) fn keep_last_as(&mut self, keeping: Keeping) {
        self.stores.last_mut().expect("one was kept").keeping = keeping;
    }

    /// Notes that the stores at these places hold events in transit, which `flush` pushes on.
    pub(crate) fn note_in_transit(&mut self, places: std::ops::Range<usize>, flush: Flush) {
        let mut flush = Some(flush);
        self.stores[places].iter_mut().for_each(|it| it.keeping = Keeping::InTransit(flush.take()));
    }
}
