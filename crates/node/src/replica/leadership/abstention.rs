//! A replica that is still copying what it lacked when its node started stays out of elections.
//!
//! It may be on an old copy of its disk, which nothing tells from one that has only missed much, and a node must catch
//! up before it votes. The exception is a shard whose other voters cannot elect a leader, as for
//! [commits](crate::replica::repair::copies). The [poll](crate::replica::rejoin::poll) keeps that vote safe.

use crate::context::Context;
use crate::replica::Replica;
use crate::replica::leadership::Elections;
use crate::replica::log::ReplicatedLog;
use crate::replica::repair::catch_up::ReplicaFetcher;

#[derive(Default)]
pub(super) struct Abstention {
    /// Whether the replica has had all of its shard since it was made.
    has_been_whole: bool,
    /// For how long it has known of no leader.
    leaderless_ticks: u64,
}

impl Elections {
    pub(crate) fn leaderless_ticks(&self) -> u64 {
        self.abstention.leaderless_ticks
    }

    /// Whether it withholds its vote, because the others have yet to have their chance.
    pub(super) fn abstains(&self, log: &ReplicatedLog, fetcher: &ReplicaFetcher) -> bool {
        self.is_holding_back(self.patience_ticks(), log, fetcher)
    }

    /// It campaigns only if its vote has not helped a whole replica to win.
    pub(super) fn leaves_lead_to_others(
        &self,
        log: &ReplicatedLog,
        fetcher: &ReplicaFetcher,
    ) -> bool {
        self.is_holding_back(2 * self.patience_ticks(), log, fetcher)
    }

    fn is_holding_back(
        &self,
        patience_ticks: u64,
        log: &ReplicatedLog,
        fetcher: &ReplicaFetcher,
    ) -> bool {
        let Abstention { has_been_whole, leaderless_ticks } = self.abstention;
        !has_been_whole
            && (log.is_backfilling() || fetcher.is_catching_up())
            && leaderless_ticks < patience_ticks
    }
}

impl Replica {
    pub(super) fn tick_abstention(&mut self, cx: &Context) {
        let (is_whole, has_leader) = (self.is_whole(cx), self.log.leader().is_some());
        let abstention = &mut self.elections.abstention;
        abstention.has_been_whole |= is_whole;
        abstention.leaderless_ticks = if has_leader { 0 } else { abstention.leaderless_ticks + 1 };
    }
}
