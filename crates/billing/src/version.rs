//! What the two versions of billing store differently.
//!
//! Version 2 is that of release 0.5.0. Its types must stay exactly as they are, since a job runs it on workers of
//! both releases during a rolling upgrade. It remembers no charges, and gives no causes.

use serde::{Deserialize, Serialize};
use tagline_stream::{Birth, Data, Packed, Time};

use crate::events::Id;
use crate::join::Held;
use crate::moving::Entry;
use crate::outcomes::Reason;
use crate::waiting_clicks::Waiting;

pub trait Version: 'static {
    /// Whether it has the parameters and the stores that version 3 added.
    const REMEMBERS: bool;
    type Waiting: Data + Clone + From<Waiting> + Into<Waiting>;
    type Entry: Data + From<Entry> + Into<Entry>;
}

pub struct Version3;

impl Version for Version3 {
    const REMEMBERS: bool = true;
    type Waiting = Waiting;
    type Entry = Entry;
}

pub struct Version2;

impl Version for Version2 {
    const REMEMBERS: bool = false;
    type Waiting = Waiting2;
    type Entry = Entry2;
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
        Self { click_id, ts, reason, birth, is_late, cause: None }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Entry2 {
    Impression { key: Packed, held: Held, expiry: Time },
    Click { id: Id, click: Waiting2 },
    Floor { partition: u32, floor: Time },
}

impl From<Entry> for Entry2 {
    fn from(entry: Entry) -> Self {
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

impl From<Entry2> for Entry {
    fn from(entry: Entry2) -> Self {
        match entry {
            Entry2::Impression { key, held, expiry } => Self::Impression { key, held, expiry },
            Entry2::Click { id, click } => Self::Click { id, click: click.into() },
            Entry2::Floor { partition, floor } => Self::Floor { partition, floor },
        }
    }
}
