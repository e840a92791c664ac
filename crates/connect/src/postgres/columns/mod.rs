//! From a record to the text of each column. Postgres parses that text, so any type will do.

use std::borrow::Cow;
use std::fmt::{self, Write};

use jiff::SignedDuration;
use jiff::civil::date;
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tagline_batch::{Destination, KeyError, KeyFormat, KeyValue, decode_logical_types, read_key};

use crate::sink::{Misfit, Row};

/// Postgres has no arrays of more dimensions.
const MAX_DIMENSIONS: u32 = 6;

/// A column that can be written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    /// Its type, or that of its elements.
    pub kind: Kind,
    pub is_array: bool,
    pub has_default: bool,
    /// Whether rows are upserted by it.
    pub is_key: bool,
    /// Whether it is in the key of a table that was begun before format 21. Connect's schema is then ignored,
    /// and bytes are taken from a record's key as they are, so that a key goes on naming the same row.
    pub is_old_key: bool,
    /// Whether it is an identity that is `GENERATED ALWAYS`, which no update may set.
    pub is_fixed: bool,
    /// Its type in SQL, if that rounds what it is given.
    pub rounded_to: Option<String>,
}

impl Column {
    /// Whether it has this name, in any case.
    fn is_called(&self, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name)
            || !name.is_ascii() && self.name.to_lowercase() == name.to_lowercase()
    }

    /// Whether it is about the record, and not one of its fields.
    fn is_coordinate(&self) -> bool {
        matches!(self.name.as_str(), "_key" | "_partition" | "_offset" | "_timestamp")
    }

    fn is_time(&self) -> bool {
        matches!(self.kind, Kind::Timestamp | Kind::LocalTimestamp)
    }

    fn dimensions(&self) -> u32 {
        match (self.is_array, self.kind) {
            (false, _) => 0,
            (true, Kind::Json) => 1,
            (true, _) => MAX_DIMENSIONS,
        }
    }
}

/// The types whose text is not always that of the JSON value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Json,
    Timestamp,
    /// The same, but Postgres reads a time without an offset in its session's zone.
    LocalTimestamp,
    Bytes,
    Number,
    Other,
}

/// What one record has for one column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cell<'a> {
    /// The column is left out of the statement.
    Absent,
    Null,
    Text(Cow<'a, str>),
}

/// Adds a cell for each column. A tombstone has cells only for the key.
pub fn push_cells<'a>(
    columns: &[Column],
    row: &'a Row,
    cells: &mut Vec<Cell<'a>>,
) -> Result<(), Misfit> {
    let start = cells.len();
    cells.resize(start + columns.len(), Cell::Absent);
    let cells = &mut cells[start..];
    let key_columns = columns.iter().filter(|it| it.is_key);
    let key = match row.key.as_deref() {
        Some(key)
            if row.key_format != Some(KeyFormat::Raw) && key_columns.clone().next().is_some() =>
        {
            Some(payload(key_columns, key)?)
        }
        key => key.map(Cow::Borrowed),
    };
    let value = row.value.as_deref().map(|value| payload(columns.iter(), value)).transpose()?;
    let borrowed = |part: &Option<Cow<'a, [u8]>>| match *part {
        Some(Cow::Owned(_)) => None,
        Some(Cow::Borrowed(bytes)) => Some(Some(bytes)),
        None => Some(None),
    };
    if let (Some(key), Some(value)) = (borrowed(&key), borrowed(&value)) {
        return fill(columns, row, key, value, cells);
    }
    let mut decoded = cells.to_vec();
    fill(columns, row, key.as_deref(), value.as_deref(), &mut decoded)?;
    for (cell, decoded) in cells.iter_mut().zip(decoded) {
        *cell = match decoded {
            Cell::Absent => Cell::Absent,
            Cell::Null => Cell::Null,
            Cell::Text(text) => Cell::Text(text.into_owned().into()),
        };
    }
    Ok(())
}

