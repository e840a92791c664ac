//! Slices: what a reader of one tag gets from one record.

use bytes::{Buf, BufMut, Bytes};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Position, ShardId, Stamp, Tag};

/// One record's bytes for one tag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The tag that it was written to.
    pub tag: Tag,
    /// The shard that stores it.
    pub shard: ShardId,
    /// Where it lies among the tag's slices on that shard.
    pub mark: Mark,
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
        self.data.len() + 64
    }
}

/// A slice travels as a head of fixed layout, and its data. Most of the head's numbers are large,
/// and as varints they cost more than all else that a node does to push a small slice.
const HEAD_BYTES: usize = 54;

impl Serialize for Slice {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Mark { stamp, offset, count, logged_ms, peak_ms, bytes_before } = self.mark;
        let mut head = [0; HEAD_BYTES];
        let mut rest = &mut head[..];
        for word in [self.tag.to_bits(), stamp.0, offset, logged_ms, peak_ms, bytes_before] {
            rest.put_u64_le(word);
        }
        rest.put_u32_le(count);
        rest.put_u16_le(self.shard.0);
        (Head(&head), &self.data).serialize(serializer)
    }
}

struct Head<'a>(&'a [u8]);

impl Serialize for Head<'_> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl<'de> Deserialize<'de> for Slice {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut head, data) = <(&[u8], Bytes)>::deserialize(deserializer)?;
        if head.len() != HEAD_BYTES {
            return Err(D::Error::invalid_length(head.len(), &"a slice's head"));
        }
        let [tag, stamp, offset, logged_ms, peak_ms, bytes_before] =
            std::array::from_fn(|_| head.get_u64_le());
        let (count, shard) = (head.get_u32_le(), ShardId(head.get_u16_le()));
        let mark = Mark { stamp: Stamp(stamp), offset, count, logged_ms, peak_ms, bytes_before };
        Ok(Self { tag: Tag::from_bits(tag), shard, mark, data })
    }
}

/// A slice's coordinates within one tag on one shard. Along the tag, `stamp` and `offset` rise
/// strictly and no other running figure falls, so each can be searched with a [`Seek`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The record's stamp.
    pub stamp: Stamp,
    /// The sum of the counts of all earlier slices, trimmed ones too. Offsets have no gaps.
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
}

impl Mark {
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
    pub fn is_met_by(self, mark: &Mark) -> bool {
        match self {
            Self::Stamp(stamp) => mark.stamp >= stamp,
            Self::Offset(offset) => mark.end_offset() > offset,
            Self::PeakMs(time) => mark.peak_ms >= time,
            Self::BytesBefore(bytes) => mark.bytes_before >= bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slice() -> Slice {
        let (stamp, offset, count, logged_ms, peak_ms, bytes_before) = (Stamp(2), 3, 7, 4, 5, 6);
        let mark = Mark { stamp, offset, count, logged_ms, peak_ms, bytes_before };
        Slice { tag: Tag::from_bits(1), shard: ShardId(8), mark, data: "x".into() }
    }

    #[test]
    fn slices_are_sent_alike_until_the_format_rises() {
        let words = [1, 2, 3, 4, 5, 6].map(u64::to_le_bytes).concat();
        let sent = [&[54][..], &words, b"\x07\0\0\0\x08\0\x01x"].concat();
        assert_eq!(postcard::to_stdvec(&slice()).unwrap(), sent, "raise FORMAT");
        assert_eq!(postcard::from_bytes(&sent), Ok(slice()));
    }

    #[test]
    fn a_head_of_the_wrong_length_is_an_error() {
        assert!(postcard::from_bytes::<Slice>(b"\x02ab\x01x").is_err());
    }
}
