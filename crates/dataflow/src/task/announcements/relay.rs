//! Keeping the disorder of one job's backlog from the readers of the next.
//!
//! A job that announces its age promises that the rows still to come stem from later input. If that input is another
//! job's output, "later" must be in that job's order and not in the log's. So the age is held at the point where the task
//! first read a row that the writer's watermark has yet to pass.

use serde::{Deserialize, Serialize};
use tagline_state::Time;

use crate::task::operator_chain::OperatorChain;
use crate::watermark::Watermark;

/// With more holds than this, the two that are closest become one. The age then rises in larger steps.
const MAX_HOLDS: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Hold {
    /// The reader's settled age when it heard of the rows.
    age: Time,
    /// The writer's watermark must be above this to have passed them.
    bound: Time,
}

/// The rows that a writer's watermark has not passed. Both their ages and their bounds rise.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct AgeHolds(Vec<Hold>);

impl AgeHolds {
    /// Notes that rows up to `bound` come at this age.
    pub fn add(&mut self, age: Time, bound: Time) {
        match self.0.last_mut() {
            _ if bound == Time::MIN => {}
            Some(last) if last.bound >= bound || last.age >= age => {
                last.bound = last.bound.max(bound)
            }
            _ => self.0.push(Hold { age, bound }),
        }
        if self.0.len() > MAX_HOLDS {
            let gaps = self.0.array_windows().map(|[first, _, third]| third.age - first.age);
            let (_, first) = gaps.zip(0..).min().expect("there are many");
            self.0[first].bound = self.0.remove(first + 1).bound;
        }
    }

    pub fn release_below(&mut self, watermark: Time) {
        self.0.retain(|it| it.bound >= watermark);
    }

    /// The age that the reader must not go beyond.
    pub fn limit(&self) -> Option<Time> {
        self.0.first().map(|it| it.age)
    }
}

/// A settled age, and the log's time at that age.
type Settled = (Time, Option<Time>);

/// The settled age of a lane whose rows wait for timers in the log's time. An age counts only once the watermark has
/// passed the moment at which the lane heard of it, since all rows before it have then been written.
pub(super) struct DelayedAge {
    clock: Watermark,
    passed: Settled,
    waiting: Option<(Settled, Time)>,
}

impl DelayedAge {
    pub fn new(clock: Watermark) -> Self {
        Self { clock, passed: (0, None), waiting: None }
    }

    pub fn get(&self) -> Settled {
        self.waiting.filter(|it| it.1 < self.clock.get()).map_or(self.passed, |it| it.0)
    }

    /// Starts to wait for the lane's present age, unless it waits for another. Gives the log's time at the age that counts.
    pub fn advance(&mut self, lane: &OperatorChain) -> Option<Time> {
        self.passed = self.get();
        if self.waiting.is_none_or(|it| it.0 == self.passed) {
            self.waiting = lane.age_heard_ms.map(|it| ((lane.age.settled, lane.settled_ms), it));
        }
        self.passed.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_that_are_merged_are_released_late_and_never_early() {
        let mut holds = AgeHolds::default();
        (0..1_000).for_each(|age| holds.add(age, 10 * age));
        assert!(holds.0.len() <= MAX_HOLDS);
        holds.release_below(5_000);
        assert!((450..=500).contains(&holds.limit().unwrap()));
        holds.release_below(9_991);
        assert_eq!(holds.limit(), None);
    }
}
