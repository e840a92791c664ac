//! A stream job on the simulated log, run by the engine's real [`Worker`](tagline_stream::Worker).
//!
//! A [`Deployment`] stands in for the controller, and is as careless as a controller may be: it
//! moves tasks at any moment, and tells the workers late or never.

pub(crate) mod age;
mod agent;
mod archive;
mod backup;
mod cache;
mod chain;
mod check;
pub(crate) mod cluster_recovery;
mod consumer;
pub(crate) mod cut_links;
mod evolving_job;
mod grace;
mod growth;
mod job;
mod large_cluster;
pub(crate) mod live_backup;
pub(crate) mod lookups;
mod machines;
mod noisy_hosts;
mod packet_cost;
pub(crate) mod positions;
mod producer;
pub(crate) mod recovery;
mod releases;
mod replacement;
mod rescale;
pub(crate) mod shedding;
pub(crate) mod tables;
mod threads;
mod ticker;
mod trial;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tagline_log::{Source, Tag};
use tagline_metadata::{
    AssignedTask, AssignedTasks, Catalog, Edit, Job, Phase, Plan, Settings, TaskId, TaskReport,
};
use tagline_stream::{Definition, JobSpec};

use crate::final_check::expect;
use crate::{Breach, ClientId, Promise, World};
use consumer::Consumer;
use producer::Producer;

pub use backup::Backup;
pub use large_cluster::{Hung, LargeCluster, Needs, Starved};
pub use noisy_hosts::{Churn, NoisyHosts};
pub use packet_cost::{PacketCost, PacketCostReport};
pub(crate) use trial::play;
pub use worker::WorkerProcess;

/// Names a worker.
pub type WorkerId = ClientId<WorkerProcess>;

/// How the job is started.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// Of each stream. At least as many as there are data shards.
    pub partitions: u32,
    /// In both stages together. The second gets one for each partition or each data shard.
    pub tasks: u32,
    /// Whether the shuffle runs ahead.
    pub is_ahead: bool,
    /// Added to each account, so that changelogs grow until they are trimmed.
    pub ballast_bytes: usize,
}

/// The job, its producer and consumer, and who should be running its tasks.
#[derive(Clone)]
pub struct Deployment {
    catalog: Catalog,
    job: Arc<Job>,
    /// Its generations before each rescale.
    former_jobs: Vec<Arc<Job>>,
    producer: ClientId<Producer>,
    consumer: ClientId<Consumer>,
    /// What each living worker should be doing, which it may not have been told.
    duties: BTreeMap<WorkerId, BTreeMap<TaskId, AssignedTask>>,
    last_claim: u64,
    /// What workers are told of [`AssignedTasks::job_outputs`].
    job_outputs: BTreeMap<u32, bool>,
    /// The same for [`AssignedTasks::format`].
    format: u32,
    /// Set if workers have next to no memory, to the chance of each fault at each use of a cache.
    cache_fault_chance: Option<f64>,
    /// What each worker's reads may hold.
    unread_bytes: usize,
}

impl Deployment {
    /// Plans the job. It has no workers yet.
    pub fn new(world: &mut World, setup: Setup) -> Self {
        Self::planned(world, setup, None, |_| {})
    }

    /// The same, but half of what the windows count comes from a second input, which is bulk.
    pub fn with_bulk_input(world: &mut World, setup: Setup) -> Self {
        Self::planned(world, setup, Some("bulk"), |_| {})
    }

    /// The same, but payments are forwarded to their accounts' own partitions, where timers count them.
    pub fn with_forwarding(world: &mut World, setup: Setup) -> Self {
        Self::planned(world, setup, Some("forwarding"), |_| {})
    }

    /// The same, but each partition of the input is on the shard of the next partition's task.
    pub fn with_remote_input(world: &mut World, setup: Setup) -> Self {
        Self::planned(world, setup, None, |plan| {
            let inputs = plan.streams.iter_mut().filter(|stream| stream.name == job::PAYMENTS);
            inputs.for_each(|stream| stream.homes.rotate_left(1));
        })
    }

    /// Plans it with the tasks that it gets by default, and so many partitions for each that reads.
    fn at_default_size(world: &mut World, partitions_per_task: u32) -> Self {
        let catalog = Catalog::founded("simulated", world.topology(), Settings::default());
        let plan = job::TALLY.plan(&JobSpec::default(), &catalog).expect("the defaults fit");
        let partitions = plan.streams[0].homes.len() as u32 * partitions_per_task;
        let tasks = plan.tasks.len() as u32;
        Self::new(world, Setup { partitions, tasks, is_ahead: true, ballast_bytes: 0 })
    }

    fn planned(
        world: &mut World,
        setup: Setup,
        variant: Option<&str>,
        adjust: fn(&mut Plan),
    ) -> Self {
        Self::planned_from(world, job::TALLY, setup, variant, adjust)
    }

