//! Log nodes as processes: joining, being replaced, and what `status` says when they are stuck.

use std::process::Command;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use tagline_log::NodeId;
use tagline_metadata::Edit;
use tagline_metadata::status::Status;
use tagline_testbed::cluster::{Cli, Process, free_ports};

use crate::harness::{TAGLINE, cluster, connect, eventually, kill, log_node, recover, status_when};

fn words(text: &str) -> Vec<String> {
    text.split(' ').map(String::from).collect()
}

fn refusal(arguments: &str) -> String {
    let output = Command::new(TAGLINE).args(words(arguments)).output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

fn is_whole(status: &Status) -> bool {
    status
        .shards
        .iter()
        .all(|it| it.leader.is_some() && it.in_sync.len() == 3 && it.replicas.len() == 3)
}

#[tokio::test]
async fn a_folder_in_use_or_of_another_cluster_is_refused_and_so_is_a_taken_id() {
    let cluster = cluster(1, &[]);
    let (dir, port) = (cluster.home().join("cluster/node-1"), free_ports(1).unwrap());
    let here = format!("node --id 1 --listen 127.0.0.1:{port}");
    let found = format!("{here} --create 1=127.0.0.1:{port} --dir {}", dir.display());
    assert!(refusal(&found).contains("in use by another process"));

    let fresh = cluster.home().join("fresh");
    let join = format!("{here} --join {} --dir {}", cluster.address(), fresh.display());
    assert!(refusal(&join).contains(&format!("node 1 is at {}", cluster.address())));
    assert!(refusal(&format!("{here} --dir {}", fresh.display())).contains("--create"));

    kill(log_node(&cluster, 1)).await;
    assert!(refusal(&found).contains("belongs to node 1 of cluster \"local-"));
}

#[tokio::test]
async fn a_node_that_stays_dead_is_replaced_by_one_that_joined() {
    let mut cluster = cluster(3, &["--heal-after", "2s"]);
    let admin = connect(&cluster).await;
    cluster.cli().run(&["log", "append", "--tag", "notes", "kept"]).unwrap();
    kill(log_node(&cluster, 2)).await;

    let (dir, address) =
        (cluster.home().join("spare"), format!("127.0.0.1:{}", free_ports(1).unwrap()));
    let mut spare = words(&format!(
        "node --id 9 --rack rack-2 --listen {address} --join {}",
        cluster.address()
    ));
    spare.splice(0..0, [TAGLINE.to_string()]);
    spare.extend(["--dir".into(), dir.display().to_string()]);
    cluster.spawn(&spare).unwrap();
    status_when(&admin, "node 9 has node 2's replicas", is_whole).await;

    kill(log_node(&cluster, 1)).await;
    assert!(Cli::new(TAGLINE, address).run(&["log", "last", "notes"]).unwrap().contains("kept"));
}

#[tokio::test]
async fn a_running_cluster_goes_to_five_replicas_and_then_outlasts_any_two_nodes() {
    let cluster = cluster(5, &[]);
    let admin = connect(&cluster).await;
    cluster.cli().run(&["log", "append", "--tag", "notes", "--shard", "1", "kept"]).unwrap();
    let old = admin.catalog().await.unwrap().shards[&tagline_log::ShardId(1)].replicas.clone();
    cluster.cli().run(&["settings", "--replicas", "5"]).unwrap();
    cluster.cli().run(&["wait"]).unwrap();
    let status = admin.status().await;
    assert!(status.shards.iter().all(|shard| shard.replicas.len() == 5), "{:?}", status.shards);

    let survivor = Cli::new(TAGLINE, admin.client().topology().await.nodes[&old[2]].clone());
    for node in [old[0], old[1]].map(|node| log_node(&cluster, node.0)) {
        kill(node).await;
    }
    assert!(survivor.run(&["log", "last", "notes"]).unwrap().contains("kept"));
    survivor.run(&["log", "append", "--tag", "notes", "--shard", "1", "more"]).unwrap();
}

#[tokio::test]
async fn a_wiped_founder_comes_back_into_the_cluster_that_exists() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    cluster.cli().run(&["log", "append", "--tag", "notes", "kept"]).unwrap();
    let command = kill(log_node(&cluster, 1)).await;
    std::fs::remove_dir_all(cluster.home().join("cluster/node-1")).unwrap();
    cluster.spawn(&command).unwrap();
    status_when(&admin, "node 1 has caught up", is_whole).await;
    kill(log_node(&cluster, 2)).await;
    assert!(cluster.cli().run(&["log", "last", "notes"]).unwrap().contains("kept"));
}

