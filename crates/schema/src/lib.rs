//! Avro, Protobuf and JSON Schema: parsing schemas, and reading the records written with them.
//!
//! It does no I/O. Whoever has a schema passes it in as a [`Source`], with all that it refers to.

mod known_imports;
mod parse;

pub use parse::{Format, MAX_SCHEMA_BYTES, Parsed, SchemaError, Source};
