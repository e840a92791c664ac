//! Rescaling a job: plan its next generation, hand that to the controller, and wait until it is done.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use tagline_control::{Admin, AdminError, Catalog, Edit, JobId, Rejection};
use tokio::time::{Instant, sleep};

use crate::{gathering_move, plan_rescale};

const POLL_PAUSE: Duration = Duration::from_millis(200);
const MOVE_PAUSE: Duration = Duration::from_millis(10);

/// The arguments of `tagline job rescale`.
#[derive(Clone, Debug, clap::Args)]
pub struct RescaleArgs {
    /// The job
    name: String,
    /// Tasks in all. At most one for each input partition, and one for each key group after a shuffle
    #[arg(long, value_name = "N")]
    tasks: u32,
    /// How long to wait for the end. The rescale goes on regardless
    #[arg(long, value_name = "TIME", default_value = "10m")]
    wait: humantime::Duration,
}

impl RescaleArgs {
    /// Rescales the job, and gives a line that says so. If that very rescale is under way, it only waits.
    pub async fn rescale(self, admin: &Admin) -> anyhow::Result<String> {
        let (Self { name, tasks, .. }, deadline) = (&self, Instant::now() + *self.wait);
        let catalog = self.submit(admin, deadline).await?;
        let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        let plural = if *tasks == 1 { "" } else { "s" };
        let Some(from) = catalog.predecessor(job).map(|old| old.plan.tasks.len()) else {
            return Ok(format!("{name} has {tasks} task{plural}"));
        };
        if !job.running {
            return Ok(format!("{name} will go on with {tasks} task{plural} once it is resumed"));
        }
        self.follow(admin, (job.id, catalog.version), deadline).await?;
        Ok(format!("rescaled {name} from {from} to {tasks} task{plural}"))
    }

    /// Gives a catalog in which the job has the tasks. It is first moved to fewer shards if need be.
    async fn submit(&self, admin: &Admin, deadline: Instant) -> anyhow::Result<Catalog> {
        let Self { name, tasks, .. } = self;
        let mut version = 1;
        loop {
            let catalog = admin.catalog_with(version).await?;
            let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
            if job.plan.tasks.len() == *tasks as usize {
                return Ok(catalog);
            }
            let gathering = gathering_move(job, *tasks, &catalog);
            if let Some((what, to)) = gathering.filter(|_| job.ancestry.rescale.is_none()) {
                ensure!(
                    Instant::now() < deadline,
                    "{name} is still moving to fewer shards; ask again"
                );
                match catalog.moves().next() {
                    Some(_) => sleep(MOVE_PAUSE).await,
                    None => version = admin.edit(Edit::Move(what, to)).await?,
                }
                continue;
            }
            let changelogs = Vec::from_iter(job.tasks().map(|(task, _)| job.changelog(task.index)));
            let infos = admin.client().survey(&changelogs).await;
            let infos = infos.context("cannot ask the job's shards about its changelogs")?;
            let longest = infos.iter().map(|info| info.total_bytes).max().unwrap_or(0);
            let next = plan_rescale(job, *tasks, &catalog, longest);
            let next = next.context("the job cannot be rescaled")?;
            match admin.edit(Edit::RescaleJob(name.clone(), next)).await {
                // Some of its tasks are moving to another shard, or have just done so.
                Err(AdminError::Rejected(Rejection::Outdated(_))) if Instant::now() < deadline => {
                    sleep(POLL_PAUSE).await;
                }
                verdict => return Ok(admin.catalog_with(verdict?).await?),
            }
        }
    }

    /// Waits until a catalog of at least this version has no rescale to this generation.
    async fn follow(
        &self,
        admin: &Admin,
        (generation, version): (JobId, u64),
        deadline: Instant,
    ) -> anyhow::Result<()> {
        let (Self { name, tasks, .. }, mut settled) = (self, 0);
        let bar = ProgressBar::new(u64::from(*tasks));
        loop {
            let status = admin.brief_status().await;
            let shown = status.jobs.iter().find(|job| job.name == *name && job.running);
            if let Some(rescale) = shown.and_then(|job| job.rescale) {
                settled = rescale.tasks_settled;
                bar.set_position(settled as u64);
            } else if let Ok(catalog) = admin.catalog_with(version).await {
                let job = catalog.job(name).with_context(|| format!("{name} has been removed"))?;
                if job.id != generation || job.ancestry.rescale.is_none() {
                    bar.finish_and_clear();
                    return Ok(());
                }
                ensure!(
                    job.running,
                    "{name} has been stopped; the rescale goes on when it resumes"
                );
            }
            if Instant::now() >= deadline {
                let own = status.tasks.iter().filter(|task| task.job == *name);
                let mut errors = own.filter_map(|it| Some((&it.name, it.report.error.as_ref()?)));
                let cause =
                    errors.next().map(|(task, error)| format!(" Task {task} fails: {error}."));
                bail!(
                    "only {settled} of {tasks} tasks have settled so far, and the rescale goes on.{} \
                     See `tagline job show {name}`",
                    cause.unwrap_or_default()
                );
            }
            sleep(POLL_PAUSE).await;
        }
    }
}
