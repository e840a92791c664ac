//! How soon tasks leave a machine that is slow, or was lost with the controller, and when they stay.

use tagline_log::{NodeId, ShardId};

use crate::world::{World, millis, plan};

/// Eight machines, each with a worker. Six have a node.
fn machines(standbys: u32) -> World {
    let mut world = World::new(0);
    world
        .edit(tagline_metadata::Edit::Configure(vec![tagline_metadata::Setting::Colocate(false)]))
        .unwrap();
    for at in 0..8 {
        world.add_worker();
        world.workers[at].worker.host = format!("host-{}", at + 1);
        world.workers[at].paused_ms = Some(20);
    }
    world.start(plan(56, standbys)).unwrap();
    world.run(millis(5000));
    assert_eq!(world.loads(), [7; 8]);
    world
}

/// The tasks of the first worker, 200 ms after the controller was replaced and this has happened.
fn tasks_after_failover(fault: impl FnOnce(&mut World)) -> usize {
    let mut world = machines(0);
    world.workers[0].frozen = true;
    fault(&mut world);
    world.replace_controller();
    world.beat_nodes();
    world.run(millis(200));
    56 - world.loads()[1..].iter().sum::<usize>()
}

#[test]
fn a_new_controller_does_not_wait_for_a_worker_whose_machine_has_lost_its_leads_in_silence() {
    let lose_node = |world: &mut World| drop(world.live_nodes.remove(&NodeId(1)));
    assert_eq!(tasks_after_failover(lose_node), 0);
    assert_eq!(tasks_after_failover(|_| {}), 7, "its node lives");
    let while_idle = |world: &mut World| (lose_node(world), world.is_idle = true).1;
    assert_eq!(tasks_after_failover(while_idle), 7, "idle workers beat slowly");
}

#[test]
fn a_paused_worker_loses_its_tasks_at_once_and_gets_them_back_later_each_time() {
    let mut world = machines(1);
    let absences_s = [(); 3].map(|()| {
        world.workers[0].paused_ms = Some(700);
        world.run(millis(500));
        assert_eq!(world.loads()[0], 0);
        world.workers[0].paused_ms = None;
        let seconds = (1..200).find(|_| (world.run(millis(1000)), world.loads()[0] > 0).1);
        world.run(millis(3000));
        seconds.unwrap() / 10 * 10
    });
    assert_eq!(absences_s, [10, 30, 90]);
}

#[test]
fn no_more_than_a_quarter_are_relieved_and_none_if_most_are_slow() {
    for (slow, relieved) in [(3, 2), (5, 0), (8, 0)] {
        let mut world = machines(0);
        for paused_ms in [300, 700] {
            world.workers[..slow].iter_mut().for_each(|it| it.paused_ms = Some(paused_ms));
            world.run(millis(3000));
        }
        assert_eq!(world.loads().iter().filter(|&&tasks| tasks == 0).count(), relieved);
    }
}

#[test]
fn a_worker_that_stops_again_and_again_gets_no_tasks_back_and_makes_nobody_more_patient() {
    let mut world = machines(0);
    for _ in 0..30 {
        world.stall(0..1, 800);
        world.run(millis(200));
        assert_eq!(world.loads()[0], 0);
    }
    world.workers[1].frozen = true;
    world.run(millis(400));
    assert_eq!(world.loads()[2..].iter().sum::<usize>(), 56);
}

#[test]
fn standbys_are_beside_the_next_leaders_so_that_no_task_moves_twice_when_a_machine_is_lost() {
    let mut world = World::on_racks(&[0, 1, 2, 3, 0, 1, 2, 3], 32, 0);
    for at in 0..8 {
        world.add_worker();
        world.workers[at].worker.host = format!("host-{}", at + 1);
    }
    let mut plan = plan(32, 1);
    plan.tasks.iter_mut().zip(1..).for_each(|(task, home)| task.home = ShardId(home));
    world.start(plan).unwrap();
    world.run(millis(5000));
    for (task, assignment) in &world.catalog.assignments {
        let replicas = &world.catalog.shards[&ShardId(task.index as u16 + 1)].replicas;
        let workers = [assignment.worker, assignment.standbys[0]];
        let hosts = workers.map(|it| &world.catalog.workers[&it].host);
        assert_eq!(hosts, [0, 1].map(|nth| &world.catalog.nodes[&replicas[nth]].host), "{task:?}");
    }
    world.kill(0);
    world.live_nodes.remove(&NodeId(1));
    let claims = [200, 10_000].map(|time_ms| {
        world.run(millis(time_ms));
        Vec::from_iter(world.catalog.assignments.values().map(|it| it.claim))
    });
    assert_eq!((world.loads().iter().sum::<usize>(), &claims[0]), (32, &claims[1]));
}
