//! Applying the commands that change both a slot and the shard's tags.

use super::SETTLER_PATIENCE_MS;
use super::slot::{Slot, SlotPhase};
use crate::shard::{Effects, ShardState, Tags};
use crate::transaction::{
    HomeStep, NameState, SlotHeader, SlotState, SlotStep, StagedBatch, TransactionId,
};
use crate::{PublishItem, Refusal, Tag};

impl ShardState {
    pub(in crate::shard) fn step_name(
        &mut self,
        name: &str,
        step: HomeStep,
    ) -> Result<Option<NameState>, Refusal> {
        self.transactions.names.step(name, step, &self.clock, self.format)?;
        Ok(self.transactions.name(name).cloned())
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
