//! Tasks with much state are taken over by many workers at once, and return to their leader's machine later.

use tagline_log::ShardId;
use tagline_metadata::{Change, Edit, Setting};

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

fn count_standbys(world: &World) -> usize {
    world.catalog.assignments.values().map(|it| it.standbys.len()).sum()
}

/// Only task 0 is large. Its state halves after 40 s, and again after 70.
fn with_one_large_task() -> World {
    let mut world = cells(|task, now| match (task, now.as_secs()) {
        (0, ..40) => (50, 200 << 20),
        (0, ..70) => (50, 100 << 20),
        _ => (50, 50 << 20),
    });
    let mut upgraded = world.catalog.clone();
    upgraded.apply(&Change::Format(22));
    world.restore(&upgraded);
    world.run(millis(2000));
    world.edit(Edit::Configure(vec![Setting::AutoStandbys(true)])).unwrap();
    world.run(millis(6000));
    assert_eq!(count_standbys(&world), 0, "state that must be kept whole gets none");
    world.is_on_demand = true;
    world.run(millis(10_000));
    assert_eq!(count_standbys(&world), 1);
    world
}

#[test]
fn a_task_with_many_keys_is_taken_over_by_a_standby_beside_its_next_leader() {
    let mut world = with_one_large_task();
    let catalog = world.catalog.clone();
    let (task, before) = catalog.assignments.iter().find(|it| it.0.index == 0).unwrap();
    let next_leader = catalog.shards[&ShardId(1)].replicas[1];
    assert_eq!(catalog.workers[&before.standbys[0]].host, catalog.nodes[&next_leader].host);
    world.kill(1);
    world.run(millis(500));
    assert_eq!(world.catalog.assignments[task].worker, before.standbys[0]);
}

#[test]
fn such_a_standby_stays_until_the_state_is_well_below_the_limit() {
    let mut world = with_one_large_task();
    world.replace_controller();
    world.run(millis(30_000));
    assert_eq!(count_standbys(&world), 1);
    world.run(millis(20_000));
    assert_eq!(count_standbys(&world), 0);
}

#[test]
fn such_standbys_can_be_turned_off() {
    let mut world = with_one_large_task();
    world.edit(Edit::Configure(vec![Setting::AutoStandbys(false)])).unwrap();
    world.run(millis(6000));
    assert_eq!(count_standbys(&world), 0);
}
