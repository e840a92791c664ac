//! The messages between the replicas of one shard.

use bytes::Bytes;
use raft::eraftpb::{self, EntryType, MessageType};
use serde::{Deserialize, Deserializer, Serialize};
use tagline_log::net::in_place;
use tagline_log::shard::{Members, TermSummary};
use tagline_log::validation::MAX_COUNT;
use tagline_log::{
    CommitPoint, DiskId, LogEnd, NodeId, Route, Slice, Spaces, Stamp, StoredSnapshot, Tag,
};
use tagline_store::Entry;

use crate::replica::rejoin::enrolment::{EnrolmentRequest, LoggedDisks};

/// One incarnation of a replica, from its start to its end. Drawn at random, because a counter kept on a
/// disk would go back with the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnation(pub u64);

/// A message with the incarnations that it goes between. What a leader tells a follower rests on what that
/// incarnation acknowledged, so no other incarnation may act on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeerMessage {
    pub from: Incarnation,
    pub to: Option<Incarnation>,
    /// These two show a process that has [gone back in time](crate::replica::links::vm_rollback).
    pub count: u64,
    pub echo: u64,
    /// So does this, which is the sender's [running time](crate::context::Context::running_time).
    #[serde(with = "tagline_log::FieldSince::<23>")]
    pub running_ms: Option<u64>,
    pub message: Message,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Raft(RaftMessage),
    /// From a leader that no longer has the entries that a follower needs.
    Snapshot {
        term: u64,
        checkpoint: StoredSnapshot,
    },
    /// From a returning replica. The receiver first moves to `least_term` if it is below it.
    Poll {
        round: u64,
        least_term: u64,
        outline: TermSummary,
    },
    Report {
        round: u64,
        report: Box<RejoinReply>,
    },
    /// Asks for each tag's slices after its stamp.
    Copy {
        id: u64,
        tags: Vec<(Tag, Stamp)>,
        through: Stamp,
        /// An entry that the receiver's log must have: see [`history`](crate::replica::rejoin::history_check).
        past: Option<CommitPoint>,
        /// How often to double the usual size of a page.
        doublings: u8,
        /// The size of the page instead, if it is for a [backfill](crate::replica::repair::backfill).
        #[serde(with = "tagline_log::FieldSince::<22>")]
        page_bytes: Option<u32>,
    },
    /// None if the sender cannot serve the request at present.
    Copied {
        id: u64,
        page: Option<CopiedPage>,
    },
    /// Tells the sender's incarnation to a peer that addressed another.
    Introduce,
    /// From a replica whose disk is too full to take the entries that would trim it.
    WantTrims {
        past: Option<CommitPoint>,
    },
    /// Each tag's trim point, as of `applied`.
    Trims {
        applied: CommitPoint,
        trims: Vec<(Tag, Stamp)>,
        retired: Spaces,
    },
    /// From a follower that cannot answer heartbeats, because they are behind a long message.
    Receiving,
    /// Between a leader and a follower: the sender has long work ahead, and may fall silent.
    Straining,
    /// From a replica that cannot decode this committed entry. It asks for any state after that.
    WantState(LogEnd),
    /// The answer, from any replica that has one.
    State(StoredSnapshot),
    /// The digest of the sender's state after the entry at `index`.
    Digest {
        index: u64,
        digest: u64,
        /// Set if the sender lacks the receiver's.
        wants_reply: bool,
    },
    /// The heartbeat of a [quiescent](crate::replica::leadership::quiescence) leader, whose log ends at `commit`.
    Keepalive {
        term: u64,
        commit: u64,
        /// The longest time until the next.
        period_ticks: u64,
    },
    /// From a quiescent follower that has reason to doubt its leader.
    Wake,
    /// From a replica that is stopping, to its witness.
    Stopping {
        record: StopRecord,
        token: Option<u64>,
    },
    /// The token that the witness wants the record sent again with.
    StopToken(u64),
    StopRecorded,
    /// In place of a report, to a replica whose log is of another [history](crate::replica::rejoin::history_check).
    Conflict,
    /// From the witness of this node's clean stop, to the third replica.
    WhichIncarnation(NodeId),
    /// The incarnation in which the third replica last heard that node.
    IncarnationOf(NodeId, Option<Incarnation>),
    /// To a follower that is short of [room](crate::replica::disk_full::admission): commits wait for it to catch up.
    Needed,
    /// To a replica that asked for slices or trims: the shard has gone on without this entry.
    RuledOut(CommitPoint),
    /// In place of a page of one tag: the sender needs those slices itself, up to `through`. To a backfill,
    /// it says only that the sender cannot read the next slices of some tag.
    Lacks {
        id: u64,
        through: Stamp,
    },
    /// From a leader, to a replica that has long owed it an answer: it has committed this index.
    Behind(u64),
    /// From a follower in a joint group: it is [whole](crate::replica::repair::wholeness), and holds so many committed
    /// changes of members.
    Whole(u64),
    /// From a follower that has yet to make up for a copy that it deferred.
    Deferring,
    /// From a follower that has the snapshot of the leader of this term, and is copying its slices.
    HasSnapshot(u64),
    /// The answer, from the leader of this term, if nothing can commit until that copy ends.
    Awaited(u64),
    /// Asks the leader to [enrol](crate::replica::rejoin::enrolment) a node's disk. A follower passes it on.
    Enrol(EnrolmentRequest),
    /// From a candidate whose log, which ends here, names another disk than the one that has voted.
    Superseded(LogEnd),
    /// From the leader of this term, to a follower with a backfill: too few whole copies are left to spare the live load.
    #[serde(with = "tagline_log::VariantSince::<22>")]
    Hurry(u64),
}

