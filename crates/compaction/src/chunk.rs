//! A chunk: the survivors of a run of a partition's slices, as one slice of the copy.
//!
//! ```text
//! chunk = origins, batch*
//! ```
//!
//! The batches are ready for Kafka's consumers. Their records keep their offsets, and those of many
//! slices share a batch, so that a lone survivor does not pay for a header. The *origins* are the slices
//! that the records came from. They cover every offset, since a run of slices without a survivor is
//! listed as one. So a job can still tell compaction from loss, and sees when each record was logged.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_batch::{
    Batch, BatchBuilder, Compression, Record, Unpacker, batches, empty_batch, mark_as_announced,
    set_append_time, set_base_offset,
};
use tagline_log::{ClockLead, FieldSince, ShardId, Slice, SliceMeta, Stamp, Tag, format};

use crate::Error;

/// Neither a batch nor a run of empty slices takes more offsets. Kafka counts them in 31 bits.
const MAX_OFFSETS: u64 = 1 << 30;

/// A slice of the partition, a part of one, or a run of them that has no survivor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Origin {
    pub shard: ShardId,
    /// That of a run is the last slice's, extended backwards.
    pub mark: SliceMeta,
    /// See [`Batch::is_announced`].
    pub is_announced: bool,
}

/// An origin as it is stored: by how it differs from the one before.
#[derive(Serialize, Deserialize)]
struct OriginDelta {
    skipped_offsets: u64,
    count: u32,
    stamp: u64,
    logged_ms: i64,
    lead: ClockLead,
    shard: ShardId,
    #[serde(with = "FieldSince::<22>")]
    is_announced: bool,
}

/// How a batch is written. Only records of the same kind share one, so a consumer meets a codec only
/// where a producer used it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct BatchKind {
    compression: Compression,
    append_time_ms: Option<i64>,
}

impl BatchKind {
    pub fn of(batch: Batch) -> Result<Self, Error> {
        Ok(Self { compression: batch.compression()?, append_time_ms: batch.common_timestamp_ms() })
    }
}

/// One step of a walk through a chunk or a slice.
pub(crate) enum Step<'a> {
    /// The records up to the next origin came from this one.
    Origin(Origin),
    Record(u64, &'a Record<'a>, BatchKind),
}

/// The survivors of a run of a partition's slices.
pub struct Chunk {
    origins: Vec<Origin>,
    batches: Bytes,
}

impl Chunk {
    /// Reads a slice of the copy, other than its last.
    pub fn decode(data: &Bytes) -> Result<Self, Error> {
        let (deltas, rest): (Vec<OriginDelta>, _) =
            format::take(data).or(Err(Error::Undecodable))?;
        let (mut origins, mut mark) = (Vec::new(), SliceMeta::default());
        for OriginDelta { skipped_offsets, count, stamp, logged_ms, lead, shard, is_announced } in
            deltas
        {
            let offset = mark.end_offset().checked_add(skipped_offsets).filter(|&it| it < 1 << 62);
            mark = SliceMeta {
                offset: offset.ok_or(Error::Undecodable)?,
                stamp: Stamp(mark.stamp.0.wrapping_add(stamp)),
                logged_ms: mark.logged_ms.wrapping_add_signed(logged_ms),
                count,
                lead,
                ..mark
            };
            origins.push(Origin { shard, mark, is_announced });
        }
        let chunk = Self { origins, batches: data.slice_ref(rest) };
        (!chunk.origins.is_empty()).then_some(chunk).ok_or(Error::Undecodable)
    }

    /// Its batches, which have their offsets, each with the stamp of its last record.
    pub fn batches(&self) -> impl Iterator<Item = (Batch<'_>, Stamp)> {
        batches(&self.batches).map(|batch| {
            let end = (batch.base_offset() as u64).saturating_add(batch.offsets().into());
            let later = self.origins.partition_point(|it| it.mark.offset < end);
            (batch, self.origins[later.saturating_sub(1)].mark.stamp)
        })
    }

    /// The last slice that it stands for.
    pub(crate) fn last(&self) -> SliceMeta {
        self.origins[self.origins.len() - 1].mark
    }

    pub(crate) fn walk(
        &self,
        unpacker: &mut Unpacker,
        mut visit: impl FnMut(Step),
    ) -> Result<(), Error> {
        let mut origins = self.origins.iter().copied().peekable();
        for batch in batches(&self.batches) {
            let kind = BatchKind::of(batch)?;
            for record in unpacker.records(batch)? {
                let record = record?;
                let offset = (batch.base_offset() as u64).saturating_add(record.index.into());
                while let Some(origin) = origins.next_if(|it| it.mark.offset <= offset) {
                    visit(Step::Origin(origin));
                }
                visit(Step::Record(offset, &record, kind));
            }
        }
        origins.for_each(|origin| visit(Step::Origin(origin)));
        Ok(())
    }

