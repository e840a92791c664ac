//! Workers that reach the controller, and say that they cannot reach some log node.

use tagline_log::NodeId;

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
