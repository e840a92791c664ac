//! Batches of JSON objects, stored as templates and columns.
//!
//! The records of a stream nearly always differ only in their scalars. So what they share is stored
//! once, as a [template], and each scalar's values are stored together, as a
//! [column](codec). That takes about a third of what lz4 does, and a job reads its fields without
//! parsing. Every key, value, header and timestamp can be rebuilt exactly.
//!
//! Such a batch has Kafka's header, with a codec that Kafka does not have. Only a broker makes one:
//! [`Unpacker::validate`](crate::Unpacker::validate) refuses it, and no client is ever sent one.
//!
//! ```text
//! payload = templates: u8, [the template of each row: numbers], section*
//! section = template, a column for each hole, [keys], [headers], timestamps
//! ```

mod builder;
mod codec;
mod hex;
mod json;
mod reader;
mod template;

pub use builder::ColumnBuilder;
pub(crate) use reader::Decoded;
pub use reader::{Columns, Field, Row};
pub use template::{FieldId, FieldKind, Template};

/// The most templates that one batch has.
pub const MAX_TEMPLATES: usize = 16;
/// The most that a batch's records may take, by [`Record::max_bytes`](crate::Record::max_bytes).
pub(crate) const MAX_PLAIN_BYTES: usize = 2 << 20;
