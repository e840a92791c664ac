//! The simplest process: one value for each key.

use tagline_state::{Data, Key, Table};

use crate::api::{Keyed, Out, Process, Stream};

type Handler<S, T, U> = Box<dyn Fn(&mut S, T, &mut Out<'_, U>)>;

struct Scan<K, T, S, U> {
    states: Table<K, S>,
    handle: Handler<S, T, U>,
}

impl<K: Key, T: 'static, S: Data + Default, U: 'static> Process for Scan<K, T, S, U> {
    type Key = K;
    type In = T;
    type Out = U;

    fn on_event(&mut self, key: &K, event: T, out: &mut Out<'_, U>) {
        (self.handle)(&mut self.states.entry(key), event, out);
    }

    fn prefetch(&mut self, key: &K, _: &T) {
        self.states.prefetch(key);
    }
}

impl<K: Key, T: Data> Keyed<K, T> {
    /// Handles each event with its key's state, which starts as the default and never expires.
    /// For anything more, see [`Keyed::process`].
    pub fn scan<S: Data + Default, U: 'static>(
        self,
        name: &str,
        handle: impl Fn(&mut S, T, &mut Out<'_, U>) + 'static,
    ) -> Stream<U> {
        self.process(|state| {
            state.divide_by_key();
            Scan { states: state.table(name).on_demand(), handle: Box::new(handle) }
        })
    }
}
