//! What the join keeps of an impression.

use serde::{Deserialize, Serialize};
use tagline_stream::{Data, Id, Packed, Time};

use crate::carry::Carried;
use crate::pending::Second;

/// An impression. Its `ts` is its expiry less the attribution that the job started with.
#[derive(Serialize, Deserialize)]
pub struct Held<S> {
    pub advertiser: Packed,
    pub cpc: u64,
    charged: S,
}

/// Whether an impression has been charged. Without carried fields, it takes one byte as a `bool` does.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Charged {
    No,
    Yes,
    /// Not yet, and its charge is to get these fields.
    NoWith(Carried),
    /// As `No` and `NoWith`, in a job that has adjustments. It was logged so many seconds after its `ts`.
    NoSince(Second),
    NoSinceWith(Second, Carried),
}

/// How a version stores [`Charged`]. Version 2 carries no fields, and has a `bool`.
pub trait ChargeFlag: Data {
    fn new(is_charged: bool, carried: Carried) -> Self;

    fn is_set(&self) -> bool;

    /// Notes by how many seconds its impression's `ts` precedes its record, unless it is set.
    fn note_delay(&mut self, delay: Second);

    /// The delay that was noted, unless it is set.
    fn delay(&self) -> Option<Second>;

    /// Sets it, and gives the fields and the delay that it had.
    fn set(&mut self) -> (Carried, Option<Second>);
}

impl ChargeFlag for Charged {
    #[inline]
    fn new(is_charged: bool, carried: Carried) -> Self {
        match is_charged {
            true => Self::Yes,
            false if carried.is_empty() => Self::No,
            false => Self::NoWith(carried),
        }
    }

    #[inline]
    fn is_set(&self) -> bool {
        matches!(self, Self::Yes)
    }

    fn note_delay(&mut self, delay: Second) {
        if !self.is_set() {
            *self = match self.set().0 {
                carried if carried.is_empty() => Self::NoSince(delay),
                carried => Self::NoSinceWith(delay, carried),
            };
        }
    }

    fn delay(&self) -> Option<Second> {
        match *self {
            Self::NoSince(delay) | Self::NoSinceWith(delay, _) => Some(delay),
            Self::No | Self::Yes | Self::NoWith(_) => None,
        }
    }

    #[inline]
    fn set(&mut self) -> (Carried, Option<Second>) {
        match std::mem::replace(self, Self::Yes) {
            Self::No | Self::Yes => (Carried::default(), None),
            Self::NoWith(carried) => (carried, None),
            Self::NoSince(delay) => (Carried::default(), Some(delay)),
            Self::NoSinceWith(delay, carried) => (carried, Some(delay)),
        }
    }
}

impl ChargeFlag for bool {
    fn new(is_charged: bool, _: Carried) -> Self {
        is_charged
    }

    fn is_set(&self) -> bool {
        *self
    }

    fn note_delay(&mut self, _: Second) {
        unreachable!("version 2 has no adjustments")
    }

    fn delay(&self) -> Option<Second> {
        None
    }

    fn set(&mut self) -> (Carried, Option<Second>) {
        *self = true;
        (Carried::default(), None)
    }
}

impl<S: ChargeFlag> Held<S> {
    #[inline]
    pub fn new(advertiser: &Id, cpc: u64, is_charged: bool, carried: Carried) -> Self {
        Self { advertiser: pack(advertiser), cpc, charged: S::new(is_charged, carried) }
    }

    #[inline]
    pub fn is_charged(&self) -> bool {
        self.charged.is_set()
    }

    /// Notes the second in which it was logged. Beside its `ts`, that takes about one byte.
    pub fn note_logged(&mut self, second: Second, ts: Time) {
        self.charged.note_delay(second - ts / 1000);
    }

    /// The second that was noted, unless it has been charged since.
    pub fn logged_second(&self, ts: Time) -> Option<Second> {
        self.charged.delay().map(|delay| delay + ts / 1000)
    }

    /// Notes the second of another copy if that was logged sooner, and says so. A forwarded copy can arrive after later ones.
    pub fn note_copy(&mut self, second: Second, ts: Time) -> bool {
        let is_sooner = self.charged.delay().is_some_and(|delay| second - ts / 1000 < delay);
        if is_sooner {
            self.note_logged(second, ts);
        }
        is_sooner
    }

    /// Notes that it is charged. Gives the fields for its charge, and the second in which it was logged if that was noted.
    #[inline]
    pub fn charge(&mut self, ts: Time) -> (Carried, Option<Second>) {
        let (carried, delay) = self.charged.set();
        (carried, delay.map(|it| it + ts / 1000))
    }

    /// Notes that it was charged before.
    pub fn mark_charged(&mut self) {
        self.charged.set();
    }
}

#[inline]
pub fn pack(id: &Id) -> Packed {
    Packed::new(id).expect("an id has 1 to 512 bytes")
}
