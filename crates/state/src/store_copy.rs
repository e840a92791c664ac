//! Copying another task's entries into a store, by following that task's changelog.
//!
//! Each change is made again in the store, as if its own task had made it, and so goes into that task's
//! commits. Several copies may fill one store, provided that they keep different keys.

use std::cell::Ref;

use super::block_store::CopiedBlocks;
use super::{SharedStore, Store};
use crate::changed::ChangeFlag;
use crate::encoding::DecodeError;

/// A test of an entry's encoded key.
pub type KeyFilter = Box<dyn Fn(&[u8]) -> bool>;

/// Stands in for a store in the changelog that is followed.
pub struct StoreCopy {
    target: SharedStore,
    source: CopySource,
}

/// What is known of the store whose deltas are copied.
pub struct CopySource {
    pub(crate) keeps: KeyFilter,
    pub(crate) has_key: KeyFilter,
    /// For each of its slots, where the copy of that entry is.
    pub(crate) slots: Vec<Option<u32>>,
    pub(crate) blocks: CopiedBlocks,
}

impl StoreCopy {
    /// A copy into `target`, which must have been resumed, of the entries that pass `keeps`. Among the target's
    /// keys, `has_key` tells those that are from this source.
    pub fn new(target: SharedStore, keeps: KeyFilter, has_key: KeyFilter) -> Self {
        let source =
            CopySource { keeps, has_key, slots: Vec::new(), blocks: CopiedBlocks::default() };
        Self { target, source }
    }

    /// Whether some live entries were logged before the first delta that it was given.
    pub fn lacks_older_entries(&self) -> bool {
        self.source.blocks.lacks_older_blocks()
    }

    /// Ends all the copies into one store.
    pub fn finish(copies: &[Ref<'_, Self>]) {
        let Some(first) = copies.first() else { return };
        if let Some(arena) = first.target.borrow_mut().as_arena() {
            arena.finish_copies(&Vec::from_iter(copies.iter().map(|copy| &copy.source)));
        }
    }
}

impl Store for StoreCopy {
    fn apply(&mut self, _: u64, delta: &[u8]) -> Result<(), DecodeError> {
        self.target.borrow_mut().copy_delta(&mut self.source, delta)
    }

    fn copy_delta(&mut self, _: &mut CopySource, _: &[u8]) -> Result<(), DecodeError> {
        unreachable!("it has no entries of its own")
    }

    fn clear(&mut self) {}

    fn pending_bytes(&self) -> usize {
        0
    }

    fn report_changes_to(&mut self, _: ChangeFlag) {}

    fn write_delta(&mut self, _: u64, _: &mut Vec<u8>) {}

    fn live_bytes(&self) -> u64 {
        0
    }

    fn memory_bytes(&self) -> usize {
        self.source.slots.capacity() * size_of::<Option<u32>>()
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
