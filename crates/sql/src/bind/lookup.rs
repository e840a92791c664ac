//! `JOIN table FOR SYSTEM_TIME AS OF time`, which gives each row the version of its partner that held at that time.

use sqlparser::ast::{self, Spanned, TableVersion};
use sqlparser::tokenizer::Span;

use super::expr::Binder;
use super::from::Source;
use super::join::guarded;
use super::{Column, Relation};
use crate::error::{Result, refuse};
use crate::expr::{Comparison, Expr, Function};
use crate::plan::{Lookup, Node, Operator, Table};

pub(super) struct LookupJoin {
    left: Source,
    table: Table,
    table_columns: Vec<Column>,
    /// The left row's value for each column of the table's primary key.
    keys: Vec<Expr>,
    lookup: Lookup,
    span: Span,
}

impl LookupJoin {
    pub fn new(
        [left, right]: [Source; 2],
        version: &TableVersion,
        is_outer: [bool; 2],
        mut on: Vec<Expr>,
        span: Span,
    ) -> Result<Self> {
        let (table, table_columns) = match right {
            Source::Rows(Relation {
                node: Node { operator: Operator::Scan(table), .. },
                columns,
            }) if !table.primary_key.is_empty() => (table, columns),
            _ => return refuse(span, "FOR SYSTEM_TIME AS OF needs a table with a PRIMARY KEY"),
        };
        let (TableVersion::ForSystemTimeAsOf(time), [is_outer, false]) = (version, is_outer) else {
            return refuse(span, "write JOIN or LEFT JOIN name FOR SYSTEM_TIME AS OF time");
        };
        let (columns, mut keys) = (left.columns(), Vec::new());
        let is_by_arrival = is_arrival(time, &columns)?;
        for &at in &table.primary_key {
            let Some(key) = take_equality(&mut on, columns.len() + at, columns.len()) else {
                let Column { name, ty, .. } = &table_columns[at];
                let reason = format!(
                    "ON must set the PRIMARY KEY's column {name} equal to a value of the left side that is {ty}"
                );
                return refuse(span, reason);
            };
            let is_left = |it: &Expr| it.columns().iter().all(|&at| at < columns.len());
            keys.push(guarded(key, &on, is_left));
        }
        let lookup = Lookup { is_by_arrival, is_outer, condition: Function::And.of(on) };
        Ok(Self { left, table, table_columns, keys, lookup, span })
    }

    /// Its rows keep the times of the left ones.
    pub fn columns(&self) -> Vec<Column> {
        let timeless = |it: &Column| Column { time: None, is_arrival: false, ..it.clone() };
        self.left.columns().into_iter().chain(self.table_columns.iter().map(timeless)).collect()
    }

    pub fn lower(self, conditions: Vec<Expr>) -> Result<Node> {
        let Self { left, table, table_columns, keys, lookup, span } = self;
        let (split, key_count) = (left.columns().len(), keys.len());
        let (before, afterwards) =
            conditions.into_iter().partition(|it| it.columns().iter().all(|&at| at < split));
        let left = left.lower(before)?.append(keys);
        if left.is_updating() {
            return refuse(span, "FOR SYSTEM_TIME AS OF needs a left side that only grows");
        }
        let (operator, width) = (Operator::Versions(table), table_columns.len());
        let inputs =
            vec![left, Node { operator, inputs: Vec::new(), keys: 0, width: width + key_count }];
        let operator = Operator::Lookup(lookup);
        Ok(Node { operator, inputs, keys: key_count, width: split + width }.filter(afterwards))
    }
}

/// Whether the time is `PROCTIME()`, and not the event time. It must be one of the two.
fn is_arrival(time: &ast::Expr, columns: &[Column]) -> Result<bool> {
    match Column::of("", &Binder::new(columns).bind(time)?, columns) {
        Column { is_arrival: true, .. } => Ok(true),
        Column { time: Some((0, 0)), .. } => Ok(false),
        _ => refuse(
            time.span(),
            format!(
                "{time} must be the left side's WATERMARK column, PROCTIME() column or window_time"
            ),
        ),
    }
}

/// Removes a condition that sets `column` equal to a value of the columns before `split`, and gives that value.
fn take_equality(conditions: &mut Vec<Expr>, column: usize, split: usize) -> Option<Expr> {
    let (at, value) = conditions.iter().enumerate().find_map(|(at, condition)| {
        let Expr::Call(Function::Compare(Comparison::Equal), both) = condition else { return None };
        let value = &both[1 - both.iter().position(|it| *it == Expr::Column(column))?];
        value.columns().iter().all(|&it| it < split).then(|| (at, value.clone()))
    })?;
    conditions.remove(at);
    Some(value)
}
