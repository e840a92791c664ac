//! Watching a job's new tasks take over from its old ones, in a rescale or a replacement.

use std::time::Duration;

use anyhow::ensure;
use indicatif::ProgressBar;
use tagline_metadata::status::TaskStatus;
use tagline_metadata::{Admin, HandoverStep, JobId, Rejection};
use tokio::time::{Instant, sleep};

const POLL: Duration = Duration::from_millis(250);

/// A generation of a job that the controller has accepted.
pub(super) struct Handover<'a> {
    pub name: &'a str,
    pub id: JobId,
    pub tasks: u32,
    /// The version of the catalog that first had it.
    pub version: u64,
    /// What the user has asked for: a rescale or a replacement.
    pub noun: &'a str,
}

impl Handover<'_> {
    /// Waits until it is the job's only generation. If one of its tasks fails first, says which and why.
    pub async fn follow(
        &self,
        admin: &Admin,
        wait: Duration,
    ) -> anyhow::Result<Result<(), (String, String)>> {
        let Self { name, id, tasks, version, noun } = *self;
        let (began, bar) = (Instant::now(), ProgressBar::new(tasks.into()));
        loop {
            let status = admin.brief_status().await;
            let own = || status.tasks.iter().filter(|task| task.job == name);
            if let Some(failure) =
                own().find_map(|it| Some((it.name.clone(), it.report.error.clone()?)))
            {
                return Ok(Err(failure));
            }
            let mut old_failure = None;
            // The handover outlasts an election of the controller, and so does this.
            if let Some(catalog) = admin.catalog().await.ok().filter(|it| it.version >= version) {
                let job = catalog.jobs.get(&id).ok_or_else(|| Rejection::Outdated(name.into()))?;
                if job.lineage.rescale.as_ref().is_none_or(|it| it.to != id) {
                    bar.finish_and_clear();
                    return Ok(Ok(()));
                }
                ensure!(job.running, "{name} was stopped; its {noun} goes on when it is resumed");
                let is_old = |it: &&TaskStatus| {
                    job.lineage.rescale.iter().any(|old| old.from.id == it.id.job)
                };
                old_failure = status.tasks.iter().filter(is_old).find_map(|it| {
                    let (task, error) = (&it.name, it.report.error.as_ref()?);
                    Some(format!(
                        ". The old task {task} fails ({error}). Call the {noun} off with `tagline job rescale {name} \
                         --cancel`, or if it is too late for that, start workers whose old version is mended"
                    ))
                });
            }
            let steps = own().filter_map(|task| task.report.handover.as_ref());
            let done = steps.filter(|it| it.step >= HandoverStep::Draining).count();
            ensure!(
                began.elapsed() < wait,
                "only {done} of {tasks} new tasks have taken over so far. The {noun} goes on; see \
                 `tagline job show {name}`{}",
                old_failure.unwrap_or_default()
            );
            bar.set_position(done as u64);
            sleep(POLL).await;
        }
    }
}
