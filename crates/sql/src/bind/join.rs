//! Joins. Each condition is applied as early as it can be, and equalities become the key.
//!
//! If the conditions bound the time between the two rows, the join keeps rows only for that long. A join of
//! equal windows is such a join too.

use sqlparser::tokenizer::Span;

use super::from::Source;
use super::{Column, time_of};
use crate::error::{Result, refuse};
use crate::expr::{Comparison, Expr, Function};
use crate::plan::{Join, Node, Operator};

pub(super) struct Joined {
    pub sides: [Source; 2],
    pub is_outer: [bool; 2],
    pub on: Vec<Expr>,
    pub span: Span,
}

impl Joined {
    pub fn lower(self, mut afterwards: Vec<Expr>) -> Result<Node> {
        let Self { sides, is_outer, mut on, span } = self;
        let (columns, split) =
            (Vec::from_iter(sides.iter().flat_map(Source::columns)), sides[0].columns().len());
        let is_inner = is_outer == [false; 2];
        if is_inner {
            on.append(&mut afterwards);
        }
        let side_of = |expr: &Expr| {
            (0..2).find(|&side| expr.columns().iter().all(|&at| usize::from(at >= split) == side))
        };
        let [mut filters, mut keys]: [[Vec<Expr>; 2]; 2] = Default::default();
        let (interval, mut rest) = (interval(&on, &columns, split), Vec::new());
        for condition in on.iter().cloned() {
            if let Some(side) = side_of(&condition).filter(|&side| !is_outer[side]) {
                filters[side].push(condition.without_first(side * split));
            } else if let Expr::Call(Function::Compare(Comparison::Equal), both) = &condition
                && let (Some(first), Some(second)) = (side_of(&both[0]), side_of(&both[1]))
                && first != second
            {
                for (side, key) in [(first, &both[0]), (second, &both[1])] {
                    // The conditions of an inner side are its filters.
                    let is_guard = |it: &Expr| is_outer[side] && side_of(it) == Some(side);
                    keys[side]
                        .push(guarded(key.clone(), &on, is_guard).without_first(side * split));
                }
            } else {
                rest.push(condition);
            }
        }

        let (key_count, mut inputs) = (keys[0].len(), Vec::new());
        for (((side, mut filters), keys), is_outer) in
            sides.into_iter().zip(filters).zip(keys).zip(is_outer)
        {
            let is_given = |key: &Expr| {
                Function::Not.of([Function::IsNotDistinct.of([key.clone(), Expr::NULL])])
            };
            filters.extend(keys.iter().filter(|_| !is_outer).map(is_given));
            inputs.push(side.lower(filters)?.append(keys));
        }
        let operator = match interval.filter(|_| is_inner && !inputs.iter().any(Node::is_updating))
        {
            Some((least, most)) if least > most => {
                return refuse(span, "no two rows can meet this join's bounds on their times");
            }
            Some((least, most)) => {
                afterwards = rest;
                Operator::IntervalJoin(least, most)
            }
            None if key_count == 0 => {
                return refuse(span, "a join needs an equality between its two sides");
            }
            None => Operator::Join(Join {
                is_outer,
                condition: Function::And.of(rest),
                has_right_set: false,
            }),
        };
        Ok(Node { operator, inputs, keys: key_count, width: columns.len() }.filter(afterwards))
    }
}

/// A key that is null for the rows which its own side's conditions give no partner, so that it cannot fail for those.
/// A condition that may fail itself is no guard, since it would then reject rows that have no partner anyway.
pub(super) fn guarded(
    key: Expr,
    conditions: &[Expr],
    is_of_its_side: impl Fn(&Expr) -> bool,
) -> Expr {
    let guards = conditions.iter().filter(|it| is_of_its_side(it) && !it.may_fail());
    let guards = Vec::from_iter(guards.cloned());
    match key.may_fail() && !guards.is_empty() {
        true => Function::Case.of([Function::And.of(guards), key, Expr::NULL]),
        false => key,
    }
}

/// The least and the most that the conditions allow for the right row's time, less the left one's.
fn interval(conditions: &[Expr], columns: &[Column], split: usize) -> Option<(i64, i64)> {
    // For each side, the most by which its time can be after the other's.
    let mut leads = [None::<i64>; 2];
    for condition in conditions {
        let Expr::Call(Function::Compare(comparison), both) = condition else { continue };
        let orders: &[(usize, usize)] = match comparison {
            Comparison::Equal => &[(0, 1), (1, 0)],
            Comparison::Less | Comparison::AtMost => &[(0, 1)],
            Comparison::Unequal => &[],
        };
        for &(earlier, later) in orders {
            if let Some(((at, least, _), (other, _, most))) =
                time_of(&both[earlier], columns).zip(time_of(&both[later], columns))
                && (at < split) != (other < split)
            {
                let (lead, bound) =
                    (&mut leads[usize::from(at >= split)], most.checked_sub(least)?);
                *lead = Some(lead.map_or(bound, |it| it.min(bound)));
            }
        }
    }
    Some((leads[0]?.checked_neg()?, leads[1]?))
}
