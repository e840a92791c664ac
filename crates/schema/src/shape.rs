//! What a schema's records look like once they are read, in terms that all formats share.
//!
//! What has no fixed shape is a string, which holds its JSON. That is so for a union of several types, for a type within
//! itself, and for whatever lies too deep or beyond too many other fields.

use prost_reflect::{FieldDescriptor, Kind, MessageDescriptor};
use serde_json::Value;

use crate::avro::{Avro, Content, Count, TimeType, Type, TypeId};
use crate::layout::TimeKind;
use crate::{Parsed, Scalar, SchemaError, SchemaTexts};

const MAX_DEPTH: usize = 16;
/// Once so many fields have been described, no further record is taken apart.
const MAX_FIELDS: usize = 5_000;
const MAX_PRECISION: usize = 38;
const TEXT: Shape = Shape::Scalar(Scalar::String);

/// The type of a value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shape {
    /// One without parts.
    Scalar(Scalar),
    /// A date and a time of day in no zone.
    LocalTimestamp,
    /// With the type of its items.
    Array(Box<Shape>),
    /// With the type of its values. Its keys are strings.
    Map(Box<Shape>),
    /// A record or a message.
    Record(Vec<ShapeField>),
}

/// One field of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShapeField {
    /// Its name.
    pub name: String,
    /// Its type.
    pub shape: Shape,
    /// Whether it may be null or absent. Those of [`SchemaTexts::shape`] all may, since the schema can change.
    pub is_optional: bool,
}

impl SchemaTexts {
    /// The shape of its records. For Protobuf, that of the message with this name, or else of the first.
    pub fn shape(&self, message: Option<&str>) -> Result<Shape, SchemaError> {
        let mut walk = Walk::default();
        match self.with_source(|it| it.parse())? {
            Parsed::Avro(avro) => Ok(walk.avro(&avro, avro.root_id())),
            Parsed::FlawedProtobuf(flaw) => Err(flaw),
            Parsed::Protobuf(file, _) => {
                let found = match message {
                    Some(name) => crate::protobuf::message_in(&file, name),
                    None => file.messages().next(),
                };
                Ok(walk.message(
                    &found.ok_or_else(|| SchemaError::new("the schema has no such message"))?,
                ))
            }
            Parsed::Json(schema) => Ok(walk.json(&schema, &schema)),
        }
    }
}

#[derive(Default)]
struct Walk {
    /// The names of the types that it is in.
    within: Vec<String>,
    fields: usize,
}

impl Walk {
    /// Describes a type that has parts, unless that would go too far.
    fn enter(&mut self, name: &str, describe: impl FnOnce(&mut Self) -> Shape) -> Shape {
        let is_within_itself = !name.is_empty() && self.within.iter().any(|it| it == name);
        if is_within_itself || self.within.len() == MAX_DEPTH || self.fields > MAX_FIELDS {
            return TEXT;
        }
        self.within.push(name.into());
        let shape = describe(self);
        self.within.pop();
        shape
    }

    fn record<T>(
        &mut self,
        name: &str,
        fields: impl Iterator<Item = (String, T)>,
        mut describe: impl FnMut(&mut Self, T) -> Shape,
    ) -> Shape {
        self.enter(name, |walk| {
            let fields = Vec::from_iter(fields.map(|(name, ty)| {
                walk.fields += 1;
                ShapeField { name, shape: describe(walk, ty), is_optional: true }
            }));
            if fields.is_empty() { TEXT } else { Shape::Record(fields) }
        })
    }

    fn avro(&mut self, avro: &Avro, ty: TypeId) -> Shape {
        Shape::Scalar(match *avro.ty(ty) {
            Type::Bool => Scalar::Boolean,
            Type::Time(TimeType { kind, is_connects: false, .. }) => match kind {
                TimeKind::Date => Scalar::Date,
                TimeKind::Instant => Scalar::TimestampMillis,
                TimeKind::Local => return Shape::LocalTimestamp,
                TimeKind::Length => Scalar::String,
            },
            Type::Int | Type::Time(TimeType { count: Count::Int, .. }) => Scalar::Int,
            Type::Long | Type::Time(TimeType { count: Count::Long, .. }) => Scalar::Long,
            Type::Float | Type::Double | Type::Time(_) => Scalar::Double,
            Type::Bytes(_, Content::Decimal(precision @ 1..=MAX_PRECISION, scale)) => {
                Scalar::Decimal(precision as u8, scale as u8)
            }
            Type::Array(item) => {
                return self.enter("", |walk| Shape::Array(walk.avro(avro, item).into()));
            }
            Type::Map(value) => {
                return self.enter("", |walk| Shape::Map(walk.avro(avro, value).into()));
            }
            Type::Union(ref branches) => {
                return sole(branches.iter().filter(|&&it| *avro.ty(it) != Type::Null))
                    .map_or(TEXT, |&it| self.avro(avro, it));
            }
            Type::Record(ref fields) => {
                let fields = fields.iter().map(|it| (it.0.to_string(), it.1));
                let name = avro.name(ty).map_or("", |it| &it.full_name);
                return self.record(name, fields, |walk, it| walk.avro(avro, it));
            }
            Type::Null | Type::Bytes(..) | Type::Enum(_) => Scalar::String,
        })
    }

