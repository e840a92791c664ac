//! The rule for returning replicas.
//!
//! A disk cannot tell that it is old, so every replica starts out assuming that it has forgotten
//! votes and acknowledgements. It stays out of Raft until enough peers have answered a fresh poll
//! to cover every majority that it may have been in. From then on it treats their highest term as
//! voted in, and backs no log, not even its own, that is behind the best one reported.
//! Any other disk than the one that the shard knows is [enrolled](super::enrolment) first.
//! After a [clean stop](super::clean_stop), the answer of its
//! witness is enough, unless the disk knows that it has lost entries. After a crash without a reboot, a
//! [note](super::crash_note) can prove that it has forgotten nothing.
//!
//! Only a founder of a shard that was made while its process ran has nothing to forget.
//!
//! A disk that *knows* that it has lost entries is stricter. It lets go of them only if most
//! replicas are undamaged, so a damaged majority stops its shard rather than forgets.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::shard::Members;
use tagline_log::{LogEnd, NodeId, Placement};

use super::crash_note::CrashNote;
use super::enrolment::DiskStanding;
use crate::peer::message::RejoinReply;

/// How long a poll waits for the rest once it has enough answers but not the leader's.
const LEADER_TICKS: u32 = 30;
/// How long it waits for the rest even so. Hearing from all saves it from sitting out a term.
const STRAGGLER_TICKS: u32 = 3;
/// How often a replica that is still behind polls again. The best log may have lost its unsynced
/// end since it was reported, and then nobody would ever reach it.
const REPOLL_TICKS: u32 = 50;
/// How long a new disk waits for a voter to say whether it has the old records. Its copy may be filling the link.
const COPIER_TICKS: u32 = 500;

pub(crate) struct RejoinState {
    me: NodeId,
    poll: Poll,
    /// Whether the first poll is over.
    is_cleared: bool,
    /// Whether it has left Raft again since.
    has_withdrawn: bool,
    pub(super) note: Option<CrashNote>,
    /// Whether its note has cleared it.
    pub(super) is_proved: bool,
    /// Whether the shard was made while this process ran, so that no earlier incarnation has done anything.
    pub is_first_incarnation: bool,
    pub disk: DiskStanding,
    /// The best log reported.
    reported: LogEnd,
    /// The newest entry known to have been lost to damage on this disk. It is
    /// [`LogEnd::MAX`] if that could be any.
    pub lost: Option<LogEnd>,
    /// The last term in which an earlier incarnation may have voted.
    pub abstain_through: u64,
}

#[derive(Default)]
pub(crate) struct Poll {
    pub round: u64,
    pub least_term: u64,
    reports: BTreeMap<NodeId, RejoinReply>,
    age_ticks: u32,
    is_open: bool,
}

impl RejoinState {
    pub fn new(me: NodeId, lost: Option<LogEnd>) -> Self {
        Self {
            me,
            poll: Poll { is_open: true, ..Poll::default() },
            is_cleared: false,
            has_withdrawn: false,
            note: None,
            is_proved: false,
            is_first_incarnation: false,
            disk: DiskStanding::Joining,
            reported: LogEnd::default(),
            lost,
            abstain_through: 0,
        }
    }

    /// Whether the replica may take part in Raft.
    pub fn is_cleared(&self) -> bool {
        self.is_cleared
    }

    /// Whether this incarnation may have voted or acknowledged.
    pub fn has_taken_part(&self) -> bool {
        self.is_cleared || self.has_withdrawn
    }

    /// A log that reaches this has every committed entry that this replica ever acknowledged.
    pub fn floor(&self) -> LogEnd {
        self.reported.max(self.lost.unwrap_or_default())
    }

    /// Whether it has lost entries that may have been committed, and that no peer reported.
    pub fn has_unreported_loss(&self) -> bool {
        self.lost > Some(self.reported)
    }

    pub fn is_polling(&self) -> bool {
        self.poll.is_open
    }

    pub fn poll(&self) -> &Poll {
        &self.poll
    }

    /// The peers that have not answered the open poll.
    pub fn unanswered(&self, members: &Members, placement: &Placement) -> Vec<NodeId> {
        let mut peers = self.addressees(members, placement);
        peers.retain(|&peer| self.is_missing(peer));
        peers
    }

