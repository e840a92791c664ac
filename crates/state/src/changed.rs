//! Which of a task's stores have changed, so that a turn need not ask each of dozens.

use std::cell::Cell;
use std::rc::Rc;

/// One bit for each store. It may be set for one that has no changes, but never the reverse.
pub(crate) struct ChangedStores(Rc<[Cell<u64>]>);

/// One store's bit.
#[derive(Default)]
pub struct ChangeFlag(Option<(ChangedStores, usize)>);

impl ChangedStores {
    /// At first any of them may have changed.
    pub fn new(stores: usize) -> Self {
        let word = |first: usize| Cell::new(u64::MAX >> (64 - (stores - first).min(64)));
        Self((0..stores).step_by(64).map(word).collect())
    }

    pub fn flag(&self, store: usize) -> ChangeFlag {
        ChangeFlag(Some((Self(self.0.clone()), store)))
    }

    pub fn has(&self, store: usize) -> bool {
        self.0[store / 64].get() >> (store % 64) & 1 == 1
    }

    /// Sums the pending bytes of the stores that may have any, and forgets those that have none.
    pub fn sum(&self, pending_bytes: impl Fn(usize) -> usize) -> usize {
        let mut sum = 0;
        for (number, word) in self.0.iter().enumerate() {
            let mut left = word.get();
            while left != 0 {
                let bit = left.trailing_zeros() as usize;
                match pending_bytes(64 * number + bit) {
                    0 => word.set(word.get() & !(1 << bit)),
                    bytes => sum += bytes,
                }
                left &= left - 1;
            }
        }
        sum
    }
}

impl ChangeFlag {
    #[inline]
    pub(crate) fn set(&self) {
        if let Some((ChangedStores(words), store)) = &self.0 {
            words[store / 64].update(|word| word | 1 << (store % 64));
        }
    }
}
