//! Who runs which task.
//!
//! A task without a worker goes to one of its standbys, or else to the least loaded worker, and
//! only ever to one that has its job's present code. Standbys are replaced, on other racks, once
//! workers have stopped coming and going. Tasks that have a worker [move](super::task_moves) gently.
//!
//! One thing outweighs evenness: a task beside its home shard's leader saves network hops, so the
//! workers there may carry up to half as much again as the mean. Machines that only hold followers
//! are left out of that mean. A standby goes beside the shard's next leader, as long as that machine
//! could take the task within the same limit. It reads there over loopback, and need not move after a failover.
//!
//! Large tasks that have lost their worker, and have no standby, are an exception. Events wait while
//! their state is read, so they are spread over all workers, and move to their leader's machine later.
//! If that machine is idle, one of them goes there at once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tagline_log::ShardId;
use tagline_metadata::{Catalog, Change, Job, TaskId, WorkerId};

use super::last_heartbeat::LastHeartbeat;
use super::liveness::{Liveness, WorkerState};
use super::task_moves::Moves;
use super::weights::{Weight, Weights, stage_name};
use super::workers_by_load::{TaskLoad, WorkerLoad, WorkersByLoad};

/// When workers start together, the first must not get everything.
const GATHER: Duration = Duration::from_millis(200);

/// What placing needs to know.
pub(crate) struct PlacementInputs<'a> {
    pub now: Duration,
    pub catalog: &'a Catalog,
    pub liveness: &'a Liveness,
    pub words: &'a BTreeMap<WorkerId, LastHeartbeat>,
    /// Tasks to be replaced because their thread hangs, each with whether it is the culprit.
    pub hung: &'a BTreeMap<TaskId, bool>,
    /// The machines whose workers count as draining.
    pub sick_hosts: BTreeSet<&'a str>,
    /// Workers that count as draining because they are slow, or cannot reach some node.
    pub avoided_workers: BTreeSet<WorkerId>,
    /// Whether workers have stopped coming and going.
    pub calm: bool,
}

#[derive(Default)]
pub(crate) struct Placer {
    moves: Moves,
    /// Whether a rollout is unfinished.
    is_waiting: bool,
}

/// A task and its workers, as they will be.
pub(super) struct TaskPlacement {
    pub task: TaskId,
    home: ShardId,
    /// The total of `load`.
    pub weight: u64,
    pub load: TaskLoad,
    /// Whether it has so much state that a worker should not take over many like it at once.
    pub is_large: bool,
    pub worker: Option<WorkerId>,
    /// Whether it needs a new claim.
    pub moved: bool,
    /// Whether it runs an earlier revision of its job.
    pub is_outdated: bool,
    /// Whether it has hung lately. Moving it for evenness would cut its backoff short.
    pub has_hung: bool,
    pub standbys: Vec<WorkerId>,
}

/// For each shard, the workers on its preferred leader's machine, and the most that they may carry.
pub(super) struct Locality {
    workers: BTreeMap<ShardId, Vec<WorkerId>>,
    /// The workers on the machines of its other replicas, the next leader's first.
    followers: BTreeMap<ShardId, Vec<WorkerId>>,
    pub cap: u64,
}

impl Locality {
    /// Nobody is near anything if all of `candidates` are on one machine.
    fn new(catalog: &Catalog, candidates: &[WorkerId], total_weight: u64) -> Self {
        let mut hosts: BTreeMap<&str, Vec<WorkerId>> = BTreeMap::new();
        candidates
            .iter()
            .for_each(|&id| hosts.entry(&catalog.workers[&id].host).or_default().push(id));
        let shards = catalog.shards.iter().filter(|_| catalog.settings.colocate && hosts.len() > 1);
        let (mut workers, mut followers) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (&shard, place) in shards {
            let nodes = place.replicas.iter().filter_map(|node| catalog.nodes.get(node));
            // If the first has no worker, its machine may be dead, and the next will lead.
            let mut beside = nodes.filter_map(|node| hosts.get(node.host.as_str()));
            if shard != ShardId::CONTROL || catalog.shards.len() == 1 {
                workers.extend(beside.next().map(|first| (shard, first.clone())));
            }
            followers.insert(shard, beside.flatten().copied().collect());
        }
        let leading: BTreeSet<_> = workers.values().flatten().copied().collect();
        let following = followers.values().flatten().filter(|worker| !leading.contains(worker));
        let following = BTreeSet::from_iter(following);
        let count = (candidates.len() - following.len()).max(1) as u64;
        let cap = (total_weight * 3 / 2 / count).max(total_weight.div_ceil(count));
        Self { workers, followers, cap }
    }

