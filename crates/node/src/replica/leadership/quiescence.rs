//! A group that has nothing to do stops its heartbeats and election timers, until it is woken.
//!
//! The leader decides, once every replica has had every entry for a while. From then on it sends
//! only keepalives, which are heartbeats that say when the next will come. Most followers get one
//! in ten seconds. Just so many get one each second that any majority without the leader has one of
//! them, so a leader that freezes is replaced even if no client comes.
//!
//! Anything else wakes a replica: a new entry, any other message of Raft's, a closed connection, a
//! client that calls on a follower, or a keepalive that is overdue. Quiescence only puts off
//! elections, and nothing that is promised depends on when those happen.

use raft::eraftpb::{Message as RaftMessage, MessageType};
use tagline_log::{NodeId, ShardId};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::leadership::Elections;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;

/// The time between keepalives to a follower that watches the leader.
const WATCH_TICKS: u64 = 100;
/// The same for any other follower.
const KEEPALIVE_TICKS: u64 = 1000;
/// A follower wakes its group after so many times as long without one. A busy leader skips ticks.
const OVERDUE_FACTOR: u64 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Quiescence {
    /// Raft's timers run.
    #[default]
    Awake,
    /// They still run, on a leader that has had nothing to do since this entry and tick.
    Idle { index: u64, since_tick: u64 },
    /// A quiescent leader, whose log ends with this entry.
    Leading { index: u64 },
    /// A quiescent follower, which wakes at this tick unless a keepalive comes.
    Following { until_tick: u64 },
}

/// The followers of a settled leader, each with the time between its keepalives.
fn followers(log: &ReplicatedLog, cx: &Context) -> Vec<(NodeId, u64)> {
    let followers = &cx.wanted(log.shard)[1..];
    let watchers = followers.len().div_ceil(2);
    let period = |rank| if rank < watchers { WATCH_TICKS } else { KEEPALIVE_TICKS };
    followers.iter().enumerate().map(|(rank, &follower)| (follower, period(rank))).collect()
}

fn send_keepalive(
    follower: NodeId,
    period_ticks: u64,
    log: &ReplicatedLog,
    links: &PeerLinks,
    cx: &mut Context,
) {
    let (term, commit) = (log.term(), log.applied.index);
    links.send(follower, Message::Keepalive { term, commit, period_ticks }, cx);
}

impl Elections {
    /// Whether Raft's timers are stopped.
    pub(crate) fn is_quiescent(&self) -> bool {
        matches!(self.quiescence, Quiescence::Leading { .. } | Quiescence::Following { .. })
    }

    /// Starts Raft's timers again, from zero.
    pub(crate) fn wake(&mut self, log: &mut ReplicatedLog) {
        if self.is_quiescent() {
            log.raft.raft.election_elapsed = 0;
        }
        self.quiescence = Quiescence::Awake;
    }

    /// Has a quiescent follower find out whether it still has a leader. If it has, heartbeats
    /// resume before anyone campaigns. If not, the other followers' leases end with its own.
    pub(crate) fn wake_group(
        &mut self,
        log: &mut ReplicatedLog,
        links: &PeerLinks,
        cx: &mut Context,
    ) {
        if matches!(self.quiescence, Quiescence::Following { .. }) {
            self.wake(log);
            log.peers(cx).into_iter().for_each(|peer| links.send(peer, Message::Wake, cx));
        }
    }

    /// Tells every follower, unless one is silent. That one must hear from a leader when it is back.
    fn quiesce(&mut self, log: &mut ReplicatedLog, links: &PeerLinks, cx: &mut Context) {
        if followers(log, cx).iter().all(|&(follower, _)| cx.is_heard(follower)) {
            self.quiescence = Quiescence::Leading { index: log.applied.index };
            for (follower, period_ticks) in followers(log, cx) {
                // Its first round may be close, and must not find this one unanswered.
                log.note_presence(follower);
                send_keepalive(follower, period_ticks, log, links, cx);
            }
        }
    }