/// Does to a stopped node what a reboot of its machine would.
fn forget_crash_notes(data_dir: &std::path::Path) {
    let named = format!("\0{}\0", data_dir.canonicalize().unwrap().display());
    let memory = format!("/dev/shm/tagline-{}", rustix::process::geteuid().as_raw());
    let files = std::fs::read_dir(memory).unwrap().flatten().map(|it| it.path());
    let mut own = files.filter(|path| {
        std::fs::read(path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(&named))
    });
    std::fs::remove_file(own.next().unwrap()).unwrap();
}

#[tokio::test]
async fn a_node_that_crashes_beside_a_dead_peer_goes_on_by_itself() {
    let mut cluster = cluster(3, &[]);
    cluster.cli().run(&["wait"]).unwrap();
    let [first, second, third] = [1, 2, 3].map(|id| log_node(&cluster, id));
    kill(third).await;
    for (node, note) in [(first, "one"), (second, "two")] {
        cluster.spawn(&kill(node).await).unwrap();
        cluster.cli().wait_until("a node listens", Duration::from_secs(60), |_| true).unwrap();
        cluster.cli().run(&["log", "append", "--tag", "notes", note]).unwrap();
    }
}

#[tokio::test]
async fn status_names_the_command_that_frees_a_node_waiting_for_a_lost_peer() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    let (second, third) = (log_node(&cluster, 2), log_node(&cluster, 3));
    kill(third).await;
    let command = kill(second).await;
    forget_crash_notes(&cluster.home().join("cluster/node-2"));
    cluster.spawn(&command).unwrap();
    let stuck = status_when(&admin, "status says what to do", |status| {
        status.warnings.iter().any(|it| it.contains("`tagline recover`"))
    });
    assert!(!stuck.await.nodes[2].up);
    cluster.cli().run(&["recover", "--lost", "3"]).unwrap();
    cluster.cli().run(&["log", "append", "--tag", "notes", "again"]).unwrap();
}

#[tokio::test]
async fn status_says_that_a_damaged_majority_has_stopped_and_how_to_go_on() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    let mut commands = Vec::new();
    for (id, node) in [2, 3].map(|id| (id, log_node(&cluster, id))) {
        commands.push(kill(node).await);
        for copy in 0..2 {
            let manifest = format!("cluster/node-{id}/{copy}.manifest");
            std::fs::write(cluster.home().join(manifest), "rot").unwrap();
        }
    }
    status_when(&admin, "nobody leads", |it| it.shards.iter().all(|it| it.leader.is_none())).await;
    for command in commands {
        cluster.spawn(&command).unwrap();
    }
    let is_advice = |it: &String| it.contains("has stopped") && it.contains("tagline recover");
    status_when(&admin, "status says what to do", |it| it.warnings.iter().any(is_advice)).await;
    assert_eq!(recover(cluster.cli())["may_lose_records"], true);
    status_when(&admin, "both have caught up", is_whole).await;
}

#[tokio::test]
async fn status_does_not_call_every_node_down_when_all_are_only_slow() {
    const STALL: Duration = Duration::from_millis(900);
    let cluster = cluster(3, &[]);
    let nodes = [1, 2, 3].map(|id| log_node(&cluster, id));
    eventually("a first status outwaits a stall", async || {
        let admin = connect(&cluster).await;
        nodes.iter().for_each(|it| it.pause().unwrap());
        let wake = async {
            tokio::time::sleep(STALL).await;
            nodes.iter().for_each(|it| it.resume().unwrap());
        };
        let began = Instant::now();
        let ask = async { (admin.status().await, began.elapsed()) };
        let ((status, took), ()) = tokio::join!(ask, wake);
        let met_the_stall = took >= STALL;
        (met_the_stall && status.nodes.iter().filter(|it| it.up).count() == 3).then_some(())
    })
    .await;
}

