//! What a [recovery](crate::recovery) does to a shard's state. Only the replica with the best log does
//! this, outside Raft. The others get the result as a snapshot.

use super::{Members, ShardState, SliceRange, TermStart};
use crate::offset_gaps::floor_time_ms;
use crate::recovery::{LostMoves, Recovery};
use crate::{NodeId, Spaces, Stamp, Tag, offset_floor};

/// How many recoveries a shard remembers.
const KEPT_RECOVERIES: usize = 64;

impl ShardState {
    /// Makes the survivors the voters, and records `recovery`. The state is then as of its end.
    ///
    /// A node that is `leaving` the shard does not get back a vote that it has given up. The catalog may have
    /// ended that move already, and the node deletes its replica as soon as it hears of that. It becomes a learner,
    /// so that it can serve whatever only it has.
    pub fn recover(&mut self, recovery: Recovery, moves: LostMoves, leaving: &[NodeId]) {
        self.begin_term();
        self.transactions.doubt(&moves.lossy_shards, &self.tags, self.clock.uptime_ms());
        self.make_up_for(moves);
        let (term, index) = (recovery.term, recovery.source.end.index + 1);
        self.lineage.push(TermStart { term, index, id: Some(recovery.source.incarnation as u32) });
        let (voters, learners): (Vec<_>, _) =
            recovery.survivors().map(|it| it.node).partition(|node| {
                *node == recovery.source.node
                    || !leaving.contains(node)
                    || self.members.voters.contains(node)
            });
        self.members = Members {
            changes: self.members.changes + 1,
            generation: self.members.generation + 1,
            topology_version: self.members.topology_version,
            learners,
            ..Members::new(&voters)
        };
        recovery.survivors().for_each(|it| self.disks.declare(it.node, it.disk));
        // Tasks and consumers may have read entries that are gone, even if the plan expected to lose
        // none: its operator may have been wrong about a disk.
        self.start_cold();
        // To abort a transaction is itself a loss, if its producer has counted on the commit.
        if recovery.accepts_loss {
            self.interrupt_transactions();
        }
        self.skip_offsets(offset_floor(recovery.at_ms));
        if self.recoveries.len() >= KEPT_RECOVERIES {
            self.recoveries.remove(0);
        }
        self.recoveries.push(recovery);
    }

    /// See [`Query::LastLoss`](crate::Query::LastLoss). The oldest that is remembered stands for any before it.
    pub fn last_loss_ms(&self) -> u64 {
        let oldest = self.recoveries.first().filter(|_| self.recoveries.len() >= KEPT_RECOVERIES);
        self.recoveries.iter().rfind(|it| it.accepts_loss).or(oldest).map_or(0, |it| it.at_ms)
    }

    /// Aborts the open transactions and fences their producers, for a recovery that may lose some of their steps or batches.
    pub fn interrupt_transactions(&mut self) {
        self.transactions.interrupt(self.clock.uptime_ms());
    }

    /// No local tag's next slice gets an offset below `floor`.
    pub(super) fn skip_offsets(&mut self, floor: u64) {
        if floor > self.tags.offset_floor {
            self.tags.offset_floor = floor;
            self.uptime_at_jump_ms = if self.format >= 22 { self.clock.uptime_ms() } else { 0 };
        }
    }

    /// A Unix time whose [floor](offset_floor) no offset has reached: that of the last jump, plus the uptime since.
    /// Wall clocks that were ahead in between do not move it.
    pub fn offset_bound_ms(&self) -> u64 {
        let since_ms = self.clock.uptime_ms().saturating_sub(self.uptime_at_jump_ms);
        floor_time_ms(self.tags.offset_floor).saturating_add(since_ms).saturating_add(1)
    }

    /// Squares the state with a store that has acted on entries which the log lacks, as it has in the
    /// middle of a copy or after damage. Their trims cannot be undone, so they stand. Their slices are
    /// given up, since those may be only parts of records.
    ///
    /// `stored` has each tag's trim point and newest stamp.
    pub fn give_up_unlogged(&mut self, stored: Vec<(Tag, Stamp, Stamp)>, retired: &Spaces) {
        let mut unlogged = Vec::new();
        for (tag, trimmed, newest) in stored {
            self.last_stamp = self.last_stamp.max(trimmed).max(newest);
            self.tags.trim_despite_holds(tag, trimmed);
            let (after, through) = (self.tags.last_stamp(tag), newest.max(trimmed));
            unlogged.extend((through > after).then_some(SliceRange { tag, after, through }));
        }
        self.tags.forget_trimmed_survivors();
        let stamp = self.next_stamp();
        self.tags.retire(retired, stamp).expect("the shard had room to retire them before");
        match self.format {
            21.. => self.losses.add_unlogged(unlogged, &self.tags),
            _ => self.losses.add(unlogged, &self.tags),
        }
    }
}
