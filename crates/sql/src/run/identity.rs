//! When an operator of one plan may go on from the state of an operator of another.
//!
//! It must do the same to columns of the same [lineage]. What else may differ around it is listed in [feed].
//!
//! A retraction must undo just what its row did. So operators that pass changes to each other are one operator here,
//! and nothing between them may change.

mod feed;
mod lineage;

use std::collections::BTreeMap;
use std::rc::Rc;

use tagline_stream::schema::OutputFormat;
use tagline_stream::{InputTime, JobIdentity, OperatorIdentity};

use self::feed::{Feed, Holding, Side};
use self::lineage::{Condition, Digest, Traced, digest, time_of};
use super::{hidden_rows, rekey, sink};
use crate::plan::{Node, Operator, Origin, Plan, Table};
use crate::value::Type;

/// What the builder of a job has decided, beside the plan. Nodes are known by their addresses.
#[derive(Default)]
pub(super) struct Choices {
    /// The name of each node's state.
    pub names: BTreeMap<*const Node, String>,
    /// How the node that gives upserts writes its keys, if those are the records' own.
    pub record_keys: Option<(*const Node, String)>,
    /// How the keys of the result are encoded.
    pub key_encoding: OutputFormat,
}

/// What a plan says of its job, which was built from this `root` with these choices.
pub(super) fn identify(plan: &Plan, root: &Node, choices: &Choices) -> JobIdentity {
    // No state depends on where rejects go, or on how soon a session that has ended is written.
    let Plan {
        root: _,
        sink: table,
        rekeys_in_order: _,
        is_of_fourth_version: _,
        expires,
        rejects: _,
        closes_sessions_at_once: _,
    } = plan;
    let mut finder = Finder { choices, expires: *expires, found: Vec::new() };
    let (traced, mut last) = (Traced::of(root), Found::default());
    let later = Later { conditions: Vec::new(), steps: digest(table) };
    let key = Vec::from_iter(table.primary_key.iter().map(|&it| &table.columns[it].0));
    let shown = digest((&table.stream, key, table.key_format, finder.expiry_of(&traced)));
    let identity = if root.is_updating() && plan.upsert_key().is_none() {
        // The sink itself then takes retractions.
        let changes = finder.add_changes(&traced, &later, &mut last);
        let identity = &mut last.identity;
        identity.essence =
            digest((changes, shown, &table.columns, plan.orders_rekeyed_rows())).to_string();
        identity.names.extend([&table.stream, hidden_rows::NAME, rekey::NAME].map(String::from));
        identity.label += ", and ";
        identity
    } else {
        finder.find(&traced, &later);
        if plan.upserts_records() {
            last.feed.stream_numbers = root.tables().flat_map(stream_number).collect();
        }
        let identity = &mut last.identity;
        identity.essence = digest((shown, plan.misplaces_upserts())).to_string();
        identity.names = [&table.stream, sink::ARRIVALS].map(String::from).into();
        identity
    };
    identity.label += &format!("the rows of {} that lookups find", table.stream);
    finder.found.push(last);
    let timed_by_log = plan.streams_timed_by_log();
    let times = root.tables().map(|it| {
        let is_timed_by_log = timed_by_log.contains(it.stream.as_str());
        let delay = (it.watermark.map(|it| it.1), it.idle_timeout_ms);
        let (column, delay) = (!is_timed_by_log).then(|| (time_of(it), delay)).unzip();
        (it.stream.clone(), InputTime { column: digest(column.flatten()), delay: digest(delay) })
    });
    let keys = (!table.primary_key.is_empty()).then(|| written_keys(table, choices.key_encoding));
    JobIdentity {
        operators: merge_sharers(finder.found).into_iter().map(Found::finish).collect(),
        times: times.collect(),
        keys: keys.into_iter().map(|it| (table.stream.clone(), it)).collect(),
    }
}

fn stream_number(table: &Table) -> Option<(i64, String)> {
    table.columns.iter().find_map(|it| match it.1 {
        Origin::Partition { base } => Some((base, table.stream.clone())),
        _ => None,
    })
}

