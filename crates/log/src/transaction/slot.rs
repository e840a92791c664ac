//! What a shard is asked about a transaction's slot, and what it answers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{MAX_NAME_BYTES, MAX_TIMEOUT_MS, TransactionId};
use crate::{FieldSince, ShardId, Stamp, Tag};

/// A change to a slot. Each gives [`Answer::Slot`](crate::Answer::Slot), as things stand after it.
///
/// A tag that [moves](crate::Move) takes its place in the slot along, and leaves its staged batches behind.
/// Whoever settles follows it there, and names it as `arriving`. The step is refused as
/// [busy](crate::Refusal::Busy) until those tags have been adopted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotStep<B = Bytes> {
    /// Opens the slot or adds tags to it. Nothing may be staged for them until the home has listed this shard.
    /// It leaves out the tags that have moved, and gives only those as [departed](SlotState::departed).
    Open {
        /// What the slot needs to know of its transaction.
        header: SlotHeader,
        /// Local tags.
        tags: Vec<Tag>,
    },
    /// Says that the home has committed. The slot takes no more batches.
    Commit {
        /// Tags that another slot has given as departed to this shard.
        arriving: Vec<Tag>,
    },
    /// Says that too, and stores the piece's batches in their tags, each only once. It is refused for no reason
    /// but a disk that is all but full. The slot ends with its last batch, unless tags have departed from it.
    Publish(Piece<B>),
    /// Says that these departed tags have been published wherever they went, so their batches can go.
    Release(Vec<Tag>),
    /// Drops the slot, unless it has been committed.
    Abort {
        /// Tags that another slot has given as departed to this shard.
        arriving: Vec<Tag>,
    },
}

impl<B> SlotStep<B> {
    /// How many tags or batches it names.
    pub fn width(&self) -> usize {
        match self {
            Self::Open { tags, .. } | Self::Release(tags) => tags.len(),
            Self::Commit { arriving } | Self::Abort { arriving } => arriving.len(),
            Self::Publish(piece) => piece.batches.len(),
        }
    }
}

/// What a slot knows of its transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotHeader {
    /// The transaction's home.
    pub home: ShardId,
    /// The name that it runs under.
    pub name: String,
    /// Whose it is.
    pub owner: u64,
    /// For how long it may stay open.
    pub timeout_ms: u32,
    /// See [`NameState::last_aborted`](super::NameState::last_aborted).
    #[serde(with = "FieldSince::<23>")]
    pub last_aborted: Option<u64>,
}

impl SlotHeader {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.home <= ShardId::MAX
            && self.name.len() <= MAX_NAME_BYTES
            && self.timeout_ms <= MAX_TIMEOUT_MS
    }
}

/// Some consecutive slices of a staging tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The staging tag. It never leaves its anchor.
    pub staging: Tag,
    /// They begin above this stamp,
    pub after: Stamp,
    /// and end with this one.
    pub through: Stamp,
}

/// A copy of part of what a slot has staged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece<B = Bytes> {
    /// What was read.
    pub extent: Extent,
    /// The stamp and the bytes of every slice that is left of it, in order.
    pub batches: Vec<(Stamp, B)>,
}

/// What is left to do for a slot. The default says that there is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotState {
    /// Whether it is there, and committed.
    pub is_committed: bool,
    /// If so, or if [that was asked](crate::Query::Unpublished), what is to be published next.
    pub next: Option<Extent>,
    /// Its tags that have moved on, and where to.
    pub departed: Vec<(Tag, ShardId)>,
}

/// What a [`Query::Staged`](crate::Query::Staged) asks about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotFilter {
    /// Every tag of this transaction's slot.
    Transaction(TransactionId),
    /// These tags, in ascending order, in every slot.
    Tags(Vec<Tag>),
}

/// One tag of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedTag {
    /// The slot's transaction.
    pub id: TransactionId,
    /// The tag.
    pub tag: Tag,
    /// The lowest offset that the slot's next batch for it can get.
    pub first_offset: u64,
}
