//! What a sink's task needs from the log and from the table. Tests put models in place of both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use serde::{Deserialize, Serialize};
use tagline_batch::KeyFormat;
use tagline_log::{Batch, OffsetGaps, Seek, Slice, SliceMeta, Stamp};
use tagline_metadata::TaskReport;

/// How much of one partition a table has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SinkCursor {
    /// The offset after the last record that was copied. It never directly follows a gap.
    pub offset: u64,
    /// That record's stamp, which no record of another history shares. Zero if it is not known.
    pub stamp: Stamp,
}

/// A cursor for each partition.
pub type Cursors = BTreeMap<u32, SinkCursor>;

/// What the log has of one partition.
#[derive(Clone, Debug, Default)]
pub struct Extent {
    /// The offset that the next record will get.
    pub end: u64,
    /// No slice so far has a higher stamp.
    pub last: Stamp,
    /// The slices up to this stamp cannot be searched. They are gone, or compacted.
    pub trimmed: Stamp,
    /// The offsets that are compacted.
    pub compacted: Range<u64>,
    /// The records below this offset are deleted, even if their slice is not.
    pub expired_below: u64,
    /// Compaction has removed no tombstone from this offset on.
    pub tombstones_dropped_below: u64,
    pub gaps: OffsetGaps,
    /// The task's hold.
    pub held: Option<Stamp>,
}

/// What a partition was like when it last agreed with the table. The database keeps this, since a cursor
/// alone does not tell by which way it has come.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// Names this filling of the table. It is the stamp of the fence of the task that gave it the partition.
    pub began: Stamp,
    pub tombstones_dropped_below: u64,
    pub compacted_below: u64,
    /// Each restore or recovery leaves one that no other has.
    pub gaps: Vec<Range<u64>>,
}

/// A history for each partition. One that is missing is the default.
pub type Histories = BTreeMap<u32, History>;

/// Who may copy a partition into a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    /// The cluster's id. A restored cluster has a new one.
    pub cluster: String,
    /// The task's assignment epoch, which orders the owners within one cluster.
    pub claim: u64,
    /// Random, and new for each connection, so it also fences a task's own earlier transactions. It is
    /// zero from when an operator has agreed to a proposal until the next claim.
    pub fence: u64,
}

/// What the table's database has of each of the task's partitions.
pub type Progress = BTreeMap<u32, (Owner, SinkCursor)>;

/// What a task takes over, in one step.
pub struct Claim {
    /// The partitions that the table had when the task looked.
    pub seen: Progress,
    /// Where the others start.
    pub added: Cursors,
    /// Each is saved if its partition is taken.
    pub histories: Histories,
}

/// One record, on its way to the table.
#[derive(Clone, Debug, Default)]
pub struct Row {
    pub partition: u32,
    pub offset: u64,
    pub stamp: Stamp,
    pub timestamp_ms: i64,
    pub key: Option<Bytes>,
    /// What the record's headers say of its key.
    pub key_format: Option<KeyFormat>,
    pub value: Option<Bytes>,
    /// The record's headers, if any of them names a schema.
    pub headers: Bytes,
    /// Whether its Avro or Protobuf has been replaced by JSON.
    pub is_decoded: bool,
    /// What the column `_key` gets then, if not the key.
    pub shown_key: Option<Bytes>,
}

impl Row {
    pub fn id(&self) -> (u32, u64, Stamp) {
        (self.partition, self.offset, self.stamp)
    }
}

/// Records, by partition, offset and stamp.
pub type Rejected = BTreeSet<(u32, u64, Stamp)>;

/// Why the table will not take a row, however often it is tried.
#[derive(Debug, PartialEq, Eq)]
pub struct Misfit(pub String);

/// Why an attempt has ended. The next one starts from what the table's database says.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("another task has taken over this stream's place in the table")]
    Replaced { higher_claim: Option<u64> },
    /// A record names another row than it did by the rules of the format in which the table was begun.
    #[error("the table's keys are being converted to format 22")]
    HasOldKeys,
    #[error("{0}")]
    Failed(String),
}

/// One connection to a table. After any error it is dropped, and a transaction may or may not have
/// committed.
pub trait Table {
    /// The committed progress of the task's partitions.
    async fn load(&mut self) -> Result<Progress, Stop>;

    /// The same for the task's share of the partitions that the stream does not have.
    async fn load_surplus(&mut self) -> Result<Progress, Stop>;

