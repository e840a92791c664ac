//! Putting a [`Status`] together from what each node says for itself.
//!
//! So it needs no controller, and a node that does not answer is simply reported as down. When all
//! are slow, that is more likely load than death, so they are given longer.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use futures::StreamExt;
use futures::future::{join, join4};
use futures::stream::FuturesUnordered;
use tagline_log::{self as log, NodeId, Placement, ReplicaStatus, ShardId, Topology};
use tokio::time::{Instant, timeout_at};

use super::{
    JobStatus, NodeStatus, Role, ShardStatus, Status, TaskStatus, certificates, full_disks, halts,
    losses, lost_moves, stops,
};
use crate::protocol::RecentWorkers;
use crate::{
    Admin, Catalog, CodeVersion, InputReport, Job, Phase, Reply, Request, TaskId, TaskReport,
    Viewer, WorkerHeartbeat, WorkerId,
};

/// A node has so many times as long to answer as a majority took, within these limits.
const STRAGGLER_FACTOR: u32 = 3;
const LEAST_PATIENCE: Duration = Duration::from_millis(350);
const PATIENCE: Duration = Duration::from_millis(1700);
/// How long a shard has to say where its tags end, and when a status is given in any case.
const LOG_PATIENCE: Duration = Duration::from_millis(400);
const STATUS_LIMIT: Duration = Duration::from_millis(1900);

/// What the nodes said.
struct NodeReplies {
    catalog: Catalog,
    nodes: BTreeMap<NodeId, log::NodeStatus>,
    /// The process ids of the nodes that answered.
    pids: BTreeMap<NodeId, u32>,
    controller: Option<NodeId>,
    is_placing: bool,
    relay_warning: Option<String>,
    /// By worker's name, the freshest beat of the incarnation that the catalog knows.
    beats: BTreeMap<String, WorkerHeartbeat>,
}

impl Admin {
    /// The state of the cluster. It takes under two seconds, whatever is down.
    pub async fn status(&self) -> Status {
        self.status_for(&Viewer::Unrestricted).await
    }

    /// The same, for a member to pass on to `viewer`.
    pub async fn status_for(&self, viewer: &Viewer) -> Status {
        let deadline = Instant::now() + STATUS_LIMIT;
        let (mut status, catalog) = self.survey(viewer).await;
        let client = self.client().with_patience(LOG_PATIENCE);
        // If the time runs out, the tasks' own word stands.
        let largest =
            full_disks::largest_stream_warning(&client, &catalog, status.least_full_disk_bytes());
        let now_ms = timeout_at(deadline, status.log_time_ms(&client));
        let lags = timeout_at(deadline, status.judge_by_log(&client, &catalog));
        let lost_moves = timeout_at(deadline, lost_moves::warnings(&client, &catalog));
        let (now_ms, _, lost_moves, largest) =
            join4(now_ms, lags, lost_moves, timeout_at(deadline, largest)).await;
        status.warnings.extend(largest.ok().flatten());
        status.warnings.extend(lost_moves.unwrap_or_default());
        status.judge_inputs(now_ms.ok().flatten());
        status
    }

    /// The same, with only the tasks' own word on their lag. For callers that poll for other things.
    pub async fn brief_status(&self) -> Status {
        self.survey(&Viewer::Unrestricted).await.0
    }

    async fn survey(&self, viewer: &Viewer) -> (Status, Catalog) {
        let admin = Self::new(self.client().with_patience(PATIENCE).lingering());
        let topology = admin.client().topology().await;
        let (nodes, mut sightings) = admin.call_roll(&topology).await;
        let best = sightings.iter().max_by_key(|(_, it)| (it.catalog_version, it.controller));
        let catalog = admin.newest_catalog(best.map(|(&id, _)| id).into_iter().collect()).await;
        let has_catalog = catalog.is_some();
        let catalog =
            catalog.unwrap_or_else(|| Catalog::founded("", &topology, Default::default()));
        let catalog = viewer.restrict_catalog(catalog);
        sightings.values_mut().for_each(|seen| viewer.restrict_reports(&catalog, seen));
        let survey = NodeReplies::new(catalog.clone(), nodes, sightings);
        let mut status = survey.into_status(self.client().cluster(), has_catalog);
        status.judge_room();
        (status, catalog)
    }

