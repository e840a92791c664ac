//! Each key's first rows in the log. A row's time is when it was logged, and it waits until the watermark has passed that.

use tagline_stream::{Out, Process, SortedLists, Table, Time, Timers};

use super::expiry::{KeyExpiry, Ttl, reached};
use super::flow::Flow;
use super::input::KeyedRows;
use super::positions::Positions;
use crate::value::{GroupKey, PackedRow, Row, Value};

/// Its own rows have `width` columns, of which the last is their number.
pub(super) fn run(
    rows: KeyedRows,
    limit: usize,
    width: usize,
    (ttl, keeps_positions): (Ttl, bool),
    name: &str,
) -> Flow {
    let first = rows.ahead().process(|state| {
        state.divide_by_key();
        let (given, expiry) = (state.table(name), KeyExpiry::new(state, name, ttl));
        let (waiting, timers) = state.in_transit(|state| {
            (state.sorted_lists(&format!("{name} waiting")), state.timers(&format!("{name} waits")))
        });
        let positions = Positions::new(state, keeps_positions);
        FirstLogged { limit, width, given, expiry, waiting, timers, positions }
    });
    Flow::Rows(first.unordered())
}

struct FirstLogged {
    limit: usize,
    width: usize,
    /// How many rows each key has given.
    given: Table<GroupKey, usize>,
    expiry: KeyExpiry<GroupKey>,
    /// The earliest of its other rows, as many as it may still give.
    waiting: SortedLists<GroupKey, (Time, PackedRow)>,
    timers: Timers<GroupKey>,
    positions: Positions,
}

impl Process for FirstLogged {
    type Key = GroupKey;
    type In = (GroupKey, PackedRow);
    type Out = Row;

    fn prefetch(&mut self, key: &GroupKey, _: &Self::In) {
        self.given.prefetch(key);
    }

    fn on_event(&mut self, key: &GroupKey, (_, row): Self::In, out: &mut Out<'_, Row>) {
        if self.expiry.expires(key, reached(out)) {
            self.given.remove(key);
        }
        let (left, time) = (self.limit - self.given.get(key).map_or(0, |it| *it), out.time());
        let row = self.positions.attach(row, out);
        if left > 0
            && self.waiting.insert_among_first(key, left, (time, row), |it, new| it.0 <= new.0)
        {
            self.timers.set(key, time + 1);
        }
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Row>) {
        let (now, mut count) = (out.time(), 2);
        // Rows of one millisecond tie, so they are all read before any is removed.
        while self.waiting.first(key, count).get(count - 1).is_some_and(|it| it.0 <= now) {
            count *= 2;
        }
        for (time, row) in self.waiting.first(key, count).into_iter().filter(|it| it.0 <= now) {
            self.waiting.remove(key, |it| it.0.cmp(&time));
            let (mut number, mut row) = (self.given.entry(key), row.unpack(self.width));
            self.expiry.touch(key, time);
            *number += 1;
            let position = Positions::detach(&mut row, self.width - 1);
            row.push(Value::Integer(*number as i64));
            out.emit_from(position, now, row);
        }
        if self.expiry.expires_at_timer(key, now + 1) {
            self.given.remove(key);
        }
    }
}
