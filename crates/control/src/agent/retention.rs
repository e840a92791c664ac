//! Retention: each node trims the shards that it leads.
//!
//! Streams are trimmed by age and size, but never past what a job still needs: the log clamps each
//! trim to the tag's holds, and an input that its job has not yet held is left alone. What belonged
//! to a deleted stream or a removed job is retired, so that a shard forgets its tags and writers.
//! A catalog that is out of date misses deletions, and never invents one.
//!
//! What a tag left behind on an earlier home goes by age, or as soon as a later home has trimmed.
//!
//! Each look at a shard is a Raft entry. So one on which nothing has changed is left alone, until
//! enough time has passed for some of its records to have expired.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tagline_log::{
    Client, Command, Failure, HolderId, Mark, NodeId, Seek, ShardId, Spaces, Stamp, Tag, TagInfo,
};
use tokio::sync::watch;
use tokio::time::Instant;

use super::Leading;
use crate::{Access, Catalog, JobId, Retention, Stream};

const ROUND: Duration = Duration::from_secs(1);
/// On a shard that does not change, records may outlive their limit by one part in this many. The
/// log knows their ages no better.
const AGE_PRECISION: u32 = 32;
/// How often such a shard is looked at while it has slices of tags that have left.
const REMNANT_PAUSE: Duration = Duration::from_secs(5);
/// It is looked at this often in any case. That is a little sooner than its leader would wake it to
/// log the time, so one entry does for both.
const LONGEST_PAUSE: Duration = Duration::from_secs(55);
/// How many searches one shard is given at once.
const SEEKS_AT_ONCE: usize = 128;
/// A partition that is kept for no more than this many rounds is trimmed by its
/// [`Partition::ends`].
const REMEMBERED_ROUNDS: u32 = 64;

/// For each tag, the first slice that a policy keeps. It only moves forward, so most rounds can
/// tell from it that there is nothing to search for. With it go the [`Partition::ends`].
type Floors = BTreeMap<Tag, (Retention, Mark, VecDeque<Mark>)>;

/// What is remembered of a shard while this node leads it.
#[derive(Default)]
struct Memory {
    floors: Floors,
    retired: Spaces,
    removed_jobs: Spaces,
    /// What the last complete round started from, and until when another would find nothing new.
    last_round: Option<(Versions, Instant)>,
}

/// Everything but time that a round's outcome depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Versions {
    catalog: u64,
    term: u64,
    changed_index: u64,
}

pub(super) async fn enforce(
    client: Client,
    me: NodeId,
    catalog: watch::Receiver<Catalog>,
    leading: Leading,
) {
    let client = client.with_patience(3 * ROUND);
    let mut shards: BTreeMap<ShardId, Memory> = BTreeMap::new();
    loop {
        tokio::time::sleep(ROUND).await;
        let (catalog, led) = (catalog.borrow().clone(), leading.borrow().clone());
        let data = catalog.data_shards().into_iter().filter(|shard| led.contains_key(shard));
        shards = data.map(|shard| (shard, shards.remove(&shard).unwrap_or_default())).collect();
        let Ok(status) = client.status(me).await else { continue };
        let (client, catalog, replicas) = (&client, &catalog, &status.replicas);
        let rounds = shards.iter_mut().map(|(&shard, memory)| async move {
            let Some(replica) = replicas.iter().find(|it| it.shard == shard) else { return };
            let (term, changed_index) = (replica.term, replica.changed_index);
            let (versions, now) =
                (Versions { catalog: catalog.version, term, changed_index }, Instant::now());
            if memory.last_round.is_some_and(|(last, until)| last == versions && now < until) {
                return;
            }
            match trim_shard(client, catalog, shard, memory).await {
                Ok(pause) => memory.last_round = Some((versions, now + pause)),
                Err(failure) => {
                    tracing::debug!(%shard, %failure, "retention waits for the next round")
                }
            }
        });
        join_all(rounds).await;
    }
}

