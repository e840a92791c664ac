//! A job on machines that each have a node and a worker, placed by the real planner and the real controller.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_controller::{InitialNode, genesis};
use tagline_log::NodeId;
use tagline_metadata::{Edit, Phase};

use super::agent::Agent;
use super::{Deployment, WorkerId, WorkerProcess};
use crate::final_check::expect;
use crate::{Breach, ClientId, World, ms};

const ONE_WAY: Duration = ms(1);

/// What one machine runs.
pub(super) type Processes = (NodeId, ClientId<Agent>, WorkerId);

/// Gives the world once every task runs. Node 1 is the controller, and machines take the racks in turn.
pub(super) fn start(
    machines: u32,
    racks: u32,
    shards: u16,
    partitions_per_task: u32,
    seed: u64,
) -> Result<(World, Deployment, Vec<Processes>), Breach> {
    let founder = |id| InitialNode {
        id: NodeId(id),
        address: format!("machine-{id}:1"),
        rack: (id % racks).to_string(),
    };
    let founders = Vec::from_iter((1..=machines).map(founder));
    let topology = genesis(&founders, shards, 3).expect("the shape is possible");
    let mut world = World::with_topology(topology, seed);
    world.weather.latency = ONE_WAY;
    let (mut agents, mut workers) = (BTreeMap::new(), Vec::new());
    for InitialNode { id, address, rack } in founders {
        let agent = world.embed(id, |topology, seed| Agent::new(topology, seed, id));
        let node = &mut world.client(agent).node;
        (node.host, node.address, node.rack) = (address.clone(), address.clone(), rack);
        let worker = WorkerProcess::attended(&mut world, &address);
        world.colocate(agent, id);
        world.colocate(worker, id);
        agents.insert(id, agent);
        workers.push(worker);
    }
    let controller = agents[&NodeId(1)];
    let deployment = Deployment::at_default_size(&mut world, partitions_per_task);
    world.client(deployment.producer).retention_period = ms(60_000);
    expect(&mut world, "the controller to learn of every machine", |world| {
        let catalog = world.client(controller).catalog();
        catalog.workers.len() == workers.len()
            && catalog.nodes.values().all(|node| !node.host.is_empty())
    })?;
    world.run_for(ms(500));
    let (now, plan) = (world.now(), deployment.job.plan.clone());
    let start =
        Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: false };
    world.client(controller).edit(now, &start);
    expect(&mut world, "every task to run", |world| {
        let running = |&worker: &_| {
            let reports: &WorkerProcess = world.client(worker);
            reports.reports.values().filter(|it| it.phase == Phase::Running).count()
        };
        workers.iter().map(running).sum::<usize>() == deployment.job.plan.tasks.len()
    })?;
    world.run_for(ms(300));
    let processes = agents.into_iter().zip(workers).map(|((id, agent), it)| (id, agent, it));
    Ok((world, deployment, processes.collect()))
}
