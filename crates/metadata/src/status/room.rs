//! What `status` says about room on the disks: how far back each job reaches, and whether its state will fit.
//!
//! A job's state grows in proportion to the time that it covers, until that is the promised hold. So its size and
//! its oldest entry say what hold would fit in the room that is left. No forecast is made for a job whose state
//! takes little of any disk, since a short burst would look like a lasting rate.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use serde::Serialize;
use tagline_log::{NodeId, ShardId};

use super::inputs::span;
use super::{JobStatus, NodeStatus, ShardStatus, Status, TaskStatus};
use crate::{Reach, TaskReport};

/// There is a forecast for each node of whose disk the job's state takes at least one part in this many.
const TELLING_SHARE: u64 = 8;
/// A hold fits if the state would take at most this share of the room that it can have.
const FITTING_SHARE: f64 = 0.875;
/// The hold that is advised leaves more slack, so that following the advice ends the warning.
const ADVISED_SHARE: f64 = 0.75;
/// A changelog takes up to this much of the disk for each byte of state.
const LOG_OVERHEAD: f64 = 1.5;
/// A move writes the state into shuffled entries, then into changelogs, and its keys once more to remove them. It frees
/// nothing until it has ended.
const MOVE_FACTOR: u64 = 3;
/// Entries are dropped somewhat after their time. Beyond an eighth and this, it is a watermark that holds them.
const DROP_DELAY_MS: u64 = 30_000;

/// How far back a job reaches, by the [age](crate::ticker) of its input.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct JobReach {
    /// For how long it is to hold state: its grace, and the state's own lifetime.
    pub promised_ms: u64,
    /// No running task has dropped anything that was logged within this time.
    pub held_ms: u64,
    /// The same for what it remembers for its horizon, if anything.
    pub remembered_ms: Option<u64>,
    /// The longest hold that the disks would have room for, once its state takes an eighth of one.
    pub fitting_ms: Option<u64>,
}

impl JobReach {
    /// A sentence that follows the job's name.
    pub fn note(&self) -> String {
        let [held, promised] = [self.held_ms, self.promised_ms].map(|ms| span(ms as i64));
        let remembered =
            self.remembered_ms.map(|it| format!(", and remembers {}", span(it as i64)));
        let promise = match self.held_ms > self.promised_ms {
            true => format!(", of which {promised} is promised"),
            false => format!(" of a promised {promised}"),
        };
        format!("holds the last {held}{promise}{}", remembered.unwrap_or_default())
    }
}

/// The hold that one node has room for.
struct Forecast<'a> {
    node: &'a NodeStatus,
    /// With this hold, the job's state would take all the room that it can have.
    limit_ms: f64,
}

impl<'a> Forecast<'a> {
    /// `tasks` are those of one job whose changelogs the node has.
    fn new(node: &'a NodeStatus, tasks: &[Reach]) -> Option<Self> {
        let sum = |of: fn(&Reach) -> f64| tasks.iter().map(of).sum::<f64>();
        let (bytes, spare) = (sum(|it| it.promised_bytes as f64), sum(|it| it.spare_bytes as f64));
        let bytes_per_ms = sum(|it| it.promised_bytes as f64 / it.oldest_ms.max(1) as f64);
        let least_bytes = (node.disk_bytes + node.room_bytes) / TELLING_SHARE;
        let limit_ms = (bytes + spare + node.room_bytes as f64 / LOG_OVERHEAD) / bytes_per_ms;
        (node.up && bytes > least_bytes as f64).then_some(Self { node, limit_ms })
    }

    fn fitting_ms(&self) -> u64 {
        (self.limit_ms * FITTING_SHARE) as u64
    }

    /// `reach` is that of the task with the oldest state.
    fn warning(&self, job: &JobStatus, reach: &Reach) -> Option<String> {
        let Reach { promised_ms, oldest_ms, .. } = *reach;
        let (name, node, promised) = (&job.name, self.node.id, span(promised_ms as i64));
        if oldest_ms > promised_ms.saturating_add(promised_ms / 8).saturating_add(DROP_DELAY_MS) {
            let (oldest, source) = (span(oldest_ms as i64), job.held_by.as_deref()?);
            return (self.fitting_ms() < oldest_ms).then(|| {
                format!(
                    "job {name} fills node {node}'s disk with {oldest} of state, although its grace \
                     needs only {promised}, because {source} holds its watermark back. Send \
                     heartbeats to that partition, or add disk space"
                )
            });
        }
        let fitting = span(self.fitting_ms() as i64);
        let verb = if self.node.disk_full { "has filled" } else { "is on course to fill" };
        (self.fitting_ms() < promised_ms).then(|| {
            format!(
                "job {name} {verb} node {node}'s disk with state that it must hold for its grace: \
                 {fitting} of it would fit, and it is to hold {promised}. {}",
                self.advice(name, &job.params, reach)
            )
        })
    }

