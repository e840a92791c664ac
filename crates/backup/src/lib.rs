//! Backups of a whole cluster as of one position, and new clusters made from them.
//!
//! A backup is the log's own contents: each shard's state at a [cut](tagline_log::backup), and the
//! slices that it retained. Jobs, streams, groups' offsets and users are all in those, so nothing
//! here knows of them. Only the catalog is decoded, since it names the shards and their nodes.
//!
//! A [`BackupRun`] takes a backup through a [`Session`](tagline_log::Session), and writes it to
//! [`Files`]. A [`Backup`] reads and checks one. A [`Restore`] makes a new cluster's data
//! directories from it, or from a [`ColdCopy`] of a stopped cluster's.

mod cold_copy;
mod error;
mod files;
mod layout;
mod reading;
mod restore;
mod source;
mod take;

pub use cold_copy::ColdCopy;
pub use error::BackupError;
pub use files::{DiskFiles, Files, MemoryFiles};
pub use layout::LAYOUT;
pub use reading::Backup;
pub use restore::{Bootstrap, NewCluster, Restore};
pub use source::RestoreSource;
pub use take::{BackupOptions, BackupRun, Progress};
