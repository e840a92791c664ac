//! What `backup` and `restore` say of a backup.

use std::fmt::Display;
use std::time::Duration;

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tagline_backup::{Backup, RestoreSource};
use tagline_kafka::FIRST_SOURCE;
use tagline_log::backup::UnpublishedCommit;
use tagline_log::{Position, ShardId, Stamp};
use tagline_monitor::print_to_stderr;

use crate::output::{json, line, table, time};

const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[group(id = "report")]
pub struct Args {
    /// List the offset at which each partition ends in the backup
    #[arg(long, global = true)]
    offsets: bool,
    /// Print one JSON object, with those offsets
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Serialize)]
pub struct Report {
    pub backup: String,
    pub cluster: String,
    pub cluster_id: String,
    /// The last position that is in the backup.
    pub position: String,
    pub time: String,
    pub bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copied_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_cluster_id: Option<String>,
    /// The offset of each partition's first record after a restore.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_offset: Option<u64>,
    pub jobs: Vec<String>,
    pub offsets: Vec<Offset>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub beyond_offsets: Vec<CommittedRecords>,
}

/// Records beyond a partition's [`Offset`] that are in the backup too, because their transaction was being committed.
/// They are the first so many of their producer from that offset on.
#[derive(Serialize)]
pub struct CommittedRecords {
    stream: String,
    partition: u32,
    transactional_id: String,
    producer_id: u64,
    records: u64,
}

/// The offset of a partition's first record that is not in the backup.
#[derive(Serialize)]
pub struct Offset {
    stream: String,
    partition: u32,
    offset: u64,
}

impl Report {
    pub fn of(backup: &Backup) -> anyhow::Result<Self> {
        Self::of_source(backup, backup.cut())
    }

    /// `last` is the last stamp that `backup` covers.
    pub fn of_source(backup: &dyn RestoreSource, last: Stamp) -> anyhow::Result<Self> {
        let catalog = backup.catalog()?;
        let offsets = catalog.streams.values().flat_map(|stream| {
            stream.tags().map(|tag| Offset {
                stream: stream.name.clone(),
                partition: tag.index(),
                offset: backup.end_offset(tag),
            })
        });
        let beyond_offsets =
            UnpublishedCommit::list(backup.snapshots()).into_iter().filter_map(|it| {
                Some(CommittedRecords {
                    stream: catalog.stream_in(it.tag.space())?.name.clone(),
                    partition: it.tag.index(),
                    transactional_id: it.name,
                    producer_id: it.source.wrapping_sub(FIRST_SOURCE),
                    records: it.count,
                })
            });
        let mut jobs = Vec::from_iter(catalog.jobs.values().map(|job| job.plan.name.clone()));
        jobs.sort_unstable();
        jobs.dedup();
        Ok(Self {
            backup: backup.location(),
            cluster: backup.cluster().name.clone(),
            cluster_id: backup.cluster().id.to_string(),
            position: Position { stamp: last, shard: ShardId::MAX }.to_string(),
            time: time(backup.time_ms() as i64),
            bytes: backup.snapshots().keys().map(|&shard| backup.bytes_of(shard)).sum(),
            copied_bytes: None,
            new_cluster_id: None,
            next_offset: None,
            jobs,
            offsets: offsets.collect(),
            beyond_offsets: beyond_offsets.collect(),
        })
    }

    /// Prints it, and for people also a last line that says what was done.
    pub fn print(self, args: &Args, outcome: impl Display) -> anyhow::Result<()> {
        if !self.beyond_offsets.is_empty() {
            print_to_stderr(format_args!(
                "warning: transactions were being committed, and a restore finishes them. It therefore has \
                 some records beyond its offsets, which --offsets and --json list. Do not send those again"
            ));
        }
        if args.json {
            return Ok(json(&self)?);
        } else if args.offsets {
            let row =
                |it: &Offset| [it.stream.clone(), it.partition.to_string(), it.offset.to_string()];
            table(["STREAM", "PARTITION", "OFFSET"], self.offsets.iter().map(row))?;
            for it in &self.beyond_offsets {
                let CommittedRecords { stream, partition, transactional_id, producer_id, records } =
                    it;
                line(format_args!(
                    "partition {partition} of {stream} also has the next {records} records of producer \
                     {producer_id}, whose transactional id is {transactional_id:?}"
                ))?;
            }
        }
        let Self { backup, cluster, position, time, bytes, .. } = self;
        let size = ByteSize(bytes);
        line(format_args!(
            "{backup} has {size} of cluster {cluster}, as of {time} (position {position})"
        ))?;
        Ok(line(outcome)?)
    }
}

/// A bar of bytes on a terminal, and elsewhere a line now and then.
pub fn progress_bar(doing: &'static str, total_bytes: u64) -> ProgressBar {
    let template = "{prefix} {wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is well formed");
    let bar = ProgressBar::new(total_bytes).with_style(style).with_prefix(doing);
    let watched = bar.downgrade();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(PROGRESS_LINE_INTERVAL);
            let Some(bar) = watched.upgrade().filter(ProgressBar::is_hidden) else { break };
            let [done, all] = [bar.position(), bar.length().unwrap_or(0)].map(ByteSize);
            print_to_stderr(format_args!("{}: {done} of {all}", bar.prefix()));
        }
    });
    bar.with_finish(ProgressFinish::AndClear)
}
