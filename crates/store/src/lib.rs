//! A node's storage: the Raft logs of all its shards, and their slices by tag.
//!
//! ```text
//! append ──► stream ──► segments      one ordered stream for all shards; files are reused
//!                          ▲  │ rewrite: live slices of mostly dead segments, grouped by tag
//! index ───► tail ──┬──────┘  ▼
//!                   └─ cut ─► tables  immutable: marks by tag, and the slices that were moved
//!                             ▲
//!                         manifest    the last cut, and the tables: all that `open` starts from
//! ```
//!
//! The stream is a write-ahead log. Large entries go to *value logs* beside it instead, whose
//! segments hold only what dies together, and so never have to be rewritten.
//!
//! A *cut* is a point in the stream. Everything before it is described by the manifest and the
//! tables, so a restart replays only what came after it. A file is given up only once a manifest
//! that does not need it is on disk.
//!
//! [`Store`] does no I/O after `open`, has no clock, and is deterministic. It hands out [`IoJob`]s,
//! which its driver runs on any thread, in any order, and hands back.

mod checkpoint;
mod config;
mod direct_write;
mod disk;
mod engine;
mod file_reuse;
mod gaps;
mod index_entry;
mod inspect;
mod interface;
mod io_job;
mod lendable;
mod maintenance;
mod manifest;
mod memtable;
mod page;
mod parity;
mod preallocate;
mod process_list;
mod quarantine;
mod query;
mod reads;
mod recovery;
mod repair;
mod reserve;
mod salts;
mod scrub;
mod shard_index;
mod shard_meta;
mod table;
mod table_compaction;
mod table_set;
mod unreadable;
mod unsynced_entries;
mod value_log;
mod wal;
mod wal_frame;

pub use config::StoreConfig;
pub use direct_write::DirectWrite;
pub use disk::{Disk, DiskSnapshot, FileDisk, FileKind, FileName, MemoryDisk};
pub use engine::Store;
pub use interface::*;
pub use io_job::{IoClass, IoJob, IoResult};
pub use lendable::Lendable;
pub use reserve::Room;
pub use shard_index::{EntryIndexer, ShardIndex};
pub use value_log::READ_ONCE;