/// `key` and `value` are the row's, without any envelope.
fn fill<'a>(
    columns: &[Column],
    row: &'a Row,
    key: Option<&'a [u8]>,
    value: Option<&'a [u8]>,
    cells: &mut [Cell<'a>],
) -> Result<(), Misfit> {
    match value {
        // The parser's error would quote it.
        Some(value) if !value.trim_ascii_start().starts_with(b"{") => {
            return Err(Misfit("its value is not a JSON object".into()));
        }
        Some(value) => read_object(columns, value, cells, |_| true).map_err(|error| {
            Misfit(format!("its value is not a JSON object that fits: {error}"))
        })?,
        None if columns.iter().any(|it| it.is_key) => {}
        None => return Err(Misfit("it is a tombstone, and the sink has no --key".into())),
    }
    if row.value.is_some() && cells.iter().all(|it| *it == Cell::Absent) {
        return Err(Misfit("none of its fields has the name of a column".into()));
    }
    let is_only_key = columns.iter().filter(|it| it.is_key).count() == 1;
    for (at, column) in columns.iter().enumerate().filter(|it| row.value.is_some() || it.1.is_key) {
        if let Some(cell) = coordinate(column, row)? {
            cells[at] = cell;
        }
        if column.is_key
            && (cells[at] == Cell::Absent || is_only_key && repeats_key(column, &cells[at], key))
        {
            match key {
                Some(key) if is_only_key => cells[at] = only_key_cell(column, row, key)?,
                _ => {
                    drop(read_object(columns, key.unwrap_or_default(), cells, |other| other == at))
                }
            }
        }
        match cells[at] {
            Cell::Absent | Cell::Null if column.is_key => {
                return Err(Misfit(format!("it has nothing for the key column {}", column.name)));
            }
            // Rows share a statement if they have the same columns, so as few as possible are left out.
            Cell::Absent if !column.has_default => cells[at] = Cell::Null,
            _ => {}
        }
    }
    Ok(())
}

/// The same as [`without_envelope`], but with the values that the schema explains written plainly.
fn payload<'a, 'c>(
    columns: impl Iterator<Item = &'c Column> + Clone,
    json: &'a [u8],
) -> Result<Cow<'a, [u8]>, Misfit> {
    let payload = without_envelope(columns.clone(), json);
    if payload.len() == json.len() {
        return Ok(json.into());
    }
    let destination = |name: Option<&str>| {
        let named = columns.clone().filter(|it| name.is_none_or(|name| it.is_called(name)));
        let column = named.min_by_key(|it| Some(it.name.as_str()) != name);
        match column.filter(|it| !it.is_coordinate() && !it.is_old_key).map(|it| it.kind) {
            None | Some(Kind::Json) => Destination::Verbatim,
            Some(Kind::Number) => Destination::Number,
            Some(Kind::Bytes) => Destination::Bytes,
            Some(Kind::Timestamp | Kind::LocalTimestamp | Kind::Other) => Destination::Other,
        }
    };
    let plain = decode_logical_types(json, destination).map_err(|it| Misfit(it.to_string()))?;
    Ok(plain.map_or(payload.into(), |it| without_envelope(columns, it.as_bytes()).to_vec().into()))
}

/// The payload, if this is Kafka Connect's envelope and no column asks for either of its fields.
fn without_envelope<'a, 'c>(
    mut columns: impl Iterator<Item = &'c Column>,
    json: &'a [u8],
) -> &'a [u8] {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Envelope<'a> {
        #[serde(rename = "schema")]
        _schema: IgnoredAny,
        #[serde(borrow)]
        payload: &'a RawValue,
    }
    // A struct could also be read from an array.
    if !json.trim_ascii_start().starts_with(b"{")
        || columns.any(|it| it.is_called("schema") || it.is_called("payload"))
    {
        return json;
    }
    serde_json::from_slice::<Envelope>(json).map_or(json, |it| it.payload.get().as_bytes())
}

/// The cell of a column that is about the record, and not one of its fields.
fn coordinate<'a>(column: &Column, row: &'a Row) -> Result<Option<Cell<'a>>, Misfit> {
    let text = match column.name.as_str() {
        "_key" => return key_cell(column, row.key.as_deref()).map(Some),
        "_partition" => row.partition.to_string(),
        "_offset" => row.offset.to_string(),
        "_timestamp" if column.is_time() && row.timestamp_ms == -1 => {
            return Err(Misfit("it has no timestamp".into()));
        }
        "_timestamp" if column.is_time() => {
            timestamp(&row.timestamp_ms.to_string()).map_err(Misfit)?
        }
        "_timestamp" => row.timestamp_ms.to_string(),
        _ => return Ok(None),
    };
    Ok(Some(Cell::Text(text.into())))
}

