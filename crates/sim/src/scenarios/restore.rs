//! A run in which all nodes are restored from one backup, and a disk of the undone history comes back.
//!
//! Random faults go on throughout. The clients of the time that is undone keep a history of their
//! own, so the checkers demand that all else is kept, and that nothing of theirs is ever read.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_log::{NodeId, ProducerSequence, ReplicaStatus, Tag};
use tagline_store::DiskSnapshot;

use crate::final_check::expect;
use crate::nemesis::Nemesis;
use crate::operator::Harm;
use crate::run::has_read_all;
use crate::workload::Workload;
use crate::{Breach, ClientId, RecordingClient, SharedHistory, Stop, World, audit, ms};

const PROBE_SPACE: u32 = 98;

pub(crate) fn play(world: &mut World, history: &SharedHistory) -> Result<(), Breach> {
    let mut nemesis = Nemesis::new(world);
    history.borrow_mut().clocks_were_wild = nemesis.bad_clock.is_none();
    run_and_kill_clients(world, &mut nemesis, history);
    nemesis.calm_down(world)?;

    let (operator, version) = (nemesis.operator.clone(), world.topology().version);
    let nodes = Vec::from_iter(operator.survivors(world));
    if world.rng.random() {
        nodes.iter().for_each(|&node| world.stop(node, Stop::Kill));
    }
    let backup = BTreeMap::from_iter(nodes.iter().map(|&it| (it, world.disk(it).snapshot())));

    run_and_kill_clients(world, &mut nemesis, &SharedHistory::default());
    let is_sound = |node: &NodeId| nemesis.operator.harmed.get(node) != Some(&Harm::Rotten);
    let node = nodes.iter().copied().filter(is_sound).choose(&mut world.rng);
    let undone = node.map(|node| (node, world.disk(node).snapshot()));
    nemesis.calm_down(world)?;

    world.mark(nodes[0], "all nodes restored", "");
    nodes.iter().for_each(|&node| world.stop(node, Stop::Kill));
    // One that named a recovery of the undone history would stop the restored nodes. No TCP connection outlives both its ends.
    world.lose_envelopes();
    world.undo_topologies_after(version);
    nemesis.start_over(operator);
    for (&node, disk) in &backup {
        world.disk(node).restore(disk);
        world.start(node).expect("a backup can be used");
        world.offer_topology(node);
    }
    nemesis.calm_down(world)?;
    write_to_every_shard(world, history)?;
    go_on(world, &mut nemesis, history, undone)
}

fn launch_clients(world: &mut World, history: &SharedHistory) -> [ClientId<Workload>; 2] {
    [(); 2].map(|()| world.launch(|it, seed| Workload::new(history, it, seed, false)))
}

fn run_and_kill_clients(world: &mut World, nemesis: &mut Nemesis, history: &SharedHistory) {
    let clients = launch_clients(world, history);
    let end = world.now() + world.up_to(ms(2500));
    while world.now() < end {
        nemesis.torment(world);
    }
    clients.into_iter().for_each(|client| world.kill(client));
}

/// Until a shard has gone on from the backup, a later disk is simply the best that it has.
fn write_to_every_shard(world: &mut World, history: &SharedHistory) -> Result<(), Breach> {
    let user = world.launch(|topology, seed| RecordingClient::new(history, topology, seed));
    for shard in Vec::from_iter(world.topology().shards.keys().copied()) {
        let serial = ProducerSequence { source: 0, epoch: 0, first: 0, owner: 0 };
        world.client(user).publish(&[((Tag::local(shard, PROBE_SPACE, 0), 1, 0), Some(serial))]);
    }
    expect(world, "the restored shards to take a record", |world| world.client(user).is_settled())
}

/// The time after the restore, in which the `undone` disk comes back as soon as its node can be spared.
fn go_on(
    world: &mut World,
    nemesis: &mut Nemesis,
    history: &SharedHistory,
    mut undone: Option<(NodeId, DiskSnapshot)>,
) -> Result<(), Breach> {
    let clients = launch_clients(world, history);
    let (due, end) = (world.now() + world.up_to(ms(1000)), world.now() + ms(3000));
    let mut returned = None;
    while world.now() < end {
        nemesis.torment(world);
        let may_return = |&mut (node, _): &mut (NodeId, _)| {
            world.now() >= due
                && nemesis.operator.survivors(world).any(|survivor| survivor == node)
                && nemesis.may_harm(world, node, Harm::Rotten)
        };
        if let Some((node, disk)) = undone.take_if(may_return) {
            world.stop(node, Stop::Kill);
            world.mark(node, "fault: a disk of the undone history is back", "");
            world.disk(node).restore(&disk);
            returned = Some(node);
        }
    }
    clients.iter().for_each(|&client| world.client(client).wind_down());
    // A disk that has nothing but the shared past must catch up by itself.
    nemesis.calm_down_with(world, |nemesis, world| {
        if let Some(node) = returned.take_if(|&mut node| is_refused(world, node)) {
            nemesis.wipe(world, node);
        }
    })?;
    expect(world, "every append and call to be answered", |world| {
        clients.iter().all(|&client| world.client(client).user.is_settled())
    })?;
    audit(world, history)?;
    expect(world, "every reader to reach the end", |world| {
        clients.iter().all(|&client| has_read_all(world.client(client), &history.borrow()))
    })
}

/// Whether an operator would be told to empty the node's folder.
fn is_refused(world: &World, node: NodeId) -> bool {
    // The audit takes a replica that has been mended for a sign of a bug.
    let is_foreign = |it: &ReplicaStatus| !it.conflicts_with.is_empty() || it.mends > 0;
    world.node(node).is_some_and(|node| {
        node.topology().conflicts_with(world.topology())
            || node.status().replicas.iter().any(is_foreign)
    })
}
