//! Which nodes exist and which shards they should hold.
//!
//! The log does not decide this. Its owner hands each node a [`Topology`]; nodes then create
//! replicas, and leaders change their groups, until the cluster looks like it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::format::{LOWEST_RUNNING_FORMAT, Outdated, TooOldToJoin};
use crate::{DiskId, FieldSince, NodeId, ShardId};

/// The wanted shape of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// A higher version replaces a lower one.
    pub version: u64,
    /// Each node's `HOST:PORT`.
    pub nodes: BTreeMap<NodeId, String>,
    /// Each shard's place.
    pub shards: BTreeMap<ShardId, Placement>,
    /// The latest branches that led here, oldest first.
    pub lineage: Vec<Timeline>,
    /// What gives [`Topology::format`], or zero. A node never lowers it, whatever the versions.
    #[serde(with = "FieldSince::<19>")]
    pub raised_format: u32,
}

/// A run of versions of the topology. Its owner begins one whenever it may have been restored from a
/// backup, because it then uses versions again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// The first version.
    pub since: u64,
    /// Drawn at random.
    pub id: u64,
}

impl Topology {
    /// How many branches a lineage keeps.
    pub const KEPT_BRANCHES: usize = 256;

    /// A cluster of more nodes is a *crowd*. If all of its processes dial one small machine at once, that
    /// takes the machine seconds, and for ever if they all give up and dial again.
    pub const CROWD_NODES: usize = 64;

    /// Whether it has over [`Self::CROWD_NODES`].
    pub fn is_crowd(&self) -> bool {
        self.nodes.len() > Self::CROWD_NODES
    }

    /// Whether a whole crowd calls on `node`, which is meant to lead no data. Callers then give it more time.
    pub fn is_crowded(&self, node: NodeId) -> bool {
        let control = self.shards.get(&ShardId::CONTROL).filter(|_| self.is_crowd());
        control.is_some_and(|place| place.holders().any(|it| it == node)) && !self.leads_data(node)
    }

    /// The control shard's replicas that are [crowded](Self::is_crowded).
    pub fn crowded_nodes(&self) -> impl Iterator<Item = NodeId> {
        let replicas = self.shards.get(&ShardId::CONTROL).into_iter().flat_map(|it| &it.replicas);
        replicas.copied().filter(|&node| self.is_crowded(node))
    }

    /// Whether `node` is the preferred leader of a data shard.
    pub fn leads_data(&self, node: NodeId) -> bool {
        let mut data = self.shards.iter().filter(|it| *it.0 != ShardId::CONTROL);
        data.any(|(_, place)| place.replicas.first() == Some(&node))
    }

    /// The format that the cluster uses. Nothing of a later one may be stored or sent.
    pub fn format(&self) -> u32 {
        self.raised_format.max(LOWEST_RUNNING_FORMAT)
    }

    /// Fails if the cluster has left behind a process that knows no format after `newest`.
    pub fn check_format(&self, newest: u32) -> Result<(), Outdated> {
        if self.format() <= newest { Ok(()) } else { Err(Outdated(self.format())) }
    }

    /// Fails if the running node that has this topology is of a release before the last, or may have such peers.
    pub fn check_joinable(&self) -> Result<(), TooOldToJoin> {
        if self.raised_format < LOWEST_RUNNING_FORMAT { Err(TooOldToJoin) } else { Ok(()) }
    }

    /// The id after the highest of a shard.
    pub fn next_shard(&self) -> ShardId {
        self.shards.keys().next_back().map_or(ShardId(0), |last| ShardId(last.0.saturating_add(1)))
    }

    /// Names the disks on which all shards of a new cluster are created.
    pub fn declare_disks(&mut self, disks: &BTreeMap<NodeId, DiskId>) {
        for placement in self.shards.values_mut() {
            *placement = std::mem::take(placement).on_disks(|node| disks.get(&node).copied());
        }
    }

    /// Whether it has not changed since its cluster was founded, except by its first branch.
    pub fn is_as_founded(&self) -> bool {
        self.version <= 1 + u64::from(!self.lineage.is_empty())
    }

