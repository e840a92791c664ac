//! Releases that change what the job stores, rolled out and back, with a crash at every step.

use tagline_control::{Phase, TaskId};
use tagline_sim::{
    Bug, Coverage, Deployment, Promise, Setup, Shape, Stop, Subject, Trial, WorkerId, World, ms,
};

const SHAPE: Shape = Shape { nodes: 3, shards: 2, replicas: 3 };
const SETUP: Setup = Setup { partitions: 1, tasks: 2, is_ahead: true, ballast_bytes: 0 };

#[derive(Clone, Copy, Debug)]
enum Crash {
    /// Of the worker that a task is leaving, or has just left.
    OldWorker,
    /// Of the worker that it is moving to.
    NewWorker,
    /// The old worker freezes, and wakes as a zombie at the end.
    Freeze,
    /// Of every log node at once.
    PowerCut,
}

struct Scene {
    world: World,
    job: Deployment,
    /// Each task's worker.
    owners: Vec<WorkerId>,
    paid: usize,
    steps: usize,
    crash: Option<(usize, Crash)>,
}

impl Scene {
    /// Tries every version, rolls it back, and rolls it out for good. Gives the number of steps.
    fn play(crash: Option<(usize, Crash)>, stages: [usize; 2]) -> usize {
        let mut world = World::new(SHAPE, 1);
        let mut job = Deployment::with_releases(&mut world, SETUP);
        job.cramp_memory(0.0);
        let worker = job.hire(&mut world);
        let mut scene = Self { world, job, owners: vec![worker; 2], paid: 0, steps: 0, crash };
        (0..2).for_each(|task| scene.give(task, worker));
        let finalize = |job: &mut Deployment, world: &mut World| assert!(job.finalize(world));
        let changes = [Deployment::upgrade, Deployment::roll_back, Deployment::upgrade, finalize];
        for change in changes.repeat(3) {
            change(&mut scene.job, &mut scene.world);
            stages.into_iter().for_each(|task| scene.replace(task));
        }
        let Self { mut world, job, steps, .. } = scene;
        assert_eq!(job.version(), 4);
        world.parties().into_iter().for_each(|party| world.resume(party));
        assert_eq!(job.finish(&mut world), [], "{crash:?}");
        steps
    }

    fn id(&self, task: usize) -> TaskId {
        self.job.tasks()[task]
    }

    fn give(&mut self, task: usize, worker: WorkerId) {
        self.job.assign(self.id(task), worker);
        self.job.brief(&mut self.world, worker);
        self.owners[task] = worker;
    }

    /// Moves a task to a new worker by way of a standby, as a rollout does.
    fn replace(&mut self, task: usize) {
        let (old, mut new) = (self.owners[task], self.job.hire(&mut self.world));
        self.step(old, &mut new);
        self.job.stand_by(self.id(task), new);
        self.job.brief(&mut self.world, new);
        self.wait_for(task, new, Phase::Following);
        self.step(old, &mut new);
        self.give(task, new);
        self.world.run_for(ms(1));
        self.step(old, &mut new);
        self.wait_for(task, self.owners[task], Phase::Running);
    }

    /// Leaves some payments on their way, and makes the crash if it is due.
    fn step(&mut self, old: WorkerId, new: &mut WorkerId) {
        for _ in 0..8 {
            self.job.pay(&mut self.world, 0, (self.paid * self.paid % 97) as u32);
            self.paid += 1;
            self.world.run_for(ms(2));
        }
        self.steps += 1;
        let Some((_, crash)) = self.crash.filter(|it| it.0 == self.steps) else { return };
        let victim = if matches!(crash, Crash::NewWorker) { *new } else { old };
        match crash {
            Crash::OldWorker | Crash::NewWorker => self.job.kill(&mut self.world, victim),
            Crash::Freeze => self.world.pause(victim),
            Crash::PowerCut => {
                self.world.nodes().for_each(|node| self.world.stop(node, Stop::PowerCut));
                return self.world.nodes().for_each(|node| self.world.start(node).unwrap());
            }
        }
        for orphan in 0..2 {
            if self.owners[orphan] == victim {
                let heir = self.job.hire(&mut self.world);
                self.give(orphan, heir);
            }
        }
        if victim == *new {
            *new = self.job.hire(&mut self.world);
        }
    }

    fn wait_for(&mut self, task: usize, worker: WorkerId, phase: Phase) {
        let (task, deadline) = (self.id(task), self.world.now() + ms(30_000));
        while self.job.report(&mut self.world, worker, task).is_none_or(|it| it.phase != phase) {
            assert!(
                self.world.now() < deadline,
                "{task:?} is not {phase:?}, after {:?}",
                self.crash
            );
            self.world.run_for(ms(1));
        }
    }
}

fn survives_at_every_step(crash: Crash) {
    // Senders go first in every other run, so that each release receives the other's events.
    for step in 1..=Scene::play(None, [0, 1]) {
        Scene::play(Some((step, crash)), if step % 2 == 0 { [0, 1] } else { [1, 0] });
    }
}

#[test]
fn the_worker_that_a_task_leaves_may_die_at_any_step_of_any_rollout() {
    survives_at_every_step(Crash::OldWorker);
}

#[test]
fn so_may_the_worker_that_it_moves_to() {
    survives_at_every_step(Crash::NewWorker);
}

#[test]
fn an_old_release_that_freezes_at_any_step_and_wakes_after_all_is_finalized_changes_nothing() {
    survives_at_every_step(Crash::Freeze);
}

#[test]
fn the_whole_log_may_lose_power_at_any_step() {
    survives_at_every_step(Crash::PowerCut);
}

#[test]
fn a_job_keeps_every_promise_while_releases_roll_forward_and_back_under_all_faults() {
    let mut coverage = Coverage::default();
    for seed in 0..25 {
        let outcome = Trial { subject: Subject::Releases, ..Trial::new(seed) }.run();
        assert_eq!(outcome.breaches, [], "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    for branch in ["finalized", "rolled back in the middle of a rollout", "fetched a block"] {
        assert!(coverage.count(branch) > 0, "no seed got to {branch:?}:\n{coverage}");
    }
}

fn is_found(bug: Bug, promise: Promise) {
    let trial = |seed| Trial { subject: Subject::Releases, bug: Some(bug), ..Trial::new(seed) };
    let found =
        (0..100).flat_map(|seed| trial(seed).run().breaches).find(|it| it.promise == promise);
    assert!(found.is_some(), "{bug:?} never broke {promise:?}");
}

#[test]
fn a_way_back_that_loses_a_cent_shows_in_the_results() {
    is_found(Bug::LossyWayBack, Promise::ExactlyOnce);
}

#[test]
fn an_upgrade_that_forgets_the_earlier_forms_fails_its_tasks() {
    is_found(Bug::ForgetsForms, Promise::Invariants);
}
