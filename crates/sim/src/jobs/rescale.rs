//! Rescaling the job at any moment, by the catalog's own rules.
//!
//! The controller here goes by reports that may be long out of date, and replaces some task at every step of a
//! rescale. It also deletes what the catalog lets go of, so a task that still needs that fails.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tagline_log::{Answer, CallId, Command, Event, Query, Session, ShardId, Topology};
use tagline_metadata::{AssignedTask, Catalog, Change, JobId};
use tagline_stream::{Definition, Partitioner, RescaleSpec};

use super::Deployment;
use super::chain::FOLLOWER;
use super::evolving_job::RELEASES;
use super::job::{MOVING, PAYMENTS, TALLY};
use super::positions::POSITIONS;
use super::tables::TABLES;
use crate::final_check::expect;
use crate::{Breach, ClientId, Program, World};

/// The most that an input grows to.
const MAX_PARTITIONS: u32 = 16;

impl Deployment {
    /// How many partitions take payments.
    pub(super) fn partitions(&self, world: &mut World) -> u32 {
        world.client(self.producer).sent.len() as u32
    }

    /// Starts a rescale to so many tasks, unless the job cannot have those or must wait. The new tasks go to
    /// any workers, and a job whose state can move gets any partitioner, and more partitions if it
    /// can have them. Nobody is told yet.
    pub fn rescale(&mut self, world: &mut World, tasks: u32) -> bool {
        let definition = self.definition();
        let partitioner = (definition.kind() == MOVING.kind()).then(|| {
            let next = Partitioner::ALL.choose(&mut world.rng).expect("there are some");
            ("partitioner".into(), next.to_string())
        });
        let input_partitions = (self.job.plan.release.params.contains_key("growing"))
            .then(|| (self.partitions(world) + world.rng.random_range(0..=2)).min(MAX_PARTITIONS));
        let rescaling = definition.rescale(
            &self.job,
            &RescaleSpec { partitioner, input_partitions, ..RescaleSpec::tasks(tasks) },
            &self.catalog,
        );
        let Some(changes) = rescaling.ok().and_then(|it| self.catalog.judge(&it.edit?).ok()) else {
            return false;
        };
        self.add_generation(world, &changes);
        true
    }

    /// The job's code.
    pub(super) fn definition(&self) -> Definition {
        let (code, all) = (
            &self.job.plan.release.code,
            [&[TALLY, MOVING, FOLLOWER, TABLES, POSITIONS], &RELEASES[..]].concat(),
        );
        Definition::find(&all, &code.kind, Some(code.version)).expect("it is a simulated job")
    }

    /// Makes the changes that begin a rescale or a replacement, and gives the new tasks to any workers.
    pub(super) fn add_generation(&mut self, world: &mut World, changes: &[Change]) {
        self.former_jobs.push(self.job.clone());
        self.change_generations(world, changes);
        for (task, _) in self.job.clone().tasks() {
            let &worker = self.duties.keys().choose(&mut world.rng).expect("there are workers");
            self.assign(task, worker);
        }
    }

    /// Takes the next step that the workers' last reports allow. Says whether there was one.
    pub fn advance_rescale(&mut self, world: &mut World) -> bool {
        let running = self.duties.iter().flat_map(|(&worker, duties)| {
            duties
                .iter()
                .filter(|it| *it.1 != AssignedTask::Standby)
                .map(move |(&task, _)| (worker, task))
        });
        let reports = running
            .filter_map(|(worker, task)| Some((task, self.report(world, worker, task)?.handover?)));
        let reports = BTreeMap::from_iter(reports);
        let changes = self.catalog.advance_rescale(&self.job, |task| reports.get(&task));
        self.change_generations(world, &changes);
        !changes.is_empty()
    }

    /// Whether the job has two generations of tasks.
    pub fn is_rescaling(&self) -> bool {
        self.job.lineage.rescale.is_some()
    }

    /// Whether a rescale keeps the job from being upgraded.
    pub fn awaits_handover(&self) -> bool {
        self.job.lineage.rescale.as_ref().is_some_and(|it| !it.is_handed_over)
    }

    fn change_generations(&mut self, world: &mut World, changes: &[Change]) {
        if changes.is_empty() {
            return;
        }
        changes.iter().for_each(|change| self.catalog.apply(change));
        self.job = self.catalog.job(&self.job.plan.name).expect("it is never removed").clone();
        if let Some(payments) = self.catalog.stream(PAYMENTS)
            && payments.homes.len() > self.partitions(world) as usize
        {
            world.client(self.producer).grow_to(payments.tags());
            world.mark(self.producer, "rescale: more partitions", payments.homes.len());
        }
        for duties in self.duties.values_mut() {
            duties.retain(|task, _| self.catalog.jobs.contains_key(&task.job));
        }
    }

