//! Machines, programs and the wires between them, moved by one queue of timed events.
//!
//! The world has no opinion on what should go wrong or when: it offers the faults as methods. All
//! chance comes from its seed, so the same calls give the same run.

mod builds;
mod clients;
mod clock_operator;
mod duplicate_nodes;
mod fence_log;
mod hosts;
mod machines;
mod message_counts;
mod network;
mod recover_command;
mod relays;
mod restore;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tagline_log::{DiskId, NodeId, Placement, ShardId, TICK, Timeline, Topology};
use tagline_node::{ConnectionId, Envelope, Tuning};

use crate::history::Acceptance;
use crate::planted_bugs::BugInjector;
use crate::trace::Trace;
use crate::{Bug, Coverage, Verbosity};
use clients::Client;
use duplicate_nodes::Sender;
use fence_log::FenceLog;
use hosts::{Host, Input};
use machines::Machines;
use network::Network;

pub use clients::{ClientContext, ClientId, Program};
pub(crate) use fence_log::{Appends, Fences};
pub use hosts::Stop;
pub use machines::{Packets, Purpose};
pub(crate) use message_counts::Flows;
pub use message_counts::Usage;
pub use network::NetworkConditions;
pub use recover_command::RecoverCommand;

/// The wall clock when a world begins.
pub(crate) const EPOCH: Duration = Duration::from_secs(1_800_000_000);
/// The longest that a program takes to notice input. Whatever comes meanwhile shares its turn.
const WAKE_TIME: Duration = Duration::from_micros(200);

/// The size of a cluster.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Nodes count from 1.
    pub nodes: u32,
    /// Shard `s` starts on node `s + 1`, which is preferred as its leader, and on those after it.
    pub shards: u16,
    /// The size of each group.
    pub replicas: u32,
}

/// Whoever sends and receives messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Endpoint {
    /// A log node.
    Node(NodeId),
    /// A client, by the order in which they were added.
    Client(usize),
}

enum Event {
    Tick(Endpoint),
    Wake(Endpoint),
    /// The time has come at which a node asked for a flush.
    Alarm(NodeId),
    JobEnds(NodeId, u64),
    Envelope {
        from: Sender,
        to: NodeId,
        envelope: Box<Envelope>,
    },
    PeerLost {
        peer: NodeId,
        to: NodeId,
    },
    Requests(ConnectionId),
    Responses(ConnectionId),
}

/// A cluster and its clients.
pub struct World {
    /// How the network and the disks behave.
    pub weather: NetworkConditions,
    pub(crate) rng: StdRng,
    pub(crate) trace: Trace,
    shape: Shape,
    /// Whether nodes have limits so small that a light load meets them all, or the real ones.
    is_cramped: bool,
    tuning: Tuning,
    /// Set once an operator accepts all clocks that are doubted: those accepted so far.
    accepted_clocks: Option<Vec<(ShardId, Acceptance)>>,
    /// The times to which a replica was seen to set its shard's time back, and when.
    pub(crate) lows: Vec<(ShardId, u64, Duration)>,
    /// The furthest that a clock has been set ahead, apart from those that were far off.
    pub good_clock_lead: Duration,
    now: Duration,
    agenda: BTreeMap<(Duration, u64), Event>,
    last_serial: u64,
    hosts: BTreeMap<NodeId, Host>,
    clients: Vec<Client>,
    /// The client that is asked each node's questions, if it has one.
    owners: BTreeMap<NodeId, usize>,
    network: Network,
    relays: Option<relays::Relays>,
    machines: Machines,
    paused: BTreeSet<Endpoint>,
    waking: BTreeSet<Endpoint>,
    /// Every topology that was ever announced, oldest first.
    topologies: Vec<Topology>,
    /// The newest format of each node that has been given another release.
    installed: BTreeMap<NodeId, u32>,
    /// Whether the nemesis also upgrades the cluster.
    pub(crate) has_upgrader: bool,
    /// Whether whoever rescales jobs replaces them too.
    pub(crate) replaces_jobs: bool,
    saboteur: BugInjector,
    wiretap: FenceLog,
    recoveries: Vec<tagline_log::recovery::Recovery>,
}

impl World {
    /// A new cluster, whose nodes have just been started.
    pub fn new(shape: Shape, seed: u64) -> Self {
        Self::with_bug(shape, seed, None)
    }

    /// The same, but its nodes behave as if they had `bug`.
    pub fn with_bug(shape: Shape, seed: u64, bug: Option<Bug>) -> Self {
        Self::build(shape, shape.genesis(), seed, bug, Some(Tuning::tiny()))
    }

    /// The same, with producer tables that are soon full.
    pub(crate) fn forgetful(shape: Shape, seed: u64, bug: Option<Bug>) -> Self {
        let tuning =
            Tuning { producers: crate::scenarios::producer_eviction::LIMITS, ..Tuning::tiny() };
        Self::build(shape, shape.genesis(), seed, bug, Some(tuning))
    }

