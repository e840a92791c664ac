//! Streams of events, and what can be done to them without state.

use std::cell::RefCell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::{Data, Key, Time};

use super::keyed::Keyed;
use crate::graph::batch::{Batch, Row};
use crate::graph::{Downstream, Graph, InputGroup, OperatorContext};
use crate::watermark::Watermark;

/// The most that are scouted of the events that [`Stream::flat_map`] makes of one.
const MAX_SCOUTED_EXPANSION: usize = 64;

/// One of two kinds of event in the same stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Either<L, R> {
    /// The first kind.
    Left(L),
    /// The second kind.
    Right(R),
}

/// Events of one type, each with its event time, at one point in a job.
///
/// Events are passed on by value, and in batches as far as the first step that has state. So the closures of
/// the steps before that may be called for some later events before an earlier one has had its effects.
#[must_use = "events that go nowhere are dropped"]
pub struct Stream<T> {
    pub(crate) graph: Rc<RefCell<Graph>>,
    pub(crate) outlet: Downstream<T>,
    pub(crate) clock: Watermark,
    /// How many shuffles lie before it.
    pub(crate) stage: usize,
    /// The inlets whose partitioning it still has.
    pub(crate) inlets: Vec<usize>,
    /// The inlets whose events come here without passing through a window.
    pub(crate) origins: Vec<usize>,
    /// One of the shuffles that brought its events to this stage. They are all of one group.
    pub(crate) shuffle: Option<usize>,
    /// Whether a shuffle by key has spread each input partition's events over the tasks of this stage.
    pub(crate) is_spread: bool,
}

