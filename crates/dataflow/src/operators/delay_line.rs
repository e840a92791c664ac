//! Holding events back until a table has been read as far in the log as they are.
//!
//! Events leave in the order in which they came, each with the watermark that it came with. So what follows
//! sees just what it would have seen without the wait.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::encoding::{partition_hash, spell};
use tagline_state::{Data, Key, Queues, Time};

use crate::graph::blocked_events::MAX_DEFERRED_DUE;
use crate::graph::division::{Division, STEP_BYTES};
use crate::graph::{Downstream, Due, Graph, Operator, OperatorContext, Origin};
use crate::watermark::Watermark;

/// An event, and what the [`OperatorContext`] and the input's clock showed when it came.
#[derive(Serialize, Deserialize)]
pub(super) struct Delayed<T> {
    time: Time,
    watermark: Time,
    stamp: Time,
    position: Time,
    settled_age: Time,
    origin: Option<Origin>,
    event: T,
}

pub(super) struct DelayLine<K, T> {
    pub queue: RefCell<Queues<(), Delayed<T>>>,
    pub key_of: Rc<dyn Fn(&T) -> K>,
    /// How far beyond an event's position the table must have been read.
    pub wait_ns: Time,
    pub frontier: Watermark,
    pub input: Watermark,
    pub output: Watermark,
    /// Takes each event with its *horizon*, the position below which it is to see the table.
    pub outlet: Downstream<(T, Time)>,
    /// In a parent's copy: how many of its events the child has looked at.
    pub inherited: Cell<u64>,
}

impl<K: Key, T: Data + Clone> DelayLine<K, T> {
    /// Makes it an operator of this stage. Its queue is the graph's two stores from `place` on.
    pub fn add_to(self: Rc<Self>, graph: &mut Graph, stage: usize, place: usize) {
        graph.operators.push((stage, Rc::new(RefCell::new(self.clone()))));
        graph.stores[place + 1].division = Division::Derived;
        let line = self.clone();
        let flush = move |step: &mut _| (line.len() > 0).then(|| line.clone().fire(step)).is_some();
        graph.note_in_transit(place..place + 2, Rc::new(flush));
        graph.optional_stores.push(Box::new(move |graph| {
            graph.stores[place].division = match self.output.needs_order() {
                // Events that a slow parent had yet to read would leave behind those of a fast one.
                true => Division::Impossible("keeps events in the order of their watermarks"),
                false => Division::InSteps(self, Self::inherit),
            };
        }));
    }

    pub fn push(&self, step: &mut OperatorContext, event: T) {
        let (position, is_empty) = (step.position(), self.len() == 0);
        let horizon = position.saturating_add(self.wait_ns);
        if is_empty && self.frontier.get() >= horizon {
            return self.outlet.push(step, (event, horizon));
        }
        let OperatorContext { time, origin, row_stamp, age, .. } = *step;
        let stamp = origin.and_then(|it| it.stamp).unwrap_or(row_stamp);
        let (watermark, settled_age) = (self.input.get(), age.settled);
        let delayed = Delayed { time, watermark, stamp, position, settled_age, origin, event };
        self.queue.borrow_mut().push(&(), delayed);
        step.may_have_due |= is_empty;
    }

    /// Every event that was born before this age, and before the lane's settled one, has left.
    pub fn settled_age(&self) -> Time {
        self.first(|it| it.settled_age).unwrap_or(Time::MAX)
    }

    /// Adds those of its parents' next events whose keys have a hash that `has` accepts, merged by their watermarks.
    fn inherit(own: &dyn Any, parents: &[&dyn Any], has: &dyn Fn(u32) -> bool) -> bool {
        let line = |it| <dyn Any>::downcast_ref::<Self>(it).expect("the graphs are alike");
        let heads = parents.iter().filter_map(|&it| Some((line(it), line(it).next_to_inherit()?)));
        let (own, mut heads) = (line(own), Vec::from_iter(heads));
        let (mut queue, mut bytes, mut text) = (own.queue.borrow_mut(), 0, Vec::new());
        while bytes < STEP_BYTES
            && let Some(at) = (0..heads.len()).min_by_key(|&at| heads[at].1.watermark)
        {
            let settled_age = heads.iter().fold(Time::MAX, |age, it| age.min(it.1.settled_age));
            heads[at].0.inherited.update(|it| it + 1);
            let delayed = match heads[at].0.next_to_inherit() {
                Some(next) => std::mem::replace(&mut heads[at].1, next),
                None => heads.remove(at).1,
            };
            bytes += postcard::experimental::serialized_size(&delayed).unwrap_or(1);
            spell(&mut text, &(own.key_of)(&delayed.event));
            if has(partition_hash(&text)) {
                queue.push(&(), Delayed { settled_age, ..delayed });
            }
        }
        queue.items.evict_surplus();
        heads.is_empty()
    }

    fn next_to_inherit(&self) -> Option<Delayed<T>> {
        let mut queue = self.queue.borrow_mut();
        let number = queue.numbers(&()).nth(self.inherited.get() as usize)?;
        let next = queue.get(&(), number).expect("a span has no gaps");
        Some(Delayed { event: next.event.clone(), ..*next })
    }

    fn len(&self) -> u64 {
        let numbers = self.queue.borrow_mut().numbers(&());
        numbers.end - numbers.start
    }

    fn first<U>(&self, read: impl FnOnce(&Delayed<T>) -> U) -> Option<U> {
        let mut queue = self.queue.borrow_mut();
        let number = queue.numbers(&()).next()?;
        queue.get(&(), number).map(|it| read(&it))
    }
}

impl<K: Key, T: Data + Clone> Operator for Rc<DelayLine<K, T>> {
    fn poll(&mut self, _: &mut OperatorContext) -> Option<Due> {
        let Some((watermark, position)) = self.first(|it| (it.watermark, it.position)) else {
            self.output.raise(self.input.watch());
            return None;
        };
        // After a rescale, the input is as far behind as that of the slowest parent.
        self.output.raise(watermark.min(self.input.get()));
        // It comes after every timer that its watermark has reached.
        let due = Due { time: watermark.saturating_add(1), is_overdue: false };
        (self.frontier.watch() >= position.saturating_add(self.wait_ns)).then_some(due)
    }

    fn fire(&mut self, step: &mut OperatorContext) {
        let first = self.queue.borrow_mut().pop_if(&(), |_| true);
        let Delayed { time, stamp, position, origin, event, .. } = first.expect("an event is due");
        step.origin = origin.map(|it| Origin { stamp: Some(stamp), position, ..it });
        let event = (event, position.saturating_add(self.wait_ns));
        step.with_row_stamp(stamp, |step| self.outlet.push_at(step, time, event));
        step.origin = None;
    }

    fn may_have_much_due(&self, _: &OperatorContext) -> bool {
        self.len() > MAX_DEFERRED_DUE as u64
    }

    fn advance(&mut self, _: &mut OperatorContext) {}
}
