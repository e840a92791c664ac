//! `tagline sink`: copying streams into Postgres tables, exactly once.

use std::os::unix::ffi::OsStringExt;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use tagline_connect::{Address, SinkSpec, has_rejects};
use tagline_metadata::status::{Status, TaskStatus};
use tagline_metadata::{Admin, AdminError, Catalog, Edit, Job, Phase};
use tagline_stream::cli::{ClaimingCommand, OutputClaim};

use crate::output::{self, line, list, table};

/// How long a new sink's tasks have to reach their table, or to say why they cannot.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_PAUSE: Duration = Duration::from_millis(100);
/// For this long after a restart, an error may still be that of the tasks before.
const STALE_REPORTS: Duration = Duration::from_secs(3);

pub type Args = super::arguments::OnCluster<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Copy a stream into a table from now on, starting at its oldest record
    ///
    /// Each JSON field goes to the column of its name. If the table has had this stream before, the
    /// sink goes on where that stopped. Run it again with a new password to change that.
    Create(CreateArgs),
    /// List the sinks
    List {
        /// Print a JSON array
        #[arg(long)]
        json: bool,
    },
    /// Show a sink and its tasks
    Show {
        name: String,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
    },
    /// Stop a sink and forget it. Its rows and its offsets stay in Postgres
    Remove { name: String },
}

#[derive(clap::Args)]
pub struct CreateArgs {
    /// Unique among sinks and jobs
    name: String,
    /// The stream to read
    #[arg(long)]
    stream: String,
    /// Such as postgres://USER@HOST:5432/DATABASE?sslmode=verify-full. A password that is not in it is
    /// taken from PGPASSWORD
    #[arg(long, value_name = "URL")]
    postgres: String,
    /// TABLE or SCHEMA.TABLE, without quotes. It must exist
    #[arg(long)]
    table: String,
    /// Upsert by these columns, which need a unique index. A record without a value then deletes its
    /// row [default: append]
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',')]
    key: Vec<String>,
    /// Send records that do not fit to this stream [default: stop at the first]
    #[arg(long, value_name = "STREAM")]
    rejects: Option<String>,
    /// Let the sink write this stream of rejects although producers may, and so shut them out
    #[arg(long, value_name = "STREAM", requires = "rejects")]
    take_over: Option<String>,
    /// Tasks, each with one connection and some of the partitions [default: 1]
    #[arg(long, value_name = "N")]
    tasks: Option<u32>,
    /// Keep records for this long after they are in the table, so that they are copied again if
    /// Postgres loses its last commits
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = tagline_stream::parse_duration)]
    rewind: Duration,
}

#[derive(Serialize)]
struct SinkStatus {
    name: String,
    stream: String,
    postgres: String,
    table: String,
    key: Vec<String>,
    rejects: Option<String>,
    state: &'static str,
    lag: u64,
    tasks: Vec<TaskStatus>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let admin = args.cluster.connect().await?;
    match args.action {
        Action::Create(args) => create(&admin, args).await?,
        Action::List { json: true } => output::json(&survey(&admin, None).await?)?,
        Action::List { json: false } => print_sinks(&survey(&admin, None).await?)?,
        Action::Show { name, json: true } => output::json(&find(&admin, &name).await?)?,
        Action::Show { name, json: false } => show(&find(&admin, &name).await?)?,
        Action::Remove { name } => {
            find(&admin, &name).await?;
            remove(&admin, &name).await?;
            line(format_args!("removed {name}"))?;
        }
    }
    Ok(())
}

/// Removes a job. If that is a sink, its stream remembers the table, and this waits until the sink takes no more records.
pub(super) async fn remove(admin: &Admin, name: &str) -> anyhow::Result<()> {
    let catalog = admin.catalog().await?;
    let sink = catalog.job(name).and_then(|it| SinkSpec::of(it));
    if let Some(note) = sink.as_ref().and_then(|it| it.note_of_removal(&catalog))
        && let Err(error) = admin.edit(note).await
    {
        eprintln!(
            "warning: a later sink will not know that this one has filled its table: {error}"
        );
    }
    admin.edit(Edit::RemoveJob(name.into())).await?;
    if sink.is_some() {
        tagline_metadata::stopped_jobs::outlast_sink_lease().await;
    }
    Ok(())
}

async fn create(admin: &Admin, args: CreateArgs) -> anyhow::Result<()> {
    let CreateArgs { name, stream, postgres, table, key, rejects, take_over, tasks, rewind } = args;
    let (postgres, password) = Address::parse(&postgres)?;
    let password = password.or_else(|| Some(std::env::var_os("PGPASSWORD")?.into_vec()));
    let spec = SinkSpec { stream, postgres, table, key, rejects, rewind };
    let (catalog, cluster) = (admin.confirmed_catalog().await?, admin.client().cluster().id);
    let plan = spec.plan(&name, tasks, password.unwrap_or_default(), (&catalog, cluster))?;
    ensure!(
        catalog.workers.values().any(|worker| worker.codes.contains(&plan.release.code)),
        "no worker can run a sink; start one with `tagline worker`"
    );
    let (outputs, taken_over) = (Vec::from_iter(spec.rejects.as_deref()), take_over.as_slice());
    let command = ClaimingCommand::SinkCreate(has_rejects);
    OutputClaim { job: &name, outputs, taken_over, command }.check(admin, &catalog).await?;
    // Its offsets are in Postgres, so an earlier sink's rejects are not written again.
    let edit =
        Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: true };
    admin.edit(edit).await?;
    let new_stream = spec.rejects.as_deref().filter(|it| catalog.stream(it).is_none());
    await_tasks(admin, &name, catalog.job(&name).is_none(), new_stream).await?;
    Ok(line(format_args!("sink {name} copies {} into {}", spec.stream, spec.table))?)
}

