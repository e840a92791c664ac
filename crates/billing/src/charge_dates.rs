//! Rule 9: a charge is dated by the first copies of its click and its impression that were logged.
//!
//! A task takes its own partitions apart from what is forwarded to it, so it may make a charge from a later copy. No charge
//! waits for other tasks. Its date is instead kept until all earlier records have arrived, and the ledger is told if one of
//! those dates it back. That word reaches the ledger before the position of the copy does.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tagline_stream::{Birth, ClusterFormat, Out, State, Table, Time};

use crate::events::Id;
use crate::outcomes::{Change, Match, Outcome, Redating};
use crate::pending::Second;

/// Workers of earlier formats would take a [`Redating`] for a charge.
const REDATING_FORMAT: u32 = 23;
/// Each new date lets go of up to so many that can no longer change.
const DROPPED_AT_ONCE: usize = 4;

/// The seconds in which a charge's two records were logged. One that is older than the job's adjustments has none.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Seconds {
    pub click: Option<Second>,
    pub impression: Option<Second>,
}

impl Seconds {
    /// By when both had been logged.
    pub fn date(self) -> Option<Second> {
        self.click.max(self.impression)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct DatedCharge {
    advertiser: Id,
    amount: u64,
    /// That of its impression.
    expiry: Time,
    seconds: Seconds,
    /// Neither of its records was born after this.
    birth: Birth,
}

/// The last charge of each id, for as long as an earlier copy of its records may still arrive.
pub struct ChargeDates {
    charges: Table<(Id, ()), DatedCharge>,
    /// The births and ids of those, oldest first, once the table has been read.
    order: Option<VecDeque<(Birth, Id)>>,
    format: ClusterFormat,
}

impl ChargeDates {
    /// `host` names a store of the join that is divided by ids.
    pub fn new(state: &mut State<Id>, host: &str) -> Self {
        Self { charges: state.annexed_table(host), order: None, format: state.cluster_format() }
    }

    /// Notes a charge that is being made for an impression with this expiry.
    pub fn add(&mut self, it: &Match, expiry: Time, seconds: Seconds, out: &Out<'_, Outcome>) {
        if !self.format.has(REDATING_FORMAT) {
            return;
        }
        let (births, charges) = (out.unsettled_births(), &mut self.charges);
        let order = self.order.get_or_insert_with(|| {
            let mut all = Vec::new();
            charges.for_each(|(id, ()), charge| all.push((charge.birth, id)));
            all.sort_unstable_by_key(|it| it.0);
            all.into()
        });
        for _ in 0..DROPPED_AT_ONCE {
            let Some((birth, id)) = order.pop_front_if(|it| it.0 < *births.start()) else { break };
            let key = (id, ());
            if charges.get(&key).is_some_and(|it| it.birth == birth) {
                charges.remove(&key);
            }
        }
        let (id, birth) = (&it.billable.impression_id, *births.end());
        let (advertiser, amount) = (it.billable.advertiser.clone(), it.billable.amount);
        charges
            .insert(&(id.clone(), ()), DatedCharge { advertiser, amount, expiry, seconds, birth });
        order.push_back((birth, id.clone()));
    }

    /// Notes a further copy of one of the records of an id's charge. `lower` gets the expiry of its impression, and its seconds.
    pub fn note_copy(
        &mut self,
        id: &Id,
        lower: impl FnOnce(Time, &mut Seconds),
        out: &mut Out<'_, Outcome>,
    ) {
        let key = (id.clone(), ());
        let Some(charge) = self.charges.get(&key).map(|it| it.clone()) else { return };
        let mut seconds = charge.seconds;
        lower(charge.expiry, &mut seconds);
        if let (Some(from), Some(to)) = (charge.seconds.date(), seconds.date())
            && to < from
        {
            let (advertiser, amount) = (charge.advertiser.clone(), charge.amount);
            out.emit(Outcome::Left(Change::Redating(Redating { advertiser, amount, from, to })));
        }
        if seconds != charge.seconds {
            self.charges.insert(&key, DatedCharge { seconds, ..charge });
        }
    }
}
