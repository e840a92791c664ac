//! Keeping the order of events while one of them waits for its state.
//!
//! From that event on, whatever would touch state, output or a watermark is put on one list instead,
//! and done in that order once the state has come. So nothing overtakes the event, by any branch. Only
//! steps without state run ahead, which is how later events can ask for their own state meanwhile.
//!
//! No commit can come in the middle of that list. So a lane adds no event to it once much may fall due
//! before that event: it leaves the event unread, as it does when its turn is over.

use std::cell::RefCell;
use std::rc::Rc;

use tagline_state::{Age, Time};

use crate::graph::Origin;
use crate::graph::{Downstream, OperatorContext};
use crate::watermark::Watermark;

/// The most entries of one store of timers or windows that may fall due before a deferred event.
pub(crate) const MAX_DEFERRED_DUE: usize = 256;
/// How far timers may advance before one, summed over the timers of a store. A timer can set the next
/// for a millisecond later, so their number alone is no limit.
pub(crate) const MAX_DEFERRED_SPAN_MS: Time = 1_000;

/// Something that was put off, with what the [`OperatorContext`] showed at the time.
pub struct BlockedEvent {
    pub lane: usize,
    pub time: Time,
    pub origin: Option<Origin>,
    pub row_stamp: Time,
    pub age: Age,
    pub action: Action,
}

pub enum Action {
    Call(Box<dyn FnOnce(&mut OperatorContext)>),
    /// Do all that event time has made due in the lane.
    Settle,
    /// Do only what is [overdue](crate::graph::Due::is_overdue). No event of the lane was admitted after it.
    FireOverdue,
}

impl OperatorContext {
    /// Whether an event is waiting for its state. All later ones must then wait too.
    #[inline]
    pub fn is_deferring(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// Puts `action` behind those that wait, with the time and origin of the present event.
    #[cold]
    pub fn defer(&mut self, action: Action) {
        let Self { lane, time, origin, row_stamp, age, .. } = *self;
        self.deferred.push_back(BlockedEvent { lane, time, origin, row_stamp, age, action });
    }

    /// Has all that follows wait until the state that was asked for has come.
    pub fn wait_for_state(&mut self) {
        self.defer(Action::Call(Box::new(|_| {})));
    }

    /// Does something now, or behind any events that wait.
    pub fn in_order(&mut self, action: impl FnOnce(&mut Self) + 'static) {
        match self.is_deferring() {
            true => self.defer(Action::Call(Box::new(action))),
            false => action(self),
        }
    }

    /// Raises a clock that operators read, behind any events that wait.
    #[inline]
    pub fn raise(&mut self, clock: &Watermark, to: Time) {
        if to <= clock.get() {
            return;
        }
        if !self.is_deferring() {
            clock.raise(to);
            self.may_have_due |= clock.take_watch();
        } else {
            clock.expect(to);
            let clock = clock.clone();
            self.defer(Action::Call(Box::new(move |_| clock.raise(to))));
        }
    }
}

impl<T: 'static> Downstream<T> {
    /// Attaches a consumer that has effects or reads a clock, and so must not overtake events that wait.
    pub(crate) fn attach_in_order(&self, consumer: impl FnMut(&mut OperatorContext, T) + 'static) {
        let consumer = Rc::new(RefCell::new(consumer));
        self.attach(move |step, event| {
            if !step.is_deferring() {
                return consumer.borrow_mut()(step, event);
            }
            let consumer = consumer.clone();
            step.defer(Action::Call(Box::new(move |step| consumer.borrow_mut()(step, event))));
        });
    }
}
