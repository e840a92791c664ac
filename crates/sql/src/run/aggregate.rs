//! Grouping without a window. Each change of a group retracts its row, and gives the new one.

use serde::{Deserialize, Serialize};
use tagline_stream::{Keyed, Out, Process, SortedLists, Stream, Table};

use super::accumulator::Accumulator;
use super::conversion::{Conversion, Switch};
use super::flow::{Change, ChangeMode, Changes, replacement};
use super::input::{KeySplitter, KeyedUpdate};
use crate::plan::{Aggregate, AggregateFunction};
use crate::value::{GroupKey, PackedRow, Row, Value};

pub(super) fn run(
    input: Keyed<GroupKey, KeyedUpdate>,
    mode: ChangeMode,
    aggregates: Vec<Aggregate>,
    (splitter, switch): (KeySplitter, Option<Switch>),
    name: &str,
) -> Stream<Changes> {
    input.process(|state| {
        let candidates = aggregates.iter().enumerate().map(|(at, aggregate)| {
            let is_extreme =
                matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max);
            (mode.takes_retractions && is_extreme)
                .then(|| state.sorted_lists(&format!("{name} values {at}")))
        });
        let distinct = format!("{name} distinct values");
        let grouping = Grouping {
            candidates: candidates.collect(),
            groups: state.table(name).on_demand(),
            distinct: state.table(&distinct),
            aggregates,
            mode,
            key_values: Row::new(),
            splitter,
            conversion: Conversion::new(state, name, switch, mode.gives_upserts),
        };
        state.divide_by_key();
        state.divide_by(&distinct, |(key, _): (GroupKey, PackedRow)| key);
        grouping
    })
}

#[derive(Default, Serialize, Deserialize)]
struct Group {
    rows: i64,
    accumulators: Vec<Accumulator>,
}

impl Group {
    /// Its result, if its key has these values.
    #[inline]
    fn row(&self, key_values: &[Value], aggregates: &[Aggregate]) -> Option<Row> {
        // Without GROUP BY, even no rows have a result.
        let exists = self.rows > 0 || key_values.is_empty() && !self.accumulators.is_empty();
        let results = self
            .accumulators
            .iter()
            .zip(aggregates)
            .map(|(it, aggregate)| it.result(aggregate.function));
        exists.then(|| {
            let mut row = Row::with_capacity(key_values.len() + aggregates.len());
            row.extend_from_slice(key_values);
            row.extend(results);
            row
        })
    }
}

struct Grouping {
    aggregates: Vec<Aggregate>,
    groups: Table<GroupKey, Group>,
    /// How many rows have each value, which follows the number of its aggregate. Only the first is counted if none
    /// can be retracted.
    distinct: Table<(GroupKey, PackedRow), i64>,
    /// All values of each extreme that can be retracted, best first.
    candidates: Vec<Option<SortedLists<GroupKey, PackedRow>>>,
    mode: ChangeMode,
    /// Those of the key that is being handled.
    key_values: Row,
    splitter: KeySplitter,
    conversion: Conversion,
}

impl Process for Grouping {
    type Key = GroupKey;
    type In = KeyedUpdate;
    type Out = Changes;

    fn prefetch(&mut self, key: &GroupKey, _: &Self::In) {
        self.groups.prefetch(key);
    }

    fn on_event(&mut self, key: &GroupKey, (_, update): Self::In, out: &mut Out<'_, Changes>) {
        let Self { aggregates, groups, distinct, candidates, mode, key_values, conversion, .. } =
            self;
        let era = conversion.era(key, || groups.get(key).is_some());
        // A key that is a record's text has left its values in the rows.
        key_values.clear();
        key_values.extend(update.first_row().values_from(aggregates.len()));
        if key_values.is_empty() {
            key.0.unpack_into(key_values);
        }
        let row_of = |group: &Group| group.row(key_values, aggregates);
        let mut group = groups.entry(key);
        let needs_old = !mode.gives_upserts || mode.takes_retractions;
        let old = needs_old.then(|| row_of(&group)).flatten();
        group.accumulators.resize_with(aggregates.len(), Accumulator::default);
        update.for_each(|Change { row, weight, .. }| {
            group.rows += i64::from(weight);
            for (at, value) in
                (0..aggregates.len()).zip(row.values()).filter(|(_, it)| !it.is_null())
            {
                let Aggregate { function, is_distinct } = aggregates[at];
                if let Some(candidates) = &mut candidates[at] {
                    let order = |one: &PackedRow, other: &PackedRow| match function {
                        AggregateFunction::Min => one.get(0).cmp(&other.get(0)),
                        _ => other.get(0).cmp(&one.get(0)),
                    };
                    Change::new(PackedRow::new(&[value]), weight).apply(candidates, key, order);
                    let best = candidates.first(key, 1).first().map(|it| it.get(0));
                    group.accumulators[at] = best.map_or(Accumulator::Empty, Accumulator::Extreme);
                } else if !is_distinct || comes_or_goes(distinct, *mode, (key, at, &value), weight)
                {
                    group.accumulators[at].add(function, value, weight);
                }
            }
        });
        let new = row_of(&group);
        drop(group);
        conversion.forget_unless(key, || new.is_some());
        if new.is_none() {
            groups.remove(key);
        }
        let old = old.filter(|_| !mode.gives_upserts || new.is_none());
        replacement(old, new, era).into_iter().for_each(|changes| out.emit(changes));
    }

    fn has_background_work(&mut self) -> bool {
        self.conversion.is_under_way()
    }

    fn do_background_work(&mut self, out: &mut Out<'_, Changes>) {
        let Some(key) = self.conversion.step(|| self.groups.keys()) else { return };
        let found = self.groups.get(&key).zip(self.splitter.values_of(&key));
        let row = found.and_then(|(group, values)| group.row(&values, &self.aggregates));
        self.conversion.forget_unless(&key, || row.is_some());
        row.into_iter().for_each(|row| out.emit(vec![Change::converting(row)]));
    }
}

/// Counts a row with this value, and says whether it is the first to come or the last to go.
fn comes_or_goes(
    counts: &mut Table<(GroupKey, PackedRow), i64>,
    mode: ChangeMode,
    (key, aggregate, value): (&GroupKey, usize, &Value),
    weight: i8,
) -> bool {
    let mut entry = (key.clone(), PackedRow::new(&[Value::Integer(aggregate as i64)]));
    entry.1.push(value);
    let before = counts.get(&entry).map_or(0, |it| *it);
    let after = before + i64::from(weight);
    if after == 0 {
        counts.remove(&entry);
    } else if before == 0 || mode.takes_retractions {
        counts.insert(&entry, after);
    }
    before == 0 || after == 0
}
