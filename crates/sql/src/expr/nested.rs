//! Functions of rows, arrays and maps.

use serde::{Deserialize, Serialize};

use crate::value::{Fault, Nested, NestedType, Value};

/// Each goes with the type of its first argument, or of what it constructs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum NestedFunction {
    /// Takes the parts, which may be null.
    Construct,
    /// The field of a row with this number.
    Field(usize),
    /// An array's item, counted from one, or a map's value for a key.
    Element,
    Cardinality,
    /// Whether an array has an item, which may be null.
    Contains,
    /// A map's keys, with 0, or its values, with 1.
    MapParts(usize),
}

impl NestedFunction {
    pub(super) fn apply(self, ty: NestedType, values: &[&Value]) -> Result<Value, Fault> {
        let text = match (self, values.first()) {
            (Self::Construct, _) => return ty.assemble(values.iter().copied()),
            (_, Some(Value::Text(text))) => text,
            _ => return Ok(Value::Null),
        };
        Ok(match (self, &*ty, values.get(1)) {
            (Self::Field(at), ..) => ty.part_at(text, at),
            (Self::Element, Nested::Array(_), Some(&&Value::Integer(number @ 1..))) => {
                ty.part_at(text, number as usize - 1)
            }
            (Self::Element, Nested::Map(..), Some(key)) if !key.is_null() => {
                ty.value_of(text, key)?
            }
            (Self::Cardinality, ..) => Value::Integer(ty.count(text) as i64),
            (Self::Contains, _, Some(item)) => Value::Boolean(ty.parts(text).contains(item)),
            (Self::MapParts(at), ..) => Nested::Array(ty.part_types()[at])
                .assemble(ty.parts(text).iter().skip(at).step_by(2))?,
            _ => Value::Null,
        })
    }
}
