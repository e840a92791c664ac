//! Rules 3 and 4: an advertiser's running total, and the cutoff that a budget arms.

use serde::{Deserialize, Serialize};
use tagline_stream::{Either, Out, Time};

use crate::events::{Budget, Id};
use crate::outcomes::Billable;

#[derive(Serialize, Deserialize)]
pub enum Entry {
    Click(Billable),
    Budget(Budget),
}

impl Entry {
    pub fn advertiser(&self) -> Id {
        match self {
            Self::Click(Billable { advertiser, .. }) | Self::Budget(Budget { advertiser, .. }) => {
                advertiser.clone()
            }
        }
    }
}

#[derive(Serialize)]
pub struct Charge {
    click_id: Id,
    impression_id: Id,
    pub advertiser: Id,
    amount: u64,
    seq: u64,
    total: u128,
    ts: Time,
}

#[derive(Serialize)]
pub struct Cutoff {
    pub advertiser: Id,
    budget: u64,
    seq: u64,
    total: u128,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Account {
    seq: u64,
    /// Wide enough for `u64::MAX` charges of the highest amount.
    total: u128,
    /// The budget of the cutoff that is armed.
    armed: Option<u64>,
}

impl Account {
    /// One call is one step of the task, so a cutoff is committed with the charge that crossed it.
    pub fn post(&mut self, entry: Entry, out: &mut Out<'_, Either<Charge, Cutoff>>) {
        let advertiser = entry.advertiser();
        match entry {
            Entry::Click(Billable { click_id, impression_id, amount, ts, .. }) => {
                let (seq, total) = (self.seq + 1, self.total + u128::from(amount));
                (self.seq, self.total) = (seq, total);
                let advertiser = advertiser.clone();
                let charge = Charge { click_id, impression_id, advertiser, amount, seq, total, ts };
                out.emit(Either::Left(charge));
            }
            Entry::Budget(Budget { budget, .. }) => self.armed = Some(budget),
        }
        let Self { seq, total, .. } = *self;
        if let Some(budget) = self.armed.take_if(|budget| total >= u128::from(*budget)) {
            out.emit(Either::Right(Cutoff { advertiser, budget, seq, total }));
        }
    }
}
