//! When an operator of one plan may go on from the state of an operator of another.
//!
//! It must do the same to the same columns. A column is known by its *lineage*: the fields that it is made from, and how.
//! Filters are no part of that, so they can change, and so can steps that only pass the column on.
//!
//! A retraction must undo just what its row did. So operators that pass changes to each other are one operator here,
//! and nothing between them may change.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};

use tagline_stream::OperatorIdentity;

use super::{hidden_rows, rekey, sink};
use crate::expr::Expr;
use crate::plan::{Node, Operator, Origin, Plan, Table};

/// It is compared only within one program, so any hash will do.
type Lineage = u64;

fn digest(parts: impl Debug) -> Lineage {
    let mut hasher = DefaultHasher::new();
    format!("{parts:?}").hash(&mut hasher);
    hasher.finish()
}

/// What the builder of a job has decided, beside the plan. Nodes are known by their addresses.
#[derive(Default)]
pub(super) struct Choices {
    /// The name of each node's state.
    pub names: BTreeMap<*const Node, String>,
    /// How the node that gives upserts writes its keys, if those are the records' own.
    pub record_keys: Option<(*const Node, String)>,
}

/// The operators of a plan that has this `root`, and whose job was built with these choices.
pub(super) fn operators(plan: &Plan, root: &Node, choices: &Choices) -> Vec<OperatorIdentity> {
    let whole = format!("{:?}", (root, &plan.sink));
    let mut finder = Finder { choices, whole, expires: plan.expires, found: Vec::new() };
    let (table, mut last) = (&plan.sink, OperatorIdentity::default());
    let key = Vec::from_iter(table.primary_key.iter().map(|&it| &table.columns[it].0));
    let shown = format!("{:?}", (&table.stream, key, table.key_format, finder.expiry_of(root)));
    if root.is_updating() && plan.upsert_key().is_none() {
        // The sink itself then takes retractions.
        let changes = finder.add_changes(root, &mut last);
        last.essence = format!("{:?}", (changes, shown, &table.columns, plan.rekeys_in_order));
        last.names.extend([&table.stream, hidden_rows::NAME, rekey::NAME].map(String::from));
        last.label += &format!(", and the rows of {} that lookups find", table.stream);
    } else {
        finder.find(source_of(root));
        last.essence = shown;
        last.names = [&table.stream, sink::ARRIVALS].map(String::from).into();
        last.label = format!("the rows of {} that lookups find", table.stream);
    }
    finder.found.push(last);
    merge_sharers(finder.found)
}

/// The first node that is no filter or projection.
fn source_of(node: &Node) -> &Node {
    match node.operator {
        Operator::Filter(_) | Operator::Project(_) => source_of(&node.inputs[0]),
        _ => node,
    }
}

struct Finder<'a> {
    choices: &'a Choices,
    /// The plan as text.
    whole: String,
    expires: bool,
    found: Vec<OperatorIdentity>,
}

