//! Writes JSON as Avro or Protobuf. It is the inverse of [`Decoder::to_json`](crate::Decoder::to_json), and takes a
//! date or a time also as its number, or without an offset for UTC.

use std::borrow::Cow;
use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use jiff::Timestamp;
use prost_reflect::MessageDescriptor;
use serde::Deserialize;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;
use smallvec::SmallVec;
use tagline_batch::varint;

use crate::avro::Avro;
use crate::{Decoder, Parsed, SchemaError, Source, protobuf, with_entries_last};

/// Writes records of one type, each in Confluent's frame.
#[derive(Debug)]
pub struct Encoder {
    frame: Vec<u8>,
    ty: Target,
}

#[derive(Debug)]
enum Target {
    Avro(Avro),
    Protobuf(MessageDescriptor),
}

/// Why a value does not fit its schema. It names the field, and never quotes the value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct EncodeError(pub(crate) String);

pub(crate) type Result<T, E = EncodeError> = std::result::Result<T, E>;

impl EncodeError {
    pub(crate) fn expected(what: &str) -> Self {
        Self(format!("it is not {what}"))
    }

    pub(crate) fn within(self, field: &str) -> Self {
        Self(format!("{field}: {}", self.0))
    }
}

impl Encoder {
    /// For the schema with this id. Only Protobuf needs the name of a `message`.
    pub fn compile(source: &Source<'_>, message: &str, id: u32) -> Result<Self, SchemaError> {
        let mut frame = [&[0], &id.to_be_bytes()[..]].concat();
        let parsed = source.parse()?;
        parsed.check()?;
        let ty = match parsed {
            Parsed::Avro(avro) => Target::Avro(avro),
            Parsed::Protobuf(file, _) => {
                let path = Decoder::compile(source)?.message_named(message);
                let (found, path) = (protobuf::message_in(&file, message).zip(path))
                    .ok_or_else(|| SchemaError(format!("the schema has no message {message}")))?;
                let last =
                    Decoder::compile(&Source { text: &with_entries_last(source.text), ..*source })?;
                if last.message_named(message).as_ref() != Some(&path) {
                    return Err(SchemaError(format!(
                        "consumers number {message} in two ways; declare it before any map or group beside it"
                    )));
                }
                let indexes = if path.indexes() == [0] { &[] } else { path.indexes() };
                varint::put(&mut frame, indexes.len() as i64);
                indexes.iter().for_each(|&it| varint::put(&mut frame, it.into()));
                Target::Protobuf(found)
            }
            Parsed::FlawedProtobuf(_) | Parsed::Json(_) => {
                return Err(SchemaError::new("only Avro and Protobuf are encoded"));
            }
        };
        Ok(Self { frame, ty })
    }

    /// Appends the record. A field that the schema lacks is an error. If it fails, `out` is as it was.
    pub fn encode(&self, json: &[u8], out: &mut Vec<u8>) -> Result<()> {
        let value = serde_json::from_slice(json).map_err(|_| EncodeError::expected("JSON"))?;
        let start = out.len();
        out.extend(&self.frame);
        let written = match &self.ty {
            Target::Avro(avro) => avro.write(Input(value), out),
            Target::Protobuf(message) => protobuf::write(message, Input(value), out),
        };
        written.inspect_err(|_| out.truncate(start))
    }
}

/// A JSON value that is being encoded.
#[derive(Clone, Copy)]
pub(crate) struct Input<'a>(pub &'a RawValue);

