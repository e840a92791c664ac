//! Leaves out the columns that nothing reads. Each keeps its place and becomes null, which takes one byte in state.

use std::collections::{BTreeMap, BTreeSet};

use super::{Node, Operator, Origin};
use crate::expr::Expr;

type Columns = BTreeSet<usize>;

impl Node {
    pub fn prune(&mut self) {
        // All scans of a stream share one reader.
        let mut by_stream = BTreeMap::new();
        self.keep_only((0..self.width).collect(), &mut by_stream);
        self.prune_scans(&by_stream);
    }

    fn keep_only(&mut self, mut used: Columns, by_stream: &mut BTreeMap<String, Columns>) {
        match &mut self.operator {
            Operator::Scan(table) | Operator::Versions(table) => {
                used.extend(
                    table.primary_key.iter().copied().chain(table.watermark.map(|it| it.0)),
                );
                for (at, (field, origin)) in table.columns.iter().enumerate().rev() {
                    match origin {
                        Origin::Computed(expr) if used.contains(&at) => used.extend(expr.columns()),
                        _ => used.extend(field.is_required.then_some(at)),
                    }
                }
                return by_stream.entry(table.stream.clone()).or_default().extend(used);
            }
            Operator::Filter(condition) => used.extend(condition.columns()),
            Operator::Project(exprs) => {
                let unused = exprs.iter_mut().enumerate().filter(|(at, _)| !used.contains(at));
                unused.for_each(|(_, expr)| *expr = Expr::NULL);
                used = exprs.iter().flat_map(Expr::columns).collect();
            }
            Operator::WindowAggregate(_, aggregates) | Operator::Aggregate(aggregates) => {
                let is_read = |at: &usize| used.contains(&(self.keys + at));
                used = (0..aggregates.len()).filter(is_read).collect();
            }
            Operator::Join(join) => used.extend(join.condition.columns()),
            Operator::Lookup(lookup) => used.extend(lookup.condition.columns()),
            Operator::TopN(top) => {
                top.has_numbers = used.contains(&(self.width - 1));
                used.extend(top.order.iter().map(|it| it.column));
            }
            Operator::Union
            | Operator::AssignWindows { .. }
            | Operator::AssignCalendar(_)
            | Operator::IntervalJoin(..)
            | Operator::Unnest(_)
            | Operator::Over(_) => {}
        }
        let mut start = 0;
        for input in &mut self.inputs {
            let width = input.width - self.keys;
            let own = used.range(start..start + width).map(|at| at - start);
            input.keep_only(own.chain(width..input.width).collect(), by_stream);
            start += if self.operator == Operator::Union { 0 } else { width };
        }
    }

    fn prune_scans(&mut self, by_stream: &BTreeMap<String, Columns>) {
        if let Operator::Scan(table) | Operator::Versions(table) = &mut self.operator {
            let used = &by_stream[&table.stream];
            let unused = table.columns.iter_mut().enumerate().filter(|(at, _)| !used.contains(at));
            unused.for_each(|(_, (_, origin))| *origin = Origin::Unused);
        }
        self.inputs.iter_mut().for_each(|input| input.prune_scans(by_stream));
    }
}
