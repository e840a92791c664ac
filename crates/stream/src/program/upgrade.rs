//! Rolling out a release of a job, rolling it back, and finalizing it. The controller replaces the tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use tagline_control::status::JobStatus;
use tagline_control::{Admin, AdminError, Code, Job, Rejection, Release};
use tokio::time::{Instant, sleep};

use super::start::parameter;
use crate::{Definition, Params, Rollout};

const POLL: Duration = Duration::from_millis(100);
/// How often an upgrade is made afresh because another came first.
const MAX_ATTEMPTS: usize = 32;
const UNDONE: &str = "These changes are undone, and what they added is discarded";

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

/// The arguments of `tagline job rollback` and `tagline job finalize`.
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
        let name = &self.job.name;
        for _ in 0..MAX_ATTEMPTS {
            let job = find(admin, name).await?;
            let (definition, mut asked) = self.release(&job, definitions)?;
            let (rollout, code) = (Rollout::upgrade(&job, &definition, &asked)?, definition.code());
            let mut notes = list("It changes what is stored", &rollout.changes);
            notes += &list(UNDONE, &rollout.undone);
            if self.check {
                return Ok(format!("{code} fits the state of {name}{notes}"));
            } else if !rollout.changes.is_empty() {
                notes += &format!(
                    "\n`tagline job rollback {name}` undoes this, until `tagline job finalize {name}`"
                );
            }
            asked.retain(|name, _| self.params.iter().any(|it| it.0 == *name));
            match admin.edit(rollout.edit).await {
                Err(AdminError::Rejected(Rejection::Outdated(_))) => sleep(POLL).await,
                version => {
                    return Ok(self.job.follow(admin, version?, &code, &asked).await? + &notes);
                }
            }
        }
        Err(Rejection::Outdated(name.clone()).into())
    }

    /// The job's code and parameters, with what was asked for.
    fn release(
        &self,
        job: &Job,
        definitions: &[Definition],
    ) -> anyhow::Result<(Definition, Params)> {
        let name = &self.job.name;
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
        Ok((definition, definition.inherit(params, self.params.clone())))
    }
}

async fn find(admin: &Admin, name: &str) -> anyhow::Result<Job> {
    let catalog = admin.catalog().await?;
    match catalog.job(name) {
        Some(job) => Ok(Job::clone(job)),
        None => Err(admin.job_not_found(name).await.into()),
    }
}

/// Further lines for a command's answer: none if there are no items.
fn list(heading: &str, items: &[String]) -> String {
    if items.is_empty() { String::new() } else { format!("\n{heading}:\n  {}", items.join("\n  ")) }
}

impl RolloutArgs {
    /// Has the job go on with the release that it had before, and gives a line that says so.
    ///
    /// It fails if an upgrade comes in between, since that is not the one that was to be undone.
    pub async fn roll_back(self, admin: &Admin) -> anyhow::Result<String> {
        let job = find(admin, &self.name).await?;
        let rollout = Rollout::rollback(&job)?;
        let Release { code, params, .. } = job.previous.as_ref().expect("there is a rollback");
        let version = admin.edit(rollout.edit).await?;
        Ok(self.follow(admin, version, code, params).await? + &list(UNDONE, &rollout.undone))
    }

    /// Ends the possibility of a rollback, and gives a line that says so.
    ///
    /// It fails if an upgrade comes in between, since that is not the one that was to be kept.
    pub async fn finalize(self, admin: &Admin) -> anyhow::Result<String> {
        let job = find(admin, &self.name).await?;
        let (rollout, Release { code, params, .. }) = (Rollout::finalize(&job)?, &job.plan.release);
        let version = admin.edit(rollout.edit).await?;
        if !rollout.changes.is_empty() {
            self.follow(admin, version, code, params).await?;
        }
        let notes = list("These changes are now final", &rollout.changes);
        Ok(format!("{} stays at {code}, and can no longer be rolled back{notes}", self.name))
    }

    /// Waits until all tasks run the release that the catalog got at `version`, or a later one that
    /// still has this code and these parameters.
    async fn follow(
        &self,
        admin: &Admin,
        version: u64,
        code: &Code,
        params: &BTreeMap<String, String>,
    ) -> anyhow::Result<String> {
        let (Self { name, wait }, catalog) = (self, admin.catalog_with(version).await?);
        let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        if !job.running {
            return Ok(format!("{name} will resume as {code}"));
        }
        let (tasks, deadline) = (job.plan.tasks.len(), Instant::now() + **wait);
        let bar = ProgressBar::new(tasks as u64);
        loop {
            let status = admin.brief_status().await;
            let now = status.jobs.iter().find(|it| it.name == *name && it.revision >= job.revision);
            let is_kept = |it: &JobStatus| {
                it.version == code.version
                    && params.iter().all(|(name, value)| it.params.get(name) == Some(value))
            };
            ensure!(
                now.is_none_or(is_kept),
                "a later change has replaced this one; see `tagline job show {name}`"
            );
            let revision = now.map_or(job.revision, |it| it.revision);
            // A rescale may change how many there are.
            let (done, tasks) = now.map_or((0, tasks), |it| (it.tasks_current, it.tasks));
            let tasks_now = status.tasks.iter().filter(|it| it.job == *name);
            let mut replaced = tasks_now.filter(|it| it.report.revision == revision);
            let undo =
                job.previous.as_ref().map(|_| format!("; `tagline job rollback {name}` undoes it"));
            let undo = undo.unwrap_or_default();
            if let Some(failure) = now.and_then(|it| it.rollout_failure.as_ref()) {
                bail!("{failure}. The rollout waits{undo}");
            } else if let Some(error) = replaced.find_map(|it| it.report.error.as_ref()) {
                // It showed only once every task had been replaced, so nothing was left to halt.
                bail!("{code} fails: {error}. The upgrade is complete{undo}");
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
