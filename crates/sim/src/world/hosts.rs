//! A log node's machine: its disk, its clock, and the loop that the real driver runs.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tagline_log::protocol::{NodeQuery, Reply, Request, RequestId, Response};
use tagline_log::{
    CommitPoint, DiskId, Identity, NodeId, ProcessId, ReplicaStatus, ShardId, Topology,
};
use tagline_node::{
    ClientContact, ConnectionId, Envelope, Node, NodeConfig, Now, Output, PeerProcesses, StartError,
};
use tagline_store::{IoClass, IoJob, IoResult, MemoryDisk, StoreConfig};

use super::clock_operator::accept_clocks;
use super::duplicate_nodes::{both_machines, node_on};
use super::{ClientContext, EPOCH, Endpoint, Event, World};
use crate::history::Acceptance;

/// An operator's connection, on which nobody waits for the reply.
pub(super) const CONSOLE: ConnectionId = ConnectionId(0);

/// How a node's process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Its connections close, and the operating system keeps its unsynced writes and its crash notes.
    Kill,
    /// It falls silent, and its unsynced writes are kept, lost or torn.
    PowerCut,
}

/// A clock that is this far ahead is never believed against its peers.
const FAR_OFF_MS: i64 = 10_000;

pub(super) struct Host {
    disk: MemoryDisk,
    /// What its memory keeps from one process to the next.
    crash_notes: Vec<u8>,
    /// The id of the disk that it last started on.
    disk_id: DiskId,
    /// The last that all its shards had enrolled, as of the end of its last process.
    pub settled_disk_id: DiskId,
    /// Added to each job.
    disk_delay: Duration,
    /// Added to each read as well.
    read_delay: Duration,
    /// Until when jobs of each class make no progress.
    stalls: BTreeMap<IoClass, Duration>,
    clock_error_ms: i64,
    pub is_powered: bool,
    pub is_given_up: bool,
    /// How often a process has started here.
    pub life: u64,
    pub process: Option<Process>,
}

pub(super) struct Process {
    pub id: ProcessId,
    pub peers: PeerProcesses,
    /// Whether another process has run as its node at the same time.
    pub has_had_twin: bool,
    pub node: Node,
    pub started: Duration,
    /// By how much its monotonic clock has jumped since.
    jumped: Duration,
    /// The monotonic time at which it last asked for a flush.
    alarm: Option<Duration>,
    inbox: Vec<Input>,
    jobs: BTreeMap<u64, IoJob>,
    /// How many group commits of its write-ahead log it has started.
    log_writes: u64,
}

pub(super) enum Input {
    Tick,
    Done(Box<IoResult>),
    Envelope(NodeId, Box<Envelope>),
    PeerLost(NodeId),
    OtherProcesses(Vec<ProcessId>),
    Strain,
    Request(ConnectionId, Request),
    Congestion(ConnectionId, bool),
    Disconnect(ConnectionId),
}

impl Host {
    pub fn new(disk_id: DiskId, seed: u64) -> Self {
        let (disk, disk_delay, read_delay) =
            (MemoryDisk::new(seed), Duration::ZERO, Duration::ZERO);
        Self {
            disk,
            crash_notes: Vec::new(),
            disk_id,
            settled_disk_id: disk_id,
            disk_delay,
            read_delay,
            stalls: BTreeMap::new(),
            clock_error_ms: 0,
            is_powered: true,
            is_given_up: false,
            life: 0,
            process: None,
        }
    }

    /// A machine for a node that is not new.
    pub fn twin(seed: u64) -> Self {
        Self { life: 1, ..Self::new(DiskId::drawn(seed), seed) }
    }

    /// The id of its disk, as the catalog would have it.
    pub fn listed_disk_id(&self) -> DiskId {
        let status = self.process.as_ref().map(|it| it.node.status());
        status.and_then(|it| it.enrolled_disk()).unwrap_or(self.settled_disk_id)
    }

    fn wall_ns(&self, now: Duration) -> u64 {
        ((EPOCH + now).as_nanos() as u64).saturating_add_signed(self.clock_error_ms * 1_000_000)
    }
}

