//! One pass over one partition: find each key's last offset, write the survivors, and switch to them.
//!
//! Nothing that a reader sees changes before the last step, so a pass can stop anywhere.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use futures::TryStreamExt;
use tagline_batch::{Batch, Unpacker};
use tagline_log::{
    Answer, Append, Command, Compact, Failure, Fence, Record, Slice, SliceMeta, Stamp, Survivors,
    Tag, TagInfo, WriterId, format,
};
use tagline_metadata::{Catalog, Stream};

use super::Round;
use super::plan::Plan;
use crate::chunk::{BatchKind, ChunkBuilder, Origin, Step};
use crate::{Chunk, ChunkEntry, Error, Index, Log};

/// Each pass fences it, so no other's chunks come between its own.
const WRITER: WriterId = WriterId(103);
/// About what a key takes in memory besides its bytes.
const KEY_OVERHEAD_BYTES: usize = 64;
/// An index tells so many ages of tombstones apart.
const TOMBSTONE_AGES: usize = 64;

/// The last offset of each key among the slices that are new to a pass.
type LastOffsets = HashMap<Box<[u8]>, u64>;

/// Decides which records survive, and makes chunks of them.
struct Filter<'a> {
    plan: &'a Plan<'a>,
    last_offsets: LastOffsets,
    /// The shard's stamp when the pass began to write.
    now: Stamp,
    chunks: ChunkBuilder,
    /// The first offset that has not expired.
    start: u64,
    /// For each stamp by which tombstones had been seen, the offset after the last of them.
    tombstones: BTreeMap<Stamp, u64>,
    /// The offset after the last that the copy stands for.
    end: u64,
    tombstones_dropped_below: u64,
}

impl Filter<'_> {
    fn take(&mut self, step: Step) {
        match step {
            Step::Origin(origin) if origin.mark.stamp <= self.plan.expired => {
                self.start = self.start.max(origin.mark.end_offset());
            }
            Step::Origin(origin) => {
                origin
                    .starting_at(self.start)
                    .into_iter()
                    .for_each(|it| self.chunks.push_origin(it));
            }
            Step::Record(offset, record, kind) => {
                let last = record.key.and_then(|key| self.last_offsets.get(key));
                let is_tombstone = record.key.is_some() && record.value.is_none();
                if offset >= self.start
                    && last.is_none_or(|&last| last == offset)
                    && (!is_tombstone || self.keeps_tombstone(offset))
                {
                    self.chunks.push_record(offset, record, kind);
                }
            }
        }
    }

    /// A copy's last record stays even if it is a tombstone whose time is up. Otherwise only a batch without
    /// records could take a consumer to the partition's end, and several libraries mishandle those.
    /// It gets no age, so it calls for no further pass, and the next one sees it anew.
    fn keeps_tombstone(&mut self, offset: u64) -> bool {
        let known = self.plan.tombstones;
        let seen = known.get(known.partition_point(|it| it.0 <= offset)).map(|it| it.1);
        if seen.is_none_or(|seen| seen > self.plan.tombstones_due) {
            self.tombstones.insert(seen.unwrap_or(self.now), offset + 1);
        } else if offset + 1 < self.end {
            self.tombstones_dropped_below = self.tombstones_dropped_below.max(offset + 1);
            return false;
        }
        true
    }

    /// If there are too many ages, the closest two count as the younger.
    fn tombstone_ages(&self) -> Vec<(u64, Stamp)> {
        let mut ages = Vec::from_iter(self.tombstones.iter().map(|(&seen, &end)| (end, seen)));
        if ages.len() > TOMBSTONE_AGES {
            let closest = (1..ages.len() - 1).min_by_key(|&at| ages[at + 1].1.0 - ages[at - 1].1.0);
            ages.remove(closest.expect("there are many"));
        }
        ages
    }
}

