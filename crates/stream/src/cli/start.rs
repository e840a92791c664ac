//! Starting a job: plan it, hand the plan to the controller, and wait until its tasks run.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail};
use indicatif::ProgressBar;
use tagline_dataflow::graph::Graph;
use tagline_dataflow::inspect::Outline;
use tagline_metadata::{Admin, AdminError, Catalog, Edit, Plan, TaskPlan};

use super::inputs;
use super::outputs::{Command, OutputClaim};
use super::replay::{ReplayArgs, find_shortfall};
use crate::{Definition, JobSpec, Replay};

/// Half of what the controller allows, which leaves room for other people's moves.
const EDITS_AT_ONCE: usize = 32;
const POLL_PAUSE: Duration = Duration::from_millis(10);

/// The arguments of `tagline job start` and `tagline job plan`.
#[derive(Clone, Debug, clap::Parser)]
pub struct StartArgs {
    /// The kind of job
    kind: String,
    /// Its name [default: its kind]
    #[arg(long)]
    name: Option<String>,
    /// Partitions for its outputs, and for inputs that do not exist yet
    /// [default: as they exist, or as suits the tasks]
    #[arg(long, value_name = "N")]
    partitions: Option<u32>,
    /// Tasks in all [default: as it had, or one for each partition and a few after each shuffle]
    #[arg(long, value_name = "N")]
    tasks: Option<u32>,
    /// Workers that follow each task's state, ready to take over
    /// [default: as it had, or only those that large state gets by itself]
    #[arg(long, value_name = "N")]
    standbys: Option<u32>,
    /// A parameter of the job, such as lateness=5s. May be repeated
    #[arg(long = "param", value_name = "NAME=VALUE", value_parser = parameter)]
    params: Vec<(String, String)>,
    /// Read an input under another name, such as clicks=ad-clicks. May be repeated
    #[arg(long = "input", value_name = "NAME=OTHER", value_parser = inputs::renaming)]
    inputs: Vec<(String, String)>,
    /// How long to keep input that the job has read, such as 10s [default: 7 days, up to 1 GiB]
    #[arg(long, value_name = "TIME", value_parser = crate::parse_duration)]
    input_retention: Option<Duration>,
    /// Let a new job write to the outputs of a removed one. It reads all input that is still kept,
    /// so it writes those results a second time
    #[arg(long)]
    reprocess: bool,
    /// Let the job write this stream although producers may, and so shut them out. May be repeated
    #[arg(long, value_name = "STREAM")]
    take_over: Vec<String>,
    #[arg(skip)]
    command: Command,
    #[command(flatten)]
    replay: ReplayArgs,
    /// How long to wait for its tasks to run
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = crate::parse_duration)]
    wait: Duration,
}

pub(super) fn parameter(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("a parameter is written NAME=VALUE")?;
    // Only the options are checked against what the streams hold.
    if Replay::has_param(name) {
        return Err("it is set by --from, --until, --output or --output-suffix of `job start`");
    }
    Ok((name.into(), value.into()))
}

impl StartArgs {
    /// The arguments that start this kind of job as `spec` says, and are otherwise the defaults.
    pub fn of(definition: Definition, spec: JobSpec) -> Self {
        let JobSpec { name, partitions, tasks, standbys, params } = spec;
        let standbys = Some(standbys).filter(|&it| it > 0);
        let defaults = <Self as clap::Parser>::parse_from(["start", definition.kind()]);
        Self { name, partitions, tasks, standbys, params: Vec::from_iter(params), ..defaults }
    }

    /// The same with this value for `--standbys`. Unlike a [`JobSpec`], it can ask for none.
    pub fn with_standbys(self, standbys: Option<u32>) -> Self {
        Self { standbys, ..self }
    }

    /// The same for `tagline sql`, with the streams that it may take over, and its `--reprocess`. Refusals then advise
    /// its settings.
    #[doc(hidden)]
    pub fn for_sql(self, take_over: Vec<String>, reprocess: bool) -> Self {
        Self { take_over, reprocess, command: Command::Sql, ..self }
    }

