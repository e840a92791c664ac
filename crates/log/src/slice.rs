//! Slices: what a reader of one tag gets from one record.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClockLead, Position, ShardId, Stamp, Tag};

/// One record's bytes for one tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The tag that it was written to.
    pub tag: Tag,
    /// The shard that stores it.
    pub shard: ShardId,
    /// Where it lies among the tag's slices on that shard.
    pub mark: SliceMeta,
    /// What the writer wrote.
    pub data: Bytes,
}

impl Slice {
    /// The position of the record that the slice belongs to.
    pub fn position(&self) -> Position {
        Position { stamp: self.mark.stamp, shard: self.shard }
    }

    /// What the slice counts for in flow control: its bytes, and a share for its bookkeeping.
    pub fn weight(&self) -> usize {
        Self::weight_of(&self.data)
    }

    /// What a slice of these bytes counts for against a reader's credit.
    pub fn weight_of(data: &[u8]) -> usize {
        data.len() + 64
    }
}

/// A slice's coordinates within one tag on one shard. Along the tag, `stamp` and `offset` rise
/// strictly and no other running figure falls, so each can be searched with a [`Seek`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceMeta {
    /// The record's stamp.
    pub stamp: Stamp,
    /// The sum of the counts of all earlier slices, trimmed ones too, and of the
    /// [gaps](crate::OffsetGaps) between them.
    pub offset: u64,
    /// How many items the writer says that the slice holds. At least one.
    pub count: u32,
    /// The log's wall clock at the append, in milliseconds since the Unix epoch. It is no running
    /// figure: an operator can [set it back](crate::Command::AcceptClocks).
    pub logged_ms: u64,
    /// The greatest time that a writer declared for this slice or an earlier one.
    pub peak_ms: u64,
    /// The sum of the lengths of all earlier slices, trimmed ones too.
    pub bytes_before: u64,
    /// How much of the time at the append no watermark should follow yet.
    pub lead: ClockLead,
}

/// What the wall clocks of a shard's nodes showed at one place in its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardClocks {
    /// The clocks that are in doubt, if any are. Otherwise the steady time plus [their lead](ClockLead::wall_ahead_s).
    pub wall_ms: u64,
    /// No record that the shard had logged by then has a higher stamp.
    pub last_stamp: Stamp,
}

impl SliceMeta {
    /// The offset of the next slice.
    pub fn end_offset(&self) -> u64 {
        self.offset + u64::from(self.count)
    }
}

/// A search for the first retained slice of a tag that meets a condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seek {
    /// Its stamp is at least this.
    Stamp(Stamp),
    /// It holds this offset or lies after it.
    Offset(u64),
    /// Its declared time is at least this.
    PeakMs(u64),
    /// At least this many bytes came before it.
    BytesBefore(u64),
}

impl Seek {
    /// Whether `mark` meets the condition. Once true, it is true for all later slices of the tag.
    pub fn is_met_by(self, mark: &SliceMeta) -> bool {
        match self {
            Self::Stamp(stamp) => mark.stamp >= stamp,
            Self::Offset(offset) => mark.end_offset() > offset,
            Self::PeakMs(time) => mark.peak_ms >= time,
            Self::BytesBefore(bytes) => mark.bytes_before >= bytes,
        }
    }
}
