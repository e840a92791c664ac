//! The cleaner: each node compacts the partitions of the shards that it leads, one at a time.
//!
//! It keeps nothing that matters. The shard judges every step, so a cleaner that was deposed, or that
//! has an old catalog, can only waste its own work or another's. It never passes a record that a job has
//! yet to read.

mod pass;
mod plan;

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{
    Answer, Command, Failure, MAX_OPERATION_TAGS, Query, ReplicaStatus, ShardId, SliceMeta, Stamp,
    Survivors, Tag, TagInfo,
};
use tagline_metadata::{Catalog, Stream};

use crate::log::{describe, survey};
use crate::{Error, Index, Log};

/// A shard on which nothing changes is looked at this often, as by retention.
const LONGEST_PAUSE: Duration = Duration::from_secs(55);
/// The same while it has the survivors of a partition that has left.
const REMNANT_PAUSE: Duration = Duration::from_secs(5);
/// On such a shard, what waits for an age may be late by one part in this many.
const AGE_PRECISION: u32 = 8;
/// A partition that keeps failing is left out of up to two to the power of this many rounds.
const MAX_BACKOFF: u32 = 6;

/// Sizes and times that only tests change.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A chunk ends once it has this much, before compression.
    pub chunk_bytes: usize,
    /// Records share a batch up to this size, before compression.
    pub batch_bytes: usize,
    /// The memory for the keys of one pass. Later records wait for the next.
    pub key_bytes: usize,
    /// Less than this much is compacted only once it is `small_wait_ms` old.
    pub small_bytes: u64,
    /// See `small_bytes`.
    pub small_wait_ms: u64,
    /// No younger record is compacted, so that a consumer that keeps up sees every one.
    pub min_lag_ms: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            chunk_bytes: 512 << 10,
            batch_bytes: 64 << 10,
            key_bytes: 128 << 20,
            small_bytes: 64 << 10,
            small_wait_ms: 10_000,
            min_lag_ms: 1000,
        }
    }
}

/// Compacts one shard's partitions, for as long as this node leads it.
pub struct Cleaner {
    tuning: Tuning,
    /// That of its last fence.
    token: u64,
    partitions: BTreeMap<Tag, Known>,
    /// The catalog's version and the shard's term and last change when the last round that left nothing
    /// undone began, and until when another would find nothing new.
    last_round: Option<([u64; 3], Duration)>,
}

/// What spares a round from asking about a partition again.
#[derive(Default)]
struct Known {
    index: Option<(Survivors, Index)>,
    first_dirty: Option<SliceMeta>,
    failures: u32,
    rounds_to_skip: u32,
}

/// One look at one shard.
struct Round<'a, L> {
    log: &'a L,
    /// The catalog as the round began.
    catalog: &'a Catalog,
    shard: ShardId,
    tuning: Tuning,
    token: &'a mut u64,
    /// For each age that was asked about, in milliseconds, the stamp through which records have it.
    ages: BTreeMap<u64, Stamp>,
    /// Those that were found to have a replica that lags.
    lagging_shards: Vec<ShardId>,
    /// How long the next round can wait if nothing changes.
    pause: Duration,
}

impl Cleaner {
    /// No two cleaners of a cluster may have the same `seed`.
    pub fn new(tuning: Tuning, seed: u64) -> Self {
        Self { tuning, token: seed, partitions: BTreeMap::new(), last_round: None }
    }

