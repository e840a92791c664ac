//! Random faults, as many and as mean as the promises allow.
//!
//! Each seed leaves some kinds of fault out and makes others frequent, which finds more than
//! one even mix would. Anything may happen to any number of processes and wires. Only disks are
//! spared: a majority of each group keeps what it has synced.

mod identity_faults;
mod upgrader;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use tagline_log::{DiskId, NodeId, ShardId};
use tagline_node::StartError;
use tagline_store::{DiskSnapshot, FileName, IoClass, OpenError};

use crate::final_check::expect;
use crate::operator::Harm;
use crate::{Breach, Endpoint, NetworkConditions, Operator, Stop, World, ms};

const ROOMY_BYTES: u64 = 1 << 40;
const HOUR_MS: i64 = 3_600_000;
/// How long an operator gives the cluster to recover by itself before each `tagline recover`.
const RECOVER_AFTER: Duration = ms(4000);
/// The least time that a mild fault lasts.
const SICKNESS_TIME: Duration = ms(1000);

type Fault = fn(&mut Nemesis, &mut World, NodeId);

/// Each fault, with its usual weight. It is given a victim, which is often a leader.
const FAULTS: [(Fault, u32); 27] = [
    (Nemesis::crash, 8),
    (Nemesis::crash_all, 1),
    (Nemesis::pause, 4),
    (Nemesis::isolate, 5),
    (Nemesis::partition, 5),
    (Nemesis::break_connection, 6),
    (Nemesis::jump_clock, 2),
    (Nemesis::jump_monotonic_clock, 2),
    (Nemesis::slow_disk, 3),
    (Nemesis::slow_syncs, 2),
    (Nemesis::stall_log, 5),
    (Nemesis::lose_packets, 2),
    (Nemesis::fill_disk, 2),
    (Nemesis::fail_sync, 2),
    (Nemesis::flip_bits, 2),
    (Nemesis::ruin_manifests, 1),
    (Nemesis::wipe, 3),
    (Nemesis::back_up, 4),
    (Nemesis::roll_back, 4),
    (Nemesis::try_backup, 1),
    (Nemesis::replace_running_node, 2),
    (Nemesis::unmount_most_disks, 1),
    (Nemesis::mount_late, 2),
    (Nemesis::move_shard, 3),
    (Nemesis::destroy, 1),
    (Nemesis::stop_cleanly, 4),
    (Nemesis::restart_beside_a_dead_peer, 4),
];

/// The end of a fault.
enum Relief {
    Resume(Endpoint),
    Mend(Vec<(Endpoint, Endpoint)>),
    SpeedUp(NodeId),
    StopLosing(NodeId),
    MakeRoom(NodeId),
    SwitchOff(NodeId),
    Mount(NodeId, DiskSnapshot),
}

pub(crate) struct Nemesis {
    pub operator: Operator,
    /// The one node whose clock may be far off, or none if all may be.
    pub bad_clock: Option<NodeId>,
    pub has_set_clock_far_off: bool,
    faults: Vec<(Fault, u32)>,
    mean_gap: Duration,
    longest: Duration,
    next_fault: Duration,
    reliefs: Vec<(Duration, Relief)>,
    /// The later steps of faults that have several.
    sequels: Vec<(Duration, Fault, NodeId)>,
    /// When each stopped node is started again.
    restarts: BTreeMap<NodeId, Duration>,
    backups: BTreeMap<NodeId, DiskSnapshot>,
    /// The disk that each node had before it last started on an empty one.
    earlier_disks: BTreeMap<NodeId, (DiskId, DiskSnapshot)>,
    /// The disks that stay small when faults have ended.
    capacities: BTreeMap<NodeId, u64>,
}

