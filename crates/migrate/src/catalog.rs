//! The catalog. Each of its entries is written again in format 18, and then followed as any node would.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, Move, NodeId, Placement, ShardId, Tag, format};
use tagline_metadata::{
    Access, Account, CATALOG_TAG, Catalog, CodeVersion, JobId, Node, Priority, Retention, Settings,
    TaskId, WorkerId,
};

use crate::shard::Shard;

pub fn read(control: &Shard) -> Result<Catalog> {
    let mut catalog = Catalog::default();
    for slice in control.read(CATALOG_TAG) {
        let entry: Entry = control.format.decode(&slice?.data)?;
        catalog.follow(format::decode(&format::encode(&entry))?);
    }
    ensure!(catalog.version > 0, "the cluster never got as far as storing anything");
    Ok(catalog)
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Snapshot(Box<Snapshot>),
    Changes { base: u64, changes: Vec<Change> },
}

#[derive(Serialize, Deserialize)]
struct Snapshot {
    version: u64,
    cluster: String,
    settings: Settings,
    nodes: BTreeMap<NodeId, Node>,
    shards: BTreeMap<ShardId, Placement>,
    workers: BTreeMap<WorkerId, Worker>,
    streams: BTreeMap<String, Stream>,
    tags: BTreeMap<String, Tag>,
    jobs: BTreeMap<JobId, Job>,
    assignments: BTreeMap<TaskId, Assignment>,
    accounts: BTreeMap<String, Account>,
    draining: BTreeSet<u32>,
    stream_spaces: BTreeMap<u32, String>,
    arrivals: BTreeMap<WorkerId, u64>,
    added_shards: BTreeMap<ShardId, u32>,
    trails: BTreeMap<Tag, Vec<(ShardId, u32)>>,
    moves_under_way: BTreeMap<u64, Move>,
    moves_made: u64,
    topology_version: u64,
    spaces_used: u32,
    jobs_used: u32,
    workers_used: u32,
    served: Vec<u64>,
    #[serde(skip_deserializing)]
    decoy_key: Option<()>,
    /// Unenforced edits, branches of the topology, milestones, and removed nodes.
    #[serde(skip_deserializing)]
    later_lists: [Vec<()>; 4],
}

#[derive(Serialize, Deserialize)]
enum Change {
    Settings(Settings),
    Node(NodeId, Box<Node>),
    Shard(ShardId, Placement),
    Worker(WorkerId, Box<Worker>),
    WorkerGone(WorkerId),
    Stream(Box<Stream>),
    StreamGone(String),
    Tag(String, Tag),
    Job(Box<Job>),
    JobGone(JobId),
    Assign(TaskId, WorkerId, Vec<WorkerId>),
    Standbys(TaskId, Vec<WorkerId>),
    Served(u64),
    Account(Box<Account>),
    AccountGone(String),
    Draining(u32, bool),
    NodeGone(NodeId),
    NewShard(ShardId, Placement),
    MoveBegun(Move),
    MoveEnded(u64, bool),
    SkipVersion(u64),
    Hangs(TaskId, u32),
}

#[derive(Serialize, Deserialize)]
struct Worker {
    name: String,
    incarnation: u64,
    host: String,
    address: String,
    rack: String,
    pid: u32,
    dir: String,
    codes: Vec<CodeVersion>,
    #[serde(skip_deserializing)]
    certificate_expiry_s: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Stream {
    name: String,
    space: u32,
    homes: Vec<ShardId>,
    retention: Retention,
    max_batch_bytes: Option<u32>,
    owner: Option<JobId>,
    #[serde(with = "FieldSince::<15>")]
    former_owner: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Job {
    id: JobId,
    name: String,
    release: Release,
    streams: Vec<StreamUse>,
    spaces: u32,
    tasks: Vec<TaskPlan>,
    standbys: u32,
    layout: Vec<u8>,
    stream_spaces: Vec<u32>,
    first_space: u32,
    running: bool,
    revision: u32,
    previous: Option<Release>,
}

#[derive(Serialize, Deserialize)]
struct Release {
    code: CodeVersion,
    params: BTreeMap<String, String>,
    fixed: BTreeMap<String, String>,
    shape: BTreeMap<String, String>,
    #[serde(skip_deserializing)]
    first_outputs: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct StreamUse {
    name: String,
    access: Access,
    homes: Vec<ShardId>,
    #[serde(with = "FieldSince::<15>")]
    priority: Priority,
}

#[derive(Serialize, Deserialize)]
struct TaskPlan {
    name: String,
    home: ShardId,
    weight: u32,
    partitions: Vec<u32>,
    streams: Vec<u32>,
    #[serde(with = "FieldSince::<15>")]
    shuffles: Vec<(u32, u32)>,
}

#[derive(Serialize, Deserialize)]
struct Assignment {
    worker: WorkerId,
    claim: u64,
    revision: u32,
    standbys: Vec<WorkerId>,
    #[serde(with = "FieldSince::<15>")]
    hangs: u32,
}