impl PeerMessage {
    /// Whether it may be the last that passes between two healthy nodes for many seconds.
    pub fn may_go_unanswered(&self) -> bool {
        match &self.message {
            Message::Raft(raft) => {
                KINDS.get(usize::from(raft.kind)) == Some(&MessageType::MsgHeartbeatResponse)
            }
            other => matches!(
                other,
                Message::Wake
                    | Message::Deferring
                    | Message::Hurry(_)
                    | Message::HasSnapshot(_)
                    | Message::Digest { .. }
                    | Message::Conflict
                    | Message::Enrol(..)
                    | Message::IncarnationOf(..)
            ),
        }
    }
}

impl Message {
    pub fn route(&self) -> Route {
        match self {
            Self::Snapshot { .. } | Self::State(_) | Self::Copied { .. } | Self::Trims { .. } => {
                Route::Bulk
            }
            _ => Route::Live,
        }
    }

    /// Whether its terms and indexes leave room to count on from.
    pub fn is_in_range(&self) -> bool {
        let highest = match self {
            Self::Raft(it) => [it.term, it.index, it.commit, it.reject_hint].into_iter().max(),
            Self::Snapshot { term, checkpoint } => Some(checkpoint.end.index.max(*term)),
            Self::State(checkpoint) => Some(checkpoint.end.index.max(checkpoint.end.term)),
            Self::Keepalive { term: 0, .. } => return false,
            Self::Keepalive { term, commit, .. } => Some(*term.max(commit)),
            Self::Copied { page: Some(page), .. } => {
                let marks = page.slices.iter().map(|it| it.mark.offset.max(it.mark.bytes_before));
                marks.chain([page.applied.end.term]).max()
            }
            Self::Trims { applied, .. } => Some(applied.end.term),
            Self::Poll { least_term, .. } => Some(*least_term),
            Self::Report { report, .. } => Some(report.term).max(report.stop.map(|it| it.term)),
            Self::Stopping { record, .. } => Some(record.term),
            _ => None,
        };
        highest < Some(MAX_COUNT)
    }
}

/// A replica's answer to a poll.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RejoinReply {
    pub term: u64,
    pub is_leader: bool,
    /// False while the sender may itself have forgotten something. Before format 23, also while it lacks old records.
    pub is_sound: bool,
    /// Whether damage has taken the end of its log. The asker also sets it if `disk` does not count.
    pub has_lost: bool,
    pub end: LogEnd,
    pub members: Members,
    pub topology_version: u64,
    /// Set if the sender witnessed the clean stop of the asker's last incarnation.
    pub stop: Option<StopRecord>,
    pub outline: TermSummary,
    /// Those who have a vote by an entry that the sender has stored, and not applied.
    pub upcoming_voters: Vec<NodeId>,
    /// The sender's own disk.
    pub disk: DiskId,
    pub disks: LoggedDisks,
    /// Whether the sender leads, and has had all of the shard's records, so that only damage explains a gap in them.
    #[serde(with = "tagline_log::FieldSince::<23>")]
    pub leads_with_all_copied: bool,
    /// The asker's last few incarnations, each with the latest running time that the sender has heard from it,
    /// or the greatest number if the sender has been frozen since.
    #[serde(with = "tagline_log::FieldSince::<23>")]
    pub earlier_incarnations: Vec<(Incarnation, u64)>,
}

