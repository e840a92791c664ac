//! A controller among scripted workers and nodes, on a clock that the test turns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tagline_controller::{Asker, Controller, InitialNode, PendingEntry, TICK, genesis};
use tagline_log::{CatalogPolicy, Failure, NodeId, Refusal, ShardId, Symptom};
use tagline_metadata::protocol::{NodeHeartbeat, Reply, WorkerHeartbeat, decode};
use tagline_metadata::*;

/// The thousandths of a core and the bytes that a task takes, by its index and the time.
pub type Usage = fn(u32, Duration) -> (u32, u64);

#[derive(Default)]
pub struct Process {
    pub worker: Worker,
    pub duties: AssignedTasks,
    pub frozen: bool,
    pub leaving: bool,
    pub dismissed: bool,
    /// The version of the job whose tasks fail here.
    pub broken: Option<u32>,
    /// The job as it was when each task was given to it to run.
    pub started: BTreeMap<(TaskId, u64), Arc<Job>>,
    /// The claim that the log has seen for each of its tasks, if that is not from this catalog.
    pub claim_in_log: u64,
    /// A claim of which it says that it may be from before a restore.
    pub doubted_claim: Option<u64>,
    /// Whether it says which plans it has, and so is sent only the others.
    pub keeps_plans: bool,
    /// What it says of threads that have stopped turning.
    pub hangs: BTreeMap<TaskId, Hang>,
    /// A task of its own whose input piles up, while it commits nothing.
    pub stalled: Option<TaskId>,
    /// Whether it says that the tasks which it should run are restoring.
    pub is_restoring: bool,
    /// What it says of some tasks' progress.
    pub figures: BTreeMap<TaskId, TaskReport>,
    /// The nodes that it cannot reach.
    pub missed_nodes: BTreeSet<NodeId>,
    pub paused_ms: Option<u16>,
    version: u64,
    waiting: Option<Asker>,
}

pub struct World {
    pub now: Duration,
    pub controller: Controller,
    /// What a node that follows the tag has.
    pub catalog: Catalog,
    pub workers: Vec<Process>,
    pub live_nodes: BTreeMap<NodeId, Node>,
    pub symptoms: BTreeMap<NodeId, Symptom>,
    pub log_is_up: bool,
    /// Whether the workers say that their tasks have nothing to do.
    pub is_idle: bool,
    /// Whether replicas are still being copied, so that no move ends.
    pub is_copying: bool,
    /// A node on which no copy ends, for lack of room.
    pub small_node: Option<NodeId>,
    pub log: Vec<PendingEntry>,
    /// The policy that each shard has.
    pub policies: BTreeMap<ShardId, CatalogPolicy>,
    pub dead_shard: Option<ShardId>,
    pub beats: u64,
    pub usage: Option<Usage>,
    /// Whether that state is fetched on demand.
    pub is_on_demand: bool,
    askers: BTreeMap<Asker, usize>,
    verdicts: BTreeMap<Asker, Result<u64, Rejection>>,
    counter: u64,
}

pub fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn release(version: u32) -> Release {
    Release { code: CodeVersion { version, ..CodeVersion::first("count") }, ..Release::default() }
}

pub fn plan(tasks: u32, standbys: u32) -> Plan {
    let task = |index| TaskPlan {
        name: format!("task-{index}"),
        home: ShardId(1),
        streams: Vec::new(),
        shuffles: Vec::new(),
        weight: 1,
        partitions: vec![],
    };
    let stream = |name: &str, access| StreamUse {
        name: name.into(),
        access,
        homes: vec![ShardId(1)],
        priority: Priority::Normal,
    };
    Plan {
        name: "count".into(),
        release: release(1),
        streams: vec![stream("in", Access::Read), stream("out", Access::Write)],
        spaces: 2,
        tasks: (0..tasks).map(task).collect(),
        standbys,
        ..Plan::default()
    }
}

impl World {
    /// Six log nodes on three racks, and so many workers on four.
    pub fn new(workers: usize) -> Self {
        Self::founded(6, 11, workers)
    }

    /// The same with any numbers of log nodes and data shards.
    pub fn founded(nodes: u32, shards: u16, workers: usize) -> Self {
        Self::on_racks(&Vec::from_iter((1..=nodes).map(|id| id % 3)), shards, workers)
    }

