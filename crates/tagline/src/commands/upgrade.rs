//! `tagline upgrade`: how far a rolling upgrade has come, and the step that ends the way back.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::join_all;
use serde::Serialize;
use tagline_log::{Query, ShardId};
use tagline_metadata::status::{Role, Status};
use tagline_metadata::{Admin, Edit};
use tagline_sql::{CONVERT_PARAM, FormerResults, PLAN_PARAM, SQL};
use tagline_stream::cli::UpgradeArgs;
use tagline_stream::{Definition, Params};

use super::worker::JOBS;
use crate::output::{self, line, list, table};

/// The format from which on SQL jobs are converted.
const CONVERSION_FORMAT: u32 = 22;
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
    /// Convert a SQL job that `finish` has left with former results. Rows that it counted under a wrong key stay there
    Convert {
        /// The job's name
        job: String,
    },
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
    /// What to do about each of those.
    #[serde(skip)]
    advice: Vec<String>,
}

pub async fn run(Args { cluster, json, action }: Args) -> anyhow::Result<()> {
    let admin = cluster.connect().await?;
    let mut progress = Progress::ask(&admin).await?;
    match action {
        Action::Status => {}
        Action::Finish => progress = finish(&admin, progress.target()).await?,
        Action::Convert { job } => {
            convert(&admin, &job).await?;
            progress = Progress::ask(&admin).await?;
        }
    }
    Ok(if json { output::json(&progress) } else { progress.print() }?)
}

/// What is left to do, if an upgrade has been begun.
pub fn next_steps(status: &Status) -> Vec<String> {
    Progress::of(status).next_steps()
}

/// What the operator should know if the SQL job with these parameters keeps results that have since been corrected.
pub fn advice_on_former_results(name: &str, params: &Params, format: u32) -> Option<String> {
    let remedy = match former_results(params)? {
        FormerResults::UntilUpgradeFinish if format >= CONVERSION_FORMAT => return None,
        FormerResults::UntilUpgradeFinish => "`tagline upgrade finish` converts it".into(),
        FormerResults::UntilAsked => format!(
            "They are in its keys. Once the upgrade is finished, `tagline upgrade convert {name}` corrects them from then on"
        ),
        FormerResults::WithoutSchemas => {
            "If its input has Connect's schemas, run its statement with `tagline sql --replace` once the upgrade is finished".into()
        }
    };
    Some(format!(
        "job {name} keeps some results of the release that started it, which docs/upgrading.md lists. {remedy}"
    ))
}

fn former_results(params: &Params) -> Option<FormerResults> {
    FormerResults::of(params.get(PLAN_PARAM)?, params.contains_key(CONVERT_PARAM))
}

/// Returns once all of the job's tasks run with the parameter. It does nothing to a job that has no need of it.
async fn convert(admin: &Admin, name: &str) -> anyhow::Result<()> {
    let catalog = admin.confirmed_catalog().await?;
    let Some(release) = catalog.job(name).map(|it| &it.plan.release) else {
        return Err(admin.job_not_found(name).await.into());
    };
    ensure!(release.code.kind == SQL.kind(), "{name} is no SQL job; use `tagline job upgrade`");
    ensure!(
        catalog.format() >= CONVERSION_FORMAT,
        "no earlier release can run a converted job; first run `tagline upgrade finish`"
    );
    if former_results(&release.params) == Some(FormerResults::UntilAsked) {
        UpgradeArgs::setting(name, CONVERT_PARAM, "true").upgrade(admin, JOBS).await?;
    }
    Ok(())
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
        let sql_jobs = status.jobs.iter().filter(|job| job.kind == SQL.kind());
        let former = sql_jobs.filter_map(|job| {
            Some((job.name.clone(), advice_on_former_results(&job.name, &job.params, format)?))
        });
        let (jobs_with_former_results, advice) = former.unzip();
        Self {
            format,
            processes,
            shards_behind: behind.map(|shard| shard.id).collect(),
            jobs_behind: jobs_behind.map(|job| job.name.clone()).collect(),
            jobs_with_former_results,
            advice,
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
        self.advice
            .iter()
            .chain(&self.next_steps())
            .try_for_each(|step| line(format_args!("\n{step}")))
    }
}
