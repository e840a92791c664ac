//! Checking that each event is in its key's own partition, and forwarding it there if it is not.
//!
//! An event that is in the right place goes straight on. Any other goes through the log to the task of
//! the first stage that has its own partition. All that one task forwards to another shares one tag, and
//! so keeps its order. How a task learns that nothing more is on its way is in `task/forwarding`.
//!
//! ```text
//! slice = (header, [position], event | header, form, entry)*
//! event = time, input record, stamp, form, value
//! ```

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use tagline_metadata::Partitioner;
use tagline_state::encoding::{put, spell_key, take};
use tagline_state::schema::codec::Codec;
use tagline_state::schema::stored_type::StoredType;
use tagline_state::{Data, Key, Time};

use crate::api::{Keyed, Stream};
use crate::graph::forward::{Forward, ItemHeader, ItemKind, POSITION_FOLLOWS, Route};
use crate::graph::key_sampler::KeySampler;
use crate::graph::{OperatorContext, POSITIONS_FORMAT};
use crate::watermark::Watermark;

/// Room for the text of nearly any key.
const KEY_BYTES: usize = 64;

impl<K: Key, T: Data> Keyed<K, T> {
    /// Expects producers to have placed each event by the text of its key, with this partitioner. That
    /// saves the shuffle: an event that is in its key's *own partition* is handled at once. Any other is
    /// forwarded there, exactly once and in its partition's order, which takes one more commit.
    ///
    /// Any partition may have events for any key, so the watermark is from here on the least of all
    /// partitions'. No event waits for it. A timer therefore fires after every earlier event that was on
    /// time in its partition, but may also fire after some later ones.
    ///
    /// A job names only one partitioner, and streams that it joins in this way must have the same number
    /// of partitions. Events that were shuffled or forwarded before are no longer where a producer put
    /// them, so they are shuffled.
    pub fn partitioned_by(self, partitioner: Partitioner) -> Self {
        let is_forwarded = self.stream.graph.borrow().forward_before(&self.stream.clock).is_some();
        let Some(&inlet) = self.stream.inlets.first().filter(|_| !is_forwarded) else {
            return self;
        };
        let stream = self.stream.forwarded(inlet, partitioner, self.key_of.clone());
        Self { stream, key_of: self.key_of, shuffle: None, sides: None }
    }
}

impl<T: Data> Stream<T> {
    /// The same events, each in the lane of its key's own partition.
    fn forwarded<K: Key>(
        self,
        inlet: usize,
        partitioner: Partitioner,
        key_of: Rc<dyn Fn(&T) -> K>,
    ) -> Self {
        let (arrived, route) = (Watermark::behind(Vec::new()), Rc::<OnceCell<Route>>::default());
        let clock = Watermark::least(vec![self.clock.clone(), arrived.clone()]);
        let next = Stream { clock, ..self.sibling() };

        let codec = Codec::default();
        let (outlet, decoder) = (next.outlet.clone(), codec.clone());
        let receive = Box::new(move |step: Option<&mut OperatorContext>, input: &mut &[u8]| {
            let (time, record, stamp) = take(input)?;
            let event = decoder.take_with_form(input)?;
            if let Some(step) = step {
                step.origin.iter_mut().for_each(|it| (it.record, it.stamp) = (record, stamp));
                outlet.push_at(step, time, event);
            }
            Ok(())
        });
        let mut graph = self.graph.borrow_mut();
        let number = graph.forwards.len();
        let sampler = Rc::<RefCell<KeySampler>>::default();
        graph.aligned.push(self.inlets);
        graph.forwards.push(Forward {
            partitioner,
            inlet,
            sent: self.clock,
            arrived,
            receive,
            event: StoredType::of::<T>(),
            codec: codec.clone(),
            sampler: sampler.clone(),
            route: route.clone(),
        });

        let (outlet, own_route) = (next.outlet.clone(), route.clone());
        let deliver =
            move |step: &mut OperatorContext, partition, stamp: Option<Time>, event| match stamp {
                _ if partition != step.outbox.lane() => {
                    let positions = own_route.get().and_then(|it| it.positions.as_ref());
                    let position =
                        positions.filter(|it| it.has(POSITIONS_FORMAT)).map(|_| step.position());
                    let kind = ItemKind::Event(number + position.map_or(0, |_| POSITION_FOLLOWS));
                    let header = ItemHeader { partition, kind, logged: step.birth() };
                    send(step, (header, position), stamp, &codec, &event);
                }
                Some(stamp) => step.with_row_stamp(stamp, |step| outlet.push(step, event)),
                None => outlet.push(step, event),
            };
        let (outlet, shared) =
            (next.outlet.clone(), (route.clone(), key_of.clone(), sampler.clone()));
        self.outlet.attach_batches(move |run, mut batch| {
            let (route, key_of, sampler) = &shared;
            let may_pass = |route: &&Route| route.stamps.is_none() || run.is_scouting();
            let Some(&Route { partitions, .. }) = route.get().filter(may_pass) else {
                return batch;
            };
            let (mut key, here) = (Vec::with_capacity(KEY_BYTES), run.partition());
            let misplaced = Vec::from_iter(batch.extract_if(.., |row| {
                run.origin.move_to(row.offset);
                spell_key(&mut key, &key_of(&row.event));
                let is_placed = partitioner.partition(&key, partitions) == here;
                if is_placed && !run.is_scouting() {
                    sampler.borrow_mut().note(&key, partitioner, here, partitions);
                }
                !is_placed
            }));
            outlet.push_batch(run, batch);
            misplaced
        });
        let mut key = Vec::new();
        self.outlet.attach(move |step, event| {
            let Route { partitions, stamps, .. } = route.get().expect("a task sets its routes");
            spell_key(&mut key, &key_of(&event));
            let partition = partitioner.partition(&key, *partitions);
            sampler.borrow_mut().note(&key, partitioner, step.outbox.lane(), *partitions);
            match stamps {
                None if partition == step.outbox.lane() || !step.is_deferring() => {
                    deliver(step, partition, None, event);
                }
                _ => {
                    let (deliver, stamps) = (deliver.clone(), stamps.clone());
                    step.in_order(move |step| {
                        deliver(step, partition, stamps.map(|it| step.stamp(&it)), event);
                    });
                }
            }
        });
        next
    }
}

fn send<T: Data>(
    step: &mut OperatorContext,
    (header, position): (ItemHeader, Option<Time>),
    stamp: Option<Time>,
    codec: &Codec,
    event: &T,
) {
    let (time, record) = (step.time, step.origin.and_then(|origin| origin.record));
    step.outbox.forward(header, |out| {
        position.iter().for_each(|it| put(out, it));
        put(out, &(time, record, stamp));
        codec.put_with_form(out, event)
    });
}
