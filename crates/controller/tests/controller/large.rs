//! A controller of a thousand log nodes.

use std::collections::BTreeSet;

use tagline_controller::Asker;
use tagline_log::{NodeId, Placement};
use tagline_metadata::protocol::{NodeHeartbeat, encode};
use tagline_metadata::{Catalog, Edit};

use crate::world::{World, millis, plan};

/// Each node has about three replicas.
fn thousand_nodes() -> World {
    let mut world = World::founded(999, 998, 0);
    world.run(millis(10_000));
    world
}

fn holders(catalog: &Catalog) -> BTreeSet<NodeId> {
    catalog.shards.values().flat_map(|place| place.holders()).collect()
}

/// How many seconds pass until these nodes have no replicas. Copying takes no time here.
fn seconds_to_empty(world: &mut World, nodes: &BTreeSet<NodeId>) -> usize {
    let is_empty = |_: &usize| {
        world.run(millis(1000));
        holders(&world.catalog).is_disjoint(nodes)
    };
    (1..1000).find(is_empty).expect("they are emptied")
}

fn a_tenth() -> BTreeSet<NodeId> {
    (1..=100).map(|number| NodeId(9 * number)).collect()
}

#[test]
fn the_replicas_of_a_hundred_dead_nodes_are_all_replaced_at_once() {
    let (mut world, dead) = (thousand_nodes(), a_tenth());
    world.live_nodes.retain(|id, _| !dead.contains(id));
    let seconds = seconds_to_empty(&mut world, &dead);
    assert!(seconds <= 32, "{seconds} s, of which 30 are waiting");
}

#[test]
fn a_hundred_nodes_are_drained_side_by_side_but_no_other_node_is_in_two_moves() {
    let (mut world, drained) = (thousand_nodes(), a_tenth());
    drained.iter().for_each(|id| _ = world.edit(Edit::Drain(id.0, true)).unwrap());
    world.is_copying = true;
    world.run(millis(3000));
    let moving = world.catalog.shards.values().filter(|place| !place.leaving.is_empty());
    let nodes = Vec::from_iter(moving.flat_map(|place| &place.replicas));
    assert!(nodes.len() >= 3 * 50 && BTreeSet::from_iter(&nodes).len() == nodes.len());

    world.is_copying = false;
    let seconds = seconds_to_empty(&mut world, &drained);
    assert!(seconds <= 10, "{seconds} s");
}

#[test]
fn a_thousand_machines_fill_little_of_the_catalog_and_a_new_controller_does_not_send_it_again() {
    let mut world = World::founded(999, 998, 1000);
    world.start(plan(4000, 1)).unwrap();
    world.run(millis(5000));
    let bytes = encode(&world.catalog).len();
    assert!(world.catalog.assignments.len() == 4000 && bytes < 512 << 10, "{bytes} bytes");

    let before = world.log.len();
    world.replace_controller();
    world.run(millis(2000));
    let written: usize = world.log[before..].iter().map(|draft| draft.data.len()).sum();
    assert!(written < 1000, "{written} of {bytes} bytes");
}

#[test]
fn workers_that_join_a_large_cluster_one_after_another_share_entries_of_the_catalog() {
    let mut world = thousand_nodes();
    let before = world.log.len();
    for _ in 0..200 {
        world.add_worker();
        world.run(millis(25));
    }
    world.run(millis(2100));
    let entries = world.log.len() - before;
    assert!(world.catalog.workers.len() == 200 && entries <= 5, "{entries} entries");
}

#[test]
fn a_move_is_not_ended_by_a_leader_that_has_not_heard_of_it() {
    let mut world = World::new(0);
    let before = world.catalog.topology_version();
    world.edit(Edit::Drain(2, true)).unwrap();
    let is_moving = |place: &Placement| !place.leaving.is_empty();
    world.is_copying = true;
    world.run(millis(1000));
    let (shard, place) =
        world.catalog.shards.clone().into_iter().find(|it| is_moving(&it.1)).unwrap();
    let (id, voters) = (place.replicas[0], vec![(shard, place.replicas)]);
    let beat = NodeHeartbeat {
        milestones: Vec::new(),
        has_stalled_copy: false,
        id,
        node: world.live_nodes[&id].clone(),
        topology_version: before,
        voters,
        symptom: None,
        led: vec![(shard, 3)],
    };
    world.controller.handle_node(world.now, Asker(0), &beat);
    assert!(world.controller.poll_draft().is_none());
}

#[test]
fn a_second_process_with_a_nodes_id_does_not_take_its_place_in_the_catalog() {
    let (mut world, id) = (World::new(0), tagline_log::NodeId(2));
    world.run(millis(1000));
    let listed = world.catalog.nodes[&id].clone();
    world.live_nodes.get_mut(&id).unwrap().address = "elsewhere:9092".into();
    world.run(millis(1000));
    assert_eq!(world.catalog.nodes[&id], listed);
}
