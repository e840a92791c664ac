//! The exception to refusing producers on a full disk: input that a job is waiting for.
//!
//! A job that joins two streams leaves one in the log while the other is silent, and that backlog can
//! fill the disk. Only a record of the silent stream lets the job read on and the backlog be trimmed.
//! So a partition that a job has read to its end still takes a batch, and the next once the job has
//! read that.
//!
//! Each stream has an allowance, and each partition a small one of its own, so that no busy input can
//! use up a silent one's. Once space is very low only the partitions' allowances are left, and they
//! have a common limit, because the job that they wake needs room for its markers.

use std::collections::BTreeMap;

use tagline_log::shard::ShardState;
use tagline_log::{Answer, PublishItem, Refusal, Tag};
use tagline_store::DiskSpace;

/// A partition's allowance is this many times less than a stream's.
const PARTITION_DIVISOR: u64 = 16;
/// While space is very low, all of a node's shards together take this many streams' allowances.
const LAST_ALLOWANCES: u64 = 4;

/// How many bytes a leader has taken since its disks last had room.
#[derive(Default)]
pub(crate) struct AwaitedInput {
    by_space: BTreeMap<u32, u64>,
    by_tag: BTreeMap<Tag, u64>,
    while_very_low: u64,
}

/// The places that a publish's refused items had in it, in order.
#[derive(Default)]
pub(crate) struct LeftOut(Vec<usize>);

impl LeftOut {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Turns the answer for the items that were taken into one for all.
    pub fn complete(&self, mut answer: Answer) -> Answer {
        if let Answer::Published(fates) = &mut answer
            && !self.0.is_empty()
        {
            let (len, mut taken) = (fates.len() + self.0.len(), std::mem::take(fates).into_iter());
            fates.extend((0..len).filter_map(|place| match self.0.binary_search(&place) {
                Ok(_) => Some(Err(Refusal::DiskFull)),
                Err(_) => taken.next(),
            }));
        }
        answer
    }
}

impl AwaitedInput {
    /// Keeps and counts the items that are to be taken although space is low. None if there are none.
    pub fn admit(
        &mut self,
        items: &mut Vec<PublishItem>,
        state: &ShardState,
        space: DiskSpace,
        allowance_bytes: u64,
        shards_on_node: u64,
    ) -> Option<LeftOut> {
        let is_awaited = |item: &PublishItem| {
            let of_stream = self.by_space.get(&item.tag.space()).copied().unwrap_or(0);
            let of_partition = self.by_tag.get(&item.tag).copied().unwrap_or(0);
            let has_own = of_partition < allowance_bytes / PARTITION_DIVISOR;
            let has_room = match space {
                DiskSpace::Plenty | DiskSpace::Low => has_own || of_stream < allowance_bytes,
                DiskSpace::VeryLow => {
                    has_own
                        && self.while_very_low * shards_on_node < LAST_ALLOWANCES * allowance_bytes
                }
                DiskSpace::Critical | DiskSpace::Exhausted => false,
            };
            has_room && item.is_input && state.tags.is_read_to_end(item.tag)
        };
        let (mut left_out, all) = (Vec::new(), std::mem::take(items));
        for (place, item) in all.into_iter().enumerate() {
            if is_awaited(&item) { items.push(item) } else { left_out.push(place) }
        }
        for item in items.iter() {
            let bytes = item.data.len() as u64;
            *self.by_space.entry(item.tag.space()).or_default() += bytes;
            *self.by_tag.entry(item.tag).or_default() += bytes;
            self.while_very_low += if space == DiskSpace::VeryLow { bytes } else { 0 };
        }
        (!items.is_empty()).then_some(LeftOut(left_out))
    }
}
