//! The distinct values of large sessions. Sessions can merge, so their values are counted only when they close.

use std::ops::Range;

use tagline_state::{Data, Key, ProgressCounter, Table, Time};

use super::{Sets, is_large, key_bytes};
use crate::api::{SortedLists, State};

const CHUNK_VALUES: usize = 64;

/// A time within a session, and a number among that time's chunks.
type ChunkName = (Time, u64);

pub(crate) struct SessionValues<K, A, V> {
    /// For each value, the times of the chunks that have it.
    times: Table<(K, V), Vec<Time>>,
    chunks: Table<(K, ChunkName), Vec<V>>,
    names: SortedLists<K, ChunkName>,
    sets: Sets<A, V>,
    /// The bytes of the keys that it has logged, until the process counts them towards a full commit.
    pub uncounted_bytes: usize,
}

impl<K: Key, A, V: Data + Clone> SessionValues<K, A, V> {
    pub fn new(state: &mut State<K>, host: &str, sets: Sets<A, V>) -> Self {
        Self {
            times: state.annexed_table(host),
            chunks: state.annexed_table(host),
            names: state.annexed_lists(host),
            sets,
            uncounted_bytes: 0,
        }
    }

    /// Takes the values out of a session's aggregate, if they are many.
    pub fn relieve(&mut self, key: &K, session: Range<Time>, aggregate: &mut A) {
        if is_large(&self.sets, key, aggregate) {
            self.take_values(key, &session, aggregate);
        }
    }

    fn take_values(&mut self, key: &K, session: &Range<Time>, aggregate: &mut A) {
        let mut values = self.sets.take(aggregate);
        values.retain(|value| {
            ProgressCounter::beat();
            let name = (key.clone(), value.clone());
            let is_new =
                self.times.get(&name).is_none_or(|all| !all.iter().any(|it| session.contains(it)));
            if is_new {
                self.times.entry(&name).push(session.start);
            }
            is_new
        });
        for chunk in values.chunks(CHUNK_VALUES) {
            self.uncounted_bytes += (chunk.len() + 2) * key_bytes(key);
            let last = self.names.last_of(key, |it| it.0 <= session.start);
            let name = (session.start, last.map_or(0, |it| it.1 + 1));
            self.names.insert(key, name, ChunkName::le);
            self.chunks.insert(&(key.clone(), name), chunk.into());
        }
    }

    /// Counts and forgets some values of a session that closes. Says no if it had none left.
    pub fn count_some(&mut self, key: &K, session: Range<Time>, aggregate: &mut A) -> bool {
        let first = self.names.first_after(key, |it| it.0 < session.start);
        let Some(name) = first.filter(|it| it.0 < session.end) else { return false };
        self.take_values(key, &session, aggregate);
        self.names.remove(key, |it| it.cmp(&name));
        let chunk = self.chunks.remove(&(key.clone(), name)).expect("the chunk is listed");
        self.uncounted_bytes += (chunk.len() + 2) * key_bytes(key);
        for value in chunk {
            let entry = (key.clone(), value);
            let mut times = self.times.remove(&entry).unwrap_or_default();
            if times.extract_if(.., |it| session.contains(it)).count() > 0 {
                self.sets.count(aggregate, &entry.1);
            }
            if !times.is_empty() {
                self.times.insert(&entry, times);
            }
        }
        true
    }
}