impl Nemesis {
    /// Draws a temperament, and the weather.
    pub fn new(world: &mut World) -> Self {
        let (shape, rng) = (world.shape(), &mut world.rng);
        let mut pick = |choices: &[f64]| *choices.choose(rng).expect("there are choices");
        let mut millis = |choices: &[f64]| ms(1).mul_f64(pick(choices));
        let (latency, jitter) = (millis(&[0.05, 0.5, 1.0, 5.0]), millis(&[0.0, 0.2, 3.0, 15.0]));
        let (disk_time, mean_gap) = (millis(&[0.2, 2.0, 10.0]), millis(&[60.0, 200.0, 500.0]));
        let longest = millis(&[100.0, 600.0, 2500.0]);
        let (loss, duplication) = (pick(&[0.0, 0.0, 0.01, 0.1]), pick(&[0.0, 0.01, 0.1]));
        let straggling = pick(&[0.0, 0.0, 0.001, 0.01]);
        let faults = FAULTS.map(|(it, weight)| (it, weight * pick(&[0.0, 1.0, 1.0, 4.0]) as u32));
        let has_one_bad_clock = shape.replicas > 1 && rng.random_bool(0.7);
        let bad_clock = has_one_bad_clock.then(|| NodeId(rng.random_range(1..=shape.nodes)));
        world.weather =
            NetworkConditions { latency, jitter, loss, duplication, straggling, disk_time };
        Self {
            operator: Operator::default(),
            bad_clock,
            has_set_clock_far_off: false,
            faults: faults.into(),
            mean_gap,
            longest,
            next_fault: world.up_to(ms(600)),
            reliefs: Vec::new(),
            sequels: Vec::new(),
            restarts: BTreeMap::new(),
            backups: BTreeMap::new(),
            earlier_disks: BTreeMap::new(),
            capacities: BTreeMap::new(),
        }
    }

    /// Lets a few milliseconds pass, in which faults begin and end.
    pub fn torment(&mut self, world: &mut World) {
        let time = world.up_to(ms(20));
        world.run_for(time);
        if world.now() >= self.next_fault {
            // Faults come in bursts, so that one strikes while the last is being recovered from.
            let gap = if world.rng.random_bool(0.3) { ms(30) } else { self.mean_gap * 2 };
            self.next_fault = world.now() + world.up_to(gap);
            let victim = self.victim(world);
            if let Ok(&(fault, _)) = self.faults.choose_weighted(&mut world.rng, |it| it.1) {
                fault(self, world, victim);
            }
        }
        let now = world.now();
        for (_, fault, node) in Vec::from_iter(self.sequels.extract_if(.., |it| it.0 <= now)) {
            if self.operator.survivors(world).any(|survivor| survivor == node) {
                fault(self, world, node);
            }
        }
        if world.has_upgrader {
            self.upgrade(world);
        }
        self.relieve(world, world.now());
    }

    /// Makes faults rare and the network reliable, so that what runs on the log gets further.
    pub fn go_easy(&mut self, world: &mut World) {
        self.mean_gap = ms(3000);
        world.weather = NetworkConditions { loss: 0.0, straggling: 0.0, ..world.weather };
    }

    /// Gives a node a small disk for good.
    pub fn limit_disk(&mut self, world: &World, node: NodeId, capacity_bytes: u64) {
        world.disk(node).set_capacity(capacity_bytes);
        self.capacities.insert(node, capacity_bytes);
    }

    /// Ends the faults, and waits until the cluster has the shape that it should.
    pub fn calm_down(&mut self, world: &mut World) -> Result<(), Breach> {
        self.calm_down_with(world, |_, _| {})
    }

    /// The same, with more for the operator to do on each tick.
    pub fn calm_down_with(
        &mut self,
        world: &mut World,
        mut tend: impl FnMut(&mut Self, &mut World),
    ) -> Result<(), Breach> {
        let (mut recover_from, mut content_from) = (world.now() + RECOVER_AFTER, world.now());
        if world.has_upgrader {
            self.complete_upgrade(world);
        }
        // One bad clock must never need an operator.
        if self.bad_clock.is_none() {
            world.accept_clocks_from_now_on();
        }
        expect(world, "the cluster to recover", |world| {
            tend(self, world);
            // Such a node exits, and tells the operator to do this.
            for node in Vec::from_iter(world.nodes().filter(|&node| world.is_given_up(node))) {
                world.disk(node).wipe();
            }
            self.relent(world);
            if world.now() >= recover_from {
                self.operator.recover_where_needed(world);
                recover_from = world.now() + RECOVER_AFTER;
            }
            // It has to last: a node may be about to exit over an fsync that has just failed.
            if !self.operator.is_content(world) {
                content_from = world.now();
            }
            world.now() >= content_from + ms(50)
        })
    }

    /// Forgets all that it has planned and copied, and goes on from `operator`, as after a restore.
    pub fn start_over(&mut self, operator: Operator) {
        self.operator = operator;
        self.sequels.clear();
        self.backups.clear();
        self.earlier_disks.clear();
    }

    /// Ends every fault that can end. Bad clocks stay bad.
    fn relent(&mut self, world: &mut World) {
        world.weather = NetworkConditions { loss: 0.0, straggling: 0.0, ..world.weather };
        self.operator.survivors(world).for_each(|node| world.disk(node).revive());
        self.relieve(world, Duration::MAX);
    }

