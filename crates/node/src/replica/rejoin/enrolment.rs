//! A disk counts for its node only while the shard's log says so.
//!
//! A shard is created on named disks. Any other disk, whether it is empty or has been superseded,
//! asks the leader to *enrol* it, which takes one entry. Three rules make that safe:
//!
//! 1. A disk stays out of Raft until its enrolment has committed. It only answers polls.
//! 2. A disk never accepts the entry that supersedes it, nor anything after that entry.
//! 3. A candidate counts a vote only from the disk that its own log names.
//!
//! So every entry commits on a majority of the disks that the log before it names. A candidate that
//! lacks a committed entry needs the vote of one of those disks, and is refused. If most of them are
//! absent, nobody is elected who could enrol others, and the shard stops until they are back.
//!
//! An entry's records need not be on every disk that has accepted it, though. So a voter's disk is superseded only
//! while a majority of the others [has all records](crate::replica::repair::copies). Until then the new disk waits.
//!
//! That takes disks which keep their entries, and a node that leaves a shard deletes its replica. So
//! an empty replica [waits for a leader](RejoinState::may_have_left) if its node may have been asked back.
//!
//! An old copy of the right disk has the right id. The [poll](super::poll) deals with that.

use raft::eraftpb::{self, MessageType};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tagline_log::shard::Disks;
use tagline_log::{DiskId, LogEnd, NodeId};

use crate::context::Context;
use crate::peer::message::{Incarnation, Message};
use crate::replica::Replica;
use crate::replica::links::PeerLinks;
use crate::replica::log::ReplicatedLog;
use crate::replica::rejoin::forced_recovery::RecoveryState;
use crate::replica::rejoin::poll::RejoinState;
use crate::replica::write::entry::{self, Payload};
use crate::replica::write::leader::Leadership;

/// How often a directory of format 18 asks to have its id recorded.
const ASK_TICKS: u64 = 10;

/// What one replica's log says about disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoggedDisks {
    /// Where that log ends.
    end: LogEnd,
    /// The disks if all of it should commit.
    pub(crate) upcoming: Disks,
    /// The disks by the part that is known to have committed.
    committed: Disks,
}

/// A node's wish that its disk should count.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct EnrolmentRequest {
    node: NodeId,
    disk: DiskId,
    /// The end of the log by which it did not.
    as_of: LogEnd,
}

impl EnrolmentRequest {
    /// Whether an election, or the enrolment of the node's present disk, came after it. It may then be
    /// from a disk that has gone, and must not supersede the one that has taken its place.
    fn is_overtaken(&self, term: u64, present_since: Option<LogEnd>) -> bool {
        self.as_of.term < term || present_since.is_some_and(|it| it.index > self.as_of.index)
    }
}

impl LoggedDisks {
    pub fn request_for(&self, node: NodeId, disk: DiskId) -> EnrolmentRequest {
        EnrolmentRequest { node, disk, as_of: self.end }
    }
}

/// Whether a replica's disk counts, by the answers to its poll so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskStanding {
    /// It has counted since the entry with this index.
    Enrolled(u64),
    /// It does not count yet, and its node has no vote.
    Joining,
    /// Its node's vote belongs to another disk, and the other voters can give it to this one.
    Replacing,
    /// The same, but too few of the other voters are on their disks.
    Stranded,
}

/// A state that has diverged proves nothing.
pub(crate) fn logged_disks(log: &ReplicatedLog) -> LoggedDisks {
    if log.has_diverged() {
        return LoggedDisks::default();
    }
    let (mut upcoming, mut committed) = (log.state.disks.clone(), log.state.disks.clone());
    for (node, disk, at) in log.unapplied().filter_map(entry::decode_enrolment) {
        // A leader proposes an enrolment only once the one before it has committed.
        committed.clone_from(&upcoming);
        upcoming.enrol(node, disk, at);
    }
    LoggedDisks { end: log.end(), upcoming, committed }
}