fn walk(slice: &Slice, unpacker: &mut Unpacker, mut visit: impl FnMut(Step)) -> Result<(), Error> {
    let batch = Batch::parse(&slice.data)?;
    let kind = BatchKind::of(batch)?;
    let is_announced = batch.is_announced();
    visit(Step::Origin(Origin { shard: slice.shard, mark: slice.mark, is_announced }));
    for record in unpacker.records(batch)? {
        let record =
            Some(record?).filter(|it| it.index < slice.mark.count).ok_or(Error::Undecodable)?;
        visit(Step::Record(slice.mark.offset + u64::from(record.index), &record, kind));
    }
    Ok(())
}

/// The copy that is being written.
struct Output {
    tag: Tag,
    fence: Fence,
    chunks: Vec<ChunkEntry>,
}

impl<L: Log> Round<'_, L> {
    /// Writes a new copy, unless there is nothing to copy.
    pub(super) async fn pass(
        &mut self,
        stream: &Stream,
        info: &TagInfo,
        plan: Plan<'_>,
    ) -> Result<Option<Survivors>, Error> {
        let (old, mut unpacker) = (info.live_survivors(), Unpacker::new());
        let (last_offsets, dirty) = self.find_last_offsets(info, &plan, &mut unpacker).await?;
        let (through, end) = match (dirty, old) {
            (Some((_, last)), _) => (last.stamp, last.end_offset()),
            (None, Some(old)) => (old.through, old.offsets.end),
            (None, None) => return Ok(None),
        };
        // If the first records were given up, the copy stands for their offsets too, so that jobs notice.
        let first =
            dirty.map(|it| it.0).filter(|it| info.first_lost.is_none_or(|lost| lost > it.stamp));
        let start = old.map(|it| it.offsets.start).or(first.map(|it| it.offset));

        let mut output = self.open(stream, info).await?;
        let batch_bytes = stream.max_batch_bytes.map_or(usize::MAX, |it| it as usize);
        let mut filter = Filter {
            plan: &plan,
            last_offsets,
            now: output.fence.position.stamp,
            chunks: ChunkBuilder::new(
                self.tuning.chunk_bytes,
                self.tuning.batch_bytes.min(batch_bytes),
            ),
            start: start.unwrap_or(0).max(plan.expired_below).min(end),
            tombstones: BTreeMap::new(),
            end,
            tombstones_dropped_below: info.tombstones_dropped_below(),
        };
        if let (Some(old), [first, ..]) = (old, plan.chunks) {
            let mut slices = self.log.read(old.tag, first.stamp.previous(), old.last.previous());
            while let Some(slice) = slices.try_next().await? {
                Chunk::decode(&slice.data)?.walk(&mut unpacker, |step| filter.take(step))?;
                self.write_chunks(&mut output, &mut filter.chunks).await?;
            }
        }
        if dirty.is_some() {
            let mut slices = self.log.read(info.tag, info.gone_through(), through);
            while let Some(slice) = slices.try_next().await? {
                walk(&slice, &mut unpacker, |step| filter.take(step))?;
                self.write_chunks(&mut output, &mut filter.chunks).await?;
            }
        }
        filter.chunks.finish();
        self.write_chunks(&mut output, &mut filter.chunks).await?;

        let index = Index { chunks: output.chunks.clone(), tombstones: filter.tombstone_ages() };
        let index = format::encode(&index);
        let bytes = output.chunks.iter().map(|it| it.bytes).sum::<u64>() + index.len() as u64;
        let last = self.append(&output, index.into()).await?;
        let first = output.chunks.first().map_or(last, |it| it.stamp);
        let tombstones_dropped_below = filter.tombstones_dropped_below;
        let (tag, offsets) = (output.tag, filter.start..end);
        Ok(Some(Survivors { tag, first, last, bytes, through, offsets, tombstones_dropped_below }))
    }

    /// Points the partition at its new copy. The shard may have been given a later catalog during the pass,
    /// for any stream's sake. The copy is still good if that catalog would call for the same.
    pub(super) async fn switch(
        &self,
        newest: &Catalog,
        stream: &Stream,
        here: &TagInfo,
        info: &TagInfo,
        new: Survivors,
    ) -> Result<(), Failure> {
        let (tag, bytes, end) = (info.tag, new.bytes, new.offsets.end);
        let agrees = newest.stream_in(stream.space).is_some_and(|it| **it == *stream)
            && newest.home(tag) == self.shard
            && new.through <= newest.read_by_all(stream, info);
        let version = if agrees { newest.version } else { self.catalog.version };
        // A pointer that came with a move may not be the one that its earlier home has now.
        let inherited = here.survivors.as_deref().filter(|it| it.tag.anchor() != self.shard);
        let own = info.live_survivors().filter(|it| it.tag.anchor() == self.shard);
        let switch = Compact { version, tag, old: own.or(inherited).cloned(), new: Some(new) };
        self.call(Command::Compact(switch.into())).await?;
        tracing::debug!(stream = stream.name, partition = tag.index(), bytes, end, "compacted");
        Ok(())
    }

    /// Reads as many of the new slices as it has memory for. Also gives the first and the last of them.
    async fn find_last_offsets(
        &self,
        info: &TagInfo,
        plan: &Plan<'_>,
        unpacker: &mut Unpacker,
    ) -> Result<(LastOffsets, Option<(SliceMeta, SliceMeta)>), Error> {
        let (mut offsets, mut bytes, mut range) = (LastOffsets::new(), 0, None);
        let Some(through) = plan.dirty_through else { return Ok((offsets, range)) };
        let mut slices = self.log.read(info.tag, info.gone_through(), through);
        while bytes < self.tuning.key_bytes
            && let Some(slice) = slices.try_next().await?
        {
            walk(&slice, unpacker, |step| {
                let Step::Record(offset, record, _) = step else { return };
                let Some(key) = record.key else { return };
                if let Some(last) = offsets.get_mut(key) {
                    *last = offset;
                } else {
                    offsets.insert(key.into(), offset);
                    bytes += key.len() + KEY_OVERHEAD_BYTES;
                }
            })?;
            range.get_or_insert((slice.mark, slice.mark)).1 = slice.mark;
        }
        Ok((offsets, range))
    }

    async fn open(&mut self, stream: &Stream, info: &TagInfo) -> Result<Output, Failure> {
        let [one, other] = stream.survivor_tags(info.tag.index(), self.shard);
        let tag = if info.live_survivors().is_some_and(|it| it.tag == one) { other } else { one };
        *self.token = self.token.wrapping_add(1);
        match self.call(Command::Fence { writer: WRITER, claim: 0, token: *self.token }).await? {
            Answer::Fenced(fence) => Ok(Output { tag, fence, chunks: Vec::new() }),
            _ => Err(Failure::Unknown),
        }
    }

    async fn write_chunks(
        &self,
        output: &mut Output,
        chunks: &mut ChunkBuilder,
    ) -> Result<(), Error> {
        for data in std::mem::take(&mut chunks.finished) {
            let stamp = self.append(output, data.clone()).await?;
            output.chunks.push(ChunkEntry::new(stamp, &data)?);
        }
        Ok(())
    }

    async fn append(&self, output: &Output, data: Bytes) -> Result<Stamp, Error> {
        let append = Append {
            writer: WRITER,
            instance: output.fence.instance,
            token: *self.token,
            first: output.chunks.len() as u64 + 1,
            after: Stamp::ZERO,
            // On a full disk, compaction may be all that can make room.
            reserved: true,
            run: Record::new().with(output.tag, data).into_run()?,
            is_bound: true,
        };
        match self.call(Command::Append(append)).await? {
            Answer::Saved(stamp) => Ok(stamp),
            _ => Err(Failure::Unknown.into()),
        }
    }
}
