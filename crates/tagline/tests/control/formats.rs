//! Processes of two formats in one cluster. The older are this build, limited to the format before.

use std::fs;
use std::process::Command;

use serde_json::Value;
use tagline_log::FORMAT;
use tagline_testbed::cluster::{Layout, LocalCluster, Role};

use crate::rig::{TAGLINE, eventually, kill, log_node};

fn as_old_build() -> String {
    format!("--max-format={}", FORMAT - 1)
}

fn run(cluster: &LocalCluster, line: &str) -> Result<String, String> {
    cluster.cli().run(&Vec::from_iter(line.split(' '))).map_err(|error| error.to_string())
}

/// Restarts a log node with the new build, and gives the command that it had before.
async fn upgrade(cluster: &mut LocalCluster, node: u32) -> Vec<String> {
    let old = kill(log_node(cluster, node)).await;
    let new = Vec::from_iter(old.iter().filter(|&argument| *argument != as_old_build()).cloned());
    cluster.spawn(&new).unwrap();
    run(cluster, "wait").unwrap();
    old
}

fn last_words_of(command: &[String]) -> String {
    let output = Command::new(&command[0]).args(&command[1..]).output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn a_format_is_raised_only_once_all_read_it_and_old_builds_then_stop_and_touch_nothing() {
    let layout =
        Layout { workers: 1, restart: false, arguments: vec![as_old_build()], ..Layout::default() };
    let mut cluster = LocalCluster::start(TAGLINE, &layout).unwrap();
    run(&cluster, "stream create notes").unwrap();
    run(&cluster, "stream write notes before").unwrap();
    upgrade(&mut cluster, 1).await;
    upgrade(&mut cluster, 2).await;
    assert!(run(&cluster, "format raise").unwrap_err().contains("is not read by node 3"));
    let old_node = upgrade(&mut cluster, 3).await;
    assert!(run(&cluster, "format raise").unwrap_err().contains("(worker-1)"));
    run(&cluster, &format!("stream write notes mixed {}", as_old_build())).unwrap();

    // A worker that is silent while others are heard holds nothing up, and finds out when it wakes.
    let status = cluster.cli().status().unwrap();
    let worker = status.nodes.iter().find(|node| node.role == Role::Worker).unwrap().process();
    let old_worker = worker.command_line().unwrap();
    let new_worker = format!("{TAGLINE} worker --cluster {}", cluster.address());
    cluster.spawn(&Vec::from_iter(new_worker.split(' ').map(String::from))).unwrap();
    worker.pause().unwrap();
    let raised =
        eventually("it is raised", async || run(&cluster, "format raise --json").ok()).await;
    assert_eq!(serde_json::from_str::<Value>(&raised).unwrap()["in_use"], FORMAT);
    worker.resume().unwrap();
    eventually("the worker stops", async || worker.has_ended().then_some(())).await;
    let too_old = format!("too old: the cluster uses format {FORMAT}");
    assert!(
        fs::read_to_string(cluster.home().join("cluster/worker-1.log")).unwrap().contains(&too_old)
    );
    assert!(last_words_of(&old_worker).contains(&too_old));
    assert!(run(&cluster, &format!("status {}", as_old_build())).unwrap_err().contains(&too_old));
    run(&cluster, "stream write notes after").unwrap();

    kill(log_node(&cluster, 3)).await;
    let folder = cluster.home().join("cluster/node-3");
    let contents = || {
        let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
        std::collections::BTreeMap::from_iter(
            files.map(|path| (path.clone(), fs::read(path).unwrap())),
        )
    };
    let before = contents();
    assert!(last_words_of(&old_node).contains("unchanged"));
    assert!(contents() == before);
    fs::remove_dir_all(&folder).unwrap();
    assert!(last_words_of(&old_node).contains(&too_old), "nor does it join on an empty folder");
    assert_eq!(run(&cluster, "stream read notes").unwrap(), "before\nmixed\nafter\n");
}
