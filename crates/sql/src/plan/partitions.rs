//! Which partitions a query waits for, and which it writes.

use std::collections::BTreeSet;

use super::{Node, Operator, StoredPlan};

impl Node {
    /// The streams in which every partition must get records, or else its windows never close.
    pub fn awaited_streams(&self) -> BTreeSet<String> {
        let closing = self.all().into_iter().filter(|it| match &it.operator {
            Operator::TopN(top) => top.closes.is_some(),
            operator => matches!(operator, Operator::WindowAggregate(..)),
        });
        let tables = closing.flat_map(Self::tables);
        let awaited = tables.filter(|it| it.watermark.is_some() && it.idle_timeout_ms.is_none());
        awaited.map(|it| it.stream.clone()).collect()
    }
}

/// To how many partitions at most the SQL job with this plan writes, if its last stage has so many tasks.
/// After a shuffle, each task appends to only one. None if it may write to all.
pub fn most_written_partitions(plan: &str, stream: &str, tasks: u32) -> Option<u32> {
    let plan = plan.parse::<StoredPlan>().ok()?.plan?;
    let mut last = &plan.root;
    while let Operator::Filter(_) | Operator::Project(_) | Operator::AssignWindows { .. } =
        last.operator
    {
        last = &last.inputs[0];
    }
    let is_shuffled = !matches!(last.operator, Operator::Scan(_) | Operator::Union);
    let appends = plan.sink.stream == stream && plan.sink.primary_key.is_empty();
    (is_shuffled && appends).then_some(if last.keys == 0 { 1 } else { tasks })
}