    fn relieve(&mut self, world: &mut World, until: Duration) {
        for (_, relief) in self.reliefs.extract_if(.., |(due, _)| *due <= until) {
            match relief {
                Relief::Resume(party) => world.resume(party),
                Relief::Mend(cuts) => {
                    cuts.iter().take(1).for_each(|it| world.mark(it.0, "network mended", ""));
                    cuts.into_iter().for_each(|(from, to)| world.mend(from, to));
                }
                Relief::SpeedUp(node) => world.slow_disk(node, Duration::ZERO),
                Relief::StopLosing(node) => world.lose_packets(node, 0.0),
                Relief::SwitchOff(twin) => world.stop(twin, Stop::PowerCut),
                Relief::Mount(node, real) => {
                    world.stop(node, Stop::PowerCut);
                    world.disk(node).restore(&real);
                    self.operator.harmed.insert(node, Harm::Forgetful);
                }
                Relief::MakeRoom(node) => {
                    world
                        .disk(node)
                        .set_capacity(*self.capacities.get(&node).unwrap_or(&ROOMY_BYTES));
                }
            }
        }
        let stopped = self.operator.survivors(world).filter(|&node| world.node(node).is_none());
        for node in stopped.collect::<Vec<_>>() {
            let due = self.end_time(world);
            if *self.restarts.entry(node).or_insert(due) <= until {
                self.restarts.remove(&node);
                self.restart(world, node);
            }
        }
        self.operator.tend(world);
    }

    fn restart(&mut self, world: &mut World, node: NodeId) {
        let is_full = |(_, it): &(_, Relief)| matches!(it, Relief::MakeRoom(full) if *full == node);
        match world.start(node) {
            Ok(()) => {}
            Err(StartError::Store(OpenError::Io { .. })) if self.reliefs.iter().any(is_full) => {
                world.mark(node, "too full to start", "");
            }
            Err(StartError::Outdated(_)) if world.is_upgrade_finished() => {
                world.mark(node, "too old to start", "");
            }
            Err(error) => panic!("node {node} does not start: {error}"),
        }
    }

    fn victim(&self, world: &mut World) -> NodeId {
        let shard = ShardId(world.rng.random_range(0..world.shape().shards));
        let anyone = self.operator.survivors(world).choose(&mut world.rng);
        world.leader(shard).filter(|_| world.rng.random()).or(anyone).expect("some node is left")
    }

    fn end_time(&self, world: &mut World) -> Duration {
        let longest = if world.rng.random_bool(0.3) { ms(30) } else { self.longest };
        world.now() + world.up_to(longest)
    }

    fn later(&mut self, world: &mut World, relief: Relief) {
        self.reliefs.push((self.end_time(world), relief));
    }

    /// Notes the harm that is about to be done, unless it would be more than the promises cover.
    pub fn may_harm(&mut self, world: &World, node: NodeId, harm: Harm) -> bool {
        let is_allowed = self.operator.can_spare(world, node);
        if is_allowed {
            let worst = self.operator.harmed.entry(node).or_insert(harm);
            *worst = harm.max(*worst);
        }
        is_allowed
    }

    fn crash(&mut self, world: &mut World, node: NodeId) {
        let how = if world.rng.random() { Stop::Kill } else { Stop::PowerCut };
        world.stop(node, how);
    }

    /// Whatever happens to its disk afterwards, its peers may take the word that it left.
    fn stop_cleanly(&mut self, world: &mut World, node: NodeId) {
        world.mark(node, "fault: stopping cleanly", "");
        world.step_down(node);
        let (leave_at, leaving_time) = (world.now() + world.up_to(ms(300)), world.up_to(ms(150)));
        self.sequels.push((leave_at, |_, world, node| world.prepare_to_stop(node), node));
        let ends: [Fault; 4] = [Self::crash, Self::crash, Self::wipe, Self::roll_back];
        let end = *ends.choose(&mut world.rng).expect("there are ends");
        self.sequels.push((leave_at + leaving_time, end, node));
        // Its witness must not show the same record to the life after next.
        if world.rng.random_bool(0.4) {
            let again = leave_at + leaving_time + world.up_to(ms(1500));
            self.sequels.push((again, Self::roll_back, node));
        }
    }

