//! Rolling out a release of a job: the controller judges whether it fits, and replaces the tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use tagline_dataflow::graph::Graph;
use tagline_metadata::status::JobStatus;
use tagline_metadata::{Admin, AdminError, CodeVersion, Edit, Evolution, Job, Rejection, Release};
use tokio::time::{Instant, sleep};

use super::disk_check::check_disks;
use super::output_schemas::{check_keys, register};
use super::outputs::{Command, OutputClaim};
use super::replace::{MEND_FIRST, ReplaceOptions, ReplaceRequest, failure_among};
use super::start::parameter;
use crate::{Definition, JobSpec, PlanError, ReplacementSpec, Rollout};

const WAIT: &str = "10m";
const POLL: Duration = Duration::from_millis(100);
/// Workers that were started just before the command may not have joined yet.
const WORKER_PATIENCE: Duration = Duration::from_secs(10);
/// How often an upgrade is made afresh because another came first.
const MAX_ATTEMPTS: usize = 32;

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
    #[command(flatten)]
    replacing: ReplaceOptions,
    /// Tasks in all for the job that replaces it [default: each stage keeps those that it has]
    #[arg(long, value_name = "N", requires = "replace")]
    tasks: Option<u32>,
    /// Have the job that replaces it start without state, and read all input that is still kept. It then writes
    /// those results a second time
    #[arg(long, requires = "replace")]
    reprocess: bool,
    /// Only say whether it would fit
    #[arg(long)]
    check: bool,
    /// Go ahead although the disks seem to lack room for the state that the job would hold
    #[arg(long)]
    skip_disk_check: bool,
    /// Let a new output be this stream although producers may write it, and so shut them out. May be repeated
    #[arg(long, value_name = "STREAM")]
    take_over: Vec<String>,
}

/// The arguments of `tagline job rollback`.
#[derive(Clone, Debug, clap::Args)]
pub struct RolloutArgs {
    /// The job's name
    name: String,
    /// How long to wait for its tasks to be replaced
    #[arg(long, value_name = "TIME", default_value = WAIT, value_parser = crate::parse_duration)]
    wait: Duration,
}

impl UpgradeArgs {
    /// The arguments that only set one of a job's parameters.
    #[doc(hidden)]
    pub fn setting(job: &str, name: &str, value: &str) -> Self {
        Self {
            job: RolloutArgs {
                name: job.into(),
                wait: crate::parse_duration(WAIT).expect("it is a time"),
            },
            to: None,
            params: vec![(name.into(), value.into())],
            replacing: ReplaceOptions::default(),
            tasks: None,
            reprocess: false,
            check: false,
            skip_disk_check: false,
            take_over: Vec::new(),
        }
    }

    /// Has the job go on with code from `definitions`, and gives a line that says so.
    pub async fn upgrade(
        self,
        admin: &Admin,
        definitions: &[Definition],
    ) -> anyhow::Result<String> {
        if !self.replacing.replace {
            return self.roll_out(admin, definitions).await;
        }
        let job = find(admin, &self.job.name).await?;
        let takes_shuffles = |task| job.shuffles(task).next().is_some();
        let failure = failure_among(admin, &job, takes_shuffles).await;
        let Some(failure) = failure.filter(|_| job.lineage.rescale.is_none()) else {
            return self.replace(admin, definitions).await;
        };
        // The old tasks would never close, so the mended code must first get past the event in their place.
        let name = self.job.name.clone();
        let upgraded = self.roll_out(admin, definitions).await;
        let upgraded = upgraded
            .with_context(|| format!("{name} cannot be replaced: {failure}. {MEND_FIRST}"))?;
        let upgraded = format!("{name} must be upgraded in place, since {failure}\n{upgraded}");
        match !self.check && (self.reprocess || self.tasks.is_some()) {
            true => Ok(upgraded + "\n" + &self.replace(admin, definitions).await?),
            false => Ok(upgraded),
        }
    }

