//! A replica's copy of its shard: Raft's log, the ballot on disk, and the state that the applied entries give.
//!
//! Every other part of a replica takes its facts from here.

mod halted;
mod history;
mod membership;

use raft::eraftpb::{self, Entry, MessageType};
use raft::{RawNode, StateRole};
use tagline_log::shard::ShardState;
use tagline_log::{DiskId, LogEnd, NodeId, ShardId, Stamp, StoredSnapshot};
use tagline_store::{DurableRaftState, WriteSeq};

pub(crate) use self::halted::Halted;
use super::leadership::election::raft_config;
use super::repair::backfill;
use super::write::entry;
use super::write::raft_log::RaftStorage;
use crate::context::Context;
use crate::deferred_apply::ReplicaState;

pub(crate) struct ReplicatedLog {
    pub(super) shard: ShardId,
    pub(super) disk: DiskId,
    pub(super) raft: RawNode<RaftStorage>,
    /// The last ballot written, and the mark that makes it durable.
    pub(super) ballot: (DurableRaftState, WriteSeq),
    pub(super) state: ReplicaState,
    /// The last entry that is in `state`.
    pub(super) applied: LogEnd,
    pub(super) halted: Option<Halted>,
    /// How often it has halted and been mended since the node started.
    pub(super) mends: u64,
}

impl ReplicatedLog {
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn last_stamp(&self) -> Stamp {
        self.state.last_stamp
    }

    pub fn term(&self) -> u64 {
        self.raft.raft.term
    }

    /// The index of the last entry that is known to have committed.
    pub fn committed(&self) -> u64 {
        self.raft.raft.raft_log.committed
    }

    /// The index of the last entry that this disk has synced. A leader may have applied more.
    pub fn persisted(&self) -> u64 {
        self.raft.raft.raft_log.persisted
    }

    pub fn has_deferred_copy(&self) -> bool {
        self.ballot.0.has_deferred_copy
    }

    pub fn set_deferred_copy(&mut self, has_deferred_copy: bool, cx: &mut Context) {
        if self.has_deferred_copy() != has_deferred_copy {
            self.ballot.0.has_deferred_copy = has_deferred_copy;
            cx.store.set_ballot(self.shard, self.ballot.0);
        }
    }

    pub fn rise_to(&mut self, term: u64) {
        if term > self.term() {
            self.raft.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    /// Counts a follower towards the majority without which a leader steps down.
    pub fn note_presence(&mut self, peer: NodeId) {
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(peer.0.into()) {
            progress.recent_active = true;
        }
    }

    /// The peer has restarted, perhaps on an older disk: find out afresh what it has.
    pub fn forget_progress(&mut self, peer: NodeId) {
        let (raft, id) = (&mut self.raft.raft, u64::from(peer.0));
        let next = raft.raft_log.last_index() + 1;
        if let Some(progress) = raft.mut_prs().get_mut(id) {
            progress.become_probe();
            (progress.matched, progress.committed_index, progress.next_idx) = (0, 0, next);
        }
        let is_stale =
            |it: &eraftpb::Message| it.to == id && it.msg_type == MessageType::MsgHeartbeat;
        raft.msgs.retain(|message| !is_stale(message));
    }

    /// Gives the store a checkpoint, unless the state is not worth keeping.
    pub fn save_checkpoint(&self, cx: &mut Context) {
        if !self.has_diverged() {
            cx.store.checkpoint(self.shard, self.checkpoint());
        }
    }

    pub fn checkpoint(&self) -> StoredSnapshot {
        let state = tagline_log::format::encode(&*self.state);
        StoredSnapshot { end: self.applied, state: state.into() }
    }

    pub fn logged_ms(&self) -> u64 {
        self.state.logged_ms()
    }

    /// Whether it has never had an entry.
    pub fn is_empty(&self) -> bool {
        self.end().index == 0
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(NodeId(self.raft.raft.leader_id as u32)).filter(|node| node.0 != 0)
    }

    /// The other nodes that may have a copy of the shard.
    pub fn peers(&self, cx: &Context) -> Vec<NodeId> {
        let mut peers = [&self.state.members.voters, cx.wanted(self.shard)].concat();
        peers.retain(|&peer| peer != cx.me);
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    pub fn end(&self) -> LogEnd {
        let raft_log = &self.raft.raft.raft_log;
        LogEnd { term: raft_log.last_term(), index: raft_log.last_index() }
    }

    /// Whether it follows its leader, and has yet to copy older slices or to make that durable.
    pub fn is_backfilling(&self) -> bool {
        self.has_deferred_copy() && self.state.format >= backfill::FORMAT
    }

    pub fn step_down(&mut self) {
        if self.raft.raft.state != StateRole::Follower {
            self.raft.raft.become_follower(self.term(), raft::INVALID_ID);
        }
    }

    pub fn unapplied(&self) -> impl Iterator<Item = &Entry> {
        let unstable = self.raft.raft.raft_log.unstable_entries();
        let end = unstable.first().map_or(u64::MAX, |first| first.index);
        let stable = self.raft.store().after(self.applied.index);
        stable.take_while(move |entry| entry.index < end).chain(unstable)
    }

    pub fn note_commit(&mut self, end: LogEnd) {
        // To Raft, an entry that it lacks has term zero.
        if end.term > 0 {
            self.raft.raft.raft_log.maybe_commit(end.index, end.term);
        }
    }

    pub fn advance_to(&mut self, entry: &Entry) {
        assert_eq!(entry.index, self.applied.index + 1, "entries are applied in order");
        if entry.term != self.applied.term {
            self.state.edit(|state| {
                state.begin_term();
                state.lineage.push(entry::start(entry));
            });
        }
        self.applied = LogEnd { term: entry.term, index: entry.index };
    }
}

/// Raft for a log whose `entries` follow `applied`, as of which the shard was in `state`.
pub(crate) fn start_raft(
    applied: LogEnd,
    ballot: DurableRaftState,
    state: &ShardState,
    entries: Vec<raft::eraftpb::Entry>,
    cx: &Context,
) -> RawNode<RaftStorage> {
    let tail = RaftStorage::new(applied, ballot, &state.members, entries);
    let config = raft::Config { applied: applied.index, ..raft_config(cx.me, &cx.tuning) };
    let silent = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, tail, &silent).expect("the configuration is valid")
}
