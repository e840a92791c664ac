//! What a replica that has restarted, or lost its disk, must learn before it counts again.

pub(crate) mod clean_stop;
mod cold_start;
pub(crate) mod enrolment;
mod forced_recovery;
mod history_check;
mod poll;
mod poll_messages;
pub(crate) mod vm_rollback;

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{CommitPoint, LogEnd, NodeId};

use self::clean_stop::{Stopping, Witness};
use self::enrolment::DiskStanding;
use self::forced_recovery::RecoveryState;
use self::poll::RejoinState;
use self::vm_rollback::Counts;
use crate::context::Context;
use crate::peer::message::{Incarnation, RejoinReply};
use crate::replica::Replica;

/// Which incarnation of a replica this is, and how far it may be trusted.
pub(crate) struct Rejoin {
    incarnation: Incarnation,
    peer_incarnations: BTreeMap<NodeId, Incarnation>,
    continuity: Continuity,
    /// An entry that the node's owner knows the shard to have committed.
    commit_point: Option<CommitPoint>,
    standing: RejoinState,
    recovery: RecoveryState,
}

/// What a replica keeps to tell whether it, or a peer, has stopped or gone back in time.
#[derive(Default)]
struct Continuity {
    counts: Counts,
    /// The last term that this process began as the leader, or zero.
    last_led_term: u64,
    /// The last incarnation of each peer that was found to be of another history.
    conflicts: BTreeMap<NodeId, Incarnation>,
    past: Option<CommitPoint>,
    stopping: Option<Stopping>,
    /// Until this tick it is to stop as soon as its voters have finished changing.
    stop_deferred_until: Option<u64>,
    witness: Witness,
    /// Whether it has seen its shard at work since the node started: see [`cold_start`].
    is_warm: bool,
    /// Whether this process made it, empty, when the cluster was created.
    is_original: bool,
}

impl Rejoin {
    /// `past` is the last commit that the disk's ballot names, and `lost` is how far its log may have reached.
    pub fn new(
        incarnation: Incarnation,
        past: Option<CommitPoint>,
        lost: Option<LogEnd>,
        is_original: bool,
        cx: &Context,
    ) -> Self {
        Self {
            incarnation,
            peer_incarnations: BTreeMap::new(),
            continuity: Continuity { past, is_original, ..Continuity::default() },
            commit_point: None,
            standing: RejoinState::new(cx.me, lost),
            recovery: RecoveryState::new(cx.ticks),
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// The incarnation in which a peer was last heard.
    pub fn incarnation_of(&self, peer: NodeId) -> Option<Incarnation> {
        self.peer_incarnations.get(&peer).copied()
    }

    /// True if the peer has restarted since it was last heard, or was never heard.
    pub fn note_incarnation(&mut self, peer: NodeId, heard: Incarnation, now: Duration) -> bool {
        let is_new = self.peer_incarnations.insert(peer, heard) != Some(heard);
        if is_new {
            self.continuity.witness.note_incarnation(peer, heard, now);
        }
        is_new
    }

    pub fn handle_report(&mut self, peer: NodeId, round: u64, report: RejoinReply) {
        self.standing.handle_report(peer, round, report);
    }

    /// Whether it may take part in Raft.
    pub fn is_cleared(&self) -> bool {
        self.standing.is_cleared()
    }

    /// It backs no candidate whose log ends before this.
    pub fn floor(&self) -> LogEnd {
        self.standing.floor()
    }

    /// The last term in which an earlier incarnation may have voted.
    pub fn abstain_through(&self) -> u64 {
        self.standing.abstain_through
    }

    /// Whether its disk cannot be enrolled without an operator.
    pub fn is_stranded(&self) -> bool {
        self.standing.disk == DiskStanding::Stranded
    }

    /// Whether a recovery has it ignore its peers.
    pub fn is_held(&self) -> bool {
        self.recovery.is_held()
    }

    pub fn is_stopping(&self) -> bool {
        self.continuity.stopping.is_some()
    }

    pub fn commit_point(&self) -> Option<CommitPoint> {
        self.commit_point
    }

    /// What an earlier incarnation knew to have committed, until this one has come as far.
    pub fn past(&self) -> Option<CommitPoint> {
        self.continuity.past
    }

    pub fn witness(&mut self) -> &mut Witness {
        &mut self.continuity.witness
    }
}

impl Replica {
    /// Says that the shard is younger than this process, which has had no replica of it before.
    pub fn note_first_incarnation(&mut self) {
        self.rejoin.standing.is_first_incarnation = true;
    }

    /// Names an entry that the node's owner knows the shard to have committed.
    pub fn set_commit_point(&mut self, entry: CommitPoint) {
        self.rejoin.commit_point = Some(entry);
    }

    /// How far its log may have reached before it was damaged, until that is made up for.
    pub fn lost(&self) -> Option<LogEnd> {
        self.rejoin.standing.lost
    }

    /// Whether its node may have acknowledged entries that this disk lacks, through damage or because
    /// another disk was in its place.
    pub(crate) fn has_lost(&self) -> bool {
        self.lost().is_some()
            || matches!(self.rejoin.standing.disk, DiskStanding::Replacing | DiskStanding::Stranded)
    }

    /// Whether its disk is the one that counts for its node.
    pub fn is_enrolled(&self) -> bool {
        matches!(self.rejoin.standing.disk, DiskStanding::Enrolled(_))
    }
}
