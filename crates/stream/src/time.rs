//! Event time, and the clocks that say how far it has come.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

/// Event time: milliseconds since the Unix epoch. A watermark of `t` says that events before `t`
/// are no longer waited for; it is `Time::MIN` until there is one.
pub type Time = i64;

/// A duration in the unit of [`Time`].
pub fn millis(duration: Duration) -> Time {
    Time::try_from(duration.as_millis()).unwrap_or(Time::MAX)
}

pub(crate) fn gcd(a: Time, b: Time) -> Time {
    if b == 0 { a } else { gcd(b, a % b) }
}

/// The greatest multiple of `grain` that is not after `time`.
pub(crate) fn floor(time: Time, grain: Time) -> Time {
    time.saturating_sub(time.rem_euclid(grain))
}

/// The watermark at one point in a job.
///
/// A clock also knows how finely anything downstream reads it, so that a shuffle sends only the
/// watermarks that can make a difference: one a minute for windows of a minute, or none at all.
#[derive(Clone)]
pub(crate) struct Clock(Rc<Dial>);

struct Dial {
    /// `None` if the clock simply shows the least of its parents.
    time: Option<Cell<Time>>,
    /// Only multiples of this matter downstream. Zero if nothing does.
    grain: Cell<Time>,
    parents: Vec<Clock>,
}

impl Clock {
    /// A clock that its owner raises, never past any of `parents`.
    pub fn behind(parents: Vec<Clock>) -> Self {
        Self(Rc::new(Dial { time: Some(Cell::new(Time::MIN)), grain: Cell::new(0), parents }))
    }

    /// A clock that shows the least of `parents`.
    pub fn least(parents: Vec<Clock>) -> Self {
        Self(Rc::new(Dial { time: None, grain: Cell::new(0), parents }))
    }

    #[inline]
    pub fn get(&self) -> Time {
        self.0.time.as_ref().map_or_else(|| self.least_of_parents(), Cell::get)
    }

    fn least_of_parents(&self) -> Time {
        self.0.parents.iter().map(Self::get).min().unwrap_or(Time::MAX)
    }

    #[inline]
    pub fn raise(&self, to: Time) {
        let time = self.0.time.as_ref().expect("only a clock's owner raises it");
        time.set(time.get().max(to));
    }

    /// Asks to be told whenever the watermark passes a multiple of `grain`.
    pub fn demand(&self, grain: Time) {
        self.0.grain.set(gcd(grain, self.0.grain.get()));
        self.0.parents.iter().for_each(|parent| parent.demand(grain));
    }

    pub fn grain(&self) -> Option<Time> {
        Some(self.0.grain.get()).filter(|&grain| grain > 0)
    }
}
