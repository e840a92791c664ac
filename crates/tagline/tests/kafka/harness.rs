//! Three log nodes with one data shard, whose leader has every partition and every group.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::{self, LeaderNotAvailable};
use kafka_protocol::messages::MetadataRequest;
use tagline_testbed::cluster::{Cli, Layout, LocalCluster, Process, Role, Status};

use crate::wire::{Outcome, Rows, TOPIC, Wire, lost};

pub const PATIENCE: Duration = Duration::from_secs(60);

/// Tries again after every error that a client would retry.
pub fn persist<T>(mut attempt: impl FnMut() -> Outcome<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(error.is_retriable() && Instant::now() < deadline, "{error:?}"),
        }
        sleep(Duration::from_millis(20));
    }
}

/// Waits for a condition.
pub fn until(mut is_so: impl FnMut() -> Outcome<bool>) {
    persist(|| is_so()?.then_some(()).ok_or(ResponseError::RequestTimedOut))
}

/// Pauses a process. Its threads run on for a moment after the signal, so this waits for them.
pub fn freeze(process: Process) {
    process.pause().unwrap();
    until(|| {
        let threads = fs::read_dir(format!("/proc/{}/task", process.pid())).unwrap();
        let mut states = threads.flat_map(|it| fs::read_to_string(it?.path().join("stat")));
        Ok(states.all(|state| state.contains(") T ")))
    });
}

pub struct Cluster {
    pub local: LocalCluster,
    addresses: Vec<String>,
}

impl Cluster {
    /// A cluster with the usual topic, created with these options.
    pub fn start(options: &[&str]) -> Self {
        Self::with_workers(0, options)
    }

    pub fn with_workers(workers: u16, options: &[&str]) -> Self {
        Self::laid_out(Layout { workers, ..Layout::default() }, options)
    }

    pub fn laid_out(layout: Layout, options: &[&str]) -> Self {
        let layout = Layout { shards: 1, ..layout };
        let local = LocalCluster::start(env!("CARGO_BIN_EXE_tagline"), &layout).unwrap();
        local.cli().run(&[&["stream", "create", TOPIC], options].concat()).unwrap();
        let is_settled = |status: &Status| {
            let mut shards = status.shards.iter();
            shards.all(|it| {
                it.in_sync.len() == it.wanted.len() && it.leader == it.wanted.first().copied()
            })
        };
        let status = local.cli().wait_until("leaders have settled", PATIENCE, is_settled).unwrap();
        let addresses = status.nodes.into_iter().map(|node| node.address).collect();
        let cluster = Self { local, addresses };
        cluster.with_leader(|wire| wire.fetch(0).and(wire.committed()));
        cluster
    }

    pub fn cli(&self) -> &Cli {
        self.local.cli()
    }

    /// The command line, pointed at the node with this index alone.
    pub fn cli_of(&self, index: usize) -> Cli {
        Cli::new(self.cli().executable(), &self.addresses[index])
    }

    /// The processes of the nodes, in the order of their addresses.
    pub fn processes(&self) -> Vec<Process> {
        let all_up =
            |it: &Status| it.nodes.iter().all(|node| node.up && !node.process().has_ended());
        let status = self.cli().wait_until("all nodes are up", PATIENCE, all_up).unwrap();
        status.nodes_of(Role::Log).map(|node| node.process()).collect()
    }

    /// The data shard's Raft term.
    pub fn term(&self) -> u64 {
        persist(|| self.cli().status().map_err(|_| LeaderNotAvailable)).shards[1].term
    }

    /// Whether every replica counts towards a majority.
    pub fn is_in_sync(&self) -> bool {
        self.cli().status().is_ok_and(|it| it.shards.iter().all(|shard| shard.in_sync.len() == 3))
    }

    /// Whether a restarted node waits for a silent peer, as the node with index `asked` tells it.
    pub fn has_restart_waiting(&self, asked: usize) -> bool {
        let status = self.cli_of(asked).status();
        status.is_ok_and(|it| it.warnings.iter().any(|text| text.contains("cannot vote until")))
    }

    /// The leader's index among the addresses, as the node with index `asked` tells it.
    pub fn leader_according_to(&self, asked: usize) -> Outcome<usize> {
        let mut wire = Wire::connect(&self.addresses[asked]).map_err(lost)?;
        let metadata = wire.call(&MetadataRequest::default().with_topics(None)).map_err(lost)?;
        let leader = metadata.topics.first().ok_or(LeaderNotAvailable)?.partitions[0].leader_id;
        let leader = metadata.brokers.iter().find(|it| it.node_id == leader);
        let address = leader.map(|it| format!("{}:{}", it.host, it.port));
        self.addresses.iter().position(|it| Some(it) == address.as_ref()).ok_or(LeaderNotAvailable)
    }

    pub fn leader_index(&self) -> usize {
        let mut nodes = (0..self.addresses.len()).cycle();
        persist(|| self.leader_according_to(nodes.next().unwrap()))
    }

    pub fn connect(&self, index: usize) -> Wire {
        persist(|| Wire::connect(&self.addresses[index]).map_err(lost))
    }

    pub fn leader(&self) -> Wire {
        self.connect(self.leader_index())
    }

    pub fn with_leader<T>(&self, mut attempt: impl FnMut(&mut Wire) -> Outcome<T>) -> T {
        persist(|| attempt(&mut self.leader()))
    }

    /// Everything in partition 0.
    pub fn read_all(&self) -> Rows {
        let end = self.with_leader(|wire| wire.list_offset(crate::wire::LATEST));
        let mut rows = Rows::new();
        while (rows.len() as i64) < end {
            rows.extend(self.with_leader(|wire| wire.fetch(rows.len() as i64)).0);
        }
        assert!(rows.iter().map(|row| row.0).eq(0..end), "offsets are dense");
        rows
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        assert!(std::thread::panicking() || !self.local.output().contains("panicked"));
    }
}
