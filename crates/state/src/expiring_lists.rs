//! A list for each key, which only grows until it expires. An interval join keeps its events in these.
//!
//! The stores are those of [`Queues`], but entries go straight to their overflows, with an expiry. So they
//! need no timers, and leave memory while they are held only for the grace. Lists of format 18 are
//! ordinary queues in the same stores. Under a long grace they go on to archives, so each call names the list's expiry.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use super::{BlockStore, ExpireBy, Grace, Moment};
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

    /// Its two stores, which may be given archives.
    pub fn arenas(&self) -> [Rc<RefCell<BlockStore>>; 2] {
        [self.spans.arena(), self.items.arena()]
    }

    /// Nothing that expires after this is in an archive.
    #[inline]
    pub fn latest_archived(&self) -> Time {
        self.spans.latest_archived().max(self.items.latest_archived())
    }

    /// Adds an item. All items of a key must have the same expiry.
    pub fn push(&mut self, key: &K, item: &V, expiry: Time) {
        let Range { start, end } = self.numbers(key, expiry);
        self.items.insert(&(key.clone(), end), item, expiry);
        self.queues.spans.remove_decoded(key);
        self.spans.insert(key, &(start..end + 1), expiry);
    }

    /// The numbers of the key's items.
    #[inline]
    pub fn numbers(&mut self, key: &K, expiry: Time) -> Range<u64> {
        match self.queues.numbers(key) {
            numbers if !numbers.is_empty() => numbers,
            _ => self.spans.get_archived(key, expiry..=expiry).pop().map_or(0..0, |it| it.0),
        }
    }

    /// Visits one of the key's items, if it is still held. The oldest may have been let go before the rest.
    #[inline]
    pub fn visit(&mut self, (key, number): (&K, u64), expiry: Time, visit: impl FnOnce(&V)) {
        if let Some(item) = self.queues.get(key, number) {
            visit(&item);
        } else if expiry <= self.items.latest_archived()
            && let Some((item, _)) =
                self.items.get_archived(&(key.clone(), number), expiry..=expiry).pop()
        {
            visit(&item);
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
    pub fn prefetch_push(&mut self, key: &K, expiry: Time) {
        if self.prefetch_numbers(key, expiry) {
            let end = self.numbers(key, expiry).end;
            self.items.prefetch(&(key.clone(), end));
        }
    }

    /// Announces a call of [`ExpiringLists::numbers`], and says whether that can be made now.
    pub fn prefetch_numbers(&mut self, key: &K, expiry: Time) -> bool {
        self.queues.spans.try_prefetch(key)
            && (expiry > self.spans.latest_archived()
                || !self.queues.numbers(key).is_empty()
                || self.spans.prefetch_archived(key, expiry..=expiry))
    }

    /// The same for [visits](ExpiringLists::visit).
    pub fn prefetch_items(&mut self, key: &K, expiry: Time, numbers: Range<u64>) -> bool {
        let is_here = |number: u64| {
            ProgressCounter::beat();
            let key = (key.clone(), number);
            self.queues.items.try_prefetch(&key)
                && (expiry > self.items.latest_archived()
                    || self.queues.items.get(&key).is_some()
                    || self.items.prefetch_archived(&key, expiry..=expiry))
        };
        numbers.map(is_here).filter(|&it| !it).count() == 0
    }
}
