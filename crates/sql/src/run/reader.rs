//! Makes rows of a table's records.
//!
//! The usual record is read in one quick pass, or from the columns in which the log has stored it. At anything
//! unusual those give up, and the full parser decides.

use tagline_batch::{KeyFormat, KeyValue, Reading, Unframed, decode_logical_types, read_key};
use tagline_stream::{FlatObject, JsonField, Message, Time};

use super::conversion::{ByEra, Era, Switch};
use super::debezium::{ChangeEvent, TELLING_FIELDS, UNDECLARED};
use crate::names::is_same_name;
use crate::plan::{Origin, Table};
use crate::value::json;
use crate::value::{Fault, GroupKey, Row, Type, Value, cast, time};

/// Stands for a field that only the full parser can judge, such as one that has a column's name in another case.
const UNUSUAL: usize = usize::MAX;

#[derive(Clone)]
pub(super) struct RowReader {
    table: Table,
    origins: ByEra<Vec<Origin>>,
    /// The names of its columns, up to the first that JSON would escape.
    plain_names: Vec<String>,
    /// The columns that are checked or computed once the fields have been read.
    completed: Vec<usize>,
    /// How many of the two fields of Connect's envelope are columns.
    envelope_columns: usize,
    /// Whether one of Debezium's events is rejected. In earlier releases it gave a row of nulls.
    rejects_change_events: bool,
}

impl RowReader {
    /// Takes a table as it was, and as it is corrected.
    pub fn new(tables: [&Table; 2], switch: &Switch) -> Self {
        let [table, _] = tables;
        let origins = tables.map(|it| it.columns.iter().map(|it| it.1.clone()).collect());
        let names = table.columns.iter().map(|(field, _)| field.name.clone());
        let completed = (0..table.columns.len()).filter(|&at| match &table.columns[at] {
            (field, Origin::Field) => field.is_required,
            (_, origin) => *origin != Origin::Unused,
        });
        let is_column = |name: &&str| table.columns.iter().any(|it| is_same_name(&it.0.name, name));
        Self {
            table: table.clone(),
            origins: ByEra::new(origins, switch),
            plain_names: names.take_while(|it| !json::needs_escapes(it)).collect(),
            completed: completed.collect(),
            envelope_columns: ["schema", "payload"].into_iter().filter(is_column).count(),
            rejects_change_events: false,
        }
    }

    pub fn rejecting_change_events(self, may_reject: bool) -> Self {
        let is_expected = self.table.is_debezium || self.table.describes_change_events();
        Self { rejects_change_events: may_reject && !is_expected, ..self }
    }

    pub fn is_debezium(&self) -> bool {
        self.table.is_debezium
    }

    /// The key that one of Debezium's events changes, and the new row with its time, unless it deletes that key.
    pub fn read_change(
        &self,
        message: &Message<'_>,
    ) -> Result<(GroupKey, Option<(Row, Time)>), Fault> {
        // The other columns of an old row may hold anything, whatever the table says.
        let key_in = |json: &str| {
            let plain =
                self.decode_envelope(&Message { value: Some(json.as_bytes()), ..*message })?;
            let json = Unframed::new(plain.as_deref().unwrap_or(json).as_bytes()).json();
            let row = self.read_key_columns(str::from_utf8(json).map_err(|it| it.to_string())?)?;
            let has_key = self.table.primary_key.iter().all(|&at| !row[at].is_null());
            Ok::<_, Fault>(has_key.then(|| self.key_of(&row)))
        };
        match ChangeEvent::parse(message.value.unwrap_or_default())? {
            ChangeEvent::Deletion { before } => {
                Ok((key_in(&before)?.ok_or("the deleted row lacks the table's PRIMARY KEY")?, None))
            }
            ChangeEvent::Upsert { before, after } => {
                let (row, time) =
                    self.read(&Message { value: Some(after.as_bytes()), ..*message })?;
                let key = self.key_of(&row);
                match before.and_then(|it| key_in(&it).ok()?).is_some_and(|old| old != key) {
                    true => Err("the update changes the PRIMARY KEY, which must be that of the database's table".into()),
                    false => Ok((key, Some((row, time)))),
                }
            }
        }
    }

