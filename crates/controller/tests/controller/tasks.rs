//! Where the controller puts tasks as workers join, stall and die, and when it leaves them alone.

use std::collections::BTreeSet;

use tagline_controller::TICK;
use tagline_log::{NodeId, ShardId, Symptom};
use tagline_metadata::{CodeVersion, Edit, Plan, Release, Setting};

use crate::world::{World, millis, plan};

#[test]
fn tasks_are_spread_evenly_with_standbys_on_other_racks() {
    let world = World::with_job(8, 400, 1);
    assert_eq!(world.loads(), [50; 8]);
    let rack = |id| &world.catalog.workers[&id].rack;
    for assignment in world.catalog.assignments.values() {
        assert_eq!(assignment.standbys.len(), 1);
        assert_ne!(rack(assignment.standbys[0]), rack(assignment.worker));
    }
}

#[test]
fn on_one_machine_each_worker_gets_the_tasks_of_as_few_shards_as_it_can() {
    let (mut world, mut plan) = (World::founded(3, 3, 4), plan(120, 0));
    let home = |index: u32| ShardId(1 + index as u16 % 3);
    (0..).zip(&mut plan.tasks).for_each(|(index, task)| task.home = home(index));
    world.edit(Edit::Configure(vec![Setting::Colocate(false)])).unwrap();
    world.start(plan).unwrap();
    world.run(millis(500));
    let shards = |at| BTreeSet::from_iter(world.running(at).iter().map(|it| home(it.index))).len();
    assert_eq!((world.loads(), (0..4).map(shards).sum()), (vec![30; 4], 6));
}

#[test]
fn heavy_tasks_count_for_more() {
    let mut world = World::new(2);
    let mut plan = plan(5, 0);
    plan.tasks[3].weight = 4;
    world.start(plan).unwrap();
    world.run(millis(500));
    assert_eq!(world.loads(), [1, 4]);
}

#[test]
fn a_job_waits_for_a_worker_that_has_its_code() {
    let mut world = World::new(2);
    world
        .start(Plan {
            release: Release { code: CodeVersion::first("other"), ..Release::default() },
            ..plan(4, 0)
        })
        .unwrap();
    world.run(millis(5000));
    assert!(world.catalog.assignments.is_empty());
}

#[test]
fn a_killed_workers_tasks_go_to_their_standbys_at_once_under_higher_claims() {
    let mut world = World::with_job(8, 400, 1);
    let (before, lost) = (world.catalog.clone(), world.running(3));
    world.kill(3);
    world.run(millis(75));
    for (task, now) in &world.catalog.assignments {
        let was = &before.assignments[task];
        if lost.contains(task) {
            assert!(now.worker == was.standbys[0] && now.claim > before.version);
        } else {
            assert_eq!((now.worker, now.claim), (was.worker, was.claim));
        }
    }
    let heirs: BTreeSet<_> = lost.iter().map(|it| world.catalog.assignments[it].worker).collect();
    assert_eq!(heirs.len(), 6, "every worker on another rack takes a share");
    assert_eq!(world.loads().iter().sum::<usize>(), 400);
}

#[test]
fn a_frozen_worker_is_replaced_within_400_ms_and_told_so_when_it_wakes() {
    for phase in [0, 25, 50, 75] {
        let mut world = World::with_job(4, 12, 0);
        world.run(millis(phase));
        world.workers[0].frozen = true;
        world.run(millis(400));
        assert_eq!(world.loads(), [3, 4, 4, 4]);
        world.workers[0].frozen = false;
        world.run(millis(50));
        assert_eq!(world.loads(), [0, 4, 4, 4]);
    }
}

#[test]
fn idle_workers_beat_less_and_keep_their_tasks_and_a_frozen_one_is_replaced_within_two_beats() {
    for phase in (0..500).step_by(25) {
        let mut world = World::with_job(4, 12, 0);
        let before = world.catalog.assignments.clone();
        for is_idle in [true, false, true] {
            world.is_idle = is_idle;
            world.run(millis(10_000));
        }
        let beats = world.beats;
        world.run(millis(1000 + phase));
        assert!(world.beats - beats <= 4 * 4 && world.catalog.assignments == before);
        world.workers[0].frozen = true;
        // Its silence counts once the others have beaten after it was due. Then come a few ticks.
        world.run(millis(2 * 500 + 100));
        assert_eq!(world.loads(), [3, 4, 4, 4], "at phase {phase}");
    }
}