impl RejoinState {
    /// Judges its own disk, and those of the peers that have answered its poll, by the best log among
    /// them. False if the poll must stay open, because its own does not count.
    pub(crate) fn judge_disks(&mut self, me: NodeId, log: &ReplicatedLog) -> bool {
        let (disk, own) = (log.disk, logged_disks(log));
        let logs = self.reports().map(|(_, it)| &it.disks).chain([&own]);
        let best = logs.clone().max_by_key(|it| it.end).unwrap_or(&own).upcoming.clone();
        // Its own log has its enrolment only if an earlier incarnation knew that it had committed.
        let mut proofs = logs.map(|it| &it.committed).chain([&own.upcoming]);
        let since = best.counts_since(me, disk).filter(move |&since| {
            since.index == 0 || proofs.any(|it| it.counts_since(me, disk) == Some(since))
        });
        self.discount_reports(|node, report| !best.counts(node, report.disk));
        if self.is_cleared() {
            return true;
        }
        let members = self.newest(&log.state.members);
        let has_lost = |node| self.reports().any(|(of, it)| of == node && it.has_lost);
        self.disk = match since {
            Some(since) => DiskStanding::Enrolled(since.index),
            None if !members.voters.contains(&me) => DiskStanding::Joining,
            None if members.is_quorum(|it| it != me && !has_lost(it)) => DiskStanding::Replacing,
            None => DiskStanding::Stranded,
        };
        self.is_enrolled()
    }

    /// Whether its poll must stay open because it may be empty for having left the shard. The voters that
    /// it knows of could then be a group of the past, whose successors are on the wrong disks.
    pub(crate) fn may_have_left(
        &self,
        log: &ReplicatedLog,
        links: &PeerLinks,
        recovery: &RecoveryState,
        cx: &Context,
    ) -> bool {
        log.is_empty()
            && cx.placement(log.shard).may_have_left(cx.me)
            && !recovery.is_first(links.incarnation())
            && !self.reports().any(|(_, it)| it.is_leader)
    }

    /// Whether it waits for a leader for that reason, and all have answered, but too few with a log.
    pub(crate) fn awaits_leader_in_vain(
        &self,
        log: &ReplicatedLog,
        links: &PeerLinks,
        recovery: &RecoveryState,
        cx: &Context,
    ) -> bool {
        let members = self.newest(&log.state.members);
        let has_log =
            |node| self.reports().any(|(of, it)| of == node && it.end.index > 0 && !it.has_lost);
        self.is_polling()
            && self.may_have_left(log, links, recovery, cx)
            && self.unanswered(members, cx.placement(log.shard)).is_empty()
            && !members.is_quorum(has_log)
    }
}

impl Replica {
    /// Has a directory of format 18, which counts without being named, named.
    pub(crate) fn tick_enrolment(&mut self, cx: &mut Context) {
        if cx.ticks.is_multiple_of(ASK_TICKS)
            && self.log.state.disks.of(cx.me) != Some(self.log.disk)
            && self.is_caught_up()
        {
            self.handle_enrol(cx.me, logged_disks(&self.log).request_for(cx.me, self.log.disk), cx);
        }
    }

    /// Takes the request of a node, which may be unable to reach the leader itself.
    pub(crate) fn handle_enrol(
        &mut self,
        from: NodeId,
        request: EnrolmentRequest,
        cx: &mut Context,
    ) {
        match self.log.leader() {
            Some(leader) if leader == cx.me => self.propose_enrolment(request, cx),
            Some(leader) if leader == request.node => {
                self.elections.wake_group(&mut self.log, &self.links, cx)
            }
            Some(leader) if from == request.node => {
                self.links.send(leader, Message::Enrol(request), cx)
            }
            _ => {}
        }
    }

