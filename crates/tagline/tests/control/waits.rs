//! Commands that wait: for very long, or for something that will not happen.

use std::fs::{self, File};
use std::process::{Child, Command};

use tagline_metadata::status::Role;
use tagline_testbed::cluster::{Layout, LocalCluster};

use crate::harness::{TAGLINE, connect, eventually};
use crate::jobs::tagline;

/// A command that is killed if a test ends before it does.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn cluster_with_one_worker() -> LocalCluster {
    let layout = Layout { log_nodes: 1, workers: 1, ..Layout::default() };
    LocalCluster::start(TAGLINE, &layout).unwrap()
}

#[test]
fn a_time_that_no_clock_reaches_is_taken_for_never() {
    let cluster = cluster_with_one_worker();
    for command in [
        "job start tally --partitions 1 --input-retention 500000000000y --wait",
        "job upgrade tally --wait",
        "wait --timeout",
    ] {
        tagline(&cluster, &format!("{command} 500000000000y"));
    }
    // In milliseconds, this is 384 more than 64 bits can hold.
    let settings = tagline(&cluster, "settings --heal-after 18446744073709552s");
    assert!(settings.contains(&i64::MAX.to_string()), "{settings}");
}

#[tokio::test]
async fn a_drain_that_cannot_end_says_why_and_fails_once_it_is_undone() {
    let cluster = cluster_with_one_worker();
    tagline(&cluster, "job start tally --partitions 1");
    let processes = connect(&cluster).await.status().await.nodes;
    let worker = processes.iter().find(|it| it.role == Role::Worker).unwrap().id.to_string();

    let path = cluster.home().join("drain.log");
    let mut drain = Command::new(TAGLINE);
    drain.args(["drain", &worker, "--cluster", cluster.address()]);
    let mut drain = Running(drain.stderr(File::create(&path).unwrap()).spawn().unwrap());
    let has_said = |words| fs::read_to_string(&path).unwrap().contains(words);
    eventually("it says what it waits for", async || has_said("by a worker").then_some(())).await;
    let (admin, warning) = (connect(&cluster).await, format!("the drain of {worker} cannot end"));
    let warns = async || admin.status().await.warnings.iter().any(|it| it.starts_with(&warning));
    eventually("the status says so too", async || warns().await.then_some(())).await;

    tagline(&cluster, &format!("drain {worker} --undo"));
    let exit = eventually("the drain ends", async || drain.0.try_wait().unwrap()).await;
    assert!(!exit.success() && has_said("the drain was undone"));
}
