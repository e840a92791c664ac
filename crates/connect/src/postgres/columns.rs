//! From a record to the text of each column. Postgres parses that text, so any type will do.

use std::borrow::Cow;
use std::fmt::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::sink::{Misfit, Row};

/// The start of the year 10000.
const END_OF_TIME_MS: u64 = 253_402_300_800_000;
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
    /// Whether it is an identity that is `GENERATED ALWAYS`, which no update may set.
    pub is_fixed: bool,
    /// Its type in SQL, if that rounds what it is given.
    pub rounded_to: Option<String>,
}

/// The types whose text is not simply that of the JSON value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Json,
    Timestamp,
    Bytes,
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
    match row.value.as_deref().map(|value| without_envelope(columns.iter(), value)) {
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
        if column.is_key && cells[at] == Cell::Absent {
            let key_columns = columns.iter().filter(|it| it.is_key);
            let key = row.key.as_deref().map(|key| without_envelope(key_columns, key));
            let is_object =
                read_object(columns, key.unwrap_or_default(), cells, |other| other == at).is_ok();
            // The text of an object would name no row, and its tombstone would do nothing.
            let can_be_whole = is_only_key && (!is_object || column.kind == Kind::Json);
            if cells[at] == Cell::Absent && can_be_whole {
                cells[at] = whole_key_cell(column, key)?;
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
        || columns.any(|it| ["schema", "payload"].contains(&it.name.as_str()))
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
        "_timestamp" if column.kind == Kind::Timestamp => {
            timestamp(&row.timestamp_ms.to_string()).map_err(Misfit)?
        }
        "_timestamp" => row.timestamp_ms.to_string(),
        _ => return Ok(None),
    };
    Ok(Some(Cell::Text(text.into())))
}

/// A key that is a JSON string or number gives the same cell as such a field does, so that a tombstone
/// finds the row which a value has made.
fn whole_key_cell<'a>(column: &Column, key: Option<&'a [u8]>) -> Result<Cell<'a>, Misfit> {
    let json = serde_json::from_slice::<&RawValue>(key.unwrap_or_default());
    match (json, column.kind) {
        (Ok(json), Kind::Timestamp) => cell(column.kind, 0, json).map_err(Misfit),
        (Ok(json), Kind::Other) if json.get().starts_with('"') => {
            cell(column.kind, 0, json).map_err(Misfit)
        }
        _ => key_cell(column, key),
    }
}

