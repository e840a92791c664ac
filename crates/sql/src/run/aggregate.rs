//! Grouping without a window. Each change of a group retracts its row, and gives the new one.

use serde::{Deserialize, Serialize};
use tagline_stream::{Out, Process, SortedLists, Stream, Table};

use super::accumulator::Accumulator;
use super::flow::{Change, Changes, Flow, KeyedChanges, replacement};
use crate::plan::{Aggregate, AggregateFunction};
use crate::value::{GroupKey, Row, Value};

pub(super) fn run(
    input: Flow,
    keys: usize,
    aggregates: Vec<Aggregate>,
    name: &str,
) -> Stream<Changes> {
    let has_retractions = input.is_updating();
    input.keyed(keys).process(|state| {
        let candidates = aggregates.iter().enumerate().map(|(at, aggregate)| {
            let is_extreme =
                matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max);
            (has_retractions && is_extreme)
                .then(|| state.sorted_lists(&format!("{name} values {at}")))
        });
        let distinct = format!("{name} distinct values");
        let grouping = Grouping {
            candidates: candidates.collect(),
            groups: state.table(name).on_demand(),
            distinct: state.table(&distinct),
            aggregates,
        };
        state.divide_by_key();
        state.divide_by(&distinct, |(key, _): (GroupKey, (usize, Value))| key);
        grouping
    })
}

#[derive(Default, Serialize, Deserialize)]
struct Group {
    rows: i64,
    accumulators: Vec<Accumulator>,
}

struct Grouping {
    aggregates: Vec<Aggregate>,
    groups: Table<GroupKey, Group>,
    /// How many rows have each value, for each aggregate of distinct values.
    distinct: Table<(GroupKey, (usize, Value)), i64>,
    /// All values of each extreme that can be retracted, best first.
    candidates: Vec<Option<SortedLists<GroupKey, Row>>>,
}

impl Process for Grouping {
    type Key = GroupKey;
    type In = KeyedChanges;
    type Out = Changes;

    fn prefetch(&mut self, key: &GroupKey, _: &Self::In) {
        self.groups.prefetch(key);
    }

    fn on_event(&mut self, key: &GroupKey, (_, changes): Self::In, out: &mut Out<'_, Changes>) {
        let row_of = |group: &Group| {
            // Without GROUP BY, even no rows have a result.
            let exists = group.rows > 0 || key.0.is_empty() && !group.accumulators.is_empty();
            let results = group
                .accumulators
                .iter()
                .zip(&self.aggregates)
                .map(|(it, aggregate)| it.result(aggregate.function));
            exists.then(|| Row::from_iter(key.0.iter().cloned().chain(results)))
        };
        let mut group = self.groups.entry(key);
        let old = row_of(&group);
        group.accumulators.resize(self.aggregates.len(), Accumulator::Empty);
        for Change { row, weight } in changes {
            group.rows += i64::from(weight);
            for (at, value) in row.into_iter().enumerate().filter(|(_, it)| !it.is_null()) {
                let Aggregate { function, is_distinct } = self.aggregates[at];
                if let Some(candidates) = &mut self.candidates[at] {
                    let order = |one: &Row, other: &Row| match function {
                        AggregateFunction::Min => one.cmp(other),
                        _ => other.cmp(one),
                    };
                    Change { row: vec![value], weight }.apply(candidates, key, order);
                    let best = candidates.first(key, 1).into_iter().flatten().next();
                    group.accumulators[at] = best.map_or(Accumulator::Empty, Accumulator::Extreme);
                } else if !is_distinct
                    || comes_or_goes(
                        &mut self.distinct,
                        &(key.clone(), (at, value.clone())),
                        weight,
                    )
                {
                    group.accumulators[at].add(function, value, weight);
                }
            }
        }
        let new = row_of(&group);
        drop(group);
        if new.is_none() {
            self.groups.remove(key);
        }
        replacement(old, new).into_iter().for_each(|changes| out.emit(changes));
    }
}

/// Counts a row with this value, and says whether it is the first to come or the last to go.
fn comes_or_goes<K: tagline_stream::Data>(
    counts: &mut Table<K, i64>,
    value: &K,
    weight: i8,
) -> bool {
    let mut entry = counts.entry(value);
    *entry += i64::from(weight);
    let count = *entry;
    drop(entry);
    if count == 0 {
        counts.remove(value);
    }
    count == i64::from(weight.max(0))
}
