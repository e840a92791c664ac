//! How a type is stored, found by having it deserialize itself from a probe.
//!
//! The stored form does not describe itself, so a changed type would read old bytes as something
//! else. An anatomy has the names and order of fields and variants, and what is at each leaf. It
//! has no names of types, which may change freely.
//!
//! One pass takes one variant of each enum, so each choice is made differently at each visit, until
//! all have been tried. A pass ends early where a type refuses a made-up value, and is then made
//! again with other guesses. What no pass reaches is a
//! [hidden part](super::unreached_parts), and what only some values lead to is a
//! conditional part.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::{Error, StrDeserializer, U32Deserializer};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

use super::conditional_parts::{INTEGERS, add_conditional_parts, is_hand_written};
use super::sample_values::{self, BYTE_LENGTHS, NUMBERS, Notes, Pass, TEXTS, quietly};
use super::unreached_parts::{Findings, elements};
use crate::encoding::Data;

const MAX_PASSES: usize = 10_000;

/// What there is at each path into a type, such as `.total`.
pub type Schema = BTreeMap<String, String>;
type Names = &'static [&'static str];

/// What an anatomy has where the type asks its input what comes next.
pub(crate) const SELF_DESCRIBING: &str = "unknown";

pub(crate) fn findings<T: Data>() -> Findings {
    let mut notes = explore::<T>(Notes::default(), drop);
    add_conditional_parts::<T>(&mut notes);
    notes.findings
}

/// Values of the type, among which are each variant, and both empty and filled values of each part.
pub(crate) fn samples<T: Data>() -> Vec<T> {
    let mut samples = Vec::new();
    for is_blank in [false, true] {
        explore(Notes { is_blank, ..Notes::default() }, |sample| samples.push(sample));
    }
    samples
}

/// Encoded values that were deserialized without the field at `path`, and so have its default there.
pub(crate) fn samples_without<T: Data>(path: &str) -> Vec<Vec<u8>> {
    let (mut samples, notes) =
        (Vec::new(), Notes { left_out: Some(path.into()), ..Notes::default() });
    explore::<T>(notes, |it| samples.extend(quietly(|| postcard::to_stdvec(&it).ok()).flatten()));
    samples
}

pub(crate) fn explore<T: Data>(mut notes: Notes, mut found: impl FnMut(T)) -> Notes {
    notes.findings.types.insert(type_name::<T>(), String::new());
    for _ in 0..MAX_PASSES {
        notes.pass_with_guesses().into_iter().for_each(&mut found);
        for (path, ways) in std::mem::take(&mut notes.pass.chosen) {
            notes.choices.entry(path).or_insert((0, ways)).0 += 1;
        }
        if notes.choices.values().all(|(visits, ways)| visits >= ways) {
            break;
        }
    }
    notes.findings.hidden.retain(|path, _| !notes.reached.contains(path));
    notes
}

pub(crate) struct Probe<'a> {
    notes: &'a mut Notes,
    path: String,
    within: Within,
}

/// The types that are being deserialized, outermost first.
#[derive(Clone, Default)]
struct Within {
    named: Vec<&'static str>,
    containers: Vec<&'static str>,
    /// Whether a type has been met inside itself. Nothing is noted there. It only needs some value,
    /// so that the pass can go on to what follows.
    is_repeat: bool,
}

impl<'a> Probe<'a> {
    pub(crate) fn new(notes: &'a mut Notes) -> Self {
        Self { notes, path: String::new(), within: Within::default() }
    }

    fn note(&mut self, what: impl Into<String>) {
        self.notes.pass.last_path.clone_from(&self.path);
        if !self.within.is_repeat {
            self.notes.findings.anatomy.insert(self.path.clone(), what.into());
        }
    }

    fn guess(&mut self, count: usize) -> usize {
        self.notes.pass.guessed.push((self.path.clone(), count));
        self.notes.guesses.get(&self.path).map_or(0, |guess| guess % count)
    }

    fn integer(&mut self) -> i64 {
        let forced = self.notes.switch(&self.path, INTEGERS);
        forced.map_or_else(|| self.make_up(&NUMBERS), |it| it as i64)
    }

    /// One of the `values`. The first is a one and the second is blank.
    fn make_up<T: Copy>(&mut self, values: &[T]) -> T {
        let forced = self.notes.switch(&self.path, values.len());
        let guess = forced.unwrap_or_else(|| self.guess(values.len()));
        values[if guess < 2 && self.notes.is_blank { 1 - guess } else { guess }]
    }

