//! Rows, arrays and maps. Each value is a text of JSON in one canonical spelling, so two are equal if their texts are,
//! and operators keep them like any other text.
//!
//! A row has all its fields in their order. A map's entries are sorted by their keys, each of which is written as a string.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Deref;
use std::sync::Mutex;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

use super::decimal::MAX_PRECISION;
use super::json::{self, for_each_field};
use super::{Fault, Type, Value, cast};
use crate::names::is_same_name;

/// A function that would make a longer text fails.
const MAX_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Nested {
    Array(Type),
    /// Its keys are not nested.
    Map(Type, Type),
    Row(Vec<(String, Type)>),
}

/// Each distinct type is kept once and for good, so that a [`Type`] can be copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NestedType(&'static Nested);

impl From<Nested> for NestedType {
    fn from(nested: Nested) -> Self {
        static ALL: Mutex<BTreeMap<String, NestedType>> = Mutex::new(BTreeMap::new());
        let name = format!("{nested:?}");
        let mut all = ALL.lock().expect("no holder panics");
        *all.entry(name).or_insert_with(|| Self(Box::leak(Box::new(nested))))
    }
}

impl From<Nested> for Type {
    fn from(nested: Nested) -> Self {
        Self::Nested(nested.into())
    }
}

impl Deref for NestedType {
    type Target = Nested;

    fn deref(&self) -> &Nested {
        self.0
    }
}

impl Serialize for NestedType {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for NestedType {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Nested::deserialize(deserializer).map(Self::from)
    }
}

impl Nested {
    /// The types of its parts, which repeat in an array or a map.
    pub fn part_types(&self) -> Vec<Type> {
        match self {
            Self::Array(item) => vec![*item],
            Self::Map(key, value) => vec![*key, *value],
            Self::Row(fields) => fields.iter().map(|it| it.1).collect(),
        }
    }

    /// The type of the part with this number. A map's keys and values take turns.
    fn part_type(&self, at: usize) -> Type {
        match self {
            Self::Array(item) => *item,
            Self::Map(key, value) => [*key, *value][at % 2],
            Self::Row(fields) => fields[at].1,
        }
    }

    /// The same kind with parts of these types.
    pub fn with_part_types(&self, types: &[Type]) -> Self {
        match self {
            Self::Array(_) => Self::Array(types[0]),
            Self::Map(..) => Self::Map(types[0], types[1]),
            Self::Row(fields) => {
                Self::Row(fields.iter().map(|it| it.0.clone()).zip(types.iter().copied()).collect())
            }
        }
    }

    /// The types of its parts beside those of another's, if the two are of one kind and size.
    pub fn pair_with(&self, other: &Self) -> Option<Vec<(Type, Type)>> {
        let (own, others) = (self.part_types(), other.part_types());
        let is_alike = std::mem::discriminant(self) == std::mem::discriminant(other);
        (is_alike && own.len() == others.len()).then(|| own.into_iter().zip(others).collect())
    }

    /// Reads any JSON. A row's fields are matched as a table's columns are.
    pub fn read(&self, text: &str) -> Result<Value, Fault> {
        let misfit = |_| format!("'{text:.60}' is not a value of {self}");
        let parts: Result<Vec<_>, Fault> = match self {
            Self::Array(item) => {
                let items = serde_json::from_str::<Vec<&RawValue>>(text).map_err(|_| misfit(()))?;
                items.iter().map(|it| json::read(it.get(), *item)).collect()
            }
            Self::Map(keys, values) => {
                let mut parts = Vec::new();
                let add = |key: &str, value| {
                    parts.extend([cast::parse(key, *keys), json::read(value, *values)])
                };
                for_each_field(text, add).map_err(|_| misfit(()))?;
                parts.into_iter().collect()
            }
            Self::Row(fields) => {
                let mut chosen = vec![("null", false); fields.len()];
                let choose = |name: &str, value| {
                    if let Some(at) = fields.iter().position(|it| it.0 == name) {
                        chosen[at] = (value, true);
                    } else if let Some(at) = fields.iter().position(|it| is_same_name(&it.0, name))
                        && chosen[at] == ("null", false)
                    {
                        chosen[at].0 = value;
                    }
                };
                for_each_field(text, choose).map_err(|_| misfit(()))?;
                let read = |((name, ty), (json, _)): (&(String, Type), _)| {
                    json::read(json, *ty).map_err(|fault| format!("field {name}: {fault}"))
                };
                fields.iter().zip(chosen).map(read).collect()
            }
        };
        self.assemble(parts?.iter())
    }