    /// The same with the rack of each log node.
    pub fn on_racks(racks: &[u32], shards: u16, workers: usize) -> Self {
        let founder = |(id, rack)| format!("{id}=host:{id}@rack-{rack}").parse().unwrap();
        let founders: Vec<InitialNode> = (1..).zip(racks).map(founder).collect();
        let topology = tagline_log::Topology {
            raised_format: tagline_log::FORMAT - 1,
            ..genesis(&founders, shards, 3).unwrap()
        };
        let node = |it: InitialNode| {
            (
                it.id,
                Node { rack: it.rack, host: format!("host-{}", it.id), ..Node::at(&it.address) },
            )
        };
        let first = Catalog::founded("test", &topology, Settings::default());
        let mut world = Self {
            now: Duration::ZERO,
            controller: Controller::new(Duration::ZERO, first),
            catalog: Catalog::default(),
            workers: Vec::new(),
            live_nodes: founders.into_iter().map(node).collect(),
            symptoms: BTreeMap::new(),
            log_is_up: true,
            is_idle: false,
            is_copying: false,
            small_node: None,
            log: Vec::new(),
            policies: BTreeMap::new(),
            dead_shard: None,
            beats: 0,
            usage: None,
            is_on_demand: false,
            askers: BTreeMap::new(),
            verdicts: BTreeMap::new(),
            counter: 0,
        };
        (0..workers).for_each(|_| world.add_worker());
        world.run(millis(3000));
        world
    }

    /// As [`World::new`], with a job running.
    pub fn with_job(workers: usize, tasks: u32, standbys: u32) -> Self {
        let mut world = Self::new(workers);
        world.start(plan(tasks, standbys)).unwrap();
        world.run(millis(1000));
        world
    }

    pub fn add_worker(&mut self) {
        let process = self.process(self.workers.len());
        self.workers.push(process);
    }

    pub fn kill(&mut self, at: usize) {
        self.workers[at].frozen = true;
        self.workers[at].duties = AssignedTasks::default();
        if let Some(asker) = self.workers[at].waiting.take() {
            self.controller.handle_hangup(self.now, asker);
        }
    }

    /// Freezes some workers for a while, and lets them beat again.
    pub fn stall(&mut self, workers: Range<usize>, time_ms: u64) {
        self.workers[workers.clone()].iter_mut().for_each(|it| it.frozen = true);
        self.run(millis(time_ms));
        self.workers[workers].iter_mut().for_each(|it| it.frozen = false);
        self.run(TICK);
    }

    pub fn restart(&mut self, at: usize) {
        self.kill(at);
        self.workers[at] = self.process(at);
    }

    pub fn replace_controller(&mut self) {
        let run = self.log.iter().rev().take_while(|draft| !draft.is_snapshot);
        let run_bytes = run.map(|draft| draft.data.len()).sum();
        self.controller = Controller::resume(self.now, self.catalog.clone(), run_bytes);
        self.workers.iter_mut().for_each(|it| it.waiting = None);
    }

    /// Has the control shard go back to an earlier catalog.
    pub fn restore(&mut self, backup: &Catalog) {
        self.catalog = backup.clone();
        self.replace_controller();
    }

    pub fn start(&mut self, plan: Plan) -> Result<u64, Rejection> {
        self.edit(Edit::StartJob {
            plan,
            input_retention: None,
            keeps_standbys: false,
            reprocess: false,
        })
    }

    pub fn edit(&mut self, edit: Edit) -> Result<u64, Rejection> {
        self.counter += 1;
        self.edit_with_token(self.counter, edit).expect("an answer")
    }

