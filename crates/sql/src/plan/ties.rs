//! What a top-N needs to know of its rows besides their order: which of two that tie comes first.
//!
//! None of it is stored in a plan, and a job's state suits it with or without.

use super::{Node, Operator};

impl Node {
    /// Whether this top-N ranks rows that several tasks have made for one time, so that their order of arrival depends on
    /// the number of tasks. Their values then break ties.
    pub fn breaks_ties_by_values(&self) -> bool {
        let closes = matches!(&self.operator, Operator::TopN(top) if top.closes.is_some());
        self.inputs.iter().flat_map(Self::all).any(|it| {
            matches!(it.operator, Operator::WindowAggregate(..)) || closes && !it.is_stateless()
        })
    }

    pub fn is_stateless(&self) -> bool {
        use Operator::*;
        matches!(self.operator, Scan(_) | Filter(_) | Project(_) | Union | Unnest(_))
            || self.operator.assigns_windows()
    }
}
