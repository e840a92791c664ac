//! What a cluster knows about itself, and who decides it.
//!
//! The [`Catalog`] lists nodes, shards, streams, jobs and who runs which task. It is a tag on the
//! control shard, written only by the controller, which runs on that shard's leader. Nothing here
//! is on the data path: with the control shard down, nothing changes, and everything goes on.

mod admin;
mod agent;
mod attendant;
mod catalog;
pub mod controller;
mod edit;
mod entry;
mod founding;
mod growth;
pub mod init;
mod input_report;
pub mod lag;
mod partitioning;
pub mod protocol;
mod report;
mod restart;
pub mod retention;
pub mod startup;
pub mod status;
pub mod ticker;

pub use admin::{Admin, AdminError, NotRunning};
pub use agent::Agent;
pub use attendant::Attendant;
pub use catalog::*;
pub use edit::{Edit, Evolution, Rejection};
pub use entry::Entry;
pub use founding::{Founder, FoundingError, default_shards, genesis};
pub use growth::Movable;
pub use input_report::{Incident, Incidents, InputReport, PartitionWatermark};
pub use partitioning::{KeyPlacement, Partitioner};
use protocol::{NodeBeat, Reply, Request, WorkerBeat};
pub use report::*;
