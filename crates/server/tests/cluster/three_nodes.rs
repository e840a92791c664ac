//! Three nodes with one shard, driven tick by tick on one thread, with a hand on every message.

use std::collections::BTreeMap;
use std::sync::Arc;

use tagline_log::protocol::{NodeQuery, Request, RequestId, Response, Subscription};
use tagline_log::{Identity, *};
use tagline_node::{ConnectionId, Envelope, Node, NodeConfig, Now, Output, StartError, Tuning};
use tagline_store::{Disk, MemoryDisk, RecoveredShard, Store, StoreConfig};

pub const SHARD: ShardId = ShardId(1);
pub const TAG: Tag = Tag::local(SHARD, 100, 0);
pub const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const WALL_NS: u64 = 1_800_000_000_000_000_000;

/// Is given each envelope with its addressee, and says whether it arrives.
pub type Network = Box<dyn FnMut(NodeId, &mut Envelope) -> bool>;

pub struct Trio {
    nodes: BTreeMap<NodeId, Node>,
    disks: BTreeMap<NodeId, MemoryDisk>,
    responses: Vec<Response>,
    pub network: Network,
    /// If set, what takes a bulk connection is put here with its two ends, for the test to deliver.
    pub bulk: Option<Vec<(NodeId, NodeId, Envelope)>>,
    tick: u32,
    last_id: u64,
    tuning: Tuning,
}

fn identity(node: NodeId) -> Identity {
    Identity { cluster: ClusterIdentity::new("test", 1), node }
}

fn publication(text: &str) -> Command {
    let data = text.to_owned().into();
    Command::Publish(vec![PublishItem::new(TAG, 1, None, data)])
}

impl Trio {
    /// Returns once the first node leads.
    pub fn new() -> Self {
        Self::tuned(Tuning::tiny())
    }

    pub fn tuned(tuning: Tuning) -> Self {
        let disks = NODES.map(|node| (node, MemoryDisk::new(node.0.into()))).into();
        let (nodes, responses, network) =
            (BTreeMap::new(), Vec::new(), Box::new(|_, _: &mut _| true));
        let mut trio =
            Self { nodes, disks, responses, network, bulk: None, tick: 0, last_id: 0, tuning };
        NODES.into_iter().for_each(|node| trio.start(node));
        trio.wait_for("the first node to lead", |trio| trio.leader() == Some(NODES[0]));
        trio
    }

    fn now(&self) -> Now {
        let monotonic = TICK * self.tick;
        Now { monotonic, wall_ns: WALL_NS + monotonic.as_nanos() as u64 }
    }

    pub fn start(&mut self, node: NodeId) {
        self.try_to_start(node).unwrap();
    }

    pub fn try_to_start(&mut self, node: NodeId) -> Result<(), StartError> {
        self.open(node, StoreConfig::tiny())
    }

    /// Starts a node that was wiped, under a disk id that its shard does not know.
    pub fn start_on_new_disk(&mut self, node: NodeId) {
        let disk_id = DiskId::drawn(self.last_id);
        self.open(node, StoreConfig { disk_id, ..StoreConfig::tiny() }).unwrap();
    }

    fn open(&mut self, node: NodeId, store: StoreConfig) -> Result<(), StartError> {
        let (nodes, shards) =
            (NODES.map(|id| (id, String::new())), [(SHARD, Placement::new(NODES.into()))]);
        let topology = Some(Topology {
            version: 1,
            nodes: nodes.into(),
            shards: shards.into(),
            ..Topology::default()
        });
        let tuning = self.tuning.clone();
        let config = NodeConfig { identity: identity(node), topology, store, tuning };
        self.last_id += 1;
        let disk = Arc::new(self.disks[&node].clone());
        self.nodes.insert(node, Node::open(disk, config, self.last_id, self.now())?);
        Ok(())
    }

    pub fn cut_power(&mut self, node: NodeId) {
        self.nodes.remove(&node);
        self.disks[&node].crash();
    }

