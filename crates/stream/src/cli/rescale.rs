//! Giving a job another number of tasks: plan its next generation, and watch the controller hand over to that.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tagline_dataflow::plan::Rescaling;
use tagline_log::ShardId;
use tagline_metadata::{Admin, Catalog, Edit, Job, Phase, Rejection};

use super::handover::Handover;
use super::start::parameter;
use crate::{Definition, RescaleSpec};

/// The arguments of `tagline job rescale`.
#[derive(Clone, Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct RescaleArgs {
    /// The job's name
    name: String,
    /// How many tasks it is to have in all
    #[arg(long, value_name = "N", group = "change")]
    tasks: Option<u32>,
    /// How many partitions each of its inputs is to have. They can only be added
    #[arg(long, value_name = "N", group = "change")]
    input_partitions: Option<u32>,
    /// The parameter that names its partitioner, such as partitioner=crc32
    #[arg(long, value_name = "NAME=VALUE", value_parser = parameter, group = "change")]
    param: Option<(String, String)>,
    /// Only say what would become of each stage
    #[arg(long)]
    check: bool,
    /// Call off a rescale or a replacement whose new tasks are still reading the job's state
    #[arg(long, group = "change", conflicts_with_all = ["tasks", "input_partitions", "param", "check"])]
    cancel: bool,
    /// How long to wait for the new tasks to take over. The rescale goes on after that
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = crate::parse_duration)]
    wait: Duration,
}

impl RescaleArgs {
    /// Rescales the job, whose code must be among `definitions`, and gives the lines that say so.
    pub async fn rescale(
        self,
        admin: &Admin,
        definitions: &[Definition],
    ) -> anyhow::Result<String> {
        let (name, catalog) = (&self.name, admin.confirmed_catalog().await?);
        let Some(job) = catalog.job(name) else {
            return Err(admin.job_not_found(name).await.into());
        };
        if self.cancel {
            return cancel(admin, job).await;
        }
        let tasks = self.tasks.unwrap_or(job.plan.tasks.len() as u32);
        let counted = if tasks == 1 { "1 task".into() } else { format!("{tasks} tasks") };
        let (rescaling, mut version) = (self.plan(job, definitions, &catalog)?, catalog.version);
        let mut stages = String::new();
        if let Some(mut edit) = rescaling.edit {
            catalog.judge(&edit)?;
            if rescaling.moves_state {
                let room = room_to_move(admin, job).await?;
                if let Edit::RescaleJob { plan, .. } = &mut edit
                    && catalog.format() >= 23
                {
                    plan.kept_bytes = room;
                }
            }
            stages.extend(rescaling.stages.iter().map(|stage| format!("\n  {stage}")));
            stages.extend(
                rescaling
                    .moves_state
                    .then_some("\n  input waits while state moves to its keys' new partitions"),
            );
            stages.extend(
                self.input_partitions
                    .map(|_| "\n  event time waits until each new partition has had a record"),
            );
            if !self.check {
                version = admin.edit(edit).await?;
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
        let handover = Handover { name, id: job.id, tasks, version, noun: "rescale" };
        if let Err((task, error)) = handover.follow(admin, self.wait).await? {
            bail!("task {task} fails, so the rescale waits: {error}");
        }
        Ok(format!("{name} runs as {counted}{stages}"))
    }

    /// A rescale that is under way counts as done, so asking for it again only waits for it.
    fn plan(
        &self,
        job: &Job,
        definitions: &[Definition],
        catalog: &Catalog,
    ) -> anyhow::Result<Rescaling> {
        let (name, code) = (&self.name, &job.plan.release.code);
        if job.plan.connector.is_some() {
            catalog.check_rescalable(job)?;
        }
        let definitions = &Definition::without_namesakes(definitions, code);
        let definition = Definition::find(definitions, &code.kind, Some(code.version));
        let definition = definition.with_context(|| {
            format!("this program does not have {code}; use `rescale {name}` of one that does")
        })?;
        let Self { tasks, input_partitions, param: partitioner, .. } = self.clone();
        let rescaling =
            definition.rescale(job, &RescaleSpec { tasks, input_partitions, partitioner }, catalog);
        Ok(rescaling.map_err(|it| Rejection::Unscalable(it.to_string()))?)
    }
}

async fn cancel(admin: &Admin, job: &Job) -> anyhow::Result<String> {
    let name = &job.plan.name;
    let Some(rescale) = &job.lineage.rescale else {
        return Ok(format!("{name} is not being rescaled"));
    };
    admin.edit(Edit::CancelRescale(name.clone())).await?;
    let noun = if rescale.replaced.is_some() { "replacement" } else { "rescale" };
    Ok(format!("the {noun} is off, and {name} keeps its {} tasks", rescale.from.plan.tasks.len()))
}

/// The room that each shard needs to move the job's state, unless the disks may lack that. Only its running tasks know
/// how large the state is.
async fn room_to_move(admin: &Admin, job: &Job) -> anyhow::Result<BTreeMap<ShardId, u64>> {
    let name = &job.plan.name;
    let status = admin.status().await;
    if let Some(lack) = status.lack_of_room_to_move(name) {
        bail!("nothing was changed in {name}, since {lack}");
    }
    let mut tasks = status.tasks.iter().filter(|it| it.job == *name).peekable();
    let is_measured =
        job.running && tasks.peek().is_some() && tasks.all(|it| it.report.phase == Phase::Running);
    ensure!(
        is_measured || status.has_room_for_any_move(),
        "nothing was changed in {name}, since the disks may lack the room to move its state. {}, so that it can be measured",
        if job.running { "Wait until all of its tasks run" } else { "Resume it first" }
    );
    Ok(status.room_to_move(name, is_measured))
}