pub(crate) type Members<'a> = SmallVec<[(Cow<'a, str>, Input<'a>); 12]>;

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Input<'a> {
    pub fn is_null(self) -> bool {
        self.0.get() == "null"
    }

    pub fn parse<T: Deserialize<'a>>(self, what: &str) -> Result<T> {
        serde_json::from_str(self.0.get()).map_err(|_| EncodeError::expected(what))
    }

    /// A number of this type. `serde_json` may round a float to its neighbour.
    pub fn number<T: std::str::FromStr>(self) -> Result<T> {
        let out_of_range = |_| EncodeError(format!("it is no {}", std::any::type_name::<T>()));
        self.0.get().parse().map_err(out_of_range)
    }

    pub fn is_number(self) -> bool {
        self.0.get().starts_with(|it: char| it == '-' || it.is_ascii_digit())
    }

    pub fn text(self) -> Result<Cow<'a, str>> {
        self.parse("a string").map(|it: Text<'a>| it.0)
    }

    pub fn bytes(self) -> Result<Vec<u8>> {
        STANDARD.decode(&*self.text()?).map_err(|_| EncodeError::expected("base64"))
    }

    pub fn items(self) -> Result<Vec<Self>> {
        self.parse::<Vec<&RawValue>>("an array").map(|all| all.into_iter().map(Self).collect())
    }

    pub fn members(self) -> Result<Members<'a>> {
        let mut parser = serde_json::Deserializer::from_str(self.0.get());
        serde::Deserializer::deserialize_map(&mut parser, Object)
            .map_err(|_| EncodeError::expected("an object"))
    }

    /// Nanoseconds since 1970.
    pub fn time_ns(self) -> Result<i128> {
        let text = self.text()?;
        let in_utc = |_| {
            let since = text
                .parse::<jiff::civil::DateTime>()?
                .duration_since(jiff::civil::date(1970, 1, 1).into());
            Ok::<_, jiff::Error>(since.as_nanos())
        };
        let time = text.parse().map(Timestamp::as_nanosecond).or_else(in_utc);
        time.map_err(|_| EncodeError::expected("a date or a time"))
    }

    /// The number times ten to the `scale`, which must be whole.
    pub fn unscaled(self, scale: usize) -> Result<i128> {
        let (mantissa, exponent) =
            self.0.get().split_once(['e', 'E']).unwrap_or((self.0.get(), "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let fraction = fraction.trim_end_matches('0');
        let exact = || {
            let digits: i128 = [whole, fraction].concat().parse().ok()?;
            let shift =
                exponent.parse::<i64>().ok()?.checked_add(scale as i64 - fraction.len() as i64)?;
            let power = 10_i128.checked_pow(shift.unsigned_abs().try_into().ok()?)?;
            if shift < 0 {
                (digits % power == 0).then(|| digits / power)
            } else {
                digits.checked_mul(power)
            }
        };
        exact().ok_or_else(|| EncodeError::expected("a decimal of the schema's scale"))
    }
}

struct Object;

impl<'a> Visitor<'a> for Object {
    type Value = Members<'a>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Members<'a>, M::Error> {
        let mut members = Members::new();
        while let Some((Text(name), value)) = map.next_entry()? {
            members.push((name, Input(value)));
        }
        Ok(members)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use serde_json::{Value, json};

    use super::*;
    use crate::{Decoder, Format, Framed};

    const AVRO: &str = r#"{"type": "record", "name": "R", "fields": [
        {"name": "n", "type": "long"}, {"name": "x", "type": "double"}, {"name": "s", "type": ["null", "int", "string"]},
        {"name": "yes", "type": "boolean", "default": true}, {"name": "b", "type": "bytes"},
        {"name": "kind", "type": {"type": "enum", "name": "K", "symbols": ["A", "B"]}},
        {"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 2}},
        {"name": "list", "type": {"type": "array", "items": "long"}}, {"name": "by", "type": {"type": "map", "values": "R"}}]}"#;
    const PROTO: &str = r#"syntax = "proto3"; package p; import "google/protobuf/timestamp.proto";
        message Outer { message First {} message R { enum K { A = 0; B = 1; }
          sint64 n = 1; double x = 2; optional string s = 3; bool yes = 4; bytes b = 5; K kind = 6;
          google.protobuf.Timestamp at = 7; double price = 8; repeated int64 list = 9; map<string, R> by = 10; } }"#;

    fn event(rng: &mut SmallRng, depth: u32) -> Value {
        let number = |rng: &mut SmallRng| rng.random::<i64>() >> rng.random_range(0..64);
        let at = Timestamp::from_second(rng.random_range(-1 << 32..1 << 32)).unwrap();
        let by =
            (0..rng.random_range(0..=depth)).map(|it| (format!("k{it}"), event(rng, depth - 1)));
        json!({
            "by": serde_json::Map::from_iter(by), "n": number(rng), "x": f64::from(rng.random::<i16>()) / 8.0,
            "s": rng.random::<bool>().then(|| "é\"\n".repeat(rng.random_range(0..50))), "yes": rng.random::<bool>(),
            "b": STANDARD.encode(rng.random::<[u8; 5]>()), "kind": if rng.random() { "A" } else { "B" }, "at": at.to_string(),
            "price": f64::from(rng.random::<i32>() >> rng.random_range(0..32)) / 4.0,
            "list": Vec::from_iter((0..rng.random_range(0..3)).map(|_| number(rng))),
        })
    }

    #[test]
    fn a_record_decodes_to_what_was_encoded() {
        for (format, text) in [(Format::Avro, AVRO), (Format::Protobuf, PROTO)] {
            let source = Source { format, text, references: &[] };
            let (encoder, decoder) = (
                Encoder::compile(&source, "Outer.R", 7).unwrap(),
                Decoder::compile(&source).unwrap(),
            );
            for seed in 0..500 {
                let (event, mut bytes, mut json) =
                    (event(&mut SmallRng::seed_from_u64(seed), 2), Vec::new(), Vec::new());
                encoder.encode(event.to_string().as_bytes(), &mut bytes).unwrap();
                let (message, payload) = Framed::parse(&bytes).unwrap().open(format).unwrap();
                decoder.to_json(&message, payload, &mut json).unwrap();
                assert_eq!(
                    plain(serde_json::from_slice(&json).unwrap()),
                    plain(event),
                    "{format}, seed {seed}"
                );
            }
        }
    }

    /// The same value, however its times and floats are spelt.
    fn plain(mut event: Value) -> Value {
        event["at"] =
            event["at"].as_str().unwrap().parse::<Timestamp>().unwrap().as_second().into();
        ["x", "price"].into_iter().for_each(|it| event[it] = event[it].as_f64().into());
        event["by"].as_object_mut().unwrap().values_mut().for_each(|it| *it = plain(it.take()));
        event
    }

    #[test]
    fn a_value_that_would_be_changed_or_dropped_is_refused() {
        let encoder =
            Encoder::compile(&Source { format: Format::Avro, text: AVRO, references: &[] }, "", 7)
                .unwrap();
        let refusal = |name: &str, value: Option<Value>| {
            let (mut event, mut bytes) = (event(&mut SmallRng::seed_from_u64(0), 0), Vec::new());
            let fields = event.as_object_mut().unwrap();
            fields.remove(name);
            fields.extend(value.map(|it| (name.into(), it)));
            let outcome = encoder.encode(event.to_string().as_bytes(), &mut bytes);
            assert_eq!(bytes.is_empty(), outcome.is_err());
            outcome.err().map(|it| it.0).unwrap_or_default()
        };
        assert_eq!([refusal("yes", None), refusal("s", None)], ["", ""]);
        assert_eq!(refusal("n", None), "n: it is no i64");
        assert_eq!(refusal("n", Some(u64::MAX.into())), "n: it is no i64");
        assert_eq!(
            refusal("price", Some(json!(0.001))),
            "price: it is not a decimal of the schema's scale"
        );
        assert_eq!(refusal("other", Some(json!(1))), "other: the schema has no such field");
    }
}
