//! Moving events to the task of a later stage, through the log.
//!
//! Shuffles whose events meet again, in a `connect`, a `merge` or one output stream, form a *group*.
//! Those of a group that come from one stage share the tags of the first of them, their *carrier*, so
//! a sender's events keep their order whichever shuffle each takes.
//!
//! That keeps an input partition's order as long as its events have one sender in each stage. So no shuffle
//! skips a stage: events are *relayed* through it. And a stage that gets events by key and shuffles them
//! again has only one task.
//!
//! ```text
//! slice = (header, time, [2, form], input record, [stamp], [position], event)*
//! serial slice = (rises | no rises, header, time, [2, form], input record, [stamp], [position], event)*
//! header = [shuffle], [sender], watermark*          see `ShuffleMode`
//! ```

mod forward;
mod inline_watermarks;

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use tagline_state::encoding::{DecodeError, partition_hash, put, spell_key, take};
use tagline_state::schema::codec::{Codec, Form};
use tagline_state::schema::stored_type::StoredType;
use tagline_state::{Data, Key, Time};

use crate::api::Stream;
use crate::graph::batch::{Row, RunAhead};
use crate::graph::shuffle::{Shuffle, ShuffleMode};
use crate::graph::{InputGroup, OperatorContext, StreamRecord};
use crate::watermark::Watermark;

/// Comes before an event's form, unless that is the first. An input record starts with 0 or 1.
const FORM_FOLLOWS: u8 = 2;

/// What comes between a shuffled event and its header.
struct EventHead {
    time: Time,
    form: Form,
    record: Option<StreamRecord>,
    stamp: Option<Time>,
    position: Time,
}

impl EventHead {
    /// Takes that of an event of the shuffle that has this clock.
    #[inline(always)]
    fn take(clock: &Watermark, input: &mut &[u8]) -> Result<Self, DecodeError> {
        let time = take(input)?;
        let form = match input.first() {
            Some(&FORM_FOLLOWS) => take::<(u8, _)>(input)?.1,
            _ => Form::FIRST,
        };
        let record = take(input)?;
        let stamp = if clock.needs_stamps() { Some(take(input)?) } else { None };
        let position = if clock.needs_positions() { take(input)? } else { 0 };
        Ok(Self { time, form, record, stamp, position })
    }
}

impl<T: Data> Stream<T> {
    /// The same events in stage `to`, each in the task that has its partition.
    pub(crate) fn relayed_to(
        mut self,
        to: usize,
        feed: InputGroup,
        partition_of: fn(&OperatorContext, &T) -> u32,
    ) -> Self {
        while self.stage < to {
            self = self.shuffle(feed, false, partition_of);
        }
        self
    }

    /// The same events in the next stage, each in the task that has its hash.
    pub(crate) fn shuffle(
        self,
        feed: InputGroup,
        is_keyed: bool,
        hash_of: impl FnMut(&OperatorContext, &T) -> u32 + 'static,
    ) -> Self {
        self.shuffle_with(Codec::default(), feed, is_keyed, hash_of)
    }

    /// The same with a codec that the caller uses too.
    pub(crate) fn shuffle_with(
        self,
        codec: Codec,
        feed: InputGroup,
        is_keyed: bool,
        hash_of: impl FnMut(&OperatorContext, &T) -> u32 + 'static,
    ) -> Self {
        let received = Watermark::behind(vec![self.clock.clone()]);
        let number = self.graph.borrow().shuffles.len();
        let to = self.stage + 1;
        if self.is_spread {
            self.graph.borrow_mut().narrow_stages.insert(self.stage);
        }
        let previous = self.shuffle.and_then(|it| self.graph.borrow().ordered_peer(it));
        let next = Stream {
            is_spread: is_keyed && !self.origins.is_empty(),
            clock: received.clone(),
            stage: to,
            inlets: Vec::new(),
            shuffle: Some(number),
            ..self.sibling()
        };
        let (outlet, clock, decoder) = (next.outlet.clone(), received.clone(), codec.clone());
        let receive = Box::new(move |step: Option<&mut OperatorContext>, input: &mut &[u8]| {
            let EventHead { time, form, record, stamp, position } = EventHead::take(&clock, input)?;
            let event = decoder.take(form, input)?;
            if let Some(step) = step {
                step.origin
                    .iter_mut()
                    .for_each(|it| (it.record, it.stamp, it.position) = (record, stamp, position));
                outlet.push_at(step, time, event);
            } else {
                outlet.preview(&event);
            }
            Ok(())
        });
        let (outlet, clock, decoder) = (next.outlet.clone(), received.clone(), codec.clone());
        let scout = Box::new(move |run: &mut RunAhead<'_>, input: &mut &[u8]| {
            let EventHead { time, form, .. } = EventHead::take(&clock, input)?;
            let row = Row { offset: run.origin.offset, time, event: decoder.take(form, input)? };
            outlet.push_batch(run, vec![row]);
            Ok(())
        });
        let hash_of = Rc::new(RefCell::new(hash_of));
        let (hasher, clock, decoder) = (hash_of.clone(), received.clone(), codec.clone());
        let hash_next = Box::new(move |step: &OperatorContext, input: &mut &[u8]| {
            let form = EventHead::take(&clock, input)?.form;
            Ok(hasher.borrow_mut()(step, &decoder.take(form, input)?))
        });
        let link = Rc::<OnceCell<ShuffleMode>>::default();
        self.graph.borrow_mut().shuffles.push(Shuffle {
            from: self.stage,
            to,
            feed,
            is_keyed,
            is_serial: false,
            group: number,
            apart_after: None,
            previous: previous.filter(|_| feed != InputGroup::Bulk),
            sent: self.clock,
            received: received.clone(),
            receive,
            scout,
            hash_next,
            event: StoredType::of::<T>(),
            codec: codec.clone(),
            link: link.clone(),
        });
        self.outlet.attach_in_order(move |step, event| {
            let (hash, time) = (hash_of.borrow_mut()(step, &event), step.time);
            let record = step.origin.and_then(|origin| origin.record);
            let link = link.get().expect("a task links its shuffles");
            let stamp = received.needs_stamps().then(|| step.stamp(&link.stamps));
            let position = received.needs_positions().then(|| step.position());
            step.outbox.send(link.carrier, to, hash % link.modulus, |out| {
                link.put_header(number, out);
                match codec.form() {
                    Form::FIRST => put(out, &(time, record)),
                    form => put(out, &(time, FORM_FOLLOWS, form, record)),
                }
                stamp.iter().chain(&position).for_each(|it| put(out, it));
                let start = out.len();
                codec.put(out, &event);
                out.len() - start
            });
        });
        next
    }

    /// The same events in stage `to`, each in the task that has its key.
    pub(crate) fn shuffle_by<K: Key>(
        self,
        to: usize,
        feed: InputGroup,
        key_of: impl Fn(&T) -> K + 'static,
    ) -> Self {
        let mut text = Vec::new();
        let relayed = self.relayed_to(to - 1, feed, |step, _| step.outbox.lane());
        let (key_of, warmer) = (Rc::new(key_of), relayed.graph.borrow().key_warmer.clone());
        let sent_key_of = key_of.clone();
        let next = relayed.shuffle(feed, true, move |_, event| {
            spell_key(&mut text, &sent_key_of(event));
            partition_hash(&text)
        });
        next.outlet.attach_previewer(move |event| warmer.note(|| key_of(event)));
        next
    }
}
