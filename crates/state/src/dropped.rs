//! What stands in a changelog for a store that an upgrade has dropped.

use std::cell::RefCell;
use std::rc::Rc;

use super::{SharedStore, Store};
use crate::changed::ChangeFlag;
use crate::encoding::DecodeError;
use crate::store_copy::CopySource;

/// A store that passes over its old deltas, and keeps none of them from being trimmed.
pub fn dropped_store() -> SharedStore {
    Rc::new(RefCell::new(Dropped))
}

struct Dropped;

impl Store for Dropped {
    fn pending_bytes(&self) -> usize {
        0
    }

    fn report_changes_to(&mut self, _: ChangeFlag) {}

    fn write_delta(&mut self, _: u64, _: &mut Vec<u8>) {}

    fn apply(&mut self, _: u64, _: &[u8]) -> Result<(), DecodeError> {
        Ok(())
    }

    fn copy_delta(&mut self, _: &mut CopySource, _: &[u8]) -> Result<(), DecodeError> {
        Ok(())
    }

    fn clear(&mut self) {}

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
        0
    }
}
