//! Retention: each node trims the shards that it leads. It does no I/O but through a [`Cluster`].
//!
//! Streams are trimmed by age and size, but never past what a job still needs: the log clamps each
//! trim to the tag's holds, and an input that its job has not yet held is left alone. What belonged
//! to a deleted stream or a removed job is retired, so that a shard forgets its tags and writers.
//!
//! The node's catalog may be of any age. So each trim names the version that it follows from, and
//! the shard refuses it once it has been given a later [`CatalogPolicy`].
//!
//! What a tag left behind on an earlier home goes by age, or as soon as a later home has trimmed.
//! Its present home counts it towards limits on size.
//!
//! Each look at a shard is a Raft entry. So one on which nothing has changed is left alone, until
//! some of its records may have expired, or other shards need its room in a stream.

mod round;
mod sizes;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tagline_log::{
    Answer, CatalogPolicy, Command, Failure, NodeId, Operation, Query, ReplicaStatus, ShardId, Tag,
    TagInfo,
};
use tagline_metadata::protocol::{Reply, Request};
use tagline_metadata::{Catalog, SoughtStarts};

use round::{Delays, Floors, REMNANT_PAUSE, Round};
use sizes::Usage;

pub use sizes::Sizes;

/// The pause between two calls of [`Trimmer::round`].
pub const ROUND: Duration = Duration::from_secs(1);
/// A shard is looked at this often in any case. That is a little sooner than its leader would wake
/// it to log the time, so one entry does for both.
const LONGEST_PAUSE: Duration = Duration::from_secs(55);

/// Retention's way to the shards and to other nodes. Each method gives up after a while.
pub trait Cluster {
    /// As [`Client::call`](tagline_log::Client::call).
    fn call(
        &self,
        shard: ShardId,
        operation: Operation,
    ) -> impl Future<Output = Result<Answer, Failure>>;

    /// As [`Client::survey`](tagline_log::Client::survey).
    fn survey(&self, tags: &[Tag]) -> impl Future<Output = Result<Vec<TagInfo>, Failure>>;

    /// Puts a question to a node's agent.
    fn ask(&self, node: NodeId, request: &Request) -> impl Future<Output = Option<Reply>>;

    /// The records that this node's consumers are about to read, if it has any consumers.
    fn sought_starts(&self) -> Option<&SoughtStarts> {
        None
    }
}

/// Applies retention to one shard, for as long as this node leads it.
#[derive(Default)]
pub struct Trimmer {
    floors: Floors,
    usage: Usage,
    delays: Delays,
    /// The last policy that the shard took from this node.
    policy: CatalogPolicy,
    /// What the last complete round started from, and until when another would find nothing new.
    last_round: Option<(Versions, Duration)>,
    /// When announcements are next trimmed. That asks other shards, so few rounds do it.
    announcements_due: Duration,
}

/// Everything on this node that a round's outcome depends on, but time.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Versions {
    catalog: u64,
    term: u64,
    changed_index: u64,
}

impl Trimmer {
    /// Trims the replica's shard, unless there can be nothing to do.
    pub async fn round(
        &mut self,
        now: Duration,
        cluster: &impl Cluster,
        catalog: &Catalog,
        replica: &ReplicaStatus,
    ) -> Result<(), Failure> {
        let &ReplicaStatus { shard, term, changed_index, .. } = replica;
        let versions = Versions { catalog: catalog.version, term, changed_index };
        self.usage.term = term;
        if self.last_round.is_some_and(|(last, until)| last == versions && now < until)
            && !self.usage.is_squeezed(cluster, catalog, shard).await
        {
            return Ok(());
        }
        self.last_round = None;
        let pause = self.trim(now, cluster, catalog, shard).await?;
        self.last_round = Some((versions, now + pause));
        Ok(())
    }

    /// Says how long the next round can wait if nothing changes.
    ///
    /// Age is by the shard's uptime. By a wall clock, one jump ahead would delete what should be kept.
    async fn trim(
        &mut self,
        now: Duration,
        cluster: &impl Cluster,
        catalog: &Catalog,
        shard: ShardId,
    ) -> Result<Duration, Failure> {
        // The controller sends a policy only to the shards that a change concerns.
        let policy = catalog.policy(shard);
        self.policy.version = policy.version;
        if policy != self.policy {
            cluster.call(shard, Command::Enforce(policy.clone().into()).into()).await?;
            self.policy = policy;
        }
        let Answer::Tags(tags) = cluster.call(shard, Query::List.into()).await? else {
            return Err(Failure::Unknown);
        };
        let limits = tags.iter().filter_map(|it| catalog.stream_in(it.tag.space())?.retention.ms);
        let older_than = |ms| async move {
            match cluster.call(shard, Query::OlderThan(ms).into()).await? {
                Answer::Aged(stamp) => Ok((ms, stamp)),
                _ => Err(Failure::Unknown),
            }
        };
        let expired = try_join_all(BTreeSet::from_iter(limits).into_iter().map(older_than)).await?;
        let round = Round { cluster, catalog, shard, expired: expired.into_iter().collect() };
        round.run(&tags, &mut self.floors, &mut self.usage, &mut self.delays).await?;
        if now >= self.announcements_due {
            self.announcements_due = now + LONGEST_PAUSE;
            round.trim_announcements(&tags).await?;
        }
        if cluster.sought_starts().is_some_and(|it| it.is_sparing(shard)) {
            return Ok(Duration::ZERO);
        }
        let longest =
            if self.usage.earlier_firsts.is_empty() { LONGEST_PAUSE } else { REMNANT_PAUSE };
        Ok(tags.iter().filter_map(|info| round.pause(info)).fold(longest, Duration::min))
    }
}
