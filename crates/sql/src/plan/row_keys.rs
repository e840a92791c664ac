//! Keeping the rows of different keys apart in a join or a top-N whose state expires.
//!
//! A table with a primary key, a `GROUP BY` and a top-N each forget a key's row and retract nothing. The next operator
//! forgets that row at the same moment, unless it has another that is just like it: equal rows share one time there.
//! So rows that could be equal get their key in hidden columns.

use super::{Node, Operator, Plan};
use crate::expr::Expr;

impl Plan {
    /// Adds those columns wherever they are needed.
    pub fn tell_expiring_rows_apart(&mut self) {
        if self.expires {
            self.root.visit_mut(&mut Node::tell_inputs_apart);
        }
    }
}

impl Node {
    fn tell_inputs_apart(&mut self) {
        let sides = match &self.operator {
            // A set has one row for each key.
            Operator::Join(join) if !join.has_right_set => 2,
            Operator::Join(_) | Operator::TopN(_) => 1,
            _ => return,
        };
        let mut visible = Vec::from_iter(0..self.width);
        for side in 0..sides {
            let end = self.inputs[..=side].iter().map(|it| it.width - self.keys).sum();
            let input = &mut self.inputs[side];
            if !input.forgets_keys() || input.has_key_among(&Vec::from_iter(0..input.width)) {
                continue;
            }
            let count = 1 + input.longest_key();
            input.append_key(count, &mut 0);
            self.widen(count, side, end);
            visible.iter_mut().filter(|at| **at >= end).for_each(|at| *at += count);
        }
        *self = self.clone().project(visible.into_iter().map(Expr::Column).collect());
    }

    /// The columns of a table's or an aggregate's key in its own rows, or of a top-N's in those of its input.
    fn key_columns(&self) -> Vec<usize> {
        match &self.operator {
            Operator::Scan(table) => table.primary_key.clone(),
            Operator::Aggregate(_) => (0..self.keys).collect(),
            Operator::TopN(_) => (self.inputs[0].width - self.keys..self.inputs[0].width).collect(),
            _ => Vec::new(),
        }
    }

    fn longest_key(&self) -> usize {
        match self.is_stateless() && !self.inputs.is_empty() {
            true => self.inputs.iter().map(Self::longest_key).fold(0, usize::max),
            false => self.key_columns().len(),
        }
    }

    /// Whether its rows of different keys are sure to differ in these columns. It must [forget keys](Self::forgets_keys).
    fn has_key_among(&self, columns: &[usize]) -> bool {
        match (&self.operator, self.inputs.first().map(|it| &it.operator)) {
            (Operator::Scan(_) | Operator::Aggregate(_), _) => {
                self.key_columns().iter().all(|it| columns.contains(it))
            }
            (Operator::TopN(_), Some(Operator::Project(exprs))) => {
                let row = columns.iter().filter(|&&at| at < exprs.len() - self.keys);
                self.key_columns().iter().all(|&key| row.clone().any(|&at| exprs[at] == exprs[key]))
            }
            (Operator::Filter(_), _) => self.inputs[0].has_key_among(columns),
            (Operator::Project(exprs), _) => {
                let copied =
                    columns.iter().map(|&at| &exprs[at]).filter(|it| matches!(it, Expr::Column(_)));
                self.inputs[0].has_key_among(&Vec::from_iter(copied.flat_map(Expr::columns)))
            }
            _ => false,
        }
    }

    /// Appends so many columns: the number of the operator that a row is from, its key there, and nulls.
    fn append_key(&mut self, count: usize, sources: &mut i64) {
        *sources += 1;
        let hidden = |key: Vec<usize>| {
            let known =
                [Expr::integer(*sources)].into_iter().chain(key.into_iter().map(Expr::Column));
            known.chain(std::iter::repeat(Expr::NULL)).take(count)
        };
        let (forgets_keys, key) = (self.forgets_keys(), self.key_columns());
        let end = self.inputs.first().map_or(0, |it| it.width - self.keys);
        match &mut self.operator {
            _ if !forgets_keys => *self = self.clone().append(hidden(Vec::new())),
            Operator::Project(exprs) => {
                exprs.extend((end..end + count).map(Expr::Column));
                self.inputs[0].append_key(count, sources);
                self.width += count;
            }
            Operator::Filter(_) | Operator::Union => {
                self.inputs.iter_mut().for_each(|it| it.append_key(count, sources));
                self.width += count;
            }
            Operator::Unnest(_) => {
                self.inputs[0].append_key(count, sources);
                self.pass_on(count, 0, end);
            }
            Operator::TopN(_) => {
                self.inputs[0] = self.inputs[0].clone().append(hidden(key));
                self.pass_on(count, 0, end);
            }
            _ => *self = self.clone().append(hidden(key)),
        }
    }
}
