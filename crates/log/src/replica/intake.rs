//! How a leader keeps its [`Intake`], with which it answers ticks.

use crate::shard::Clock;
use crate::store::Space;
use crate::{Answer, Command, Intake, Operation};

impl Intake {
    /// Notes an operation that has come while the group's disks have this much room.
    pub(super) fn note_call(&mut self, operation: &Operation, space: Space, clock: &Clock) {
        let now_ms = Some(clock.uptime_ms());
        if space >= Space::Low || clock.skew().is_some() {
            self.closed_ms = now_ms;
        } else if let Operation::Command(Command::Publish(items)) = operation {
            for item in items.iter().filter(|item| item.is_input) {
                if clock.check_producer(item.time_ms).is_ok() {
                    self.took_input_ms = now_ms;
                    break;
                }
                self.refused_ahead_ms = now_ms;
            }
        }
    }

    /// Adds to the answer to a tick what only the leader knows.
    pub(super) fn complete(&mut self, mut answer: Answer, clock: &Clock) -> Answer {
        if let Answer::Ticked(ticked) = &mut answer {
            if clock.skew().is_some() {
                self.closed_ms = Some(ticked.uptime_ms);
            }
            ticked.intake = *self;
        }
        answer
    }
}
