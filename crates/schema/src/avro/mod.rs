//! Avro's types as a table, in which each refers to others by index.

mod read;
mod write;

use std::collections::HashMap;

use apache_avro::Schema;
use apache_avro::schema::{FixedSchema, InnerDecimalSchema, Name, UuidSchema};
use serde_json::value::{RawValue, to_raw_value};

use crate::SchemaError;
use crate::layout::{TimeKind, TypeId, Unit};

#[derive(Debug)]
pub(crate) struct Avro {
    types: Vec<Type>,
    root: TypeId,
    defaults: Defaults,
}

/// By a record's type and a field's index. Only writing needs them.
type Defaults = HashMap<(TypeId, usize), Box<RawValue>>;

#[derive(Debug)]
enum Type {
    Null,
    Bool,
    Int,
    Long,
    Time(TimeKind, Unit),
    Float,
    Double,
    /// Bytes whose number is fixed, or else precedes them.
    Bytes(Option<usize>, Content),
    Enum(Box<[Box<str>]>),
    Union(Box<[TypeId]>),
    Array(TypeId),
    Map(TypeId),
    Record(Box<[(Box<str>, TypeId)]>),
}

#[derive(Clone, Copy, Debug)]
enum Content {
    Text,
    Opaque,
    Uuid,
    /// With this scale.
    Decimal(usize),
    /// The unscaled number's length and bytes, and then the scale.
    BigDecimal,
}

#[derive(Default)]
struct Compiler<'s> {
    /// A named type has its place from its first mention, which may precede its definition.
    types: Vec<Option<Type>>,
    names: HashMap<&'s Name, TypeId>,
    defaults: Defaults,
}

impl Avro {
    pub fn compile(schema: &Schema, references: &[Schema]) -> Result<Self, SchemaError> {
        let mut compiler = Compiler::default();
        references.iter().for_each(|it| _ = compiler.add(it));
        let root = compiler.add(schema);
        let Compiler { types, names, defaults } = compiler;
        let undefined = names.iter().filter(|it| types[*it.1 as usize].is_none());
        match undefined.map(|it| it.0.to_string()).min() {
            Some(name) => Err(SchemaError(format!("the type {name} is not defined"))),
            None => Ok(Self { types: types.into_iter().flatten().collect(), root, defaults }),
        }
    }
}

impl<'s> Compiler<'s> {
    fn add(&mut self, schema: &'s Schema) -> TypeId {
        let fixed =
            |it: &'s FixedSchema, content| (Some(&it.name), Type::Bytes(Some(it.size), content));
        let sized = |content| (None, Type::Bytes(None, content));
        let time = |kind, unit| (None, Type::Time(kind, unit));
        let (name, ty) = match schema {
            Schema::Ref { name } => return self.place_of(name),
            Schema::Null => (None, Type::Null),
            Schema::Boolean => (None, Type::Bool),
            Schema::Int => (None, Type::Int),
            Schema::Long => (None, Type::Long),
            Schema::Float => (None, Type::Float),
            Schema::Double => (None, Type::Double),
            Schema::String | Schema::Uuid(UuidSchema::String) => sized(Content::Text),
            Schema::Bytes => sized(Content::Opaque),
            Schema::BigDecimal => sized(Content::BigDecimal),
            Schema::Uuid(UuidSchema::Bytes) => sized(Content::Uuid),
            Schema::Uuid(UuidSchema::Fixed(it)) => fixed(it, Content::Uuid),
            Schema::Fixed(it) | Schema::Duration(it) => fixed(it, Content::Opaque),
            Schema::Decimal(decimal) => match &decimal.inner {
                InnerDecimalSchema::Bytes => sized(Content::Decimal(decimal.scale)),
                InnerDecimalSchema::Fixed(it) => fixed(it, Content::Decimal(decimal.scale)),
            },
            Schema::Date => time(TimeKind::Date, Unit::Days),
            Schema::TimeMillis => time(TimeKind::Length, Unit::Millis),
            Schema::TimeMicros => time(TimeKind::Length, Unit::Micros),
            Schema::TimestampMillis => time(TimeKind::Instant, Unit::Millis),
            Schema::TimestampMicros => time(TimeKind::Instant, Unit::Micros),
            Schema::TimestampNanos => time(TimeKind::Instant, Unit::Nanos),
            Schema::LocalTimestampMillis => time(TimeKind::Local, Unit::Millis),
            Schema::LocalTimestampMicros => time(TimeKind::Local, Unit::Micros),
            Schema::LocalTimestampNanos => time(TimeKind::Local, Unit::Nanos),
            Schema::Array(it) => (None, Type::Array(self.add(&it.items))),
            Schema::Map(it) => (None, Type::Map(self.add(&it.types))),
            Schema::Union(it) => {
                (None, Type::Union(it.variants().iter().map(|it| self.add(it)).collect()))
            }
            Schema::Enum(it) => {
                (Some(&it.name), Type::Enum(it.symbols.iter().map(|it| it[..].into()).collect()))
            }
            Schema::Record(it) => {
                let fields = it.fields.iter().map(|it| (it.name[..].into(), self.add(&it.schema)));
                (Some(&it.name), Type::Record(fields.collect()))
            }
        };
        // A logical type may repeat the definition of the fixed type that it wraps.
        let place =
            name.map(|it| self.place_of(it)).filter(|&it| self.types[it as usize].is_none());
        let place = place.unwrap_or_else(|| self.new_place());
        self.types[place as usize] = Some(ty);
        if let Schema::Record(record) = schema {
            let defaults = record.fields.iter().map(|it| to_raw_value(it.default.as_ref()?).ok());
            self.defaults
                .extend(defaults.enumerate().filter_map(|(at, it)| Some(((place, at), it?))));
        }
        place
    }

    fn place_of(&mut self, name: &'s Name) -> TypeId {
        let place = self.names.get(name).copied().unwrap_or_else(|| self.new_place());
        *self.names.entry(name).or_insert(place)
    }

    fn new_place(&mut self) -> TypeId {
        self.types.push(None);
        self.types.len() as TypeId - 1
    }
}
