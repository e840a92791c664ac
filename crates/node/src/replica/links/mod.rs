//! Which incarnation of a replica talks to which of each peer. Every message to a peer leaves through here.

mod peer_pace;
pub(crate) mod vm_rollback;

use std::collections::BTreeMap;

use raft::eraftpb::{self, MessageType};
use tagline_log::{NodeId, ShardId};

use self::vm_rollback::Counts;
use super::log::ReplicatedLog;
use crate::context::Context;
use crate::peer::message::{Incarnation, Message, PeerMessage, RaftMessage};

/// A peer of another history is taken to have been stopped after so long a silence.
const PRESENCE_TICKS: u64 = 100;

pub(crate) struct PeerLinks {
    shard: ShardId,
    incarnation: Incarnation,
    peer_incarnations: BTreeMap<NodeId, Incarnation>,
    counts: Counts,
    /// The last incarnation of each peer that was found to be of another history.
    conflicts: BTreeMap<NodeId, Incarnation>,
}

impl PeerLinks {
    pub fn new(shard: ShardId, incarnation: Incarnation) -> Self {
        let (peer_incarnations, counts, conflicts) = Default::default();
        Self { shard, incarnation, peer_incarnations, counts, conflicts }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// From now on, answers to earlier messages are ignored.
    pub fn reincarnate(&mut self, incarnation: Incarnation) {
        self.incarnation = incarnation;
    }

    /// The incarnation in which a peer was last heard.
    pub fn incarnation_of(&self, peer: NodeId) -> Option<Incarnation> {
        self.peer_incarnations.get(&peer).copied()
    }

    /// True if the peer has restarted since it was last heard, or was never heard.
    pub fn note_incarnation(&mut self, peer: NodeId, heard: Incarnation) -> bool {
        self.peer_incarnations.insert(peer, heard) != Some(heard)
    }

    /// Notes that the present incarnation of `peer` is of another history.
    pub fn note_conflict(&mut self, peer: NodeId) {
        let incarnation = self.peer_incarnations[&peer];
        if self.conflicts.insert(peer, incarnation) != Some(incarnation) {
            tracing::error!(shard = %self.shard, %peer, "the peer's log is of another history than this one, so neither heeds the other");
        }
    }

    pub fn send(&self, to: NodeId, message: Message, cx: &mut Context) {
        self.post(to, self.letter(to, message), cx);
    }

    pub fn post(&self, to: NodeId, mut letter: PeerMessage, cx: &mut Context) {
        self.fill_counts(to, &mut letter, cx);
        cx.send(to, letter.message.route(), self.shard, letter);
    }

    pub fn letter(&self, to: NodeId, message: Message) -> PeerMessage {
        PeerMessage {
            from: self.incarnation,
            to: self.incarnation_of(to),
            count: 0,
            echo: 0,
            running_ms: None,
            message,
        }
    }

    /// Addresses one of Raft's messages to the incarnation that Raft had in mind.
    pub fn address(
        &self,
        message: eraftpb::Message,
        log: &ReplicatedLog,
    ) -> Option<(NodeId, PeerMessage)> {
        let to = NodeId(message.to as u32);
        let message = match message.msg_type {
            MessageType::MsgSnapshot => {
                Message::Snapshot { term: message.term, checkpoint: log.checkpoint() }
            }
            _ => {
                let mut packed = RaftMessage::pack(message, log.disk)?;
                packed.is_copying = log.has_deferred_copy();
                Message::Raft(packed)
            }
        };
        Some((to, self.letter(to, message)))
    }

    /// Whether the present incarnation of `peer` is of another history.
    pub fn is_in_conflict(&self, peer: NodeId) -> bool {
        self.conflicts
            .get(&peer)
            .is_some_and(|incarnation| self.peer_incarnations.get(&peer) == Some(incarnation))
    }

    /// The peers of another history that are still running.
    pub fn peers_in_conflict(&self, cx: &Context) -> Vec<NodeId> {
        let is_there = |&peer: &NodeId| cx.silence_ticks(peer) <= PRESENCE_TICKS;
        self.conflicts
            .keys()
            .copied()
            .filter(|&it| self.is_in_conflict(it) && is_there(&it))
            .collect()
    }
}
