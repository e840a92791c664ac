//! `tagline job`: starting, upgrading, watching and stopping jobs.

use std::io::{IsTerminal, Write, stderr, stdin};
use std::time::Duration;

use anyhow::Context;
use tagline_dataflow::inspect::KeyNormalizer;
use tagline_log::{Failure, Refusal};
use tagline_metadata::status::{JobStatus, Status};
use tagline_metadata::{Admin, AdminError, Edit, stopped_jobs};
use tagline_sql::{PLAN_PARAM, QUERY_PARAM, ResultKey, SQL};
use tagline_stream::cli::{RescaleArgs, RolloutArgs, StartArgs, StateArgs, UpgradeArgs, ask};
use tokio::time::{sleep, timeout};

use super::worker::JOBS;
use crate::output::{self, line, list, table, time};

const FENCE_PATIENCE: Duration = Duration::from_secs(30);
/// The wait before fencing again, as when a task was between two shards.
const FENCE_PAUSE: Duration = Duration::from_millis(100);

pub type Args = super::arguments::OnCluster<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Start a job, or resume a stopped one, and wait until its tasks run
    Start(StartArgs),
    /// Say which tasks `start` would give a job, and change nothing
    Plan(StartArgs),
    /// Have a job go on from its state with this program's code, or with other parameters
    Upgrade(UpgradeArgs),
    /// Have a job go on with the code and parameters that it had before its last upgrade
    Rollback(RolloutArgs),
    /// Give up the way back from an upgrade that changed what a job stores
    Finalize(RolloutArgs),
    /// Give a job more or fewer tasks, while it runs
    Rescale(RescaleArgs),
    /// List the jobs
    List {
        /// Print a JSON array
        #[arg(long)]
        json: bool,
    },
    /// Show a job and its tasks
    Show {
        name: String,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
    },
    /// Show a job's committed state, now or as of a position
    State(StateArgs),
    /// Say what a billing job knows of an impression: whether it is held or charged, and which clicks wait
    Explain {
        name: String,
        impression_id: String,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
    },
    /// Stop a job. It keeps its state and its unread input, and `job start` resumes it
    Stop { name: String },
    /// Stop a job and discard its state for good. Its streams stay, but no job can go on from where
    /// it stopped. At a terminal, it asks first
    Remove {
        name: String,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
}

/// The part of a job's answer that is in plain words.
#[derive(serde::Deserialize)]
struct Explanation {
    summary: Vec<String>,
}

/// Only the result of a SQL job has keys that can be written in several ways.
pub fn key_normalizer(job: &tagline_metadata::Job, table: &str) -> Option<KeyNormalizer> {
    let release = Some(&job.plan.release).filter(|it| it.code.kind == SQL.kind())?;
    let key = ResultKey::of(release.params.get(PLAN_PARAM)?, table)?;
    Some(Box::new(move |text| key.normalize(text)))
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let admin = args.cluster.connect().await?;
    match args.action {
        Action::Start(job) => line(job.start(&admin, JOBS).await?)?,
        Action::Plan(job) => line(job.plan(&admin, JOBS).await?)?,
        Action::Upgrade(job) => line(job.upgrade(&admin, JOBS).await?)?,
        Action::Rollback(job) => line(job.roll_back(&admin).await?)?,
        Action::Finalize(job) => line(job.finalize(&admin).await?)?,
        Action::Rescale(job) => line(job.rescale(&admin, JOBS).await?)?,
        Action::List { json } => match status(&admin).await {
            status if !status.has_catalog => return Err(AdminError::Unavailable.into()),
            status if json => output::json(&status.jobs)?,
            status => print_jobs(&status.jobs)?,
        },
        Action::Show { name, json } => show(&admin, &name, json).await?,
        Action::State(state) => line(state.show(&admin, JOBS, key_normalizer).await?)?,
        Action::Explain { name, impression_id, json } => {
            match ask(&admin, &name, "impressions", &impression_id).await? {
                answer if json => line(answer)?,
                answer => line(serde_json::from_str::<Explanation>(&answer)?.summary.join("\n"))?,
            }
        }
        Action::Stop { name } => {
            let version = admin.edit(Edit::StopJob(name.clone())).await?;
            timeout(FENCE_PATIENCE, fence_tasks(&admin, &name, version)).await.context(
                "the job is stopping, but a shard of its tasks has not confirmed that; repeat the command",
            )??;
            line(format_args!("stopped {name}"))?;
        }
        Action::Remove { name, yes } => {
            if !yes && stdin().is_terminal() {
                confirm_removal(&admin, &name).await?;
            }
            super::sink::remove(&admin, &name).await?;
            line(format_args!("removed {name}"))?;
        }
    }
    Ok(())
}

