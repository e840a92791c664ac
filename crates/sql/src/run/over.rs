//! Aggregates over each key's rows up to the present one, and earlier rows' values.
//!
//! A row waits until the watermark has passed its time. Rows are then taken in order, a few in each call of a timer, so
//! that no commit grows with the number of rows that have one time or that leave a frame together.

use tagline_stream::{Out, Process, Queues, SortedLists, Table, Time, Timers};

use super::expiry::{KeyExpiry, Ttl};
use super::flow::Flow;
use super::groups::{Accumulating, Group};
use super::input::KeyedRows;
use super::positions::Positions;
use crate::plan::{Frame, Over, OverFunction};
use crate::value::{GroupKey, PackedRow, Row, Value};

/// One call of a timer takes so many steps, each with one row.
const STEPS_AT_ONCE: usize = 32;

/// Its own rows have `width` columns.
pub(super) fn run(
    rows: KeyedRows,
    over: Over,
    width: usize,
    (ttl, keeps_positions): (Ttl, bool),
    name: &str,
) -> Flow {
    let (mut aggregates, mut aggregated, mut lags) = (Vec::new(), Vec::new(), Vec::new());
    for (column, function) in over.functions {
        match function {
            OverFunction::Aggregate(it) => {
                aggregates.push(it);
                aggregated.push(column);
            }
            OverFunction::Lag(count) => lags.push((column, count)),
        }
    }
    let is_bounded = !matches!(over.frame, Frame::Rows(None) | Frame::Range(None));
    let results = rows.ahead().process(|state| {
        let (accumulating, groups) =
            Accumulating::new(state, aggregates, is_bounded, ttl.filter(|_| !is_bounded), name);
        let ((waiting, peers), timers) = state.in_transit(|state| {
            let waiting = state.sorted_lists(&format!("{name} waiting"));
            let peers = state.queues(&format!("{name} peers"));
            ((waiting, peers), state.timers(&format!("{name} waits")))
        });
        Framing {
            frame: over.frame,
            width,
            aggregated,
            lags,
            accumulating,
            groups,
            waiting,
            peers,
            timers,
            framed: state.queues(&format!("{name} frame")),
            ends: state.timers(&format!("{name} ends")),
            earlier: state.queues(&format!("{name} earlier")),
            expiry: KeyExpiry::new(state, name, ttl),
            positions: Positions::new(state, keeps_positions),
        }
    });
    Flow::Rows(results.unordered())
}

type TimedRow = (Time, PackedRow);

struct Framing {
    frame: Frame,
    width: usize,
    /// The column of each aggregate, which has its argument and gets its result.
    aggregated: Vec<usize>,
    /// The same for each `LAG`, with its number of rows.
    lags: Vec<(usize, u64)>,
    accumulating: Accumulating,
    groups: Table<GroupKey, Group>,
    waiting: SortedLists<GroupKey, TimedRow>,
    /// The rows of one time that have been counted. In a `RANGE` they are given only once all of that time have been.
    peers: Queues<GroupKey, TimedRow>,
    timers: Timers<GroupKey>,
    /// The aggregates' arguments in each row of a frame that has a bound.
    framed: Queues<GroupKey, TimedRow>,
    /// For when a row leaves a `RANGE`.
    ends: Timers<GroupKey>,
    /// The arguments of `LAG` in the last rows.
    earlier: Queues<GroupKey, PackedRow>,
    expiry: KeyExpiry<GroupKey>,
    positions: Positions,
}

impl Framing {
    /// Takes the next step with the rows up to this time, and says whether there was any.
    fn step(&mut self, key: &GroupKey, now: Time, out: &mut Out<'_, Row>) -> bool {
        let next = self.waiting.first(key, 1).pop().filter(|it| it.0 <= now);
        let first_peer = self.peers.numbers(key).start;
        let peers_time = self.peers.get(key, first_peer).map(|it| it.0);
        let time = peers_time.or(next.as_ref().map(|it| it.0)).unwrap_or(now);
        let joins_peers = |it: &TimedRow| {
            peers_time.is_none_or(|time| time == it.0 && matches!(self.frame, Frame::Range(_)))
        };
        let next = next.filter(joins_peers);
        if self.leave_frame(key, time) {
            return true;
        } else if let Some(row) = next {
            self.waiting.remove_first(key);
            self.enter_frame(key, &row);
            self.peers.push(key, row);
        } else if let Some((time, row)) = self.peers.pop_if(key, |_| true) {
            let mut row = self.complete(key, &row);
            out.emit_from(Positions::detach(&mut row, self.width), time, row);
        } else {
            return false;
        }
        true
    }