    /// The peers that the open poll is sent to, again and again: one that has answered may have
    /// caught up since, or become the leader.
    pub fn addressees(&self, members: &Members, placement: &Placement) -> Vec<NodeId> {
        let mut peers = self.newest(members).voters.clone();
        peers.extend(placement.holders());
        peers.retain(|&peer| self.poll.is_open && peer != self.me);
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    /// Whether to ask the leader to [enrol](super::enrolment) its disk. A leader of format 22 would supersede the old
    /// disk although no majority has the records without it, so until format 23 the new disk sees to that.
    pub fn may_ask_for_enrolment(&self, members: &Members, format: u32) -> bool {
        let has_records = |node| {
            let report = self.poll.reports.get(&node);
            node != self.me && report.map_or(self.poll.age_ticks >= COPIER_TICKS, |it| it.is_sound)
        };
        match self.disk {
            DiskStanding::Enrolled(_) => false,
            DiskStanding::Joining => true,
            DiskStanding::Replacing | DiskStanding::Stranded => {
                format >= 23 || self.newest(members).is_quorum(has_records)
            }
        }
    }

    pub fn handle_report(&mut self, from: NodeId, round: u64, report: RejoinReply) {
        if self.note.is_some_and(|note| note.is_outlived(&report)) {
            self.void_note();
        }
        if self.poll.is_open && round == self.poll.round {
            self.poll.reports.insert(from, report);
        }
    }

    pub fn reports(&self) -> impl Iterator<Item = (NodeId, &RejoinReply)> + Clone {
        self.poll.reports.iter().map(|(&node, report)| (node, report))
    }

    /// Takes the answers that `is_void` picks for those of disks that may have lost anything.
    pub fn discount_reports(&mut self, is_void: impl Fn(NodeId, &RejoinReply) -> bool) {
        for (_, report) in self.poll.reports.iter_mut().filter(|(node, it)| is_void(**node, it)) {
            (report.has_lost, report.is_sound, report.stop) = (true, false, None);
        }
    }

    pub fn forget_report(&mut self, from: NodeId) {
        self.poll.reports.remove(&from);
    }

    pub fn forget_reports(&mut self) {
        self.poll.reports.clear();
    }

    pub fn handle_tick(&mut self, own: LogEnd) {
        self.poll.age_ticks = self.poll.age_ticks.saturating_add(1);
        if self.is_cleared
            && !self.poll.is_open
            && own < self.floor()
            && self.poll.age_ticks >= REPOLL_TICKS
        {
            self.poll_again(0);
        }
    }

    /// Ends the poll if it has enough answers. If that clears the replica, gives the highest term.
    /// `upcoming` are the voters by the entries that it has not applied.
    pub fn conclude(
        &mut self,
        own: LogEnd,
        members: &Members,
        upcoming: &[NodeId],
        placement: &Placement,
    ) -> Option<u64> {
        if !self.poll.is_open {
            return None;
        }
        let members = self.newest(members);
        let voters = &members.voters;
        let is_unanimous = !voters.iter().any(|&voter| self.is_missing(voter));
        let reports = self.poll.reports.values();
        let term = reports.clone().map(|report| report.term).max().unwrap_or(0);
        // It has forgotten nothing, and waits only in case a peer turns out to be of another history.
        let has_forgotten_nothing = self.is_first_incarnation && self.lost.is_none();
        let is_new =
            has_forgotten_nothing && !self.is_cleared && self.poll.age_ticks >= LEADER_TICKS;
        let heard_leader = reports.clone().any(|it| it.is_leader && it.term == term);
        if !is_new {
            let is_hasty = !is_unanimous && self.poll.age_ticks < STRAGGLER_TICKS;
            if is_hasty {
                return None;
            }
            let lacks_no_voter = self.may_do_without_newcomers(members, placement)
                && self.has_heard_all_voters(own, voters.iter().chain(upcoming), placement);
            if !lacks_no_voter && !self.has_enough(members, placement, heard_leader) {
                let is_due = !self.is_cleared && self.poll.age_ticks >= LEADER_TICKS;
                return match self.proof(self.me, own, (members, upcoming), placement) {
                    Some(note) if is_due => Some(self.conclude_by_note(term.max(note.term))),
                    _ => self.conclude_by_witness(term),
                };
            }
            // A leader that has not answered may still be counting an earlier incarnation's
            // acknowledgement towards an entry that none of the others had. So end its term.
            if !(self.is_cleared || is_unanimous || heard_leader || self.poll.least_term > 0) {
                if self.poll.age_ticks >= LEADER_TICKS {
                    self.poll_again(term + 1);
                }
                return None;
            }
        }
        // A silent peer may be a candidate that holds our vote. It cannot be more than one term
        // ahead of a majority: see `Replica::step`.
        let may_have_voted = !is_unanimous && !is_new && voters.contains(&self.me);
        let is_damaged = |node: &&NodeId| self.poll.reports.get(node).is_some_and(|it| it.has_lost);
        let damaged = |group: &[NodeId]| 1 + group.iter().filter(is_damaged).count();
        let is_outnumbered = members.groups().iter().all(|it| 2 * damaged(it) < it.len());
        self.reported = reports.map(|report| report.end).max().unwrap_or_default();
        // What no undamaged peer has was never committed, and nobody could bring it back.
        if is_outnumbered {
            self.lost = self.lost.min(Some(self.reported));
        }
        self.poll = Poll { round: self.poll.round, ..Poll::default() };
        (!std::mem::replace(&mut self.is_cleared, true)).then(|| {
            self.abstain_through = term + u64::from(may_have_voted);
            term
        })
    }

    /// Clears a replica whose disk is current, and that has voted in no term after `term`. It too is sound only once it
    /// has caught up with its sound peers, since it has forgotten the processes of theirs that it knew.
    fn conclude_by_note(&mut self, term: u64) -> u64 {
        tracing::info!("its disk has all that its last process synced, so a majority is enough");
        let sound = self.poll.reports.values().filter(|report| report.is_sound);
        self.reported = sound.map(|report| report.end).max().unwrap_or_default();
        self.poll = Poll { round: self.poll.round, ..Poll::default() };
        (self.is_cleared, self.is_proved, self.abstain_through) = (true, true, term);
        term
    }

    /// Clears the replica if a peer knows how its last incarnation ended. Later polls need everyone: only
    /// they can show that an end which nobody reaches was never committed.
    fn conclude_by_witness(&mut self, reported_term: u64) -> Option<u64> {
        let reports = self.poll.reports.values();
        let stop = reports.clone().find_map(|report| report.stop);
        // A folder that has lost entries must hear whether the silent peer's has too.
        let stop = stop.filter(|_| !self.is_cleared && self.lost.is_none())?;
        // A recovery has let a later incarnation in without the witness.
        if self.note.is_some_and(|note| note.end > stop.end) {
            return None;
        }
        tracing::info!("a peer witnessed its clean stop, so the other is not waited for");
        self.reported = reports.map(|report| report.end).fold(stop.end, LogEnd::max);
        self.poll = Poll { round: self.poll.round, ..Poll::default() };
        (self.is_cleared, self.abstain_through) = (true, reported_term.max(stop.term));
        Some(self.abstain_through)
    }

    /// Clears a replica that a recovery has just made a voter, and gives the highest term reported.
    pub fn conclude_after_recovery(&mut self) -> u64 {
        let reports = std::mem::take(&mut self.poll.reports).into_values();
        for RejoinReply { term, end, .. } in reports {
            (self.abstain_through, self.reported) =
                (self.abstain_through.max(term), self.reported.max(end));
        }
        (self.is_cleared, self.poll) = (true, Poll { round: self.poll.round, ..Poll::default() });
        self.abstain_through
    }

    /// Takes the replica out of Raft for the rest of this incarnation.
    pub fn withdraw(&mut self) {
        self.has_withdrawn |= self.is_cleared;
        (self.is_cleared, self.poll.is_open) = (false, false);
    }

    /// The voters that it knows of may be long out of date: an empty disk knows only the founders,
    /// who may all be gone, or back with empty disks themselves. So it covers the wanted replicas
    /// too, and unless a leader has named the voters, any group that the holders could form.
    fn has_enough(&self, members: &Members, placement: &Placement, heard_leader: bool) -> bool {
        // A move ends only once the joint group has been left. The old one can then no longer answer.
        let has_deleted =
            |node| placement.former.contains(node) && !placement.replicas.contains(node);
        let has_moved = placement.leaving.is_empty()
            && BTreeSet::from_iter(members.new_group()) == BTreeSet::from_iter(&placement.replicas)
            && members.old_group().iter().any(has_deleted);
        let groups = || members.groups().iter().filter(|_| !has_moved).chain([&placement.replicas]);
        let doubts = self.doubts(placement.holders());
        let covers_any = doubts == 0 || groups().all(|group| doubts < group.len() / 2);
        groups().all(|group| self.covers(group)) && (heard_leader || covers_any)
    }

    /// Old disks can hide a change of voters if they are a majority of a group. So that must take at
    /// least half of the holders, as it does not when three grow to five. Even then, a newcomer that
    /// is alive gets the time to answer.
    fn may_do_without_newcomers(&self, members: &Members, placement: &Placement) -> bool {
        let holders = placement.holders().count();
        self.poll.age_ticks >= LEADER_TICKS
            && members.groups().iter().all(|group| 2 * (group.len() / 2 + 1) >= holders)
    }

    /// Whether the answers prove that no silent holder has a vote. A later change of voters would be
    /// on a majority of those that are `known`, and so on a disk that is not old. An empty log proves
    /// nothing: its node may have left the shard, deleted its copy, and been asked back since. Nor
    /// does a group with a voter that is no longer a holder, since that group has been replaced.
    fn has_heard_all_voters<'a>(
        &'a self,
        own: LogEnd,
        known: impl Iterator<Item = &'a NodeId>,
        placement: &Placement,
    ) -> bool {
        let upcoming = self.poll.reports.values().flat_map(|report| &report.upcoming_voters);
        known.chain(upcoming).all(|&voter| match self.poll.reports.get(&voter) {
            _ if placement.holders().all(|holder| holder != voter) => false,
            Some(report) => report.end.index > 0 && !report.has_lost,
            None => voter == self.me && own.index > 0 && self.lost.is_none(),
        })
    }

