//! Picking named fields out of a JSON object, without allocating.
//!
//! The whole value must be sound JSON, however deeply nested, but a field is judged only when it is
//! asked for: a heartbeat may carry anything. Of a repeated name, the last counts.

use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use tagline_stream::FlatValue::{Plain, Whole};
use tagline_stream::{FlatObject, FlatValue, JsonField, Message};
use tagline_stream::{NotWhole, whole_number};

use crate::events::Id;

const MAX_ID_BYTES: usize = 512;
const NOT_A_NUMBER: &str = "is neither a number nor a string of digits alone";

/// The value of a field.
#[derive(Clone, Copy)]
enum Value<'a> {
    Flat(FlatValue<'a>),
    /// The JSON text of any value. Only the full parser gives these.
    Json(&'a str),
}

/// A field's name, and its value if the object has it.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    name: &'static str,
    value: Option<Value<'a>>,
}

/// The fields with these names, of the object that is the message's value.
#[inline(always)]
pub fn fields<'a, const N: usize>(
    message: &Message<'a>,
    names: [&'static str; N],
) -> Result<[Field<'a>; N], String> {
    if let Some(text) = message.json_text()
        && let Some(values) = FlatObject::pick(text, names)
    {
        return Ok(flat_fields(names, values));
    }
    unusual_fields(message, names)
}

