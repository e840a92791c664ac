//! The first row in the log of each key that includes an event time. Keys are remembered only for the job's horizon.
//!
//! A row's own time is when it was logged, and it waits until the watermark has passed that.

use tagline_stream::{Either, Novelty, Once, Out, Process, Stream, Table, Time, Timers};

use super::input::KeyedRows;
use super::positions::Positions;
use super::rejects::Rejected;
use crate::value::{GroupKey, PackedRow, Row, Value};

const TOO_OLD: &str = "the row may be a duplicate, since its time is older than the job's horizon";

type Judged = Either<Row, Rejected>;

/// Its own rows have `width` columns, of which the last is their number.
pub(super) fn run(
    rows: KeyedRows,
    time_key: usize,
    width: usize,
    keeps_positions: bool,
    name: &str,
) -> Stream<Judged> {
    let judged = rows.ahead().process(|state| {
        state.divide_by_key();
        let seen = state.archived_once(name);
        let (waiting, timers) = state.in_transit(|state| {
            (state.table(&format!("{name} waiting")), state.timers(&format!("{name} waits")))
        });
        let positions = Positions::new(state, keeps_positions);
        Deduplication { time_key, width, seen, waiting, timers, positions }
    });
    judged.unordered()
}

struct Deduplication {
    time_key: usize,
    width: usize,
    seen: Once<GroupKey>,
    /// The earliest row of each key that has not given one yet.
    waiting: Table<GroupKey, (Time, PackedRow)>,
    timers: Timers<GroupKey>,
    positions: Positions,
}

impl Deduplication {
    fn time_of(&self, key: &GroupKey) -> Time {
        let Value::Integer(time) = key.0.get(self.time_key) else {
            unreachable!("a row's time is never null")
        };
        time
    }

    fn wait(&mut self, key: &GroupKey, row: PackedRow, out: &Out<'_, Judged>) {
        self.waiting.insert(key, (out.time(), self.positions.attach(row, out)));
        self.timers.set(key, out.time() + 1);
    }
}

impl Process for Deduplication {
    type Key = GroupKey;
    type In = (GroupKey, PackedRow);
    type Out = Judged;

    fn prefetch(&mut self, key: &GroupKey, _: &Self::In) {
        self.seen.prefetch(key);
    }

    fn prefetch_archived(&mut self, key: &GroupKey, _: &Self::In, _: Time) {
        self.seen.prefetch_archived(key, self.time_of(key), 0);
    }

    fn on_event(&mut self, key: &GroupKey, (_, row): Self::In, out: &mut Out<'_, Judged>) {
        let (logged, time) = (out.time(), self.time_of(key));
        if let Some(first) = self.waiting.get(key).map(|it| it.0) {
            if logged < first {
                self.wait(key, row, out);
            }
            return;
        }
        match self.seen.check(key, time) {
            Novelty::New => {
                self.seen.insert(key, time, logged);
                self.wait(key, row, out);
            }
            Novelty::Seen => {}
            Novelty::TooOld => {
                out.emit(Either::Right(Rejected::new(TOO_OLD.into(), &row.unpack(self.width))));
            }
        }
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Judged>) {
        let Some(mut row) = self.waiting.get(key).map(|it| it.1.unpack(self.width)) else { return };
        self.waiting.remove(key);
        let position = Positions::detach(&mut row, self.width - 1);
        row.push(Value::Integer(1));
        out.emit_from(position, out.time(), Either::Left(row));
    }
}
