//! `tagline stream`: streams for people with no Kafka tool at hand.

mod backlog;
mod bare_type;
pub(super) mod read;
mod write;

use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use futures::future::try_join_all;
use serde::Serialize;
use tagline_log::{Client, ShardId, Tag, TagInfo};
use tagline_metadata::{Admin, Catalog, CleanupPolicy, Edit, Limit, Retention, Stream, Subject};

use crate::output::{self, line};

pub type Args = super::arguments::OnClusterWithJson<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the streams
    List,
    /// Create a stream
    Create {
        name: String,
        /// How many partitions [default: the cluster's setting]
        #[arg(long, value_name = "N")]
        partitions: Option<u32>,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        bare_type: bare_type::Args,
    },
    /// Add partitions to a stream, or change its retention or its Protobuf message
    Alter {
        name: String,
        /// How many partitions it should have in all
        #[arg(long, value_name = "N")]
        partitions: Option<u32>,
        #[command(flatten)]
        limits: Limits,
        #[command(flatten)]
        bare_type: bare_type::Args,
    },
    /// Show a stream's retention, and each partition's offsets and size
    Describe { name: String },
    /// Delete a stream and its records
    Delete { name: String },
    /// Write records, exactly once each
    Write(write::Args),
    /// Print records
    Read(read::Args),
}

/// When old records may go. Records that a job still needs stay regardless.
#[derive(clap::Args)]
pub struct Limits {
    /// How long records are kept, such as 12h, or "unlimited" [at first: 7days]
    #[arg(long, value_parser = parse_time, value_name = "TIME")]
    retention: Option<Amount>,
    /// How much of each partition is kept, such as 500MiB [at first: unlimited]
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    partition_bytes: Option<Amount>,
    /// How much of the whole stream is kept [at first: unlimited]
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    stream_bytes: Option<Amount>,
    /// What removes records: "delete" is retention, "compact" keeps each key's last, and
    /// "compact,delete" does both [at first: delete]
    #[arg(long, value_name = "POLICY")]
    cleanup: Option<CleanupPolicy>,
}

#[derive(Clone, Copy)]
struct Amount(Option<u64>);

const UNLIMITED: &str = "unlimited";

fn parse_time(text: &str) -> Result<Amount, String> {
    let time = (text != UNLIMITED).then(|| tagline_stream::parse_duration(text)).transpose()?;
    Ok(Amount(time.map(|time| time.as_millis().min(i64::MAX as u128) as u64)))
}

fn parse_size(text: &str) -> Result<Amount, String> {
    let size = (text != UNLIMITED).then(|| text.parse::<ByteSize>()).transpose()?;
    Ok(Amount(size.map(|size| size.0)))
}

