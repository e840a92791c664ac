//! Replacing a job: show what would go over and what would not, hand the plan to the controller, and watch the new
//! tasks take over.

use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tagline_dataflow::graph::Graph;
use tagline_metadata::{Admin, AdminError, Catalog, Edit, Job, Rejection, TaskId};

use super::handover::Handover;
use super::outputs::{Command, OutputClaim};
use super::upgrade::submit;
use crate::{Definition, Replacement, ReplacementSpec};

pub(super) const MEND_FIRST: &str = "Only the job's present tasks can take the events that are on their way, so \
    first mend it by an upgrade without --replace, or else remove it and start it anew";

/// The options of a command that can replace a job.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct ReplaceOptions {
    /// Hand the job's inputs and outputs to the changed job at its last commits, with all the state that fits
    #[arg(long)]
    pub replace: bool,
    /// Go ahead although the replacement drops state or outputs
    #[arg(long, requires = "replace")]
    pub allow_drop: bool,
}

/// A wish to replace a job.
#[doc(hidden)]
pub struct ReplaceRequest {
    /// The job's name.
    pub name: String,
    /// The new job's code.
    pub definition: Definition,
    /// All else about it. Its parameters must be complete.
    pub spec: ReplacementSpec,
    /// Whether the user has agreed to the losses.
    pub allows_drop: bool,
    /// The new outputs whose producers the user has agreed to shut out.
    pub taken_over: Vec<String>,
    /// The outputs that must be compacted before the new job writes them.
    pub compacted: Vec<String>,
    /// Who asks.
    pub command: Command,
    /// How long to wait for the new tasks.
    pub wait: Duration,
}

impl ReplaceRequest {
    /// Says what the replacement would keep and drop, and makes it only in `copy`. Fails where it would be refused,
    /// except for its losses.
    pub async fn check(
        &mut self,
        admin: &Admin,
        known: &[Definition],
        copy: &mut Catalog,
    ) -> anyhow::Result<String> {
        let replacement = self.dry_run(admin, known, copy).await?;
        Ok(describe(&self.name, &replacement))
    }

    /// As [`Self::check`], but it fails for the losses too.
    pub async fn judge(
        &mut self,
        admin: &Admin,
        known: &[Definition],
        copy: &mut Catalog,
    ) -> anyhow::Result<()> {
        let replacement = self.dry_run(admin, known, copy).await?;
        self.check_losses(&replacement)
    }

    async fn dry_run(
        &mut self,
        admin: &Admin,
        known: &[Definition],
        copy: &mut Catalog,
    ) -> anyhow::Result<Replacement> {
        self.resolve(admin, copy).await?;
        self.check_old_tasks(admin, copy).await?;
        let replacement = self.plan(known, copy)?;
        // Workers may yet be started, as they may for a job that is stopped.
        copy.dry_run(&Edit::StopJob(self.name.clone()))?;
        copy.within_format(copy.judge(&replacement.edit)?)?;
        copy.dry_run(&replacement.edit)?;
        Ok(replacement)
    }

    /// Prints what goes over, replaces the job, and gives a line that says so. `known` must have the old job's code.
    pub async fn replace(mut self, admin: &Admin, known: &[Definition]) -> anyhow::Result<String> {
        let catalog = admin.confirmed_catalog().await?;
        let graph = self.resolve(admin, &catalog).await?;
        self.check_old_tasks(admin, &catalog).await?;
        self.check_losses(&self.plan(known, &catalog)?)?;
        super::output_schemas::register(admin, &graph, &mut self.spec.job.params).await?;
        self.check_key_schemas(&graph, &catalog, true)?;
        let (replacement, name) = (self.plan(known, &catalog)?, &self.name);
        // Nothing depends on whether anybody reads it.
        _ = writeln!(stdout(), "{}", describe(name, &replacement));
        let version = submit(admin, &replacement.edit).await?;
        let catalog = admin.catalog_with(version).await?;
        let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        follow(admin, job, version, self.wait).await
    }

    /// Waits for the replacement that `job` is in, as after a command that was cut short.
    pub async fn rejoin(
        admin: &Admin,
        job: &Job,
        catalog: &Catalog,
        wait: Duration,
    ) -> anyhow::Result<String> {
        follow(admin, job, catalog.version, wait).await
    }

