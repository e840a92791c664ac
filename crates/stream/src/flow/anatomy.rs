//! How a type is stored, found by having it deserialize itself from a probe.
//!
//! The stored form does not describe itself, so a changed type would read old bytes as something
//! else. An anatomy has the names and order of fields and variants, and what is at each leaf. It
//! has no names of types, which may change freely.
//!
//! One pass takes one variant of each enum, and ends early where a type refuses a made-up value or
//! contains itself. So each choice is made differently at each visit, until all have been tried.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::{Error, StrDeserializer, U32Deserializer};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

use crate::Data;

/// Passes that are made anyway if one ended early, so that what lies behind gets its chance.
const RETRIES: usize = 32;
const MAX_PASSES: usize = 10_000;

/// What there is at each path into a type, such as `.total`.
pub(crate) type Anatomy = BTreeMap<String, String>;
type Names = &'static [&'static str];

/// What an anatomy has where the type asks its input what comes next.
pub(super) const SELF_DESCRIBING: &str = "unknown";

pub(crate) fn anatomy<T: Data>() -> Anatomy {
    explore::<T>(false, drop)
}

/// Values of the type, among which are each variant, and both empty and filled values of each part.
pub(super) fn samples<T: Data>() -> Vec<T> {
    let mut samples = Vec::new();
    for is_blank in [false, true] {
        explore(is_blank, |sample| samples.push(sample));
    }
    samples
}

fn explore<T: Data>(is_blank: bool, mut found: impl FnMut(T)) -> Anatomy {
    let (mut notes, mut least) = (Notes { is_blank, ..Notes::default() }, 1);
    for passes in 1..=MAX_PASSES {
        let probe = Probe { notes: &mut notes, path: String::new(), within: Vec::new() };
        match T::deserialize(probe) {
            Ok(sample) => found(sample),
            Err(_) => least = RETRIES,
        }
        if passes >= least && notes.choices.values().all(|(visits, ways)| visits >= ways) {
            break;
        }
    }
    notes.anatomy
}

#[derive(Default)]
struct Notes {
    anatomy: Anatomy,
    /// Whether leaves are made up as zero or empty, instead of as one.
    is_blank: bool,
    /// For each path that has a choice, how often it was visited and how many ways there are.
    choices: BTreeMap<String, (usize, usize)>,
}

struct Probe<'a> {
    notes: &'a mut Notes,
    path: String,
    /// The types that are being deserialized, outermost first.
    within: Vec<&'static str>,
}

impl Probe<'_> {
    fn note(&mut self, what: impl Into<String>) {
        self.notes.anatomy.insert(self.path.clone(), what.into());
    }

    fn choose(&mut self, ways: usize) -> usize {
        let (visits, _) = self.notes.choices.entry(self.path.clone()).or_insert((0, ways));
        *visits += 1;
        (*visits - 1) % ways.max(1)
    }

    fn enter<T>(&mut self) -> Result<(), Error> {
        if let Some(steps) = self.within.iter().rev().position(|&it| it == type_name::<T>()) {
            self.note(format!("the type {} levels out", steps + 1));
            return Err(Error::custom("it contains itself"));
        }
        self.within.push(type_name::<T>());
        Ok(())
    }

    fn step(&mut self, step: &str) -> Probe<'_> {
        Probe { notes: self.notes, path: self.path.clone() + step, within: self.within.clone() }
    }
}

/// The parts of a value, each with its step. The next is last.
struct Parts<'a>(Probe<'a>, Vec<String>);

impl<'a> Parts<'a> {
    fn new(probe: Probe<'a>, steps: impl DoubleEndedIterator<Item = String>) -> Self {
        Self(probe, steps.rev().collect())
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
    ($($method:ident $what:tt $visit:ident($($sample:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            self.note($what);
            visitor.$visit($(if self.notes.is_blank { Default::default() } else { $sample })?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool "bool" visit_bool(true),
        deserialize_u8 "u8" visit_u8(1),
        deserialize_u16 "u16" visit_u16(1),
        deserialize_u32 "u32" visit_u32(1),
        deserialize_u64 "u64" visit_u64(1),
        deserialize_u128 "u128" visit_u128(1),
        deserialize_i8 "i8" visit_i8(1),
        deserialize_i16 "i16" visit_i16(1),
        deserialize_i32 "i32" visit_i32(1),
        deserialize_i64 "i64" visit_i64(1),
        deserialize_i128 "i128" visit_i128(1),
        deserialize_f32 "f32" visit_f32(1.0),
        deserialize_f64 "f64" visit_f64(1.0),
        deserialize_char "char" visit_char('1'),
        deserialize_str "text" visit_str("1"),
        deserialize_string "text" visit_str("1"),
        deserialize_bytes "bytes" visit_bytes(&[1; 16][..]),
        deserialize_byte_buf "bytes" visit_bytes(&[1; 16][..]),
        deserialize_unit "nothing" visit_unit(),
        deserialize_any SELF_DESCRIBING visit_unit(),
        deserialize_identifier SELF_DESCRIBING visit_unit(),
        deserialize_ignored_any SELF_DESCRIBING visit_unit(),
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note("optional");
        if self.choose(2) == 0 { visitor.visit_some(self.step("?")) } else { visitor.visit_none() }
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note("a list");
        let steps = (self.choose(2) == 0).then(|| "[]".into());
        visitor.visit_seq(Parts::new(self, steps.into_iter()))
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note("a map");
        let steps = (self.choose(2) == 0).then(|| ["[key]".into(), "[value]".into()]);
        visitor.visit_map(Parts::new(self, steps.into_iter().flatten()))
    }

    fn deserialize_tuple<V>(mut self, length: usize, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.note(format!("a tuple of {length}"));
        visitor.visit_seq(Parts::new(self, (0..length).map(|at| format!(".{at}"))))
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
        _: &str,
        n: usize,
        visitor: V,
    ) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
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
        self.note(format!("one of {}", variants.join(" | ")));
        let index = self.choose(variants.len());
        self.path += &format!("::{}", variants.get(index).unwrap_or(&""));
        visitor.visit_enum(Variant(self, index as u32))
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

    fn unit_variant(self) -> Result<(), Error> {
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
        self.note(format!("{{{}}}", fields.join(", ")));
        let (before, after) = fields.split_at(self.choose(fields.len()));
        let parts = Parts::new(self, after.iter().chain(before).map(|it| format!(".{it}")));
        if before.is_empty() { visitor.visit_seq(parts) } else { visitor.visit_map(parts) }
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::Either;

    #[derive(Serialize, Deserialize)]
    enum Tree {
        Fork(Vec<Tree>),
        Leaf { picky: std::ffi::CString, weights: BTreeMap<char, Option<i8>> },
    }

    #[derive(Serialize, Deserialize)]
    struct Picky<T> {
        first: Never,
        second: T,
    }

    #[derive(Serialize, Deserialize)]
    enum Never {}

    #[test]
    fn every_leaf_is_found_behind_variants_and_types_that_contain_themselves() {
        let found = anatomy::<(Tree, Either<u8, Either<String, u16>>)>();
        assert_eq!(found[".0::Fork[]"], "the type 1 levels out");
        assert_eq!(found[".0::Leaf"], "{picky, weights}");
        assert_eq!(found[".0::Leaf.weights[value]?"], "i8");
        assert_eq!(found[".1::Right::Right"], "u16");
    }

    #[test]
    fn a_field_that_refuses_the_probe_hides_none_of_the_others() {
        assert_eq!(anatomy::<Picky<u32>>()[".second"], "u32");
    }
}
