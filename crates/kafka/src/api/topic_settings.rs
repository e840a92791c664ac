//! Kafka's names for a stream's settings.
//!
//! Kafka describes a setting that was made on a topic as the topic's own, even if it equals the default.
//! So each one that is made here is also listed in [`Stream::inert_settings`].

use kafka_protocol::ResponseError::InvalidConfig;
use tagline_log::NodeId;
use tagline_metadata::{Catalog, Cleanup, Limit, Retention, Stream};

use super::{ApiError, MAX_BATCH_BYTES};
use crate::groups::OFFSET_RETENTION;

pub const CLEANUP_POLICY: &str = "cleanup.policy";
const MIN_INSYNC_REPLICAS: &str = "min.insync.replicas";
const NO_MAXIMUM: &str = "9223372036854775807";

/// A setting's type, in Kafka's numbering.
#[derive(Clone, Copy)]
pub enum Kind {
    Boolean = 1,
    Text = 2,
    Int = 3,
    Long = 5,
    Double = 6,
    List = 7,
}

/// A setting that has an effect.
struct Definition {
    name: &'static str,
    /// The name of a broker's default for it.
    broker_name: &'static str,
    kind: Kind,
    /// Its value, if that is not the default.
    get: fn(&Stream) -> Option<String>,
    default: fn() -> String,
    /// The change that gives it a value, or else its default. An error says what the value must be.
    set: fn(Option<&str>) -> Result<Limit, &'static str>,
}

const EFFECTIVE: [Definition; 10] = [
    Definition {
        name: "retention.ms",
        broker_name: "log.retention.ms",
        kind: Kind::Long,
        get: |it| (it.retention.ms != Retention::DEFAULT.ms).then(|| limit_text(it.retention.ms)),
        default: || limit_text(Retention::DEFAULT.ms),
        set: |it| it.map_or(Ok(Retention::DEFAULT.ms), |_| parse_limit(it)).map(Limit::Ms),
    },
    Definition {
        name: "retention.bytes",
        broker_name: "log.retention.bytes",
        kind: Kind::Long,
        get: |it| text(it.retention.partition_bytes),
        default: || limit_text(None),
        set: |it| parse_limit(it).map(Limit::PartitionBytes),
    },
    Definition {
        name: "retention.topic.bytes",
        broker_name: "log.retention.topic.bytes",
        kind: Kind::Long,
        get: |it| text(it.retention.stream_bytes),
        default: || limit_text(None),
        set: |it| parse_limit(it).map(Limit::StreamBytes),
    },
    Definition {
        name: "max.message.bytes",
        broker_name: "message.max.bytes",
        kind: Kind::Int,
        get: |it| text(it.max_batch_bytes),
        default: || MAX_BATCH_BYTES.to_string(),
        set: |it| {
            parse(it, |&bytes: &u32| bytes as usize <= MAX_BATCH_BYTES, "must be from 0 to 4194304")
                .map(Limit::BatchBytes)
        },
    },
    Definition {
        name: CLEANUP_POLICY,
        broker_name: "log.cleanup.policy",
        kind: Kind::List,
        get: |it| it.cleanup.compacts().then(|| it.cleanup.policy.name().into()),
        default: || "delete".into(),
        set: |it| it.unwrap_or("delete").parse().map(Limit::CleanupPolicy),
    },
    Definition {
        name: "delete.retention.ms",
        broker_name: "log.cleaner.delete.retention.ms",
        kind: Kind::Long,
        get: |it| text(it.cleanup.tombstone_ms),
        default: || Cleanup::DEFAULT_TOMBSTONE_MS.to_string(),
        set: |it| parse_ms(it).map(Limit::TombstoneMs),
    },
    Definition {
        name: "min.compaction.lag.ms",
        broker_name: "log.cleaner.min.compaction.lag.ms",
        kind: Kind::Long,
        get: |it| text(it.cleanup.min_lag_ms),
        default: || "0".into(),
        set: |it| parse_ms(it).map(Limit::MinLagMs),
    },
    Definition {
        name: "max.compaction.lag.ms",
        broker_name: "log.cleaner.max.compaction.lag.ms",
        kind: Kind::Long,
        get: |it| text(it.cleanup.max_lag_ms),
        default: || NO_MAXIMUM.into(),
        set: |it| parse_ms(it).map(Limit::MaxLagMs),
    },
    Definition {
        name: "min.cleanable.dirty.ratio",
        broker_name: "log.cleaner.min.cleanable.ratio",
        kind: Kind::Double,
        get: |it| it.cleanup.dirty_ppm.map(ratio_text),
        default: || ratio_text(Cleanup::DEFAULT_DIRTY_PPM),
        set: |it| {
            let ratio =
                parse(it, |ratio: &f64| (0.0..=1.0).contains(ratio), "must be from 0 to 1")?;
            Ok(Limit::DirtyPpm(ratio.map(|ratio| (ratio * 1e6).round() as u32)))
        },
    },
    Definition {
        name: "message.timestamp.type",
        broker_name: "log.message.timestamp.type",
        kind: Kind::Text,
        get: |it| it.has_append_time.then(|| "LogAppendTime".into()),
        default: || "CreateTime".into(),
        set: |it| match it {
            None | Some("CreateTime") => Ok(Limit::AppendTime(false)),
            Some("LogAppendTime") => Ok(Limit::AppendTime(true)),
            Some(_) => Err("must be CreateTime or LogAppendTime"),
        },
    },
];