impl Limits {
    fn given(&self) -> Vec<Limit> {
        let limits = [
            self.retention.map(|it| Limit::Ms(it.0)),
            self.partition_bytes.map(|it| Limit::PartitionBytes(it.0)),
            self.stream_bytes.map(|it| Limit::StreamBytes(it.0)),
            self.cleanup.map(Limit::CleanupPolicy),
        ];
        limits.into_iter().flatten().collect()
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let admin = args.cluster.connect().await?;
    let named = match &args.action {
        Action::List | Action::Create { .. } | Action::Delete { .. } => None,
        Action::Alter { name, .. } | Action::Describe { name } => Some((name, None)),
        Action::Write(it) => Some((&it.name, it.partition)),
        Action::Read(it) => Some((&it.name, it.partition)),
    };
    let has_names = |catalog: &Catalog| {
        named.is_none_or(|(name, partition)| {
            catalog.stream(name).is_some_and(|it| partition.unwrap_or(0) < it.partitions())
        })
    };
    let (catalog, client) = (super::catalog::to_show(&admin, has_names).await?, admin.client());
    match args.action {
        Action::List => list(&catalog, args.json),
        Action::Create { name, partitions, limits, bare_type } => {
            let mut limits = limits.given();
            limits.extend(bare_type.resolve(&admin, &name).await?);
            edit(&admin, Edit::CreateStream { name, partitions, limits }).await
        }
        Action::Alter { name, partitions, limits, bare_type } => {
            let stream = known(&catalog, &name)?;
            let bare_type = bare_type.resolve(&admin, &name).await?;
            let limits = limits.given().into_iter().chain(bare_type.clone()).collect();
            let limit = Edit::LimitStream(name.clone(), limits);
            if let Some(partitions) = partitions.filter(|&it| it != stream.partitions()) {
                // Partitions cannot be taken away again.
                catalog.judge(&limit)?;
                edit(&admin, Edit::GrowStream { name: name.clone(), partitions }).await?;
            }
            edit(&admin, limit).await?;
            bare_type.map_or(Ok(()), |_| bare_type::tell_of_jobs(&catalog, &name))
        }
        Action::Describe { name } => describe(client, &catalog, &name, args.json).await,
        Action::Delete { name } => edit(&admin, Edit::DeleteStream(name)).await,
        Action::Write(it) => {
            let stream = known(&catalog, &it.name)?;
            let (backlog, is_user) = (Default::default(), args.cluster.has_user());
            let write = write::run(client, stream, catalog.is_input(stream), &backlog, it);
            let report = backlog::report(&admin, &catalog, stream.space, is_user, &backlog);
            tokio::select! { outcome = write => outcome, never = report => match never {} }
        }
        Action::Read(it) => output::until_closed(read::run(&admin, &catalog, it, args.json).await),
    }
}

async fn edit(admin: &Admin, edit: Edit) -> anyhow::Result<()> {
    Ok(admin.edit(edit).await.map(drop)?)
}

fn known<'a>(catalog: &'a Catalog, name: &str) -> anyhow::Result<&'a Stream> {
    let missing = || format!("there is no stream named {name}; `tagline stream create` makes one");
    Ok(catalog.stream(name).with_context(missing)?)
}

fn partition_tag(stream: &Stream, partition: u32) -> anyhow::Result<Tag> {
    let last = stream.partitions() - 1;
    stream.tag(partition).with_context(|| format!("{} has partitions 0 to {last}", stream.name))
}

#[derive(Serialize)]
struct Summary<'a> {
    name: &'a str,
    partitions: u32,
    retention: Retention,
    cleanup: &'static str,
    /// False while one of its shards may still act on earlier settings.
    is_confirmed: bool,
    /// The job whose output it is.
    written_by: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    protobuf: Option<&'a tagline_schema::BareType>,
}

