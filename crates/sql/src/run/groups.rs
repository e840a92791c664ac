//! The running aggregates of each key's rows, which may be retracted.

use serde::{Deserialize, Serialize};
use tagline_stream::{SortedLists, State, Table, Time};

use super::accumulator::Accumulator;
use super::expiry::{RowExpiry, Ttl};
use super::flow::Change;
use crate::plan::{Aggregate, AggregateFunction};
use crate::value::{GroupKey, PackedRow, Value};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Group {
    pub rows: i64,
    pub accumulators: Vec<Accumulator>,
}

impl Group {
    #[inline]
    pub fn results(&self, aggregates: &[Aggregate]) -> impl Iterator<Item = Value> {
        self.accumulators.iter().zip(aggregates).map(|(it, of)| it.result(of.function))
    }
}

/// The aggregates, and the values that some of them keep outside their groups.
pub(super) struct Accumulating {
    pub aggregates: Vec<Aggregate>,
    /// How many rows have each value, which follows the number of its aggregate. Only the first is counted if none
    /// can be retracted.
    distinct: Table<(GroupKey, PackedRow), i64>,
    /// All values of each extreme that can be retracted, best first.
    candidates: Vec<Option<SortedLists<GroupKey, PackedRow>>>,
    takes_retractions: bool,
    /// For the values in either.
    expiry: RowExpiry<GroupKey, PackedRow>,
}

impl Accumulating {
    /// Also gives the table for the groups.
    pub fn new(
        state: &mut State<GroupKey>,
        aggregates: Vec<Aggregate>,
        takes_retractions: bool,
        ttl: Ttl,
        name: &str,
    ) -> (Self, Table<GroupKey, Group>) {
        let candidates = Vec::from_iter(aggregates.iter().enumerate().map(|(at, aggregate)| {
            let is_extreme =
                matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max);
            (takes_retractions && is_extreme)
                .then(|| state.sorted_lists(&format!("{name} values {at}")))
        }));
        let (groups, distinct_name) = (state.table(name), format!("{name} distinct values"));
        let distinct = state.table(&distinct_name);
        state.divide_by_key();
        state.divide_by(&distinct_name, |(key, _): (GroupKey, PackedRow)| key);
        let has_values =
            aggregates.iter().any(|it| it.is_distinct) || candidates.iter().any(Option::is_some);
        let expiry = RowExpiry::new(state, name, ttl.filter(|_| has_values));
        (Self { aggregates, distinct, candidates, takes_retractions, expiry }, groups)
    }

    /// Adds or retracts a row that starts with the aggregates' arguments.
    #[inline]
    pub fn add(
        &mut self,
        key: &GroupKey,
        group: &mut Group,
        row: &PackedRow,
        weight: i8,
        now: Time,
    ) {
        group.accumulators.resize_with(self.aggregates.len(), Accumulator::default);
        group.rows += i64::from(weight);
        for (at, value) in (0..self.aggregates.len()).zip(row.values()).filter(|it| !it.1.is_null())
        {
            let Aggregate { function, is_distinct } = self.aggregates[at];
            let is_kept = is_distinct || self.candidates[at].is_some();
            if is_kept && !self.expiry.admit(key, || numbered(at, &value), weight, now) {
                continue;
            } else if let Some(candidates) = &mut self.candidates[at] {
                Change::new(PackedRow::new(&[value]), weight).apply(
                    candidates,
                    key,
                    order_for(function),
                );
                let best = candidates.first(key, 1).first().map(|it| it.get(0));
                group.accumulators[at] = best.map_or(Accumulator::Empty, Accumulator::Extreme);
            } else if !is_distinct || self.comes_or_goes(key, at, &value, weight) {
                group.accumulators[at].add(function, value, weight);
            }
        }
    }

    /// Lets the values go that have expired. Their groups' results stay as they are.
    #[inline]
    pub fn expire(&mut self, key: &GroupKey, now: Time) {
        let expired = self.expiry.expire(key, now);
        expired.into_iter().for_each(|it| self.forget(key, it));
    }

    pub fn expire_at_timer(&mut self, key: &GroupKey, now: Time) {
        let expired = self.expiry.expire_at_timer(key, now);
        expired.into_iter().for_each(|it| self.forget(key, it));
    }

    fn forget(&mut self, key: &GroupKey, (numbered, count): (PackedRow, usize)) {
        let Value::Integer(at) = numbered.get(0) else { unreachable!("it is numbered") };
        let (function, value) =
            (self.aggregates[at as usize].function, PackedRow::new(&[numbered.get(1)]));
        match &mut self.candidates[at as usize] {
            Some(all) => (0..count)
                .for_each(|_| Change::new(value.clone(), -1).apply(all, key, order_for(function))),
            None => _ = self.distinct.remove(&(key.clone(), numbered)),
        }
    }

    /// Counts a row with this value, and says whether it is the first to come or the last to go.
    fn comes_or_goes(&mut self, key: &GroupKey, at: usize, value: &Value, weight: i8) -> bool {
        let entry = (key.clone(), numbered(at, value));
        let before = self.distinct.get(&entry).map_or(0, |it| *it);
        let after = before + i64::from(weight);
        if after == 0 {
            self.distinct.remove(&entry);
        } else if before == 0 || self.takes_retractions {
            self.distinct.insert(&entry, after);
        }
        before == 0 || after == 0
    }
}

/// The number of an aggregate, and one of its values.
fn numbered(aggregate: usize, value: &Value) -> PackedRow {
    let mut both = PackedRow::new(&[Value::Integer(aggregate as i64)]);
    both.push(value);
    both
}

fn order_for(function: AggregateFunction) -> impl Fn(&PackedRow, &PackedRow) -> std::cmp::Ordering {
    move |one, other| match function {
        AggregateFunction::Min => one.get(0).cmp(&other.get(0)),
        _ => other.get(0).cmp(&one.get(0)),
    }
}
