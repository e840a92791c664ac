//! A query's plan. A job keeps it as a parameter, so no later release plans a running job again.
//!
//! Everything in a plan is therefore a stored format: variants may be added at the end of an enum with their format, and
//! any other change needs a new version of [`StoredPlan`].

mod calendar;
mod expansion;
mod expiry;
mod explain;
mod first_rows;
mod former;
mod places;
mod properties;
mod prune;
mod row_keys;
mod stored;
mod table;
mod ties;
mod upsert;

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tagline_log::format::{FieldSince, VariantSince};

pub(crate) use calendar::Calendar;
pub(crate) use expansion::MAX_OVERLAP;
pub(crate) use former::Correction;
pub(crate) use properties::Provenance;
pub use stored::{CONVERT_PARAM, FormerResults, plan_fields};
pub(crate) use stored::{StoredPlan, Version};
pub(crate) use table::{Origin, Table};
pub(crate) use upsert::UpsertKey;

use crate::expr::{Expr, Function};
use crate::value::{NestedType, Value};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub root: Node,
    pub sink: Table,
    /// The stream that gets the rows which cannot be read, computed or written.
    pub rejects: String,
    /// Whether it [rekeys a table](Self::rekeys_table) in the order of the log. Plans of the first version do not.
    #[serde(skip)]
    pub rekeys_in_order: bool,
    /// Whether it has sessions, and gives each at its end. Plans of the first version wait up to a quarter of the gap.
    #[serde(skip)]
    pub closes_sessions_at_once: bool,
    /// Whether it lets [state](Node::can_expire) go after a time, which is a parameter of its job.
    #[serde(with = "FieldSince::<22>")]
    pub expires: bool,
    /// Whether its upserts go by their rows' [`Provenance`], and are shuffled unless they are proved to be in their keys'
    /// tasks. Its windows can then also reject any row that they would copy too often.
    #[serde(skip)]
    pub is_of_fourth_version: bool,
}

/// An operator with all that feeds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub operator: Operator,
    pub inputs: Vec<Node>,
    /// How many columns at the end of each input's rows are their key, and no part of the row.
    pub keys: usize,
    /// How many columns its own rows have.
    pub width: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Operator {
    Scan(Table),
    Filter(Expr),
    Project(Vec<Expr>),
    Union,
    /// Repeats a row for each of its windows, with that window's start, end and last millisecond.
    AssignWindows {
        size_ms: i64,
        slide_ms: i64,
    },
    /// Gives the key, the aggregates and the same three columns.
    WindowAggregate(Windows, Vec<Aggregate>),
    /// Gives the key and the aggregates.
    Aggregate(Vec<Aggregate>),
    /// Pairs rows if the right one's time, less the left one's, is in this range.
    IntervalJoin(i64, i64),
    Join(Join),
    /// Gives each of a key's first rows, with its number.
    TopN(TopN),
    /// Pairs each row with one of the versions that are its second input.
    Lookup(Lookup),
    /// A table with a primary key, for a lookup.
    Versions(Table),
    /// As `AssignWindows`.
    #[serde(with = "VariantSince::<22>")]
    AssignCalendar(Calendar),
    /// Its input's last column counts as a key, and is the array or the map.
    #[serde(with = "VariantSince::<22>")]
    Unnest(Unnest),
    #[serde(with = "VariantSince::<22>")]
    Over(Over),
}

/// Repeats a row with each item of an array, or with the fields of that, or with each key and value of a map.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unnest {
    pub of: NestedType,
    /// Whether a row appears even without an item.
    pub is_outer: bool,
    /// Whether a last column numbers the items.
    pub has_numbers: bool,
}

/// Takes each key's rows in the order of their times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Over {
    pub frame: Frame,
    /// Whether those are the times at which they were logged.
    pub is_by_arrival: bool,
    /// Each with the column that has its argument, and gets its result instead.
    pub functions: Vec<(usize, OverFunction)>,
}

