//! Giving a job another number of tasks: plan its next generation, and watch the controller hand over to that.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use tagline_metadata::{Admin, Edit, HandoverStep, Job, JobId, Rejection};
use tokio::time::{Instant, sleep};

use crate::Definition;

const POLL: Duration = Duration::from_millis(250);

/// The arguments of `tagline job rescale`.
#[derive(Clone, Debug, clap::Args)]
pub struct RescaleArgs {
    /// The job's name
    name: String,
    /// How many tasks it is to have in all
    #[arg(long, value_name = "N", required_unless_present = "cancel")]
    tasks: Option<u32>,
    /// Only say what would become of each stage
    #[arg(long)]
    check: bool,
    /// Call off a rescale whose new tasks are still reading the job's state
    #[arg(long, conflicts_with_all = ["tasks", "check"])]
    cancel: bool,
    /// How long to wait for the new tasks to take over. The rescale goes on after that
    #[arg(long, value_name = "TIME", default_value = "10m")]
    wait: humantime::Duration,
}

impl RescaleArgs {
    /// Rescales the job, whose code must be among `definitions`, and gives the lines that say so.
    pub async fn rescale(
        self,
        admin: &Admin,
        definitions: &[Definition],
    ) -> anyhow::Result<String> {
        let (name, catalog) = (&self.name, admin.catalog().await?);
        let Some(job) = catalog.job(name) else {
            return Err(admin.job_not_found(name).await.into());
        };
        let Some(tasks) = self.tasks else { return cancel(admin, job).await };
        let counted = if tasks == 1 { "1 task".into() } else { format!("{tasks} tasks") };
        let (mut version, mut stages) = (catalog.version, String::new());
        if job.plan.tasks.len() != tasks as usize {
            catalog.check_rescalable(job)?;
            let code = &job.plan.release.code;
            let definition = Definition::find(definitions, &code.kind, Some(code.version)).with_context(|| {
                format!("this program does not have {code}; use the `rescale` of the program that runs {name}")
            })?;
            let rescaling = definition
                .rescale(job, tasks, &catalog)
                .map_err(|it| Rejection::Unscalable(it.to_string()))?;
            stages.extend(rescaling.stages.iter().map(|stage| format!("\n  {stage}")));
            if !self.check {
                version = admin.edit(rescaling.edit).await?;
            }
        }
        if self.check {
            return Ok(format!("{name} can go on with {counted}{stages}"));
        }
        let catalog = admin.catalog_with(version).await?;
        let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        ensure!(job.plan.tasks.len() == tasks as usize, Rejection::Outdated(name.clone()));
        if !job.running {
            return Ok(format!("{name} will have {counted} once it has been resumed{stages}"));
        }
        self.follow(admin, (job.id, version), tasks).await?;
        Ok(format!("{name} runs as {counted}{stages}"))
    }

    /// Waits until the generation that the catalog has had since this version is the job's only one.
    async fn follow(
        &self,
        admin: &Admin,
        (id, version): (JobId, u64),
        tasks: u32,
    ) -> anyhow::Result<()> {
        let (name, began, bar) = (&self.name, Instant::now(), ProgressBar::new(tasks.into()));
        loop {
            let status = admin.brief_status().await;
            let own = || status.tasks.iter().filter(|task| task.job == *name);
            if let Some(task) = own().find(|task| task.report.error.is_some()) {
                let error = task.report.error.as_deref().unwrap_or_default();
                bail!("task {} fails, so the rescale waits: {error}", task.name);
            }
            // The rescale outlasts an election of the controller, and so does this.
            if let Some(catalog) = admin.catalog().await.ok().filter(|it| it.version >= version) {
                let job = catalog.jobs.get(&id).ok_or_else(|| Rejection::Outdated(name.clone()))?;
                if job.lineage.rescale.is_none() {
                    bar.finish_and_clear();
                    return Ok(());
                }
                ensure!(job.running, "{name} was stopped; its rescale goes on when it is resumed");
            }
            let steps = own().filter_map(|task| task.report.handover.as_ref());
            let done = steps.filter(|it| it.step >= HandoverStep::Draining).count();
            ensure!(
                began.elapsed() < *self.wait,
                "only {done} of {tasks} new tasks have taken over so far. The rescale goes on; see \
                 `tagline job show {name}`"
            );
            bar.set_position(done as u64);
            sleep(POLL).await;
        }
    }
}

async fn cancel(admin: &Admin, job: &Job) -> anyhow::Result<String> {
    let name = &job.plan.name;
    let Some(rescale) = &job.lineage.rescale else {
        return Ok(format!("{name} is not being rescaled"));
    };
    admin.edit(Edit::CancelRescale(name.clone())).await?;
    Ok(format!("the rescale is off, and {name} keeps its {} tasks", rescale.from.tasks.len()))
}
