//! No rack gets a majority of a shard while the cluster has racks enough.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::{NodeId, ShardId};
use tagline_metadata::{Catalog, Edit, Setting};

use crate::world::{World, millis};

fn count_by_rack(catalog: &Catalog, nodes: impl Iterator<Item = NodeId>) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|id| *counts.entry(&catalog.nodes[&id].rack).or_default() += 1);
    counts.into_values().collect()
}

/// The shards that have a majority on one rack.
fn exposed(catalog: &Catalog) -> BTreeSet<ShardId> {
    let is_exposed = |nodes: &[NodeId]| {
        count_by_rack(catalog, nodes.iter().copied()).iter().any(|&it| it > nodes.len() / 2)
    };
    catalog.shards.iter().filter(|it| is_exposed(&it.1.replicas)).map(|it| *it.0).collect()
}

/// Whether the nodes that are not drained could hold the shard with a minority on each rack.
fn racks_suffice(catalog: &Catalog, shard: ShardId) -> bool {
    let replicas = catalog.shards[&shard].replicas.len();
    let nodes = catalog.nodes.keys().copied().filter(|id| !catalog.draining.contains(&id.0));
    count_by_rack(catalog, nodes).iter().map(|&it| it.min(replicas / 2)).sum::<usize>() >= replicas
}

/// A cluster whose last node has been dead for long enough to have lost its replicas.
fn without_last_node(racks: &[u32]) -> (World, impl FnOnce(&mut World) + use<>) {
    let (mut world, id) = (World::on_racks(racks, 4, 0), NodeId(racks.len() as u32));
    let node = world.live_nodes.remove(&id).unwrap();
    world.run(millis(60_000));
    assert_eq!(world.catalog.burden(id.0), 0);
    (world, move |world| {
        world.live_nodes.insert(id, node);
        world.run(millis(30_000));
    })
}

#[test]
fn a_drain_waits_for_the_only_spare_of_its_rack() {
    let (mut world, revive) = without_last_node(&[0, 0, 1, 1, 2, 2]);
    world.edit(Edit::Drain(5, true)).unwrap();
    world.run(millis(60_000));
    assert_eq!(exposed(&world.catalog), [].into());
    revive(&mut world);
    assert_eq!((exposed(&world.catalog), world.catalog.burden(5)), ([].into(), 0));
}

#[test]
fn a_drain_stops_waiting_for_a_dead_spare_that_is_drained_too() {
    let (mut world, _) = without_last_node(&[0, 0, 1, 1, 2, 2]);
    [5, 6].into_iter().for_each(|id| _ = world.edit(Edit::Drain(id, true)).unwrap());
    world.run(millis(30_000));
    assert_eq!(world.catalog.burden(5), 0);
}

#[test]
fn the_nodes_of_a_lost_rack_can_be_drained_one_after_the_other() {
    let mut world = World::new(0);
    world.live_nodes.retain(|_, node| node.rack != "rack-0");
    for id in [3, 6] {
        world.edit(Edit::Drain(id, true)).unwrap();
        world.run(millis(40_000));
        assert_eq!(world.catalog.burden(id), 0);
    }
}

#[test]
fn the_first_drain_of_a_lost_rack_ends_although_the_control_shard_must_shrink() {
    let mut world = World::on_racks(&[0, 0, 1, 1, 2, 2], 4, 0);
    world.run(millis(30_000));
    let control = world.catalog.shards[&ShardId::CONTROL].replicas.clone();
    let spare = (1..=6).map(NodeId).find(|id| !control.contains(id)).unwrap();
    let rack = world.catalog.nodes[&spare].rack.clone();
    let holder = control.iter().find(|&id| world.catalog.nodes[id].rack == rack).unwrap().0;
    world.live_nodes.retain(|_, node| node.rack != rack);
    world.run(millis(60_000));
    world.edit(Edit::Drain(holder, true)).unwrap();
    world.run(millis(40_000));
    assert_eq!(world.catalog.burden(holder), 0);
}

#[test]
fn each_drain_of_a_lost_rack_ends_whenever_it_begins() {
    let layouts: [&[u32]; 3] =
        [&[1, 2, 0, 1, 2], &[1, 2, 0, 1, 2, 0], &[0, 0, 0, 1, 1, 1, 2, 2, 2]];
    for (racks, delay_ms) in layouts.into_iter().flat_map(|it| [(it, 0), (it, 60_000)]) {
        for first in 1..=racks.len() as u32 {
            let mut world = World::on_racks(racks, 3, 0);
            world.run(millis(30_000));
            let rack = world.catalog.nodes[&NodeId(first)].rack.clone();
            world.live_nodes.retain(|_, node| node.rack != rack);
            world.run(millis(delay_ms));
            let mates =
                world.catalog.nodes.iter().filter(|it| it.1.rack == rack && it.0.0 != first);
            for id in Vec::from_iter([first].into_iter().chain(mates.map(|it| it.0.0))) {
                // A node that has only just died passes for alive, and may then be refused.
                if world.edit(Edit::Drain(id, true)).is_err() {
                    assert_eq!(delay_ms, 0);
                    world.run(millis(10_000));
                    world.edit(Edit::Drain(id, true)).unwrap();
                }
                world.run(millis(90_000));
                assert_eq!(
                    world.catalog.burden(id),
                    0,
                    "{racks:?}, {delay_ms} ms, from {first}, node {id}"
                );
            }
        }
    }
}

