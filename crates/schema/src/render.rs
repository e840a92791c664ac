//! Writes a value as the JSON that it would have been.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use tagline_batch::{Field, Reading, plain_text};

use crate::DecodeError;
use crate::layout::{Key, Layout, Pass, Result, Time, Unit, Value, text};

/// The value in the form in which columns give it.
#[inline(always)]
pub(crate) fn field<'a>(
    layout: &'a impl Layout,
    value: Value<'a>,
    reading: &Reading,
    pass: &Pass<'a>,
) -> Result<Field<'a>> {
    const WHOLE_LIMIT: u64 = 10_u64.pow(18);
    Ok(match simplify(value, reading)? {
        Value::Text(bytes) if let Some(text) = plain(bytes) => Field::Text(text),
        Value::Signed(number) if (number as u64) < WHOLE_LIMIT => Field::Whole(number as u64),
        Value::Unsigned(number) if number < WHOLE_LIMIT => Field::Whole(number),
        Value::Null => Field::Json("null"),
        Value::Bool(it) => Field::Json(if it { "true" } else { "false" }),
        Value::Json(json) => Field::Json(json),
        value => Field::Json(in_arena(layout, value, reading, pass)?),
    })
}

/// The text, if it is UTF-8 and needs no escapes.
#[inline(always)]
fn plain(bytes: &[u8]) -> Option<&str> {
    const ONES: u64 = u64::MAX / 0xff;
    let below = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word;
    let equal = |word: u64, byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
    let flags = |word: &[u8; 8]| {
        let word = u64::from_le_bytes(*word);
        below(word, 0x20) | equal(word, b'"') | equal(word, b'\\')
    };
    let is_plain = match bytes.last_chunk() {
        Some(last) => {
            let words = bytes.as_chunks().0.iter();
            words.fold(flags(last), |all, word| all | flags(word)) & (ONES * 0x80) == 0
        }
        None => !bytes.iter().any(|byte| matches!(byte, ..0x20 | b'"' | b'\\')),
    };
    str::from_utf8(bytes).ok().filter(|_| is_plain)
}

#[inline(never)]
fn in_arena<'a>(
    layout: &'a impl Layout,
    value: Value<'a>,
    reading: &Reading,
    pass: &Pass<'a>,
) -> Result<&'a str> {
    let mut json = Vec::new();
    write(layout, value, reading, pass, &mut json, pass.json_bytes_left.get())?;
    pass.json_bytes_left.update(|it| it - json.len());
    Ok(pass.arena.alloc_str(text(&json)?))
}

/// Makes a plain number or text of a value that is read as one.
#[inline(always)]
fn simplify<'a>(value: Value<'a>, reading: &Reading) -> Result<Value<'a>> {
    Ok(match (value, reading) {
        (Value::Symbol(_, number), Reading::Number) => Value::Signed(number.into()),
        (Value::Symbol(name, _), _) => Value::Text(name.as_bytes()),
        (Value::Time(time), Reading::Number)
        | (Value::ConnectsTime(time), Reading::Number | Reading::Plain | Reading::Text) => {
            Value::Signed(time.count)
        }
        (Value::Time(time) | Value::ConnectsTime(time), Reading::Milliseconds) => {
            let Time { unit, count, .. } = time;
            Value::Signed(match unit {
                Unit::Days => count.checked_mul(86_400_000).ok_or(DecodeError::OutOfRange)?,
                Unit::Millis => count,
                Unit::Micros => count.div_euclid(1_000),
                Unit::Nanos => count.div_euclid(1_000_000),
            })
        }
        _ => value,
    })
}

/// Appends the value, and fails once `out` is longer than `limit`.
pub(crate) fn write<'a>(
    layout: &'a impl Layout,
    value: Value<'a>,
    reading: &Reading,
    pass: &Pass<'a>,
    out: &mut Vec<u8>,
    limit: usize,
) -> Result<()> {
    match simplify(value, reading)? {
        Value::Null => out.extend_from_slice(b"null"),
        Value::Bool(it) => put(it, out),
        Value::Signed(it) => put(it, out),
        Value::Unsigned(it) => put(it, out),
        Value::Float(it) if it.is_finite() => put(it, out),
        Value::Double(it) if it.is_finite() => put(it, out),
        Value::Float(it) => put(name_of_non_finite(it.into()), out),
        Value::Double(it) => put(name_of_non_finite(it), out),
        Value::Text(it) => put(text(it)?, out),
        Value::Symbol(it, _) => put(it, out),
        Value::Bytes(it) if *reading == Reading::Bytes => put(plain_text::hex(it), out),
        Value::Bytes(it) => put(STANDARD.encode(it), out),
        Value::Uuid(it) => {
            let uuid = uuid::Uuid::from_slice(it).or(Err(DecodeError::OutOfRange))?;
            put(&*uuid.hyphenated().encode_lower(&mut uuid::Uuid::encode_buffer()), out);
        }
        Value::Decimal(unscaled, scale) => {
            let number = scale.try_into().ok().and_then(|it| plain_text::decimal(unscaled, it));
            out.extend_from_slice(number.ok_or(DecodeError::OutOfRange)?.as_bytes());
        }
        // A time outside the years 1 to 9999 often stands for "never", and need not spoil its record.
        Value::Time(time) | Value::ConnectsTime(time) => match time.iso_8601() {
            Some(text) => put(text, out),
            // A column of times takes any number for milliseconds.
            None if *reading == Reading::Time && time.unit != Unit::Millis => {
                return Err(DecodeError::OutOfRange);
            }
            None => put(time.count, out),
        },
        Value::Json(json) => out.extend_from_slice(json.as_bytes()),
        Value::Nested(nested)
            if layout.is_scaled_decimal(nested.ty) && *reading == Reading::Number =>
        {
            let (mut unscaled, mut scale) = (&[][..], 0);
            layout.members(nested, None, pass, |_, part| {
                match part {
                    Value::Signed(it) => scale = it,
                    Value::Bytes(it) => unscaled = it,
                    _ => return Err(DecodeError::Malformed),
                }
                Ok(())
            })?;
            write(layout, Value::Decimal(unscaled, scale), reading, pass, out, limit)?;
        }
        Value::Nested(nested) => match layout.as_json(nested) {
            Some(json) => out.extend_from_slice(json),
            None => {
                let brackets = if nested.is_array { b"[]" } else { b"{}" };
                out.push(brackets[0]);
                let start = out.len();
                layout.members(nested, None, pass, |key, member| {
                    out.extend((out.len() > start).then_some(b','));
                    let Key::Name(name) = key else {
                        return write(layout, member, reading, pass, out, limit);
                    };
                    put(name, out);
                    out.push(b':');
                    write(layout, member, reading.of_member(name), pass, out, limit)
                })?;
                out.push(brackets[1]);
            }
        },
    }
    if out.len() > limit { Err(DecodeError::TooLarge) } else { Ok(()) }
}

pub(crate) fn put(scalar: impl Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(out, &scalar).expect("a vector takes any scalar");
}

/// The names that Protobuf's JSON, Flink and Postgres all use.
fn name_of_non_finite(number: f64) -> &'static str {
    match number {
        f64::INFINITY => "Infinity",
        f64::NEG_INFINITY => "-Infinity",
        _ => "NaN",
    }
}
