//! `ORDER BY` and `LIMIT` at the end of a query.

use sqlparser::ast::{
    self, LimitClause, OrderByExpr, OrderByKind, OrderBySort, Query, SelectItem, SetExpr, Spanned,
};

use super::rank::MAX_LIMIT;
use super::{Column, Relation, Tables, nested, resolve};
use crate::error::{Result, SqlError, refuse};
use crate::expr::{Comparison, Expr, Function};
use crate::plan::{Operator, SortKey, TopN};

/// Which of a result's rows count, and in what order.
#[derive(Default)]
pub(crate) struct Order {
    /// Its columns may follow those of the result.
    pub keys: Vec<SortKey>,
    pub offset: usize,
    pub limit: Option<usize>,
}

pub(super) fn sort_key(by: &OrderByExpr, column: usize) -> Result<SortKey> {
    if let Some(OrderBySort::Using(_)) = by.options.sort {
        return refuse(by.span(), "an order is ASC or DESC");
    }
    let is_descending = by.options.sort == Some(OrderBySort::Desc);
    let are_nulls_first = by.options.nulls_first.unwrap_or(!is_descending);
    Ok(SortKey { column, is_descending, are_nulls_first })
}

impl Tables {
    /// A query's rows in no order, and the order that it asks for. The rows may have more columns than are named.
    pub fn ordered(&self, query: &Query) -> Result<(Relation, Order)> {
        let (offset, limit) = offset_and_limit(query)?;
        // Parentheses around a whole query change nothing.
        if let SetExpr::Query(inner) = &*query.body
            && query.to_string() == query.body.to_string()
        {
            return self.ordered(inner);
        }
        let mut rows = self.unordered(query, &query.body)?;
        let by = match query.order_by.as_ref().map(|it| (&it.kind, &it.interpolate)) {
            None => return Ok((rows, Order { keys: Vec::new(), offset, limit })),
            Some((OrderByKind::Expressions(by), None)) => by,
            Some(_) => {
                return refuse(query.span(), "ORDER BY takes a list of columns or expressions");
            }
        };
        let (mut body, mut keys, mut width) =
            ((*query.body).clone(), Vec::new(), rows.columns.len());
        for by in by {
            let column = match (column_named(&by.expr, &body, &rows.columns)?, &mut body) {
                (Some(column), _) => column,
                (None, SetExpr::Select(select)) if select.distinct.is_none() => {
                    select.projection.push(SelectItem::UnnamedExpr(by.expr.clone()));
                    width += 1;
                    width - 1
                }
                _ => {
                    return refuse(
                        by.span(),
                        "after DISTINCT or UNION, ORDER BY takes only the result's columns",
                    );
                }
            };
            keys.push(sort_key(by, column)?);
        }
        let shown = rows.columns.len();
        if width > shown {
            rows = self.unordered(query, &body)?;
        }
        for (key, by) in keys.iter().zip(by) {
            nested::check_order(rows.columns[key.column].ty)
                .map_err(|why| SqlError::new(by.span(), why))?;
        }
        rows.columns.truncate(shown);
        Ok((rows, Order { keys, offset, limit }))
    }
}

impl Order {
    /// The rows that count, as a top-N.
    pub fn apply(self, Relation { node, columns }: Relation, query: &Query) -> Result<Relation> {
        let end = self.limit.map(|it| it.saturating_add(self.offset));
        let Some(limit) = end.filter(|it| (1..=MAX_LIMIT).contains(it) && !self.keys.is_empty())
        else {
            if self.keys.is_empty() && self.limit.is_none() && self.offset == 0 {
                return Ok(Relation { node, columns });
            }
            return refuse(
                query.order_by.as_ref().map_or_else(|| query.span(), Spanned::span),
                format!(
                    "a stream has no end, so ORDER BY and LIMIT go only together, for at most {MAX_LIMIT} rows, as does \
                     ROW_NUMBER. A bare SELECT may end in a LIMIT, and in the mode 'batch' also in ORDER BY"
                ),
            );
        };
        let top = TopN {
            order: self.keys,
            is_newest_first: false,
            limit,
            has_numbers: true,
            closes: None,
            waits_for_log: false,
            time_key: None,
        };
        let (number, skipped) = (node.width, Expr::integer(self.offset as i64));
        let is_shown = Function::Compare(Comparison::Less).of([skipped, Expr::Column(number)]);
        let first = node.then(Operator::TopN(top), 0, number + 1);
        let shown = first.filter(Vec::from_iter((self.offset > 0).then_some(is_shown)));
        Ok(Relation {
            node: shown.project((0..columns.len()).map(Expr::Column).collect()),
            columns: columns.iter().map(|it| Column::new(&it.name, it.ty)).collect(),
        })
    }
}

/// The column of the result that an item of `ORDER BY` names, by its position, its name or its expression.
fn column_named(by: &ast::Expr, body: &SetExpr, columns: &[Column]) -> Result<Option<usize>> {
    match (by, body) {
        (ast::Expr::Value(_), _) => match count(by)? {
            position if (1..=columns.len()).contains(&position) => Ok(Some(position - 1)),
            position => refuse(by.span(), format!("the result has no column number {position}")),
        },
        (ast::Expr::Identifier(name), _) if let Ok(at) = resolve(columns, None, name) => {
            Ok(Some(at))
        }
        (_, SetExpr::Select(select)) => {
            let exprs = select.projection.iter().map_while(|it| match it {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    Some(expr)
                }
                _ => None,
            });
            Ok(exprs.take(columns.len()).position(|it| it == by))
        }
        _ => Ok(None),
    }
}

fn count(expr: &ast::Expr) -> Result<usize> {
    expr.to_string().parse().or_else(|_| refuse(expr.span(), "this must be a whole number"))
}

fn offset_and_limit(query: &Query) -> Result<(usize, Option<usize>)> {
    let (offset, limit) = match &query.limit_clause {
        None => (None, None),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
            (offset.as_ref().map(|it| &it.value), limit.as_ref())
        }
        Some(other) => return refuse(other.span(), "write LIMIT count OFFSET skipped"),
    };
    let limit = match &query.fetch {
        None => limit.map(count).transpose()?,
        Some(fetch) if limit.is_none() && !fetch.with_ties && !fetch.percent => {
            Some(fetch.quantity.as_ref().map_or(Ok(1), count)?)
        }
        Some(_) => {
            return refuse(
                query.span(),
                "FETCH takes a number of rows, without WITH TIES or LIMIT",
            );
        }
    };
    Ok((offset.map_or(Ok(0), count)?, limit))
}