    /// The value with these parts. Of a map's entries with one key, the last counts.
    pub fn assemble<'a>(&self, mut parts: impl Iterator<Item = &'a Value>) -> Result<Value, Fault> {
        let (start, end) = if matches!(self, Self::Array(_)) { ('[', ']') } else { ('{', '}') };
        let mut text = String::from(start);
        let mut add = |name: Option<&str>, value, ty| {
            text.extend((text.len() > 1).then_some(','));
            if let Some(name) = name {
                json::write_string(name, &mut text);
                text.push(':');
            }
            json::write(value, ty, &mut text)?;
            if text.len() <= MAX_BYTES {
                Ok(())
            } else {
                Err(format!("the {self} would be over 4 MiB"))
            }
        };
        match self {
            Self::Array(item) => parts.try_for_each(|it| add(None, it, *item))?,
            Self::Row(fields) => fields
                .iter()
                .zip(parts)
                .try_for_each(|((name, ty), it)| add(Some(name), it, *ty))?,
            Self::Map(keys, values) => {
                let entries = std::iter::from_fn(|| parts.next().zip(parts.next()));
                for (key, value) in BTreeMap::from_iter(entries) {
                    if key.is_null() {
                        return Err("a map's key must not be null".into());
                    }
                    add(Some(&cast::format(key, keys.in_utc())?), value, *values)?;
                }
            }
        }
        text.push(end);
        Ok(Value::text(text))
    }

    /// The parts of a value's text.
    pub fn parts(&self, text: &str) -> Vec<Value> {
        let mut parts = Vec::new();
        self.visit(text, |at, key, json| {
            parts.extend(key.map(|it| cast::parse(it, self.part_type(0)).expect("it is a key")));
            parts.push(part(json, self.part_type(at)));
        });
        parts
    }

    /// The field or the item with this number, or null if there is none. The others are not decoded.
    pub fn part_at(&self, text: &str, wanted: usize) -> Value {
        let mut found = Value::Null;
        self.visit(text, |at, _, json| {
            if at == wanted {
                found = part(json, self.part_type(at));
            }
        });
        found
    }

    /// A map's value for this key, or null.
    pub fn value_of(&self, text: &str, key: &Value) -> Result<Value, Fault> {
        let (wanted, mut found) = (cast::format(key, self.part_type(0).in_utc())?, Value::Null);
        self.visit(text, |at, key, json| {
            if key == Some(&wanted) {
                found = part(json, self.part_type(at));
            }
        });
        Ok(found)
    }

    /// How many items or entries a value has.
    pub fn count(&self, text: &str) -> usize {
        let mut count = 0;
        self.visit(text, |_, _, _| count += 1);
        count
    }

    /// Visits the JSON of each part that is no key, with its number, and in a map with its key.
    fn visit<'a>(&self, text: &'a str, mut visit: impl FnMut(usize, Option<&str>, &'a str)) {
        if let Self::Array(_) = self {
            let items = serde_json::from_str::<Vec<&RawValue>>(text).expect("it is an array");
            return items.iter().enumerate().for_each(|(at, it)| visit(at, None, it.get()));
        }
        let (is_map, mut count) = (matches!(self, Self::Map(..)), 0);
        let field = |name: &str, json| {
            visit(if is_map { 2 * count + 1 } else { count }, is_map.then_some(name), json);
            count += 1;
        };
        for_each_field(text, field).expect("it is an object");
    }

    /// `CAST` to a type of the same kind, part by part.
    pub fn cast(&self, text: &str, to: &Self) -> Result<Value, Fault> {
        let parts = self.parts(text).into_iter().enumerate();
        let parts = parts.map(|(at, it)| cast::cast(&it, self.part_type(at), to.part_type(at)));
        to.assemble(parts.collect::<Result<Vec<_>, _>>()?.iter())
    }

    /// A value as Flink shows it: `[1, 2]`, `{a=1}` or `(1, a)`.
    pub fn show(&self, text: &str) -> Result<String, Fault> {
        let (start, end) = match self {
            Self::Array(_) => ('[', ']'),
            Self::Map(..) => ('{', '}'),
            Self::Row(_) => ('(', ')'),
        };
        let mut shown = String::from(start);
        for (at, part) in self.parts(text).iter().enumerate() {
            shown += match at {
                0 => "",
                _ if start == '{' && at % 2 == 1 => "=",
                _ => ", ",
            };
            shown += &cast::format(&cast::cast(part, self.part_type(at), Type::Text)?, Type::Text)?;
        }
        shown.push(end);
        Ok(shown)
    }

    /// Checks each part of a value's text, which comes with its type.
    pub fn check_parts(
        &self,
        text: &str,
        mut check: impl FnMut(&Value, Type) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        self.parts(text).iter().enumerate().try_for_each(|(at, it)| check(it, self.part_type(at)))
    }
}

