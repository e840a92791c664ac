//! Raft's output that waits for the disk. No acknowledgement or vote leaves before it is durable.

use std::collections::VecDeque;
use std::time::Duration;

use tagline_log::NodeId;
use tagline_store::WriteSeq;

use crate::peer::message::PeerMessage;

/// A replica whose entries wait this long for the disk takes it for hung.
const HUNG_WRITE: Duration = Duration::from_secs(2);

/// One round of Raft's output, until the disk has reached `mark`.
pub(super) struct Unsynced {
    pub mark: WriteSeq,
    /// Raft's number for the round.
    pub number: u64,
    pub bytes: usize,
    pub written_at: Duration,
    pub messages: Vec<(NodeId, PeerMessage)>,
}

/// The rounds that wait, oldest first.
#[derive(Default)]
pub(crate) struct SyncQueue {
    rounds: VecDeque<Unsynced>,
    bytes: usize,
}

impl SyncQueue {
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }

    /// The weight of the entries that wait.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn is_hung(&self, now: Duration) -> bool {
        self.rounds.front().is_some_and(|oldest| now >= oldest.written_at + HUNG_WRITE)
    }

    pub(super) fn last_mark(&self) -> WriteSeq {
        self.rounds.back().map_or(WriteSeq::default(), |last| last.mark)
    }

    /// Leaves only the rounds' marks, for which later rounds must still wait.
    pub(super) fn void(&mut self) {
        for round in &mut self.rounds {
            (round.number, round.messages) = (0, Vec::new());
        }
    }

    pub(super) fn push(&mut self, round: Unsynced) {
        self.bytes += round.bytes;
        self.rounds.push_back(round);
    }

    pub(super) fn pop_synced(&mut self, synced: WriteSeq) -> Option<Unsynced> {
        self.rounds.pop_front_if(|it| it.mark <= synced).inspect(|it| self.bytes -= it.bytes)
    }
}
