//! A job under the real controller, while any one or two links are cut for good.
//!
//! Each machine has a node and a worker. A link joins two machines, or only two of their processes,
//! and is cut both ways or one. The producer and the consumer reach every node. Nothing is mended,
//! and no payment may wait for longer than [`WAIT_PER_CUT`] for each cut.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tagline_log::{NodeId, ShardId, TICK};
use tagline_metadata::{Edit, Phase};

use super::agent::Agent;
use super::{Deployment, Setup, WorkerId, WorkerProcess};
use crate::final_check::expect;
use crate::{Breach, ClientId, Endpoint, Promise, Shape, World, ms};

const WAIT_PER_CUT: Duration = ms(2000);
/// Long enough for a worker that has lost the controller to find it, and to be given tasks again.
const AFTERMATH: Duration = ms(16_000);
const ACCOUNTS: u32 = 50;

struct Machine {
    node: NodeId,
    agent: ClientId<Agent>,
    worker: WorkerId,
}

/// A cluster for [`play`].
pub(crate) fn shape(rng: &mut impl RngExt) -> Shape {
    let nodes = *[3, 3, 4, 5, 7].choose(rng).expect("there are choices");
    let replicas = if nodes >= 5 && rng.random() { 5 } else { 3 };
    Shape { nodes, shards: rng.random_range(2..=5), replicas }
}

pub(crate) fn play(world: &mut World) -> Result<Vec<Breach>, Breach> {
    world.use_relays();
    let partitions = 2 * world.shape().nodes;
    let setup = Setup { partitions, tasks: 2 * partitions, is_ahead: true, ballast_bytes: 0 };
    let deployment = Deployment::new(world, setup);
    let mut machines = start(world, &deployment)?;
    let work_for = |world: &mut World, time: Duration| {
        // Quiet links are the hardest, since nothing is missed on them.
        let chance = *[0.0, 0.01, 0.3].choose(&mut world.rng).expect("there are choices");
        let end = world.now() + time;
        while world.now() < end {
            if world.rng.random_bool(chance) {
                let partition = world.rng.random_range(0..partitions);
                let account = world.rng.random_range(0..ACCOUNTS);
                deployment.pay(world, partition, account);
            }
            world.run_for(TICK);
        }
    };

    let cuts = world.rng.random_range(1..=2);
    for _ in 0..cuts {
        let longest = *[ms(500), ms(15_000)].choose(&mut world.rng).expect("there are choices");
        let time = world.up_to(longest);
        work_for(world, time);
        machines.shuffle(&mut world.rng);
        // Two cuts could isolate one of three machines, which is no longer the loss of a link.
        cut(world, &machines[0], &machines[1], cuts == 1 || machines.len() > 3);
        (0..ACCOUNTS).for_each(|account| deployment.pay(world, account % partitions, account));
    }
    work_for(world, AFTERMATH);
    (0..ACCOUNTS).for_each(|account| deployment.pay(world, account % partitions, account));

    check_waits(world, &deployment, cuts * WAIT_PER_CUT)?;
    check_replicas(world)?;
    Ok(deployment.finish(world))
}

fn start(world: &mut World, deployment: &Deployment) -> Result<Vec<Machine>, Breach> {
    let machines = Vec::from_iter(world.nodes().map(|node| {
        let host = format!("machine-{node}");
        let agent = world.embed(node, |topology, seed| Agent::new(topology, seed, node));
        let worker = WorkerProcess::attended(world, &host);
        world.client(agent).node.host = host;
        Machine { node, agent, worker }
    }));
    let controller = machines[0].agent;
    expect(world, "the controller to learn of every worker", |world| {
        world.client(controller).catalog().workers.len() == machines.len()
    })?;
    let (now, mut plan) = (world.now(), deployment.job.plan.clone());
    plan.standbys = world.rng.random_range(0..=1);
    let start =
        Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: false };
    world.client(controller).edit(now, &start);
    expect(world, "every task to run", |world| {
        let reports = machines.iter().flat_map(|it| world.client(it.worker).reports.clone());
        reports.filter(|(_, report)| report.phase == Phase::Running).count()
            == deployment.tasks().len()
    })?;
    Ok(machines)
}

/// Cuts the link between two machines, or that from a process on `one` to the node on `other`.
fn cut(world: &mut World, one: &Machine, other: &Machine, may_part_nodes: bool) {
    let is_whole = may_part_nodes && world.rng.random();
    let processes =
        |it: &Machine| -> [Endpoint; 3] { [it.worker.into(), it.agent.into(), it.node.into()] };
    let (near, far) = (processes(one), processes(other));
    let chosen = world.rng.random_range(0..2 + usize::from(may_part_nodes));
    let (near, far) =
        if is_whole { (&near[..], &far[..]) } else { (&near[chosen..=chosen], &far[2..]) };
    let ways = [(true, true), (true, true), (true, false), (false, true)];
    let (is_outward, is_inward) = *ways.choose(&mut world.rng).expect("there are choices");
    let detail = format!("{near:?} and {far:?}, outward {is_outward}, inward {is_inward}");
    world.mark(one.node, "lasting fault: a link is cut", detail);
    for (&from, &to) in near.iter().flat_map(|from| far.iter().map(move |to| (from, to))) {
        if is_outward {
            world.cut(from, to);
        }
        if is_inward {
            world.cut(to, from);
        }
    }
}

fn check_waits(world: &mut World, deployment: &Deployment, limit: Duration) -> Result<(), Breach> {
    let payments = world.client(deployment.producer).sent.iter().map(Vec::len).sum();
    expect(world, "every payment's entry beside a cut link", |world| {
        deployment.progress(world).0 >= payments
    })?;
    let arrivals = world.client(deployment.consumer).arrivals.iter();
    let waits = arrivals.map(|&(payment, read_at)| (read_at - ms(payment.time as u64), payment));
    match waits.max_by_key(|&(wait, _)| wait).filter(|&(wait, _)| wait > limit) {
        Some((wait, payment)) => {
            let story = format!("{payment:?} waited {wait:?} beside a cut link");
            Err(Breach { promise: Promise::Progress, story })
        }
        None => Ok(()),
    }
}

/// A cut link must not cost a shard one of its copies.
fn check_replicas(world: &mut World) -> Result<(), Breach> {
    for shard in (0..world.shape().shards).map(ShardId) {
        let applied = |world: &World| {
            Vec::from_iter(world.nodes().filter_map(|it| Some(world.replica(it, shard)?.applied)))
        };
        let most = applied(world).into_iter().max();
        expect(world, "every replica to keep up beside a cut link", |world| {
            applied(world).into_iter().min() >= most
        })?;
    }
    Ok(())
}
