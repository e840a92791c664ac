//! Planned moves: a task goes only to a worker that already follows its state.
//!
//! Tasks leave workers that are drained or stopping, and leave behind old revisions of their job,
//! at once. Load is evened out only when workers have stopped coming and going, and only by moves
//! that clearly narrow the gap between two of them in their [weights](super::weights), so a balanced cluster stays as it is.
//!
//! Each round works out all the moves that are wanted, and starts as many as there is room for.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tagline_metadata::{TaskId, WorkerId};

use super::task_placement::{Locality, PlacementInputs, TaskPlacement};
use super::workers_by_load::WorkersByLoad;

/// A move goes ahead after this long even if its target has not caught up, unless it is to try
/// a new revision.
const WARM_UP_LIMIT: Duration = Duration::from_secs(60);
/// How many tasks may be warming up on other workers at once.
const MOVES_AT_ONCE: usize = 64;
/// How many on one worker. They take turns with its running tasks.
const MOVES_TO_ONE_WORKER: usize = 8;

/// The moves under way: each task's next worker, and when that began to warm up.
#[derive(Default)]
pub(super) struct Moves(BTreeMap<TaskId, (WorkerId, Duration)>);

impl Moves {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn target(&self, task: TaskId) -> Option<WorkerId> {
        self.0.get(&task).map(|&(to, _)| to)
    }

    pub fn cancel(&mut self, task: TaskId) {
        self.0.remove(&task);
    }

    /// Gives up on the moves of stopped tasks, and on those to workers that are no longer fit.
    pub fn review(&mut self, scene: &PlacementInputs) {
        self.0.retain(|task, &mut (to, _)| {
            scene.catalog.assignments.contains_key(task)
                && scene.can_take(to, &scene.catalog.jobs[&task.job])
                && !scene.is_draining(to)
        });
    }

    pub fn finish(&mut self, scene: &PlacementInputs, seats: &mut [TaskPlacement]) {
        for seat in seats {
            let Some(&(to, since)) = self.0.get(&seat.task) else { continue };
            let is_overdue = !seat.is_outdated && scene.now >= since + WARM_UP_LIMIT;
            if scene.follows(to, seat.task) || is_overdue {
                self.cancel(seat.task);
                seat.give_to(to);
            }
        }
    }

    /// Starts the moves that are wanted. Outdated tasks stay if the rollout `is_halted`.
    pub fn start(
        &mut self,
        scene: &PlacementInputs,
        seats: &mut [TaskPlacement],
        near: &Locality,
        pool: &mut WorkersByLoad,
        is_halted: bool,
    ) {
        let mut wanted = Vec::new();
        for seat in &mut *seats {
            let Some(from) = self.still_at(seat) else { continue };
            let is_due = seat.is_outdated && !is_halted;
            if !is_due && (pool.contains(from) || !scene.wants_out(from)) {
                continue;
            }
            let others = |&it: &WorkerId| it != from && !scene.is_draining(it);
            let is_ready = |&it: &WorkerId| pool.contains(it) && scene.follows(it, seat.task);
            let ready = seat.standbys.iter().copied().filter(others).find(is_ready);
            let to =
                ready.filter(|_| scene.is_unfit(from)).or(near.best(seat, pool).filter(others));
            match to.or_else(|| pool.lightest_first().find(others)) {
                Some(to) => wanted.push(book(seat, from, to, pool)),
                // With nowhere to warm up, a new revision starts cold.
                None if is_due => pool.lightest_first().take(1).for_each(|it| seat.give_to(it)),
                None => {}
            }
        }
        if seats.iter().any(|seat| seat.is_outdated) {
            // Later stages go first, since an old receiver may have to wait if a new sender precedes it.
            wanted.reverse();
        } else if scene.calm && wanted.is_empty() && !scene.is_rescaling() {
            wanted = self.even_out(seats, near, pool);
        }
        for (task, to) in wanted {
            let beside = || self.0.values().filter(|it| it.0 == to).count();
            if self.0.len() < MOVES_AT_ONCE && beside() < MOVES_TO_ONE_WORKER {
                self.0.insert(task, (to, scene.now));
            }
        }
    }

    /// The task's worker, unless it has none, has just got one, or is on its way to another.
    fn still_at(&self, seat: &TaskPlacement) -> Option<WorkerId> {
        seat.worker.filter(|_| !seat.moved && !self.0.contains_key(&seat.task))
    }

    fn even_out(
        &self,
        seats: &[TaskPlacement],
        near: &Locality,
        pool: &mut WorkersByLoad,
    ) -> Vec<(TaskId, WorkerId)> {
        let mut wanted = Vec::new();
        let mut movable: BTreeMap<WorkerId, Vec<&TaskPlacement>> = BTreeMap::new();
        for seat in seats.iter().filter(|seat| !seat.has_hung) {
            let Some(from) = self.still_at(seat).filter(|&it| pool.contains(it)) else { continue };
            let is_better = |&to: &WorkerId| {
                !near.is_near(seat, from) || pool.gain(seat.load, from, to).is_some()
            };
            match near.best(seat, pool).filter(is_better) {
                Some(to) => wanted.push(book(seat, from, to, pool)),
                None => movable.entry(from).or_default().push(seat),
            }
        }
        while wanted.len() < MOVES_AT_ONCE {
            let (mut takers, mut best) = (BTreeMap::new(), None);
            for from in pool.lightest_first() {
                let is_over_cap = pool.load(from) > near.cap;
                for (at, &seat) in movable.get(&from).into_iter().flatten().enumerate() {
                    let (is_near, stage) = (near.is_near(seat, from), seat.load.stage);
                    let takers =
                        takers.entry(stage).or_insert_with(|| pool.lightest_in_any_way(stage));
                    for (rank, &to) in takers.iter().enumerate().filter(|_| is_over_cap || !is_near)
                    {
                        // A worker that is pushed over the cap would shed tasks that belong there.
                        let fits = pool.load(to) + seat.weight <= near.cap.max(pool.load(from));
                        let Some(gain) = pool.gain(seat.load, from, to).filter(|_| fits) else {
                            continue;
                        };
                        let merit = (gain, !is_near, seat.standbys.contains(&to), Reverse(rank));
                        best = best.max(Some((merit, from, Reverse(at), to)));
                    }
                }
            }
            let Some((_, from, Reverse(at), to)) = best else { break };
            wanted.push(book(movable.entry(from).or_default().remove(at), from, to, pool));
        }
        wanted
    }
}

/// Counts the task's load as if it had moved.
fn book(
    seat: &TaskPlacement,
    from: WorkerId,
    to: WorkerId,
    pool: &mut WorkersByLoad,
) -> (TaskId, WorkerId) {
    if pool.contains(from) {
        pool.add(from, seat.load, -1);
    }
    pool.add(to, seat.load, 1);
    (seat.task, to)
}
