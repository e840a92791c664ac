//! The two kinds of time by which state is let go.
//!
//! Any one producer can move a watermark, so a watermark alone lets nothing go. That also takes *age*:
//! milliseconds on a clock that only the log advances. It starts at zero, and never goes back.

use std::cell::Cell;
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
pub struct Grace(Rc<Cell<Time>>);

impl Default for Grace {
    fn default() -> Self {
        Self::of(DEFAULT_GRACE_MS)
    }
}

impl Grace {
    /// A grace of so many milliseconds.
    pub fn of(ms: Time) -> Self {
        Self(Rc::new(Cell::new(ms)))
    }

    /// Its length in milliseconds.
    #[inline]
    pub fn get(&self) -> Time {
        self.0.get()
    }

    /// Whether the two are clones of one.
    pub fn is(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }

    /// Changes it for all clones.
    pub fn set(&self, ms: Time) {
        self.0.set(ms);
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
