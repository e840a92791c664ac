//! From one JSON value to the text that Postgres is given for it.

mod time_text;

use std::borrow::Cow;

use jiff::SignedDuration;
use jiff::civil::date;
use serde::Deserialize;
use serde_json::value::RawValue;
use tagline_batch::plain_text::hex;
use tagline_batch::whole_number;

use super::{Cell, Column, Kind, Rules};

/// A JSON string, which is copied only if it has escapes.
#[derive(Deserialize)]
pub struct Unescaped<'a>(#[serde(borrow)] pub Cow<'a, str>);

pub fn cell<'a>(column: &Column, dimensions: u32, value: &'a RawValue) -> Result<Cell<'a>, String> {
    let json = value.get();
    let text = match (json.as_bytes()[0], column.kind) {
        (b'n', _) => return Ok(Cell::Null),
        (b'[', _) if dimensions > 0 => array(column, dimensions, json)?.into(),
        (_, Kind::Json) => json.into(),
        (b'"', _) => {
            text(column, serde_json::from_str::<Unescaped>(json).map_err(|it| it.to_string())?.0)?
        }
        (b'-' | b'0'..=b'9', Kind::Timestamp | Kind::Timestamptz) => timestamp(json)?.into(),
        (_, Kind::Bytes) => json.into(),
        _ => text(column, json.into())?,
    };
    Ok(Cell::Text(text))
}

fn array(column: &Column, dimensions: u32, json: &str) -> Result<String, String> {
    let items: Vec<&RawValue> = serde_json::from_str(json).map_err(|it| it.to_string())?;
    let literal = |item: &&RawValue| {
        Ok(match cell(column, dimensions - 1, item)? {
            Cell::Text(inner) if dimensions > 1 && item.get().starts_with('[') => inner.into(),
            Cell::Text(text) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
            Cell::Null | Cell::Absent => "NULL".into(),
        })
    };
    let items: Result<Vec<String>, String> = items.iter().map(literal).collect();
    Ok(format!("{{{}}}", items?.join(",")))
}

/// What Postgres is given for a string.
pub fn text<'a>(column: &Column, text: Cow<'a, str>) -> Result<Cow<'a, str>, String> {
    match column.kind {
        Kind::Bytes if !is_bytea_syntax(&text) => Ok(hex(text.as_bytes()).into()),
        // No two strings become the same.
        Kind::EscapedText if text.contains(['\0', '␀']) => {
            Ok(text.replace('␀', "␀␀").replace('\0', "␀0").into())
        }
        _ if text.contains('\0') => {
            Err("the text has U+0000, which only a bytea or json column can hold; see escaped_text in docs/sinks.md".into())
        }
        Kind::Timestamptz if column.rules > Rules::Format20 && lacks_offset(&text) => {
            Ok(format!("{text} UTC").into())
        }
        Kind::Timestamptz | Kind::Timestamp | Kind::Date | Kind::Time | Kind::TimeWithOffset | Kind::TimeRange if column.rules == Rules::Present => {
            time_text::respell(column, text)
        }
        Kind::Integer => Ok(plain_integer(&text).map_or(text, Cow::Owned)),
        // A tombstone's key is compared as it is given, and must equal what was stored.
        Kind::Varchar(chars) if text.ends_with(' ') => match text.char_indices().nth(chars) {
            Some((end, _)) if text.trim_end_matches(' ').len() <= end => {
                Ok(text[..end].to_owned().into())
            }
            _ => Ok(text),
        },
        Kind::Truncating(bytes) if text.len() > bytes => {
            Err("the text is too long, and Postgres would cut it".into())
        }
        _ => Ok(text),
    }
}

/// The digits of a whole number that is written with a fraction or an exponent.
fn plain_integer(text: &str) -> Option<String> {
    if !text.contains(['.', 'e', 'E']) {
        return None;
    }
    let json = serde_json::from_str::<&RawValue>(text).ok()?.get();
    let (sign, size) = json.split_at(json.starts_with('-').into());
    let size = Some(size).filter(|it| it.starts_with(|first: char| first.is_ascii_digit()))?;
    Some(format!("{sign}{}", whole_number(size).ok()?))
}

fn is_bytea_syntax(text: &str) -> bool {
    let is_octal = |it: &str| matches!(it.as_bytes(), [b'0'..=b'3', b'0'..=b'7', b'0'..=b'7', ..]);
    let is_pairs =
        |it: &str| it.len().is_multiple_of(2) && it.bytes().all(|it| it.is_ascii_hexdigit());
    match text.strip_prefix("\\x") {
        Some(digits) => digits.split([' ', '\t', '\n', '\r']).all(is_pairs),
        None => {
            !text.contains('\0')
                && text.split("\\\\").all(|it| it.split('\\').skip(1).all(is_octal))
        }
    }
}

/// Whether it is a date of ISO 8601, perhaps with a time, and has no offset or zone.
pub fn lacks_offset(text: &str) -> bool {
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

pub fn timestamp(number: &str) -> Result<String, String> {
    let whole = number.parse::<f64>().ok().filter(|ms| ms.fract() == 0.0);
    let time = whole.and_then(|ms| {
        date(1970, 1, 1).at(0, 0, 0, 0).checked_add(SignedDuration::from_millis(ms as i64)).ok()
    });
    let time = time.filter(|it| it.year() > 0).map(|it| format!("{it:.3}Z"));
    time.ok_or_else(|| {
        "a time must be in whole milliseconds since 1970, and in the years 1 to 9999".into()
    })
}
