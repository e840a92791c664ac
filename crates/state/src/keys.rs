//! Going through the keys of a store while it is being changed.

use std::cell::RefCell;
use std::rc::Rc;

use super::BlockStore;
use crate::encoding::{Data, recall};

/// The keys of some state, for `Movable::keys`. It does not borrow the state.
///
/// A key that stays unchanged comes at least once. One that is changed meanwhile may come again or not at all.
pub type Keys<K> = Box<dyn Iterator<Item = K>>;

/// Reads a block at a time. An entry that is written again goes to the last block, so none is missed.
pub(super) fn keys_of<K: Data>(arena: Rc<RefCell<BlockStore>>) -> impl Iterator<Item = K> {
    let mut next = 0;
    let blocks = std::iter::from_fn(move || {
        let mut keys = Vec::new();
        next = 1 + arena.borrow_mut().visit_block_from(next, |it| keys.push(recall(it.key)))?;
        Some(keys)
    });
    blocks.flatten()
}
