//! Faults for real processes: crashes, pauses, partitions and harm to disks.
//!
//! Any number of processes may be down or cut off at once. Disks are harmed within the fault
//! model: one node's at a time, and no other's until that one is known to be whole again.

mod disk;
mod faults;
mod growth;
mod healing;
mod network;
mod planned;
mod proxied_cluster;
mod rescaling;
mod rolling_upgrade;
mod schedule;
mod slow_sync;
mod socket_owner;
mod zombies;

pub(crate) use proxied_cluster::ProxiedCluster;
pub(crate) use schedule::{Fault, Schedule, Step};
