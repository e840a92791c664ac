//! Which followers a leader counts on for its majority, and so whose disks decide what it [admits](super::admission).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tagline_log::NodeId;
use tagline_store::{DiskSpace, Room};

use crate::context::Context;
use crate::health::Fitness;
use crate::peer::message::Message;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;

/// A voter that owes an answer is no longer counted on after so long without one.
pub(super) const ABSENCE_TICKS: u64 = 100;
/// The same for its first answer in a term, which waits until its disk has that term.
const FIRST_ANSWER_TICKS: u64 = 400;
/// A voter that is sick or critically short of room is passed over after so long without storing an
/// entry.
const STALL_TICKS: u64 = 400;
/// How often a leader tells a full follower that it is needed.
const REMINDER_TICKS: u64 = 10;

/// How the followers have responded in this term. It is empty unless the replica leads.
#[derive(Default)]
pub(crate) struct FollowerWatch {
    /// For how many ticks the leader has been sending heartbeats to each voter since its last answer. After
    /// the first, a follower answers them without its disk, so one that is only slow stays near zero.
    unanswered_ticks: BTreeMap<NodeId, u64>,
    /// The peers that have answered in this term.
    answered: BTreeSet<NodeId>,
    /// The voters that lack entries and are sick or critically short of room. Such a one still answers
    /// heartbeats if its disk hangs or refuses writes, so only time tells it from one with an append in
    /// flight.
    stalls: BTreeMap<NodeId, Stall>,
}

struct Stall {
    matched: u64,
    /// For how long the leader has counted on it without `matched` changing.
    ticks: u64,
}

impl FollowerWatch {
    fn is_overdue(&self, node: NodeId) -> bool {
        let limit = if self.answered.contains(&node) { ABSENCE_TICKS } else { FIRST_ANSWER_TICKS };
        self.unanswered_ticks.get(&node).is_some_and(|&ticks| ticks > limit)
    }

    /// The followers that make up a majority with this leader, and have the best chance to take what
    /// comes next. A full one that lacks committed entries may have no room to catch up. Those
    /// that stall take turns, since any of them may be the one that can still write.
    pub fn counted_on(&self, log: &ReplicatedLog, cx: &Context) -> Vec<NodeId> {
        let (raft, voters) = (&log.raft.raft, &log.state.members.voters);
        let mut followers = Vec::from_iter(voters.iter().copied().filter(|&it| it != cx.me));
        followers.sort_by_key(|&node| {
            let matched = raft.prs().get(node.0.into()).map_or(0, |it| it.matched);
            let is_absent = self.is_out_of_reach(node, cx) && matched < raft.raft_log.last_index();
            let (space, lacking) =
                (cx.space_of(node), raft.raft_log.committed.saturating_sub(matched));
            let stall = self.stalls.get(&node);
            let wasted_turns = stall.map_or(0, |it| it.ticks / STALL_TICKS);
            let lacking = if space >= DiskSpace::VeryLow { lacking } else { 0 };
            // Among full ones the choice must be steady, since the others are left behind.
            let spare_bytes = cx.room_of(node).producers_bytes().max(0);
            (is_absent, wasted_turns, lacking, space, Reverse(spare_bytes))
        });
        // The worst go first. While voters change, a worse one may be needed by its group.
        for spare in followers.clone().into_iter().rev() {
            let is_left = |node| node == cx.me || node != spare && followers.contains(&node);
            if log.state.members.is_quorum(is_left) {
                followers.retain(|&node| node != spare);
            }
        }
        followers
    }

    /// Whether a follower is silent, or still sends but does not answer this leader.
    pub fn is_out_of_reach(&self, node: NodeId, cx: &Context) -> bool {
        cx.silence_ticks(node) > ABSENCE_TICKS || self.is_overdue(node)
    }