    /// Where workers have only a task or two each, half again the mean may not be a whole task.
    fn fit_whole_tasks(&mut self, seats: &[TaskPlacement]) {
        let heaviest = seats.iter().map(|seat| seat.weight).fold(1, u64::max);
        self.cap = self.cap.max((self.cap * 2 / 3).max(1).next_multiple_of(heaviest));
    }

    pub fn is_near(&self, seat: &TaskPlacement, worker: WorkerId) -> bool {
        self.workers.get(&seat.home).is_some_and(|near| near.contains(&worker))
    }

    /// The least loaded worker near the task's home, if it has room for the task.
    pub fn best(&self, seat: &TaskPlacement, pool: &WorkersByLoad) -> Option<WorkerId> {
        let lightest =
            self.workers.get(&seat.home)?.iter().copied().min_by_key(|&it| pool.load(it));
        lightest.filter(|&it| pool.load(it) + seat.weight <= self.cap)
    }
}

impl PlacementInputs<'_> {
    fn is_down(&self, worker: WorkerId) -> bool {
        matches!(self.liveness.standing(worker), WorkerState::Down(_))
            || !self.catalog.workers.contains_key(&worker)
    }

    pub fn is_draining(&self, worker: WorkerId) -> bool {
        self.catalog.draining.contains(&worker.0) || self.is_unfit(worker)
    }

    /// Whether events are delayed for as long as the worker has tasks.
    pub fn is_unfit(&self, worker: WorkerId) -> bool {
        let host = || self.catalog.workers.get(&worker).map(|worker| worker.host.as_str());
        self.avoided_workers.contains(&worker)
            || !self.sick_hosts.is_empty() && host().is_some_and(|it| self.sick_hosts.contains(it))
    }

    fn is_leaving(&self, worker: WorkerId) -> bool {
        self.words.get(&worker).is_some_and(|word| word.is_leaving)
    }

    /// Loads are misleading while a job has two generations of tasks.
    pub fn is_rescaling(&self) -> bool {
        self.catalog.jobs.values().any(|job| job.running && job.lineage.rescale.is_some())
    }

    pub fn wants_out(&self, worker: WorkerId) -> bool {
        self.is_draining(worker) || self.is_leaving(worker)
    }

    /// Whether the worker has the job's code, and is neither down nor about to be.
    pub fn can_take(&self, worker: WorkerId, job: &Job) -> bool {
        !self.is_down(worker)
            && !self.is_leaving(worker)
            && self.catalog.workers[&worker].can_run(job)
    }

    pub fn follows(&self, worker: WorkerId, task: TaskId) -> bool {
        let revision = self.catalog.jobs[&task.job].revision;
        self.words.get(&worker).is_some_and(|word| word.following.contains(&(task, revision)))
    }

    /// Whether the job's present revision fails on any of these workers.
    fn is_failing(&self, job: &Job, workers: &[WorkerId]) -> bool {
        let mut words = workers.iter().filter_map(|it| self.words.get(it));
        words.any(|word| word.failing.contains(&(job.id, job.revision)))
    }

    fn rack(&self, worker: WorkerId) -> &str {
        self.catalog.workers.get(&worker).map_or("", |it| &it.rack)
    }

    /// The workers that can take the job's tasks, one from each rack in turn.
    fn candidates(&self, job: &Job) -> Vec<WorkerId> {
        let mut per_rack = BTreeMap::new();
        let mut ranked = Vec::new();
        let mut gathered = self.liveness.has_found_lost_machine();
        for (&id, worker) in &self.catalog.workers {
            if let WorkerState::Up(since) = self.liveness.standing(id)
                && self.can_take(id, job)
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

    fn seats(&self, job: &Job, weights: &Weights) -> Vec<TaskPlacement> {
        let mut stages = BTreeMap::new();
        let seats = job.tasks().map(|(task, plan)| {
            let now = self.catalog.assignments.get(&task);
            let valid = now.filter(|it| self.catalog.is_current(it.worker, it.claim));
            let valid = valid.filter(|_| !self.hung.contains_key(&task));
            let standbys = now.iter().flat_map(|it| &it.standbys).copied();
            // If one that keeps hanging counted, each attempt would displace a healthy task.
            let keeps_hanging = now.is_some_and(|it| it.hangs > 1);
            let parts =
                if keeps_hanging { Weight::default() } else { weights.of(task, plan.weight) };
            TaskPlacement {
                task,
                home: self.catalog.home(job.changelog(task.index)),
                weight: parts.total(),
                load: TaskLoad {
                    stage: *stages.entry(stage_name(plan)).or_insert(task),
                    weight: parts,
                },
                is_large: now.is_some() && weights.is_large(task),
                worker: valid.map(|it| it.worker).filter(|&it| !self.is_down(it)),
                moved: false,
                is_outdated: now.is_some_and(|it| it.revision != job.revision),
                has_hung: now.is_some_and(|it| it.hangs > 0),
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
        !self.moves.is_empty() || self.is_waiting
    }

    /// The changes that bring every running job closer to where it should be.
    pub fn place(&mut self, scene: &PlacementInputs, weights: &Weights) -> Vec<Change> {
        self.moves.review(scene);
        self.is_waiting = false;
        let running = scene.catalog.jobs.values().filter(|job| scene.catalog.may_place(job));
        let mut jobs: Vec<_> = running.map(|job| (job, scene.seats(job, weights))).collect();
        let mut loads = BTreeMap::<_, WorkerLoad>::new();
        for seat in jobs.iter().flat_map(|(_, seats)| seats) {
            if let Some(worker) = seat.worker {
                let bound_for = self.moves.target(seat.task).unwrap_or(worker);
                loads.entry(bound_for).or_default().add(seat.load, 1);
            }
        }
        let total_weight = jobs.iter().flat_map(|(_, seats)| seats).map(|seat| seat.weight).sum();
        for (job, seats) in &mut jobs {
            let candidates = scene.candidates(job);
            let mut near = Locality::new(scene.catalog, &candidates, total_weight);
            near.fit_whole_tasks(seats);
            let mut pool = WorkersByLoad::new(&candidates, &mut loads);
            let starting = seats.iter().all(|it| !scene.catalog.assignments.contains_key(&it.task));
            self.seat_orphans(scene, seats, &near, &mut pool);
            self.moves.finish(scene, seats);
            let is_halted = scene.is_failing(job, &candidates);
            self.moves.start(scene, seats, &near, &mut pool, is_halted);
            self.is_waiting |= seats.iter().any(|seat| seat.is_outdated);
            if scene.calm || starting {
                let wanted =
                    |task| job.plan.standbys.max(weights.auto_standbys.has(task).into()) as usize;
                Self::choose_standbys(scene, seats, &near, &candidates, wanted);
            }
            seats.iter_mut().for_each(|seat| seat.warm_up(self.moves.target(seat.task)));
        }
        let seats = jobs.into_iter().flat_map(|(_, seats)| seats);
        seats.filter_map(|seat| seat.into_change(scene.catalog)).collect()
    }

    fn seat_orphans(
        &mut self,
        scene: &PlacementInputs,
        seats: &mut [TaskPlacement],
        near: &Locality,
        pool: &mut WorkersByLoad,
    ) {
        // Tasks that have a reason to be somewhere choose first.
        let mut free = Vec::new();
        let mut heirs = VecDeque::from_iter(pool.lightest_first());
        for anywhere in [false, true] {
            free = Vec::from_iter((0..seats.len()).filter(|&at| seats[at].worker.is_none()));
            for seat in seats.iter_mut().filter(|seat| seat.worker.is_none()) {
                self.moves.cancel(seat.task);
                let standbys = seat.standbys.iter().copied().filter(|&it| pool.contains(it));
                // The cause of a hang may be in its worker.
                let is_culprit = scene.hung.get(&seat.task) == Some(&true);
                let shunned = is_culprit.then(|| scene.catalog.assignments[&seat.task].worker);
                let mut next_heir = || {
                    let idle = near.best(seat, pool).filter(|&it| pool.load(it) == 0);
                    let at = heirs.iter().position(|&it| Some(it) == idle).unwrap_or(0);
                    heirs.remove(at).inspect(|&heir| heirs.push_back(heir))
                };
                let chosen = standbys
                    .min_by_key(|&it| (!scene.follows(it, seat.task), pool.load(it)))
                    .or_else(|| shunned.and_then(|id| pool.lightest_first().find(|&it| it != id)))
                    .or_else(|| seat.is_large.then(&mut next_heir)?)
                    .or_else(|| near.best(seat, pool))
                    .or_else(|| pool.lightest_first().next().filter(|_| anywhere));
                if let Some(worker) = chosen {
                    pool.add(worker, seat.load, 1);
                    seat.give_to(worker);
                }
            }
        }
        Self::group_by_leader(scene.catalog, seats, free);
    }

    /// Has like tasks among the `free` ones swap their workers, so that each worker deals with few nodes.
    /// Each of a node's rounds then wakes few threads, with much for each.
    fn group_by_leader(catalog: &Catalog, seats: &mut [TaskPlacement], free: Vec<usize>) {
        let mut kinds = BTreeMap::<_, (Vec<usize>, Vec<WorkerId>)>::new();
        for at in free {
            let TaskPlacement { task, load, worker: Some(worker), .. } = seats[at] else {
                continue;
            };
            let streams = &catalog.jobs[&task.job].plan.tasks[task.index as usize].streams;
            let (tasks, workers) = kinds.entry((load.weight.0, streams)).or_default();
            tasks.push(at);
            workers.push(worker);
        }
        let leader = |home| catalog.shards.get(&home).and_then(|it| it.replicas.first().copied());
        for (mut tasks, mut workers) in kinds.into_values() {
            tasks.sort_by_key(|&at| (leader(seats[at].home), seats[at].home));
            workers.sort_unstable();
            tasks.into_iter().zip(workers).for_each(|(at, worker)| seats[at].give_to(worker));
        }
    }

    fn choose_standbys(
        scene: &PlacementInputs,
        seats: &mut [TaskPlacement],
        near: &Locality,
        all: &[WorkerId],
        wanted: impl Fn(TaskId) -> usize,
    ) {
        let mut loads = BTreeMap::<_, WorkerLoad>::new();
        // What each worker runs, and what it would take over from each other one.
        let (mut own, mut inherited) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
        for seat in &*seats {
            *own.entry(seat.worker).or_default() += seat.weight;
            for &standby in &seat.standbys {
                loads.entry(standby).or_default().add(seat.load, 1);
                *inherited.entry((standby, seat.worker)).or_default() += seat.weight;
            }
        }
        let mut pool = WorkersByLoad::new(all, &mut loads);
        let many_racks = all.iter().any(|&it| scene.rack(it) != scene.rack(all[0]));
        // One worker's tasks are dealt in a row, so that its loss is shared among many.
        seats.sort_by_key(|seat| seat.worker);
        for seat in seats {
            let Some(worker) = seat.worker.filter(|_| !seat.is_outdated) else { continue };
            let apart = |it| it != worker && !(many_racks && scene.rack(it) == scene.rack(worker));
            seat.standbys.retain(|&it| apart(it) && !scene.wants_out(it));
            seat.standbys.truncate(wanted(seat.task));
            while seat.standbys.len() < wanted(seat.task) {
                let free = |&it: &WorkerId| apart(it) && !seat.standbys.contains(&it);
                let has_room = |&it: &WorkerId| {
                    let own = own.get(&Some(it)).unwrap_or(&0);
                    let fits = |so_far: &u64| own + so_far + seat.weight <= near.cap;
                    pool.load(it) + seat.weight <= near.cap
                        && inherited.get(&(it, seat.worker)).is_none_or(fits)
                };
                let beside = near.followers.get(&seat.home).into_iter().flatten().copied();
                let choice = beside.filter(has_room).chain(pool.lightest_first()).find(free);
                let Some(standby) = choice else { break };
                pool.add(standby, seat.load, 1);
                *inherited.entry((standby, seat.worker)).or_default() += seat.weight;
                seat.standbys.push(standby);
            }
        }
    }
}

impl TaskPlacement {
    pub fn give_to(&mut self, worker: WorkerId) {
        self.standbys.retain(|&it| it != worker);
        self.worker = Some(worker);
        (self.moved, self.is_outdated) = (true, false);
    }

    /// Makes the task's next worker a standby. An outdated task has no other, or all would read
    /// their state again at once, for the new code.
    fn warm_up(&mut self, target: Option<WorkerId>) {
        self.standbys.retain(|_| !self.is_outdated);
        self.standbys.extend(target.filter(|it| !self.standbys.contains(it)));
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