    /// A new cluster whose nodes have the limits of real ones, for loads that would not fit
    /// otherwise.
    pub fn full_size(shape: Shape, seed: u64) -> Self {
        Self::build(shape, shape.genesis(), seed, None, None)
    }

    /// The same with shards placed as given, on nodes that count from 1.
    pub fn with_topology(topology: Topology, seed: u64) -> Self {
        let (nodes, shards) = (topology.nodes.len() as u32, topology.shards.len() as u16);
        let replicas = topology.shards[&ShardId(shards - 1)].replicas.len() as u32;
        Self::build(Shape { nodes, shards, replicas }, topology, seed, None, None)
    }

    fn build(
        shape: Shape,
        mut topology: Topology,
        seed: u64,
        bug: Option<Bug>,
        cramped: Option<Tuning>,
    ) -> Self {
        // A restore has named its disks already.
        let named = |node| topology.shards.values().find_map(|it| it.disks.get(&node).copied());
        let disk = |node: NodeId| (node, named(node).unwrap_or(DiskId::drawn(node.0.into())));
        let disks = BTreeMap::from_iter((1..=shape.nodes).map(NodeId).map(disk));
        topology.declare_disks(&disks);
        let mut world = Self {
            weather: NetworkConditions::FAIR,
            rng: StdRng::seed_from_u64(seed),
            trace: Trace::new(),
            shape,
            is_cramped: cramped.is_some(),
            tuning: cramped.unwrap_or_default(),
            accepted_clocks: None,
            lows: Vec::new(),
            good_clock_lead: Duration::ZERO,
            now: Duration::ZERO,
            agenda: BTreeMap::new(),
            last_serial: 0,
            hosts: BTreeMap::new(),
            clients: Vec::new(),
            owners: BTreeMap::new(),
            network: Network::default(),
            relays: None,
            machines: Machines::default(),
            paused: BTreeSet::new(),
            waking: BTreeSet::new(),
            topologies: vec![topology],
            installed: BTreeMap::new(),
            has_upgrader: false,
            replaces_jobs: false,
            saboteur: BugInjector::new(bug),
            wiretap: FenceLog::default(),
            recoveries: Vec::new(),
        };
        for (node, disk_id) in disks {
            world.hosts.insert(node, Host::new(disk_id, world.rng.random()));
            world.begin_ticking(Endpoint::Node(node));
            world.start(node).expect("an empty disk can be used");
        }
        world
    }

    /// Restarts every node with other limits on replication.
    pub fn retune(&mut self, tuning: Tuning) {
        self.tuning = tuning;
        for node in self.nodes() {
            self.stop(node, Stop::Kill);
            self.start(node).expect("the disk can be used");
        }
    }

    /// Lets nodes serve old slices as fast as real ones do. The tiny limit is there to be met during faults.
    pub(crate) fn lift_replay_limit(&mut self) {
        let rate = Tuning::default().replay_bytes_per_second;
        self.tuning.replay_bytes_per_second = rate;
        for node in self.nodes() {
            self.process(node).into_iter().for_each(|it| it.node.set_replay_rate(rate));
        }
    }

    /// The cluster's size.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// The true time since the world began.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The newest topology.
    pub fn topology(&self) -> &Topology {
        self.topologies.last().expect("there is always the first")
    }

    /// Makes `topology` the newest. Nodes get it through [`World::offer_topology`] or each other.
    /// A shard that it adds is created on the disks that the catalog would list for its founders.
    pub fn announce(&mut self, mut topology: Topology) {
        for (_, place) in topology.shards.range_mut(self.topology().next_shard()..) {
            let process_of = |node| self.hosts.get(&node)?.process.as_ref()?.node.status().process;
            let on_disks =
                place.clone().on_disks(|node| self.hosts.get(&node).map(Host::listed_disk_id));
            *place = on_disks.in_processes(process_of);
        }
        self.topologies.push(Topology { version: self.topology().version + 1, ..topology });
    }

    /// Makes a real controller's topology the newest, as it is.
    pub(crate) fn adopt_topology(&mut self, topology: Topology) {
        if topology != *self.topology() {
            self.topologies.push(topology);
        }
    }

    /// Adds a machine with the next id. Its node has yet to be started.
    pub(crate) fn add_machine(&mut self) -> NodeId {
        self.shape.nodes += 1;
        let node = NodeId(self.shape.nodes);
        self.hosts.insert(node, Host::new(DiskId::drawn(node.0.into()), self.rng.random()));
        self.begin_ticking(Endpoint::Node(node));
        node
    }

    /// Forgets the topologies that a restore of all nodes undoes.
    pub fn retract_topologies_after(&mut self, version: u64) {
        self.topologies.retain(|topology| topology.version <= version);
    }

