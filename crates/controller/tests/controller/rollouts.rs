//! Planned changes: new releases of a job, workers that leave, and processes that are forgotten.

use tagline_log::NodeId;
use tagline_metadata::{AssignedTask, Edit, Rejection, Release, WorkerId};

use crate::world::{World, millis, release};

fn upgrade(world: &mut World, release: Release) -> Result<u64, Rejection> {
    let from = world.catalog.job("count").map(|job| (job.id, job.revision)).unwrap();
    world.edit(Edit::UpgradeJob { name: "count".into(), from, release })
}

#[test]
fn a_release_that_was_made_from_an_earlier_one_is_refused_unless_it_changes_nothing() {
    let mut world = World::with_job(1, 1, 0);
    let from = (world.catalog.job("count").unwrap().id, 1);
    let set = |param: &str| {
        let release = Release { params: [(param.into(), "1".into())].into(), ..release(1) };
        Edit::UpgradeJob { name: "count".into(), from, release }
    };
    world.edit(set("a")).unwrap();
    world.replace_controller();
    assert_eq!(world.edit(set("b")), Err(Rejection::Outdated("count".into())));
    world.edit(set("a")).unwrap();
    assert_eq!(world.catalog.job("count").unwrap().revision, 2);
}

fn add_workers(world: &mut World, count: usize, version: u32) {
    for _ in 0..count {
        world.add_worker();
        world.workers.last_mut().unwrap().worker.codes = vec![release(version).code];
    }
    world.run(millis(3000));
}

/// Runs for a while, and checks that no task goes to a worker that was not its standby.
fn run_gently(world: &mut World, time_ms: u64) {
    for _ in 0..time_ms / 25 {
        let before = world.catalog.assignments.clone();
        world.run(millis(25));
        for (task, now) in &world.catalog.assignments {
            assert!(now.claim == before[task].claim || before[task].standbys.contains(&now.worker));
        }
    }
}

fn count_at(world: &World, revision: u32) -> usize {
    world.catalog.assignments.values().filter(|it| it.revision == revision).count()
}

#[test]
fn workers_with_a_new_version_get_nothing_until_the_upgrade_and_then_everything() {
    let mut world = World::with_job(2, 40, 1);
    assert!(matches!(upgrade(&mut world, release(2)), Err(Rejection::NoWorker(_))));
    add_workers(&mut world, 2, 2);
    assert!(world.workers[2..].iter().all(|it| it.duties.tasks.is_empty()));

    upgrade(&mut world, release(2)).unwrap();
    run_gently(&mut world, 3000);
    assert_eq!(world.loads(), [0, 0, 20, 20]);
    assert!(world.workers[..2].iter().all(|it| it.duties.tasks.is_empty()));
    assert!(world.catalog.assignments.values().all(|it| it.standbys.len() == 1));

    let previous = world.catalog.job("count").unwrap().previous.clone().unwrap();
    upgrade(&mut world, previous).unwrap();
    run_gently(&mut world, 3000);
    assert_eq!((world.loads(), count_at(&world, 3)), (vec![20, 20, 0, 0], 40));
}

#[test]
fn a_build_with_the_same_number_and_another_fingerprint_gets_nothing() {
    let mut world = World::with_job(1, 4, 0);
    world.add_worker();
    world.workers[1].worker.codes[0].fingerprint = 7;
    world.run(millis(5000));
    assert_eq!(world.loads(), [4, 0]);
}

#[test]
fn a_release_that_does_not_fit_is_refused_with_the_reason_and_changes_nothing() {
    let mut world = World::with_job(2, 4, 0);
    let before = (world.catalog.jobs.clone(), world.catalog.assignments.clone());
    let shape = [("output more".into(), "written by stage 0".into())].into();
    let refusal = upgrade(&mut world, Release { shape, ..release(1) }).unwrap_err();
    assert!(refusal.to_string().contains("output more would be new"));
    world.run(millis(3000));
    assert_eq!((world.catalog.jobs, world.catalog.assignments), before);
}