    /// A record's row, and its time.
    pub fn read(&self, message: &Message<'_>) -> Result<(Row, Time), Fault> {
        if self.envelope_columns > 0
            && let Some(json) = self.described_envelope(message)
        {
            return self.complete(self.read_fully(json)?, message);
        }
        let text = message.json_text();
        if text.map(str::len) != message.value.map(<[u8]>::len)
            && let Some(plain) = self.decode_envelope(message)?
        {
            let plain = Message { value: Some(plain.as_bytes()), ..*message };
            return self.complete(self.read_fully(plain.json_text().unwrap_or_default())?, message);
        }
        let row = match text.and_then(|json| self.read_quickly(json)) {
            Some(row) => row,
            None => {
                let json = message.json().ok_or(
                    "the value is null, which deletes a row only if the table has a PRIMARY KEY",
                )?;
                self.read_fully(str::from_utf8(json).map_err(|error| error.to_string())?)?
            }
        };
        self.complete(row, message)
    }

    /// The same for a record's fields, each with the number that [`Self::column_of`] gave for its name.
    pub fn read_columns<'a>(
        &self,
        mut fields: impl Iterator<Item = (usize, JsonField<'a>)>,
        message: &Message<'_>,
    ) -> Option<(Row, Time)> {
        let mut row = self.empty_row();
        fields.try_for_each(|(at, value)| self.fill(&mut row, at, value))?;
        self.complete(row, message).ok()
    }

    pub fn column_of(&self, name: &str) -> Option<usize> {
        let names = || self.table.columns.iter().map(|(field, _)| &field.name);
        (names().position(|it| it == name))
            .or_else(|| names().any(|it| is_same_name(it, name)).then_some(UNUSUAL))
            .or_else(|| {
                (self.rejects_change_events && name == TELLING_FIELDS[0]).then_some(UNUSUAL)
            })
    }

    fn empty_row(&self) -> Row {
        let mut row = Row::with_capacity(self.table.columns.len());
        self.table.columns.iter().for_each(|_| row.push(Value::Null));
        row
    }

    fn read_quickly(&self, json: &str) -> Option<Row> {
        let mut row = self.empty_row();
        let fill = |at, value| self.fill(&mut row, at, value);
        FlatObject::for_each(json, &self.plain_names, |name| self.column_of(name), fill)?;
        Some(row)
    }

    #[inline(always)]
    fn fill(&self, row: &mut [Value], at: usize, value: JsonField<'_>) -> Option<()> {
        match self.table.columns.get(at)? {
            (field, Origin::Field) => field.read_into(value, &mut row[at]),
            _ => Some(()),
        }
    }

    fn read_fully(&self, json: &str) -> Result<Row, Fault> {
        self.read_some(json, |_| true)
    }

    /// A row that has only its primary key, so that no other column can keep it from being deleted.
    fn read_key_columns(&self, json: &str) -> Result<Row, Fault> {
        self.read_some(json, |at| self.table.primary_key.contains(&at))
    }

    /// A name in another case fills a column only if no field has that column's very name.
    fn read_some(&self, json: &str, is_wanted: impl Fn(usize) -> bool) -> Result<Row, Fault> {
        let columns = &self.table.columns;
        // For each column, a field's value and whether that field has its very name.
        let mut chosen = vec![(None, false); columns.len()];
        let mut is_telling = [false; TELLING_FIELDS.len()];
        json::for_each_field(json, |name, value| {
            TELLING_FIELDS
                .iter()
                .zip(&mut is_telling)
                .for_each(|(it, is_met)| *is_met |= *it == name);
            let names = || columns.iter().map(|(field, _)| &field.name);
            if let Some(at) = names().position(|it| it == name) {
                chosen[at] = (Some(value), true);
            } else if let Some(at) = names().position(|it| is_same_name(it, name))
                && let (None | Some("null"), false) = chosen[at]
            {
                chosen[at].0 = Some(value);
            }
        })?;
        if self.rejects_change_events && !is_telling.contains(&false) {
            return Err(UNDECLARED.into());
        }
        let values = columns.iter().zip(chosen).enumerate().map(|(at, it)| match it {
            ((field, Origin::Field), (Some(value), _)) if is_wanted(at) => field.read(value),
            _ => Ok(Value::Null),
        });
        values.collect()
    }