impl World {
    /// Starts a node that is not running, on whatever its disk holds. Its command line may name
    /// any topology that there has ever been.
    pub fn start(&mut self, id: NodeId) -> Result<(), StartError> {
        let topology = self.topologies.choose(&mut self.rng).cloned();
        self.start_with(id, topology)
    }

    /// The same, but the caller gives the topology that the node has heard of.
    pub fn start_with(&mut self, id: NodeId, topology: Option<Topology>) -> Result<(), StartError> {
        let seed = self.rng.random();
        let is_declared = self.hosts[&id].life == 0;
        let disk_id = if is_declared { self.hosts[&id].disk_id } else { DiskId::drawn(seed) };
        let store = if self.is_cramped { StoreConfig::tiny() } else { StoreConfig::default() };
        let config = NodeConfig {
            identity: Identity {
                cluster: tagline_log::ClusterIdentity::new("simulated", 1),
                node: node_on(id),
            },
            topology,
            store: StoreConfig { disk_id, ..store },
            tuning: tagline_node::Tuning {
                newest_format: self.installed_format(node_on(id)),
                ..self.tuning.clone()
            },
        };
        let host = self.hosts.get_mut(&id).expect("the node exists");
        assert!(host.process.is_none(), "node {id} is running already");
        let now = Now { monotonic: Duration::ZERO, wall_ns: host.wall_ns(self.now) };
        let mut node = Node::open(self.saboteur.mount(id, &host.disk), config, seed, now)?;
        host.disk_id = node.status().disk;
        let (started, inbox, jobs) = (self.now, Vec::new(), BTreeMap::new());
        let (process, jumped) = (ProcessId(seed), Duration::ZERO);
        let inherited = host.crash_notes.clone();
        let peers = node.begin_process(process, &inherited, |it| host.crash_notes = it.into());
        host.process = Some(Process {
            id: process,
            peers,
            has_had_twin: false,
            node,
            started,
            jumped,
            alarm: None,
            inbox,
            jobs,
            log_writes: 0,
        });
        (host.life, host.is_powered, host.is_given_up) = (host.life + 1, true, false);
        self.note_twins(id);
        self.mark(id, "started", "");
        if self.saboteur.trusts_any_disk() {
            self.process(id).expect("it has just started").node.plant_trust_in_disk();
        }
        if self.saboteur.applies_uncommitted() {
            self.process(id).expect("it has just started").node.plant_hasty_apply();
        }
        self.wake(id.into());
        Ok(())
    }

    /// Lets the disk jobs end that a process has brought along from another world.
    pub(super) fn resume_jobs(&mut self, id: NodeId) {
        let jobs = self.process(id).into_iter().flat_map(|it| it.jobs.keys().copied());
        for serial in Vec::from_iter(jobs) {
            self.schedule(Duration::ZERO, Event::JobEnds(id, serial));
        }
    }

    /// Ends a node's process, with each of its disk jobs anywhere between begun and done.
    pub fn stop(&mut self, id: NodeId, how: Stop) {
        let host = self.hosts.get_mut(&id).expect("the node exists");
        host.settled_disk_id = host.listed_disk_id();
        if host.process.as_ref().is_some_and(|it| it.node.is_ahead_of_disk()) {
            self.trace.mark(self.now, id.into(), "a leader ends ahead of its disk", "");
        }
        let mut jobs: Vec<_> =
            host.process.take().into_iter().flat_map(|it| it.jobs.into_values()).collect();
        jobs.shuffle(&mut self.rng);
        for job in jobs {
            host.disk.fail_after(self.rng.random_range(0..6));
            drop(job.run());
        }
        self.paused.remove(&id.into());
        match how {
            Stop::Kill => {
                host.disk.revive();
                self.mark(id, "fault: killed", "");
                self.close_all_of(id);
            }
            Stop::PowerCut => {
                self.saboteur.cut_power(id, &host.disk);
                host.is_powered = false;
                host.crash_notes.clear();
                self.mark(id, "fault: power cut", "");
            }
        }
    }

