//! Writing a result: appended, or upserted by the table's primary key.

use std::cell::RefCell;

use smol_str::SmolStr;
use tagline_batch::{RAW_KEY_HEADER, needs_raw_key_header};
use tagline_stream::schema::OutputFormat;
use tagline_stream::{Either, Out, Process, Sink, State, Stream, Table, Time};

use super::arrival::Arrival;
use super::binary::{self, Formats};
use super::calculation::Calculation;
use super::conversion::Era;
use super::expiry::{KeyExpiry, RowExpiry, Ttl, reached, timer_time};
use super::flow::{Change, Changes, EXPIRED, Flow, UNPAIRED};
use super::hidden_rows::HiddenRows;
use super::input::{Input, by_key};
use super::last_logged;
use super::newest_rows::NewestRows;
use super::pending::Pending;
use super::rejects::Rejected;
use super::rekey;
use crate::plan::Plan;
use crate::value::json::{Field, RowWriter};
use crate::value::{Fault, Row, Value, text_bytes};

/// This leaves room in an event for its key.
const MAX_JSON_BYTES: usize = 2_000_000;
/// Until the end of a turn, this stands for the row of a key that may have expired here, and still be in the stream.
const FORGOTTEN: &str = "?";

/// The state that has the time at which each key's row was logged.
pub(super) const ARRIVALS: &str = "times of arrival";

/// A key, and its JSON unless it is deleted.
pub(super) type Upsert = (SmolStr, Option<String>);

pub(super) fn write(result: Input, plan: &Plan, formats: Formats, ttl: Ttl) {
    let (table, stream) = (&plan.sink, &plan.sink.stream);
    let field = |at: usize| (at, table.columns[at].0.clone());
    let mut encoder = Encoder {
        keys: RowWriter::new(table.primary_key.iter().copied().map(field))
            .with_key_format(table.key_format),
        values: RowWriter::new((0..table.columns.len()).map(field)),
        checked: formats.checked_columns(table),
        text: String::new(),
    };
    if table.primary_key.is_empty() {
        let records = result.convert(move |row| encoder.value(row)).into_rows();
        let sink = Sink::new(stream, |json: &String, out| out.extend(json.as_bytes()));
        return records.write(formats.apply(sink, table));
    }
    let upserts = match plan.upsert_key() {
        Some(key) => {
            let keys = RowWriter::new(key.columns).with_key_format(table.key_format);
            let encoder = Encoder { keys, ..encoder };
            let Input { flow, calculation, rejects } = result;
            let (changes, upserter) =
                (flow.into_changes().flat_map(|all| all), Upserter { calculation, encoder });
            if key.parts.is_some() {
                rejects.divert(show_here(changes, upserter, stream, ttl))
            } else {
                let upserter = RefCell::new(upserter);
                show(
                    rejects.divert(changes.flat_map(move |change| {
                        let upserter = &mut *upserter.borrow_mut();
                        let key = upserter.encoder.key(&change.row);
                        upserter.encode(key, change)
                    })),
                    stream,
                    ttl,
                )
            }
        }
        None if plan.upserts_records() => match plan.root.has_rows_in_order() {
            true => last_logged::show::<Arrival>(result, encoder, stream, ttl),
            false => last_logged::show::<(Arrival, i64)>(result, encoder, stream, ttl),
        },
        None if plan.orders_rekeyed_rows() => rekey::show(result, encoder, stream, ttl),
        None => match result.convert(move |row| Ok((encoder.key(row)?, encoder.value(row)?))) {
            Flow::Rows(records) => show(records.map(|(key, json)| (key, Some(json))), stream, ttl),
            Flow::Changes(changes) => by_key(changes, String::len)
                .key_by(|(key, _)| key.clone())
                .ahead()
                .process(|state| {
                    state.divide_by_key();
                    let (shown, hidden) = (Shown::new(state, stream, None), HiddenRows::new(state));
                    let rows = NewestRows::new(state, shown, ttl);
                    Newest { rows, hidden, expiry: RowExpiry::new(state, stream, ttl) }
                }),
        },
    };
    let sink = Sink::new(stream, |(_, json): &Upsert, out| {
        out.extend(json.as_deref().unwrap_or_default().as_bytes())
    });
    let sink =
        formats.apply(sink, table).keyed_by_bytes(|(key, _), out| out.extend(key.as_bytes()));
    let (is_raw, (name, value)) = (table.has_raw_keys(), RAW_KEY_HEADER);
    let sink = sink.with_headers(move |(key, _)| {
        let is_needed = is_raw && needs_raw_key_header(key);
        Vec::from_iter(is_needed.then(|| (name.into(), Some(value.into()))))
    });
    upserts.write(sink.deleting_if(|(_, json)| json.is_none()));
}

#[derive(Clone)]
pub(super) struct Encoder {
    keys: RowWriter,
    values: RowWriter,
    /// The columns whose formats have no place for some values.
    checked: Vec<(usize, Field, OutputFormat)>,
    text: String,
}

