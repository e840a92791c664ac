//! Whether a partition is due for a pass, and what retention takes of its survivors.
//!
//! A pass writes all survivors again, so it waits until it can free about as much as it writes.

use tagline_log::{Command, Compact, Seek, SliceMeta, Stamp, Survivors, TagInfo};
use tagline_metadata::{Cleanup, Stream};

use super::{Known, Round};
use crate::log::{describe, seek};
use crate::{ChunkEntry, Error, Index, Log};

/// What one pass is to do.
#[derive(Default)]
pub(super) struct Plan<'a> {
    /// The chunks of the present copy that have not expired.
    pub chunks: &'a [ChunkEntry],
    /// As in that copy's index.
    pub tombstones: &'a [(u64, Stamp)],
    /// Tombstones go if a pass had seen them by this stamp.
    pub tombstones_due: Stamp,
    /// The partition's own slices are compacted through this stamp.
    pub dirty_through: Option<Stamp>,
    /// Retention takes the offsets below this,
    pub expired_below: u64,
    /// and the slices through this stamp.
    pub expired: Stamp,
}

fn size(chunks: &[ChunkEntry]) -> u64 {
    chunks.iter().map(|it| it.bytes).sum()
}

impl<L: Log> Round<'_, L> {
    pub(super) async fn plan<'a>(
        &mut self,
        stream: &Stream,
        here: &TagInfo,
        info: &TagInfo,
        known: &'a mut Known,
    ) -> Result<Option<Plan<'a>>, Error> {
        let (version, tag, copy) = (self.catalog.version, info.tag, info.live_survivors());
        if let Some(old) = info.survivors.as_deref()
            && (copy.is_none() || self.was_let_go(old).await?)
        {
            let old = here.survivors.as_deref().cloned();
            self.call(Command::Compact(Compact { version, tag, old, new: None }.into())).await?;
            if let Some(Survivors { offsets, .. }) = copy {
                let (stream, partition) = (&stream.name, tag.index());
                tracing::warn!(stream, partition, ?offsets, "a recovery has lost the survivors");
            }
            return Ok(None);
        }
        self.refresh(info, known).await?;
        let mut plan = Plan { expired_below: info.expired_below, ..Plan::default() };
        if let Some((_, index)) = &known.index {
            (plan.chunks, plan.tombstones) =
                (index.chunks_from(info.expired_below), &index.tombstones);
        }
        let read = self.catalog.read_by_all(stream, info);
        if copy.map_or(known.first_dirty.is_none(), |it| read < it.through) {
            return Ok(None);
        }
        if stream.cleanup.deletes()
            && self.expire(stream, info, known.first_dirty, &mut plan).await?
        {
            return Ok(None);
        }
        if let Some(first) =
            known.first_dirty.filter(|it| stream.cleanup.compacts() && it.stamp <= read)
        {
            plan.dirty_through =
                self.dirty_end(stream.cleanup, info, first, read, size(plan.chunks)).await?;
        }
        if stream.cleanup.compacts() && !plan.tombstones.is_empty() {
            let kept_ms = stream.cleanup.tombstone_ms.unwrap_or(Cleanup::DEFAULT_TOMBSTONE_MS);
            plan.tombstones_due = self.older_than(kept_ms).await?;
        }
        let is_due = plan.dirty_through.is_some()
            || plan.tombstones.last().is_some_and(|&(_, seen)| seen <= plan.tombstones_due)
            || known.index.as_ref().is_some_and(|(copy, index)| {
                copy.tag.anchor() != self.shard || 2 * size(plan.chunks) < size(&index.chunks)
            });
        Ok(is_due.then_some(plan))
    }

    /// An earlier home lets its copy go once this shard has its own. If a recovery then loses that and the
    /// move, the move is made again, and brings the old pointer.
    async fn was_let_go(&self, copy: &Survivors) -> Result<bool, Error> {
        let home = copy.tag.anchor();
        Ok(home != self.shard
            && describe(self.log, home, vec![copy.tag]).await?[0].trimmed >= copy.last)
    }

    async fn refresh(&self, info: &TagInfo, known: &mut Known) -> Result<(), Error> {
        let (copy, gone) = (info.live_survivors(), info.gone_through());
        known.index.take_if(|(its, _)| Some(&*its) != copy);
        if let Some(copy) = copy.filter(|_| known.index.is_none()) {
            known.index = Some((copy.clone(), Index::read(self.log, copy).await?));
        }
        let last = info.last.unwrap_or_default().stamp;
        known.first_dirty.take_if(|it| it.stamp <= gone || it.stamp > last);
        if known.first_dirty.is_none() && last > gone {
            known.first_dirty = seek(self.log, info.tag, Seek::Stamp(gone.plus(1))).await?;
        }
        Ok(())
    }

    /// Applies retention to the survivors, a chunk at a time, and its limit on size to the slices after
    /// them. True if it has trimmed any of those.
    async fn expire(
        &mut self,
        stream: &Stream,
        info: &TagInfo,
        first_dirty: Option<SliceMeta>,
        plan: &mut Plan<'_>,
    ) -> Result<bool, Error> {
        if let Some(ms) = stream.retention.ms {
            plan.expired = self.older_than(ms).await?;
        }
        let limit = stream.retention.partition_bytes.unwrap_or(u64::MAX);
        let dirty_bytes =
            first_dirty.map_or(0, |it| info.total_bytes.saturating_sub(it.bytes_before));
        let mut bytes = size(plan.chunks) + dirty_bytes;
        while let [oldest, rest @ ..] = plan.chunks
            && (oldest.through <= plan.expired || bytes - oldest.bytes >= limit.max(1))
        {
            (plan.chunks, plan.expired_below, bytes) =
                (rest, oldest.end_offset, bytes - oldest.bytes);
        }
        let mut trim = (info.tag, Stamp::ZERO, plan.expired_below);
        if dirty_bytes > limit {
            let surplus =
                (info.total_bytes - limit).min(info.last.unwrap_or_default().bytes_before);
            // The last slice to go is looked up too. If it has been compacted meanwhile, nothing is too much.
            if let Some(kept) = seek(self.log, info.tag, Seek::BytesBefore(surplus)).await?
                && let Some(before) = info.gaps.count(0..kept.offset).checked_sub(1)
                && let Some(last) =
                    seek(self.log, info.tag, Seek::Offset(info.gaps.nth(before))).await?
                && (info.gone_through() < last.stamp && last.stamp < kept.stamp)
                && last.offset >= info.arrival_offset
                && last.stamp <= self.catalog.read_by_all(stream, info)
            {
                trim = (info.tag, last.stamp, last.end_offset());
            }
        }
        if trim.2 > info.expired_below {
            self.call(Command::Expire { version: self.catalog.version, trims: vec![trim] }).await?;
        }
        Ok(trim.1 > Stamp::ZERO)
    }

    /// The stamp through which the slices from `first` on can be compacted, if that is due.
    async fn dirty_end(
        &mut self,
        cleanup: Cleanup,
        info: &TagInfo,
        first: SliceMeta,
        read: Stamp,
        clean_bytes: u64,
    ) -> Result<Option<Stamp>, Error> {
        let is_overdue = match cleanup.max_lag_ms {
            Some(ms) => first.stamp <= self.older_than(ms).await?,
            None => false,
        };
        let ratio = f64::from(cleanup.dirty_ppm.unwrap_or(Cleanup::DEFAULT_DIRTY_PPM)) / 1e6;
        let dirty_bytes = |end: u64| end.saturating_sub(first.bytes_before);
        let is_enough = |end| {
            is_overdue || dirty_bytes(end) as f64 >= ratio * (dirty_bytes(end) + clean_bytes) as f64
        };
        if !is_enough(info.total_bytes) {
            return Ok(None);
        }
        let lag_ms = cleanup.min_lag_ms.unwrap_or(0).max(self.tuning.min_lag_ms);
        let through =
            self.older_than(lag_ms).await?.min(read).min(info.last.unwrap_or_default().stamp);
        if through < first.stamp {
            return Ok(None);
        }
        let next = seek(self.log, info.tag, Seek::Stamp(through.plus(1))).await?;
        let end = next.map_or(info.total_bytes, |it| it.bytes_before);
        let is_due = is_enough(end)
            && (is_overdue
                || dirty_bytes(end) >= self.tuning.small_bytes
                || first.stamp <= self.older_than(self.tuning.small_wait_ms).await?);
        Ok(is_due.then_some(through))
    }
}
