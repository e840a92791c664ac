//! Streams: named sets of partitions, which Kafka clients see as topics.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, ShardId, Tag, VariantSince};
use tagline_schema::BareType;

use crate::{Cleanup, CleanupPolicy, JobId};

/// The most partitions that one stream can have.
pub const MAX_PARTITIONS: u32 = 100_000;
/// A partition's two tags for survivors have its index plus once and twice this.
const SURVIVORS_INDEX: u32 = 1 << 17;

/// A stream. Partition `i` is the local tag with index `i` in the stream's space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    /// Its name.
    pub name: String,
    /// Never used again, so it also tells a stream from an earlier one of the same name.
    pub space: u32,
    /// Each partition's first shard. [`Catalog::home`](crate::Catalog::home) says where it is now.
    pub homes: Vec<ShardId>,
    /// How much of it is kept.
    pub retention: Retention,
    /// The largest batch that a client may write, if that is less than usual.
    pub max_batch_bytes: Option<u32>,
    /// The job whose output it is. Clients may read such a stream, but not write it.
    pub owner: Option<JobId>,
    /// The name of the removed job whose results it may hold. A new job would write them again.
    pub former_owner: Option<String>,
    /// Whether a user has set [`Retention::stream_bytes`], which is otherwise a default.
    #[serde(with = "FieldSince::<19>")]
    pub is_size_asked_for: bool,
    /// Whether and when it is compacted.
    #[serde(with = "FieldSince::<19>")]
    pub cleanup: Cleanup,
    /// Whether the timestamps of Kafka's producers are replaced by the node's time: `LogAppendTime`.
    #[serde(with = "FieldSince::<19>")]
    pub has_append_time: bool,
    /// Kafka settings that have no effect here. They are kept for the tools that read them back.
    /// Any other setting that a Kafka client made is listed too, with an empty value.
    #[serde(with = "FieldSince::<19>")]
    pub inert_settings: BTreeMap<String, String>,
    /// The type of its Protobuf values that do not name their schema.
    #[serde(with = "FieldSince::<22>")]
    pub bare_type: Option<BareType>,
    /// The names, without their schemas, of the tables to which removed sinks have appended it.
    #[serde(with = "FieldSince::<23>")]
    pub filled_tables: BTreeSet<String>,
}

impl Stream {
    pub(crate) fn new(name: &str, space: u32, homes: Vec<ShardId>, retention: Retention) -> Self {
        let (max_batch_bytes, owner, former_owner) = (None, None, None);
        Self {
            name: name.into(),
            space,
            homes,
            retention,
            max_batch_bytes,
            owner,
            former_owner,
            is_size_asked_for: false,
            cleanup: Cleanup::default(),
            has_append_time: false,
            inert_settings: BTreeMap::new(),
            bare_type: None,
            filled_tables: BTreeSet::new(),
        }
    }

    /// The same stream with these limits, and its others as they are. The default limit on the size
    /// of a job's input goes once a user says how much to keep, since it could cut that short. It also
    /// goes once the stream is compacted.
    pub fn limited(mut self, limits: &[Limit]) -> Self {
        for limit in limits {
            if matches!(limit, Limit::Ms(_) | Limit::PartitionBytes(_))
                && !self.is_size_asked_for
                && self.retention.stream_bytes == Retention::JOB_INPUT.stream_bytes
            {
                self.retention.stream_bytes = None;
            }
            self.is_size_asked_for |= matches!(limit, Limit::StreamBytes(_));
            match *limit {
                Limit::Ms(it) => self.retention.ms = it,
                Limit::PartitionBytes(it) => self.retention.partition_bytes = it,
                Limit::StreamBytes(it) => self.retention.stream_bytes = it,
                Limit::BatchBytes(it) => self.max_batch_bytes = it,
                Limit::CleanupPolicy(it) => self.cleanup.policy = it,
                Limit::TombstoneMs(it) => self.cleanup.tombstone_ms = it,
                Limit::MinLagMs(it) => self.cleanup.min_lag_ms = it,
                Limit::MaxLagMs(it) => self.cleanup.max_lag_ms = it,
                Limit::DirtyPpm(it) => self.cleanup.dirty_ppm = it,
                Limit::AppendTime(it) => self.has_append_time = it,
                Limit::BareType(ref it) => self.bare_type.clone_from(it),
                Limit::FilledTable(ref it) => _ = self.filled_tables.insert(it.clone()),
                Limit::Inert(ref name, None) => _ = self.inert_settings.remove(name),
                Limit::Inert(ref name, Some(ref value)) => {
                    self.inert_settings.insert(name.clone(), value.clone());
                }
            }
        }
        self.cleanup.was_ever_compacted |= self.cleanup.compacts();
        if self.cleanup.was_ever_compacted
            && !self.is_size_asked_for
            && self.retention.stream_bytes == Retention::JOB_INPUT.stream_bytes
        {
            self.retention.stream_bytes = None;
        }
        self
    }

