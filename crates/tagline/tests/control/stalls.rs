//! A job that has input waiting and commits nothing shows as stalled, whatever its tasks say.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clap::Parser;
use serde_json::{Value, json};
use tagline_metadata::status::Status;
use tagline_metadata::{Admin, AdminError, Phase};
use tagline_stream::cli::{StartArgs, WorkerArgs};
use tagline_stream::{Definition, Job, Out, Sink, Source};
use tagline_testbed::cluster::{Layout, LocalCluster, Role};

use crate::harness::{TAGLINE, cluster, connect, eventually, kill, status_when};
use crate::jobs::{Line, tagline};
use crate::monitoring::{get, total};

/// Longer than a stall takes to show.
const A_WHILE: Duration = Duration::from_secs(7);
const PANICS: u32 = 13;
const HANGS: u32 = 99;
const JOBS: &[Definition] = &[Definition::new("picky", picky)];
static IS_RELEASED: AtomicBool = AtomicBool::new(false);

/// Its first stage fails at one number. Its second, behind a shuffle, hangs at another.
fn picky(job: &mut Job) {
    let checked = |number: u32| {
        assert!(number != PANICS, "unlucky");
        number
    };
    let pass = |_: &mut u32, number: u32, out: &mut Out<'_, u32>| {
        while number == HANGS && !IS_RELEASED.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(10));
        }
        out.emit(number);
    };
    let numbers = job.read(Source::json("numbers")).map(checked);
    numbers.key_by(|_| 0_u32).scan("nothing", pass).write(Sink::json("passed"));
}

/// The job with a task for each stage, each on a thread of its own in this process.
async fn start_picky() -> (LocalCluster, Admin) {
    let cluster = cluster(1, &[]);
    let (admin, address) = (connect(&cluster).await, cluster.address().to_owned());
    let worker = Line::<WorkerArgs>::parse_from(["", "--threads", "2"]).args;
    tokio::spawn(async move { worker.serve(&address, None, JOBS).await });
    let start = ["", "picky", "--partitions", "1", "--tasks", "2"];
    Line::<StartArgs>::parse_from(start).args.start(&admin, JOBS).await.unwrap();
    (cluster, admin)
}

async fn await_stall(admin: &Admin) -> Status {
    status_when(admin, "the job is stalled", |it| it.jobs.iter().any(|job| job.tasks_stalled > 0))
        .await
}

/// What a command prints once the log has answered it in time. It says so if the log has not, or if
/// the catalog came too late to show any job. No other failure is excused.
async fn confirmed(cluster: &LocalCluster, line: &str) -> String {
    let is_final =
        |it: &String| !it.contains("(unconfirmed)") && !it.contains("the catalog cannot be read");
    let print = async || match cluster.cli().run(&Vec::from_iter(line.split(' '))) {
        Err(error) if error.to_string().contains(&AdminError::Unavailable.to_string()) => None,
        printed => Some(printed.unwrap()).filter(is_final),
    };
    eventually("the log confirms the lag", print).await
}

async fn confirmed_json(print: impl Fn() -> String) -> Value {
    let is_confirmed = |status: &Value| status["jobs"][0]["tasks_unconfirmed"] == 0;
    let parse = async || Some(serde_json::from_str(&print()).unwrap()).filter(is_confirmed);
    eventually("the log confirms the lag", parse).await
}

fn lags_and_stalls(status: &Status) -> Vec<(u64, bool)> {
    status.tasks.iter().map(|task| (task.report.lag, task.stalled)).collect()
}

#[tokio::test]
async fn a_task_that_keeps_failing_in_its_last_batch_shows_everywhere() {
    let (cluster, admin) = start_picky().await;
    tagline(&cluster, &format!("stream write numbers 11 12 {PANICS} 14"));
    let status = await_stall(&admin).await;
    assert_eq!(lags_and_stalls(&status), [(2, true), (0, false)]);

    assert!(
        confirmed(&cluster, "status").await.contains("job picky is stalled in 1 of its 2 tasks")
    );
    assert!(confirmed(&cluster, "job show picky").await.contains("STALLED for"));
    let printed = confirmed_json(|| tagline(&cluster, "status --json")).await;
    let shown = confirmed_json(|| get(cluster.address(), "/api/overview").1).await;
    for task in [&printed["tasks"][0], &shown["tasks"][0]] {
        assert_eq!((&task["lag"], &task["stalled"]), (&json!(2), &json!(true)));
    }
    let is_confirmed = |page: &String| page.contains("_tasks_unconfirmed{name=\"picky\"} 0");
    let scrape = async || Some(get(cluster.address(), "/metrics").1).filter(is_confirmed);
    let metrics = eventually("the log confirms the lag", scrape).await;
    assert_eq!(total(&metrics, "tagline_job_tasks_stalled"), 1.0);
    assert_eq!(total(&metrics, "tagline_job_lag_records"), 2.0);
    assert!(total(&metrics, "tagline_job_waiting_seconds") >= 5.0);
}

#[tokio::test]
async fn a_task_that_hangs_behind_a_shuffle_is_stalled_although_it_says_that_it_runs() {
    let (cluster, admin) = start_picky().await;
    tagline(&cluster, &format!("stream write numbers {HANGS} 1 2"));
    let status = await_stall(&admin).await;
    assert_eq!(lags_and_stalls(&status), [(0, false), (3, true)]);
    assert_eq!(status.tasks[1].report.phase, Phase::Running);

    IS_RELEASED.store(true, Ordering::Relaxed);
    let is_well = |status: &Status| status.warnings.is_empty() && status.jobs[0].lag == 0;
    status_when(&admin, "the job has caught up", is_well).await;
}

#[tokio::test]
async fn an_idle_job_is_not_stalled_without_a_worker_until_input_comes() {
    let layout = Layout { workers: 1, restart: false, ..Layout::default() };
    let cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    let admin = connect(&cluster).await;
    tagline(&cluster, "job start tally --partitions 2");
    tagline(&cluster, "stream write touches -K : a: b: c:");
    tokio::time::sleep(A_WHILE).await;
    kill(cluster.cli().status().unwrap().nodes_of(Role::Worker).next().unwrap().process()).await;
    let status = status_when(&admin, "the catalog is read", |it| it.has_catalog).await;
    assert_eq!(lags_and_stalls(&status), [(0, false); 2]);

    tagline(&cluster, "stream write touches -K : a: a:");
    assert_eq!(await_stall(&admin).await.jobs[0].lag, 2);
    tagline(&cluster, "job stop tally");
    let is_confirmed = |it: &Status| it.jobs.iter().any(|job| job.tasks_unconfirmed == 0);
    let status = status_when(&admin, "the log confirms the lag", is_confirmed).await;
    assert_eq!((status.jobs[0].lag, status.jobs[0].tasks_stalled), (2, 0));
}
