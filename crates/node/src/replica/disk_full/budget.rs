//! What a leader admits, by the room that its group's disks will have.
//!
//! An operation takes room as a Raft entry, whatever the shard then makes of it, and a burst can come before any disk has
//! reported. So each is judged by its size, and by the room that is left after all that was admitted before it.

use std::collections::BTreeMap;

use tagline_log::shard::ShardState;
use tagline_log::{Command, Operation, Refusal, ShardId, WriterId};
use tagline_store::{DiskSpace, Room};

use super::admission::takes_room;
use crate::context::Context;
use crate::replica::Replica;

/// A piece of a move that names no more than this is as small as a trim, and is never held up.
const SMALL_PIECE_LEN: usize = 32;

impl Replica {
    /// See [`ShardState::kept_bytes`].
    pub(crate) fn kept_bytes(&self) -> u64 {
        self.log.state.kept_bytes()
    }
}

/// The level by which an operation of this weight is judged. One that would take the store's own room finds none.
pub(crate) fn space_for(
    operation: &Operation,
    weight: u64,
    room: Room,
    (shard, state): (ShardId, &ShardState),
) -> DiskSpace {
    let Operation::Command(command) = operation else { return room.space() };
    if takes_room(command, shard) && room.after(weight).space() == DiskSpace::Exhausted {
        return room.space().max(DiskSpace::Critical);
    }
    let kept_bytes = command.items().map_or(0, |_| state.kept_bytes());
    room.space().max(room.after(kept_bytes).space().min(DiskSpace::Low))
}

/// Producers are refused first and markers next, so that there is room for what leads to trimming.
pub(crate) fn fits(operation: &Operation, shard: ShardId, space: DiskSpace) -> bool {
    match operation {
        Operation::Command(command) if takes_room(command, shard) => match command {
            Command::Append(append) if append.reserved => space < DiskSpace::Critical,
            // Producers have left room for it, and it frees as much as it takes.
            Command::Slot(_) => space < DiskSpace::Critical,
            _ => space < DiskSpace::Low,
        },
        _ => true,
    }
}

/// Whether an operation that [fits] must wait until what this node has in flight is stored. The leaders on other nodes
/// write to the same disks, and may admit as much at this very moment. So each has only its share of the room.
pub(crate) fn exceeds_share(
    operation: &Operation,
    weight: u64,
    (shard, room): (ShardId, Room),
    cx: &Context,
) -> bool {
    let in_flight = cx.admitted.queued_bytes + cx.admitted.proposed_bytes;
    let overshoots = |leaders: usize| {
        let others_bytes = (leaders as u64).saturating_sub(1).saturating_mul(in_flight + weight);
        match room.after(others_bytes).after(weight).space() {
            DiskSpace::Plenty | DiskSpace::Low => false,
            DiskSpace::VeryLow | DiskSpace::Critical => !fits(operation, shard, DiskSpace::Low),
            DiskSpace::Exhausted => !fits(operation, shard, DiskSpace::Exhausted),
        }
    };
    let nodes = cx.topology.nodes.len();
    // Small operations that never cease must not keep a large one out.
    2 * in_flight > weight && overshoots(nodes) && overshoots(nodes.min(cx.shards_here()))
}

/// Keeps the reserve from operations that would take it in vain.
#[derive(Default)]
pub(crate) struct ReserveGuard {
    /// The instance and the first number of each writer's earliest run that waits for room.
    refused_runs: BTreeMap<WriterId, (u64, u64)>,
}

impl ReserveGuard {
    /// Why an operation must not be stored, if it must not. `after` is the level that it would lead to.
    pub fn check(
        &self,
        operation: &Operation,
        after: DiskSpace,
        state: &ShardState,
    ) -> Result<(), Refusal> {
        match operation {
            _ if after == DiskSpace::Plenty => Ok(()),
            Operation::Command(Command::Append(it)) if state.is_from_zombie(it) => {
                Err(Refusal::Replaced)
            }
            // It would be out of order.
            Operation::Command(Command::Append(it)) => match self.refused_runs.get(&it.writer) {
                Some(&(instance, first)) if instance == it.instance && first < it.first => {
                    Err(Refusal::Busy)
                }
                _ => Ok(()),
            },
            // Its sender tries again by itself, so the move goes on when there is room.
            Operation::Command(Command::Adopt(piece))
                if piece.len() > SMALL_PIECE_LEN && after >= DiskSpace::Critical =>
            {
                Err(Refusal::Busy)
            }
            _ => Ok(()),
        }
    }

    /// A refusal counts only for the burst that it was in, since it may have been that of a stray copy of a saved run.
    pub fn handle_tick(&mut self) {
        self.refused_runs.clear();
    }

    /// Notes whether an operation that has passed the [check](Self::check) has found room.
    pub fn note(&mut self, operation: &Operation, is_admitted: bool) {
        let Operation::Command(Command::Append(it)) = operation else { return };
        if !is_admitted {
            self.refused_runs.insert(it.writer, (it.instance, it.first));
        } else if !self.refused_runs.is_empty() {
            self.refused_runs.remove(&it.writer);
        }
    }
}
