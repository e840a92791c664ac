//! Who runs which task.
//!
//! A task without a worker goes to one of its standbys, or else to the least loaded worker. All
//! else waits until workers have stopped coming and going: standbys are replaced, on other racks,
//! and load is evened out. A task is only moved to a worker that already follows its state, and
//! only if that narrows the gap between the two, so a balanced cluster stays as it is.
//! A worker that is being drained loses its tasks in the same way, unless it is the last.
//!
//! One thing outweighs evenness: a task beside its home shard's leader saves network hops, so the
//! workers there may carry up to half as much again as the mean.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::ShardId;

use super::liveness::{Liveness, Standing};
use super::pool::Pool;
use crate::{Catalog, Change, Job, TaskId, WorkerId};

/// When workers start together, the first must not get everything.
const GATHER: Duration = Duration::from_millis(200);
/// A move goes ahead after this long even if its target has not caught up.
const WARM_UP_LIMIT: Duration = Duration::from_secs(60);
/// How many tasks may be warming up on other workers at once.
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
    home: ShardId,
    weight: u64,
    worker: Option<WorkerId>,
    /// Whether it needs a new claim.
    moved: bool,
    standbys: Vec<WorkerId>,
}

/// For each shard, the workers on its preferred leader's machine, and the most that they may carry.
struct Nearness {
    workers: BTreeMap<ShardId, Vec<WorkerId>>,
    cap: u64,
}

impl Nearness {
    /// Nobody is near anything if all of `candidates` are on one machine.
    fn new(catalog: &Catalog, candidates: &[WorkerId], total_weight: u64) -> Self {
        let mut hosts: BTreeMap<&str, Vec<WorkerId>> = BTreeMap::new();
        candidates
            .iter()
            .for_each(|&id| hosts.entry(&catalog.workers[&id].address).or_default().push(id));
        let shards = catalog.shards.iter().filter(|_| catalog.settings.colocate && hosts.len() > 1);
        let workers = shards.filter_map(|(&shard, place)| {
            let leader = catalog.nodes.get(place.replicas.first()?)?;
            Some((shard, hosts.get(leader.host.as_str())?.clone()))
        });
        let count = candidates.len().max(1) as u64;
        let cap = (total_weight * 3 / 2 / count).max(total_weight.div_ceil(count));
        Self { workers: workers.collect(), cap }
    }

    fn is_near(&self, seat: &Seat, worker: WorkerId) -> bool {
        self.workers.get(&seat.home).is_some_and(|near| near.contains(&worker))
    }

    /// The least loaded worker near the task's home, if it has room for the task.
    fn best(&self, seat: &Seat, pool: &Pool) -> Option<WorkerId> {
        let lightest =
            self.workers.get(&seat.home)?.iter().copied().min_by_key(|&it| pool.load(it));
        lightest.filter(|&it| pool.load(it) + seat.weight <= self.cap)
    }
}

