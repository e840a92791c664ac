//! Finding the deduplications and the `OVER` aggregates by `PROCTIME()` that can wait for the log. Their rows must be timed by it.
//!
//! The answer decides a job's state, so for a stored plan it must never change.

use std::collections::BTreeSet;

use super::{Node, Operator};

impl Node {
    /// Has each top-N of the first rows by `PROCTIME()` wait for the log, unless its rows must have other times.
    pub fn wait_for_first_rows(&mut self) {
        let by_event_time = self.streams_by_event_time();
        self.visit_mut(&mut |node| {
            if let Operator::TopN(top) = &mut node.operator {
                top.waits_for_log =
                    top.order.is_empty() && node.inputs[0].has_logged_times(&by_event_time);
            }
        });
    }

    pub(super) fn streams_by_event_time(&self) -> BTreeSet<String> {
        let tables = self.all().into_iter().filter(|it| it.goes_by_time()).flat_map(Self::tables);
        tables.filter(|it| it.watermark.is_some()).map(|it| it.stream.clone()).collect()
    }

    /// Whether its rows can be timed by the log, if those of these streams cannot.
    fn has_logged_times(&self, by_event_time: &BTreeSet<String>) -> bool {
        self.all().into_iter().all(|node| match &node.operator {
            Operator::Scan(table) => !by_event_time.contains(&table.stream),
            Operator::Lookup(_) | Operator::Versions(_) => true,
            _ => node.is_stateless() || node.waits_for_log(),
        })
    }

    fn waits_for_log(&self) -> bool {
        match &self.operator {
            Operator::TopN(top) => top.waits_for_log,
            Operator::Over(over) => over.is_by_arrival,
            _ => false,
        }
    }

    /// Whether it has an `OVER` by `PROCTIME()` whose rows must have other times.
    pub fn lacks_order_of_arrival(&self) -> bool {
        let by_event_time = self.streams_by_event_time();
        self.all().into_iter().any(|it| it.waits_for_log() && !it.has_logged_times(&by_event_time))
    }

    /// Whether it has such a top-N that does not wait, and so gives whichever rows come first.
    pub fn guesses_first_rows(&self) -> bool {
        self.all().iter().any(
            |it| matches!(&it.operator, Operator::TopN(top) if top.order.is_empty() && !top.waits_for_log),
        )
    }

    /// The streams whose rows are timed by the log for such an operator, whatever their tables say.
    pub fn streams_timed_by_log(&self) -> BTreeSet<&str> {
        let waiting = self.all().into_iter().filter(|it| it.waits_for_log());
        waiting.flat_map(Self::tables).map(|it| it.stream.as_str()).collect()
    }

    fn goes_by_time(&self) -> bool {
        match &self.operator {
            Operator::IntervalJoin(..) => true,
            Operator::Over(over) => !over.is_by_arrival,
            Operator::Lookup(lookup) => !lookup.is_by_arrival,
            Operator::TopN(top) => top.closes.is_some(),
            other => other.has_windows(),
        }
    }
}
