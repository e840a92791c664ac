//! What the replicas of one node share: the store, the way out, and what is known of the peers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use tagline_log::protocol::{EndReason, RequestId, Response};
use tagline_log::recovery::KnownRecoveries;
use tagline_log::{Answer, Failure, NodeId, Placement, Route, ShardId, TICK, Topology};
use tagline_store::{DiskSpace, Room, Store, StoreReadId};

use super::catch_up_throttle::CatchUpThrottle;
use super::deferred_answers::DeferredAnswers;
use super::deferred_apply::ApplyJob;
use super::push_limit::PushLimiter;
use crate::admitted::Admitted;
use crate::health::{FRESH_TICKS, Fitness, Health, HealthReport, PERIOD_TICKS};
use crate::interface::{ClientRequest, ConnectionId, Now, Output, ReadPurpose};
use crate::paused_ages::PausedAges;
use crate::peer::envelope::{Contents, Envelope};
use crate::peer::message::PeerMessage;
use crate::sync_gathering::SyncGathering;
use crate::tuning::Tuning;

/// A peer counts as there for this long after its last message.
const HEARD_TICKS: u64 = 15;
/// After so long a silence, a peer is no longer expected to tell of a newer topology.
const GONE_TICKS: u64 = 500;
/// This node's clock is used while it is within this of its peers' median.
const CLOCK_TOLERANCE_NS: u64 = 2_000_000_000;
/// A clock that is up to this far behind the logged time is preferred to one that is further ahead of it.
const MAX_CLOCK_LAG_NS: u64 = 60_000_000_000;
/// How often a node without a logged time asks for a peer's clock, once the last reading is so old.
const CLOCK_ASK_TICKS: u64 = 25;
const STALE_CLOCK_TICKS: u64 = 6000;
/// A node is told the time at every tick. After a longer gap it was paused, or its clock has jumped.
const MAX_GAP: Duration = Duration::from_secs(3);
/// While the store has so many reads to do, a connection may have only a few queries among them.
const MANY_READS: usize = 4096;
const FEW_QUERIES: usize = 16;
/// A node tells its peers its room in bytes once it has less than this for producers.
const TOLD_ROOM_BYTES: i64 = 4 << 30;

pub(crate) struct Context {
    pub me: NodeId,
    pub tuning: Tuning,
    pub topology: Topology,
    pub store: Store,
    pub recoveries: KnownRecoveries,
    pub health: Health,
    pub rng: SmallRng,
    pub ticks: u64,
    /// Until this tick the node hands over whatever it leads, because it is about to stop.
    pub shuns_lead_until: u64,
    /// What may still be served of history in this tick. Reads are charged when they end.
    pub replay_allowance_bytes: i64,
    /// How many shards the node led at the last tick.
    pub led_shards: usize,
    /// A bug that only the simulator [plants](crate::Node::plant_hasty_apply).
    pub applies_uncommitted: bool,
    pub paused_ages: PausedAges,
    pub catch_up_throttle: CatchUpThrottle,
    pub sync_gathering: SyncGathering,
    /// The entries that followers have taken since the last flush, of which the store knows nothing.
    pub unflushed_entry_bytes: u64,
    /// What the shards that it leads have admitted, and disks may know nothing of yet.
    pub admitted: Admitted,
    pub(super) now: Now,
    pub(super) running_time: Duration,
    /// The first tick after the last gap in the running time.
    pub(super) gap_tick: u64,
    /// The latest logged time of any of this node's shards, as of the last tick.
    pub(super) latest_logged_ms: u64,
    pub(super) outputs: VecDeque<Output>,
    pub(super) store_reads: FxHashMap<StoreReadId, (ShardId, ReadPurpose)>,
    /// How many of the errands are each connection's queries.
    pub(super) queries: FxHashMap<ConnectionId, usize>,
    pub(super) connections: FxHashMap<ConnectionId, Connection>,
    pub(super) push_limiter: PushLimiter,
    pub(super) deferred_answers: DeferredAnswers,
    pub(super) peers: BTreeMap<NodeId, Peer>,
}

#[derive(Default)]
pub(super) struct Connection {
    /// Each subscription's shard and number of tags.
    pub subscriptions: BTreeMap<RequestId, (ShardId, usize)>,
    pub subscribed_tags: usize,
    pub is_congested: bool,
}

/// What a peer's last message said about it.
pub(super) struct Peer {
    /// Its wall clock when our [running time](Context::running_time) was zero.
    pub epoch_ns: u64,
    pub space: DiskSpace,
    pub room: Room,
    pub has_room: bool,
    pub is_outgrown: bool,
    pub vitals: HealthReport,
    /// How many segments we have had to send to it again, and have not told it of.
    pub untold_losses: u8,
    pub heard_tick: u64,
    pub told_topology_tick: Option<u64>,
}

