//! `tagline upgrade`: how far a rolling upgrade has come, and the step that ends the way back.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::join_all;
use serde::Serialize;
use tagline_log::{Query, ShardId};
use tagline_metadata::status::{Role, Status};
use tagline_metadata::{Admin, Edit};
use tagline_sql::{PLAN_PARAM, SQL, keeps_former_results};
use tagline_stream::Definition;

use super::worker::JOBS;
use crate::output::{self, line, list, table};

const POLL_PAUSE: Duration = Duration::from_millis(20);
/// How long the shards are given to switch.
const PATIENCE: Duration = Duration::from_secs(30);

pub type Args = super::arguments::OnClusterWithJson<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show the format that the cluster uses, and the newest that each process knows
    Status,
    /// Switch to the format of the release that all processes run. Older releases then cannot run here
    Finish,
}

#[derive(Serialize)]
struct Progress {
    format: u32,
    /// The ids of the log nodes and of the workers that are up, by the newest format that they know.
    processes: BTreeMap<u32, Vec<u32>>,
    /// The shards that are not known to have switched to the cluster's format.
    shards_behind: Vec<ShardId>,
    /// The jobs that run a built-in version although the cluster's format allows a newer one.
    jobs_behind: Vec<String>,
    /// The SQL jobs whose state depends on results that have since been corrected.
    jobs_with_former_results: Vec<String>,
}

pub async fn run(Args { cluster, json, action }: Args) -> anyhow::Result<()> {
    let admin = cluster.connect().await?;
    let mut progress = Progress::ask(&admin).await?;
    if matches!(action, Action::Finish) {
        progress = finish(&admin, progress.target()).await?;
    }
    Ok(if json { output::json(&progress) } else { progress.print() }?)
}

/// What is left to do, if an upgrade has been begun.
pub fn next_steps(status: &Status) -> Vec<String> {
    Progress::of(status).next_steps()
}

/// Returns once every shard has switched. Each does so before its next entry, even if this is interrupted.
async fn finish(admin: &Admin, format: u32) -> anyhow::Result<Progress> {
    admin.edit(Edit::RaiseFormat(format)).await?;
    let start = Instant::now();
    loop {
        let progress = Progress::ask(admin).await?;
        if progress.format >= format && progress.shards_behind.is_empty() {
            return Ok(progress);
        }
        ensure!(
            start.elapsed() < PATIENCE,
            "the cluster uses format {format}, but shards {} have yet to switch; see `tagline status`",
            list(&progress.shards_behind)
        );
        let wake = |&shard| admin.client().call(shard, Query::Time);
        join_all(progress.shards_behind.iter().map(wake)).await;
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

impl Progress {
    async fn ask(admin: &Admin) -> anyhow::Result<Self> {
        let status = admin.brief_status().await;
        ensure!(status.has_catalog, "no node has the catalog; see `tagline status`");
        Ok(Self::of(&status))
    }

    fn of(status: &Status) -> Self {
        let (format, mut processes) = (status.format, BTreeMap::<_, Vec<_>>::new());
        for process in status.nodes.iter().filter(|it| it.up || it.role == Role::Log) {
            processes.entry(process.newest_format).or_default().push(process.id);
        }
        let behind = status.shards.iter().filter(|shard| shard.format < Some(format));
        let usable = Definition::usable(JOBS, format);
        let jobs_behind = status
            .jobs
            .iter()
            .filter(|it| Definition::is_superseded(&usable, &it.kind, it.version));
        let former = status.jobs.iter().filter(|job| {
            job.kind == SQL.kind()
                && job.params.get(PLAN_PARAM).is_some_and(|it| keeps_former_results(it))
        });
        Self {
            format,
            processes,
            shards_behind: behind.map(|shard| shard.id).collect(),
            jobs_behind: jobs_behind.map(|job| job.name.clone()).collect(),
            jobs_with_former_results: former.map(|job| job.name.clone()).collect(),
        }
    }

    /// The newest format that any process knows.
    fn target(&self) -> u32 {
        self.processes.keys().copied().fold(self.format, u32::max)
    }

    fn next_steps(&self) -> Vec<String> {
        let jobs = self.jobs_behind.iter().map(|name| {
            format!(
                "job {name} still runs the last release's version. To get this release's fixes, run \
                 `tagline job upgrade {name}`"
            )
        });
        self.format_step().into_iter().chain(jobs).collect()
    }

    fn format_step(&self) -> Option<String> {
        let target = Some(self.target()).filter(|&it| it > self.format)?;
        let old = Vec::from_iter(self.processes.range(..target).flat_map(|(_, ids)| ids));
        Some(match old.len() {
            0 => format!(
                "every process knows format {target}. Once you trust the new release, run `tagline \
                 upgrade finish`, which ends the way back"
            ),
            count => format!(
                "an upgrade to format {target} is under way, with {count} to restart; see `tagline \
                 upgrade status`"
            ),
        })
    }

    fn print(&self) -> std::io::Result<()> {
        line(format_args!("the cluster uses format {}\n", self.format))?;
        let rows = self.processes.iter().map(|(format, ids)| [format.to_string(), list(ids)]);
        table(["KNOWS UP TO", "NODES AND WORKERS"], rows)?;
        if !self.shards_behind.is_empty() {
            line(format_args!("\nshards {} have yet to switch", list(&self.shards_behind)))?;
        }
        for name in &self.jobs_with_former_results {
            line(format_args!(
                "\njob {name} keeps some results of the release that started it, which docs/sql.md \
                 lists. For the corrected ones, start its query as a new job once the upgrade is finished"
            ))?;
        }
        self.next_steps().iter().try_for_each(|step| line(format_args!("\n{step}")))
    }
}
