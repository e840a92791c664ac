//! The limits on what a shard keeps track of, and what to do when one is reached.

use serde::{Deserialize, Serialize};

/// What a shard has no more room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ShardLimit {
    /// Tags that have been written or held.
    #[error("the shard has too many tags; delete streams or jobs, or add shards and rebalance")]
    Tags,
    /// The holds and guests of all its tags together.
    #[error(
        "the shard's tags have too many holds and guests; remove jobs, or add shards and rebalance"
    )]
    Ties,
    /// The holds of one tag.
    #[error("a tag has too many holds; remove jobs that read it, or give them fewer tasks")]
    HoldsOfTag,
    /// The holds and guests that one answer lists.
    #[error("the answer would list too many holds and guests; ask about fewer tags at once")]
    Answer,
    /// Separate ranges of retired spaces, of tags or of writers.
    #[error(
        "the shard remembers too many deletions; delete older streams or jobs, so that they merge"
    )]
    Retirements,
    /// Tags or writers that have come from another shard, or gone to one.
    #[error(
        "the shard remembers too many moves; use another, or delete streams or jobs that moved"
    )]
    Stays,
    /// The writers, tags and holds that one move carries.
    #[error("the move would carry too many writers, tags and holds; move less at once")]
    Move,
    /// Producers that number their items, and may still retry.
    #[error(
        "the shard remembers too many idempotent producers, and takes no new ones until some have \
         been silent for 15 minutes; keep producers for longer, or add shards and rebalance"
    )]
    Producers,
    /// The offsets or the bytes of one tag. Only forged counts get that far.
    #[error("a tag has used up its offsets; write to another")]
    Offsets,
}
