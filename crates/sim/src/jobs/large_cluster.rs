//! A large cluster under the real controller, with every process's messages counted.
//!
//! It has the shape of `tagline bench crowd`: a task for each worker, 64 shards for each thousand,
//! and a log node for every four shards. Work takes no time here, so the times that it gives are
//! those of the protocols alone.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rand::RngExt;
use tagline_log::{NodeId, ShardId, TICK};
use tagline_metadata::{Edit, Phase, TaskId, TaskReport};

use super::agent::Agent;
use super::{Deployment, Setup, WorkerId, WorkerProcess};
use crate::final_check::{PATIENCE, expect};
use crate::{Breach, ClientId, Endpoint, Promise, Shape, Usage, World, ms};

const ACCOUNTS: u32 = 9000;
/// Each partition gets a payment this often.
const PAYMENT_PERIOD: Duration = ms(1000);
const RUN_IN: Duration = ms(2000);
const MEASURED: Duration = ms(10_000);
/// Event time runs this much slower than the clock, so that one window closes in [`MEASURED`].
const SLOWDOWN: u32 = 40;
/// The stalls of a starved worker take this long to reach their full length, and keep it as long.
const ONSET: Duration = ms(4000);

/// One run: the job is started, measured under load, and loses a tenth of its workers.
#[derive(Clone, Copy, Debug)]
pub struct LargeCluster {
    /// At least ten.
    pub workers: u32,
    /// Decides everything else.
    pub seed: u64,
}

/// What a [`LargeCluster`] needed.
#[derive(Clone, Debug)]
pub struct Needs {
    /// From the request to start the job until every task ran.
    pub start: Duration,
    /// From the crash until every lost task had committed again.
    pub recovery: Duration,
    /// All messages of that start, and of the seconds in which the load began.
    pub start_messages: u64,
    /// Of each kind of process, the most that any one used in each second of steady load.
    pub most: BTreeMap<&'static str, Usage>,
}

/// What became of a [`LargeCluster`] whose workers were starved.
#[derive(Clone, Copy, Debug)]
pub struct Starved {
    /// Tasks that were taken from workers that lived.
    pub needless_takeovers: usize,
    /// From a crash at the worst of it, until every lost task had been given to another worker.
    pub replacement: Duration,
}

/// What became of a [`LargeCluster`] in which a task hung.
#[derive(Clone, Copy, Debug)]
pub struct Hung {
    /// From the hang until the task committed again or, if it hangs everywhere, was given out again.
    pub replacement: Duration,
    /// How often it was replaced in all.
    pub attempts: u32,
    /// How many other tasks were replaced in the second half of the run.
    pub late_disturbances: usize,
}

struct Cluster {
    world: World,
    deployment: Deployment,
    agents: BTreeMap<NodeId, ClientId<Agent>>,
    workers: Vec<WorkerId>,
    partitions: u32,
    payments: u32,
    /// When each starved worker next gets a moment on a core.
    turns: BTreeMap<WorkerId, Duration>,
}

impl LargeCluster {
    /// Makes the run. Fails if any output is wrong, or the job stalls.
    pub fn run(self) -> Result<Needs, Breach> {
        let mut cluster = Cluster::gather(self)?;
        let (asked_at, before) = (cluster.world.now(), cluster.world.messages());
        cluster.start_job()?;
        let start = cluster.world.now() - asked_at;
        cluster.work_for(RUN_IN);
        let (start_messages, before) = (cluster.world.messages() - before, cluster.world.census());
        cluster.work_for(MEASURED);
        let most = cluster.most_since(&before);
        let recovery = cluster.lose_a_tenth()?;
        match cluster.deployment.finish(&mut cluster.world).pop() {
            Some(breach) => Err(breach),
            None => Ok(Needs { start, recovery, start_messages, most }),
        }
    }

