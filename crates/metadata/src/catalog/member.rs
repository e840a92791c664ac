//! The processes of a cluster: log nodes and workers.

use std::fmt;

use serde::{Deserialize, Serialize};
use tagline_log::{DiskId, FieldSince};

use crate::CodeVersion;

/// A log node, as it last described itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// The `HOST:PORT` at which nodes and workers reach it.
    pub address: String,
    /// The `HOST:PORT` that Kafka clients are told.
    pub kafka_address: String,
    /// Its machine's name, to tell which workers are beside it.
    pub host: String,
    /// Processes on one rack are expected to fail together.
    pub rack: String,
    /// Its process id.
    pub pid: u32,
    /// Its data folder.
    pub dir: String,
    /// The id of its last folder that all of its shards had enrolled. New shards are created on it.
    #[serde(with = "FieldSince::<19>")]
    pub disk: Option<DiskId>,
    /// The newest format that its build can work in.
    #[serde(with = "FieldSince::<19>")]
    pub newest_format: u32,
    /// See [`tagline_log::NodeStatus::process`]. New shards are founded by that process.
    #[serde(with = "FieldSince::<22>")]
    pub process: Option<u64>,
    /// The memory of its machine or container.
    #[serde(with = "FieldSince::<22>")]
    pub memory_bytes: Option<u64>,
}

impl Node {
    /// A node of which only the address is known yet.
    pub fn at(address: &str) -> Self {
        Self { address: address.into(), kafka_address: address.into(), ..Self::default() }
    }
}

/// A worker. Above every node's id, so that one number names any process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub u32);

impl WorkerId {
    /// The lowest id of a worker.
    pub const FIRST: Self = Self(10_001);
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A worker, as it describes itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worker {
    /// Unique in the cluster. A worker that restarts under its name keeps its id.
    pub name: String,
    /// Drawn at random when the process starts.
    pub incarnation: u64,
    /// Its machine's name, as in [`Node::host`].
    pub host: String,
    /// Its host, or where it serves its metrics. No part of the cluster connects to a worker.
    pub address: String,
    /// Processes on one rack are expected to fail together.
    pub rack: String,
    /// Its process id.
    pub pid: u32,
    /// Its folder, if it has one.
    pub dir: String,
    /// The jobs that it can run.
    pub codes: Vec<CodeVersion>,
    /// When the certificate that it runs with expires, in seconds since 1970.
    pub certificate_expiry_s: Option<u64>,
    /// The newest format that its build can work in.
    #[serde(with = "FieldSince::<19>")]
    pub newest_format: u32,
    /// How many threads run its tasks. Zero if its build did not say.
    #[serde(with = "FieldSince::<19>")]
    pub threads: u32,
}

impl Worker {
    /// Whether it has all the code that the job's tasks need.
    pub fn can_run(&self, job: &crate::Job) -> bool {
        job.needed_codes().all(|code| self.codes.contains(code))
    }
}
