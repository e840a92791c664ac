//! The slots on this shard: for each transaction and tag, which staged batches are still to be published.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::delays::{Delays, Interval};
use super::numbering::Numbering;
use super::slot::{Share, Slot, SlotPhase};
use super::{OWNERS_PER_SHARD, SETTLER_PATIENCE_MS};
use crate::shard::Tags;
use crate::transaction::{
    Extent, MAX_BYTES_PER_OWNER, MAX_OPEN_PER_OWNER, MAX_TAGS_PER_OWNER, Overdue, OverdueReason,
    Producer, STAGING_SPACE, SlotFilter, SlotHeader, StagedBatch, StagedTag, TransactionId,
    TransactionRefusal,
};
use crate::{FieldSince, Refusal, ShardId, Spaces, Stamp, Tag};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Slots {
    slots: BTreeMap<TransactionId, Slot>,
    /// The indexes of the staging tags that have been used and are free. The slots have the rest of
    /// `0..slots.len() + free.len()`.
    free: BTreeSet<u32>,
    /// The sum over all slots.
    usage: Usage,
    #[serde(with = "FieldSince::<23>")]
    delays: Delays,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Usage {
    tags: usize,
    bytes: u64,
}

impl Usage {
    fn of<'a>(slots: impl IntoIterator<Item = &'a Slot>) -> Self {
        let shares = slots.into_iter().flat_map(|slot| slot.shares.values());
        shares.fold(Self::default(), |sum, share| Self {
            tags: sum.tags + 1,
            bytes: sum.bytes.wrapping_add(share.bytes),
        })
    }
}

/// What the tags of a move take along of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::shard) struct MovedSlot {
    id: TransactionId,
    header: SlotHeader,
    phase: SlotPhase,
    shares: Vec<(Tag, Share)>,
}

impl MovedSlot {
    /// Its size, counted in tags.
    pub fn len(&self) -> usize {
        1 + self.header.name.len() / 64 + self.shares.len()
    }

    pub fn is_sound(&self) -> bool {
        self.header.is_well_formed() && self.shares.iter().all(|(_, share)| share.is_sound())
    }
}

impl Slots {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// The sum of the lengths of the batches that are still to be published.
    pub fn bytes(&self) -> u64 {
        self.usage.bytes
    }