    /// Sends the keepalives that are due, or wakes if the last was not answered. They go by the
    /// node's ticks, so those of all its shards share their packets.
    fn keep_alive(&mut self, log: &mut ReplicatedLog, links: &PeerLinks, cx: &mut Context) {
        if !cx.ticks.is_multiple_of(WATCH_TICKS) {
            return;
        }
        for (follower, period_ticks) in followers(log, cx) {
            if cx.ticks.is_multiple_of(period_ticks) {
                let progress = log.raft.raft.mut_prs().get_mut(follower.0.into());
                if !progress.is_some_and(|it| std::mem::take(&mut it.recent_active)) {
                    return self.wake(log);
                }
                send_keepalive(follower, period_ticks, log, links, cx);
            }
        }
    }
}

impl Replica {
    pub(crate) fn tick_quiescence(&mut self, cx: &mut Context) {
        let last_index = self.log.end().index;
        match self.elections.quiescence {
            Quiescence::Following { until_tick } if cx.ticks < until_tick => {}
            Quiescence::Following { .. } => {
                self.elections.wake_group(&mut self.log, &self.links, cx)
            }
            _ if !self.is_settled(cx) => self.elections.wake(&mut self.log),
            Quiescence::Leading { index } if index == last_index => {
                self.elections.keep_alive(&mut self.log, &self.links, cx)
            }
            Quiescence::Idle { index, since_tick } if index == last_index => {
                if cx.ticks >= since_tick + cx.tuning.quiesce_after_ticks {
                    self.elections.quiesce(&mut self.log, &self.links, cx);
                }
            }
            _ => {
                self.elections.wake(&mut self.log);
                self.elections.quiescence =
                    Quiescence::Idle { index: last_index, since_tick: cx.ticks };
            }
        }
    }

    /// Whether this replica leads a group that is as it should be, and has applied everything.
    ///
    /// The control shard never counts: it is idle when all is well, and yet the controller must be
    /// replaced as quickly as the leader of a busy shard.
    fn is_settled(&self, cx: &Context) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let (raft, members, wanted) =
            (&self.log.raft.raft, &self.log.state.members, cx.wanted(self.log.shard));
        self.log.applied == self.log.end()
            && self.log.shard != ShardId::CONTROL
            && raft.prs().iter().all(|(_, progress)| progress.matched == self.log.applied.index)
            && leadership.reconciler.transfer_target.is_none()
            && cx.ticks >= cx.shuns_lead_until
            && !cx.health.is_sick()
            && !self.log.has_deferred_copy()
            && !members.is_quorum(|node| cx.space_of(node) < cx.store.space() && node != cx.me)
            && self.elections.timeout.factor() == 1
            && wanted.first() == Some(&cx.me)
            && members.learners.is_empty()
            && members.joint.is_none()
            && members.voters.len() == wanted.len()
            && members.voters.iter().all(|voter| wanted.contains(voter))
    }

    /// Gives Raft the heartbeat, and goes quiescent if this replica agrees with all of it.
    pub(crate) fn handle_keepalive(
        &mut self,
        leader: NodeId,
        (term, commit): (u64, u64),
        period_ticks: u64,
        cx: &mut Context,
    ) {
        let (msg_type, from, to) = (MessageType::MsgHeartbeat, leader.0.into(), cx.me.0.into());
        self.step(RaftMessage { msg_type, from, to, term, commit, ..Default::default() }, cx);
        let is_current = self.log.term() == term && self.log.end().index == commit;
        if is_current && self.log.leader() == Some(leader) {
            let until_tick = cx.ticks + OVERDUE_FACTOR * period_ticks.min(KEEPALIVE_TICKS);
            self.elections.quiescence = Quiescence::Following { until_tick };
        }
        // Its log is complete, so the leader cannot tell that the group is in trouble.
        if self.log.halted.is_some() {
            self.elections.wake_group(&mut self.log, &self.links, cx);
        }
    }
}