    /// Compacts those partitions of the replica's shard that are due.
    pub async fn round(
        &mut self,
        now: Duration,
        log: &impl Log,
        newest_catalog: &impl Fn() -> Catalog,
        replica: &ReplicaStatus,
    ) -> Result<(), Failure> {
        let catalog = &newest_catalog();
        let (shard, versions) =
            (replica.shard, [catalog.version, replica.term, replica.changed_index]);
        if self.last_round.is_some_and(|(last, until)| last == versions && now < until) {
            return Ok(());
        }
        let (tuning, token, ages) = (self.tuning, &mut self.token, BTreeMap::new());
        let mut round = Round {
            log,
            catalog,
            shard,
            tuning,
            token,
            ages,
            lagging_shards: Vec::new(),
            pause: LONGEST_PAUSE,
        };
        self.partitions.retain(|tag, _| catalog.stream_in(tag.space()).is_some());
        let streams = catalog.streams.values().filter(|it| it.cleanup.was_ever_compacted);
        let partitions = streams.flat_map(|stream| stream.tags().map(move |tag| (stream, tag)));
        let partitions = Vec::from_iter(partitions.filter(|it| catalog.has_been_on(it.1, shard)));
        for some in partitions.chunks(MAX_OPERATION_TAGS / 30) {
            let tags = some.iter().flat_map(|&(stream, tag)| {
                [tag].into_iter().chain(stream.survivor_tags(tag.index(), shard))
            });
            let infos = describe(log, shard, tags.collect()).await?;
            for (&(stream, tag), infos) in some.iter().zip(infos.as_chunks().0) {
                let known = self.partitions.entry(tag).or_default();
                if known.rounds_to_skip > 0 {
                    known.rounds_to_skip -= 1;
                } else if let Err(error) = round.clean(stream, infos, known, newest_catalog).await {
                    known.rounds_to_skip = (1 << known.failures) - 1;
                    known.failures = MAX_BACKOFF.min(known.failures + 1);
                    let (stream, partition) = (&stream.name, tag.index());
                    match known.failures {
                        MAX_BACKOFF => {
                            tracing::warn!(stream, partition, %error, "compaction keeps failing")
                        }
                        _ => {
                            tracing::info!(stream, partition, %error, "compaction will be tried again")
                        }
                    }
                } else {
                    known.failures = 0;
                }
                if known.failures > 0 {
                    round.pause = Duration::ZERO;
                }
            }
        }
        self.last_round = Some((versions, now + round.pause));
        Ok(())
    }
}

impl<L: Log> Round<'_, L> {
    /// `here` is this shard's state of a partition, and `copies` that of its two tags for survivors.
    async fn clean(
        &mut self,
        stream: &Stream,
        [here, copies @ ..]: &[TagInfo; 3],
        known: &mut Known,
        newest_catalog: &impl Fn() -> Catalog,
    ) -> Result<(), Error> {
        let has_left = here.moved_to.is_some();
        let copies = copies
            .iter()
            .filter_map(|it| Some((it, it.last.filter(|last| last.stamp > it.trimmed)?)));
        if has_left && copies.clone().next().is_none() {
            return Ok(());
        }
        let whole = match has_left || here.tag.anchor() != self.shard {
            true => &survey(self.log, here.tag).await?,
            false => here,
        };
        if has_left {
            self.pause = self.pause.min(REMNANT_PAUSE);
            if !self.is_copy_safe(whole).await? {
                return Ok(());
            }
        }
        for (copy, last) in copies {
            let is_in_use = whole.survivors.as_ref().is_some_and(|it| it.tag == copy.tag);
            // A partition never returns, so nothing here can come into use again.
            if has_left && !is_in_use {
                self.call(Command::Release(vec![(Survivors::HOLDER, copy.tag)])).await?;
            }
            // What an interrupted pass has left. If it has come into use since, it is held.
            if !is_in_use {
                self.call(Command::Trim(vec![(copy.tag, last.stamp)])).await?;
            }
        }
        // This shard may not have been told of changes that were made before the partition came.
        let is_resident = !has_left && self.catalog.home(here.tag) == self.shard;
        if is_resident
            && let Some(plan) = self.plan(stream, here, whole, known).await?
            && let Some(copy) = self.pass(stream, whole, plan).await?
        {
            self.switch(&newest_catalog(), stream, here, whole, copy).await?;
        }
        Ok(())
    }

    /// Whether a partition that has left can do without this shard's copy. A recovery may take its next home
    /// back to what any one replica has, and it would then need this one again.
    async fn is_copy_safe(&mut self, whole: &TagInfo) -> Result<bool, Failure> {
        let Some(home) = whole.live_survivors().map(|it| it.tag.anchor()) else { return Ok(true) };
        if home != self.shard && !self.lagging_shards.contains(&home) {
            let answer = self.log.call(home, Query::OnEveryReplica.into()).await?;
            self.lagging_shards.extend((answer != Answer::OnEveryReplica(true)).then_some(home));
        }
        Ok(!self.lagging_shards.contains(&home))
    }

    async fn call(&self, command: Command) -> Result<Answer, Failure> {
        self.log.call(self.shard, command.into()).await
    }

    /// The stamp through which records have reached an age. Asking means that something waits for it.
    async fn older_than(&mut self, age_ms: u64) -> Result<Stamp, Failure> {
        self.pause = self.pause.min(Duration::from_millis(age_ms) / AGE_PRECISION);
        if let Some(&stamp) = self.ages.get(&age_ms) {
            return Ok(stamp);
        }
        match self.log.call(self.shard, Query::OlderThan(age_ms).into()).await? {
            Answer::Aged(stamp) => Ok(*self.ages.entry(age_ms).or_insert(stamp)),
            _ => Err(Failure::Unknown),
        }
    }
}
