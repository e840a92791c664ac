//! Who is in a shard's Raft group.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Members {
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// How many changes led here. Of two lists, the one with more is the newer.
    pub changes: u64,
    /// The topology behind the last change. A leader with an older one must not undo it.
    pub topology_version: u64,
}

/// One step. Majorities before and after a single step always overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    /// Also takes a voter's vote.
    AddLearner(NodeId),
    Promote(NodeId),
    Remove(NodeId),
}

impl Members {
    pub fn new(founders: &[NodeId]) -> Self {
        Self { voters: founders.to_vec(), learners: Vec::new(), changes: 0, topology_version: 0 }
    }

    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// Whether Raft would take it for a group.
    pub fn is_sound(&self) -> bool {
        let distinct = BTreeSet::from_iter(self.all().filter(|node| node.0 != 0));
        !self.voters.is_empty() && distinct.len() == self.all().count()
    }

    pub fn apply(&mut self, change: Change, topology_version: u64) {
        let (Change::AddLearner(node) | Change::Promote(node) | Change::Remove(node)) = change;
        self.voters.retain(|&voter| voter != node);
        self.learners.retain(|&learner| learner != node);
        match change {
            Change::AddLearner(_) => self.learners.push(node),
            Change::Promote(_) => self.voters.push(node),
            Change::Remove(_) => {}
        }
        self.changes += 1;
        self.topology_version = topology_version;
    }

    /// The next step towards exactly `wanted` as voters. It never weakens the group: a learner is
    /// promoted only once it keeps up, and nobody's vote is taken before all the wanted have one.
    ///
    /// A voter leaves in two steps. The second proves, even after a restart, that the first has
    /// committed, so nobody is left waiting for the vote of a replica that has been deleted.
    pub fn next_step(
        &self,
        wanted: &[NodeId],
        keeps_up: impl Fn(NodeId) -> bool,
    ) -> Option<Change> {
        let unwanted = |nodes: &[NodeId]| nodes.iter().copied().find(|node| !wanted.contains(node));
        let missing: Vec<_> = wanted.iter().filter(|node| !self.voters.contains(node)).collect();
        if let Some(learner) = unwanted(&self.learners) {
            Some(Change::Remove(learner))
        } else if let Some(&&node) = missing.iter().find(|node| !self.learners.contains(node)) {
            Some(Change::AddLearner(node))
        } else if missing.is_empty() && !wanted.is_empty() {
            unwanted(&self.voters).map(Change::AddLearner)
        } else {
            missing.into_iter().copied().find(|&node| keeps_up(node)).map(Change::Promote)
        }
    }
}
