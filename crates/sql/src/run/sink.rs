//! Writing a result: appended, or upserted by the table's primary key.

use tagline_stream::{Out, Process, Sink, Table};

use super::arrival::Arrival;
use super::flow::{Change, Changes, Flow, Rejects, by_key};
use crate::plan;
use crate::value::{Fault, Value};

/// This leaves room in an event for a key of the same size.
const MAX_JSON_BYTES: usize = 2_000_000;

/// With `has_arrivals`, each row ends in its [`Arrival`].
pub(super) fn write(flow: Flow, has_arrivals: bool, table: plan::Table, rejects: &Rejects) {
    let stream = table.stream.clone();
    if table.primary_key.is_empty() {
        let records =
            rejects.convert_rows(flow.into_rows(), move |row| encode(&table, row).map(Some));
        return records.write(Sink::new(&stream, |json: &String, out| out.extend(json.as_bytes())));
    }
    let sink = Sink::new(&stream, |(_, json): &Upsert, out| {
        out.extend(json.iter().flat_map(|it| it.bytes()))
    });
    let sink = sink
        .keyed_by_bytes(|(key, _), out| out.extend(key.as_bytes()))
        .deleting_if(|(_, json)| json.is_none());
    if has_arrivals {
        let records = rejects.convert_rows(flow.into_rows(), move |row| {
            let [.., Value::Integer(partition), Value::Integer(logged)] = row[..] else {
                unreachable!("the time has been appended")
            };
            Ok(Some((table.encode_key(row)?, encode(&table, row)?, Arrival { partition, logged })))
        });
        let upserts = records.key_by(|(key, ..)| key.clone()).ahead().process(|state| {
            state.divide_by_key();
            LastLogged {
                shown: state.table(&stream).on_demand(),
                times: state.table("times of arrival").on_demand(),
            }
        });
        return upserts.write(sink);
    }
    let has_retractions = flow.is_updating();
    let records = rejects.convert_changes(flow.into_changes(), move |row| {
        Ok(Some((table.encode_key(row)?, encode(&table, row)?)))
    });
    records
        .flat_map(|changes| by_key(changes, |record| record, String::len))
        .key_by(|(key, _)| key.clone())
        .ahead()
        .process(|state| {
            state.divide_by_key();
            Upserts {
                shown: state.table(&stream).on_demand(),
                hidden: state.table("rows that share a key").on_demand(),
                has_retractions,
            }
        })
        .write(sink);
}

fn encode(table: &plan::Table, row: &[Value]) -> Result<String, Fault> {
    let json = table.encode(row)?;
    if json.len() <= MAX_JSON_BYTES {
        Ok(json)
    } else {
        Err("the row has over 2 MB as JSON".into())
    }
}

/// A key, and its JSON unless it is deleted.
type Upsert = (String, Option<String>);

/// Keeps the row of each key that was logged last. Those of several partitions come in any order.
struct LastLogged {
    shown: Table<String, String>,
    times: Table<String, Arrival>,
}

impl Process for LastLogged {
    type Key = String;
    type In = (String, String, Arrival);
    type Out = Upsert;

    fn prefetch(&mut self, key: &String, _: &Self::In) {
        self.shown.prefetch(key);
        self.times.prefetch(key);
    }

    fn on_event(&mut self, _: &String, (key, json, arrival): Self::In, out: &mut Out<'_, Upsert>) {
        let mut last = self.times.entry(&key);
        if !arrival.replaces(*last) {
            return;
        }
        *last = arrival;
        if self.shown.get(&key).as_deref() != Some(&json) {
            self.shown.insert(&key, json.clone());
            out.emit((key, Some(json)));
        }
    }
}

/// Keeps each key's newest row. A new row may come from one task before another has retracted the old one, so a key can
/// have several for a moment.
struct Upserts {
    shown: Table<String, String>,
    /// The key's other rows, oldest first.
    hidden: Table<String, Vec<String>>,
    has_retractions: bool,
}

impl Process for Upserts {
    type Key = String;
    type In = (String, Changes<String>);
    type Out = Upsert;

    fn prefetch(&mut self, key: &String, _: &Self::In) {
        self.shown.prefetch(key);
        self.hidden.prefetch(key);
    }

    fn on_event(&mut self, _: &String, (key, changes): Self::In, out: &mut Out<'_, Upsert>) {
        let old = self.shown.get(&key).map(|it| it.clone());
        let mut rows = self.hidden.remove(&key).unwrap_or_default();
        rows.extend(old.clone());
        for Change { row, weight } in changes {
            match weight {
                1 => rows.push(row),
                _ => {
                    _ = rows.remove(
                        rows.iter()
                            .position(|it| *it == row)
                            .expect("a row is added before it is retracted"),
                    )
                }
            }
        }
        let new = rows.pop();
        if self.has_retractions && !rows.is_empty() {
            self.hidden.insert(&key, rows);
        }
        if new != old {
            match &new {
                Some(json) => self.shown.insert(&key, json.clone()),
                None => _ = self.shown.remove(&key),
            }
            out.emit((key, new));
        }
    }
}
