//! When a task needs a new claim, because a restore may have undone the one that it has.

use super::*;

const TRIO: Shape = Shape { replicas: 3, ..SHAPE };

/// The controller halts a rollout only for as long as a task of the new revision says that it fails.
#[test]
fn a_failing_task_still_says_so_when_a_broken_connection_gets_it_a_new_claim() {
    let mut scene = Scene::new(Deployment::with_remote_input);
    scene.roll_back_one_shard();
    scene.start_new_worker();
    scene.world.run_for(ms(5000));
    let failed = scene.report(OTHER_READER);
    assert_eq!(failed.phase, Phase::Failed);

    scene.world.stop(RESTORED, Stop::Kill);
    scene.world.start(RESTORED).unwrap();
    let end = scene.world.now() + ms(5000);
    while scene.world.now() < end {
        scene.world.step();
        assert!(scene.report(OTHER_READER).error.is_some(), "it has forgotten its failure");
    }
    assert!(scene.report(OTHER_READER).instance > failed.instance);
}

#[test]
fn tasks_need_no_controller_to_go_on_after_crashes_or_a_power_cut_of_all_nodes() {
    for (shape, gap_ms) in [SHAPE, TRIO].into_iter().flat_map(|it| [(it, 0), (it, 30), (it, 700)]) {
        let mut scene = Scene::shaped(shape, Deployment::new);
        scene.job.renew_claims(&mut scene.world, scene.worker, false);
        for nodes in [&ALL_NODES[1..2], &ALL_NODES, &ALL_NODES[2..], &ALL_NODES] {
            (0..ACCOUNTS).for_each(|it| scene.job.pay(&mut scene.world, it % 2, it));
            for &node in nodes {
                scene.world.run_for(ms(gap_ms));
                scene.world.stop(node, Stop::PowerCut);
            }
            for &node in nodes {
                scene.world.run_for(ms(gap_ms));
                scene.world.start(node).unwrap();
            }
            scene.pay_rounds(6);
        }
        scene.finish();
    }
}

#[test]
fn a_task_that_fails_just_after_a_broken_connection_needs_no_controller() {
    let mut scene = Scene::shaped(TRIO, |world, setup| {
        let mut job = Deployment::new(world, Setup { ballast_bytes: 5000, ..setup });
        job.cramp_memory(0.3);
        job
    });
    scene.job.renew_claims(&mut scene.world, scene.worker, false);
    for node in ALL_NODES.into_iter().cycle().take(30) {
        (0..ACCOUNTS).for_each(|it| scene.job.pay(&mut scene.world, it % 2, it));
        scene.world.stop(node, Stop::Kill);
        scene.world.start(node).unwrap();
        scene.pay_rounds(4);
        let waits = (0..4).any(|task| scene.report(task).doubted_claim.is_some());
        assert!(!waits, "a task waits for the controller");
    }
}

#[test]
fn a_worker_whose_clock_stood_still_through_a_restore_begins_no_undone_plan() {
    let mut scene = Scene::new(Deployment::new);
    scene.job.renew_claims(&mut scene.world, scene.worker, false);
    scene.world.pause(scene.worker);
    scene.job.upgrade(UNDONE_BALLAST_BYTES);
    scene.hand_all_to(scene.worker);
    scene.restore(&ALL_NODES);
    scene.pay_rounds(2);
    scene.job.resume_as_if_no_time_had_passed(&mut scene.world, scene.worker);
    scene.pay_rounds(10);
    let entries = scene.job.progress(&mut scene.world).0;
    assert_eq!(entries, 2 * ACCOUNTS as usize, "tasks have committed by an undone plan");
}

#[test]
fn a_shard_that_is_added_after_a_restore_takes_no_commit_by_an_undone_plan() {
    let mut scene = with_an_undone_upgrade();
    let Scene { world, job, worker, .. } = &mut scene;
    job.renew_claims(world, *worker, false);
    let shard = job.add_shard(world, vec![RESTORED]);
    ALL_NODES.into_iter().for_each(|node| world.offer_topology(node));
    let number = job.decide_move(job.movables().remove(OTHER_READER), shard).unwrap();
    job.dispatch(world, number);
    scene.pay_rounds(4);
    scene.world.resume(scene.worker);
    scene.pay_rounds(10);
    let report = scene.report(OTHER_READER);
    assert!(report.doubted_claim.is_some(), "a task runs by an undone plan: {report:?}");
    scene.hand_all_to(scene.worker);
    scene.finish();
}
