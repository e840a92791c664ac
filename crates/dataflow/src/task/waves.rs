//! Making the most of a round trip for which events have had to be [deferred](crate::graph::blocked_events).
//!
//! This is for the keys that the [scout](super::scout) cannot foresee. Where deferred events announce theirs, a turn
//! goes on through more of them. Where they cannot, as with timers and with a process behind another, each round trip
//! would bring one block. So a task that must wait again and again, with much left to do, asks for ever more
//! of the blocks nearby.

use super::Task;
use super::turn::TURN_FUEL;

/// The most events of a feed that are deferred together. They are all in memory, and their output is one commit.
const MAX_PORTIONS: usize = 8192 / TURN_FUEL;
/// That is a megabyte.
const MAX_GUESSED_BLOCKS: usize = 256;
/// With fewer steps deferred, of which an event has two or three, waiting costs less than guessing.
const MANY_DEFERRED: usize = 128;

#[derive(Default)]
pub(super) struct Waves {
    /// How many times more than the usual fuel a feed may get while events are deferred.
    extra_portions: usize,
    /// For how many round trips in a row the task has waited.
    stalls: u32,
    /// How many blocks it guesses at in each. That doubles when it has to wait again, and halves when it does not.
    guessed_blocks: usize,
    /// How many fetches had been asked for when this turn began, if the task may have any to ask for.
    asked_before: u64,
}

/// The fuel that one feed has had in this turn, beyond the usual.
pub(super) struct Portions {
    taken: usize,
    /// How many fetches had been asked for when the last began.
    asked: u64,
}

impl Task {
    pub(super) fn start_wave(&mut self) {
        if self.may_fetch() {
            self.waves.asked_before = self.changelog.fetch_counts().asked;
        }
    }

    fn may_fetch(&self) -> bool {
        !self.lanes[0].graph.announcing_inputs.is_empty()
    }

    pub(super) fn first_portion(&self) -> Portions {
        Portions { taken: 0, asked: self.waves.asked_before }
    }

    /// Gives a feed that has used up its fuel some more, if events wait anyway and the last portion added to their fetches.
    /// Says whether it did. The limit doubles each time that it is reached, and falls when the output fills a marker.
    pub(super) fn refuel(&mut self, portions: &mut Portions) -> bool {
        if !self.step.is_deferring() {
            return false;
        }
        let asked = self.changelog.fetch_counts().asked;
        if std::mem::replace(&mut portions.asked, asked) == asked {
            return false;
        }
        portions.taken += 1;
        if portions.taken > self.waves.extra_portions {
            self.waves.extra_portions = (2 * portions.taken).min(MAX_PORTIONS) - 1;
            return false;
        }
        self.step.fuel = TURN_FUEL;
        true
    }

    /// Whether many more round trips may follow: many events are deferred, or a timer is, behind which any number may be due.
    pub(super) fn may_wait_long(&self) -> bool {
        let deferred = &self.step.deferred;
        deferred.len() >= MANY_DEFERRED || deferred.front().is_some_and(|it| it.origin.is_none())
    }

    /// Ends a turn, which may have `resumed` events that were deferred.
    pub(super) fn end_wave(&mut self, resumed: bool) {
        if resumed && self.step.outbox.is_full() {
            self.waves.extra_portions /= 4;
        }
        if !self.step.is_deferring() {
            self.waves.guessed_blocks >>= u32::from(std::mem::take(&mut self.waves.stalls) == 1);
            return;
        }
        let asked = self.changelog.fetch_counts().asked.saturating_sub(self.waves.asked_before);
        if asked > 0 {
            self.scout.note_unforeseen(asked);
            if self.waves.stalls > 0 && (self.waves.guessed_blocks > 0 || self.may_wait_long()) {
                self.waves.guessed_blocks =
                    (2 * self.waves.guessed_blocks).clamp(4, MAX_GUESSED_BLOCKS);
            }
            let blocks = self.waves.guessed_blocks;
            self.changelog.arenas().for_each(|mut arena| arena.fetch_nearby(blocks));
            self.waves.stalls += 1;
        }
    }
}
