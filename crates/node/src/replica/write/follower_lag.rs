//! Which replicas keep up with their leader.
//!
//! A replica whose disk hangs, or that has yet to learn how far behind it is, takes itself for a
//! sound follower. Its leader knows better: a replica keeps up if it acknowledges what was committed
//! within [`MAX_LAG`]. One that does not is told so, and sends its readers elsewhere. Heartbeats
//! could not tell it, because they name no commit beyond what it has acknowledged.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{LogEnd, NodeId};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;

const MAX_LAG: Duration = Duration::from_secs(2);
/// How often a replica that is overdue is told so.
const REMINDER_TICKS: u64 = 50;

/// What each replica is being timed on, by its Raft id.
#[derive(Default)]
pub(crate) struct FollowerLag(BTreeMap<u64, Target>);

struct Target {
    index: u64,
    due: Duration,
    /// Whether the replica reached the target before this one in time.
    was_on_time: bool,
}

impl Replica {
    pub(crate) fn time_followers(&mut self, cx: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let (raft, FollowerLag(targets)) = (&self.raft.raft, &mut leadership.follower_lag);
        let (index, due) = (raft.raft_log.committed, cx.time() + MAX_LAG);
        targets.retain(|&id, _| raft.prs().get(id).is_some());
        for (&id, progress) in raft.prs().iter() {
            let target = targets.entry(id).or_insert(Target { index, due, was_on_time: false });
            if progress.matched >= target.index {
                *target = Target { index, due, was_on_time: cx.time() <= target.due };
            }
        }
        if cx.ticks.is_multiple_of(REMINDER_TICKS) {
            let overdue = targets.iter().filter(|(_, target)| cx.time() > target.due);
            let overdue = overdue.map(|(&id, _)| NodeId(id as u32)).filter(|&node| node != cx.me);
            for node in Vec::from_iter(overdue) {
                self.send(node, Message::Behind(index), cx);
            }
        }
    }

    pub(crate) fn handle_behind(&mut self, sender: NodeId, committed: u64) {
        if self.leader() == Some(sender) {
            self.behind = LogEnd { term: self.raft.raft.term, index: committed };
        }
    }

    /// Whether its leader has found it overdue, and it has yet to apply what was committed then.
    pub(crate) fn is_behind(&self) -> bool {
        self.behind.term == self.raft.raft.term && self.applied.index < self.behind.index
    }

    /// The voters that do not keep up, if this replica leads.
    pub(crate) fn lagging(&self, cx: &Context) -> Vec<NodeId> {
        let Some(leadership) = &self.leadership else { return Vec::new() };
        let (raft, FollowerLag(targets)) = (&self.raft.raft, &leadership.follower_lag);
        let keeps_up = |id: u64| {
            raft.prs().get(id).is_some_and(|it| it.matched >= raft.raft_log.committed)
                || targets.get(&id).is_some_and(|it| it.was_on_time && cx.time() <= it.due)
        };
        self.state.members.voters.iter().copied().filter(|node| !keeps_up(node.0.into())).collect()
    }
}
