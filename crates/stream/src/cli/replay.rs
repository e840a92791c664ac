//! The options of `job start` that make a job a replay, and the checks that only they need.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{bail, ensure};
use futures::future::try_join_all;
use humantime::format_rfc3339_seconds as utc;
use tagline_dataflow::graph::Graph;
use tagline_log::{Client, Failure, Seek, TagInfo};
use tagline_metadata::{Admin, Catalog, JobId};

use super::time::parse_time;
use crate::Replay;

const SEEKS_AT_ONCE: usize = 128;

#[derive(Clone, Debug, clap::Args)]
pub(super) struct ReplayArgs {
    /// Read only input that was logged from then on, such as "2027-01-08 09:30", yesterday or "2h ago"
    /// [default: all that is kept]
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_hyphen_values = true)]
    from: Option<SystemTime>,
    /// Read only input that was logged before then, and close all windows there [default: go on for ever]
    #[arg(long, value_name = "TIME", value_parser = parse_time, allow_hyphen_values = true)]
    until: Option<SystemTime>,
    /// Write an output under another name, such as charges=charges-mended. May be repeated
    #[arg(long = "output", value_name = "NAME=OTHER", value_parser = renaming)]
    outputs: Vec<(String, String)>,
    /// Add this to the names of all other outputs, such as -mended
    #[arg(long, value_name = "TEXT", value_parser = suffix, allow_hyphen_values = true)]
    output_suffix: Option<String>,
}

fn renaming(text: &str) -> Result<(String, String), &'static str> {
    let (name, other) = text.split_once('=').ok_or("write it like charges=charges-mended")?;
    Ok((name.into(), other.into()))
}

/// A suffix may start with a hyphen, so the next option would pass for one that was left out.
fn suffix(text: &str) -> Result<String, &'static str> {
    if text.starts_with("--") { Err("write it like -mended") } else { Ok(text.into()) }
}

impl ReplayArgs {
    pub fn replay(&self) -> Replay {
        let Self { from, until, outputs, output_suffix } = self.clone();
        Replay { from, until, outputs, output_suffix }
    }

    /// How its times were understood, to end a sentence about the job.
    pub fn describe(&self) -> String {
        let times = [(" from", self.from), (" until", self.until)].into_iter();
        let times =
            String::from_iter(times.filter_map(|(word, it)| Some(format!("{word} {}", utc(it?)))));
        if times.is_empty() { times } else { format!(", reading what was logged{times}") }
    }

    /// Refuses what cannot be meant, for the job of this name. `graph` is that job without these options.
    pub fn check(&self, name: &str, graph: &Graph, catalog: &Catalog) -> anyhow::Result<()> {
        if let Some(job) = catalog.job(name) {
            let has = |(name, value)| job.plan.release.params.get(name) == Some(value);
            ensure!(
                self.replay().params().iter().all(has),
                "a job named {name} exists, and goes on from where it is; to run a copy beside it, give \
                 that a --name of its own"
            );
            return Ok(());
        }
        if let Some((from, until)) = self.from.zip(self.until) {
            ensure!(from < until, "--from {} is not before --until {}", utc(from), utc(until));
        }
        let outputs = Vec::from_iter(graph.outputs.iter().map(|it| it.stream.as_str()));
        if let Some((unknown, _)) = self.outputs.iter().find(|it| !outputs.contains(&it.0.as_str()))
        {
            bail!("the job has no output {unknown}; it has {}", outputs.join(", "));
        }
        Ok(())
    }
}

/// Says which input no longer has all of a replay's period, if any. Once the job has `started`, a partition that it
/// holds does not count, since its task has begun to read it.
pub(super) async fn find_shortfall(
    graph: &Graph,
    started: Option<JobId>,
    admin: &Admin,
    catalog: &Catalog,
) -> anyhow::Result<Option<String>> {
    for inlet in graph.inlets.iter().filter(|_| graph.span.from.or(graph.span.until).is_some()) {
        let Some(stream) = catalog.stream(&inlet.stream) else { continue };
        let (name, span) = (&stream.name, graph.span);
        let mut trails = admin.client().trace(&Vec::from_iter(stream.tags())).await?;
        trails.retain(|homes| {
            let mut holds = homes.iter().flat_map(|it| &it.1.holds);
            holds.all(|it| Some(JobId::of_holder(it.0)) != started)
        });
        let partitions = (trails.into_iter())
            .filter_map(|homes| homes.into_iter().map(|it| it.1).reduce(TagInfo::followed_by));
        let (mut partitions, mut gone) = (partitions.peekable(), None);
        while partitions.peek().is_some() {
            let some = partitions.by_ref().take(SEEKS_AT_ONCE);
            let some = try_join_all(some.map(|it| as_if_trimmed(admin.client(), it))).await?;
            gone = gone.max(some.iter().filter_map(|it| span.shortfall(it)).max());
        }
        let Some(gone) = gone else { continue };
        let next = utc(gone + Duration::from_secs(1));
        return Ok(Some(match span.from {
            Some(from) => format!(
                "stream {name} no longer has all that was logged from {} on; start at {next} or later",
                utc(UNIX_EPOCH + Duration::from_millis(from as u64))
            ),
            None => {
                format!("stream {name} has been compacted beyond --until; end at {next} or later")
            }
        }));
    }
    Ok(None)
}

/// Takes the slices below a partition's first offset for trimmed. They may be kept for a while, for a consumer or a backup.
async fn as_if_trimmed(client: &Client, mut info: TagInfo) -> Result<TagInfo, Failure> {
    if let Some(last_gone) = info.expired_below.checked_sub(1)
        && let Some(mark) =
            client.seek(info.tag.anchor(), info.tag, Seek::Offset(last_gone)).await?
        && mark.offset <= last_gone
    {
        info.trimmed = info.trimmed.max(mark.stamp);
    }
    Ok(info)
}