    /// A quiescent leader sends no heartbeats, so its ticks must not be counted.
    pub fn count_unanswered_tick(&mut self, log: &ReplicatedLog, cx: &Context) {
        let (ticks, voters) = (&mut self.unanswered_ticks, &log.state.members.voters);
        ticks.retain(|node, _| voters.contains(node));
        for &follower in voters.iter().filter(|&&it| it != cx.me) {
            *ticks.entry(follower).or_default() += 1;
        }
    }

    pub fn count_stalled_tick(&mut self, log: &ReplicatedLog, cx: &Context) {
        let raft = &log.raft.raft;
        let waiting = log.state.members.voters.iter().filter_map(|&node| {
            let may_be_stuck = node != cx.me
                && (cx.space_of(node) >= DiskSpace::Critical || cx.fitness(node) == Fitness::Sick);
            let matched = may_be_stuck.then(|| raft.prs().get(node.0.into()))??.matched;
            let stall = self.stalls.get(&node).filter(|it| it.matched == matched);
            let ticks = stall.map_or(0, |it| it.ticks);
            (matched < raft.raft_log.last_index()).then_some((node, Stall { matched, ticks }))
        });
        self.stalls = waiting.collect();
        if self.stalls.is_empty() {
            return;
        }
        for node in self.counted_on(log, cx) {
            if let Some(stall) = self.stalls.get_mut(&node) {
                stall.ticks += 1;
            }
        }
    }

    /// Notes a message that shows that a follower hears this leader.
    pub fn note_answer(&mut self, follower: NodeId) {
        self.unanswered_ticks.remove(&follower);
        self.answered.insert(follower);
    }

    /// Notes a voter that is known to stay out of Raft for now, so that no time is spent waiting for its answer.
    pub fn note_absence(&mut self, follower: NodeId) {
        self.unanswered_ticks.insert(follower, FIRST_ANSWER_TICKS + 1);
    }

    /// The room that the replicas which commits need will have, once they have stored all that this node has admitted.
    pub fn group_room(&self, log: &ReplicatedLog, cx: &Context) -> Room {
        let own = cx.store.room().after(cx.admitted.queued_bytes);
        let with = |followers: &[NodeId]| {
            let others = followers.iter().filter(|&&it| it != cx.me);
            others.map(|&it| cx.room_of(it)).fold(own, Room::shared_with)
        };
        let (all, kept_bytes) = (with(&log.state.members.voters), log.state.kept_bytes());
        match all.after(kept_bytes.saturating_add(cx.tuning.backlog_bytes as u64)).space() {
            DiskSpace::Plenty => all,
            _ => with(&self.counted_on(log, cx)),
        }
    }

    /// How full those replicas are now, as far as it has heard.
    pub fn group_space(&self, log: &ReplicatedLog, cx: &Context) -> DiskSpace {
        let own = cx.store.space();
        if log.state.members.voters.iter().all(|&node| cx.space_of(node) <= own) {
            return own;
        }
        self.counted_on(log, cx).into_iter().map(|node| cx.space_of(node)).fold(own, DiskSpace::max)
    }

    /// Lets the full followers that this leader counts on use their reserve to copy what they lack.
    pub fn remind_needed(&self, log: &mut ReplicatedLog, links: &PeerLinks, cx: &mut Context) {
        let is_full = |node: &NodeId| cx.space_of(*node) >= DiskSpace::VeryLow;
        if !cx.ticks.is_multiple_of(REMINDER_TICKS) || !log.state.members.voters.iter().any(is_full)
        {
            return;
        }
        let raft = &log.raft.raft;
        let is_behind = |node: &NodeId| {
            raft.prs().get(node.0.into()).is_some_and(|it| it.matched < raft.raft_log.committed)
        };
        for node in
            Vec::from_iter(self.counted_on(log, cx).into_iter().filter(is_full).filter(is_behind))
        {
            links.send(node, Message::Needed, cx);
            // It has no room for the entries that it lacks, but it can accept a snapshot.
            if cx.space_of(node) >= DiskSpace::Critical {
                let synced = log.applied.index.min(log.persisted());
                log.raft.mut_store().shrink(synced, 0);
            }
        }
    }
}
