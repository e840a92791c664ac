//! Folders, workers and clients of two clusters that have the same name and addresses.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use tagline_log::{Client, Failure, NodeId};
use tagline_testbed::cluster::{Cli, free_ports};
use tempfile::TempDir;

use crate::harness::{TAGLINE, eventually};

const NODES: [u16; 3] = [1, 2, 3];

/// Three machines whose nodes are started by hand, always with the same `--create`.
struct Machines {
    running: BTreeMap<String, Child>,
    first_port: u16,
    home: TempDir,
    /// It is on another file system than the nodes' folders.
    root_disk: TempDir,
}

impl Machines {
    fn new() -> Self {
        let (first_port, home) = (free_ports(4).unwrap(), TempDir::new().unwrap());
        let root_disk = TempDir::new_in("/dev/shm").unwrap();
        Self { running: BTreeMap::new(), first_port, home, root_disk }
    }

    /// Has each node's folder of the set `data` be its own in `volume`.
    fn mount(&mut self, volume: &Path) {
        self.kill_nodes();
        for node in NODES {
            let (link, target) = (self.folder(node, "data"), volume.join(format!("data-{node}")));
            fs::create_dir_all(&target).unwrap();
            drop(fs::remove_file(&link));
            std::os::unix::fs::symlink(target, link).unwrap();
        }
    }

    fn address(&self, node: u16) -> String {
        format!("127.0.0.1:{}", self.first_port + node - 1)
    }

    fn cli(&self, node: u16) -> Cli {
        Cli::new(TAGLINE, self.address(node))
    }

    fn folder(&self, node: u16, disks: &str) -> PathBuf {
        self.home.path().join(format!("{disks}-{node}"))
    }

    fn spawn(&mut self, name: &str, arguments: &str) {
        self.kill(name);
        let log = File::create(self.home.path().join(name)).unwrap();
        let mut command = Command::new(TAGLINE);
        command.env("XDG_STATE_HOME", self.root_disk.path());
        let child = command.args(arguments.split_whitespace()).stderr(log).spawn();
        self.running.insert(name.into(), child.unwrap());
    }

