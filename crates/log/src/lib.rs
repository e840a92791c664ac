//! A sharded, replicated, totally ordered log of tagged records.
//!
//! A [`Record`] has a [`Slice`] for each of its [`Tag`]s. It is stored once, on its writer's home
//! shard, and gets a [`Position`] in one order that all readers agree on. Readers follow tags and
//! get only their own slices. Start at [`Client`].

mod appender;
pub mod backup;
mod capacity;
mod client;
mod cluster;
mod command;
mod disk_id;
pub mod format;
mod health;
mod net;
mod node;
mod offset_gaps;
mod packed_slices;
mod peer_processes;
mod policy;
mod position;
pub mod protocol;
mod record;
pub mod recovery;
mod replica;
mod shard;
mod slice;
mod spaces;
mod status;
pub mod store;
mod tag;
mod ticks;
mod topology;
mod varint;
mod vetting;

use std::time::Duration;

pub use appender::Appender;
use backup::{BackupId, BackupPart, BackupRead, BackupStep};
pub use capacity::Capacity;
pub use client::*;
pub use cluster::{ClusterId, ClusterIdError, ClusterIdentity};
pub use command::*;
pub use disk_id::DiskId;
pub use format::{FORMAT, FieldSince, OLDEST_FORMAT, VariantSince, WIRE_VERSION};
pub use health::ClientContact;
pub use net::*;
pub use node::{
    ConnectionId, CopyPacer, Envelope, Node, NodeConfig, Now, Output, Route, StartError, Tuning,
};
pub use offset_gaps::*;
pub use peer_processes::{AddressCheck, PeerProcesses, ProcessId, Sighting};
pub use policy::Policy;
pub use position::*;
pub use record::{MAX_RECORD_BYTES, Record, RecordError};
pub use shard::{ClockNotice, ClockSkew, Handover, ProducerLimits, SliceRange};
pub use slice::*;
pub use spaces::Spaces;
pub use status::*;
pub use tag::*;
pub use ticks::{Intake, Tick, Ticked};
pub use topology::*;
pub use vetting::{MAX_OPERATION_BYTES, MAX_OPERATION_TAGS, Violation};

/// How often a driver calls `handle_tick`. All timeouts are counted in these.
pub const TICK: Duration = Duration::from_millis(10);
