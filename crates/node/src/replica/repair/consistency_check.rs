//! Replicas compare digests of their state, so that one that has diverged finds out.
//!
//! Now and then the leader appends a [`Payload::Compare`], if a command was applied or a replica
//! restarted since the last. So an idle shard sends nothing for this. Each replica takes a digest
//! when it applies that entry, and sends it to the others. One that sees a majority of the voters
//! agree on another digest [halts](super::halt).

use std::collections::BTreeMap;

use tagline_log::{Halt, NodeId};

use crate::context::Context;
use crate::peer::message::Message;
use crate::replica::Replica;
use crate::replica::write::entry::{self, Payload};

/// How many comparisons are remembered, for the sake of replicas that lag.
const KEPT: usize = 16;

pub(crate) struct ConsistencyCheck {
    /// Whether anything has happened that the last comparison did not cover.
    is_due: bool,
    next_tick: u64,
    /// By the index at which they were taken, and by replica.
    digests: BTreeMap<u64, BTreeMap<NodeId, u64>>,
    /// The last index at which a majority of the voters had this replica's digest.
    agreed_index: u64,
    /// The peers whose last comparable digest was not this replica's.
    differing: Vec<NodeId>,
}

impl ConsistencyCheck {
    pub fn new(cx: &Context) -> Self {
        let (digests, agreed_index, differing) = Default::default();
        let next_tick = cx.ticks + cx.tuning.comparison_ticks;
        Self { is_due: true, next_tick, digests, agreed_index, differing }
    }

    /// Notes something that the last comparison did not cover.
    pub fn note_change(&mut self) {
        self.is_due = true;
    }

    pub fn agreed_index(&self) -> u64 {
        self.agreed_index
    }

    pub fn differing(&self) -> &[NodeId] {
        &self.differing
    }
}

impl Replica {
    pub(crate) fn tick_comparison(&mut self, cx: &Context) {
        let is_staying =
            self.leadership.as_ref().is_some_and(|it| it.reconciler.transfer_target().is_none());
        if self.consistency_check.is_due
            && cx.ticks >= self.consistency_check.next_tick
            && is_staying
            && self.log.is_confirmed()
            && self.log.raft.propose(Vec::new(), entry::encode(&Payload::Compare, 0)).is_ok()
        {
            self.consistency_check.is_due = false;
            self.consistency_check.next_tick = cx.ticks + cx.tuning.comparison_ticks;
        }
    }

    /// Applies a [`Payload::Compare`].
    pub(crate) fn take_digest(&mut self, cx: &mut Context) {
        let (index, digest) = (self.log.applied.index, self.log.state.edit(|it| it.next_digest()));
        self.consistency_check.next_tick = cx.ticks + cx.tuning.comparison_ticks;
        for peer in self.log.state.members.all().filter(|&node| node != cx.me).collect::<Vec<_>>() {
            let known = self.consistency_check.digests.get(&index);
            let wants_reply = known.is_none_or(|known| !known.contains_key(&peer));
            self.links.send(peer, Message::Digest { index, digest, wants_reply }, cx);
        }
        self.note_digest(cx.me, index, digest, cx);
    }

    pub(crate) fn handle_digest(
        &mut self,
        peer: NodeId,
        index: u64,
        digest: u64,
        wants_reply: bool,
        cx: &mut Context,
    ) {
        let own = self.consistency_check.digests.get(&index).and_then(|known| known.get(&cx.me));
        if let Some(&digest) = own.filter(|_| wants_reply) {
            self.links.send(peer, Message::Digest { index, digest, wants_reply: false }, cx);
        }
        // What it has yet to receive, it will ask about when it applies it.
        if index <= self.log.end().index {
            self.note_digest(peer, index, digest, cx);
        }
    }

    fn note_digest(&mut self, node: NodeId, index: u64, digest: u64, cx: &mut Context) {
        let ConsistencyCheck { digests, agreed_index, differing, .. } = &mut self.consistency_check;
        digests.entry(index).or_default().insert(node, digest);
        if digests.len() > KEPT {
            digests.pop_first();
        }
        let Some(known) = digests.get(&index) else { return };
        let Some(&own) = known.get(&cx.me) else { return };
        let members = &self.log.state.members;
        differing.retain(|&peer| !known.contains_key(&peer) && members.all().any(|it| it == peer));
        differing.extend(known.iter().filter(|&(_, &theirs)| theirs != own).map(|(peer, _)| peer));
        if digest != own || node == cx.me && known.values().any(|&theirs| theirs != own) {
            tracing::error!(shard = %self.log.shard, index, peers = ?differing, "replicas differ in their state");
        }
        let has_majority = |digest: &&u64| members.is_quorum(|it| known.get(&it) == Some(digest));
        match known.values().find(has_majority).copied() {
            Some(agreed) if agreed == own => {
                // Those who are outvoted see to it themselves.
                differing.clear();
                *agreed_index = index.max(*agreed_index);
            }
            Some(_) => {
                differing.clear();
                self.halt(Halt::Diverged { index }, cx);
            }
            None => {}
        }
    }
}
