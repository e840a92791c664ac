//! `tagline restore`, and log nodes whose folders are rolled back to earlier copies under the billing job.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use tagline_log::{ClusterId, NodeId, ShardId};
use tagline_metadata::Catalog;
use tagline_metadata::status::Status;
use tagline_testbed::cluster::{Layout, LocalCluster, Node, Role, free_ports};

use crate::harness::{PATIENCE, TAGLINE, connect, eventually, kill, recover, status_when};

struct Billing {
    cluster: LocalCluster,
}

impl Billing {
    fn start(log_nodes: u16, options: &str) -> Self {
        let layout = Layout { log_nodes, shards: 4, restart: false, ..Layout::default() };
        let billing = Self { cluster: LocalCluster::start(TAGLINE, &layout).unwrap() };
        billing.run(&format!("job start billing --partitions 4 --tasks 8 {options}"));
        billing
    }

    fn run(&self, line: &str) -> String {
        self.cluster.cli().run(&Vec::from_iter(line.split_whitespace())).unwrap()
    }

    /// Sends 50 clicks, each after its impression, and gives their ids.
    fn click(&self, prefix: &str) -> BTreeSet<String> {
        let ts = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        let ids = BTreeSet::from_iter((0..50).map(|number| format!("{prefix}{number}")));
        let write = |stream: &str, event: &dyn Fn(&str) -> Value| {
            let records = String::from_iter(ids.iter().map(|id| format!(" {id}={}", event(id))));
            self.run(&format!("stream write {stream} -K ={records}"));
        };
        write(
            "impressions",
            &|id| json!({"impression_id": id, "advertiser": format!("of-{id}"), "cpc": 5, "ts": ts}),
        );
        write("clicks", &|id| json!({"click_id": id, "impression_id": id, "ts": ts}));
        ids
    }

    /// Waits until these clicks are charged, and checks that no other is, and none twice.
    async fn expect_charged(&self, rounds: &[&BTreeSet<String>]) {
        let mut due = Vec::from_iter(rounds.iter().copied().flatten().cloned());
        let mut charged = eventually("the clicks are charged", async || {
            let charges = self.run("stream read charges");
            let rows = charges.lines().map(|row| serde_json::from_str::<Value>(row).unwrap());
            let ids = Vec::from_iter(rows.map(|row| row["click_id"].as_str().unwrap().to_string()));
            (ids.len() >= due.len()).then_some(ids)
        })
        .await;
        charged.sort();
        due.sort();
        assert_eq!(charged, due);
    }

    /// Stops every log node, does something to each, and starts them again.
    async fn with_nodes_stopped(&mut self, act: impl Fn(&Node)) {
        let nodes =
            Vec::from_iter(self.cluster.cli().status().unwrap().nodes_of(Role::Log).cloned());
        let mut commands = Vec::new();
        for node in &nodes {
            commands.push(kill(node.process()).await);
        }
        nodes.iter().for_each(act);
        for command in commands {
            self.cluster.spawn(&command).unwrap();
        }
        self.cluster
            .cli()
            .wait_until("the log is whole", PATIENCE, |it| it.is_log_whole())
            .unwrap();
    }

    /// Recovers shards as `status` advises, until the catalog has a milestone from each shard's present term.
    async fn accept_losses(&self) {
        let admin = connect(&self.cluster).await;
        eventually("every shard has gone on", async || {
            let (status, catalog) = (admin.status().await, admin.catalog().await.ok()?);
            if status
                .warnings
                .iter()
                .any(|it| it.contains("rolled back") && it.contains("`tagline recover`"))
            {
                assert_eq!(recover(self.cluster.cli())["may_lose_records"], true);
            }
            for shard in &status.shards[1..] {
                let leader = admin.client().status(shard.leader?).await.ok()?;
                let replica = leader.replicas.into_iter().find(|it| it.shard == shard.id)?;
                let (known, own) = (catalog.milestones.get(&shard.id)?, replica.last_applied);
                ((known.end.term, known.term_id) == (own.end.term, own.term_id)).then_some(())?;
            }
            Some(())
        })
        .await
    }
}

fn backup_of(node: &Node, name: &str) -> PathBuf {
    node.dir.with_extension(name)
}

