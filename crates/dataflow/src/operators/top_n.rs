//! Each key's first events, by some order or by arrival.

use std::cmp::Ordering;
use std::marker::PhantomData;
use std::time::Duration;

use tagline_state::{Data, Expiring, Key, Time};

use crate::api::{Keyed, Out, Process, SortedLists, Stream};
use crate::watermark::millis;

impl<K: Key, T: Data> Keyed<K, T> {
    /// Each key with its first `n` events by `order`, whenever those change. Of events that tie, the one that came
    /// earlier is first. They are kept for ever.
    pub fn top_n(
        self,
        name: &str,
        n: usize,
        order: impl Fn(&T, &T) -> Ordering + 'static,
    ) -> Stream<(K, Vec<T>)>
    where
        T: Clone,
    {
        let mut graph = self.stream.graph.borrow_mut();
        graph.constants.push((format!("top {name:?}"), format!("{n} events")));
        if n == 0 {
            graph.refusal = Some(format!("top_n {name:?} must keep at least one event"));
        }
        drop(graph);
        self.process(|state| {
            state.divide_by_key();
            TopN { lists: state.sorted_lists(name), n, order }
        })
    }

    /// The first event of each key. Keys are kept for ever.
    pub fn deduplicate(self, name: &str) -> Stream<T> {
        self.scan(name, |is_seen: &mut bool, event, out| {
            if !std::mem::replace(is_seen, true) {
                out.emit(event);
            }
        })
    }

    /// Drops each event whose time is at most `period` after that of its key's last event that was passed on.
    ///
    /// Keys are kept in an [`Expiring`] map, so for the period and the job's [grace](crate::Job::grace). As with
    /// any such [`Process`], events of several partitions wait for each other's watermarks.
    pub fn deduplicate_within(self, name: &str, period: Duration) -> Stream<T> {
        self.process(|state| {
            state.divide_by_key();
            let seen = state.expiring(name).on_demand();
            Deduplication { seen, period: millis(period), events: PhantomData }
        })
    }
}

struct TopN<K, T, F> {
    lists: SortedLists<K, T>,
    n: usize,
    order: F,
}

impl<K: Key, T: Data + Clone, F: Fn(&T, &T) -> Ordering + 'static> Process for TopN<K, T, F> {
    type Key = K;
    type In = T;
    type Out = (K, Vec<T>);

    fn on_event(&mut self, key: &K, event: T, out: &mut Out<'_, Self::Out>) {
        if self
            .lists
            .insert_among_first(key, self.n, event, |it, new| (self.order)(it, new).is_le())
        {
            out.emit((key.clone(), self.lists.first(key, self.n)));
        }
    }
}

struct Deduplication<K, T> {
    /// The last time that is a duplicate.
    seen: Expiring<K, Time>,
    period: Time,
    events: PhantomData<T>,
}

impl<K: Key, T: 'static> Process for Deduplication<K, T> {
    type Key = K;
    type In = T;
    type Out = T;

    fn on_event(&mut self, key: &K, event: T, out: &mut Out<'_, T>) {
        if self.seen.get(key).is_none_or(|(last, _)| out.time() > last) {
            let last = out.time().saturating_add(self.period);
            self.seen.insert(key, &last, last.saturating_add(1));
            out.emit(event);
        }
    }

    fn prefetch(&mut self, key: &K, _: &T) {
        self.seen.prefetch(key);
    }
}
