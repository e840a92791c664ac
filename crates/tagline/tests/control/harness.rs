//! What these tests share: a cluster without workers, and ways to wait on it.

use std::time::{Duration, Instant};

use tagline_log::{Client, PublishItem, ShardId, Tag};
use tagline_metadata::status::Status;
use tagline_metadata::{Access, Admin, CodeVersion, Plan, Priority, Release, StreamUse, TaskPlan};
use tagline_testbed::cluster::{Cli, Layout, LocalCluster, Process, Role};

pub const TAGLINE: &str = env!("CARGO_BIN_EXE_tagline");
/// Generous, since nothing here tests speed.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Log nodes that stay dead when they are killed.
pub fn cluster(log_nodes: u16, arguments: &[&str]) -> LocalCluster {
    let arguments = arguments.iter().map(|it| it.to_string()).collect();
    let layout = Layout { log_nodes, workers: 0, restart: false, arguments, ..Layout::default() };
    LocalCluster::start(TAGLINE, &layout).unwrap()
}

pub async fn connect(cluster: &LocalCluster) -> Admin {
    Admin::new(Client::connect(cluster.address()).await.unwrap())
}

pub fn log_node(cluster: &LocalCluster, id: u32) -> Process {
    cluster.cli().status().unwrap().node(Role::Log, id.into()).unwrap().process()
}

/// Kills a process, and returns the command that would start it again.
pub async fn kill(process: Process) -> Vec<String> {
    let command = process.command_line().unwrap();
    process.kill().unwrap();
    eventually("a killed process ends", async || process.has_ended().then_some(())).await;
    command
}

/// Runs `tagline recover`, and confirms its plan if it has one. Returns the plan.
pub fn recover(cli: &Cli) -> serde_json::Value {
    let shown: serde_json::Value =
        serde_json::from_str(&cli.run(&["recover", "--json"]).unwrap()).unwrap();
    if let Some(plan) = shown["plan"].as_str() {
        cli.run(&["recover", "--confirm", plan]).unwrap();
    }
    shown
}

pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn status_when(admin: &Admin, what: &str, wanted: impl Fn(&Status) -> bool) -> Status {
    eventually(what, async || Some(admin.status().await).filter(&wanted)).await
}

/// A job that reads the stream `in`, whose one partition is on shard 1.
pub fn plan(tasks: u32) -> Plan {
    let task = |index| TaskPlan {
        name: format!("task-{index}"),
        home: ShardId(1),
        streams: Vec::new(),
        shuffles: Vec::new(),
        weight: 1,
        partitions: vec![],
    };
    Plan {
        name: "count".into(),
        release: Release { code: CodeVersion::first("count"), ..Release::default() },
        streams: vec![StreamUse {
            name: "in".into(),
            access: Access::Read,
            homes: vec![ShardId(1)],
            priority: Priority::Normal,
        }],
        spaces: 1,
        tasks: (0..tasks).map(task).collect(),
        ..Plan::default()
    }
}

/// A slice to publish, for tests that care only about its size.
pub fn hundred_bytes(tag: Tag) -> PublishItem {
    PublishItem::new(tag, 1, None, vec![0; 100].into())
}
