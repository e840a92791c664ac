//! The offsets that transactions have sent to a group, from then until each transaction is finished.
//!
//! As in Kafka, of two offsets for one partition the one that was *sent* later wins, whichever is committed later.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tagline_log::transaction::TransactionId;

use super::group_store::offset_bytes;
use super::{Change, Committed, Partition};

/// The most that one transaction's offsets for one group may take, so that they fit in a record.
pub const MAX_PENDING_BYTES: usize = 4 << 20;

/// What one transaction has sent to one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingOffsets {
    /// The transactional id.
    pub name: String,
    /// The member that sent them, and its generation. It is empty for a consumer that chooses its own partitions.
    pub member: String,
    pub generation: i32,
    /// Higher than that of those which the group had when these were last sent.
    pub order: u64,
    /// Emptied once they are committed. The rest stays until the transaction can be read on every shard.
    pub offsets: Vec<(Partition, Committed)>,
}

impl PendingOffsets {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        128 + self.name.len() + self.member.len() + offset_bytes(&self.offsets)
    }
}

/// `offsets` must be in order.
pub fn is_among(offsets: &[(Partition, Committed)], partition: &Partition) -> bool {
    offsets.binary_search_by(|it| it.0.cmp(partition)).is_ok()
}

/// One group's. Its methods give the changes that would bring about what is asked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PendingTable(pub BTreeMap<TransactionId, PendingOffsets>);

impl PendingTable {
    /// The transaction's entry, once `sent` has been added to it.
    pub fn merged(&self, id: TransactionId, mut sent: PendingOffsets) -> PendingOffsets {
        let earlier = self.0.get(&id).into_iter().flat_map(|it| it.offsets.iter().cloned());
        sent.offsets = Vec::from_iter(BTreeMap::from_iter(earlier.chain(sent.offsets)));
        sent.order = self.0.values().map(|it| it.order + 1).max().unwrap_or(0);
        sent
    }

    /// Commits a transaction's offsets. They come first, so that a crash in the middle loses nothing.
    pub fn commit(&self, group: &str, id: TransactionId) -> Vec<Change> {
        let Some(entry) = self.0.get(&id).filter(|it| !it.offsets.is_empty()) else {
            return Vec::new();
        };
        let mut changes = Vec::from_iter(Change::committing(group, entry.offsets.clone()));
        changes.extend(self.supersede(group, |it| is_among(&entry.offsets, it), entry.order));
        changes
    }

    /// Takes the partitions whose offsets have been committed or deleted out of the entries up to this `order`.
    pub fn supersede(
        &self,
        group: &str,
        is_changed: impl Fn(&Partition) -> bool,
        order: u64,
    ) -> Vec<Change> {
        let stays = |(partition, _): &(Partition, Committed)| !is_changed(partition);
        let touched =
            self.0.iter().filter(|(_, it)| it.order <= order && !it.offsets.iter().all(stays));
        let reduce = |(&id, entry): (&TransactionId, &PendingOffsets)| {
            let mut entry = entry.clone();
            entry.offsets.retain(stays);
            Change::Pending((group.into(), id, Some(entry)))
        };
        touched.map(reduce).collect()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.0.values().map(PendingOffsets::bytes).sum()
    }

    /// The partitions whose offsets may yet change.
    pub fn unstable(&self) -> impl Iterator<Item = &Partition> {
        self.0.values().flat_map(|it| &it.offsets).map(|it| &it.0)
    }
}
