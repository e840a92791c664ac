//! Where a node's rows come from, in terms that two plans can be compared by.
//!
//! A column is known by its *lineage*: the fields that it is made from, and how. Conditions and the names of streams
//! are kept beside the lineages, since a replacement may change those within limits.
//!
//! The plan's types are taken apart without `..` or `_ =>`, so that whoever adds to them must say here what it means.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::expr::Expr;
use crate::plan::{Node, Operator, Origin, Table};
use crate::value::json::Field;

/// It is compared only within one program, so any hash will do.
pub(super) type Digest = u64;

pub(super) fn digest(parts: impl Debug) -> Digest {
    let mut hasher = DefaultHasher::new();
    format!("{parts:?}").hash(&mut hasher);
    hasher.finish()
}

/// Something that may leave a row out.
#[derive(Clone)]
pub(super) struct Condition {
    pub lineage: Digest,
    /// The columns that it reads, if that is known.
    pub columns: Vec<usize>,
}

/// A node, with the lineage of what it gives.
pub(super) struct Traced<'a> {
    pub node: &'a Node,
    pub inputs: Vec<Traced<'a>>,
    pub columns: Vec<Digest>,
    /// The streams whose rows it passes on or sums up. Those that are joined to them are in their columns' lineages.
    pub streams: BTreeSet<&'a str>,
    /// The conditions that it tests itself.
    pub own_conditions: Vec<Condition>,
    /// Those, and all that its rows have met before. Behind a join or a union, each also says on which side.
    pub conditions: BTreeSet<Digest>,
    /// Where its rows have their event times from. A table without a watermark has them from the log.
    pub times: BTreeSet<Option<Digest>>,
}

impl<'a> Traced<'a> {
    pub fn of(node: &'a Node) -> Self {
        let Node { operator, inputs, keys: _, width: _ } = node;
        let inputs = Vec::from_iter(inputs.iter().map(Self::of));
        let mut times = BTreeSet::from_iter(inputs.iter().flat_map(|it| &it.times).copied());
        let mut streams = BTreeSet::new();
        match operator {
            Operator::Scan(table) | Operator::Versions(table) => {
                streams.insert(table.stream.as_str());
                times.extend(matches!(operator, Operator::Scan(_)).then(|| time_of(table)));
            }
            Operator::Union => streams.extend(inputs.iter().flat_map(|it| &it.streams)),
            _ => streams.extend(&inputs[0].streams),
        }
        let (columns, own_conditions, conditions) = Default::default();
        let mut traced = Self { node, inputs, columns, streams, own_conditions, conditions, times };
        traced.columns = traced.trace_columns();
        traced.own_conditions = traced.find_own_conditions();
        traced.conditions = traced.gather_conditions();
        traced
    }

    /// An input's columns without its key.
    fn row(&self, input: usize) -> &[Digest] {
        let columns = &self.inputs[input].columns;
        &columns[..columns.len() - self.node.keys]
    }

    /// The key of each input.
    fn keys(&self) -> Vec<&[Digest]> {
        self.inputs.iter().map(|it| &it.columns[it.columns.len() - self.node.keys..]).collect()
    }

    fn trace_columns(&self) -> Vec<Digest> {
        let Self { node, inputs, .. } = self;
        let mut passed = match &node.operator {
            Operator::Scan(table) | Operator::Versions(table) => fields(table),
            Operator::Project(exprs) => {
                exprs.iter().map(|it| computed(it, &inputs[0].columns)).collect()
            }
            Operator::Union => {
                let streams = [&inputs[0].streams, &inputs[1].streams];
                let either = |(&one, &other)| match one == other {
                    true => one,
                    false => digest((one, other, streams)),
                };
                inputs[0].columns.iter().zip(&inputs[1].columns).map(either).collect()
            }
            Operator::Filter(_) | Operator::TopN(_) | Operator::AssignWindows { .. } => {
                self.row(0).into()
            }
            Operator::Join(_) | Operator::IntervalJoin(..) | Operator::Lookup(_) => {
                let partner = self.partner();
                let joined = self.row(1).iter().map(|it| digest((it, partner)));
                self.row(0).iter().copied().chain(joined).collect()
            }
            Operator::Aggregate(_)
            | Operator::WindowAggregate(..)
            | Operator::AssignCalendar(_)
            | Operator::Unnest(_)
            | Operator::Over(_) => Vec::new(),
        };
        passed.truncate(node.width);
        // Columns that are only passed on are no part of those that are added.
        let used = match passed.is_empty() {
            true => inputs.iter().map(|it| &it.columns[..]).collect(),
            false => self.keys(),
        };
        let (made_from, first) = (digest((&node.operator, used, &self.times)), passed.len());
        passed.extend((0..node.width - first).map(|at| digest((made_from, at))));
        passed
    }

