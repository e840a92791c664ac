//! Going through the keys of a store while it is being changed.

use std::cell::RefCell;
use std::rc::Rc;

use super::{BlockStore, ProgressCounter};
use crate::encoding::{Data, recall};

/// How many times a walk goes on into the blocks that were added behind it, before it reads the rest at once.
const MAX_LAPS: u32 = 4;

/// The keys of some state, for `Movable::keys`. It does not borrow the state.
///
/// A key that stays unchanged comes at least once. One that is changed meanwhile may come again or not at all.
/// It ends however much is written meanwhile.
pub type Keys<K> = Box<dyn Iterator<Item = K>>;

/// Reads a block at a time. The store may move an unchanged entry to its last block, so the walk cannot stop
/// where the store ended at first. But a caller that writes for every key would keep that end ahead for ever.
pub(super) fn keys_of<K: Data>(arena: Rc<RefCell<BlockStore>>) -> impl Iterator<Item = K> {
    let (mut next, mut lap_end, mut laps) = (0, 0, 0);
    let blocks = std::iter::from_fn(move || {
        let (mut arena, mut keys) = (arena.borrow_mut(), Vec::new());
        if laps > MAX_LAPS {
            return None;
        } else if next >= lap_end {
            (lap_end, laps) = (arena.next_block(), laps + 1);
        }
        while let Some(number) =
            arena.visit_block_from(next, |it| it.for_each_part(|it| keys.push(recall(it.key))))
        {
            next = number + 1;
            if laps <= MAX_LAPS {
                return Some(keys);
            }
            ProgressCounter::beat();
        }
        (laps > MAX_LAPS).then_some(keys)
    });
    blocks.flatten()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::block_store::Entry;
    use crate::encoding::put;
    use crate::schema::codec::Form;

    #[test]
    fn a_walk_gives_every_key_and_ends_although_each_visit_writes_an_old_or_a_new_key() {
        const KEYS: u32 = 2000;
        for step in [0, KEYS] {
            let arena = Rc::new(RefCell::new(BlockStore::new()));
            let write = |key: u32| {
                let mut bytes = Vec::new();
                put(&mut bytes, &key);
                arena.borrow_mut().write(Entry::lasting(&bytes, Form(0), &[0; 50]));
            };
            (0..KEYS).for_each(write);

            let mut walk = keys_of::<u32>(arena.clone()).inspect(|key| write(key + step));
            let seen = BTreeSet::from_iter(walk.by_ref().take(10 * KEYS as usize));
            assert_eq!(walk.next(), None);
            assert!((0..KEYS).all(|key| seen.contains(&key)));
        }
    }
}