#[test]
fn new_parameters_replace_every_task_even_across_controllers_or_on_a_lone_worker() {
    let params = [("speed".into(), "2".into())].into();
    let faster = Release { params, ..release(1) };
    let mut world = World::with_job(3, 90, 0);
    upgrade(&mut world, faster.clone()).unwrap();
    run_gently(&mut world, 400);
    world.replace_controller();
    run_gently(&mut world, 5000);
    assert_eq!((world.loads(), count_at(&world, 2)), (vec![30; 3], 90));

    let mut world = World::with_job(1, 4, 0);
    upgrade(&mut world, faster).unwrap();
    world.run(millis(500));
    assert_eq!(count_at(&world, 2), 4);
}

#[test]
fn a_rollout_halts_while_the_new_version_fails_and_can_be_rolled_back() {
    let mut world = World::with_job(2, 100, 0);
    add_workers(&mut world, 1, 2);
    world.workers[2].broken = Some(2);
    upgrade(&mut world, release(2)).unwrap();
    run_gently(&mut world, 100_000);
    assert!((1..=16).contains(&count_at(&world, 2)));

    upgrade(&mut world, release(1)).unwrap();
    run_gently(&mut world, 5000);
    assert_eq!((world.loads(), count_at(&world, 3)), (vec![50, 50, 0], 100));
}

#[test]
fn a_task_that_loses_its_worker_during_a_rollout_goes_only_to_the_new_version() {
    let mut world = World::with_job(2, 100, 1);
    add_workers(&mut world, 1, 2);
    let lost = world.running(0);
    world.kill(0);
    upgrade(&mut world, release(2)).unwrap();
    world.run(millis(150));
    assert!(lost.iter().all(|task| world.running(2).contains(task)));
    assert!(world.loads()[1] <= 50 && world.loads()[2] >= 50);
}

#[test]
fn nor_does_it_go_to_the_old_one_at_whichever_step_of_the_rollout_that_happens() {
    for steps in 0..20 {
        let mut world = World::with_job(2, 100, 1);
        add_workers(&mut world, 1, 2);
        upgrade(&mut world, release(2)).unwrap();
        world.run(millis(25 * steps));
        let lost = world.running(0);
        world.kill(0);
        // Between two beats no connection closes, so it may take the worker's silence to tell.
        for _ in 0..20 {
            world.run(millis(25));
            assert!(lost.iter().all(|task| !world.running(1).contains(task)), "at step {steps}");
        }
        assert!(lost.iter().all(|task| world.running(2).contains(task)), "at step {steps}");
    }
}

#[test]
fn a_leaving_worker_is_dismissed_once_its_tasks_have_moved_or_if_nobody_could_take_them() {
    let mut world = World::with_job(2, 40, 0);
    world.workers[0].leaving = true;
    while !world.workers[0].dismissed {
        run_gently(&mut world, 25);
        let warming =
            world.workers[1].duties.tasks.values().filter(|&&it| it == AssignedTask::Standby);
        assert!(warming.count() <= 8);
    }
    assert_eq!(world.loads()[1], 40);

    world.kill(0);
    world.workers[1].leaving = true;
    world.run(millis(200));
    assert!(world.workers[1].dismissed);
}

#[test]
fn only_a_process_that_holds_nothing_can_be_forgotten() {
    let mut world = World::with_job(2, 4, 0);
    let worker = WorkerId::FIRST.0;
    for id in [2, worker] {
        assert!(world.edit(Edit::Forget(id)).unwrap_err().to_string().contains("still holds"));
        world.edit(Edit::Drain(id, true)).unwrap();
    }
    world.run(millis(30_000));
    world.kill(0);
    world.live_nodes.remove(&NodeId(2));
    [2, worker].into_iter().for_each(|id| _ = world.edit(Edit::Forget(id)).unwrap());
    world.run(millis(60_000));
    assert_eq!((world.catalog.topology().nodes.len(), world.catalog.workers.len()), (5, 1));

    world.restart(0);
    world.run(millis(5000));
    assert_eq!(world.loads(), [2, 2], "under its old name it is a new worker");
}