    fn message(&mut self, message: &MessageDescriptor) -> Shape {
        let wrapped = message
            .get_field(1)
            .filter(|_| message.parent_file().name() == "google/protobuf/wrappers.proto");
        match (message.full_name(), wrapped) {
            (_, Some(field)) => self.kind(&field.kind()),
            ("google.protobuf.Timestamp", _) => Shape::Scalar(Scalar::TimestampMillis),
            ("google.type.Date", _) => Shape::Scalar(Scalar::Date),
            _ if crate::protobuf::is_well_known(message) => TEXT,
            (name, _) => {
                let fields = message.fields().map(|it| (it.name().into(), it));
                self.record(name, fields, |walk, it| walk.field(&it))
            }
        }
    }

    fn field(&mut self, field: &FieldDescriptor) -> Shape {
        match field.kind() {
            Kind::Message(entry) if field.is_map() => self.enter("", |walk| {
                Shape::Map(walk.kind(&entry.map_entry_value_field().kind()).into())
            }),
            kind if field.is_list() => self.enter("", |walk| Shape::Array(walk.kind(&kind).into())),
            kind => self.kind(&kind),
        }
    }

    fn kind(&mut self, kind: &Kind) -> Shape {
        Shape::Scalar(match kind {
            Kind::Bool => Scalar::Boolean,
            Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 => Scalar::Int,
            Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 | Kind::Uint32 | Kind::Fixed32 => {
                Scalar::Long
            }
            Kind::Uint64 | Kind::Fixed64 => Scalar::Decimal(20, 0),
            Kind::Float | Kind::Double => Scalar::Double,
            Kind::String | Kind::Bytes | Kind::Enum(_) => Scalar::String,
            Kind::Message(message) => return self.message(message),
        })
    }

    /// Follows references only within the `root`.
    fn json(&mut self, schema: &Value, root: &Value) -> Shape {
        if let Some(pointer) = schema["$ref"].as_str() {
            let target = pointer.strip_prefix('#').and_then(|it| root.pointer(it));
            return target.map_or(TEXT, |it| self.enter(pointer, |walk| walk.json(it, root)));
        } else if let Some(choices) = schema["oneOf"].as_array().or(schema["anyOf"].as_array()) {
            return sole(choices.iter().filter(|it| it["type"] != "null"))
                .map_or(TEXT, |it| self.json(it, root));
        }
        let types =
            schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), Vec::as_slice);
        let ty = sole(types.iter().filter(|it| **it != "null")).and_then(Value::as_str);
        Shape::Scalar(match (ty, schema["format"].as_str(), schema["properties"].as_object()) {
            (Some("object") | None, _, Some(fields)) => {
                let fields = fields.iter().map(|(name, it)| (name.clone(), it));
                return self.record("", fields, |walk, it| walk.json(it, root));
            }
            (Some("object"), ..) if schema["additionalProperties"].is_object() => {
                return self.enter("", |walk| {
                    Shape::Map(walk.json(&schema["additionalProperties"], root).into())
                });
            }
            (Some("array"), ..) => {
                return self
                    .enter("", |walk| Shape::Array(walk.json(&schema["items"], root).into()));
            }
            (Some("boolean"), ..) => Scalar::Boolean,
            (Some("integer"), ..) => Scalar::Long,
            (Some("number"), ..) => Scalar::Double,
            (Some("string"), Some("date"), _) => Scalar::Date,
            (Some("string"), Some("date-time"), _) => Scalar::TimestampMillis,
            _ => Scalar::String,
        })
    }
}

fn sole<T>(mut all: impl Iterator<Item = T>) -> Option<T> {
    all.next().filter(|_| all.next().is_none())
}