    /// Sees through the rescale that is under way, if one is.
    pub(super) fn finish_rescale(&mut self, world: &mut World) -> Result<(), Breach> {
        if !self.is_rescaling() {
            return Ok(());
        }
        world.lift_replay_limit();
        expect(world, "the rescale to end", |world| {
            if self.advance_rescale(world) {
                self.duties.keys().for_each(|&worker| self.brief(world, worker));
            }
            !self.is_rescaling()
        })
    }
}

/// An operator who is never content with the number of tasks.
pub(super) struct Rescaler {
    /// The chance of starting a rescale, and that of replacing a task after each of its steps.
    chance: f64,
    crash_chance: f64,
    deleter: Option<ClientId<Deleter>>,
}

impl Rescaler {
    /// Unless it `deletes`, old generations stay in the log.
    pub fn new(world: &mut World, deletes: bool) -> Self {
        Self {
            chance: [0.02, 0.1, 1.0][world.rng.random_range(0..3)],
            crash_chance: [0.0, 0.3, 1.0][world.rng.random_range(0..3)],
            deleter: deletes.then(|| world.launch(Deleter::new)),
        }
    }

    /// Says whether it has changed the catalog.
    pub fn meddle(&self, world: &mut World, deployment: &mut Deployment) -> bool {
        let (before, kept) =
            (deployment.job.plan.tasks.len(), deployment.job.lineage.changelogs.len());
        let was_rescaling = deployment.is_rescaling();
        let step = if deployment.advance_rescale(world) {
            match &deployment.job.lineage.rescale {
                Some(rescale) if rescale.is_handed_over => "handed over",
                Some(_) => "a group started",
                None if was_rescaling => "ended",
                None => "old changelogs let go",
            }
        } else {
            let (is_wanted, tasks) =
                (world.rng.random_bool(self.chance), world.rng.random_range(1..=12));
            let replaces = world.replaces_jobs && world.rng.random_ratio(3, 4);
            let mut begin = || {
                if replaces { deployment.replace(world) } else { deployment.rescale(world, tasks) }
            };
            match !was_rescaling && is_wanted && begin() {
                false => return false,
                true if replaces => "a replacement began",
                true if kept > 0 => "began while state was in older changelogs",
                true if tasks as usize > before => "began upwards",
                true => "began downwards",
            }
        };
        world.mark(
            deployment.producer,
            &format!("rescale: {step}"),
            deployment.job.plan.tasks.len(),
        );
        if world.rng.random_bool(self.crash_chance) {
            let &task = deployment.tasks().choose(&mut world.rng).expect("a job has tasks");
            let &worker =
                deployment.duties.keys().choose(&mut world.rng).expect("there are workers");
            deployment.assign(task, worker);
        }
        if let Some(deleter) = self.deleter.filter(|_| !deployment.is_rescaling()) {
            world.client(deleter).enforce(&deployment.catalog);
        }
        true
    }
}

/// Does for a job's old generations what retention would.
struct Deleter {
    session: Session,
    catalog: Catalog,
    listings: BTreeMap<CallId, ShardId>,
}

impl Deleter {
    fn new(topology: Topology, seed: u64) -> Self {
        let (catalog, listings) = Default::default();
        Self { session: Session::new(topology, seed), catalog, listings }
    }

    fn enforce(&mut self, catalog: &Catalog) {
        self.catalog = catalog.clone();
        for shard in catalog.data_shards() {
            self.session.call(shard, Command::Enforce(catalog.policy(shard).into()));
            self.listings.insert(self.session.call(shard, Query::List), shard);
        }
    }
}

impl Program for Deleter {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, _: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            if let Event::Answered { call, result: Ok(Answer::Tags(tags)) } = event
                && let Some(shard) = self.listings.remove(&call)
            {
                for info in tags {
                    let is_abandoned = self.catalog.is_abandoned(info.tag);
                    let holders = info.holds.iter().map(|&(holder, _)| holder);
                    let needless = holders.filter(|&it| {
                        is_abandoned || self.catalog.is_removed(JobId::of_holder(it))
                    });
                    let releases = Vec::from_iter(needless.map(|holder| (holder, info.tag)));
                    if !releases.is_empty() {
                        self.session.call(shard, Command::Release(releases));
                    }
                    if let Some(last) =
                        info.last.filter(|last| is_abandoned && last.stamp > info.trimmed)
                    {
                        self.session.call(shard, Command::Trim(vec![(info.tag, last.stamp)]));
                    }
                }
            }
        }
        false
    }
}
