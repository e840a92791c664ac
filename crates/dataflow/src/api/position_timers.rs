//! Timers that wait for a place in the log, so that a process which reads [ahead](super::Keyed::ahead) can still take
//! some decisions in the log's order. `task/positions.rs` finds out how far the first stage has come.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tagline_state::{Key, Time, TimeQueue};

use super::process::Out;
use super::stream::Stream;

/// Timers that fire once the job's first stage has passed a position. Made by
/// [`State::position_timers`](super::process::State::position_timers).
///
/// A *position* is a record's place in the log's total order. It is close to the time at which the record was logged, in
/// nanoseconds since the Unix epoch, and is the same in every replay. Positions advance with the job's records and
/// [ticks](super::job::Job::grace), so a silent partition holds nothing back. Like [chores](super::Chores), these timers fire between
/// turns of input, and no event waits for one.
pub struct PositionTimers<K> {
    pub(super) agenda: Rc<RefCell<TimeQueue<K, ()>>>,
    pub(super) passed: Rc<Cell<Time>>,
}

impl<K: Key> PositionTimers<K> {
    /// Has [`Process::on_position`](super::process::Process::on_position) called for `key` once
    /// [`PositionTimers::passed`] is at or above `position`. Setting the same timer twice is the same as once.
    pub fn set(&mut self, key: &K, position: Time) {
        self.agenda.borrow_mut().entry(position, key);
    }

    /// The process has had every event that the first stage made while it handled a record before this position.
    ///
    /// How soon this rises depends on timing, and it starts at zero again after a restart or a rescale.
    pub fn passed(&self) -> Time {
        self.passed.get()
    }

    /// The position of the first, if that is due.
    pub(super) fn due(&self) -> Option<Time> {
        self.agenda.borrow().due_by(self.passed())
    }
}

impl<T: 'static> Stream<T> {
    /// Turns each event into another, given the [position](PositionTimers) of its record. It must come before
    /// the job's first shuffle.
    pub fn map_with_position<U: 'static>(
        self,
        convert: impl Fn(T, Time) -> U + 'static,
    ) -> Stream<U> {
        if self.stage > 0 {
            self.graph.borrow_mut().refusal =
                Some("map_with_position must come before the job's first shuffle".into());
        }
        self.then(move |step, event, next| next.push(step, convert(event, step.position())))
    }
}

impl<T> Out<'_, T> {
    /// Makes an event with a time of its own, from a timer. If it was made of a record whose [position](Out::position)
    /// is given, a later [join to a table](super::Keyed::join_as_of) goes by that, and not by how far this task has read.
    #[doc(hidden)]
    pub fn emit_from(&mut self, position: Option<Time>, time: Time, event: T) {
        let (origin, read_to) = (self.step.origin, self.step.read_to);
        if let Some(position) = position {
            self.step.origin.iter_mut().for_each(|it| it.position = position);
            self.step.read_to = position;
        }
        self.emit_at(time, event);
        (self.step.origin, self.step.read_to) = (origin, read_to);
    }
}