impl Connection {
    pub fn forget(&mut self, id: RequestId) -> Option<ShardId> {
        let (shard, tags) = self.subscriptions.remove(&id)?;
        self.subscribed_tags -= tags;
        Some(shard)
    }
}

impl Context {
    /// Where the shard should be. Nowhere, if the topology does not know it.
    pub fn placement(&self, shard: ShardId) -> &Placement {
        static NOWHERE: Placement = Placement {
            founders: Vec::new(),
            replicas: Vec::new(),
            leaving: Vec::new(),
            former: BTreeSet::new(),
            offset_floor: 0,
            processes: BTreeMap::new(),
            disks: BTreeMap::new(),
        };
        self.topology.shards.get(&shard).unwrap_or(&NOWHERE)
    }

    /// The nodes that should be the shard's voters, the preferred leader first.
    pub fn wanted(&self, shard: ShardId) -> &[NodeId] {
        &self.placement(shard).replicas
    }

    /// The monotonic time.
    pub fn time(&self) -> Duration {
        self.now.monotonic
    }

    /// This node's own wall clock, which may be wrong.
    pub fn wall_ns(&self) -> u64 {
        self.now.wall_ns
    }

    /// The monotonic time, less its leaps. Peers' clocks are taken to have run on by this since they
    /// were last heard, so that a leap of this node's clock does not pass for the word of them all.
    pub fn running_time(&self) -> Duration {
        self.running_time
    }

    pub(super) fn set_time(&mut self, now: Now) {
        let gap = now.monotonic.saturating_sub(self.now.monotonic);
        if gap <= MAX_GAP {
            self.running_time += gap;
        } else {
            self.gap_tick = self.ticks + 1;
        }
        self.now = now;
    }

    /// Whether the node has stood still for seconds at some time after `tick`.
    pub fn was_frozen_since(&self, tick: u64) -> bool {
        tick < self.gap_tick
    }

    /// For how long nothing has come from `node`.
    pub fn silence_ticks(&self, node: NodeId) -> u64 {
        let unknown = if node == self.me { 0 } else { u64::MAX };
        self.peers.get(&node).map_or(unknown, |peer| self.ticks - peer.heard_tick)
    }

    pub fn is_heard(&self, node: NodeId) -> bool {
        self.silence_ticks(node) <= HEARD_TICKS
    }

    /// Whether to act on what `peer` says. A node outside the topology may have been added in a
    /// history that a restore has just undone, and until the owner has begun its next branch nothing
    /// shows that. So once there are branches, such a node is heeded only if nobody else is left who
    /// could tell of a newer topology.
    pub(super) fn heeds(&self, peer: NodeId) -> bool {
        let Topology { nodes, lineage, .. } = &self.topology;
        let is_gone = |&node| node == self.me || self.silence_ticks(node) > GONE_TICKS;
        nodes.contains_key(&peer)
            || lineage.is_empty()
            || self.ticks > GONE_TICKS && nodes.keys().all(is_gone)
    }

    /// How fit `node` is to lead, as it last said.
    pub fn fitness(&self, node: NodeId) -> Fitness {
        let own = (node == self.me).then_some(self.health.vitals);
        own.or_else(|| Some(self.peers.get(&node)?.vitals)).unwrap_or_default().fitness
    }

