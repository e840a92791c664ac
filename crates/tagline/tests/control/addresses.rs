//! Nodes that are started at new addresses, on their own folders.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::{Child, Command};

use tagline_log::{Client, NodeId, ShardId};
use tagline_testbed::cluster::{Cli, free_ports};
use tempfile::TempDir;

use crate::rig::{TAGLINE, eventually};

/// Nodes 1 to 3 found the cluster, and the others join it. Each machine has a port for each site.
struct Machines {
    running: BTreeMap<(u16, Site), Child>,
    first_port: u16,
    home: TempDir,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Site {
    Old,
    New,
}

impl Machines {
    fn with_nodes(count: u16) -> Self {
        let (first_port, home) = (free_ports(16).unwrap(), TempDir::new().unwrap());
        let mut machines = Self { running: BTreeMap::new(), first_port, home };
        let founders = [1, 2, 3].map(|id| format!("{id}={}", machines.address(id, Site::Old)));
        let create = format!("--create {} --shards 2", founders.join(","));
        (1..=3).for_each(|node| machines.start(node, Site::Old, "disk", &create));
        machines.run(Site::Old, "wait");
        let join = format!("--join {}", machines.address(1, Site::Old));
        (4..=count).for_each(|node| machines.start(node, Site::Old, "disk", &join));
        machines.run(Site::Old, "stream create notes --partitions 2");
        machines.run(Site::Old, "stream write notes first second");
        machines
    }

    fn address(&self, node: u16, site: Site) -> String {
        format!("127.0.0.1:{}", self.first_port + 8 * site as u16 + node)
    }

    fn start(&mut self, node: u16, site: Site, disk: &str, options: &str) {
        let dir = self.home.path().join(format!("{disk}-{node}"));
        let line =
            format!("node --id {node} --listen {} {options} --dir", self.address(node, site));
        let log = File::create(self.home.path().join(format!("{node}-{site:?}.log"))).unwrap();
        let child =
            Command::new(TAGLINE).args(line.split_whitespace()).arg(dir).stderr(log).spawn();
        assert!(self.running.insert((node, site), child.unwrap()).is_none());
    }

    fn kill(&mut self, node: u16, site: Site) {
        let mut child = self.running.remove(&(node, site)).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
    }

    /// Runs a command against node 1.
    fn run(&self, site: Site, line: &str) -> String {
        Cli::new(TAGLINE, self.address(1, site)).run(&Vec::from_iter(line.split(' '))).unwrap()
    }

    async fn await_log(&self, node: u16, site: Site, words: &str) {
        let log = self.home.path().join(format!("{node}-{site:?}.log"));
        let has_said = async || fs::read_to_string(&log).unwrap().contains(words).then_some(());
        eventually(&format!("node {node} says {words:?}"), has_said).await
    }

    fn assert_serves_at_the_new_site(&self, nodes: u16) {
        self.run(Site::New, "wait");
        let status = self.run(Site::New, "status");
        assert!(
            (1..=nodes).all(|node| status.contains(&self.address(node, Site::New))),
            "{status}"
        );
        self.run(Site::New, "stream write notes third");
        assert_eq!(self.run(Site::New, "stream read notes").lines().count(), 3);
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for (node, site) in Vec::from_iter(self.running.keys().copied()) {
            self.kill(node, site);
        }
    }
}

#[tokio::test]
async fn nodes_that_all_move_at_once_find_each_other_through_one_address() {
    let mut machines = Machines::with_nodes(5);
    let has_all = async || machines.run(Site::Old, "status").contains("\n5 ").then_some(());
    eventually("all have joined", has_all).await;
    machines.run(Site::Old, "wait");
    (1..=5).for_each(|node| machines.kill(node, Site::Old));

    let join = format!("--join {}", machines.address(5, Site::New));
    (1..=5).for_each(|node| machines.start(node, Site::New, "disk", &join));
    machines.assert_serves_at_the_new_site(5);
}

#[tokio::test]
async fn nodes_move_one_at_a_time_with_no_options_and_a_client_of_the_old_addresses_follows() {
    let mut machines = Machines::with_nodes(3);
    let client = Client::connect(&machines.address(1, Site::Old)).await.unwrap();
    client.status(NodeId(1)).await.unwrap();
    for node in [3, 2, 1] {
        machines.kill(node, Site::Old);
        machines.start(node, Site::New, "disk", "");
        machines.await_log(node, Site::New, "has taken note").await;
        Cli::new(TAGLINE, machines.address(node, Site::New)).run(&["wait"]).unwrap();
    }
    machines.assert_serves_at_the_new_site(3);
    client.leader(ShardId(1)).await.unwrap();
}

#[tokio::test]
async fn a_node_does_not_start_at_a_new_address_while_it_runs_at_the_old_or_without_its_folder() {
    let mut machines = Machines::with_nodes(3);
    let join = format!("--join {}", machines.address(2, Site::Old));
    machines.start(3, Site::New, "empty", &join);
    machines.await_log(3, Site::New, "bring its folder along").await;
    machines.kill(3, Site::New);

    // The copy is older than the original by one record, which its peers must bring it.
    let [original, copy] = ["disk-3", "copy-3"].map(|name| machines.home.path().join(name));
    machines.kill(3, Site::Old);
    assert!(Command::new("cp").arg("-r").arg(original).arg(copy).status().unwrap().success());
    machines.start(3, Site::Old, "disk", "");
    machines.run(Site::Old, "wait");
    machines.run(Site::Old, "stream write notes third");
    machines.start(3, Site::New, "copy", &join);
    machines.await_log(3, Site::New, "another process is running as node 3").await;

    machines.kill(3, Site::Old);
    machines.await_log(3, Site::New, "has taken note").await;
    machines.run(Site::Old, "wait");
    machines.kill(2, Site::Old);
    assert_eq!(machines.run(Site::Old, "stream read notes").lines().count(), 3);
}