fn key_cell<'a>(column: &Column, key: Option<&'a [u8]>) -> Result<Cell<'a>, Misfit> {
    let Some(key) = key else { return Ok(Cell::Null) };
    if column.kind == Kind::Bytes {
        let mut text = String::from("\\x");
        key.iter().for_each(|byte| write!(text, "{byte:02x}").expect("a string takes it"));
        return Ok(Cell::Text(text.into()));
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
                let folded = self.columns.iter().position(|it| it.name.eq_ignore_ascii_case(&name));
                folded.filter(|&at| self.cells[at] == Cell::Absent)
            });
            let Some(at) = found.filter(|&at| (self.is_wanted)(at)) else {
                fields.next_value::<IgnoredAny>()?;
                continue;
            };
            let Column { kind, is_array, .. } = self.columns[at];
            let dimensions = match (is_array, kind) {
                (false, _) => 0,
                (true, Kind::Json) => 1,
                (true, _) => MAX_DIMENSIONS,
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
        (b'"', _) => serde_json::from_str::<Unescaped>(json).map_err(|it| it.to_string())?.0,
        (b'-' | b'0'..=b'9', Kind::Timestamp) => timestamp(json)?.into(),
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

fn timestamp(number: &str) -> Result<String, String> {
    let ms = number.parse().ok().filter(|&ms| ms < END_OF_TIME_MS);
    let ms =
        ms.ok_or("a time must be in whole milliseconds since 1970, and before the year 10000")?;
    Ok(humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms)).to_string())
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
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn column(name: &str, kind: Kind) -> Column {
        Column {
            name: name.into(),
            kind,
            is_array: false,
            has_default: false,
            is_key: false,
            is_fixed: false,
            rounded_to: None,
        }
    }

    fn key(name: &str) -> Column {
        Column { is_key: true, ..column(name, Kind::Other) }
    }

    fn line(columns: &[Column], key: &str, value: Option<&str>) -> Result<String, Misfit> {
        let (key, value) = (Some(key.to_owned().into()), value.map(|it| it.to_owned().into()));
        let row = Row { offset: 7, key, value, ..Row::default() };
        let (mut cells, mut line) = (Vec::new(), Vec::new());
        push_cells(columns, &row, &mut cells)?;
        push_line(&cells, &mut line);
        Ok(String::from_utf8(line).unwrap())
    }

    #[test]
    fn fields_go_to_the_columns_of_their_names() {
        let columns = [
            column("big", Kind::Other),
            column("doc", Kind::Json),
            column("at", Kind::Timestamp),
            column("missing", Kind::Other),
            Column { has_default: true, ..column("serial", Kind::Other) },
            Column { is_array: true, ..column("grid", Kind::Other) },
            column("_offset", Kind::Other),
        ];
        let value = r#"{"at":1500,"x":[{}],"grid":[[1,null],["a",2]],"doc":"a","big":18446744073709551617,"_offset":1}"#;
        assert_eq!(
            line(&columns, "", Some(value)).unwrap(),
            "18446744073709551617\t\"a\"\t1970-01-01T00:00:01.500Z\t\\N\t{{\"1\",NULL},{\"a\",\"2\"}}\t7\n"
        );
    }

    #[test]
    fn a_key_column_comes_from_the_value_or_else_from_the_key() {
        let (one, two) = ([key("a"), column("n", Kind::Other)], [key("a"), key("b")]);
        assert_eq!(line(&one, "k", Some(r#"{"a":"v","n":1}"#)).unwrap(), "v\t1\n");
        assert_eq!(line(&one, "k", Some(r#"{"n":1}"#)).unwrap(), "k\t1\n");
        assert_eq!(line(&one, "k", None).unwrap(), "k\n");
        assert_eq!(line(&one, r#"{"a":5,"n":9}"#, None).unwrap(), "5\n");
        assert_eq!(line(&two, r#"{"b":2,"a":1}"#, None).unwrap(), "1\t2\n");
        assert!(line(&two, "k", None).is_err());
        assert_eq!(line(&one, r#""k\u00e9""#, None).unwrap(), "ké\n");
        let time = [Column { kind: Kind::Timestamp, ..key("at") }];
        assert_eq!(line(&time, "1500", None).unwrap(), "1970-01-01T00:00:01.500Z\n");
    }

    #[test]
    fn a_field_fills_a_column_of_another_case_unless_one_has_its_exact_name() {
        let columns = [column("userid", Kind::Other)];
        for value in [r#"{"userId":1}"#, r#"{"userId":2,"userid":1}"#, r#"{"userid":1,"userId":2}"#]
        {
            assert_eq!(line(&columns, "", Some(value)).unwrap(), "1\n");
        }
        let both = [column("userid", Kind::Other), column("userId", Kind::Other)];
        assert_eq!(line(&both, "", Some(r#"{"userId":1}"#)).unwrap(), "\\N\t1\n");
        assert_eq!(line(&[key("userid")], r#"{"userId":1}"#, None).unwrap(), "1\n");
    }

    #[test]
    fn connects_envelope_is_taken_off_keys_and_values() {
        let columns = [key("a"), column("n", Kind::Other)];
        let wrap = |payload| format!(r#"{{"schema":{{"type":"struct"}},"payload":{payload}}}"#);
        for key in ["5", r#""5""#, r#"{"a":5}"#] {
            assert_eq!(line(&columns, &wrap(key), None).unwrap(), "5\n");
            assert_eq!(line(&columns, &wrap(key), Some(&wrap(r#"{"n":1}"#))).unwrap(), "5\t1\n");
        }
        let kept = [column("payload", Kind::Json), column("n", Kind::Other)];
        assert_eq!(line(&kept, "", Some(&wrap(r#"{"n":1}"#))).unwrap(), "{\"n\":1}\t\\N\n");
    }

    #[test]
    fn a_tombstone_whose_key_is_an_object_of_other_fields_does_not_fit() {
        assert!(line(&[key("a")], r#"{"id":5}"#, None).is_err());
        let json = [Column { kind: Kind::Json, ..key("a") }];
        assert_eq!(line(&json, r#"{"id":5}"#, None).unwrap(), "{\"id\":5}\n");
    }

    #[test]
    fn any_value_gives_one_whole_line_or_does_not_fit() {
        let columns = [
            column("a", Kind::Other),
            column("b", Kind::Json),
            Column { is_array: true, ..column("c", Kind::Timestamp) },
        ];
        let parts = [
            "[", "]", ",", "1", "-", "\"", "\\t", "\\\\", "\\.", "\\ud800", "\n", "\t", "null",
            "{}",
        ];
        let (mut rng, mut fitted) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..50_000 {
            let field = String::from_iter(
                (0..rng.random_range(1..6)).map(|_| *parts.choose(&mut rng).unwrap()),
            );
            let value = format!("{{\"{}\":{field}}}", columns.choose(&mut rng).unwrap().name);
            if let Ok(line) = line(&columns, "", Some(&value)) {
                assert_eq!(
                    line.matches(['\t', '\n', '\r']).collect::<String>(),
                    "\t\t\n",
                    "{value}"
                );
                fitted += 1;
            }
        }
        assert!(fitted > 1_000);
    }
}
