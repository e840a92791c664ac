//! How the controller sees a rescale through.

use std::sync::Arc;

use tagline_control::controller::TICK;
use tagline_control::*;
use tagline_log::ShardId;

use crate::world::{World, millis, plan, release};

const OLD_TASKS: u32 = 12;
/// The last so many of those are of a later stage.
const LATER_TASKS: u32 = 2;

impl World {
    fn job(&self) -> Arc<Job> {
        self.catalog.job("count").unwrap().clone()
    }

    /// Has each task split in four.
    fn split(&mut self) -> Result<u64, Rejection> {
        let old = self.job();
        let tasks = old.plan.tasks.len() as u32;
        let handoff = |parent| Handoff {
            stage: u32::from(parent + LATER_TASKS >= tasks),
            parents: vec![parent],
            children: (4 * parent..4 * parent + 4).collect(),
        };
        let (handoffs, tasks) = ((0..tasks).rev().map(handoff).collect(), plan(4 * tasks, 0).tasks);
        let next = RescalePlan { from: old.id, tasks, layout: Vec::new(), handoffs };
        self.edit(Edit::RescaleJob("count".into(), next))
    }

    /// A job that has begun to split, and whose new tasks need the old changelogs.
    fn splitting(standbys: u32) -> (Self, Arc<Job>) {
        let mut world = Self::with_job(4, OLD_TASKS, standbys);
        let old = world.job();
        world.split().unwrap();
        world.oldest_changelog = Some(old.first_space);
        (world, old)
    }

    fn is_rescaled(&self) -> bool {
        self.catalog.jobs.len() == 1 && self.job().ancestry.rescale.is_none()
    }

    fn assigned(&self, job: JobId) -> usize {
        self.catalog.assignments.keys().filter(|task| task.job == job).count()
    }
}

#[test]
fn no_task_closes_before_its_children_have_caught_up_and_only_a_few_do_that_at_once() {
    let (mut world, _) = World::splitting(0);
    world.is_warming_slowly = true;
    world.run(millis(120_000));
    assert!(world.closed.is_empty());
    assert_eq!(world.assigned(world.job().id), 16);
}

#[test]
fn later_stages_go_first_and_the_new_tasks_end_up_evenly_placed_with_their_standbys() {
    let (mut world, _) = World::splitting(1);
    while !world.is_rescaled() {
        assert!(world.now < millis(20_000));
        let later = world.closed.iter().filter(|it| it.index + LATER_TASKS >= OLD_TASKS).count();
        assert!(later == LATER_TASKS as usize || later == world.closed.len());
        world.run(TICK);
    }
    world.run(millis(200));
    assert_eq!(world.loads(), [12; 4]);
    assert!(world.catalog.closing.is_empty());
    assert!(world.catalog.assignments.values().all(|it| it.standbys.len() == 1));
}

#[test]
fn the_controller_or_a_worker_may_be_lost_or_the_job_stopped_at_any_tick() {
    let stop_and_resume = |world: &mut World| {
        world.edit(Edit::StopJob("count".into())).unwrap();
        world.run(millis(300));
        assert_eq!(world.loads(), [0; 4]);
        world.start(world.job().plan.clone()).unwrap();
    };
    let troubles: [fn(&mut World); 3] =
        [World::replace_controller, |it| it.kill(1), stop_and_resume];
    for trouble in troubles {
        for ticks in 0.. {
            let (mut world, old) = World::splitting(0);
            world.run(TICK * ticks);
            if world.is_rescaled() {
                assert!(ticks > 20);
                break;
            }
            trouble(&mut world);
            world.run(millis(6000));
            assert!(world.is_rescaled(), "after {ticks} ticks");
            assert_eq!((world.assigned(old.id), world.loads().iter().sum::<usize>()), (0, 48));
        }
    }
}

#[test]
fn old_changelogs_and_holds_on_the_input_stay_until_no_task_needs_them() {
    let (mut world, old) = World::splitting(0);
    world.oldest_changelog = None;
    world.run(millis(10_000));
    assert!(world.closed.len() == OLD_TASKS as usize && !world.is_rescaled());
    assert!(matches!(world.split(), Err(Rejection::InvalidRescale(_))));

    world.oldest_changelog = Some(old.first_space);
    world.run(millis(20_000));
    let dead = |world: &World| {
        Vec::from_iter(old.spaces().map(|it| world.catalog.dead_spaces().contains(it)))
    };
    assert_eq!(dead(&world), [false, true]);
    assert!(world.catalog.is_removed(old.id) && !world.catalog.is_abandoned(old.input_holder()));
    assert_eq!(world.catalog.stream("out").unwrap().owner, Some(world.job().id));

    world.oldest_changelog = Some(world.job().first_space);
    world.run(millis(6_000));
    assert_eq!(dead(&world), [true, true]);
    world.edit(Edit::RemoveJob("count".into())).unwrap();
    assert!(world.catalog.is_abandoned(old.input_holder()));
}

#[test]
fn an_upgrade_or_a_removal_in_the_middle_reaches_both_generations() {
    let (mut world, old) = World::splitting(0);
    world.is_warming_slowly = true;
    let release = Release { params: [("a".into(), "b".into())].into(), ..release(1) };
    let (name, from) = (String::from("count"), (world.job().id, 1));
    let upgrade =
        Edit::UpgradeJob { name: name.clone(), from, release, schema_history: Vec::new() };
    world.edit(upgrade).unwrap();
    world.run(millis(3000));
    assert!(old.tasks().all(|(task, _)| world.catalog.assignments[&task].revision == 2));

    world.edit(Edit::RemoveJob(name)).unwrap();
    assert!(world.catalog.jobs.is_empty() && world.catalog.assignments.is_empty());
}

#[test]
fn a_task_moves_to_another_shard_together_with_its_parent_and_its_siblings() {
    let (mut world, old) = World::splitting(0);
    let task = Movable::Task { job: "count".into(), task: "task-5".into() };
    world.edit(Edit::Move(task, ShardId(2))).unwrap();
    let ids = [(old.id, 1)].into_iter().chain((4..8).map(|index| (world.job().id, index)));
    let writers = Vec::from_iter(ids.map(|(job, index)| TaskId { job, index }.writer()));
    assert_eq!(world.catalog.moves().next().unwrap().1.writers, writers);
}

#[test]
fn a_rescale_that_was_planned_before_a_move_is_refused() {
    let mut world = World::with_job(4, OLD_TASKS, 0);
    let task = Movable::Task { job: "count".into(), task: "task-5".into() };
    world.edit(Edit::Move(task, ShardId(2))).unwrap();
    assert_eq!(world.split(), Err(Rejection::Outdated("count".into())));
}
