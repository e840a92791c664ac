//! Leader epochs, by which a client tells newer news of a partition's leader from older.
//!
//! That is all that they are used for here. Kafka also has consumers check by them that the log was
//! not truncated under them, but no replica ever serves a record that could be taken back. So batches
//! and committed offsets carry no epoch, and a request is never refused for the epoch that it names.
//!
//! An epoch counts the partition's moves in its high bits, and then twice the Raft term of its shard.
//! The odd number after a term is for the time between its end and the next.

use tagline_control::Catalog;
use tagline_log::Tag;

/// No epoch. Java and librdkafka forget the one that they had when they are told this.
pub const NO_EPOCH: i32 = -1;
/// Room for half a million terms. A partition cannot move more often than there are shards.
const EPOCHS_PER_MOVE: u64 = 1 << 20;

/// Where a leader stands in the history of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reign {
    /// It was just seen to lead in this term.
    During(u64),
    /// The leader of this term has stepped down, and this is only its guess at a successor. Any real
    /// successor has a higher epoch, so a wrong guess is soon put right.
    After(u64),
}

/// The epoch of a partition on the shard that `catalog` has for its home.
pub fn leader_epoch(catalog: &Catalog, tag: Tag, reign: Reign) -> i32 {
    let on_shard = match reign {
        Reign::During(term) => term.saturating_mul(2),
        Reign::After(term) => term.saturating_mul(2) | 1,
    };
    let epoch = on_shard.saturating_add(catalog.times_moved(tag) as u64 * EPOCHS_PER_MOVE);
    epoch.try_into().unwrap_or(i32::MAX)
}
