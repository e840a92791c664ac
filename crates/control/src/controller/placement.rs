//! Who runs which task.
//!
//! A task without a worker goes to one of its standbys, or else to the least loaded worker. All
//! else waits until workers have stopped coming and going: standbys are replaced, on other racks,
//! and load is evened out. A task is only moved to a worker that already follows its state, and
//! only if that narrows the gap between the two, so a balanced cluster stays as it is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::liveness::{Liveness, Standing};
use crate::{Catalog, Change, Job, TaskId, WorkerId};

/// When workers start together, the first must not get everything.
const GATHER: Duration = Duration::from_millis(200);
/// A move goes ahead after this long even if its target has not caught up.
const WARM_UP_LIMIT: Duration = Duration::from_secs(60);
/// How many tasks of a job may be warming up on other workers at once.
const MOVES_AT_ONCE: usize = 64;

/// What placing needs to know.
pub(crate) struct Scene<'a> {
    pub now: Duration,
    pub catalog: &'a Catalog,
    pub liveness: &'a Liveness,
    /// The tasks with which each worker has caught up as a standby.
    pub following: &'a BTreeMap<WorkerId, BTreeSet<TaskId>>,
    /// Whether workers have stopped coming and going.
    pub calm: bool,
}

/// The moves under way: each task's next worker, and when that began to warm up.
#[derive(Default)]
pub(crate) struct Placer {
    moves: BTreeMap<TaskId, (WorkerId, Duration)>,
}

/// A task and its workers, as they will be.
struct Seat {
    task: TaskId,
    weight: u64,
    worker: Option<WorkerId>,
    /// Whether it needs a new claim.
    moved: bool,
    standbys: Vec<WorkerId>,
}

impl Scene<'_> {
    fn is_down(&self, worker: WorkerId) -> bool {
        matches!(self.liveness.standing(worker), Standing::Down(_))
            || !self.catalog.workers.contains_key(&worker)
    }

    fn follows(&self, worker: WorkerId, task: TaskId) -> bool {
        self.following.get(&worker).is_some_and(|tasks| tasks.contains(&task))
    }

    fn rack(&self, worker: WorkerId) -> &str {
        self.catalog.workers.get(&worker).map_or("", |it| &it.rack)
    }

    /// The workers that can take the job's tasks, one from each rack in turn.
    fn candidates(&self, job: &Job) -> Vec<WorkerId> {
        let mut per_rack = BTreeMap::new();
        let mut ranked = Vec::new();
        let mut gathered = false;
        for (&id, worker) in &self.catalog.workers {
            if let Standing::Up(since) = self.liveness.standing(id)
                && worker.kinds.contains(&job.plan.kind)
            {
                gathered |= self.now >= since + GATHER;
                ranked
                    .push((*per_rack.entry(&worker.rack).and_modify(|n| *n += 1).or_insert(0), id));
            }
        }
        ranked.sort_unstable();
        ranked.into_iter().filter(|_| gathered).map(|(_, id)| id).collect()
    }

    fn seats(&self, job: &Job) -> Vec<Seat> {
        let seats = job.tasks().map(|(task, plan)| {
            let now = self.catalog.assignments.get(&task);
            let valid = now.filter(|it| self.catalog.is_current(it.worker, it.claim));
            let standbys = now.iter().flat_map(|it| &it.standbys).copied();
            Seat {
                task,
                weight: plan.weight.max(1).into(),
                worker: valid.map(|it| it.worker).filter(|&it| !self.is_down(it)),
                moved: false,
                standbys: standbys.filter(|&it| !self.is_down(it)).collect(),
            }
        });
        let mut seats: Vec<_> = seats.collect();
        seats.sort_by_key(|seat| Reverse(seat.weight));
        seats
    }
}

impl Placer {
    pub fn is_moving(&self) -> bool {
        !self.moves.is_empty()
    }

    /// The changes that bring every running job closer to where it should be.
    pub fn place(&mut self, scene: &Scene) -> Vec<Change> {
        self.moves.retain(|task, &mut (to, _)| {
            scene.catalog.assignments.contains_key(task) && !scene.is_down(to)
        });
        let running = scene.catalog.jobs.values().filter(|job| job.running);
        let mut jobs: Vec<_> = running.map(|job| (job, scene.seats(job))).collect();
        let mut loads = BTreeMap::new();
        for seat in jobs.iter().flat_map(|(_, seats)| seats) {
            if let Some(worker) = seat.worker {
                let bound_for = self.moves.get(&seat.task).map_or(worker, |&(to, _)| to);
                *loads.entry(bound_for).or_default() += seat.weight;
            }
        }
        for (job, seats) in &mut jobs {
            let candidates = scene.candidates(job);
            let mut pool = Pool::new(&candidates, &mut loads);
            let starting = seats.iter().all(|it| !scene.catalog.assignments.contains_key(&it.task));
            self.seat_orphans(scene, seats, &mut pool);
            self.finish_moves(scene, seats);
            if scene.calm {
                self.start_moves(scene, seats, &mut pool);
            }
            if scene.calm || starting {
                self.choose_standbys(scene, seats, &candidates, job.plan.standbys as usize);
            }
        }
        let seats = jobs.into_iter().flat_map(|(_, seats)| seats);
        seats.filter_map(|seat| seat.into_change(scene.catalog)).collect()
    }