impl Scene<'_> {
    fn is_down(&self, worker: WorkerId) -> bool {
        matches!(self.liveness.standing(worker), Standing::Down(_))
            || !self.catalog.workers.contains_key(&worker)
    }

    fn is_draining(&self, worker: WorkerId) -> bool {
        self.catalog.draining.contains(&worker.0)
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
        let is_staying = |&(_, id): &(_, WorkerId)| !self.is_draining(id);
        if ranked.iter().any(is_staying) {
            ranked.retain(is_staying);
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
                home: plan.home,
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
        let total_weight = jobs.iter().flat_map(|(_, seats)| seats).map(|seat| seat.weight).sum();
        for (job, seats) in &mut jobs {
            let candidates = scene.candidates(job);
            let near = Nearness::new(scene.catalog, &candidates, total_weight);
            let mut pool = Pool::new(&candidates, &mut loads);
            let starting = seats.iter().all(|it| !scene.catalog.assignments.contains_key(&it.task));
            self.seat_orphans(scene, seats, &near, &mut pool);
            self.finish_moves(scene, seats);
            if scene.calm {
                self.start_moves(scene, seats, &near, &mut pool);
            }
            if scene.calm || starting {
                self.choose_standbys(scene, seats, &candidates, job.plan.standbys as usize);
            }
        }
        let seats = jobs.into_iter().flat_map(|(_, seats)| seats);
        seats.filter_map(|seat| seat.into_change(scene.catalog)).collect()
    }

    fn seat_orphans(
        &mut self,
        scene: &Scene,
        seats: &mut [Seat],
        near: &Nearness,
        pool: &mut Pool,
    ) {
        // Tasks that have a reason to be somewhere choose first.
        for anywhere in [false, true] {
            for seat in seats.iter_mut().filter(|seat| seat.worker.is_none()) {
                self.moves.remove(&seat.task);
                let standbys = seat.standbys.iter().copied().filter(|&it| pool.contains(it));
                let chosen = standbys
                    .min_by_key(|&it| (!scene.follows(it, seat.task), pool.load(it)))
                    .or_else(|| near.best(seat, pool))
                    .or_else(|| pool.lightest_first().next().filter(|_| anywhere));
                if let Some(worker) = chosen {
                    pool.shift(worker, seat.weight as i64);
                    seat.give_to(worker);
                }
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

    fn start_moves(&mut self, scene: &Scene, seats: &[Seat], near: &Nearness, pool: &mut Pool) {
        let mut movable: BTreeMap<WorkerId, Vec<&Seat>> = BTreeMap::new();
        for seat in seats {
            let is_still = !seat.moved && !self.moves.contains_key(&seat.task);
            let Some(from) = seat.worker.filter(|_| is_still) else { continue };
            if !pool.contains(from) {
                let to = near.best(seat, pool).or_else(|| pool.lightest_first().next());
                if let Some(to) = to.filter(|_| scene.is_draining(from) && self.has_room()) {
                    pool.shift(to, seat.weight as i64);
                    self.moves.insert(seat.task, (to, scene.now));
                }
                continue;
            }
            let is_better = |&to: &WorkerId| {
                !near.is_near(seat, from) || pool.load(to) + seat.weight < pool.load(from)
            };
            match near.best(seat, pool).filter(is_better) {
                Some(to) if self.has_room() => self.start_move(scene, seat, from, to, pool),
                _ => movable.entry(from).or_default().push(seat),
            }
        }
        while self.has_room() {
            let Some(to) = pool.lightest_first().next() else { return };
            let gap = |from| pool.load(from) - pool.load(to);
            let mut givers = pool.lightest_first().rev().take_while(|&from| gap(from) > 1);
            let choice = givers.find_map(|from| {
                let is_near = |seat| near.is_near(seat, from);
                let helpful = movable.get(&from)?.iter().enumerate().filter(|&(_, &seat)| {
                    seat.weight < gap(from) && (!is_near(seat) || pool.load(from) > near.cap)
                });
                let (at, _) =
                    helpful.min_by_key(|&(_, &it)| (is_near(it), !it.standbys.contains(&to)))?;
                Some((from, at))
            });
            drop(givers);
            let Some((from, at)) = choice else { return };
            self.start_move(scene, movable.entry(from).or_default().remove(at), from, to, pool);
        }
    }

    fn has_room(&self) -> bool {
        self.moves.len() < MOVES_AT_ONCE
    }

    fn start_move(
        &mut self,
        scene: &Scene,
        seat: &Seat,
        from: WorkerId,
        to: WorkerId,
        pool: &mut Pool,
    ) {
        pool.shift(from, -(seat.weight as i64));
        pool.shift(to, seat.weight as i64);
        self.moves.insert(seat.task, (to, scene.now));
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
            seat.standbys.retain(|&it| apart(it) && !scene.is_draining(it));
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
