//! A run in which any number of disks is lost, and an operator restarts the shards with `tagline recover`.
//!
//! The operator may be wrong: a node that is taken for lost may be running beyond a partition, and a
//! survivor may be on an old copy of its disk. The command and the nodes crash between any two steps.
//! If no plan warned of a loss and no disk was old, the usual checkers judge the run. Otherwise
//! [`check`] demands that nothing else was lost.

mod check;

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use tagline_log::recovery::{Plan, Progress};
use tagline_log::{NodeId, ShardId};
use tagline_store::{DiskSnapshot, IoClass};

use self::check::Allowance;
use crate::final_check::{expect, is_level};
use crate::workload::Workload;
use crate::{
    Breach, ClientId, Endpoint, Operator, RecoverCommand, SharedHistory, Stop, World, audit, ms,
};

/// What the disaster does to one node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    RunsOn,
    Restarts,
    Destroyed,
    Wiped,
    /// It goes on running and serving clients, but the operator and the other survivors cannot reach it.
    Partitioned,
}

struct Scene {
    operator: Operator,
    /// The nodes that the operator takes for lost, although they run.
    partitioned: Vec<NodeId>,
    destroyed: BTreeSet<NodeId>,
    allowance: Allowance,
}

pub(crate) fn play(world: &mut World, history: &SharedHistory) -> Result<Vec<Breach>, Breach> {
    let mut clients = launch_clients(world, history);
    let calm = ms(600) + world.up_to(ms(600));
    world.run_for(calm);
    clients.iter().for_each(|&client| world.pause(client));
    expect(world, "every replica to have the same log", |world| is_level(world))?;
    let (operator, partitioned, destroyed) = Default::default();
    let mut scene = Scene { operator, partitioned, destroyed, allowance: Allowance::new(world) };
    clients.iter().for_each(|&client| world.resume(client));
    let backups = BTreeMap::from_iter(world.nodes().map(|it| (it, world.disk(it).snapshot())));

    scene.stir(world);
    scene.strike(world, &backups);
    for _ in 0..world.rng.random_range(1..=4) {
        let pause = ms(400) + world.up_to(ms(1500));
        world.run_for(pause);
        scene.recover_amid_crashes(world);
    }
    clients.extend(launch_clients(world, history));
    let ending = scene.mend(world).and_then(|()| {
        scene.allowance.close(world);
        world.run_for(ms(500));
        clients.into_iter().for_each(|client| world.kill(client));
        // What was recovered must outlast a power cut, and need no operator then.
        world.nodes().for_each(|node| restart(world, node));
        expect(world, "the cluster to restart", |world| scene.operator.is_content(world))?;
        audit(world, history)
    });
    if scene.allowance.is_empty() {
        return ending.map(|()| Vec::new());
    }
    let history = history.take();
    ending.map(|()| check::judge(&history, &scene.allowance))
}

fn launch_clients(world: &mut World, history: &SharedHistory) -> Vec<ClientId<Workload>> {
    (0..2).map(|_| world.launch(|it, seed| Workload::new(history, it, seed, false))).collect()
}

fn restart(world: &mut World, node: NodeId) {
    let how = if world.rng.random() { Stop::Kill } else { Stop::PowerCut };
    world.stop(node, how);
    world.start(node).expect("its disk can be used");
}

fn start_empty(world: &mut World, node: NodeId) {
    world.stop(node, Stop::PowerCut);
    world.disk(node).wipe();
    world.start(node).expect("an empty disk can be used");
}

fn separate(world: &mut World, far: &[NodeId]) {
    for near in world.nodes().filter(|node| !far.contains(node)).map(Endpoint::Node) {
        for far in far.iter().copied().map(Endpoint::Node) {
            world.cut(near, far);
            world.cut(far, near);
        }
    }
}

impl Scene {
    /// Leaves replicas behind, in the middle of copies, and in the middle of moves.
    fn stir(&mut self, world: &mut World) {
        for _ in 0..world.rng.random_range(0..4) {
            let laggard = world.nodes().choose(&mut world.rng).expect("there are nodes");
            separate(world, &[laggard]);
            let lag = world.up_to(ms(1500));
            world.run_for(lag);
            let shard = ShardId(world.rng.random_range(0..world.shape().shards));
            let mut replicas = world.topology().shards[&shard].replicas.clone();
            if let Some(spare) =
                self.operator.spare(world, &replicas).filter(|_| world.rng.random())
            {
                replicas.shuffle(&mut world.rng);
                replicas[0] = spare;
                self.operator.move_shard(world, shard, replicas);
            }
            world.heal();
            for _ in 0..world.rng.random_range(0..60) {
                self.operator.tend(world);
                world.run_for(ms(5));
            }
        }
    }