/// A key gives the same cell as a field with its value does, so that a tombstone finds the row which
/// that field has made.
fn only_key_cell<'a>(
    column: &Column,
    row: &'a Row,
    unwrapped: &'a [u8],
) -> Result<Cell<'a>, Misfit> {
    let as_field = |json| match serde_json::from_str(json) {
        Ok(value) => cell(column.kind, column.dimensions(), value).map_err(Misfit),
        Err(_) => text(column.kind, json.into()).map(Cell::Text).map_err(Misfit),
    };
    match read_key(row.key.as_deref().unwrap_or_default(), unwrapped, row.key_format, &column.name)
    {
        _ if column.is_old_key
            && column.kind == Kind::Bytes
            && !unwrapped.trim_ascii_start().starts_with(b"{") =>
        {
            key_cell(column, Some(unwrapped))
        }
        Ok(KeyValue::Json(json)) => as_field(json),
        Ok(KeyValue::TextOrJson(json)) if json.trim_ascii_start().starts_with('"') => {
            as_field(json)
        }
        // The text of an object would name no row, and its tombstone would do nothing.
        Ok(KeyValue::TextOrJson(_)) | Err(KeyError::NoField) if column.kind != Kind::Json => {
            Ok(Cell::Absent)
        }
        Ok(KeyValue::Text(text)) if column.is_time() || column.is_array => as_field(text),
        Ok(KeyValue::Text(text)) if is_hex(text) => Ok(Cell::Text(text.into())),
        Ok(KeyValue::Text(text)) => key_cell(column, Some(text.as_bytes())),
        Ok(KeyValue::TextOrJson(_)) | Err(_) => key_cell(column, Some(unwrapped)),
    }
}

/// Whether it is Postgres's usual way to write bytes.
fn is_hex(text: &str) -> bool {
    text.strip_prefix("\\x").is_some_and(|it| {
        !it.is_empty() && it.len() % 2 == 0 && it.bytes().all(|it| it.is_ascii_hexdigit())
    })
}

/// Whether a field of bytes has just the text of its record's key. It is then read as that key is, without
/// escapes, or the key's tombstone would name another row.
fn repeats_key(column: &Column, cell: &Cell<'_>, key: Option<&[u8]>) -> bool {
    column.kind == Kind::Bytes
        && !column.is_old_key
        && matches!(cell, Cell::Text(text) if Some(text.as_bytes()) == key)
}

fn key_cell<'a>(column: &Column, key: Option<&'a [u8]>) -> Result<Cell<'a>, Misfit> {
    let Some(key) = key else { return Ok(Cell::Null) };
    if column.kind == Kind::Bytes {
        return Ok(Cell::Text(hex(key).into()));
    }
    let text = str::from_utf8(key).map_err(|_| Misfit("its key is not UTF-8".into()))?;
    Ok(Cell::Text(text.into()))
}

/// Fills the wanted cells from the fields of a JSON object.
fn read_object<'a>(
    columns: &[Column],
    json: &'a [u8],
    cells: &mut [Cell<'a>],
    is_wanted: impl Fn(usize) -> bool,
) -> serde_json::Result<()> {
    let mut reader = serde_json::Deserializer::from_slice(json);
    reader.deserialize_map(Fields { columns, cells, is_wanted })?;
    reader.end()
}

struct Fields<'c, 'a, F> {
    columns: &'c [Column],
    cells: &'c mut [Cell<'a>],
    is_wanted: F,
}

/// A JSON string, which is copied only if it has escapes.
#[derive(Deserialize)]
struct Unescaped<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a, F: Fn(usize) -> bool> Visitor<'a> for Fields<'_, 'a, F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut fields: M) -> Result<(), M::Error> {
        while let Some(Unescaped(name)) = fields.next_key()? {
            // Postgres folds unquoted names, so `userId` was created as `userid`. An exact name wins.
            let found = self.columns.iter().position(|it| it.name == name).or_else(|| {
                let folded = self.columns.iter().position(|it| it.is_called(&name));
                folded.filter(|&at| self.cells[at] == Cell::Absent)
            });
            let Some(at) = found.filter(|&at| (self.is_wanted)(at)) else {
                fields.next_value::<IgnoredAny>()?;
                continue;
            };
            let column = &self.columns[at];
            let (kind, dimensions) = if column.is_coordinate() {
                (Kind::Json, 0)
            } else {
                (column.kind, column.dimensions())
            };
            self.cells[at] = cell(kind, dimensions, fields.next_value()?)
                .map_err(|error| serde::de::Error::custom(format_args!("in {name}, {error}")))?;
        }
        Ok(())
    }
}

