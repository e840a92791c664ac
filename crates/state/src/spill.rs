//! Where a large table keeps all but its newest entries.
//!
//! A table holds decoded values, which are quick to change, take several times their encoded size, and
//! must all be replayed. So once they pass a few megabytes the oldest move to an [`BlockStore`], which stays
//! within the worker's budget and can be fetched on demand. An entry moves back when it is changed. A key
//! is never in both, and a move is logged in one commit like any other change.

use std::cell::RefCell;
use std::rc::Rc;

use super::Store;
use super::block_store::{BlockStore, Entry};
use super::slots::Slots;
use crate::encoding::Data;
use crate::wide_values::WIDE_BYTES;

/// A table that is seldom read keeps one such part of the usual bytes of decoded values.
const SELDOM_READ_SHARE: u64 = 64;

/// Moves one entry of a table to its overflow, if the table is too large. Says whether it did.
pub type Evictor = Box<dyn FnMut(Evict) -> bool>;

/// How much of a table that is too large is to move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Evict {
    /// All that is over the limit.
    Surplus,
    /// As many entries, and as many bytes, as it has gained since the last time.
    Growth,
}

pub(super) fn evictor<V: Data>(
    slots: Rc<RefCell<Slots<V>>>,
    arena: Rc<RefCell<BlockStore>>,
) -> Evictor {
    let (mut value, mut kept) = (Vec::new(), (usize::MAX, u64::MAX));
    Box::new(move |evict| {
        let (mut slots, mut arena) = (slots.borrow_mut(), arena.borrow_mut());
        let share = if arena.is_seldom_read { SELDOM_READ_SHARE } else { 1 };
        if slots.live_bytes() <= arena.sizes().decoded_bytes / share {
            kept = (usize::MAX, u64::MAX);
            return false;
        }
        kept = (kept.0.min(slots.len()), kept.1.min(slots.live_bytes()));
        // Wide values may have come in place of narrow ones.
        let has_widened = slots.live_bytes() > kept.1 + WIDE_BYTES as u64;
        if evict == Evict::Growth && slots.len() == kept.0 && !has_widened {
            return false;
        }
        let Some(slot) = slots.oldest_slot() else { return false };
        // Even a write may need a block. If that is only in the log, this is tried again when it comes.
        arena.prefetch(slots.key(slot));
        if arena.take_missed() {
            return false;
        }
        value.clear();
        arena.codec.put(&mut value, slots.value(slot));
        let form = arena.codec.form();
        arena.write(Entry::lasting(slots.key(slot), form, &value));
        slots.remove(slot);
        true
    })
}
