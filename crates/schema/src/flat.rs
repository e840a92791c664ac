//! Writing the schema of an output whose records are flat, as those of SQL and billing are.

use std::fmt;
use std::str::FromStr;

use serde_json::json;

use crate::{Format, SchemaTexts};

/// The package or namespace of all such types.
const PACKAGE: &str = "tagline";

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
        match self {
            Self::Json => None,
            Self::Avro => Some(SchemaTexts::new(Format::Avro, &avro(name, fields))),
            Self::Protobuf => Some(SchemaTexts::new(Format::Protobuf, &protobuf(name, fields))),
        }
    }
}

fn avro(name: &str, fields: &[FlatField<'_>]) -> String {
    let fields = fields.iter().map(|&(name, ty, is_optional)| {
        let ty = match ty {
            Scalar::Boolean => json!("boolean"),
            Scalar::Int => json!("int"),
            Scalar::Long => json!("long"),
            Scalar::Double => json!("double"),
            Scalar::String => json!("string"),
            Scalar::Decimal(precision, scale) => {
                json!({"type": "bytes", "logicalType": "decimal", "precision": precision, "scale": scale})
            }
            Scalar::Date => json!({"type": "int", "logicalType": "date"}),
            Scalar::TimestampMillis => json!({"type": "long", "logicalType": "timestamp-millis"}),
            Scalar::StringMap => json!({"type": "map", "values": ["null", "string"]}),
        };
        match is_optional {
            true => json!({"name": name, "type": ["null", ty], "default": null}),
            false => json!({"name": name, "type": ty}),
        }
    });
    json!({"type": "record", "name": name, "namespace": PACKAGE, "fields": Vec::from_iter(fields)})
        .to_string()
}

fn protobuf(name: &str, fields: &[FlatField<'_>]) -> String {
    let mut text = format!("syntax = \"proto3\";\npackage {PACKAGE};\n");
    if fields.iter().any(|it| it.1 == Scalar::TimestampMillis) {
        text += "import \"google/protobuf/timestamp.proto\";\n";
    }
    text += &format!("message {name} {{\n");
    for (number, &(name, ty, is_optional)) in (1..).zip(fields) {
        let is_optional = is_optional && ty != Scalar::StringMap;
        let ty = match ty {
            Scalar::Boolean => "bool",
            Scalar::Int => "int32",
            Scalar::Long => "int64",
            Scalar::Double => "double",
            Scalar::String | Scalar::Decimal(..) | Scalar::Date => "string",
            Scalar::TimestampMillis => "google.protobuf.Timestamp",
            Scalar::StringMap => "map<string, string>",
        };
        text +=
            &format!("  {}{ty} {name} = {number};\n", if is_optional { "optional " } else { "" });
    }
    text + "}\n"
}
