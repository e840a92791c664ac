//! Finding the deduplications by `PROCTIME()` that can wait for the log. Their rows must be timed by it.
//!
//! The answer decides a job's state, so for a stored plan it must never change.

use std::collections::BTreeSet;

use super::{Node, Operator};

impl Node {
    /// Has each top-N of the first rows by `PROCTIME()` wait for the log, unless its rows must have other times.
    pub fn wait_for_first_rows(&mut self) {
        let by_event_time =
            self.all().into_iter().filter(|it| it.goes_by_time()).flat_map(Self::tables);
        let by_event_time = BTreeSet::from_iter(
            by_event_time.filter(|it| it.watermark.is_some()).map(|it| it.stream.clone()),
        );
        self.visit_mut(&mut |node| {
            let keeps_logged_time = |node: &Self| match &node.operator {
                Operator::Scan(table) => !by_event_time.contains(&table.stream),
                Operator::Filter(_) | Operator::Project(_) | Operator::Union => true,
                Operator::Lookup(_) | Operator::Versions(_) | Operator::AssignWindows { .. } => {
                    true
                }
                Operator::TopN(top) => top.waits_for_log,
                _ => false,
            };
            if let Operator::TopN(top) = &mut node.operator {
                top.waits_for_log =
                    top.order.is_empty() && node.inputs[0].all().into_iter().all(keeps_logged_time);
            }
        });
    }

    /// Whether it has such a top-N that does not wait, and so gives whichever rows come first.
    pub fn guesses_first_rows(&self) -> bool {
        self.all().iter().any(
            |it| matches!(&it.operator, Operator::TopN(top) if top.order.is_empty() && !top.waits_for_log),
        )
    }

    /// The streams whose rows are timed by the log for such a top-N, whatever their tables say.
    pub fn streams_timed_by_log(&self) -> BTreeSet<&str> {
        let waiting = self
            .all()
            .into_iter()
            .filter(|it| matches!(&it.operator, Operator::TopN(top) if top.waits_for_log));
        waiting.flat_map(Self::tables).map(|it| it.stream.as_str()).collect()
    }

    fn goes_by_time(&self) -> bool {
        match &self.operator {
            Operator::AssignWindows { .. }
            | Operator::WindowAggregate(..)
            | Operator::IntervalJoin(..) => true,
            Operator::Lookup(lookup) => !lookup.is_by_arrival,
            Operator::TopN(top) => top.closes.is_some(),
            _ => false,
        }
    }
}
