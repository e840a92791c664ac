//! What a name's home is asked, and what it knows.

use serde::{Deserialize, Serialize};

use super::{MAX_TIMEOUT_MS, Producer, TransactionId};
use crate::{FieldSince, ShardId, VariantSince};

/// A change to a name. Each gives [`Answer::Name`](crate::Answer::Name), as things stand after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HomeStep {
    /// Gives the name a new holder, and aborts the last one's transaction if that is open.
    Register {
        /// Whose name it is. Any other owner is [forbidden](crate::Refusal::Forbidden) it.
        owner: u64,
        /// A source that nobody has used, in case the name needs one. It also tells a repeat from a new attempt.
        fresh_source: u64,
        /// For how long each of the holder's transactions may stay open, by the home's uptime.
        timeout_ms: u32,
        /// Set by a holder that only wants a new epoch. It is refused if another has [replaced](crate::Refusal::Replaced) it.
        renews: Option<Producer>,
    },
    /// Opens the [next](NameState::next_id) transaction, or adds shards to the open one.
    Open {
        /// As it was registered.
        owner: u64,
        /// The transaction.
        id: TransactionId,
        /// Where it opens slots.
        shards: Vec<ShardId>,
    },
    /// Commits or aborts the transaction, if it is open.
    Decide {
        /// As it was registered.
        owner: u64,
        /// The transaction.
        id: TransactionId,
        /// Whether to commit.
        commits: bool,
    },
    /// Aborts the transaction without its holder's word, if it is open. The holder then [lapses](Standing::Lapsed).
    ///
    /// One that has yet to open counts as aborted, so that it never can, and its holder goes on with the next id. That
    /// must wait while the last one is unfinished, so ask whether it [may still open](NameState::may_open).
    Revoke {
        /// The transaction.
        id: TransactionId,
        /// Set to leave it open until its deadline.
        only_if_overdue: bool,
    },
    /// Says that all slots of a decided transaction have been published or dropped.
    Finish(TransactionId),
    /// Gives the name to the second owner, if it is the first one's. An open transaction can then only be ended.
    #[serde(with = "VariantSince::<23>")]
    Transfer((u64, u64)),
}

impl HomeStep {
    pub(crate) fn is_well_formed(&self) -> bool {
        match self {
            Self::Register { timeout_ms, .. } => (1..=MAX_TIMEOUT_MS).contains(timeout_ms),
            Self::Open { shards, .. } => {
                shards.len() <= usize::from(ShardId::MAX.0) + 1
                    && shards.iter().all(|&shard| shard <= ShardId::MAX)
            }
            Self::Decide { .. } | Self::Revoke { .. } | Self::Finish(_) | Self::Transfer(_) => true,
        }
    }
}

/// What a home knows of a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameState {
    /// Whose it is.
    pub owner: u64,
    /// The last to register it.
    pub holder: Producer,
    /// Whether that one may open transactions.
    pub standing: Standing,
    /// For how long each may stay open.
    pub timeout_ms: u32,
    /// The last one that was opened or revoked, of this holder or an earlier one.
    pub last: Option<Transaction>,
    /// The number of the last one that this holder has aborted. It may have given up on some of that one's requests.
    #[serde(with = "FieldSince::<23>")]
    pub last_aborted: Option<u64>,
}

impl NameState {
    /// The id that the holder's next transaction must have.
    pub fn next_id(&self) -> TransactionId {
        let number = self.last.as_ref().map_or(0, |last| last.id.number.saturating_add(1));
        TransactionId { producer: self.holder, number }
    }

    /// Whether this transaction has yet to open, and nothing rules that out.
    pub fn may_open(&self, id: TransactionId) -> bool {
        self.standing == Standing::Current && id.producer == self.holder && id >= self.next_id()
    }

    /// The transaction, if it is the last. An earlier one is finished, and its outcome is forgotten.
    pub fn transaction(&self, id: TransactionId) -> Option<&Transaction> {
        self.last.as_ref().filter(|last| last.id == id)
    }

    /// The last transaction, unless it is finished.
    pub fn unfinished(&self) -> Option<&Transaction> {
        self.last.as_ref().filter(|last| !matches!(last.phase, Phase::Committed | Phase::Aborted))
    }
}

/// What the holder of a name may still do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It may open transactions.
    Current,
    /// Its transaction was aborted without its word. It may renew its epoch, and so learns of that.
    Lapsed,
    /// The home was restored or recovered, and may have forgotten later holders and transactions. Nobody
    /// may renew, and the next holder gets a new source.
    Void,
}

/// One transaction, as its home knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Its id.
    pub id: TransactionId,
    /// How far it has come.
    pub phase: Phase,
    /// The home's [logged time](crate::SliceMeta::logged_ms) when it was opened. It is only for people.
    pub opened_ms: u64,
    /// The home's uptime from which it is [overdue](super::Overdue), unless it is finished.
    pub deadline_ms: u64,
    /// Until it is finished, where it may have staged batches, in ascending order.
    pub shards: Vec<ShardId>,
    /// Set if it was committed, and one of those shards then lost part of its log before it was finished.
    pub may_be_torn: bool,
}

/// How far a transaction has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It has not been decided.
    Open,
    /// It is committed, and some slots may not be published yet.
    Committing,
    /// It is aborted, and some slots may not be dropped yet.
    Aborting,
    /// All of it can be read.
    Committed,
    /// None of it ever can.
    Aborted,
}