impl Encoder {
    pub(super) fn key(&mut self, row: &[Value]) -> Result<SmolStr, Fault> {
        self.keys.write_key(row, &mut self.text).map(|()| SmolStr::new(&self.text))
    }

    #[inline]
    pub(super) fn value(&mut self, row: &[Value]) -> Result<String, Fault> {
        for (at, field, format) in &self.checked {
            binary::check_fit(&row[*at], field.ty, *format)
                .map_err(|why| format!("{} {why}", field.name))?;
        }
        self.values.write(row, &mut self.text)?;
        match self.text.len() <= MAX_JSON_BYTES {
            true => Ok(self.text.clone()),
            false => Err("the row has over 2 MB as JSON".into()),
        }
    }
}

/// Encodes the rows of an operator that [gives upserts](super::flow::ChangeMode::gives_upserts).
struct Upserter {
    calculation: Calculation,
    encoder: Encoder,
}

type Encoded = Either<Upsert, Rejected>;

impl Upserter {
    /// A row that is filtered out or rejected has still replaced its key's last row, and so deletes that.
    fn encode(
        &mut self,
        key: Result<SmolStr, Fault>,
        Change { mut row, weight, era }: Change,
    ) -> impl Iterator<Item = Encoded> + use<> {
        let is_new = era != Era::Converting || !self.calculation.eras_agree(&row);
        let encode = |row: &mut Row| {
            key.as_ref().map_err(Fault::clone).and_then(|_| self.encoder.value(row))
        };
        let (json, rejected) =
            match (weight > 0).then(|| self.calculation.run(&mut row, era, encode)) {
                Some(Ok(json)) => (json, None),
                failed => (None, failed.and_then(Result::err).filter(|_| is_new)),
            };
        key.ok().map(|key| Either::Left((key, json))).into_iter().chain(rejected.map(Either::Right))
    }
}

/// As [`show`], for changes that are in their keys' tasks already.
fn show_here(
    changes: Stream<Change>,
    upserter: Upserter,
    stream: &str,
    ttl: Ttl,
) -> Stream<Encoded> {
    let encoder = RefCell::new(upserter.encoder.clone());
    let changes = changes.map(move |change| (encoder.borrow_mut().key(&change.row), change));
    changes.key_by(|(key, _)| key.clone().unwrap_or_default()).still_partitioned().process(
        |state| {
            state.divide_by_key();
            let (shown, expiry) =
                (state.table(stream).on_demand(), KeyExpiry::new(state, stream, ttl));
            LastOfTurn { shown, expiry, pending: Pending::new(), upserter }
        },
    )
}

/// Encodes only each key's last change in a turn.
struct LastOfTurn {
    /// As in [`Shown`]. A pending key has an entry, which is empty if the key has no row.
    shown: Table<SmolStr, String>,
    expiry: KeyExpiry<SmolStr>,
    pending: Pending<SmolStr, (Time, Change)>,
    upserter: Upserter,
}

impl LastOfTurn {
    fn forget(&mut self, key: &SmolStr, out: &mut Out<'_, Encoded>) {
        self.on_turn_end(out);
        self.shown.remove(key);
    }
}

impl Process for LastOfTurn {
    type Key = SmolStr;
    type In = (Result<SmolStr, Fault>, Change);
    type Out = Encoded;

    fn prefetch(&mut self, key: &SmolStr, _: &Self::In) {
        self.shown.prefetch(key);
    }

    fn on_event(&mut self, _: &SmolStr, (key, change): Self::In, out: &mut Out<'_, Encoded>) {
        let Ok(key) = key else {
            return self.upserter.encode(key, change).for_each(|it| out.emit(it));
        };
        if self.expiry.expires(&key, reached(out)) {
            self.forget(&key, out);
        }
        if self.expiry.touch(&key, out.time()) {
            self.shown.insert(&key, FORGOTTEN.into());
        }
        if let Some(last) = self.pending.get_mut(&key) {
            if change.era != Era::Converting {
                *last = (out.time(), change);
            }
            return;
        }
        // The entry is sure to be here only now, so it is taken into memory.
        drop(self.shown.entry(&key));
        let bytes = text_bytes(&change.row);
        self.pending.add(key, (out.time(), change), bytes);
        if self.pending.is_full() {
            self.on_turn_end(out);
        }
    }

    fn prefetch_timer(&mut self, key: &SmolStr) {
        self.shown.prefetch(key);
    }

    fn on_timer(&mut self, key: &SmolStr, out: &mut Out<'_, Encoded>) {
        if self.expiry.expires_at_timer(key, timer_time(out)) {
            self.forget(key, out);
        }
    }

    fn on_turn_end(&mut self, out: &mut Out<'_, Encoded>) {
        for (key, (time, change)) in self.pending.drain() {
            for encoded in self.upserter.encode(Ok(key), change) {
                let is_news = match &encoded {
                    Either::Left((key, Some(json))) => {
                        *json != std::mem::replace(&mut *self.shown.entry(key), json.clone())
                    }
                    Either::Left((key, None)) => {
                        self.shown.remove(key).is_some_and(|it| !it.is_empty())
                    }
                    Either::Right(_) => true,
                };
                if is_news {
                    out.emit_at(time, encoded);
                }
            }
        }
    }
}

