//! Work that a process puts off, because doing it in one call would make one enormous commit.

use std::cell::RefCell;
use std::rc::Rc;

use tagline_state::{Key, Time, TimeQueue};

/// The keys for which a process has work left. Made by [`State::chores`](super::process::State::chores).
///
/// Chores are done between turns of input, and commits may come between them. No event or watermark
/// waits for one, so they are for work whose result does not depend on when it is done.
pub struct Chores<K>(pub(super) Rc<RefCell<TimeQueue<K, ()>>>);

impl<K: Key> Chores<K> {
    /// Has [`Process::on_chore`](super::process::Process::on_chore) called for `key` soon, with `time` as its
    /// [time](super::process::Out::time). Adding the same chore twice is the same as once.
    pub fn add(&mut self, key: &K, time: Time) {
        self.0.borrow_mut().entry(time, key);
    }

    /// The time of the first.
    pub(super) fn next(&self) -> Option<Time> {
        self.0.borrow().due_by(Time::MAX)
    }
}
