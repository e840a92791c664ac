//! How the plans of earlier releases run.
//!
//! They get the corrected functions wherever no state depends on the former ones, so an earlier release can still take
//! their jobs over. The former ones stay in what is computed again for a retraction, and in what makes a key, until the
//! job is converted.

use super::{Join, Lookup, Node, Operator, Origin, Plan, Version};
use crate::expr::{Expr, Function};

/// What the job of an earlier plan is converted to.
pub(crate) struct Correction {
    /// It has the same operators as the plan's, and the same types between them.
    pub root: Node,
    /// Whether rows that the job no longer has may have had other keys, which no conversion can make up for.
    pub splits_keys: bool,
    /// Whether a row that an earlier release upserted may come out differently now.
    pub rewrites_upserts: bool,
}

impl Plan {
    /// Takes a plan as it is written. Gives it as it runs until its job is converted, and what it is then.
    pub(super) fn with_correction(mut self, version: Version) -> (Self, Option<Correction>) {
        if version >= Version::Third {
            return (self, None);
        } else if version == Version::First {
            self.mark_first_version_tables();
        }
        let (mut root, rewrites_upserts) = (self.root.clone(), self.has_corrected_upserts(version));
        if version == Version::First {
            self.keep_first_version();
        }
        let is_needed = self.keep_if_needed(Expr::keep_format_21);
        // Release 0.6.0 may have converted such state by Java's meaning of all patterns, which must then stay.
        let mut has_state_to_convert = false;
        self.root.visit_mut(&mut |node| {
            has_state_to_convert |= node.exprs().any(|it| it.has_former_function())
        });
        root.correct(has_state_to_convert);
        if !is_needed {
            self.root.correct(has_state_to_convert);
        }
        let differs = root != self.root;
        // Such a job shows the row that came last, which a converted one would be.
        let has_lost_order = differs && self.rekeys_table() && !self.rekeys_in_order;
        let splits_keys = has_lost_order || self.has_lost_keys(&root);
        let correction = Correction { root, splits_keys, rewrites_upserts };
        (self, (differs || rewrites_upserts).then_some(correction))
    }

    /// Whether the steps after its last operator with state upsert, and have a function that has been corrected.
    fn has_corrected_upserts(&self, version: Version) -> bool {
        let (mut node, mut found) = (&mut self.root.clone(), false);
        while matches!(node.operator, Operator::Filter(_) | Operator::Project(_)) {
            for expr in node.exprs() {
                if version == Version::First {
                    expr.keep_former_rounding();
                    expr.keep_former_texts();
                }
                expr.keep_format_21();
                found |= expr.has_former_function();
            }
            node = &mut node.inputs[0];
        }
        found && self.upsert_key().is_some()
    }

    /// Whether a function that differs in `corrected` has made keys of rows that no operator keeps.
    fn has_lost_keys(&self, corrected: &Node) -> bool {
        let mut marked = self.root.clone();
        let mark = |expr: &mut Expr| *expr = Function::Not.of([expr.clone()]);
        marked.visit_keys(self.sink.primary_key.clone(), true, mark);
        let mut nodes = self.root.all().into_iter().zip(marked.all()).zip(corrected.all());
        nodes.any(|((own, marked), corrected)| {
            let [mut own, mut marked, mut corrected] = [own, marked, corrected].map(Node::clone);
            !own.can_give_all_rows_again()
                && (own.exprs().zip(marked.exprs()).zip(corrected.exprs()))
                    .any(|((own, marked), corrected)| own != marked && own != corrected)
        })
    }

    fn mark_first_version_tables(&mut self) {
        let mut has_keys = !self.sink.primary_key.is_empty();
        self.root.visit_mut(&mut |node| has_keys |= node.keys > 0 || node.is_updating());
        self.root.visit_mut(&mut |node| {
            if let Operator::Scan(table) | Operator::Versions(table) = &mut node.operator {
                table.has_lost_key_format = table.primary_key.len() == 1;
                table.ignores_schema = has_keys;
            }
        });
    }

    fn keep_first_version(&mut self) {
        self.visit_retracted(Expr::keep_former_rounding);
        // Release 0.5.0 has already rounded distinct values correctly.
        self.root.visit_keys(self.sink.primary_key.clone(), false, Expr::keep_former_doubles);
        self.keep_if_needed(Expr::keep_former_texts);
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
    fn correct(&mut self, all_patterns: bool) {
        self.visit_mut(&mut |node| node.exprs().for_each(|it| it.correct_patterns(all_patterns)));
        self.correct_wide_decimals_within();
    }

    /// Whether every row that it has given, and not retracted, follows from what its operators keep.
    fn can_give_all_rows_again(&self) -> bool {
        let can = |at: usize| self.inputs[at].can_give_all_rows_again();
        self.is_updating()
            && match &self.operator {
                Operator::Filter(_) | Operator::Project(_) => can(0),
                Operator::Union => can(0) && can(1),
                // It does not keep an outer row whose key has a null.
                Operator::Join(join) => (0..2).all(|side| !join.is_outer[side] || can(side)),
                _ => true,
            }
    }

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