    /// What each node says of itself and of the workers, if it is not much slower than most.
    async fn call_roll(
        &self,
        topology: &Topology,
    ) -> (BTreeMap<NodeId, log::NodeStatus>, BTreeMap<NodeId, RecentWorkers>) {
        let ask = async |&node| {
            (node, join(self.client().status(node), self.ask(node, &Request::Sightings)).await)
        };
        let mut answers: FuturesUnordered<_> = topology.nodes.keys().map(ask).collect();
        let (mut nodes, mut sightings) = (BTreeMap::new(), BTreeMap::new());
        let (began, mut wait) = (Instant::now(), PATIENCE);
        while let Ok(Some((id, (status, reply)))) = timeout_at(began + wait, answers.next()).await {
            nodes.extend(status.ok().map(|status| (id, status)));
            if let Some(Reply::Sightings(seen)) = reply {
                sightings.insert(id, seen);
            }
            if 2 * nodes.len() > topology.nodes.len() {
                wait = wait.min(LEAST_PATIENCE.max(STRAGGLER_FACTOR * began.elapsed()));
            }
        }
        let silent = topology.nodes.keys().filter(|node| !nodes.contains_key(node));
        silent.for_each(|&node| self.client().probe(node));
        (nodes, sightings)
    }
}

impl NodeReplies {
    fn new(
        catalog: Catalog,
        nodes: BTreeMap<NodeId, log::NodeStatus>,
        sightings: BTreeMap<NodeId, RecentWorkers>,
    ) -> Self {
        let controllers = sightings.iter().filter(|(_, it)| it.controller);
        let controller = controllers.max_by_key(|(_, it)| it.catalog_version).map(|(&id, _)| id);
        let is_placing = sightings.values().any(|it| it.is_placing);
        let relay_warning = super::relays::warning(&sightings);
        let pids = sightings.iter().map(|(&id, it)| (id, it.pid)).collect();
        let known: BTreeMap<_, _> =
            catalog.workers.values().map(|it| (it.name.clone(), it.incarnation)).collect();
        let mut beats: Vec<_> = sightings.into_values().flat_map(|it| it.workers).collect();
        beats.retain(|(it, _)| known.get(&it.worker.name) == Some(&it.worker.incarnation));
        beats.sort_by_key(|&(_, age_ms)| std::cmp::Reverse(age_ms));
        let beats = beats.into_iter().map(|(beat, _)| (beat.worker.name.clone(), beat)).collect();
        Self { catalog, nodes, pids, controller, is_placing, relay_warning, beats }
    }

    fn into_status(self, cluster: &log::ClusterIdentity, has_catalog: bool) -> Status {
        let (mut jobs, mut tasks) = (Vec::new(), Vec::new());
        for job in self.catalog.jobs.values() {
            let own = self.tasks(job);
            let (watermark_ms, held_by) = event_time(&own);
            let running = own.iter().filter(|it| it.report.phase == Phase::Running);
            jobs.push(JobStatus {
                name: job.plan.name.clone(),
                kind: job.plan.release.code.kind.clone(),
                version: job.plan.release.code.version,
                revision: job.revision,
                previous_version: job.previous.as_ref().map(|it| it.code.version),
                rollout_failure: self.rollout_failure(job),
                is_rescaling: job.lineage.rescale.is_some(),
                running: job.running,
                params: job.plan.release.params.clone(),
                tasks: job.plan.tasks.len(),
                tasks_running: running.clone().count(),
                tasks_current: running.filter(|it| it.report.revision == job.revision).count(),
                standbys: job.plan.standbys,
                lag: own.iter().map(|it| it.report.lag).fold(0, u64::saturating_add),
                tasks_stalled: 0,
                tasks_unconfirmed: job.plan.tasks.len(),
                waiting_ms: 0,
                watermark_ms,
                held_by,
                watermark_lead_ms: 0,
                watermark_delay_ms: 0,
                inputs: InputReport::sum(own.iter().flat_map(|it| it.report.inputs.clone())),
                reach: None,
                warnings: Vec::new(),
            });
            tasks.extend(own);
        }
        let shards: Vec<_> =
            self.catalog.shards.iter().map(|(&id, it)| self.shard(id, it)).collect();
        let mut warnings = self.warnings(&shards);
        if !has_catalog {
            warnings.push("the catalog cannot be read, so workers and jobs are not shown".into());
        }
        Status {
            has_catalog,
            cluster: cluster.name.clone(),
            cluster_id: cluster.id.to_string(),
            format: self.catalog.format(),
            controller: self.controller,
            is_placing: self.is_placing,
            nodes: self.processes(),
            warnings,
            shards,
            jobs,
            tasks,
        }
    }

