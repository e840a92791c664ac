//! One look at one shard: what each of its partitions has too much of, by age or by size.

mod announcements;
mod arrivals;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use tagline_log::{
    Answer, Command, Failure, HolderId, MAX_OPERATION_TAGS, Query, Seek, ShardId, SliceMeta, Stamp,
    Tag, TagInfo,
};
use tagline_metadata::{Catalog, JobId, Retention, Stream, StreamSize};

use self::arrivals::Arrival;
use super::sizes::{Usage, group, level};
use super::{Cluster, ROUND};

/// Replays and sinks of earlier formats would pass over records that have expired and are still kept.
const LEASE_FORMAT: u32 = 23;
/// On a shard that does not change, records may outlive their limit by one part in this many. The
/// log knows their ages no better.
const AGE_PRECISION: u32 = 32;
/// How often such a shard is looked at while it has slices of tags that have left, or has taken over
/// partitions whose slices on earlier homes count towards a limit.
pub(super) const REMNANT_PAUSE: Duration = Duration::from_secs(5);
/// How many searches one shard is given at once.
const SEEKS_AT_ONCE: usize = 128;
/// A partition that is kept for no more than this many rounds is trimmed by its
/// [`Partition::ends`].
const REMEMBERED_ROUNDS: u32 = 64;

/// For each tag whose trim is put off because its offset cannot be looked up: its last slice when that
/// began. The shard's state gave that one's offset, so the tag is trimmed through it once it is due.
/// An index that stays damaged therefore delays expiry, but does not stop it.
pub(super) type Delays = BTreeMap<Tag, SliceMeta>;

/// For each tag, the first slice that a policy keeps. It only moves forward, so most rounds can
/// tell from it that there is nothing to search for. With it go the [`Partition::ends`] and [`Partition::vacant`].
pub(super) type Floors = BTreeMap<Tag, (Retention, SliceMeta, VecDeque<SliceMeta>, Range<Stamp>)>;

pub(super) struct Round<'a, C> {
    pub cluster: &'a C,
    pub catalog: &'a Catalog,
    pub shard: ShardId,
    /// For each limit on age, in milliseconds, the stamp through which records have reached it.
    pub expired: BTreeMap<u64, Stamp>,
}

/// As in [`Command::Expire`]. Its offset is zero until it is known.
type Trim = (Tag, Stamp, u64);

/// How many bytes each partition that lives on this shard keeps, here and on its earlier homes.
type Kept = BTreeMap<Tag, u64>;

/// A partition that has slices.
struct Partition<'a> {
    stream: &'a Stream,
    info: &'a TagInfo,
    last: SliceMeta,
    floor: SliceMeta,
    /// Its last slice in each recent round, oldest first. One of them soon marks what has grown too
    /// old, to within a round, which spares a search on disk for every partition in every round.
    ends: VecDeque<SliceMeta>,
    /// Stamps just before a floor at which a search has found no slice.
    vacant: Range<Stamp>,
}

impl Partition<'_> {
    /// Notes where it ends now, and gives the last end that is at or below `expired`.
    fn last_expired_end(&mut self, expired: Stamp) -> Option<SliceMeta> {
        let kept = Duration::from_millis(self.stream.retention.ms?);
        if kept <= REMEMBERED_ROUNDS * ROUND && self.ends.back() != Some(&self.last) {
            self.ends.push_back(self.last);
        }
        let too_old = self.ends.partition_point(|end| end.stamp <= expired);
        let surplus = self.ends.len().saturating_sub(2 * REMEMBERED_ROUNDS as usize);
        self.ends.drain(..surplus.max(too_old.saturating_sub(1)));
        self.ends.front().copied().filter(|end| end.stamp <= expired)
    }
}