    async fn roll_out(&self, admin: &Admin, definitions: &[Definition]) -> anyhow::Result<String> {
        let name = &self.job.name;
        for _ in 0..MAX_ATTEMPTS {
            let job = self.job.find_after_handover(admin).await?;
            let format = admin.catalog().await?.format();
            let definition = self.definition(&job, definitions, format)?;
            let mut params =
                definition.inherit_typed(&job.plan.release.params, self.params.clone())?;
            super::inputs::pin_bare_types(definition, &mut params, &admin.catalog().await?)?;
            let rollout = Rollout::upgrade(&job, &definition, &params, definitions);
            let (rollout, code) = (rollout.map_err(advise_replacing)?, definition.code());
            let graph = definition.build(&params)?;
            let outputs = graph.outputs.iter().map(|it| it.stream.as_str()).collect();
            let (taken_over, command) = (&self.take_over, Command::JobUpgrade);
            let claim = OutputClaim { job: name, outputs, taken_over, command };
            let catalog = admin.catalog().await?;
            claim.check(admin, &catalog).await?;
            check_keys(&job, &graph, None, &catalog)?;
            if !self.skip_disk_check && may_hold_longer(&graph, &job, definitions) {
                check_disks(admin, &job, &graph).await?;
            }
            if self.check {
                return Ok(format!("{code} fits the state of {name}") + &describe(&rollout, name));
            }
            let mut rollout = rollout;
            if graph.outputs.iter().any(|it| it.schemas().next().is_some()) {
                register(admin, &graph, &mut params).await?;
                check_keys(&job, &graph, Some(&params), &catalog)?;
                rollout = Rollout::upgrade(&job, &definition, &params, definitions)?;
            }
            params.retain(|name, _| self.params.iter().any(|it| it.0 == *name));
            match submit(admin, &rollout.edit).await {
                Err(AdminError::Rejected(Rejection::Outdated(_) | Rejection::Rescaling(_))) => {
                    sleep(POLL).await
                }
                version => {
                    let done = self.job.follow(admin, version?, &code, &params).await?;
                    return Ok(done + &describe(&rollout, name));
                }
            }
        }
        Err(Rejection::Outdated(name.clone()).into())
    }

    async fn replace(self, admin: &Admin, definitions: &[Definition]) -> anyhow::Result<String> {
        let (RolloutArgs { name, wait }, job) = (&self.job, find(admin, &self.job.name).await?);
        ensure!(job.plan.connector.is_none(), "{name} is a sink, which cannot be replaced");
        let mut catalog = admin.catalog().await?;
        let definition = self.definition(&job, definitions, catalog.format())?;
        let Release { code, params: before, .. } = &job.plan.release;
        let params = definition.inherit_typed(before, self.params.clone())?;
        let has_size = self.tasks.is_none_or(|it| it as usize == job.plan.tasks.len());
        if (&definition.code(), &params) == (code, before) && has_size {
            if job.replacement().is_some() && !self.check {
                return ReplaceRequest::rejoin(admin, &job, &catalog, *wait).await;
            } else if !self.reprocess {
                return Ok(format!("{name} runs {code} with these parameters already"));
            } else if job.has_reprocessed() {
                return Ok(format!(
                    "{name} has read its input again already. To do that once more, remove it, and start it with --reprocess"
                ));
            }
        }
        let graph = definition.build(&params)?;
        if !self.skip_disk_check && may_hold_longer(&graph, &job, definitions) {
            check_disks(admin, &job, &graph).await?;
        }
        let spec = JobSpec {
            tasks: self.tasks,
            standbys: job.plan.standbys,
            params,
            ..JobSpec::default()
        };
        let mut request = ReplaceRequest {
            name: name.clone(),
            definition,
            spec: ReplacementSpec { job: spec, reprocesses: self.reprocess },
            allows_drop: self.replacing.allow_drop,
            taken_over: self.take_over,
            compacted: Vec::new(),
            command: Command::JobUpgrade,
            wait: *wait,
        };
        match self.check {
            true => request.check(admin, definitions, &mut catalog).await,
            false => request.replace(admin, definitions).await,
        }
    }

    /// The version of the job's code that was asked for.
    fn definition(
        &self,
        job: &Job,
        definitions: &[Definition],
        format: u32,
    ) -> anyhow::Result<Definition> {
        let (name, code) = (&self.job.name, &job.plan.release.code);
        let definitions = &Definition::without_namesakes(definitions, code);
        let find = |definitions: &[_]| Definition::find(definitions, &code.kind, self.to);
        let definition = find(&Definition::usable(definitions, format)).with_context(|| {
            if let Some(later) = find(definitions) {
                return format!(
                    "{} needs a newer format; first run `tagline upgrade finish`",
                    later.code()
                );
            }
            let version = self.to.map(|it| format!("version {it} of ")).unwrap_or_default();
            format!("this program does not have {version}{}", code.kind)
        })?;
        let (new, old) = (definition.code().version, code.version);
        ensure!(
            self.to.is_some() || new >= old,
            "{name} is at version {old}, and this program has only {new}; to go back, say --to {new}"
        );
        Ok(definition)
    }
}

fn advise_replacing(error: PlanError) -> PlanError {
    match error {
        PlanError::Unfit(why) => PlanError::Unfit(format!(
            "{why}\nWith --replace, new tasks take the job's place and keep the state that fits. Add --check to see which"
        )),
        other => other,
    }
}

async fn find(admin: &Admin, name: &str) -> anyhow::Result<Job> {
    let catalog = admin.confirmed_catalog().await?;
    match catalog.job(name) {
        Some(job) => Ok(Job::clone(job)),
        None => Err(admin.job_not_found(name).await.into()),
    }
}

pub(super) async fn submit(admin: &Admin, edit: &Edit) -> Result<u64, AdminError> {
    let deadline = Instant::now() + WORKER_PATIENCE;
    loop {
        match admin.edit(edit.clone()).await {
            Err(AdminError::Rejected(Rejection::NoWorker(_))) if Instant::now() < deadline => {
                sleep(POLL).await;
            }
            outcome => return outcome,
        }
    }
}

