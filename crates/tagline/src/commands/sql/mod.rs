//! `tagline sql`: statements from a file, from the command line or in a shell.

mod compaction;
mod replace;
mod schema_supply;
mod select;
mod shell;
mod startup;

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tagline_dataflow::START_PARAM;
use tagline_metadata::{Admin, AdminError, Catalog, Edit, Rejection};
use tagline_monitor::print_to_stderr;
use tagline_security::ClusterArg;
use tagline_sql::{Action, Insert, PLAN_PARAM, QUERY_PARAM, SQL, Session};
use tagline_stream::cli::StartArgs;
use tokio::sync::OnceCell;

use super::upgrade::advice_on_former_results;
use crate::output::{line, until_closed};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Run the statements in this file. May be repeated
    #[arg(long = "file", short, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Run these statements, after those of any files
    #[arg(long, short, value_name = "TEXT", allow_hyphen_values = true)]
    execute: Option<String>,
    /// Then open the shell, with the tables that those statements have made
    #[arg(long, short)]
    interactive: bool,
    /// Print each row of a SELECT as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    jobs: replace::Options,
}

/// Does what statements ask for. It connects only once one needs the cluster.
struct Executor {
    cluster: ClusterArg,
    admin: OnceCell<Admin>,
    json: bool,
    jobs: replace::Options,
}

pub async fn run(
    Args { cluster, files, execute, interactive, json, jobs }: Args,
) -> anyhow::Result<()> {
    let mut scripts = Vec::new();
    for file in &files {
        let text = std::fs::read_to_string(file)
            .with_context(|| format!("cannot read {}", file.display()))?;
        scripts.push((Some(file.as_path()), text));
    }
    let has_no_text = files.is_empty() && execute.is_none();
    let opens_shell = interactive || has_no_text && io::stdin().is_terminal();
    let piped = (has_no_text && !opens_shell).then(|| io::read_to_string(io::stdin()));
    if let Some(text) = execute.or(piped.transpose().context("cannot read standard input")?) {
        scripts.push((None, text));
    }
    let executor = Executor { cluster, admin: OnceCell::new(), json, jobs };
    let mut session = Session::default();
    for (_, text) in &scripts {
        executor.supply_schemas(&mut session, text).await?;
    }
    let actions = match prepare(&mut session, &scripts) {
        Ok(actions) => actions,
        Err(error) if jobs.replacing.replace => return Err(error),
        Err(error) => executor.resumptions(&scripts).await.ok_or(error)?,
    };
    until_closed(executor.execute(actions).await)?;
    if opens_shell { shell::run(session, &executor).await } else { Ok(()) }
}

/// Statements, and the file that they are from.
type Script<'a> = (Option<&'a Path>, String);

