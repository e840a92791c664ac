//! The tags whose watermarks must not pass an outage yet, since a transaction that was open then has records to come.
//!
//! A transaction's timeout stops in an outage, so its records can be published that much later than they would have been.
//! Until then, the marks of its tags give a steady time that leaves the outage out, and jobs move no watermark beyond that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::slots::Slots;
use crate::transaction::TransactionId;
use crate::{ClockLead, Tag};

/// A shorter time without a leader is an ordinary election.
const LEAST_OUTAGE_MS: u64 = 2000;
/// Jobs take a lead of up to six seconds for the jitter of clocks.
const LEAST_LEAD_S: u32 = 7;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Outages(BTreeMap<Tag, Outage>);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Outage {
    /// The sum of those that the tag's transactions have waited through.
    length_ms: u64,
    /// The transactions that had the tag at the last one. Some may have ended.
    transactions: Vec<TransactionId>,
}

impl Outages {
    /// Notes that the logged time has gained so much on the uptime.
    #[inline]
    pub fn note(&mut self, length_ms: u64, slots: &Slots) {
        if length_ms < LEAST_OUTAGE_MS {
            return;
        }
        self.0.retain(|&tag, outage| outage.is_awaited(tag, slots));
        self.0.values_mut().for_each(|it| it.transactions.clear());
        for (id, tag) in slots.shares() {
            self.0.entry(tag).or_default().transactions.push(id);
        }
        self.0.values_mut().for_each(|it| it.length_ms = it.length_ms.saturating_add(length_ms));
    }

    /// The lead for the next slice of a tag, on a shard whose clock has this one.
    #[inline]
    pub fn lead(&mut self, tag: Tag, lead: ClockLead, slots: &Slots) -> ClockLead {
        let Some(outage) = self.0.get_mut(&tag) else { return lead };
        if !outage.is_awaited(tag, slots) {
            self.0.remove(&tag);
            return lead;
        }
        let length_s = u32::try_from(outage.length_ms.div_ceil(1000)).unwrap_or(u32::MAX);
        ClockLead { logged_s: length_s.max(lead.logged_s).max(LEAST_LEAD_S), wall_s: 0 }
    }
}

impl Outage {
    fn is_awaited(&mut self, tag: Tag, slots: &Slots) -> bool {
        let has_ended =
            |id: &mut TransactionId| slots.get(*id).is_none_or(|it| !it.shares.contains_key(&tag));
        while self.transactions.pop_if(has_ended).is_some() {}
        !self.transactions.is_empty()
    }
}