    /// Its origins from offset `from` on, as slices of `tag` that have only their survivors.
    pub(crate) fn slices(
        &self,
        tag: Tag,
        from: u64,
        unpacker: &mut Unpacker,
    ) -> Result<Vec<Slice>, Error> {
        let (mut slices, mut builder) = (Vec::<Slice>::new(), BatchBuilder::default());
        let mut is_announced = false;
        let finish = |slices: &mut [Slice], builder: &mut BatchBuilder, is_announced| {
            let Some(slice) = slices.last_mut() else { return };
            let mut data =
                if builder.is_empty() { empty_batch(slice.mark.count) } else { Vec::new() };
            builder.finish(None, &mut data);
            if is_announced {
                mark_as_announced(&mut data);
            }
            slice.data = data.into();
        };
        self.walk(unpacker, |step| match step {
            Step::Origin(origin) => {
                if let Some(Origin { shard, mark, .. }) = origin.starting_at(from) {
                    finish(&mut slices, &mut builder, is_announced);
                    is_announced = origin.is_announced;
                    slices.push(Slice { tag, shard, mark, data: Bytes::new() });
                }
            }
            Step::Record(offset, record, _) => {
                let Some(Slice { mark, .. }) = slices.last() else { return };
                let next = mark.offset + u64::from(builder.offsets());
                if (next..mark.end_offset()).contains(&offset) {
                    builder.skip_offsets((offset - next) as u32);
                    builder.push_record(record);
                }
            }
        })?;
        finish(&mut slices, &mut builder, is_announced);
        Ok(slices)
    }
}

impl Origin {
    /// What it has from this offset on, if anything.
    pub fn starting_at(self, offset: u64) -> Option<Self> {
        let offset = offset.max(self.mark.offset);
        let count = self.mark.end_offset().saturating_sub(offset) as u32;
        (count > 0).then_some(Self { mark: SliceMeta { offset, count, ..self.mark }, ..self })
    }
}

/// Makes chunks of the origins and records that it is given in order.
pub(crate) struct ChunkBuilder {
    /// Chunks that are complete, for the caller to take.
    pub finished: Vec<Bytes>,
    /// The sizes that it keeps chunks and batches to, before compression.
    chunk_bytes: usize,
    batch_bytes: usize,
    origins: Vec<Origin>,
    /// How many of the last origins have no survivor so far.
    empty_origins: usize,
    batches: Vec<u8>,
    unpacked_bytes: usize,
    /// The open batch, its kind and its first offset.
    batch: (BatchBuilder, BatchKind, u64),
}

impl ChunkBuilder {
    pub fn new(chunk_bytes: usize, batch_bytes: usize) -> Self {
        let (finished, origins, empty_origins, batches, unpacked_bytes) = Default::default();
        let kind = BatchKind { compression: Compression::None, append_time_ms: None };
        let batch = (BatchBuilder::default(), kind, 0);
        Self {
            finished,
            chunk_bytes,
            batch_bytes,
            origins,
            empty_origins,
            batches,
            unpacked_bytes,
            batch,
        }
    }

    pub fn push_origin(&mut self, origin: Origin) {
        self.merge_empty_origins();
        self.origins.push(origin);
        self.empty_origins += 1;
    }

    /// Adds a record of the last origin.
    pub fn push_record(&mut self, offset: u64, record: &Record, kind: BatchKind) {
        let (builder, open_kind, base) = &self.batch;
        if *open_kind != kind
            || offset - base >= MAX_OFFSETS
            || builder.size() + record.max_bytes() > self.batch_bytes
            || !builder.suits_timestamp(record.timestamp_ms)
        {
            self.finish_batch();
        }
        let (builder, open_kind, base) = &mut self.batch;
        if open_kind.compression != kind.compression {
            *builder = BatchBuilder::new(kind.compression);
        }
        if builder.is_empty() {
            (*open_kind, *base) = (kind, offset);
        }
        builder.skip_offsets((offset - *base) as u32 - builder.offsets());
        builder.push_record(record);
        self.empty_origins = 0;
        if self.unpacked_bytes + builder.size() >= self.chunk_bytes {
            let origin = self.origins.last_mut().expect("a record follows its origin");
            let rest = origin.starting_at(offset + 1);
            origin.mark.count -= rest.map_or(0, |it| it.mark.count);
            self.finish();
            rest.into_iter().for_each(|rest| self.push_origin(rest));
        }
    }

    /// Completes the open chunk, if there is one.
    pub fn finish(&mut self) {
        self.merge_empty_origins();
        self.finish_batch();
        let mut before = SliceMeta::default();
        let deltas =
            Vec::from_iter(self.origins.drain(..).map(|Origin { shard, mark, is_announced }| {
                let before = std::mem::replace(&mut before, mark);
                OriginDelta {
                    skipped_offsets: mark.offset - before.end_offset(),
                    count: mark.count,
                    stamp: mark.stamp.0.wrapping_sub(before.stamp.0),
                    logged_ms: mark.logged_ms.wrapping_sub(before.logged_ms) as i64,
                    lead: mark.lead,
                    shard,
                    is_announced,
                }
            }));
        if !deltas.is_empty() {
            let mut data = format::encode(&deltas);
            data.append(&mut self.batches);
            self.finished.push(data.into());
        }
        (self.empty_origins, self.unpacked_bytes) = (0, 0);
    }