    /// The same, and begins a new branch there, as the next controller would.
    pub fn undo_topologies_after(&mut self, version: u64) {
        self.retract_topologies_after(version);
        let mut topology = self.topology().clone();
        topology.lineage.push(Timeline { since: version + 1, id: self.rng.random() });
        self.announce(topology);
    }

    /// Prints the run from here on.
    pub fn narrate(&mut self, verbosity: Verbosity) {
        self.trace.verbosity = verbosity;
    }

    /// What has happened how often.
    pub fn coverage(&self) -> &Coverage {
        &self.trace.coverage
    }

    /// Lets time pass.
    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.agenda.first_key_value().is_some_and(|(&(at, _), _)| at <= end) {
            self.step();
        }
        self.now = end;
    }

    /// Lets time pass until `is_done`, which is asked every tick. False if `limit` passes first.
    #[must_use]
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let end = self.now + limit;
        while !is_done(self) {
            if self.now >= end {
                return false;
            }
            self.run_for(TICK);
        }
        true
    }

    /// Lets exactly one thing happen.
    pub fn step(&mut self) {
        let ((at, _), event) = self.agenda.pop_first().expect("clocks tick for ever");
        self.now = at;
        match event {
            Event::Tick(party) => {
                match party {
                    Endpoint::Node(node) => self.tell_node(node, Input::Tick),
                    Endpoint::Client(client) if self.tick_client(client) => {}
                    Endpoint::Client(_) => return,
                }
                self.schedule(TICK, Event::Tick(party));
            }
            Event::Wake(party) => {
                self.waking.remove(&party);
                match party {
                    _ if self.paused.contains(&party) => {}
                    Endpoint::Node(node) => self.run_node(node),
                    Endpoint::Client(client) => self.run_client(client),
                }
                self.trace.collect(self.now, party);
            }
            Event::Alarm(node) => self.wake(node.into()),
            Event::JobEnds(node, job) => self.end_job(node, job),
            Event::Envelope { from, to, envelope } => self.deliver_envelope(&from, to, envelope),
            Event::PeerLost { peer, to } => self.tell_node(to, Input::PeerLost(peer)),
            Event::Requests(connection) => self.deliver_request(connection),
            Event::Responses(connection) => self.deliver_response(connection),
        }
    }

    /// Freezes a process. Its input queues up, and its connections stay open.
    pub fn pause(&mut self, party: impl Into<Endpoint>) {
        let party = party.into();
        self.mark(party, "fault: paused", "");
        self.paused.insert(party);
    }

    /// Lets a frozen process go on.
    pub fn resume(&mut self, party: impl Into<Endpoint>) {
        let party = party.into();
        if self.paused.remove(&party) {
            self.mark(party, "resumed", "");
            self.wake(party);
        }
    }

    /// Every node and every living client.
    pub fn parties(&self) -> Vec<Endpoint> {
        let clients = (0..self.clients.len()).filter(|&client| self.clients[client].is_alive());
        self.nodes().map(Endpoint::Node).chain(clients.map(Endpoint::Client)).collect()
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.shape.nodes).map(NodeId)
    }

    pub(crate) fn fences(&self) -> &Fences {
        &self.wiretap.fences
    }

    pub(crate) fn appends(&self) -> &Appends {
        &self.wiretap.appends
    }

    pub(crate) fn mark(
        &mut self,
        party: impl Into<Endpoint>,
        mark: &str,
        detail: impl fmt::Display,
    ) {
        self.trace.mark(self.now, party.into(), mark, detail);
    }

    /// A time below `limit`.
    pub(crate) fn up_to(&mut self, limit: Duration) -> Duration {
        limit.mul_f64(self.rng.random())
    }

    fn begin_ticking(&mut self, party: Endpoint) {
        let phase = self.up_to(TICK);
        self.schedule(phase, Event::Tick(party));
    }

    fn wake(&mut self, party: Endpoint) {
        if !self.paused.contains(&party) && self.waking.insert(party) {
            let delay = self.up_to(WAKE_TIME) + self.machines.backlog(party, self.now);
            self.schedule(delay, Event::Wake(party));
        }
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        let serial = self.next_serial();
        self.agenda.insert((self.now + delay, serial), event);
    }

    fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }
}

impl Shape {
    fn genesis(self) -> Topology {
        let place = |shard: u16| {
            let nodes = (0..self.replicas).map(|nth| (u32::from(shard) + nth) % self.nodes + 1);
            (ShardId(shard), Placement::new(nodes.map(NodeId).collect()))
        };
        let nodes = (1..=self.nodes).map(|node| (NodeId(node), String::new())).collect();
        Topology {
            version: 1,
            nodes,
            shards: (0..self.shards).map(place).collect(),
            lineage: Vec::new(),
            raised_format: tagline_log::FORMAT,
        }
    }
}

impl From<NodeId> for Endpoint {
    fn from(node: NodeId) -> Self {
        Self::Node(node)
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(f, "node {node}"),
            Self::Client(client) => write!(f, "client {client}"),
        }
    }
}
