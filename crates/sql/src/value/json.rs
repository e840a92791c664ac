//! Rows as JSON objects. Numbers are read from their text, so a decimal loses no digit.

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use tagline_batch::KeyFormat;
use tagline_stream::JsonField;

use super::{Fault, Type, Value, cast, decimal, time};
use crate::names::is_same_name;

const MAX_KEY_BYTES: usize = 1 << 20;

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
        read(json, self.ty).map_err(|fault| format!("field {}: {fault}", self.name))
    }

    /// The same for a value that has been taken out of its text, if it fits.
    #[inline(always)]
    pub fn read_into(&self, json: JsonField<'_>, value: &mut Value) -> Option<()> {
        match (json, self.ty) {
            (JsonField::Whole(number), Type::Integer(bits)) if number >> (bits - 1) == 0 => {
                *value = Value::Integer(number as i64);
            }
            (JsonField::Text(text), Type::Text) => *value = Value::text(text),
            (JsonField::Text(text), Type::Timestamp | Type::Zoned(_)) => {
                *value = Value::Integer(time::parse(text)?)
            }
            (JsonField::Text(text), ty) => *value = cast::parse(text, ty).ok()?,
            (JsonField::Whole(number), _) => {
                *value = self.read(itoa::Buffer::new().format(number)).ok()?
            }
            (JsonField::Json(text), _) if !text.is_empty() => *value = self.read(text).ok()?,
            _ => return None,
        }
        Some(())
    }

    #[inline]
    pub fn check(&self, value: &Value) -> Result<(), Fault> {
        match self.is_required && value.is_null() {
            true => Err(format!("{} must not be null", self.name)),
            false => Ok(()),
        }
    }
}

/// The value of a JSON text.
#[inline]
pub(super) fn read(json: &str, ty: Type) -> Result<Value, Fault> {
    match (json.as_bytes()[0], ty) {
        (b'n', _) => Ok(Value::Null),
        (b'"', _) => unquote(json).and_then(|text| cast::parse(&text, ty)),
        (b'-' | b'0'..=b'9', _) if ty.is_instant() => {
            Err("a number does not say whether it is seconds or milliseconds. Declare the field \
                 BIGINT, and add a column `AS TO_TIMESTAMP_LTZ(field, 3)`, or 0 for seconds"
                .into())
        }
        _ => cast::parse(json, ty),
    }
}

/// Adds a value as JSON.
#[inline(always)]
pub(super) fn write(value: &Value, ty: Type, out: &mut String) -> Result<(), Fault> {
    match (value, ty) {
        (Value::Integer(value), Type::Integer(_)) => {
            out.push_str(itoa::Buffer::new().format(*value))
        }
        (Value::Text(json), Type::Nested(_)) => out.push_str(json),
        (Value::Text(text), _) => write_string(text, out),
        (&Value::Integer(ms), Type::Timestamp | Type::Zoned(_)) => {
            out.push('"');
            time::write(ms, out)?;
            out.push('"');
        }
        (&Value::Decimal(digits), ty) => decimal::write(digits, ty.scale(), out),
        (Value::Null, _) => out.push_str("null"),
        (Value::Boolean(value), _) => out.push_str(if *value { "true" } else { "false" }),
        (value, ty) if ty.is_number() => out.push_str(&cast::format(value, ty)?),
        (value, ty) => write_string(&cast::format(value, ty)?, out),
    }
    Ok(())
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

/// Writes some columns of rows as JSON objects.
#[derive(Clone)]
pub(crate) struct RowWriter {
    /// Each column's place in a row, its field, and the text before its value.
    columns: Vec<(usize, Field, String)>,
    key_format: Option<KeyFormat>,
}

impl RowWriter {
    pub fn new(columns: impl IntoIterator<Item = (usize, Field)>) -> Self {
        let columns = columns.into_iter().enumerate().map(|(number, (at, field))| {
            let mut before = String::from(if number == 0 { '{' } else { ',' });
            write_string(&field.name, &mut before);
            (at, field, before + ":")
        });
        Self { columns: columns.collect(), key_format: None }
    }

    pub fn with_key_format(self, key_format: Option<KeyFormat>) -> Self {
        Self { key_format, ..self }
    }

    /// Replaces `out` with the row's object.
    pub fn write(&self, row: &[Value], out: &mut String) -> Result<(), Fault> {
        out.clear();
        for (at, field, before) in &self.columns {
            out.push_str(before);
            field.check(&row[*at])?;
            write(&row[*at], field.ty, out)?;
        }
        out.push('}');
        Ok(())
    }

    /// The same for a record's key, which by default is the bare value if it has one column.
    pub fn write_key(&self, row: &[Value], out: &mut String) -> Result<(), Fault> {
        match &self.columns[..] {
            [(at, field, _)] if self.key_format != Some(KeyFormat::Json) => {
                write_bare(&row[*at], field, out)?
            }
            _ => self.write(row, out)?,
        }
        if out.len() <= MAX_KEY_BYTES { Ok(()) } else { Err("the key has over 1 MiB".into()) }
    }

    /// The row for which it writes this key, if that has no other columns. The fields may be spaced and ordered in any way.
    pub fn read_key(&self, key: &str) -> Result<Vec<Value>, Fault> {
        if let [(_, field, _)] = &self.columns[..]
            && self.key_format != Some(KeyFormat::Json)
        {
            return Ok(vec![cast::parse(key, field.ty)?]);
        }
        let (mut given, mut row) = (Vec::new(), vec![Value::Null; self.columns.len()]);
        for_each_field(key, |name, json| given.push((name.to_owned(), json)))?;
        for (at, field, _) in &self.columns {
            let named = given.iter().filter(|it| is_same_name(&it.0, &field.name));
            let found = named.max_by_key(|it| it.0 == field.name);
            row[*at] = field.read(found.ok_or_else(|| format!("{} is missing", field.name))?.1)?;
        }
        Ok(row)
    }
}

fn write_bare(value: &Value, field: &Field, out: &mut String) -> Result<(), Fault> {
    field.check(value)?;
    out.clear();
    match (value, field.ty) {
        (Value::Integer(value), Type::Integer(_)) => {
            out.push_str(itoa::Buffer::new().format(*value))
        }
        (value, ty) => out.push_str(&cast::format(value, ty.in_utc())?),
    }
    Ok(())
}

#[inline]
pub(crate) fn needs_escapes(text: &str) -> bool {
    text.bytes().fold(false, |found, it| found | (it < b' ') | (it == b'"') | (it == b'\\'))
}

#[inline]
pub(super) fn write_string(text: &str, out: &mut String) {
    if needs_escapes(text) {
        return out.push_str(&serde_json::Value::from(text).to_string());
    }
    out.push('"');
    out.push_str(text);
    out.push('"');
}