/// All that decides the bytes of a table's keys, in words.
fn written_keys(table: &Table, encoding: OutputFormat) -> String {
    let fields = table.primary_key.iter().map(|&at| &table.columns[at].0);
    let shown = |ty| match ty {
        // As text, these look the same however many digits they may have.
        Type::Integer(_) if encoding == OutputFormat::Json => "an integer".into(),
        Type::Decimal(_, scale) if encoding == OutputFormat::Json => {
            format!("a decimal with {scale} places")
        }
        Type::Zoned(zone) => format!("{ty} in {zone:?}"),
        _ => ty.to_string(),
    };
    match Vec::from_iter(fields)[..] {
        [field] if table.has_raw_keys() && encoding == OutputFormat::Json => {
            format!("bare values ({})", shown(field.ty))
        }
        ref fields => {
            let parts = fields.iter().map(|it| format!("{}: {}", it.name, shown(it.ty)));
            format!("{encoding} ({})", Vec::from_iter(parts).join(", "))
        }
    }
}

/// What is done to a node's rows on their way to the result.
struct Later {
    conditions: Vec<Condition>,
    steps: Digest,
}

impl Later {
    /// The same for an input of that node.
    fn for_input(&self, traced: &Traced<'_>, input: usize) -> Self {
        let Node { operator, inputs, keys, width } = traced.node;
        let mut conditions = [&self.conditions[..], &traced.own_conditions].concat();
        for Condition { columns, .. } in &mut conditions {
            match operator {
                Operator::Filter(_) | Operator::Union => {}
                Operator::Project(exprs) => {
                    *columns = columns.iter().flat_map(|&at| exprs[at].columns()).collect();
                    columns.sort_unstable();
                    columns.dedup();
                }
                _ => columns.clear(),
            }
        }
        let others = Vec::from_iter(inputs.iter().enumerate().filter(|it| it.0 != input));
        Self { conditions, steps: digest((self.steps, operator, keys, width, others)) }
    }

    /// The conditions without which a row that the node holds could come out. A group without a window is written only
    /// at its next row, so no condition on its values is among them.
    fn movable_conditions(&self, node: &Node) -> impl Iterator<Item = Digest> {
        let is_aggregate = matches!(node.operator, Operator::Aggregate(_));
        let passed = if is_aggregate { node.keys } else { node.width };
        let movable =
            self.conditions.iter().filter(move |it| it.columns.iter().all(|&at| at < passed));
        movable.map(|it| it.lineage)
    }
}

#[derive(Default)]
struct Found {
    identity: OperatorIdentity,
    feed: Feed,
}

impl Found {
    fn finish(self) -> OperatorIdentity {
        let Self { identity, feed } = self;
        let marks = feed.sides.iter().flat_map(Side::marks).collect();
        OperatorIdentity { marks, feed: Some(Rc::new(feed)), ..identity }
    }
}

struct Finder<'a> {
    choices: &'a Choices,
    expires: bool,
    found: Vec<Found>,
}