    fn seat_orphans(&mut self, scene: &Scene, seats: &mut [Seat], pool: &mut Pool) {
        for seat in seats.iter_mut().filter(|seat| seat.worker.is_none()) {
            self.moves.remove(&seat.task);
            let standbys = seat.standbys.iter().copied().filter(|&it| pool.contains(it));
            let standby = standbys.min_by_key(|&it| (!scene.follows(it, seat.task), pool.load(it)));
            if let Some(worker) = standby.or_else(|| pool.lightest_first().next()) {
                pool.shift(worker, seat.weight as i64);
                seat.give_to(worker);
            }
        }
    }

    fn finish_moves(&mut self, scene: &Scene, seats: &mut [Seat]) {
        for seat in seats {
            if let Some(&(to, since)) = self.moves.get(&seat.task)
                && (scene.follows(to, seat.task) || scene.now >= since + WARM_UP_LIMIT)
            {
                self.moves.remove(&seat.task);
                seat.give_to(to);
            }
        }
    }

    fn start_moves(&mut self, scene: &Scene, seats: &mut [Seat], pool: &mut Pool) {
        let mut movable: BTreeMap<WorkerId, Vec<&mut Seat>> = BTreeMap::new();
        let mut under_way = 0;
        for seat in seats {
            match seat.worker {
                _ if self.moves.contains_key(&seat.task) => under_way += 1,
                Some(worker) if !seat.moved => movable.entry(worker).or_default().push(seat),
                _ => {}
            }
        }
        for _ in under_way..MOVES_AT_ONCE {
            let Some(to) = pool.lightest_first().next() else { return };
            let gap = |from| pool.load(from) - pool.load(to);
            let mut givers = pool.lightest_first().rev().take_while(|&from| gap(from) > 1);
            let choice = givers.find_map(|from| {
                let seats = movable.get(&from)?.iter().enumerate();
                let helpful = seats.filter(|(_, seat)| seat.weight < gap(from));
                let (at, _) = helpful.min_by_key(|(_, seat)| !seat.standbys.contains(&to))?;
                Some((from, at))
            });
            drop(givers);
            let Some((from, at)) = choice else { return };
            let seat = movable.entry(from).or_default().remove(at);
            pool.shift(from, -(seat.weight as i64));
            pool.shift(to, seat.weight as i64);
            self.moves.insert(seat.task, (to, scene.now));
        }
    }

    fn choose_standbys(&self, scene: &Scene, seats: &mut [Seat], all: &[WorkerId], wanted: usize) {
        let mut loads = BTreeMap::new();
        for seat in &*seats {
            seat.standbys.iter().for_each(|&it| *loads.entry(it).or_default() += seat.weight);
        }
        let mut pool = Pool::new(all, &mut loads);
        let many_racks = all.iter().any(|&it| scene.rack(it) != scene.rack(all[0]));
        // One worker's tasks are dealt in a row, so that its loss is shared among many.
        seats.sort_by_key(|seat| seat.worker);
        for seat in seats {
            let Some(worker) = seat.worker else { continue };
            let apart = |it| it != worker && !(many_racks && scene.rack(it) == scene.rack(worker));
            let target = self.moves.get(&seat.task).map(|&(to, _)| to);
            seat.standbys.retain(|&it| apart(it));
            seat.standbys.truncate(wanted);
            while seat.standbys.len() < wanted {
                let free = |&it: &WorkerId| apart(it) && !seat.standbys.contains(&it);
                let Some(standby) = pool.lightest_first().find(free) else { break };
                pool.shift(standby, seat.weight as i64);
                seat.standbys.push(standby);
            }
            if let Some(target) = target.filter(|it| !seat.standbys.contains(it)) {
                seat.standbys.push(target);
            }
        }
    }
}

impl Seat {
    fn give_to(&mut self, worker: WorkerId) {
        self.standbys.retain(|&it| it != worker);
        self.worker = Some(worker);
        self.moved = true;
    }

    fn into_change(self, catalog: &Catalog) -> Option<Change> {
        let worker = self.worker?;
        if self.moved {
            return Some(Change::Assign(self.task, worker, self.standbys));
        }
        let changed = catalog.assignments.get(&self.task)?.standbys != self.standbys;
        changed.then_some(Change::Standbys(self.task, self.standbys))
    }
}

/// Some workers, kept in order of load. Equal loads keep the order in which they were given.
struct Pool<'a> {
    loads: &'a mut BTreeMap<WorkerId, u64>,
    ranks: BTreeMap<WorkerId, usize>,
    order: BTreeSet<(u64, usize, WorkerId)>,
}

impl<'a> Pool<'a> {
    fn new(workers: &[WorkerId], loads: &'a mut BTreeMap<WorkerId, u64>) -> Self {
        let ranks: BTreeMap<_, _> = workers.iter().copied().zip(0..).collect();
        let order = ranks.iter().map(|(&id, &rank)| (*loads.entry(id).or_default(), rank, id));
        Self { order: order.collect(), loads, ranks }
    }

    fn contains(&self, worker: WorkerId) -> bool {
        self.ranks.contains_key(&worker)
    }

    fn load(&self, worker: WorkerId) -> u64 {
        self.loads[&worker]
    }

    fn lightest_first(&self) -> impl DoubleEndedIterator<Item = WorkerId> {
        self.order.iter().map(|&(.., worker)| worker)
    }

    fn shift(&mut self, worker: WorkerId, by: i64) {
        let (rank, load) = (self.ranks[&worker], self.loads.entry(worker).or_default());
        self.order.remove(&(*load, rank, worker));
        *load = load.saturating_add_signed(by);
        self.order.insert((*load, rank, worker));
    }
}