    fn processes(&self) -> Vec<NodeStatus> {
        let nodes = self.catalog.nodes.iter().map(|(id, node)| NodeStatus {
            id: id.0,
            role: Role::Log,
            name: None,
            // A node that has yet to describe itself has no pid, which is how `up` knows to wait.
            pid: self.pids.get(id).copied().filter(|_| node.pid != 0).unwrap_or(node.pid),
            address: node.address.clone(),
            rack: node.rack.clone(),
            dir: node.dir.clone(),
            up: self.nodes.contains_key(id),
            draining: self.catalog.draining.contains(&id.0),
            newest_format: node.newest_format,
            codes: Vec::new(),
            disk_bytes: self.nodes.get(id).map_or(0, |it| it.disk_bytes),
            room_bytes: self.nodes.get(id).map_or(0, |it| it.room_bytes),
            written_bytes: self.nodes.get(id).map_or(0, |it| it.written_bytes),
            disk_full: self.nodes.get(id).is_some_and(|it| it.disk_full),
            kept_bytes: self.nodes.get(id).map_or(0, |it| it.kept_bytes),
            symptom: self.nodes.get(id).and_then(|it| it.symptom),
        });
        let workers = self.catalog.workers.iter().map(|(id, worker)| NodeStatus {
            id: id.0,
            role: Role::Worker,
            name: Some(worker.name.clone()),
            pid: worker.pid,
            address: worker.address.clone(),
            rack: worker.rack.clone(),
            dir: worker.dir.clone(),
            up: self.beats.contains_key(&worker.name),
            draining: self.catalog.draining.contains(&id.0),
            newest_format: worker.newest_format,
            codes: worker.codes.iter().map(CodeVersion::to_string).collect(),
            disk_bytes: 0,
            room_bytes: 0,
            written_bytes: 0,
            disk_full: false,
            kept_bytes: 0,
            symptom: None,
        });
        nodes.chain(workers).collect()
    }