impl Finder<'_> {
    /// State that expires has the times at which it was written, and other state lacks them. Those may be event times.
    /// The engine itself compares whether they are.
    fn expiry_of(&self, traced: &Traced<'_>) -> Option<Digest> {
        self.expires.then(|| digest(&traced.times))
    }

    /// Adds the operators at and before a node, whose changes go to no operator that takes retractions.
    fn find(&mut self, traced: &Traced<'_>, later: &Later) {
        if let Operator::Filter(_) | Operator::Project(_) = traced.node.operator {
            return self.find(&traced.inputs[0], &later.for_input(traced, 0));
        }
        let mut found = Found::default();
        found.identity.essence = self.add_changes(traced, later, &mut found).to_string();
        found.identity.detail = digest(traced.node).to_string();
        found.feed.later_conditions = later.movable_conditions(traced.node).collect();
        self.found.extend((!found.identity.names.is_empty()).then_some(found));
    }

    /// Adds a node's state to an operator, with that of the nodes whose changes it takes. Gives what they compute.
    fn add_changes(&mut self, traced: &Traced<'_>, later: &Later, found: &mut Found) -> Digest {
        let node = traced.node;
        // Those only let the first rows through, and keep nothing of them but their keys.
        let keeps_only_keys = matches!(&node.operator, Operator::TopN(top) if top.waits_for_log);
        let mut inputs = Vec::new();
        for (at, input) in traced.inputs.iter().enumerate() {
            let later = later.for_input(traced, at);
            if input.node.is_updating() {
                inputs.push(self.add_changes(input, &later, found));
                continue;
            }
            self.find(input, &later);
            found.feed.sides.push(Side::of(input));
            let first = if keeps_only_keys { input.columns.len() - node.keys } else { 0 };
            let is_timeless = matches!(node.operator, Operator::Aggregate(_) | Operator::Join(_));
            inputs.push(digest((&input.columns[first..], (!is_timeless).then_some(&input.times))));
        }
        self.add_name(node, &mut found.identity);
        let record_keys = self.choices.record_keys.as_ref().filter(|it| std::ptr::eq(it.0, node));
        inputs.extend(self.expiry_of(traced).filter(|_| node.can_expire()));
        match &node.operator {
            // It keeps the table's versions, whatever it does with them.
            Operator::Lookup(lookup) if !node.is_updating() => {
                let after = later.for_input(traced, 0).steps;
                found.feed.holding = Holding::ForTable([digest(&node.inputs[0]), after]);
                digest((lookup.is_by_arrival, &node.inputs[1], &traced.inputs[0].times))
            }
            Operator::TopN(top) if keeps_only_keys && !node.is_updating() => {
                found.feed.holding = Holding::Waiting;
                digest((top.limit, top.time_key, inputs))
            }
            other => digest((other, node.keys, node.width, inputs, record_keys.map(|it| &it.1))),
        }
    }

    fn add_name(&self, node: &Node, operator: &mut OperatorIdentity) {
        let name = match &node.operator {
            Operator::Scan(table) if !table.primary_key.is_empty() => {
                operator.tables.insert(table.stream.clone());
                Some((format!("rows of {}", table.stream), format!("the rows of {}", table.stream)))
            }
            _ => self
                .choices
                .names
                .get(&std::ptr::from_ref(node))
                .map(|it| (it.clone(), format!("{} ({it})", noun(node)))),
        };
        if let Some((name, label)) = name.filter(|it| !operator.names.contains(&it.0)) {
            operator.label += if operator.names.is_empty() { "" } else { ", " };
            operator.label += &label;
            operator.names.push(name);
        }
    }
}

fn noun(node: &Node) -> &'static str {
    match &node.operator {
        Operator::Aggregate(_) => "the groups",
        Operator::WindowAggregate(..) => "the open windows",
        Operator::Join(_) | Operator::IntervalJoin(..) => "the rows of a join",
        Operator::Lookup(_) => "the versions of a table",
        Operator::TopN(_) => "the first rows of each key",
        _ => "the state",
    }
}

/// All scans of a table share its rows, so the operators that take their changes are one.
fn merge_sharers(operators: Vec<Found>) -> Vec<Found> {
    let mut merged = Vec::<Found>::new();
    for Found { mut identity, mut feed } in operators {
        let tables = identity.tables.clone();
        for other in merged.extract_if(.., |it| !it.identity.tables.is_disjoint(&tables)) {
            let names = other.identity.names.into_iter().filter(|it| !identity.names.contains(it));
            identity.names.extend(Vec::from_iter(names));
            identity.label = format!("{}, {}", other.identity.label, identity.label);
            identity.essence += &other.identity.essence;
            identity.tables.extend(other.identity.tables);
            feed.sides.extend(other.feed.sides);
            feed.later_conditions.extend(other.feed.later_conditions);
        }
        merged.push(Found { identity, feed });
    }
    merged
}