impl<T: 'static> Stream<T> {
    pub(super) fn new(graph: Rc<RefCell<Graph>>, clock: Watermark, inlets: Vec<usize>) -> Self {
        let origins = inlets.clone();
        let outlet = Downstream::new();
        Self { graph, outlet, clock, stage: 0, origins, inlets, shuffle: None, is_spread: false }
    }

    /// An empty stream in the same place, with the same watermark.
    pub(crate) fn sibling<U>(&self) -> Stream<U> {
        let (graph, clock, inlets) = (self.graph.clone(), self.clock.clone(), self.inlets.clone());
        Stream {
            graph,
            outlet: Downstream::new(),
            clock,
            stage: self.stage,
            inlets,
            origins: self.origins.clone(),
            shuffle: self.shuffle,
            is_spread: self.is_spread,
        }
    }

    pub(crate) fn then<U: 'static>(
        self,
        mut handle: impl FnMut(&mut OperatorContext, T, &Downstream<U>) + 'static,
    ) -> Stream<U> {
        let next = self.sibling();
        let outlet = next.outlet.clone();
        self.outlet.attach(move |step, event| handle(step, event, &outlet));
        next
    }

    /// A step that makes at most one event of each, by its time and itself alone.
    fn convert<U: 'static>(self, convert: impl Fn(Time, T) -> Option<U> + 'static) -> Stream<U> {
        let (input, convert) = (self.outlet.clone(), Rc::new(convert));
        let convert_one = convert.clone();
        let next = self.then(move |step, event, next| {
            if let Some(event) = convert_one(step.time, event) {
                next.push(step, event);
            }
        });
        let outlet = next.outlet.clone();
        input.pass_batches(move |run, batch| {
            let batch = run.filter_map(batch, |row| convert(row.time, row.event));
            outlet.push_batch(run, batch);
        });
        next
    }

    /// Turns each event into another.
    pub fn map<U: 'static>(self, convert: impl Fn(T) -> U + 'static) -> Stream<U> {
        self.convert(move |_, event| Some(convert(event)))
    }

    /// Keeps the events that pass a test.
    pub fn filter(self, keep: impl Fn(&T) -> bool + 'static) -> Self {
        self.convert(move |_, event| keep(&event).then_some(event))
    }

    /// Turns each event into another, or drops it.
    pub fn filter_map<U: 'static>(self, convert: impl Fn(T) -> Option<U> + 'static) -> Stream<U> {
        self.convert(move |_, event| convert(event))
    }

    /// Turns each event into any number of others. They go on one by one, so where there is at most one,
    /// [`Stream::filter_map`] is quicker.
    pub fn flat_map<I>(self, expand: impl Fn(T) -> I + 'static) -> Stream<I::Item>
    where
        I: IntoIterator<Item: 'static>,
    {
        let (input, expand) = (self.outlet.clone(), Rc::new(expand));
        let expand_one = expand.clone();
        let next = self.then(move |step, event, next| {
            expand_one(event).into_iter().for_each(|event| next.push(step, event));
        });
        let outlet = next.outlet.clone();
        input.pass_scouted(move |run, batch| {
            for Row { offset, time, event } in batch {
                run.origin.move_to(offset);
                let events = expand(event).into_iter().take(MAX_SCOUTED_EXPANSION);
                let rows = events.map(|event| Row { offset, time, event }).collect();
                outlet.push_batch(run, rows);
            }
        });
        next
    }

    /// The same events, each counted among the job's rejects in `status` and the metrics. The warning ends in `advice`.
    pub fn counted_as_rejects(self, advice: &str) -> Self {
        let (advice, is_first_stage) = (Rc::<str>::from(advice), self.stage == 0);
        self.then(move |step, event, next| {
            let record = step.origin.and_then(|it| it.record).filter(|_| is_first_stage);
            step.rejected.note(step.now, record.map_or(0, |it| it.inlet as usize), advice.clone());
            next.push(step, event);
        })
    }

    /// Pairs each event with its event time.
    pub fn timed(self) -> Stream<(Time, T)> {
        self.convert(|time, event| Some((time, event)))
    }

    /// The same events, and beside them a stream of something taken from each. With
    /// `Clone::clone`, two equal streams.
    pub fn branch<U: 'static>(self, derive: impl Fn(&T) -> U + 'static) -> (Self, Stream<U>) {
        let side = self.sibling();
        let (input, outlet) = (self.outlet.clone(), side.outlet.clone());
        let derive = Rc::new(derive);
        let derive_one = derive.clone();
        let main = self.then(move |step, event, next| {
            outlet.push(step, derive_one(&event));
            next.push(step, event);
        });
        let (main_outlet, side_outlet) = (main.outlet.clone(), side.outlet.clone());
        input.pass_batches(move |run, batch| {
            let derived = run.derive(&batch, &*derive);
            side_outlet.push_batch(run, derived);
            main_outlet.push_batch(run, batch);
        });
        (main, side)
    }

    /// The events that are on time, and those that the watermark had already passed.
    pub fn split_late(self) -> (Self, Self) {
        let clock = self.clock.clone();
        self.graph.borrow_mut().read_time(&clock, 1);
        self.graph.borrow_mut().splits_late = true;
        clock.demand_order();
        let sorted = self.sibling();
        let (next, own_clock) = (sorted.outlet.clone(), clock.clone());
        self.outlet.attach_batches(move |run, batch| {
            let (source, most) = run.watermark;
            let may_be_late = !own_clock.follows(source) || batch.iter().any(|row| row.time < most);
            if may_be_late && !run.is_scouting() {
                return batch;
            }
            let least = if run.is_scouting() { own_clock.get() } else { Time::MIN };
            let on_time =
                run.filter_map(batch, |row| (row.time >= least).then_some(Either::Left(row.event)));
            next.push_batch(run, on_time);
            Batch::new()
        });
        let next = sorted.outlet.clone();
        self.outlet.attach_in_order(move |step, event| match step.time < clock.get() {
            false => next.push(step, Either::Left(event)),
            true => next.push(step, Either::Right(event)),
        });
        sorted.split()
    }

    /// The events of both streams. Its watermark is the lesser of theirs.
    pub fn merge(self, other: Self) -> Self
    where
        T: Data,
    {
        let stage = self.stage.max(other.stage);
        let lift =
            |it: Self| it.relayed_to(stage, InputGroup::Ordered, |step, _| step.outbox.lane());
        lift(self).merge_here(lift(other))
    }

    pub(crate) fn merge_here(self, other: Self) -> Self {
        let clock = Watermark::least(vec![self.clock.clone(), other.clock.clone()]);
        let inlets = [&self.inlets[..], &other.inlets[..]].concat();
        let origins = [&self.origins[..], &other.origins[..]].concat();
        self.graph.borrow_mut().merges.push(clock.clone());
        self.graph.borrow_mut().unite(self.shuffle, other.shuffle);
        let is_spread = self.is_spread || other.is_spread;
        let merged = Stream { clock, inlets, origins, is_spread, ..self.sibling() };
        for part in [self, other] {
            let outlet = merged.outlet.clone();
            part.outlet.pass_batches(move |run, batch| outlet.push_batch(run, batch));
            let outlet = merged.outlet.clone();
            part.outlet.attach(move |step, event| outlet.push(step, event));
        }
        merged
    }

    /// Gives up the order between events that the last shuffle has sent to different tasks.
    ///
    /// To keep that order, a stage whose events are shuffled again has only one task. With this it has
    /// many, and events stay in order only if they had the same key at each shuffle.
    pub fn unordered(self) -> Self {
        self.graph.borrow_mut().unordered_stages.insert(self.stage);
        Self { is_spread: false, ..self }
    }

    /// Groups events by a key. Whatever is done next brings each key's events to one task, and
    /// keeps them in order for each input partition.
    pub fn key_by<K: Key>(self, key_of: impl Fn(&T) -> K + 'static) -> Keyed<K, T> {
        Keyed::new(self, Rc::new(key_of))
    }
}

impl<L: 'static, R: 'static> Stream<Either<L, R>> {
    /// The two kinds, apart. This is how a process gets a side output.
    pub fn split(self) -> (Stream<L>, Stream<R>) {
        let right = self.sibling();
        let (input, outlet) = (self.outlet.clone(), right.outlet.clone());
        let left = self.then(move |step, event, next| match event {
            Either::Left(event) => next.push(step, event),
            Either::Right(event) => outlet.push(step, event),
        });
        let (left_outlet, right_outlet) = (left.outlet.clone(), right.outlet.clone());
        input.pass_batches(move |run, batch| {
            let mut rights = Batch::new();
            let lefts = run.filter_map(batch, |Row { offset, time, event }| match event {
                Either::Left(event) => Some(event),
                Either::Right(event) => {
                    rights.push(Row { offset, time, event });
                    None
                }
            });
            left_outlet.push_batch(run, lefts);
            right_outlet.push_batch(run, rights);
        });
        (left, right)
    }
}
