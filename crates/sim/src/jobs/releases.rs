//! Upgrading the job, rolling it back and finalizing it at any moment, by the catalog's own rules.
//!
//! As on a cluster, a task goes on with its old release until it is assigned again. So tasks of
//! several releases exchange events, and standbys follow tasks of other releases than their own.

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_log::Source;
use tagline_metadata::{
    AssignedTask, Catalog, Change, Edit, Evolution, Job, Rejection, TaskId, Worker,
};
use tagline_stream::Rollout;

use super::consumer::Consumer;
use super::evolving_job::{RECOUNT, RELEASES};
use super::job::{COPIES, PAYMENTS};
use super::{Deployment, Setup, tags};
use crate::final_check::expect;
use crate::{Breach, World};

/// The worker under which the catalog knows all simulated ones.
const ANY_WORKER: tagline_metadata::WorkerId = tagline_metadata::WorkerId::FIRST;

/// If the job is one that an upgrade may give the copies to read, has them written from the start.
pub(super) fn create_later_input(catalog: &mut Catalog, job: &Job) {
    if job.plan.release.code.kind == RELEASES[0].kind() {
        let partitions = Some(tags(job, PAYMENTS).len() as u32);
        let edit = Edit::CreateStream { name: COPIES.into(), partitions, limits: Vec::new() };
        catalog.judge(&edit).expect("the stream is new").iter().for_each(|it| catalog.apply(it));
    }
}

impl Deployment {
    fn recounts(&self) -> bool {
        self.job.plan.release.params.contains_key(RECOUNT)
    }

    /// However late the recount was added, it must come to the very rows of the windows that were always there.
    pub(super) fn check_recount(&self, world: &mut World) -> Result<(), Breach> {
        if !self.recounts() {
            return Ok(());
        }
        let reader = world.launch(|it, seed| {
            Consumer::with_windows(it, seed, &self.job, Source::Leader, RECOUNT)
        });
        expect(world, "the added windows to have the same rows as the first", |world| {
            let [first, added] = [self.consumer, reader].map(|consumer| {
                let rows = world.client(consumer).output.windows.values();
                let mut rows = Vec::from_iter(rows.map(|it| (it.key, it.start, it.value)));
                rows.sort_unstable();
                rows
            });
            first == added
        })
    }

    /// Plans version 1 of a job that has three later ones, each of which changes what is stored.
    pub(super) fn with_releases(world: &mut World, setup: Setup) -> Self {
        let mut deployment = Self::planned_from(world, RELEASES[0], setup, None, |_| {});
        let worker = Worker { codes: RELEASES.map(|it| it.code()).into(), ..Worker::default() };
        deployment.catalog.apply(&Change::Worker(ANY_WORKER, worker.into()));
        deployment
    }

    /// The version of the job's present release.
    fn version(&self) -> u32 {
        self.job.plan.release.code.version
    }

    /// The tasks that were assigned under an earlier release.
    fn outdated_tasks(&self) -> Vec<TaskId> {
        let outdated =
            self.catalog.assignments.iter().filter(|it| it.1.revision != self.job.revision);
        outdated.map(|(&task, _)| task).collect()
    }

    /// Has the catalog note the release under which a task is assigned, if the job has several.
    pub(super) fn note_assignment(&mut self, task: TaskId) {
        if self.job.plan.release.code.kind == RELEASES[0].kind() {
            self.catalog.apply(&Change::Assign(task, ANY_WORKER, Vec::new()));
        }
    }

    /// Changes the job's release. Its tasks are outdated until they are assigned again.
    fn roll_out(&mut self, world: &mut World, rollout: &Rollout) -> Result<(), Rejection> {
        let step = rollout.evolution().expect("each version stores something else");
        let when =
            if self.outdated_tasks().is_empty() { "" } else { " in the middle of a rollout" };
        self.catalog.judge(&rollout.edit)?.iter().for_each(|change| self.catalog.apply(change));
        self.job = self.catalog.jobs[&self.job.id].clone();
        world.mark(self.producer, &format!("releases: {step:?}{when}"), self.version());
        for &worker in self.duties.keys() {
            let worker = world.client(worker);
            worker.newest_revision = self.job.revision;
            if step == Evolution::Final {
                worker.last_final_revision = self.job.revision;
            }
        }
        Ok(())
    }
}

/// An operator who keeps changing their mind, and a rollout that moves one task now and then.
pub(super) struct Releaser {
    is_on_trial: bool,
    /// How often the release changes, and how often a task is moved, as shares of their chances.
    release_chance: f64,
    move_chance: f64,
}

impl Releaser {
    pub fn new(world: &mut World) -> Self {
        let release_chance = [0.02, 0.05, 0.15][world.rng.random_range(0..3)];
        let move_chance = [0.1, 0.3, 0.9][world.rng.random_range(0..3)];
        Self { is_on_trial: false, release_chance, move_chance }
    }

    pub fn meddle(&mut self, world: &mut World, deployment: &mut Deployment) {
        let outdated = deployment.outdated_tasks().into_iter().choose(&mut world.rng);
        if let Some(task) = outdated.filter(|_| world.rng.random_bool(self.move_chance)) {
            // Half of the time it is told to warm up first.
            let duties = deployment.duties.iter();
            let standby = duties.clone().find(|it| it.1.get(&task) == Some(&AssignedTask::Standby));
            let anyone = duties.choose(&mut world.rng).expect("there are workers");
            match (standby.map(|it| *it.0), *anyone.0) {
                (None, worker) if world.rng.random() => deployment.stand_by(task, worker),
                (standby, worker) => deployment.assign(task, standby.unwrap_or(worker)),
            }
        }
        if !world.rng.random_bool(self.release_chance) {
            return;
        }
        let job = &deployment.job;
        let rollout = match (self.is_on_trial, RELEASES.get(deployment.version() as usize)) {
            (true, _) if world.rng.random_ratio(1, 3) => Rollout::rollback(job),
            (true, _) => Rollout::finalize(job).map(|it| it.expect("an upgrade is on trial")),
            (false, _) if !deployment.recounts() && world.rng.random_ratio(1, 3) => {
                let mut params = job.plan.release.params.clone();
                params.insert(RECOUNT.into(), true.to_string());
                Rollout::upgrade(job, &RELEASES[deployment.version() as usize - 1], &params, &[])
            }
            (false, Some(next)) => Rollout::upgrade(job, next, &job.plan.release.params, &[]),
            (false, None) => return,
        };
        let rollout = rollout.expect("each version fits the one before");
        match deployment.roll_out(world, &rollout) {
            Ok(()) => self.is_on_trial = rollout.evolution() == Some(Evolution::OnTrial),
            Err(Rejection::Misfit(why)) if why.contains("is being moved") => {}
            Err(Rejection::Rescaling(_)) if deployment.is_rescaling() => {}
            Err(refusal) => assert!(matches!(refusal, Rejection::RollingOut(_)), "{refusal}"),
        }
    }

    /// Ends the rollout that is under way.
    pub fn finish(self, world: &mut World, deployment: &mut Deployment) {
        for task in deployment.outdated_tasks() {
            let worker =
                deployment.duties.keys().choose(&mut world.rng).expect("there are workers");
            deployment.assign(task, *worker);
        }
    }
}