    fn planned_from(
        world: &mut World,
        definition: Definition,
        setup: Setup,
        variant: Option<&str>,
        adjust: fn(&mut Plan),
    ) -> Self {
        let mut catalog = Catalog::founded("simulated", world.topology(), Settings::default());
        let params = [
            ("ahead".into(), setup.is_ahead.to_string()),
            ("ballast".into(), setup.ballast_bytes.to_string()),
        ];
        let params = params.into_iter().chain(variant.map(|it| (it.into(), true.to_string())));
        let (partitions, tasks) = (Some(setup.partitions), Some(setup.tasks));
        let spec = JobSpec { partitions, tasks, params: params.collect(), ..JobSpec::default() };
        let mut plan = definition.plan(&spec, &catalog).expect("the setup fits the cluster");
        adjust(&mut plan);
        let changes = catalog.judge(&Edit::StartJob {
            plan,
            input_retention: None,
            keeps_standbys: false,
            reprocess: false,
        });
        changes.expect("the job is new").iter().for_each(|change| catalog.apply(change));
        let job = catalog.jobs.values().next().expect("it was just started").clone();
        releases::create_later_input(&mut catalog, &job);
        let [payments, copies] = [job::PAYMENTS, job::COPIES]
            .map(|name| catalog.stream(name).iter().flat_map(|it| it.tags()).collect());
        let producer = world.launch(|it, seed| Producer::new(it, seed, payments, copies));
        let consumer = world.launch(|it, seed| Consumer::new(it, seed, &job, Source::Leader));
        Self {
            catalog,
            job,
            former_jobs: Vec::new(),
            producer,
            consumer,
            duties: BTreeMap::new(),
            last_claim: 0,
            job_outputs: BTreeMap::new(),
            format: 0,
            cache_fault_chance: None,
            unread_bytes: usize::MAX,
        }
    }

    /// The tag that has a task's markers.
    pub fn changelog(&self, task: TaskId) -> Tag {
        self.job.changelog(task.index)
    }

    /// The job's tasks: first those that read payments, then those that keep accounts. During a rescale
    /// the old ones follow.
    pub fn tasks(&self) -> Vec<TaskId> {
        let outgoing = self.catalog.outgoing(&self.job);
        self.job.tasks().chain(outgoing.iter().flat_map(Job::tasks)).map(|(task, _)| task).collect()
    }

    /// Starts a worker with no duties.
    pub fn hire(&mut self, world: &mut World) -> WorkerId {
        let (chance, unread_bytes) = (self.cache_fault_chance, self.unread_bytes);
        let worker = world.launch(|topology, seed| {
            let mut worker = WorkerProcess::new(topology, seed, chance);
            worker.limit_unread_bytes(unread_bytes);
            worker
        });
        world.client(worker).name = worker.number();
        self.duties.insert(worker, BTreeMap::new());
        worker
    }

    /// Gives all workers tiny blocks of state, next to no memory, and caches that meet each kind of
    /// fault with this chance at each use. It must come before the first is hired.
    pub fn cramp_memory(&mut self, cache_fault_chance: f64) {
        self.cache_fault_chance = Some(cache_fault_chance);
    }

    /// Gives the workers that are hired from now on this allowance for what they have read and not processed.
    pub fn limit_unread_bytes(&mut self, bytes: usize) {
        self.unread_bytes = bytes;
    }

    /// Has the job announce no keys on this worker, as if its author had forgotten to.
    pub fn forget_to_prefetch(&self, world: &mut World, worker: WorkerId) {
        world.client(worker).prefetches = false;
    }

    /// Says whether a worker gets a new claim at once when it doubts one, as it does by default.
    pub fn renew_claims(&self, world: &mut World, worker: WorkerId, does_renew: bool) {
        world.client(worker).renews_claims = does_renew;
    }

    /// Makes the job's next revision, whose accounts have so much ballast. Nobody is told yet.
    pub fn upgrade(&mut self, ballast_bytes: usize) {
        let job = Arc::make_mut(&mut self.job);
        job.plan.release.params.insert("ballast".into(), ballast_bytes.to_string());
        job.revision += 1;
    }

    /// Has the job keep its markers for so long beyond need. It must come before any task starts.
    pub fn keep_history(&mut self, history: Duration) {
        let params = &mut Arc::make_mut(&mut self.job).plan.release.params;
        params.insert("history".into(), format!("{}ms", history.as_millis()));
    }

    /// Lets a worker's tasks fail, which otherwise ends the run.
    pub fn allow_failures(&self, world: &mut World, worker: WorkerId) {
        world.client(worker).may_fail = true;
    }

    /// Kills a worker. Its tasks wait until they are given to another.
    pub fn kill(&mut self, world: &mut World, worker: WorkerId) {
        world.kill(worker);
        self.duties.remove(&worker);
    }

    /// Stops the thread on which a worker has a task, for so long or until it is abandoned.
    pub fn hang(&self, world: &mut World, worker: WorkerId, task: TaskId, time: Duration) {
        let now = world.now();
        world.client(worker).worker.hang(task, now, now.saturating_add(time));
    }

