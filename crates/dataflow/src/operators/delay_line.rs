//! Holding events back until a table has been read as far in the log as they are.
//!
//! Events leave in the order in which they came, each with the watermark that it came with. So what follows
//! sees just what it would have seen without the wait.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::encoding::{partition_hash, spell};
use tagline_state::{Data, Key, Queues, Time};

use crate::graph::blocked_events::MAX_DEFERRED_DUE;
use crate::graph::division::Division;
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
}

impl<K: Key, T: Data + Clone> DelayLine<K, T> {
    /// Makes it an operator of this stage. Its queue is the graph's two stores from `place` on.
    pub fn add_to(self: Rc<Self>, graph: &mut Graph, stage: usize, place: usize) {
        graph.operators.push((stage, Rc::new(RefCell::new(self.clone()))));
        graph.stores[place + 1].division = Division::Derived;
        graph.optional_stores.push(Box::new(move |graph| {
            graph.stores[place].division = match self.output.needs_order() {
                // Events that a slow parent had yet to read would leave behind those of a fast one.
                true => Division::Impossible("keeps events in the order of their watermarks"),
                false => Division::AtHandover(self, Self::inherit),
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

    /// Adds those of a parent's events whose keys have a hash that `has` accepts.
    fn inherit(own: &dyn Any, parent: &dyn Any, has: &dyn Fn(u32) -> bool) {
        let [own, parent] =
            [own, parent].map(|it| it.downcast_ref::<Self>().expect("the graphs are alike"));
        let (mut inherited, mut text) = (Vec::new(), Vec::new());
        parent.queue.borrow().items.for_each(|((), number), it| {
            spell(&mut text, &(own.key_of)(&it.event));
            if has(partition_hash(&text)) {
                inherited.push((number, Delayed { event: it.event.clone(), ..*it }));
            }
        });
        inherited.sort_unstable_by_key(|&(number, _)| number);
        let mut queue = own.queue.borrow_mut();
        let mut all = Vec::from_iter(std::iter::from_fn(|| queue.pop_if(&(), |_| true)));
        all.extend(inherited.into_iter().map(|(_, it)| it));
        all.sort_by_key(|it| it.watermark);
        let settled_age = all.iter().map(|it| it.settled_age).min().unwrap_or_default();
        all.into_iter().for_each(|it| queue.push(&(), Delayed { settled_age, ..it }));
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
