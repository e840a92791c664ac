//! The timers of a process.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tagline_state::{Key, Time, TimeQueue};

use crate::watermark::Watermark;

/// One of two streams that were [connected](super::keyed::Keyed::connect).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The one on which `connect` was called.
    Left,
    /// Its argument.
    Right,
}

/// Event-time timers, for any number of keys. Made by [`State::timers`](super::process::State::timers).
pub struct Timers<K> {
    pub(super) agenda: Rc<RefCell<TimeQueue<K, ()>>>,
    pub(super) clock: Watermark,
    /// The side whose watermark that is, unless it is that of all the input.
    pub(super) side: Option<Side>,
    pub(super) signals: Rc<TimerSignals>,
    /// See [`Timers::keep_within`].
    pub(super) reach: Rc<Cell<Option<Time>>>,
}

/// What the timers of one process and its operator tell each other.
#[derive(Default)]
pub(super) struct TimerSignals {
    /// How far time has come for the timer that the process is handling, if it is.
    pub firing: Cell<Option<Time>>,
    /// Whether a timer has been set that may be due already.
    pub may_be_due: Cell<bool>,
}

impl<K: Key> Timers<K> {
    /// Has [`Process::on_timer`](super::process::Process::on_timer) called for `key` once the watermark is at or above `time`.
    /// Setting the same timer twice is the same as once.
    pub fn set(&mut self, key: &K, time: Time) {
        self.agenda.borrow_mut().add_later(time, key);
        if time <= self.clock.get() {
            self.signals.may_be_due.set(true);
        }
    }

    /// Has each timer that is more than `reach` beyond the watermark fire as soon as the task has time. So those that were
    /// set while a parameter was longer can be set anew. The process must set none after [`Timers::latest`].
    #[doc(hidden)]
    pub fn keep_within(&mut self, reach: Time) {
        self.reach.set(Some(reach));
    }

    /// The latest time for which a timer stays set.
    #[doc(hidden)]
    #[inline]
    pub fn latest(&self) -> Time {
        let known = self.reach.get().filter(|_| self.clock.get() > Time::MIN);
        known.map_or(Time::MAX, |reach| self.clock.get().saturating_add(reach))
    }

    /// Whether a timer is set for later than that.
    pub(super) fn has_one_too_late(&self) -> bool {
        self.reach.get().is_some() && self.agenda.borrow().last_due() > Some(self.latest())
    }

    /// Makes the last timer due.
    pub(super) fn bring_last_forward(&mut self) {
        let key = self.agenda.borrow_mut().pop_last();
        self.set(&key, self.clock.get());
    }

    /// The watermark that these timers follow.
    pub fn watermark(&self) -> Time {
        self.clock.get().min(self.signals.firing.get().unwrap_or(Time::MAX))
    }
}
