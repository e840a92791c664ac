//! Upserting the rows of tables with a primary key by another key. Of a key's rows, the one that was logged last is shown.

use smol_str::SmolStr;
use tagline_stream::{Out, Process, SortedLists, Stream, Time};

use super::expiry::{RowExpiry, Ttl, reached, timer_time};
use super::flow::{Change, Changes};
use super::input::{Input, by_key};
use super::sink::{Encoder, Shown, Upsert};
use crate::value::Value;

pub(super) const NAME: &str = "rows in the order of the log";

/// When a row's record was logged, its partition and its offset, and then the row's JSON.
type LoggedRow = ((Time, i64, i64), String);

/// The upserts for `changes`, whose rows end in their [arrival](crate::plan::Node::append_arrival).
pub(super) fn show(changes: Input, mut encoder: Encoder, stream: &str, ttl: Ttl) -> Stream<Upsert> {
    let changes = changes.convert(move |row| {
        let [.., Value::Integer(offset), Value::Integer(partition), Value::Integer(logged)] =
            row[..]
        else {
            unreachable!("the arrival has been appended")
        };
        Ok((encoder.key(row)?, ((logged, partition, offset), encoder.value(row)?)))
    });
    let changes = by_key(changes.into_changes(), |(place, json)| size_of_val(place) + json.len());
    changes.key_by(|(key, _)| key.clone()).ahead().process(|state| {
        state.divide_by_key();
        let shown = Shown::new(state, stream, None);
        Rekeyed {
            shown,
            rows: state.sorted_lists(NAME),
            expiry: RowExpiry::new(state, stream, ttl),
        }
    })
}

struct Rekeyed {
    shown: Shown,
    /// Each key's rows, with the last in the log first.
    rows: SortedLists<SmolStr, LoggedRow>,
    expiry: RowExpiry<SmolStr, LoggedRow>,
}

impl Rekeyed {
    fn retract(&mut self, key: &SmolStr, row: &LoggedRow) {
        self.rows.remove(key, |it| row.cmp(it)).expect("a row is added before it is retracted");
    }

    fn last(&mut self, key: &SmolStr) -> Option<String> {
        self.rows.first(key, 1).pop().map(|(_, json)| json)
    }

    fn forget(&mut self, key: &SmolStr, expired: Vec<(LoggedRow, usize)>) {
        for (row, count) in expired {
            (0..count).for_each(|_| self.retract(key, &row));
            let last = self.last(key);
            self.shown.set(key, last.as_ref());
        }
    }
}

impl Process for Rekeyed {
    type Key = SmolStr;
    type In = (SmolStr, Changes<LoggedRow>);
    type Out = Upsert;

    fn prefetch(&mut self, key: &SmolStr, _: &Self::In) {
        self.prefetch_timer(key);
    }

    fn prefetch_timer(&mut self, key: &SmolStr) {
        self.shown.rows.prefetch(key);
    }

    fn on_event(&mut self, key: &SmolStr, (_, changes): Self::In, out: &mut Out<'_, Upsert>) {
        let (now, mut may_be_forgotten) = (out.time(), false);
        let expired = self.expiry.expire(key, reached(out));
        self.forget(key, expired);
        for Change { row, weight, .. } in changes {
            if !self.expiry.admit(key, || row.clone(), weight, now) {
                may_be_forgotten = true;
            } else if weight > 0 {
                self.rows.insert(key, row, |it, new| it >= new);
            } else {
                self.retract(key, &row);
            }
        }
        let last = self.last(key);
        self.shown.write((key.clone(), last), may_be_forgotten, out);
    }

    fn on_timer(&mut self, key: &SmolStr, out: &mut Out<'_, Upsert>) {
        let expired = self.expiry.expire_at_timer(key, timer_time(out));
        self.forget(key, expired);
    }
}
