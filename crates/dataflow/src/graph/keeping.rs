//! What a job's stores are to a job that replaces it, and which of them make up one operator.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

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

/// What a job that is made by a planner says of itself, since its names mean nothing to another plan.
#[doc(hidden)]
#[derive(Default)]
pub struct JobIdentity {
    /// Those of its operators that have state.
    pub operators: Vec<OperatorIdentity>,
    /// How each input gets its watermark.
    pub times: BTreeMap<String, InputTime>,
    /// For each output that has keys, all that decides their bytes, in words.
    pub keys: BTreeMap<String, String>,
}

/// Digests of what decides an input's watermark.
#[doc(hidden)]
#[derive(Clone, Copy, PartialEq)]
pub struct InputTime {
    /// Where its events have their times from.
    pub column: u64,
    /// How far the watermark stays behind those, and when it moves without them.
    pub delay: u64,
}

/// One operator of a [`JobIdentity`].
#[doc(hidden)]
#[derive(Clone, Default)]
pub struct OperatorIdentity {
    /// The names of its states. Each also stands for those that add words to it.
    pub names: Vec<String>,
    /// What a user would call it.
    pub label: String,
    /// Two operators that have the same compute the same. Their feeds decide whether state can go over.
    pub essence: String,
    /// It is the same only for operators before which nothing differs.
    pub detail: String,
    /// What sets its events apart from those of others with its essence, such as the conditions that they have met.
    pub marks: BTreeSet<u64>,
    /// An operator that is known only by its name has none.
    pub feed: Option<Rc<dyn OperatorFeed>>,
    /// Whether it may hold events from before a replacement made its feed stricter. The engine sets this.
    pub is_lax: bool,
    /// The inputs all of whose records it needs, as it does those of a table.
    pub tables: BTreeSet<String>,
}

/// What comes before an operator and after it. Its methods take an old operator with the same essence.
#[doc(hidden)]
pub trait OperatorFeed: Any {
    /// Why that one's lasting state would mean something else here.
    fn objection_to_state_of(&self, old: &OperatorIdentity) -> Option<String>;

    /// Whether the events that wait for that one can be taken here.
    fn takes_events_of(&self, old: &OperatorIdentity) -> bool;

    /// Whether that one may hold events that would not have come here.
    fn is_stricter_than(&self, old: &OperatorIdentity) -> bool;
}

impl OperatorIdentity {
    pub(crate) fn objection_to_state_of(&self, old: &Self) -> Option<String> {
        self.feed.as_ref()?.objection_to_state_of(old)
    }

    pub(crate) fn takes_events_of(&self, old: &Self) -> bool {
        self.feed.iter().all(|it| it.takes_events_of(old))
    }

    pub(crate) fn is_stricter_than(&self, old: &Self) -> bool {
        self.feed.iter().any(|it| it.is_stricter_than(old))
    }
}

/// Gives a job's identity. Only a replacement needs that.
pub(crate) type Identify = Box<dyn Fn() -> JobIdentity>;

/// A join to the versions of a table.
pub(crate) struct TableJoin {
    pub name: String,
    /// The table's inlet.
    pub inlet: usize,
    /// How long after an event a version may be logged, and still count for it.
    pub wait: Duration,
}

impl TableJoin {
    /// The name of the store in which the events of a join wait for its table.
    pub fn queue_of(join: &str) -> String {
        format!("{join} waiting events")
    }
}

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