#[test]
fn a_drained_node_that_is_down_waits_for_a_spare_of_its_rack_that_only_restarts() {
    let mut world = World::new(0);
    let spare = world.live_nodes[&NodeId(6)].clone();
    world.live_nodes.retain(|_, node| node.rack != "rack-0");
    world.edit(Edit::Drain(3, true)).unwrap();
    world.run(millis(10_000));
    assert_eq!(exposed(&world.catalog), [].into());
    world.live_nodes.insert(NodeId(6), spare);
    world.run(millis(10_000));
    assert_eq!((exposed(&world.catalog), world.catalog.burden(3)), ([].into(), 0));
}

#[test]
fn going_to_five_replicas_waits_for_the_node_without_which_a_rack_would_get_three() {
    let (mut world, revive) = without_last_node(&[0, 0, 0, 1, 2, 2]);
    world.edit(Edit::Configure(vec![Setting::Replicas(5)])).unwrap();
    world.run(millis(60_000));
    assert_eq!(exposed(&world.catalog), [].into());
    revive(&mut world);
    assert_eq!(exposed(&world.catalog), [].into());
    assert!(world.catalog.shards.values().all(|it| it.replicas.len() == 5));
}

#[test]
fn no_shard_is_added_on_two_racks_while_the_third_is_down_and_not_drained() {
    let mut world = World::new(0);
    let addition = || Edit::AddShard([1, 2, 4, 5].map(NodeId).into());
    assert!(world.edit(addition()).unwrap_err().to_string().contains("one rack would hold most"));
    [3, 6].into_iter().for_each(|id| _ = world.edit(Edit::Drain(id, true)).unwrap());
    world.edit(addition()).unwrap();
}

fn five_replicas_on_unequal_racks() -> World {
    let mut world = World::on_racks(&[0, 0, 0, 1, 1, 2], 6, 0);
    world.edit(Edit::Configure(vec![Setting::Replicas(5)])).unwrap();
    world.run(millis(30_000));
    world
}

#[test]
fn a_drain_that_would_put_three_of_five_replicas_on_one_of_three_racks_needs_a_dead_node() {
    let mut world = five_replicas_on_unequal_racks();
    assert!(world.edit(Edit::Drain(4, true)).unwrap_err().to_string().contains("would hold most"));
    world.live_nodes.remove(&NodeId(4));
    world.run(millis(3000));
    world.edit(Edit::Drain(4, true)).unwrap();
    world.run(millis(10_000));
    assert_eq!(world.catalog.burden(4), 0);
}

#[test]
fn a_dead_replica_that_must_wait_for_its_rack_does_not_keep_another_from_being_rebuilt() {
    let mut world = five_replicas_on_unequal_racks();
    world.live_nodes.retain(|id, _| ![1, 6].contains(&id.0));
    world.run(millis(60_000));
    assert_eq!((exposed(&world.catalog), world.catalog.burden(1)), ([].into(), 0));
}

/// Nodes die and return while an operator drains them, adds shards and changes the number of replicas.
fn play(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (nodes, racks) = (rng.random_range(4..=9), rng.random_range(3..=4));
    let racks = Vec::from_iter((0..nodes).map(|_| rng.random_range(0..racks)));
    let mut world = World::on_racks(&racks, 3, 0);
    let all = world.live_nodes.clone();
    for _ in 0..20 {
        let (mut before, id) = (world.catalog.clone(), NodeId(rng.random_range(1..=nodes)));
        match rng.random_range(0..10) {
            0 | 1 => _ = world.live_nodes.remove(&id),
            2..=4 => _ = world.live_nodes.insert(id, all[&id].clone()),
            5 | 6 => _ = world.edit(Edit::Drain(id.0, !before.draining.contains(&id.0))),
            7 => _ = world.edit(Edit::AddShard(world.live_nodes.keys().copied().collect())),
            8 => {
                let replicas = if before.data_replicas() == 3 { 5 } else { 3 };
                _ = world.edit(Edit::Configure(vec![Setting::Replicas(replicas)]));
            }
            _ => world.is_copying = !world.is_copying,
        }
        for _ in 0..[1, 8, 80][rng.random_range(0..3)] {
            world.run(millis(500));
            // An operator who drains a node that is down has accepted that, for each shard that the node has yet to leave.
            let is_given_up = |id: &NodeId| {
                world.catalog.draining.contains(&id.0) && !world.live_nodes.contains_key(id)
            };
            for &shard in exposed(&world.catalog).difference(&exposed(&before)) {
                let (old, new) = (before.shards.get(&shard), &world.catalog.shards[&shard]);
                let is_excused = old.is_some_and(|it| it.holders().any(|id| is_given_up(&id)))
                    || !racks_suffice(&world.catalog, shard);
                assert!(is_excused, "seed {seed}: {old:?} became {new:?} on racks {racks:?}");
            }
            before = world.catalog.clone();
        }
    }
    (world.live_nodes, world.is_copying) = (all, false);
    world.run(millis(60_000));
    let catalog = &world.catalog;
    assert!(exposed(catalog).iter().all(|&it| !racks_suffice(catalog, it)), "seed {seed}");
    assert!(catalog.draining.iter().all(|&id| catalog.burden(id) == 0), "seed {seed}");
    let mut data = catalog.shards.values().skip(1);
    assert!(data.all(|it| it.holders().count() == catalog.data_replicas()), "seed {seed}");
}

#[test]
fn no_mix_of_faults_and_commands_gives_a_rack_a_needless_majority_and_every_move_ends() {
    (0..300).for_each(play);
}
