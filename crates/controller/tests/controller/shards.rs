//! Where the controller keeps replicas as log nodes join, die, return and are drained.

use std::collections::{BTreeMap, BTreeSet};

use tagline_controller::{InitialNode, default_shards, genesis};
use tagline_log::{NodeId, ShardId};
use tagline_metadata::{Catalog, Edit, Node, Setting};

use crate::world::{World, millis};

fn replicas_per_node(catalog: &Catalog) -> Vec<usize> {
    let holds = |id| catalog.shards.values().filter(|it| it.holders().any(|it| it == id)).count();
    catalog.nodes.keys().copied().map(holds).collect()
}

/// Eleven shards of three replicas and one of five, on six nodes.
fn assert_even(catalog: &Catalog) {
    let mut counts = replicas_per_node(catalog);
    counts.sort_unstable();
    assert_eq!(counts, [6, 6, 6, 6, 7, 7]);
}

fn assert_on_three_racks(catalog: &Catalog) {
    let usable = catalog.nodes.len() - catalog.draining.len();
    for (&shard, place) in &catalog.shards {
        let racks: BTreeSet<_> = place.replicas.iter().map(|id| &catalog.nodes[id].rack).collect();
        let replicas = if shard == ShardId::CONTROL && usable >= 5 { 5 } else { 3 };
        assert_eq!((racks.len(), place.holders().count()), (3, replicas));
    }
}

#[test]
fn a_new_cluster_is_even_and_stays_as_it_is() {
    let mut world = World::new(0);
    world.run(millis(60_000));
    assert_on_three_racks(&world.catalog);
    assert_even(&world.catalog);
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
    assert_eq!(replicas_per_node(&world.catalog), [7, 0, 6, 6, 12, 7]);

    world.live_nodes.insert(NodeId(2), node);
    world.run(millis(30_000));
    assert_on_three_racks(&world.catalog);
    assert_even(&world.catalog);
    let mut leads = BTreeMap::new();
    for place in world.catalog.shards.values().skip(1) {
        *leads.entry(place.replicas[0]).or_insert(0) += 1;
    }
    assert!(leads.len() == 6 && leads.values().all(|&count| count <= 2), "{leads:?}");
}

#[test]
fn a_drained_node_that_is_down_is_replaced_before_it_counts_as_dead() {
    let mut world = World::new(0);
    world.live_nodes.remove(&NodeId(2));
    world.edit(Edit::Drain(2, true)).unwrap();
    world.run(millis(15_000));
    assert_eq!(replicas_per_node(&world.catalog)[1], 0);
}

#[test]
fn a_spare_that_runs_out_of_room_gives_way_to_another_and_is_not_tried_again_at_once() {
    let mut world = World::new(0);
    let small = world.live_nodes.remove(&NodeId(2)).unwrap();
    world.run(millis(29_000));
    world.small_node = Some(NodeId(7));
    let small = Node { address: "small:9092".into(), ..small };
    world.edit(Edit::AddNode(NodeId(7), small.clone())).unwrap();
    world.live_nodes.insert(NodeId(7), small);
    world.run(millis(30_000));
    assert_eq!(replicas_per_node(&world.catalog), [7, 0, 6, 6, 12, 7, 0]);
    let version = world.catalog.topology_version();
    world.run(millis(60_000));
    assert_eq!(world.catalog.topology_version(), version);
}

#[test]
fn a_full_spare_gives_way_although_its_shard_has_got_another_newcomer_since() {
    let mut world = World::new(0);
    world.edit(Edit::Configure(vec![Setting::Replicas(5)])).unwrap();
    world.run(millis(60_000));
    let dead = [1, 2].map(|id| world.live_nodes.remove(&NodeId(id)).unwrap());
    world.is_copying = true;
    for (id, like) in [(7, 0), (8, 1), (9, 0)] {
        let node = Node { address: format!("spare:{id}"), ..dead[like].clone() };
        world.edit(Edit::AddNode(NodeId(id), node.clone())).unwrap();
        world.live_nodes.insert(NodeId(id), node);
    }
    world.run(millis(40_000));
    (world.is_copying, world.small_node) = (false, Some(NodeId(7)));
    world.run(millis(30_000));
    assert_eq!(replicas_per_node(&world.catalog)[6], 0);
}

