//! A catalog that is restored from a backup, while workers and shards remember a later one.

use tagline_control::{Duty, Edit};

use crate::world::{World, millis, plan};

fn stop_and_start(world: &mut World) {
    world.edit(Edit::StopJob("count".into())).unwrap();
    world.start(plan(4, 0)).unwrap();
    world.run(millis(500));
}

#[track_caller]
fn assert_workers_follow_the_catalog(world: &World) {
    let duties = world.workers.iter().flat_map(|process| process.duties.tasks.clone());
    let mut duties = Vec::from_iter(duties);
    duties.sort_by_key(|&(task, _)| task);
    let assignments = world.catalog.assignments.iter();
    let assigned = assignments.map(|(&task, it)| (task, Duty::Run { claim: it.claim }));
    assert_eq!(duties, Vec::from_iter(assigned));
}

#[test]
fn workers_that_have_seen_a_later_version_are_given_the_restored_duties() {
    let mut world = World::with_job(2, 4, 0);
    let backup = world.catalog.clone();
    stop_and_start(&mut world);
    world.restore(&backup);
    world.run(millis(1000));
    assert_workers_follow_the_catalog(&world);
}

#[test]
fn so_is_one_that_was_frozen_until_the_restored_catalog_had_passed_its_version() {
    let mut world = World::with_job(2, 4, 0);
    let backup = world.catalog.clone();
    (0..3).for_each(|_| stop_and_start(&mut world));
    let lost_version = world.catalog.version;
    world.workers[0].frozen = true;
    world.workers[1].frozen = true;
    world.restore(&backup);
    world.restart(1);
    world.run(millis(3000));
    while world.catalog.version <= lost_version {
        stop_and_start(&mut world);
    }
    world.workers[0].frozen = false;
    world.run(millis(300));
    assert_workers_follow_the_catalog(&world);
}

#[test]
fn a_task_whose_shard_has_seen_a_higher_claim_gets_one_above_it() {
    let mut world = World::with_job(2, 4, 0);
    world.workers.iter_mut().for_each(|process| process.claim_in_log = 5000);
    world.run(millis(1000));
    assert!(world.catalog.assignments.values().all(|assignment| assignment.claim > 5000));
    assert_workers_follow_the_catalog(&world);
}