#[tokio::test]
async fn with_the_control_shard_down_status_answers_and_other_shards_go_on() {
    let cluster = cluster(6, &[]);
    let admin = connect(&cluster).await;
    cluster.cli().run(&["log", "append", "--tag", "notes", "before"]).unwrap();
    let status = admin.status().await;
    let (control, data) = (&status.shards[0].replicas, &status.shards[1].replicas);
    // Three of the control shard's five, leaving shard 1 its majority.
    let mut frozen = control.clone();
    frozen.sort_by_key(|id| data.contains(id));
    let frozen: Vec<_> = frozen[..3].iter().map(|id| log_node(&cluster, id.0)).collect();
    frozen.iter().for_each(|it| it.pause().unwrap());

    let status = status_when(&admin, "there is no controller", |status| {
        status.shards[0].leader.is_none() && status.nodes.iter().filter(|it| it.up).count() == 3
    });
    let survivor = status.await.nodes.into_iter().find(|it| it.up).unwrap();
    let cli = Cli::new(TAGLINE, survivor.address);
    assert!(cli.run(&["status"]).unwrap().contains("shard 0 has no leader"));
    cli.run(&["log", "append", "--tag", "notes", "meanwhile"]).unwrap();
    assert_eq!(cli.run(&["log", "read", "--tag", "notes"]).unwrap().lines().count(), 2);

    frozen.iter().for_each(|it| it.resume().unwrap());
    cli.run(&["log", "append", "--tag", "new", "after"]).unwrap();
}

#[tokio::test]
async fn edits_made_while_controllers_are_killed_are_each_made_once() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    let create = |name| Edit::CreateStream { name, partitions: None, limits: Vec::new() };
    for round in 0..3 {
        let whole = |status: &Status| is_whole(status) && status.controller.is_some();
        let status = status_when(&admin, "all is well", whole).await;
        let controller = status.nodes.iter().find(|it| Some(NodeId(it.id)) == status.controller);
        let controller = Process::new(controller.unwrap().pid);
        let mut command = None;
        let edits = stream::iter(0..300).map(|it| admin.edit(create(format!("s-{round}-{it}"))));
        let mut verdicts = edits.buffer_unordered(20).enumerate();
        while let Some((done, verdict)) = verdicts.next().await {
            verdict.unwrap();
            if done == 100 {
                command = Some(kill(controller).await);
            }
        }
        let again = cluster.spawn(&command.unwrap()).unwrap();
        status_when(&admin, "it is back", |it| it.nodes.iter().any(|it| it.pid == again.pid()))
            .await;
    }
    assert_eq!(admin.catalog().await.unwrap().streams.len(), 900);
}

#[tokio::test]
async fn with_one_node_dead_the_other_two_are_restarted_in_turn_and_need_no_operator() {
    let mut cluster = cluster(3, &[]);
    let admin = connect(&cluster).await;
    status_when(&admin, "all are in sync", is_whole).await;
    let [first, second, third] = [1, 2, 3].map(|id| log_node(&cluster, id));
    kill(third).await;
    let has_two = |status: &Status| {
        status.shards.iter().all(|shard| shard.leader.is_some() && shard.in_sync.len() == 2)
    };
    for node in [second, first] {
        status_when(&admin, "two nodes serve", has_two).await;
        let command = node.command_line().unwrap();
        node.terminate().unwrap();
        eventually("it stops", async || node.has_ended().then_some(())).await;
        cluster.spawn(&command).unwrap();
    }
    status_when(&admin, "two nodes serve", has_two).await;
    cluster.cli().run(&["log", "append", "--tag", "notes", "again"]).unwrap();
}

#[tokio::test]
async fn a_node_that_cannot_read_the_catalog_does_not_say_that_there_is_no_such_job() {
    let mut cluster = cluster(3, &[]);
    let show = format!("job show billing --cluster {}", cluster.address());
    assert!(refusal(&show).contains("there is no job named billing"));
    let nodes = [3, 2, 1].map(|id| log_node(&cluster, id));
    let mut command = Vec::new();
    for node in nodes {
        command = kill(node).await;
    }
    cluster.spawn(&command).unwrap();
    eventually("node 1 answers", async || cluster.cli().status().ok()).await;
    assert!(refusal(&show).contains("the controller does not answer"));
    assert!(refusal(&show.replace("show billing", "list")).contains("does not answer"));
}