#[test]
fn a_full_node_keeps_its_whole_replicas_of_shards_that_are_healing() {
    let mut world = World::new(0);
    let held = |world: &World| {
        let shards = world.catalog.shards.iter();
        Vec::from_iter(shards.filter(|it| it.1.replicas.contains(&NodeId(1))).map(|it| *it.0))
    };
    world.run(millis(1000));
    let before = held(&world);
    world.live_nodes.remove(&NodeId(2));
    world.is_copying = true;
    world.run(millis(35_000));
    assert!(before.iter().any(|it| !world.catalog.shards[it].leaving.is_empty()));
    world.small_node = Some(NodeId(1));
    world.run(millis(10_000));
    assert_eq!(held(&world), before);
}

#[test]
fn a_shard_that_was_widened_onto_a_full_spare_gets_another() {
    let mut world = World::new(0);
    world.run(millis(1000));
    world.is_copying = true;
    let small = Node { address: "small:9092".into(), ..world.live_nodes[&NodeId(2)].clone() };
    world.edit(Edit::AddNode(NodeId(7), small.clone())).unwrap();
    world.edit(Edit::Drain(7, true)).unwrap();
    world.live_nodes.insert(NodeId(7), small);
    world.run(millis(1000));
    world.edit(Edit::Drain(7, false)).unwrap();
    world.edit(Edit::Configure(vec![Setting::Replicas(5)])).unwrap();
    world.run(millis(1000));
    let mut places = world.catalog.shards.values();
    assert!(places.any(|it| it.leaving.is_empty() && it.replicas.contains(&NodeId(7))));
    (world.is_copying, world.small_node) = (false, Some(NodeId(7)));
    world.run(millis(60_000));
    assert_eq!(replicas_per_node(&world.catalog)[6], 0);
    assert!(world.catalog.shards.values().all(|it| it.replicas.len() == 5));
}

/// The lost rack may return at any moment. If another dies just then, only that one is down.
#[test]
fn healing_after_a_racks_loss_leaves_no_majority_on_one_rack() {
    let mut world = World::new(0);
    assert_on_three_racks(&world.catalog);
    world.live_nodes.retain(|_, node| node.rack != "rack-0");
    world.run(millis(60_000));

    let Catalog { nodes, shards, .. } = &world.catalog;
    assert!(shards.values().all(|place| place.leaving.is_empty()), "a move has not ended");
    let exposed = shards.iter().filter(|(_, place)| {
        let held_by = |rack| place.replicas.iter().filter(|&id| nodes[id].rack == rack).count();
        ["rack-1", "rack-2"].into_iter().any(|rack| held_by(rack) > place.replicas.len() / 2)
    });
    let exposed = Vec::from_iter(exposed.map(|(shard, _)| shard.0));
    assert!(exposed.is_empty(), "one rack holds a majority of these shards: {exposed:?}");
}

#[test]
fn a_lost_rack_is_healed_onto_the_other_two_once_its_nodes_are_drained() {
    let mut world = World::new(0);
    world.live_nodes.retain(|_, node| node.rack != "rack-0");
    [3, 6].into_iter().for_each(|id| _ = world.edit(Edit::Drain(id, true)).unwrap());
    world.run(millis(60_000));
    let counts = replicas_per_node(&world.catalog);
    assert_eq!((counts[2], counts[5], counts.iter().sum()), (0, 0, 12 * 3));
}

