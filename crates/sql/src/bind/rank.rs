//! `ROW_NUMBER`. The query around it must limit the number, which makes it a top-N.

use sqlparser::ast::{self, Spanned, WindowSpec, WindowType};

use super::expr::{Binder, Call};
use super::order::sort_key;
use super::{Column, nested, time_of};
use crate::error::{Result, SqlError};
use crate::expr::{Comparison, Expr, Function};
use crate::plan::{Node, Operator, TopN};
use crate::value::Value;

pub(super) const MAX_LIMIT: usize = 10_000;

pub(super) struct RowNumber<'a>(&'a WindowSpec);

impl<'a> RowNumber<'a> {
    pub const USAGE: &'static str = "ROW_NUMBER is supported only as one whole column `ROW_NUMBER() OVER (PARTITION BY ... ORDER BY ...) AS n` \
         of a subquery without GROUP BY or another OVER. The query around it must then have `WHERE n <= N`, with N from 1 to 10000";

    pub fn of(expr: &'a ast::Expr) -> Option<Self> {
        let ast::Expr::Function(
            function @ ast::Function {
                over: Some(WindowType::WindowSpec(over)), filter: None, ..
            },
        ) = expr
        else {
            return None;
        };
        let is_plain =
            over.window_frame.is_none() && over.window_name.is_none() && !over.order_by.is_empty();
        Call::new(function)
            .is_ok_and(|it| it.name == "ROW_NUMBER" && it.args.is_empty() && is_plain)
            .then_some(Self(over))
    }

    /// Numbers the rows in a last column. The `columns` lose the times that then no longer hold.
    pub fn plan(&self, input: Node, columns: &mut [Column]) -> Result<Node> {
        let mut binder = Binder::new(columns);
        let mut bind = |exprs: Vec<_>| {
            binder.bind_all(exprs).map(|all| Vec::from_iter(all.into_iter().map(|it| it.expr)))
        };
        let (keys, sorted_by) = (
            bind(self.0.partition_by.iter().collect())?,
            bind(self.0.order_by.iter().map(|it| &it.expr).collect())?,
        );
        let by = self.0.order_by.iter().zip(input.width..);
        let mut order = by.map(|(by, at)| sort_key(by, at)).collect::<Result<Vec<_>>>()?;
        for by in &self.0.order_by {
            nested::check_order(binder.bind(&by.expr)?.ty)
                .map_err(|why| SqlError::new(by.span(), why))?;
        }

        let only_grows = !input.is_updating();
        let sole = if let [Expr::Column(at)] = sorted_by[..] {
            Some(&columns[at]).filter(|_| only_grows)
        } else {
            None
        };
        let is_newest_first =
            order[0].is_descending && sole.is_some_and(|it| it.is_arrival || it.time.is_some());
        let is_first_to_arrive = !is_newest_first && sole.is_some_and(|it| it.is_arrival);
        // A table's own time is a key like any other, as when duplicates are told by an id and a time.
        let can_close = only_grows && input.all().iter().any(|it| it.operator.has_windows());
        let window = keys
            .iter()
            .enumerate()
            .find_map(|(key, expr)| Some((key, time_of(expr, columns).filter(|_| can_close)?)));
        let time_key = keys.iter().position(|expr| time_of(expr, columns).is_some());
        let time_key = time_key.filter(|_| is_first_to_arrive && !can_close);
        // A window's rows come out at its last millisecond.
        if window.is_none_or(|(_, (_, least, most))| least < most) {
            for (at, column) in columns.iter_mut().enumerate() {
                column.time = column
                    .time
                    .filter(|_| window.is_some_and(|(_, it)| it.0 == at))
                    .map(|(least, _)| (least, least));
            }
        }
        let closes = window.map(|(key, (_, least, _))| (key, 1_i64.saturating_sub(least)));
        // Without an order, no row replaces another, so the result only grows.
        if is_first_to_arrive && closes.is_none() {
            order.clear();
        }
        let top = TopN {
            order,
            is_newest_first,
            limit: usize::MAX,
            has_numbers: true,
            closes,
            waits_for_log: false,
            time_key,
        };
        let (key_count, width) = (keys.len(), input.width + sorted_by.len() + 1);
        Ok(input.append([sorted_by, keys].concat()).then(Operator::TopN(top), key_count, width))
    }
}

/// Filters rows. A condition that limits a row's number becomes the limit of its top-N.
pub(super) fn filter(mut node: Node, mut conditions: Vec<Expr>) -> Node {
    conditions.retain(|condition| {
        let Expr::Call(Function::Compare(comparison), both) = condition else { return true };
        let (column, limit) = match (comparison, &both[..]) {
            (Comparison::Less, &[Expr::Column(at), Expr::Literal(Value::Integer(bound))]) => {
                (at, bound.saturating_sub(1))
            }
            (
                Comparison::AtMost | Comparison::Equal,
                &[Expr::Column(at), Expr::Literal(Value::Integer(limit))],
            )
            | (Comparison::Equal, &[Expr::Literal(Value::Integer(limit)), Expr::Column(at)]) => {
                (at, limit)
            }
            _ => return true,
        };
        let Some(top) = numbering(&mut node, column) else { return true };
        top.limit = top.limit.min(limit.max(0) as usize);
        *comparison == Comparison::Equal && limit > 1
    });
    node.filter(conditions)
}

/// The top-N whose numbers this column has.
fn numbering(node: &mut Node, column: usize) -> Option<&mut TopN> {
    match &mut node.operator {
        Operator::TopN(top) => (column == node.width - 1).then_some(top),
        Operator::Filter(_) => numbering(&mut node.inputs[0], column),
        Operator::Project(exprs) => match exprs[column] {
            Expr::Column(column) => numbering(&mut node.inputs[0], column),
            _ => None,
        },
        _ => None,
    }
}

/// Why the plan cannot run, if one of its top-Ns has no limit that is allowed.
pub(crate) fn check_limits(root: &Node) -> std::result::Result<(), &'static str> {
    let is_unlimited = |node: &&Node| matches!(&node.operator, Operator::TopN(top) if !(1..=MAX_LIMIT).contains(&top.limit));
    if root.all().iter().any(is_unlimited) { Err(RowNumber::USAGE) } else { Ok(()) }
}