    fn advice(&self, name: &str, params: &BTreeMap<String, String>, reach: &Reach) -> String {
        let upgrade = |param: &str| format!("`tagline job upgrade {name} --param {param}`");
        let lifetime_ms = reach.promised_ms.saturating_sub(reach.grace_ms);
        let grace_s = ((self.limit_ms * ADVISED_SHARE) as u64).saturating_sub(lifetime_ms) / 1000;
        let grace = match grace_s {
            ..600 => format!("{grace_s}s"),
            _ => format!("{}m", grace_s / 60),
        };
        let shortens = params.get("when-full").is_some_and(|it| it == "shorten");
        let cure = match (grace_s, reach.can_set_grace) {
            (1.., true) => {
                format!("Add disk space, or run {}", upgrade(&format!("grace={grace}")))
            }
            (1.., false) => format!("Add disk space, or upgrade it to a grace of {grace}"),
            (0, _) if reach.can_set_when_full && !shortens => format!(
                "No grace is short enough, so add disk space, or let it drop its oldest state \
                 early with {}",
                upgrade("when-full=shorten")
            ),
            (0, _) => "No grace is short enough, so add disk space".into(),
        };
        if shortens { cure + ". Until then it drops its oldest state to make room" } else { cure }
    }
}

impl Status {
    /// Why the disks cannot take a move of this job's state to other partitions, if they cannot. Nothing can be given up
    /// during a move, so one that filled the disks would never end.
    pub fn lack_of_room_to_move(&self, job: &str) -> Option<String> {
        let by_node = self.bytes_to_move(job);
        let mut nodes = self.nodes.iter().filter(|node| node.up);
        nodes.find_map(|node| {
            lack_of_room_to_move(job, node, by_node.get(&NodeId(node.id))?.iter().sum())
        })
    }

    /// The room that such a move needs on the replicas of each shard. If the state has not been measured, it may be all
    /// that the disks hold.
    pub fn room_to_move(&self, job: &str, is_measured: bool) -> BTreeMap<ShardId, u64> {
        let by_node = self.bytes_to_move(job);
        let bytes_on = |id: &NodeId| match is_measured {
            true => Some(by_node.get(id)?.iter().sum()),
            false => Some(self.nodes.iter().find(|it| it.id == id.0)?.disk_bytes),
        };
        let room = |shard: &ShardStatus| {
            Some((shard.id, MOVE_FACTOR * shard.replicas.iter().filter_map(bytes_on).max()?))
        };
        self.shards.iter().filter_map(room).collect()
    }

    fn bytes_to_move(&self, job: &str) -> BTreeMap<NodeId, Vec<u64>> {
        let tasks = self.tasks.iter().filter(|it| it.job == job);
        by_node(tasks, &self.shards, |it| Some(bytes_to_move(&it.report)))
    }

    /// Whether the disks could take such a move even if all that they hold were the job's state.
    pub fn has_room_for_any_move(&self) -> bool {
        self.nodes.iter().all(|node| node.disk_bytes * MOVE_FACTOR <= node.room_bytes)
    }

    /// Adds each job's reach, and the warnings about disks that are full or that a job will fill.
    pub(super) fn judge_room(&mut self) {
        let mut explained = Vec::new();
        for job in &mut self.jobs {
            let tasks = self.tasks.iter().filter(|task| task.job == job.name);
            let reaches = tasks.clone().filter_map(|task| task.report.reach);
            let Some(oldest) = reaches.clone().max_by_key(|it| it.oldest_ms) else { continue };
            let by_node = by_node(tasks, &self.shards, |it| it.report.reach);
            let forecast = |node| Forecast::new(node, by_node.get(&NodeId(node.id))?);
            let forecasts = Vec::from_iter(self.nodes.iter().filter_map(forecast));
            let worst = forecasts.iter().min_by_key(|it| it.fitting_ms());
            job.reach = Some(JobReach {
                promised_ms: reaches.clone().map(|it| it.promised_ms).max().unwrap_or_default(),
                held_ms: reaches.clone().map(|it| it.held_ms).min().unwrap_or_default(),
                remembered_ms: reaches.filter_map(|it| it.remembered_ms).min(),
                fitting_ms: worst.map(Forecast::fitting_ms),
            });
            if let Some(warning) = worst.and_then(|it| it.warning(job, &oldest)) {
                explained.extend(forecasts.iter().map(|it| (it.node.id, job.name.clone())));
                job.warnings.push(warning.clone());
                self.warnings.push(warning);
            }
        }
        for node in self.nodes.iter().filter(|node| node.disk_full) {
            let job = explained.iter().find(|it| it.0 == node.id).map(|it| it.1.as_str());
            self.warnings.push(self.full_disk_warning(node, job));
        }
    }
}

