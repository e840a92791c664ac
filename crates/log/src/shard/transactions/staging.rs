//! Applying a [`Stage`]. All that could be said against a batch is said here, because publishing it cannot be refused.

use super::numbering::Earlier;
use crate::shard::producers::Verdict;
use crate::shard::{Effects, ShardState};
use crate::transaction::{Stage, StagedBatch, TransactionId, TransactionRefusal};
use crate::{PublishItem, Published, Refusal, RetryEvidence};

impl ShardState {
    pub(in crate::shard) fn stage<'a>(
        &mut self,
        stage: Stage<&'a [u8]>,
        effects: &mut Effects<'a>,
    ) -> Vec<Result<Published, Refusal>> {
        let meant = self.meant_slot(&stage);
        let stage_item = |mut item: PublishItem<&'a [u8]>| {
            self.producers.limit_windows(self.tags.retired());
            let share = |id| self.transactions.slots.get(id)?.shares.get(&item.tag);
            let id = meant.and_then(|id| share(id).and(Some(id)).ok_or(NOT_OPEN));
            let was_begun_before_23 =
                id.ok().and_then(share).is_some_and(|it| it.count > 0 && it.numbering.is_empty());
            if self.format >= 23 && !was_begun_before_23 {
                return self.stage_by_slot(id, &item, effects);
            } else if stage.not_before.is_some() {
                // The table would hold a checksum against the same records in a later epoch.
                item.parts.iter_mut().for_each(|it| it.evidence = RetryEvidence::NONE);
            }
            self.stage_by_table(id, &item, effects)
        };
        stage.items.into_iter().map(stage_item).collect()
    }

    /// The open slot for which the batches were sent.
    fn meant_slot(&self, stage: &Stage<&[u8]>) -> Result<TransactionId, Refusal> {
        let (slots, bytes) =
            (&self.transactions.slots, stage.items.iter().map(|it| it.data.len() as u64).sum());
        let id = slots.find_open(stage.owner, stage.producer, bytes)?;
        match (stage.number, slots.get(id).and_then(|it| it.header.last_aborted)) {
            (Some(number), _) if number != id.number => Err(NOT_OPEN),
            (None, Some(aborted)) if stage.not_before.unwrap_or(0) <= aborted => {
                Err(TransactionRefusal::MayBeAborted(aborted).into())
            }
            _ => Ok(id),
        }
    }

    fn stage_by_slot<'a>(
        &mut self,
        id: Result<TransactionId, Refusal>,
        item: &PublishItem<&'a [u8]>,
        effects: &mut Effects<'a>,
    ) -> Result<Published, Refusal> {
        let (part, tag) = (item.parts.first().copied(), item.tag);
        let verdict = id.and_then(|id| {
            let Some(part) = part else { return Ok(Verdict::New) };
            let slot = self.transactions.slots.get(id).expect("it was found open");
            slot.shares[&tag].numbering.check(part, || Earlier {
                end: self.producers.staged_end(tag, part),
                has_aborted: slot.header.last_aborted.is_some(),
            })
        });
        self.settle_by(item, verdict, |shard| {
            let id = id.expect("the verdict says so");
            let at = shard.store_staged(id, item.data, effects);
            if let Some(part) = part {
                shard.transactions.slots.numbering(id, tag).record(part, at);
                shard.producers.note_staged(tag, part, shard.clock.uptime_ms());
            }
            at
        })
    }

    /// The rule of format 22, which takes a batch for a retry even if it was staged in an earlier transaction.
    fn stage_by_table<'a>(
        &mut self,
        id: Result<TransactionId, Refusal>,
        item: &PublishItem<&'a [u8]>,
        effects: &mut Effects<'a>,
    ) -> Result<Published, Refusal> {
        let (mut producers, now_ms) = (std::mem::take(&mut self.producers), self.clock.uptime_ms());
        let mut settle = |verdict| {
            let verdict =
                if let Ok(Verdict::Repeat(_)) = verdict { verdict } else { id.and(verdict) };
            self.settle_by(item, verdict, |shard| {
                shard.store_staged(id.expect("the verdict says so"), item.data, effects)
            })
        };
        let time_ms = item.plausible_ms.unwrap_or(item.time_ms);
        let fate = match item.parts.first() {
            Some(&part) => producers.judge((item.tag, part, time_ms), now_ms, settle),
            None => settle(Ok(Verdict::New)),
        };
        self.producers = producers;
        fate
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
        let logged_ms = self.store((staging, 0), 1, 0, slice, effects).logged_ms;
        Published { offset: self.tags.end_offset(batch.tag) + staged_before, logged_ms }
    }
}

const NOT_OPEN: Refusal = Refusal::Transaction(TransactionRefusal::NotOpen);
