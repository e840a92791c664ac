//! Rows as JSON objects. Numbers are read from their text, so a decimal loses no digit.

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

use super::{Fault, Type, Value, cast};

/// A column that is a field of a stream's records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Field {
    pub name: String,
    pub ty: Type,
    pub is_required: bool,
}

impl Field {
    /// The value of this field's JSON text.
    pub fn read(&self, json: &str) -> Result<Value, Fault> {
        let value = match (json.as_bytes()[0], self.ty) {
            (b'n', _) => Ok(Value::Null),
            (b'"', _) => unquote(json).and_then(|text| cast::parse(&text, self.ty)),
            (b'-' | b'0'..=b'9', Type::Date | Type::Timestamp) => Err(
                "a number does not say whether it is seconds or milliseconds. Declare the field \
                 BIGINT, and add a column `AS TO_TIMESTAMP_LTZ(field, 3)`, or 0 for seconds"
                    .into(),
            ),
            _ => cast::parse(json, self.ty),
        };
        value.map_err(|fault| format!("field {}: {fault}", self.name))
    }

    pub fn check(&self, value: &Value) -> Result<(), Fault> {
        match self.is_required && value.is_null() {
            true => Err(format!("{} must not be null", self.name)),
            false => Ok(()),
        }
    }
}

fn unquote(json: &str) -> Result<Cow<'_, str>, Fault> {
    match json.contains('\\') {
        true => serde_json::from_str(json).map(Cow::Owned).map_err(|error| error.to_string()),
        false => Ok(json[1..json.len() - 1].into()),
    }
}

/// Visits the name and the JSON text of each field of an object.
pub(crate) fn for_each_field<'a>(
    json: &'a str,
    visit: impl FnMut(&str, &'a str),
) -> Result<(), Fault> {
    #[derive(Deserialize)]
    struct Name<'a>(#[serde(borrow)] Cow<'a, str>);
    struct Fields<F>(F);

    impl<'a, F: FnMut(&str, &'a str)> Visitor<'a> for Fields<F> {
        type Value = ();

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a JSON object")
        }

        fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<(), A::Error> {
            while let Some((name, value)) = map.next_entry::<Name<'a>, &'a RawValue>()? {
                (self.0)(&name.0, value.get());
            }
            Ok(())
        }
    }

    let mut reader = serde_json::Deserializer::from_str(json);
    reader.deserialize_map(Fields(visit)).and_then(|()| reader.end()).map_err(|it| it.to_string())
}

/// The text of the scalar that these names and indexes lead to.
pub(crate) fn scalar_at(json: &str, path: &[String]) -> Option<Value> {
    let mut json = serde_json::from_str::<&RawValue>(json).ok()?.get();
    for step in path {
        json = match step.strip_suffix(']') {
            Some(index) => serde_json::from_str::<Vec<&RawValue>>(json)
                .ok()?
                .get(index.parse::<usize>().ok()?)?
                .get(),
            None => {
                let mut found = None;
                for_each_field(json, |name, value| {
                    found = (name == step).then_some(value).or(found)
                })
                .ok()?;
                found?
            }
        };
    }
    match json.as_bytes()[0] {
        b'n' | b'{' | b'[' => None,
        b'"' => unquote(json).ok().map(Value::text),
        _ => Some(Value::text(json)),
    }
}

pub(crate) fn write_object<'a>(
    fields: impl Iterator<Item = (&'a Field, &'a Value)>,
) -> Result<String, Fault> {
    let mut out = String::with_capacity(32 * fields.size_hint().0);
    out.push('{');
    for (field, value) in fields {
        field.check(value)?;
        if out.len() > 1 {
            out.push(',');
        }
        write_string(&field.name, &mut out);
        out.push(':');
        match value {
            Value::Null => out += "null",
            Value::Boolean(value) => out += if *value { "true" } else { "false" },
            _ if !field.ty.is_number() => write_string(&cast::format(value, field.ty)?, &mut out),
            Value::Integer(value) => out += itoa::Buffer::new().format(*value),
            _ => out += &cast::format(value, field.ty)?,
        }
    }
    Ok(out + "}")
}

fn write_string(text: &str, out: &mut String) {
    match text.bytes().fold(false, |found, it| found | matches!(it, ..b' ' | b'"' | b'\\')) {
        true => out.push_str(&serde_json::Value::from(text).to_string()),
        false => out.extend(["\"", text, "\""]),
    }
}
