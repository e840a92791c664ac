//! A catalog that is restored from a backup, while workers and shards remember a later one.

use tagline_metadata::{AssignedTask, Edit};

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
    let assigned = assignments.map(|(&task, it)| (task, AssignedTask::Run { claim: it.claim }));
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

#[test]
fn a_worker_is_sent_a_plan_that_has_the_id_and_revision_of_its_undone_one() {
    let upgrade = |world: &mut World, limit: &str| {
        let job = world.catalog.job("count").unwrap();
        let (from, mut release) = ((job.id, job.revision), job.plan.release.clone());
        release.params.insert("limit".into(), limit.into());
        world.edit(Edit::UpgradeJob { name: "count".into(), from, release }).unwrap();
        world.run(millis(3000));
    };
    let mut world = World::with_job(1, 2, 0);
    let backup = world.catalog.clone();
    upgrade(&mut world, "undone");
    (world.workers[0].frozen, world.workers[0].keeps_plans) = (true, true);
    world.restore(&backup);
    upgrade(&mut world, "kept");
    world.workers[0].frozen = false;
    world.run(millis(3000));
    let job = world.workers[0].duties.jobs.values().next().unwrap();
    assert_eq!((job.revision, &*job.plan.release.params["limit"]), (2, "kept"));
}

#[test]
fn a_task_whose_worker_doubts_its_claim_gets_one_new_claim() {
    let mut world = World::with_job(2, 2, 0);
    let task = world.running(0)[0];
    let before = world.catalog.clone();
    world.workers[0].doubted_claim = Some(before.assignments[&task].claim);
    world.run(millis(1000));
    let (old, new) = (&before.assignments[&task], &world.catalog.assignments[&task]);
    assert_eq!((new.worker, new.claim), (old.worker, before.version + 1));
    assert_workers_follow_the_catalog(&world);
}

#[test]
fn after_a_recovery_no_space_is_handed_out_that_a_lost_change_may_have_used() {
    let catalog = tagline_metadata::Catalog::default();
    let forgotten = catalog.next_space() + 1000;
    let mut controller = tagline_controller::Controller::new(Default::default(), catalog);
    controller.branch_after_recovery(7);
    while controller.poll_draft().is_some() {
        controller.handle_saved();
    }
    assert!(controller.catalog().has_branch(7));
    assert!(controller.catalog().is_dead_space(forgotten));
}

#[test]
fn a_shard_that_was_recovered_under_the_same_controller_is_sent_the_policy_again() {
    use tagline_log::{CommitPoint, LogEnd, NodeId, ShardId};
    use tagline_metadata::protocol::NodeHeartbeat;
    use tagline_metadata::{Catalog, Node};
    let (now, shard) = (Default::default(), ShardId(1));
    for (term, is_sent) in [(3, false), (1003, true)] {
        let topology = tagline_controller::genesis(&["1=host:1".parse().unwrap()], 1, 1).unwrap();
        let catalog = Catalog::founded("test", &topology, Default::default());
        let mut controller = tagline_controller::Controller::new(now, catalog);
        while let Some((shard, _)) = controller.poll_policy() {
            controller.handle_enforced(shard, Ok(()));
        }
        let beat = NodeHeartbeat {
            id: NodeId(1),
            node: Node::at("host:1"),
            topology_version: topology.version,
            milestones: vec![(
                shard,
                None,
                CommitPoint { end: LogEnd { term, index: 9 }, term_id: None },
            )],
            has_stalled_copy: false,
            voters: Vec::new(),
            symptom: None,
            led: Vec::new(),
        };
        controller.handle_node(now, tagline_controller::Asker(1), &beat);
        assert_eq!(controller.poll_policy().is_some_and(|it| it.0 == shard), is_sent);
    }
}
