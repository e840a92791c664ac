//! Deserializing a job's own struct from a [`FlatObject`], or from a row of columns.
//!
//! The struct's visitor gets the very calls that `serde_json` would make. At anything else, errors included,
//! this gives up, and the caller reads the text again with `serde_json`.

use std::fmt::Display;

use serde::de::value::BorrowedStrDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, MapAccess, Visitor};
use serde::forward_to_deserialize_any;
use tagline_batch::{Field, FieldId, Row};

use super::flat::{FlatObject, FlatValue};

/// After a failure so many records are not tried, so a stream of other JSON pays next to nothing.
const SKIPPED_AFTER_FAILURE: u8 = 31;

/// Reads the records of one source.
#[derive(Default)]
pub(crate) struct QuickReader {
    to_skip: u8,
}

impl QuickReader {
    /// What `serde_json` would make of the text, or nothing.
    #[inline]
    pub fn read<T: DeserializeOwned>(&mut self, text: &str) -> Option<T> {
        if self.to_skip > 0 {
            self.to_skip -= 1;
            return None;
        }
        T::deserialize(Object(TextFields(FlatObject::new(text))))
            .inspect_err(|_| self.to_skip = SKIPPED_AFTER_FAILURE)
            .ok()
    }
}

/// What `serde_json` would make of a row that has these fields, or nothing.
#[inline]
pub(crate) fn from_row<T: DeserializeOwned>(
    fields: &[(Box<str>, FieldId)],
    row: Row<'_>,
) -> Option<T> {
    T::deserialize(Object(RowFields { fields, row })).ok()
}

#[derive(Debug, thiserror::Error)]
#[error("the text needs a full parser")]
struct GaveUp;

impl de::Error for GaveUp {
    fn custom<T: Display>(_: T) -> Self {
        Self
    }
}

type Outcome<T> = Result<T, GaveUp>;

/// The fields of one JSON object.
trait Fields<'de>: MapAccess<'de, Error = GaveUp> {
    fn is_finished(&self) -> bool;
}

struct Object<F>(F);

impl<'de, F: Fields<'de>> Deserializer<'de> for Object<F> {
    type Error = GaveUp;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Outcome<V::Value> {
        Err(GaveUp)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Outcome<V::Value> {
        let value = visitor.visit_map(&mut self.0)?;
        if self.0.is_finished() { Ok(value) } else { Err(GaveUp) }
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

/// The fields of a row that have not been read yet.
struct RowFields<'de> {
    fields: &'de [(Box<str>, FieldId)],
    row: Row<'de>,
}

impl<'de> Fields<'de> for RowFields<'de> {
    fn is_finished(&self) -> bool {
        self.fields.is_empty()
    }
}

impl<'de> MapAccess<'de> for RowFields<'de> {
    type Error = GaveUp;

    #[inline(always)]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Outcome<Option<S::Value>> {
        self.fields
            .first()
            .map(|(name, _)| seed.deserialize(Value(FlatValue::Plain(name))))
            .transpose()
    }

    #[inline(always)]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Outcome<S::Value> {
        match self.row.field(self.fields.split_off_first().ok_or(GaveUp)?.1) {
            Field::Text(text) => seed.deserialize(Value(FlatValue::Plain(text))),
            Field::Whole(number) => seed.deserialize(Value(FlatValue::Whole(number))),
            Field::Json(text) => parse(seed, text),
            Field::Object => Err(GaveUp),
        }
    }
}

#[inline(never)]
fn parse<'de, S: DeserializeSeed<'de>>(seed: S, text: &'de str) -> Outcome<S::Value> {
    let mut parser = serde_json::Deserializer::from_str(text);
    seed.deserialize(&mut parser).and_then(|value| parser.end().map(|()| value)).or(Err(GaveUp))
}

struct TextFields<'de>(FlatObject<'de>);

impl<'de> Fields<'de> for TextFields<'de> {
    #[inline]
    fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl<'de> MapAccess<'de> for TextFields<'de> {
    type Error = GaveUp;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Outcome<Option<S::Value>> {
        if self.is_finished() {
            return Ok(None);
        }
        seed.deserialize(Value(FlatValue::Plain(next_name(&mut self.0).ok_or(GaveUp)?))).map(Some)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Outcome<S::Value> {
        seed.deserialize(Value(next_value(&mut self.0).ok_or(GaveUp)?))
    }
}

// These two are compiled once, and not again for each of a job's types.
fn next_name<'de>(object: &mut FlatObject<'de>) -> Option<&'de str> {
    object.name()
}

fn next_value<'de>(object: &mut FlatObject<'de>) -> Option<FlatValue<'de>> {
    object.value()
}

struct Value<'de>(FlatValue<'de>);

/// Methods that take only one kind of value.
macro_rules! only {
    ($kind:ident $visit:ident: $($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
            let FlatValue::$kind(value) = self.0 else { return Err(GaveUp) };
            visitor.$visit(value)
        }
    )*};
}

impl<'de> Deserializer<'de> for Value<'de> {
    type Error = GaveUp;

    only!(Plain visit_borrowed_str: deserialize_str deserialize_string deserialize_identifier);
    only!(Whole visit_u64: deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);
    only!(Whole visit_u64: deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Outcome<V::Value> {
        Err(GaveUp)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_some(self)
    }

    /// The names of `serde_json`'s own types start with a dollar sign.
    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Outcome<V::Value> {
        if name.starts_with('$') { Err(GaveUp) } else { visitor.visit_newtype_struct(self) }
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Outcome<V::Value> {
        let FlatValue::Plain(variant) = self.0 else { return Err(GaveUp) };
        visitor.visit_enum(BorrowedStrDeserializer::new(variant))
    }

    #[inline]
    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_unit()
    }

    forward_to_deserialize_any! {
        bool f32 f64 char bytes byte_buf unit unit_struct seq tuple tuple_struct map struct
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use serde::Deserialize;
    use tagline_state::Id;

    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Cents(u16);

    #[derive(Debug, PartialEq, Deserialize)]
    enum Kind {
        E,
        EE(u8),
    }

    #[derive(Debug, PartialEq, Deserialize)]
    struct Event {
        id: Id,
        ts: i64,
        kind: Kind,
        price: Option<Cents>,
        #[serde(default)]
        e: String,
    }

    #[test]
    fn whatever_it_takes_serde_json_reads_alike() {
        let sound = r#"{"id":"9f86d081884c7d65","ts": 180000000012345678,"ee":0,"kind":"E","price":6553,"e":"é"}"#;
        let strays = Vec::from_iter("\"\\{}[]:, \t\n\0\x7f019.-+eEé".chars());
        let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let mut text = Vec::from_iter(sound.chars());
            for _ in 0..rng.random_range(1..3) {
                let at = rng.random_range(0..=text.len());
                let gone = at..text.len().min(at + [0, 1, 5, 99][rng.random_range(0..4)]);
                let stray = strays[rng.random_range(0..strays.len())];
                text.splice(gone, rng.random_bool(0.7).then_some(stray));
            }
            let text = String::from_iter(text);
            if let Some(ours) = QuickReader::default().read::<Event>(&text) {
                assert_eq!(ours, serde_json::from_str(&text).expect(&text));
                taken += 1;
            }
        }
        assert!(taken > 10_000, "{taken}");
    }
}
