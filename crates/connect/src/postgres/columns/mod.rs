//! From a record to the text of each column. Postgres parses that text, so any type will do.

mod column;
mod value;

use std::borrow::Cow;
use std::fmt;

use serde::Deserializer;
use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use tagline_batch::plain_text::hex;
use tagline_batch::{
    KeyError, KeyFormat, KeyValue, Reading, Unframed, decode_logical_types, read_key,
};

pub use column::{Column, Kind, MAX_NAME_BYTES, Rules, as_identifier};
pub use value::lacks_offset;
use value::{Unescaped, cell, text, timestamp};

use crate::sink::{Misfit, Row};

/// What one record has for one column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cell<'a> {
    /// The column is left out of the statement.
    Absent,
    Null,
    Text(Cow<'a, str>),
}

impl Cell<'_> {
    pub fn text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }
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
    let key = row.key.as_deref().map(|key| key_payload(columns, row, key)).transpose()?;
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
            if let Some(key) = key.filter(|_| is_only_key) {
                cells[at] = only_key_cell(column, row, key)?;
            }
            if cells[at] == Cell::Absent {
                drop(read_object(columns, key.unwrap_or_default(), cells, |other| other == at));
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

/// The same as [`payload`] for a record's key, unless that is to be taken as it is.
fn key_payload<'a>(columns: &[Column], row: &Row, key: &'a [u8]) -> Result<Cow<'a, [u8]>, Misfit> {
    let key_columns = columns.iter().filter(|it| it.is_key);
    let is_as_it_is = match (key_columns.clone().next(), key_columns.clone().nth(1)) {
        (None, _) => true,
        // Any bytes may begin as a framing does.
        (Some(only), None) if only.kind == Kind::Bytes => {
            let whole = Unframed::new(key).whole;
            whole != key && !(only.rules == Rules::Present && whole.starts_with(b"{\""))
        }
        _ => false,
    };
    match is_as_it_is || row.key_format == Some(KeyFormat::Raw) {
        true => Ok(key.into()),
        false => payload(key_columns, key),
    }
}

/// The JSON without its framing, and without Connect's envelope unless a column asks for either of its
/// fields. The values that the envelope's schema explains are written plainly.
fn payload<'a, 'c>(
    columns: impl Iterator<Item = &'c Column> + Clone,
    bytes: &'a [u8],
) -> Result<Cow<'a, [u8]>, Misfit> {
    let Unframed { whole, payload } = Unframed::new(bytes);
    let wants_envelope =
        || columns.clone().any(|it| it.is_called("schema") || it.is_called("payload"));
    let Some(payload) = payload.filter(|_| !wants_envelope()) else { return Ok(whole.into()) };
    let reading = |name: Option<&str>| {
        let named = columns.clone().filter(|it| name.is_none_or(|name| it.is_called(name)));
        let column = named.min_by_key(|it| Some(it.name.as_str()) != name);
        column
            .filter(|it| !it.is_coordinate() && !it.is_old_key())
            .map_or(Reading::Plain, |it| it.kind.reading())
    };
    let plain = decode_logical_types(whole, reading).map_err(|it| Misfit(it.to_string()))?;
    Ok(plain.map_or(payload.into(), |it| Unframed::new(it.as_bytes()).json().to_vec().into()))
}

