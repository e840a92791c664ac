//! Applying changes of [`Members`], and keeping Raft's configuration the same as those.

use raft::StateRole;
use raft::eraftpb::ConfChangeType::{self, AddLearnerNode, AddNode, RemoveNode};
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeV2};
use tagline_log::NodeId;
use tagline_log::shard::{Change, Members};

use crate::replica::Replica;
use crate::replica::write::entry;

impl Replica {
    /// A change that does not fit has no effect on any replica. It may follow one that was skipped.
    pub(crate) fn apply_change(&mut self, change: &Change, topology_version: u64) {
        let Some(members) = self.state.members.after(change, topology_version) else { return };
        self.reconfigure(&members);
        // It was elected with the end of its own vote already in its log.
        if self.raft.raft.state == StateRole::Leader && !self.raft.raft.promotable() {
            self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        }
        self.state.edit(|it| it.members = members);
        tracing::info!(shard = %self.shard, ?change, "membership changed");
    }

    /// Takes Raft from the present members to these. If they are one change apart, it passes through
    /// no other configuration, in which a leader might count a majority.
    pub(crate) fn reconfigure(&mut self, to: &Members) {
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
    pub(crate) fn upcoming_members(&self) -> Members {
        self.members_through(u64::MAX)
    }

    /// The members once its log is applied up to `index`.
    pub(crate) fn members_through(&self, index: u64) -> Members {
        let entries = self.unapplied().take_while(|it| it.index <= index);
        let changes = entries.filter_map(entry::decode_change);
        changes.fold(self.state.members.clone(), |members, (change, version)| {
            members.after(&change, version).unwrap_or(members)
        })
    }

    /// The nodes that have a vote by an entry that it has not applied.
    pub(crate) fn upcoming_voters(&self) -> Vec<NodeId> {
        let changes = self.unapplied().filter_map(entry::decode_change);
        let voters = changes.flat_map(|(change, _)| match change {
            Change::EnterJoint(voters) => voters,
            _ => Vec::new(),
        });
        voters.collect()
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
