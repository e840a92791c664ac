//! Tasks with much state are taken over by many workers at once, and return to their leader's machine later.

use tagline_log::ShardId;

use crate::world::{Usage, World, millis, plan};

const TASKS_A_SHARD: usize = 8;

/// A worker beside each of 15 nodes. Shard `s` of 4 is led by the machine of worker `s`.
fn cells(usage: Usage) -> World {
    let mut world = World::founded(15, 4, 0);
    for at in 0..15 {
        world.add_worker();
        let worker = &mut world.workers[at].worker;
        (worker.host, worker.rack) = (format!("host-{}", at + 1), format!("rack-{}", (at + 1) % 3));
    }
    let mut plan = plan(4 * TASKS_A_SHARD as u32, 0);
    plan.tasks.iter_mut().zip((1..=4).cycle()).for_each(|(task, home)| task.home = ShardId(home));
    world.usage = Some(usage);
    world.start(plan).unwrap();
    world.run(millis(10_000));
    assert_eq!(world.loads()[1..5], [TASKS_A_SHARD; 4]);
    world
}

fn count_busy(world: &World) -> usize {
    world.loads().into_iter().filter(|&tasks| tasks > 0).count()
}

#[test]
fn the_large_tasks_of_a_dead_worker_are_spread_out_and_gathered_again_later() {
    let mut world = cells(|_, _| (50, 50 << 20));
    world.kill(1);
    world.run(millis(500));
    assert_eq!(count_busy(&world), 3 + TASKS_A_SHARD);
    world.run(millis(10_000));
    assert_eq!(count_busy(&world), 4);
}

#[test]
fn small_tasks_go_straight_to_the_machine_of_their_next_leader() {
    let mut world = cells(|_, _| (50, 1 << 20));
    world.kill(1);
    world.run(millis(500));
    assert_eq!(count_busy(&world), 4);
}
