//! Lives too short for a second sweep, so that only successors trim the changelogs.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::ShardId;

use super::*;

/// Takes the tasks through forty lives, among zombies, standbys, upgrades and moves between shards.
/// Gives how often a trim overtook a reader.
fn play(seed: u64) -> u64 {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut world = World::new(Shape { shards: 3, ..SHAPE }, seed);
    let mut job = Deployment::new(&mut world, Setup { partitions: 2, tasks: 4, ..SETUP });
    job.cramp_memory([0.0, 0.001][rng.random_range(0..2)]);
    job.keep_history(ms([0, 0, 300][rng.random_range(0..3)]));
    let (worker, mut standby) = (job.hire(&mut world), job.hire(&mut world));
    let mut scene = Scene { world, job, worker, paid: 0 };
    scene.hand_over(worker);
    let (mut zombies, mut moves) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        let Scene { world, job, worker, .. } = &mut scene;
        for _ in 0..rng.random_range(0..30) {
            for _ in 0..rng.random_range(0..12) {
                job.pay(world, rng.random_range(0..2), rng.random_range(0..8));
            }
            world.run_for(ms(rng.random_range(0..20)));
        }
        (0..rng.random_range(0..100)).for_each(|_| world.step());
        match rng.random_range(0..8) {
            0 => job.upgrade([0, 300, 3000][rng.random_range(0..3)]),
            1 => world.pause(standby),
            2 | 3 => zombies.drain(..).for_each(|zombie| world.resume(zombie)),
            4 => {
                let task = job.movables().swap_remove(rng.random_range(0..4));
                let number = job.decide_move(task, ShardId(rng.random_range(1..3)));
                moves.extend(number.map(|number| (number, job.dispatch(world, number))));
            }
            _ => world.resume(standby),
        }
        let ended = moves.extract_if(.., |it| world.client(it.1).outcome.is_some());
        ended.for_each(|(number, _)| job.end_move(number));
        if rng.random() {
            job.kill(world, *worker);
            zombies.retain(|zombie| zombie != worker);
        } else {
            world.pause(*worker);
            zombies.push(*worker);
        }
        let mut heir = job.hire(world);
        if rng.random() {
            std::mem::swap(&mut heir, &mut standby);
            world.resume(heir);
        }
        job.tasks().into_iter().for_each(|task| job.stand_by(task, standby));
        job.brief(world, standby);
        scene.hand_over(heir);
    }
    let overtaken = scene.count("trimmed past; starting again");
    scene.finish();
    overtaken
}

#[test]
fn a_successors_trim_loses_no_state_whoever_it_overtakes() {
    assert!((0..4).map(play).sum::<u64>() > 0, "no trim overtook a reader");
}
