//! Which shard a partition was on when a slice was logged. Only that shard's slices give a time that none of the
//! partition's later records is behind.
//!
//! Nothing here is saved. Every read tells of the moves afresh.

use std::collections::BTreeMap;

use tagline_log::{Moved, ShardId, Slice, Stamp, Tag};

use super::Task;
use super::inputs::Inputs;
use crate::graph::InputGroup;

/// The shard to which each partition went at each stamp.
pub(super) type Moves = BTreeMap<(Tag, Stamp), ShardId>;

impl Task {
    /// Learns where its partitions have moved. It must be told before it is offered the slices that came with the news.
    pub fn note_moves(&mut self, news: &[Moved]) {
        self.inputs.moves.extend(news.iter().map(|it| ((it.tag, it.stamp), it.to)));
    }
}

impl Inputs {
    /// Whether a tick or another slice is from the partition's home, and so follows all of its records that were logged earlier.
    pub(super) fn is_from_home(&self, partition: Tag, feed: InputGroup, slice: &Slice) -> bool {
        let (read_at, read_on) = self
            .furthest(partition)
            .map_or((Stamp::ZERO, partition.anchor()), |(it, shard)| (it.stamp, shard));
        let since = (partition, read_at)..(partition, slice.mark.stamp.max(read_at));
        match self.moves.range(since).next_back() {
            // In a feed that runs ahead, the new home's slice may have overtaken the old home's last records.
            Some((_, &home)) => home == slice.shard && feed.is_ordered(),
            None => read_on == slice.shard,
        }
    }
}