#[test]
fn shards_go_from_three_replicas_to_five_and_back_with_a_minority_on_each_rack() {
    let mut world = World::new(0);
    world.edit(Edit::Configure(vec![Setting::Replicas(5)])).unwrap();
    world.run(millis(60_000));
    let Catalog { nodes, shards, .. } = &world.catalog;
    for place in shards.values() {
        let mates =
            |id| place.replicas.iter().filter(|&it| nodes[it].rack == nodes[id].rack).count();
        assert!(place.replicas.len() == 5 && place.replicas.iter().all(|id| mates(id) <= 2));
    }
    assert_eq!(replicas_per_node(&world.catalog), [10; 6]);

    world.edit(Edit::Configure(vec![Setting::Replicas(3)])).unwrap();
    world.run(millis(60_000));
    assert_on_three_racks(&world.catalog);
    assert_even(&world.catalog);
}

#[test]
fn a_number_of_replicas_that_cannot_be_had_is_refused() {
    let mut world = World::founded(4, 4, 0);
    let refusal = |world: &mut World, count| {
        world.edit(Edit::Configure(vec![Setting::Replicas(count)])).unwrap_err().to_string()
    };
    assert!([0, 1, 4, 7].iter().all(|&it| refusal(&mut world, it).contains("only from 3")));
    assert!(refusal(&mut world, 5).contains("need 5 log nodes"));
    let third_on_its_rack = Node { rack: "rack-1".into(), ..Node::at("host:5") };
    world.edit(Edit::AddNode(NodeId(5), third_on_its_rack)).unwrap();
    assert!(refusal(&mut world, 5).contains("one rack would hold over 2"));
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
    assert_even(&world.catalog);
}

#[test]
fn the_control_shard_has_five_replicas_only_while_five_nodes_live() {
    let mut world = World::new(0);
    let holders = |world: &World| world.catalog.shards[&ShardId::CONTROL].holders().count();
    let dead = [NodeId(2), NodeId(3)].map(|id| (id, world.live_nodes.remove(&id).unwrap()));
    world.run(millis(60_000));
    assert_eq!(holders(&world), 3);
    world.live_nodes.extend(dead);
    world.run(millis(60_000));
    assert_eq!(holders(&world), 5);
}

#[test]
fn the_control_shard_stays_at_three_where_five_would_put_a_majority_on_one_rack() {
    let control = |racks: &str| {
        let founder = |(id, rack)| format!("{id}=host:{id}@{rack}").parse().unwrap();
        let founders = Vec::from_iter((1..).zip(racks.chars()).map(founder));
        genesis(&founders, 4, 3).unwrap().shards[&ShardId::CONTROL].replicas.len()
    };
    assert_eq!(["aaabc", "aabbc", "aaaaa", "abcd"].map(control), [3, 5, 5, 3]);
}

#[test]
fn by_default_a_node_of_a_large_cluster_has_one_replica_and_the_leaders_are_on_all_racks() {
    for nodes in [389_u32, 1000] {
        // Each rack's nodes are numbered in a row.
        let rack = |id: u32| (id - 1) * 8 / nodes;
        let founder = |id| format!("{id}=host:{id}@{}", rack(id)).parse().unwrap();
        let founders: Vec<InitialNode> = (1..=nodes).map(founder).collect();
        let topology = genesis(&founders, default_shards(founders.len()), 3).unwrap();
        let (mut holders, mut leaders_on_rack) = (BTreeSet::new(), [0; 8]);
        for place in topology.shards.values() {
            let racks = BTreeSet::from_iter(place.replicas.iter().map(|node| rack(node.0)));
            assert_eq!(racks.len(), place.replicas.len());
            assert!(place.replicas.iter().all(|&node| holders.insert(node)), "{nodes} nodes");
            leaders_on_rack[rack(place.replicas[0].0) as usize] += 1;
        }
        leaders_on_rack.sort_unstable();
        assert!(
            leaders_on_rack[7] - leaders_on_rack[0] <= 1 && holders.len() + 4 >= founders.len()
        );
    }
}

