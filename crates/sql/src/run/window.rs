//! Windows, on the engine's own.

use std::iter::successors;
use std::rc::Rc;
use std::time::Duration;

use smallvec::SmallVec;
use tagline_stream::{DistinctSets, Time, Window};

use super::accumulator::Accumulator;
use super::calendar;
use super::flow::Flow;
use super::input::KeyedRows;
use crate::plan::{Aggregate, Windows};
use crate::value::{PackedRow, Value, text_bytes};

type Accumulators = SmallVec<[Accumulator; 1]>;

#[inline]
fn start(all: &mut Accumulators, aggregates: &[Aggregate]) {
    while all.len() < aggregates.len() {
        all.push(Accumulator::Empty);
    }
}

/// The number of an aggregate, and one of its distinct values.
type DistinctValue = (usize, Value);

/// The sets of those of these aggregates that have `DISTINCT`.
struct Sets(Rc<[Aggregate]>);

impl DistinctSets<Accumulators, DistinctValue> for Sets {
    fn size_bytes(&self, all: &Accumulators) -> usize {
        let bytes_of = |value| size_of::<Value>() + text_bytes(std::slice::from_ref(value));
        let sizes = all.iter().map(|it| match it {
            Accumulator::Distinct(values) => values.iter().map(bytes_of).sum(),
            _ => 0,
        });
        sizes.sum()
    }

    fn take(&self, all: &mut Accumulators) -> Vec<DistinctValue> {
        let mut taken = Vec::new();
        for (at, accumulator) in all.iter_mut().enumerate() {
            if let Accumulator::Distinct(values) = accumulator {
                taken.extend(std::mem::take(values).into_iter().map(|value| (at, value)));
                *accumulator = Accumulator::Empty;
            }
        }
        taken
    }

    fn count(&self, all: &mut Accumulators, (at, value): &DistinctValue) {
        start(all, &self.0);
        all[*at].add(self.0[*at].function, value.clone(), 1);
    }
}

fn window_columns(start: Time, end: Time) -> [Value; 3] {
    [start, end, end - 1].map(Value::Integer)
}

pub(super) fn assign(input: Flow, size_ms: i64, slide_ms: i64) -> Flow {
    Flow::Rows(input.into_rows().timed().flat_map(move |(time, row)| {
        let last_start = time.checked_sub(time.rem_euclid(slide_ms));
        successors(last_start, move |start| start.checked_sub(slide_ms))
            .map(move |start| (start, start.saturating_add(size_ms)))
            .take_while(move |&(_, end)| end > time)
            .map(move |(start, end)| [&row[..], &window_columns(start, end)].concat())
    }))
}

/// Its own rows have `width` columns.
pub(super) fn aggregate(
    keyed: KeyedRows,
    width: usize,
    windows: Windows,
    aggregates: Vec<Aggregate>,
    name: &str,
) -> Flow {
    let aggregates: Rc<[Aggregate]> = aggregates.into();
    let (to_add, to_merge) = (aggregates.clone(), aggregates.clone());
    let add = move |all: &mut Accumulators, (_, row): (_, PackedRow)| {
        start(all, &to_add);
        for ((accumulator, aggregate), value) in all.iter_mut().zip(&*to_add).zip(row.values()) {
            match value {
                Value::Null => {}
                _ if aggregate.is_distinct => accumulator.add_distinct(value),
                _ => accumulator.add(aggregate.function, value, 1),
            }
        }
    };
    let merge = move |all: &mut Accumulators, more: &Accumulators| {
        start(all, &to_merge);
        for ((accumulator, aggregate), other) in all.iter_mut().zip(&*to_merge).zip(more) {
            accumulator.merge(aggregate.function, other);
        }
    };
    let has_sets = aggregates.iter().any(|it| it.is_distinct);
    let sets = has_sets.then(|| Rc::new(Sets(aggregates.clone())) as Rc<dyn DistinctSets<_, _>>);
    let time = |ms: i64| Duration::from_millis(ms.unsigned_abs());
    let rows = match windows {
        Windows::Fixed { size_ms, slide_ms } => {
            keyed.hopping(time(size_ms), time(slide_ms)).aggregate_with_sets(name, add, merge, sets)
        }
        // As in Flink, and unlike in the engine, rows that are exactly one gap apart share a session.
        Windows::Sessions { gap_ms } => {
            let sessions = keyed
                .sessions(time(gap_ms.saturating_add(1)))
                .aggregate_with_sets(name, add, merge, sets);
            sessions.map(|it| Window { end: it.end - 1, ..it })
        }
        Windows::Calendar(it) => {
            return calendar::aggregate(keyed, width, it, aggregates.to_vec(), name);
        }
    };
    Flow::Rows(rows.unordered().map(move |Window { key, start, end, value }| {
        let results =
            value.iter().zip(&*aggregates).map(|(it, aggregate)| it.result(aggregate.function));
        let mut row = key.0.unpack(width);
        row.extend(results);
        row.extend(window_columns(start, end));
        row
    }))
}
