//! Where the controller keeps replicas as log nodes join, die, return and are drained.

use std::collections::{BTreeMap, BTreeSet};

use tagline_control::{Catalog, Edit, Node};
use tagline_log::NodeId;

use crate::world::{World, millis};

fn replicas_per_node(catalog: &Catalog) -> Vec<usize> {
    let holds = |id| catalog.shards.values().filter(|it| it.holders().any(|it| it == id)).count();
    catalog.nodes.keys().copied().map(holds).collect()
}

fn assert_on_three_racks(catalog: &Catalog) {
    for place in catalog.shards.values() {
        let racks: BTreeSet<_> = place.replicas.iter().map(|id| &catalog.nodes[id].rack).collect();
        assert_eq!((racks.len(), place.holders().count()), (3, 3));
    }
}

#[test]
fn a_new_cluster_is_even_and_stays_as_it_is() {
    let mut world = World::new(0);
    world.run(millis(60_000));
    assert_on_three_racks(&world.catalog);
    assert_eq!(replicas_per_node(&world.catalog), [6; 6]);
    assert_eq!(world.catalog.topology_version(), 1);
}

#[test]
fn a_node_that_stays_dead_is_replaced_on_its_rack_and_used_again_when_it_returns() {
    let mut world = World::new(0);
    let node = world.live_nodes.remove(&NodeId(2)).unwrap();
    world.run(millis(29_000));
    assert_eq!(world.catalog.topology_version(), 1);
    world.run(millis(15_000));
    assert_on_three_racks(&world.catalog);
    assert_eq!(replicas_per_node(&world.catalog), [6, 0, 6, 6, 12, 6]);

    world.live_nodes.insert(NodeId(2), node);
    world.run(millis(30_000));
    assert_on_three_racks(&world.catalog);
    assert_eq!(replicas_per_node(&world.catalog), [6; 6]);
    let mut leads = BTreeMap::new();
    for place in world.catalog.shards.values().skip(1) {
        *leads.entry(place.replicas[0]).or_insert(0) += 1;
    }
    assert!(leads.len() == 6 && leads.values().all(|&count| count <= 2), "{leads:?}");
}

#[test]
fn a_long_pause_of_the_controller_kills_no_node() {
    let mut world = World::new(0);
    world.now += millis(600_000);
    world.run(millis(5000));
    assert_eq!(world.catalog.topology_version(), 1);
}

#[test]
fn a_shard_without_its_majority_is_left_for_its_replicas_to_return() {
    let mut world = World::new(0);
    let (shard, place) = world.catalog.shards.get_max().unwrap().clone();
    world.live_nodes.retain(|id, _| !place.replicas[..2].contains(id));
    world.run(millis(60_000));
    assert_eq!(world.catalog.shards[&shard], place);
}

#[test]
fn a_node_joins_only_under_an_id_and_an_address_of_its_own() {
    let mut world = World::new(0);
    assert!(world.edit(Edit::AddNode(NodeId(1), Node::at("host:7"))).is_err());
    assert!(world.edit(Edit::AddNode(NodeId(7), Node::at("host:1"))).is_err());
    assert!(world.edit(Edit::AddNode(NodeId(7), Node::at("host:7"))).is_ok());
    assert!(world.edit(Edit::AddNode(NodeId(7), Node::at("host:7"))).is_ok());
    assert_eq!(world.catalog.topology().nodes.len(), 7);
}

#[test]
fn nodes_can_be_drained_until_each_shard_needs_all_that_are_left() {
    let mut world = World::new(0);
    (1..=3).for_each(|id| _ = world.edit(Edit::Drain(id, true)).unwrap());
    assert!(world.edit(Edit::Drain(4, true)).is_err());
    world.run(millis(60_000));
    assert_on_three_racks(&world.catalog);
    assert_eq!(replicas_per_node(&world.catalog), [0, 0, 0, 12, 12, 12]);

    (1..=3).for_each(|id| _ = world.edit(Edit::Drain(id, false)).unwrap());
    world.run(millis(60_000));
    assert_eq!(replicas_per_node(&world.catalog), [6; 6]);
}