/// The value of a part's canonical JSON.
fn part(json: &str, ty: Type) -> Value {
    match ty {
        Type::Nested(_) if json != "null" => Value::text(json),
        // A result that was rounded up may have a digit more than its type.
        Type::Decimal(_, scale) => {
            json::read(json, Type::Decimal(MAX_PRECISION, scale)).expect("it is a decimal")
        }
        _ => json::read(json, ty).expect("it was written as this type"),
    }
}

impl fmt::Display for Nested {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Array(item) => write!(f, "ARRAY<{item}>"),
            Self::Map(key, value) => write!(f, "MAP<{key}, {value}>"),
            Self::Row(fields) => {
                let fields =
                    Vec::from_iter(fields.iter().map(|(name, ty)| format!("`{name}` {ty}")));
                write!(f, "ROW<{}>", fields.join(", "))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn any_type(rng: &mut SmallRng, depth: u32) -> Type {
        let scalars = [
            Type::Text,
            Type::Integer(8),
            Type::Decimal(5, 2),
            Type::Double,
            Type::Boolean,
            Type::Timestamp,
            Type::Date,
        ];
        match rng.random_range(if depth == 0 { 3..4 } else { 0..4 }) {
            0 => Nested::Array(any_type(rng, depth - 1)).into(),
            1 => Nested::Map(any_type(rng, 0), any_type(rng, depth - 1)).into(),
            2 => Nested::Row(["a", "b\""].map(|it| (it.into(), any_type(rng, depth - 1))).into())
                .into(),
            _ => *scalars.choose(rng).unwrap(),
        }
    }

    fn any_json(rng: &mut SmallRng, ty: Type) -> String {
        let scalars = r#"null|7|-0.0|1e2|true|"7"|"é\n\u0041"|"2024-02-29T23:59:59.5Z"|[]|{}"#;
        let Type::Nested(nested) = ty else {
            return Vec::from_iter(scalars.split('|')).choose(rng).unwrap().to_string();
        };
        let parts = Vec::from_iter((0..rng.random_range(0..3)).map(|at| match &*nested {
            Nested::Array(item) => any_json(rng, *item),
            _ => {
                let name =
                    ["a", "A", r#"b\""#, "7", "07", "2024-02-29", "true"].choose(rng).unwrap();
                format!(r#""{name}" : {}"#, any_json(rng, nested.part_type(at)))
            }
        }));
        let parts = parts.join(" ,");
        if matches!(*nested, Nested::Array(_)) {
            format!("[{parts}]")
        } else {
            format!("{{{parts}}}")
        }
    }

    #[test]
    fn whatever_is_read_has_one_spelling_which_its_parts_give_again() {
        let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let Type::Nested(ty) = any_type(&mut rng, 3) else { continue };
            let json = any_json(&mut rng, Type::Nested(ty));
            let Ok(value @ Value::Text(text)) = &ty.read(&json) else { continue };
            assert_eq!(ty.read(text).as_ref(), Ok(value), "{json}");
            assert_eq!(ty.assemble(ty.parts(text).iter()).as_ref(), Ok(value), "{json}");
            taken += 1;
        }
        assert!(taken > 5000, "{taken}");
    }
}
