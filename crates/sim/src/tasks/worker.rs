//! A worker's process: the loop that a real worker's thread runs.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_control::{Attendant, Duties, TaskId, TaskReport};
use tagline_log::{Session, Topology};
use tagline_stream::{Memory, Worker};

use super::WorkerId;
use super::cache::cramped_memory;
use super::job::{AUTHOR, PREFETCHES, TALLY};
use super::threads::Threads;
use crate::{Program, World};

/// Runs tasks of the simulated job.
pub struct WorkerProcess {
    session: Session,
    pub(super) worker: Threads,
    /// Without one, its duties are put in `news` by hand.
    attendant: Option<Attendant>,
    pub(super) name: usize,
    /// Whether its tasks may fail. If not, a failure ends the run.
    pub(super) may_fail: bool,
    /// Whether the job announces its keys here.
    pub(super) prefetches: bool,
    /// Duties that it has been sent and has not acted on.
    pub(super) news: Option<Duties>,
    pub(super) reports: BTreeMap<TaskId, TaskReport>,
}

impl WorkerProcess {
    pub(super) fn new(topology: Topology, seed: u64, cache_fault_chance: Option<f64>) -> Self {
        let memory =
            cache_fault_chance.map_or_else(Memory::unlimited, |it| cramped_memory(seed, it));
        let (session, worker) = (
            Session::new(topology, seed),
            Threads::new(move || Worker::new(&[TALLY]).with_memory(memory.clone())),
        );
        Self {
            session,
            worker,
            attendant: None,
            name: 0,
            may_fail: false,
            prefetches: true,
            news: None,
            reports: BTreeMap::new(),
        }
    }

    /// Starts a worker that gets its duties from the controller.
    pub(super) fn attended(world: &mut World, host: &str) -> WorkerId {
        let (id, now) = (world.launch(|it, seed| Self::new(it, seed, None)), world.now());
        let member = tagline_control::Worker {
            name: format!("worker-{}", id.number()),
            incarnation: id.number() as u64,
            host: host.into(),
            codes: vec![TALLY.code()],
            ..Default::default()
        };
        let process = world.client(id);
        (process.name, process.attendant) = (id.number(), Some(Attendant::new(now, member)));
        id
    }
}

impl Program for WorkerProcess {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        AUTHOR.set(self.name);
        PREFETCHES.set(self.prefetches);
        if let Some(duties) = self.news.take() {
            self.worker.assign(&mut self.session, &duties);
            self.reports.retain(|task, _| duties.tasks.contains_key(task));
        }
        while let Some(event) = self.session.poll_event() {
            if !self.attendant.as_mut().is_some_and(|it| it.handle_event(now, &event)) {
                self.worker.handle_event(now, &mut self.session, &event);
            }
        }
        let is_busy = self.worker.work(now, &mut self.session);
        while let Some((task, report)) = self.worker.poll_report() {
            if let (Some(error), false) = (&report.error, self.may_fail) {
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