/// Makes one round, and says how long the next can wait if nothing changes.
///
/// Age is by the shard's uptime. By a wall clock, one jump ahead would delete what should be kept.
async fn trim_shard(
    client: &Client,
    catalog: &Catalog,
    shard: ShardId,
    Memory { floors, retired, removed_jobs, .. }: &mut Memory,
) -> Result<Duration, Failure> {
    let dead = catalog.dead_spaces();
    if dead != *retired {
        client.call(shard, Command::Retire(dead.clone())).await?;
        *retired = dead;
    }
    let removed = catalog.removed_jobs();
    if removed != *removed_jobs {
        client.call(shard, Command::RetireWriters(removed.clone())).await?;
        *removed_jobs = removed;
    }
    let tags = client.list(shard).await?;
    let limits = tags.iter().filter_map(|info| catalog.stream_in(info.tag.space())?.retention.ms);
    let limits = BTreeSet::from_iter(limits);
    let stamps = try_join_all(limits.iter().map(|&ms| client.older_than(shard, ms))).await?;
    let expired = limits.into_iter().zip(stamps).collect();
    let round = Round { client, catalog, shard, expired };
    round.run(&tags, floors).await?;
    Ok(tags.iter().filter_map(|info| round.pause(info)).fold(LONGEST_PAUSE, Duration::min))
}

/// One look at one shard.
struct Round<'a> {
    client: &'a Client,
    catalog: &'a Catalog,
    shard: ShardId,
    /// For each limit on age, in milliseconds, the stamp through which records have reached it.
    expired: BTreeMap<u64, Stamp>,
}

/// A partition that has slices.
struct Partition<'a> {
    stream: &'a Stream,
    info: &'a TagInfo,
    last: Mark,
    floor: Mark,
    /// Its last slice in each recent round, oldest first. One of them soon marks what has grown too
    /// old, to within a round, which spares a search on disk for every partition in every round.
    ends: VecDeque<Mark>,
}

