//! Picking named fields out of a JSON object, without allocating.
//!
//! The whole value must be sound JSON, however deeply nested, but a field is judged only when it is
//! asked for: a heartbeat may carry anything. Of a repeated name, the last counts.

use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use tagline_stream::Message;

use crate::events::Id;
use crate::flat;

/// A field's name, and its JSON text if the object has it.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    name: &'static str,
    text: Option<&'a str>,
}

/// The fields with these names, of the object that is the message's value.
#[inline(always)]
pub fn fields<'a, const N: usize>(
    message: &Message<'a>,
    names: [&'static str; N],
) -> Result<[Field<'a>; N], String> {
    let value = message.value.filter(|it| !it.is_empty()).ok_or("the value is null or empty")?;
    let text = str::from_utf8(value).map_err(|_| "the value is not UTF-8")?;
    let mut fields = names.map(|name| Field { name, text: None });
    let note = |name: &[u8], text| {
        if let Some(at) = names.iter().position(|it| it.as_bytes() == name) {
            fields[at].text = Some(text);
        }
    };
    // The full parser sets again whatever the quick one had found before it gave up.
    flat::read(text, note).map_or_else(|| parse(text, &mut fields), Ok).map(|()| fields)
}

fn parse<'a>(text: &'a str, fields: &mut [Field<'a>]) -> Result<(), String> {
    let mut parser = serde_json::Deserializer::from_str(text);
    let parsed = parser.deserialize_map(Object(fields)).and_then(|()| parser.end());
    // The parser's own message may quote any amount of the value.
    parsed.map_err(|error| format!("not one JSON object: see column {}", error.column()))
}

impl<'a> Field<'a> {
    fn text(self) -> Result<&'a str, String> {
        self.text.ok_or_else(|| format!("{} is missing", self.name))
    }

    pub fn is_true(self) -> bool {
        self.text == Some("true")
    }

    #[inline]
    pub fn number(self, max: u64) -> Result<u64, String> {
        // Signed, because `-0` is an integer in range.
        let number = self.text()?.parse::<i64>().ok().and_then(|it| u64::try_from(it).ok());
        let number = number.filter(|&number| number <= max);
        number.ok_or_else(|| format!("{} is not an integer from 0 to {max}", self.name))
    }

    #[inline]
    pub fn id(self) -> Result<Id, String> {
        let id = short_string(self.text()?).filter(|id| !id.is_empty());
        id.ok_or_else(|| format!("{} is not a string of 1 to 64 bytes", self.name))
    }
}

/// Notes the values of the fields that are wanted.
struct Object<'f, 'a>(&'f mut [Field<'a>]);

impl<'a> Visitor<'a> for Object<'_, 'a> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some((name, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            let Some(name) = short_string(name.get()) else { continue };
            if let Some(field) = self.0.iter_mut().find(|field| *field.name == *name) {
                field.text = Some(value.get());
            }
        }
        Ok(())
    }
}

/// The string that sound JSON text stands for, if it is one of at most 64 bytes.
#[inline]
fn short_string(text: &str) -> Option<Id> {
    match text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(plain) if !plain.contains('\\') => Id::from(plain).ok(),
        _ => serde_json::from_str(text).ok(),
    }
}
