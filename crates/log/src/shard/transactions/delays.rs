//! For how long outages have kept each tag's transactions waiting, which its slices give as their [hold](crate::ClockLead::hold_s).
//!
//! A transaction's timeout stops in an outage, so its records can be published that much later than they would have
//! been. An outage of this shard shows as logged time that is not uptime. One of the transaction's home shows as a slot
//! that outlasts its timeout.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::slot::{Slot, SlotPhase};
use crate::Tag;
use crate::shard::Clock;
use crate::transaction::{Producer, TransactionId};

/// A shorter outage is not counted. Overdue slots are looked for once in this much uptime.
const GRAIN_MS: u64 = 1000;
const LAST: TransactionId =
    TransactionId { producer: Producer { source: u64::MAX, epoch: u16::MAX }, number: u64::MAX };

/// A shard's logged time and uptime.
#[derive(Clone, Copy)]
pub(in crate::shard) struct Times {
    logged_ms: u64,
    uptime_ms: u64,
}

impl Times {
    pub fn of(clock: &Clock) -> Self {
        Self { logged_ms: clock.logged_ms(), uptime_ms: clock.uptime_ms() }
    }
}

/// The time between two proposals, as far as it counts.
pub(super) struct Interval {
    outage_ms: u64,
    /// The uptimes, each rounded down to the grain.
    from_ms: u64,
    to_ms: u64,
}

impl Interval {
    /// None if it can have delayed nothing.
    #[inline]
    pub fn between(from: Times, to: Times) -> Option<Self> {
        let up_ms = to.uptime_ms - from.uptime_ms;
        let lost_ms = to.logged_ms.saturating_sub(from.logged_ms).saturating_sub(up_ms);
        let outage_ms = if lost_ms < GRAIN_MS { 0 } else { lost_ms };
        let [from_ms, to_ms] = [from, to].map(|it| it.uptime_ms / GRAIN_MS * GRAIN_MS);
        (outage_ms > 0 || from_ms < to_ms).then_some(Self { outage_ms, from_ms, to_ms })
    }

    /// For how much of it the slot has been kept waiting.
    pub fn delay_ms(&self, slot: &Slot) -> u64 {
        let overdue_ms = self.to_ms.saturating_sub(self.from_ms.max(slot.deadline_ms));
        if slot.phase == SlotPhase::Doubted { 0 } else { self.outage_ms.saturating_add(overdue_ms) }
    }
}

/// An index of the shares that have a delay.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Delays(BTreeSet<(Tag, u64, TransactionId)>);

impl Delays {
    fn entries(id: TransactionId, slot: &Slot) -> impl Iterator<Item = (Tag, u64, TransactionId)> {
        let delayed = slot.shares.iter().filter(|(_, share)| share.delay_ms > 0);
        delayed.map(move |(&tag, share)| (tag, share.delay_ms, id))
    }

    pub fn add(&mut self, id: TransactionId, slot: &Slot) {
        self.0.extend(Self::entries(id, slot));
    }

    pub fn remove(&mut self, id: TransactionId, slot: &Slot) {
        if !self.0.is_empty() {
            Self::entries(id, slot).for_each(|it| _ = self.0.remove(&it));
        }
    }

    /// The longest delay of this tag.
    #[inline]
    pub fn of_tag_s(&self, tag: Tag) -> u32 {
        if self.0.is_empty() {
            return 0;
        }
        let last = self.0.range(..=(tag, u64::MAX, LAST)).next_back();
        last.filter(|it| it.0 == tag).map_or(0, |it| seconds(it.1))
    }

    /// The longest of the tags that are wanted.
    pub fn longest_s(&self, is_wanted: impl Fn(Tag) -> bool) -> u32 {
        self.0.iter().filter(|it| is_wanted(it.0)).map(|it| seconds(it.1)).max().unwrap_or(0)
    }
}

fn seconds(ms: u64) -> u32 {
    u32::try_from(ms.div_ceil(1000)).unwrap_or(u32::MAX)
}
