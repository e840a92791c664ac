//! A controller of 497 machines in ten racks, each with a node and a worker, and with a task beside each shard's leader.

use tagline_log::{NodeId, ShardId};
use tagline_metadata::{Change, TaskId};

use crate::world::{World, millis, plan};

const MACHINES: usize = 497;
const SHARDS: u16 = 164;

fn crowd(format: u32) -> World {
    let mut world =
        World::on_racks(&Vec::from_iter((0..MACHINES as u32).map(|at| at % 10)), SHARDS, 0);
    let mut upgraded = world.catalog.clone();
    upgraded.apply(&Change::Format(format));
    world.restore(&upgraded);
    for at in 0..MACHINES {
        world.add_worker();
        let worker = &mut world.workers[at].worker;
        (worker.host, worker.rack) = (format!("host-{}", at + 1), format!("rack-{}", at % 10));
    }
    world.run(millis(3000));
    let mut plan = plan(SHARDS.into(), 0);
    plan.tasks.iter_mut().zip(1..).for_each(|(task, home)| task.home = ShardId(home));
    world.usage = Some(|_, _| (50, 50 << 20));
    world.start(plan).unwrap();
    world.run(millis(8000));
    world
}

fn replicas(world: &World, shard: u16) -> Vec<usize> {
    world.catalog.shards[&ShardId(shard)].replicas.iter().map(|it| it.0 as usize - 1).collect()
}

fn lose_machine(world: &mut World, at: usize) {
    world.workers[at].frozen = true;
    world.live_nodes.remove(&NodeId(at as u32 + 1));
}

/// Replaces the controller. Of the nodes, only the control shard's call.
fn fail_over(world: &mut World) {
    let control = replicas(world, 0);
    world.live_nodes.retain(|id, _| control.contains(&(id.0 as usize - 1)));
    world.replace_controller();
    world.beat_nodes();
}

#[test]
fn a_crowds_workers_beat_seldom_and_its_spares_even_less_once_all_know_format_23() {
    for (format, most) in [(23, 850), (22, 1400)] {
        let mut world = crowd(format);
        let before = world.beats;
        world.run(millis(4000));
        assert!((most * 4 / 5..most).contains(&((world.beats - before) / 4)), "format {format}");
    }
}

#[test]
fn the_tasks_of_the_controllers_rack_go_to_their_next_leaders_before_any_other_node_has_called() {
    let mut world = crowd(23);
    let tasks = Vec::from_iter((0..MACHINES).step_by(10).flat_map(|at| world.running(at)));
    (0..MACHINES).step_by(10).for_each(|at| lose_machine(&mut world, at));
    fail_over(&mut world);
    world.run(millis(375));
    let is_placed =
        |task: &&TaskId| world.running(replicas(&world, task.index as u16 + 1)[1]) == [**task];
    assert_eq!((tasks.iter().filter(is_placed).count(), tasks.len()), (16, 16));
}

#[test]
fn a_rack_is_not_given_up_early_if_one_of_its_machines_has_called_or_if_few_others_have() {
    let is_awake: [fn(usize) -> bool; 2] =
        [|at| !at.is_multiple_of(10) || at == 490, |at| at % 10 > 5];
    for is_awake in is_awake {
        let mut world = crowd(23);
        let before = world.catalog.assignments.clone();
        (0..MACHINES).filter(|&at| !is_awake(at)).for_each(|at| lose_machine(&mut world, at));
        fail_over(&mut world);
        world.run(millis(500));
        assert_eq!(world.catalog.assignments, before);
    }
}

#[test]
fn the_control_shards_machines_get_no_tasks() {
    let mut world = crowd(23);
    let control = replicas(&world, 0);
    (100..MACHINES).filter(|at| !control.contains(at)).for_each(|at| world.kill(at));
    world.run(millis(1000));
    assert_eq!(world.loads().iter().sum::<usize>(), usize::from(SHARDS));
    assert!(control.into_iter().all(|at| world.running(at).is_empty()));
}