    /// Makes a run in which every worker comes to stall again and again, for anything up to
    /// `longest`, and a tenth then crash. Fails if any output is wrong, or the job stays stalled.
    pub fn starve(self, longest: Duration) -> Result<Starved, Breach> {
        let mut cluster = Cluster::gather(self)?;
        cluster.start_job()?;
        cluster.work_for(RUN_IN);
        let (before, began_at) = (cluster.claims(), cluster.world.now());
        while cluster.world.now() < began_at + 2 * ONSET {
            let severity = (cluster.world.now() - began_at).div_duration_f64(ONSET).min(1.0);
            cluster.work_starved(longest.mul_f64(severity));
        }
        let held = cluster.claims();
        let needless_takeovers = before.iter().filter(|&(task, it)| held[task] != *it).count();

        let (lost, killed_at) = (cluster.kill_a_tenth(), cluster.world.now());
        let is_orphaned = |now: BTreeMap<_, _>| lost.iter().any(|it| now[it] == held[it]);
        while is_orphaned(cluster.claims()) && cluster.world.now() < killed_at + PATIENCE {
            cluster.work_starved(longest);
        }
        let replacement = cluster.world.now() - killed_at;
        cluster.workers.iter().for_each(|&it| cluster.world.resume(it));
        let breach = cluster.deployment.finish(&mut cluster.world).pop();
        breach.map_or(Ok(Starved { needless_takeovers, replacement }), Err)
    }

    /// Makes a run in which so many workers lose their links to a data shard's leader, for good. Gives
    /// the number of their tasks before that, and after each of 30 seconds. Fails if any output is wrong,
    /// or never comes.
    pub fn cut_links(self, workers: usize, has_relays: bool) -> Result<Vec<usize>, Breach> {
        let mut cluster = Cluster::gather(self)?;
        if has_relays {
            cluster.world.use_relays();
        }
        cluster.start_job()?;
        cluster.work_for(RUN_IN);
        let (workers, world) = (cluster.workers[..workers].to_vec(), &mut cluster.world);
        let leader = world.leader(ShardId(1)).expect("the job runs");
        assert_ne!(Some(leader), world.leader(ShardId::CONTROL));
        for &worker in &workers {
            world.cut(worker, leader);
            world.cut(leader, worker);
        }
        let mut counts = Vec::new();
        for _ in 0..=30 {
            counts.push(reports(&mut cluster.world, &workers).count());
            cluster.work_for(ms(1000));
            cluster.announce_placements();
        }
        cluster.deployment.finish(&mut cluster.world).pop().map_or(Ok(counts), Err)
    }

    /// Makes a run in which so many workers are stopped for 80 ms of each 100. Gives the number of their
    /// tasks before that, and after each of its twenty seconds. Fails if any output is wrong.
    pub fn throttle(self, workers: usize) -> Result<Vec<usize>, Breach> {
        let mut cluster = Cluster::gather(self)?;
        cluster.start_job()?;
        cluster.work_for(RUN_IN);
        let (slow, mut tasks) = (cluster.workers[..workers].to_vec(), Vec::new());
        for period in 0..=200 {
            if period % 10 == 0 {
                let all = reports(&mut cluster.world, &slow);
                tasks.push(all.filter(|it| it.1.phase == Phase::Running).count());
            }
            slow.iter().for_each(|&worker| cluster.world.pause(worker));
            cluster.work_for(ms(80));
            slow.iter().for_each(|&worker| cluster.world.resume(worker));
            cluster.work_for(ms(20));
        }
        cluster.deployment.finish(&mut cluster.world).pop().map_or(Ok(tasks), Err)
    }

