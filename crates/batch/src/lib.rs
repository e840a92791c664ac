//! Kafka record batches (format v2): the form in which every stream's records are stored.
//!
//! [`Batch`] views a batch's header, an [`Unpacker`] validates batches and reads their records,
//! and a [`BatchBuilder`] makes new ones. The last two keep their buffers, so plain, lz4 and snappy
//! batches cost no allocation. What [`Unpacker::validate`] accepts, any Kafka client can read.
//! A [`ColumnBuilder`] and a [`Recompressor`] make smaller forms of our own, which an unpacker reads as well.
//!
//! ```
//! use tagline_batch::{Batch, BatchBuilder, Compression, Unpacker};
//!
//! let mut builder = BatchBuilder::new(Compression::Lz4);
//! builder.push(1_000, Some(b"fruit"), Some(b"apple"));
//! builder.push(1_001, None, Some(b"pear"));
//! let mut bytes = Vec::new();
//! builder.finish(None, &mut bytes);
//!
//! let mut unpacker = Unpacker::new();
//! let batch = Batch::parse(&bytes)?;
//! unpacker.validate(batch)?;
//! let last = unpacker.records(batch)?.last().unwrap()?;
//! assert_eq!((last.index, last.timestamp_ms, last.value), (1, 1_001, Some(&b"pear"[..])));
//! # Ok::<(), tagline_batch::BatchError>(())
//! ```

mod builder;
mod columns;
mod compression;
mod error;
mod framing;
mod header;
mod key;
mod logical_types;
mod lz4;
mod number;
pub mod plain_text;
mod reading;
mod recompression;
mod record;
pub mod time;
mod unpacker;
pub mod varint;

pub use builder::{BatchBuilder, empty_batch};
pub use columns::{
    ColumnBuilder, Columns, Field, FieldId, FieldKind, MAX_TEMPLATES, Row, Template,
};
pub use compression::Compression;
pub use error::BatchError;
pub use framing::Unframed;
pub use header::{
    Batch, HEADER_BYTES, Producer, batches, mark_as_announced, mark_as_from_job, set_append_time,
    set_base_offset, set_leader_epoch, without_transaction,
};
pub use key::{KeyError, KeyFormat, KeyValue, RAW_KEY_HEADER, needs_raw_key_header, read_key};
pub use logical_types::{CONNECTS_DECIMAL, LogicalTypeError, SCALED_DECIMAL, decode_logical_types};
pub use number::{NotWhole, whole_number};
pub use reading::{Reading, is_same_in_any_case};
pub use recompression::Recompressor;
pub use record::{Header, Headers, Record, Records};
pub use unpacker::{MAX_UNPACKED_BYTES, Unpacker, Validated};