    /// Connect's envelope with its values written plainly, if it has any that only its schema explains.
    #[cold]
    fn decode_envelope(&self, message: &Message<'_>) -> Result<Option<String>, Fault> {
        let Unframed { whole, payload } = Unframed::new(message.value.unwrap_or_default());
        if self.table.ignores_schema || payload.is_none() {
            return Ok(None);
        }
        let Table { columns, primary_key, .. } = &self.table;
        let reading = |name: Option<&str>| {
            let column = match name {
                Some(name) => columns
                    .iter()
                    .filter(|it| is_same_name(&it.0.name, name))
                    .min_by_key(|it| it.0.name != name),
                None => primary_key.first().map(|&at| &columns[at]),
            };
            match column {
                Some((field, Origin::Field)) => super::binary::reading(field.ty),
                _ => Reading::Plain,
            }
        };
        decode_logical_types(whole, reading).map_err(|it| it.to_string())
    }

    /// The record's JSON with what looks like Connect's envelope, if that is what the table describes.
    #[cold]
    fn described_envelope<'a>(&self, message: &Message<'a>) -> Option<&'a str> {
        let mut payload_has_column = false;
        _ = json::for_each_field(message.json_text()?, |name, _| {
            payload_has_column |=
                self.table.columns.iter().any(|it| is_same_name(&it.0.name, name));
        });
        let whole = str::from_utf8(Unframed::new(message.value?).whole).ok()?;
        (self.envelope_columns == 2 || !payload_has_column).then_some(whole)
    }

    #[inline]
    fn complete(&self, mut row: Row, message: &Message<'_>) -> Result<(Row, Time), Fault> {
        let Table { columns, watermark, .. } = &self.table;
        let origins = self.origins.get(Era::Current);
        for &at in &self.completed {
            match (&columns[at].0, &origins[at]) {
                (_, Origin::Computed(expr)) => row[at] = expr.eval(&row)?.into_owned(),
                (_, Origin::Logged) => row[at] = Value::Integer(message.logged),
                (_, Origin::Offset(())) => row[at] = Value::Integer(message.offset as i64),
                (_, Origin::Partition { base }) => {
                    row[at] = Value::Integer(base + i64::from(message.partition))
                }
                (field, _) => field.check(&row[at])?,
            }
        }
        match watermark.map(|(at, _)| (&row[at], at)) {
            None => Ok((row, message.logged)),
            Some((&Value::Integer(ms), _)) if time::RANGE_MS.contains(&ms) => Ok((row, ms)),
            Some((_, at)) => Err(format!(
                "{} is the row's time, and must not be null or out of range",
                columns[at].0.name
            )),
        }
    }

    /// A row with the computed columns that the corrected functions give it. One that they reject stays as it is.
    pub fn correct(&self, mut row: Row) -> Row {
        let origins = self.origins.get(Era::Corrected).iter().enumerate();
        for (at, origin) in origins.filter(|_| self.origins.differs()) {
            if let Origin::Computed(expr) = origin
                && let Ok(value) = expr.eval(&row)
            {
                row[at] = value.into_owned();
            }
        }
        row
    }

    pub fn key_of(&self, row: &[Value]) -> GroupKey {
        let mut key = GroupKey::default();
        self.table.primary_key.iter().for_each(|&at| key.0.push(&row[at]));
        key
    }

    /// The primary key that a deletion names.
    pub fn read_key(&self, message: &Message<'_>) -> Result<GroupKey, Fault> {
        let Table { columns, primary_key, key_format, has_lost_key_format, .. } = &self.table;
        let key = message.key.ok_or("a deletion needs a key")?;
        let is_raw = KeyFormat::in_headers(message.headers).or(*key_format) == Some(KeyFormat::Raw);
        let plain = if is_raw {
            None
        } else {
            self.decode_envelope(&Message { value: message.key, ..*message })?
        };
        let key = plain.as_ref().map_or(key, |it| it.as_bytes());
        let json = Message { value: Some(key), ..*message }.json().unwrap_or(key);
        // A connector may key its records by another column, which a bare value would not show.
        if self.table.is_debezium
            && key_format.is_none()
            && !json.trim_ascii_start().starts_with(b"{")
        {
            return Err("its key does not name its column".into());
        }
        let mut row = self.empty_row();
        if let &[at] = &primary_key[..] {
            let format = KeyFormat::in_headers(message.headers).or(*key_format);
            // An old job goes on taking eight bytes for a registry's framing, but no schema has the id zero.
            let is_framed = matches!(key, [0, id @ .., _, _, _] if id.len() == 4 && id != [0; 4]);
            let format = format.or((*has_lost_key_format && is_framed).then_some(KeyFormat::Json));
            let field = &columns[at].0;
            row[at] = match read_key(key, json, format, &field.name).map_err(|it| it.to_string())? {
                KeyValue::Text(text) => cast::parse(text, field.ty)?,
                KeyValue::TextOrJson(_) if field.ty == Type::Text && !has_lost_key_format => {
                    return Err("its key may be JSON or plain text; the table's 'key.format' must say which".into());
                }
                KeyValue::TextOrJson(text) if field.ty == Type::Text => Value::text(text),
                KeyValue::Json(json) | KeyValue::TextOrJson(json) => field.read(json)?,
            };
        } else {
            row =
                self.read_key_columns(str::from_utf8(json).map_err(|error| error.to_string())?)?;
        }
        primary_key.iter().try_for_each(|&at| columns[at].0.check(&row[at]))?;
        Ok(self.key_of(&row))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::value::json::Field;

    #[test]
    fn whatever_the_quick_pass_takes_the_full_parser_reads_alike() {
        let types = [
            Type::Text,
            Type::Integer(8),
            Type::BIGINT,
            Type::Decimal(5, 2),
            Type::Double,
            Type::Timestamp,
        ];
        let column = |(name, ty): (char, _)| {
            (Field { name: name.into(), ty, is_required: false }, Origin::Field)
        };
        let table = Table { columns: ('a'..).zip(types).map(column).collect(), ..Table::default() };
        let reader = RowReader::new([&table; 2], &Switch::Off);
        let values = r#"0|7|127|128|-3|1.5|2e1|12345678901234567890|null|true|"7"|" 7"|"é\n"|[1, {}]|{"a":1}|"2024-02-29 23:59:59.123""#;
        let (values, strays) =
            (Vec::from_iter(values.split('|')), Vec::from_iter("\"\\{}:, \t0.e".chars()));
        let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..30_000 {
            let fields = [(); 2].map(|()| {
                let name = ["a", "a", "b", "c", "d", "e", "f", "g", "A"].choose(&mut rng).unwrap();
                format!(r#""{name}":{}"#, values.choose(&mut rng).unwrap())
            });
            let mut json = Vec::from_iter(format!("{{{}}}", fields.join(",")).chars());
            if rng.random() {
                json.insert(rng.random_range(0..=json.len()), *strays.choose(&mut rng).unwrap());
            }
            let json = String::from_iter(json);
            if let Some(row) = reader.read_quickly(&json) {
                assert_eq!(Ok(row), reader.read_fully(&json), "{json}");
                taken += 1;
            }
        }
        assert!(taken > 5000, "{taken}");
    }
}