    /// Makes a run of half a minute in which a task hangs, once or wherever it is run. In the second
    /// case mended workers then take over. Fails if any output is wrong, or never comes.
    pub fn hang(self, is_everywhere: bool) -> Result<Hung, Breach> {
        let mut cluster = Cluster::gather(self)?;
        cluster.start_job()?;
        cluster.work_for(RUN_IN);
        let (task, hung_at) = (cluster.deployment.tasks()[0], cluster.world.now());
        for &worker in &cluster.workers {
            cluster.deployment.hang(&mut cluster.world, worker, task, Duration::MAX);
            cluster.world.client(worker).worker.poison = is_everywhere.then_some(task);
        }
        let claim = cluster.claims()[&task];
        let is_replaced = |cluster: &mut Cluster| {
            let mut all = reports(&mut cluster.world, &cluster.workers);
            let has_committed =
                all.any(|(it, now)| it == task && now.instance > 1 && now.markers > 0);
            has_committed || is_everywhere && cluster.claims()[&task] > claim
        };
        while !is_replaced(&mut cluster) && cluster.world.now() < hung_at + PATIENCE {
            cluster.work();
        }
        let replacement = cluster.world.now() - hung_at;
        cluster.work_for(ms(15_000));
        let before = cluster.claims();
        cluster.work_for(ms(15_000));
        let moved = cluster.claims().into_iter().filter(|(it, claim)| before[it] != *claim);
        let late_disturbances = moved.filter(|&(it, _)| it != task).count();
        let catalog = cluster.world.client(cluster.agents[&NodeId(1)]).catalog();
        let attempts = catalog.assignments[&task].hangs;

        for &worker in cluster.workers.iter().filter(|_| is_everywhere) {
            cluster.world.kill(worker);
            WorkerProcess::attended(&mut cluster.world, "");
        }
        let breach = cluster.deployment.finish(&mut cluster.world).pop();
        breach.map_or(Ok(Hung { replacement, attempts, late_disturbances }), Err)
    }
}

impl Cluster {
    fn gather(LargeCluster { workers, seed }: LargeCluster) -> Result<Self, Breach> {
        let shards = (workers * 64).div_ceil(1000);
        let shape = Shape { nodes: (shards / 4).max(3), shards: shards as u16 + 1, replicas: 3 };
        let mut world = World::full_size(shape, seed);
        let agents: BTreeMap<_, _> = Iterator::collect(world.nodes().map(|node| {
            (node, world.embed(node, |topology, seed| Agent::new(topology, seed, node)))
        }));
        let partitions = workers * 88 / 100;
        let setup = Setup { partitions, tasks: workers, is_ahead: true, ballast_bytes: 0 };
        let deployment = Deployment::new(&mut world, setup);
        world.client(deployment.producer).retention_period = MEASURED;
        let workers = Vec::from_iter((0..workers).map(|_| WorkerProcess::attended(&mut world, "")));
        expect(&mut world, "every node to learn of every worker", |world| {
            agents.values().all(|&it| world.client(it).catalog().workers.len() == workers.len())
        })?;
        world.run_for(ms(1000));
        Ok(Self {
            world,
            deployment,
            agents,
            workers,
            partitions,
            payments: 0,
            turns: BTreeMap::new(),
        })
    }

    fn start_job(&mut self) -> Result<(), Breach> {
        let Self { world, deployment, agents, workers, .. } = self;
        let (now, plan) = (world.now(), deployment.job.plan.clone());
        world.client(agents[&NodeId(1)]).edit(
            now,
            &Edit::StartJob {
                plan,
                input_retention: None,
                keeps_standbys: false,
                reprocess: false,
            },
        );
        expect(world, "every task to run", |world| {
            let running = reports(world, workers).filter(|it| it.1.phase == Phase::Running);
            running.count() == deployment.job.plan.tasks.len()
        })
    }

    fn work_for(&mut self, time: Duration) {
        let end = self.world.now() + time;
        while self.world.now() < end {
            self.work();
        }
    }

    /// A tick's worth of load, dealt to the partitions in turn.
    fn work(&mut self) {
        let share = f64::from(self.partitions) * TICK.div_duration_f64(PAYMENT_PERIOD);
        for _ in 0..(share + self.world.rng.random::<f64>()) as u32 {
            let (time, account) =
                (self.world.now() / SLOWDOWN, self.world.rng.random_range(0..ACCOUNTS));
            let partition = self.payments % self.partitions;
            self.world.client(self.deployment.producer).pay(time, partition, account);
            self.payments += 1;
        }
        self.world.run_for(TICK);
    }

