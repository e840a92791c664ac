//! What a job keeps, operator by operator, as typed facts that two versions can be compared by.

use std::collections::{BTreeMap, BTreeSet};

use tagline_state::schema::probe::Schema;

use super::wording::given_names;
use crate::graph::keeping::{InputTime, JobIdentity, Keeping, OperatorIdentity};
use crate::graph::{Graph, NamedStore};
use crate::plan::carryover::StoreId;
use crate::watermark::Watermark;

pub(super) struct Manifest<'a> {
    pub graph: &'a Graph,
    /// Those that have state, in the order in which the job declares them.
    pub operators: Vec<OperatorEntry<'a>>,
    /// How the events of each shuffle are stored, and those of each place that forwards.
    pub shuffled: Vec<Schema>,
    pub forwarded: Vec<Schema>,
    /// As in a [`JobIdentity`]. A job in Rust has neither.
    pub times: BTreeMap<String, InputTime>,
    pub keys: BTreeMap<String, String>,
}

/// Stores that make sense only together.
pub(super) struct OperatorEntry<'a> {
    pub identity: OperatorIdentity,
    /// Whether its identity is only the name that the job's author gave it.
    pub is_named: bool,
    /// What its state depends on besides its types, such as the size of a window.
    pub settings: Vec<&'a str>,
    pub stores: Vec<StoreEntry<'a>>,
}

pub(super) struct StoreEntry<'a> {
    pub id: StoreId,
    pub state: &'a NamedStore,
    /// The number of the process that has made it, if one has.
    pub process: Option<usize>,
    /// Which of its operator's stores it is. The number counts those before it that have the same text.
    pub part: (String, usize),
    pub key: Schema,
    pub value: Schema,
    /// For each side of its operator, the inputs whose events come there.
    pub sources: Vec<BTreeSet<&'a str>>,
    /// The job's inputs whose events have the times at which they were logged.
    pub timed_by_log: BTreeSet<&'a str>,
}

impl StoreEntry<'_> {
    pub fn is_lasting(&self) -> bool {
        matches!(self.state.keeping, Keeping::Lasting)
    }

    /// Whether its entries fall due or expire with the watermark.
    pub fn follows_time(&self) -> bool {
        !["a table", "queues", "chores", "position timers"].contains(&self.state.kind.as_str())
    }
}

impl<'a> Manifest<'a> {
    pub fn of(graph: &'a Graph) -> Self {
        let mut types = graph.anatomies().into_iter().map(|(_, anatomy, _)| anatomy);
        let JobIdentity { operators: identities, times, keys } =
            graph.identify.as_ref().map(|it| it()).unwrap_or_default();
        let (mut operators, mut counts) = (Vec::<OperatorEntry<'_>>::new(), BTreeMap::new());
        let inlets = graph.inlets.iter().filter(|it| it.is_timed_by_log);
        let timed_by_log = BTreeSet::from_iter(inlets.map(|it| it.stream.as_str()));
        for (place, state) in graph.stores.iter().enumerate() {
            let index = *counts.entry(state.stage).and_modify(|it| *it += 1).or_insert(0);
            let [key, value] = [(); 2].map(|()| types.next().expect("a store has two types"));
            if matches!(state.keeping, Keeping::Scratch) {
                continue;
            }
            let stated = stated_owner(&identities, &state.name);
            let is_named = stated.is_none();
            let (identity, part) = stated.unwrap_or_else(|| named_owner(graph, &state.name));
            let known = operators.iter().position(|it| it.identity.names == identity.names);
            let at = known.unwrap_or_else(|| {
                operators.push(OperatorEntry::new(graph, identity, is_named));
                operators.len() - 1
            });
            let stores = &mut operators[at].stores;
            let namesakes = stores.iter().filter(|it| it.part.0 == part).count();
            let sources = state.inputs.iter().map(|it| sources_of(graph, it)).collect();
            let id = StoreId { stage: state.stage, index };
            let (part, timed_by_log) = ((part, namesakes), timed_by_log.clone());
            let process = graph.processes.iter().position(|it| it.contains(&place));
            stores.push(StoreEntry { id, state, process, part, key, value, sources, timed_by_log });
        }
        let shuffled = types.by_ref().take(graph.shuffles.len()).collect();
        let forwarded = types.take(graph.forwards.len()).collect();
        Self { graph, operators, shuffled, forwarded, times, keys }
    }

    /// The shuffles that bring events with this clock to a stage.
    pub fn feeders(&self, stage: usize, clock: &Watermark) -> Vec<usize> {
        let shuffles = self.graph.shuffles.iter().enumerate();
        let feeders = shuffles.filter(|(_, it)| it.to == stage && clock.follows(&it.received));
        feeders.map(|(number, _)| number).collect()
    }
}

impl<'a> OperatorEntry<'a> {
    fn new(graph: &'a Graph, mut identity: OperatorIdentity, is_named: bool) -> Self {
        let settings = identity.names.iter().flat_map(|name| settings_of(graph, name)).collect();
        let joins = graph.table_joins.iter().filter(|it| identity.names.contains(&it.name));
        identity.tables.extend(joins.map(|it| graph.inlets[it.inlet].stream.clone()));
        Self { identity, is_named, settings, stores: Vec::new() }
    }
}

/// The inputs whose events have this clock.
pub(super) fn sources_of<'a>(graph: &'a Graph, clock: &Watermark) -> BTreeSet<&'a str> {
    let inlets = graph.inlets.iter().zip(&graph.source_clocks);
    let feeding =
        inlets.filter(|(inlet, own)| clock.follows(inlet.frontier.as_ref().unwrap_or(own)));
    feeding.map(|(inlet, _)| inlet.stream.as_str()).collect()
}

fn settings_of<'a>(graph: &'a Graph, name: &str) -> Vec<&'a str> {
    let quoted = format!("{name:?}");
    let is_own = |subject: &str| {
        subject.split_once(' ').is_some_and(|(kind, rest)| kind != "state" && rest == quoted)
    };
    graph.constants.iter().filter(|it| is_own(&it.0)).map(|it| it.1.as_str()).collect()
}

/// The identity with the longest name of which this store's is made, and the store's part in that.
fn stated_owner(all: &[OperatorIdentity], store: &str) -> Option<(OperatorIdentity, String)> {
    let names = all.iter().flat_map(|it| it.names.iter().enumerate().map(move |name| (it, name)));
    let owners = names.filter_map(|(identity, (number, name))| {
        let after = store.strip_prefix(name).filter(|it| it.is_empty() || it.starts_with(' '));
        let before = store.strip_suffix(name).filter(|it| it.ends_with(' '));
        let part =
            after.map(|it| format!("{number}{it}")).or(before.map(|it| format!("{it}{number}")));
        Some((name.len(), identity, part?))
    });
    owners.max_by_key(|it| it.0).map(|(_, identity, part)| (identity.clone(), part))
}

/// The same for a job whose author has named its operators.
fn named_owner(graph: &Graph, store: &str) -> (OperatorIdentity, String) {
    let is_declared = |name: &&str| {
        graph.stores.iter().any(|it| it.name == *name) || !settings_of(graph, name).is_empty()
    };
    let name = given_names(store).filter(is_declared).last().unwrap_or(store);
    let (names, label) = (vec![name.into()], format!("state {name:?}"));
    (OperatorIdentity { names, label, essence: name.into(), ..Default::default() }, store.into())
}
