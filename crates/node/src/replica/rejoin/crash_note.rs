//! Crash notes, by which a replica whose process has crashed proves that its disk is current.
//!
//! A disk cannot tell that it is old, but the machine's memory does not go back with it. So before anything leaves the
//! node, each replica notes there how far it has voted and synced. The note outlasts the process, and not the machine.
//! The next process believes a disk that reaches its note, and then needs only a majority, like any member of Raft.
//!
//! A note covers only the processes that ran on this folder and this machine. Any other has had to poll its peers, and
//! one of those is in every majority. That peer [names the process](crate::peer::processes), which voids all notes. A
//! peer that has restarted since may have forgotten the name, so only sound peers count. Those have heard it from
//! others, or have caught up with all that the process acknowledged.

use serde::{Deserialize, Serialize};
use tagline_log::shard::Members;
use tagline_log::{LogEnd, NodeId, Placement};

use super::poll::RejoinState;
use crate::context::Context;
use crate::peer::message::{Incarnation, RejoinReply};
use crate::replica::Replica;

/// A note's running time is rounded up to this, so that an idle node seldom writes.
const RUNNING_STEP_MS: u64 = 1000;

/// Bounds all that a replica has voted for and acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CrashNote {
    pub term: u64,
    /// A log that reaches this has all that the replica has acknowledged.
    pub end: LogEnd,
    /// The witness of its [clean stop](super::clean_stop), which must hear of the next incarnation that takes part.
    witness: Option<NodeId>,
    /// The incarnation that made the note has sent nothing later than `running_ms`.
    incarnation: Incarnation,
    running_ms: u64,
    /// Whether the node may have done more than this. It has still done no less.
    pub is_void: bool,
}

impl CrashNote {
    /// Whether a peer has heard its incarnation run on, as after a machine is restored with its memory, or cannot tell.
    pub fn is_outlived(&self, report: &RejoinReply) -> bool {
        let mut heard = report.earlier_incarnations.iter();
        heard.any(|&(it, running_ms)| it == self.incarnation && running_ms > self.running_ms)
    }
}

impl RejoinState {
    /// Notes that the node may have done more than its note says.
    pub(super) fn void_note(&mut self) {
        self.note.iter_mut().for_each(|note| note.is_void = true);
    }

    /// Its note, if that and the answers so far prove that the log which ends at `own` has forgotten nothing.
    /// `members` are the newest that it knows of, and `upcoming` are the voters by the entries that it has not applied.
    pub(super) fn proof(
        &self,
        me: NodeId,
        own: LogEnd,
        (members, upcoming): (&Members, &[NodeId]),
        placement: &Placement,
    ) -> Option<CrashNote> {
        let note = self.note.filter(|it| !it.is_void && own >= it.end && self.lost.is_none())?;
        let report_of = |node| self.reports().find(|&(of, _)| of == node).map(|(_, it)| it);
        let is_sound = |node| node == me || report_of(node).is_some_and(|it| it.is_sound);
        // Another process may have polled a later group, of which the old voters have seen only the beginning.
        let upcoming = self.reports().flat_map(|(_, it)| &it.upcoming_voters).chain(upcoming);
        let mut newcomers = upcoming.copied().filter(|node| {
            !members.voters.contains(node) && placement.holders().any(|it| it == *node)
        });
        let is_covered = members.is_quorum(is_sound)
            && Members::new(&placement.replicas).is_quorum(is_sound)
            && newcomers.all(is_sound);
        (is_covered && note.witness.is_none_or(|it| report_of(it).is_some())).then_some(note)
    }
}

impl Replica {
    /// Takes the note of the last process that ran on this machine.
    pub fn inherit_crash_note(&mut self, note: CrashNote) {
        self.rejoin.note = Some(note);
    }

    /// Brings its note up to date, and returns it. Until it takes part, the one that it has inherited still holds.
    pub fn renew_crash_note(&mut self, cx: &Context) -> Option<CrashNote> {
        let Self { log, rejoin, .. } = self;
        let term = log.term().max(rejoin.abstain_through);
        if rejoin.has_taken_part() || rejoin.is_first_incarnation {
            let index = log.persisted();
            let synced = match log.raft.raft.raft_log.term(index) {
                Ok(term @ 1..) => LogEnd { term, index },
                // A snapshot has taken the log's place, and nothing is acknowledged until that is synced.
                _ => rejoin.note.map_or(LogEnd::default(), |it| it.end),
            };
            let running_ms = cx.running_time().as_millis() as u64;
            rejoin.note = Some(CrashNote {
                term,
                // The next poll gives a proved disk its floor again, so another crash meanwhile does not void the proof.
                end: if rejoin.is_proved { synced } else { synced.max(rejoin.floor()) },
                witness: self.clean_stop.witness(),
                incarnation: self.links.incarnation(),
                running_ms: running_ms.next_multiple_of(RUNNING_STEP_MS),
                is_void: self.recovery.is_held(),
            });
        } else if let Some(note) = &mut rejoin.note {
            note.term = note.term.max(term);
        }
        rejoin.note
    }
}
