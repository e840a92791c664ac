//! Moving events to the task of a later stage, through the log.
//!
//! ```text
//! slice = (time * 2, event | form * 2 + 1, time, event)*
//! ```
//!
//! The short way is for an event in its type's [first form](Form::FIRST) whose time is not negative.

use super::graph::{Feed, Shuffle, Step};
use super::stored_type::StoredType;
use crate::encoding::{Misfit, partition_hash, put, spell, take};
use crate::schema::{Codec, Form};
use crate::time::Clock;
use crate::{Data, Key, Stream, Time};

#[inline]
fn put_head(out: &mut Vec<u8>, form: Form, time: Time) {
    match (form, u64::try_from(time)) {
        (Form::FIRST, Ok(time)) => put(out, &(time * 2)),
        _ => put(out, &(u64::from(form.0) * 2 + 1, time)),
    }
}

#[inline]
fn take_head(input: &mut &[u8]) -> Result<(Form, Time), Misfit> {
    let head: u64 = take(input)?;
    match head % 2 {
        0 => Ok((Form::FIRST, (head / 2) as Time)),
        _ => Ok((Form((head / 2).try_into().map_err(|_| Misfit)?), take(input)?)),
    }
}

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
        let (outlet, codec) = (next.outlet.clone(), Codec::default());
        let decoder = codec.clone();
        let receive = Box::new(move |step: Option<&mut Step>, input: &mut &[u8]| {
            let (form, time) = take_head(input)?;
            let event = decoder.take(form, input)?;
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
            codec: codec.clone(),
        });
        self.outlet.attach(move |step, event| {
            let (hash, time) = (hash_of(step, &event), step.time);
            step.outbox.send(number, to, hash, |out| {
                put_head(out, codec.form(), time);
                codec.put(out, &event);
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
