//! What makes an operation well formed, whatever the state of its shard.
//!
//! A session checks this so that it never sends what could not be answered, a node so that nothing
//! bad enters its log, and every replica again because an entry may not have come from a leader.

use serde::{Deserialize, Serialize};

use crate::record::PackedRun;
use crate::transaction::{MAX_NAME_BYTES, SlotFilter, SlotStep};
use crate::{
    BackupStep, Command, MAX_RECORD_BYTES, Operation, PublishItem, Query, ShardId, Stamp, Tag,
};

/// The most tags that one operation may name.
pub const MAX_OPERATION_TAGS: usize = 100_000;
/// The most that one operation may take on the wire. Its frame may hold small ones besides.
pub const MAX_OPERATION_BYTES: usize = 2 * MAX_RECORD_BYTES - (256 << 10);
/// Nothing can drag a shard's stamps beyond this, so it never runs out of them.
pub(crate) const LAST_STAMP: Stamp = Stamp(1 << 63);
/// No honest count comes near this, and a dishonest one must not overflow.
pub const MAX_COUNT: u64 = 1 << 60;

/// What is wrong with a request that no correct client sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Violation {
    /// A run's bytes are not records, or an item is empty of items.
    #[error("a record is malformed")]
    Malformed,
    /// See the limit on one operation.
    #[error("a request names too many tags; split it")]
    TooManyTags,
    /// It is over [`MAX_OPERATION_BYTES`].
    #[error("a request is over the limit of {MAX_OPERATION_BYTES} bytes; split it")]
    TooLarge,
    /// It would drag the shard's stamps towards their end.
    #[error("a stamp is more than a century ahead")]
    FarFuture,
    /// Its id is in use, or its tags are none or not in ascending order.
    #[error("a subscription is malformed")]
    BadSubscription,
    /// It names a shard that no tag could.
    #[error("there can be no shard {0}")]
    NoSuchShard(ShardId),
}

fn require(holds: bool, violation: Violation) -> Result<(), Violation> {
    holds.then_some(()).ok_or(violation)
}

/// What was learned of an operation by checking it.
#[derive(Default)]
pub struct ValidOperation {
    /// The highest stamp that it would raise its shard to.
    pub stamp: Stamp,
    /// What its records [count for](crate::Record::packed_len), if it is an append.
    pub run_bytes: usize,
}

impl Operation {
    /// Checks that it is well formed and within the log's limits.
    pub fn vet(&self) -> Result<ValidOperation, Violation> {
        match self {
            Self::Command(command @ Command::Append(append)) => {
                let run_bytes =
                    PackedRun(&append.run).counted_bytes().ok_or(Violation::Malformed)?;
                Ok(ValidOperation { stamp: command.vet_all_but_run()?, run_bytes })
            }
            Self::Command(command) => {
                Ok(ValidOperation { stamp: command.vet_all_but_run()?, run_bytes: 0 })
            }
            Self::Query(Query::Describe(tags) | Query::Staged(SlotFilter::Tags(tags)))
                if tags.len() > MAX_OPERATION_TAGS =>
            {
                Err(Violation::TooManyTags)
            }
            Self::Query(_) => Ok(ValidOperation::default()),
        }
    }

    /// Whether a node would take it, as far as that can be told without a clock.
    pub(crate) fn vet_for_sending(&self) -> Result<(), Violation> {
        require(crate::format::encoded_len(self) <= MAX_OPERATION_BYTES, Violation::TooLarge)?;
        self.vet().map(drop)
    }
}

impl<B> PublishItem<B> {
    pub(crate) fn is_well_formed(&self) -> bool {
        let counts = || self.parts.iter().map(|part| u64::from(part.count));
        let adds_up = self.parts.is_empty() || counts().sum::<u64>() == u64::from(self.count);
        self.count > 0 && adds_up && counts().all(|count| count > 0)
    }
}

