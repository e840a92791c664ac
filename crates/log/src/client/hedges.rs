//! Leaving a silent node long before it could be called dead, where that costs next to nothing.
//!
//! A task that takes over reads from nodes that its worker may never have spoken to, and some of them
//! may have died with its predecessor. Reads, queries and fences can be repeated anywhere. So a node that
//! is sent one and says nothing at all is pinged. If it still says nothing, another replica is pinged,
//! and the work goes there if that answers first. Where all nodes are as slow or as far, nothing moves.

use std::collections::BTreeMap;

use super::Session;
use super::Source;
use super::session::Work;
use crate::protocol::RequestId;
use crate::{NodeId, ShardId};

/// The wait before each of the two pings, beyond two of the node's round trips. It may be a tick less.
const WAIT_TICKS: u64 = 2;

#[derive(Default)]
pub(super) struct Hedges {
    /// The nodes that have said nothing since they were sent such work.
    silences: BTreeMap<NodeId, Silence>,
    /// The attempts that each node will be given if it is heard before theirs.
    offers: BTreeMap<NodeId, Vec<RequestId>>,
}

struct Silence {
    due_tick: u64,
    is_pinged: bool,
    /// Those that have not been offered to another node yet.
    attempts: Vec<RequestId>,
}

impl Hedges {
    /// The first tick at which something is due.
    pub fn next_due(&self) -> Option<u64> {
        self.silences.values().filter(|it| !it.attempts.is_empty()).map(|it| it.due_tick).min()
    }

    pub fn forget(&mut self, node: NodeId) {
        self.silences.remove(&node);
        self.offers.remove(&node);
    }
}

impl Session {
    /// Notes an attempt that may be given up for one at another node.
    pub(super) fn hedge(&mut self, node: NodeId, attempt: RequestId) {
        let due_tick = self.hedge_tick(node);
        let new = || Silence { due_tick, is_pinged: false, attempts: Vec::new() };
        self.hedges.silences.entry(node).or_insert_with(new).attempts.push(attempt);
    }

    pub(super) fn tick_hedges(&mut self) {
        let due = self.hedges.silences.extract_if(.., |_, it| it.due_tick <= self.ticks);
        for (node, mut silence) in Vec::from_iter(due) {
            silence.attempts.retain(|attempt| self.attempts.contains_key(attempt));
            if silence.is_pinged {
                silence.attempts.drain(..).for_each(|attempt| self.offer(node, attempt));
            } else if silence.attempts.is_empty() {
                continue;
            } else {
                self.router.ping(node);
                (silence.is_pinged, silence.due_tick) = (true, self.hedge_tick(node));
            }
            self.hedges.silences.insert(node, silence);
        }
    }

    /// Ends the doubts about a node that has been heard, and gives it what silent nodes are holding up.
    pub(super) fn settle_hedges(&mut self, heard: NodeId) {
        self.hedges.silences.remove(&heard);
        for attempt in self.hedges.offers.remove(&heard).unwrap_or_default() {
            let Some(&(node, work)) = self.attempts.get(&attempt) else { continue };
            let Some((shard, source)) = self.aim_of(work) else { continue };
            if !self.hedges.silences.contains_key(&node) {
                continue;
            } else if source == Source::Leader {
                self.router.follow(shard, heard);
            }
            if let Work::Read(read, shard) = work {
                self.move_subscription(read, shard, (node, attempt));
            } else {
                self.finish(attempt);
                self.retry(work, true);
            }
        }
    }

    fn offer(&mut self, silent: NodeId, attempt: RequestId) {
        let work = self.attempts[&attempt].1;
        let other = match (work, self.aim_of(work)) {
            (_, Some((shard, Source::Leader))) => self.router.holder_after(shard, Some(silent)),
            (Work::Read(read, shard), _) => self.node_to_read(read, shard, 1),
            _ => None,
        };
        if let Some(other) = other.filter(|&other| other != silent) {
            self.router.ping(other);
            self.hedges.offers.entry(other).or_default().push(attempt);
        }
    }

    /// The shard that work is for, and which of its replicas will do.
    fn aim_of(&self, work: Work) -> Option<(ShardId, Source)> {
        match work {
            Work::Read(read, shard) => Some((shard, self.reads.get(&read)?.spec.source)),
            _ => Some((self.shard_of(work)?, Source::Leader)),
        }
    }

    fn hedge_tick(&self, node: NodeId) -> u64 {
        self.ticks + WAIT_TICKS + 2 * u64::from(self.router.round_trip_ticks(node))
    }
}
