//! What the controller does about tasks whose thread hangs while their worker's beats go on.

use tagline_controller::TICK;
use tagline_metadata::{Hang, TaskId, TaskReport};

use crate::world::{World, millis};

/// Has a worker report that the first of these tasks hangs, and holds up the rest.
fn hang(world: &mut World, at: usize, tasks: &[TaskId]) {
    let process = &mut world.workers[at];
    let hang = |task| Hang { duty: process.duties.tasks[task], is_culprit: *task == tasks[0] };
    process.hangs = tasks.iter().map(|task| (*task, hang(task))).collect();
}

fn holder(world: &World, task: TaskId) -> usize {
    (0..world.workers.len()).find(|&at| world.running(at).contains(&task)).unwrap()
}

#[test]
fn the_tasks_of_a_hung_thread_go_to_their_standbys_and_only_the_culprit_is_blamed() {
    let mut world = World::with_job(4, 16, 1);
    let (before, hung) = (world.catalog.clone(), world.running(0)[..2].to_vec());
    hang(&mut world, 0, &hung);
    world.run(millis(650));
    for (task, now) in &world.catalog.assignments {
        let was = &before.assignments[task];
        match hung.contains(task) {
            true => assert_eq!(now.worker, was.standbys[0]),
            false => assert_eq!(now.claim, was.claim),
        }
        assert_eq!(now.hangs, u32::from(*task == hung[0]));
    }
    assert_eq!(world.workers[holder(&world, hung[0])].duties.hangs, [(hung[0], 1)].into());
}

#[test]
fn a_task_that_hangs_everywhere_is_tried_ever_less_often_and_forgiven_once_it_runs() {
    let mut world = World::with_job(3, 3, 0);
    let (task, end) = (world.running(0)[0], world.now + millis(100_000));
    let mut seconds = Vec::new();
    while world.now < end {
        let (at, began) = (holder(&world, task), world.now);
        let hangs = world.catalog.assignments[&task].hangs;
        while world.catalog.assignments[&task].hangs == hangs {
            let at = holder(&world, task);
            hang(&mut world, at, &[task]);
            world.run(TICK);
        }
        world.run(millis(100));
        assert_ne!(holder(&world, task), at);
        seconds.push((world.now - began).as_secs());
        // The count is in the catalog, so it outlasts a controller.
        world.replace_controller();
    }
    assert!(seconds[..2] == [0, 0] && seconds.is_sorted() && seconds.len() <= 6, "{seconds:?}");
    world.run(millis(601_000));
    assert_eq!(world.catalog.assignments[&task].hangs, 0);
}

#[test]
fn nothing_moves_while_most_workers_hang_at_once() {
    let mut world = World::with_job(4, 16, 1);
    let before = world.catalog.assignments.clone();
    for at in 0..3 {
        let tasks = world.running(at);
        hang(&mut world, at, &tasks);
        world.run(millis(100));
    }
    world.run(millis(50_000));
    assert_eq!(world.catalog.assignments, before);
}

#[test]
fn a_task_whose_thread_turns_is_replaced_if_it_commits_nothing() {
    let mut world = World::with_job(2, 2, 1);
    let task = world.running(0)[0];
    let claim = world.catalog.assignments[&task].claim;
    world.workers[0].stalled = Some(task);
    world.run(millis(600_000));
    assert!(world.catalog.assignments[&task].claim > claim, "the stalled task was never replaced");
}

/// The seconds at which a task is replaced, if at each second every worker says this of it.
fn replacements(world: &mut World, seconds: u64, report: fn(u64) -> TaskReport) -> Vec<u64> {
    let task = *world.catalog.assignments.keys().next().unwrap();
    let is_replaced = |&second: &u64| {
        let claim = world.catalog.assignments[&task].claim;
        world.workers.iter_mut().for_each(|it| it.figures = [(task, report(second))].into());
        world.run(millis(1000));
        world.catalog.assignments[&task].claim != claim
    };
    (0..seconds).filter(is_replaced).collect()
}

#[test]
fn a_task_whose_marker_is_never_saved_is_replaced_ever_less_often() {
    let report = |records| TaskReport { records, is_committing: true, ..TaskReport::default() };
    let seconds = replacements(&mut World::with_job(1, 1, 0), 1500, report);
    assert_eq!(Vec::from_iter(seconds.iter().map(|it| it / 60)), [1, 5, 21]);
}

#[test]
fn a_task_that_is_slow_or_commits_seldom_is_left_alone() {
    let reports: [fn(u64) -> TaskReport; 2] = [
        |at| TaskReport { lag: 9, markers: at / 50, is_committing: true, ..TaskReport::default() },
        |records| TaskReport { lag: 9, records, ..TaskReport::default() },
    ];
    for report in reports {
        assert!(replacements(&mut World::with_job(2, 2, 1), 300, report).is_empty());
    }
}

#[test]
fn nor_is_one_replaced_that_may_be_waiting_for_a_shard() {
    let mut world = World::with_job(2, 2, 1);
    let report = |_| TaskReport { lag: 9, ..TaskReport::default() };
    let nodes = std::mem::take(&mut world.live_nodes);
    assert!(replacements(&mut world, 300, report).is_empty());
    world.live_nodes = nodes;
    assert!(replacements(&mut world, 50, report).is_empty());
    assert_eq!(replacements(&mut world, 30, report).len(), 1);
}

fn restoring_world() -> World {
    let mut world = World::with_job(1, 1, 0);
    world.workers[0].is_restoring = true;
    world
}

#[test]
fn a_task_that_gets_no_further_in_restoring_is_replaced_ever_less_often() {
    let report = |_| TaskReport { restored_slices: 7, ..TaskReport::default() };
    let seconds = replacements(&mut restoring_world(), 1500, report);
    assert_eq!(Vec::from_iter(seconds.iter().map(|it| it / 60)), [1, 5, 21]);
}

#[test]
fn a_task_that_restores_slowly_or_waits_for_a_shard_to_do_so_is_left_alone() {
    let mut world = restoring_world();
    let slow = |at| TaskReport { restored_slices: at / 50, ..TaskReport::default() };
    assert!(replacements(&mut world, 1500, slow).is_empty());
    world.live_nodes.clear();
    assert!(replacements(&mut world, 300, |_| TaskReport::default()).is_empty());
}
