//! All nodes are restored from one moment, again and again, under workers that keep running.
//!
//! `RESTORE_SEEDS=FROM..TO` chooses other seeds.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tagline_metadata::Movable;
use tagline_sim::{Deployment, Setup, Shape, WorkerId, World, ms};

const PARTITIONS: u32 = 2;

struct Run {
    random: SmallRng,
    world: World,
    job: Deployment,
    workers: [WorkerId; 2],
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let replicas = if random.random() { 1 } else { 3 };
        let mut world = World::new(Shape { nodes: 3, shards: 3, replicas }, seed);
        let (is_ahead, ballast_bytes) = (random.random(), random.random_range(0..2) * 5000);
        let setup = Setup { partitions: PARTITIONS, tasks: 4, is_ahead, ballast_bytes };
        let mut job = match random.random() {
            true => Deployment::new(&mut world, setup),
            false => Deployment::with_remote_input(&mut world, setup),
        };
        let workers = [(); 2].map(|()| job.hire(&mut world));
        let mut run = Self { random, world, job, workers };
        // A marker is refused once if a restore has undone the joining of its tags.
        workers.into_iter().for_each(|worker| run.job.allow_failures(&mut run.world, worker));
        run.deal_tasks();
        // The producer trims its input once the job holds it, so every backup must have those holds.
        (0..PARTITIONS).for_each(|partition| run.job.pay(&mut run.world, partition, 0));
        run.world.run_for(ms(3000));
        run
    }

    /// Each task gets a worker, and the other as its standby.
    fn deal_tasks(&mut self) {
        for task in self.job.tasks() {
            self.job.assign(task, *self.workers.choose(&mut self.random).unwrap());
            self.workers.into_iter().for_each(|worker| self.job.stand_by(task, worker));
        }
        self.workers.into_iter().for_each(|worker| self.job.brief(&mut self.world, worker));
    }

    /// Ends the moment that the last payment is saved, when the tasks are still at work on it.
    fn pay(&mut self, most_rounds: u32) {
        for _ in 0..self.random.random_range(1..=most_rounds) {
            self.world.run_for(ms(self.random.random_range(0..100)));
            for _ in 0..3 {
                let partition = self.random.random_range(0..PARTITIONS);
                self.job.pay(&mut self.world, partition, self.random.random_range(0..8));
            }
        }
        let deadline = self.world.now() + ms(30_000);
        while !self.job.is_input_saved(&mut self.world) {
            assert!(self.world.now() < deadline, "payments were not saved");
            self.world.step();
        }
    }

    fn move_a_ledger_to_a_new_shard(&mut self) {
        let nodes = Vec::from_iter(self.world.nodes());
        let shard = self.job.add_shard(&mut self.world, nodes.clone());
        nodes.into_iter().for_each(|node| self.world.offer_topology(node));
        let mut tasks = self.job.movables();
        tasks.retain(|it| matches!(it, Movable::Task { .. }));
        let number = self.job.decide_move(tasks.pop().unwrap(), shard).unwrap();
        let porter = self.job.dispatch(&mut self.world, number);
        self.pay(30);
        // A real one is a part of the controller, and stops with the nodes.
        self.world.kill(porter);
    }

    fn play(mut self) {
        for _ in 0..3 {
            self.pay(40);
            let backup = self.job.back_up(&mut self.world);
            let frozen = *self.workers.choose(&mut self.random).unwrap();
            match self.random.random_range(0..5) {
                0 => self.world.pause(frozen),
                1 => self.deal_tasks(),
                2 => self.move_a_ledger_to_a_new_shard(),
                _ => {}
            }
            let most_rounds = *[1, 1, 5, 40].choose(&mut self.random).unwrap();
            self.pay(most_rounds);
            let nodes = Vec::from_iter(self.world.nodes());
            self.job.restore(&mut self.world, &backup, &nodes);
            self.pay(20);
            self.world.resume(frozen);
        }
        assert_eq!(self.job.finish(&mut self.world), []);
    }
}

#[test]
fn every_payment_that_the_restored_log_has_counts_once_and_no_other_does() {
    let chosen = std::env::var("RESTORE_SEEDS").unwrap_or("0..20".into());
    let (from, to) = chosen.split_once("..").expect("RESTORE_SEEDS is FROM..TO");
    let fails = |&seed: &u64| std::panic::catch_unwind(|| Run::new(seed).play()).is_err();
    let failed = Vec::from_iter((from.parse().unwrap()..to.parse().unwrap()).filter(fails));
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}