    /// When the table's present filling with the stream began, in any task. None if it has not.
    async fn began(&mut self) -> Result<Option<Stamp>, Stop>;

    /// Fails if the table may have rows, although the database knows nothing of the stream being copied into it.
    async fn check_has_offsets(&mut self) -> Result<(), Stop>;

    /// Gives `owner` each partition that is still as it was seen, unless it belongs to another cluster or a
    /// higher claim. From then on, no earlier owner of those can commit.
    async fn claim(&mut self, owner: &Owner, claim: &Claim) -> Result<(), Stop>;

    /// Notes the cluster's format, unless the table has some partition of the stream already. Records are
    /// read by that format's rules for as long as the table is filled.
    async fn note_first_format(&mut self, format: u32) -> Result<(), Stop>;

    async fn histories(&mut self) -> Result<Histories, Stop>;

    /// Replaces the histories of those of these partitions that are still the owner's.
    async fn save_histories(&mut self, owner: &Owner, histories: &Histories) -> Result<(), Stop>;

    /// Notes where each partition would go on, if an operator agreed. It withdraws earlier notes.
    async fn propose(&mut self, seen: &Progress, offsets: &BTreeMap<u32, u64>) -> Result<(), Stop>;

    /// What an operator does to agree to that, for a task of this cluster.
    fn how_to_resume(&self, cluster: &str) -> String;

    /// Begins a transaction that moves cursors `to`, if they are still the owner's and at `from`.
    async fn begin(&mut self, owner: &Owner, from: &Cursors, to: &Cursors) -> Result<(), Stop>;

    /// Writes all of the rows in order, or none if one does not fit. The transaction goes on either way.
    async fn write(&mut self, rows: &[Row]) -> Result<Result<(), Misfit>, Stop>;

    /// The records that transactions have left out, from these cursors on.
    async fn left_out(&mut self, from: &Cursors) -> Result<Rejected, Stop>;

    /// Commits, with a list of the records that the transaction leaves out.
    async fn commit(&mut self, left_out: &Rejected) -> Result<(), Stop>;

    async fn roll_back(&mut self) -> Result<(), Stop>;
}

/// The task's side of the cluster: its partitions, its changelog, a clock and the controller.
pub trait Cluster {
    /// One instance of the task's writer.
    type Writer;

    /// The format that the cluster has.
    async fn format(&self) -> Result<u32, Stop>;

    /// The state of each of the task's partitions.
    async fn survey(&self) -> Result<BTreeMap<u32, Extent>, Stop>;

    /// The partition's first retained slice that meets a condition.
    async fn seek(&self, partition: u32, seek: Seek) -> Result<Option<SliceMeta>, Stop>;

    /// What is left of these compacted offsets, and then the partition's slices above a stamp, without end.
    fn read(
        &self,
        partition: u32,
        compacted: Range<u64>,
        after: Stamp,
    ) -> impl Stream<Item = Result<Batch, Stop>>;

    /// The first of these compacted offsets that has not been given up.
    async fn first_survivor(
        &self,
        partition: u32,
        compacted: Range<u64>,
    ) -> Result<Option<u64>, Stop>;

    /// What the task's partition of the stream of rejects has now.
    fn read_rejects(&self) -> impl Stream<Item = Result<Batch, Stop>>;

    /// Lowers the holds that are above these stamps.
    async fn hold_back(&self, stamps: BTreeMap<u32, Stamp>) -> Result<(), Stop>;

    /// Keeps each partition's slices above a stamp from being trimmed. It lowers no hold.
    async fn hold(&self, stamps: BTreeMap<u32, Stamp>) -> Result<(), Stop>;

    /// Ends the earlier instances of the task's writer, and gives the fence's stamp and all their retained markers.
    async fn fence(&self, claim: u64) -> Result<(Self::Writer, Stamp, Vec<Slice>), Stop>;

    /// Saves a marker, and with it a batch for the stream of rejects.
    async fn append(
        &self,
        writer: &Self::Writer,
        marker: Bytes,
        rejects: Option<Bytes>,
    ) -> Result<Stamp, Stop>;

    /// Drops the markers up to this stamp.
    async fn trim(&self, through: Stamp) -> Result<(), Stop>;

    /// Milliseconds since the Unix epoch.
    fn now_ms(&self) -> u64;

    async fn sleep(&self, time: Duration);

    /// Changes what the controller is told of the task.
    fn report(&self, change: impl FnOnce(&mut TaskReport));
}