    /// Whether a peer last said that it is about to stop.
    pub fn is_stopping(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.vitals.is_stopping)
    }

    /// Whether a peer last said that its disk does not answer a read.
    pub fn has_hung_read(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.vitals.has_hung_read)
    }

    /// Compares this node with the peers that it has heard lately.
    pub(super) fn judge_health(&mut self) {
        let heard = self.peers.values().filter(|peer| self.ticks <= peer.heard_tick + FRESH_TICKS);
        let vitals = Vec::from_iter(heard.map(|peer| peer.vitals));
        self.health.note_oldest_read(self.store_reads.keys().min().copied());
        let period = TICK * PERIOD_TICKS as u32;
        let busy_bytes = self.tuning.busy_bytes_per_second as f64 * period.as_secs_f64();
        self.health.load.end_period(self.store.usage().written_bytes, busy_bytes as u64);
        if self.topology.format() >= 22 {
            self.health.vitals.paused_ms = self.health.pauses.meter.paused_ms();
        }
        self.health.end_period(self.ticks, &vitals);
    }

    /// Sends those whose queries wait for a hung disk to the replicas that have taken over.
    pub(super) fn redirect_hung_queries(&mut self, leads: impl Fn(ShardId) -> bool) {
        if !self.health.vitals.has_hung_read {
            return;
        }
        let mut askers = Vec::new();
        for (shard, read_purpose) in self.store_reads.values_mut() {
            if let ReadPurpose::Seek(asker, _) | ReadPurpose::Last(asker) = *read_purpose
                && !leads(*shard)
            {
                askers.push(asker);
                *read_purpose = ReadPurpose::Abandoned;
            }
        }
        for asker in askers {
            self.end_query(asker);
            self.answer(asker, Err(tagline_log::Refusal::NotLeader(None).into()));
        }
    }

    /// The time, by this node's clock unless most of the shard's holders disagree. So one bad
    /// clock can neither hold the log's time back nor drag it ahead.
    ///
    /// When the clocks that were heard are evenly split, the shard's last logged time decides:
    /// the slower half is right unless it is behind even that. A new shard goes by the node's others.
    /// If there are none, and a holder has not been heard, the clocks of all other peers count too.
    pub fn trusted_time_ns(&self, shard: ShardId, logged_ms: u64) -> u64 {
        let logged_ms = if logged_ms == 0 { self.latest_logged_ms } else { logged_ms };
        let (own, since_zero) = (self.now.wall_ns, self.running_time.as_nanos() as u64);
        let holders = || self.placement(shard).holders().filter(|&it| it != self.me);
        let clock_of = |peer: &Peer| peer.epoch_ns.saturating_add(since_zero);
        let mut clocks = vec![own];
        if logged_ms == 0 && holders().any(|it| !self.peers.contains_key(&it)) {
            clocks.extend(self.peers.values().map(clock_of));
        } else {
            let peers = || holders().filter_map(|it| self.peers.get(&it));
            // A peer that is dead after a pause has a clock that lacks the pause. A majority can do without it.
            let is_current = |it: &&Peer| {
                it.heard_tick >= self.gap_tick || self.ticks < self.gap_tick + GONE_TICKS
            };
            let needs_all = 2 * (1 + peers().filter(is_current).count()) <= 1 + holders().count();
            clocks.extend(peers().filter(|it| needs_all || is_current(it)).map(clock_of));
        }
        clocks.sort_unstable();
        let (slower, faster) = (clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]);
        let logged_ns = logged_ms.saturating_mul(1_000_000);
        let allowed_ns =
            faster.saturating_sub(logged_ns).clamp(CLOCK_TOLERANCE_NS, MAX_CLOCK_LAG_NS);
        let is_behind = slower.saturating_add(allowed_ns) < logged_ns;
        let median = if is_behind { faster } else { slower };
        if own.abs_diff(median) <= CLOCK_TOLERANCE_NS { own } else { median }
    }

    /// A node that has logged no time hears from nobody, so it asks the control shard's nodes for their
    /// clocks. It will need them for its first shard's [time](Self::trusted_time_ns).
    pub(super) fn ask_for_clocks(&mut self, has_replicas: bool) {
        let is_founding = has_replicas && self.topology.is_as_founded();
        if self.latest_logged_ms == 0 && !is_founding && self.ticks.is_multiple_of(CLOCK_ASK_TICKS)
        {
            for node in self.wanted(ShardId::CONTROL).to_vec() {
                if self.silence_ticks(node) > STALE_CLOCK_TICKS {
                    self.ask_for_echo(node);
                }
            }
        }
    }

    /// How much room a peer has, as it last said.
    pub fn space_of(&self, peer: NodeId) -> DiskSpace {
        self.peers.get(&peer).map_or(DiskSpace::Plenty, |peer| peer.space)
    }

    /// How many shards should have a replica on this node.
    pub fn shards_here(&self) -> usize {
        self.topology.shards.values().filter(|it| it.replicas.contains(&self.me)).count()
    }

    /// The room that a peer will have once it has stored all that this node has admitted.
    pub fn room_of(&self, peer: NodeId) -> Room {
        let room = self.peers.get(&peer).map_or(Room::at_level(DiskSpace::Plenty), |it| it.room);
        room.after(self.admitted.queued_bytes + self.admitted.proposed_bytes)
    }

    /// Whether a peer has lately said that its disk is not even nearly full.
    pub fn has_room(&self, peer: NodeId) -> bool {
        self.silence_ticks(peer) <= GONE_TICKS
            && self.peers.get(&peer).is_some_and(|it| it.has_room)
    }

    /// Whether the log has outgrown this node's disk, or lately a peer's.
    pub fn is_outgrown(&self, node: NodeId) -> bool {
        if node == self.me {
            return self.store.has_outgrown_its_disk();
        }
        self.silence_ticks(node) <= GONE_TICKS
            && self.peers.get(&node).is_some_and(|it| it.is_outgrown)
    }

    pub fn send(&mut self, to: NodeId, route: Route, shard: ShardId, letter: PeerMessage) {
        self.send_contents(to, route, Contents::Letter(shard, letter));
    }

    pub(super) fn send_contents(&mut self, to: NodeId, route: Route, contents: Contents) {
        let (wall_ns, topology_version) = (self.now.wall_ns, self.topology.version);
        let (room, mut vitals) = (self.store.room(), self.health.vitals);
        if self.ticks < self.shuns_lead_until {
            // Otherwise a node that lingers before it stops would be handed the lead again.
            vitals.fitness = vitals.fitness.max(Fitness::OnProbation);
            vitals.is_stopping = self.topology.format() >= 23;
        }
        let losses = self.peers.get_mut(&to).map_or(0, |it| std::mem::take(&mut it.untold_losses));
        let (recoveries, raised_format) = (self.recoveries.digest(), self.topology.raised_format);
        let envelope = Envelope {
            wall_ns,
            space: room.space(),
            room: Some(room).filter(|it| {
                it.producers_bytes() < TOLD_ROOM_BYTES && self.topology.format() >= 23
            }),
            has_room: self.topology.format() >= 23 && !self.store.is_running_out(),
            is_outgrown: self.topology.format() >= 23 && self.store.has_outgrown_its_disk(),
            vitals,
            losses,
            lag_ms: self.health.round_trips.told(to),
            topology_version,
            recoveries,
            raised_format,
            contents,
        };
        self.outputs.push_back(Output::Send { to, route, envelope });
    }

    pub fn start_applying(&mut self, shard: ShardId, job: ApplyJob) {
        self.outputs.push_back(Output::Apply(shard, job));
    }

    pub fn respond(&mut self, connection: ConnectionId, response: Response) {
        let send = |it| self.push_limiter.send(connection, it, &mut self.outputs);
        self.deferred_answers.pass(connection, response, send);
    }

    /// Tells every client that has subscribed or pinged that this node now leads `shard`.
    pub fn announce_leadership(&mut self, shard: ShardId) {
        let hearers = self.connections.keys();
        self.outputs.extend(hearers.map(|&id| Output::Respond(id, Response::Leading(shard))));
    }

    pub fn answer(&mut self, asker: ClientRequest, result: Result<Answer, Failure>) {
        self.respond(asker.connection, Response::Answer(asker.id, result));
    }

    pub fn end_subscription(&mut self, asker: ClientRequest, end: EndReason) {
        if let Some(connection) = self.connections.get_mut(&asker.connection) {
            connection.forget(asker.id);
        }
        self.push_limiter.forget_subscription(asker.connection, asker.id);
        self.respond(asker.connection, Response::Ended(asker.id, end));
    }

    pub fn is_congested(&self, connection: ConnectionId) -> bool {
        self.connections.get(&connection).is_some_and(|connection| connection.is_congested)
    }

    /// Lets a store that was opened read-only write. False if it cannot, which ends the node.
    pub(super) fn begin_writing(&mut self) -> bool {
        let failure = self.store.begin_writing().err();
        let failure = failure.map(|error| format!("cannot write to the data folder: {error}"));
        failure.map(|why| self.outputs.push_front(Output::Failed(why))).is_none()
    }

    /// How many reads of the store are running for backups.
    pub fn backup_reads(&self) -> usize {
        self.store_reads
            .values()
            .filter(|(_, read_purpose)| matches!(read_purpose, ReadPurpose::Backup(_)))
            .count()
    }

    pub fn await_store(&mut self, ticket: StoreReadId, shard: ShardId, read_purpose: ReadPurpose) {
        if let ReadPurpose::Seek(asker, _) | ReadPurpose::Last(asker) = read_purpose {
            *self.queries.entry(asker.connection).or_default() += 1;
        }
        self.store_reads.insert(ticket, (shard, read_purpose));
    }

    /// Whether a query may wait for the store.
    pub fn has_room_for_query(&self, asker: ClientRequest) -> bool {
        self.store_reads.len() < MANY_READS
            || self.queries.get(&asker.connection).is_none_or(|&count| count < FEW_QUERIES)
    }

    /// Notes that a query no longer waits for the store.
    pub(super) fn end_query(&mut self, asker: ClientRequest) {
        if let Some(count @ 2..) = self.queries.remove(&asker.connection) {
            self.queries.insert(asker.connection, count - 1);
        }
    }
}
