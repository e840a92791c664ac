//! A rolling upgrade, as an operator sees it. The same program plays both releases.

use std::process::Command;

use tagline_log::FORMAT;
use tagline_log::format::NEWEST_VARIABLE;
use tagline_testbed::cluster::{Layout, LocalCluster, Process};

use crate::harness::{TAGLINE, eventually, kill};

fn as_release(is_new: bool, line: &[String]) -> Vec<String> {
    [&["env".into(), format!("{NEWEST_VARIABLE}={}", FORMAT - u32::from(!is_new))], line].concat()
}

/// What a command of the new release prints, and whether it succeeds.
fn run(cluster: &LocalCluster, line: &str) -> Result<String, String> {
    let mut command = Command::new(TAGLINE);
    let output =
        command.env("TAGLINE_CLUSTER", cluster.address()).args(line.split(' ')).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

async fn restart(cluster: &mut LocalCluster, process: &mut Process, is_new: bool) {
    *process = cluster.spawn(&as_release(is_new, &kill(*process).await)).unwrap();
    let is_listed =
        async || cluster.cli().status().ok()?.nodes.into_iter().find(|it| it.process() == *process);
    eventually("the new process is listed", is_listed).await;
    run(cluster, "wait").unwrap();
}

#[tokio::test]
async fn there_is_a_way_back_until_the_finish_and_then_the_old_release_is_turned_away() {
    let layout = Layout { workers: 1, restart: false, ..Layout::default() };
    let home = tempfile::tempdir().unwrap();
    let old = home.path().join("old-release");
    let script =
        format!("#!/bin/sh\nexec {} \"$@\"", as_release(false, &[TAGLINE.into()]).join(" "));
    // If this process had it open, a child of another test could inherit that, and keep it from being run.
    let mut write = Command::new("sh");
    write.args(["-c", r#"echo "$0" >"$1" && chmod +x "$1""#, &script]).arg(&old).status().unwrap();
    let mut cluster = LocalCluster::start(&old, &layout).unwrap();
    let members = cluster.cli().status().unwrap().nodes;
    let mut processes = Vec::from_iter(members.iter().map(|it| it.process()));
    let uses = |format| format!("the cluster uses format {format}\n");
    assert!(run(&cluster, "upgrade finish").unwrap().starts_with(&uses(FORMAT - 1)));
    run(&cluster, "stream create notes").unwrap();

    for node in &mut processes[..3] {
        restart(&mut cluster, node, true).await;
    }
    run(&cluster, "stream write notes before").unwrap();
    let refusal = cluster.cli().run(&["job", "start", "billing", "--param", "no-bids=true"]);
    assert!(format!("{:#}", refusal.unwrap_err()).contains("after `tagline upgrade finish`"));
    restart(&mut cluster, &mut processes[1], false).await;
    assert_eq!(cluster.cli().run(&["stream", "read", "notes"]).unwrap(), "before\n");
    let says = async |cluster: &LocalCluster, words: &str| {
        eventually(words, async || run(cluster, "status").ok().filter(|it| it.contains(words)))
            .await
    };
    says(&cluster, "is under way, with 2 to restart").await;
    let refusal = run(&cluster, "upgrade finish").unwrap_err();
    assert!(refusal.contains("not known to node 2, worker 10001"), "{refusal}");

    for at in [1, 3] {
        restart(&mut cluster, &mut processes[at], true).await;
    }
    says(&cluster, "run `tagline upgrade finish`").await;
    assert!(run(&cluster, "upgrade finish").unwrap().starts_with(&uses(FORMAT)));
    run(&cluster, "stream write notes after").unwrap();

    let refusal = format!("has been upgraded to format {FORMAT}");
    assert!(format!("{:#}", cluster.cli().run(&["status"]).unwrap_err()).contains(&refusal));
    for at in [2, 3] {
        let (line, log) = (kill(processes[at]).await, cluster.home().join(format!("old-{at}")));
        let old = cluster.spawn_into(&as_release(false, &line), &log).unwrap();
        let said = async || std::fs::read_to_string(&log).ok().filter(|it| it.contains(&refusal));
        eventually("the old release says why it cannot run", said).await;
        _ = old.kill();
        eventually("it has ended", async || old.has_ended().then_some(())).await;
        cluster.spawn(&as_release(true, &line)).unwrap();
    }
    run(&cluster, "wait").unwrap();
    assert_eq!(run(&cluster, "stream read notes").unwrap(), "before\nafter\n");
}
