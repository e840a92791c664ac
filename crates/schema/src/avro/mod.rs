//! Avro's types as a table, in which each refers to others by index.

mod parse;
mod read;
mod write;

use std::collections::HashMap;

use serde_json::value::RawValue;
use tagline_batch::time::{TimeKind, Unit};

use crate::SchemaError;
pub use crate::layout::TypeId;

/// An Avro schema, with all that it refers to.
#[derive(Debug, Default)]
pub struct Avro {
    types: Vec<Type>,
    root: TypeId,
    /// Debezium's `VariableScaleDecimal`, if the schema has that record.
    scaled_decimal: Option<TypeId>,
    /// These three say nothing about a record's bytes.
    names: HashMap<TypeId, Named>,
    field_notes: HashMap<(TypeId, usize), FieldNotes>,
    objection: Option<SchemaError>,
}

/// One of a schema's types.
#[derive(Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are Avro's")]
pub enum Type {
    Null,
    Bool,
    Int,
    Long,
    Time(TimeType),
    Float,
    Double,
    /// Bytes whose number is fixed, or else precedes them.
    Bytes(Option<usize>, Content),
    Enum(Box<[Box<str>]>),
    /// None of its branches is a union.
    Union(Box<[TypeId]>),
    Array(TypeId),
    Map(TypeId),
    Record(Box<[(Box<str>, TypeId)]>),
}

/// A number that stands for a date or a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeType {
    /// The type of that number.
    pub count: Count,
    pub(crate) kind: TimeKind,
    pub(crate) unit: Unit,
    /// Whether it is named by `connect.name`, and not by a logical type.
    pub(crate) is_connects: bool,
}

/// The types in which a time may be counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are Avro's")]
pub enum Count {
    Int,
    Long,
    Double,
}

/// What some bytes mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// A string.
    Text,
    /// Nothing that the schema tells.
    Opaque,
    /// The sixteen bytes of a UUID.
    Uuid,
    /// An unscaled number, with this precision and scale.
    Decimal(usize, usize),
    /// The unscaled number's length and bytes, and then the scale.
    BigDecimal,
}

/// What a record, an enum or a fixed type is called.
#[derive(Debug)]
pub struct Named {
    /// With its namespace.
    pub full_name: String,
    /// Each with its namespace.
    pub aliases: Vec<String>,
    /// Whether an enum has a symbol for those that it lacks.
    pub has_default: bool,
}

/// What a field says beside its name and type.
#[derive(Debug)]
pub struct FieldNotes {
    /// It need not be of the field's type.
    pub default: Option<Box<RawValue>>,
    /// Its other names.
    pub aliases: Vec<String>,
}

impl Avro {
    /// The type of its records.
    pub fn root_id(&self) -> TypeId {
        self.root
    }

    /// The type with this index.
    pub fn ty(&self, ty: TypeId) -> &Type {
        &self.types[ty as usize]
    }

    /// The type's name, if it has one.
    pub fn name(&self, ty: TypeId) -> Option<&Named> {
        self.names.get(&ty)
    }

    /// The default and aliases of a record's field, if it has any.
    pub fn field_notes(&self, record: TypeId, field: usize) -> Option<&FieldNotes> {
        self.field_notes.get(&(record, field))
    }

    /// The first of Avro's rules that its own text breaks. Its records can be read all the same.
    pub(crate) fn objection(&self) -> Option<&SchemaError> {
        self.objection.as_ref()
    }

    pub(crate) fn has_layout_of(&self, other: &Self) -> bool {
        (&self.types, self.root) == (&other.types, other.root)
    }
}
