//! A list for each key, which only grows until it expires. An interval join keeps its events in these.
//!
//! The stores are those of [`Queues`], but entries go straight to their overflows, with an expiry. So they
//! need no timers, and leave memory while they are held only for the grace. Lists of format 18 are
//! ordinary queues in the same stores.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use super::{ExpireBy, Grace, Moment};
use crate::encoding::{Data, Time};
use crate::expiring::Expiring;
use crate::progress::ProgressCounter;
use crate::queues::Queues;
use crate::schema::codec::Codec;

/// A list for each key, whose items expire.
pub struct ExpiringLists<K, V> {
    /// For reading, since it also sees the entries that have no expiry.
    queues: Queues<K, V>,
    spans: Expiring<K, Range<u64>>,
    items: Expiring<(K, u64), V>,
}

impl<K: Data + Clone, V: Data> ExpiringLists<K, V> {
    /// Lists in these queues. Their items are held for `lifetime` and the grace.
    pub fn new(
        queues: Queues<K, V>,
        grace: &Grace,
        lifetime: Time,
        moment: &Rc<Cell<Moment>>,
    ) -> Self {
        let (spans, items) = (queues.spans.overflow(), queues.items.overflow());
        for arena in [&spans, &items] {
            arena.borrow_mut().hold_for(grace.clone(), lifetime, ExpireBy::Watermark);
        }
        Self {
            queues,
            spans: Expiring::new(spans, None, moment.clone()).without_read_back().on_demand(),
            items: Expiring::new(items, None, moment.clone()).on_demand(),
        }
    }

    /// Adds an item. All items of a key must have the same expiry.
    pub fn push(&mut self, key: &K, item: &V, expiry: Time) {
        let Range { start, end } = self.queues.numbers(key);
        self.items.insert(&(key.clone(), end), item, expiry);
        self.queues.spans.remove_decoded(key);
        self.spans.insert(key, &(start..end + 1), expiry);
    }

    /// The numbers of the key's items.
    pub fn numbers(&mut self, key: &K) -> Range<u64> {
        self.queues.numbers(key)
    }

    /// Visits those of the key's items in order. The oldest may have been let go before the rest.
    pub fn for_each(&mut self, key: &K, numbers: Range<u64>, mut visit: impl FnMut(&V)) {
        for number in numbers {
            self.queues.get(key, number).iter().for_each(|item| visit(item));
        }
    }

    /// What stores an item so that later versions of the job can read it.
    pub fn codec(&self) -> Codec {
        self.queues.items.overflow().borrow().codec.clone()
    }

    /// Gives an expiry to a list of format 18.
    pub fn set_expiry(&mut self, key: &K, expiry: Time) {
        let Some(span) = self.queues.spans.remove(key) else { return };
        for item_key in span.clone().map(|number| (key.clone(), number)) {
            ProgressCounter::beat();
            if let Some(item) = self.queues.items.remove(&item_key) {
                self.items.insert(&item_key, &item, expiry);
            }
        }
        self.spans.insert(key, &span, expiry);
    }

    /// Announces a [push](ExpiringLists::push).
    pub fn prefetch_push(&mut self, key: &K) {
        if self.queues.spans.is_ready_for(key) {
            self.items.prefetch(&(key.clone(), self.queues.numbers(key).end));
        }
    }

    /// Announces a call of [`ExpiringLists::numbers`], and says whether that can be made now.
    pub fn prefetch_numbers(&mut self, key: &K) -> bool {
        self.queues.spans.is_ready_for(key)
    }

    /// The same for a [visit](ExpiringLists::for_each).
    pub fn prefetch_items(&mut self, key: &K, numbers: Range<u64>) -> bool {
        let is_missing = |&number: &u64| {
            ProgressCounter::beat();
            !self.queues.items.is_ready_for(&(key.clone(), number))
        };
        numbers.filter(is_missing).count() == 0
    }
}
