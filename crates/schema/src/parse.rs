//! Turns a schema's text into the libraries' types. The registry and the decoders both parse here,
//! so whatever has been registered can be read.

use std::collections::BTreeMap;
use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use prost_reflect::FileDescriptor;
use protox::file::{File, FileResolver, GoogleFileResolver};
use serde::{Deserialize, Serialize};

use crate::known_imports;

/// The longest text of one schema.
pub const MAX_SCHEMA_BYTES: usize = 1 << 20;

/// The name under which a Protobuf schema is compiled. No import can have it.
const ROOT_FILE: &str = "<schema>";

/// The language of a schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Format {
    /// Avro.
    Avro,
    /// Protocol Buffers, versions 2 and 3.
    Protobuf,
    /// JSON Schema.
    Json,
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Avro => "Avro",
            Self::Protobuf => "Protobuf",
            Self::Json => "JSON Schema",
        })
    }
}

/// A schema's text, with all that it refers to.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    /// Its language.
    pub format: Format,
    /// Protobuf is either the text of a `.proto` file, or its `FileDescriptorProto` in base64.
    pub text: &'a str,
    /// The name and text of each schema that it refers to, directly or not. Each follows those that it refers to.
    pub references: &'a [(&'a str, &'a str)],
}

/// Why a schema cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SchemaError(pub String);

impl SchemaError {
    pub(crate) fn new(reason: impl fmt::Display) -> Self {
        Self(reason.to_string())
    }
}

/// A valid schema.
#[derive(Clone, Debug)]
pub enum Parsed {
    /// An Avro schema. A named type is spelled out once, here or in a reference, and is a `Ref` elsewhere.
    Avro {
        /// The schema itself.
        schema: Box<apache_avro::Schema>,
        /// Those of [`Source::references`].
        references: Vec<apache_avro::Schema>,
    },
    /// A Protobuf file, whose pool has its imports.
    Protobuf(FileDescriptor),
    /// A JSON Schema. Its references are not resolved.
    Json(serde_json::Value),
}

impl Source<'_> {
    /// Parses and checks the schema.
    pub fn parse(&self) -> Result<Parsed, SchemaError> {
        if self.text.len() > MAX_SCHEMA_BYTES {
            let bytes = self.text.len();
            return Err(SchemaError(format!(
                "the schema has {bytes} bytes, and the limit is {MAX_SCHEMA_BYTES}"
            )));
        }
        match self.format {
            Format::Avro => self.parse_avro(),
            Format::Protobuf => self.parse_protobuf().map(Parsed::Protobuf),
            Format::Json => match serde_json::from_str(self.text).map_err(SchemaError::new)? {
                schema @ (serde_json::Value::Object(_) | serde_json::Value::Bool(_)) => {
                    Ok(Parsed::Json(schema))
                }
                _ => Err(SchemaError::new("a JSON Schema is an object or a boolean")),
            },
        }
    }

    fn parse_avro(&self) -> Result<Parsed, SchemaError> {
        let texts = self.references.iter().map(|(_, text)| text);
        let (schema, references) =
            apache_avro::Schema::parse_str_with_list(self.text, texts).map_err(SchemaError::new)?;
        Ok(Parsed::Avro { schema: Box::new(schema), references })
    }

    fn parse_protobuf(&self) -> Result<FileDescriptor, SchemaError> {
        let files = self.references.iter().copied().chain([(ROOT_FILE, self.text)]);
        let files = files.map(|(name, text)| (name.to_owned(), text.to_owned())).collect();
        let mut compiler = protox::Compiler::with_file_resolver(Files(files));
        // Its `Debug` has the line and column.
        compiler.open_file(ROOT_FILE).map_err(|error| SchemaError(format!("{error:?}")))?;
        let file = compiler.descriptor_pool().get_file_by_name(ROOT_FILE);
        file.ok_or_else(|| SchemaError::new("the schema has no file"))
    }
}

/// The text of each file that may be imported. Nothing is ever read from a disk.
struct Files(BTreeMap<String, String>);

impl FileResolver for Files {
    fn open_file(&self, name: &str) -> Result<File, protox::Error> {
        let Some(text) = self.0.get(name) else {
            return match known_imports::text(name) {
                Some(text) => File::from_source(name, &text),
                None => GoogleFileResolver::new().open_file(name),
            };
        };
        // Every statement of a `.proto` file has a character that base64 lacks.
        let Ok(mut descriptor) = STANDARD.decode(text.trim()) else {
            return File::from_source(name, text);
        };
        // It is known by the name under which it is imported. Of two values for a field, the last counts.
        prost_reflect::prost::encoding::string::encode(1, &name.to_owned(), &mut descriptor);
        File::decode_file_descriptor_proto(&descriptor[..]).map_err(protox::Error::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn protobuf(text: &str, references: &[(&str, &str)]) -> Result<FileDescriptor, SchemaError> {
        Source { format: Format::Protobuf, text, references }.parse_protobuf()
    }

    #[test]
    fn protobuf_is_the_same_as_text_and_as_a_descriptor() {
        let price = r#"syntax = "proto3"; package ads; message Price { int64 micros = 1; }"#;
        let encoded = STANDARD.encode(protobuf(price, &[]).unwrap().encode_to_vec());
        let bid = r#"syntax = "proto3"; import "price.proto"; message Bid { ads.Price p = 1; }"#;
        for import in [price, &encoded] {
            let file = protobuf(bid, &[("price.proto", import)]).unwrap();
            let field = file.messages().next().unwrap().get_field(1).unwrap();
            assert_eq!(field.kind().as_message().unwrap().full_name(), "ads.Price");
        }
        assert!(protobuf(bid, &[]).unwrap_err().0.contains("price.proto"));
    }

    #[test]
    fn the_imports_that_serializers_do_not_register_are_known() {
        for name in known_imports::names().chain(["google/protobuf/timestamp.proto"]) {
            protobuf(&format!(r#"syntax = "proto3"; import "{name}";"#), &[]).unwrap();
        }
    }

    #[test]
    fn avro_finds_a_type_in_its_references() {
        let price = r#"{"type":"fixed","name":"ads.Price","size":8}"#;
        let text = r#"{"type":"record","name":"Bid","fields":[{"name":"p","type":"ads.Price"}]}"#;
        let source = Source { format: Format::Avro, text, references: &[("ads.Price", price)] };
        source.parse().unwrap();
        Source { references: &[], ..source }.parse().unwrap_err();
    }

    #[test]
    fn deep_nesting_is_refused() {
        let avro = r#"{"type":"array","items":"#.repeat(20_000);
        let option = format!("option (a) = {};", "{a:".repeat(100_000));
        for (format, text) in [
            (Format::Avro, &avro),
            (Format::Json, &avro),
            (Format::Protobuf, &"message A {".repeat(50_000)),
            (Format::Protobuf, &option),
        ] {
            Source { format, text, references: &[] }.parse().unwrap_err();
        }
    }
}
