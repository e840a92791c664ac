//! Kafka's names for a stream's settings.

use kafka_protocol::ResponseError::InvalidConfig;
use tagline_log::NodeId;
use tagline_metadata::{Catalog, Cleanup, Limit, Retention, Stream};

use super::{ApiError, MAX_BATCH_BYTES};
use crate::groups::OFFSET_RETENTION;

pub const CLEANUP_POLICY: &str = "cleanup.policy";
const MIN_INSYNC_REPLICAS: &str = "min.insync.replicas";
const NO_MAXIMUM: &str = "9223372036854775807";

/// A setting that has an effect.
struct Definition {
    name: &'static str,
    /// The name of a broker's default for it.
    broker_name: &'static str,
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
        get: |it| (it.retention.ms != Retention::DEFAULT.ms).then(|| limit_text(it.retention.ms)),
        default: || limit_text(Retention::DEFAULT.ms),
        set: |it| it.map_or(Ok(Retention::DEFAULT.ms), |_| parse_limit(it)).map(Limit::Ms),
    },
    Definition {
        name: "retention.bytes",
        broker_name: "log.retention.bytes",
        get: |it| text(it.retention.partition_bytes),
        default: || limit_text(None),
        set: |it| parse_limit(it).map(Limit::PartitionBytes),
    },
    Definition {
        name: "retention.topic.bytes",
        broker_name: "log.retention.topic.bytes",
        get: |it| text(it.retention.stream_bytes),
        default: || limit_text(None),
        set: |it| parse_limit(it).map(Limit::StreamBytes),
    },
    Definition {
        name: "max.message.bytes",
        broker_name: "message.max.bytes",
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
        get: |it| it.cleanup.compacts().then(|| it.cleanup.policy.name().into()),
        default: || "delete".into(),
        set: |it| it.unwrap_or("delete").parse().map(Limit::CleanupPolicy),
    },
    Definition {
        name: "delete.retention.ms",
        broker_name: "log.cleaner.delete.retention.ms",
        get: |it| text(it.cleanup.tombstone_ms),
        default: || Cleanup::DEFAULT_TOMBSTONE_MS.to_string(),
        set: |it| parse_ms(it).map(Limit::TombstoneMs),
    },
    Definition {
        name: "min.compaction.lag.ms",
        broker_name: "log.cleaner.min.compaction.lag.ms",
        get: |it| text(it.cleanup.min_lag_ms),
        default: || "0".into(),
        set: |it| parse_ms(it).map(Limit::MinLagMs),
    },
    Definition {
        name: "max.compaction.lag.ms",
        broker_name: "log.cleaner.max.compaction.lag.ms",
        get: |it| text(it.cleanup.max_lag_ms),
        default: || NO_MAXIMUM.into(),
        set: |it| parse_ms(it).map(Limit::MaxLagMs),
    },
    Definition {
        name: "min.cleanable.dirty.ratio",
        broker_name: "log.cleaner.min.cleanable.ratio",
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
/// They are kept and reported. A value must be of the same kind as the default.
const INERT: [(&str, &str); 14] = [
    ("compression.type", "producer"),
    ("compression.gzip.level", "-1"),
    ("compression.lz4.level", "9"),
    ("compression.zstd.level", "3"),
    ("file.delete.delay.ms", "60000"),
    ("flush.messages", NO_MAXIMUM),
    ("flush.ms", NO_MAXIMUM),
    ("index.interval.bytes", "4096"),
    ("preallocate", "false"),
    ("segment.bytes", "1073741824"),
    ("segment.index.bytes", "10485760"),
    ("segment.jitter.ms", "0"),
    ("segment.ms", "604800000"),
    ("unclean.leader.election.enable", "false"),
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
    pub value: String,
    pub is_default: bool,
    pub is_fixed: bool,
}

pub fn settings(stream: &Stream, catalog: &Catalog) -> Vec<Setting> {
    let setting = |name, value: Option<String>, default| Setting {
        name,
        is_default: value.is_none(),
        value: value.unwrap_or(default),
        is_fixed: false,
    };
    let effective = EFFECTIVE.map(|it| setting(it.name, (it.get)(stream), (it.default)()));
    let inert =
        INERT.map(|it| setting(it.0, stream.inert_settings.get(it.0).cloned(), it.1.into()));
    let home = stream.tag(0).and_then(|tag| catalog.shards.get(&catalog.home(tag)));
    let majority = home.map_or(1, |place| place.replicas.len() / 2 + 1).to_string();
    let majority = Setting { is_fixed: true, ..setting(MIN_INSYNC_REPLICAS, None, majority) };
    effective.into_iter().chain([majority]).chain(inert).collect()
}

/// What a broker reports: who it is, and the defaults for new topics. None can be changed through Kafka.
pub fn broker_settings(node: NodeId, catalog: &Catalog) -> Vec<Setting> {
    let replicas = catalog.shards.values().map(|it| it.replicas.len()).min().unwrap_or(1);
    let own = [
        ("broker.id", node.to_string()),
        ("node.id", node.to_string()),
        ("broker.rack", catalog.nodes.get(&node).map(|it| it.rack.clone()).unwrap_or_default()),
        ("auto.create.topics.enable", catalog.settings.auto_create.to_string()),
        ("num.partitions", catalog.settings.default_partitions.to_string()),
        ("default.replication.factor", replicas.to_string()),
        (MIN_INSYNC_REPLICAS, (replicas / 2 + 1).to_string()),
        ("delete.topic.enable", true.to_string()),
        ("offsets.retention.minutes", (OFFSET_RETENTION.as_secs() / 60).to_string()),
    ];
    let of_topics = EFFECTIVE.map(|it| (it.broker_name, (it.default)()));
    let setting = |(name, value)| Setting { name, value, is_default: true, is_fixed: true };
    own.into_iter().chain(of_topics).map(setting).collect()
}

/// The changes that give every setting its default.
pub fn defaults() -> Vec<Limit> {
    let inert = INERT.map(|(name, _)| Limit::Inert(name.into(), None));
    EFFECTIVE.iter().flat_map(|it| (it.set)(None)).chain(inert).collect()
}

/// The change, if any, that gives a setting this value, or else its default. A setting that Tagline
/// lacks has its default already: MirrorMaker asks that for each one that its source has.
pub fn limit(name: &str, value: Option<&str>) -> Result<Option<Limit>, ApiError> {
    let value = value.map(str::trim);
    let limit = if let Some(definition) = EFFECTIVE.iter().find(|it| it.name == name) {
        (definition.set)(value).map(Some)
    } else if let Some(&(_, default)) = INERT.iter().find(|it| it.0 == name) {
        let value = match default {
            "producer" => parse(value, |it: &String| CODECS.contains(&&**it), "must name a codec"),
            "false" => parse(value, |_: &bool| true, "must be true or false").map(text),
            _ => parse(value, |_: &i64| true, "must be a whole number").map(text),
        };
        value.map(|value| Some(Limit::Inert(name.into(), value)))
    } else if value.is_none() || name == MIN_INSYNC_REPLICAS {
        Ok(None)
    } else {
        Err("is not a topic setting that Tagline has")
    };
    limit.map_err(|problem| ApiError::new(InvalidConfig, format!("{name} {problem}")))
}
