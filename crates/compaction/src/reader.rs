//! Reading partitions that may be compacted, before the read or while it goes on.

use std::collections::BTreeMap;

use tagline_log::{Client, ReadError, ReadSpec, Reader, Slice, Start, Tag, TagInfo};

use crate::{CatchUp, Error};

/// A [`CatchUp`] and the read that follows it, over a real client. If a pass overtakes it, it goes on in
/// the new survivors, unless they lack something that it needs: see [`Error::Overtaken`].
pub struct CompactedReader {
    client: Client,
    spec: ReadSpec,
    reached: BTreeMap<Tag, u64>,
    /// The state of the partitions from which the present reads were planned.
    infos: Vec<TagInfo>,
    /// Where each partition ended when the read began.
    ends: BTreeMap<Tag, u64>,
    catch_up: Option<CatchUp>,
    /// Those of the catch-up, or the one that follows it. None before it has begun.
    readers: Vec<Reader>,
}

impl CompactedReader {
    /// Reads the partitions of `spec` from `offset`, or else from their beginning. The first slice may begin
    /// before that offset.
    pub fn new(client: &Client, spec: ReadSpec, offset: Option<u64>) -> Self {
        let reached = spec.tags.iter().filter_map(|&tag| Some((tag, offset?))).collect();
        let spec = ReadSpec { from: Start::Earliest, ..spec };
        let (catch_up, readers, infos, ends) = Default::default();
        Self { client: client.clone(), spec, reached, infos, ends, catch_up, readers }
    }

    /// The next slices, or none once the read has passed its `through`. It fails as trimmed if retention
    /// has overtaken it. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<Vec<Slice>>, Error> {
        loop {
            if self.catch_up.is_none() && self.readers.is_empty() {
                self.begin().await?;
            }
            match self.take().await {
                Err(Error::Read(ReadError::Trimmed(_))) => {
                    (self.catch_up, self.readers) = Default::default()
                }
                // As in any read of the log, only the offsets tell of that.
                Err(Error::GivenUp(_)) => {}
                taken => {
                    let mut slices = taken?;
                    let is_new =
                        |it: &Slice| self.reached.get(&it.tag) < Some(&it.mark.end_offset());
                    slices.iter_mut().for_each(|slices| slices.retain(is_new));
                    self.reached
                        .extend(slices.iter().flatten().map(|it| (it.tag, it.mark.end_offset())));
                    return Ok(slices);
                }
            }
        }
    }

    async fn begin(&mut self) -> Result<(), Error> {
        let infos = self.client.survey(&self.spec.tags).await?;
        let partitions =
            Vec::from_iter(infos.iter().map(|it| (it.clone(), self.reached.get(&it.tag).copied())));
        for (at, (info, reached)) in partitions.iter().enumerate() {
            if infos == self.infos
                || reached.is_some_and(|it| info.gaps.skip(it) < info.expired_below)
            {
                return Err(ReadError::Trimmed(info.tag).into());
            }
            let (tag, next) = (info.tag, info.gaps.skip(reached.unwrap_or(info.expired_below)));
            // A key whose record was replaced beyond the read's end would be missing altogether.
            let is_beyond = |through| info.live_survivors().is_some_and(|it| it.through > through);
            let end = *self.ends.entry(tag).or_insert(info.end_offset());
            if next < end && self.spec.through.is_some_and(is_beyond) {
                return Err(Error::Overtaken { tag, setting: "min.compaction.lag.ms" });
            }
            // Tombstones that were gone when the read was planned deleted nothing that it has given.
            if let Some(before) = self.infos.get(at).filter(|_| reached.is_some())
                && info.tombstones_dropped_below() > before.tombstones_dropped_below().max(next)
            {
                return Err(Error::Overtaken { tag, setting: "delete.retention.ms" });
            }
        }
        let catch_up = CatchUp::new(self.spec.clone(), &partitions);
        self.readers = catch_up.reads().map(|spec| self.client.reader(spec)).collect();
        (self.catch_up, self.infos) = (Some(catch_up), infos);
        Ok(())
    }

    async fn take(&mut self) -> Result<Option<Vec<Slice>>, Error> {
        if let Some(catch_up) = &mut self.catch_up {
            while let Some(awaited) = catch_up.awaited() {
                let batch = self.readers[awaited].next().await?;
                catch_up
                    .handle_batch(awaited, batch.expect("a read that has ended is not awaited"))?;
            }
            let slices = catch_up.take();
            if !slices.is_empty() {
                return Ok(Some(slices));
            }
            (self.readers, self.catch_up) = (vec![self.client.reader(catch_up.rest())], None);
        }
        Ok(self.readers[0].next().await?.map(|batch| batch.slices))
    }
}
