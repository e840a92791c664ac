//! Windows, on the engine's own.

use std::iter::successors;
use std::rc::Rc;
use std::time::Duration;

use tagline_stream::{Time, Window};

use super::accumulator::Accumulator;
use super::flow::Flow;
use crate::plan::{Aggregate, Windows};
use crate::value::{GroupKey, Row, Value};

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

pub(super) fn aggregate(
    input: Flow,
    keys: usize,
    windows: Windows,
    aggregates: Vec<Aggregate>,
    name: &str,
) -> Flow {
    let aggregates: Rc<[Aggregate]> = aggregates.into();
    let (to_add, to_merge) = (aggregates.clone(), aggregates.clone());
    let add = move |all: &mut Vec<Accumulator>, row: Row| {
        all.resize(to_add.len(), Accumulator::Empty);
        for ((accumulator, aggregate), value) in all.iter_mut().zip(&*to_add).zip(row) {
            match value {
                Value::Null => {}
                _ if aggregate.is_distinct => accumulator.add_distinct(value),
                _ => accumulator.add(aggregate.function, value, 1),
            }
        }
    };
    let merge = move |all: &mut Vec<Accumulator>, more: &Vec<Accumulator>| {
        all.resize(to_merge.len(), Accumulator::Empty);
        for ((accumulator, aggregate), other) in all.iter_mut().zip(&*to_merge).zip(more) {
            accumulator.merge(aggregate.function, other);
        }
    };
    let time = |ms: i64| Duration::from_millis(ms.unsigned_abs());
    let keyed = input.into_rows().key_by(move |row| GroupKey(row[row.len() - keys..].into()));
    let rows = match windows {
        Windows::Fixed { size_ms, slide_ms } => {
            keyed.hopping(time(size_ms), time(slide_ms)).aggregate(name, add, merge)
        }
        // As in Flink, and unlike in the engine, rows that are exactly one gap apart share a session.
        Windows::Sessions { gap_ms } => {
            let sessions =
                keyed.sessions(time(gap_ms.saturating_add(1))).aggregate(name, add, merge);
            sessions.map(|it| Window { end: it.end - 1, ..it })
        }
    };
    Flow::Rows(rows.unordered().map(move |Window { key, start, end, value }| {
        let results =
            value.iter().zip(&*aggregates).map(|(it, aggregate)| it.result(aggregate.function));
        key.0.into_iter().chain(results).chain(window_columns(start, end)).collect()
    }))
}