fn copy(from: &Path, to: &Path) {
    let _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn workers_that_keep_running_go_on_from_a_backup_of_all_nodes() {
    let mut job = Billing::start(3, "--standbys 1");
    let kept = job.click("kept");
    job.expect_charged(&[&kept]).await;
    job.with_nodes_stopped(|node| copy(&node.dir, &backup_of(node, "backup"))).await;
    // The workers get claims and a version of the catalog that the backup has not reached.
    job.run("job stop billing");
    job.run("job start billing");
    job.expect_charged(&[&kept, &job.click("lost")]).await;

    job.with_nodes_stopped(|node| copy(&backup_of(node, "backup"), &node.dir)).await;
    let after = job.click("after");
    job.expect_charged(&[&kept, &after]).await;

    let status = job.cluster.cli().status().unwrap();
    kill(status.nodes_of(Role::Worker).next().unwrap().process()).await;
    job.expect_charged(&[&kept, &after, &job.click("last")]).await;
}

#[tokio::test]
async fn tasks_stop_and_say_why_when_one_node_is_restored_from_a_later_backup_than_the_others() {
    let mut job = Billing::start(4, "");
    let first = job.click("first");
    job.expect_charged(&[&first]).await;
    job.with_nodes_stopped(|node| copy(&node.dir, &backup_of(node, "early"))).await;
    job.expect_charged(&[&first, &job.click("second")]).await;

    // Shard 1 goes back. The fourth node's later log wins in the shards that it holds.
    let status = job.cluster.cli().status().unwrap();
    let older = status.shard(1).unwrap().replicas.clone();
    job.with_nodes_stopped(|node| {
        if older.contains(&node.id) {
            copy(&backup_of(node, "early"), &node.dir);
        }
    })
    .await;
    job.accept_losses().await;
    ["third", "fourth", "fifth"].into_iter().for_each(|prefix| drop(job.click(prefix)));

    let says_why = |error: &String| error.contains("is not the input that this task read");
    status_when(&connect(&job.cluster).await, "a task has stopped", |status| {
        status.tasks.iter().any(|task| task.report.error.as_ref().is_some_and(says_why))
    })
    .await;
    assert!(job.run("status").contains("make a new cluster with `tagline restore`"));
}

#[tokio::test]
async fn a_shard_whose_replicas_are_all_rolled_back_stops_until_an_operator_accepts_the_loss() {
    let mut job = Billing::start(4, "");
    let status = job.cluster.cli().status().unwrap();
    let control = status.shard(0).unwrap().replicas.clone();
    let replicas = |shard: u16| status.shard(shard.into()).unwrap().replicas.clone();
    let is_apart = |&shard: &u16| control.iter().any(|node| !replicas(shard).contains(node));
    let shard = (1..=4).find(is_apart).unwrap();
    job.with_nodes_stopped(|node| copy(&node.dir, &backup_of(node, "early"))).await;
    let admin = connect(&job.cluster).await;
    let term = admin.status().await.shards[usize::from(shard)].term;
    eventually("the catalog knows of the shard's new term", async || {
        let catalog = admin.catalog().await.ok()?;
        (catalog.milestones.get(&ShardId(shard))?.end.term >= term).then_some(())
    })
    .await;

    job.with_nodes_stopped(|node| {
        if replicas(shard).contains(&node.id) {
            copy(&backup_of(node, "early"), &node.dir);
        }
    })
    .await;
    let stop = format!("shard {shard} has stopped");
    let says_so = |status: &Status| status.warnings.iter().any(|it| it.starts_with(&stop));
    status_when(&admin, "the shard has stopped", says_so).await;
    job.accept_losses().await;
    job.click("after");
}

#[tokio::test]
async fn a_shard_that_is_rolled_back_with_the_control_shard_stops_if_another_node_remembers() {
    let mut job = Billing::start(4, "");
    let status = job.cluster.cli().status().unwrap();
    let control = status.shard(0).unwrap().replicas.clone();
    let replicas = |shard: u16| status.shard(shard.into()).unwrap().replicas.clone();
    let is_beside = |&shard: &u16| replicas(shard).iter().all(|node| control.contains(node));
    let shard = (1..=4).find(is_beside).unwrap();
    job.with_nodes_stopped(|node| copy(&node.dir, &backup_of(node, "early"))).await;
    let admin = connect(&job.cluster).await;
    let term = admin.status().await.shards[usize::from(shard)].term;
    let witness = status.nodes_of(Role::Log).find(|it| !control.contains(&it.id)).unwrap();
    eventually("the fourth node has saved the shard's new term", async || {
        let bytes = std::fs::read(witness.dir.join("catalog")).ok()?;
        let (_, rest): ((u32, ClusterId), _) = tagline_log::format::take(&bytes).ok()?;
        let saved: Catalog = tagline_log::format::decode(rest).ok()?;
        (saved.milestones.get(&ShardId(shard))?.end.term >= term).then_some(())
    })
    .await;

    let (status, mut commands) = (job.cluster.cli().status().unwrap(), Vec::new());
    for node in status.nodes_of(Role::Log) {
        commands.push((node, kill(node.process()).await));
    }
    // The fourth node is up before the others, so that it cannot miss the controller's question.
    commands.sort_by_key(|(node, _)| node.id != witness.id);
    for (node, command) in commands {
        if node.id != witness.id {
            copy(&backup_of(node, "early"), &node.dir);
        }
        job.cluster.spawn(&command).unwrap();
        let id = NodeId(node.id as u32);
        eventually("the node answers", async || admin.client().status(id).await.ok()).await;
    }
    let stop = format!("shard {shard} has stopped");
    let says_so = |status: &Status| status.warnings.iter().any(|it| it.starts_with(&stop));
    status_when(&admin, "the shard has stopped", says_so).await;
    job.accept_losses().await;
    job.click("after");
}

#[test]
fn the_same_command_lines_never_restore_the_same_cluster_twice() {
    let cluster =
        LocalCluster::start(TAGLINE, &Layout { log_nodes: 1, ..Layout::default() }).unwrap();
    let (folder, port) = (tempfile::tempdir().unwrap(), free_ports(3).unwrap());
    let path = folder.path().display();
    cluster.cli().run(&["backup", "--to", &format!("{path}/backup")]).unwrap();
    let nodes = [1, 2, 3].map(|id| format!("{id}=127.0.0.1:{}", port + id - 1)).join(",");
    let [first, second] = [(); 2].map(|()| {
        let running = [3, 2, 1].map(|id| {
            let _ = std::fs::remove_dir_all(format!("{path}/{id}"));
            let line = format!(
                "restore --json --from {path}/backup --dir {path}/{id} --node {id} --create {nodes}"
            );
            Command::new(TAGLINE).args(line.split(' ')).stdout(Stdio::piped()).spawn().unwrap()
        });
        let made = BTreeSet::from(running.map(|restore| {
            let report: Value =
                serde_json::from_slice(&restore.wait_with_output().unwrap().stdout).unwrap();
            (report["new_cluster_id"].to_string(), report["next_offset"].as_u64().unwrap())
        }));
        assert_eq!(made.len(), 1, "the machines disagree: {made:?}");
        made.into_iter().next().unwrap()
    });
    assert!(first.0 != second.0 && first.1 < second.1, "{first:?} {second:?}");
}