impl<B: AsRef<[u8]>> Command<B> {
    /// Gives the highest stamp that it would raise its shard to. An append's run is left out,
    /// because a replica checks that as it applies it.
    pub(crate) fn vet_all_but_run(&self) -> Result<Stamp, Violation> {
        let exists = |shard| require(shard <= ShardId::MAX, Violation::NoSuchShard(shard));
        let (tags, stamp) = match self {
            Self::Fence { .. } | Self::Withdraw(_) | Self::AcceptClocks(_) => (0, Stamp::ZERO),
            Self::Append(append) => (0, append.after),
            Self::Publish(items) => {
                require(items.iter().all(PublishItem::is_well_formed), Violation::Malformed)?;
                (items.len(), Stamp::ZERO)
            }
            Self::Stage(stage) => {
                require(stage.is_well_formed(), Violation::Malformed)?;
                (stage.items.len(), Stamp::ZERO)
            }
            Self::Home(step) => {
                require(
                    step.0.len() <= MAX_NAME_BYTES && step.1.is_well_formed(),
                    Violation::Malformed,
                )?;
                (0, Stamp::ZERO)
            }
            Self::Slot(step) => {
                let is_sound = match &step.1 {
                    SlotStep::Open { header, .. } => header.is_well_formed(),
                    SlotStep::Publish(piece) => {
                        piece.batches.is_sorted_by(|a, b| a.0 < b.0)
                            && piece.batches.last().is_none_or(|it| it.0 <= piece.extent.through)
                    }
                    _ => true,
                };
                require(is_sound, Violation::Malformed)?;
                (step.1.width(), Stamp::ZERO)
            }
            Self::Admit { guest, tags } => exists(*guest).map(|()| (tags.len(), Stamp::ZERO))?,
            Self::Join { tags, above } => (tags.len(), *above),
            Self::Hold(holds) => (holds.len(), Stamp::ZERO),
            Self::AcceptLoss(ranges) => (ranges.len(), Stamp::ZERO),
            Self::DoubtSeals(shards) => (shards.len(), Stamp::ZERO),
            Self::Release(holds) => (holds.len(), Stamp::ZERO),
            Self::Trim(trims) => (trims.len(), Stamp::ZERO),
            Self::Expire { trims, .. } => (trims.len(), Stamp::ZERO),
            Self::Enforce(policy) => {
                let is_sound = !policy.retired_writers.contains(0);
                require(is_sound, Violation::Malformed)?;
                (policy.ranges(), Stamp::ZERO)
            }
            Self::Backup((_, BackupStep::SetCut { cut, .. })) => (0, *cut),
            Self::Backup((_, BackupStep::Renew { copied, .. })) => (copied.len(), Stamp::ZERO),
            Self::Backup(_) | Self::Compact(_) => (0, Stamp::ZERO),
            Self::SkipOffsets(floor) => {
                require(*floor <= crate::MAX_OFFSET_FLOOR, Violation::Malformed)?;
                (0, Stamp::ZERO)
            }
            Self::Advance(stamp) => (0, *stamp),
            Self::Tick(tick) if tick.space > Tag::MAX_SPACE => return Err(Violation::Malformed),
            Self::Tick(tick) => (0, tick.after),
            Self::Expect(it) | Self::Seal(it) | Self::SealRest { what: it, .. } => {
                exists(it.from.max(it.to))?;
                (it.writers.len() + it.tags.len(), Stamp::ZERO)
            }
            Self::Adopt(handover) => {
                require(handover.is_sound(), Violation::Malformed)?;
                (0, handover.stamp.max(Stamp(handover.logged_ms.saturating_mul(1_000_000))))
            }
            Self::RetireWriters(spaces) if spaces.contains(0) => return Err(Violation::Malformed),
            Self::Retire(spaces) | Self::RetireWriters(spaces) => {
                (spaces.ranges().len(), Stamp::ZERO)
            }
        };
        require(tags <= MAX_OPERATION_TAGS, Violation::TooManyTags)?;
        require(stamp <= LAST_STAMP, Violation::FarFuture).map(|()| stamp)
    }
}