    pub fn get(&self, id: TransactionId) -> Option<&Slot> {
        self.slots.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (TransactionId, &Slot)> {
        self.slots.iter().map(|(&id, slot)| (id, slot))
    }

    pub fn staged(&self, filter: &SlotFilter, tags: &Tags) -> Vec<StagedTag> {
        let slots = match filter {
            SlotFilter::Transaction(id) => self.slots.range(id..=id),
            SlotFilter::Tags(_) => self.slots.range(..),
        };
        let is_wanted = |tag: &Tag| !matches!(filter, SlotFilter::Tags(wanted) if wanted.binary_search(tag).is_err());
        let pairs = slots.flat_map(|(&id, slot)| slot.shares.keys().map(move |&tag| (id, tag)));
        pairs
            .filter(|it| is_wanted(&it.1))
            .map(|(id, tag)| StagedTag { id, tag, first_offset: tags.end_offset(tag) })
            .collect()
    }

    fn of_owner(&self, owner: u64) -> impl Iterator<Item = &Slot> {
        self.slots.values().filter(move |slot| slot.header.owner == owner)
    }

    /// The staging tag that the next slot gets.
    pub fn next_staging_tag(&self, shard: ShardId) -> Tag {
        let index = self.free.first().copied().unwrap_or(self.slots.len() as u32);
        Tag::local(shard, STAGING_SPACE, index.min(Tag::MAX_INDEX))
    }

    fn get_or_add(
        &mut self,
        id: TransactionId,
        header: SlotHeader,
        shard: ShardId,
        now_ms: u64,
    ) -> &mut Slot {
        let staging = self.next_staging_tag(shard);
        self.slots.entry(id).or_insert_with(|| {
            self.free.pop_first();
            let deadline_ms = now_ms.saturating_add(header.timeout_ms.into());
            Slot { header, staging, phase: SlotPhase::Open, deadline_ms, shares: BTreeMap::new() }
        })
    }

    /// `tags` must be distinct.
    pub fn open(
        &mut self,
        id: TransactionId,
        header: SlotHeader,
        mut tags: Vec<Tag>,
        shard: ShardId,
        now_ms: u64,
    ) -> Result<(), Refusal> {
        let (owner, slot) = (header.owner, self.slots.get(&id));
        if let Some(slot) = slot {
            slot.check_open(owner)?;
            tags.retain(|tag| !slot.shares.contains_key(tag));
        }
        if tags.is_empty() {
            return Ok(());
        }
        // One owner's use is added up only once all together have more than it may.
        let fits = |all: usize, own: &dyn Fn() -> usize, more: usize, limit: usize| {
            all + more <= limit || all + more <= OWNERS_PER_SHARD * limit && own() + more <= limit
        };
        if slot.is_none()
            && !fits(self.len(), &|| self.of_owner(owner).count(), 1, MAX_OPEN_PER_OWNER)
        {
            return Err(TransactionRefusal::TooManyOpen.into());
        }
        let own_tags = || self.of_owner(owner).map(|slot| slot.shares.len()).sum();
        if !fits(self.usage.tags, &own_tags, tags.len(), MAX_TAGS_PER_OWNER) {
            return Err(TransactionRefusal::TooManyTags.into());
        }
        self.usage.tags += tags.len();
        let slot = self.get_or_add(id, header, shard, now_ms);
        slot.shares.extend(tags.into_iter().map(|tag| (tag, Share::default())));
        Ok(())
    }

    /// The slot in which a producer may stage so many more bytes. Any earlier one of its source is left over.
    pub fn find_open(
        &self,
        owner: u64,
        producer: Producer,
        bytes: u64,
    ) -> Result<TransactionId, Refusal> {
        let end =
            TransactionId { producer: Producer { epoch: u16::MAX, ..producer }, number: u64::MAX };
        let last = self.slots.range(..=end).next_back();
        let (&id, slot) = last
            .filter(|(id, _)| id.producer.source == producer.source && id.producer >= producer)
            .ok_or(TransactionRefusal::NotOpen)?;
        slot.check_open(owner)?;
        let fits = |usage: Usage| usage.bytes.saturating_add(bytes) <= MAX_BYTES_PER_OWNER;
        if id.producer != producer {
            Err(Refusal::Replaced)
        } else if fits(self.usage) || fits(Usage::of(self.of_owner(owner))) {
            Ok(id)
        } else {
            Err(TransactionRefusal::TooManyBytes.into())
        }
    }

    /// Notes a batch that is about to be stored at `stamp`. Gives the staging tag, and how many offsets
    /// the slot had for the batch's tag before. The slot must have that tag.
    pub fn stage(&mut self, id: TransactionId, batch: StagedBatch, stamp: Stamp) -> (Tag, u64) {
        let slot = self.slots.get_mut(&id).expect("it was found open");
        let share = slot.shares.get_mut(&batch.tag).expect("it was checked");
        self.usage.bytes = self.usage.bytes.wrapping_add(batch.data.len() as u64);
        let extent = Extent { staging: slot.staging, after: stamp.previous(), through: stamp };
        (slot.staging, share.add(batch, extent))
    }

    /// The slot must have that tag.
    pub fn numbering(&mut self, id: TransactionId, tag: Tag) -> &mut Numbering {
        let share = self.slots.get_mut(&id).and_then(|slot| slot.shares.get_mut(&tag));
        &mut share.expect("it was checked").numbering
    }

    /// Has `change` act on a slot, if there is one, and ends the slot once it has no tags.
    pub fn update<T>(
        &mut self,
        id: TransactionId,
        change: impl FnOnce(&mut Slot) -> T,
    ) -> Option<T> {
        let slot = self.slots.get_mut(&id)?;
        let before = Usage::of([&*slot]);
        self.delays.remove(id, slot);
        let outcome = change(slot);
        self.delays.add(id, slot);
        let after = Usage::of([&*slot]);
        self.usage.tags = self.usage.tags + after.tags - before.tags;
        self.usage.bytes = self.usage.bytes.wrapping_add(after.bytes).wrapping_sub(before.bytes);
        if after.tags == 0 {
            self.free.insert(slot.staging.index());
            self.slots.remove(&id);
        }
        Some(outcome)
    }

    pub fn delays(&self) -> &Delays {
        &self.delays
    }

    /// Adds to each share the part of this time for which it has been kept waiting.
    pub fn pass(&mut self, interval: Interval) {
        let delays = self.iter().map(|(id, slot)| (id, interval.delay_ms(slot)));
        for (id, delay_ms) in Vec::from_iter(delays.filter(|it| it.1 > 0)) {
            self.update(id, |slot| {
                let shares = slot.shares.values_mut();
                shares.for_each(|it| it.delay_ms = it.delay_ms.saturating_add(delay_ms));
            });
        }
    }

    pub fn overdue(&self, now_ms: u64) -> impl Iterator<Item = Overdue> {
        self.slots.iter().filter(move |(_, slot)| slot.deadline_ms <= now_ms).map(|(&id, slot)| {
            let reason = match slot.phase {
                SlotPhase::Open => OverdueReason::OpenSlot,
                SlotPhase::Doubted => OverdueReason::DoubtedSlot,
                SlotPhase::Committed => OverdueReason::CommittedSlot,
            };
            Overdue { home: slot.header.home, name: slot.header.name.clone(), id, reason }
        })
    }

    /// Stops the open slots that have such a tag from taking batches, and has them aborted.
    pub fn doubt(&mut self, may_have_lost: impl Fn(Tag, &Share) -> bool) {
        for slot in self.slots.values_mut() {
            if slot.phase == SlotPhase::Open
                && slot.shares.iter().any(|(&tag, share)| may_have_lost(tag, share))
            {
                (slot.phase, slot.deadline_ms) = (SlotPhase::Doubted, 0);
            }
        }
    }

    /// Whether a transaction could still publish to one of these spaces, if they take no more batches.
    pub fn may_publish_to(&self, spaces: &Spaces, tags: &Tags) -> bool {
        let mut shares = self.slots.values().flat_map(|slot| &slot.shares);
        shares
            .any(|(&tag, share)| spaces.has(tag) && (share.count > 0 || tags.moved(tag).is_some()))
    }

    /// What must go with `tags`, which are in order. It stays here too, as a pointer to their next home.
    pub fn pack(&self, tags: &[Tag]) -> Vec<MovedSlot> {
        let pack = |(&id, slot): (&TransactionId, &Slot)| {
            let moving = slot.shares.iter().filter(|(tag, _)| tags.binary_search(tag).is_ok());
            let shares = Vec::from_iter(moving.map(|(&tag, share)| (tag, share.clone())));
            let has_any = !shares.is_empty();
            has_any.then(|| MovedSlot {
                id,
                header: slot.header.clone(),
                phase: slot.phase,
                shares,
            })
        };
        self.slots.iter().filter_map(pack).collect()
    }

    /// Takes in the shares of the tags that are arriving. None is refused, since it may be committed.
    pub fn unpack(
        &mut self,
        moved: Vec<MovedSlot>,
        is_arriving: impl Fn(Tag) -> bool,
        shard: ShardId,
        now_ms: u64,
    ) {
        for MovedSlot { id, header, phase, mut shares } in moved {
            shares.retain(|&(tag, _)| is_arriving(tag));
            if shares.is_empty() {
                continue;
            }
            self.get_or_add(id, header, shard, now_ms);
            self.update(id, |slot| {
                slot.shares.extend(shares);
                if phase > slot.phase {
                    (slot.phase, slot.deadline_ms) =
                        (phase, now_ms.saturating_add(SETTLER_PATIENCE_MS));
                }
            });
        }
    }

    pub fn is_sound(&self, shard: ShardId) -> bool {
        let tag = |index: u32| Tag::local(shard, STAGING_SPACE, index.min(Tag::MAX_INDEX));
        let used = self.slots.values().map(|slot| slot.staging);
        let all = BTreeSet::from_iter(used.chain(self.free.iter().copied().map(tag)));
        let mut delays = Delays::default();
        self.iter().for_each(|(id, slot)| delays.add(id, slot));
        self.usage == Usage::of(self.slots.values())
            && self.delays == delays
            && all.into_iter().eq((0..(self.len() + self.free.len()) as u32).map(tag))
            && self.slots.values().flat_map(|slot| slot.shares.values()).all(Share::is_sound)
    }
}