    /// Does nothing if this is not the moment. The node will ask again.
    fn propose_enrolment(&mut self, request: EnrolmentRequest, cx: &Context) {
        self.elections.wake(&mut self.log);
        let (EnrolmentRequest { node, disk, .. }, disks) = (request, &self.log.state.disks);
        let present_since = disks.of(node).and_then(|present| disks.counts_since(node, present));
        let is_staying =
            self.leadership.as_ref().is_some_and(|it| it.reconciler.transfer_target().is_none());
        // An enrolment that cannot commit would only cast doubt on the disk that it is to replace.
        let takes_part = |peer: NodeId| {
            let progress = self.log.raft.raft.prs().get(peer.0.into());
            cx.is_heard(peer) && progress.is_some_and(|it| it.matched > 0)
        };
        let is_due =
            disks.of(node) != Some(disk) && !request.is_overtaken(self.log.term(), present_since);
        let takes_a_vote =
            self.log.state.members.voters.contains(&node) && !disks.counts(node, disk);
        let can_spare = |it: &Leadership| it.copies.can_spare_disk_of(node, &self.log, cx);
        let is_possible = self.leading_term().is_some()
            && self.log.state.members.is_quorum(takes_part)
            && (!takes_a_vote || self.leadership.as_ref().is_some_and(can_spare));
        if is_due && !is_possible {
            // However much room it has, the majority must be made of others, which may be full.
            self.follower_watch.note_absence(node);
        }
        if is_staying
            && is_due
            && is_possible
            && self.log.unapplied().find_map(entry::decode_enrolment).is_none()
            && self
                .log
                .raft
                .propose(Vec::new(), entry::encode(&Payload::Enrol((node, disk)), 0))
                .is_ok()
        {
            tracing::info!(shard = %self.log.shard, %node, %disk, "enrolling a disk");
        }
    }

    /// Whether Raft may see `message`. If it is a vote, `voter` is the disk that gave it.
    pub(crate) fn check_disks(
        &mut self,
        message: &eraftpb::Message,
        voter: Option<DiskId>,
        cx: &mut Context,
    ) -> bool {
        if message.msg_type == MessageType::MsgAppend && message.term >= self.log.term() {
            let mut enrolments = message.entries.iter().filter_map(entry::decode_enrolment);
            return !enrolments.any(|(node, disk, at)| {
                node == cx.me && disk != self.log.disk && self.leave_if_superseded(at, cx)
            });
        }
        let from = NodeId(message.from as u32);
        let is_void = !message.reject
            && voter.is_some_and(|it| !logged_disks(&self.log).upcoming.counts(from, it));
        if is_void {
            self.links.send(from, Message::Superseded(self.log.end()), cx);
        }
        !is_void
    }

    /// Takes in that some log names another disk for its node as of the entry `at`. Unless its own was
    /// enrolled later, it leaves Raft, polls again, and returns true. Its first poll cannot show that if
    /// the enrolment was still on its way, or if the peers were on the wrong disks too.
    pub(crate) fn leave_if_superseded(&mut self, at: LogEnd, cx: &mut Context) -> bool {
        let is_superseded =
            matches!(self.rejoin.disk, DiskStanding::Enrolled(own) if own < at.index);
        if is_superseded {
            tracing::warn!(shard = %self.log.shard, "another disk has been enrolled for this node; polling again");
            self.fetcher.drop_offer();
            self.begin_incarnation(Incarnation(cx.rng.random()), cx);
        }
        is_superseded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_from_before_an_election_does_not_supersede_a_founders_disk() {
        let as_of = LogEnd { term: 1, index: 30 };
        let request = EnrolmentRequest { node: NodeId(3), disk: DiskId::default(), as_of };
        let founded = Some(LogEnd::default());
        assert!(!request.is_overtaken(1, founded));
        assert!(request.is_overtaken(2, founded));
        assert!(request.is_overtaken(1, Some(LogEnd { index: 31, ..as_of })));
    }
}
