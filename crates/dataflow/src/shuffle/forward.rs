//! Checking that each event is in its key's own partition, and forwarding it there if it is not.
//!
//! An event that is in the right place goes straight on. Any other goes through the log to the task of
//! the first stage that has its own partition. All that one task forwards to another shares one tag, and
//! so keeps its order. How a task learns that nothing more is on its way is in `task/forwarding`.
//!
//! ```text
//! slice = (header, event | header, form, entry)*
//! event = time, input record, stamp, form, value
//! ```

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_metadata::{KeyPlacement, Partitioner, Release};
use tagline_state::encoding::{put, spell, take};
use tagline_state::schema::codec::Codec;
use tagline_state::schema::stored_type::StoredType;
use tagline_state::{Data, Key, Time};

use super::Receiver;
use super::key_sampler::KeySampler;
use crate::api::{Keyed, Stream};
use crate::graph::{Graph, OperatorContext};
use crate::plan::PlanError;
use crate::watermark::Watermark;

/// One place in a job where events are checked.
pub struct Forward {
    pub partitioner: Partitioner,
    /// One of the inlets that its events come from. They all have as many partitions.
    pub inlet: usize,
    /// The watermark of the events that one lane checks.
    pub sent: Watermark,
    /// The least of those in any lane, as far as the events that they cover have arrived here.
    pub arrived: Watermark,
    pub receive: Receiver,
    pub event: StoredType,
    codec: Codec,
    pub sampler: Rc<RefCell<KeySampler>>,
    /// Set by the task, since it depends on the plan.
    pub route: Rc<OnceCell<Route>>,
}

/// What one lane needs to know to forward events.
pub struct Route {
    /// How many partitions the checked streams have. The job may have more.
    pub partitions: u32,
    /// The clock that gives each event its [stamp](OperatorContext::stamp), if anything reads that.
    pub stamps: Option<Watermark>,
}

/// What precedes each forwarded item.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ItemHeader {
    pub partition: u32,
    pub kind: ItemKind,
    /// Its [birth](OperatorContext::birth).
    pub logged: Time,
}

/// What a forwarded item is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ItemKind {
    /// An event, from the [`Forward`] with this number.
    Event(usize),
    /// An entry of state, from the [`Movable`](crate::api::Movable) process with this number.
    Entry(usize),
}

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
        let kind = ItemKind::Event(graph.forwards.len());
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

        let outlet = next.outlet.clone();
        let deliver =
            move |step: &mut OperatorContext, partition, stamp: Option<Time>, event| match stamp {
                _ if partition != step.outbox.lane() => {
                    let header = ItemHeader { partition, kind, logged: step.birth() };
                    send(step, header, stamp, &codec, &event);
                }
                Some(stamp) => step.with_row_stamp(stamp, |step| outlet.push(step, event)),
                None => outlet.push(step, event),
            };
        self.outlet.preview_by(&next.outlet);
        let mut key = Vec::new();
        self.outlet.attach(move |step, event| {
            let Route { partitions, stamps } = route.get().expect("a task sets its routes");
            spell(&mut key, &key_of(&event));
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
    header: ItemHeader,
    stamp: Option<Time>,
    codec: &Codec,
    event: &T,
) {
    let (time, record) = (step.time, step.origin.and_then(|origin| origin.record));
    step.outbox.forward(header, |out| {
        put(out, &(time, record, stamp));
        codec.put_with_form(out, event)
    });
}

impl Graph {
    /// A check that the events with this clock have passed, if they have passed any.
    pub(crate) fn forward_before(&self, clock: &Watermark) -> Option<&Forward> {
        self.forwards.iter().find(|it| clock.follows(&it.arrived))
    }

    /// Tells every check how many partitions its stream has.
    pub fn set_routes(&self, partitions_of: impl Fn(&str) -> u32) {
        for forward in &self.forwards {
            let shared =
                self.forwards.iter().filter(|it| self.shares_stamps(&forward.arrived, &it.arrived));
            let stamps = Watermark::least(shared.map(|it| it.sent.clone()).collect());
            forward.route.get_or_init(|| Route {
                partitions: partitions_of(&self.inlets[forward.inlet].stream),
                stamps: forward.arrived.needs_stamps().then_some(stamps),
            });
        }
    }

    /// What the checks of one inlet's events have lately found.
    pub fn key_placement(&self, inlet: usize, now: Duration) -> KeyPlacement {
        let checks = self.forwards.iter().filter(|it| it.inlet == inlet);
        checks.map(|it| it.sampler.borrow_mut().estimate(now)).sum()
    }

    /// The types that are forwarded, each under its subject.
    pub(crate) fn forwarded_types(&self) -> impl Iterator<Item = (String, StoredType)> {
        let (events, entries) = (self.forwards.iter().enumerate(), self.movers.iter().enumerate());
        let events = events.map(|(number, it)| (format!("forwarding {number} event"), it.event));
        events.chain(entries.map(|(number, it)| (format!("forwarding {number} entry"), it.entry)))
    }

    /// The codecs of those types, each under the same subject.
    pub fn forwarding_codecs(&self) -> impl Iterator<Item = (String, &Codec)> {
        let codecs =
            self.forwards.iter().map(|it| &it.codec).chain(self.movers.iter().map(|it| &it.codec));
        self.forwarded_types().map(|(subject, _)| subject).zip(codecs)
    }

    /// What the [shape](Graph::shape) says of forwarding.
    pub(crate) fn forwarding_facts(&self) -> impl Iterator<Item = (String, String)> {
        let partitioner = self.forwards.first().map(|it| format!("by {}", it.partitioner));
        let is_stuck = self.keyed_by_forwarding > self.movers.len();
        let stuck = is_stuck.then(|| (Release::IMMOVABLE_STATE.into(), "not movable".into()));
        partitioner.map(|fact| (Release::FORWARDING.into(), fact)).into_iter().chain(stuck)
    }

    /// Two partitioners would give one key two own partitions.
    pub(crate) fn check_partitioners(&self) -> Result<(), PlanError> {
        match self.forwards.array_windows().find(|[a, b]| a.partitioner != b.partitioner) {
            Some([a, b]) => Err(PlanError::Unfit(format!(
                "the job names the partitioners {} and {}; name the one that places most of its events",
                a.partitioner, b.partitioner
            ))),
            None => Ok(()),
        }
    }
}
