//! A queue for each key, of which a commit logs only the items that came and went.
//!
//! A queue that was one value of a [`Table`] would be logged whole with every item, so a hot key
//! would cost the square of its length.

use std::collections::BTreeMap;
use std::ops::Range;

use super::View;
use crate::encoding::put;
use crate::{Data, Pulse, Table};

/// A queue of up to this many items is looked through again each time that it is announced.
const SHORT_ITEMS: u64 = 16;

/// A first-in, first-out queue for each key, of any length. Made by
/// [`State::queues`](crate::State::queues).
pub struct Queues<K, V> {
    /// The numbers of the items of each queue that has some.
    pub(crate) spans: Table<K, Range<u64>>,
    pub(crate) items: Table<(K, u64), V>,
    /// For the encoded key of each long queue that was announced: the numbers whose items are known to be
    /// here, and the end of those that have been asked for.
    announced: BTreeMap<Vec<u8>, (Range<u64>, u64)>,
}

impl<K: Data + Clone, V: Data> Queues<K, V> {
    pub(crate) fn new() -> Self {
        Self { spans: Table::new(), items: Table::new(), announced: BTreeMap::new() }
    }

    /// Lets a task take over without reading most of large queues first. Its
    /// [`Process::prefetch`](crate::Process::prefetch) must then announce the keys that it will use.
    pub fn on_demand(self) -> Self {
        Self { spans: self.spans.on_demand(), items: self.items.on_demand(), ..self }
    }

    /// Announces that the key's queue is about to be used, which fetches all of it. Call it only from
    /// [`Process::prefetch`](crate::Process::prefetch) and its like.
    #[inline]
    pub fn prefetch(&mut self, key: &K) {
        if !(self.spans.is_all_here() && self.items.is_all_here()) && self.spans.is_ready_for(key) {
            self.prefetch_items(key);
        }
    }

    fn prefetch_items(&mut self, key: &K) {
        let Some(span) = self.spans.get(key).map(|span| span.clone()) else { return };
        let mut is_here = |number| {
            Pulse::beat();
            self.items.is_ready_for(&(key.clone(), number))
        };
        if span.end - span.start <= SHORT_ITEMS {
            return span.for_each(|number| _ = is_here(number));
        }
        let mut encoded = Vec::new();
        put(&mut encoded, key);
        let unknown = (span.start..span.start, span.start);
        let (here, asked_to) = self.announced.entry(encoded).or_insert(unknown.clone());
        if !(here.start..=here.end).contains(&span.start) {
            (*here, *asked_to) = unknown;
        }
        (*asked_to..span.end).for_each(|number| _ = is_here(number));
        *asked_to = span.end.max(*asked_to);
        while here.end < span.end && is_here(here.end) {
            here.end += 1;
        }
    }

    /// Shows each item under its queue's key, in order.
    pub(crate) fn view(&self) -> View {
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
        self.items.insert_absent(&(key.clone(), span.end), item);
        span.end += 1;
    }

    /// Takes the item at the front of the key's queue, if there is one and it passes the test.
    pub fn pop_if(&mut self, key: &K, test: impl FnOnce(&V) -> bool) -> Option<V> {
        let Range { start, end } = self.spans.get(key)?.clone();
        let front = (key.clone(), start);
        if !test(&*self.items.get(&front)?) {
            return None;
        }
        self.set_span(key, start + 1..end);
        Pulse::beat();
        self.items.remove(&front)
    }

    /// Takes the first item that passes the test. This costs nothing for those behind it.
    pub fn take_first(&mut self, key: &K, mut test: impl FnMut(&V) -> bool) -> Option<V> {
        let Range { start, end } = self.spans.get(key)?.clone();
        let at = |number| (key.clone(), number);
        let found = (start..end).find(|&number| {
            Pulse::beat();
            test(&self.items.get(&at(number)).expect("a span has no gaps"))
        })?;
        let item = self.items.remove(&at(found));
        for number in (start..found).rev() {
            Pulse::beat();
            self.items.shift_if(&at(number), Some(&at(number + 1)), |_| true);
        }
        if found > start {
            self.items.remove(&at(start));
        }
        self.set_span(key, start + 1..end);
        item
    }

    /// How many items the key's queue has.
    pub fn len(&mut self, key: &K) -> u64 {
        self.spans.get(key).map_or(0, |span| span.end - span.start)
    }

    fn set_span(&mut self, key: &K, span: Range<u64>) {
        match span.is_empty() {
            true => drop(self.spans.remove(key)),
            false => self.spans.insert(key, span),
        }
    }

    /// Visits the key's items in order.
    pub fn for_each(&mut self, key: &K, mut visit: impl FnMut(&V)) {
        for number in self.spans.get(key).map(|span| span.clone()).into_iter().flatten() {
            Pulse::beat();
            visit(&self.items.get(&(key.clone(), number)).expect("a span has no gaps"));
        }
    }

    /// Visits the key's items in order, and keeps those for which `keep` is true.
    pub fn retain(&mut self, key: &K, mut keep: impl FnMut(&mut V) -> bool) {
        let Some(span) = self.spans.get(key).map(|span| span.clone()) else { return };
        // Items stay where they are, until one is dropped from behind another. Later ones then move up.
        let (mut kept, mut from, mut to) =
            (span.start..span.start, (key.clone(), 0), (key.clone(), 0));
        for number in span.clone() {
            Pulse::beat();
            (from.1, to.1) = (number, kept.end);
            if self.items.shift_if(&from, (number > kept.end).then_some(&to), &mut keep) {
                kept.end += 1;
            } else if kept.is_empty() {
                kept = number + 1..number + 1;
            }
        }
        for number in kept.end..span.end {
            Pulse::beat();
            self.items.remove(&(key.clone(), number));
        }
        if kept != span {
            self.set_span(key, kept);
        }
    }
}