fn prepare(session: &mut Session, scripts: &[Script<'_>]) -> anyhow::Result<Vec<Action>> {
    let mut actions = Vec::new();
    for (file, text) in scripts {
        actions.extend(match file {
            Some(file) => session.prepare(text).with_context(|| file.display().to_string())?,
            None => session.prepare(text)?,
        });
    }
    Ok(actions)
}

impl Executor {
    /// Gives the session the latest schema of each stream whose table, in this text, names no fields.
    async fn supply_schemas(&self, session: &mut Session, text: &str) -> anyhow::Result<()> {
        for stream in Session::schemas_wanted_by(text) {
            let admin = self.admin.get_or_try_init(|| self.cluster.connect()).await?;
            schema_supply::describe(admin, &stream, session)
                .await
                .with_context(|| format!("looking up the schema of {stream}"))?;
        }
        Ok(())
    }

    /// The actions of scripts that would now be refused, if they only resume jobs that an earlier release made of them.
    async fn resumptions(&self, scripts: &[Script<'_>]) -> Option<Vec<Action>> {
        for session in Session::of_earlier_releases() {
            if let Some(actions) = self.resumptions_in(session, scripts).await {
                return Some(actions);
            }
        }
        None
    }

    async fn resumptions_in(
        &self,
        mut session: Session,
        scripts: &[Script<'_>],
    ) -> Option<Vec<Action>> {
        let actions = prepare(&mut session, scripts).ok().filter(|it| !it.is_empty())?;
        for action in &actions {
            let Action::Insert(insert) = action else { return None };
            let admin = self.admin.get_or_try_init(|| self.cluster.connect()).await.ok()?;
            let catalog = admin.catalog().await.ok()?;
            let job = catalog.job(insert.spec.name.as_deref()?)?;
            insert.has_plan_of(&job.plan.release.params).then_some(())?;
        }
        Some(actions)
    }

    async fn execute(&self, mut actions: Vec<Action>) -> anyhow::Result<()> {
        let admin = || self.admin.get_or_try_init(|| self.cluster.connect());
        // Every statement is judged, after those before it, before any job starts.
        let inserts = actions.iter().filter(|it| matches!(it, Action::Insert(_))).count();
        let mut options = vec![self.jobs; actions.len()];
        if inserts > 0 {
            let admin = admin().await?;
            let catalog = admin.catalog().await?;
            let mut copy = catalog.clone();
            check_right_to_jobs(admin).await?;
            for (action, jobs) in actions.iter_mut().zip(&mut options) {
                if let Action::Insert(insert) = action {
                    // A stream that the script itself creates has no producers, whichever of its jobs comes first.
                    let outputs = [&insert.stream, &insert.rejects].into_iter();
                    insert
                        .taken_over
                        .extend(outputs.filter(|it| catalog.stream(it).is_none()).cloned());
                    *jobs = jobs.for_one_of(inserts, insert, &catalog);
                    let reads_again = jobs.replacing.replace && jobs.reprocess;
                    startup::pin(insert, reads_again, admin.client(), &catalog).await?;
                    let name = insert.spec.name.as_deref().unwrap_or_default();
                    compaction::check_places_of_keys(insert, admin, &catalog).await?;
                    if let Some(mut request) = jobs.request(insert, &copy)? {
                        compaction::check_loses_nothing(insert, admin, &catalog, true).await?;
                        match self.jobs.check {
                            true => line(request.check(admin, &[SQL], &mut copy).await?)?,
                            false => request.judge(admin, &[SQL], &mut copy).await?,
                        }
                        continue;
                    } else if self.jobs.check {
                        let has_job = copy.job(name).is_some();
                        line(format_args!(
                            "{name} {}",
                            if has_job { "runs this query already" } else { "would be a new job" }
                        ))?;
                    }
                    plan_to_run(insert, &copy)
                        .with_context(|| format!("the job {name} cannot start"))?;
                    let args = start_args(insert, &copy, jobs.reprocess);
                    ensure!(
                        args.is_ok() || catalog.job(name).is_some(),
                        "an earlier INSERT gives the job {name} another plan, so no job was started. \
                         Insert into another table"
                    );
                    let args = args?;
                    compaction::check_loses_nothing(insert, admin, &catalog, false).await?;
                    if let Some(edit) = compaction::edit_for(insert, &args, admin, &copy).await? {
                        copy.dry_run(&edit)?;
                    }
                    args.dry_run(admin, &[SQL], &mut copy).await?;
                } else if let Action::Select(select) = action {
                    select::streams_of(select, &copy)?;
                }
            }
        }
        for (action, jobs) in actions.into_iter().zip(options) {
            match action {
                Action::Print(text) => line(text)?,
                Action::Insert(_) | Action::Select(_) if self.jobs.check => {}
                Action::Insert(insert) => {
                    if self.jobs.reprocess && !jobs.reprocess {
                        let name = insert.spec.name.as_deref().unwrap_or_default();
                        line(format_args!(
                            "{name} has not changed, so it does not read its input again. To have it do so, remove it first"
                        ))?;
                    }
                    jobs.replace(admin().await?, &insert).await?;
                    line(start(admin().await?, *insert, jobs.reprocess).await?)?;
                }
                Action::Select(select) => select::run(admin().await?, &select, self.json).await?,
            }
        }
        Ok(())
    }
}

/// Fails unless the user may start jobs. The controller judges an edit's rights first, so it is asked
/// to stop a job that cannot exist.
async fn check_right_to_jobs(admin: &Admin) -> Result<(), AdminError> {
    match admin.edit(Edit::StopJob(String::new())).await {
        Err(AdminError::Rejected(Rejection::UnknownJob(_))) => Ok(()),
        outcome => outcome.map(drop),
    }
}

fn start_args(insert: &Insert, catalog: &Catalog, reprocess: bool) -> anyhow::Result<StartArgs> {
    let (mut spec, name) = (insert.spec.clone(), insert.spec.name.as_deref().unwrap_or_default());
    ensure!(
        catalog.job(name).is_none_or(|job| insert.has_plan_of(&job.plan.release.params)),
        "the job {name} exists, and has another plan. With `tagline sql --replace`, this query takes its place. \
         `tagline job start sql --name {name}` resumes the job as it is. To start this query beside it, insert into \
         another table"
    );
    // The same query resumes its job however it is written now.
    if catalog.job(name).is_some() {
        spec.params.retain(|name, _| name != QUERY_PARAM && !name.starts_with(START_PARAM));
    }
    spec.params.insert(PLAN_PARAM.into(), plan_to_run(insert, catalog)?.clone());
    Ok(StartArgs::of(SQL, spec)
        .with_standbys(insert.standbys)
        .for_sql(insert.taken_over.clone(), reprocess))
}

/// The plan that the job has, or else the newest that every worker can run.
fn plan_to_run<'a>(insert: &'a Insert, catalog: &'a Catalog) -> Result<&'a String, Rejection> {
    let job = insert.spec.name.as_deref().and_then(|name| catalog.job(name));
    match job.and_then(|job| job.plan.release.params.get(PLAN_PARAM)) {
        Some(plan) => Ok(plan),
        None => insert.plan_for(catalog.format()).map_err(Rejection::NeedsFormat),
    }
}

async fn start(admin: &Admin, insert: Insert, reprocess: bool) -> anyhow::Result<String> {
    let catalog = admin.catalog().await?;
    insert.warnings.iter().for_each(|it| print_to_stderr(format_args!("warning: {it}")));
    let args = start_args(&insert, &catalog, reprocess)?;
    let name = insert.spec.name.as_deref().unwrap_or_default();
    if catalog.job(name).is_some_and(|it| insert.has_only_text_of(&it.plan.release.params)) {
        print_to_stderr(format_args!(
            "warning: the job {name} keeps the plan that an earlier release made of this statement. \
             If you have changed a computed column since, use `--replace`"
        ));
    }
    let advice = |job| advice_on_former_results(name, job, catalog.format());
    if let Some(advice) = catalog.job(name).and_then(|it| advice(&it.plan.release.params)) {
        print_to_stderr(format_args!("warning: {advice}"));
    }
    if let Some(edit) = compaction::edit_for(&insert, &args, admin, &catalog).await?
        && let Err(error) = admin.edit(edit).await
    {
        // The same statement may be running elsewhere, and have made the stream first.
        let catalog = admin.catalog().await?;
        ensure!(catalog.stream(&insert.stream).is_some_and(|it| it.cleanup.compacts()), error);
    }
    args.start(admin, &[SQL]).await
}
