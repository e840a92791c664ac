//! Who is in a shard's Raft group.
//!
//! Voters change by joint consensus. To add one and then remove another would leave a moment with
//! four, two of which may share a rack. While the group is joint, a decision takes a majority of the
//! old voters and one of the new, so it outlasts every failure that both groups outlast.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The replicas of a shard, as its log has them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// All who have a vote, in either of the [groups](Members::groups).
    pub voters: Vec<NodeId>,
    /// Those that get entries, and do not vote.
    pub learners: Vec<NodeId>,
    /// How many changes led here. Of two lists, the one with more is the newer.
    pub changes: u64,
    /// The topology behind the last change. A leader with an older one must not undo it.
    pub topology_version: u64,
    /// The old voters and the new, while the one group is replacing the other.
    pub joint: Option<[Vec<NodeId>; 2]>,
    /// How many groups have been replaced. While this stays the same, every decision takes a
    /// majority of the [old group](Members::old_group).
    pub generation: u64,
}

/// One step. Quorums before and after a single step always overlap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Starts to send entries to a node.
    AddLearner(NodeId),
    /// Drops a replica that does not vote.
    RemoveLearner(NodeId),
    /// Names the new voters, who are all members already.
    EnterJoint(Vec<NodeId>),
    /// Makes learners of the old voters that are not among the new.
    LeaveJoint,
}

impl Members {
    /// A new shard's, in which all founders vote.
    pub fn new(founders: &[NodeId]) -> Self {
        let (learners, changes, topology_version, joint, generation) = Default::default();
        Self { voters: founders.to_vec(), learners, changes, topology_version, joint, generation }
    }

    /// The voters, and then the learners.
    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// The one or two groups of each of which a decision takes a majority.
    pub fn groups(&self) -> &[Vec<NodeId>] {
        self.joint.as_ref().map_or(std::slice::from_ref(&self.voters), |groups| groups)
    }

    /// Whether the voters that `is_counted` picks are enough for a decision.
    pub fn is_quorum(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        let count = |group: &[NodeId]| group.iter().filter(|&&node| is_counted(node)).count();
        self.groups().iter().all(|group| 2 * count(group) > group.len())
    }

    /// The voters, without those that are only joining.
    pub fn old_group(&self) -> &[NodeId] {
        &self.groups()[0]
    }

    /// The voters, without those that are leaving.
    pub fn new_group(&self) -> &[NodeId] {
        self.joint.as_ref().map_or(&self.voters, |[_, new]| new)
    }

    /// Whether Raft would take it for a group.
    pub fn is_sound(&self) -> bool {
        let distinct = BTreeSet::from_iter(self.all().filter(|node| node.0 != 0));
        let is_group = |it: &Vec<_>| !it.is_empty() && BTreeSet::from_iter(it).len() == it.len();
        distinct.len() == self.all().count()
            && self.groups().iter().all(is_group)
            && BTreeSet::from_iter(self.groups().iter().flatten())
                == BTreeSet::from_iter(&self.voters)
    }

    /// The members after `change`, unless it does not fit these.
    pub fn after(&self, change: &Change, topology_version: u64) -> Option<Self> {
        let mut next = Self { changes: self.changes + 1, topology_version, ..self.clone() };
        match (change, next.joint.take()) {
            (Change::AddLearner(node), None) => next.learners.push(*node),
            (Change::RemoveLearner(node), None) => next.learners.retain(|it| it != node),
            (Change::EnterJoint(new), None) => {
                next.voters.extend(next.learners.extract_if(.., |it| new.contains(it)));
                next.joint = Some([self.voters.clone(), new.clone()]);
            }
            (Change::LeaveJoint, Some([_, new])) => {
                next.learners.extend(next.voters.extract_if(.., |it| !new.contains(it)));
                next.generation += 1;
            }
            _ => return None,
        }
        next.is_sound().then_some(next)
    }

    /// The next step towards exactly `wanted` as voters. It never weakens the group: nobody's vote is
    /// given or taken before every newcomer, and most of the wanted, keep up.
    ///
    /// A voter is a learner before it leaves. Its removal proves, even after a restart, that the end
    /// of its vote has committed, so nobody is left waiting for a replica that has been deleted.
    /// A learner that `is_kept` stays, although it is not wanted.
    pub fn next_step(
        &self,
        wanted: &[NodeId],
        keeps_up: impl Fn(NodeId) -> bool,
        is_kept: impl Fn(NodeId) -> bool,
    ) -> Option<Change> {
        let missing: Vec<_> = wanted.iter().filter(|node| !self.voters.contains(node)).collect();
        let is_needless = |node: &&NodeId| !wanted.contains(node) && !is_kept(**node);
        if self.joint.is_some() {
            Some(Change::LeaveJoint)
        } else if let Some(&learner) = self.learners.iter().find(is_needless) {
            Some(Change::RemoveLearner(learner))
        } else if let Some(&&node) = missing.iter().find(|node| !self.learners.contains(node)) {
            Some(Change::AddLearner(node))
        } else {
            let is_due = !missing.is_empty() || self.voters.len() != wanted.len();
            let is_ready = missing.iter().all(|&&node| keeps_up(node))
                && 2 * wanted.iter().filter(|&&node| keeps_up(node)).count() > wanted.len();
            (is_due && is_ready).then(|| Change::EnterJoint(wanted.to_vec()))
        }
    }
}
