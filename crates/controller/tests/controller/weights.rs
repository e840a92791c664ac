//! Tasks are placed by the processor time and memory that they are measured to take.

use std::time::Duration;

use tagline_controller::TICK;

use crate::world::{Usage, World, millis, plan};

const JOINS: u32 = 24;

/// Joins take memory and ledgers take processor time, each give or take 15% from second to second.
fn noisy(index: u32, now: Duration) -> (u32, u64) {
    let percent = 85 + (u64::from(index) * 17 + now.as_secs() * 7) % 31;
    let (millicores, megabytes) = if index < JOINS { (60, 400) } else { (100, 2) };
    ((millicores * percent / 100) as u32, (megabytes << 20) * percent / 100)
}

fn billing(usage: Usage) -> World {
    billing_on(3, usage)
}

fn billing_on(workers: usize, usage: Usage) -> World {
    let (mut world, mut plan) = (World::new(workers), plan(2 * JOINS, 0));
    for (index, task) in (0..).zip(&mut plan.tasks) {
        task.name = format!("{}-{}", if index < JOINS { "join" } else { "ledger" }, index % JOINS);
    }
    world.usage = Some(usage);
    world.start(plan).unwrap();
    world.run(millis(10_000));
    world
}

fn joins(world: &World) -> Vec<usize> {
    let of = |at| world.running(at).iter().filter(|task| task.index < JOINS).count();
    (0..world.workers.len()).map(of).collect()
}

#[test]
fn each_kind_of_task_is_even_again_after_every_worker_has_been_restarted_in_turn() {
    let mut world = billing(noisy);
    for at in 0..3 {
        world.workers[at].leaving = true;
        while !world.workers[at].dismissed {
            world.run(TICK);
        }
        world.restart(at);
        world.run(millis(10_000));
        assert_eq!((joins(&world), world.loads()), (vec![8; 3], vec![16; 3]));
    }
}

#[test]
fn each_stage_is_even_again_after_quick_restarts_although_all_tasks_weigh_the_same() {
    let usages: [Usage; 2] = [|_, _| (0, 0), |_, _| (80, 1 << 20)];
    for usage in usages {
        let mut world = billing(usage);
        for at in 0..3 {
            world.workers[at].leaving = true;
            while !world.workers[at].dismissed {
                world.run(TICK);
            }
            world.restart(at);
            world.run(millis(3000));
        }
        world.run(millis(10_000));
        assert_eq!((joins(&world), world.loads()), (vec![8; 3], vec![16; 3]));
    }
}

#[test]
fn neither_noise_nor_a_new_controller_moves_anything() {
    let mut world = billing(|index, now| if index == 30 { (1500, 0) } else { noisy(index, now) });
    world.run(millis(30_000));
    let before = world.catalog.assignments.clone();
    for _ in 0..10 {
        world.run(millis(31_000));
        world.replace_controller();
    }
    assert_eq!(world.catalog.assignments, before);
}

#[test]
fn a_task_that_becomes_hot_is_given_room() {
    let mut world = billing(|index, now| match index == 30 && now > millis(20_000) {
        true => (1500, 0),
        false => noisy(index, now),
    });
    assert_eq!(world.loads(), [16; 3]);
    world.run(millis(30_000));
    let millicores = |at| {
        let each = |index| {
            if index == 30 {
                1500
            } else if index < JOINS {
                60
            } else {
                100
            }
        };
        world.running(at).iter().map(|task| each(task.index)).sum::<u32>()
    };
    // The mean is 1,747. Left where they were, the hot task's worker would have 2,680.
    assert!((0..3).all(|at| millicores(at) < 2100), "{:?}", [0, 1, 2].map(millicores));
    assert!(joins(&world).iter().all(|count| (6..=9).contains(count)), "{:?}", joins(&world));
}

/// A share of its usual figure, from 85 to 115%, that differs by task and by second.
fn noise_percent(index: u32, now: Duration) -> u32 {
    let mixed = (u64::from(index) << 32 | now.as_secs()).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    85 + ((mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 40) as u32 % 31
}

/// Advertisers follow a Zipf law, so the ledgers take anything from the median to several times that.
fn skewed(index: u32, now: Duration) -> (u32, u64) {
    let (millicores, megabytes) = match index.checked_sub(JOINS) {
        Some(rank) => (40 + 400 / (rank + 1), 2),
        None => (60, 400),
    };
    (millicores * noise_percent(index, now) / 100, megabytes << 20)
}

/// Each task closes its window within three seconds of the minute, and its smoothed figure then fades.
fn closing_windows(index: u32, now: Duration) -> (u32, u64) {
    let since = (now.as_secs() + 60 - u64::from(index % 3)) % 60;
    let (millicores, bytes) = noisy(index, now);
    (millicores + (100.0 * 0.75_f64.powi(since as i32)) as u32, bytes)
}

/// How many tasks are taken over in ten minutes, once the job has had two to settle.
fn later_moves(workers: usize, usage: Usage) -> usize {
    let mut world = billing_on(workers, usage);
    world.run(millis(120_000));
    let mut moves = 0;
    for _ in 0..600 {
        let before = world.catalog.assignments.clone();
        world.run(millis(1000));
        let now = world.catalog.assignments.iter();
        moves += now.filter(|(task, now)| now.claim != before[*task].claim).count();
    }
    moves
}

#[test]
fn a_steady_load_moves_nothing_although_some_tasks_are_on_the_edge_of_being_unusual() {
    assert_eq!([3, 8, 12].map(|workers| later_moves(workers, skewed)), [0; 3]);
}

#[test]
fn closing_a_window_moves_nothing() {
    assert_eq!([3, 8, 12].map(|workers| later_moves(workers, closing_windows)), [0; 3]);
}

#[test]
fn tasks_that_catch_up_for_a_few_seconds_after_their_shards_failover_are_not_moved() {
    let catching_up = |index: u32, now: Duration| {
        let (millicores, bytes) = noisy(index, now);
        let since = now.as_secs().checked_sub(300).filter(|_| index.is_multiple_of(3));
        let more = since.map_or(0.0, |since| 300.0 * 0.75_f64.powi(since as i32));
        (millicores + more as u32, bytes)
    };
    assert_eq!([3, 8, 12].map(|workers| later_moves(workers, catching_up)), [0; 3]);
}