impl<C: Cluster> Round<'_, C> {
    pub async fn run(
        &self,
        tags: &[TagInfo],
        floors: &mut Floors,
        usage: &mut Usage,
        delays: &mut Delays,
    ) -> Result<(), Failure> {
        let releases: Vec<_> = tags.iter().flat_map(|info| self.needless_holds(info)).collect();
        for some in releases.chunks(MAX_OPERATION_TAGS) {
            self.cluster.call(self.shard, Command::Release(some.to_vec()).into()).await?;
        }
        let (remnants, mut trims) = (self.remnants(tags).await, Vec::new());

        let (mut partitions, mut outcome) = (Vec::new(), Ok(()));
        for some in tags.chunks(SEEKS_AT_ONCE) {
            let found = join_all(some.iter().map(|info| self.partition(info, floors))).await;
            outcome = outcome.and(self.first_failure(&found).await?);
            let mut once_compacted = Vec::new();
            for (info, found) in some.iter().zip(found) {
                match found {
                    Ok(None) if self.may_have_survivors(info) => once_compacted.push(info),
                    Ok(None) => trims.extend(self.trim_deleted(info)),
                    Ok(partition) => partitions.extend(partition),
                    Err(_) => trims.extend(self.trim_by_age(info)),
                }
            }
            let found = once_compacted.into_iter().map(|info| self.trim_once_compacted(info));
            let found = join_all(found).await;
            outcome = outcome.and(self.first_failure(&found).await?);
            trims.extend(found.into_iter().flatten().flatten());
        }
        // Tags are ordered by space first, so this brings each stream's partitions together.
        partitions.sort_by_key(|it| it.info.tag);
        // Another shard's trouble must not keep this one from trimming the rest.
        let arrivals = self.arrivals(tags, &mut usage.earlier_firsts).await;
        let mut arrivals = arrivals.inspect_err(|&it| outcome = Err(it)).unwrap_or_default();
        let kept = self.kept(&partitions, &arrivals);
        // The budgets are asked for after the listing, so that they are no older than what they cut.
        usage.report(self.cluster, self.catalog, self.shard, self.sizes(&kept)).await;
        let caps = self.size_caps(&kept, usage);
        let cap_of = |tag: Tag| caps.get(&tag.space()).copied().unwrap_or(u64::MAX);
        for some in arrivals.chunks_mut(SEEKS_AT_ONCE) {
            let trims = some.iter_mut().map(|it| self.trim_earlier_homes(cap_of(it.whole.tag), it));
            if let Err(failure) = try_join_all(trims).await {
                outcome = Err(failure);
                break;
            }
        }
        for stream in partitions.chunk_by_mut(|a, b| a.stream.space == b.stream.space) {
            let cap = cap_of(stream[0].info.tag);
            for some in stream.chunks_mut(SEEKS_AT_ONCE) {
                let found = join_all(some.iter_mut().map(|it| self.find_trim(it, cap))).await;
                outcome = outcome.and(self.first_failure(&found).await?);
                for (partition, found) in some.iter().zip(found) {
                    trims.extend(found.unwrap_or_else(|_| self.trim_by_age(partition.info)));
                }
            }
        }
        usage.note_trimmed(self.sizes(&self.kept(&partitions, &arrivals)));
        *floors = partitions
            .into_iter()
            .map(|it| (it.info.tag, (it.stream.retention, it.floor, it.ends, it.vacant)))
            .collect();
        let mut unnamed = Vec::from_iter(trims.iter_mut().filter(|(.., offset)| *offset == 0));
        let mut failed = Delays::new();
        for some in unnamed.chunks_mut(SEEKS_AT_ONCE) {
            let named = join_all(some.iter_mut().map(|trim| self.name_offset(trim))).await;
            outcome = outcome.and(self.first_failure(&named).await?);
            for ((tag, end, offset), _) in some.iter_mut().zip(named).filter(|it| it.1.is_err()) {
                let last = tags.iter().find(|it| it.tag == *tag).and_then(|it| it.last);
                let known = [last, delays.get(tag).copied()].into_iter().flatten();
                match known.clone().find(|it| it.stamp <= *end) {
                    Some(due) => (*end, *offset) = (due.stamp, due.end_offset()),
                    None => failed.extend(known.last().map(|it| (*tag, it))),
                }
            }
        }
        *delays = failed;
        trims.retain(|(tag, ..)| !delays.contains_key(tag));
        let heeds_leases = !trims.is_empty() && self.catalog.format() >= LEASE_FORMAT;
        let _gate = match self.cluster.sought_starts().filter(|_| heeds_leases) {
            Some(starts) => Some(starts.spare(self.shard, tags, &mut trims, Instant::now()).await),
            None => None,
        };
        trims.extend(remnants);
        trims.extend(tags.iter().filter_map(|info| self.trim_abandoned(info)));
        for some in trims.chunks(MAX_OPERATION_TAGS) {
            let expire = Command::Expire { version: self.catalog.version, trims: some.to_vec() };
            self.cluster.call(self.shard, expire.into()).await?;
        }
        outcome
    }

    /// A search fails if it runs into damage, which must not keep other partitions from being
    /// trimmed. So this itself fails only if the shard does not answer at all.
    async fn first_failure<T>(
        &self,
        results: &[Result<T, Failure>],
    ) -> Result<Result<(), Failure>, Failure> {
        let Some(&failure) = results.iter().find_map(|it| it.as_ref().err()) else {
            return Ok(Ok(()));
        };
        self.cluster.call(self.shard, Query::Time.into()).await?;
        Ok(Err(failure))
    }

    /// The stream that a tag is a partition of. This shard may not have been told of changes that were
    /// made before the partition came, so there is none until the catalog knows that it has.
    fn stream_of(&self, tag: Tag) -> Option<&Stream> {
        let stream = self.catalog.stream_in(tag.space())?;
        (stream.tag(tag.index()) == Some(tag) && self.catalog.has_been_on(tag, self.shard))
            .then_some(stream)
    }

    /// A search passes over slices that were compacted, and a trim up to what it finds would end their
    /// survivors. So such a partition is not trimmed here by its size, and the cleaner sees to that.
    fn may_have_survivors(&self, info: &TagInfo) -> bool {
        self.stream_of(info.tag).is_some_and(|it| it.cleanup.was_ever_compacted)
    }

    /// The trim that needs no search.
    fn trim_by_age(&self, info: &TagInfo) -> Option<Trim> {
        let stream = self.stream_of(info.tag).filter(|it| it.cleanup.deletes())?;
        let end = self.expired[&stream.retention.ms?].min(info.last?.stamp);
        Some((info.tag, self.allowed_end(stream, info, end)?, 0))
    }

    /// The trim for a partition whose first offset has been raised beyond all of its slices.
    fn trim_deleted(&self, info: &TagInfo) -> Option<Trim> {
        self.trim_if_deleted(info, info.last?)
    }

    /// The trim through `last`, if all of that is below the partition's first offset.
    fn trim_if_deleted(&self, info: &TagInfo, last: SliceMeta) -> Option<Trim> {
        let last = Some(last).filter(|it| it.end_offset() <= info.expired_below)?;
        let end = self.allowed_end(self.stream_of(info.tag)?, info, last.stamp)?;
        Some((info.tag, end, if end == last.stamp { last.end_offset() } else { 0 }))
    }

    /// The trim for a partition that [may have survivors](Self::may_have_survivors). If none is due by age, it takes the
    /// slices below the first offset, which was raised without a trim if a consumer had just been told the old one.
    /// That ends no survivors that anyone could read.
    async fn trim_once_compacted(&self, info: &TagInfo) -> Result<Option<Trim>, Failure> {
        let by_age = self.trim_by_age(info);
        let may_have_hidden_slices = info.expired_below > info.arrival_offset
            && info.last.is_some_and(|last| last.stamp > info.trimmed)
            && info.live_survivors().is_none()
            && self.is_resident(info);
        if by_age.is_some() || !may_have_hidden_slices {
            return Ok(by_age);
        }
        let last_hidden = self.seek(info.tag, Seek::Offset(info.expired_below - 1)).await?;
        Ok(last_hidden.and_then(|it| self.trim_if_deleted(info, it)))
    }

    async fn seek(&self, tag: Tag, seek: Seek) -> Result<Option<SliceMeta>, Failure> {
        self.find(self.shard, Query::Seek(tag, seek)).await
    }

    async fn find(&self, shard: ShardId, query: Query) -> Result<Option<SliceMeta>, Failure> {
        match self.cluster.call(shard, query.into()).await? {
            Answer::Found(mark) => Ok(mark),
            _ => Err(Failure::Unknown),
        }
    }

    /// How soon to look at a tag again although this shard has not changed, if that can matter.
    pub fn pause(&self, info: &TagInfo) -> Option<Duration> {
        let last = info.last.filter(|last| last.stamp > info.trimmed)?;
        let limit = self.catalog.stream_in(info.tag.space()).and_then(|it| it.retention.ms);
        let limit = limit.filter(|ms| last.stamp > self.expired[ms]).map(Duration::from_millis);
        let by_age = limit.map(|limit| limit / AGE_PRECISION);
        by_age.into_iter().chain(info.moved_to.map(|_| REMNANT_PAUSE)).min()
    }

    /// The trims for tags that have left, and have been trimmed since on their later homes.
    async fn remnants(&self, tags: &[TagInfo]) -> Vec<Trim> {
        let left = Vec::from_iter(tags.iter().filter(|it| it.moved_to.is_some()).map(|it| it.tag));
        // Another shard's trouble must not keep this one from trimming the rest.
        let wholes = self.cluster.survey(&left).await.unwrap_or_default();
        let here = |tag| tags.binary_search_by_key(&tag, |it| it.tag).map(|at| tags[at].trimmed);
        let overtaken = wholes.iter().filter(|it| here(it.tag).is_ok_and(|here| here < it.trimmed));
        let mut overtaken = Vec::from_iter(overtaken);
        // Compacted slices are needed again if a recovery goes on from a replica that lacks their copy.
        let copy_home = |whole: &TagInfo| whole.live_survivors().map(|it| it.tag.anchor());
        for home in BTreeSet::from_iter(overtaken.iter().filter_map(|it| copy_home(it))) {
            let answer = self.cluster.call(home, Query::OnEveryReplica.into()).await;
            if answer != Ok(Answer::OnEveryReplica(true)) {
                overtaken.retain(|it| copy_home(it) != Some(home));
            }
        }
        overtaken.into_iter().map(|it| (it.tag, it.trimmed, 0)).collect()
    }

    /// The trim that empties a tag of a job's earlier generation.
    fn trim_abandoned(&self, info: &TagInfo) -> Option<Trim> {
        let last = info.last.filter(|last| last.stamp > info.trimmed)?;
        self.catalog.is_abandoned(info.tag).then_some((info.tag, last.stamp, 0))
    }

    fn needless_holds(&self, info: &TagInfo) -> Vec<(HolderId, Tag)> {
        let is_abandoned = !info.holds.is_empty() && self.catalog.is_abandoned(info.tag);
        let needless = |holder| is_abandoned || self.catalog.is_removed(JobId::of_holder(holder));
        info.holds.iter().filter(|it| needless(it.0)).map(|it| (it.0, info.tag)).collect()
    }

    async fn partition<'a>(
        &'a self,
        info: &'a TagInfo,
        floors: &Floors,
    ) -> Result<Option<Partition<'a>>, Failure> {
        let (Some(stream), Some(last)) = (self.stream_of(info.tag), info.last) else {
            return Ok(None);
        };
        if self.may_have_survivors(info) {
            return Ok(None);
        }
        let known = floors.get(&info.tag).filter(|(policy, ..)| *policy == stream.retention);
        // Others trim too. Under a limit on the whole stream, a floor that has fallen behind them would
        // count bytes that are gone against the other partitions.
        let is_gone =
            |it: &SliceMeta| it.stamp <= info.trimmed || it.end_offset() <= info.expired_below;
        let is_stale = |it: &SliceMeta| stream.retention.stream_bytes.is_some() && is_gone(it);
        let floor = match known.map(|it| it.1).filter(|it| !is_stale(it)) {
            None => self.first_floor(info).await?,
            floor => floor,
        };
        let (ends, vacant) = known.map(|it| (it.2.clone(), it.3.clone())).unwrap_or_default();
        Ok(floor.map(|floor| Partition { stream, info, last, floor, ends, vacant }))
    }

    /// The first slice here that has not been deleted.
    async fn first_floor(&self, info: &TagInfo) -> Result<Option<SliceMeta>, Failure> {
        let start = Some(info.expired_below).filter(|&it| it > info.arrival_offset);
        let first =
            self.seek(info.tag, start.map_or(Seek::Stamp(Stamp::ZERO), Seek::Offset)).await?;
        Ok(first.or(info.first_lost.and(info.last)).map(|first| {
            match start.is_some_and(|start| first.offset <= info.gaps.skip(start)) {
                true => first,
                // Slices before it may have been given up, which is no reason for a trim.
                false => SliceMeta { offset: info.arrival_offset, ..first },
            }
        }))
    }

    fn kept(&self, partitions: &[Partition], arrivals: &[Arrival]) -> Kept {
        let residents = partitions.iter().filter(|it| self.is_resident(it.info));
        // If another leader has trimmed meanwhile, a floor can lie beyond the listing.
        let size = |info: &TagInfo, first: SliceMeta| {
            (info.tag, info.total_bytes.saturating_sub(first.bytes_before))
        };
        let here = residents.map(|it| size(it.info, it.floor));
        here.chain(arrivals.iter().map(|it| size(&it.whole, it.first))).collect()
    }

    /// Each stream, with the sizes of its partitions.
    fn by_stream(&self, kept: &Kept) -> impl Iterator<Item = (&Stream, Vec<u64>)> {
        let mut sizes = BTreeMap::<u32, Vec<u64>>::new();
        kept.iter().for_each(|(tag, &bytes)| sizes.entry(tag.space()).or_default().push(bytes));
        sizes.into_iter().filter_map(|(space, it)| Some((&**self.catalog.stream_in(space)?, it)))
    }

    /// For each stream's space, the most that any of its partitions may keep.
    fn size_caps(&self, kept: &Kept, usage: &Usage) -> BTreeMap<u32, u64> {
        let cap = |(&Stream { retention, space, .. }, sizes): (&Stream, Vec<u64>)| {
            let share = retention.stream_bytes.map(|limit| {
                let sizes = sizes.into_iter().map(|bytes| (bytes, 1));
                level(sizes.collect(), usage.budget(space).unwrap_or(limit))
            });
            Some((space, share.into_iter().chain(retention.partition_bytes).min()?))
        };
        self.by_stream(kept).filter_map(cap).collect()
    }

    /// What this shard keeps of each stream whose limit it shares with other shards.
    fn sizes(&self, kept: &Kept) -> Vec<StreamSize> {
        let size = |(stream, sizes): (&Stream, Vec<u64>)| {
            let (space, limit) = (stream.space, stream.retention.stream_bytes?);
            let (bytes, partitions) = (sizes.iter().sum(), sizes.len() as u32);
            let homes = stream.tags().flat_map(|tag| self.catalog.home(tag).0.to_le_bytes());
            let homes =
                crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &Vec::from_iter(homes));
            let groups = group(sizes);
            let is_shared = stream.tags().any(|tag| self.catalog.home(tag) != self.shard);
            is_shared.then_some(StreamSize { space, limit, bytes, partitions, groups, homes })
        };
        self.by_stream(kept).filter_map(size).collect()
    }

    /// Whether the shard and the catalog agree that a partition lives here.
    fn is_resident(&self, info: &TagInfo) -> bool {
        info.moved_to.is_none() && self.catalog.home(info.tag) == self.shard
    }

    async fn find_trim(
        &self,
        partition: &mut Partition<'_>,
        cap: u64,
    ) -> Result<Option<Trim>, Failure> {
        let due = self.raise_floor(partition, cap).await?;
        let due = self.stop_at_last_deleted(partition, due).await?;
        let Partition { stream, info, last, floor, ends, .. } = &*partition;
        let Some(end) = self.allowed_end(stream, info, due) else { return Ok(None) };
        let offset = match [last].into_iter().chain(ends.front()).find(|it| it.stamp == end) {
            Some(mark) => mark.end_offset(),
            None if floor.stamp == end.plus(1) => floor.offset,
            None => 0,
        };
        Ok(Some((info.tag, end, offset)))
    }

    /// Shortens a trim that would only remove what is deleted already, so that it ends with the last such
    /// slice. A replay takes the trim point for the time of the last record that has gone.
    async fn stop_at_last_deleted(
        &self,
        Partition { info, floor, vacant, .. }: &mut Partition<'_>,
        due: Stamp,
    ) -> Result<Stamp, Failure> {
        let is_deleted = floor.offset <= info.gaps.skip(info.expired_below);
        if !is_deleted
            || due.plus(1) != floor.stamp
            || due <= info.trimmed
            || info.first_lost.is_some()
        {
            return Ok(due);
        }
        if vacant.end != floor.stamp {
            let last = self.find(self.shard, Query::LastThrough(info.tag, due)).await?;
            *vacant = last.map_or(info.trimmed, |it| it.stamp).plus(1)..floor.stamp;
        }
        Ok(vacant.start.previous())
    }

    /// Gives a trim the offset after the last slice that it removes. Damage beyond that is no hindrance.
    async fn name_offset(&self, (tag, end, offset): &mut Trim) -> Result<(), Failure> {
        let last = self.find(self.shard, Query::LastThrough(*tag, *end)).await?;
        *offset = last.map_or(0, |it| it.end_offset());
        Ok(())
    }

    /// Moves the floor past what is too old or too much, and returns the last stamp that may go.
    /// Size alone never takes a partition's last slice.
    async fn raise_floor(&self, partition: &mut Partition<'_>, cap: u64) -> Result<Stamp, Failure> {
        let expired = partition.stream.retention.ms.map_or(Stamp::ZERO, |ms| self.expired[&ms]);
        let aged = partition.last_expired_end(expired);
        let Partition { info, last, floor, .. } = partition;
        if last.stamp <= expired {
            *floor = *last;
            return Ok(last.stamp);
        }
        let cap = if self.is_resident(info) { cap } else { u64::MAX };
        let surplus = info.total_bytes.saturating_sub(cap).min(last.bytes_before);
        *floor = aged.filter(|it| it.stamp > floor.stamp).unwrap_or(*floor);
        // Searches pass over records that were given up. Trimmed early, they would pass for expired.
        // The listing knows what earlier rounds passed over, but a loss may have been accepted since.
        let mut maybe_lost = info.first_lost;
        let by_age = Seek::Stamp(expired.plus(1));
        let searches_by_age = aged.is_none() && !by_age.is_met_by(floor);
        if searches_by_age {
            *floor = self.seek_listed(info, by_age, *last).await?.unwrap_or(*floor);
            maybe_lost = Some(expired.plus(1));
        }
        let by_size = Seek::BytesBefore(surplus);
        if !by_size.is_met_by(floor) {
            let found = self.seek_listed(info, by_size, *last).await?.unwrap_or(*floor);
            maybe_lost = self.gap_before(info.tag, *floor, found).await?;
            *floor = found;
        } else if !searches_by_age
            && let Some(lost) = info.first_lost.filter(|&lost| lost < floor.stamp)
            && let Some(sound) = self.seek(info.tag, Seek::Stamp(lost)).await?
            && sound.stamp < floor.stamp
        {
            // An earlier round passed this slice too, but its trim failed or was held back.
            maybe_lost = self.gap_before(info.tag, sound, *floor).await?;
        }
        // A trim to just before the first slice here would end what earlier homes have.
        let end =
            if floor.offset == info.arrival_offset { Stamp::ZERO } else { floor.stamp.previous() };
        let end = maybe_lost.map_or(end, |lost| end.min(lost.previous().max(expired)));
        Ok(aged.map_or(end, |aged| aged.stamp.max(end)))
    }

    /// A search that stops at `last`. What came after the listing is left to the next round.
    /// It stops there too if the partition ends in a loss, where it finds nothing.
    async fn seek_listed(
        &self,
        info: &TagInfo,
        seek: Seek,
        last: SliceMeta,
    ) -> Result<Option<SliceMeta>, Failure> {
        let found = self.seek(info.tag, seek).await?.or(info.first_lost.map(|_| last));
        Ok(found.map(|it| if it.stamp < last.stamp { it } else { last }))
    }

    /// If the offsets just before `next` are missing, the stamp after the last slice before them.
    /// `before` is any earlier slice. Where none are missing, the first search of the bisection ends it.
    async fn gap_before(
        &self,
        tag: Tag,
        mut before: SliceMeta,
        next: SliceMeta,
    ) -> Result<Option<Stamp>, Failure> {
        let (mut missing_from, mut offset) = (next.offset, next.offset.saturating_sub(1));
        while before.end_offset() < missing_from {
            match self.seek(tag, Seek::Offset(offset)).await? {
                Some(found) if found.stamp < next.stamp => before = found,
                _ => missing_from = offset,
            }
            offset = before.end_offset().midpoint(missing_from);
        }
        Ok((before.end_offset() < next.offset).then_some(before.stamp.plus(1)))
    }

    /// How far to trim, given the holds, if that would change anything.
    fn allowed_end(&self, stream: &Stream, info: &TagInfo, end: Stamp) -> Option<Stamp> {
        Some(end.min(self.catalog.read_by_all(stream, info))).filter(|&end| end > info.trimmed)
    }
}

#[cfg(test)]
mod tests;
