//! Compacted streams: the cleaner, and reading what it leaves.
//!
//! A partition is never changed in place. The [`Cleaner`] copies the last record of each key, with its
//! offset, into another tag. One [`Compact`](tagline_log::Compact) then points the partition at
//! these *survivors*, and trims both what they stand for and the copy before.
//!
//! The copy is a run of [`Chunk`]s followed by their [`Index`]. Kafka's consumers get a chunk's batches
//! as they are. Readers of the log get them through a [`CatchUp`], as the slices that they came from.
//!
//! Nothing but [`run`] and [`CompactedReader`] does I/O, other than through a [`Log`].

mod catch_up;
mod chunk;
mod cleaner;
mod driver;
mod index;
mod log;
mod reader;

pub use catch_up::CatchUp;
pub use chunk::Chunk;
pub use cleaner::{Cleaner, Tuning};
pub use driver::run;
pub use index::{ChunkEntry, Index};
pub use log::{Error, Log, survey};
pub use reader::CompactedReader;
