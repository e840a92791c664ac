//! Rolling out a release of a job: the controller judges whether it fits, and replaces the tasks.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use tagline_control::{Admin, Edit, Rejection, Release};
use tokio::time::{Instant, sleep};

use super::start::parameter;
use crate::Definition;

const POLL: Duration = Duration::from_millis(100);

/// The arguments of `tagline job upgrade`.
#[derive(Clone, Debug, clap::Args)]
pub struct UpgradeArgs {
    #[command(flatten)]
    job: RolloutArgs,
    /// The version of its code [default: the newest that this program has]
    #[arg(long, value_name = "VERSION")]
    to: Option<u32>,
    /// A parameter to set. May be repeated. The others stay, if the new version has them
    #[arg(long = "param", value_name = "NAME=VALUE", value_parser = parameter)]
    params: Vec<(String, String)>,
    /// Only say whether it would fit
    #[arg(long)]
    check: bool,
}

/// The arguments of `tagline job rollback`.
#[derive(Clone, Debug, clap::Args)]
pub struct RolloutArgs {
    /// The job's name
    name: String,
    /// How long to wait for its tasks to be replaced
    #[arg(long, value_name = "TIME", default_value = "10m")]
    wait: humantime::Duration,
}

impl UpgradeArgs {
    /// Has the job go on with code from `definitions`, and gives a line that says so.
    pub async fn upgrade(
        self,
        admin: &Admin,
        definitions: &[Definition],
    ) -> anyhow::Result<String> {
        let (catalog, name) = (admin.catalog().await?, &self.job.name);
        let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        let Release { code, params, .. } = &job.plan.release;
        let definition = Definition::find(definitions, &code.kind, self.to).with_context(|| {
            let version = self.to.map(|it| format!("version {it} of ")).unwrap_or_default();
            format!("this program does not have {version}{}", code.kind)
        })?;
        let (new, old) = (definition.code().version, code.version);
        ensure!(
            self.to.is_some() || new >= old,
            "{name} is at version {old}, and this program has only {new}; to go back, say --to {new}"
        );
        let release = definition.release(&definition.inherit(params, self.params))?;
        if self.check {
            let verdict = job.plan.release.check_successor(&release);
            verdict.map_err(Rejection::Misfit)?;
            return Ok(format!("{} fits the state of {name}", release.code));
        }
        self.job.roll_out(admin, release, job.running).await
    }
}

impl RolloutArgs {
    /// Has the job go on with the release that it had before, and gives a line that says so.
    pub async fn roll_back(self, admin: &Admin) -> anyhow::Result<String> {
        let (catalog, name) = (admin.catalog().await?, &self.name);
        let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        let previous =
            job.previous.clone().with_context(|| format!("{name} was never upgraded"))?;
        self.roll_out(admin, previous, job.running).await
    }

    async fn roll_out(self, admin: &Admin, release: Release, runs: bool) -> anyhow::Result<String> {
        let (Self { name, wait }, code) = (self, release.code.clone());
        let version = admin.edit(Edit::UpgradeJob(name.clone(), release)).await?;
        if !runs {
            return Ok(format!("{name} will resume as {code}"));
        }
        let catalog = admin.catalog_with(version).await?;
        let job = catalog.job(&name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        let (tasks, deadline) = (job.plan.tasks.len(), Instant::now() + *wait);
        let bar = ProgressBar::new(tasks as u64);
        loop {
            let status = admin.status().await;
            let now = status.jobs.iter().find(|it| it.name == name && it.revision == job.revision);
            let done = now.map_or(0, |it| it.tasks_current);
            let tasks_now = status.tasks.iter().filter(|it| it.job == name);
            let mut replaced = tasks_now.filter(|it| it.report.revision == job.revision);
            if let Some(failure) = now.and_then(|it| it.rollout_failure.as_ref()) {
                bail!("{failure}. The rollout waits; `tagline job rollback {name}` undoes it");
            } else if let Some(error) = replaced.find_map(|it| it.report.error.as_ref()) {
                // It showed only once every task had been replaced, so nothing was left to halt.
                bail!("{code} fails: {error}. `tagline job rollback {name}` undoes the upgrade");
            } else if done == tasks {
                bar.finish_and_clear();
                return Ok(format!("all {tasks} tasks of {name} run {code}"));
            }
            ensure!(
                Instant::now() < deadline,
                "only {done} of {tasks} tasks run {code} so far; see `tagline job show {name}`"
            );
            bar.set_position(done as u64);
            sleep(POLL).await;
        }
    }
}