    pub fn edit_with_token(&mut self, token: u64, edit: Edit) -> Option<Result<u64, Rejection>> {
        let asker = self.asker();
        self.controller.handle_edit(self.now, asker, token, &edit);
        self.flush();
        self.verdicts.remove(&asker)
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += TICK;
            self.controller.handle_tick(self.now);
            self.flush();
            (0..self.workers.len()).for_each(|at| self.beat(at));
            if self.now.as_millis().is_multiple_of(500) {
                self.beat_nodes();
            }
            self.flush();
        }
    }

    /// The tasks that a worker believes it runs.
    pub fn running(&self, at: usize) -> Vec<TaskId> {
        let tasks = self.workers[at].duties.tasks.iter();
        tasks.filter(|(_, duty)| **duty != AssignedTask::Standby).map(|(&task, _)| task).collect()
    }

    pub fn loads(&self) -> Vec<usize> {
        (0..self.workers.len()).map(|at| self.running(at).len()).collect()
    }

    fn process(&mut self, at: usize) -> Process {
        let worker = Worker {
            name: format!("worker-{at}"),
            incarnation: self.asker().0,
            rack: format!("rack-{}", at % 4),
            codes: vec![CodeVersion::first("count")],
            ..Worker::default()
        };
        Process { worker, ..Process::default() }
    }

    fn asker(&mut self) -> Asker {
        self.counter += 1;
        Asker(self.counter)
    }

    fn beat(&mut self, at: usize) {
        if self.workers[at].frozen || self.workers[at].waiting.is_some() {
            return;
        }
        let asker = self.asker();
        let process = &mut self.workers[at];
        let report = |(&task, duty): (&TaskId, &AssignedTask)| {
            let phase = match duty {
                AssignedTask::Standby => Phase::Following,
                AssignedTask::Run { .. } if process.is_restoring => Phase::Restoring,
                AssignedTask::Run { .. } => Phase::Running,
            };
            let mut job = &process.duties.jobs[&task.job];
            if let AssignedTask::Run { claim } = *duty {
                job = process.started.entry((task, claim)).or_insert_with(|| job.clone());
            }
            let is_broken = process.broken == Some(job.plan.release.code.version);
            let error = (is_broken && phase == Phase::Running).then(|| "panicked".into());
            let is_refused =
                matches!(*duty, AssignedTask::Run { claim } if claim < process.claim_in_log);
            let usage = self.usage.map(|usage| usage(task.index, self.now));
            let figures = process.figures.get(&task).cloned().unwrap_or_default();
            let higher_claim = is_refused.then_some(process.claim_in_log);
            (
                task,
                TaskReport {
                    phase,
                    revision: job.revision,
                    error,
                    higher_claim,
                    doubted_claim: process.doubted_claim,
                    millicores: usage.map(|usage| usage.0),
                    state_bytes: usage.map_or(0, |usage| usage.1),
                    on_demand_bytes: usage.filter(|_| self.is_on_demand).map_or(0, |usage| usage.1),
                    hang: process.hangs.get(&task).copied().filter(|hang| hang.duty == *duty),
                    lag: if process.stalled == Some(task) {
                        self.now.as_secs()
                    } else {
                        figures.lag
                    },
                    ..figures
                },
            )
        };
        let reports = process.duties.tasks.iter().map(report).collect();
        let (worker, version, leaving) = (process.worker.clone(), process.version, process.leaving);
        let kept = process.duties.jobs.values().filter(|_| process.keeps_plans);
        let jobs = kept.map(|job| (job.id, job.fingerprint())).collect();
        process.waiting = Some(asker);
        self.askers.insert(asker, at);
        self.beats += 1;
        let beat = WorkerHeartbeat {
            worker,
            searching: false,
            version,
            leaving,
            idle: self.is_idle,
            jobs,
            reports,
            missed_nodes: process.missed_nodes.clone(),
            paused_ms: process.paused_ms,
        };
        self.controller.handle_worker(self.now, asker, &beat);
    }

    /// The first living replica of each shard leads it, and has already changed its voters.
    pub fn beat_nodes(&mut self) {
        for (id, node) in self.live_nodes.clone() {
            let led = self.catalog.shards.iter().filter(|(_, place)| {
                place.replicas.iter().find(|it| self.live_nodes.contains_key(it)) == Some(&id)
            });
            let led = led.filter(|(_, place)| {
                !self.is_copying && self.small_node.is_none_or(|id| !place.replicas.contains(&id))
            });
            let voters = Vec::from_iter(led.map(|(&shard, place)| (shard, place.replicas.clone())));
            let topology_version = self.catalog.topology_version();
            let asker = self.asker();
            let symptom = self.symptoms.get(&id).copied();
            let has_majority = |group: &[NodeId]| {
                2 * group.iter().filter(|it| self.live_nodes.contains_key(it)).count() > group.len()
            };
            let led = voters
                .iter()
                .filter(|it| has_majority(&it.1))
                .map(|it| (it.0, it.1.len()))
                .collect();
            let beat = NodeHeartbeat {
                id,
                node,
                topology_version,
                voters,
                symptom,
                led,
                milestones: Vec::new(),
                has_stalled_copy: self.small_node == Some(id)
                    && self.catalog.shards.values().any(|it| it.replicas.contains(&id)),
            };
            self.controller.handle_node(self.now, asker, &beat);
        }
    }

    /// Has the shards take the policies that the controller has for them.
    fn enforce(&mut self) {
        while let Some((shard, policy)) = self.controller.poll_policy() {
            let known = self.policies.entry(shard).or_default();
            let outcome = if self.dead_shard == Some(shard) {
                Err(Failure::Unknown)
            } else if known.version > policy.version {
                Err(Refusal::StalePolicy(known.version).into())
            } else {
                *known = policy;
                Ok(())
            };
            self.controller.handle_enforced(shard, outcome);
        }
    }

    fn flush(&mut self) {
        self.enforce();
        while self.log_is_up
            && let Some(draft) = self.controller.poll_draft()
        {
            self.catalog.follow(decode(&draft.data).unwrap());
            self.log.push(draft);
            self.controller.handle_saved();
            self.enforce();
        }
        while let Some((asker, reply)) = self.controller.poll_reply() {
            let process = self.askers.remove(&asker).map(|at| &mut self.workers[at]);
            match (process.filter(|it| it.waiting == Some(asker)), reply) {
                (Some(process), reply) => {
                    process.waiting = None;
                    process.dismissed |= reply == Reply::Dismissed;
                    if let Reply::Duties { version, mut duties } = reply {
                        for (id, job) in process.duties.jobs.iter().filter(|_| process.keeps_plans)
                        {
                            duties.jobs.entry(*id).or_insert_with(|| job.clone());
                        }
                        (process.version, process.duties) = (version, duties);
                    }
                }
                (None, Reply::Edited(verdict)) => drop(self.verdicts.insert(asker, verdict)),
                (None, _) => {}
            }
        }
    }
}