    fn restart_beside_a_dead_peer(&mut self, world: &mut World, node: NodeId) {
        let others = self.operator.survivors(world).filter(|&other| other != node);
        let Some(peer) = others.choose(&mut world.rng) else { return };
        let back_at = world.now() + ms(500) + world.up_to(ms(2000));
        if world.rng.random() {
            self.crash(world, peer);
            self.restarts.insert(peer, back_at);
        } else {
            let earlier = self.reliefs.len();
            self.isolate(world, peer);
            self.reliefs[earlier..].iter_mut().for_each(|(due, _)| *due = back_at);
        }
        self.stop_cleanly(world, node);
        // Amid other faults, few such restarts would get as far as the witness's answer.
        if world.rng.random() {
            self.next_fault = world.now() + ms(700);
            self.restarts.insert(node, world.now() + ms(500));
        }
    }

    fn crash_all(&mut self, world: &mut World, victim: NodeId) {
        world.mark(victim, "fault: all nodes lose power", "");
        self.operator.survivors(world).for_each(|node| world.stop(node, Stop::PowerCut));
    }

    fn pause(&mut self, world: &mut World, node: NodeId) {
        let anyone = *world.parties().choose(&mut world.rng).expect("there are nodes");
        let party = if world.rng.random() { anyone } else { node.into() };
        world.pause(party);
        self.later(world, Relief::Resume(party));
    }

    /// Cuts a node off from its peers, one way or both. Its clients still reach it.
    fn isolate(&mut self, world: &mut World, node: NodeId) {
        let peers: Vec<_> =
            world.nodes().filter(|&peer| peer != node).map(Endpoint::Node).collect();
        self.split(world, &[node.into()], &peers);
    }

    fn partition(&mut self, world: &mut World, _: NodeId) {
        let mut parties = world.parties();
        parties.shuffle(&mut world.rng);
        let (near, far) = parties.split_at(world.rng.random_range(0..parties.len()));
        // Whoever is on neither side still reaches everyone.
        let bystanders = world.rng.random_range(0..far.len());
        self.split(world, near, &far[bystanders..]);
    }

    fn split(&mut self, world: &mut World, near: &[Endpoint], far: &[Endpoint]) {
        let outward = near.iter().flat_map(|&from| far.iter().map(move |&to| (from, to)));
        let inward = outward.clone().map(|(from, to)| (to, from));
        let cuts: Vec<_> = match world.rng.random_range(0..4) {
            0 => outward.collect(),
            1 => inward.collect(),
            _ => outward.chain(inward).collect(),
        };
        if let Some(&(first, _)) = cuts.first() {
            world.mark(first, "fault: network cut", format_args!("{cuts:?}"));
            cuts.iter().for_each(|&(from, to)| world.cut(from, to));
            self.later(world, Relief::Mend(cuts));
        }
    }

    fn break_connection(&mut self, world: &mut World, _: NodeId) {
        world.break_connection();
    }

    fn jump_clock(&mut self, world: &mut World, node: NodeId) {
        let (node, most_ms) = match world.rng.random() {
            true => (self.bad_clock.unwrap_or(node), 24 * HOUR_MS),
            false => (node, 900),
        };
        let error_ms = world.rng.random_range(-most_ms..=most_ms);
        self.has_set_clock_far_off |= most_ms > HOUR_MS;
        world.mark(node, "fault: clock jumped", format_args!("to {error_ms} ms ahead"));
        world.set_clock(node, error_ms);
    }

    fn jump_monotonic_clock(&mut self, world: &mut World, node: NodeId) {
        let by = ms(world.rng.random_range(5000..8 * 24 * HOUR_MS) as u64);
        world.mark(node, "fault: monotonic clock jumped", format_args!("by {by:?}"));
        world.jump_monotonic_clock(node, by);
    }

    fn slow_disk(&mut self, world: &mut World, node: NodeId) {
        let delay = world.up_to(self.longest);
        world.mark(node, "fault: slow disk", format_args!("{delay:?}"));
        world.slow_disk(node, delay);
        self.later(world, Relief::SpeedUp(node));
    }

    /// Too little to miss a timeout, but for long enough to be found sick.
    fn slow_syncs(&mut self, world: &mut World, node: NodeId) {
        let delay = ms(world.rng.random_range(10..=50));
        world.mark(node, "fault: slow syncs", format_args!("{delay:?}"));
        world.slow_disk(node, delay);
        self.reliefs.push((self.end_time(world) + SICKNESS_TIME, Relief::SpeedUp(node)));
    }

