//! A sharded, replicated, totally ordered log of tagged records.
//!
//! A [`Record`] has a [`Slice`] for each of its [`Tag`]s. It is stored once, on its writer's home
//! shard, and gets a [`Position`] in one order that all readers agree on. Readers follow tags and
//! get only their own slices. Start at [`Client`].

pub mod backup;
mod catalog_policy;
pub mod client;
mod clock_lead;
mod cluster;
mod command;
mod disk_id;
mod encode;
pub mod format;
mod limits;
pub mod net;
mod node_memory;
mod offset_gaps;
pub mod packed_slices;
pub mod pauses;
pub mod phases;
mod position;
pub mod protocol;
pub mod read_index;
mod record;
pub mod recovery;
mod retry_evidence;
pub mod shard;
mod slice;
mod spaces;
mod status;
mod survivors;
mod tag;
mod ticks;
mod topology;
pub mod transaction;
pub mod validation;
pub mod varint;

pub use client::discovery::discover;
pub use client::transport::Transport;
pub use clock_lead::ClockLead;
pub use cluster::{DataDirState, Identity};

use std::time::Duration;

use backup::{BackupId, BackupPart, BackupRead, BackupStep};

pub use catalog_policy::CatalogPolicy;
pub use client::*;
pub use cluster::ProcessId;
pub use cluster::{ClusterId, ClusterIdError, ClusterIdentity};
pub use command::*;
pub use disk_id::DiskId;
pub use encode::BufferFlavor;
pub use format::{
    FORMAT, FieldSince, LOWEST_RUNNING_FORMAT, OLDEST_FORMAT, VariantSince, WIRE_VERSION,
};
pub use limits::ShardLimit;
pub use net::*;
pub use node_memory::NodeMemory;
pub use offset_gaps::*;
pub use position::*;
pub use protocol::Route;
pub use record::{MAX_RECORD_BYTES, Record, RecordError};
pub use retry_evidence::{EpochStart, ProducerConnection, RetryEvidence};
pub use shard::{ClockNotice, ClockSkew, MovedState, ProducerLimits, SliceRange};
pub use slice::*;
pub use spaces::Spaces;
pub use status::*;
pub use survivors::{Compact, Survivors};
pub use tag::*;
pub use ticks::{Fullness, Intake, Tick, Ticked};
pub use topology::*;
pub use validation::{MAX_OPERATION_BYTES, MAX_OPERATION_TAGS, Violation};

/// How often a driver calls `handle_tick`. All timeouts are counted in these.
pub const TICK: Duration = Duration::from_millis(10);