    /// Lets `change` write to a stopped node's store, so that all its checksums are right.
    pub fn edit_disk(&self, node: NodeId, change: impl FnOnce(&mut Store, RecoveredShard)) {
        let disk = Arc::new(self.disks[&node].clone());
        let (mut store, mut found) =
            Store::open(disk, &identity(node), StoreConfig::tiny()).unwrap();
        change(&mut store, found.shards.remove(&SHARD).unwrap());
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run());
        }
    }

    /// Flips a bit wherever a node's files have `text`.
    pub fn damage(&self, node: NodeId, text: &str) {
        let (disk, mut is_found) = (&self.disks[&node], false);
        for (file, len) in disk.list().unwrap() {
            let mut bytes = vec![0; len as usize];
            disk.read(file, 0, &mut bytes).unwrap();
            for (at, _) in (0..).zip(bytes.windows(text.len())).filter(|it| it.1 == text.as_bytes())
            {
                disk.flip_bit_at(file, at);
                is_found = true;
            }
        }
        assert!(is_found, "node {node} does not have {text}");
    }

    pub fn wipe(&mut self, node: NodeId) {
        self.nodes.remove(&node);
        self.disks[&node].wipe();
    }

    pub fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.tick += 1;
            let now = self.now();
            self.nodes.values_mut().for_each(|node| node.set_time(now));
            self.nodes.values_mut().for_each(Node::handle_tick);
            self.settle();
        }
    }

    fn settle(&mut self) {
        while let Some((from, output)) = self.nodes.iter_mut().find_map(|(&id, node)| {
            node.flush();
            Some((id, node.poll_output()?))
        }) {
            match output {
                Output::Apply(_, job) => job.run(),
                Output::Job(job) => self.nodes.get_mut(&from).unwrap().handle_done(job.run()),
                Output::Send { to, route: Route::Bulk, envelope }
                    if let Some(bulk) = &mut self.bulk =>
                {
                    bulk.push((from, to, envelope))
                }
                Output::Send { to, mut envelope, .. } => {
                    if let Some(node) = self.nodes.get_mut(&to)
                        && (self.network)(to, &mut envelope)
                    {
                        node.handle_envelope(from, envelope);
                    }
                }
                Output::Respond(_, response) => self.responses.push(response),
                Output::CrashNotes(_) => {}
                Output::Failed(why) => panic!("{why}"),
                Output::Question(..) => {}
            }
        }
    }

    #[track_caller]
    pub fn wait_for(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.tick + 3000;
        while !is_done(self) {
            let all = || Vec::from_iter(self.nodes.values().map(Node::status));
            assert!(self.tick < deadline, "waited in vain for {what}: {:#?}", all());
            self.run(1);
        }
    }

    pub fn replica(&self, node: NodeId) -> ReplicaStatus {
        self.nodes[&node].status().replicas.remove(0)
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.nodes.iter().find(|(_, node)| node.leading().count() > 0).map(|(&id, _)| id)
    }

    fn request(&mut self, node: NodeId, request: impl FnOnce(RequestId) -> Request) -> RequestId {
        self.last_id += 1;
        let (id, node) = (RequestId(self.last_id), self.nodes.get_mut(&node).unwrap());
        node.handle_request(ConnectionId(1), request(id)).unwrap();
        self.settle();
        id
    }

    pub fn node(&mut self, node: NodeId) -> &mut Node {
        self.nodes.get_mut(&node).unwrap()
    }

    pub fn inquire(&mut self, node: NodeId, inquiry: NodeQuery) {
        self.request(node, |id| Request::Inquire(id, inquiry));
    }

    /// Makes a plan from the running nodes, and carries it out.
    pub fn recover(&mut self) -> recovery::Plan {
        let plan = recovery::Plan::new(&Vec::from_iter(self.nodes.values().map(Node::survey)));
        for (node, order) in plan.shards[0].holds().chain(plan.rewrites()) {
            self.inquire(node, NodeQuery::Recover(order));
        }
        plan
    }

    /// Waits for a leader, and then until it has carried out `command`.
    #[track_caller]
    pub fn call(&mut self, command: Command) {
        self.answer(command);
    }

    /// The same, and gives its answer.
    #[track_caller]
    pub fn answer(&mut self, command: Command) -> Answer {
        self.wait_for("a leader", |trio| trio.leader().is_some());
        let id =
            self.request(self.leader().unwrap(), |id| Request::Call(id, SHARD, command.into()));
        let find = |trio: &Self| {
            trio.responses.iter().find_map(|it| match it {
                Response::Answer(of, Ok(answer)) if *of == id => Some(answer.clone()),
                _ => None,
            })
        };
        self.wait_for("an answer", |trio| find(trio).is_some());
        find(self).unwrap()
    }

    #[track_caller]
    pub fn publish(&mut self, text: &str) {
        self.call(publication(text));
    }

    /// Says whether it was acknowledged within a tick.
    pub fn try_to_publish(&mut self, text: &str) -> bool {
        self.try_to_call(publication(text))
    }

    /// Says whether it was carried out within a tick.
    pub fn try_to_call(&mut self, command: Command) -> bool {
        let call = |id| Request::Call(id, SHARD, command.into());
        let id = self.leader().map(|leader| self.request(leader, call));
        self.run(1);
        self.responses.iter().any(|it| matches!(it, Response::Answer(of, Ok(_)) if Some(*of) == id))
    }

    /// Tells the running nodes that these are to be the shard's voters.
    pub fn place(&mut self, replicas: &[NodeId]) {
        for node in self.nodes.values_mut() {
            let mut topology = node.topology().clone();
            topology.version += 1;
            let (founders, leaving) =
                (NODES.into(), NODES.into_iter().filter(|it| !replicas.contains(it)));
            let place = Placement {
                founders,
                replicas: replicas.into(),
                leaving: leaving.collect(),
                ..Placement::default()
            };
            topology.shards.insert(SHARD, place);
            node.set_topology(topology);
        }
    }

    /// All that a node has of the tag, or none if it will not serve it. Offsets must be dense.
    pub fn read(&mut self, node: NodeId) -> Option<Vec<String>> {
        let slices = self.read_slices(node)?;
        assert!(slices.iter().map(|slice| slice.mark.offset).eq(0..slices.len() as u64));
        Some(slices.iter().map(|slice| String::from_utf8_lossy(&slice.data).into()).collect())
    }

    pub fn read_slices(&mut self, node: NodeId) -> Option<Vec<Slice>> {
        let (tags, through) = (vec![(TAG, None)], Stamp::MAX);
        let wish = Subscription {
            shard: SHARD,
            tags,
            through,
            leader_only: false,
            window_bytes: 1 << 20,
            push_interval_us: 0,
        };
        let id = self.request(node, |id| Request::Subscribe(id, wish));
        self.run(10);
        self.request(node, |_| Request::Unsubscribe(id));
        let mut slices = Vec::new();
        for response in &self.responses {
            match response {
                Response::Deliver(of, delivery) if *of == id => {
                    slices.extend(delivery.slices.clone().unpack(SHARD).unwrap())
                }
                Response::Ended(of, _) if *of == id && slices.is_empty() => return None,
                _ => {}
            }
        }
        Some(slices)
    }

    /// Waits until all three have compared their states and agree, and reads from each.
    #[track_caller]
    pub fn expect_everywhere(&mut self, texts: &[&str]) {
        let written = NODES.map(|node| self.replica(node).applied).into_iter().max().unwrap();
        self.call(Command::Advance(Stamp::ZERO));
        self.wait_for("all to agree", |trio| {
            let replicas = NODES.map(|node| trio.replica(node));
            replicas.iter().all(|it| it.agreed_index > written && it.halt.is_none())
        });
        self.run(300);
        for node in NODES {
            assert_eq!(self.read(node).expect("it serves"), texts, "on node {node}");
        }
    }
}
