//! The records that a cluster would still publish if it were restored from these states of its shards.
//!
//! A backup's cut waits until there are none. Nodes that are killed, and the cuts of format 22, do not.

use std::collections::BTreeMap;

use super::slot::{Slot, SlotPhase};
use crate::shard::{ShardSnapshot, ShardState};
use crate::transaction::{Phase, TransactionId};
use crate::{Refusal, ShardId, Tag};

/// The part of a committed transaction that one tag has yet to get.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnpublishedCommit {
    /// The tag.
    pub tag: Tag,
    /// The name that the transaction ran under.
    pub name: String,
    /// Its producer's source.
    pub source: u64,
    /// How many records. They are the next of that source, beyond the tag's end.
    pub count: u64,
}

impl UnpublishedCommit {
    /// All that these shards have.
    pub fn list(shards: &BTreeMap<ShardId, ShardSnapshot>) -> Vec<Self> {
        let is_committed = |id: TransactionId, slot: &Slot| {
            let home = shards.get(&slot.header.home).map(|it| &it.0.transactions);
            let decided = home.and_then(|it| it.name(&slot.header.name)?.transaction(id));
            slot.phase == SlotPhase::Committed
                || decided.is_some_and(|it| it.phase == Phase::Committing)
        };
        // A share stays behind as a pointer when its tag moves.
        let has_moved_on = |state: &ShardState, tag| {
            let next =
                state.tags.moved(tag).and_then(|it| shards.get(&it.to)?.0.tags.stays.get(tag));
            next.is_some_and(|it| it.check() != Err(Refusal::Busy))
        };
        let mut found = Vec::new();
        for ShardSnapshot(state) in shards.values() {
            let slots = state.transactions.slots.iter();
            for (id, slot) in slots.filter(|&(id, slot)| is_committed(id, slot)) {
                let shares = slot.shares.iter();
                let left = shares.filter(|&(&tag, it)| it.count > 0 && !has_moved_on(state, tag));
                found.extend(left.map(|(&tag, share)| Self {
                    tag,
                    name: slot.header.name.clone(),
                    source: id.producer.source,
                    count: share.count,
                }));
            }
        }
        found
    }
}