impl<'a> Summary<'a> {
    const HEADER: [&'static str; 4] = ["STREAM", "PARTITIONS", "RETENTION", "WRITTEN BY"];

    fn of(catalog: &'a Catalog, stream: &'a Stream) -> Self {
        let owner = stream.owner.and_then(|id| catalog.jobs.get(&id));
        Self {
            name: &stream.name,
            partitions: stream.partitions(),
            retention: stream.retention,
            cleanup: stream.cleanup.policy.name(),
            is_confirmed: catalog.unaware_of(&Subject::Stream(stream.name.clone())).is_none(),
            protobuf: stream.bare_type.as_ref(),
            written_by: owner.map(|job| job.plan.name.as_str()),
        }
    }

    fn row(&self) -> [String; 4] {
        let Retention { ms, partition_bytes, stream_bytes } = self.retention;
        let limits = [
            ms.map(|ms| humantime::format_duration(Duration::from_millis(ms)).to_string()),
            partition_bytes.map(|bytes| format!("{} a partition", ByteSize(bytes))),
            stream_bytes.map(|bytes| format!("{} in all", ByteSize(bytes))),
        ];
        let limits: Vec<_> = limits.into_iter().flatten().collect();
        let retention = if limits.is_empty() { UNLIMITED.into() } else { limits.join(", ") };
        let retention = match self.cleanup.parse() {
            Ok(CleanupPolicy::Compact) => "compacted".into(),
            Ok(CleanupPolicy::CompactAndDelete) => format!("compacted, {retention}"),
            _ => retention,
        };
        let writer = self.written_by.map_or("clients".into(), |job| format!("job {job}"));
        let doubt = if self.is_confirmed { "" } else { " (unconfirmed)" };
        [self.name.into(), self.partitions.to_string(), retention + doubt, writer]
    }
}

fn list(catalog: &Catalog, json: bool) -> anyhow::Result<()> {
    let streams: Vec<_> = catalog.streams.values().map(|it| Summary::of(catalog, it)).collect();
    match json {
        true => Ok(output::json(&streams)?),
        false => Ok(output::table(Summary::HEADER, streams.iter().map(Summary::row))?),
    }
}

#[derive(Serialize)]
struct Extent {
    partition: u32,
    shard: ShardId,
    start: u64,
    end: u64,
    bytes: u64,
}

async fn extent(client: &Client, catalog: &Catalog, info: &TagInfo) -> anyhow::Result<Extent> {
    let (shard, end) = (catalog.home(info.tag), info.end_offset());
    let first = client.first(info).await?;
    let survivors = info.live_survivors();
    Ok(Extent {
        partition: info.tag.index(),
        shard,
        start: info.start_offset(first).min(end),
        end,
        bytes: first.map_or(0, |mark| info.total_bytes.saturating_sub(mark.bytes_before))
            + survivors.map_or(0, |it| it.bytes),
    })
}

async fn describe(
    client: &Client,
    catalog: &Catalog,
    name: &str,
    json: bool,
) -> anyhow::Result<()> {
    let stream = known(catalog, name)?;
    let (summary, infos) =
        (Summary::of(catalog, stream), client.survey(&Vec::from_iter(stream.tags())).await?);
    let mut extents = Vec::new();
    for some in infos.chunks(256) {
        extents.extend(try_join_all(some.iter().map(|it| extent(client, catalog, it))).await?);
    }
    if json {
        let mut described = serde_json::to_value(summary)?;
        described["offsets"] = serde_json::to_value(extents)?;
        return Ok(output::json(&described)?);
    }
    output::table(Summary::HEADER, [summary.row()])?;
    if let Some(it) = summary.protobuf {
        line(format_args!(
            "values that name no schema are {} of the schema {}",
            it.message, it.id
        ))?;
    }
    line("")?;
    let row = |Extent { partition, shard, start, end, bytes }| {
        [&partition as &dyn ToString, &shard, &start, &end, &ByteSize(bytes)]
            .map(|it| it.to_string())
    };
    Ok(output::table(["PARTITION", "SHARD", "START", "END", "SIZE"], extents.into_iter().map(row))?)
}

#[cfg(test)]
mod tests {
    use tagline_log::ShardId;
    use tagline_metadata::Change;

    use super::*;

    #[test]
    fn a_raised_limit_is_marked_while_a_shard_may_still_delete_by_the_old_one() {
        let mut catalog = Catalog::default();
        let shown = [1000, 2000].map(|ms| {
            let stream = Stream {
                name: "orders".into(),
                space: 100,
                homes: vec![ShardId(1)],
                retention: Retention { ms: Some(ms), partition_bytes: None, stream_bytes: None },
                cleanup: Default::default(),
                has_append_time: false,
                inert_settings: Default::default(),
                max_batch_bytes: None,
                owner: None,
                former_owner: None,
                is_size_asked_for: false,
                bare_type: None,
                filled_tables: Default::default(),
            };
            catalog.apply(&Change::Stream(stream.clone().into()));
            Summary::of(&catalog, &stream).row()[2].clone()
        });
        assert_eq!(shown, ["1s", "2s (unconfirmed)"]);
    }
}
