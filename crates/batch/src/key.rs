//! The value that a record's key gives a primary key of one column.
//!
//! The bytes alone do not always tell: `"ann"` is a text in quotes, and also the JSON of one without. So a reader goes by
//! the format that the record's header names, or else by the one that its user has declared. With neither, it is told of the doubt.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{Headers, is_same_in_any_case};

/// The name and value of the header which says that a record's key is [raw](KeyFormat::Raw).
pub const RAW_KEY_HEADER: (&str, &[u8]) = ("tagline.key-format", b"raw");

/// How a key of one column is written. Plans store it, so variants may only be added at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyFormat {
    /// The key is the value's text, byte for byte.
    Raw,
    /// The key is the value as JSON, or an object that has it in a field of the column's name.
    Json,
}

impl KeyFormat {
    /// The format that a record's headers name. It overrides a declared one.
    pub fn in_headers(headers: Headers<'_>) -> Option<Self> {
        let (name, value) = RAW_KEY_HEADER;
        headers.into_iter().any(|it| it == (name, Some(value))).then_some(Self::Raw)
    }
}

/// Whether a raw key could be taken for JSON, so that its record needs the [`RAW_KEY_HEADER`].
#[inline]
pub fn needs_raw_key_header(key: &str) -> bool {
    key.trim_ascii_start().starts_with(['"', '{', '\0', '\u{feff}'])
}

/// What a key has for its column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyValue<'a> {
    /// The value's own text.
    Text(&'a str),
    /// Valid JSON, to be read as a field of the record's value would be.
    Json(&'a str),
    /// A key of no known format that is a JSON string, or an object without the column. It may be raw text as well.
    TextOrJson(&'a str),
}

/// Why a key gives its column no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// It is not UTF-8, or may be a number of eight bytes.
    #[error("its key is not text")]
    NotText,
    /// Its format is JSON, and it only starts as JSON does.
    #[error("its key is not JSON")]
    NotJson,
    /// Its format is JSON, and it is an object of other fields.
    #[error("its key has no field for the key's column")]
    NoField,
}

/// Reads the key of the one `column`. `unframed` is the same key without what serializers put around JSON.
///
/// With no `format`, a key is JSON if it is an object that has the column, or if it is in a registry's or Connect's framing.
pub fn read_key<'a>(
    key: &'a [u8],
    unframed: &'a [u8],
    format: Option<KeyFormat>,
    column: &str,
) -> Result<KeyValue<'a>, KeyError> {
    let text = str::from_utf8(key).map_err(|_| KeyError::NotText);
    let json = match (format, serde_json::from_slice::<&RawValue>(unframed)) {
        (Some(KeyFormat::Raw), _) | (None, Err(_)) => return text.map(KeyValue::Text),
        // Jobs from before format 21 write plain keys whatever their tables declare.
        (Some(KeyFormat::Json), Err(_)) => {
            let plain = text.ok().filter(|it| !needs_raw_key_header(it));
            return plain.map(KeyValue::Text).ok_or(KeyError::NotJson);
        }
        (_, Ok(json)) => json.get(),
    };
    let is_object = json.starts_with('{');
    if is_object && let Some(value) = field(json, column) {
        return Ok(KeyValue::Json(value));
    }
    // A text may itself start with a byte order mark.
    let is_framed = key != unframed && key.strip_prefix("\u{feff}".as_bytes()) != Some(unframed);
    match (format, key) {
        // The first five bytes of a small binary number look like a registry's.
        (None, [0, _, _, _, _, _, _, _]) => Err(KeyError::NotText),
        (None, _) if !is_framed && json.starts_with(['"', '{']) => text.map(KeyValue::TextOrJson),
        (None, _) if !is_framed => text.map(KeyValue::Text),
        _ if is_object => Err(KeyError::NoField),
        _ => Ok(KeyValue::Json(json)),
    }
}

/// The field of this name, or failing that of this name in another case.
fn field<'a>(object: &'a str, name: &str) -> Option<&'a str> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(object).ok()?;
    let folded = || Some(fields.iter().find(|it| is_same_in_any_case(it.0, name))?.1);
    fields.get(name).or_else(folded).map(|it| it.get())
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use serde_json::json;

    use super::*;

    fn read(key: &[u8], format: Option<KeyFormat>) -> Result<KeyValue<'_>, KeyError> {
        let rest = if let [0, _, _, _, _, rest @ ..] = key { rest } else { key };
        read_key(key, rest.strip_prefix("\u{feff}".as_bytes()).unwrap_or(rest), format, "k")
    }

    #[test]
    fn any_text_is_read_as_it_was_written() {
        let parts =
            ["\"", "x", "1", " ", "{", "}", r#"{"k":"x"}"#, "\u{feff}", "\0\0\0\0\0", "null"];
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let count = rng.random_range(0..5);
            let text = String::from_iter((0..count).map(|_| *parts.choose(&mut rng).unwrap()));
            let header = needs_raw_key_header(&text).then_some(KeyFormat::Raw);
            assert_eq!(read(text.as_bytes(), header), Ok(KeyValue::Text(&text)));
            let string = json!(text).to_string();
            for key in [string.clone(), json!({"K": 1, "k": text}).to_string()] {
                assert_eq!(
                    read(key.as_bytes(), Some(KeyFormat::Json)),
                    Ok(KeyValue::Json(&string))
                );
            }
        }
    }

    #[test]
    fn a_key_that_has_two_readings_is_given_neither() {
        for key in [r#""ann""#, r#"{"other":1}"#] {
            assert_eq!(read(key.as_bytes(), None), Ok(KeyValue::TextOrJson(key)));
        }
        assert_eq!(read(&3_224_115_i64.to_be_bytes(), None), Err(KeyError::NotText));
        assert_eq!(read(b"\0\0\0\0\x01123", Some(KeyFormat::Json)), Ok(KeyValue::Json("123")));
    }

    #[test]
    fn a_key_must_have_the_format_that_is_declared() {
        assert_eq!(read(b"\"ann", Some(KeyFormat::Json)), Err(KeyError::NotJson));
        assert_eq!(read(b"{}", Some(KeyFormat::Json)), Err(KeyError::NoField));
        assert_eq!(read(b"\xff", Some(KeyFormat::Raw)), Err(KeyError::NotText));
    }
}
