//! Every node loses power, and one with a replica of the control shard does not come back.

use std::fs;
use std::path::{Path, PathBuf};

use futures::future::join_all;
use tagline_metadata::status::{ShardStatus, Status};
use tagline_testbed::cluster::{Cli, Layout, LocalCluster, Process, Role};

use crate::harness::{TAGLINE, cluster, connect, eventually, kill, status_when};

/// The log nodes, and where each saves the catalog. Waits until all of those have the stream `orders`.
async fn nodes_with_orders(cli: &Cli, count: u64) -> Vec<(Process, PathBuf)> {
    let (status, mut nodes) = (cli.status().unwrap(), Vec::new());
    for id in 1..=count {
        let node = status.node(Role::Log, id).unwrap();
        let file = Path::new(&node.dir).join("catalog");
        let has_stream = |bytes: &Vec<u8>| bytes.windows(6).any(|it| it == b"orders");
        eventually("the catalog is saved", async || fs::read(&file).ok().filter(has_stream)).await;
        nodes.push((node.process(), file));
    }
    nodes
}

/// Gives the commands that start the nodes again.
async fn cut_power(nodes: &[(Process, PathBuf)]) -> Vec<Vec<String>> {
    join_all(nodes.iter().map(|(process, _)| kill(*process))).await
}

#[tokio::test]
async fn a_stream_whose_replicas_all_return_is_read_and_written_without_the_control_shard() {
    let layout =
        Layout { log_nodes: 7, shards: 1, workers: 0, restart: false, ..Layout::default() };
    let mut cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    let is_settled = |it: &Status| {
        let has_moved = |it: &ShardStatus| {
            it.in_sync.len() == it.wanted.len() && it.replicas.len() == it.wanted.len()
        };
        !it.is_placing && it.shards.iter().all(has_moved) && it.shards[0].wanted.len() == 5
    };
    let status = status_when(&connect(&cluster).await, "all is placed", is_settled).await;
    let (control, data) = (&status.shards[0].wanted, &status.shards[1].wanted);
    let gone = control.iter().find(|node| !data.contains(node)).unwrap().0;
    let survivor = status.nodes.iter().find(|it| it.id == data[0].0).unwrap();
    let cli = Cli::new(TAGLINE, survivor.address.clone());
    cli.run(&["stream", "create", "orders", "--partitions", "1"]).unwrap();
    cli.run(&["stream", "write", "orders", "before"]).unwrap();

    let mut commands = cut_power(&nodes_with_orders(&cli, 7).await).await;
    commands.remove(gone as usize - 1);
    commands.iter().for_each(|command| _ = cluster.spawn(command).unwrap());
    let read = async || cli.run(&["stream", "read", "orders"]).ok();
    assert_eq!(eventually("the stream can be read", read).await, "before\n");
    let write = async || cli.run(&["stream", "write", "orders", "after"]).ok();
    eventually("the stream can be written", write).await;
    assert!(eventually("the stream can be read", read).await.starts_with("before\nafter\n"));
    assert_eq!(cli.status().unwrap().shards[0].leader, None);
}

/// Restarts two of three secured nodes with saved catalogs that list a user, who may have been removed
/// since. Tells whether the user can log in once they route by those.
async fn can_log_in_without_the_control_shard(is_removed: bool) -> bool {
    let mut cluster = cluster(3, &["--secure"]);
    let cli = cluster.cli().as_member(&cluster.home().join("cluster/tls/localhost"));
    let succeeds = |user: Option<&str>, line: &str| {
        let mut command = cli.command();
        command.envs(user.map(|user| ("TAGLINE_USER", user)));
        command.envs(["TAGLINE_PASSWORD", "TAGLINE_NEW_PASSWORD"].map(|it| (it, "correct horse")));
        command.args(line.split(' ')).output().unwrap().status.success()
    };
    for line in ["user add ann --read *", "user add bob --read *", "stream create orders"] {
        assert!(succeeds(None, line));
    }
    let nodes = nodes_with_orders(&cli, 3).await;
    let copies = Vec::from_iter(nodes.iter().map(|(_, file)| (file, fs::read(file).unwrap())));
    assert!(!is_removed || succeeds(None, "user remove ann"));

    let commands = cut_power(&nodes).await;
    copies.into_iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    commands[..2].iter().for_each(|command| _ = cluster.spawn(command).unwrap());
    eventually("they route", async || succeeds(None, "stream list").then_some(())).await;
    let has_logged_in = succeeds(Some("ann"), "status");
    cluster.spawn(&commands[2]).unwrap();
    eventually("a login works", async || succeeds(Some("bob"), "status").then_some(())).await;
    has_logged_in
}

#[tokio::test]
async fn a_removed_user_is_not_let_in_by_a_saved_catalog() {
    assert!(!can_log_in_without_the_control_shard(true).await);
}

#[tokio::test]
#[should_panic(expected = "the login waits for the control shard")]
async fn known_issue_after_a_full_stop_logins_wait_for_the_control_shard() {
    assert!(
        can_log_in_without_the_control_shard(false).await,
        "the login waits for the control shard"
    );
}