/// Whether the job may hold state for longer as `graph` has it. Only its present code could rule that out.
fn may_hold_longer(graph: &Graph, job: &Job, definitions: &[Definition]) -> bool {
    let Release { code, params, .. } = &job.plan.release;
    let present = definitions.iter().find(|it| it.kind() == code.kind && it.code() == *code);
    let present = present.and_then(|it| it.build(params).ok());
    !graph.lifetimes.is_empty()
        && present.is_none_or(|it| {
            it.lifetimes != graph.lifetimes || it.promised_grace.get() < graph.promised_grace.get()
        })
}

/// A line for each change to what is stored, and one that says whether there is a way back.
fn describe(rollout: &Rollout, name: &str) -> String {
    let changes = String::from_iter(rollout.changes.iter().map(|change| format!("\n  {change}")));
    match rollout.evolution() {
        Some(Evolution::OnTrial) => format!(
            "{changes}\n`tagline job rollback {name}` undoes this, until `tagline job finalize {name}`"
        ),
        Some(Evolution::Final) => changes + "\nthis upgrade cannot be rolled back",
        Some(Evolution::Rollback) | None => changes,
    }
}

impl RolloutArgs {
    /// The job, once its new tasks have taken over, if it is being rescaled.
    async fn find_after_handover(&self, admin: &Admin) -> anyhow::Result<Job> {
        let began = Instant::now();
        loop {
            let job = find(admin, &self.name).await?;
            if job.lineage.rescale.as_ref().is_none_or(|rescale| rescale.is_handed_over) {
                return Ok(job);
            }
            ensure!(
                job.running && began.elapsed() < self.wait,
                Rejection::Rescaling(self.name.clone())
            );
            sleep(POLL).await;
        }
    }

    /// Has the job go on with the release that it had before, and gives a line that says so.
    ///
    /// It fails if an upgrade comes in between, since that is not the one that was to be undone.
    pub async fn roll_back(self, admin: &Admin) -> anyhow::Result<String> {
        let job = self.find_after_handover(admin).await?;
        let rollout = Rollout::rollback(&job)?;
        let Release { code, params, .. } = job.previous.as_ref().expect("it can be rolled back");
        let version = admin.edit(rollout.edit.clone()).await?;
        Ok(self.follow(admin, version, code, params).await? + &describe(&rollout, &self.name))
    }

    /// Has the job stop writing its state in the earlier form too, and gives a line that says so.
    pub async fn finalize(self, admin: &Admin) -> anyhow::Result<String> {
        let (job, name) = (self.find_after_handover(admin).await?, &self.name);
        let Some(rollout) = Rollout::finalize(&job)? else {
            return Ok(format!("{name} has no change of its state to finalize"));
        };
        let Release { code, params, .. } = &job.plan.release;
        self.follow(admin, admin.edit(rollout.edit).await?, code, params).await?;
        Ok(format!("the upgrade of {name} to {code} is final"))
    }

    /// Waits until all tasks run the release that the catalog got at `version`, or a later one that
    /// still has this code and these parameters.
    async fn follow(
        &self,
        admin: &Admin,
        version: u64,
        code: &CodeVersion,
        params: &BTreeMap<String, String>,
    ) -> anyhow::Result<String> {
        let (Self { name, wait }, catalog) = (self, admin.catalog_with(version).await?);
        let job = catalog.job(name).ok_or_else(|| Rejection::UnknownJob(name.clone()))?;
        if !job.running {
            return Ok(format!("{name} will resume as {code}"));
        }
        let (tasks, began) = (job.plan.tasks.len(), Instant::now());
        let remedy = match job.previous {
            Some(_) => format!("`tagline job rollback {name}` undoes the upgrade"),
            None => "Upgrade to a mended version, since this upgrade is final".into(),
        };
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
            let done = now.map_or(0, |it| it.tasks_current);
            let tasks_now = status.tasks.iter().filter(|it| it.job == *name);
            let mut replaced = tasks_now.filter(|it| it.report.revision == revision);
            if let Some(failure) = now.and_then(|it| it.rollout_failure.as_ref()) {
                bail!("{failure}. The rollout waits. {remedy}");
            } else if let Some(error) = replaced.find_map(|it| it.report.error.as_ref()) {
                // It showed only once every task had been replaced, so nothing was left to halt.
                bail!("{code} fails: {error}. {remedy}");
            } else if now.is_some_and(|it| done == it.tasks) {
                bar.finish_and_clear();
                return Ok(format!("all {done} tasks of {name} run {code}"));
            }
            ensure!(
                began.elapsed() < *wait,
                "only {done} of {tasks} tasks run {code} so far; see `tagline job show {name}`"
            );
            bar.set_position(done as u64);
            sleep(POLL).await;
        }
    }
}