    /// What a join's left rows are paired with.
    fn partner(&self) -> Digest {
        digest((self.keys(), &self.inputs[1].streams))
    }

    fn find_own_conditions(&self) -> Vec<Condition> {
        let opaque = |lineage| Condition { lineage, columns: Vec::new() };
        let parts = |condition: &Expr| {
            let all = condition.clone().conjuncts().into_iter().filter(|it| *it != Expr::TRUE);
            all.map(|it| Condition { lineage: computed(&it, &self.columns), columns: it.columns() })
        };
        let of_join = |condition: &Expr, needs_partner: bool| {
            let all = parts(condition).map(|it| it.lineage);
            all.chain(needs_partner.then(|| self.partner())).map(opaque).collect()
        };
        match &self.node.operator {
            Operator::Filter(condition) => parts(condition).collect(),
            Operator::Join(join) => of_join(&join.condition, join.is_outer != [true; 2]),
            Operator::Lookup(lookup) => of_join(&lookup.condition, !lookup.is_outer),
            Operator::IntervalJoin(..) => of_join(&Expr::TRUE, true),
            Operator::TopN(_) | Operator::Unnest(_) => vec![opaque(digest(self.keys()))],
            Operator::Scan(_)
            | Operator::Versions(_)
            | Operator::Project(_)
            | Operator::Union
            | Operator::AssignWindows { .. }
            | Operator::AssignCalendar(_)
            | Operator::Aggregate(_)
            | Operator::WindowAggregate(..)
            | Operator::Over(_) => Vec::new(),
        }
    }

    fn gather_conditions(&self) -> BTreeSet<Digest> {
        let has_sides = self.inputs.len() > 1 && !matches!(self.node.operator, Operator::Lookup(_));
        let earlier = self.inputs.iter().enumerate().flat_map(|(side, input)| {
            input.conditions.iter().map(move |&it| if has_sides { digest((side, it)) } else { it })
        });
        earlier.chain(self.own_conditions.iter().map(|it| it.lineage)).collect()
    }
}

/// The lineage of the column that has a table's event times.
pub(super) fn time_of(table: &Table) -> Option<Digest> {
    table.watermark.map(|(column, _)| fields(table)[column])
}

fn fields(table: &Table) -> Vec<Digest> {
    let Table {
        stream,
        columns,
        ignores_schema,
        // These decide the watermark, which is compared for each stream.
        idle_timeout_ms: _,
        watermark: _,
        // A table that has a key is compared whole, by the operator that takes its changes or its versions.
        primary_key: _,
        is_debezium: _,
        key_format: _,
        has_lost_key_format: _,
        // These say nothing of what a record that is read means.
        format: _,
        key_encoding: _,
        startup: _,
    } = table;
    let mut all = Vec::new();
    // A required field only has some records rejected.
    for (Field { name, ty, is_required: _ }, origin) in columns {
        all.push(match origin {
            Origin::Field => digest((name, ty, ignores_schema)),
            Origin::Computed(expr) => computed(expr, &all),
            Origin::Unused => computed(&Expr::NULL, &[]),
            // Rows that have the same number here are ordered by their offsets.
            Origin::Partition { .. } => digest((origin, stream)),
            Origin::Logged | Origin::Offset(()) => digest(origin),
        });
    }
    all
}

fn computed(expr: &Expr, columns: &[Digest]) -> Digest {
    match expr {
        &Expr::Column(at) => columns[at],
        Expr::Call(function, args) => {
            digest((function, Vec::from_iter(args.iter().map(|it| computed(it, columns)))))
        }
        Expr::Literal(_) => digest(expr),
    }
}
