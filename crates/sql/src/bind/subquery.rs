//! `IN` and `NOT IN` with a subquery, as joins with that subquery's distinct rows.

use sqlparser::ast::{self, BinaryOperator, InTarget, Query, Spanned, UnaryOperator};
use sqlparser::tokenizer::Span;

use super::expr::Binder;
use super::from::Source;
use super::operators::compare;
use super::{Column, Relation, Tables};
use crate::error::{Result, SqlError, refuse};
use crate::expr::{Comparison, Expr, Function};
use crate::plan::{Join, Node, Operator};

/// One such condition of a `WHERE`.
pub(super) struct Membership<'a> {
    values: &'a [ast::Expr],
    query: &'a Query,
    is_negated: bool,
    span: Span,
}

impl<'a> Membership<'a> {
    fn of(condition: &'a ast::Expr) -> Option<Self> {
        match condition {
            ast::Expr::Nested(inner) => Self::of(inner),
            ast::Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                Self::of(expr).map(|it| Self { is_negated: !it.is_negated, ..it })
            }
            ast::Expr::In { expr, target: InTarget::Subquery(query), negated, global: false } => {
                let values = match &**expr {
                    ast::Expr::Tuple(values) => values,
                    value => std::slice::from_ref(value),
                };
                Some(Self { values, query, is_negated: *negated, span: expr.span() })
            }
            _ => None,
        }
    }

    /// Takes a condition apart at `AND`, into those with a subquery and the others.
    pub fn split(condition: &'a ast::Expr) -> (Vec<Self>, Vec<&'a ast::Expr>) {
        let (mut found, mut others, mut rest) = (Vec::new(), Vec::new(), vec![condition]);
        while let Some(next) = rest.pop() {
            match next {
                ast::Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                    rest.extend([&**right, left])
                }
                ast::Expr::Nested(inner) => rest.push(inner),
                _ => match Self::of(next) {
                    Some(membership) => found.push(membership),
                    None => others.push(next),
                },
            }
        }
        (found, others)
    }
}

impl Tables {
    /// The rows of `source` that meet all these conditions. They no longer have a time.
    pub(super) fn members(
        &self,
        source: Source,
        conditions: Vec<Expr>,
        all: &[Membership<'_>],
    ) -> Result<Source> {
        let timeless = |it| Column { time: None, is_arrival: false, ..it };
        let columns = Vec::from_iter(source.columns().into_iter().map(timeless));
        let rows = source.lower(conditions)?;
        let node = all.iter().try_fold(rows, |rows, it| self.filter_by(rows, &columns, it))?;
        Ok(Source::Rows(Relation { node, columns }))
    }

    fn filter_by(
        &self,
        rows: Node,
        columns: &[Column],
        membership: &Membership<'_>,
    ) -> Result<Node> {
        let &Membership { values, query, is_negated, span } = membership;
        let (set, values) = (self.query(query)?, Binder::new(columns).bind_all(values)?);
        if values.len() != set.columns.len() {
            return refuse(span, format!("the subquery must give {} columns", values.len()));
        } else if is_negated && values.len() > 1 {
            return refuse(span, "NOT IN with a subquery of several columns is not supported");
        }
        // Both sides are converted before the subquery's rows are made distinct.
        let (mut own, mut others) = (Vec::new(), Vec::new());
        for (at, value) in values.into_iter().enumerate() {
            let equal = compare(Comparison::Equal, value, set.columns[at].at(at));
            let Expr::Call(_, both) = equal.map_err(|why| SqlError::new(span, why))?.expr else {
                unreachable!("a comparison with a column is no constant")
            };
            own.push(both[0].clone());
            others.push(both[1].clone());
        }
        let set = set.node.project(others);
        if !is_negated {
            return Ok(with_partner(rows, own, set, true));
        }
        // A null on either side makes the condition unknown, unless the subquery has no rows.
        let lacks_value = is_null(own[0].clone());
        let nulls = set.clone().filter(vec![is_null(Expr::Column(0))]);
        let inputs = vec![
            set.clone().project(vec![Expr::TRUE]),
            nulls.project(vec![Function::Not.of([Expr::TRUE])]),
        ];
        let unknown = Node { operator: Operator::Union, inputs, keys: 0, width: 1 };
        // That join has all rows under one key. It comes first, so that it has none to retract.
        Ok(with_partner(with_partner(rows, vec![lacks_value], unknown, false), own, set, false))
    }
}

fn is_null(value: Expr) -> Expr {
    Function::IsNotDistinct.of([value, Expr::NULL])
}

/// The rows whose `keys` are a row of `set`, or else those whose keys are none.
fn with_partner(rows: Node, keys: Vec<Expr>, set: Node, has_partner: bool) -> Node {
    let (width, count) = (rows.width, keys.len());
    let given = |keys: &[Expr]| {
        Vec::from_iter(keys.iter().map(|it| Function::Not.of([is_null(it.clone())])))
    };
    let all = Vec::from_iter((0..count).map(Expr::Column));
    let mut set = set.filter(given(&all));
    if set.is_updating() {
        set = set.then(Operator::Aggregate(Vec::new()), count, count);
    }
    let rows = rows.filter(if has_partner { given(&keys) } else { Vec::new() });
    let inputs =
        vec![rows.append(keys), set.project([Expr::TRUE].into_iter().chain(all).collect())];
    let operator = Operator::Join(Join {
        is_outer: [!has_partner, false],
        condition: Expr::TRUE,
        has_right_set: true,
    });
    let joined = Node { operator, inputs, keys: count, width: width + 1 };
    let lacks_partner = (!has_partner).then(|| is_null(Expr::Column(width)));
    joined.filter(Vec::from_iter(lacks_partner)).project((0..width).map(Expr::Column).collect())
}
