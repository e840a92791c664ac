//! A deserializer that makes up whatever a type asks for, and notes what that was.

use std::any::type_name;

use serde::de::value::{Error, SeqDeserializer, StrDeserializer, U32Deserializer};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

use super::anatomy::Notes;
use crate::Packed;
use crate::schema::{Container, Leaf, Shape};

/// Many types are stored as text that they parse. One that refuses a text is offered the next.
const TEXTS: [&str; 8] = [
    "1",
    "a",
    "2001-01-01T01:01:01Z",
    "2001-01-01T01:01:01",
    "2001-01-01",
    "01:01:01",
    "http://a/",
    "01010101-0101-4101-8101-010101010101",
];

type Names = &'static [&'static str];

pub(super) struct Probe<'a> {
    notes: &'a mut Notes,
    path: String,
    /// How many steps the path has.
    depth: usize,
    /// The types that are being deserialized, outermost first, each with its depth.
    within: Vec<(&'static str, usize)>,
}

impl<'a> Probe<'a> {
    pub fn new(notes: &'a mut Notes) -> Self {
        Self { notes, path: String::new(), depth: 0, within: Vec::new() }
    }

    fn note(&mut self, shape: Shape) {
        self.notes.last_text = None;
        self.notes.shapes.insert(self.path.clone(), shape);
    }

    /// Notes a container whose parts these steps lead to, and gives the steps back.
    fn note_parts<S>(
        &mut self,
        container: Container,
        steps: impl IntoIterator<Item = S>,
    ) -> Vec<String>
    where
        S: Into<String>,
    {
        let steps = Vec::from_iter(steps.into_iter().map(S::into));
        let parts = steps.iter().map(|step| (step.clone(), Shape::Unknown));
        self.note(Shape::Parts(container, parts.collect()));
        steps
    }

    fn choose(&mut self, ways: usize) -> usize {
        let (visits, _) = self.notes.choices.entry(self.path.clone()).or_insert((0, ways));
        *visits += 1;
        (*visits - 1) % ways.max(1)
    }

    fn enter<T>(&mut self) -> Result<(), Error> {
        if let Some(&(_, depth)) = self.within.iter().find(|(name, _)| *name == type_name::<T>()) {
            self.note(Shape::Outer(self.depth - depth));
            return Err(Error::custom("it contains itself"));
        }
        self.within.push((type_name::<T>(), self.depth));
        Ok(())
    }

    fn step(&mut self, step: &str) -> Probe<'_> {
        let (path, within) = (self.path.clone() + step, self.within.clone());
        Probe { notes: self.notes, path, depth: self.depth + 1, within }
    }
}

/// The parts of a value, each with its step. The next is last.
struct Parts<'a>(Probe<'a>, Vec<String>);

impl<'a> Parts<'a> {
    fn new(probe: Probe<'a>, steps: impl DoubleEndedIterator<Item = String>) -> Self {
        Self(probe, steps.rev().collect())
    }

    /// Called once a struct or a tuple has been made from them.
    fn finish(self) {
        let Self(probe, unused) = self;
        probe.notes.irregular.extend((!unused.is_empty()).then_some(probe.path));
    }
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S>(&mut self, seed: S) -> Result<Option<S::Value>, Error>
    where
        S: DeserializeSeed<'de>,
    {
        self.1.pop().map(|step| seed.deserialize(self.0.step(&step))).transpose()
    }
}

/// A struct's fields by name, or a map's key and value.
impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S>(&mut self, seed: S) -> Result<Option<S::Value>, Error>
    where
        S: DeserializeSeed<'de>,
    {
        match self.1.last().and_then(|step| step.strip_prefix('.')) {
            Some(field) => seed.deserialize(StrDeserializer::new(field)).map(Some),
            None => self.next_element_seed(seed),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.next_element_seed(seed)?.ok_or_else(|| Error::custom("there is no value"))
    }
}

