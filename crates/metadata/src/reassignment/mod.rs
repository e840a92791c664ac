//! Growing a cluster: the rules for adding a shard, and for moving partitions and tasks.
//!
//! All of it is pure. A move that is accepted is listed in the catalog, and whoever is the
//! controller sees it through.

mod balance;
mod move_group;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tagline_log::{NodeId, Placement, ShardId, Tag};

use crate::{Access, Catalog, Change, Plan, Rejection};

/// How many moves may be under way at once.
const MAX_MOVES: usize = 64;

/// What can be asked to move. Whatever must share a shard with it goes along.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Movable {
    /// A partition, with the tasks that write it.
    Partition {
        /// Its stream.
        stream: String,
        /// Its number.
        partition: u32,
    },
    /// A task, with the partitions that it writes, and those that it reads on its own shard.
    Task {
        /// Its job.
        job: String,
        /// Its name.
        task: String,
    },
}

impl fmt::Display for Movable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Partition { stream, partition } => write!(f, "partition {partition} of {stream}"),
            Self::Task { job, task } => write!(f, "task {task} of {job}"),
        }
    }
}

impl Catalog {
    /// A new shard on the least loaded of `nodes`, on as many racks as possible.
    pub(crate) fn add_shard(&self, nodes: &[NodeId]) -> Result<Change, Rejection> {
        let mut loads: BTreeMap<NodeId, (usize, usize)> = (nodes.iter())
            .filter(|&id| self.nodes.contains_key(id) && !self.draining.contains(&id.0))
            .map(|&id| (id, (0, 0)))
            .collect();
        for (&shard, place) in &self.shards {
            for (rank, node) in place.replicas.iter().enumerate() {
                if let Some((leads, replicas)) = loads.get_mut(node) {
                    *leads += usize::from(rank == 0 && shard != ShardId::CONTROL);
                    *replicas += 1;
                }
            }
        }
        let (last, _) = self.shards.get_max().expect("there is always the control shard");
        let (shard, needed) = (ShardId(last.0 + 1), self.data_replicas());
        if shard > ShardId::MAX {
            return Err(Rejection::InvalidMove(format!(
                "a cluster has at most {last} data shards"
            )));
        }
        let mut chosen = Vec::new();
        while chosen.len() < needed {
            let rack = |id: &NodeId| &self.nodes[id].rack;
            let cost = |&(id, &(leads, replicas)): &(&NodeId, &(usize, usize))| {
                let mates = chosen.iter().filter(|it| rack(it) == rack(id)).count();
                (mates, if chosen.is_empty() { leads } else { 0 }, replicas)
            };
            let Some((&next, _)) = loads.iter().min_by_key(cost) else {
                let reason =
                    format!("a new shard needs {needed} nodes that are up and not drained");
                return Err(Rejection::InvalidNode(reason));
            };
            loads.remove(&next);
            chosen.push(next);
        }
        if self.crowds_a_rack(&chosen) {
            let reason = "one rack would hold most of a new shard's replicas; start or drain the \
                          nodes of the other racks that are down";
            return Err(Rejection::InvalidNode(reason.into()));
        }
        let offset_floor = self.shards.values().map(|it| it.offset_floor).max().unwrap_or(0);
        let placement = Placement { offset_floor, ..Placement::new(chosen) };
        let placement = placement.on_disks(|id| self.nodes[&id].disk);
        Ok(Change::NewShard(shard, placement.in_processes(|id| self.nodes[&id].process)))
    }

    /// The shard that a partition or a task is on.
    pub fn home_of(&self, what: &Movable) -> Result<ShardId, Rejection> {
        Ok(self.party_of(what)?.home)
    }

    pub(crate) fn start_move(&self, what: &Movable, to: ShardId) -> Result<Change, Rejection> {
        let party = self.party_of(what)?;
        let job = party.tasks.first().map(|task| &self.jobs[&task.job]);
        if let Some(job) = job.filter(|job| job.lineage.rescale.is_some()) {
            return Err(Rejection::Rescaling(job.plan.name.clone()));
        }
        let (from, is_barred) = (party.home, party.has_been_on(self, to));
        let moving = party.into_move(self, to);
        let reason = if !self.data_shards().contains(&to) {
            format!("there is no data shard {to}; `tagline shard add` makes one")
        } else if moving.tags.iter().any(|&tag| self.is_moving(tag)) {
            format!("{what} is being moved; wait for that to end")
        } else if from == to {
            format!("{what} is on shard {to} already")
        } else if is_barred {
            format!("{what} has been on shard {to}, and nothing can return to a shard that it left")
        } else if self.moves().count() >= MAX_MOVES {
            format!("{MAX_MOVES} moves are under way; wait for them to end")
        } else {
            return Ok(Change::MoveBegun(moving.into()));
        };
        Err(Rejection::InvalidMove(reason))
    }

    /// A new job's tasks must be where their outputs are, which may have changed since its
    /// planning.
    pub(crate) fn check_homes(&self, plan: &Plan) -> Result<(), Rejection> {
        for task in &plan.tasks {
            for (stream, partition) in plan.partitions(task, Access::Write) {
                let tag = self.stream(stream).and_then(|it| it.tag(partition));
                if tag.is_some_and(|tag| self.home(tag) != task.home || self.is_moving(tag)) {
                    let reason = format!("stream {stream} has just been moved; try again");
                    return Err(Rejection::InvalidPlan(reason));
                }
            }
        }
        Ok(())
    }

    /// Whether a move of the tag is under way.
    pub fn is_moving(&self, tag: Tag) -> bool {
        self.moves().any(|(_, what)| what.tags.contains(&tag))
    }
}