    /// Whether neither can have come from the other, so that a restore has undone one of them.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (older, newer) =
            if self.version <= other.version { (self, other) } else { (other, self) };
        match newer.lineage.iter().rfind(|branch| branch.since <= older.version) {
            None if newer.lineage.len() >= Self::KEPT_BRANCHES => false,
            branch => branch != older.lineage.last(),
        }
    }
}

/// Where one shard lives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The shard's first voters. Never changes: every replica replays membership from here.
    pub founders: Vec<NodeId>,
    /// The nodes that should be its voters. The first of them leads whenever it is able.
    pub replicas: Vec<NodeId>,
    /// Nodes that must keep their copy although they are no longer wanted, because the leader has
    /// not yet reported that its voters are exactly `replicas`. Any other node deletes its copy.
    pub leaving: Vec<NodeId>,
    /// The disks of the founders, on which the shard was created. Never changes: the shard's own log
    /// records any that replace them. Empty for a shard of format 18.
    #[serde(with = "FieldSince::<19>")]
    pub disks: BTreeMap<NodeId, DiskId>,
    /// The nodes that have ever left the shard and deleted their copies. Format 18 did not say.
    #[serde(with = "FieldSince::<19>")]
    pub former: BTreeSet<NodeId>,
    /// The lowest offset that the shard gives a new record. Never changes. It is zero unless the cluster
    /// was restored, and is then the same for all shards, including those that are added later.
    #[serde(with = "FieldSince::<19>")]
    pub offset_floor: u64,
    /// The [process](crate::NodeStatus::process) of each founder when the shard was added. Never changes. No other
    /// process takes part before all peers have answered it, so two of one node cannot both vote.
    #[serde(with = "FieldSince::<22>")]
    pub processes: BTreeMap<NodeId, u64>,
}

impl Placement {
    /// A new shard on these nodes.
    pub fn new(replicas: Vec<NodeId>) -> Self {
        Self { founders: replicas.clone(), replicas, ..Self::default() }
    }

    /// The same shard, created on the disks that `disk_of` names for its founders.
    pub fn on_disks(self, disk_of: impl Fn(NodeId) -> Option<DiskId>) -> Self {
        let disks = self.founders.iter().filter_map(|&node| Some((node, disk_of(node)?))).collect();
        Self { disks, ..self }
    }

    /// The same shard, founded by the processes that `process_of` names for its founders.
    pub fn in_processes(self, process_of: impl Fn(NodeId) -> Option<u64>) -> Self {
        let named = self.founders.iter().filter_map(|&node| Some((node, process_of(node)?)));
        Self { processes: named.collect(), ..self }
    }

    /// Whether this process of a node is one of the shard's founders, as far as that was recorded.
    pub fn is_founded_by(&self, node: NodeId, process: u64) -> bool {
        self.founders.contains(&node) && self.processes.get(&node).is_none_or(|&it| it == process)
    }

    /// The same shard once its move has ended. The nodes that were leaving then delete their copies.
    pub fn after_move(&self) -> Self {
        let former = self.former.iter().chain(&self.leaving).copied().collect();
        Self { leaving: Vec::new(), former, ..self.clone() }
    }

    /// Whether `node` may have left the shard, and deleted its copy. In a shard of format 18 any node
    /// may have. That matters once it moves or gains replicas, which may ask such a node back.
    pub fn may_have_left(&self, node: NodeId) -> bool {
        let has_grown = self.replicas.len() > self.founders.len();
        let has_moved = has_grown || !self.former.is_empty() || !self.leaving.is_empty();
        self.former.contains(&node) || self.disks.is_empty() && has_moved
    }

    /// Every node that has or should have a copy.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().chain(&self.leaving).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_of_format_18_that_gains_replicas_may_have_asked_a_node_back() {
        let founded = Placement::new([1, 2, 3].map(NodeId).into());
        let mut place = Placement { replicas: [3, 4, 5].map(NodeId).into(), ..founded };
        assert!(!place.may_have_left(NodeId(3)));
        place.replicas.extend([1, 2].map(NodeId));
        assert!(place.may_have_left(NodeId(1)));
    }
}