    /// Decides that `worker` should run `task`, with a new claim. Nobody is told yet.
    pub fn assign(&mut self, task: TaskId, worker: WorkerId) {
        self.note_assignment(task);
        self.last_claim += worker::CLAIM_STEP;
        for duties in self.duties.values_mut() {
            duties.retain(|&other, &mut duty| other != task || duty == AssignedTask::Standby);
        }
        let claim = self.last_claim;
        self.duties_of(worker).insert(task, AssignedTask::Run { claim });
    }

    /// Decides that `worker` should follow `task`, unless it should run it. Nobody is told yet.
    pub fn stand_by(&mut self, task: TaskId, worker: WorkerId) {
        self.duties_of(worker).entry(task).or_insert(AssignedTask::Standby);
    }

    /// Tells a worker its duties. A paused one acts on them when it wakes, however old they are.
    pub fn brief(&self, world: &mut World, worker: WorkerId) {
        let (tasks, jobs) = (self.duties[&worker].clone(), [(self.job.id, self.job.clone())]);
        let outgoing = self.job.lineage.rescale.as_ref().map(|it| it.from.id);
        let outgoing = outgoing.map(|id| (id, self.catalog.jobs[&id].clone()));
        let duties = AssignedTasks {
            tasks,
            jobs: jobs.into_iter().chain(outgoing).collect(),
            asked_at: world.now(),
            job_outputs: self.job_outputs.clone(),
            format: self.format,
            ..AssignedTasks::default()
        };
        world.client(worker).news = Some(duties);
    }

    /// Resumes a paused worker, to which its unread duties seem new, as if its clock had stood still.
    pub fn resume_as_if_no_time_had_passed(&self, world: &mut World, worker: WorkerId) {
        let now = world.now();
        world.client(worker).news.as_mut().expect("it has unread duties").asked_at = now;
        world.resume(worker);
    }

    /// What a worker last said of a task.
    pub fn report(&self, world: &mut World, worker: WorkerId, task: TaskId) -> Option<TaskReport> {
        world.client(worker).reports.get(&task).cloned()
    }

    /// Sends a payment to an account, through a partition.
    pub fn pay(&self, world: &mut World, partition: u32, account: u32) {
        let now = world.now();
        world.client(self.producer).pay(now, partition, account);
    }

    /// Ends the input, which closes every window.
    pub fn close_input(&self, world: &mut World) {
        world.client(self.producer).close();
    }

    /// How many entries and how many windows' rows the consumer has read.
    pub fn progress(&self, world: &mut World) -> (usize, usize) {
        let output = &world.client(self.consumer).output;
        (output.entries.len(), output.windows.len())
    }

    /// Tells every worker its duties, waits for all output, and judges it.
    pub fn finish(mut self, world: &mut World) -> Vec<Breach> {
        self.close_input(world);
        self.duties.keys().for_each(|&worker| self.brief(world, worker));
        let ending = self.finish_rescale(world).and_then(|()| self.drain(world));
        let input = world.client(self.producer).sent.clone();
        let output = std::mem::take(&mut world.client(self.consumer).output);
        let (fences, appends) = (world.fences(), world.appends());
        let jobs = self.former_jobs.iter().chain([&self.job]).map(|job| &**job).collect();
        let run = check::Run { jobs, input, output, fences, appends };
        let mut breaches = check::judge(&run);
        breaches.extend(match ending {
            Ok(replayed) if replayed == run.output => None,
            Ok(_) => Some(Breach { promise: Promise::InputOrder, story: "readers differ".into() }),
            Err(breach) => Some(breach),
        });
        breaches
    }

    /// Waits until the job has done all it should, then reads its output again from followers.
    fn drain(&self, world: &mut World) -> Result<consumer::Output, Breach> {
        let payments = world.client(self.producer).sent.iter().map(Vec::len).sum();
        expect(world, "every payment to be accounted for, and every task to settle", |world| {
            let is_settled = |(&worker, duties): (_, &BTreeMap<TaskId, AssignedTask>)| {
                duties.keys().all(|&task| {
                    let report = self.report(world, worker, task).unwrap_or_default();
                    matches!(report.phase, Phase::Running | Phase::Following) && report.lag == 0
                })
            };
            self.duties.iter().all(is_settled) && world.client(self.consumer).covers(payments)
        })?;
        self.check_recount(world)?;
        // Anything that is doubled is on its way by now.
        world.run_for(crate::ms(700));
        let again = world.launch(|it, seed| Consumer::new(it, seed, &self.job, Source::Follower));
        expect(world, "followers to serve the output", |world| {
            let rejects = world.client(self.consumer).output.rejects.len();
            let output = &world.client(again).output;
            output.rejects.len() == rejects
                && (output.entries.len(), output.windows.len()) == self.progress(world)
        })?;
        Ok(std::mem::take(&mut world.client(again).output))
    }

    /// What a worker will be told at its next briefing.
    pub fn duties_of(&mut self, worker: WorkerId) -> &mut BTreeMap<TaskId, AssignedTask> {
        self.duties.get_mut(&worker).expect("the worker lives")
    }
}

/// The partitions of one of the job's streams.
fn tags(job: &Job, stream: &str) -> Vec<Tag> {
    (0..).map_while(|partition| job.tag(stream, partition)).collect()
}