/// Tries until the tasks are fenced, for the stop that made this `version`.
async fn fence_tasks(admin: &Admin, name: &str, version: u64) -> anyhow::Result<()> {
    let token = rand::random();
    loop {
        let catalog = &admin.catalog_with(version).await?;
        let fenced = stopped_jobs::fence(admin.client(), catalog, name, version, token).await;
        // For a user, who may not fence, the controller has done so before it confirmed the edit.
        if let Ok(()) | Err((_, Failure::Refused(Refusal::Forbidden))) = fenced {
            return Ok(());
        }
        sleep(FENCE_PAUSE).await;
    }
}

async fn confirm_removal(admin: &Admin, name: &str) -> anyhow::Result<()> {
    if admin.catalog().await?.job(name).is_none() {
        return Err(admin.job_not_found(name).await.into());
    }
    write!(
        stderr(),
        "This discards all state of {name} for good, and no job can go on from where it is.\n\
         `tagline job stop {name}` and `tagline job upgrade {name}` keep the state.\n\
         Type the job's name to remove it: "
    )?;
    let answer = tokio::task::spawn_blocking(|| stdin().lines().next()).await?.transpose()?;
    anyhow::ensure!(answer.is_some_and(|it| it.trim() == name), "{name} was not removed");
    Ok(())
}

pub fn print_jobs<'a>(jobs: impl IntoIterator<Item = &'a JobStatus>) -> std::io::Result<()> {
    let rows = jobs.into_iter().map(|job| {
        [
            job.name.clone(),
            job.version.to_string(),
            match job.tasks_running - job.tasks_current {
                _ if !job.running => "stopped".into(),
                _ if job.tasks_stalled > 0 => format!("STALLED ({} tasks)", job.tasks_stalled),
                _ if job.is_rescaling => "rescaling".into(),
                0 => "running".into(),
                left => format!("upgrading ({left} left)"),
            },
            format!("{}/{}", job.tasks_running, job.tasks),
            job.standbys.to_string(),
            job.lag.to_string() + if job.tasks_unconfirmed > 0 { " (unconfirmed)" } else { "" },
            list(job.params.iter().filter_map(|(name, value)| {
                let is_long =
                    query_of(job).is_some() && [PLAN_PARAM, QUERY_PARAM].contains(&&**name);
                (!is_long && !name.starts_with(tagline_dataflow::START_PARAM))
                    .then(|| format!("{name}={value}"))
            })),
        ]
    });
    table(["JOB", "VERSION", "STATE", "TASKS", "STANDBYS", "LAG", "PARAMETERS"], rows)
}

/// The statement that started the job, if `tagline sql` did.
fn query_of(job: &JobStatus) -> Option<&String> {
    job.params.get(QUERY_PARAM).filter(|_| job.params.contains_key(PLAN_PARAM))
}

async fn status(admin: &Admin) -> Status {
    let status = admin.status().await;
    super::catalog::warn_unless(status.controller.is_some() || !status.has_catalog);
    status
}

async fn show(admin: &Admin, name: &str, json: bool) -> anyhow::Result<()> {
    let mut status = status(admin).await;
    let Some(job) = status.jobs.iter().find(|job| job.name == name) else {
        return Err(admin.job_not_found(name).await.into());
    };
    status.tasks.retain(|task| task.job == name);
    if json {
        return Ok(output::json(&serde_json::json!({ "job": job, "tasks": status.tasks }))?);
    }
    print_jobs([job])?;
    if let Some(query) = query_of(job) {
        line(format_args!("\n{query}"))?;
    }
    line("")?;
    let rows = status.tasks.iter().map(|task| {
        [
            task.name.clone(),
            list(task.worker),
            list(&task.standbys),
            match format!("{:?}", task.report.phase).to_lowercase() {
                _ if task.report.hang.is_some() && task.stalled => {
                    format!("hung, STALLED for {} s", task.waiting_ms / 1000)
                }
                phase if task.stalled => {
                    format!("{phase}, STALLED for {} s", task.waiting_ms / 1000)
                }
                phase => phase,
            },
            task.report.revision.to_string(),
            task.report.instance.to_string(),
            task.report.lag.to_string(),
            list(
                task.report
                    .watermark_ms
                    .map(|ms| if ms > i64::MAX / 2 { "ended".into() } else { time(ms) }),
            ),
            task.report.error.clone().unwrap_or_default(),
        ]
    });
    let header = [
        "TASK",
        "WORKER",
        "STANDBYS",
        "PHASE",
        "REVISION",
        "INSTANCE",
        "LAG",
        "WATERMARK",
        "ERROR",
    ];
    table(header, rows)?;
    if let Some(before) = job.previous_version {
        let (now, version) = (job.revision, job.version);
        line(format_args!(
            "\nrevision {now} is of version {version}; before the last upgrade it was {before}"
        ))?;
    }
    if let Some(failure) = &job.rollout_failure {
        line(format_args!("\nthe rollout has halted: {failure}"))?;
    }
    if let Some(culprit) = &job.held_by {
        let at = job.watermark_ms.map(|ms| format!(", at {}", time(ms))).unwrap_or_default();
        line(format_args!("\nevent time is held back by {culprit}{at}"))?;
    }
    Ok(())
}
