//! A shard's part in [transactions](crate::transaction): the names whose home it is, and its slots.

mod apply;
mod delays;
mod names;
mod numbering;
mod slot;
mod slots;
mod staging;
mod unpublished;

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use super::Tags;
use crate::transaction::{
    NameState, Overdue, OverdueReason, Phase, SlotFilter, SlotState, StagedTag, TransactionId,
};
use crate::{ShardId, SliceRange, Spaces, Tag};
use delays::Interval;
use names::Names;
use slots::Slots;

pub(super) use delays::Times;
pub(super) use slots::MovedSlot;
pub use unpublished::UnpublishedCommit;

/// A shard has room for so many owners that are all at their limits.
const OWNERS_PER_SHARD: usize = 4;
/// Whoever decides a transaction also settles it. It is overdue once they have been silent for this long.
const SETTLER_PATIENCE_MS: u64 = 1000;
/// The most that one answer lists.
const MAX_LISTED: usize = 1000;

/// It is the default until the shard's first transaction, and so is in no checkpoint of an earlier format.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Transactions {
    names: Names,
    slots: Slots,
}

impl Transactions {
    /// See [`Query::Name`](crate::Query::Name).
    pub fn name(&self, name: &str) -> Option<&NameState> {
        self.names.get(name)
    }

    /// See [`Query::Names`](crate::Query::Names).
    pub fn names(&self, after: &str, only_unfinished: bool) -> Vec<(String, NameState)> {
        self.names.page(after, only_unfinished, MAX_LISTED)
    }

    /// See [`Query::Staged`](crate::Query::Staged).
    pub fn staged(&self, filter: &SlotFilter, tags: &Tags) -> Vec<StagedTag> {
        self.slots.staged(filter, tags)
    }

    /// See [`Query::Unpublished`](crate::Query::Unpublished).
    pub fn unpublished(&self, id: TransactionId, tags: &Tags) -> SlotState {
        let next = self.slots.get(id).and_then(|slot| slot.next_extent(tags));
        SlotState { next, ..SlotState::default() }
    }

    /// See [`Query::Overdue`](crate::Query::Overdue). If there are too many, each answer begins at another
    /// place, so that those which wait for a shard that is down cannot hide the rest. Those that have just timed out come first.
    pub fn overdue(&self, shard: ShardId, uptime_ms: u64) -> Vec<Overdue> {
        let mut all = Vec::from_iter(
            self.names.overdue(shard, uptime_ms).chain(self.slots.overdue(uptime_ms)),
        );
        if all.len() > MAX_LISTED {
            let start = (uptime_ms % all.len() as u64) as usize;
            all.rotate_left(start);
            let is_open = |it: &Overdue| {
                let last = self.names.get(&it.name).and_then(|state| state.transaction(it.id));
                it.reason == OverdueReason::Home && last.is_some_and(|it| it.phase == Phase::Open)
            };
            all.sort_by_cached_key(|it| !is_open(it));
            all.truncate(MAX_LISTED);
        }
        all
    }

    /// How many unfinished transactions and slots it has. While there are none, none can become overdue.
    pub fn unsettled(&self) -> usize {
        self.names.unfinished() + self.slots.len()
    }

    /// How much would be stored if all its slots were published.
    pub fn staged_bytes(&self) -> u64 {
        self.slots.bytes()
    }

    /// Takes note of the time between two proposals.
    #[inline]
    pub(super) fn pass(&mut self, from: Times, to: Times) {
        Interval::between(from, to).into_iter().for_each(|it| self.slots.pass(it));
    }

    /// The [hold](crate::ClockLead::hold_s) of a tag's next slice.
    #[inline]
    pub(super) fn hold_s(&self, tag: Tag) -> u32 {
        self.slots.delays().of_tag_s(tag)
    }

    /// The longest hold of the tags in these spaces that are on this shard.
    pub(super) fn longest_hold_s(&self, spaces: &[u32], tags: &Tags) -> u32 {
        self.slots.delays().longest_s(|it| spaces.contains(&it.space()) && tags.moved(it).is_none())
    }

    pub(super) fn may_publish_to(&self, spaces: &Spaces, tags: &Tags) -> bool {
        self.slots.may_publish_to(spaces, tags)
    }

    /// What must go with `tags`, which are in order.
    pub(super) fn pack(&self, tags: &[Tag]) -> Vec<MovedSlot> {
        self.slots.pack(tags)
    }

    pub(super) fn unpack(
        &mut self,
        moved: Vec<MovedSlot>,
        is_arriving: impl Fn(Tag) -> bool,
        shard: ShardId,
        uptime_ms: u64,
    ) {
        self.slots.unpack(moved, is_arriving, shard, uptime_ms);
    }

    /// Other shards are about to be recovered, and may lose batches that they have acknowledged.
    pub(super) fn doubt(&mut self, lossy: &[ShardId], tags: &Tags, uptime_ms: u64) {
        self.names.doubt(lossy, uptime_ms);
        self.slots.doubt(|tag, _| tags.moved(tag).is_some_and(|it| lossy.contains(&it.to)));
    }

    /// These slices are being given up, so the open transactions that have staged them can no longer be whole.
    pub(super) fn doubt_staged(&mut self, lost: &[SliceRange]) {
        self.slots.doubt(|_, share| lost.iter().any(|range| share.may_lie_in(range)));
    }

    /// Whether a transaction of this home is committed, and may not be published everywhere yet.
    pub(super) fn is_committing(&self) -> bool {
        self.names.is_committing()
    }

    /// This shard is being restored or recovered. What is committed goes on, and the rest is aborted.
    pub(super) fn interrupt(&mut self, uptime_ms: u64) {
        self.names.void_all(uptime_ms);
        self.slots.doubt(|_, _| true);
    }

    pub(super) fn is_sound(&self, shard: ShardId) -> bool {
        self.names.is_sound() && self.slots.is_sound(shard)
    }
}
