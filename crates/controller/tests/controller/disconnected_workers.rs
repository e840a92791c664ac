//! Workers that reach the controller, and say that they cannot reach some log node.

use tagline_log::{NodeId, ShardId};

use crate::world::{World, millis};

const MISSED: NodeId = NodeId(6);

#[test]
fn a_worker_has_no_tasks_for_as_long_as_it_misses_a_living_node() {
    let mut world = World::with_job(2, 4, 1);
    world.workers[0].missed_nodes.insert(MISSED);
    for time_ms in [3000, 100_000] {
        world.run(millis(time_ms));
        assert_eq!(world.loads(), [0, 4]);
    }
    world.workers[0].missed_nodes.clear();
    world.run(millis(10_000));
    assert_eq!(world.loads(), [2, 2]);
}

#[test]
fn nothing_moves_if_the_node_is_dead_or_every_worker_misses_it() {
    for is_dead in [false, true] {
        let mut world = World::with_job(2, 4, 1);
        world.run(millis(5000));
        let before = world.catalog.assignments.clone();
        world.live_nodes.retain(|&node, _| !(is_dead && node == MISSED));
        world.run(millis(2000));
        world.workers[0].missed_nodes.insert(MISSED);
        world.run(millis(500));
        world.workers[1].missed_nodes.extend((!is_dead).then_some(MISSED));
        world.run(millis(20_000));
        assert_eq!(world.catalog.assignments, before);
    }
}

/// The preferred leader of each data shard.
fn leaders(world: &World) -> Vec<NodeId> {
    let data = world.catalog.shards.iter().filter(|(shard, _)| **shard != ShardId::CONTROL);
    data.map(|(_, place)| place.replicas[0]).collect()
}

#[test]
fn leaders_leave_a_node_only_when_every_worker_misses_it_and_do_not_follow_a_flapping_link() {
    let mut world = World::with_job(2, 4, 1);
    world.run(millis(5000));
    let before = leaders(&world);
    world.workers[0].missed_nodes.insert(before[0]);
    world.run(millis(20_000));
    assert_eq!(leaders(&world), before);

    world.workers[1].missed_nodes.insert(before[0]);
    world.run(millis(10_000));
    let (after, version) = (leaders(&world), world.catalog.topology_version());
    assert!(!after.contains(&before[0]), "{after:?}");
    for is_cut in [false, true].repeat(5) {
        for worker in &mut world.workers {
            worker.missed_nodes = is_cut.then_some(before[0]).into_iter().collect();
        }
        world.run(millis(20_000));
        assert_eq!((world.catalog.topology_version(), world.loads()), (version, vec![2, 2]));
    }
}

#[test]
fn if_each_worker_misses_another_leader_one_of_them_is_freed_and_given_the_tasks() {
    let mut world = World::with_job(2, 4, 1);
    world.run(millis(5000));
    let before = leaders(&world);
    for (worker, &node) in world.workers.iter_mut().zip(&before) {
        worker.missed_nodes.insert(node);
    }
    world.run(millis(20_000));
    let loads = before[..2].iter().map(|it| if leaders(&world).contains(it) { 0 } else { 4 });
    assert_eq!(world.loads(), Vec::from_iter(loads));
}

#[test]
fn a_controller_that_workers_look_for_gives_up_its_leads_only_if_it_hears_none_of_them() {
    let mut world = World::with_job(2, 4, 1);
    let first = |world: &World| world.catalog.shards[&ShardId::CONTROL].replicas[0];
    let own = first(&world);
    for (at, stays) in [(0, true), (1, false)] {
        world.kill(at);
        for _ in 0..10 {
            world.controller.handle_sought(world.now, own, true);
            world.run(millis(1000));
        }
        assert_eq!((first(&world) == own, leaders(&world).contains(&own)), (stays, stays));
    }
}
