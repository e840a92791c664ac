//! Limits on size, for partitions that were moved here and still have records on earlier homes.
//!
//! A partition's present home counts all of it, and has the earlier ones trim what is too much.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tagline_log::{Command, Failure, Query, Seek, SliceMeta, Stamp, Tag, TagInfo};
use tagline_metadata::Stream;

use super::{Cluster, Round, SEEKS_AT_ONCE};

/// A partition whose first slice is on an earlier home.
pub(super) struct Arrival {
    /// Its state over all its homes.
    pub whole: TagInfo,
    pub first: SliceMeta,
}

/// The cleaner sees to the size of a stream that may have survivors.
fn is_limited(Stream { retention, cleanup, .. }: &Stream) -> bool {
    retention.partition_bytes.or(retention.stream_bytes).is_some() && !cleanup.was_ever_compacted
}

impl<C: Cluster> Round<'_, C> {
    /// `firsts` has what the last round found, and gets what this one does.
    pub(super) async fn arrivals(
        &self,
        listed: &[TagInfo],
        firsts: &mut BTreeMap<Tag, SliceMeta>,
    ) -> Result<Vec<Arrival>, Failure> {
        // Any trim here has ended all that earlier homes had.
        let is_trimmed = |tag| {
            let at = listed.binary_search_by_key(&tag, |it| it.tag);
            at.is_ok_and(|at| listed[at].trimmed > Stamp::ZERO)
        };
        let moved = self.catalog.moved_to(self.shard);
        let tags =
            moved.filter(|&it| self.stream_of(it).is_some_and(is_limited) && !is_trimmed(it));
        let mut wholes = self.cluster.survey(&Vec::from_iter(tags)).await?;
        wholes.retain(|it| it.gaps.skip(it.expired_below) < it.arrival_offset);
        let mut arrivals = Vec::new();
        for some in wholes.chunks(SEEKS_AT_ONCE) {
            let found = some.iter().map(|it| self.arrival(it, firsts.get(&it.tag).copied()));
            arrivals.extend(try_join_all(found).await?.into_iter().flatten());
        }
        *firsts = arrivals.iter().map(|it| (it.whole.tag, it.first)).collect();
        Ok(arrivals)
    }

    async fn arrival(
        &self,
        whole: &TagInfo,
        known: Option<SliceMeta>,
    ) -> Result<Option<Arrival>, Failure> {
        let mut first = known;
        for seek in [Seek::Stamp(whole.trimmed.plus(1)), Seek::Offset(whole.expired_below)] {
            if first.is_none_or(|it| !seek.is_met_by(&it)) {
                first = self.find(whole.tag.anchor(), Query::Seek(whole.tag, seek)).await?;
            }
        }
        let first = first.filter(|it| it.offset < whole.arrival_offset);
        Ok(first.map(|first| Arrival { whole: whole.clone(), first }))
    }

    /// Cuts the partition to `cap`, as far as that takes only slices of earlier homes.
    pub(super) async fn trim_earlier_homes(
        &self,
        cap: u64,
        Arrival { whole, first }: &mut Arrival,
    ) -> Result<(), Failure> {
        let (tag, last) = (whole.tag, whole.last.unwrap_or_default());
        let by_size =
            Seek::BytesBefore(whole.total_bytes.saturating_sub(cap).min(last.bytes_before));
        let read =
            self.stream_of(tag).map_or(Stamp::ZERO, |it| self.catalog.read_by_all(it, whole));
        if by_size.is_met_by(first) {
            return Ok(());
        }
        let Some(kept) = self.find(tag.anchor(), Query::Seek(tag, by_size)).await? else {
            return Ok(());
        };
        let through = kept.stamp.previous().min(read);
        let mut homes = self.catalog.data_shards();
        homes.retain(|&it| it != self.shard && self.catalog.has_been_on(tag, it));
        for home in homes.into_iter().filter(|_| first.stamp <= through) {
            if let Some(end) = self.find(home, Query::LastThrough(tag, through)).await? {
                let trims = vec![(tag, end.stamp, end.end_offset())];
                let expire = Command::Expire { version: self.catalog.version, trims };
                self.cluster.call(home, expire.into()).await?;
            }
        }
        *first = kept;
        Ok(())
    }
}
