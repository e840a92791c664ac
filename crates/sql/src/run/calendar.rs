//! The windows of a [`Calendar`].
//!
//! A row is added only to the first window of each series that has it. When a window closes, its totals are added to the next.

use std::iter::successors;

use tagline_stream::{Out, Process, SortedLists, Table, Time, Timers};

use super::accumulator::Accumulator;
use super::flow::Flow;
use super::input::KeyedRows;
use crate::plan::{Aggregate, Calendar};
use crate::value::{GroupKey, PackedRow, Row, Value};

/// One call drops so many distinct values of a series that has ended.
const DROPPED_AT_ONCE: usize = 256;

/// A start and an end.
type Window = (Time, Time);

fn window_columns(calendar: Calendar, (start, end): Window) -> [Value; 3] {
    [start, end, calendar.closing_time(end) - 1].map(Value::Integer)
}

pub(super) fn assign(input: Flow, calendar: Calendar) -> Flow {
    Flow::Rows(input.into_rows().timed().flat_map(move |(time, row)| {
        let series = move |first| successors(Some(first), move |&it| calendar.next_window(it));
        let windows = calendar.first_windows(time).flat_map(series);
        windows.map(move |it| [&row[..], &window_columns(calendar, it)].concat())
    }))
}

/// Its own rows have `width` columns.
pub(super) fn aggregate(
    rows: KeyedRows,
    width: usize,
    calendar: Calendar,
    aggregates: Vec<Aggregate>,
    name: &str,
) -> Flow {
    let results = rows.ahead().process(|state| {
        state.divide_by_key();
        let totals = state.table(name);
        state.divide_by(name, |(key, _): (GroupKey, Window)| key);
        Windowing {
            calendar,
            aggregates,
            width,
            totals,
            open: state.sorted_lists(&format!("{name} open")),
            distinct: state.sorted_lists(&format!("{name} distinct values")),
            closings: state.timers(&format!("{name} closings")),
        }
    });
    Flow::Rows(results.unordered())
}

struct Windowing {
    calendar: Calendar,
    aggregates: Vec<Aggregate>,
    width: usize,
    totals: Table<(GroupKey, Window), Vec<Accumulator>>,
    /// The end and the start of each window that has totals, in that order.
    open: SortedLists<GroupKey, (Time, Time)>,
    /// A series' start, the number of an aggregate with one of its distinct values, and the end of the window that counts it.
    distinct: SortedLists<GroupKey, (Time, PackedRow, Time)>,
    closings: Timers<GroupKey>,
}

impl Windowing {
    fn change(
        &mut self,
        key: &GroupKey,
        window: Window,
        change: impl FnOnce(&mut [Accumulator], &[Aggregate]),
    ) {
        let mut totals = self.totals.entry(&(key.clone(), window));
        if totals.is_empty() {
            // One more, so that a window without aggregates is not taken for new again.
            totals.resize_with(self.aggregates.len().max(1), Accumulator::default);
            self.open.insert(key, (window.1, window.0), |it, new| it <= new);
            self.closings.set(key, self.calendar.closing_time(window.1));
        }
        change(&mut totals, &self.aggregates);
    }

    /// Whether this is the first window of its series to have a distinct value. If so, no later one counts it any more.
    fn is_first_with(
        &mut self,
        key: &GroupKey,
        (start, end): Window,
        at: usize,
        value: &Value,
    ) -> bool {
        let named = PackedRow::new(&[Value::Integer(at as i64), value.clone()]);
        let known = self.distinct.first_after(key, |it| (it.0, &it.1) < (start, &named));
        if let Some(known) = known.filter(|it| it.0 == start && it.1 == named) {
            if known.2 <= end {
                return false;
            }
            self.distinct.remove(key, |it| it.cmp(&known));
            self.change(key, (start, known.2), |totals, all| {
                totals[at].add(all[at].function, value.clone(), -1)
            });
        }
        self.distinct.insert(key, (start, named, end), |it, new| it <= new);
        true
    }

    fn close(&mut self, key: &GroupKey, window: Window, out: &mut Out<'_, Row>) {
        self.open.remove(key, |it| it.cmp(&(window.1, window.0)));
        let totals = self.totals.remove(&(key.clone(), window)).expect("it is open");
        let mut row = key.0.unpack(self.width);
        row.extend(totals.iter().zip(&self.aggregates).map(|(it, of)| it.result(of.function)));
        row.extend(window_columns(self.calendar, window));
        out.emit_at(self.calendar.closing_time(window.1) - 1, row);
        if let Some(next) = self.calendar.next_window(window) {
            self.change(key, next, |next, all| {
                next.iter_mut()
                    .zip(all)
                    .zip(&totals)
                    .for_each(|((it, of), more)| it.merge(of.function, more))
            });
        }
    }
}

impl Process for Windowing {
    type Key = GroupKey;
    type In = (GroupKey, PackedRow);
    type Out = Row;

    fn on_event(&mut self, key: &GroupKey, (_, row): Self::In, out: &mut Out<'_, Row>) {
        for window in self.calendar.first_windows(out.time()) {
            let mut values = row.unpack(self.aggregates.len());
            for (at, value) in values.iter_mut().enumerate() {
                if self.aggregates[at].is_distinct
                    && !value.is_null()
                    && !self.is_first_with(key, window, at, value)
                {
                    *value = Value::Null;
                }
            }
            self.change(key, window, |totals, all| {
                let given = totals.iter_mut().zip(all).zip(values).filter(|it| !it.1.is_null());
                given.for_each(|((total, of), value)| total.add(of.function, value, 1));
            });
        }
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Row>) {
        let (calendar, now) = (self.calendar, out.time() + 1);
        while let Some(&(end, start)) = self.open.first(key, 1).first()
            && calendar.closing_time(end) <= now
        {
            self.close(key, (start, end), out);
        }
        let has_ended = |start: Time| calendar.closing_time(start + calendar.size_ms) <= now;
        if self.distinct.first(key, 1).first().is_some_and(|it| has_ended(it.0)) {
            for value in
                self.distinct.first(key, DROPPED_AT_ONCE).iter().filter(|it| has_ended(it.0))
            {
                self.distinct.remove(key, |it| it.cmp(value));
            }
            self.closings.set(key, now);
        }
    }
}