/// All of a task's state, with its archives.
fn bytes_to_move(report: &TaskReport) -> u64 {
    report.reach.map_or(0, |it| it.promised_bytes + it.spare_bytes).max(report.state_bytes)
}

/// `bytes` is the state of the job's tasks whose changelogs the node has.
fn lack_of_room_to_move(job: &str, node: &NodeStatus, bytes: u64) -> Option<String> {
    let (id, [needed, room]) = (node.id, [bytes * MOVE_FACTOR, node.room_bytes].map(ByteSize));
    (needed > room).then(|| {
        format!(
            "moving its state needs {needed} on node {id}, which has room for {room}. Add disk \
             space, or run `tagline job upgrade {job}` with a shorter grace or horizon, and set \
             those back after the rescale"
        )
    })
}

/// A figure of each of these tasks, under every node that has its changelog.
fn by_node<'a, T>(
    tasks: impl Iterator<Item = &'a TaskStatus>,
    shards: &[ShardStatus],
    figure: impl Fn(&TaskStatus) -> Option<T>,
) -> BTreeMap<NodeId, Vec<T>> {
    let replicas = BTreeMap::from_iter(shards.iter().map(|shard| (shard.id, &shard.replicas)));
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    for task in tasks {
        for &node in replicas.get(&task.shard).copied().into_iter().flatten() {
            by_node.entry(node).or_default().extend(figure(task));
        }
    }
    by_node
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::status::Role;

    const MINUTE_MS: u64 = 60_000;

    pub fn node(disk_bytes: u64, room_bytes: u64) -> NodeStatus {
        NodeStatus {
            id: 1,
            role: Role::Log,
            name: None,
            pid: 0,
            address: String::new(),
            rack: String::new(),
            dir: String::new(),
            up: true,
            draining: false,
            newest_format: 22,
            codes: Vec::new(),
            disk_bytes,
            room_bytes,
            written_bytes: 0,
            disk_full: room_bytes == 0,
            kept_bytes: 0,
            symptom: None,
        }
    }

    /// The hold that fits and the advice, for a job that has written a gigabyte a minute for so many minutes.
    fn forecast(minutes: u64, room_gb: u64) -> Option<(u64, String)> {
        let (promised_bytes, room_bytes) = (minutes << 30, room_gb << 30);
        let reach = Reach {
            promised_ms: 70 * MINUTE_MS,
            grace_ms: 60 * MINUTE_MS,
            oldest_ms: minutes * MINUTE_MS,
            promised_bytes,
            can_set_grace: true,
            can_set_when_full: true,
            ..Reach::default()
        };
        let node = node(promised_bytes, room_bytes);
        let forecast = Forecast::new(&node, &[reach])?;
        Some((
            forecast.fitting_ms() / MINUTE_MS,
            forecast.advice("billing", &BTreeMap::new(), &reach),
        ))
    }

    #[test]
    fn a_move_needs_room_for_three_times_all_of_the_state() {
        let reach = Reach { promised_bytes: 1 << 30, spare_bytes: 1 << 30, ..Reach::default() };
        let [archived, plain] = [(Some(reach), 1 << 30), (None, 2 << 30)]
            .map(|(reach, state_bytes)| TaskReport { reach, state_bytes, ..TaskReport::default() });
        assert_eq!([&archived, &plain].map(bytes_to_move), [2 << 30; 2]);
        let [fits, lack] =
            [6, 5].map(|gb| lack_of_room_to_move("billing", &node(0, gb << 30), 2 << 30));
        assert_eq!(fits, None);
        assert!(lack.is_some_and(|it| it.contains("needs 6.0 GiB on node 1")));
    }

    #[test]
    fn state_that_takes_little_of_the_disk_gets_no_forecast() {
        assert_eq!(forecast(5, 60), None);
    }

    #[test]
    fn the_grace_that_is_named_leaves_room_for_the_lifetime_and_some_slack() {
        let advice = "Add disk space, or run `tagline job upgrade billing --param grace=27m`";
        assert_eq!(forecast(10, 60), Some((43, advice.into())));
    }

    #[test]
    fn when_full_is_named_if_not_even_the_lifetime_fits() {
        let (_, advice) = forecast(8, 0).unwrap();
        assert!(
            advice.ends_with("`tagline job upgrade billing --param when-full=shorten`"),
            "{advice}"
        );
    }
}