/// Settings that tune only how Kafka stores or replicates a topic, each with its default there.
/// They are kept and reported.
const INERT: [(&str, &str, Kind); 14] = [
    ("compression.type", "producer", Kind::Text),
    ("compression.gzip.level", "-1", Kind::Int),
    ("compression.lz4.level", "9", Kind::Int),
    ("compression.zstd.level", "3", Kind::Int),
    ("file.delete.delay.ms", "60000", Kind::Long),
    ("flush.messages", NO_MAXIMUM, Kind::Long),
    ("flush.ms", NO_MAXIMUM, Kind::Long),
    ("index.interval.bytes", "4096", Kind::Int),
    ("preallocate", "false", Kind::Boolean),
    ("segment.bytes", "1073741824", Kind::Int),
    ("segment.index.bytes", "10485760", Kind::Int),
    ("segment.jitter.ms", "0", Kind::Long),
    ("segment.ms", "604800000", Kind::Long),
    ("unclean.leader.election.enable", "false", Kind::Boolean),
];
const CODECS: [&str; 6] = ["producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"];

fn text(value: Option<impl ToString>) -> Option<String> {
    value.map(|it| it.to_string())
}

fn limit_text(limit: Option<u64>) -> String {
    text(limit).unwrap_or("-1".into())
}

fn ratio_text(ppm: u32) -> String {
    format!("{:?}", f64::from(ppm) / 1e6)
}

fn parse<T: std::str::FromStr>(
    value: Option<&str>,
    is_valid: impl Fn(&T) -> bool,
    problem: &'static str,
) -> Result<Option<T>, &'static str> {
    value.map(|it| it.parse().ok().filter(is_valid).ok_or(problem)).transpose()
}

fn parse_limit(value: Option<&str>) -> Result<Option<u64>, &'static str> {
    let limit = parse(value, |&it: &i64| it >= -1, "must be a whole number, or -1 for no limit")?;
    Ok(limit.and_then(|it| it.try_into().ok()))
}

fn parse_ms(value: Option<&str>) -> Result<Option<u64>, &'static str> {
    parse(value, |&it| it <= i64::MAX as u64, "must be a whole number of milliseconds")
}

/// One setting of a topic or a broker.
pub struct Setting {
    pub name: &'static str,
    pub kind: Kind,
    pub value: String,
    is_own: bool,
    pub is_fixed: bool,
}

impl Setting {
    /// Where its value comes from, in Kafka's numbering.
    pub fn source(&self) -> i8 {
        const SET_ON_TOPIC: i8 = 1;
        const DEFAULT: i8 = 5;
        if self.is_own { SET_ON_TOPIC } else { DEFAULT }
    }
}

