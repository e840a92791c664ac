//! Consumer groups, under Kafka's classic protocol.
//!
//! A group belongs to one data shard, and its coordinator is that shard's leader. [`Coordinator`]
//! is the whole logic, without I/O. A `coordinator_handle` runs one, and its `journal` keeps the [`GroupStore`] in
//! the log as a fenced writer, so two coordinators can never both be answering.

mod consumer_protocol;
mod coordinator;
mod driver;
mod group;
mod group_log;
mod group_store;
mod member;
mod outlived;
mod pending;
#[cfg(test)]
mod pending_tests;
mod quotas;
mod settling;
#[cfg(test)]
mod size_tests;
mod survey;
#[cfg(test)]
mod tests;
mod visibility;

pub use consumer_protocol::{assigned_partitions, redact_assignment, redact_subscription};
pub use coordinator::{Coordinator, OFFSET_RETENTION};
pub use driver::{CoordinatorHandle, Coordinators};
pub use group::{GroupView, MAX_MEMBERS};
pub use group_log::GroupLogError;
pub use group_store::{
    Change, Committed, GroupMetadata, GroupStore, MemberMetadata, Moment, Partition,
};
pub use member::{Admission, Identity, Join, Joined, MemberView};
pub use settling::{OffsetSettler, notices_tag, stage_notice};
pub use survey::{GroupSummary, survey_groups};

use tagline_log::ShardId;
use tagline_metadata::Catalog;

/// The shard that keeps a group. It never changes, however many shards are added.
pub fn shard_of(catalog: &Catalog, group: &str) -> ShardId {
    let shards = catalog.first_shards();
    shards[crc_fast::crc32_iscsi(group.as_bytes()) as usize % shards.len()]
}
