//! Transactions: batches for local tags on any shards, which readers get all or none of.
//!
//! A producer registers a *name* on that name's *home* shard, and runs one transaction at a time under it.
//!
//! 1. It [opens](HomeStep::Open) the transaction at home, and at the same time a [slot](SlotStep::Open) on each shard
//!    that it will write. A slot is left over if its transaction cannot commit once [revoked](HomeStep::Revoke).
//! 2. It [stages](Stage) batches. They are judged as a publish is, and stored in the slot's own tag.
//! 3. One command at home [decides](HomeStep::Decide). The first decision stands.
//! 4. Anyone then *settles* it: each slot is [published](SlotStep::Publish) or [dropped](SlotStep::Abort),
//!    and the home is told that it is [finished](HomeStep::Finish). Only then can the next one open.
//!
//! Every step names its transaction, so it can be repeated or arrive late without touching another.

mod home;
mod slot;
mod staging;

use serde::{Deserialize, Serialize};

pub use home::{HomeStep, NameState, Phase, Standing, Transaction};
pub use slot::{Extent, Piece, SlotFilter, SlotHeader, SlotState, SlotStep, StagedTag};
pub use staging::{STAGING_SPACE, Stage, StagedBatch};

use crate::{ShardId, VariantSince};

/// The longest name, in bytes.
pub const MAX_NAME_BYTES: usize = 1024;
/// The longest time for which a transaction may stay open.
pub const MAX_TIMEOUT_MS: u32 = 24 * 60 * 60_000;
/// The highest epoch. After it, a name gets a new source.
pub const MAX_EPOCH: u16 = i16::MAX as u16 - 1;
/// How many transactions one owner may have unfinished at one home, and how many slots on one shard.
pub const MAX_OPEN_PER_OWNER: usize = 10_000;
/// How many tags one owner's slots on one shard may name together.
pub const MAX_TAGS_PER_OWNER: usize = 100_000;
/// How much one owner may have staged on one shard.
pub const MAX_BYTES_PER_OWNER: u64 = 128 << 30;

/// One holder of a name. Its batches are numbered under the same [source and epoch](crate::ProducerSequence).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Producer {
    /// No other name has had it.
    pub source: u64,
    /// Counts from zero for each name.
    pub epoch: u16,
}

/// Names one transaction in the whole cluster. Those of one source are in the order in which they opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    /// Who opened it.
    pub producer: Producer,
    /// How many its name had had before.
    pub number: u64,
}

/// A transaction that nobody may be looking after. See [`Query::Overdue`](crate::Query::Overdue).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overdue {
    /// Its home.
    pub home: ShardId,
    /// The name that it runs under.
    pub name: String,
    /// The transaction.
    pub id: TransactionId,
    /// What the shard that was asked has of it.
    pub reason: OverdueReason,
}

/// Why a transaction is [`Overdue`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OverdueReason {
    /// At its home, it has timed out, or was decided a while ago and is not finished.
    Home,
    /// Its slot has been open for longer than the timeout. Only the home can say what that means.
    OpenSlot,
    /// Its slot may have lost batches in a recovery, so it must be aborted unless it has been decided.
    DoubtedSlot,
    /// Its slot is committed, and nobody has published any of it for a while.
    CommittedSlot,
}

/// Why a step of a transaction certainly did not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TransactionRefusal {
    /// The name was never registered, or has been idle for so long that it was forgotten.
    #[error("the transactional id is not known; its producer must register it again")]
    UnknownName,
    /// The name's last transaction is not finished.
    #[error("the producer's last transaction is still being completed; try again")]
    Unfinished,
    /// The transaction has been decided or is not the next, or it has no open slot that names the tag.
    #[error("the transaction is not open, or does not include this partition")]
    NotOpen,
    /// See [`MAX_OPEN_PER_OWNER`].
    #[error(
        "the shard has too many open transactions, of which one user may have {MAX_OPEN_PER_OWNER}; \
         end some, or let them time out"
    )]
    TooManyOpen,
    /// See [`MAX_TAGS_PER_OWNER`].
    #[error(
        "the shard's open transactions include too many partitions, of which one user's may have \
         {MAX_TAGS_PER_OWNER}; end some, or let them time out"
    )]
    TooManyTags,
    /// See [`MAX_BYTES_PER_OWNER`].
    #[error(
        "one user's open transactions may hold {} GiB on a shard; commit more often",
        MAX_BYTES_PER_OWNER >> 30
    )]
    TooManyBytes,
    /// The producer has aborted the transaction of this number, and nothing shows that the batch was sent after that.
    #[error("the batch may be a late one of an aborted transaction; send it again")]
    #[serde(with = "VariantSince::<23>")]
    MayBeAborted(u64),
    /// It would be its transaction's first batch for the tag, and does not follow on from the producer's last. It is
    /// taken once it is [known to be the first](crate::RetryEvidence::may_begin_midway).
    #[error("an earlier batch of the transaction may be missing; send that, or this one again")]
    #[serde(with = "VariantSince::<23>")]
    MayNotBeFirst(()),
}

impl From<TransactionRefusal> for crate::Refusal {
    fn from(refusal: TransactionRefusal) -> Self {
        Self::Transaction(refusal)
    }
}