pub fn settings(stream: &Stream, catalog: &Catalog) -> Vec<Setting> {
    let given = &stream.inert_settings;
    let setting = |name, kind, value: Option<String>, default| Setting {
        name,
        kind,
        is_own: value.is_some() || given.contains_key(name),
        value: value.unwrap_or(default),
        is_fixed: false,
    };
    let effective = EFFECTIVE.map(|it| setting(it.name, it.kind, (it.get)(stream), (it.default)()));
    let inert = INERT
        .map(|(name, default, kind)| setting(name, kind, given.get(name).cloned(), default.into()));
    let majority = (replicas(stream, catalog) / 2 + 1).to_string();
    let majority =
        Setting { is_fixed: true, ..setting(MIN_INSYNC_REPLICAS, Kind::Int, None, majority) };
    effective.into_iter().chain([majority]).chain(inert).collect()
}

/// How many replicas a stream's first partition has.
pub fn replicas(stream: &Stream, catalog: &Catalog) -> usize {
    let home = stream.tag(0).and_then(|tag| catalog.shards.get(&catalog.home(tag)));
    home.map_or(1, |place| place.replicas.len())
}

/// What a broker reports: who it is, and the defaults for new topics. None can be changed through Kafka.
pub fn broker_settings(node: NodeId, catalog: &Catalog) -> Vec<Setting> {
    let replicas = catalog.shards.values().map(|it| it.replicas.len()).min().unwrap_or(1);
    let rack = catalog.nodes.get(&node).map(|it| it.rack.clone()).unwrap_or_default();
    let own = [
        ("broker.id", Kind::Int, node.to_string()),
        ("node.id", Kind::Int, node.to_string()),
        ("broker.rack", Kind::Text, rack),
        ("auto.create.topics.enable", Kind::Boolean, catalog.settings.auto_create.to_string()),
        ("num.partitions", Kind::Int, catalog.settings.default_partitions.to_string()),
        ("default.replication.factor", Kind::Int, replicas.to_string()),
        (MIN_INSYNC_REPLICAS, Kind::Int, (replicas / 2 + 1).to_string()),
        ("delete.topic.enable", Kind::Boolean, true.to_string()),
        ("offsets.retention.minutes", Kind::Int, (OFFSET_RETENTION.as_secs() / 60).to_string()),
    ];
    let of_topics = EFFECTIVE.map(|it| (it.broker_name, it.kind, (it.default)()));
    let setting =
        |(name, kind, value)| Setting { name, kind, value, is_own: false, is_fixed: true };
    own.into_iter().chain(of_topics).map(setting).collect()
}

/// The changes that give every setting its default.
pub fn defaults() -> Vec<Limit> {
    let names = EFFECTIVE.iter().map(|it| it.name).chain(INERT.map(|it| it.0));
    names.chain([MIN_INSYNC_REPLICAS]).flat_map(|name| limits(name, None)).flatten().collect()
}

/// The changes that give a setting this value, or else its default. A setting that Tagline lacks has
/// its default already: MirrorMaker asks that for each one that its source has.
pub fn limits(name: &str, value: Option<&str>) -> Result<Vec<Limit>, ApiError> {
    let value = value.map(str::trim);
    let listing = |value| Limit::Inert(name.into(), value);
    let inert = INERT.iter().find(|it| it.0 == name).map(|it| it.2);
    let limits = if let Some(definition) = EFFECTIVE.iter().find(|it| it.name == name) {
        // Its value is kept only where it has its effect.
        (definition.set)(value).map(|limit| vec![limit, listing(value.map(|_| String::new()))])
    } else if let Some(kind) = inert.or((name == MIN_INSYNC_REPLICAS).then_some(Kind::Int)) {
        let value = match kind {
            Kind::Text => parse(value, |it: &String| CODECS.contains(&&**it), "must name a codec"),
            Kind::Boolean => parse(value, |_: &bool| true, "must be true or false").map(text),
            _ => parse(value, |_: &i64| true, "must be a whole number").map(text),
        };
        value.map(|value| vec![listing(value)])
    } else if value.is_none() {
        Ok(Vec::new())
    } else {
        Err("is not a topic setting that Tagline has")
    };
    limits.map_err(|problem| ApiError::new(InvalidConfig, format!("{name} {problem}")))
}