/// The upserts that change their keys' rows.
fn show(upserts: Stream<Upsert>, stream: &str, ttl: Ttl) -> Stream<Upsert> {
    upserts.key_by(|(key, _)| key.clone()).ahead().process(|state| {
        state.divide_by_key();
        Shown::new(state, stream, ttl)
    })
}

/// The row that was written last for each key, which is also what a lookup gives.
pub(super) struct Shown {
    pub rows: Table<SmolStr, String>,
    expiry: KeyExpiry<SmolStr>,
}

impl Shown {
    pub fn new(state: &mut State<SmolStr>, stream: &str, ttl: Ttl) -> Self {
        Self { rows: state.table(stream).on_demand(), expiry: KeyExpiry::new(state, stream, ttl) }
    }

    /// Changes a key's row without writing it.
    pub fn set(&mut self, key: &SmolStr, json: Option<&String>) {
        match json {
            Some(json) => self.rows.entry(key).clone_from(json),
            None => _ = self.rows.remove(key),
        }
    }

    /// Writes a key's row if that has changed. If the key `may_be_forgotten`, the stream may have a row that this lacks.
    pub fn write(&mut self, upsert: Upsert, may_be_forgotten: bool, out: &mut Out<'_, Upsert>) {
        let (key, json) = (&upsert.0, upsert.1.as_ref());
        if self.rows.get(key).as_deref() != json || may_be_forgotten && json.is_none() {
            self.set(key, json);
            out.emit(upsert);
        }
    }
}

impl Process for Shown {
    type Key = SmolStr;
    type In = Upsert;
    type Out = Upsert;

    fn prefetch(&mut self, key: &SmolStr, _: &Upsert) {
        self.rows.prefetch(key);
    }

    fn on_event(&mut self, key: &SmolStr, upsert: Upsert, out: &mut Out<'_, Upsert>) {
        if self.expiry.expires(key, reached(out)) {
            self.rows.remove(key);
        }
        let may_be_forgotten = self.expiry.touch(key, out.time());
        self.write(upsert, may_be_forgotten, out);
    }

    fn prefetch_timer(&mut self, key: &SmolStr) {
        self.rows.prefetch(key);
    }

    fn on_timer(&mut self, key: &SmolStr, out: &mut Out<'_, Upsert>) {
        if self.expiry.expires_at_timer(key, timer_time(out)) {
            self.rows.remove(key);
        }
    }
}

/// Shows each key's newest row. A new row may come from one task before another has retracted the old one, so a key can
/// have several for a moment.
struct Newest {
    rows: NewestRows,
    hidden: HiddenRows,
    expiry: RowExpiry<SmolStr, String>,
}

impl Newest {
    /// The row that a key is to show after these changes.
    fn apply(&mut self, key: &SmolStr, changes: Changes<String>) -> Option<String> {
        let shown = self.rows.shown.rows.get(key).map(|it| it.clone());
        self.hidden.apply(key, shown, changes)
    }

    fn forget(&mut self, key: &SmolStr, expired: Vec<(String, usize)>) {
        for (row, count) in expired {
            let newest = self.apply(key, vec![Change::new(row, -1); count]);
            self.rows.expire_to(key, newest.as_ref());
        }
    }
}

impl Process for Newest {
    type Key = SmolStr;
    type In = (SmolStr, Changes<String>);
    type Out = Upsert;

    fn prefetch(&mut self, key: &SmolStr, _: &Self::In) {
        self.prefetch_timer(key);
    }

    fn prefetch_timer(&mut self, key: &SmolStr) {
        self.rows.shown.rows.prefetch(key);
        self.hidden.prefetch(key);
    }

    fn on_event(&mut self, key: &SmolStr, (_, mut changes): Self::In, out: &mut Out<'_, Upsert>) {
        let (now, count) = (out.time(), changes.len());
        let expired = self.expiry.expire(key, reached(out));
        self.forget(key, expired);
        let is_notice = changes.iter().all(|it| matches!(it.weight, EXPIRED | UNPAIRED));
        changes.retain(|it| self.expiry.admit(key, || it.row.clone(), it.weight.signum(), now));
        let may_be_forgotten = changes.len() < count;
        let has_added = changes.iter().any(|it| it.weight == 1);
        let newest = self.apply(key, changes);
        match is_notice {
            true => self.rows.expire_to(key, newest.as_ref()),
            false => self.rows.write((key.clone(), newest), (has_added, may_be_forgotten), out),
        }
    }

    fn on_timer(&mut self, key: &SmolStr, out: &mut Out<'_, Upsert>) {
        let expired = self.expiry.expire_at_timer(key, timer_time(out));
        self.forget(key, expired);
    }
}