    fn replicas(&self, shard: ShardId) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
        let nodes = self.nodes.iter();
        nodes.filter_map(move |(&id, it)| {
            Some((id, it.replicas.iter().find(|it| it.shard == shard)?))
        })
    }

    fn shard(&self, id: ShardId, place: &Placement) -> ShardStatus {
        let leaders = self.replicas(id).filter(|(_, it)| it.role == log::Role::Leader);
        let leader = leaders.max_by_key(|(_, it)| it.term);
        let replicas = leader.map_or(&place.replicas, |(_, it)| &it.voters).clone();
        let applied = self.replicas(id).map(|(_, it)| it.applied).max();
        let in_sync = self.replicas(id).filter(|(node, it)| {
            let whole = matches!(it.role, log::Role::Leader | log::Role::Follower);
            let lags = match leader {
                Some((_, leader)) => leader.lagging.contains(node),
                None => Some(it.applied) < applied,
            };
            whole && !lags && !it.is_disk_hung && it.damaged == 0 && replicas.contains(node)
        });
        let highest = |of: fn(&ReplicaStatus) -> u64| self.replicas(id).map(|it| of(it.1)).max();
        ShardStatus {
            id,
            leader: leader.map(|(node, _)| node),
            in_sync: in_sync.map(|(node, _)| node).collect(),
            replicas,
            wanted: place.replicas.clone(),
            format: leader.map(|(_, it)| it.format.max(log::OLDEST_FORMAT)),
            term: highest(|it| it.term).unwrap_or(0),
            records: highest(|it| it.counters.records).unwrap_or(0),
            bytes: highest(|it| it.counters.bytes).unwrap_or(0),
            fenced_appends: highest(|it| it.counters.zombies_refused).unwrap_or(0),
            clock_skew: leader.and_then(|(_, replica)| replica.clock_skew),
            clock_notice: leader.and_then(|(_, replica)| replica.clock_notice),
            mended: self
                .replicas(id)
                .filter(|(_, it)| it.mends > 0)
                .map(|(node, _)| node)
                .collect(),
        }
    }

    fn report(&self, worker: WorkerId, task: TaskId) -> Option<&TaskReport> {
        let reports = &self.beats.get(&self.catalog.workers.get(&worker)?.name)?.reports;
        reports.binary_search_by_key(&task, |&(task, _)| task).ok().map(|at| &reports[at].1)
    }

    fn tasks(&self, job: &Job) -> Vec<TaskStatus> {
        let tasks = job.tasks().filter(|_| job.running).map(|(task, plan)| {
            let assignment = self.catalog.assignments.get(&task);
            let worker = assignment.map(|it| it.worker);
            let standbys = assignment.map(|it| it.standbys.clone()).unwrap_or_default();
            let ready =
                |&it: &_| self.report(it, task).is_some_and(|it| it.phase == Phase::Following);
            let waiting = TaskReport { phase: Phase::Waiting, ..TaskReport::default() };
            TaskStatus {
                id: task,
                waiting_ms: 0,
                stalled: false,
                job: job.plan.name.clone(),
                name: plan.name.clone(),
                shard: self.catalog.home(job.changelog(task.index)),
                partitions: plan.partitions.clone(),
                worker,
                report: worker.and_then(|it| self.report(it, task)).cloned().unwrap_or(waiting),
                standbys_ready: standbys.iter().copied().filter(ready).collect(),
                standbys,
            }
        });
        tasks.collect()
    }

    /// A failure of the present revision, in a task or its standby, while others await their turn.
    fn rollout_failure(&self, job: &Job) -> Option<String> {
        let mut assignments = job.tasks().filter_map(|it| self.catalog.assignments.get(&it.0));
        assignments.find(|it| it.revision != job.revision)?;
        let code = &job.plan.release.code;
        let able = self.beats.values().filter(|beat| beat.worker.codes.contains(code));
        able.flat_map(|beat| &beat.reports).find_map(|(task, report)| {
            let is_new = task.job == job.id && report.revision == job.revision;
            let error = report.error.as_ref().filter(|_| is_new)?;
            let name = &job.plan.tasks.get(task.index as usize)?.name;
            Some(format!("task {name} fails as {code}: {error}"))
        })
    }

    fn warnings(&self, shards: &[ShardStatus]) -> Vec<String> {
        let mut warnings = Vec::new();
        // These come first, since `tagline wait` shows only the first few.
        for (&id, place) in &self.catalog.shards {
            let (replicas, answers) =
                (Vec::from_iter(self.replicas(id)), |it| self.nodes.contains_key(&it));
            warnings.extend(stops::warning(id, place, &replicas, answers));
        }
        for shard in shards.iter().filter(|shard| shard.leader.is_none()) {
            warnings.push(match shard.id {
                ShardId::CONTROL => "shard 0 has no leader: running jobs and clients go on, but \
                                     nothing can be created or moved"
                    .into(),
                id => format!("shard {id} has no leader, and takes no appends"),
            });
        }
        for &ShardStatus { id, .. } in shards {
            let fullness = self.replicas(id).map(|(_, replica)| replica.producer_table_percent);
            warnings.extend(fullness.max().filter(|&percent| percent >= 80).map(|percent| {
                format!(
                    "shard {id}'s table of idempotent producers is {percent}% full. At 100%, new \
                     ones wait until others have been silent for 15 minutes: keep producers for \
                     longer, or add shards and rebalance"
                )
            }));
        }
        let mut skewed = shards.iter().filter_map(|shard| Some((shard.id, shard.clock_skew?)));
        if let Some((id, skew)) = skewed.next() {
            let others = skewed.count();
            warnings.push(match others {
                0 => format!("on shard {id}, {skew}"),
                _ => format!("on shard {id} and {others} more, {skew}"),
            });
        }
        warnings.extend(super::clock_notice(shards));
        for (&id, place) in &self.catalog.shards {
            let replicas = Vec::from_iter(self.replicas(id));
            warnings.extend(halts::warnings(id, place, &replicas));
            warnings.extend(losses::warnings(id, place, &replicas, &self.catalog));
        }
        for (_, what) in self.catalog.moves() {
            let (from, to, tasks) = (what.from, what.to, what.writers.len());
            let partitions = what.tags.len() - tasks;
            warnings.push(format!(
                "{partitions} partitions and {tasks} tasks are moving from shard {from} to shard \
                 {to}. If this lasts, they may be waiting for one of those, or for shard 0"
            ));
        }
        for (id, node) in &self.nodes {
            warnings.extend(super::disks::warning(node));
            warnings.extend(node.symptom.map(|symptom| super::symptom_warning(id.0, symptom)));
        }
        for job in self.catalog.jobs.values().filter(|job| job.running) {
            let (name, code) = (&job.plan.name, &job.plan.release.code);
            if !self.beats.values().any(|beat| beat.worker.codes.contains(code)) {
                let others = self.beats.values().flat_map(|beat| &beat.worker.codes);
                let later = others.filter(|it| it.kind == code.kind && it.version >= code.version);
                let advice = later.max_by_key(|it| it.version).map(|later| {
                    format!(
                        ". To go on with the workers' {later}, run `tagline job upgrade {name}`, or \
                         `upgrade {name}` with the job's own program"
                    )
                });
                let advice = advice.unwrap_or_default();
                warnings.push(format!("job {name} waits for a worker that can run {code}{advice}"));
            }
            let failure = self.rollout_failure(job);
            warnings
                .extend(failure.map(|it| format!("the rollout of job {name} has halted: {it}")));
        }
        warnings.extend(super::drains::warnings(
            &self.catalog,
            |id| self.nodes.contains_key(&id),
            |worker| self.beats.contains_key(&worker.name),
        ));
        let voters = shards.iter().map(|shard| (shard.id, &shard.replicas[..]));
        warnings.extend(super::racks::warning(&self.catalog, voters));
        warnings.extend(self.relay_warning.clone());
        warnings.extend(self.certificate_warning());
        warnings
    }

    fn certificate_warning(&self) -> Option<String> {
        let nodes = self.nodes.iter().map(|(id, it)| (id.0, it.certificate_expiry_s));
        let running = self.catalog.workers.iter().filter(|it| self.beats.contains_key(&it.1.name));
        let workers = running.map(|(id, it)| (id.0, it.certificate_expiry_s));
        certificates::warning(nodes.chain(workers), UNIX_EPOCH.elapsed().ok()?.as_secs())
    }
}

/// A job's watermark, and what holds it back.
fn event_time(tasks: &[TaskStatus]) -> (Option<i64>, Option<String>) {
    if let Some(task) = tasks.iter().find(|it| it.report.phase != Phase::Running) {
        return (None, Some(format!("task {}, which is not running", task.name)));
    }
    let readers = tasks
        .iter()
        .map(|it| &it.report)
        .filter(|it| it.held_by.is_some() && it.watermark_ms != Some(i64::MAX));
    let slowest = readers.min_by_key(|it| it.watermark_ms);
    slowest.map_or((None, None), |it| (it.watermark_ms, it.held_by.clone()))
}
