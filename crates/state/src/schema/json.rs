//! Stored values as JSON, and keys from text, by their shapes alone.
//!
//! The JSON is what serde would make of the job's own type, unless that type is stored in one way and shown
//! to people in another.

use std::io::Write;
use std::str::FromStr;

use serde::Serialize;
use serde_json::Value;

use super::shape::{Container, Leaf, Shape};
use crate::encoding::{Data, DecodeError, put, take};
use crate::packed::Packed;

/// Calls a generic function with the type of a leaf that is a number, a flag or text.
macro_rules! with_type {
    ($leaf:expr, $function:ident $arguments:tt, $($other:pat => $result:expr),*) => {
        match $leaf {
            Leaf::Bool => $function::<bool> $arguments,
            Leaf::U8 => $function::<u8> $arguments,
            Leaf::I8 => $function::<i8> $arguments,
            Leaf::U16 | Leaf::U32 | Leaf::U64 | Leaf::U128 => $function::<u128> $arguments,
            Leaf::I16 | Leaf::I32 | Leaf::I64 | Leaf::I128 => $function::<i128> $arguments,
            Leaf::F32 => $function::<f32> $arguments,
            Leaf::F64 => $function::<f64> $arguments,
            Leaf::Char | Leaf::Text => $function::<String> $arguments,
            $($other => $result),*
        }
    };
}

impl Shape {
    /// Takes one value from the front of `input`, and adds it to `out` as JSON.
    pub fn take_as_json(&self, input: &mut &[u8], out: &mut Vec<u8>) -> Result<(), DecodeError> {
        match self {
            Self::Leaf(leaf) => with_type!(leaf, show(input, out),
                Leaf::Nothing => show::<()>(input, out),
                Leaf::Bytes => show::<Vec<u8>>(input, out),
                Leaf::Packed => show::<Packed>(input, out)),
            Self::Parts(container, parts) => show_parts(*container, parts, input, out),
            Self::Opaque(_) => Err(DecodeError),
        }
    }

    /// Whether a part is stored as bytes, which need not be those of its text. A `Uuid`'s are not.
    pub fn has_bytes(&self) -> bool {
        match self {
            Self::Parts(_, parts) => parts.iter().any(|(_, part)| part.has_bytes()),
            other => matches!(other, Self::Leaf(Leaf::Bytes)),
        }
    }

    /// The stored bytes of a key: a string, number or variant as it is, or a tuple or struct as JSON. None if
    /// no key can be written so.
    pub fn encode_key(&self, text: &str) -> Option<Vec<u8>> {
        let (container, parts) = match self {
            Self::Leaf(leaf) => {
                return with_type!(leaf, parse(text),
                    Leaf::Nothing => (text == "null").then(Vec::new),
                    Leaf::Bytes => Some(encoded(&text)),
                    Leaf::Packed => Some(encoded(&Packed::new(text)?)));
            }
            Self::Parts(container, parts) => (container, parts),
            Self::Opaque(_) => return None,
        };
        let json = || serde_json::from_str::<Value>(text).ok();
        let part = |shape: &Self, value: &Value| match value {
            Value::String(text) => shape.encode_key(text),
            other => shape.encode_key(&other.to_string()),
        };
        let pieces: Option<Vec<_>> = match container {
            Container::Optional if text == "null" => Some(vec![vec![0]]),
            Container::Optional => Some(vec![vec![1], parts[0].1.encode_key(text)?]),
            Container::Enum => (0_u32..).zip(parts).find_map(|(number, (step, shape))| {
                let rest = match shape {
                    Self::Leaf(Leaf::Nothing) => (name(step) == text).then(Vec::new),
                    _ => part(shape, json()?.get(name(step))?),
                };
                Some(vec![encoded(&number), rest?])
            }),
            Container::Tuple => {
                let json = json()?;
                let items = json.as_array().filter(|items| items.len() == parts.len())?;
                parts.iter().zip(items).map(|((_, shape), item)| part(shape, item)).collect()
            }
            Container::Struct => {
                let json = json()?;
                parts.iter().map(|(step, shape)| part(shape, json.get(name(step))?)).collect()
            }
            Container::List => {
                let json = json()?;
                let items = json.as_array()?.iter().map(|item| part(&parts[0].1, item));
                [Some(encoded(&items.len()))].into_iter().chain(items).collect()
            }
            Container::Map => None,
        };
        Some(pieces?.concat())
    }
}

