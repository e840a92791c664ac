//! A queue for each key, of which a commit logs only the items that came and went.
//!
//! A queue that was one value of a [`Table`] would be logged whole with every item, so a hot key
//! would cost the square of its length.

use std::ops::{Deref, DerefMut, Range};

use super::View;
use crate::encoding::Data;
use crate::keys::Keys;
use crate::progress::ProgressCounter;
use crate::table::Table;

/// A first-in, first-out queue for each key, of any length. Made by
/// `State::queues`.
pub struct Queues<K, V> {
    /// The numbers of the items of each queue that has some.
    pub spans: Table<K, Range<u64>>,
    /// Each item under its key and its number.
    pub items: Table<(K, u64), V>,
}

impl<K: Data + Clone, V: Data> Queues<K, V> {
    /// Queues that are all empty.
    #[expect(
        clippy::new_without_default,
        reason = "a process that derived one would not have it saved"
    )]
    pub fn new() -> Self {
        Self { spans: Table::new(), items: Table::new() }
    }

    /// Has its items be [seldom read](Table::seldom_read). Each must then be announced before it is read or taken.
    #[doc(hidden)]
    pub fn keep_items_on_demand(&mut self) {
        self.items = self.items.share().seldom_read();
    }

    /// Shows each item under its queue's key, in order.
    pub fn view(&self) -> View {
        let items = self.items.share();
        Box::new(move |viewer| {
            let mut keys = Vec::new();
            items.for_each(|key, _| keys.push(key));
            keys.sort_by_key(|&(_, number)| number);
            let mut items = items.share();
            keys.iter().for_each(|key| viewer.show(&key.0, None, &items.get(key).as_deref()));
        })
    }

    /// Adds an item at the back of the key's queue.
    pub fn push(&mut self, key: &K, item: V) {
        let mut span = self.spans.entry(key);
        self.items.insert_new(&(key.clone(), span.end), item);
        span.end += 1;
    }

    /// Takes the item at the front of the key's queue, if there is one and it passes the test.
    pub fn pop_if(&mut self, key: &K, test: impl FnOnce(&V) -> bool) -> Option<V> {
        let Range { start, end } = self.spans.get(key)?.clone();
        let front = (key.clone(), start);
        if !test(&*self.items.get(&front)?) {
            return None;
        } else if start + 1 < end {
            self.spans.insert(key, start + 1..end);
        } else {
            self.spans.remove(key);
        }
        ProgressCounter::beat();
        self.items.remove(&front)
    }

    /// The numbers of the key's items, from the front. An item keeps its number until it leaves or
    /// [`Queues::retain`] is called. A queue that has been emptied starts from zero again.
    pub fn numbers(&mut self, key: &K) -> Range<u64> {
        self.spans.get(key).map_or(0..0, |span| span.clone())
    }

    /// The key's item that has this [number](Queues::numbers).
    pub fn get(&mut self, key: &K, number: u64) -> Option<impl Deref<Target = V> + use<'_, K, V>> {
        ProgressCounter::beat();
        self.items.get::<(K, u64)>(&(key.clone(), number))
    }

    /// The same item, to be changed.
    pub fn get_mut(
        &mut self,
        key: &K,
        number: u64,
    ) -> Option<impl DerefMut<Target = V> + use<'_, K, V>> {
        self.items.get_mut::<(K, u64)>(&(key.clone(), number))
    }

    /// The keys that have items, for `Movable::keys`.
    pub fn keys(&self) -> Keys<K> {
        self.spans.keys()
    }

    /// Visits the key's items in order.
    pub fn for_each(&mut self, key: &K, mut visit: impl FnMut(&V)) {
        for number in self.spans.get(key).map(|span| span.clone()).into_iter().flatten() {
            ProgressCounter::beat();
            visit(&self.items.get(&(key.clone(), number)).expect("a span has no gaps"));
        }
    }

    /// Visits the key's items in order, and keeps those for which `keep` is true.
    pub fn retain(&mut self, key: &K, mut keep: impl FnMut(&mut V) -> bool) {
        for number in self.spans.remove(key).into_iter().flatten() {
            ProgressCounter::beat();
            let mut item = self.items.remove(&(key.clone(), number)).expect("a span has no gaps");
            if keep(&mut item) {
                self.push(key, item);
            }
        }
    }
}
