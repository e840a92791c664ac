//! A leader whose only majority has a full or hung disk in it, because the other voters do not answer.
//!
//! They may be dead, or cut off from this leader alone, and it cannot tell which. So it lets a follower
//! with room try, and goes on [probation](crate::health). A transfer target that fares no better does the same,
//! but nobody on probation is handed the lead, so it is passed around less and less often.

use std::collections::BTreeMap;

use tagline_log::NodeId;
use tagline_store::DiskSpace;

use crate::context::Context;
use crate::health::Fitness;
use crate::replica::log::ReplicatedLog;
use crate::replica::write::leader::Leadership;

/// A voter that owes an acknowledgement is given up on after so many of the leader's periods.
const UNANSWERED_PERIODS: u32 = 15;
/// A sick voter is taken to hang after so many. One that is only slow still lets entries commit, and
/// an election that needs its vote takes far longer than they do.
const HUNG_PERIODS: u32 = 100;

/// For each voter that lacks entries: how far it has acknowledged, and for how many periods that has stood.
#[derive(Default)]
pub(crate) struct StalledVoters(BTreeMap<NodeId, (u64, u32)>);

impl Leadership {
    pub(crate) fn note_stalled_voters(&mut self, log: &ReplicatedLog) {
        let (StalledVoters(known), raft) =
            (std::mem::take(&mut self.reconciler.stalled_voters), &log.raft.raft);
        let standstill = |(&id, progress): (&u64, &raft::Progress)| {
            let (node, matched) = (NodeId(id as u32), progress.matched);
            let same = known.get(&node).filter(|it| it.0 == matched);
            let periods = same.map_or(0, |it| it.1.saturating_add(1));
            (matched < raft.raft_log.last_index()).then_some((node, (matched, periods)))
        };
        self.reconciler.stalled_voters =
            StalledVoters(raft.prs().iter().filter_map(standstill).collect());
    }

    /// Says whether a handover has begun.
    pub(crate) fn leave_if_cut_off(&mut self, log: &ReplicatedLog, cx: &mut Context) -> bool {
        let Some(transfer_target) = self.heir_of_cut_off_leader(log, cx) else { return false };
        cx.health.note_lost_lead(cx.ticks);
        self.begin_handover(transfer_target, true, log, cx);
        true
    }

    fn heir_of_cut_off_leader(&self, log: &ReplicatedLog, cx: &Context) -> Option<NodeId> {
        let (StalledVoters(known), members) = (&self.reconciler.stalled_voters, &log.state.members);
        let has_room = |node| node == cx.me || cx.space_of(node) == DiskSpace::Plenty;
        let answers = |node| known.get(&node).is_none_or(|it| it.1 < UNANSWERED_PERIODS);
        let is_hung = |node| {
            node != cx.me
                && cx.is_heard(node)
                && cx.fitness(node) == Fitness::Sick
                && known.get(&node).is_some_and(|it| it.1 >= HUNG_PERIODS)
        };
        let is_cut_off = members.is_quorum(has_room)
            && members.voters.iter().any(|&node| !has_room(node) || is_hung(node))
            && !members.is_quorum(|node| has_room(node) && answers(node));
        let is_able = |&node: &NodeId| {
            self.streak(node) > 0
                && has_room(node)
                && answers(node)
                && cx.fitness(node) == Fitness::Fit
        };
        // It does not wait for a pending change of members, since nothing may commit here.
        members.new_group().iter().copied().find(is_able).filter(|_| is_cut_off)
    }
}