    /// Restarts the machine of a stopped node in good order, so that it loses only its memory.
    pub fn reboot(&mut self, id: NodeId) {
        self.hosts.get_mut(&id).expect("the node exists").crash_notes.clear();
    }

    /// A running node.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.hosts[&id].process.as_ref().map(|process| &process.node)
    }

    /// Does something to a node as its agent would, if it is running.
    pub(crate) fn with_node(&mut self, id: NodeId, action: impl FnOnce(&mut Node)) {
        if let Some(process) = self.process(id) {
            action(&mut process.node);
        }
        self.trace.collect(self.now, id.into());
        self.wake(id.into());
    }

    /// What a running node says of one of its replicas.
    pub fn replica(&self, id: NodeId, shard: ShardId) -> Option<ReplicaStatus> {
        self.node(id)?.status().replicas.into_iter().find(|replica| replica.shard == shard)
    }

    /// The running node that leads `shard` in the highest term.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        let term = |id| Some((self.node(id)?.leading().find(|&(it, _)| it == shard)?.1, id));
        self.nodes().filter_map(term).max().map(|(_, id)| id)
    }

    /// How many group commits of its write-ahead log a running node has started.
    pub fn log_writes(&self, id: NodeId) -> u64 {
        self.hosts[&id].process.as_ref().map_or(0, |process| process.log_writes)
    }

    /// A node's disk, to be harmed.
    pub fn disk(&self, id: NodeId) -> &MemoryDisk {
        &self.hosts[&id].disk
    }

    /// Those of `nodes` that `tagline shard add` would choose from, unless it would refuse. It passes over
    /// a node that has started on another disk than the catalog lists.
    pub(crate) fn fit_for_a_new_shard(&self, mut nodes: Vec<NodeId>) -> Option<Vec<NodeId>> {
        nodes.retain(|node| self.hosts[node].disk_id == self.hosts[node].listed_disk_id());
        (nodes.len() >= self.shape.replicas as usize).then_some(nodes)
    }

    /// The id of the disk on which a node last started.
    pub(crate) fn disk_id(&self, id: NodeId) -> DiskId {
        self.hosts[&id].disk_id
    }

    /// Makes each disk job that a node starts from now on take this much longer.
    pub fn slow_disk(&mut self, id: NodeId, delay: Duration) {
        self.hosts.get_mut(&id).expect("the node exists").disk_delay = delay;
    }

    /// Lets none of a node's disk jobs of these classes end for a while, not even those that have begun.
    pub fn stall_disk(&mut self, id: NodeId, classes: &[IoClass], time: Duration) {
        let stalls = &mut self.hosts.get_mut(&id).expect("the node exists").stalls;
        stalls.extend(classes.iter().map(|&class| (class, self.now + time)));
    }

    /// Makes each read that a node starts from now on take this much longer, and none of its writes.
    pub fn slow_reads(&mut self, id: NodeId, delay: Duration) {
        self.hosts.get_mut(&id).expect("the node exists").read_delay = delay;
    }

    /// Sets how far a node's wall clock is ahead of the truth.
    pub fn set_clock(&mut self, id: NodeId, error_ms: i64) {
        self.hosts.get_mut(&id).expect("the node exists").clock_error_ms = error_ms;
        if (0..FAR_OFF_MS).contains(&error_ms) {
            self.good_clock_lead = self.good_clock_lead.max(Duration::from_millis(error_ms as u64));
        }
    }

    /// Has a running node's monotonic clock jump ahead, and not its wall clock.
    pub fn jump_monotonic_clock(&mut self, id: NodeId, by: Duration) {
        self.process(id).into_iter().for_each(|process| process.jumped += by);
    }

    /// Has an operator accept the clocks of any shard that doubts them, now or later.
    pub fn accept_clocks_from_now_on(&mut self) {
        self.accepted_clocks.get_or_insert_default();
    }

    /// What that operator has accepted so far.
    pub fn accepted_clocks(&self) -> Vec<(ShardId, Acceptance)> {
        self.accepted_clocks.clone().unwrap_or_default()
    }

    /// Gives a node the newest topology, if it is running.
    pub fn offer_topology(&mut self, id: NodeId) {
        let newest = self.topologies.last().expect("there is always the first");
        if let Some(process) = &mut self.hosts.get_mut(&id).expect("the node exists").process
            && process.node.topology() != newest
        {
            process.node.set_topology(newest.clone());
            self.trace.collect(self.now, id.into());
        }
    }

    /// Tells a node of an entry that a shard has committed, as its agent would from the catalog.
    pub fn tell_milestone(&mut self, id: NodeId, shard: ShardId, entry: CommitPoint) {
        let request = Request::Inquire(RequestId(0), NodeQuery::Milestones(vec![(shard, entry)]));
        self.tell_node(id, Input::Request(CONSOLE, request));
    }

    /// Tells a node which shards do not exist yet, as its agent would after reading the catalog.
    pub fn tell_of_unmade_shards(&mut self, id: NodeId) {
        let Some(node) = self.node(id) else { return };
        let (shard, other_processes) =
            (self.topology().next_shard(), node.status().other_processes);
        let inquiry = NodeQuery::NoShardsFrom { shard, other_processes };
        self.tell_node(id, Input::Request(CONSOLE, Request::Inquire(RequestId(0), inquiry)));
    }

    /// Has a node hand over all that it leads, as before a planned stop.
    pub fn step_down(&mut self, id: NodeId) {
        let request = Request::Inquire(RequestId(0), NodeQuery::StepDown);
        self.tell_node(id, Input::Request(CONSOLE, request));
    }

    /// Has a node's replicas leave their groups, as the last step before a planned stop.
    pub fn prepare_to_stop(&mut self, id: NodeId) {
        let request = Request::Inquire(RequestId(0), NodeQuery::PrepareToStop);
        self.tell_node(id, Input::Request(CONSOLE, request));
    }

    /// Tells a node how its Kafka clients fare.
    pub fn set_client_contact(&mut self, id: NodeId, contact: ClientContact) {
        self.process(id).into_iter().for_each(|it| it.node.handle_client_contact(contact));
    }

    /// Tells a node how much CPU time its host withholds. The node is not slowed by that.
    pub fn set_withheld_cpu(&mut self, id: NodeId, percent: u16) {
        self.process(id).into_iter().for_each(|it| it.node.handle_withheld_cpu(percent));
    }

    /// Tells a node that long work is coming, as a huge frame would.
    pub fn strain(&mut self, id: NodeId) {
        self.tell_node(id, Input::Strain);
    }

    /// Whether a node is running, and has synced all that it has written to its log.
    pub(crate) fn is_synced(&self, id: NodeId) -> bool {
        self.hosts[&id].process.as_ref().is_some_and(|process| {
            let is_writing = process.jobs.values().any(|job| job.class() == IoClass::Log);
            !is_writing && process.inbox.is_empty() && !process.node.status().disk_full
        })
    }

    pub(super) fn tell_node(&mut self, id: NodeId, input: Input) {
        if let Some(process) = self.process(id) {
            process.inbox.push(input);
            self.wake(id.into());
        }
    }

    pub(super) fn count_segment(&mut self, id: NodeId, peer: NodeId, is_lost: bool) {
        if let Some(process) = self.process(id) {
            process.node.handle_link_counts(peer, 1, is_lost.into());
        }
    }

    pub(super) fn end_job(&mut self, id: NodeId, job: u64) {
        for machine in both_machines(id) {
            let Some(Host { process: Some(process), stalls, .. }) = self.hosts.get_mut(&machine)
            else {
                continue;
            };
            let Entry::Occupied(running) = process.jobs.entry(job) else { continue };
            match stalls.get(&running.get().class()) {
                Some(&until) if until > self.now => {
                    self.schedule(until - self.now, Event::JobEnds(id, job))
                }
                _ => {
                    let done = running.remove().run();
                    self.tell_node(machine, Input::Done(Box::new(done)));
                }
            }
        }
    }

    pub(super) fn run_node(&mut self, id: NodeId) {
        let host = self.hosts.get_mut(&id).expect("the node exists");
        let (wall_ns, disk_delay) = (host.wall_ns(self.now), host.disk_delay);
        let Some(Process { node, started, jumped, alarm, inbox, .. }) = &mut host.process else {
            return;
        };
        let monotonic = self.now - *started + *jumped;
        node.set_time(Now { monotonic, wall_ns });
        let (mut is_tick, times_before) = (false, Vec::from_iter(node.logged_times_ms()));
        for input in inbox.drain(..) {
            match input {
                Input::Tick => is_tick = true,
                Input::Done(done) => node.handle_done(*done),
                Input::Envelope(from, envelope) => node.handle_envelope(from, *envelope),
                Input::PeerLost(peer) => node.handle_peer_lost(peer),
                Input::OtherProcesses(others) => node.handle_other_processes(&others),
                Input::Strain => node.handle_strain(),
                Input::Request(connection, request) => {
                    node.handle_request(connection, request).expect("sessions keep the protocol");
                }
                Input::Congestion(connection, it) => node.handle_congestion(connection, it),
                Input::Disconnect(connection) => node.handle_disconnect(connection),
            }
        }
        if is_tick {
            node.handle_tick();
            if let Some(accepted) = &mut self.accepted_clocks {
                accepted.extend(accept_clocks(node, self.now));
            }
        }
        node.replicate();
        node.apply_as_leader();
        node.flush();
        for (shard, logged_ms) in node.logged_times_ms() {
            if times_before.iter().any(|&(it, before_ms)| it == shard && logged_ms < before_ms) {
                self.lows.push((shard, logged_ms, self.now));
            }
        }
        if let Some(time) = node.next_flush_at()
            && alarm.replace(time) != Some(time)
        {
            self.schedule(time - monotonic, Event::Alarm(id));
        }

        while let Some(output) = self.process(id).and_then(|process| process.node.poll_output()) {
            match output {
                Output::Job(job) => {
                    let (serial, time) = (self.next_serial(), self.up_to(self.weather.disk_time));
                    let is_read = job.class() == IoClass::Read;
                    let time = time + self.hosts[&id].read_delay * u32::from(is_read);
                    let process = self.process(id).expect("it just ran");
                    process.log_writes += u64::from(job.class() == IoClass::Log);
                    process.jobs.insert(serial, job);
                    self.schedule(time + disk_delay, Event::JobEnds(id, serial));
                }
                // The others are as good as late: a later job does their work, or the node does.
                Output::Apply(_, job) if self.next_serial().is_multiple_of(2) => job.run(),
                Output::Apply(..) => {}
                Output::Send { to, envelope, .. } => self.send_envelope(id, to, envelope),
                Output::Respond(connection, mut response) => {
                    self.saboteur.tamper_with_response(id, wall_ns, &mut response);
                    self.send_response(connection, response);
                }
                Output::Question(connection, request, body) => {
                    if !self.tell_owner(id, ClientContext::Question(connection, request, body)) {
                        self.send_response(
                            connection,
                            Response::Reply(request, Reply::Owner(None)),
                        );
                    }
                }
                Output::CrashNotes(notes) if self.saboteur.keeps_crash_notes(monotonic) => {
                    self.hosts.get_mut(&id).expect("the node exists").crash_notes = notes
                }
                Output::CrashNotes(_) => {}
                Output::Failed(why) => {
                    let is_given_up = why.contains("was given up");
                    self.hosts.get_mut(&id).expect("the node exists").is_given_up = is_given_up;
                    let reason = match why.contains("another history") {
                        _ if is_given_up => "exited because a recovery gave up its disk",
                        _ if why.contains("upgraded") => "exited because its build is outdated",
                        true => "exited because its folder is of another history",
                        false => "exited because its disk failed",
                    };
                    self.mark(Endpoint::Node(id), reason, why);
                    self.stop(id, Stop::Kill);
                }
            }
        }
    }

    pub(super) fn process(&mut self, id: NodeId) -> Option<&mut Process> {
        self.hosts.get_mut(&id)?.process.as_mut()
    }
}
