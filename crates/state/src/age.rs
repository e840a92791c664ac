//! The two kinds of time by which state is let go.
//!
//! Any one producer can move a watermark, so a watermark alone lets nothing go. That also takes *age*:
//! milliseconds on a clock that only the log advances. It starts at zero, and never goes back.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use crate::encoding::Time;

const DEFAULT_GRACE_MS: Time = 3_600_000;

/// Two readings of a task's age clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age {
    /// What is being handled was logged no later than this. What it writes is aged from here.
    pub logged: Time,
    /// The task has been given all that was logged before this. State is let go by it.
    pub settled: Time,
}

/// A job's grace, in milliseconds. Clones are the same, so a job may set it after
/// it has made its stores.
#[derive(Clone)]
pub struct Grace(Rc<SharedGrace>);

struct SharedGrace {
    ms: Cell<Time>,
    /// The ages that [`Grace::start`] does not count, in order and apart.
    left_out: RefCell<Vec<Range<Time>>>,
}

impl Default for Grace {
    fn default() -> Self {
        Self::of(DEFAULT_GRACE_MS)
    }
}

impl Grace {
    /// A grace of so many milliseconds.
    pub fn of(ms: Time) -> Self {
        Self(Rc::new(SharedGrace { ms: ms.into(), left_out: RefCell::default() }))
    }

    /// Its length in milliseconds.
    #[inline]
    pub fn get(&self) -> Time {
        self.0.ms.get()
    }

    /// Changes it for all clones.
    pub fn set(&self, ms: Time) {
        self.0.ms.set(ms);
    }

    /// The age one grace before `age`, not counting the spells that are [left out](Self::leave_out).
    #[inline]
    pub fn start(&self, age: Time) -> Time {
        let mut start = age.saturating_sub(self.get());
        for spell in self.0.left_out.borrow().iter().rev().filter(|it| it.start < age) {
            if spell.end < start {
                break;
            }
            start = start.saturating_sub(spell.end.min(age) - spell.start);
        }
        start
    }

    /// Says in which spells of age some inputs were refused. They must be in order and apart.
    pub fn leave_out(&self, spells: &[Range<Time>]) {
        spells.clone_into(&mut self.0.left_out.borrow_mut());
    }
}

/// What a process's stores know of the event or timer that it is handling.
#[derive(Clone, Copy, Default)]
pub struct Moment {
    /// Its event time.
    pub time: Time,
    /// See [`Age::logged`].
    pub logged: Time,
    /// See `Step::birth`.
    pub birth: Time,
}
