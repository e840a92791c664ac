//! What the join keeps of an impression.

use serde::{Deserialize, Serialize};
use tagline_stream::{Data, Id, Packed};

use crate::carry::Carried;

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
}

/// How a version stores [`Charged`]. Version 2 carries no fields, and has a `bool`.
pub trait ChargeFlag: Data {
    fn new(is_charged: bool, carried: Carried) -> Self;

    fn is_set(&self) -> bool;

    /// Sets it, and gives the fields that it had.
    fn set(&mut self) -> Carried;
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

    #[inline]
    fn set(&mut self) -> Carried {
        match std::mem::replace(self, Self::Yes) {
            Self::NoWith(carried) => carried,
            Self::No | Self::Yes => Carried::default(),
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

    fn set(&mut self) -> Carried {
        *self = true;
        Carried::default()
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

    /// Notes that it is charged, and gives the fields for its charge.
    #[inline]
    pub fn charge(&mut self) -> Carried {
        self.charged.set()
    }
}

#[inline]
pub fn pack(id: &Id) -> Packed {
    Packed::new(id).expect("an id has 1 to 512 bytes")
}