    /// Its manifests and tables are still written, so they can overtake its logs. A leader answers what its
    /// followers have synced meanwhile, and often loses its power before it has synced that itself.
    fn stall_log(&mut self, world: &mut World, node: NodeId) {
        let choices = [&[IoClass::Log][..], &[IoClass::Values], &[IoClass::Log, IoClass::Values]];
        let classes = *choices.choose(&mut world.rng).expect("there are choices");
        let time = world.up_to(ms(400));
        world.mark(node, "fault: stalled log", format_args!("{classes:?} for {time:?}"));
        world.stall_disk(node, classes, time);
        let cut: Fault = match world.rng.random_range(0..8) {
            0..3 => return,
            3 => Self::crash_all,
            _ => |_, world, node| world.stop(node, Stop::PowerCut),
        };
        self.sequels.push((world.now() + world.up_to(time), cut, node));
    }

    fn lose_packets(&mut self, world: &mut World, node: NodeId) {
        let share = world.rng.random_range(0.02..0.1);
        world.mark(node, "fault: lossy links", format_args!("{share:.2}"));
        world.lose_packets(node, share);
        self.reliefs.push((self.end_time(world) + SICKNESS_TIME, Relief::StopLosing(node)));
    }

    fn fill_disk(&mut self, world: &mut World, node: NodeId) {
        let room_bytes = [0, 4 << 10, 40 << 10, 100 << 10][world.rng.random_range(0..4)];
        world.mark(node, "fault: full disk", format_args!("{room_bytes} bytes left"));
        let most_bytes = *self.capacities.get(&node).unwrap_or(&ROOMY_BYTES);
        world.disk(node).set_capacity(most_bytes.min(world.disk(node).used_bytes() + room_bytes));
        self.later(world, Relief::MakeRoom(node));
    }

    fn fail_sync(&mut self, world: &mut World, node: NodeId) {
        if world.node(node).is_some() {
            world.mark(node, "fault: fsync will fail", "");
            world.disk(node).fail_next_sync();
        }
    }

    fn flip_bits(&mut self, world: &mut World, node: NodeId) {
        if self.may_harm(world, node, Harm::Rotten) {
            for _ in 0..world.rng.random_range(1..4) {
                let file = world.disk(node).flip_bit();
                world.mark(node, "fault: bit flipped", format_args!("{file:?}"));
            }
        }
    }

    fn ruin_manifests(&mut self, world: &mut World, node: NodeId) {
        if self.may_harm(world, node, Harm::Rotten) {
            self.crash(world, node);
            world.mark(node, "fault: both manifests damaged", "");
            for copy in [0, 1].map(FileName::Manifest) {
                let offset = world.rng.random_range(0..40);
                world.disk(node).flip_bit_at(copy, offset);
            }
        }
    }

    pub fn wipe(&mut self, world: &mut World, node: NodeId) {
        if self.operator.can_spare(world, node) {
            let harm = self.operator.harmed.insert(node, Harm::Forgetful);
            self.crash(world, node);
            if harm != Some(Harm::Rotten) {
                self.earlier_disks.insert(node, (world.disk_id(node), world.disk(node).snapshot()));
            }
            world.mark(node, "fault: disk wiped", "");
            world.disk(node).wipe();
        }
    }

    fn back_up(&mut self, world: &mut World, _: NodeId) {
        for node in self.operator.survivors(world) {
            if self.operator.harmed.get(&node) != Some(&Harm::Rotten) {
                self.backups.insert(node, world.disk(node).snapshot());
            }
        }
    }

    fn roll_back(&mut self, world: &mut World, node: NodeId) {
        if self.backups.contains_key(&node) && self.may_harm(world, node, Harm::Forgetful) {
            self.crash(world, node);
            world.mark(node, "fault: disk rolled back", "");
            world.disk(node).restore(&self.backups[&node]);
            world.disk(node).crash();
        }
    }

    /// Changes a shard's preferred leader, and moves one of its replicas if there is a spare node.
    fn move_shard(&mut self, world: &mut World, _: NodeId) {
        if self.operator.has_unmounted() {
            return;
        }
        let shard = ShardId(world.rng.random_range(0..world.shape().shards));
        let mut replicas = world.topology().shards[&shard].replicas.clone();
        replicas.shuffle(&mut world.rng);
        if let Some(spare) = self.operator.spare(world, &replicas) {
            replicas[0] = spare;
            replicas.shuffle(&mut world.rng);
        }
        self.operator.move_shard(world, shard, replicas);
    }

    fn destroy(&mut self, world: &mut World, node: NodeId) {
        let has_spare = self.operator.survivors(world).count() > world.shape().replicas as usize;
        if has_spare && self.operator.can_spare(world, node) {
            self.operator.destroy(world, node);
        }
    }
}