    fn strike(&mut self, world: &mut World, backups: &BTreeMap<NodeId, DiskSnapshot>) {
        let mut nodes = Vec::from_iter(world.nodes());
        nodes.shuffle(&mut world.rng);
        // The survivor may then be a leader that has answered more than its disk has.
        if let Some(leader) = world.leader(ShardId(0)).filter(|_| world.rng.random()) {
            let time = world.up_to(ms(90));
            world.stall_disk(leader, &[IoClass::Log, IoClass::Values], time + ms(1));
            world.run_for(time);
        }
        // With other harm to running nodes, an old disk can lose records before anyone recovers a shard.
        let has_old_disk = world.shape().replicas > 1 && world.rng.random_bool(0.15);
        let harms: &[_] = match has_old_disk {
            true => &[Fate::Destroyed],
            false => &[Fate::Destroyed, Fate::Wiped, Fate::Partitioned, Fate::Partitioned],
        };
        let most = if world.rng.random() { 1 } else { nodes.len().max(2) - 1 };
        let (victims, is_power_cut) =
            (world.rng.random_range(1..=most), world.rng.random_bool(0.6));
        for (nth, &node) in nodes.iter().enumerate() {
            let fate = match nth < victims {
                true => *harms.choose(&mut world.rng).expect("there are harms"),
                false if is_power_cut => Fate::Restarts,
                false => Fate::RunsOn,
            };
            match fate {
                _ if has_old_disk && nth == victims => {
                    world.mark(node, "wrong claim: a survivor's disk is old", "");
                    world.stop(node, Stop::PowerCut);
                    world.disk(node).restore(&backups[&node]);
                    world.start(node).expect("a backup can be used");
                    self.allowance.old_disk = Some(node);
                }
                Fate::RunsOn => {}
                Fate::Restarts => restart(world, node),
                Fate::Wiped => start_empty(world, node),
                Fate::Destroyed => {
                    world.stop(node, Stop::PowerCut);
                    self.destroyed.insert(node);
                }
                Fate::Partitioned => {
                    world.mark(node, "wrong claim: a lost node is running", "");
                    self.partitioned.push(node);
                }
            }
        }
        separate(world, &self.partitioned);
    }

    fn plan(&mut self, world: &mut World) -> Plan {
        let plan = world.plan_recovery_without(&self.partitioned);
        self.allowance.do_lost_nodes_run |= !self.partitioned.is_empty();
        self.allowance.note(world, &plan);
        plan
    }

    /// One run of the command. Before one of its steps, or just after the last, something goes wrong.
    fn recover_amid_crashes(&mut self, world: &mut World) {
        let plan = self.plan(world);
        let steps: usize = plan.shards.iter().map(|shard| shard.holds().count() + 4).sum();
        let (mut command, mishap_at) =
            (RecoverCommand::confirmed(&plan), world.rng.random_range(0..=steps + 2));
        let mut outcome = Progress::Pending;
        for step in (0..).take_while(|_| !plan.shards.is_empty()) {
            if step == mishap_at && !self.survives_mishap(world, &plan) {
                return;
            } else if outcome == Progress::Pending {
                outcome = command.advance(world);
            } else if step > mishap_at {
                break;
            }
            let delay = world.up_to(ms(3));
            world.run_for(delay);
        }
        if outcome == Progress::Done {
            assert!(!world.confirm(&plan), "a plan was carried out twice");
        }
    }

    /// False if it is the command that dies.
    fn survives_mishap(&mut self, world: &mut World, plan: &Plan) -> bool {
        let survivors = plan.shards.iter().flat_map(|shard| shard.holds()).map(|(node, _)| node);
        let survivors = Vec::from_iter(BTreeSet::from_iter(survivors));
        let node = *survivors.choose(&mut world.rng).expect("every shard has a source");
        match world.rng.random_range(0..6) {
            0 => {
                world.mark(node, "the command is killed", "");
                return false;
            }
            1 => {
                world.mark(node, "the command stalls", "");
                world.run_for(ms(10_500));
            }
            2 => {
                world.mark(node, "the partition ends during the command", "");
                world.heal();
                self.partitioned.clear();
                let delay = world.up_to(ms(800));
                world.run_for(delay);
            }
            3 => survivors.into_iter().for_each(|node| restart(world, node)),
            _ => {
                world.mark(node, "a survivor crashes during the command", "");
                restart(world, node);
            }
        }
        true
    }

    /// Recovers what is still stopped, ends the partition, and puts empty disks in place of lost ones.
    fn mend(&mut self, world: &mut World) -> Result<(), Breach> {
        world.run_for(ms(1500));
        let plan = self.plan(world);
        _ = world.confirm(&plan);
        let apart = world.up_to(ms(1500));
        world.run_for(apart);
        world.heal();
        self.partitioned.clear();
        self.destroyed.iter().for_each(|&node| start_empty(world, node));
        let (mut recover_at, mut content_from) = (world.now() + ms(3000), world.now());
        expect(world, "the recovered cluster to be whole again", |world| {
            for node in Vec::from_iter(world.nodes().filter(|&node| world.is_given_up(node))) {
                start_empty(world, node);
            }
            self.operator.tend(world);
            if world.now() >= recover_at {
                let plan = self.plan(world);
                _ = world.confirm(&plan);
                recover_at = world.now() + ms(3000);
            }
            if !self.operator.is_content(world) {
                content_from = world.now();
            }
            world.now() >= content_from + ms(2500)
        })
    }
}
