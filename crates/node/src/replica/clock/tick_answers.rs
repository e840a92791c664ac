//! How a leader keeps its [`Intake`], with which it answers ticks.

use tagline_log::shard::Clock;
use tagline_log::{Answer, Intake, Operation};
use tagline_store::DiskSpace;

/// Notes an operation that has come while the group's disks have this much room.
pub(crate) fn note_call(
    intake: &mut Intake,
    operation: &Operation,
    space: DiskSpace,
    clock: &Clock,
) {
    let now_ms = Some(clock.uptime_ms());
    if space >= DiskSpace::Low || clock.skew().is_some() {
        intake.closed_ms = now_ms;
    } else if let Operation::Command(command) = operation
        && let Some(items) = command.items()
    {
        for item in items.iter().filter(|item| item.is_input) {
            if clock.check_producer(item.time_ms).is_ok() {
                intake.took_input_ms = now_ms;
                break;
            }
            intake.refused_ahead_ms = now_ms;
        }
    }
}

/// Adds to the answer to a tick what only the leader knows. `is_paused` says whether the producers of
/// that tick's job are kept waiting.
pub(crate) fn complete(
    intake: &mut Intake,
    mut answer: Answer,
    clock: &Clock,
    is_paused: bool,
) -> Answer {
    if let Answer::Ticked(ticked) = &mut answer {
        if clock.skew().is_some() {
            intake.closed_ms = Some(ticked.uptime_ms);
        }
        ticked.intake = *intake;
        if is_paused {
            ticked.intake.closed_ms = Some(ticked.uptime_ms);
        }
    }
    answer
}
