//! What a top-N needs to know of its rows besides their order: which of two that tie, or seem to, comes first.
//!
//! None of it is stored in a plan, and a job's state suits it with or without.

use super::{Node, Operator, Origin};
use crate::expr::Expr;

impl Node {
    /// Whether this top-N ranks rows that several tasks have made for one time, so that their order of arrival depends on
    /// the number of tasks. Their values then break ties.
    pub fn breaks_ties_by_values(&self) -> bool {
        let closes = matches!(&self.operator, Operator::TopN(top) if top.closes.is_some());
        self.inputs.iter().flat_map(Self::all).any(|it| {
            matches!(it.operator, Operator::WindowAggregate(..)) || closes && !it.is_stateless()
        })
    }

    /// Gives the rows of each deduplication that keeps the last by `PROCTIME()` their partitions, as a column before their
    /// keys. A partition keeps its order even if the clocks are set back.
    pub fn append_partitions(&mut self) {
        let streams = Vec::from_iter(self.tables().map(|it| it.stream.clone()));
        // All scans of a stream share one reader.
        let is_scanned_once =
            |stream: &String| streams.iter().filter(|&it| it == stream).count() == 1;
        let mut scans = 0;
        self.visit_mut(&mut |node| {
            if node.keeps_last_logged()
                && node.tables().all(|it| is_scanned_once(&it.stream))
                && let Self { operator: Operator::Project(exprs), inputs, width, .. } =
                    &mut node.inputs[0]
            {
                inputs[0].append_arrival(&mut scans);
                exprs.insert(exprs.len() - node.keys, Expr::Column(inputs[0].width - 2));
                *width += 1;
            }
        });
    }

    /// The column of this top-N's input that [`Node::append_partitions`] has added, if it has.
    pub fn partition_column(&self) -> Option<usize> {
        (self.inputs[0].width - self.keys == self.width).then_some(self.width - 1)
    }

    fn keeps_last_logged(&self) -> bool {
        matches!(&self.operator, Operator::TopN(top)
            if top.is_newest_first && top.limit == 1 && top.closes.is_none()
                && self.inputs[0].is_logged_time(top.order[0].column))
    }

    /// Whether its rows are only read, filtered and computed, and have their `PROCTIME()` in this column.
    fn is_logged_time(&self, column: usize) -> bool {
        match &self.operator {
            Operator::Scan(table) => table.columns[column].1 == Origin::Logged,
            Operator::Project(exprs) => {
                matches!(exprs[column], Expr::Column(at) if self.inputs[0].is_logged_time(at))
            }
            Operator::Filter(_) | Operator::Union => {
                self.inputs.iter().all(|it| it.is_logged_time(column))
            }
            _ => false,
        }
    }

    fn is_stateless(&self) -> bool {
        use Operator::*;
        matches!(self.operator, Scan(_) | Filter(_) | Project(_) | Union | AssignWindows { .. })
    }
}
