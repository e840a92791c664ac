//! Entries go at once only to the followers that a commit is waiting for.
//!
//! The others get theirs at the next tick, in one packet, and sync them together. A follower that
//! stalls is overtaken within a tick, and is then the one that waits. On a quiet shard all
//! followers are level, so none waits. To Raft this is only a slow link. A [sick](crate::health)
//! replica is never counted on, not even while it happens to be ahead.
//!
//! A follower that is far behind gets its entries a few messages at a time. All at once, they would
//! keep the leader's thread, and then the follower's disk, from every other shard.
//!
//! Where followers are near, packets are cheap and a commit's time is mostly the disk's. There the
//! faster of two followers is worth more than the packets, so all get their entries at once.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::ProgressState;
use tagline_log::NodeId;

use crate::context::Context;
use crate::health::Fitness;
use crate::peer::message::PeerMessage;
use crate::replica::Replica;

/// How many messages of entries a follower may have left unanswered.
pub(crate) const WINDOW_MESSAGES: usize = 64;
/// The same for one that is further behind than that, to which every message is full.
const NARROW_WINDOW_MESSAGES: usize = 4;

/// One quick answer is evidence for this long. Load can make answers slow, but never quick.
const NEAR_TICKS: u64 = 200;

#[derive(Default)]
pub(crate) struct DeferredSends {
    /// Entries for followers that no commit is waiting for. Raft's window limits how many.
    held: Vec<(NodeId, PeerMessage)>,
    /// When each follower was sent the oldest heartbeat that it has not answered.
    heartbeats: BTreeMap<NodeId, Duration>,
    near_until_tick: u64,
}

impl DeferredSends {
    /// Heartbeats are answered without the disk, so they time the network alone.
    pub fn note_heartbeat(&mut self, follower: NodeId, cx: &Context) {
        self.heartbeats.entry(follower).or_insert(cx.time());
    }

    pub fn note_heartbeat_answer(&mut self, follower: NodeId, cx: &Context) {
        let sent_at = self.heartbeats.remove(&follower);
        if sent_at.is_some_and(|at| cx.time() < at + cx.tuning.near_round_trip) {
            self.near_until_tick = cx.ticks + NEAR_TICKS;
        }
    }
}

impl Replica {
    /// Narrows the windows of the followers that are far behind, and widens the others' again.
    pub(crate) fn fit_windows(&mut self) {
        let committed = self.raft.raft.raft_log.committed;
        for (_, progress) in self.raft.raft.mut_prs().iter_mut() {
            let is_far = progress.matched + (WINDOW_MESSAGES as u64) < committed;
            progress.ins.set_cap(if is_far { NARROW_WINDOW_MESSAGES } else { WINDOW_MESSAGES });
        }
    }

    /// Sends a follower entries, now or at the next tick.
    pub(crate) fn post_entries(&mut self, follower: NodeId, letter: PeerMessage, cx: &mut Context) {
        self.thrift.held.push((follower, letter));
        if cx.ticks < self.thrift.near_until_tick || !self.can_spare(follower, cx) {
            self.release_held(|to| to == follower, cx);
        }
    }

    /// Sends what was held back for the followers that `is_due` picks.
    pub(crate) fn release_held(&mut self, is_due: impl Fn(NodeId) -> bool, cx: &mut Context) {
        let mut held = std::mem::take(&mut self.thrift.held);
        held.extract_if(.., |(to, _)| is_due(*to)).for_each(|(to, it)| self.post(to, it, cx));
        self.thrift.held = held;
    }

    /// Whether this leader and the voters that are ahead of `follower` are a majority, without
    /// any that is sick.
    fn can_spare(&self, follower: NodeId, cx: &Context) -> bool {
        let progress = |node: NodeId| self.raft.raft.prs().get(node.0.into());
        let matched = |node| progress(node).map(|it| it.matched);
        let is_counted_on = |voter| {
            (voter == cx.me || matched(voter) > matched(follower))
                && cx.fitness(voter) != Fitness::Sick
        };
        // Finding out what a follower has takes several exchanges, and each would cost a tick.
        progress(follower).is_some_and(|it| it.state == ProgressState::Replicate)
            && self.state.members.is_quorum(is_counted_on)
    }
}