    /// Called once the last origin is known to get no more records.
    fn merge_empty_origins(&mut self) {
        if let [.., earlier, last] = &mut self.origins[..]
            && self.empty_origins >= 2
            && (earlier.shard, earlier.mark.end_offset()) == (last.shard, last.mark.offset)
            && last.mark.end_offset() - earlier.mark.offset <= MAX_OFFSETS
        {
            let (offset, count) = (earlier.mark.offset, earlier.mark.count + last.mark.count);
            earlier.mark = SliceMeta { offset, count, ..last.mark };
            self.origins.pop();
            self.empty_origins -= 1;
        }
    }

    fn finish_batch(&mut self) {
        let ((builder, kind, base), start) = (&mut self.batch, self.batches.len());
        if !builder.is_empty() {
            self.unpacked_bytes += builder.size();
            builder.finish(None, &mut self.batches);
            set_base_offset(&mut self.batches[start..], *base as i64);
            kind.append_time_ms.inspect(|&it| set_append_time(&mut self.batches[start..], it));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const TAG: Tag = Tag::local(ShardId(1), 64, 0);

    /// Chunks, each survivor's offset and stamp, and how many offsets the slices had.
    fn random_chunks(rng: &mut SmallRng) -> (Vec<Bytes>, Vec<(u64, Stamp)>, u64) {
        let mut chunks = ChunkBuilder::new(rng.random_range(1..2000), rng.random_range(1..500));
        let (mut mark, mut kept, mut offsets) = (SliceMeta::default(), Vec::new(), 0);
        for stamp in 1..rng.random_range(2..60) {
            let offset = mark.end_offset() + [0, 0, 0, 1 << 40].choose(rng).unwrap();
            let count = *[1, 5, 20, 1 << 29].choose(rng).unwrap();
            mark = SliceMeta { stamp: Stamp(stamp), offset, count, logged_ms: stamp % 7, ..mark };
            offsets += u64::from(count);
            chunks.push_origin(Origin { shard: ShardId(1), mark, is_announced: stamp % 3 == 0 });
            let compression = *Compression::ALL.choose(rng).unwrap();
            for offset in
                (offset..offset + u64::from(count.min(20))).filter(|_| rng.random_bool(0.1))
            {
                let (mut builder, mut data) = (BatchBuilder::new(compression), Vec::new());
                builder.push_with_headers(offset as i64, Some(b"key"), None, &[("name", None)]);
                builder.finish(None, &mut data);
                let (batch, mut unpacker) = (Batch::parse(&data).unwrap(), Unpacker::new());
                let record = unpacker.records(batch).unwrap().next().unwrap().unwrap();
                chunks.push_record(offset, &record, BatchKind::of(batch).unwrap());
                kept.push((offset, mark.stamp));
            }
        }
        chunks.finish();
        (chunks.finished, kept, offsets)
    }

    #[test]
    fn chunks_give_back_each_survivor_in_its_slice_and_cover_every_offset_once() {
        for seed in 0..200 {
            let (chunks, kept, offsets) = random_chunks(&mut SmallRng::seed_from_u64(seed));
            let (mut unpacker, mut read, mut covered, mut end) =
                (Unpacker::new(), Vec::new(), 0, 0);
            for chunk in chunks.iter().map(|it| Chunk::decode(it).unwrap()) {
                for Slice { mark, data, .. } in chunk.slices(TAG, 0, &mut unpacker).unwrap() {
                    assert!(
                        mark.offset >= end && mark.logged_ms == mark.stamp.0 % 7,
                        "seed {seed}"
                    );
                    (covered, end) = (covered + u64::from(mark.count), mark.end_offset());
                    let batch = Batch::parse(&data).unwrap();
                    for record in unpacker.records(batch).unwrap() {
                        assert_eq!(batch.is_announced(), mark.stamp.0 % 3 == 0, "seed {seed}");
                        let record = record.unwrap();
                        let offset = mark.offset + u64::from(record.index);
                        assert_eq!(record.timestamp_ms, offset as i64, "seed {seed}");
                        assert!(record.headers().eq([("name", None)]), "seed {seed}");
                        read.push((offset, mark.stamp));
                    }
                }
            }
            assert_eq!((read, covered), (kept, offsets), "seed {seed}");
        }
    }

    #[test]
    fn a_damaged_chunk_is_refused_or_gives_slices_in_order() {
        for seed in 0..500 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut data = random_chunks(&mut rng).0[0].to_vec();
            let at = rng.random_range(0..data.len());
            data[at] = rng.random();
            let slices =
                Chunk::decode(&data.into()).and_then(|it| it.slices(TAG, 0, &mut Unpacker::new()));
            assert!(
                slices
                    .unwrap_or_default()
                    .is_sorted_by(|a, b| a.mark.end_offset() <= b.mark.offset)
            );
        }
    }
}