/// Bounds all that a replica had voted for and acknowledged when it stopped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StopRecord {
    pub term: u64,
    pub end: LogEnd,
    /// The [`Members::generation`] of its group.
    pub generation: u64,
    pub outline: TermSummary,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CopiedPage {
    pub slices: Vec<Slice>,
    /// The page has all that the sender retains up to here.
    pub through: Stamp,
    /// What the sender left out was trimmed by entries up to here.
    pub applied: CommitPoint,
    /// The weight of all that the shard has ever saved, which shows how fast it grows.
    pub shard_bytes: u64,
    /// Whether the sender's commits are slower than usual.
    pub is_strained: bool,
    /// The trim point of each tag of which the sender has left slices out.
    #[serde(with = "tagline_log::FieldSince::<21>")]
    pub trims: Vec<(Tag, Stamp)>,
    /// Taken as the sender's read ends, and checked just before the import. So it covers the time
    /// in queues and relays, where the checksums of disks and frames do not reach.
    #[serde(with = "tagline_log::FieldSince::<21>")]
    pub checksum: Option<u32>,
}

impl CopiedPage {
    /// Covers the slices, and what the page says of those that it leaves out.
    pub fn content_checksum(&self) -> u32 {
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
        let heads = self.slices.iter().map(|it| (it.tag, it.shard, it.mark, it.data.len()));
        let outline = (Vec::from_iter(heads), self.through, &self.trims);
        digest.update(&tagline_log::format::encode(&outline));
        self.slices.iter().for_each(|slice| digest.update(&slice.data));
        digest.finalize() as u32
    }
}

/// The parts of the `raft` crate's message that we use, in our own encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    is_transfer: bool,
    #[serde(deserialize_with = "entries_in_place")]
    pub entries: Vec<Entry>,
    /// In the answer to a candidate, the disk that votes.
    pub voter: Option<DiskId>,
    /// Whether the sender [lacks old slices](crate::replica::repair::copies) that it has yet to copy.
    #[serde(with = "tagline_log::FieldSince::<22>")]
    pub is_copying: bool,
}

fn entries_in_place<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Entry>, D::Error> {
    #[derive(Deserialize)]
    struct SentEntry(u64, u64, u8, #[serde(deserialize_with = "in_place::deserialize")] Bytes);
    let entry = |SentEntry(term, index, kind, data)| Entry { term, index, kind, data };
    Ok(Vec::deserialize(deserializer)?.into_iter().map(entry).collect())
}

/// The kinds that may cross the network, by their number on the wire.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl RaftMessage {
    pub fn pack(mut message: eraftpb::Message, disk: DiskId) -> Option<Self> {
        let is_vote = matches!(
            message.msg_type,
            MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse
        );
        Some(Self {
            kind: KINDS.iter().position(|&kind| kind == message.msg_type)? as u8,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            is_transfer: message.context == raft::CAMPAIGN_TRANSFER,
            entries: message.take_entries().iter().map(to_stored).collect(),
            voter: is_vote.then_some(disk),
            is_copying: false,
        })
    }

    pub fn unpack(self, from: NodeId, to: NodeId) -> Option<eraftpb::Message> {
        let indexes = self.entries.iter().map(|entry| entry.index.wrapping_sub(self.index));
        let terms = [self.log_term.max(1)].into_iter().chain(self.entries.iter().map(|it| it.term));
        let is_in_order = self.entries.is_empty() || terms.chain([self.term]).is_sorted();
        if self.term == 0 || !is_in_order || !indexes.eq(1..=self.entries.len() as u64) {
            return None;
        }
        // To Raft, an entry that it lacks has term zero, so it would commit beyond its log.
        let msg_type = *KINDS.get(usize::from(self.kind))?;
        if msg_type == MessageType::MsgAppend && self.log_term == 0 && self.index > 0 {
            return None;
        }
        Some(eraftpb::Message {
            msg_type,
            from: from.0.into(),
            to: to.0.into(),
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: if self.is_transfer { raft::CAMPAIGN_TRANSFER } else { &[] }.into(),
            entries: self.entries.into_iter().map(from_stored).collect(),
            ..Default::default()
        })
    }
}

pub(crate) fn to_stored(entry: &eraftpb::Entry) -> Entry {
    let kind = u8::from(entry.entry_type == EntryType::EntryConfChangeV2);
    Entry { term: entry.term, index: entry.index, kind, data: entry.data.clone() }
}

pub(crate) fn from_stored(Entry { term, index, kind, data }: Entry) -> eraftpb::Entry {
    let entry_type = if kind == 0 { EntryType::EntryNormal } else { EntryType::EntryConfChangeV2 };
    eraftpb::Entry { entry_type, term, index, data, ..Default::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_append_may_follow_no_entry_only_at_the_start_of_the_log() {
        let is_taken = |index| {
            let msg_type = MessageType::MsgAppend;
            let append = eraftpb::Message { msg_type, term: 1, index, ..Default::default() };
            RaftMessage::pack(append, DiskId::default())
                .unwrap()
                .unpack(NodeId(1), NodeId(2))
                .is_some()
        };
        assert!(is_taken(0) && !is_taken(193));
    }
}
