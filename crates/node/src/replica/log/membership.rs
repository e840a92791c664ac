//! Applying changes of [`Members`], and keeping Raft's configuration the same as those.

use raft::StateRole;
use raft::eraftpb::ConfChangeType::{self, AddLearnerNode, AddNode, RemoveNode};
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeV2};
use tagline_log::NodeId;
use tagline_log::recovery::Recovery;
use tagline_log::shard::{Change, Members};

use super::ReplicatedLog;
use crate::context::Context;
use crate::replica::write::entry;

impl ReplicatedLog {
    /// A change that does not fit has no effect on any replica. It may follow one that was skipped.
    pub fn apply_change(&mut self, change: &Change, topology_version: u64) {
        let Some(members) = self.state.members.after(change, topology_version) else { return };
        self.reconfigure(&members);
        // It was elected with the end of its own vote already in its log.
        if self.raft.raft.state == StateRole::Leader && !self.raft.raft.promotable() {
            self.raft.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        self.state.edit(|it| it.members = members);
        tracing::info!(shard = %self.shard, ?change, "membership changed");
    }

    /// Takes Raft from the present members to these. If they are one change apart, it passes through
    /// no other configuration, in which a leader might count a majority.
    pub fn reconfigure(&mut self, to: &Members) {
        let from = &self.state.members;
        let mut steps = Vec::from_iter(from.joint.iter().map(|_| ConfChangeV2::default()));
        let voters = to.old_group().iter().map(|&node| (AddNode, node));
        let learners = to.all().filter(|node| !to.old_group().contains(node));
        let gone = from.all().filter(|&old| to.all().all(|node| node != old));
        let singles = voters
            .chain(learners.map(|node| (AddLearnerNode, node)))
            .chain(gone.map(|node| (RemoveNode, node)));
        steps.extend(singles.map(|single| step(ConfChangeTransition::Auto, [single])));
        if let Some([_, new]) = &to.joint {
            let kind = |node| if new.contains(&node) { AddNode } else { AddLearnerNode };
            let singles = to.voters.iter().map(|&node| (kind(node), node));
            steps.push(step(ConfChangeTransition::Explicit, singles));
        }
        for step in steps {
            self.raft.apply_conf_change(&step).expect("the new voters are added first");
        }
    }

    /// The members if all of its log should commit.
    pub fn upcoming_members(&self) -> Members {
        self.members_through(u64::MAX)
    }

    /// The members once its log is applied up to `index`.
    pub fn members_through(&self, index: u64) -> Members {
        let entries = self.unapplied().take_while(|it| it.index <= index);
        let changes = entries.filter_map(entry::decode_change);
        changes.fold(self.state.members.clone(), |members, (change, version)| {
            members.after(&change, version).unwrap_or(members)
        })
    }

    /// The nodes that have a vote by an entry that it has not applied.
    pub fn upcoming_voters(&self) -> Vec<NodeId> {
        let changes = self.unapplied().filter_map(entry::decode_change);
        let voters = changes.flat_map(|(change, _)| match change {
            Change::EnterJoint(voters) => voters,
            _ => Vec::new(),
        });
        voters.collect()
    }

    /// Whether `node` is one that a recovery has banned, and has had no other disk since.
    pub fn is_banned(&self, node: NodeId) -> bool {
        let named = (node, self.state.disks.of(node));
        self.state.recoveries.iter().any(|it| it.lost.contains(&named))
    }

    /// Whether `node` survived the last recovery, and so may have the only copy of slices that this replica lacks.
    pub fn may_salvage_from(&self, node: NodeId, cx: &Context) -> bool {
        let mut survivors = self.state.recoveries.last().into_iter().flat_map(Recovery::survivors);
        survivors.any(|it| it.node == node && self.state.disks.of(node) == Some(it.disk))
            && cx.placement(self.shard).holders().any(|it| it == node)
            && !cx.store.is_whole(self.shard)
    }

    /// The other members, and the nodes that the shard is moving to or from, unless their disks are banned.
    pub fn possible_holders(&self, cx: &Context) -> Vec<NodeId> {
        let all = self.state.members.all().chain(cx.placement(self.shard).holders());
        let mut others = Vec::from_iter(all.filter(|&node| node != cx.me && !self.is_banned(node)));
        others.sort_unstable();
        others.dedup();
        others
    }
}

fn step(
    transition: ConfChangeTransition,
    singles: impl IntoIterator<Item = (ConfChangeType, NodeId)>,
) -> ConfChangeV2 {
    let single = |(change_type, node): (_, NodeId)| ConfChangeSingle {
        change_type,
        node_id: node.0.into(),
        ..Default::default()
    };
    let changes = singles.into_iter().map(single).collect();
    ConfChangeV2 { transition, changes, ..Default::default() }
}
