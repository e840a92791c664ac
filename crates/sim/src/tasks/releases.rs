//! Upgrading the job, rolling it back and finalizing it at any moment, by the catalog's own rules.
//!
//! As on a cluster, a task goes on with its old release until it is assigned again. So tasks of
//! several releases exchange events, and standbys follow tasks of other releases than their own.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::IteratorRandom;
use tagline_control::{Change, Duty, Edit, Rejection, TaskId, Worker};
use tagline_stream::Rollout;

use super::check::Run;
use super::evolving_job::{BUCKETS, RELEASES, Witness};
use super::{Deployment, Setup};
use crate::check::{Verdict, require};
use crate::{Bug, World};

/// The worker under which the catalog knows all simulated ones.
const ANY_WORKER: tagline_control::WorkerId = tagline_control::WorkerId::FIRST;

impl Deployment {
    /// Plans version 1 of a job that has three later ones, each of which changes what is stored.
    pub fn with_releases(world: &mut World, setup: Setup) -> Self {
        let mut deployment = Self::planned_from(world, &RELEASES, setup, false, |_| {});
        let worker = Worker { codes: RELEASES.map(|it| it.code()).into(), ..Worker::default() };
        deployment.catalog.apply(&Change::Worker(ANY_WORKER, worker.into()));
        deployment
    }

    /// The version of the job's present release.
    pub fn version(&self) -> u32 {
        self.job.plan.release.code.version
    }

    /// Makes the next version the job's release. Its tasks are outdated until they are assigned again.
    pub fn upgrade(&mut self, world: &mut World) {
        let (version, mut params) = (self.version(), self.job.plan.release.params.clone());
        if version == 1 {
            params.insert("attempt".into(), self.job.revision.to_string());
        } else if world.bug() == Some(Bug::LossyWayBack) {
            params.insert("lost-cents".into(), "1".into());
        }
        let rollout = Rollout::upgrade(&self.job, &RELEASES[version as usize], &params);
        let mut edit = rollout.expect("each version fits the one before").edit;
        if let (Edit::UpgradeJob { schema_history, .. }, Some(Bug::ForgetsForms)) =
            (&mut edit, world.bug())
        {
            schema_history.clear();
        }
        self.release(world, &edit, "releases: upgraded").expect("nothing else edits the job");
    }

    /// Makes the version before the job's release again.
    pub fn roll_back(&mut self, world: &mut World) {
        let edit = Rollout::rollback(&self.job).expect("the last upgrade is on trial").edit;
        self.release(world, &edit, "releases: rolled back").expect("nothing else edits the job");
    }

    /// Ends the possibility of that, unless some task is still outdated. Says whether it did.
    pub fn finalize(&mut self, world: &mut World) -> bool {
        let edit = Rollout::finalize(&self.job).expect("the history is sound").edit;
        let is_done = self.release(world, &edit, "releases: finalized").is_ok();
        for &worker in self.duties.keys().filter(|_| is_done) {
            world.client(worker).last_finalized = self.job.revision;
        }
        is_done
    }

    /// The tasks that were assigned under an earlier release.
    pub fn outdated_tasks(&self) -> Vec<TaskId> {
        let outdated =
            self.catalog.assignments.iter().filter(|it| it.1.revision != self.job.revision);
        outdated.map(|(&task, _)| task).collect()
    }

    /// Has the catalog note the release under which a task is assigned, if the job has several.
    pub(super) fn note_assignment(&mut self, task: TaskId) {
        if self.definitions.len() > 1 {
            self.catalog.apply(&Change::Assign(task, ANY_WORKER, Vec::new()));
        }
    }

    fn release(&mut self, world: &mut World, edit: &Edit, mark: &str) -> Result<(), Rejection> {
        let mark = match self.outdated_tasks().is_empty() {
            true => mark.to_string(),
            false => format!("{mark} in the middle of a rollout"),
        };
        self.catalog.judge(edit)?.iter().for_each(|change| self.catalog.apply(change));
        self.job = self.catalog.jobs[&self.job.id].clone();
        world.mark(self.producer, &mark, self.version());
        for &worker in self.duties.keys() {
            world.client(worker).newest_revision = self.job.revision;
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
            let standby = duties.clone().find(|it| it.1.get(&task) == Some(&Duty::Standby));
            let anyone = duties.choose(&mut world.rng).expect("there are workers");
            match (standby.map(|it| *it.0), *anyone.0) {
                (None, worker) if world.rng.random() => deployment.stand_by(task, worker),
                (standby, worker) => deployment.assign(task, standby.unwrap_or(worker)),
            }
        }
        if !world.rng.random_bool(self.release_chance) {
            return;
        }
        if self.is_on_trial && world.rng.random_ratio(1, 3) {
            deployment.roll_back(world);
            self.is_on_trial = false;
        } else if self.is_on_trial {
            self.is_on_trial = !deployment.finalize(world);
        } else if (deployment.version() as usize) < RELEASES.len() {
            deployment.upgrade(world);
            self.is_on_trial = true;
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

/// What an upgrade added starts from nothing, and lasts through all later releases that have it, and
/// through a drop that is rolled back.
pub(super) fn added_state_counts_from_its_upgrade(run: &Run) -> Verdict {
    let witnesses = run.output.entries.values();
    let witnesses = witnesses.filter_map(|(entry, _)| Some((entry.noted.payment, entry.witness?)));
    let (mut counts, mut in_input_order) = (BTreeMap::new(), BTreeSet::new());
    for (payment, Witness { bucket, postings }) in witnesses {
        in_input_order.extend(bucket.map(|it| (payment.partition, payment.number, it)));
        if let Some((attempt, found)) = postings {
            let due: &mut u64 = counts.entry((payment.account, attempt)).or_default();
            require!(found == *due, "{payment:?} found {found} postings, and not {due}");
            *due += 1;
        }
    }
    let mut counts = BTreeMap::new();
    for (partition, number, (attempt, found)) in in_input_order {
        let due: &mut u64 = counts.entry((partition, number % BUCKETS, attempt)).or_default();
        require!(
            found == *due,
            "payment {number} of partition {partition} found {found} in its bucket, and not {due}"
        );
        *due += 1;
    }
    Ok(())
}