    fn kill(&mut self, name: &str) {
        if let Some(mut child) = self.running.remove(name) {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    /// Starts a node, in place of the one that runs there, on its folder of the set `disks`.
    fn start(&mut self, node: u16, disks: &str, options: &str) {
        let founders = NODES.map(|id| format!("{id}={}", self.address(id))).join(",");
        let (listen, dir) = (self.address(node), self.folder(node, disks));
        let place = format!("--id {node} --listen {listen} --dir {}", dir.display());
        self.spawn(&node.to_string(), &format!("node {place} --create {founders} {options}"));
    }

    fn kill_nodes(&mut self) {
        NODES.iter().for_each(|node| self.kill(&node.to_string()));
    }

    /// Starts all nodes afresh, creates their cluster if they have none, and gives its id once it is at rest.
    async fn start_all(&mut self, disks: &str) -> String {
        self.kill_nodes();
        NODES.into_iter().for_each(|node| self.start(node, disks, ""));
        self.init().unwrap();
        self.await_cluster().await
    }

    fn init(&self) -> anyhow::Result<String> {
        self.cli(2).run(&["init", "--timeout", "60s"])
    }

    async fn await_cluster(&self) -> String {
        self.cli(1).run(&["wait"]).unwrap();
        let status = self.cli(1).run(&["status", "--json"]).unwrap();
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        status["cluster_id"].as_str().unwrap().into()
    }

    async fn await_log(&self, name: &str, words: &str) -> String {
        let read = async || fs::read_to_string(self.home.path().join(name)).ok();
        let what = format!("{name} says {words:?}");
        eventually(&what, async || read().await.filter(|log| log.contains(words))).await
    }

    async fn await_stopped_shards(&self) {
        let status = async || self.cli(3).run(&["status"]).ok();
        let says_why = async || status().await.filter(|it| it.contains("not on the disk"));
        eventually("status says why the shards have stopped", says_why).await;
    }

    fn create_stream_of_hundred(&self) {
        self.cli(1).run(&["stream", "create", "notes"]).unwrap();
        self.write_hundred();
    }

    fn write_hundred(&self) {
        let numbers = Vec::from_iter((0..100).map(|number| number.to_string()));
        let mut arguments = vec!["stream", "write", "notes"];
        arguments.extend(numbers.iter().map(String::as_str));
        self.cli(1).run(&arguments).unwrap();
    }

    async fn count_records(&self) -> usize {
        let read = async || self.cli(1).run(&["stream", "read", "notes"]).ok();
        eventually("the stream can be read", read).await.lines().count()
    }

    fn contents(&self, node: u16, disks: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        let files = fs::read_dir(self.folder(node, disks)).unwrap().map(|it| it.unwrap().path());
        files.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    /// A cluster on the `old` disks whose terms are high, and one with 100 records on the `new`.
    async fn with_old_and_new_cluster() -> (Self, String, String) {
        let mut machines = Self::new();
        let old = machines.start_all("old").await;
        for _ in 0..3 {
            assert_eq!(machines.start_all("old").await, old);
        }
        let new = machines.start_all("new").await;
        assert_ne!(old, new);
        machines.create_stream_of_hundred();
        (machines, old, new)
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        Vec::from_iter(self.running.keys().cloned()).iter().for_each(|name| self.kill(name));
    }
}

#[tokio::test]
async fn a_folder_of_an_older_cluster_is_refused_and_unchanged_while_the_majority_serves() {
    let (mut machines, old, new) = Machines::with_old_and_new_cluster().await;
    let before = machines.contents(3, "old");
    machines.start(3, "old", "");
    let log = machines.await_log("3", "error: refusing").await;
    assert!(log.contains(&old) && log.contains(&new), "{log}");
    assert!(!machines.running.get_mut("3").unwrap().wait().unwrap().success());
    assert!(machines.contents(3, "old") == before);
    machines.write_hundred();
    assert_eq!(machines.count_records().await, 200);
}

#[tokio::test]
async fn a_folder_of_an_older_cluster_that_starts_before_the_others_does_them_no_harm() {
    let (mut machines, _, new) = Machines::with_old_and_new_cluster().await;
    machines.kill_nodes();
    machines.start(3, "old", "");
    machines.await_log("3", "the node has started").await;
    machines.start(1, "new", "");
    machines.start(2, "new", "");
    machines.await_log("3", &format!("of cluster \"tagline\" (id {new}), not node")).await;
    machines.start(3, "new", "");
    assert_eq!(machines.await_cluster().await, new);
    assert_eq!(machines.count_records().await, 100);
}

#[tokio::test]
async fn real_disks_that_return_one_at_a_time_to_a_cluster_made_without_them_keep_their_records() {
    let mut machines = Machines::new();
    let real = machines.start_all("real").await;
    machines.create_stream_of_hundred();
    for _ in 0..3 {
        assert_ne!(machines.start_all("unmounted").await, real);
    }
    for node in [1, 2] {
        machines.start(node, "real", "");
        let words = if node == 1 { "The folder is unchanged" } else { "the node has started" };
        machines.await_log(&node.to_string(), words).await;
    }
    machines.start(3, "real", "");
    assert_eq!(machines.await_cluster().await, real);
    assert_eq!(machines.count_records().await, 100);
}

#[tokio::test]
async fn nodes_that_are_told_the_id_create_no_cluster_on_empty_folders() {
    let mut machines = Machines::new();
    let real = machines.start_all("real").await;
    machines.create_stream_of_hundred();
    machines.kill_nodes();
    for node in NODES {
        machines.start(node, "unmounted", &format!("--cluster-id {real}"));
    }
    for node in NODES {
        machines.await_log(&node.to_string(), "Is the disk mounted?").await;
        assert!(machines.contents(node, "unmounted").is_empty());
    }
    let error = machines.init().unwrap_err();
    assert!(format!("{error:#}").contains("Is its disk mounted?"), "{error:#}");
    let error = machines.cli(1).run(&["status"]).unwrap_err();
    assert!(format!("{error:#}").contains("has not started yet"), "{error:#}");
    for node in NODES {
        machines.start(node, "real", &format!("--cluster-id {real}"));
    }
    assert_eq!(machines.await_cluster().await, real);
    assert_eq!(machines.count_records().await, 100);
}

#[tokio::test]
async fn init_beside_one_real_disk_creates_nothing_and_the_shards_wait_for_a_second() {
    let mut machines = Machines::new();
    let real = machines.start_all("real").await;
    machines.create_stream_of_hundred();
    machines.kill_nodes();
    machines.start(1, "empty", "");
    machines.start(2, "empty", "");
    machines.await_log("1", "run `tagline init`").await;
    let error = machines.cli(1).run(&["init", "--timeout", "1s"]).unwrap_err();
    assert!(format!("{error:#}").contains("creating a cluster takes every founder"), "{error:#}");
    assert!(machines.contents(1, "empty").is_empty() && machines.contents(2, "empty").is_empty());

    machines.start(3, "real", "");
    let said = machines.init().unwrap();
    assert!(said.contains(&real) && said.contains("exists already"), "{said}");
    machines.await_stopped_shards().await;

    // Node 2's disk was only late, and node 1's is lost.
    machines.start(2, "real", "");
    assert_eq!(machines.await_cluster().await, real);
    assert_eq!(machines.count_records().await, 100);
}

#[tokio::test]
async fn superseded_disks_stop_their_shards_until_one_that_replaced_them_is_back() {
    let mut machines = Machines::new();
    machines.start_all("real").await;
    for node in [1, 2] {
        machines.start(node, "unmounted", "");
        machines.await_cluster().await;
    }
    machines.kill("3");
    machines.create_stream_of_hundred();
    machines.kill_nodes();
    NODES.into_iter().for_each(|node| machines.start(node, "real", ""));
    machines.await_stopped_shards().await;

    machines.start(2, "unmounted", "");
    machines.await_cluster().await;
    machines.start(2, "real", "");
    machines.await_cluster().await;
    assert_eq!(machines.count_records().await, 100);
}

#[tokio::test]
async fn a_worker_and_a_client_refuse_another_cluster_and_go_on_when_theirs_is_back() {
    let mut machines = Machines::new();
    let first = machines.start_all("first").await;
    let address = machines.address(1);
    machines.spawn("worker", &format!("worker --name w --threads 1 --cluster {address}"));
    let client = Client::connect(&address).await.unwrap();
    assert_eq!(client.cluster().id.to_string(), first);
    let cli = machines.cli(1);
    let processes_up = || cli.status().map_or(0, |it| it.nodes.iter().filter(|it| it.up).count());
    eventually("the worker is up", async || (processes_up() == 4).then_some(())).await;

    let second = machines.start_all("second").await;
    machines.await_log("worker", &format!("(id {second}), not node")).await;
    assert_eq!(client.status(NodeId(1)).await, Err(Failure::Unknown));
    let error = cli.run(&["status", "--cluster-id", &first]).unwrap_err();
    assert!(format!("{error:#}").contains(&second), "{error:#}");
    machines.spawn("told", &format!("worker --cluster {address} --cluster-id {first}"));
    machines.await_log("told", &format!("not of the one with id {first}")).await;
    assert_eq!(cli.status().unwrap().nodes.len(), 3);

    machines.start_all("first").await;
    eventually("both workers are up", async || (processes_up() == 5).then_some(())).await;
    eventually("the client is served", async || client.status(NodeId(1)).await.ok()).await;
}

#[tokio::test]
async fn a_folder_of_another_cluster_is_refused_and_unchanged_although_its_manifests_are_damaged() {
    let (mut machines, ..) = Machines::with_old_and_new_cluster().await;
    for copy in ["0.manifest", "1.manifest"] {
        fs::write(machines.folder(3, "old").join(copy), "damaged").unwrap();
    }
    let before = machines.contents(3, "old");
    machines.start(3, "old", "");
    machines.await_log("3", "belongs to another node or another cluster").await;
    assert!(machines.contents(3, "old") == before);
}

#[tokio::test]
async fn a_copy_of_a_node_that_runs_is_refused() {
    let mut machines = Machines::new();
    machines.start_all("real").await;
    machines.start(3, "new", "");
    machines.await_cluster().await;

    let founders = NODES.map(|id| format!("{id}={}", machines.address(id))).join(",");
    let dir = machines.folder(3, "real");
    let place = format!("--id 3 --listen {} --dir {}", machines.address(4), dir.display());
    machines.spawn("copy", &format!("node {place} --create {founders}"));
    machines.await_log("copy", "another process runs").await;
    machines.await_cluster().await;
}

#[tokio::test]
async fn the_beats_of_a_copy_do_not_count_while_its_node_is_down() {
    let mut machines = Machines::new();
    machines.start_all("real").await;
    machines.kill("3");
    let dir = machines.folder(3, "copy");
    fs::rename(machines.folder(3, "real"), &dir).unwrap();
    let founders = NODES.map(|id| format!("{id}={}", machines.address(id))).join(",");
    let place = format!("--id 3 --listen {} --dir {}", machines.address(4), dir.display());
    machines.spawn("copy", &format!("node {place} --create {founders}"));
    machines.await_log("copy", "the node has started").await;

    // A beat that counts puts its sender's folder in the catalog.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let read = async || machines.cli(1).run(&["status", "--json"]).ok();
    let status = eventually("the status can be read", read).await;
    assert!(status.contains("real-1") && !status.contains("copy-3"), "{status}");
}

/// With its peers silent, a node cannot tell that its folder is foreign, and `status` needs it to run.
#[tokio::test]
async fn a_foreign_folder_that_starts_before_the_other_nodes_is_not_written_to() {
    let (mut machines, _, new) = Machines::with_old_and_new_cluster().await;
    machines.kill_nodes();
    let before = machines.contents(3, "old");
    machines.start(3, "old", "");
    machines.await_log("3", "the node has").await;
    machines.start(1, "new", "");
    machines.start(2, "new", "");
    machines.await_log("3", &format!("(id {new}), not node")).await;
    machines.kill("3");
    assert!(machines.contents(3, "old") == before, "the foreign folder was written to");
}

/// Without `--cluster-id`, nothing tells this from a restart of the other cluster.
#[tokio::test]
async fn two_nodes_that_know_their_clusters_id_refuse_foreign_folders_unchanged() {
    let (mut machines, _, new) = Machines::with_old_and_new_cluster().await;
    machines.kill_nodes();
    let before = [2, 3].map(|node| machines.contents(node, "old"));
    [2, 3].into_iter().for_each(|node| machines.start(node, "old", &format!("--cluster-id {new}")));
    for node in ["2", "3"] {
        machines.await_log(node, "belongs to node").await;
    }
    assert!([2, 3].map(|node| machines.contents(node, "old")) == before);
}

#[tokio::test]
async fn founders_whose_disks_are_all_unmounted_take_no_writes() {
    let mut machines = Machines::new();
    machines.start_all("real").await;
    machines.kill_nodes();
    NODES.into_iter().for_each(|node| machines.start(node, "unmounted", ""));
    for node in NODES {
        machines.await_log(&node.to_string(), "mount its disks").await;
        assert!(machines.cli(node).run(&["stream", "create", "notes"]).is_err());
        assert!(machines.contents(node, "unmounted").is_empty());
    }
}

#[tokio::test]
async fn a_new_disk_finds_its_cluster_through_the_peers_that_call_it() {
    let mut machines = Machines::new();
    let real = machines.start_all("real").await;
    let (listen, dir, gone) = (machines.address(3), machines.folder(3, "new"), machines.address(4));
    let place = format!("--id 3 --listen {listen} --dir {}", dir.display());
    let options = format!("--create 1=127.0.0.1:1,2={gone},3={listen} --cluster-id {real}");
    machines.spawn("3", &format!("node {place} {options}"));
    assert_eq!(machines.await_cluster().await, real);
}

#[tokio::test]
async fn a_node_that_starts_before_its_peers_shows_its_status_and_takes_part_once_they_come() {
    let mut machines = Machines::new();
    let real = machines.start_all("real").await;
    machines.create_stream_of_hundred();
    machines.kill_nodes();
    machines.start(1, "real", "");
    eventually("it shows its status", async || machines.cli(1).status().ok()).await;
    [2, 3].into_iter().for_each(|node| machines.start(node, "real", ""));
    assert_eq!(machines.await_cluster().await, real);
    machines.kill("2");
    machines.write_hundred();
    assert_eq!(machines.count_records().await, 200);
}

#[tokio::test]
async fn nodes_whose_folders_are_on_another_file_system_insist_on_their_cluster_unasked() {
    let (mut machines, volume) =
        (Machines::new(), TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let [bare, foreign] = ["bare", "foreign"].map(|it| machines.root_disk.path().join(it));
    machines.mount(&foreign);
    machines.start_all("data").await;
    machines.mount(volume.path());
    let id = machines.start_all("data").await;
    machines.create_stream_of_hundred();

    machines.mount(&bare);
    NODES.into_iter().for_each(|node| machines.start(node, "data", ""));
    let refusal = machines.init().expect_err("a second cluster was created").to_string();
    assert!(refusal.contains(&id), "{refusal}");

    machines.mount(&foreign);
    for node in NODES {
        machines.start(node, "data", "");
        let log = machines.await_log(&node.to_string(), "error: ").await;
        assert!(log.contains("insists on that cluster"), "{log}");
    }

    machines.mount(volume.path());
    assert_eq!(machines.start_all("data").await, id);
    assert_eq!(machines.count_records().await, 100);

    machines.mount(&volume.path().join("emptied"));
    assert_ne!(
        machines.start_all("data").await,
        id,
        "folders that were emptied on purpose are new"
    );
}