/// The cell of a column that is about the record, and not one of its fields.
fn coordinate<'a>(column: &Column, row: &'a Row) -> Result<Option<Cell<'a>>, Misfit> {
    let text = match column.name.as_str() {
        "_key" => {
            return key_cell(column, row.shown_key.as_deref().or(row.key.as_deref())).map(Some);
        }
        "_partition" => row.partition.to_string(),
        "_offset" => row.offset.to_string(),
        "_timestamp" if column.is_timestamp() && row.timestamp_ms == -1 => {
            return Err(Misfit("it has no timestamp".into()));
        }
        "_timestamp" if column.is_timestamp() => {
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
        Ok(value) => cell(column, column.dimensions(), value).map_err(Misfit),
        Err(_) => text(column, json.into()).map(Cell::Text).map_err(Misfit),
    };
    let key = row.key.as_deref().unwrap_or_default();
    match read_key(key, unwrapped, row.key_format, &column.name) {
        _ if column.is_old_key()
            && column.kind == Kind::Bytes
            && !unwrapped.trim_ascii_start().starts_with(b"{") =>
        {
            key_cell(column, Some(unwrapped))
        }
        Ok(KeyValue::Json(json)) => as_field(json),
        Ok(KeyValue::TextOrJson(json)) if json.trim_ascii_start().starts_with('"') => {
            as_field(json)
        }
        // A text may itself begin with a byte order mark.
        Ok(KeyValue::TextOrJson(text)) if unwrapped.starts_with(b"\"") => {
            Ok(Cell::Text(text.into()))
        }
        // The text of an object would name no row, and its tombstone would do nothing.
        Ok(KeyValue::TextOrJson(_)) | Err(KeyError::NoField) if column.kind != Kind::Json => {
            Ok(Cell::Absent)
        }
        Ok(KeyValue::Text(text)) if column.is_timestamp() || column.is_array => as_field(text),
        Ok(KeyValue::Text(text)) if is_hex(text) => Ok(Cell::Text(text.into())),
        Ok(KeyValue::Text(_)) if column.kind == Kind::Bytes => key_cell(column, Some(key)),
        Ok(KeyValue::Text(plain)) => text(column, plain.into()).map(Cell::Text).map_err(Misfit),
        Err(KeyError::NotText) => key_cell(column, Some(key)),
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
        && !column.is_old_key()
        && matches!(cell, Cell::Text(text) if Some(text.as_bytes()) == key)
}

fn key_cell<'a>(column: &Column, key: Option<&'a [u8]>) -> Result<Cell<'a>, Misfit> {
    let Some(key) = key else { return Ok(Cell::Null) };
    if column.kind == Kind::Bytes {
        return Ok(Cell::Text(hex(key).into()));
    }
    let key = str::from_utf8(key).map_err(|_| Misfit("its key is not UTF-8".into()))?;
    Ok(Cell::Text(key.into()))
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

impl<'a, F: Fn(usize) -> bool> Visitor<'a> for Fields<'_, 'a, F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut fields: M) -> Result<(), M::Error> {
        // The columns that were filled by a name that Postgres would cut, each with that name.
        let mut cut = Vec::<(usize, String)>::new();
        while let Some(Unescaped(name)) = fields.next_key()? {
            // Postgres folds unquoted names, so `userId` was created as `userid`. An exact name wins.
            let exact = self.columns.iter().position(|it| it.name == name);
            let similar = || {
                let only_cut = self.columns.iter().position(|it| it.name == as_identifier(&name));
                only_cut.or_else(|| self.columns.iter().position(|it| it.is_called(&name)))
            };
            let Some(at) = exact.or_else(similar).filter(|&at| (self.is_wanted)(at)) else {
                fields.next_value::<IgnoredAny>()?;
                continue;
            };
            let (column, value) = (&self.columns[at], fields.next_value()?);
            if as_identifier(&name) != name {
                if cut.iter().any(|it| it.0 == at && it.1 != name) {
                    let column = &column.name;
                    return Err(Error::custom(format_args!(
                        "two of its names are cut to {column}"
                    )));
                }
                cut.push((at, name.to_string()));
            }
            if column.is_coordinate() {
                self.cells[at] = Cell::Null;
            } else if exact.is_some() || self.cells[at] == Cell::Absent {
                self.cells[at] = cell(column, column.dimensions(), value)
                    .map_err(|error| Error::custom(format_args!("in {name}, {error}")))?;
            }
        }
        Ok(())
    }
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