#[test]
fn a_worker_that_keeps_stalling_is_soon_left_alone_and_later_watched_closely_again() {
    let mut world = World::with_job(4, 12, 0);
    let stall = |world: &mut World| {
        let before = world.catalog.version;
        world.workers[0].frozen = true;
        world.run(millis(700));
        world.workers[0].frozen = false;
        let replaced = world.catalog.version > before;
        world.run(millis(3000));
        replaced
    };
    assert_eq!([(); 3].map(|()| stall(&mut world)), [true, true, false]);
    world.run(millis(20_000));
    assert!(stall(&mut world));
}

#[test]
fn a_killed_worker_is_replaced_at_once_even_after_a_false_alarm() {
    let mut world = World::with_job(4, 12, 0);
    world.stall(0..1, 700);
    world.run(millis(4000));

    world.kill(1);
    world.run(millis(75));
    assert_eq!(world.loads(), [4, 0, 4, 4]);
}

#[test]
fn when_several_workers_have_been_late_the_others_may_be_later_still() {
    let mut world = World::with_job(10, 20, 0);
    let before = world.catalog.assignments.clone();
    for (workers, stall_ms) in [(0..2, 225), (2..4, 300), (4..6, 600), (6..8, 1400), (8..10, 3000)]
    {
        world.stall(workers, stall_ms);
    }
    assert_eq!(world.catalog.assignments, before);
}

#[test]
fn a_rack_that_freezes_is_replaced_within_400_ms_whatever_one_straggler_or_the_controller_did() {
    let mut world = World::with_job(8, 24, 0);
    (0..5).for_each(|_| world.stall(7..8, 225));
    world.now += millis(5000);
    world.run(millis(1000));

    (0..4).for_each(|at| world.workers[at].frozen = true);
    world.run(millis(400));
    assert_eq!(world.loads()[4..], [6; 4]);
}

#[test]
fn a_pause_of_the_controller_moves_nothing() {
    let mut world = World::with_job(8, 40, 1);
    let before = world.catalog.assignments.clone();
    world.now += millis(5000);
    world.run(millis(5000));
    assert_eq!(world.catalog.assignments, before);
}

#[test]
fn a_controller_that_hears_nobody_moves_nothing() {
    let mut world = World::with_job(8, 40, 1);
    let before = world.catalog.assignments.clone();
    world.workers.iter_mut().for_each(|it| it.frozen = true);
    world.run(millis(5000));
    for at in 0..8 {
        world.workers[at].frozen = false;
        world.run(millis(50));
    }
    world.run(millis(5000));
    assert_eq!(world.catalog.assignments, before);
}

#[test]
fn a_new_controller_moves_only_the_tasks_of_workers_that_never_call() {
    let mut world = World::with_job(4, 12, 0);
    let before = world.catalog.assignments.clone();
    world.kill(2);
    world.replace_controller();
    world.run(millis(700));
    assert_eq!(world.loads(), [4, 4, 0, 4]);
    assert_eq!(
        before.iter().filter(|&(task, it)| world.catalog.assignments[task] != *it).count(),
        3
    );
}

#[test]
fn nobody_hears_of_an_assignment_before_it_is_saved() {
    let mut world = World::with_job(2, 4, 0);
    world.log_is_up = false;
    world.kill(0);
    world.run(millis(2000));
    assert_eq!(world.loads(), [0, 2]);
    world.log_is_up = true;
    world.run(millis(50));
    assert_eq!(world.loads(), [0, 4]);
}

#[test]
fn a_restarted_worker_never_inherits_a_claim() {
    let mut world = World::with_job(1, 4, 0);
    let before = world.catalog.version;
    world.restart(0);
    world.run(millis(100));
    assert_eq!(world.loads(), [0]);
    world.run(millis(400));
    assert_eq!(world.loads(), [4]);
    assert!(world.catalog.assignments.values().all(|it| it.claim > before));
}

#[test]
fn workers_that_restart_together_share_the_tasks_from_the_start() {
    let mut world = World::with_job(4, 12, 0);
    (0..4).for_each(|at| world.kill(at));
    world.run(millis(3000));
    for at in 0..4 {
        world.restart(at);
        world.run(millis(50));
    }
    world.run(millis(300));
    assert_eq!(world.loads(), [3; 4]);
}

#[test]
fn a_second_process_under_a_living_workers_name_gets_nothing() {
    let mut world = World::with_job(2, 4, 0);
    world.add_worker();
    world.workers[2].worker.name = "worker-0".into();
    world.run(millis(5000));
    assert_eq!(world.loads(), [2, 2, 0]);
}

