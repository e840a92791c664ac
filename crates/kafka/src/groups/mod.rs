//! Consumer groups, under Kafka's classic protocol.
//!
//! A group belongs to one data shard, and its coordinator is that shard's leader. [`Coordinator`]
//! is the whole logic, without I/O. A `seat` runs one, and its `journal` keeps the [`Ledger`] in
//! the log as a fenced writer, so two coordinators can never both be answering.

mod consumer_protocol;
mod coordinator;
mod group;
mod journal;
mod ledger;
mod member;
mod room;
mod seat;
#[cfg(test)]
mod size_tests;
#[cfg(test)]
mod tests;

pub use coordinator::Coordinator;
pub use group::{GroupView, MAX_MEMBERS};
pub use ledger::{Change, Committed, Ledger, Moment, Partition, Profile, Roster};
pub use member::{Admission, Identity, Join, Joined, MemberView};
pub use seat::{Seat, Seats};
use tagline_control::Catalog;
use tagline_log::ShardId;

/// The shard that keeps a group. It never changes, however many shards are added.
pub fn shard_of(catalog: &Catalog, group: &str) -> ShardId {
    let shards = catalog.first_shards();
    shards[crc_fast::crc32_iscsi(group.as_bytes()) as usize % shards.len()]
}