/// The fields with these names and values.
#[inline(always)]
pub fn flat_fields<'a, const N: usize>(
    names: [&'static str; N],
    values: [Option<FlatValue<'a>>; N],
) -> [Field<'a>; N] {
    let mut fields = [Field { name: "", value: None }; N];
    for at in 0..N {
        fields[at] = Field { name: names[at], value: values[at].map(Value::Flat) };
    }
    fields
}

/// The same for values that were read by a schema, or by their paths.
#[inline(always)]
pub fn read_fields<'a, const N: usize>(
    names: [&'static str; N],
    values: &[Option<JsonField<'a>>],
) -> [Field<'a>; N] {
    let value = |field| match field {
        JsonField::Text(text) => Value::Flat(Plain(text)),
        JsonField::Whole(number) => Value::Flat(Whole(number)),
        JsonField::Json(text) => Value::Json(text),
        JsonField::Object => Value::Json("{}"),
    };
    std::array::from_fn(|at| Field { name: names[at], value: values[at].map(value) })
}

#[cold]
#[inline(never)]
fn unusual_fields<'a, const N: usize>(
    message: &Message<'a>,
    names: [&'static str; N],
) -> Result<[Field<'a>; N], String> {
    let value = message.json().filter(|it| !it.is_empty()).ok_or("the value is null or empty")?;
    let text = str::from_utf8(value).map_err(|_| not_utf8(message))?;
    let mut fields = names.map(|name| Field { name, value: None });
    parse(text, &mut fields).map(|()| fields)
}

#[cold]
fn not_utf8(message: &Message<'_>) -> &'static str {
    match message.value {
        Some([0xff, 0xfe, ..] | [0xfe, 0xff, ..]) => "the value is UTF-16, not UTF-8",
        Some([0, ..]) => "the value is not UTF-8; it may be a schema registry's Avro or Protobuf",
        _ => "the value is not UTF-8",
    }
}

#[cold]
fn parse<'a>(text: &'a str, fields: &mut [Field<'a>]) -> Result<(), String> {
    let mut parser = serde_json::Deserializer::from_str(text);
    parser.deserialize_map(Object(fields)).map_err(|error| match error.is_data() {
        // Here the parser's own message may quote any amount of the value.
        true => "the value is not a JSON object".into(),
        false => format!("bad JSON: {error}"),
    })?;
    parser.end().map_err(|error| format!("bytes follow the object, at column {}", error.column()))
}

impl<'a> Field<'a> {
    #[inline]
    pub fn is_true(self) -> bool {
        matches!(self.value, Some(Value::Json("true")))
    }

    /// A field that may be `true`, and is otherwise `false` or [not given](Field::if_given).
    pub fn flag(self) -> Result<bool, String> {
        let Some(field) = self.if_given() else { return Ok(false) };
        match field.value {
            Some(Value::Json("false")) => Ok(false),
            Some(Value::Json("true")) => Ok(true),
            _ => Err(field.error("is neither true nor false")),
        }
    }

    /// The same field, as if the object lacked it.
    pub fn ignored(self) -> Self {
        Self { value: None, ..self }
    }

    /// The field, unless it is missing, null or an empty string, which is how Protobuf leaves one out.
    pub fn if_given(self) -> Option<Self> {
        let is_absent =
            matches!(self.value?, Value::Flat(Plain("")) | Value::Json("null" | "\"\""));
        (!is_absent).then_some(self)
    }

    /// A whole number from `-max` to `max`.
    pub fn signed_number(self, max: u64) -> Result<i64, String> {
        let quoted = if let Value::Json(text) = self.required()? { string(text) } else { None };
        let value = quoted.as_deref().map_or(self.required()?, |text| Value::Flat(Plain(text)));
        let magnitude = match value {
            Value::Flat(Plain(text)) => text.strip_prefix('-').map(|it| Value::Flat(Plain(it))),
            Value::Json(text) => text.strip_prefix('-').map(Value::Json),
            Value::Flat(Whole(_)) => None,
        };
        let Some(magnitude) = magnitude else { return Ok(self.number(max)? as i64) };
        let magnitude = Field { value: Some(magnitude), name: self.name };
        Ok(-(magnitude.unusual_number(max, "is below -")? as i64))
    }

    /// A whole number from 0 to `max`.
    #[inline(always)]
    pub fn number(self, max: u64) -> Result<u64, String> {
        match self.value {
            Some(Value::Flat(Whole(number))) if number <= max => Ok(number),
            _ => self.unusual_number(max, "is over "),
        }
    }

    /// A string may have only digits, since in some countries `"1.000"` is a thousand.
    #[cold]
    fn unusual_number(self, max: u64, too_large: &str) -> Result<u64, String> {
        let number = match self.required()? {
            Value::Flat(Whole(number)) => Ok(number),
            Value::Json(text) if matches!(text.as_bytes()[0], b'-' | b'0'..=b'9') => {
                whole_number(text)
            }
            Value::Flat(Plain(text)) if is_digits(text) => whole_number(text),
            Value::Flat(Plain(_)) => return Err(self.error(NOT_A_NUMBER)),
            Value::Json(text) => {
                let digits = string(text).filter(|text| is_digits(text));
                whole_number(&digits.ok_or_else(|| self.error(NOT_A_NUMBER))?)
            }
        };
        match number {
            Ok(number) if number <= max => Ok(number),
            Ok(_) | Err(NotWhole::TooLarge) => Err(self.error(format_args!("{too_large}{max}"))),
            Err(NotWhole::Negative) => Err(self.error("is negative")),
            Err(NotWhole::Fractional) => Err(self.error("is not a whole number")),
        }
    }

    /// A string of 1 to [`MAX_ID_BYTES`], or a number that has only digits.
    #[inline(always)]
    pub fn id(self) -> Result<Id, String> {
        match self.value {
            Some(Value::Flat(Plain(text))) if (1..=MAX_ID_BYTES).contains(&text.len()) => {
                Ok(Id::new(text))
            }
            _ => self.text(MAX_ID_BYTES),
        }
    }

    /// The same for an id that is not needed.
    #[inline(always)]
    pub fn check_id(self) -> Result<(), String> {
        match self.value {
            Some(Value::Flat(Plain(text))) if (1..=MAX_ID_BYTES).contains(&text.len()) => Ok(()),
            _ => self.text(MAX_ID_BYTES).map(drop),
        }
    }

    /// The same for a string of up to so many bytes.
    #[cold]
    pub fn text(self, max_bytes: usize) -> Result<Id, String> {
        let id = match self.required()? {
            Value::Flat(Plain(text)) => Id::new(text),
            Value::Flat(Whole(number)) => Id::new(itoa::Buffer::new().format(number)),
            Value::Json(text) if is_digits(text) => Id::new(text),
            Value::Json(text) if text.starts_with('"') => {
                string(text).ok_or_else(|| self.error("has half of a surrogate pair"))?
            }
            Value::Json(_) => {
                return Err(self.error("is neither a string nor a number of digits alone"));
            }
        };
        match id.len() {
            0 => Err(self.error("is empty")),
            bytes if bytes <= max_bytes => Ok(id),
            bytes => Err(self.error(format_args!("has {bytes} bytes, over {max_bytes}"))),
        }
    }

    fn required(self) -> Result<Value<'a>, String> {
        match self.value {
            None => Err(self.error("is missing")),
            Some(Value::Json("null")) => Err(self.error("is null")),
            Some(value) => Ok(value),
        }
    }

    fn error(self, cause: impl fmt::Display) -> String {
        format!("{} {cause}", self.name)
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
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
            let Some(name) = string(name.get()) else { continue };
            if let Some(field) = self.0.iter_mut().find(|field| *field.name == *name) {
                field.value = Some(Value::Json(value.get()));
            }
        }
        Ok(())
    }
}

/// The string that sound JSON text stands for, if it is one.
fn string(text: &str) -> Option<Id> {
    match text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(plain) if !plain.contains('\\') => Some(Id::new(plain)),
        _ => serde_json::from_str(text).ok(),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const NAMES: [&str; 3] = ["ts", "heartbeat", "id"];

    /// An object of fields that are each on one side or the other of a limit of rule 7.
    fn near_miss(rng: &mut SmallRng) -> String {
        let names = ["ts", "ts", "id", "id", "heartbeat", "t\\u0073", "tsx", "", "é"];
        let odd = "-0 -1 00 01 1.0 1e2 1E2 1. true truex null [] {} {\"ts\":1} \"\\ud800\" \"\\n\"";
        let mut text = String::from("{");
        for _ in 0..rng.random_range(1..5) {
            let value = match rng.random_range(0..10) {
                0 => odd.split(' ').nth(rng.random_range(0..16)).unwrap().to_string(),
                1 => format!("\"{}\"", "é".repeat(rng.random_range(255..258))),
                2 => format!("\"{}\"", "a".repeat(rng.random_range(0..67))),
                3 => "9".repeat(rng.random_range(17..22)),
                4 => (1_000_000_000 + rng.random_range(-1..2)).to_string(),
                5 => ((1_u128 << rng.random_range(63..65)) - rng.random_range(0..2)).to_string(),
                6 => format!("\"{}\"", "1".repeat(rng.random_range(1..22))),
                7 => format!("\"{}\"", ["007", "1.0", "-1", " 1", "1e3"][rng.random_range(0..5)]),
                _ => rng.random_range(0..20).to_string(),
            };
            text += &format!("\"{}\":{value},", names[rng.random_range(0..names.len())]);
        }
        let mut text = Vec::from_iter(text.trim_end_matches(',').chars().chain(['}']));
        let strays = Vec::from_iter("\"\\{}:,   \t\n\0\x1f\x7f01.-".chars());
        for _ in 0..rng.random_range(0..3) {
            let at = rng.random_range(0..=text.len());
            let gone = at..text.len().min(at + usize::from(rng.random_ratio(1, 4)));
            text.splice(gone, [strays[rng.random_range(0..strays.len())]]);
        }
        // A zero at the start would be a schema registry's, which neither parser sees.
        String::from_iter(text).trim_start_matches('\0').into()
    }

    #[test]
    fn every_field_is_judged_as_if_only_the_full_parser_had_read_it() {
        let judge = |field: Field<'_>| {
            let numbers = [1_000_000_000, i64::MAX as u64].map(|max| field.number(max));
            (field.is_true(), field.id(), numbers)
        };
        let (mut rng, mut quick) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..300_000 {
            let text = near_miss(&mut rng);
            let value = Some(text.as_bytes());
            let message = Message {
                key: None,
                headers: Default::default(),
                value,
                partition: 0,
                offset: 0,
                logged: 0,
            };
            let mut full = NAMES.map(|name| Field { name, value: None });
            let expected = parse(&text, &mut full).map(|()| full.map(judge));
            assert_eq!(fields(&message, NAMES).map(|all| all.map(judge)), expected, "{text}");
            quick += u32::from(FlatObject::pick(&text, NAMES).is_some());
        }
        assert!(quick > 30_000, "{quick}");
    }
}
