//! The exception to refusing producers on a full disk: input that a job is waiting for.
//!
//! A job that joins two streams leaves one in the log while the other is silent, and that backlog can
//! fill the disk. Only a record of the silent stream lets the job read on and the backlog be trimmed.
//! So a partition that a job has read to its end still takes a command, and the next once the job has
//! read that. Each stream has its own allowance, so that a busy one cannot use up the silent one's.

use std::collections::BTreeMap;

use crate::shard::ShardState;
use crate::{Command, Item, Operation};

/// How many bytes of each space a leader has taken since its disks last had room.
#[derive(Default)]
pub(super) struct AwaitedInput(BTreeMap<u32, u64>);

impl AwaitedInput {
    pub fn reset(&mut self) {
        self.0.clear();
    }

    /// Whether to take an operation although space is low. If so, it is counted.
    pub fn admit(
        &mut self,
        operation: &Operation,
        state: &ShardState,
        allowance_bytes: u64,
    ) -> bool {
        let Operation::Command(Command::Publish(items)) = operation else { return false };
        let is_awaited = |item: &Item| {
            item.is_input
                && state.tags.is_read_to_end(item.tag)
                && self.0.get(&item.tag.space()).copied().unwrap_or(0) < allowance_bytes
        };
        let is_admitted = !items.is_empty() && items.iter().all(is_awaited);
        for item in items.iter().filter(|_| is_admitted) {
            *self.0.entry(item.tag.space()).or_default() += item.data.len() as u64;
        }
        is_admitted
    }
}
