//! Entries go at once only to the followers that a commit is waiting for.
//!
//! The others get theirs at the next tick, in one packet, and sync them together. A follower that
//! stalls is overtaken within a tick, and is then the one that waits. So is a leader whose own disk
//! stalls, and then none waits. On a quiet shard all replicas are level, so none waits either. To Raft
//! this is only a slow link. A [sick](crate::health) replica is never counted on, not even while it
//! happens to be ahead.
//!
//! A follower that is far behind gets its entries a few messages at a time. All at once, they would
//! keep the leader's thread, and then the follower's disk, from every other shard.
//!
//! Where followers are near, packets are cheap and a commit's time is mostly the disk's. There the
//! faster of two followers is worth more than the packets, so all get their entries at once.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::{ProgressState, ProgressTracker};
use tagline_log::NodeId;
use tagline_log::shard::Members;

use crate::context::Context;
use crate::health::Fitness;
use crate::peer::message::PeerMessage;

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

    /// Whether entries for `follower` can wait for the next tick: the voters that have synced more
    /// than it are a majority, without any that is degraded.
    pub fn can_spare(
        &self,
        follower: NodeId,
        tracker: &ProgressTracker,
        members: &Members,
        cx: &Context,
    ) -> bool {
        let progress = |node: NodeId| tracker.get(node.0.into());
        let matched = |node| progress(node).map(|it| it.matched);
        let is_counted_on =
            |voter| matched(voter) > matched(follower) && cx.fitness(voter) != Fitness::Sick;
        // Finding out what a follower has takes several exchanges, and each would cost a tick.
        cx.ticks >= self.near_until_tick
            && progress(follower).is_some_and(|it| it.state == ProgressState::Replicate)
            && members.is_quorum(is_counted_on)
    }

    pub fn hold(&mut self, follower: NodeId, message: PeerMessage) {
        self.held.push((follower, message));
    }

    /// The oldest message that is held for `follower`, or for anybody.
    pub fn release(&mut self, follower: Option<NodeId>) -> Option<(NodeId, PeerMessage)> {
        let nth = self.held.iter().position(|(to, _)| follower.is_none_or(|it| it == *to))?;
        Some(self.held.remove(nth))
    }
}

/// Narrows the windows of the followers that are far behind, and widens the others' again.
pub(crate) fn fit_windows(tracker: &mut ProgressTracker, committed: u64) {
    for (_, progress) in tracker.iter_mut() {
        let is_far = progress.matched + (WINDOW_MESSAGES as u64) < committed;
        let window = if is_far { NARROW_WINDOW_MESSAGES } else { WINDOW_MESSAGES };
        progress.ins.set_cap(window);
        // If messages were lost, Raft frees one place for each heartbeat, and that must be enough.
        while progress.ins.count() > window {
            progress.ins.free_first_one();
        }
    }
}
