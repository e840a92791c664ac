//! What `tagline status --json` prints, as a script outside the project would read it.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::Process;

/// A cluster's account of itself.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// Log nodes and workers, living or not.
    pub nodes: Vec<Node>,
    /// The control shard, 0, and the data shards.
    pub shards: Vec<Shard>,
    /// The tasks of every job.
    #[serde(default)]
    pub tasks: Vec<Task>,
    /// Jobs, running or stopped.
    pub jobs: Vec<Job>,
    /// What needs a person's attention.
    pub warnings: Vec<String>,
}

/// One job.
#[derive(Clone, Debug, Deserialize)]
pub struct Job {
    /// The cluster's warnings that are about this job's input, which a load may spoil on purpose.
    #[serde(default)]
    pub warnings: Vec<String>,
}

/// What a process is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Holds replicas of shards.
    Log,
    /// Runs tasks.
    Worker,
}

/// One process of the cluster.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    /// Unique within its role.
    pub id: u64,
    /// What it is for.
    pub role: Role,
    /// Its process id on its own machine, or 0 if it is not known.
    pub pid: u32,
    /// Where others reach it.
    pub address: String,
    /// Its failure domain.
    pub rack: String,
    /// Its data folder.
    pub dir: PathBuf,
    /// Whether it is known to be alive.
    pub up: bool,
    /// What a log node's files take.
    pub disk_bytes: u64,
    /// Whether it refuses producers for lack of room.
    pub disk_full: bool,
}

/// One replicated shard of the log.
#[derive(Clone, Debug, Deserialize)]
pub struct Shard {
    /// 0 for the control shard.
    pub id: u64,
    /// The log node that leads it.
    pub leader: Option<u64>,
    /// The log nodes that hold it.
    pub replicas: Vec<u64>,
    /// Those of them that have all that they may ever have acknowledged.
    pub in_sync: Vec<u64>,
    /// The log nodes that it should be on.
    pub wanted: Vec<u64>,
    /// The highest Raft term that a replica reported.
    pub term: u64,
    /// How many appends and fences it has refused because their sender had been replaced.
    pub fenced_appends: u64,
}

/// One task of a job.
#[derive(Clone, Debug, Deserialize)]
pub struct Task {
    /// The job it belongs to.
    pub job: String,
    /// Unique within the job.
    pub name: String,
    /// The worker it is assigned to.
    pub worker: Option<u64>,
    /// Its home.
    pub shard: u64,
    /// The partitions that it has, of the streams that its stage reads or writes.
    pub partitions: Vec<u32>,
    /// Grows with each takeover. It is 0 while that worker has not said.
    pub instance: u64,
    /// How many markers that instance has saved.
    pub markers: u64,
    /// `waiting`, `restoring`, `running` or `failed`.
    pub phase: String,
    /// The workers that could take it over at once.
    pub standbys_ready: Vec<u64>,
}

fn is_about_relays(warning: &str) -> bool {
    warning.starts_with("a link is down")
}

impl Status {
    /// Whether some connection goes through a third node. That keeps nothing from working.
    pub fn has_relays(&self) -> bool {
        self.warnings.iter().any(|warning| is_about_relays(warning))
    }

    /// The nodes of one role.
    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The node with this role and id.
    pub fn node(&self, role: Role, id: u64) -> Option<&Node> {
        self.nodes_of(role).find(|node| node.id == id)
    }

    /// The log node that leads `shard`.
    pub fn leader_of(&self, shard: u64) -> Option<&Node> {
        self.node(Role::Log, self.shard(shard)?.leader?)
    }

    /// The shard with this id.
    pub fn shard(&self, id: u64) -> Option<&Shard> {
        self.shards.iter().find(|shard| shard.id == id)
    }

    /// Whether every log node is up, and every shard has a leader and all its replicas.
    pub fn is_log_whole(&self) -> bool {
        self.nodes_of(Role::Log).all(|node| node.up) && self.shards.iter().all(Shard::is_whole)
    }

    /// Whatever is not as it should be, for an error message.
    pub fn ailments(&self) -> Vec<String> {
        let down = self.nodes.iter().filter(|it| !it.up).map(|it| format!("{} is down", it.name()));
        let shards = self.shards.iter().filter(|it| !it.is_whole()).map(|it| format!("{it:?}"));
        let tasks = self.tasks.iter().filter(|task| !task.is_running()).take(5);
        let tasks = tasks.map(|task| format!("{} is {}", task.name, task.phase));
        let is_about_input = |it: &String| self.jobs.iter().any(|job| job.warnings.contains(it));
        let is_harmless =
            |it: &String| is_about_relays(it) || it.starts_with("one rack holds most");
        let warnings =
            self.warnings.iter().filter(|it| !is_about_input(it) && !is_harmless(it)).cloned();
        down.chain(shards).chain(tasks).chain(warnings).collect()
    }

    /// How many appends and fences of replaced instances the log has refused.
    pub fn fenced_appends(&self) -> u64 {
        self.shards.iter().map(|shard| shard.fenced_appends).sum()
    }

    /// The instance that now runs in place of `task`, which is from an earlier status.
    pub fn successor(&self, task: &Task) -> Option<&Task> {
        let same = self.tasks.iter().find(|it| it.name == task.name && it.job == task.job);
        same.filter(|it| it.instance > task.instance && it.is_running())
    }
}

impl Shard {
    fn is_whole(&self) -> bool {
        let mut members = self.replicas.iter().chain(&self.wanted);
        self.leader.is_some() && members.all(|node| self.in_sync.contains(node))
    }
}

impl Task {
    /// Whether it is processing input.
    pub fn is_running(&self) -> bool {
        self.phase == "running"
    }
}

impl Node {
    /// The name of its folder, such as `node-1` or `worker-2` in a local cluster.
    pub fn name(&self) -> String {
        self.dir.file_name().unwrap_or_default().display().to_string()
    }

    /// Its process, if the cluster is on this machine. Signals fail if its pid is not known.
    pub fn process(&self) -> Process {
        Process::new(self.pid)
    }
}
