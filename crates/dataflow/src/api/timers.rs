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

    /// The watermark that these timers follow.
    pub fn watermark(&self) -> Time {
        self.clock.get().min(self.signals.firing.get().unwrap_or(Time::MAX))
    }
}
