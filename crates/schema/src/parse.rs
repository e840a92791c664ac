//! A schema's text, and the two things that are asked of it.
//!
//! Reading needs only what it says about bytes, which [`Decoder::compile`] takes with parsers of our own. The registry
//! and the writers need all of it, and also whether it keeps its language's rules. [`Source::parse`] gives that, and
//! fails only if the records could not be read.

use std::borrow::Cow;
use std::fmt;

use prost_reflect::FileDescriptor;
use serde::{Deserialize, Serialize};

#[cfg(doc)]
use crate::Decoder;
use crate::avro::Avro;
use crate::protobuf::{Files, Protobuf};
use crate::{MAX_SCHEMA_BYTES, MessageSlot};

/// The start of a `.proto` text whose records number its declared messages first, and then those that its maps and
/// groups imply, as Confluent's serializers do. Otherwise each is numbered where it stands, as in a descriptor.
pub const ENTRIES_LAST: &str = "/* tagline: entries last */ ";

/// The text with [`ENTRIES_LAST`], if that can make a difference.
pub fn with_entries_last(text: &str) -> Cow<'_, str> {
    match text.contains('{') && (text.contains("map") || text.contains("group")) {
        true => format!("{ENTRIES_LAST}{}", text.trim_start_matches('\u{feff}')).into(),
        false => text.into(),
    }
}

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

/// A schema whose records can be read.
#[derive(Debug)]
pub enum Parsed {
    /// An Avro schema.
    Avro(Avro),
    /// A Protobuf file, whose pool has its imports. Records number its messages as the slots do, and not as it does.
    Protobuf(FileDescriptor, Vec<MessageSlot>),
    /// A Protobuf file that the library refuses, for a reason that does not concern the bytes of records.
    FlawedProtobuf(SchemaError),
    /// A JSON Schema. Its references are not resolved.
    Json(serde_json::Value),
}

impl Parsed {
    /// Fails if it breaks one of its language's rules, so that it is not to be registered anew, or written with.
    pub fn check(&self) -> Result<(), SchemaError> {
        let objection = match self {
            Self::Avro(avro) => avro.objection(),
            Self::FlawedProtobuf(flaw) => Some(flaw),
            Self::Protobuf(..) | Self::Json(_) => None,
        };
        objection.cloned().map_or(Ok(()), Err)
    }
}

impl Source<'_> {
    /// Parses all of the schema.
    pub fn parse(&self) -> Result<Parsed, SchemaError> {
        self.check_size()?;
        match self.format {
            Format::Avro => Avro::parse(self).map(Parsed::Avro),
            Format::Protobuf => {
                let files = Files::open(self)?;
                let slots = Protobuf::compile(&files)?.slots;
                Ok(files
                    .describe()
                    .map_or_else(Parsed::FlawedProtobuf, |it| Parsed::Protobuf(it, slots)))
            }
            Format::Json => match serde_json::from_str(self.text).map_err(SchemaError::new)? {
                schema @ (serde_json::Value::Object(_) | serde_json::Value::Bool(_)) => {
                    Ok(Parsed::Json(schema))
                }
                _ => Err(SchemaError::new("a JSON Schema is an object or a boolean")),
            },
        }
    }

    pub(crate) fn check_size(&self) -> Result<(), SchemaError> {
        match self.text.strip_prefix(ENTRIES_LAST).unwrap_or(self.text).len() {
            ..=MAX_SCHEMA_BYTES => Ok(()),
            bytes => Err(SchemaError(format!(
                "the schema has {bytes} bytes, and the limit is {MAX_SCHEMA_BYTES}"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_STANDARD as STANDARD, Engine};

    use super::*;
    use crate::known_imports;

    fn protobuf(text: &str, references: &[(&str, &str)]) -> Result<FileDescriptor, SchemaError> {
        Files::open(&Source { format: Format::Protobuf, text, references })?.describe()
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
