//! A quiet cluster for scripted scenarios, which ends with the same audit as a random run.

use std::ops::{Deref, DerefMut};

use tagline_log::recovery::Plan;
use tagline_log::{NodeId, Position, ReadSpec, Role, ShardId, Stamp, Tag, WriterId, WriterSpec};
use tagline_sim::{
    Breach, Bug, ClientId, Fate, InstanceId, Operator, ReadId, RecordId, RecordingClient, Shape,
    SharedHistory, Stop, World, audit, judge, ms,
};

pub const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];
/// The first shard. Node 1 leads it.
pub const HOME: ShardId = ShardId(0);
pub const ORDERS: Tag = Tag::local(HOME, 100, 0);

pub struct Stage {
    world: World,
    pub history: SharedHistory,
    pub operator: Operator,
}

#[derive(Clone, Copy)]
pub struct Writer {
    pub user: ClientId<RecordingClient>,
    pub instance: InstanceId,
}

impl Stage {
    /// One shard on all of so many nodes.
    pub fn group(replicas: u32) -> Self {
        Self::new(Shape { nodes: replicas, shards: 1, replicas }, None)
    }

    /// A cluster whose nodes have yet to exchange a message.
    pub fn unstarted(shape: Shape, bug: Option<Bug>) -> Self {
        let (history, operator) = Default::default();
        Self { world: World::with_bug(shape, 1, bug), history, operator }
    }

    /// A cluster that was made some other way.
    pub fn around(world: World) -> Self {
        let (history, operator) = Default::default();
        Self { world, history, operator }
    }

    pub fn new(shape: Shape, bug: Option<Bug>) -> Self {
        let mut stage = Self::unstarted(shape, bug);
        stage.wait_for("each shard's preferred leader", |it| {
            let mut shards = it.topology().shards.iter();
            shards.all(|(&shard, placement)| it.leader(shard) == Some(placement.replicas[0]))
        });
        stage
    }

    #[track_caller]
    pub fn wait_for(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now() + ms(30_000);
        while !is_done(self) {
            assert!(self.now() < deadline, "waited in vain for {what}");
            self.operator.tend(&mut self.world);
            self.run_for(ms(5));
        }
    }

    /// Stops at the very event that makes `is_done` true.
    pub fn step_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            assert!(self.now() < ms(60_000), "the moment never came");
            self.step();
        }
    }

    pub fn user(&mut self) -> ClientId<RecordingClient> {
        self.world.launch(|topology, seed| RecordingClient::new(&self.history, topology, seed))
    }

    /// A client that tries `node` first.
    pub fn user_at(&mut self, node: NodeId) -> ClientId<RecordingClient> {
        self.world.launch(|mut topology, seed| {
            topology.shards.values_mut().for_each(|it| it.replicas.sort_by_key(|&it| it != node));
            RecordingClient::new(&self.history, topology, seed)
        })
    }

    /// Opens a writer of a new name in a new client, and waits for its fence.
    pub fn writer(&mut self, home: ShardId) -> Writer {
        let id = WriterId(self.history.borrow().instances.len() as u64);
        self.open(WriterSpec { id, home, claim: 0, reserved: false })
    }

    /// Waits until the writer is open or refused.
    pub fn open(&mut self, spec: WriterSpec) -> Writer {
        let user = self.user();
        let instance = self.client(user).open(spec);
        self.wait_for("a fence", |it| it.client(user).is_settled());
        Writer { user, instance }
    }

    pub fn append(&mut self, writer: Writer, tag: Tag) -> RecordId {
        self.client(writer.user).append(writer.instance, &[(tag, 1, 200)])
    }

    /// Waits to be told what became of a record.
    pub fn outcome(&mut self, record: RecordId) -> Fate {
        self.wait_for("a record's fate", |it| it.history.borrow()[record].settled.is_some());
        self.fate(record)
    }

    pub fn fate(&self, record: RecordId) -> Fate {
        self.history.borrow()[record].fate
    }

    #[track_caller]
    pub fn save(&mut self, writer: Writer, tag: Tag) -> Position {
        let record = self.append(writer, tag);
        let Fate::Saved(position) = self.outcome(record) else { panic!("it was not saved") };
        position
    }

    /// Starts a read in a new client.
    pub fn read(&mut self, spec: ReadSpec) -> ReadId {
        let user = self.user();
        self.client(user).read(spec)
    }

    /// The positions that a read has been given so far.
    pub fn seen(&self, read: ReadId) -> Vec<Position> {
        self.history.borrow()[read].slices().map(|slice| slice.position()).collect()
    }

    pub fn frontier(&self, read: ReadId) -> Stamp {
        self.history.borrow()[read].batches.last().map_or(Stamp::ZERO, |batch| batch.frontier)
    }

    pub fn role(&self, node: NodeId) -> Role {
        self.replica(node, HOME).expect("the node runs").role
    }

    /// Cuts a node's power, lets `harm` have its disk, and starts it again.
    pub fn restart(&mut self, node: NodeId, harm: impl FnOnce(&tagline_store::MemoryDisk)) {
        self.stop(node, Stop::PowerCut);
        harm(self.disk(node));
        self.start(node).expect("the disk can be used");
    }

    /// Moves the first shard, and waits until its old holders have deleted it.
    pub fn move_to(&mut self, replicas: &[NodeId]) {
        self.begin_move(replicas);
        self.wait_for("the move to end", |it| it.operator.is_content(it));
    }

    pub fn begin_move(&mut self, replicas: &[NodeId]) {
        self.operator.move_shard(&mut self.world, HOME, replicas.to_vec());
    }

    pub fn destroy(&mut self, node: NodeId) {
        self.operator.destroy(&mut self.world, node);
    }

    /// Runs `tagline recover` once the cluster has settled, and confirms its plan.
    #[track_caller]
    pub fn recover(&mut self) -> Plan {
        self.recover_without(&[])
    }

    /// The same for an operator who cannot reach these nodes.
    #[track_caller]
    pub fn recover_without(&mut self, unreachable: &[NodeId]) -> Plan {
        self.run_for(ms(3000));
        let plan = self.plan_recovery_without(unreachable);
        assert!(!plan.shards.is_empty() && self.confirm(&plan), "{plan:?} was not carried out");
        plan
    }

    pub fn into_world(self) -> World {
        self.world
    }

    /// Heals the network, and checks every promise against all that has happened.
    #[track_caller]
    pub fn finish(self) {
        assert_eq!(self.breaches(), []);
    }

    pub fn breaches(mut self) -> Vec<Breach> {
        self.heal();
        self.wait_for("the cluster to recover", |it| it.operator.is_content(it));
        let ending = audit(&mut self.world, &self.history);
        self.history.borrow_mut().accepted_clocks = self.accepted_clocks();
        self.history.borrow_mut().good_clock_lead = Some(self.good_clock_lead);
        self.history.borrow_mut().recoveries = self.recoveries().to_vec();
        judge(&self.history.borrow()).into_iter().chain(ending.err()).collect()
    }
}

impl Deref for Stage {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}