    /// Completes the parameters, and checks the claim to the outputs. Gives what the new job is built as.
    async fn resolve(&mut self, admin: &Admin, catalog: &Catalog) -> anyhow::Result<Graph> {
        let Self { name, definition, spec, taken_over, command, .. } = self;
        super::inputs::pin_bare_types(*definition, &mut spec.job.params, catalog)?;
        let graph = definition.build(&spec.job.params).with_context(|| refusal(name))?;
        let outputs = graph.outputs.iter().map(|it| it.stream.as_str()).collect();
        OutputClaim { job: name, outputs, taken_over, command: *command }
            .check(admin, catalog)
            .await?;
        self.check_key_schemas(&graph, catalog, false)?;
        Ok(graph)
    }

    fn check_key_schemas(
        &self,
        graph: &Graph,
        catalog: &Catalog,
        has_ids: bool,
    ) -> anyhow::Result<()> {
        let Some(job) = catalog.job(&self.name) else { return Ok(()) };
        let ids = has_ids.then_some(&self.spec.job.params);
        super::output_schemas::check_keys(job, graph, ids, catalog)
            .with_context(|| refusal(&self.name))
    }

    /// Refuses if a task fails that must first take all that has been sent to it.
    async fn check_old_tasks(&self, admin: &Admin, catalog: &Catalog) -> anyhow::Result<()> {
        let Some(job) = catalog.job(&self.name).filter(|it| it.lineage.rescale.is_none()) else {
            return Ok(());
        };
        let failure = failure_among(admin, job, |task| job.reads_only_shuffles(task)).await;
        failure.map_or(Ok(()), |it| bail!("{}: {it}. {MEND_FIRST}", refusal(&self.name)))
    }

    fn plan(&self, known: &[Definition], catalog: &Catalog) -> anyhow::Result<Replacement> {
        let name = &self.name;
        let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        ensure!(job.plan.connector.is_none(), "{name} is a sink, which cannot be replaced");
        ensure!(job.lineage.rescale.is_none(), Rejection::Rescaling(name.clone()));
        let mut replacement = Replacement::plan(job, &self.definition, &self.spec, known, catalog)
            .with_context(|| refusal(name))?;
        if let Edit::ReplaceJob(plan) = &mut replacement.edit
            && catalog.format() >= 23
        {
            let lacks_it =
                |name: &&String| catalog.stream(name).is_none_or(|it| !it.cleanup.compacts());
            plan.compacted = self.compacted.iter().filter(lacks_it).cloned().collect();
        }
        Ok(replacement)
    }

    fn check_losses(&self, replacement: &Replacement) -> anyhow::Result<()> {
        ensure!(
            self.allows_drop || replacement.losses.is_empty(),
            "{}\nNothing was changed. To go ahead without what it drops, add --allow-drop",
            describe(&self.name, replacement)
        );
        Ok(())
    }
}

/// The failure of one of a job's tasks that pass a test, in words.
pub(super) async fn failure_among(
    admin: &Admin,
    job: &Job,
    test: impl Fn(TaskId) -> bool,
) -> Option<String> {
    let status = admin.brief_status().await;
    let mut tasks = status.tasks.iter().filter(|it| it.id.job == job.id && test(it.id));
    tasks.find_map(|it| Some(format!("its task {} fails ({})", it.name, it.report.error.as_ref()?)))
}

fn refusal(name: &str) -> String {
    format!("{name} cannot be replaced, so it goes on as it is")
}

fn describe(name: &str, Replacement { changes, losses, .. }: &Replacement) -> String {
    let lines = changes.iter().chain(losses).map(|it| format!("\n  {it}"));
    format!("the job that replaces {name}:{}", String::from_iter(lines))
}

/// A new task that fails before the old ones have been told to close calls the replacement off.
async fn follow(admin: &Admin, job: &Job, version: u64, wait: Duration) -> anyhow::Result<String> {
    let (name, tasks) = (&job.plan.name, job.plan.tasks.len() as u32);
    if !job.running {
        return Ok(format!("{name} will be replaced once it has been resumed"));
    }
    let handover = Handover { name, id: job.id, tasks, version, noun: "replacement" };
    let Err((task, error)) = handover.follow(admin, wait).await? else {
        return Ok(format!("replaced {name}"));
    };
    match admin.edit(Edit::CancelRescale(name.clone())).await {
        Ok(_) => bail!("{}. The new task {task} failed: {error}", refusal(name)),
        Err(AdminError::Rejected(_)) => {
            bail!(
                "{name} has been replaced, but its task {task} fails: {error}. Replace it by a mended job"
            )
        }
        Err(other) => Err(other).context(format!("the new task {task} fails: {error}")),
    }
}
