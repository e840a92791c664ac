//! Listing workers in the catalog, and dropping dead ones from it.
//!
//! A worker without a name of its own is a new one after each restart, so a fleet in a crash loop
//! leaves many behind. They are kept for a while for `status` to show, but never keep a living
//! worker out.

use std::sync::Arc;
use std::time::Duration;

use tagline_metadata::{Change, Worker, WorkerId};

use super::Controller;
use super::catalog_writer::ROOM_FOR_WORKERS;
use super::liveness::WorkerState;

/// A worker that has been down so long is dropped from the catalog.
const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// One that has been silent so long gives up its place if there is no other.
const DISPLACE_AFTER: Duration = Duration::from_secs(10);
/// So many are displaced at once, the longest silent first.
const DISPLACED_AT_ONCE: usize = 100;
const MAX_WORKERS: usize = 10_000;

impl Controller {
    /// The worker's id, unless another process is beating under its name, there is no room, or it is outdated.
    pub(super) fn admit(&mut self, now: Duration, worker: &Worker) -> Option<WorkerId> {
        let catalog = self.catalog_writer.ahead();
        let id = match self.names.get(&worker.name) {
            _ if (tagline_log::WIRE_VERSION..catalog.format()).contains(&worker.newest_format) => {
                return None;
            }
            Some(&id) if catalog.workers[&id].incarnation == worker.incarnation => return Some(id),
            Some(&id) if self.liveness.is_beating(now, id) => return None,
            Some(&id) => id,
            None => catalog.next_worker(),
        };
        if self.catalog_writer.is_backlogged() {
            return None;
        }
        let arrival = [Change::Worker(id, Arc::new(worker.clone()))];
        let is_crowded = !self.names.contains_key(&worker.name) && self.names.len() >= MAX_WORKERS;
        if is_crowded || !self.catalog_writer.fits(&arrival, ROOM_FOR_WORKERS) {
            // Dead workers that still have tasks stay listed, until a living one has taken those.
            let mut silent = self.silent_workers(now);
            let is_full = is_crowded && self.names.len() - silent.len() >= MAX_WORKERS;
            silent.retain(|&it| it != id && self.assignment_index.is_idle(it));
            silent.into_iter().take(DISPLACED_AT_ONCE).for_each(|it| self.forget(it));
            if is_full || !self.catalog_writer.fits(&arrival, ROOM_FOR_WORKERS) {
                return None;
            }
        }
        tracing::info!(worker = %id, name = worker.name, rack = worker.rack, "a worker has joined");
        self.names.insert(worker.name.clone(), id);
        self.liveness.forget(id);
        self.slow_workers.forget(id);
        self.catalog_writer.stage(arrival);
        Some(id)
    }

    /// Those that may be displaced, the longest silent first. They need not have been given up,
    /// since that takes another worker as a witness.
    fn silent_workers(&self, now: Duration) -> Vec<WorkerId> {
        let due = self.names.values().filter_map(|&id| Some((self.liveness.expected(id)?, id)));
        let mut silent = Vec::from_iter(due.filter(|&(at, _)| now >= at + DISPLACE_AFTER));
        silent.sort_unstable();
        silent.into_iter().map(|(_, id)| id).collect()
    }

    pub(super) fn forget_the_long_gone(&mut self, now: Duration) {
        let is_gone = |&id: &WorkerId| {
            let long = |since| now >= since + FORGET_AFTER && self.assignment_index.is_idle(id);
            matches!(self.liveness.standing(id), WorkerState::Down(since) if long(since))
        };
        for id in Vec::from_iter(self.names.values().copied().filter(is_gone)) {
            self.forget(id);
        }
    }

    fn forget(&mut self, id: WorkerId) {
        self.names.remove(&self.catalog_writer.ahead().workers[&id].name);
        self.catalog_writer.stage([Change::WorkerGone(id)]);
        self.drop_worker(id);
    }

    /// Drops all but the name of a worker that the catalog no longer has.
    pub(super) fn drop_worker(&mut self, id: WorkerId) {
        self.words.remove(&id);
        self.spares.remove(id);
        self.hangs.forget(id);
        self.cut_workers.forget(id);
        self.slow_workers.forget(id);
        self.last_beats.remove(&id).and_then(|asker| self.askers.remove(&asker));
        self.liveness.forget(id);
        self.assignment_index.forget(id);
    }
}
