//! Rescaling the job by the catalog's own rules, with a controller that closes tasks in any order, at
//! any moment, whether or not their children are ready.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tagline_control::{Ancestry, Change, Duty, Edit, Job, TaskId};
use tagline_log::Command;
use tagline_stream::plan_rescale;

use super::{Deployment, WorkerId};
use crate::audit::expect;
use crate::{Breach, SharedHistory, User, World};

impl Deployment {
    /// Adds a generation of so many tasks, unless the job cannot have them now. They have no workers yet.
    pub fn begin_rescale(&mut self, tasks: u32) -> bool {
        let Ok(next) = plan_rescale(&self.job, tasks, &self.catalog, 0) else { return false };
        let edit = Edit::RescaleJob(self.job.plan.name.clone(), next);
        let Ok(changes) = self.catalog.judge(&edit) else { return false };
        self.replaced.push(self.job.clone());
        self.apply(changes);
        true
    }

    /// The tasks of the generation that is being replaced, if one is.
    pub fn old_tasks(&self) -> Vec<TaskId> {
        let old = self.catalog.predecessor(&self.job);
        old.into_iter().flat_map(|job| job.tasks()).map(|(task, _)| task).collect()
    }

    /// Decides that one of those should write its last marker. Nobody is told yet.
    pub fn close(&mut self, task: TaskId) {
        self.catalog.apply(&Change::Close(task));
    }

    /// Removes and deletes whatever the tasks say that they no longer need of earlier generations, as
    /// soon as they all say so. Tells whether no rescale is under way after that.
    pub fn let_go(&mut self, world: &mut World) -> bool {
        let Ancestry { origin, rescale, inherited } = self.job.ancestry.clone();
        let mut needs = |task| {
            let reports = self.duties.keys().filter_map(|&it| self.report(world, it, task));
            reports.filter_map(|report| report.oldest_changelog).max()
        };
        let Some(oldest) = self.tasks().into_iter().map(&mut needs).min().flatten() else {
            return rescale.is_none();
        };
        let kept = Vec::from_iter(inherited.iter().copied().filter(|&space| space >= oldest));
        if rescale.is_none() && kept == inherited {
            return true;
        }
        let user = world.launch(|it, seed| User::new(&SharedHistory::default(), it, seed));
        if kept != inherited {
            world.mark(user, "rescale: changelogs deleted", oldest);
        }
        let ancestry = Ancestry { origin, rescale: None, inherited: kept };
        self.apply([Job { ancestry, ..Job::clone(&self.job) }.into()]);
        if let Some(rescale) = rescale {
            world.mark(user, "rescale: made", self.job.plan.tasks.len());
            self.apply([Change::JobGone(rescale.from)]);
            self.duties.values_mut().for_each(|it| it.retain(|task, _| task.job != rescale.from));
        }
        for shard in self.catalog.data_shards() {
            world.client(user).call(shard, Command::Retire(self.catalog.dead_spaces()));
            world.client(user).call(shard, Command::RetireWriters(self.catalog.removed_jobs()));
        }
        true
    }

    /// Gives a worker every new task that has none, closes every old one, and waits for the end.
    pub fn finish_rescale(&mut self, world: &mut World, worker: WorkerId) -> Result<(), Breach> {
        self.unassigned().into_iter().for_each(|task| self.assign(task, worker));
        self.old_tasks().into_iter().for_each(|task| self.close(task));
        self.duties.keys().for_each(|&worker| self.brief(world, worker));
        expect(world, "every new task to settle", |world| self.let_go(world))?;
        self.duties.keys().for_each(|&worker| self.brief(world, worker));
        Ok(())
    }

    fn unassigned(&self) -> Vec<TaskId> {
        let runs =
            |task| self.duties.values().any(|it| matches!(it.get(&task), Some(Duty::Run { .. })));
        self.tasks().into_iter().filter(|&task| !runs(task)).collect()
    }

    fn apply(&mut self, changes: impl IntoIterator<Item = Change>) {
        changes.into_iter().for_each(|change| self.catalog.apply(&change));
        self.job = self.catalog.job(&self.job.plan.name).expect("it is never removed").clone();
    }
}

/// Rescales the job again and again.
pub(super) struct Rescaler {
    /// How often it takes a step, as a share of its chances.
    zeal: f64,
    most_tasks: u32,
}

impl Rescaler {
    pub fn new(world: &mut World, deployment: &Deployment) -> Self {
        let zeal = [0.05, 0.3, 1.0][world.rng.random_range(0..3)];
        Self { zeal, most_tasks: 3 * deployment.tasks().len() as u32 }
    }

    pub fn meddle(&self, world: &mut World, deployment: &mut Deployment, worker: WorkerId) {
        if !world.rng.random_bool(self.zeal) {
            return;
        }
        if deployment.let_go(world) {
            deployment.begin_rescale(world.rng.random_range(1..=self.most_tasks));
        } else {
            self.hand_over(world, deployment, worker);
        }
    }

    /// Takes one step of the rescale that is under way, if there is one. It deletes nothing.
    pub fn hand_over(&self, world: &mut World, deployment: &mut Deployment, worker: WorkerId) {
        if world.rng.random_bool(0.7) {
            let task = deployment.unassigned().choose(&mut world.rng).copied();
            task.into_iter().for_each(|task| deployment.assign(task, worker));
        } else {
            let mut open = deployment.old_tasks();
            open.retain(|task| !deployment.catalog.closing.contains(task));
            open.choose(&mut world.rng).into_iter().for_each(|&task| deployment.close(task));
        }
    }
}
