//! When a replica accepts a snapshot without its slices, and leaves those to its [backfill].
//!
//! A new replica does so at once, unless there is little to copy. A voter first tries to copy what it has missed,
//! and one that has lost its disk's contents always does, since it must have caught up before it votes again.

use std::collections::BTreeMap;

use tagline_log::{ShardId, SliceRange, Tag};

use super::ReplicaFetcher;
use crate::context::Context;
use crate::replica::Replica;
use crate::replica::log::ReplicatedLog;
use crate::replica::repair::backfill;
use crate::replica::repair::backfill::Backfill;

/// A voter copies before it follows for no longer than this, and at most once in the longer time.
const COPY_FIRST_TICKS: u64 = 100;
pub(super) const COPY_FIRST_PAUSE_TICKS: u64 = 300;

/// The catalog is small, and of no use with a hole in it, so it is always copied first.
pub(super) fn is_catalog(tag: Tag, log: &ReplicatedLog) -> bool {
    log.shard == ShardId::CONTROL && tag.space() == 0
}

impl ReplicaFetcher {
    /// Gives up copying a snapshot's slices first, and has the store note that it lacks them. They are
    /// then not served from here until they have been fetched.
    pub(crate) fn defer_copy(
        &mut self,
        log: &mut ReplicatedLog,
        backfill: &mut Backfill,
        cx: &mut Context,
    ) {
        let ReplicaFetcher { offer: Some(offer), wants, requests, .. } = self else {
            return;
        };
        let deferred = wants.iter().filter(|want| want.damaged_after.is_none());
        let deferred = BTreeMap::from_iter(deferred.flat_map(|want| want.tags.iter().copied()));
        if deferred.is_empty() {
            return;
        }
        wants.retain(|want| want.damaged_after.is_some());
        requests.end_all();
        let rest =
            |(tag, _, through)| Some(SliceRange { tag, after: *deferred.get(&tag)?, through });
        let ranges = Vec::from_iter(offer.state.tags.extents().filter_map(rest));
        if offer.state.format >= backfill::FORMAT {
            let unpaced_bytes = std::mem::take(&mut self.unpaced_bytes);
            let missed_bytes =
                offer.state.counters.weight().saturating_sub(log.state.counters.weight());
            let unpaced_bytes = match backfill.is_empty() {
                _ if log.applied.index == 0 => 0,
                true => unpaced_bytes,
                // It has fallen behind again. Unless it gains on that, its gaps could grow for ever.
                false => unpaced_bytes.max((missed_bytes as usize).saturating_mul(2)),
            };
            return backfill.begin(ranges, unpaced_bytes, log, cx);
        }
        tracing::warn!(shard = %log.shard, "commits need this replica, so it copies old records later");
        cx.store.condemn_all(log.shard, ranges);
        offer.noting_cut = Some(cx.store.request_cut());
        log.set_deferred_copy(true, cx);
    }
}

impl Replica {
    /// Leaves the slices of the snapshot on offer to the backfill, unless they will soon be here. It is called only
    /// on word from a peer: if all are lost, a recovery is better off with an older state that has no holes.
    pub(super) fn follow_first_if_due(&mut self, cx: &mut Context) {
        let fetcher = &self.fetcher;
        let Some(offer) = &fetcher.offer else { return };
        let is_voter = offer.state.members.voters.contains(&cx.me);
        if is_voter && (self.log.applied.index == 0 || self.rejoin.has_lost()) {
            return;
        }
        let is_long = !offer.is_small && !is_voter
            || cx.ticks >= offer.since_tick + COPY_FIRST_TICKS
            || offer.since_tick < fetcher.follows_first_until_tick;
        // An entry after all that this replica may once have acknowledged was committed by a majority
        // of the others, which so has the earlier ones too.
        let forgotten = if is_voter { Some(self.rejoin.floor()) } else { self.rejoin.lost() };
        let is_on_others = forgotten < Some(offer.committed);
        let mut copies = fetcher.wants.iter().filter(|want| want.damaged_after.is_none());
        if is_long
            && is_on_others
            && offer.state.format >= backfill::FORMAT
            && self.log.halted.is_none()
            && cx.store.has_room_for_new_replicas(0)
            && !copies.any(|want| is_catalog(want.tags[0].0, &self.log))
        {
            self.fetcher.defer_copy(&mut self.log, &mut self.backfill, cx);
        }
    }
}
