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
    /// Its process id on its own machine, if it is known.
    pub pid: Option<u32>,
    /// Where others reach it.
    pub address: Option<String>,
    /// Its failure domain.
    pub rack: String,
    /// Its data folder.
    pub dir: Option<PathBuf>,
    /// Whether it is known to be alive.
    pub up: bool,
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
    /// Grows with each takeover.
    pub instance: Option<u64>,
}

impl Status {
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
        self.node(Role::Log, self.shards.iter().find(|it| it.id == shard)?.leader?)
    }
}

impl Node {
    /// Its process, if the cluster is on this machine. Signals fail if its pid is not known.
    pub fn process(&self) -> Process {
        Process::new(self.pid.unwrap_or(0))
    }
}
