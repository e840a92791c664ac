//! A replica that is still copying what it lacked when its node started stays out of elections.
//!
//! It may be on an old copy of its disk, which nothing tells from one that has only missed much, and a node must catch
//! up before it votes. The exception is a shard whose other voters cannot elect a leader, as for
//! [commits](crate::replica::repair::copying_followers). The [poll](crate::replica::rejoin::poll) keeps that vote safe.

use crate::context::Context;
use crate::replica::Replica;

#[derive(Default)]
pub(super) struct Abstention {
    /// Whether the replica has had all of its shard since it was made.
    has_been_whole: bool,
    /// For how long it has known of no leader.
    leaderless_ticks: u64,
}

impl Replica {
    pub(super) fn tick_abstention(&mut self, cx: &Context) {
        let (is_whole, has_leader) = (self.is_whole(cx), self.leader().is_some());
        let abstention = &mut self.elections.abstention;
        abstention.has_been_whole |= is_whole;
        abstention.leaderless_ticks = if has_leader { 0 } else { abstention.leaderless_ticks + 1 };
    }

    pub(crate) fn leaderless_ticks(&self) -> u64 {
        self.elections.abstention.leaderless_ticks
    }

    /// Whether it withholds its vote, because the others have yet to have their chance.
    pub(super) fn abstains(&self) -> bool {
        self.is_holding_back(self.patience_ticks())
    }

    /// It campaigns only if its vote has not helped a whole replica to win.
    pub(super) fn leaves_lead_to_others(&self) -> bool {
        self.is_holding_back(2 * self.patience_ticks())
    }

    fn is_holding_back(&self, patience_ticks: u64) -> bool {
        let Abstention { has_been_whole, leaderless_ticks } = self.elections.abstention;
        !has_been_whole
            && (self.is_backfilling() || self.copier.is_catching_up())
            && leaderless_ticks < patience_ticks
    }
}
