//! Moving events to the task of a later stage, through the log.
//!
//! ```text
//! slice = (time, event)*
//! ```

use super::graph::{Feed, Shuffle, Step};
use super::stored_type::StoredType;
use crate::encoding::{partition_hash, put, spell, take};
use crate::read_back::put_readable;
use crate::time::Clock;
use crate::{Data, Key, Stream};

impl<T: Data> Stream<T> {
    /// The same events in stage `to`, each in the task that has its hash.
    pub(super) fn shuffle(
        self,
        to: usize,
        feed: Feed,
        mut hash_of: impl FnMut(&Step, &T) -> u32 + 'static,
    ) -> Self {
        let received = Clock::behind(vec![self.clock.clone()]);
        let next =
            Stream { clock: received.clone(), stage: to, inlets: Vec::new(), ..self.sibling() };
        let outlet = next.outlet.clone();
        let receive = Box::new(move |step: Option<&mut Step>, input: &mut &[u8]| {
            let (time, event) = take(input)?;
            if let Some(step) = step {
                outlet.push_at(step, time, event);
            }
            Ok(())
        });
        let shuffles = &mut self.graph.borrow_mut().shuffles;
        let number = shuffles.len();
        let (from, sent) = (self.stage, self.clock);
        shuffles.push(Shuffle {
            from,
            to,
            feed,
            sent,
            received,
            receive,
            event: StoredType::of::<T>(),
        });
        self.outlet.attach(move |step, event| {
            let (hash, time) = (hash_of(step, &event), step.time);
            step.outbox.send(number, to, hash, |out| {
                put(out, &time);
                put_readable(out, &event);
            });
        });
        next
    }

    /// The same events in stage `to`, each in the task that has its key.
    pub(super) fn shuffle_by<K: Key>(
        self,
        to: usize,
        feed: Feed,
        key_of: impl Fn(&T) -> K + 'static,
    ) -> Self {
        let mut text = Vec::new();
        self.shuffle(to, feed, move |_, event| {
            spell(&mut text, &key_of(event));
            partition_hash(&text)
        })
    }
}