    fn poll_again(&mut self, least_term: u64) {
        let round = self.poll.round + 1;
        self.poll = Poll { round, least_term, is_open: true, ..Poll::default() };
    }

    /// The latest members that it knows of.
    pub fn newest<'a>(&'a self, own: &'a Members) -> &'a Members {
        let reported = self.poll.reports.values().map(|report| &report.members);
        reported.fold(own, |best, other| if other.changes > best.changes { other } else { best })
    }

    fn is_missing(&self, node: NodeId) -> bool {
        node != self.me && !self.poll.reports.contains_key(&node)
    }

    fn is_doubtful(&self, node: NodeId) -> bool {
        node != self.me && !self.poll.reports.get(&node).is_some_and(|report| report.is_sound)
    }

    /// How many of `group` may hide something. A peer that is returning itself may have forgotten
    /// just what this one has, so its answer counts only once all have answered.
    fn doubts(&self, group: impl Iterator<Item = NodeId>) -> usize {
        let doubtful: Vec<_> = group.filter(|&node| self.is_doubtful(node)).collect();
        if doubtful.iter().any(|&node| self.is_missing(node)) { doubtful.len() } else { 0 }
    }

    /// Whether every majority of `group` has a peer in it that has answered, if it has any peer.
    fn covers(&self, group: &[NodeId]) -> bool {
        let doubts = self.doubts(group.iter().copied());
        doubts == 0 || doubts + usize::from(group.contains(&self.me)) <= group.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::DiskId;

    use super::*;

    fn reply(node: NodeId, members: &Members, is_sound: bool) -> RejoinReply {
        let (is_leader, has_lost, topology_version, stop, outline, upcoming_voters, disks) =
            Default::default();
        RejoinReply {
            term: 5,
            is_leader,
            is_sound,
            has_lost,
            end: LogEnd { term: 5, index: 27 },
            members: members.clone(),
            topology_version,
            stop,
            outline,
            upcoming_voters,
            disk: DiskId::drawn(node.0.into()),
            disks,
            leads_with_all_copied: false,
            earlier_incarnations: Vec::new(),
        }
    }

    #[test]
    fn before_format_23_a_new_disk_asks_for_a_vote_only_while_most_voters_have_the_records() {
        let nodes @ [leader, me, copier] = [1, 2, 3].map(NodeId);
        let (members, mut state) = (Members::new(&nodes), RejoinState::new(me, None));
        state.disk = DiskStanding::Replacing;
        let asks =
            |state: &RejoinState| [22, 23].map(|it| state.may_ask_for_enrolment(&members, it));
        state.handle_report(leader, 0, reply(leader, &members, true));
        assert_eq!(asks(&state), [false, true]);
        (0..COPIER_TICKS).for_each(|_| state.handle_tick(LogEnd::default()));
        assert_eq!(asks(&state), [true, true], "only the leader may be within reach");
        state.handle_report(copier, 0, reply(copier, &members, false));
        assert_eq!(asks(&state), [false, true]);
        state.handle_report(copier, 0, reply(copier, &members, true));
        assert_eq!(asks(&state), [true, true]);
    }

    /// Node 1 has replaced node 5. No replica knows that this has committed, and nodes 6 and 7 have restarted.
    #[test]
    fn a_voter_is_waited_for_only_until_a_move_has_had_it_delete_its_copy() {
        let [old, new] = [5, 1].map(|other| Vec::from([other, 2, 4, 6, 7].map(NodeId)));
        let voters = [&new[..], &[NodeId(5)]].concat();
        let members = Members { joint: Some([old, new.clone()]), ..Members::new(&voters) };
        let mut state = RejoinState::new(NodeId(7), None);
        for &node in &new[..4] {
            state.handle_report(node, 0, reply(node, &members, node != NodeId(6)));
        }
        let moving = Placement { leaving: vec![NodeId(5)], ..Placement::new(new) };
        assert!(!state.has_enough(&members, &moving, false));
        assert!(state.has_enough(&members, &moving.after_move(), false));
        state.forget_report(NodeId(2));
        assert!(!state.has_enough(&members, &moving.after_move(), false));
    }
}
