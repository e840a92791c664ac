//! A partition's newest batches, laid end to end as a fetch returns them.
//!
//! They are copied in, because a slice shares its memory with the whole record that it came in.

use std::collections::VecDeque;

use bytes::BytesMut;
use tagline_log::phases::Phase;
use tagline_log::{Slice, Stamp};

use super::{Allowance, label};

/// A boundary between batches.
#[derive(Clone, Copy, Debug)]
struct Edge {
    offset: u64,
    /// How many bytes were pushed before it.
    byte: usize,
    /// The stamp of the batch that ends here.
    stamp: Stamp,
}

#[derive(Debug)]
pub struct Buffer {
    bytes: Vec<u8>,
    /// The [`Edge::byte`] of `bytes[0]`. Dropped batches are cut off only now and then.
    base: usize,
    start: Edge,
    /// The last of `ends`, or else `start`. It is here so that an idle partition is cheap to check.
    end: Edge,
    /// Where each batch ends.
    ends: VecDeque<Edge>,
}

impl Buffer {
    pub fn starting_at(offset: u64) -> Self {
        let start = Edge { offset, byte: 0, stamp: Stamp::ZERO };
        Self { bytes: Vec::new(), base: 0, start, end: start, ends: VecDeque::new() }
    }

    pub fn start_offset(&self) -> u64 {
        self.start.offset
    }

    pub fn end_offset(&self) -> u64 {
        self.end.offset
    }

    pub fn held_bytes(&self) -> usize {
        self.end.byte - self.start.byte
    }

    /// Adds the tag's next slice, and drops the oldest batches that do not fit in `capacity`.
    pub fn push(&mut self, slice: &Slice, capacity: usize) {
        assert!(slice.mark.offset >= self.end_offset(), "a read never repeats");
        // An operator has given up the records in between.
        if slice.mark.offset > self.end_offset() {
            *self = Self::starting_at(slice.mark.offset);
        }
        if slice.data.len() > capacity {
            *self = Self::starting_at(slice.mark.end_offset());
            return;
        }
        let at = self.bytes.len();
        self.bytes.extend_from_slice(&slice.data);
        label(&mut self.bytes[at..], &slice.mark);
        let (offset, stamp) = (slice.mark.end_offset(), slice.mark.stamp);
        let end = Edge { offset, byte: self.base + self.bytes.len(), stamp };
        self.end = end;
        self.ends.push_back(end);
        self.drop_while(|start| end.byte - start.byte > capacity);
    }

    /// Drops the batches that start before `offset`, and gives back memory that lies unused.
    pub fn drop_before(&mut self, offset: u64) {
        self.drop_while(|start| start.offset < offset);
        self.bytes.shrink_to(4 * self.bytes.len());
        self.ends.shrink_to(4 * self.ends.len());
    }

    /// How many bytes there are from the batch that holds `offset` on.
    pub fn bytes_from(&self, offset: u64) -> usize {
        self.end.byte - self.batch_holding(offset).1
    }

    /// Where the batch that holds `offset` starts. An offset that none here holds is left as it is.
    pub fn batch_start(&self, offset: u64) -> u64 {
        let (index, _) = self.batch_holding(offset);
        let start = index.checked_sub(1).map_or(self.start, |before| self.ends[before]);
        if offset < self.end_offset() { start.offset.min(offset) } else { offset }
    }

    /// Whole batches, from the one that holds `offset` on. It must not be before the start.
    pub fn copy_from(&self, offset: u64, allowance: Allowance) -> BytesMut {
        let (index, from) = self.batch_holding(offset);
        let mut to = from;
        for end in self.ends.range(index..) {
            if !allowance.admits(to - from, end.byte - to) {
                break;
            }
            to = end.byte;
        }
        let taken = self.ends.range(index..).take_while(|end| end.byte <= to);
        Phase::Fetched.observe_ages(taken.map(|end| end.stamp));
        BytesMut::from(&self.bytes[from - self.base..to - self.base])
    }

    /// The batch's index and first byte.
    fn batch_holding(&self, offset: u64) -> (usize, usize) {
        if offset >= self.end_offset() {
            return (self.ends.len(), self.end.byte);
        }
        let index = self.ends.partition_point(|end| end.offset <= offset);
        (index, index.checked_sub(1).map_or(self.start, |before| self.ends[before]).byte)
    }

    fn drop_while(&mut self, is_unwanted: impl Fn(Edge) -> bool) {
        while is_unwanted(self.start)
            && let Some(end) = self.ends.pop_front()
        {
            self.start = end;
        }
        let dropped = self.start.byte - self.base;
        if 2 * dropped >= self.bytes.len() {
            self.bytes.drain(..dropped);
            self.base = self.start.byte;
        }
    }
}

#[cfg(test)]
mod tests {
    use tagline_batch::{BatchBuilder, batches};
    use tagline_log::{ShardId, SliceMeta, Tag};

    use super::*;

    const BATCH_BYTES: usize = 75;
    const PLENTY: Allowance = Allowance { bytes: usize::MAX, first_batch_bytes: usize::MAX };

    /// Twenty batches of two records, from offset 100.
    fn filled(capacity: usize) -> Buffer {
        let (mut buffer, mut builder) = (Buffer::starting_at(100), BatchBuilder::default());
        for offset in (100..140).step_by(2) {
            let mut data = Vec::new();
            builder.push(0, None, None);
            builder.push(0, None, None);
            builder.finish(None, &mut data);
            let (tag, shard) = (Tag::from_bits(0), ShardId(0));
            let mark = SliceMeta { offset, count: 2, ..SliceMeta::default() };
            buffer.push(&Slice { tag, shard, mark, data: data.into() }, capacity);
        }
        buffer
    }

    fn offsets(buffer: &Buffer, from: u64, allowance: Allowance) -> Vec<i64> {
        batches(&buffer.copy_from(from, allowance)).map(|batch| batch.base_offset()).collect()
    }

    #[test]
    fn a_read_from_the_middle_of_a_batch_gets_that_batch() {
        let buffer = filled(usize::MAX);
        assert_eq!(offsets(&buffer, 137, PLENTY), [136, 138]);
        assert_eq!((buffer.bytes_from(137), buffer.bytes_from(140)), (2 * BATCH_BYTES, 0));
    }

    #[test]
    fn only_the_first_batch_may_pass_the_limit() {
        let buffer = filled(usize::MAX);
        assert_eq!(offsets(&buffer, 100, Allowance { bytes: 1, ..PLENTY }), [100]);
        assert_eq!(offsets(&buffer, 100, Allowance { bytes: 200, ..PLENTY }), [100, 102]);
        assert_eq!(offsets(&buffer, 100, Allowance { bytes: 1, first_batch_bytes: 1 }), [0; 0]);
    }

    #[test]
    fn old_batches_make_way_for_new_ones() {
        let mut buffer = filled(3 * BATCH_BYTES);
        assert_eq!(offsets(&buffer, buffer.start_offset(), PLENTY), [134, 136, 138]);
        assert!(buffer.bytes.len() <= 6 * BATCH_BYTES);
        buffer.drop_before(140);
        assert_eq!((buffer.start_offset(), buffer.bytes.capacity()), (140, 0));
        assert_eq!(filled(BATCH_BYTES - 1).start_offset(), 140);
    }
}
