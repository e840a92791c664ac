//! How a leader keeps its [`Intake`], with which it answers ticks.

use tagline_log::shard::{Clock, ShardState};
use tagline_log::{Command, Intake, Operation, Ticked};
use tagline_store::DiskSpace;

use crate::context::Context;
use crate::replica::disk_full::open_inputs::OpenInputs;

/// The first format that has [`Intake::full_ms`].
const FULLNESS_FORMAT: u32 = 21;

#[derive(Default)]
pub(crate) struct TickAnswers {
    intake: Intake,
    pub open_inputs: OpenInputs,
}

/// What a tick's answer depends on, of the tick itself.
pub(crate) struct TickQuestion {
    space: u32,
    keeps_open: Option<u32>,
}

impl TickQuestion {
    pub fn of(command: &Command) -> Option<Self> {
        let Command::Tick(tick) = command else { return None };
        Some(Self { space: tick.space, keeps_open: tick.keeps_open })
    }
}

impl TickAnswers {
    /// Notes an operation that has come while the group's disks have this much room.
    pub fn note_call(&mut self, operation: &Operation, space: DiskSpace, state: &ShardState) {
        let (Self { intake, open_inputs }, clock) = (&mut *self, &state.clock);
        let now_ms = clock.uptime_ms();
        if let Operation::Command(Command::Tick(tick)) = operation {
            tick.keeps_open.into_iter().for_each(|it| open_inputs.keep_open(it, now_ms));
        }
        if space >= DiskSpace::VeryLow || clock.skew().is_some() {
            open_inputs.note_closed(now_ms);
        }
        if space >= DiskSpace::Low && state.format >= FULLNESS_FORMAT {
            intake.full_ms = Some(now_ms);
        }
        if space >= DiskSpace::Low || clock.skew().is_some() {
            intake.closed_ms = Some(now_ms);
        } else {
            self.note_taken(operation, clock);
        }
    }

    /// Notes an operation for which there is room.
    pub fn note_taken(&mut self, operation: &Operation, clock: &Clock) {
        let Operation::Command(Command::Publish(items)) = operation else { return };
        for item in items.iter().filter(|item| item.is_input) {
            if clock.check_producer(item.time_ms).is_ok() {
                self.intake.took_input_ms = Some(clock.uptime_ms());
                break;
            }
            self.intake.refused_ahead_ms = Some(clock.uptime_ms());
        }
    }

    /// Adds to the answer to a tick what only the leader knows.
    pub fn complete(
        &mut self,
        tick: TickQuestion,
        answer: &mut Ticked,
        clock: &Clock,
        cx: &Context,
    ) {
        let now_ms = answer.uptime_ms;
        if clock.skew().is_some() {
            self.intake.closed_ms = Some(now_ms);
            self.open_inputs.note_closed(now_ms);
        }
        let closed_ms = match tick.keeps_open {
            _ if cx.paused_ages.has(tick.space, cx.ticks) => Some(now_ms),
            Some(space) => self.open_inputs.open_since_ms(space).or(Some(now_ms)),
            None => self.intake.closed_ms,
        };
        answer.intake = Intake { closed_ms, ..self.intake };
    }
}
