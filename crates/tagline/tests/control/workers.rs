//! The controller and workers' attendants over real sockets. The tasks do nothing.

use std::future::pending;

use tagline_metadata::status::Status;
use tagline_metadata::{
    AssignedTask, AssignedTasks, CodeVersion, Edit, Phase, TaskReport, Worker, WorkerSession,
};
use tagline_testbed::cluster::LocalCluster;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;

use crate::harness::{cluster, connect, kill, log_node, plan, status_when};

/// A worker whose tasks are ready as soon as they are given, and report their claim as instance.
fn worker(cluster: &LocalCluster, name: &str) -> JoinHandle<()> {
    worker_that_reports(cluster, name, |duty| {
        let (phase, instance) = match duty {
            AssignedTask::Run { claim } => (Phase::Running, claim),
            AssignedTask::Standby => (Phase::Following, 0),
        };
        TaskReport { phase, instance, revision: 1, ..TaskReport::default() }
    })
}

fn worker_that_reports(
    cluster: &LocalCluster,
    name: &str,
    report: fn(AssignedTask) -> TaskReport,
) -> JoinHandle<()> {
    let (name, address) = (name.to_owned(), cluster.address().to_owned());
    let codes = vec![CodeVersion::first("count")];
    let worker = Worker { name, incarnation: rand::random(), codes, ..Worker::default() };
    let ((publisher, mut duties), (reports, inbox)) =
        (watch::channel(AssignedTasks::default()), mpsc::channel(4096));
    let work = async move {
        while duties.changed().await.is_ok() {
            for (&task, &duty) in &duties.borrow_and_update().tasks {
                reports.try_send((task, report(duty))).unwrap();
            }
        }
    };
    tokio::spawn(async move {
        let (_, hangs) = watch::channel(Default::default());
        tokio::join!(
            WorkerSession::attend(&address, worker, publisher, inbox, hangs, pending()),
            work
        );
    })
}

/// How many tasks each worker that has any is running.
fn loads(status: &Status) -> Vec<usize> {
    let running = || status.tasks.iter().filter(|task| task.report.phase == Phase::Running);
    let load = |id| running().filter(|task| task.worker.is_some_and(|it| it.0 == id)).count();
    status.nodes.iter().map(|node| load(node.id)).filter(|&load| load > 0).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tasks_leave_a_dead_worker_outlive_the_controller_and_spread_to_a_new_worker() {
    let cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    let workers = ["a", "b", "c"].map(|name| worker(&cluster, name));
    admin
        .edit(Edit::StartJob {
            plan: plan(6),
            input_retention: None,
            keeps_standbys: false,
            reprocess: false,
        })
        .await
        .unwrap();
    status_when(&admin, "all three have tasks", |it| loads(it) == [2, 2, 2]).await;

    workers[0].abort();
    status_when(&admin, "two have them all", |it| loads(it) == [3, 3]).await;

    let _returned = worker(&cluster, "a");
    let status = status_when(&admin, "they are spread again", |it| loads(it) == [2, 2, 2]).await;
    assert_eq!(status.nodes.len(), 6, "a worker that returns keeps its id");

    kill(log_node(&cluster, status.controller.unwrap().0)).await;
    workers[1].abort();
    status_when(&admin, "the next controller acts", |it| loads(it) == [3, 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_and_their_tasks_are_still_seen_with_the_control_shard_down() {
    let cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    let _worker = worker(&cluster, "a");
    admin
        .edit(Edit::StartJob {
            plan: plan(2),
            input_retention: None,
            keeps_standbys: false,
            reprocess: false,
        })
        .await
        .unwrap();
    status_when(&admin, "the tasks run", |it| loads(it) == [2]).await;

    for node in [log_node(&cluster, 1), log_node(&cluster, 2)] {
        kill(node).await;
    }
    let seen = |it: &Status| it.controller.is_none() && loads(it) == [2] && it.nodes[3].up;
    status_when(&admin, "the last node sees the worker", seen).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_is_still_heard_when_all_of_its_many_tasks_fail_at_length() {
    const TASKS: usize = 1100;
    let cluster = cluster(1, &[]);
    let admin = connect(&cluster).await;
    let _worker = worker_that_reports(&cluster, "a", |_| {
        let error = Some("panicked ".repeat(200));
        TaskReport { phase: Phase::Failed, revision: 1, error, ..TaskReport::default() }
    });
    admin
        .edit(Edit::StartJob {
            plan: plan(TASKS as u32),
            input_retention: None,
            keeps_standbys: false,
            reprocess: false,
        })
        .await
        .unwrap();
    let failures = |it: &Status| it.tasks.iter().filter(|it| it.report.error.is_some()).count();
    status_when(&admin, "every failure is shown", |it| failures(it) == TASKS).await;
}