    /// The last way of an option, a list or a map is to be empty.
    fn choose(&mut self, ways: usize) -> usize {
        let ways = ways.max(1);
        if self.within.is_repeat {
            return ways - 1 - self.guess(ways);
        }
        if let Some(way) = self.notes.switch(&self.path, ways) {
            return way;
        } else if self.notes.holds_forced_switch(&self.path) {
            return 0;
        }
        self.notes.pass.chosen.push((self.path.clone(), ways));
        self.notes.choices.get(&self.path).map_or(0, |(visits, _)| visits % ways)
    }

    fn enter<T>(&mut self) -> Result<(), Error> {
        if let Some(steps) = self.within.named.iter().rev().position(|&it| it == type_name::<T>()) {
            self.repeat(format!("the type {} levels out", steps + 1))?;
        }
        self.within.named.push(type_name::<T>());
        Ok(())
    }

    /// A transparent type gives no name, and shows only in its containers. One that has a name is
    /// met again before any container is met a third time.
    fn enter_container<T>(&mut self) -> Result<(), Error> {
        let outwards = self.within.containers.iter().rev().zip(1..);
        let mut earlier = outwards.filter(|(name, _)| **name == type_name::<T>());
        if let (Some((_, steps)), Some(_)) = (earlier.next(), earlier.next()) {
            self.repeat(format!("the container {steps} levels out"))?;
        }
        self.within.containers.push(type_name::<T>());
        Ok(())
    }

    fn repeat(&mut self, what: String) -> Result<(), Error> {
        self.note(what);
        if self.within.is_repeat {
            return Err(Error::custom("it contains itself"));
        }
        self.within = Within { is_repeat: true, ..Within::default() };
        Ok(())
    }

    fn step(&mut self, step: &str) -> Probe<'_> {
        Probe { notes: self.notes, path: self.path.clone() + step, within: self.within.clone() }
    }
}

/// The parts of a value, each with its step. The next is last.
struct Parts<'a>(Probe<'a>, Vec<String>);