impl Partition<'_> {
    /// Notes where it ends now, and gives the last end that is at or below `expired`.
    fn last_expired_end(&mut self, expired: Stamp) -> Option<Mark> {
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

impl Round<'_> {
    async fn run(&self, tags: &[TagInfo], floors: &mut Floors) -> Result<(), Failure> {
        let releases: Vec<_> = tags.iter().flat_map(|info| self.needless_holds(info)).collect();
        self.client.release(self.shard, &releases).await?;
        let mut trims = self.remnants(tags).await;

        let mut partitions = Vec::new();
        for some in tags.chunks(SEEKS_AT_ONCE) {
            let found = try_join_all(some.iter().map(|info| self.partition(info, floors))).await?;
            partitions.extend(found.into_iter().flatten());
        }
        // Tags are ordered by space first, so this brings each stream's partitions together.
        partitions.sort_by_key(|it| it.info.tag);
        for stream in partitions.chunk_by_mut(|a, b| a.stream.space == b.stream.space) {
            let cap = self.size_cap(stream);
            for some in stream.chunks_mut(SEEKS_AT_ONCE) {
                let ends =
                    try_join_all(some.iter_mut().map(|it| self.raise_floor(it, cap))).await?;
                trims.extend(some.iter().zip(ends).filter_map(|(it, end)| self.trim(it, end)));
            }
        }
        *floors = partitions
            .into_iter()
            .map(|it| (it.info.tag, (it.stream.retention, it.floor, it.ends)))
            .collect();
        self.client.trim_on(self.shard, &trims).await
    }

    /// How soon to look at a tag again although this shard has not changed, if that can matter.
    fn pause(&self, info: &TagInfo) -> Option<Duration> {
        let last = info.last.filter(|last| last.stamp > info.trimmed)?;
        let limit = self.catalog.stream_in(info.tag.space()).and_then(|it| it.retention.ms);
        let limit = limit.filter(|ms| last.stamp > self.expired[ms]).map(Duration::from_millis);
        let by_age = limit.map(|limit| limit / AGE_PRECISION);
        by_age.into_iter().chain(info.moved_to.map(|_| REMNANT_PAUSE)).min()
    }

    /// The trims for tags that have left, and have been trimmed since on their later homes.
    async fn remnants(&self, tags: &[TagInfo]) -> Vec<(Tag, Stamp)> {
        let left = Vec::from_iter(tags.iter().filter(|it| it.moved_to.is_some()).map(|it| it.tag));
        // Another shard's trouble must not keep this one from trimming the rest.
        let wholes = self.client.with_patience(ROUND).survey(&left).await.unwrap_or_default();
        let here = |tag| tags.binary_search_by_key(&tag, |it| it.tag).map(|at| tags[at].trimmed);
        let overtaken = wholes.iter().filter(|it| here(it.tag).is_ok_and(|here| here < it.trimmed));
        overtaken.map(|it| (it.tag, it.trimmed)).collect()
    }

    fn needless_holds(&self, info: &TagInfo) -> Vec<(HolderId, Tag)> {
        let needless = |holder| self.catalog.is_removed(JobId::of_holder(holder));
        info.holds.iter().filter(|it| needless(it.0)).map(|it| (it.0, info.tag)).collect()
    }

    async fn partition<'a>(
        &'a self,
        info: &'a TagInfo,
        floors: &Floors,
    ) -> Result<Option<Partition<'a>>, Failure> {
        let (Some(stream), Some(last)) = (self.catalog.stream_in(info.tag.space()), info.last)
        else {
            return Ok(None);
        };
        let (floor, ends) = match floors.get(&info.tag) {
            Some((policy, floor, ends)) if *policy == stream.retention => {
                (Some(*floor), ends.clone())
            }
            _ => (
                self.client.seek(self.shard, info.tag, Seek::Stamp(Stamp::ZERO)).await?,
                VecDeque::new(),
            ),
        };
        Ok(floor.map(|floor| Partition { stream, info, last, floor, ends }))
    }

    /// The most that any of these partitions, all of one stream, may keep.
    fn size_cap(&self, partitions: &[Partition]) -> u64 {
        let stream @ Stream { retention, homes, .. } = partitions[0].stream;
        let share = retention.stream_bytes.map(|bytes| {
            let here = stream.tags().filter(|&tag| self.catalog.home(tag) == self.shard).count();
            let residents = partitions.iter().filter(|it| self.is_resident(it.info));
            // If another leader has trimmed meanwhile, a floor can lie beyond the listing.
            let size = |it: &Partition| it.info.total_bytes.saturating_sub(it.floor.bytes_before);
            let sizes = residents.map(size);
            level(sizes.collect(), (bytes / homes.len() as u64).saturating_mul(here as u64))
        });
        share.into_iter().chain(retention.partition_bytes).min().unwrap_or(u64::MAX)
    }

    /// Whether the shard and the catalog agree that a partition lives here.
    fn is_resident(&self, info: &TagInfo) -> bool {
        info.moved_to.is_none() && self.catalog.home(info.tag) == self.shard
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
        let by_age = aged.is_none().then_some(Seek::Stamp(expired.plus(1)));
        for limit in by_age.into_iter().chain([Seek::BytesBefore(surplus)]) {
            if !limit.is_met_by(floor)
                && let Some(found) = self.client.seek(self.shard, info.tag, limit).await?
            {
                // What came after the listing is left to the next round.
                *floor = if found.stamp < last.stamp { found } else { *last };
            }
        }
        // A trim to just before the first slice here would end what earlier homes have.
        let end =
            if floor.offset == info.arrival_offset { Stamp::ZERO } else { floor.stamp.previous() };
        Ok(aged.map_or(end, |aged| aged.stamp.max(end)))
    }

    /// The trim to ask for, if it would change anything.
    fn trim(&self, Partition { stream, info, .. }: &Partition, end: Stamp) -> Option<(Tag, Stamp)> {
        let end = info.holds.iter().map(|&(_, above)| above).fold(end, Stamp::min);
        let holds = |job| info.holds.iter().any(|&(holder, _)| JobId::of_holder(holder) == job);
        let mut readers = self.catalog.users(stream).filter(|&(_, access)| access == Access::Read);
        (end > info.trimmed && readers.all(|(job, _)| holds(job.id))).then_some((info.tag, end))
    }
}

/// The greatest size to which the larger of `sizes` can be cut for all to fit in `budget`.
fn level(mut sizes: Vec<u64>, mut budget: u64) -> u64 {
    sizes.sort_unstable();
    for (left, size) in (1..=sizes.len() as u64).rev().zip(sizes) {
        if size > budget / left {
            return budget / left;
        }
        budget -= size;
    }
    u64::MAX
}

#[cfg(test)]
mod tests {
    use super::level;

    #[test]
    fn a_hot_partition_may_use_what_the_cold_ones_leave() {
        assert_eq!(level(vec![5, 500, 5], 100), 90);
        assert_eq!(level(vec![70, 500, 10], 100), 45);
        assert_eq!(level(vec![5, 90, 5], 100), u64::MAX);
    }
}