fn cell(kind: Kind, dimensions: u32, value: &RawValue) -> Result<Cell<'_>, String> {
    let json = value.get();
    let text = match (json.as_bytes()[0], kind) {
        (b'n', _) => return Ok(Cell::Null),
        (b'[', _) if dimensions > 0 => array(kind, dimensions, json)?.into(),
        (_, Kind::Json) => json.into(),
        (b'"', _) => {
            text(kind, serde_json::from_str::<Unescaped>(json).map_err(|it| it.to_string())?.0)?
        }
        (b'-' | b'0'..=b'9', Kind::Timestamp | Kind::LocalTimestamp) => timestamp(json)?.into(),
        _ => json.into(),
    };
    Ok(Cell::Text(text))
}

fn array(kind: Kind, dimensions: u32, json: &str) -> Result<String, String> {
    let items: Vec<&RawValue> = serde_json::from_str(json).map_err(|it| it.to_string())?;
    let literal = |item: &&RawValue| {
        Ok(match cell(kind, dimensions - 1, item)? {
            Cell::Text(inner) if dimensions > 1 && item.get().starts_with('[') => inner.into(),
            Cell::Text(text) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
            Cell::Null | Cell::Absent => "NULL".into(),
        })
    };
    let items: Result<Vec<String>, String> = items.iter().map(literal).collect();
    Ok(format!("{{{}}}", items?.join(",")))
}

/// What Postgres is given for a string.
fn text(kind: Kind, text: Cow<'_, str>) -> Result<Cow<'_, str>, String> {
    match kind {
        Kind::Bytes if !is_bytea_syntax(&text) => Ok(hex(text.as_bytes()).into()),
        _ if text.contains('\0') => {
            Err("the text has U+0000, which only a bytea or json column can hold".into())
        }
        Kind::Timestamp if lacks_offset(&text) => Ok(format!("{text} UTC").into()),
        _ => Ok(text),
    }
}

fn is_bytea_syntax(text: &str) -> bool {
    let is_octal = |it: &str| matches!(it.as_bytes(), [b'0'..=b'3', b'0'..=b'7', b'0'..=b'7', ..]);
    !text.contains('\0')
        && (text.starts_with("\\x")
            || text.split("\\\\").all(|it| it.split('\\').skip(1).all(is_octal)))
}

fn hex(bytes: &[u8]) -> String {
    let mut text = String::from("\\x");
    bytes.iter().for_each(|byte| write!(text, "{byte:02x}").expect("a string takes it"));
    text
}

/// Whether it is a date of ISO 8601, perhaps with a time, that Postgres would read in its session's zone.
fn lacks_offset(text: &str) -> bool {
    let text = text.trim_ascii();
    let (date, time) = text.split_once([' ', 'T', 't']).unwrap_or((text, ""));
    let is_made_of = |part: &str, marks: &[u8]| {
        part.bytes().all(|it| it.is_ascii_digit() || marks.contains(&it))
    };
    let is_basic = date.len() == 8 && !date.contains('-');
    (is_basic || date.matches('-').count() == 2)
        && is_made_of(date, b"-")
        && is_made_of(time, b":.")
}

fn timestamp(number: &str) -> Result<String, String> {
    let whole = number.parse::<f64>().ok().filter(|ms| ms.fract() == 0.0);
    let time = whole.and_then(|ms| {
        date(1970, 1, 1).at(0, 0, 0, 0).checked_add(SignedDuration::from_millis(ms as i64)).ok()
    });
    let time = time.filter(|it| it.year() > 0).map(|it| format!("{it:.3}Z"));
    time.ok_or_else(|| {
        "a time must be in whole milliseconds since 1970, and in the years 1 to 9999".into()
    })
}

/// Adds one line of `COPY`'s text format.
pub fn push_line(cells: &[Cell<'_>], line: &mut Vec<u8>) {
    for cell in cells {
        match cell {
            Cell::Absent => continue,
            Cell::Null => line.extend_from_slice(b"\\N"),
            Cell::Text(text) => text.bytes().for_each(|byte| match byte {
                b'\\' => line.extend_from_slice(b"\\\\"),
                b'\t' => line.extend_from_slice(b"\\t"),
                b'\n' => line.extend_from_slice(b"\\n"),
                b'\r' => line.extend_from_slice(b"\\r"),
                _ => line.push(byte),
            }),
        }
        line.push(b'\t');
    }
    line.pop();
    line.push(b'\n');
}

#[cfg(test)]
mod tests;