/// Only workers need reach Postgres, so it is they who check the options. A new sink whose tasks
/// cannot open the table is removed again, with the stream that was made for its rejects.
async fn await_tasks(
    admin: &Admin,
    name: &str,
    is_new: bool,
    new_stream: Option<&str>,
) -> anyhow::Result<()> {
    let began = Instant::now();
    while began.elapsed() < START_TIMEOUT {
        tokio::time::sleep(POLL_PAUSE).await;
        let mut tasks = admin.brief_status().await.tasks;
        tasks.retain(|task| task.job == name);
        let error = tasks.iter().find_map(|it| it.report.error.as_ref());
        if tasks.is_empty() || !is_new && began.elapsed() < STALE_REPORTS {
            continue;
        } else if tasks.iter().all(|it| it.report.instance > 0) {
            error
                .into_iter()
                .try_for_each(|it| line(format_args!("warning: it has stopped: {it}")))?;
            return Ok(());
        } else if let Some(error) = error
            && tasks.iter().all(|it| it.report.error.is_some() && it.report.instance == 0)
        {
            ensure!(is_new, "sink {name} keeps trying: {error}");
            admin.edit(Edit::RemoveJob(name.into())).await?;
            if let Some(stream) = new_stream {
                let failure =
                    || format!("the sink was not created ({error}), but stream {stream} is left");
                delete_if_empty(admin, stream).await.with_context(failure)?;
            }
            bail!("the sink was not created: {error}");
        }
    }
    bail!("sink {name} is created, but not all its tasks run yet; see `tagline sink show {name}`")
}

/// A task may have reached the table, and rejected a record, just before it was removed.
async fn delete_if_empty(admin: &Admin, stream: &str) -> anyhow::Result<()> {
    let catalog = admin.catalog().await?;
    let tags = Vec::from_iter(catalog.stream(stream).into_iter().flat_map(|it| it.tags()));
    if !tags.is_empty() && admin.client().survey(&tags).await?.iter().all(|it| it.last.is_none()) {
        admin.edit(Edit::DeleteStream(stream.into())).await?;
    }
    Ok(())
}

/// Every sink. That of `name` is missing only if the controller has none.
async fn survey(admin: &Admin, name: Option<&str>) -> anyhow::Result<Vec<SinkStatus>> {
    let status = admin.status().await;
    ensure!(status.has_catalog, AdminError::Unavailable);
    let has_name = |catalog: &Catalog| name.is_none_or(|it| catalog.job(it).is_some());
    Ok(super::catalog::to_show(admin, has_name)
        .await?
        .jobs
        .values()
        .filter_map(|job| SinkStatus::of(job, &status))
        .collect())
}

async fn find(admin: &Admin, name: &str) -> anyhow::Result<SinkStatus> {
    let found = survey(admin, Some(name)).await?.into_iter().find(|sink| sink.name == name);
    found.with_context(|| format!("there is no sink named {name}; see `tagline sink list`"))
}

impl SinkStatus {
    fn of(job: &Job, status: &Status) -> Option<Self> {
        let SinkSpec { stream, postgres, table, key, rejects, .. } = SinkSpec::of(job)?;
        let job = status.jobs.iter().find(|it| it.name == job.plan.name)?;
        let tasks = Vec::from_iter(status.tasks.iter().filter(|it| it.job == job.name).cloned());
        let state = match tasks.iter().any(|it| it.report.phase == Phase::Failed) {
            _ if !job.running => "stopped",
            true => "failed",
            false if job.tasks_stalled > 0 => "stalled",
            false if job.tasks_running < job.tasks => "starting",
            false => "running",
        };
        let (name, postgres) = (job.name.clone(), postgres.to_string());
        Some(Self { name, stream, postgres, table, key, rejects, state, lag: job.lag, tasks })
    }
}

fn print_sinks(sinks: &[SinkStatus]) -> std::io::Result<()> {
    let rows = sinks.iter().map(|it| {
        [&it.name, &it.stream, &it.table, it.state, &it.lag.to_string(), &it.postgres]
            .map(String::from)
    });
    table(["SINK", "STREAM", "TABLE", "STATE", "LAG", "POSTGRES"], rows)
}

fn show(sink: &SinkStatus) -> std::io::Result<()> {
    print_sinks(std::slice::from_ref(sink))?;
    let mode = if sink.key.is_empty() {
        "appended".into()
    } else {
        format!("upserted by {}", list(&sink.key))
    };
    let misfits =
        sink.rejects.as_ref().map_or("stops the sink".into(), |it| format!("goes to {it}"));
    line(format_args!("\nrows are {mode}, and one that does not fit {misfits}\n"))?;
    let rows = sink.tasks.iter().map(|TaskStatus { name, worker, report, .. }| {
        let phase = format!("{:?}", report.phase).to_lowercase();
        [name.clone(), list(worker), phase, report.records.to_string(), report.lag.to_string()]
    });
    table(["TASK", "WORKER", "PHASE", "RECORDS", "LAG"], rows)?;
    let mut errors = sink.tasks.iter().filter_map(|it| Some((&it.name, it.report.error.as_ref()?)));
    errors.try_for_each(|(task, error)| line(format_args!("\n{task}: {error}")))
}
