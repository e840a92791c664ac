//! Reading tags from their beginning when some have been compacted, without I/O.
//!
//! Survivors come as the slices that they were in, at their old positions, merged with what the other
//! tags have there. So a cursor means the same as if nothing had been compacted. A slice may have fewer
//! records than offsets, or none: each record is at the slice's offset plus its index.

use std::collections::VecDeque;

use tagline_batch::Unpacker;
use tagline_log::{Batch, Order, Position, ReadSpec, Slice, Stamp, Tag, TagInfo};

use crate::{Chunk, Error};

/// Merges several reads up to the end of the last survivors. One ordinary read goes on from there.
pub struct CatchUp {
    sources: Vec<Source>,
    rest: ReadSpec,
    unpacker: Unpacker,
}

struct Source {
    spec: ReadSpec,
    queue: VecDeque<Slice>,
    has_ended: bool,
    /// If it reads a copy: of which partition, and the first offset that is wanted.
    partition: Option<(Tag, u64)>,
    has_begun: bool,
}

impl Source {
    /// The last position of which it has queued all. A slice's survivors may go on in the next chunk, and
    /// none of them may come after the announcement that covers them.
    fn whole_through(&self) -> Option<Position> {
        let last = self.queue.back()?.position();
        let mut positions = self.queue.iter().rev().map(Slice::position);
        positions.find(|&it| self.partition.is_none() || it < last)
    }
}

impl CatchUp {
    /// Plans the read `spec`, which must be from the earliest slices, or from its `tag_starts`.
    /// Each of its partitions comes with
    /// its state over all its homes, and the offset that the reader has reached, if it has read any.
    ///
    /// If anything is trimmed or compacted after that state, a read fails as trimmed. Start again then.
    /// Slices that have not been compacted come even if they lie before that offset.
    pub fn new(mut spec: ReadSpec, partitions: &[(TagInfo, Option<u64>)]) -> Self {
        let source = |spec, partition| Source {
            spec,
            queue: VecDeque::new(),
            has_ended: false,
            partition,
            has_begun: false,
        };
        let (mut sources, mut end) = (Vec::new(), Stamp::ZERO);
        for (info, reached) in partitions {
            let start = spec.tag_starts.entry(info.tag).or_default();
            *start = info.gone_through().max(*start);
            let Some(copy) = info.live_survivors() else { continue };
            let from =
                info.gaps.skip(reached.unwrap_or(info.expired_below).max(copy.offsets.start));
            if from < copy.offsets.end {
                let chunks = ReadSpec {
                    tag_starts: [(copy.tag, copy.first.previous())].into(),
                    through: Some(copy.last.previous()),
                    window_bytes: spec.window_bytes / partitions.len(),
                    ..ReadSpec::new([copy.tag])
                };
                sources.push(source(chunks, Some((info.tag, from))));
                end = end.max(copy.through);
            }
        }
        if !sources.is_empty() {
            let others = ReadSpec { order: Order::Ordered, through: Some(end), ..spec.clone() };
            sources.push(source(others, None));
        }
        spec.tag_starts.values_mut().for_each(|start| *start = end.max(*start));
        Self { sources, rest: spec, unpacker: Unpacker::new() }
    }

    /// The reads that its user must start. They are numbered in this order.
    pub fn reads(&self) -> impl Iterator<Item = ReadSpec> {
        self.sources.iter().map(|it| it.spec.clone())
    }

    /// The read whose next batch it needs before it can give any more.
    pub fn awaited(&self) -> Option<usize> {
        self.sources.iter().position(|it| !it.has_ended && it.whole_through().is_none())
    }

    /// Takes the next batch of one of its reads. It can go on after [`Error::GivenUp`].
    pub fn handle_batch(&mut self, read: usize, batch: Batch) -> Result<(), Error> {
        let source = &mut self.sources[read];
        source.has_ended = batch.ended;
        let Some((tag, from)) = source.partition else {
            source.queue.extend(batch.slices);
            return Ok(());
        };
        for slice in batch.slices {
            source.queue.extend(Chunk::decode(&slice.data)?.slices(
                tag,
                from,
                &mut self.unpacker,
            )?);
        }
        let is_late = source.queue.front().map_or(batch.ended, |first| first.mark.offset > from);
        if is_late && !std::mem::replace(&mut source.has_begun, true) {
            return Err(Error::GivenUp(tag));
        }
        source.has_begun |= !source.queue.is_empty();
        Ok(())
    }

    /// The next slices in position order, if it awaits nothing. With none, it is over.
    pub fn take(&mut self) -> Vec<Slice> {
        let open = self.sources.iter().filter(|it| !it.has_ended);
        let limit = open.map(Source::whole_through).min();
        let mut slices = Vec::new();
        for Source { queue, .. } in &mut self.sources {
            let ready =
                queue.partition_point(|it| limit.is_none_or(|end| Some(it.position()) <= end));
            slices.extend(queue.drain(..ready));
        }
        slices.sort_by_key(Slice::position);
        slices
    }

    /// The read that goes on once it is over. Tags that are no partitions begin afresh in it.
    pub fn rest(&self) -> ReadSpec {
        self.rest.clone()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tagline_batch::BatchBuilder;
    use tagline_log::{ShardId, SliceMeta};

    use super::*;
    use crate::chunk::{BatchKind, ChunkBuilder, Origin};

    #[test]
    fn a_slice_that_spans_chunks_comes_whole_with_the_rest_of_its_record() {
        let (shard, partition) = (ShardId(1), Tag::local(ShardId(1), 64, 0));
        let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
        builder.push_with_headers(0, Some(b"key"), Some(b"value"), &[("name", None)]);
        builder.finish(None, &mut data);
        let (batch, mut unpacker) = (tagline_batch::Batch::parse(&data).unwrap(), Unpacker::new());
        let record = unpacker.records(batch).unwrap().next().unwrap().unwrap();
        let mark = SliceMeta { stamp: Stamp(5), count: 2, ..SliceMeta::default() };
        let mut chunks = ChunkBuilder::new(1, 1);
        chunks.push_origin(Origin { shard, mark, is_announced: true });
        (0..2)
            .for_each(|offset| chunks.push_record(offset, &record, BatchKind::of(batch).unwrap()));
        assert_eq!(chunks.finished.len(), 2);

        let slice = |tag, data| Slice { tag, shard, mark, data };
        let source = |partition, queue: &[Slice]| Source {
            spec: ReadSpec::new([]),
            queue: queue.iter().cloned().collect(),
            has_ended: Option::is_none(&partition),
            partition,
            has_begun: false,
        };
        let announcement = slice(Tag::announcements(partition), Bytes::new());
        let sources = vec![source(Some((partition, 0)), &[]), source(None, &[announcement])];
        let mut catch_up = CatchUp { sources, rest: ReadSpec::new([]), unpacker: Unpacker::new() };
        for (chunk, ended) in chunks.finished.into_iter().zip([false, true]) {
            assert_eq!(catch_up.awaited(), Some(0));
            let batch = Batch { slices: vec![slice(partition, chunk)], ended, ..Batch::default() };
            catch_up.handle_batch(0, batch).unwrap();
        }
        let tags = Vec::from_iter(catch_up.take().iter().map(|it| it.tag));
        assert_eq!(tags, [partition, partition, Tag::announcements(partition)]);
    }
}
