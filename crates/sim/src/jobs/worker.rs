//! A worker's process: the loop that a real worker's thread runs.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{Session, Topology};
use tagline_metadata::{AssignedTask, AssignedTasks, TaskId, TaskReport, WorkerSession};
use tagline_stream::{Definition, Memory, Worker};

use super::WorkerId;
use super::cache::cramped_memory;
use super::chain::FOLLOWER;
use super::cluster_recovery::MIRROR;
use super::evolving_job::RELEASES;
use super::job::{AUTHOR, MOVING, PREFETCHES, TALLY};
use super::positions::POSITIONS;
use super::tables::TABLES;
use super::threads::Threads;
use crate::{Program, World};

/// The claims that are given by hand are this far apart. Those between are for renewals, which so
/// never outrank a later assignment.
pub(super) const CLAIM_STEP: u64 = 1 << 20;

/// Runs tasks of the simulated job.
pub struct WorkerProcess {
    session: Session,
    pub(super) worker: Threads,
    /// Without one, its duties are put in `news` by hand.
    attendant: Option<WorkerSession>,
    pub(super) name: usize,
    /// Whether its tasks may fail. If not, a failure ends the run.
    pub(super) may_fail: bool,
    /// The job's newest revision, and the last that made an upgrade final. It may not have been told.
    pub(super) newest_revision: u32,
    pub(super) last_final_revision: u32,
    /// Whether the job announces its keys here.
    pub(super) prefetches: bool,
    /// Duties that it has been sent and has not acted on.
    pub(super) news: Option<AssignedTasks>,
    pub(super) reports: BTreeMap<TaskId, TaskReport>,
    /// Without an attendant: whether it stands in for the controller when a task doubts its claim.
    pub(super) renews_claims: bool,
    /// The duties that it last acted on.
    duties: AssignedTasks,
}

impl WorkerProcess {
    pub(super) fn new(topology: Topology, seed: u64, cache_fault_chance: Option<f64>) -> Self {
        let memory =
            cache_fault_chance.map_or_else(Memory::unlimited, |it| cramped_memory(seed, it));
        let (session, worker) = (
            Session::new(topology, seed),
            Threads::new(move || {
                Worker::new(
                    &[&[TALLY, MOVING, FOLLOWER, TABLES, POSITIONS, MIRROR], &RELEASES[..]]
                        .concat(),
                )
                .with_memory(memory.clone())
            }),
        );
        Self {
            session,
            worker,
            attendant: None,
            name: 0,
            may_fail: false,
            newest_revision: 0,
            last_final_revision: 0,
            prefetches: true,
            news: None,
            reports: BTreeMap::new(),
            renews_claims: true,
            duties: AssignedTasks::default(),
        }
    }

    pub(super) fn limit_unread_bytes(&mut self, bytes: usize) {
        self.session.limit_unread_bytes(bytes);
    }

    /// Starts a worker that gets its duties from the controller.
    pub(super) fn attended(world: &mut World, host: &str) -> WorkerId {
        Self::offering(world, host, &[TALLY])
    }

    /// The same for a worker that offers to run these jobs.
    pub(super) fn offering(world: &mut World, host: &str, codes: &[Definition]) -> WorkerId {
        let (id, now) = (world.launch(|it, seed| Self::new(it, seed, None)), world.now());
        let member = tagline_metadata::Worker {
            name: format!("worker-{}", id.number()),
            incarnation: id.number() as u64,
            host: host.into(),
            codes: codes.iter().map(Definition::code).collect(),
            ..Default::default()
        };
        let process = world.client(id);
        (process.name, process.attendant) = (id.number(), Some(WorkerSession::new(now, member)));
        id
    }

    /// Whether a task has failed only because it met what a later release stored. Its state may be such at
    /// any time. But it must understand every event, until an upgrade that it lacks is final.
    fn is_outdated(&self, report: &TaskReport) -> bool {
        report.error.as_ref().is_some_and(|error| {
            let least = if error.starts_with("at ") {
                self.last_final_revision
            } else {
                self.newest_revision
            };
            error.contains("does not fit the job's types") && report.revision < least
        })
    }

    /// Carries its renewals over to new duties, and renews the claims that its tasks doubt.
    fn renew_claims(&mut self, now: Duration) {
        let doubted = |task: &TaskId| self.reports.get(task).and_then(|it| it.doubted_claim);
        let is_doubted =
            |task, duty| doubted(task).is_some_and(|claim| duty == AssignedTask::Run { claim });
        let is_due = |task, duty| self.renews_claims && is_doubted(task, duty);
        if self.news.is_none() && self.duties.tasks.iter().any(|(task, &duty)| is_due(task, duty)) {
            self.news = Some(AssignedTasks { asked_at: now, ..self.duties.clone() });
        }
        for (task, duty) in self.news.iter_mut().flat_map(|news| &mut news.tasks) {
            if let Some((task, &held @ AssignedTask::Run { claim })) =
                self.duties.tasks.get_key_value(task)
                && matches!(*duty, AssignedTask::Run { claim: new } if new / CLAIM_STEP == claim / CLAIM_STEP)
            {
                *duty = AssignedTask::Run { claim: claim + u64::from(is_due(task, held)) };
            }
        }
    }
}

impl Program for WorkerProcess {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        AUTHOR.set(self.name);
        PREFETCHES.set(self.prefetches);
        if self.attendant.is_none() {
            self.renew_claims(now);
        }
        if let Some(duties) = self.news.take() {
            self.worker.assign(&mut self.session, &duties);
            self.reports.retain(|task, _| duties.tasks.contains_key(task));
            self.duties = duties;
        }
        while let Some(event) = self.session.poll_event() {
            if !self.attendant.as_mut().is_some_and(|it| it.handle_event(now, &event)) {
                self.worker.handle_event(now, &mut self.session, &event);
            }
        }
        let is_busy = self.worker.work(now, &mut self.session);
        while let Some((task, report)) = self.worker.poll_report() {
            if let (Some(error), false) =
                (&report.error, self.may_fail || self.is_outdated(&report))
            {
                panic!("{task:?} failed, though its job cannot: {error}");
            }
            self.attendant.iter_mut().for_each(|it| it.report(task, report.clone()));
            self.reports.insert(task, report);
        }
        if let Some(attendant) = &mut self.attendant {
            attendant.set_hangs(self.worker.hangs());
            attendant.poll(now, &mut self.session);
            self.news = attendant.take_duties();
        }
        is_busy || self.news.is_some() || self.session.has_events()
    }
}