    /// A tick's worth of load, for workers that each run for a tick and then stall.
    fn work_starved(&mut self, longest: Duration) {
        for &worker in &self.workers {
            let turn = self.turns.entry(worker).or_default();
            if *turn <= self.world.now() {
                *turn = self.world.now() + self.world.up_to(longest);
                self.world.resume(worker);
            } else {
                self.world.pause(worker);
            }
        }
        self.work();
    }

    /// Tells the nodes where the catalog wants the shards, as real agents do and simulated ones do not.
    fn announce_placements(&mut self) {
        let mut topology = self.world.topology().clone();
        topology.shards.extend(self.world.client(self.agents[&NodeId(1)]).catalog().shards.clone());
        if topology.shards != self.world.topology().shards {
            self.world.announce(topology);
            self.agents.keys().for_each(|&node| self.world.offer_topology(node));
        }
    }

    /// The claim under which each task has been given to its worker.
    fn claims(&mut self) -> BTreeMap<TaskId, u64> {
        let assignments = &self.world.client(self.agents[&NodeId(1)]).catalog().assignments;
        assignments.iter().map(|(&task, it)| (task, it.claim)).collect()
    }

    /// Returns the tasks that they had.
    fn kill_a_tenth(&mut self) -> Vec<TaskId> {
        let victims = Vec::from_iter(self.workers.extract_if(.., |it| it.number() % 10 == 0));
        let lost = Vec::from_iter(reports(&mut self.world, &victims).map(|(task, _)| task));
        victims.into_iter().for_each(|victim| self.world.kill(victim));
        lost
    }

    fn lose_a_tenth(&mut self) -> Result<Duration, Breach> {
        let (lost, killed_at) = (self.kill_a_tenth(), self.world.now());
        while self.world.now() < killed_at + PATIENCE {
            self.work();
            let heirs = reports(&mut self.world, &self.workers).filter(|it| lost.contains(&it.0));
            if heirs.filter(|(_, report)| report.markers > 0).count() == lost.len() {
                return Ok(self.world.now() - killed_at);
            }
        }
        let story = format!("not all of {lost:?} committed again");
        Err(Breach { promise: Promise::Progress, story })
    }

    fn most_since(&mut self, before: &BTreeMap<Endpoint, Usage>) -> BTreeMap<&'static str, Usage> {
        let (now, mut most) = (self.world.census(), BTreeMap::<_, Usage>::new());
        let mut note = |kind, party: Endpoint| {
            let (most, now, before) = (most.entry(kind).or_default(), now[&party], before[&party]);
            let rate = |count: u64| count / MEASURED.as_secs();
            most.connections = most.connections.max(now.connections);
            most.messages = most.messages.max(rate(now.messages - before.messages));
            most.bytes = most.bytes.max(rate(now.bytes - before.bytes));
        };
        for node in self.world.nodes() {
            note(if node == NodeId(1) { "controller" } else { "log node" }, node.into());
        }
        for &worker in &self.workers {
            let is_first_stage = |(task, _): (TaskId, _)| task.index < self.partitions;
            let is_reader = reports(&mut self.world, &[worker]).all(is_first_stage);
            note(if is_reader { "stage 1" } else { "stage 2" }, worker.into());
        }
        most
    }
}

/// What these workers last said of their tasks.
fn reports(
    world: &mut World,
    workers: &[WorkerId],
) -> impl Iterator<Item = (TaskId, TaskReport)> + use<> {
    Vec::from_iter(workers.iter().flat_map(|&it| world.client(it).reports.clone())).into_iter()
}

impl fmt::Display for Needs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { start, recovery, start_messages, most } = self;
        writeln!(
            f,
            "started in {start:?}, with {start_messages} messages; recovered in {recovery:?}"
        )?;
        writeln!(f, "at most     connections  messages/s     bytes/s")?;
        most.iter().try_for_each(|(kind, Usage { connections, messages, bytes })| {
            writeln!(f, "{kind:11}{connections:12}{messages:12}{bytes:12}")
        })
    }
}