impl Finder<'_> {
    /// State that expires has the times at which it was written, and other state lacks them. Those may be event times.
    /// The engine itself compares whether they are.
    fn expiry_of(&self, node: &Node) -> Option<Lineage> {
        self.expires.then(|| digest(times(node)))
    }

    /// Adds the operators at and before a node, whose changes go to no other operator.
    fn find(&mut self, node: &Node) {
        let mut operator = OperatorIdentity::default();
        operator.essence = self.add_changes(node, &mut operator).to_string();
        operator.detail = digest(node).to_string();
        self.found.extend((!operator.names.is_empty()).then_some(operator));
    }

    /// Adds a node's state to an operator, with that of the nodes whose changes it takes. Gives what they compute.
    fn add_changes(&mut self, node: &Node, operator: &mut OperatorIdentity) -> Lineage {
        // Those only let the first rows through, and keep nothing of them but their keys.
        let keeps_only_keys = matches!(&node.operator, Operator::TopN(top) if top.waits_for_log);
        let mut inputs = Vec::new();
        for input in &node.inputs {
            if input.is_updating() {
                inputs.push(self.add_changes(input, operator));
                continue;
            }
            self.find(input);
            let all = columns(input);
            operator.events += &digest(&all).to_string();
            let first = if keeps_only_keys { all.len() - node.keys } else { 0 };
            let is_timeless = matches!(node.operator, Operator::Aggregate(_) | Operator::Join(_));
            inputs.push(digest((&all[first..], (!is_timeless).then(|| times(input)))));
        }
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
        let record_keys = self.choices.record_keys.as_ref().filter(|it| std::ptr::eq(it.0, node));
        inputs.extend(self.expiry_of(node).filter(|_| node.can_expire()));
        match &node.operator {
            // It keeps the table's versions, whatever it does with them.
            Operator::Lookup(lookup) if !node.is_updating() => {
                operator.events += &digest((lookup, node.width)).to_string();
                let before = format!("{:?}", node.inputs[0]);
                let after = self.whole.replace(&before, "");
                operator.surroundings = [before, after].map(|it| digest(it).to_string());
                digest((lookup.is_by_arrival, &node.inputs[1], times(&node.inputs[0])))
            }
            Operator::TopN(top) if keeps_only_keys => digest((top.limit, top.time_key, inputs)),
            other => digest((other, node.keys, node.width, inputs, record_keys.map(|it| &it.1))),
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
fn merge_sharers(operators: Vec<OperatorIdentity>) -> Vec<OperatorIdentity> {
    let mut merged = Vec::<OperatorIdentity>::new();
    for mut operator in operators {
        let tables = operator.tables.clone();
        for other in merged.extract_if(.., |it| !it.tables.is_disjoint(&tables)) {
            let names = other.names.into_iter().filter(|it| !operator.names.contains(it));
            operator.names.extend(Vec::from_iter(names));
            operator.label = format!("{}, {}", other.label, operator.label);
            operator.essence += &other.essence;
            operator.events += &other.events;
            operator.tables.extend(other.tables);
        }
        merged.push(operator);
    }
    merged
}

/// The lineage of each of a node's columns.
fn columns(node: &Node) -> Vec<Lineage> {
    let inputs = Vec::from_iter(node.inputs.iter().map(columns));
    let row = |at: usize| &inputs[at][..inputs[at].len() - node.keys];
    let mut passed = match &node.operator {
        Operator::Scan(table) | Operator::Versions(table) => fields(table),
        Operator::Project(exprs) => exprs.iter().map(|it| computed(it, &inputs[0])).collect(),
        Operator::Union => {
            let pairs = inputs[0].iter().zip(&inputs[1]);
            pairs
                .map(|(&one, &other)| if one == other { one } else { digest((one, other)) })
                .collect()
        }
        Operator::Filter(_) | Operator::TopN(_) | Operator::AssignWindows { .. } => row(0).into(),
        Operator::Join(_) | Operator::IntervalJoin(..) | Operator::Lookup(_) => {
            let keys = Vec::from_iter(inputs.iter().map(|it| &it[it.len() - node.keys..]));
            let joined = row(1).iter().map(|it| digest((it, &keys)));
            row(0).iter().copied().chain(joined).collect()
        }
        _ => Vec::new(),
    };
    passed.truncate(node.width);
    // Columns that are only passed on are no part of those that are added.
    let used =
        inputs.iter().map(|it| if passed.is_empty() { it } else { &it[it.len() - node.keys..] });
    let made_from = digest((&node.operator, Vec::from_iter(used), times(node)));
    let first = passed.len();
    passed.extend((0..node.width - first).map(|at| digest((made_from, at))));
    passed
}

fn fields(table: &Table) -> Vec<Lineage> {
    let mut all = Vec::new();
    for (field, origin) in &table.columns {
        all.push(match origin {
            Origin::Field => digest((&field.name, field.ty, table.ignores_schema)),
            Origin::Computed(expr) => computed(expr, &all),
            Origin::Unused => computed(&Expr::NULL, &[]),
            other => digest(other),
        });
    }
    all
}

fn computed(expr: &Expr, columns: &[Lineage]) -> Lineage {
    match expr {
        &Expr::Column(at) => columns[at],
        Expr::Call(function, args) => {
            digest((function, Vec::from_iter(args.iter().map(|it| computed(it, columns)))))
        }
        literal => digest(literal),
    }
}

/// Where a node's rows have their event times from. A table without a watermark has them from the log.
fn times(node: &Node) -> BTreeSet<Option<Lineage>> {
    node.tables().map(|table| table.watermark.map(|(column, _)| fields(table)[column])).collect()
}