macro_rules! leaves {
    ($($method:ident $leaf:ident $visit:ident($($sample:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            self.note(Shape::Leaf(Leaf::$leaf));
            visitor.$visit($(if self.notes.is_blank { Default::default() } else { $sample })?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool Bool visit_bool(true),
        deserialize_u8 U8 visit_u8(1),
        deserialize_u16 U16 visit_u16(1),
        deserialize_u32 U32 visit_u32(1),
        deserialize_u64 U64 visit_u64(1),
        deserialize_u128 U128 visit_u128(1),
        deserialize_i8 I8 visit_i8(1),
        deserialize_i16 I16 visit_i16(1),
        deserialize_i32 I32 visit_i32(1),
        deserialize_i64 I64 visit_i64(1),
        deserialize_i128 I128 visit_i128(1),
        deserialize_f32 F32 visit_f32(1.0),
        deserialize_f64 F64 visit_f64(1.0),
        deserialize_char Char visit_char('1'),
        deserialize_bytes Bytes visit_bytes(&[1; 16][..]),
        deserialize_byte_buf Bytes visit_bytes(&[1; 16][..]),
        deserialize_unit Nothing visit_unit(),
        deserialize_any SelfDescribing visit_unit(),
        deserialize_identifier SelfDescribing visit_unit(),
        deserialize_ignored_any SelfDescribing visit_unit(),
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_str<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note(Shape::Leaf(Leaf::Text));
        let refused = self.notes.refused_texts.get(&self.path).map_or(0, |&count| count);
        let text =
            if self.notes.is_blank && refused == 0 { "" } else { TEXTS[refused % TEXTS.len()] };
        self.notes.last_text = Some(self.path);
        visitor.visit_str(text)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note_parts(Container::Optional, ["?"]);
        if self.choose(2) == 0 { visitor.visit_some(self.step("?")) } else { visitor.visit_none() }
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let steps = self.note_parts(Container::List, ["[]"]);
        let steps = (self.choose(2) == 0).then_some(steps);
        visitor.visit_seq(Parts::new(self, steps.into_iter().flatten()))
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let steps = self.note_parts(Container::Map, ["[key]", "[value]"]);
        let steps = (self.choose(2) == 0).then_some(steps);
        visitor.visit_map(Parts::new(self, steps.into_iter().flatten()))
    }

    fn deserialize_tuple<V>(mut self, length: usize, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        let steps = self.note_parts(Container::Tuple, (0..length).map(|at| format!(".{at}")));
        let mut parts = Parts::new(self, steps.into_iter());
        visitor.visit_seq(&mut parts).inspect(|_| parts.finish())
    }

    fn deserialize_unit_struct<V>(self, _: &str, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V>(mut self, _: &str, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.enter::<V::Value>()?;
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple_struct<V>(
        mut self,
        name: &str,
        n: usize,
        visitor: V,
    ) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        if name == Packed::SERDE_NAME {
            self.note(Shape::Leaf(Leaf::Packed));
            return visitor.visit_seq(SeqDeserializer::new(std::iter::repeat_n(1_u8, n)));
        }
        self.enter::<V::Value>()?;
        self.deserialize_tuple(n, visitor)
    }

    fn deserialize_struct<V>(
        mut self,
        _: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.enter::<V::Value>()?;
        self.struct_variant(fields, visitor)
    }

    fn deserialize_enum<V>(
        mut self,
        _: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.enter::<V::Value>()?;
        let steps =
            self.note_parts(Container::Enum, variants.iter().map(|name| format!("::{name}")));
        let index = self.choose(variants.len());
        visitor.visit_enum(Variant(
            self.step(steps.get(index).map_or("::", String::as_str)),
            index as u32,
        ))
    }
}

struct Variant<'a>(Probe<'a>, u32);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<S>(self, seed: S) -> Result<(S::Value, Probe<'a>), Error>
    where
        S: DeserializeSeed<'de>,
    {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.1))?, self.0))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(mut self) -> Result<(), Error> {
        self.note(Shape::Leaf(Leaf::Nothing));
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    /// Each field gets to be first once, in case those before it refuse the probe.
    fn struct_variant<V: Visitor<'de>>(
        mut self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut steps =
            self.note_parts(Container::Struct, fields.iter().map(|name| format!(".{name}")));
        let first = self.choose(fields.len());
        steps.rotate_left(first);
        steps.retain(|step| self.notes.left_out != Some(self.path.clone() + step));
        let is_in_order = first == 0 && steps.len() == fields.len();
        let mut parts = Parts::new(self, steps.into_iter());
        let value = if is_in_order {
            visitor.visit_seq(&mut parts)
        } else {
            visitor.visit_map(&mut parts)
        }?;
        parts.finish();
        Ok(value)
    }
}
