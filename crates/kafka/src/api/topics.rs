//! What the APIs that administer topics share: edits of the catalog, and Kafka's names for a
//! stream's settings.

use kafka_protocol::ResponseError::*;
use tagline_metadata::{AdminError, Catalog, Edit, Limit, Rejection, Retention, Right, Stream};

use super::{ApiError, ClientContext, MAX_BATCH_BYTES};

/// The resource type by which requests about configs name a topic.
pub const TOPIC: i8 = 2;

/// Makes an edit, or only judges it. Once made, it shows in this node's metadata.
pub async fn edit(
    caller: &ClientContext<'_>,
    edit: Edit,
    only_judge: bool,
) -> Result<(), ApiError> {
    // A request can have many of these, and one that is refused or only judged waits for nothing.
    tokio::task::yield_now().await;
    if !caller.may(Right::Admin, edit.stream().unwrap_or_default()) {
        return Err(TopicAuthorizationFailed.into());
    }
    let door = caller.door;
    if only_judge {
        return door.catalog().judge(&edit).map(drop).map_err(rejected);
    }
    let verdict = match &caller.login {
        Some(login) => door.host.admin.edit_by(login.account().clone(), edit).await,
        None => door.host.admin.edit(edit).await,
    };
    match verdict {
        Ok(version) => {
            door.await_catalog(version).await;
            Ok(())
        }
        Err(AdminError::Rejected(rejection)) => Err(rejected(rejection)),
        Err(unavailable) => Err(ApiError::new(RequestTimedOut, unavailable)),
    }
}

pub fn rejected(rejection: Rejection) -> ApiError {
    let code = match rejection {
        Rejection::InvalidName(_) => InvalidTopicException,
        Rejection::InvalidPartitions(_) => InvalidPartitions,
        Rejection::StreamExists(_) => TopicAlreadyExists,
        Rejection::UnknownStream(_) => UnknownTopicOrPartition,
        Rejection::Forbidden => TopicAuthorizationFailed,
        _ => PolicyViolation,
    };
    ApiError::new(code, rejection)
}

pub fn placement_is_ours() -> ApiError {
    ApiError::new(InvalidReplicaAssignment, "replicas are placed by shard, not by partition")
}

type Getter = fn(Retention) -> Option<u64>;
type Setter = fn(Option<u64>) -> Limit;

/// The settings of retention. For each, -1 means no limit.
const LIMITS: [(&str, Getter, Setter); 3] = [
    ("retention.ms", |it| it.ms, Limit::Ms),
    ("retention.bytes", |it| it.partition_bytes, Limit::PartitionBytes),
    ("retention.topic.bytes", |it| it.stream_bytes, Limit::StreamBytes),
];

/// Settings that are accepted, whatever their value, because they tune only how Kafka stores or
/// replicates a topic.
const IGNORED: [&str; 13] = [
    "compression.type",
    "delete.retention.ms",
    "file.delete.delay.ms",
    "flush.messages",
    "flush.ms",
    "index.interval.bytes",
    "min.insync.replicas",
    "preallocate",
    "segment.bytes",
    "segment.index.bytes",
    "segment.jitter.ms",
    "segment.ms",
    "unclean.leader.election.enable",
];

/// Settings that have one possible value.
const FIXED: [(&str, &str); 2] =
    [("cleanup.policy", "delete"), ("message.timestamp.type", "CreateTime")];

const MAX_MESSAGE_BYTES: &str = "max.message.bytes";

/// One of a topic's settings.
pub struct Setting {
    pub name: &'static str,
    pub value: String,
    pub is_default: bool,
    pub is_fixed: bool,
}

pub fn settings(stream: &Stream, catalog: &Catalog) -> Vec<Setting> {
    let &Stream { retention, max_batch_bytes, .. } = stream;
    let limits = LIMITS.map(|(name, get, _)| {
        let (value, default) = (get(retention), get(Retention::DEFAULT));
        let text = value.map_or("-1".into(), |value| value.to_string());
        Setting { name, value: text, is_default: value == default, is_fixed: false }
    });
    let batch = Setting {
        name: MAX_MESSAGE_BYTES,
        value: max_batch_bytes.unwrap_or(MAX_BATCH_BYTES as u32).to_string(),
        is_default: max_batch_bytes.is_none(),
        is_fixed: false,
    };
    let fixed = FIXED.map(|(name, value)| Setting {
        name,
        value: value.into(),
        is_default: true,
        is_fixed: true,
    });
    let home = stream.tag(0).and_then(|tag| catalog.shards.get(&catalog.home(tag)));
    let majority = Setting {
        name: "min.insync.replicas",
        value: home.map_or(1, |place| place.replicas.len() / 2 + 1).to_string(),
        is_default: true,
        is_fixed: true,
    };
    limits.into_iter().chain([batch, majority]).chain(fixed).collect()
}

/// The limit, if any, that gives a setting this value, or else its default.
pub fn limit(name: &str, value: Option<&str>) -> Result<Option<Limit>, ApiError> {
    let invalid = |problem: &str| Err(ApiError::new(InvalidConfig, format!("{name} {problem}")));
    let number = value.map(|value| value.trim().parse::<i64>());
    if let Some((_, get, set)) = LIMITS.iter().find(|it| it.0 == name) {
        match number {
            None => Ok(Some(set(get(Retention::DEFAULT)))),
            Some(Ok(number @ -1..)) => Ok(Some(set(number.try_into().ok()))),
            Some(_) => invalid("must be a whole number, or -1 for no limit"),
        }
    } else if let Some((_, only)) = FIXED.iter().find(|(it, _)| *it == name) {
        match value.is_none_or(|value| value == *only) {
            true => Ok(None),
            false => invalid(&format!("can only be {only}")),
        }
    } else if name == MAX_MESSAGE_BYTES {
        let bytes = match number {
            None => None,
            Some(Ok(bytes @ 0..)) if bytes <= MAX_BATCH_BYTES as i64 => Some(bytes as u32),
            Some(_) => return invalid(&format!("must be from 0 to {MAX_BATCH_BYTES}")),
        };
        Ok(Some(Limit::BatchBytes(bytes)))
    } else if IGNORED.contains(&name) {
        Ok(None)
    } else {
        invalid("is not a topic setting that Tagline has")
    }
}
