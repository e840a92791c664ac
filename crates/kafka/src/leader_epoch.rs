//! Leader epochs. Kafka has two uses for them, and each has a range of its own here.
//!
//! By a *leader's* epoch, a client tells newer news of a partition's leader from older. It counts the
//! partition's moves in its high bits, and then twice the Raft term of its shard. The odd number after
//! a term is for the time between its end and the next.
//!
//! By a *batch's* epoch, a consumer finds out that the log was truncated under it, as when all disks are
//! rolled back. Terms repeat then, so a batch's epoch is the second of its stamp instead: all
//! that follows a rollback is in later epochs than all that it undid. These are below any leader's,
//! because Java ignores news of a leader whose epoch is lower than that of a batch that it has read.

use std::ops::Range;

use tagline_log::{Stamp, Tag};
use tagline_metadata::Catalog;

/// No epoch.
pub const NO_EPOCH: i32 = -1;
/// Enough for the years 2021 to 2054. Leaders' epochs come after them.
const BATCH_EPOCHS: Range<i32> = 1 << 24..1 << 30;
/// The Unix time of epoch zero.
const ORIGIN_S: u64 = 1_600_000_000;
const SECOND_NS: u64 = 1_000_000_000;
/// Room for half a million terms, and for a thousand moves of one partition.
const EPOCHS_PER_MOVE: u64 = 1 << 20;

/// Where a leader stands in the history of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderTerm {
    /// It was just seen to lead in this term.
    During(u64),
    /// The leader of this term has stepped down, and this is only its guess at a successor. Any real
    /// successor has a higher epoch, so a wrong guess is soon put right.
    After(u64),
}

/// The epoch of a partition on the shard that `catalog` has for its home.
pub fn leader_epoch(catalog: &Catalog, tag: Tag, reign: LeaderTerm) -> i32 {
    let on_shard = match reign {
        LeaderTerm::During(term) => term.saturating_mul(2),
        LeaderTerm::After(term) => term.saturating_mul(2) | 1,
    };
    let by_moves = catalog.times_moved(tag) as u64 * EPOCHS_PER_MOVE;
    let epoch = on_shard.saturating_add(catalog.restored_epoch_base(tag).unwrap_or(by_moves));
    i32::try_from(epoch).unwrap_or(i32::MAX).saturating_add(BATCH_EPOCHS.end)
}

/// Whether a batch can have this epoch.
fn is_a_batchs(epoch: i32) -> bool {
    BATCH_EPOCHS.contains(&epoch)
}

/// The epoch of the batch with this stamp.
pub fn batch_epoch(stamp: Stamp) -> i32 {
    let second = i32::try_from((stamp.0 / SECOND_NS).saturating_sub(ORIGIN_S)).unwrap_or(i32::MAX);
    second.clamp(BATCH_EPOCHS.start, BATCH_EPOCHS.end - 1)
}

/// The lowest stamp whose batch has a later epoch than this. None if it is not a batch's.
pub fn first_stamp_after(epoch: i32) -> Option<Stamp> {
    is_a_batchs(epoch).then(|| Stamp((ORIGIN_S + epoch as u64 + 1) * SECOND_NS))
}