    fn enter_frame(&mut self, key: &GroupKey, (time, row): &TimedRow) {
        self.accumulating.expire(key, *time);
        if self.expiry.expires(key, *time) {
            self.forget(key);
        }
        self.expiry.touch(key, *time);
        if self.aggregated.is_empty() {
            return;
        }
        let args = PackedRow::new(&Row::from_iter(self.aggregated.iter().map(|&at| row.get(at))));
        self.accumulating.add(key, &mut self.groups.entry(key), &args, 1, *time);
        if let Frame::Range(Some(length)) = self.frame {
            self.ends.set(key, time + length + 2);
        }
        if let Frame::Rows(Some(_)) | Frame::Range(Some(_)) = self.frame {
            self.framed.push(key, (*time, args));
        }
    }

    /// Takes the oldest row out of the frame, if a row of this time does not have it in its own.
    fn leave_frame(&mut self, key: &GroupKey, time: Time) -> bool {
        let numbers = self.framed.numbers(key);
        let has_left = |oldest: &TimedRow| match self.frame {
            Frame::Rows(Some(count)) => numbers.end - numbers.start - 1 > count,
            Frame::Range(Some(length)) => oldest.0 + length < time,
            _ => false,
        };
        let Some((_, args)) = self.framed.pop_if(key, has_left) else { return false };
        self.accumulating.add(key, &mut self.groups.entry(key), &args, -1, time);
        if numbers.start + 1 == numbers.end {
            self.groups.remove(key);
        }
        true
    }

    fn forget(&mut self, key: &GroupKey) {
        while let Some((time, args)) = self.framed.pop_if(key, |_| true) {
            self.accumulating.add(key, &mut self.groups.entry(key), &args, -1, time);
        }
        while self.earlier.pop_if(key, |_| true).is_some() {}
        self.groups.remove(key);
    }

    /// The row with results in place of its arguments.
    fn complete(&mut self, key: &GroupKey, row: &PackedRow) -> Row {
        let mut row = row.unpack(self.width);
        if let Some(group) = self.groups.get(key) {
            let results = group.results(&self.accumulating.aggregates);
            self.aggregated.iter().zip(results).for_each(|(&at, result)| row[at] = result);
        }
        let Some(longest) = self.lags.iter().map(|it| it.1).max() else { return row };
        let args = Row::from_iter(self.lags.iter().map(|it| row[it.0].clone()));
        self.earlier.push(key, PackedRow::new(&args));
        let numbers = self.earlier.numbers(key);
        for (at, &(column, count)) in self.lags.iter().enumerate() {
            let number = (numbers.end - 1).checked_sub(count).filter(|it| numbers.contains(it));
            row[column] = number
                .and_then(|it| self.earlier.get(key, it))
                .map_or(Value::Null, |it| it.get(at));
        }
        self.earlier.pop_if(key, |_| numbers.end - numbers.start > longest);
        row
    }
}

impl Process for Framing {
    type Key = GroupKey;
    type In = (GroupKey, PackedRow);
    type Out = Row;

    fn on_event(&mut self, key: &GroupKey, (_, row): Self::In, out: &mut Out<'_, Row>) {
        let row = self.positions.attach(row, out);
        self.waiting.insert(key, (out.time(), row), |it, new| it.0 <= new.0);
        self.timers.set(key, out.time() + 1);
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Row>) {
        let now = out.time();
        if (0..STEPS_AT_ONCE).all(|_| self.step(key, now, out)) {
            return self.timers.set(key, now + 1);
        }
        self.accumulating.expire_at_timer(key, now + 1);
        if self.expiry.expires_at_timer(key, now + 1) {
            self.forget(key);
        }
    }
}