/// Which earlier rows count for a row. Without a length, all do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Frame {
    Rows(Option<u64>),
    /// In milliseconds. All rows of the same time count too.
    Range(Option<i64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum OverFunction {
    Aggregate(Aggregate),
    /// The value so many rows earlier.
    Lag(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lookup {
    /// Whether a row gets the last version before it in the log, and not the one of its time.
    pub is_by_arrival: bool,
    /// Whether a row appears even without a partner.
    pub is_outer: bool,
    /// What must hold for a pair, besides equal keys.
    pub condition: Expr,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Windows {
    Fixed {
        size_ms: i64,
        slide_ms: i64,
    },
    Sessions {
        gap_ms: i64,
    },
    #[serde(with = "VariantSince::<22>")]
    Calendar(Calendar),
}

/// Aggregates the input's column of its own number, without the nulls.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Aggregate {
    pub function: AggregateFunction,
    pub is_distinct: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum AggregateFunction {
    Count,
    /// The sum of integers is a decimal.
    Sum,
    Min,
    Max,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Join {
    /// For each side, whether its rows appear even without a partner.
    pub is_outer: [bool; 2],
    /// What must hold for a pair, besides equal keys.
    pub condition: Expr,
    /// Whether each right row is just `TRUE`, and a key's count as one. If that side retracts rows, it gives a key only one.
    #[serde(with = "FieldSince::<22>")]
    pub has_right_set: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TopN {
    pub order: Vec<SortKey>,
    /// Whether a new row goes before its equals.
    pub is_newest_first: bool,
    pub limit: usize,
    /// Without this, the number is null, and a row that only moves is no change.
    pub has_numbers: bool,
    /// A part of the key, and how long after that time the key can get no more rows. Its rows then come out once.
    pub closes: Option<(usize, i64)>,
    /// Whether it gives the first rows in the log, and so waits until all partitions have been read that far.
    /// Only the second version of plans does.
    #[serde(skip)]
    pub waits_for_log: bool,
    /// The part of the key that is its rows' event time, if it gives the first rows by `PROCTIME()`.
    #[serde(with = "FieldSince::<22>")]
    pub time_key: Option<usize>,
}

impl TopN {
    /// If it only deduplicates by a key that has a time, that part of the key. It then forgets keys after the horizon.
    pub fn deduplicated_time(&self) -> Option<usize> {
        self.time_key.filter(|_| self.limit == 1 && self.waits_for_log)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SortKey {
    pub column: usize,
    pub is_descending: bool,
    pub are_nulls_first: bool,
}

impl SortKey {
    pub fn compare(self, one: &Value, other: &Value) -> Ordering {
        let has_null = one.is_null() || other.is_null();
        let is_reversed = if has_null { !self.are_nulls_first } else { self.is_descending };
        if is_reversed { other.cmp(one) } else { one.cmp(other) }
    }
}

impl Operator {
    pub fn assigns_windows(&self) -> bool {
        matches!(self, Self::AssignWindows { .. } | Self::AssignCalendar(_))
    }

    pub fn has_windows(&self) -> bool {
        self.assigns_windows() || matches!(self, Self::WindowAggregate(..))
    }

    /// Whether its rows may have a sum that does not fit its type.
    pub fn has_sums(&self) -> bool {
        let is_sum = |it: &Aggregate| it.function == AggregateFunction::Sum;
        match self {
            Self::Aggregate(all) | Self::WindowAggregate(_, all) => all.iter().any(is_sum),
            Self::Over(over) => over
                .functions
                .iter()
                .any(|it| matches!(&it.1, OverFunction::Aggregate(it) if is_sum(it))),
            _ => false,
        }
    }
}

impl Node {
    pub fn then(self, operator: Operator, keys: usize, width: usize) -> Self {
        Self { operator, inputs: vec![self], keys, width }
    }

    pub fn filter(self, mut conditions: Vec<Expr>) -> Self {
        let width = self.width;
        match conditions.len() {
            0 => self,
            1 => self.then(Operator::Filter(conditions.remove(0)), 0, width),
            _ => self.then(Operator::Filter(Function::And.of(conditions)), 0, width),
        }
    }

    pub fn project(self, exprs: Vec<Expr>) -> Self {
        let width = exprs.len();
        match (0..self.width).map(Expr::Column).eq(exprs.iter().cloned()) {
            true => self,
            false => self.then(Operator::Project(exprs), 0, width),
        }
    }

    /// The same rows with further columns.
    pub fn append(self, exprs: impl IntoIterator<Item = Expr>) -> Self {
        let all = (0..self.width).map(Expr::Column).chain(exprs).collect();
        self.project(all)
    }

    /// Whether it may retract rows that it has given.
    pub fn is_updating(&self) -> bool {
        let updates = match &self.operator {
            Operator::Scan(table) => !table.primary_key.is_empty(),
            Operator::Aggregate(aggregates) => !aggregates.is_empty(),
            Operator::Join(join) => join.is_outer.contains(&true),
            Operator::TopN(top) => {
                top.closes.is_none() && (top.is_newest_first || !top.order.is_empty())
            }
            _ => false,
        };
        updates || self.inputs.iter().any(Self::is_updating)
    }

    /// All that feeds it, and last itself.
    pub fn all(&self) -> Vec<&Self> {
        self.inputs.iter().flat_map(Self::all).chain([self]).collect()
    }

    /// Visits the same nodes in the same order.
    fn visit_mut(&mut self, visit: &mut impl FnMut(&mut Self)) {
        self.inputs.iter_mut().for_each(|it| it.visit_mut(visit));
        visit(self);
    }

    /// The table of each of its lookups.
    pub fn versioned_tables(&self) -> impl Iterator<Item = &Table> {
        self.all().into_iter().filter_map(|node| match &node.operator {
            Operator::Versions(table) => Some(table),
            _ => None,
        })
    }

    /// The table of each of its scans.
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.all().into_iter().filter_map(|node| match &node.operator {
            Operator::Scan(table) => Some(table),
            _ => None,
        })
    }

    /// Where to start in each stream that need not be read whole.
    pub fn startups(&self) -> std::collections::BTreeMap<String, crate::Startup> {
        let keyless = self.tables().filter(|it| it.primary_key.is_empty());
        keyless.map(|it| (it.stream.clone(), it.startup.clone())).collect()
    }
}
