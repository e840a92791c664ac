//! Stores for the states that a job no longer declares.
//!
//! While its drop can be rolled back, a state is kept without any of the job's code: its entries are
//! replayed and renewed as bytes, and nothing reads, changes or expires them. After that its deltas are
//! passed over, until trimming has removed the last of them.

use std::cell::RefCell;
use std::rc::Rc;

use super::slots::{SlotValue, Slots};
use super::{Arena, SharedStore, Store};
use crate::encoding::Misfit;
use crate::schema::{Codec, Form, StoreKind};

/// A store that keeps what a store of this kind has logged.
pub(crate) fn kept_store(kind: StoreKind, codec: Codec) -> SharedStore {
    match kind {
        StoreKind::Slots => Rc::new(RefCell::new(Slots::<Undecoded>::new(codec))),
        StoreKind::Arena { is_on_demand } => {
            let mut arena = Arena::new();
            arena.is_on_demand = is_on_demand;
            Rc::new(RefCell::new(arena))
        }
    }
}

/// A store that keeps nothing, and only takes up a number.
pub(crate) fn vacant_store() -> SharedStore {
    Rc::new(RefCell::new(Vacant))
}

struct Undecoded(Form, Box<[u8]>);

impl SlotValue for Undecoded {
    fn form(&self, _: Form) -> Form {
        self.0
    }

    fn put(&self, _: &Codec, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.1);
    }

    fn take(codec: &Codec, form: Form, input: &mut &[u8]) -> Result<Self, Misfit> {
        Ok(Self(form, codec.translator().ok_or(Misfit)?.take_raw(form, input)?.into()))
    }
}

struct Vacant;

impl Store for Vacant {
    fn pending_bytes(&self) -> usize {
        0
    }

    fn write_delta(&mut self, _: u64, _: &mut Vec<u8>) {}

    fn apply(&mut self, _: u64, _: &[u8]) -> Result<(), Misfit> {
        Ok(())
    }

    fn live_bytes(&self) -> u64 {
        0
    }

    fn memory_bytes(&self) -> usize {
        0
    }

    fn oldest(&mut self) -> Option<u64> {
        None
    }

    fn renew_oldest(&mut self) -> usize {
        0
    }

    fn patience(&self) -> u64 {
        1
    }
}