fn name(step: &str) -> &str {
    step.trim_start_matches(['.', ':'])
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    put(&mut bytes, value);
    bytes
}

fn parse<T: FromStr + Serialize>(text: &str) -> Option<Vec<u8>> {
    Some(encoded(&text.parse::<T>().ok()?))
}

fn write_json(out: impl Write, value: &impl Serialize) {
    serde_json::to_writer(out, value).expect("plain values are JSON");
}

fn show<T: Data>(input: &mut &[u8], out: &mut Vec<u8>) -> Result<(), DecodeError> {
    take::<T>(input).map(|value| write_json(out, &value))
}

fn show_parts(
    container: Container,
    parts: &[(String, Shape)],
    input: &mut &[u8],
    out: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    let mut order = container.open(parts.len(), input)?.map(|at| &parts[at]).peekable();
    let [open, close] = match (container, order.peek()) {
        (Container::Optional, None) => return show::<()>(input, out),
        (Container::Optional, Some((_, shape))) => return shape.take_as_json(input, out),
        (Container::Enum, Some((step, Shape::Leaf(Leaf::Nothing)))) => {
            write_json(out, &name(step));
            return Ok(());
        }
        (Container::List | Container::Tuple, _) => *b"[]",
        (Container::Map | Container::Struct | Container::Enum, _) => *b"{}",
    };
    out.push(open);
    for (number, (step, shape)) in order.enumerate() {
        let is_after_key = container == Container::Map && number % 2 == 1;
        out.extend((number > 0).then_some(if is_after_key { b':' } else { b',' }));
        if matches!(container, Container::Struct | Container::Enum) {
            write_json(&mut *out, &name(step));
            out.push(b':');
        }
        let start = out.len();
        shape.take_as_json(input, out)?;
        if container == Container::Map && !is_after_key && out[start] != b'"' {
            let key = out.split_off(start);
            write_json(&mut *out, &String::from_utf8_lossy(&key));
        }
    }
    out.push(close);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ops::{Bound, Range};
    use std::sync::LazyLock;

    use proptest::prelude::*;

    use super::*;

    type Key =
        (u8, i8, u16, i32, u64, (bool, char, ()), Vec<String>, Option<u8>, Bound<u8>, Range<i64>);
    type Mixed = (Key, u128, i128, f32, f64, BTreeMap<u32, Result<[u8; 3], Option<String>>>);

    static KEY: LazyLock<Shape> = LazyLock::new(Shape::of_type::<(Key, Packed)>);
    static MIXED: LazyLock<Shape> = LazyLock::new(Shape::of_type::<(Mixed, Packed)>);

    proptest! {
        #[test]
        fn any_value_is_shown_as_its_own_type_would_be(value: Mixed, id in ".{1,40}") {
            let (value, mut json) = ((value, Packed::new(&id).unwrap()), Vec::new());
            MIXED.take_as_json(&mut &encoded(&value)[..], &mut json).unwrap();
            prop_assert_eq!(String::from_utf8(json).unwrap(), serde_json::to_string(&value).unwrap());
        }

        #[test]
        fn any_key_is_found_from_its_json_and_other_text_is_no_key(key: Key, text in ".{1,40}") {
            let key = (key, Packed::new(&text).unwrap());
            prop_assert_eq!(KEY.encode_key(&serde_json::to_string(&key).unwrap()), Some(encoded(&key)));
            prop_assert_eq!(KEY.encode_key(&text), None);
        }
    }
}
