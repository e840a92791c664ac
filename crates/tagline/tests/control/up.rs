//! `tagline up`: it tends its processes, leaves none behind, and resumes from its folder.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tagline_testbed::cluster::{Cli, Layout, LocalCluster, Role, free_ports};

use crate::harness::{PATIENCE, TAGLINE, eventually, log_node};

/// `tagline up` with nobody to clear up after it.
struct Up(Child, Cli);

impl Up {
    fn command(dir: &Path, port: u16) -> Command {
        let mut command = Command::new(TAGLINE);
        command.args(["up", "--workers", "0", "--port", &port.to_string(), "--dir"]).arg(dir);
        command
    }

    fn start(dir: &Path, port: u16) -> Self {
        let mut child = Self::command(dir, port).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let up = Self(child, Cli::new(TAGLINE, format!("127.0.0.1:{port}")));
        let said = lines.next().unwrap().unwrap();
        assert!(said.starts_with("ready") && said.ends_with(&format!("http://127.0.0.1:{port}/")));
        up
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[tokio::test]
async fn however_up_ends_no_process_is_left_and_the_same_folder_resumes() {
    let (dir, port) = (tempfile::tempdir().unwrap(), free_ports(3).unwrap());
    for (round, signal) in [Signal::INT, Signal::KILL, Signal::TERM].into_iter().enumerate() {
        let up = Up::start(dir.path(), port);
        up.1.run(&["log", "append", "--tag", "rounds", "one more"]).unwrap();
        assert_eq!(
            up.1.run(&["log", "read", "--tag", "rounds"]).unwrap().lines().count(),
            round + 1
        );

        let children: Vec<_> = up.1.status().unwrap().nodes.iter().map(|it| it.process()).collect();
        children[1].pause().unwrap();
        kill_process(Pid::from_child(&up.0), signal).unwrap();
        eventually("all have ended", async || {
            children.iter().all(|it| it.has_ended()).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn up_resumes_although_both_manifests_of_a_node_are_damaged_and_the_node_heals() {
    let (dir, port) = (tempfile::tempdir().unwrap(), free_ports(3).unwrap());
    let mut up = Up::start(dir.path(), port);
    up.1.run(&["log", "append", "--tag", "notes", "kept"]).unwrap();
    kill_process(Pid::from_child(&up.0), Signal::TERM).unwrap();
    up.0.wait().unwrap();
    let node = dir.path().join("node-1");
    for copy in ["0.manifest", "1.manifest"] {
        std::fs::write(node.join(copy), "rot").unwrap();
    }

    let up = Up::start(dir.path(), port);
    let log = std::fs::read_to_string(node.with_extension("log")).unwrap();
    assert!(log.contains("the folder is damaged"), "{log}");
    let traces = ["loss.note", "0.manifest.aside"].map(|name| node.join(name));
    eventually("the node has healed", async || traces.iter().all(|it| !it.exists()).then_some(()))
        .await;
    up.1.status().unwrap().node(Role::Log, 2).unwrap().process().pause().unwrap();
    assert!(up.1.run(&["log", "last", "notes"]).unwrap().contains("kept"));
}

#[tokio::test]
async fn up_resumes_without_a_first_node_that_has_been_removed() {
    let (dir, port) = (tempfile::tempdir().unwrap(), free_ports(4).unwrap());
    let start = || {
        let mut command = Up::command(dir.path(), port);
        command.args(["--log-nodes", "4", "--no-restart"]).stdout(Stdio::piped());
        let cli = Cli::new(TAGLINE, format!("127.0.0.1:{}", port + 1));
        let mut up = Up(command.spawn().unwrap(), cli);
        let said = BufReader::new(up.0.stdout.take().unwrap()).lines().next();
        (up, said.expect("`up` ended before it was ready").unwrap())
    };
    let (up, _) = start();
    up.1.run(&["log", "append", "--tag", "notes", "kept"]).unwrap();
    up.1.run(&["drain", "1"]).unwrap();
    up.1.status().unwrap().node(Role::Log, 1).unwrap().process().kill().unwrap();
    eventually("node 1 is removed", async || up.1.run(&["remove", "1"]).ok()).await;
    drop(up);

    let (up, said) = start();
    assert!(said.starts_with(&format!("ready 127.0.0.1:{} (3 log nodes", port + 1)), "{said}");
    assert!(up.1.run(&["log", "last", "notes"]).unwrap().contains("kept"));
}

#[test]
fn a_folder_in_use_or_of_another_shape_is_refused() {
    let (dir, port) = (tempfile::tempdir().unwrap(), free_ports(4).unwrap());
    let complaint = |port| {
        let output = Up::command(dir.path(), port).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    let up = Up::start(dir.path(), port);
    assert!(complaint(port).contains("in use by another `tagline up`"));
    drop(up);
    assert!(complaint(port + 1).contains(&format!("a cluster with --port {port}")));
}

#[test]
fn a_child_that_dies_is_started_again() {
    let cluster =
        LocalCluster::start(TAGLINE, &Layout { workers: 0, ..Layout::default() }).unwrap();
    let first = log_node(&cluster, 2);
    first.kill().unwrap();
    let is_back = |status: &tagline_testbed::cluster::Status| {
        status.node(Role::Log, 2).is_some_and(|it| it.up && it.process() != first)
    };
    cluster.cli().wait_until("node 2 is back", PATIENCE, is_back).unwrap();
}

#[test]
fn up_says_why_it_waits_when_most_folders_are_gone_and_goes_on_if_told_to() {
    let (dir, port) = (tempfile::tempdir().unwrap(), free_ports(3).unwrap());
    let mut up = Up::start(dir.path(), port);
    kill_process(Pid::from_child(&up.0), Signal::TERM).unwrap();
    up.0.wait().unwrap();
    for node in ["node-1", "node-2"] {
        std::fs::remove_dir_all(dir.path().join(node)).unwrap();
    }

    let log = dir.path().join("up.log");
    let mut command = Up::command(dir.path(), port);
    up.0 = command.stderr(std::fs::File::create(&log).unwrap()).spawn().unwrap();
    let deadline = Instant::now() + PATIENCE;
    while !std::fs::read_to_string(&log).unwrap().contains("node 1 is not on the disk") {
        assert!(Instant::now() < deadline, "`up` waits in silence");
        std::thread::sleep(Duration::from_millis(100));
    }
    crate::harness::recover(&up.1);
    up.1.wait_until("nothing is amiss", PATIENCE, |status| status.ailments().is_empty()).unwrap();
}
