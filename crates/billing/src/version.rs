//! What the two versions of billing store differently.
//!
//! Version 2 is that of release 0.5.0. Its types must stay exactly as they are, since a job runs it on workers of
//! both releases during a rolling upgrade. It remembers no charges, gives no causes, and has none of the options for finance.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};
use tagline_stream::{Birth, Data, Job, Packed, Source, Time};

use crate::carry::{Carry, Forwarded};
use crate::events::{Budget, BulkEvent, Id, Impression};
use crate::held::{ChargeFlag, Charged, Held};
use crate::ledger;
use crate::moving::Entry;
use crate::outcomes::{Billable, Reason};
use crate::waiting_clicks::Waiting;

pub trait Version: 'static {
    /// Whether it has the parameters and the stores that version 3 added.
    const REMEMBERS: bool;
    type Waiting: Data + Clone + From<Waiting> + Into<Waiting>;
    type Charged: ChargeFlag;
    type Entry: Data + From<Entry<Self::Charged>> + Into<Entry<Self::Charged>>;
    type Impression: Forwarded;
    type LedgerEntry: Data + From<ledger::Entry> + Into<ledger::Entry>;

    fn impressions(job: &mut Job, carry: &Carry) -> Source<Self::Impression>;

    fn advertiser(entry: &Self::LedgerEntry) -> &Id;
}

pub struct Version3<I = Impression>(PhantomData<I>);

impl<I: Forwarded> Version for Version3<I> {
    const REMEMBERS: bool = true;
    type Waiting = Waiting;
    type Charged = Charged;
    type Entry = Entry<Charged>;
    type Impression = I;
    type LedgerEntry = ledger::Entry;

    fn impressions(job: &mut Job, carry: &Carry) -> Source<I> {
        I::in_any_form(job, carry)
    }

    #[inline]
    fn advertiser(entry: &ledger::Entry) -> &Id {
        entry.advertiser()
    }
}

pub struct Version2;

impl Version for Version2 {
    const REMEMBERS: bool = false;
    type Waiting = Waiting2;
    type Charged = bool;
    type Entry = Entry2;
    type Impression = Impression;
    type LedgerEntry = LedgerEntry2;

    fn impressions(_: &mut Job, _: &Carry) -> Source<Impression> {
        Impression::source("impressions")
    }

    fn advertiser(entry: &LedgerEntry2) -> &Id {
        let (LedgerEntry2::Click(Billable { advertiser, .. })
        | LedgerEntry2::Budget(Budget { advertiser, .. })) = entry;
        advertiser
    }
}

#[derive(Serialize, Deserialize)]
pub enum LedgerEntry2 {
    Click(Billable),
    Budget(Budget),
}

impl From<ledger::Entry> for LedgerEntry2 {
    fn from(entry: ledger::Entry) -> Self {
        match entry {
            ledger::Entry::Click(click) => Self::Click(click),
            ledger::Entry::Budget(budget) => Self::Budget(budget),
            _ => unreachable!("it has only clicks without fields, and budgets"),
        }
    }
}

impl From<LedgerEntry2> for ledger::Entry {
    fn from(entry: LedgerEntry2) -> Self {
        match entry {
            LedgerEntry2::Click(click) => Self::Click(click),
            LedgerEntry2::Budget(budget) => Self::Budget(budget),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Waiting2 {
    click_id: Id,
    ts: Time,
    reason: Option<Reason>,
    #[serde(default)]
    birth: Birth,
    #[serde(default)]
    is_late: bool,
}

impl From<Waiting> for Waiting2 {
    fn from(Waiting { click_id, ts, reason, birth, is_late, .. }: Waiting) -> Self {
        Self { click_id, ts, reason, birth, is_late }
    }
}

impl From<Waiting2> for Waiting {
    fn from(Waiting2 { click_id, ts, reason, birth, is_late }: Waiting2) -> Self {
        Self { click_id, ts, reason, birth, is_late, cause: None, second: None }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Entry2 {
    Impression { key: Packed, held: Held<bool>, expiry: Time },
    Click { id: Id, click: Waiting2 },
    Floor { partition: u32, floor: Time },
}

impl From<Entry<bool>> for Entry2 {
    fn from(entry: Entry<bool>) -> Self {
        match entry {
            Entry::Impression { key, held, expiry } => Self::Impression { key, held, expiry },
            Entry::Click { id, click } => Self::Click { id, click: click.into() },
            Entry::Floor { partition, floor } => Self::Floor { partition, floor },
            Entry::Charges { .. }
            | Entry::Floors { .. }
            | Entry::ArchivedImpression(_)
            | Entry::ArchivedCharge(_) => {
                unreachable!("it remembers no charges, and has no archive")
            }
        }
    }
}

impl From<Entry2> for Entry<bool> {
    fn from(entry: Entry2) -> Self {
        match entry {
            Entry2::Impression { key, held, expiry } => Self::Impression { key, held, expiry },
            Entry2::Click { id, click } => Self::Click { id, click: click.into() },
            Entry2::Floor { partition, floor } => Self::Floor { partition, floor },
        }
    }
}