impl<'a> Parts<'a> {
    /// `V` is what reads them, and `types` are the names of their types, as far as they are known.
    fn new<V>(
        probe: Probe<'a>,
        steps: impl Iterator<Item = String>,
        types: &[&'static str],
    ) -> Self {
        let mut steps = Vec::from_iter(steps);
        if is_hand_written::<V>() && !probe.within.is_repeat {
            let before_others = steps.split_last().map_or(&[][..], |it| it.1);
            probe.notes.add_switches(before_others.iter().map(|step| probe.path.clone() + step));
        }
        let is_noted = !probe.within.is_repeat && probe.notes.keeps_reach();
        for (at, step) in steps.iter().enumerate().filter(|_| is_noted) {
            probe.notes.findings.hidden.insert(probe.path.clone() + step, types.get(at).copied());
        }
        steps.reverse();
        Self(probe, steps)
    }
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S>(&mut self, seed: S) -> Result<Option<S::Value>, Error>
    where
        S: DeserializeSeed<'de>,
    {
        let Some(step) = self.1.pop() else { return Ok(None) };
        let is_noted = !self.0.within.is_repeat;
        let part = self.0.step(&step);
        if is_noted && part.notes.keeps_reach() {
            part.notes.reached.insert(part.path.clone());
            part.notes.findings.types.entry(type_name::<S::Value>()).or_insert(part.path.clone());
        }
        let value = seed.deserialize(part)?;
        self.0.notes.pass.finished += usize::from(is_noted);
        Ok(Some(value))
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

    /// The value is probed even if the key refuses.
    fn next_entry_seed<K: DeserializeSeed<'de>, V: DeserializeSeed<'de>>(
        &mut self,
        key: K,
        value: V,
    ) -> Result<Option<(K::Value, V::Value)>, Error> {
        match self.next_key_seed(key) {
            Ok(None) => Ok(None),
            Ok(Some(key)) => Ok(Some((key, self.next_value_seed(value)?))),
            Err(refusal) => {
                let stuck = self.0.notes.pass.clone();
                drop(self.next_value_seed(value));
                let chosen = std::mem::take(&mut self.0.notes.pass.chosen);
                self.0.notes.pass = Pass { chosen, ..stuck };
                Err(refusal)
            }
        }
    }
}

macro_rules! leaves {
    ($($method:ident $what:tt $visit:ident($($values:expr => $convert:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            self.note($what);
            visitor.$visit($($convert(self.make_up(&$values[..])))?)
        }
    )*};
}

macro_rules! integers {
    ($($method:ident $visit:ident $type:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            self.note(stringify!($type));
            visitor.$visit(self.integer() as $type)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    integers! {
        deserialize_u8 visit_u8 u8,
        deserialize_u16 visit_u16 u16,
        deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64,
        deserialize_u128 visit_u128 u128,
        deserialize_i8 visit_i8 i8,
        deserialize_i16 visit_i16 i16,
        deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64,
        deserialize_i128 visit_i128 i128,
    }

    leaves! {
        deserialize_bool "bool" visit_bool([true, false] => bool::from),
        deserialize_f32 "f32" visit_f32([1.0, 0.0, 0.5, -1.0, 100.0] => f32::from),
        deserialize_f64 "f64" visit_f64([1.0, 0.0, 0.5, -1.0, 100.0] => f64::from),
        deserialize_char "char" visit_char(['1', '\0', 'a', 'A'] => char::from),
        deserialize_str "text" visit_str(TEXTS => str::as_ref),
        deserialize_string "text" visit_str(TEXTS => str::as_ref),
        deserialize_bytes "bytes" visit_bytes(BYTE_LENGTHS => sample_values::bytes),
        deserialize_byte_buf "bytes" visit_bytes(BYTE_LENGTHS => sample_values::bytes),
        deserialize_unit "nothing" visit_unit(),
        deserialize_any SELF_DESCRIBING visit_unit(),
        deserialize_identifier SELF_DESCRIBING visit_unit(),
        deserialize_ignored_any SELF_DESCRIBING visit_unit(),
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.enter_container::<V::Value>()?;
        self.note("optional");
        if self.choose(2) == 0 { visitor.visit_some(self.step("?")) } else { visitor.visit_none() }
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.enter_container::<V::Value>()?;
        self.note("a list");
        let steps = (self.choose(2) == 0).then(|| "[]".into());
        visitor.visit_seq(Parts::new::<V>(self, steps.into_iter(), &[]))
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.enter_container::<V::Value>()?;
        self.note("a map");
        let steps = (self.choose(2) == 0).then(|| ["[key]".into(), "[value]".into()]);
        visitor.visit_map(Parts::new::<V>(self, steps.into_iter().flatten(), &[]))
    }

    fn deserialize_tuple<V>(mut self, length: usize, visitor: V) -> Result<V::Value, Error>
    where
        V: Visitor<'de>,
    {
        self.note(format!("a tuple of {length}"));
        let types = elements(type_name::<V::Value>(), length).unwrap_or_default();
        let mut parts = Parts::new::<V>(self, (0..length).map(|at| format!(".{at}")), &types);
        let value = visitor.visit_seq(&mut parts)?;
        // A type may name the most that it reads. What it leaves is not stored.
        let Parts(probe, unread) = parts;
        if probe.notes.keeps_reach() {
            probe.notes.reached.extend(unread.iter().map(|step| probe.path.clone() + step));
        }
        Ok(value)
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
        let forced = self.notes.variant_with_forced_switch(&self.path, variants);
        let index = forced.unwrap_or_else(|| self.choose(variants.len()));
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
        let first = if self.within.is_repeat { 0 } else { self.choose(fields.len()) };
        let (before, after) = fields.split_at(first);
        let mut steps = Vec::from_iter(after.iter().chain(before).map(|it| format!(".{it}")));
        if let Some(left_out) = &self.notes.left_out {
            steps.retain(|step| left_out.strip_prefix(&self.path) != Some(step));
        }
        let is_in_order = before.is_empty() && steps.len() == fields.len();
        let mut parts = Parts::new::<V>(self, steps.into_iter(), &[]);
        if !is_in_order {
            return visitor.visit_map(parts);
        }
        let value = visitor.visit_seq(&mut parts)?;
        let Parts(probe, unread) = parts;
        if !unread.is_empty() {
            probe.notes.findings.aliased.insert(probe.path);
        }
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;
    use tagline_dataflow::Either;

    fn anatomy<T: Data>() -> Schema {
        findings::<T>().anatomy
    }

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