#[test]
fn a_new_worker_gets_its_share_by_the_fewest_moves_and_then_all_is_still() {
    let mut world = World::with_job(4, 400, 1);
    let before = world.catalog.assignments.clone();
    world.add_worker();
    world.run(millis(5000));
    assert_eq!(world.loads(), [80; 5]);
    let now = &world.catalog.assignments;
    assert_eq!(before.iter().filter(|&(task, it)| now[task].claim != it.claim).count(), 80);
    assert!(now.values().all(|it| it.standbys.len() == 1));
    let entries = world.log.len();
    world.run(millis(60_000));
    assert_eq!(world.log.len(), entries);
}

#[test]
fn a_stopped_job_leaves_its_workers() {
    let mut world = World::with_job(2, 4, 1);
    world.edit(Edit::StopJob("count".into())).unwrap();
    world.run(millis(50));
    assert!(world.workers.iter().all(|it| it.duties.tasks.is_empty()));
}

#[test]
fn a_thousand_workers_lose_a_tenth_and_settle_on_a_bounded_number_of_beats() {
    let mut world = World::with_job(1000, 4000, 1);
    assert_eq!(world.loads(), [4; 1000]);
    (0..1000).step_by(10).for_each(|at| world.kill(at));
    world.run(millis(100));
    assert_eq!(world.loads().iter().sum::<usize>(), 4000);
    world.run(millis(5000));
    assert!(world.loads().iter().all(|load| [0, 4, 5].contains(load)));
    let beats = world.beats;
    world.run(millis(2000));
    assert!(world.beats - beats <= 10_000);
}

#[test]
fn a_thousand_workers_that_got_their_duties_together_soon_beat_in_turn() {
    let mut world = World::with_job(1000, 1000, 0);
    for _ in 0..16 {
        let beats = world.beats;
        world.run(TICK);
        assert!(world.beats - beats <= 160);
    }
}

#[test]
fn a_thousand_workers_keep_their_tasks_however_long_the_way_to_the_controller_is_blocked() {
    let mut world = World::with_job(1000, 1000, 0);
    let before = world.catalog.version;
    (200..=500).step_by(50).for_each(|time_ms| {
        world.replace_controller();
        world.run(millis(1000));
        world.stall(0..1000, time_ms);
        world.run(millis(200));
    });
    assert!(world.catalog.assignments.values().all(|it| it.claim <= before));
}

/// Eight workers on machines of their own, six of them beside log nodes, and 48 tasks at home on
/// these shards in turn. Shard `s` is led by node `s + 1`, on the machine of worker `s`.
fn on_machines(homes: &[u16], colocate: bool) -> World {
    let mut world = World::new(0);
    for at in 0..8 {
        world.add_worker();
        world.workers[at].worker.host = format!("host-{}", at + 1);
    }
    world.edit(Edit::Configure(vec![Setting::Colocate(colocate)])).unwrap();
    let mut plan = plan(48, 1);
    plan.tasks.iter_mut().zip(homes.iter().cycle()).for_each(|(it, &home)| it.home = ShardId(home));
    world.start(plan).unwrap();
    world.run(millis(1000));
    world
}

fn count_at_home(world: &World) -> usize {
    let tasks = &world.catalog.job("count").unwrap().plan.tasks;
    let at_home = |at| {
        let running = world.running(at).into_iter();
        running.filter(|task| usize::from(tasks[task.index as usize].home.0) % 6 == at).count()
    };
    (0..6).map(at_home).sum()
}

#[test]
fn tasks_sit_beside_their_leaders_up_to_half_again_the_mean_load() {
    let mut world = on_machines(&[1, 2], true);
    assert_eq!(world.loads(), [5, 9, 9, 5, 5, 5, 5, 5]);
    assert_eq!(count_at_home(&world), 18);
    let entries = world.log.len();
    world.run(millis(30_000));
    assert_eq!(world.log.len(), entries);
}

#[test]
fn in_cells_tasks_run_beside_the_leader_and_their_standbys_beside_the_next_one() {
    let mut world = World::founded(15, 4, 0);
    for at in 0..15 {
        world.add_worker();
        let worker = &mut world.workers[at].worker;
        (worker.host, worker.rack) = (format!("host-{}", at + 1), format!("rack-{}", (at + 1) % 3));
    }
    let mut plan = plan(24, 1);
    plan.tasks.iter_mut().zip((1..=4).cycle()).for_each(|(task, home)| task.home = ShardId(home));
    world.start(plan.clone()).unwrap();
    world.run(millis(10_000));

    let catalog = &world.catalog;
    assert_eq!(catalog.assignments.len(), 24);
    for (task, assignment) in &catalog.assignments {
        let replicas = &catalog.shards[&plan.tasks[task.index as usize].home].replicas;
        let workers = [assignment.worker, assignment.standbys[0]];
        let hosts = [0, 1].map(|rank| &catalog.nodes[&replicas[rank]].host);
        assert_eq!(workers.map(|worker| &catalog.workers[&worker].host), hosts);
    }
}