#[test]
fn by_default_every_node_of_up_to_128_is_preferred_as_a_leader_so_that_its_machine_runs_tasks() {
    for nodes in [3_u32, 8, 33, 50, 64, 65, 100, 128] {
        let founder = |id| format!("{id}=host:{id}@{}", id % 4).parse().unwrap();
        let founders: Vec<InitialNode> = (1..=nodes).map(founder).collect();
        let topology = genesis(&founders, default_shards(founders.len()), 3).unwrap();
        let leaders = topology.shards.values().skip(1).map(|place| place.replicas[0]);
        assert_eq!(BTreeSet::from_iter(leaders).len(), founders.len());
    }
}

#[test]
fn where_every_node_leads_each_has_three_data_replicas() {
    for (nodes, racks) in [(6, 3), (8, 4), (12, 3), (12, 4), (24, 4), (32, 4)] {
        let founder = |id| format!("{id}=host:{id}@{}", id % racks).parse().unwrap();
        let topology = genesis(&Vec::from_iter((1..=nodes).map(founder)), nodes, 3).unwrap();
        let replicas = || topology.shards.values().skip(1).flat_map(|place| &place.replicas);
        let count = |node| replicas().filter(|&it| it == node).count();
        let counts = Vec::from_iter(topology.nodes.keys().map(count));
        assert_eq!(counts, vec![3; nodes.into()], "{racks} racks");
    }
}

#[test]
fn by_default_the_leads_of_a_lost_rack_or_node_are_shared_out() {
    for (nodes, racks) in
        [(8, 4), (12, 3), (12, 4), (30, 5), (32, 4), (64, 4), (10, 3), (11, 4), (9, 1)]
    {
        let rack = |id: NodeId| id.0 % racks;
        let founder = |id| format!("{id}=host:{id}@{}", id % racks).parse().unwrap();
        let founders: Vec<InitialNode> = (1..=nodes).map(founder).collect();
        let topology = genesis(&founders, default_shards(founders.len()), 3).unwrap();
        // A job's first stage gets three quarters of the shards, and nearly all of the bytes.
        let first_stage = || topology.shards.values().skip(1).take(3 * founders.len());
        let most_leads = |is_lost: &dyn Fn(NodeId) -> bool| {
            let leaders = first_stage().map(|it| it.replicas.iter().find(|&&id| !is_lost(id)));
            let leads = |node| leaders.clone().filter(|&it| it == Some(node)).count();
            topology.nodes.keys().map(leads).max().unwrap()
        };
        assert_eq!(most_leads(&|_| false), 3);
        for &lost in topology.nodes.keys() {
            let shape = format!("node {lost} of {nodes} on {racks} racks");
            assert_eq!(most_leads(&|id| id == lost), 4, "{shape}");
            if racks > 1 {
                let most = if racks > 3 && nodes % racks == 0 { 4 } else { 6 };
                assert!(most_leads(&|id| rack(id) == rack(lost)) <= most, "{shape}");
            }
        }
    }
}

/// A node sends this edit at each start at which the topology does not list it.
#[test]
fn a_removed_node_that_is_switched_on_cannot_enrol_itself_again() {
    let mut world = World::new(0);
    let enrolment = || Edit::AddNode(NodeId(77), Node::at("host:77"));
    world.edit(enrolment()).unwrap();
    world.edit(Edit::Forget(77)).unwrap();
    assert!(world.edit(enrolment()).is_err(), "the removed node is a member again");
}

#[test]
fn replicas_count_as_being_placed_from_the_moment_that_more_are_asked_for() {
    let mut world = World::new(0);
    world.run(millis(60_000));
    assert!(!world.controller.is_placing());
    world.edit(Edit::Configure(vec![Setting::Replicas(5)])).unwrap();
    for _ in 0..40 {
        world.run(millis(25));
        let is_done = world.catalog.shards.values().all(|place| place.replicas.len() == 5);
        assert!(is_done || world.controller.is_placing());
    }
}
