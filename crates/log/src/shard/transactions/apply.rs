//! Applying the commands that change both a slot and the shard's tags.

use super::SETTLER_PATIENCE_MS;
use super::slot::{Slot, SlotPhase};
use crate::shard::producers::Verdict;
use crate::shard::{Effects, ShardState, Tags};
use crate::transaction::{
    HomeStep, NameState, SlotHeader, SlotState, SlotStep, Stage, StagedBatch, TransactionId,
    TransactionRefusal,
};
use crate::{PublishItem, Published, Refusal, Tag};

impl ShardState {
    pub(in crate::shard) fn step_name(
        &mut self,
        name: &str,
        step: HomeStep,
    ) -> Result<Option<NameState>, Refusal> {
        self.transactions.names.step(name, step, &self.clock)?;
        Ok(self.transactions.name(name).cloned())
    }

    /// All that could be said against a batch is said here, because publishing it cannot be refused.
    pub(in crate::shard) fn stage<'a>(
        &mut self,
        Stage { owner, producer, number, items }: Stage<&'a [u8]>,
        effects: &mut Effects<'a>,
    ) -> Vec<Result<Published, Refusal>> {
        let bytes = items.iter().map(|item| item.data.len() as u64).sum();
        let open = self.transactions.slots.find_open(owner, producer, bytes);
        let is_meant = |id: &TransactionId| number.is_none_or(|it| it == id.number);
        let (mut producers, now_ms) = (std::mem::take(&mut self.producers), self.clock.uptime_ms());
        let stage = |item: PublishItem<&'a [u8]>| {
            producers.limit_windows(self.tags.retired());
            let has_tag = |&id: &_| {
                self.transactions.slots.get(id).is_some_and(|it| it.shares.contains_key(&item.tag))
            };
            let id = open.and_then(|id| {
                Some(id).filter(is_meant).filter(has_tag).ok_or(TransactionRefusal::NotOpen.into())
            });
            let mut settle = |verdict| {
                let verdict =
                    if let Ok(Verdict::Repeat(_)) = verdict { verdict } else { id.and(verdict) };
                self.settle_by(&item, verdict, |shard| {
                    shard.store_staged(id.expect("the verdict says so"), item.data, effects)
                })
            };
            match item.parts.first() {
                Some(&part) => producers.judge(
                    (item.tag, part, item.plausible_ms.unwrap_or(item.time_ms)),
                    now_ms,
                    settle,
                ),
                None => settle(Ok(Verdict::New)),
            }
        };
        let fates = items.into_iter().map(stage).collect();
        self.producers = producers;
        fates
    }

    fn store_staged<'a>(
        &mut self,
        id: TransactionId,
        slice: &'a [u8],
        effects: &mut Effects<'a>,
    ) -> Published {
        let batch = StagedBatch::parse(slice).expect("the command was vetted");
        self.begin_record();
        let (staging, staged_before) = self.transactions.slots.stage(id, batch, self.last_stamp);
        let logged_ms = self.store(staging, 1, 0, slice, effects).logged_ms;
        Published { offset: self.tags.end_offset(batch.tag) + staged_before, logged_ms }
    }

    pub(in crate::shard) fn step_slot<'a>(
        &mut self,
        id: TransactionId,
        step: SlotStep<&'a [u8]>,
        effects: &mut Effects<'a>,
    ) -> Result<SlotState, Refusal> {
        if let SlotStep::Commit { arriving } | SlotStep::Abort { arriving } = &step {
            let has_come = |&tag: &Tag| {
                self.tags.retired().has(tag)
                    || self.tags.stays.get(tag).is_some_and(|it| it.check() != Err(Refusal::Busy))
            };
            arriving.iter().all(has_come).then_some(()).ok_or(Refusal::Busy)?;
        }
        if let SlotStep::Open { header, tags } = step {
            return self.open_slot(id, header, tags);
        }
        let (tags, now_ms) = (&self.tags, self.clock.uptime_ms());
        let changed = self.transactions.slots.update(id, |slot| {
            let (state, due) = close(slot, id, step, tags, now_ms);
            (state, due, slot.staging, slot.needed_above())
        });
        let Some((state, due, staging, needed_above)) = changed else {
            return Ok(SlotState::default());
        };
        if !due.is_empty() {
            self.begin_record();
        }
        for StagedBatch { tag, count, time_ms, data, .. } in due {
            self.store_item(
                &PublishItem { time_ms, ..PublishItem::new(tag, count, None, data) },
                effects,
            );
        }
        self.trim(staging, needed_above, &mut effects.others);
        Ok(state)
    }

    fn open_slot(
        &mut self,
        id: TransactionId,
        header: SlotHeader,
        mut tags: Vec<Tag>,
    ) -> Result<SlotState, Refusal> {
        tags.sort_unstable();
        tags.dedup();
        let (mut here, mut departed) = (Vec::new(), Vec::new());
        for tag in tags {
            match self.tags.check_write(tag, self.shard) {
                _ if tag.is_shared() => return Err(Refusal::ForeignTag(tag)),
                Ok(()) => here.push(tag),
                Err(Refusal::Moved(to)) => departed.push((tag, to)),
                // Its batches are told so, and the other tags can still be written.
                Err(Refusal::Retired(_)) => {}
                Err(refusal) => return Err(refusal),
            }
        }
        let slots = &mut self.transactions.slots;
        if slots.get(id).is_none() {
            self.tags.check_room(slots.next_staging_tag(self.shard))?;
        }
        slots.open(id, header, here, self.shard, self.clock.uptime_ms())?;
        Ok(SlotState { departed, ..SlotState::default() })
    }
}

/// Takes a step towards a slot's end. Gives the answer, and the batches that must now be stored.
fn close<'a>(
    slot: &mut Slot,
    id: TransactionId,
    step: SlotStep<&'a [u8]>,
    tags: &Tags,
    now_ms: u64,
) -> (SlotState, Vec<StagedBatch<'a>>) {
    slot.shares.retain(|&tag, _| !tags.retired().has(tag));
    let mut due = Vec::new();
    match step {
        SlotStep::Open { .. } => unreachable!("it is no step towards the end"),
        SlotStep::Abort { .. } if slot.phase != SlotPhase::Committed => {
            let state = slot.state(tags);
            slot.shares.clear();
            return (state, due);
        }
        SlotStep::Commit { .. } | SlotStep::Abort { .. } => {}
        SlotStep::Publish(piece) => due = slot.pass(id.producer.source, piece, tags),
        SlotStep::Release(released) => {
            let departed = released.into_iter().filter(|&tag| tags.moved(tag).is_some());
            departed.for_each(|tag| _ = slot.shares.remove(&tag));
        }
    }
    (slot.phase, slot.deadline_ms) =
        (SlotPhase::Committed, now_ms.saturating_add(SETTLER_PATIENCE_MS));
    slot.forget_published(tags);
    (if slot.shares.is_empty() { SlotState::default() } else { slot.state(tags) }, due)
}
