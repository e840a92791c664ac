//! The saved assignments, seen from each worker's side, and kept up at a cost that follows what
//! changed rather than how much there is.

use std::collections::{BTreeMap, BTreeSet};

use imbl::ordmap::DiffItem;
use tagline_log::ShardId;
use tagline_metadata::{
    Access, AssignedTask, AssignedTasks, Assignment, Catalog, JobId, TaskId, WorkerId,
};

#[derive(Default)]
struct WorkerAssignments {
    /// The catalog version at which it last changed.
    version: u64,
    /// The version that this controller last sent to the worker. Any other says nothing of what
    /// the worker has: it may be from before the log was restored from a backup.
    sent: Option<u64>,
    tasks: BTreeMap<TaskId, AssignedTask>,
}

#[derive(Default)]
pub(crate) struct AssignmentIndex {
    /// Nobody is told of a catalog that a crash could take back.
    saved: Catalog,
    /// Those of its jobs.
    fingerprints: BTreeMap<JobId, u64>,
    /// Its [`AssignedTasks::job_outputs`].
    job_outputs: BTreeMap<u32, bool>,
    sheets: BTreeMap<WorkerId, WorkerAssignments>,
}

impl AssignmentIndex {
    pub fn new(saved: Catalog) -> Self {
        let mut assignment_index = Self::default();
        assignment_index.advance(saved);
        assignment_index
    }

    pub fn saved(&self) -> &Catalog {
        &self.saved
    }

    /// Moves on to a later catalog, and returns the workers for which that is news.
    pub fn advance(&mut self, saved: Catalog) -> BTreeSet<WorkerId> {
        let before = std::mem::replace(&mut self.saved, saved);
        let mut touched = BTreeSet::new();
        for difference in before.assignments.diff(&self.saved.assignments) {
            let (&task, old, new) = match difference {
                DiffItem::Add(task, new) => (task, None, Some(new)),
                DiffItem::Update { old, new } => (new.0, Some(old.1), Some(new.1)),
                DiffItem::Remove(task, old) => (task, Some(old), None),
            };
            for (worker, _) in old.into_iter().flat_map(parts) {
                self.sheets.entry(worker).or_default().tasks.remove(&task);
                touched.insert(worker);
            }
            for (worker, duty) in new.into_iter().flat_map(parts) {
                self.sheets.entry(worker).or_default().tasks.insert(task, duty);
                touched.insert(worker);
            }
        }
        for difference in before.jobs.diff(&self.saved.jobs) {
            match difference {
                DiffItem::Add(&id, job) | DiffItem::Update { new: (&id, job), .. } => {
                    self.fingerprints.insert(id, job.fingerprint())
                }
                DiffItem::Remove(id, _) => self.fingerprints.remove(id),
            };
            let DiffItem::Update { new: (&job, _), .. } = difference else { continue };
            let has_part =
                |sheet: &WorkerAssignments| sheet.tasks.keys().any(|task| task.job == job);
            touched.extend(self.sheets.iter().filter(|it| has_part(it.1)).map(|it| *it.0));
        }
        if before.jobs.diff(&self.saved.jobs).next().is_some()
            || before.format() != self.saved.format()
        {
            let before = std::mem::replace(&mut self.job_outputs, job_outputs(&self.saved));
            touched.extend(self.sheets.keys().filter(|_| before != self.job_outputs));
        }
        // A worker must know where to look for the next controller before it loses this one, and its tasks must hear
        // of a new format.
        if before.shards.get(&ShardId::CONTROL) != self.saved.shards.get(&ShardId::CONTROL)
            || before.format() != self.saved.format()
        {
            touched.extend(self.sheets.keys());
        }
        for &worker in &touched {
            self.sheets.entry(worker).or_default().version = self.saved.version;
        }
        touched
    }

    pub fn is_idle(&self, worker: WorkerId) -> bool {
        self.sheets.get(&worker).is_none_or(|sheet| sheet.tasks.is_empty())
    }

    /// The jobs of which the worker should be running a task.
    pub fn jobs_run_by(&self, worker: WorkerId) -> BTreeSet<JobId> {
        let tasks = self.sheets.get(&worker).into_iter().flat_map(|sheet| &sheet.tasks);
        tasks
            .filter(|(_, duty)| **duty != AssignedTask::Standby)
            .map(|(task, _)| task.job)
            .collect()
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.sheets.remove(&worker);
    }

    /// The worker's duties, unless those of version `have` are the same, without the jobs that it
    /// has. A worker takes none that are older than its own.
    pub fn news(
        &mut self,
        worker: WorkerId,
        have: u64,
        has_jobs: &[(JobId, u64)],
    ) -> Option<AssignedTasks> {
        let sheet = self.sheets.entry(worker).or_default();
        if have > self.saved.version || sheet.sent == Some(have) && have >= sheet.version {
            return None;
        }
        sheet.sent = Some(self.saved.version);
        let mut tasks = sheet.tasks.clone();
        tasks.retain(|_, duty| match *duty {
            AssignedTask::Run { claim } => self.saved.is_current(worker, claim),
            AssignedTask::Standby => true,
        });
        let jobs = tasks.keys().filter_map(|task| self.saved.jobs.get(&task.job));
        let jobs = jobs.filter(|job| !has_jobs.contains(&(job.id, self.fingerprints[&job.id])));
        let hangs = tasks.keys().map(|task| (*task, self.saved.assignments[task].hangs));
        let hangs = hangs.filter(|&(_, count)| count > 0).collect();
        let jobs = jobs.map(|job| (job.id, job.clone())).collect();
        let topology_version = self.saved.topology_version();
        let format = self.saved.format();
        Some(AssignedTasks {
            jobs,
            tasks,
            hangs,
            topology_version,
            format,
            job_outputs: self.job_outputs.clone(),
            ..AssignedTasks::default()
        })
    }
}

fn job_outputs(catalog: &Catalog) -> BTreeMap<u32, bool> {
    let jobs = catalog.jobs.values().filter(|_| catalog.format() >= 22);
    let uses = jobs.flat_map(|job| job.plan.streams.iter().zip(&job.stream_spaces));
    let inputs =
        uses.filter(|it| it.0.access == Access::Read).filter_map(|it| catalog.stream_in(*it.1));
    inputs.filter(|it| it.was_ever_an_output()).map(|it| (it.space, it.owner.is_some())).collect()
}

fn parts(assignment: &Assignment) -> impl Iterator<Item = (WorkerId, AssignedTask)> {
    let standbys = assignment.standbys.iter().map(|&worker| (worker, AssignedTask::Standby));
    standbys.chain([(assignment.worker, AssignedTask::Run { claim: assignment.claim })])
}
