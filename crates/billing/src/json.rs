//! Picking named fields out of a JSON object, without allocating.
//!
//! The whole value must be sound JSON, however deeply nested, but a field is judged only when it is
//! asked for: a heartbeat may carry anything. Of a repeated name, the last counts.

use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use tagline_stream::Message;

use crate::events::Id;
use crate::flat::{self, Value};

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
    let value = message.value.filter(|it| !it.is_empty()).ok_or("the value is null or empty")?;
    let text = str::from_utf8(value).map_err(|_| "the value is not UTF-8")?;
    let mut values = [None; N];
    let quickly = flat::read(
        text,
        #[inline(always)]
        |name, value| {
            if let Some(at) = names.iter().position(|it| it.as_bytes() == name) {
                values[at] = Some(value);
            }
        },
    );
    let mut fields = std::array::from_fn(|at| Field { name: names[at], value: values[at] });
    // The full parser sets again whatever the quick one had found before it gave up.
    quickly.map_or_else(|| parse(text, &mut fields), Ok).map(|()| fields)
}

#[cold]
fn parse<'a>(text: &'a str, fields: &mut [Field<'a>]) -> Result<(), String> {
    let mut parser = serde_json::Deserializer::from_str(text);
    let parsed = parser.deserialize_map(Object(fields)).and_then(|()| parser.end());
    // The parser's own message may quote any amount of the value.
    parsed.map_err(|error| format!("not one JSON object: see column {}", error.column()))
}

impl Field<'_> {
    #[inline]
    pub fn is_true(self) -> bool {
        matches!(self.value, Some(Value::Json("true")))
    }

    #[inline(always)]
    pub fn number(self, max: u64) -> Result<u64, String> {
        let number = match self.value {
            Some(Value::Whole(number)) => Some(number),
            // Signed, because `-0` is an integer in range.
            Some(Value::Json(text)) => text.parse::<i64>().ok().and_then(|it| it.try_into().ok()),
            _ => None,
        };
        let number = number.filter(|&number| number <= max);
        number.ok_or_else(|| self.error(format_args!("an integer from 0 to {max}")))
    }

    #[inline(always)]
    pub fn id(self) -> Result<Id, String> {
        let id = match self.value {
            Some(Value::Plain(text)) => Some(Id::new(text)),
            Some(Value::Json(text)) => string(text),
            _ => None,
        };
        let id = id.filter(|id| (1..=512).contains(&id.len()));
        id.ok_or_else(|| self.error(format_args!("a string of 1 to 512 bytes")))
    }

    #[cold]
    fn error(self, expected: fmt::Arguments<'_>) -> String {
        match self.value {
            None => format!("{} is missing", self.name),
            Some(_) => format!("{} is not {expected}", self.name),
        }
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
            let value = match rng.random_range(0..8) {
                0 => odd.split(' ').nth(rng.random_range(0..16)).unwrap().to_string(),
                1 => format!("\"{}\"", "é".repeat(rng.random_range(31..34))),
                2 => format!("\"{}\"", "a".repeat(rng.random_range(0..67))),
                3 => "9".repeat(rng.random_range(17..22)),
                4 => (1_000_000_000 + rng.random_range(-1..2)).to_string(),
                5 => ((1_u128 << rng.random_range(63..65)) - rng.random_range(0..2)).to_string(),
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
        String::from_iter(text)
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
            let message = Message { key: None, value, partition: 0, offset: 0, logged: 0 };
            let mut full = NAMES.map(|name| Field { name, value: None });
            let expected = parse(&text, &mut full).map(|()| full.map(judge));
            assert_eq!(fields(&message, NAMES).map(|all| all.map(judge)), expected, "{text}");
            quick += u32::from(flat::read(&text, |_, _| {}).is_some());
        }
        assert!(quick > 30_000, "{quick}");
    }
}
