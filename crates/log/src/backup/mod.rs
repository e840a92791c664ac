//! What the log offers to a backup: a consistent cut, the contents below it, a way to read
//! the data directory of a stopped node, and a way to make new ones.
//!
//! A position cuts the records consistently, but only along the causes that sessions carry. A trim
//! that follows from a marker on another shard carries no stamp. Nor does a fence whose claim came
//! from the catalog, or the offset that a Kafka consumer commits. So a cut takes four rounds, and
//! each begins only when every shard has answered the one before:
//!
//! 1. [`BackupStep::Prepare`]. The shard now answers *busy* to everything but the data path:
//!    publishes, and the appends of tasks and of users' writers.
//! 2. [`BackupStep::SetCut`] names a stamp that no shard has reached.
//! 3. [`Command::Advance`](crate::Command::Advance) takes the shard past that stamp, unless
//!    something else already has. Just before it passes, each replica takes a [`ShardSnapshot`].
//! 4. [`BackupStep::Renew`] ends the wait.
//!
//! Whatever had to wait therefore happens either before any shard passes the cut, or after all have.
//! Appends never wait. A publish carries no stamp either, so its leader keeps it back from the first step
//! to the third, and one that is applied in between makes the cut lapse.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::protocol::PackedSlices;
use crate::{Stamp, Tag, VariantSince};

pub use crate::shard::{RetainedTag, ShardSnapshot, UnpublishedCommit};

/// The most tags that one [`BackupRead::Slices`] may name.
pub const MAX_BACKUP_READ_TAGS: usize = 1024;

/// Names one attempt at a cut, on all shards. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupId(pub u64);

/// What a backup asks of a shard. Each step is safe to repeat. One that comes too late is refused
/// as [lapsed](crate::Refusal::BackupLapsed), and the backup must then start a new cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupStep {
    /// Has all but the data path wait. Gives [`Answer::Reached`](crate::Answer::Reached).
    ///
    /// A restore would publish a transaction that is committed at the cut, and so have records beyond the cut. So the
    /// steps that publish one go on, and a home answers *busy*, although the wait has begun, until its own are finished.
    Prepare {
        /// The cut is given up unless it is renewed within this time. At most ten seconds count.
        timeout_ms: u32,
    },
    /// Has the shard's state saved before it stamps anything above `cut`. It is refused if the
    /// shard's stamps are within 17 ms of that. Gives [`Answer::Done`](crate::Answer::Done).
    SetCut {
        /// The answer to `Prepare`. It proves that the wait has not been interrupted since.
        prepared: Stamp,
        /// The last stamp that is in the backup.
        cut: Stamp,
    },
    /// Keeps the slices of the snapshot from being trimmed for a while longer. A trim that would
    /// reach them is finished later. Gives [`Answer::Reached`](crate::Answer::Reached), with a stamp that
    /// is above every frontier that the shard has announced.
    Renew {
        /// For how long, by the shard's uptime. At most ten minutes count.
        lease_ms: u32,
        /// Tags that may be trimmed further, each through its stamp.
        copied: Vec<(Tag, Stamp)>,
    },
    /// Forgets the backup. Gives [`Answer::Done`](crate::Answer::Done).
    End,
    /// Has new commits of transactions wait for up to so many milliseconds, and nothing else. A home answers *busy* until its own are finished, so
    /// that `Prepare` need not keep producers waiting for those. Gives [`Answer::Done`](crate::Answer::Done).
    #[serde(with = "VariantSince::<23>")]
    Settle(u32),
}

/// What a backup reads from any replica of a shard that has passed its cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupRead {
    /// Gets [`BackupPart::Snapshot`], from this offset on.
    Snapshot(u64),
    /// Gets [`BackupPart::Slices`] of these tags, each after its stamp, up to the cut. The tags
    /// must be in ascending order.
    Slices(Vec<(Tag, Stamp)>),
}

/// The outcome of a [`BackupRead`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupPart {
    /// Part of an encoded [`ShardSnapshot`]. Each replica may encode it differently, and only those
    /// that have applied the cut since they started have it.
    Snapshot {
        /// The length of the whole.
        len: u64,
        /// The CRC-64/NVME of the whole.
        checksum: u64,
        /// The part.
        data: Bytes,
    },
    /// The next slices.
    Slices {
        /// Whole records.
        slices: PackedSlices,
        /// No slice at or below this stamp was left out.
        through: Stamp,
        /// Whether the node's commits have slowed down, so that the reader should too.
        is_strained: bool,
    },
    /// This replica cannot serve that now. Ask again, or ask another.
    Unavailable,
    /// The tag's stream or job has been deleted since the cut.
    Deleted(Tag),
}