#[test]
fn tasks_return_to_their_leaders_after_a_failure_and_follow_the_setting() {
    let mut world = on_machines(&[1, 2, 3, 4, 5, 6], false);
    assert_eq!(world.loads(), [6; 8]);
    world.edit(Edit::Configure(vec![Setting::Colocate(true)])).unwrap();
    world.run(millis(10_000));
    assert_eq!(count_at_home(&world), 48);

    world.restart(2);
    world.workers[2].worker.host = "host-3".into();
    world.run(millis(10_000));
    assert_eq!(count_at_home(&world), 48);

    world.edit(Edit::Configure(vec![Setting::Colocate(false)])).unwrap();
    world.run(millis(10_000));
    assert_eq!(world.loads(), [6; 8]);
}

#[test]
fn a_drained_worker_loses_its_tasks_and_standbys_unless_it_is_the_last() {
    let mut world = World::with_job(3, 12, 1);
    let ids: Vec<_> = world.catalog.workers.keys().map(|id| id.0).collect();
    world.edit(Edit::Drain(ids[0], true)).unwrap();
    world.run(millis(5000));
    assert_eq!((world.loads(), world.workers[0].duties.tasks.len()), (vec![0, 6, 6], 0));

    ids[1..].iter().for_each(|&id| _ = world.edit(Edit::Drain(id, true)).unwrap());
    world.kill(1);
    world.run(millis(5000));
    assert_eq!(world.loads().iter().sum::<usize>(), 12);
}

#[test]
fn a_worker_beside_a_sick_node_loses_its_tasks_and_gets_them_back_when_that_is_well() {
    let mut world = World::new(0);
    for at in 0..3 {
        world.add_worker();
        world.workers[at].worker.host = format!("host-{}", at + 1);
    }
    world.edit(Edit::Configure(vec![Setting::Colocate(false)])).unwrap();
    world.start(plan(12, 0)).unwrap();
    let mut loads_after = |symptoms: &[(u32, Symptom)], ms| {
        world.symptoms = symptoms.iter().map(|&(id, symptom)| (NodeId(id), symptom)).collect();
        world.run(millis(ms));
        world.loads()
    };
    assert_eq!(loads_after(&[], 5000), [4, 4, 4]);
    assert_eq!(loads_after(&[(1, Symptom::LossyLinks)], 1500), [0, 6, 6]);
    assert_eq!(loads_after(&[], 5000), [4, 4, 4]);
    assert_eq!(loads_after(&[(1, Symptom::SlowDisk)], 10_000), [4, 4, 4], "only a spell so far");
    assert_eq!(loads_after(&[(1, Symptom::SlowDisk)], 10_000), [0, 6, 6]);
    assert_eq!(loads_after(&[(1, Symptom::UnreachableByClients)], 5000), [4, 4, 4]);
    let most = [1, 2].map(|id| (id, Symptom::LossyLinks));
    assert_eq!(loads_after(&most, 8000), [4, 4, 4], "the rest might not cope");
    assert_eq!(loads_after(&[(1, Symptom::StarvedOfCpu)], 1500), [0, 6, 6]);
}

#[test]
fn a_worker_that_stays_away_for_an_hour_is_forgotten_although_no_other_joins() {
    let mut world = World::with_job(3, 4, 0);
    world.kill(2);
    world.run(millis(3_590_000));
    assert_eq!(world.catalog.workers.len(), 3);
    world.run(millis(70_000));
    assert_eq!(world.catalog.workers.len(), 2);
}

#[test]
fn spare_workers_beat_slowly_and_one_that_froze_keeps_a_task_no_longer_than_another_would() {
    for phase in (0..500).step_by(50) {
        let mut world = World::with_job(100, 10, 0);
        world.run(millis(5000));
        let beats = world.beats;
        world.run(millis(1000));
        assert!(world.beats - beats <= 10 * 10 + 90 * 2 + 20, "{}", world.beats - beats);

        world.run(millis(phase));
        let (spares, runners): (Vec<_>, Vec<_>) = (0..100).partition(|&at| world.loads()[at] == 0);
        // The next in line for a task is the first spare.
        world.workers[spares[0]].frozen = true;
        world.kill(runners[0]);
        world.run(millis(550));
        let running = (0..100).filter(|&at| at != spares[0]).map(|at| world.running(at).len());
        assert_eq!(running.sum::<usize>(), 10, "at phase {phase}");
    }
}
