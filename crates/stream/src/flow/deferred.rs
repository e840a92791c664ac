//! Keeping the order of events while one of them waits for its state.
//!
//! From that event on, whatever would touch state, output or a watermark is put on one list instead,
//! and done in that order once the state has come. So nothing overtakes the event, by any branch. Only
//! steps without state run ahead, which is how later events can ask for their own state meanwhile.

use std::cell::RefCell;
use std::rc::Rc;

use super::graph::{Outlet, Step};
use crate::Time;
use crate::task::Origin;
use crate::time::Clock;

/// Something that was put off, with what the [`Step`] showed at the time.
pub(crate) struct Deferred {
    pub lane: usize,
    pub time: Time,
    pub origin: Option<Origin>,
    /// `None` to do all that event time has made due in the lane.
    pub action: Option<Action>,
}

type Action = Box<dyn FnOnce(&mut Step)>;

impl Step {
    #[inline]
    pub fn is_deferring(&self) -> bool {
        !self.deferred.is_empty()
    }

    #[cold]
    pub fn defer(&mut self, action: Option<Action>) {
        let Self { lane, time, origin, .. } = *self;
        self.deferred.push_back(Deferred { lane, time, origin, action });
    }

    /// Does something now, or behind any events that wait.
    pub fn in_order(&mut self, action: impl FnOnce(&mut Self) + 'static) {
        match self.is_deferring() {
            true => self.defer(Some(Box::new(action))),
            false => action(self),
        }
    }

    /// Raises a clock that operators read, behind any events that wait.
    #[inline]
    pub fn raise(&mut self, clock: &Clock, to: Time) {
        if !self.is_deferring() {
            clock.raise(to);
        } else if to > clock.get() {
            let clock = clock.clone();
            self.defer(Some(Box::new(move |_| clock.raise(to))));
        }
    }
}

impl<T: 'static> Outlet<T> {
    /// Attaches a consumer that has effects or reads a clock, and so must not overtake events that wait.
    pub(super) fn attach_in_order(&self, consumer: impl FnMut(&mut Step, T) + 'static) {
        let consumer = Rc::new(RefCell::new(consumer));
        self.attach(move |step, event| {
            if !step.is_deferring() {
                return consumer.borrow_mut()(step, event);
            }
            let consumer = consumer.clone();
            step.defer(Some(Box::new(move |step| consumer.borrow_mut()(step, event))));
        });
    }
}