    /// How many partitions it has.
    pub fn partitions(&self) -> u32 {
        self.homes.len() as u32
    }

    /// The tag of a partition, if there is such a one.
    pub fn tag(&self, partition: u32) -> Option<Tag> {
        self.homes.get(partition as usize).map(|&home| Tag::local(home, self.space, partition))
    }

    /// The two tags that a partition's survivors are written to in turn while it is on `shard`.
    pub fn survivor_tags(&self, partition: u32, shard: ShardId) -> [Tag; 2] {
        [1, 2].map(|turn| Tag::local(shard, self.space, partition + turn * SURVIVORS_INDEX))
    }

    /// Whether the tag is for the survivors of one of its partitions.
    pub fn keeps_survivors_in(&self, tag: Tag) -> bool {
        self.survivor_tags(tag.index() % SURVIVORS_INDEX, tag.anchor()).contains(&tag)
    }

    /// The tag in which a job that writes it announces its watermarks.
    pub fn announcements(&self) -> Tag {
        Tag::announcements(Tag::local(self.homes[0], self.space, 0))
    }

    /// Whether a job writes it, or once did.
    pub fn was_ever_an_output(&self) -> bool {
        self.owner.is_some() || self.former_owner.is_some()
    }

    /// Every partition's tag, in order.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        (0..self.partitions()).filter_map(|partition| self.tag(partition))
    }
}

/// A new value for one of a stream's settings. `None` lifts a limit, and gives any other its default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    /// For [`Retention::ms`].
    Ms(Option<u64>),
    /// For [`Retention::partition_bytes`].
    PartitionBytes(Option<u64>),
    /// For [`Retention::stream_bytes`].
    StreamBytes(Option<u64>),
    /// For [`Stream::max_batch_bytes`].
    BatchBytes(Option<u32>),
    /// For [`Cleanup::policy`].
    CleanupPolicy(CleanupPolicy),
    /// For [`Cleanup::tombstone_ms`].
    TombstoneMs(Option<u64>),
    /// For [`Cleanup::min_lag_ms`].
    MinLagMs(Option<u64>),
    /// For [`Cleanup::max_lag_ms`].
    MaxLagMs(Option<u64>),
    /// For [`Cleanup::dirty_ppm`].
    DirtyPpm(Option<u32>),
    /// For [`Stream::has_append_time`].
    AppendTime(bool),
    /// For one of [`Stream::inert_settings`].
    Inert(String, Option<String>),
    /// For [`Stream::bare_type`].
    #[serde(with = "VariantSince::<22>")]
    BareType(Option<BareType>),
    /// One more of [`Stream::filled_tables`].
    #[serde(with = "VariantSince::<23>")]
    FilledTable(String),
}

/// When a stream's old records may go: once any limit is passed, and no job still needs them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Their age, not counting the time for which their shard was down: Kafka's `retention.ms`.
    pub ms: Option<u64>,
    /// The size of one partition: Kafka's `retention.bytes`.
    pub partition_bytes: Option<u64>,
    /// The size of all partitions together. The largest give way first.
    pub stream_bytes: Option<u64>,
}

impl Retention {
    /// Seven days, whatever the size, as in Kafka.
    pub const DEFAULT: Self =
        Self { ms: Some(7 * 24 * 3_600_000), partition_bytes: None, stream_bytes: None };
    /// For an input that a job creates, until a user says how much to keep: what the job has read is only kept for the curious.
    pub const JOB_INPUT: Self = Self { stream_bytes: Some(1 << 30), ..Self::DEFAULT };

    /// Whether any of its limits is higher than that of `other`.
    pub(crate) fn exceeds(self, other: Self) -> bool {
        let limits = |it: Self| {
            [it.ms, it.partition_bytes, it.stream_bytes].map(|limit| limit.unwrap_or(u64::MAX))
        };
        limits(self).into_iter().zip(limits(other)).any(|(mine, theirs)| mine > theirs)
    }
}
