//! How the plans of earlier releases run.
//!
//! They get the corrected functions wherever no state depends on the former ones, so an earlier release can still take
//! their jobs over. The former ones stay in what is computed again for a retraction, and in what makes a key.

use super::{Join, Lookup, Node, Operator, Origin, Plan};
use crate::expr::Expr;
use crate::value::Type;

impl Plan {
    /// Makes a plan of the first version ready for [`Self::correct`].
    pub(super) fn keep_first_version(&mut self) {
        let mut has_keys = !self.sink.primary_key.is_empty();
        self.root.visit_mut(&mut |node| has_keys |= node.keys > 0 || node.is_updating());
        self.root.visit_mut(&mut |node| {
            if let Operator::Scan(table) | Operator::Versions(table) = &mut node.operator {
                table.has_lost_key_format = table.primary_key.len() == 1;
                table.ignores_schema = has_keys;
            }
        });
        self.visit_retracted(Expr::keep_former_rounding);
        // Release 0.5.0 has already rounded distinct values correctly.
        self.root.visit_keys(self.sink.primary_key.clone(), false, Expr::keep_former_doubles);
        self.keep_if_needed(Expr::keep_former_texts);
    }

    /// Corrects a plan of the first or second version, if its state allows that.
    pub(super) fn correct(&mut self) {
        if !self.keep_if_needed(Expr::keep_format_21) {
            self.root.visit_mut(&mut |node| node.exprs().for_each(Expr::correct_patterns));
            self.root.correct_wide_decimals_within();
        }
    }

    /// If its state depends on any function that `keep` keeps, it keeps them all. Otherwise a filter could let a row
    /// pass whose key is then null.
    fn keep_if_needed(&mut self, keep: fn(&mut Expr)) -> bool {
        let mut kept = self.clone();
        kept.visit_retracted(keep);
        kept.root.visit_keys(self.sink.primary_key.clone(), true, keep);
        let is_needed = kept != *self;
        if is_needed {
            self.root.visit_mut(&mut |node| node.exprs().for_each(keep));
        }
        is_needed
    }

    /// Whether it gives any result that has since been corrected.
    pub(super) fn keeps_former_results(mut self) -> bool {
        let mut found = false;
        self.root.visit_mut(&mut |node| found |= node.exprs().any(|it| it.has_former_function()));
        found || self.root.tables().any(|it| it.ignores_schema)
    }

    /// Drops all that tells a date from a timestamp. The first version took a date plus some days for a timestamp.
    pub(super) fn treat_dates_as_timestamps(&mut self) {
        self.root.visit_mut(&mut |node| {
            node.exprs().for_each(Expr::treat_dates_as_timestamps);
            match &mut node.operator {
                Operator::Project(exprs) => *node = node.inputs.remove(0).project(exprs.clone()),
                Operator::Scan(table) | Operator::Versions(table) => {
                    let computed = table.columns.iter_mut().filter(|it| it.1 != Origin::Field);
                    computed.for_each(|(field, _)| field.ty = Type::Null);
                }
                _ => {}
            }
        });
    }

    /// Visits the expressions that are computed again when a row is retracted.
    fn visit_retracted(&mut self, visit: fn(&mut Expr)) {
        let upserts = self.upsert_key().is_some();
        let mut node = &mut self.root;
        // An upsert replaces its key's row, whatever that was.
        while upserts && matches!(node.operator, Operator::Filter(_) | Operator::Project(_)) {
            node = &mut node.inputs[0];
        }
        node.visit_mut(&mut |node| {
            // A scan retracts the values that it has stored.
            if node.is_updating() && !node.inputs.is_empty() {
                node.exprs().for_each(visit);
            }
        });
    }
}

impl Node {
    /// Visits the expressions that make a key of state or of records, as these `columns` of it do. The values of a distinct
    /// aggregate may count as keys.
    fn visit_keys(&mut self, mut columns: Vec<usize>, with_distinct: bool, visit: fn(&mut Expr)) {
        let keep = |expr: &mut Expr| {
            visit(expr);
            expr.columns()
        };
        columns.sort_unstable();
        columns.dedup();
        let mut distinct = Vec::new();
        let needs_all = match &mut self.operator {
            Operator::Scan(table) | Operator::Versions(table) => {
                for (at, (_, origin)) in table.columns.iter_mut().enumerate().rev() {
                    if let Origin::Computed(expr) = origin
                        && columns.contains(&at)
                    {
                        columns.extend(keep(expr));
                    }
                }
                return;
            }
            Operator::Project(exprs) => {
                let columns = columns.iter().flat_map(|&at| keep(&mut exprs[at])).collect();
                return self.inputs[0].visit_keys(columns, with_distinct, visit);
            }
            Operator::Filter(_) | Operator::Union => {
                let visit_input =
                    |it: &mut Self| it.visit_keys(columns.clone(), with_distinct, visit);
                return self.inputs.iter_mut().for_each(visit_input);
            }
            Operator::Aggregate(all) | Operator::WindowAggregate(_, all) => {
                distinct.extend((0..all.len()).filter(|&at| with_distinct && all[at].is_distinct));
                columns.last() >= Some(&self.keys)
            }
            _ => !columns.is_empty(),
        };
        for input in &mut self.inputs {
            let first = if needs_all { 0 } else { input.width - self.keys };
            let columns = (first..input.width).chain(distinct.iter().copied()).collect();
            input.visit_keys(columns, with_distinct, visit);
        }
    }

    /// [Corrects its wide decimals](Expr::correct_wide_decimals), and leaves each column with the scale that it had.
    fn correct_wide_decimals_within(&mut self) {
        let columns = match self.operator {
            Operator::Project(_) => self.inputs[0].correct_wide_decimals(),
            _ => {
                self.inputs.iter_mut().for_each(Self::correct_wide_decimals_within);
                Vec::new()
            }
        };
        for expr in self.exprs() {
            let dropped = expr.correct_wide_decimals(&columns);
            expr.shift(dropped.into());
        }
    }

    /// Gives how many places each of its columns has lost by that. Only filters and projections take such columns.
    fn correct_wide_decimals(&mut self) -> Vec<u8> {
        match &mut self.operator {
            Operator::Project(exprs) => {
                let columns = self.inputs[0].correct_wide_decimals();
                exprs.iter_mut().map(|it| it.correct_wide_decimals(&columns)).collect()
            }
            Operator::Filter(condition) => {
                let columns = self.inputs[0].correct_wide_decimals();
                condition.correct_wide_decimals(&columns);
                columns
            }
            _ => {
                self.correct_wide_decimals_within();
                Vec::new()
            }
        }
    }

    pub(super) fn exprs(&mut self) -> impl Iterator<Item = &mut Expr> {
        let exprs = match &mut self.operator {
            Operator::Filter(condition)
            | Operator::Join(Join { condition, .. })
            | Operator::Lookup(Lookup { condition, .. }) => vec![condition],
            Operator::Project(exprs) => exprs.iter_mut().collect(),
            Operator::Scan(table) | Operator::Versions(table) => {
                Vec::from_iter(table.columns.iter_mut().filter_map(|(_, origin)| match origin {
                    Origin::Computed(expr) => Some(expr),
                    _ => None,
                }))
            }
            _ => Vec::new(),
        };
        exprs.into_iter()
    }
}
