//! Avro, Protobuf and JSON Schema: parsing schemas, and reading the records written with them.
//!
//! It does no I/O. Whoever has a schema passes it in as a [`Source`], with all that it refers to.
//! A [`Decoder`] compiles it into tables by which records are read in place.
//! A record reads as the JSON that the same event would have had, so fields match by name, whichever
//! version of a schema wrote it. A [`Projection`] reads only some fields, and skips the others.
//! An [`Encoder`] goes the other way, for outputs.
//!
//! ```
//! use tagline_schema::{Column, Decoder, Field, Format, Framed, Scratch, Source};
//!
//! let text = r#"syntax = "proto3"; message Click { string id = 1; int64 cpc = 2; }"#;
//! let decoder = Decoder::compile(&Source { format: Format::Protobuf, text, references: &[] })?;
//! let framed = Framed::parse(b"\0\0\0\0\x07\0\x0a\x02c1").unwrap();
//! let (message, payload) = framed.open(decoder.format())?;
//!
//! let mut json = Vec::new();
//! decoder.to_json(&message, payload, &mut json)?;
//! assert_eq!(json, br#"{"id":"c1","cpc":0}"#);
//!
//! let projection = decoder.project(&message, &[Column::at("cpc"), Column::at("ts")])?;
//! let (scratch, mut fields) = (Scratch::default(), [None; 2]);
//! projection.read(payload, &scratch, &mut fields)?;
//! assert_eq!(fields, [Some(Field::Whole(0)), None]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod avro;
mod decoder;
mod encoder;
mod error;
mod flat;
mod framing;
mod json;
mod known;
mod known_imports;
mod layout;
mod limits;
mod parse;
mod projection;
mod protobuf;
mod reader;
mod render;
mod shape;
#[cfg(test)]
mod tests;
mod texts;

pub use decoder::Decoder;
pub use encoder::{EncodeError, Encoder};
pub use error::{DecodeError, MAX_DEPTH, MAX_JSON_BYTES};
pub use flat::{FlatField, OutputFormat, Scalar};
pub use framing::{Framed, MessagePath, SchemaId};
pub use known::Schemas;
pub use layout::Scratch;
pub use limits::{MAX_SCHEMA_BYTES, NameBudget};
pub use parse::{ENTRIES_LAST, Format, Parsed, SchemaError, Source, with_entries_last};
pub use projection::{Column, Projection};
pub use protobuf::MessageSlot;
pub use reader::{BareType, Binary, RecordReader, Unread};
pub use shape::{Shape, ShapeField};
pub use tagline_batch::{Field, Reading};
pub use texts::SchemaTexts;
