//! Writing the schema of an output from the names and types of its fields.

use std::fmt;
use std::str::FromStr;

use serde_json::{Value, json};

use crate::{Format, SchemaTexts, Shape, ShapeField};

/// The package or namespace of all such types.
const PACKAGE: &str = "tagline";
const PROTOBUF_TIME: &str = "google.protobuf.Timestamp";

/// How a job writes its outputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OutputFormat {
    /// Without a frame or a schema.
    #[default]
    Json,
    /// In Confluent's frame.
    Avro,
    /// The same.
    Protobuf,
}

impl fmt::Display for OutputFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Json => "json",
            Self::Avro => "avro",
            Self::Protobuf => "protobuf",
        })
    }
}

impl FromStr for OutputFormat {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = [Self::Json, Self::Avro, Self::Protobuf]
            .into_iter()
            .find(|it| it.to_string().eq_ignore_ascii_case(text));
        named.ok_or("it is json, avro or protobuf")
    }
}

/// The type of a flat record's field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are Avro's")]
pub enum Scalar {
    Boolean,
    Int,
    Long,
    Double,
    String,
    /// With its precision and scale. In Protobuf it is a string, as a date is.
    Decimal(u8, u8),
    Date,
    TimestampMillis,
    /// From strings to strings. In Avro a value may be null, and in Protobuf an absent map is an empty one.
    StringMap,
}

/// A field's name and type, and whether it may be null or absent.
pub type FlatField<'a> = (&'a str, Scalar, bool);

impl OutputFormat {
    /// The schema of the record or message of this name, unless the format has none. Protobuf numbers the fields from 1.
    pub fn schema(self, name: &str, fields: &[FlatField<'_>]) -> Option<SchemaTexts> {
        let fields = fields.iter().map(|&(name, ty, is_optional)| ShapeField {
            name: name.into(),
            shape: Shape::Scalar(ty),
            is_optional,
        });
        self.nested_schema(name, &Vec::from_iter(fields))
    }

    /// The same for fields of any shape. An inner record's type is named after its place. Protobuf's schema does not
    /// compile if an array or a map is directly in another.
    pub fn nested_schema(self, name: &str, fields: &[ShapeField]) -> Option<SchemaTexts> {
        match self {
            Self::Json => None,
            Self::Avro => {
                Some(SchemaTexts::new(Format::Avro, &avro_record(name, fields).to_string()))
            }
            Self::Protobuf => Some(SchemaTexts::new(Format::Protobuf, &protobuf(name, fields))),
        }
    }
}

fn avro_record(name: &str, fields: &[ShapeField]) -> Value {
    let fields = (1..).zip(fields).map(|(number, field)| {
        let ty = avro(&format!("{name}_{number}"), &field.shape);
        match field.is_optional {
            true => json!({"name": field.name, "type": ["null", ty], "default": null}),
            false => json!({"name": field.name, "type": ty}),
        }
    });
    json!({"type": "record", "name": name, "namespace": PACKAGE, "fields": Vec::from_iter(fields)})
}

/// A record in it gets this name.
fn avro(name: &str, shape: &Shape) -> Value {
    match shape {
        Shape::Scalar(Scalar::Boolean) => json!("boolean"),
        Shape::Scalar(Scalar::Int) => json!("int"),
        Shape::Scalar(Scalar::Long) => json!("long"),
        Shape::Scalar(Scalar::Double) => json!("double"),
        Shape::Scalar(Scalar::String) => json!("string"),
        Shape::Scalar(Scalar::Decimal(precision, scale)) => {
            json!({"type": "bytes", "logicalType": "decimal", "precision": precision, "scale": scale})
        }
        Shape::Scalar(Scalar::Date) => json!({"type": "int", "logicalType": "date"}),
        Shape::Scalar(Scalar::TimestampMillis) => {
            json!({"type": "long", "logicalType": "timestamp-millis"})
        }
        Shape::Scalar(Scalar::StringMap) => json!({"type": "map", "values": ["null", "string"]}),
        Shape::LocalTimestamp => json!({"type": "long", "logicalType": "local-timestamp-millis"}),
        Shape::Array(item) => json!({"type": "array", "items": ["null", avro(name, item)]}),
        Shape::Map(value) => json!({"type": "map", "values": ["null", avro(name, value)]}),
        Shape::Record(fields) => avro_record(name, fields),
    }
}

fn protobuf(name: &str, fields: &[ShapeField]) -> String {
    let mut messages = Vec::new();
    protobuf_message(name, fields, &mut messages);
    // The record's own message is the first, which a frame names in one byte.
    let messages = String::from_iter(messages.into_iter().rev());
    let import = match messages.contains(PROTOBUF_TIME) {
        true => "import \"google/protobuf/timestamp.proto\";\n",
        false => "",
    };
    format!("syntax = \"proto3\";\npackage {PACKAGE};\n{import}{messages}")
}

/// Adds its text after those of the messages in it.
fn protobuf_message(name: &str, fields: &[ShapeField], messages: &mut Vec<String>) {
    let mut text = format!("message {name} {{\n");
    for (number, field) in (1..).zip(fields) {
        let ty = protobuf_type(&format!("{name}_{number}"), &field.shape, messages);
        let is_optional = field.is_optional
            && !matches!(
                field.shape,
                Shape::Array(_) | Shape::Map(_) | Shape::Scalar(Scalar::StringMap)
            );
        text += &format!(
            "  {}{ty} {} = {number};\n",
            if is_optional { "optional " } else { "" },
            field.name
        );
    }
    messages.push(text + "}\n");
}

fn protobuf_type(name: &str, shape: &Shape, messages: &mut Vec<String>) -> String {
    String::from(match shape {
        Shape::Scalar(Scalar::Boolean) => "bool",
        Shape::Scalar(Scalar::Int) => "int32",
        Shape::Scalar(Scalar::Long) => "int64",
        Shape::Scalar(Scalar::Double) => "double",
        Shape::Scalar(Scalar::String | Scalar::Decimal(..) | Scalar::Date) => "string",
        Shape::Scalar(Scalar::TimestampMillis) | Shape::LocalTimestamp => PROTOBUF_TIME,
        Shape::Scalar(Scalar::StringMap) => "map<string, string>",
        Shape::Array(item) => return format!("repeated {}", protobuf_type(name, item, messages)),
        Shape::Map(value) => {
            return format!("map<string, {}>", protobuf_type(name, value, messages));
        }
        Shape::Record(fields) => {
            protobuf_message(name, fields, messages);
            name
        }
    })
}
