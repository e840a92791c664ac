//! A worker's process: the loop that a real worker's thread runs.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_control::{Duties, TaskId, TaskReport};
use tagline_log::{Session, Topology};
use tagline_stream::Worker;

use super::job::{AUTHOR, TALLY};
use crate::Program;

/// Runs tasks of the simulated job.
pub struct WorkerProcess {
    session: Session,
    worker: Worker,
    pub(super) name: usize,
    /// Duties that it has been sent and has not acted on.
    pub(super) news: Option<Duties>,
    pub(super) reports: BTreeMap<TaskId, TaskReport>,
}

impl WorkerProcess {
    pub(super) fn new(topology: Topology, seed: u64) -> Self {
        let (session, worker) = (Session::new(topology, seed), Worker::new(&[TALLY]));
        Self { session, worker, name: 0, news: None, reports: BTreeMap::new() }
    }
}

impl Program for WorkerProcess {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, now: Duration, _: bool) -> bool {
        AUTHOR.set(self.name);
        if let Some(duties) = self.news.take() {
            self.worker.assign(&mut self.session, &duties);
            self.reports.retain(|task, _| duties.tasks.contains_key(task));
        }
        while let Some(event) = self.session.poll_event() {
            self.worker.handle_event(now, &mut self.session, &event);
        }
        let is_busy = self.worker.work(now, &mut self.session);
        while let Some((task, report)) = self.worker.poll_report() {
            if let Some(error) = &report.error {
                panic!("{task:?} failed, though its job cannot: {error}");
            }
            self.reports.insert(task, report);
        }
        is_busy || self.session.has_events()
    }
}
