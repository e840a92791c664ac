//! Upserting the rows of tables with a primary key by another key. Of a key's rows, the one that was logged last is shown.

use smol_str::SmolStr;
use tagline_stream::{Out, Process, SortedLists, Stream, Time};

use super::flow::{Change, Changes};
use super::input::{Input, by_key};
use super::sink::{Encoder, Shown, Upsert};
use crate::value::Value;

pub(super) const NAME: &str = "rows in the order of the log";

/// When a row's record was logged, its partition and its offset, and then the row's JSON.
type LoggedRow = ((Time, i64, i64), String);

/// The upserts for `changes`, whose rows end in their [arrival](crate::plan::Node::append_arrival).
pub(super) fn show(changes: Input, mut encoder: Encoder, stream: &str) -> Stream<Upsert> {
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
        let shown = Shown(state.table(stream).on_demand());
        Rekeyed { shown, rows: state.sorted_lists(NAME) }
    })
}

struct Rekeyed {
    shown: Shown,
    /// Each key's rows, with the last in the log first.
    rows: SortedLists<SmolStr, LoggedRow>,
}

impl Process for Rekeyed {
    type Key = SmolStr;
    type In = (SmolStr, Changes<LoggedRow>);
    type Out = Upsert;

    fn prefetch(&mut self, key: &SmolStr, _: &Self::In) {
        self.shown.0.prefetch(key);
    }

    fn on_event(&mut self, key: &SmolStr, (_, changes): Self::In, out: &mut Out<'_, Upsert>) {
        for Change { row, weight, .. } in changes {
            if weight > 0 {
                self.rows.insert(key, row, |it, new| it >= new);
            } else {
                self.rows
                    .remove(key, |it| row.cmp(it))
                    .expect("a row is added before it is retracted");
            }
        }
        let last = self.rows.first(key, 1).pop().map(|(_, json)| json);
        self.shown.on_event(key, (key.clone(), last), out);
    }
}
