//! A task whose thread hangs is replaced, although its worker's beats go on.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use clap::Parser;
use tagline_metadata::Admin;
use tagline_metadata::status::Status;
use tagline_stream::cli::{StartArgs, WorkerArgs};
use tagline_stream::{Definition, Job, Sink, Source};
use tagline_testbed::cluster::LocalCluster;

use crate::harness::{cluster, connect, status_when};
use crate::jobs::{Line, tagline};

const HANGS_ONCE: u32 = 1;
const HANGS_ALWAYS: u32 = 2;
const JOBS: &[Definition] = &[Definition::new("sticky", sticky)];
/// How often the job's code has been given each number.
static ATTEMPTS: [AtomicU32; 3] = [const { AtomicU32::new(0) }; 3];

fn sticky(job: &mut Job) {
    let pass = |number: u32| {
        let earlier = ATTEMPTS[number as usize].fetch_add(1, Relaxed);
        if number == HANGS_ALWAYS || (number, earlier) == (HANGS_ONCE, 0) {
            std::thread::sleep(Duration::MAX);
        }
        number
    };
    job.read(Source::json("numbers")).map(pass).write(Sink::json("passed"));
}

/// Eight tasks on workers of one thread each, in this process.
async fn start_sticky(workers: usize, standbys: &str) -> (LocalCluster, Admin) {
    let cluster = cluster(1, &[]);
    let admin = connect(&cluster).await;
    for name in (0..workers).map(|number| format!("worker-{number}")) {
        let worker = Line::<WorkerArgs>::parse_from(["", "--threads", "1", "--name", &name]).args;
        let address = cluster.address().to_owned();
        tokio::spawn(async move { worker.serve(&address, None, JOBS).await });
    }
    let start = ["", "sticky", "--partitions", "8", "--tasks", "8", "--standbys", standbys];
    Line::<StartArgs>::parse_from(start).args.start(&admin, JOBS).await.unwrap();
    status_when(&admin, "all is placed", |status| !status.is_placing).await;
    (cluster, admin)
}

fn records(status: &Status) -> u64 {
    status.tasks.iter().map(|task| task.report.records).sum()
}

#[tokio::test]
async fn a_task_that_hangs_once_is_replaced_even_if_there_is_no_other_worker() {
    let (cluster, admin) = start_sticky(1, "0").await;
    tagline(&cluster, &format!("stream write numbers {HANGS_ONCE}"));
    status_when(&admin, "the record is done", |status| records(status) == 1).await;
    assert_eq!(ATTEMPTS[HANGS_ONCE as usize].load(Relaxed), 2);
}

#[tokio::test]
async fn a_task_that_hangs_everywhere_is_set_apart_and_all_others_go_on() {
    let (cluster, admin) = start_sticky(3, "1").await;
    tagline(&cluster, &format!("stream write numbers {HANGS_ALWAYS}"));
    let is_tried = |times| move |_: &Status| ATTEMPTS[HANGS_ALWAYS as usize].load(Relaxed) >= times;
    status_when(&admin, "it has been replaced twice", is_tried(3)).await;
    status_when(&admin, "it has been replaced again", is_tried(4)).await;

    let is_named = |status: &Status| status.warnings.iter().any(|it| it.contains("not return"));
    let status = status_when(&admin, "the status says why the job is stalled", is_named).await;
    assert_eq!(status.tasks.iter().filter(|task| task.report.hang.is_some()).count(), 1);
    let catalog = admin.catalog().await.unwrap();
    assert_eq!(catalog.assignments.values().filter(|it| it.hangs > 0).count(), 1);
}
