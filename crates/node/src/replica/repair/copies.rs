//! What a leader knows of which replicas hold the shard's records.
//!
//! Raft takes an acknowledgement for a copy of the whole log. That is false of a replica that has accepted the
//! shard's state and [lacks older slices](super::backfill), which it says in each of its answers. So whoever is about
//! to do without a copy asks [`Copies`], and not Raft:
//!
//! - No disk loses its vote, to an [enrolment](crate::replica::rejoin::enrolment) or a move, unless a majority of the
//!   voters stays that has all committed records. So each record is always on a majority of the disks that vote.
//! - A learner gets no vote while it copies.
//! - A voter that copies counts only for what has committed without it. The exception is a shard whose other voters
//!   have stopped committing. The new records are then on a majority, and the old ones are on the same disks as before.

use std::collections::BTreeMap;

use raft::eraftpb::{Message, MessageType};
use tagline_log::NodeId;
use tagline_log::shard::Members;

use crate::context::Context;
use crate::replica::log::ReplicatedLog;

/// The other voters get between this long and twice as long to store an entry.
const PATIENCE_TICKS: u64 = 20;
/// For how long a follower's word holds that it is whole, or that it has a snapshot.
const VALID_TICKS: u64 = 30;

#[derive(Default)]
pub(crate) struct Copies {
    followers: BTreeMap<NodeId, Follower>,
    /// The end of the log when it was last looked at, and the time before, which is due.
    recent_index: u64,
    due_index: u64,
    /// Whether the voters that are not copying have failed to commit what is due.
    are_copiers_needed: bool,
}

/// What the present incarnation of a follower has said in this term.
#[derive(Default)]
struct Follower {
    /// It has stored the records of all entries up to this index. Only damage can make that untrue, so a late message
    /// cannot.
    stored_through: u64,
    /// Whether its last answer said that it lacks older slices.
    is_backfilling: bool,
    /// Until when it is taken to be copying the slices of a snapshot that it has yet to accept.
    has_snapshot_until_tick: Option<u64>,
    /// With how many changes of members it was last [whole](super::wholeness), and at which tick.
    whole: Option<(u64, u64)>,
}

impl Copies {
    /// The peer has restarted, perhaps on a disk that has less.
    pub fn forget(&mut self, peer: NodeId) {
        self.followers.remove(&peer);
    }

    /// Notes what a follower's answer says of it, and takes from the answer what must not count. Nothing is kept
    /// for later: a heartbeat's answer makes Raft ask again a follower that seems to be behind.
    pub fn handle_answer(&mut self, answer: &mut Message, is_copying: bool, log: &ReplicatedLog) {
        let node = NodeId(answer.from as u32);
        let reached = match answer.msg_type {
            _ if answer.term != log.term() => return,
            MessageType::MsgAppendResponse if answer.reject => 0,
            MessageType::MsgAppendResponse => answer.index.min(log.end().index),
            MessageType::MsgHeartbeatResponse => answer.commit.min(matched(node, log)),
            _ => return,
        };
        let follower = self.followers.entry(node).or_default();
        follower.is_backfilling = is_copying;
        if !is_copying {
            follower.stored_through = follower.stored_through.max(reached);
        } else if answer.msg_type == MessageType::MsgAppendResponse
            && !answer.reject
            && !self.are_copiers_needed
        {
            answer.index = answer.index.min(log.committed());
        }
    }

    pub fn handle_whole(&mut self, follower: NodeId, changes: u64, cx: &Context) {
        self.followers.entry(follower).or_default().whole = Some((changes, cx.ticks));
    }

    pub fn handle_has_snapshot(&mut self, follower: NodeId, cx: &Context) {
        let follower = self.followers.entry(follower).or_default();
        follower.has_snapshot_until_tick = Some(cx.ticks + VALID_TICKS);
    }

    /// Stops believing the followers that have not spoken of their snapshots lately.
    pub fn expire_snapshots(&mut self, cx: &Context) {
        for follower in self.followers.values_mut() {
            follower.has_snapshot_until_tick.take_if(|until| cx.ticks >= *until);
        }
    }

    pub fn handle_tick(&mut self, log: &ReplicatedLog, cx: &Context) {
        if cx.ticks.is_multiple_of(PATIENCE_TICKS) {
            self.due_index = std::mem::replace(&mut self.recent_index, log.end().index);
        }
        let keeps_up = |node| {
            node == cx.me || !self.is_backfilling(node) && matched(node, log) >= self.due_index
        };
        self.are_copiers_needed = !log.state.members.is_quorum(keeps_up);
    }

    /// Whether `follower` takes new entries, and lacks older slices.
    pub fn is_backfilling(&self, follower: NodeId) -> bool {
        self.followers.get(&follower).is_some_and(|it| it.is_backfilling)
    }

    /// Whether `follower` has lately said that it is copying a snapshot's slices, before it takes any entry.
    pub fn has_snapshot(&self, follower: NodeId) -> bool {
        self.followers.get(&follower).is_some_and(|it| it.has_snapshot_until_tick.is_some())
    }

    /// The index up to which `node` has stored the records of all entries.
    fn stored_through(&self, node: NodeId, log: &ReplicatedLog, cx: &Context) -> u64 {
        match node == cx.me {
            true if log.has_deferred_copy() => 0,
            true => matched(node, log),
            false => self.followers.get(&node).map_or(0, |it| it.stored_through),
        }
    }

    /// The index up to which every voter has stored the records of all entries.
    pub fn on_every_voter(&self, log: &ReplicatedLog, cx: &Context) -> u64 {
        let voters = log.state.members.groups().iter().flatten();
        voters.map(|&node| self.stored_through(node, log, cx)).min().unwrap_or(0)
    }

    /// Whether a majority of the voters has all committed records without the disk that `voter` has used so far.
    /// Whatever commits later does so without that disk.
    pub fn can_spare_disk_of(&self, voter: NodeId, log: &ReplicatedLog, cx: &Context) -> bool {
        let has_all = |node| self.stored_through(node, log, cx) >= log.committed();
        log.state.members.is_quorum(|node| node != voter && has_all(node))
    }

    /// Whether most of the new voters have all that was committed before the group became joint. What came later was
    /// committed by a majority of them. The old voters delete their replicas, so here damage counts too.
    pub fn can_spare_old_voters(&self, members: &Members, is_whole: bool, cx: &Context) -> bool {
        let is_whole = |node: &&NodeId| match self.followers.get(node).and_then(|it| it.whole) {
            Some((changes, at)) => changes == members.changes && cx.ticks <= at + VALID_TICKS,
            None => **node == cx.me && is_whole,
        };
        2 * members.new_group().iter().filter(is_whole).count() > members.new_group().len()
    }
}

fn matched(node: NodeId, log: &ReplicatedLog) -> u64 {
    log.raft.raft.prs().get(node.0.into()).map_or(0, |it| it.matched)
}
