//! How a process gives up state when the log's disks are short of room.

use std::time::Duration;

use tagline_log::Fullness;
use tagline_metadata::Need;
use tagline_state::{Age, Data, Once, Shed, ShedScope, Time};

use crate::watermark::millis;

/// One notice drops this part of the time that the state covers.
const PARTS: Time = 16;
/// While producers are refused, what was never promised goes in fewer parts.
const URGENT_PARTS: Time = 2;
/// Of what was never promised, one notice drops at least this much, which is more than is added until the next.
const LEAST_UNPROMISED_MS: Time = 10_000;

/// A notice that the log's disks are short of room. See [`Process::on_shortage`](super::Process::on_shortage).
///
/// Each drops a small part of the state. If that was not enough, the next comes a few seconds later.
pub struct Shortage {
    pub(crate) need: Need,
    age: Age,
    pub(crate) has_shed: bool,
}

impl Shortage {
    pub(crate) fn new(need: Need, age: Age) -> Self {
        Self { need, age, has_shed: false }
    }

    /// Whether producers are being refused. If not, they will be if the disks go on filling.
    pub fn is_full(&self) -> bool {
        self.need == Need::Majority(Fullness::Full)
    }

    /// Drops the oldest of the entries that have been held for longer than `promised`, and that the watermark has
    /// passed. Says whether there were any.
    pub fn shed_beyond(&mut self, promised: Duration, state: &mut dyn Shed) -> bool {
        let (now, parts) = (self.age.settled, if self.is_full() { URGENT_PARTS } else { PARTS });
        self.shed(
            &mut [state],
            ShedScope::Passed,
            (now, now.saturating_sub(millis(promised))),
            parts,
        )
    }

    /// Drops the oldest entries that these stores have, however young they are, and wherever the watermark is.
    /// Aged timers fire instead. Says whether there were any.
    pub fn shed_oldest(&mut self, state: &mut [&mut dyn Shed]) -> bool {
        self.shed(state, ShedScope::All, (self.age.logged, self.age.logged), PARTS)
    }

    /// Drops the events that a store keeps only for its [margin](Once::with_margin), which the other methods leave.
    #[doc(hidden)]
    pub fn shed_margin<K: Data, N: Data + Default + PartialEq>(&mut self, state: &mut Once<K, N>) {
        self.has_shed |= state.give_up_margin();
    }

    /// Nothing goes that was born at or after `limit`.
    fn shed(
        &mut self,
        state: &mut [&mut dyn Shed],
        scope: ShedScope,
        (now, limit): (Time, Time),
        parts: Time,
    ) -> bool {
        let oldest = state.iter_mut().filter_map(|it| it.oldest_birth(scope)).min();
        let Some(oldest) = oldest.filter(|&it| it < limit) else { return false };
        let least = if scope == ShedScope::Passed { LEAST_UNPROMISED_MS } else { 0 };
        let birth = limit.min(oldest + (now.saturating_sub(oldest) / parts).max(least) + 1);
        state.iter_mut().for_each(|it| it.shed_before(birth, scope));
        self.has_shed = true;
        true
    }
}