    /// Starts the job, which must be one of `definitions`, and gives a line that says so.
    pub async fn start(self, admin: &Admin, definitions: &[Definition]) -> anyhow::Result<String> {
        let name = self.name.as_ref().unwrap_or(&self.kind);
        let revision = |catalog: &Catalog| catalog.job(name).map(|job| job.revision);
        let mut catalog = admin.catalog().await?;
        // What the job had is filled in here, so an upgrade in between makes the plan out of date.
        let (plan, notes) = loop {
            let planned_from = revision(&catalog);
            match self.submit(name, admin, definitions, catalog).await {
                Ok(planned) => break planned,
                Err(error) if matches!(error.downcast_ref(), Some(AdminError::Rejected(_))) => {
                    catalog = admin.catalog().await?;
                    if revision(&catalog) == planned_from {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
        };
        let tasks = plan.tasks.len();
        let bar = ProgressBar::new(tasks as u64);
        admin.await_job(name, self.wait, |running| bar.set_position(running as u64)).await?;
        bar.finish_and_clear();
        let tasks = if tasks == 1 { "1 task is".into() } else { format!("{tasks} tasks are") };
        let (partitions, span) = (describe_partitions(&plan), self.replay.describe());
        Ok(format!("started {name}: {tasks} running, on {partitions}{span}{notes}"))
    }

    /// Says which tasks [starting](StartArgs::start) the job would give it, and changes nothing.
    pub async fn plan(self, admin: &Admin, definitions: &[Definition]) -> anyhow::Result<String> {
        let (name, mut catalog) =
            (self.name.as_ref().unwrap_or(&self.kind), admin.catalog().await?);
        let (definition, spec, graph) = self.resolve(name, admin, definitions, &catalog).await?;
        let plan = plan_on_copy(definition, &spec, &mut catalog)?;
        let stage_of =
            |task: &TaskPlan| task.name.rsplit_once('-').map(|(stage, _)| stage.to_owned());
        let stages = plan.tasks.chunk_by(|a, b| stage_of(a) == stage_of(b)).map(|tasks| {
            let shards = BTreeSet::from_iter(tasks.iter().map(|task| task.home)).len();
            let stage = stage_of(&tasks[0]).unwrap_or_default();
            format!(
                "\n  stage {stage}: {} on {}",
                counted(tasks.len(), "task"),
                counted(shards, "shard")
            )
        });
        let stages = String::from_iter(stages.filter(|_| plan.tasks.len() > 1));
        let (tasks, notes) = (counted(plan.tasks.len(), "task"), describe_narrow_stages(&graph));
        Ok(format!("{name} would run as {tasks}, on {}{stages}{notes}", describe_partitions(&plan)))
    }

    /// The job's code, how it is to be started, and what that builds. What it had is filled in from `catalog`.
    async fn resolve(
        &self,
        name: &str,
        admin: &Admin,
        definitions: &[Definition],
        catalog: &Catalog,
    ) -> anyhow::Result<(Definition, JobSpec, Graph)> {
        let Self { kind, partitions, tasks, standbys, params, reprocess, .. } = self.clone();
        let earlier = catalog.job(name).map(|job| job.plan.clone()).unwrap_or_default();
        let definitions = Definition::usable(definitions, catalog.format());
        let definitions = &Definition::without_namesakes(&definitions, &earlier.release.code);
        let newest = Definition::find(definitions, &kind, None).with_context(|| {
            let kinds: BTreeSet<_> = definitions.iter().map(Definition::kind).collect();
            let kinds = Vec::from_iter(kinds).join(", ");
            format!("this program has no job of the kind {kind}; it has {kinds}")
        })?;
        let version = Some(earlier.release.code.version);
        let definition = Definition::find(definitions, newest.kind(), version).unwrap_or(newest);
        let standbys = standbys.unwrap_or(earlier.standbys);
        let build = |params: &_| definition.build(params).context("the job cannot start");
        let params = params.into_iter().chain(self.inputs.clone()).collect();
        let mut params = definition
            .inherit_typed(&earlier.release.params, params)
            .context("the job cannot start")?;
        if catalog.job(name).is_none() {
            inputs::pin_bare_types(definition, &mut params, catalog)?;
        }
        self.replay.check(name, &build(&params)?, catalog)?;
        params.extend(self.replay.replay().params());
        let graph = build(&params)?;
        if catalog.job(name).is_none()
            && let Some(shortfall) = find_shortfall(&graph, None, admin, catalog).await?
        {
            bail!(shortfall);
        }
        let outputs = graph.outputs.iter().map(|it| it.stream.as_str()).collect();
        let (taken_over, command) = (&self.take_over, self.command);
        let claim = OutputClaim { job: name, outputs, taken_over, command };
        claim.check(admin, catalog).await?;
        let spec = JobSpec { name: Some(name.into()), partitions, tasks, standbys, params };
        if !reprocess {
            // The controller checks this too, but only after the outputs have been grown or moved.
            claim.check_no_old_results(catalog)?;
        }
        // A start that cannot be fitted at all is refused later, with its own reason.
        for edit in definition.fitting(&spec, catalog).unwrap_or_default() {
            if let Edit::GrowStream { name, partitions } = edit {
                super::outputs::check_growth(&name, partitions, admin, catalog).await?;
            }
        }
        Ok((definition, spec, graph))
    }

    /// Plans the job from `catalog`. Gives the plan once the controller has taken it, with any notes on it.
    async fn submit(
        &self,
        name: &str,
        admin: &Admin,
        definitions: &[Definition],
        catalog: Catalog,
    ) -> anyhow::Result<(Plan, String)> {
        let (definition, mut spec, graph) =
            self.resolve(name, admin, definitions, &catalog).await?;
        super::output_schemas::register(admin, &graph, &mut spec.params).await?;
        // Growing and moving the outputs cannot be undone, so the start is judged before that.
        if !definition.fitting(&spec, &catalog).context("the job cannot start")?.is_empty() {
            let mut copy = catalog.clone();
            let plan = plan_on_copy(definition, &spec, &mut copy)?;
            copy.judge(&self.start_edit(plan))?;
        }
        let fitted =
            tokio::time::timeout(self.wait, fit_outputs(admin, definition, &spec, catalog));
        let catalog =
            fitted.await.context("the job's outputs are still being moved; try again")??;
        let plan = definition.plan(&spec, &catalog).context("the job cannot start")?;
        let version = admin.edit(self.start_edit(plan.clone())).await?;
        // Retention and compaction went on until the shards knew of the job, which they do now.
        if catalog.job(name).is_none() && graph.span.from.or(graph.span.until).is_some() {
            let catalog = admin.catalog_with(version).await?;
            if let Some(job) = catalog.job(name)
                && let Some(shortfall) =
                    find_shortfall(&graph, Some(job.id), admin, &catalog).await?
            {
                admin.edit(Edit::RemoveJob(name.into())).await?;
                bail!(
                    "{shortfall}. That happened while the job was starting, so it has been removed"
                );
            }
        }
        Ok((plan, describe_narrow_stages(&graph)))
    }

    /// Starts the job only in `copy`, and fails where [`StartArgs::start`] would be refused.
    pub async fn dry_run(
        &self,
        admin: &Admin,
        definitions: &[Definition],
        copy: &mut Catalog,
    ) -> anyhow::Result<()> {
        let name = self.name.as_ref().unwrap_or(&self.kind);
        let (definition, spec, _) = self.resolve(name, admin, definitions, copy).await?;
        let plan = plan_on_copy(definition, &spec, copy)?;
        Ok(copy.dry_run(&self.start_edit(plan))?)
    }

    fn start_edit(&self, plan: Plan) -> Edit {
        Edit::StartJob {
            plan,
            input_retention: self.input_retention,
            keeps_standbys: self.standbys.is_none(),
            reprocess: self.reprocess,
        }
    }
}

/// The job's plan, after its outputs have been grown and moved in this copy of the catalog.
fn plan_on_copy(
    definition: Definition,
    spec: &JobSpec,
    copy: &mut Catalog,
) -> anyhow::Result<Plan> {
    copy.assume_moves_made();
    loop {
        let edits = definition.fitting(spec, copy).context("the job cannot start")?;
        if edits.is_empty() {
            return definition.plan(spec, copy).context("the job cannot start");
        }
        edits.iter().take(EDITS_AT_ONCE).try_for_each(|edit| copy.dry_run(edit))?;
    }
}

fn counted(count: usize, what: &str) -> String {
    format!("{count} {what}{}", if count == 1 { "" } else { "s" })
}

fn describe_partitions(plan: &Plan) -> String {
    let widths = BTreeSet::from_iter(plan.streams.iter().map(|it| it.homes.len()));
    let partitions = Vec::from_iter(widths.iter().map(usize::to_string)).join(" or ");
    format!("{partitions} partition{}", if partitions == "1" { "" } else { "s" })
}

/// A line for each stage that is held to one task.
fn describe_narrow_stages(graph: &Graph) -> String {
    let stages = Outline::draw(graph).stages.into_iter().enumerate();
    let narrow = stages.filter_map(|(number, stage)| Some((stage.name, graph.why_narrow(number)?)));
    narrow
        .map(|(name, why)| format!("\n  stage {name} is held to one task, because {why}"))
        .collect()
}

/// Grows and moves the job's outputs until they suit it, and gives the catalog in which they do.
async fn fit_outputs(
    admin: &Admin,
    definition: Definition,
    spec: &JobSpec,
    mut catalog: Catalog,
) -> anyhow::Result<Catalog> {
    let mut edited = None;
    loop {
        let edits = definition.fitting(spec, &catalog).context("the job cannot start")?;
        let is_moving = catalog.moves().next().is_some();
        if edits.is_empty() && !(is_moving && edited.is_some()) {
            return Ok(catalog);
        } else if is_moving {
            // These may be the very moves that are wanted, of this start or of one that was cut
            // short.
            tokio::time::sleep(POLL_PAUSE).await;
        } else {
            for edit in edits.into_iter().take(EDITS_AT_ONCE) {
                edited = Some(admin.edit(edit).await?);
            }
        }
        catalog = admin.catalog_with(edited.unwrap_or(catalog.version)).await?;
    }
}
