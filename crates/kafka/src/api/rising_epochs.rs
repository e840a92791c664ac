//! Leaders' epochs that rise across a restore, for clients that cannot be made to forget theirs.
//!
//! Before version 2.8, librdkafka ignores metadata without epochs. It follows a leader, and checks its
//! position, only when it is told a higher epoch than it has ever known. Terms go back at a restore, but
//! time does not, so such a client is told its leader's epoch plus the seconds on the shard's clock.
//!
//! Each rise costs a consumer a check. So a connection keeps its reading of the clock for a whole term,
//! unless the client seems to be waiting for a rise: its fetches here are being
//! [refused](super::fetch), or it keeps asking, as it does when they are refused at another node.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustc_hash::FxHashSet;
use tagline_log::{Leader, ShardId};
use tokio::time::timeout;

use super::Caller;
use crate::scout;

/// A client that is being refused asks about twice a second.
const BURST_REQUESTS: u32 = 16;
/// Routine requests are further apart than this, by default.
const BURST_GAP: Duration = Duration::from_secs(30);

/// The readings of the shards' clocks that go into the epochs that one connection is told.
#[derive(Default)]
pub struct Readings {
    /// A shard's term, and its time in milliseconds at some moment since that term began.
    kept: BTreeMap<ShardId, (u64, u64)>,
    last_request: Option<Instant>,
    /// How many requests have followed closely on others since the readings were dropped.
    burst: u32,
}

impl Readings {
    /// Notes a request for metadata, and drops the readings if the client may need higher epochs.
    fn note_request(&mut self, refused: &FxHashSet<ShardId>, now: Instant) {
        let is_close = self.last_request.replace(now).is_some_and(|last| now - last < BURST_GAP);
        self.burst = if is_close { self.burst + 1 } else { 0 };
        self.kept.retain(|shard, _| !refused.contains(shard));
        if self.burst >= BURST_REQUESTS {
            self.kept.clear();
            self.burst = 0;
        }
    }

    fn time_ms(&self, shard: ShardId, term: u64) -> Option<u64> {
        self.kept.get(&shard).filter(|kept| kept.0 == term).map(|kept| kept.1)
    }
}

/// The time to add to each leader's epochs. A shard that does not tell its time is left out.
pub async fn times_ms(
    caller: &Caller<'_>,
    leaders: &BTreeMap<ShardId, Leader>,
) -> BTreeMap<ShardId, u64> {
    let refused = caller.validations.lock().take_refused();
    caller.readings.lock().note_request(&refused, Instant::now());
    let times = leaders.iter().map(async |(&shard, &Leader { term, .. })| {
        if let Some(time_ms) = caller.readings.lock().time_ms(shard, term) {
            return Some((shard, time_ms));
        }
        let reading = timeout(scout::WAIT, caller.door.host.client.time_ms(shard));
        let time_ms = reading.await.ok()?.ok()?;
        caller.readings.lock().kept.insert(shard, (term, time_ms));
        Some((shard, time_ms))
    });
    join_all(Vec::from_iter(times)).await.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(1);
    const OTHER: ShardId = ShardId(2);

    /// Which of forty requests, so many seconds apart, need a new reading of `SHARD`.
    fn renewals(apart_s: u64, refused: ShardId) -> Vec<u64> {
        let refused = FxHashSet::from_iter([refused]);
        let (mut readings, start) = (Readings::default(), Instant::now());
        let renews = |nth: &u64| {
            readings.note_request(&refused, start + Duration::from_secs(nth * apart_s));
            readings.kept.insert(SHARD, (3, 0)).is_none()
        };
        (0..40).filter(renews).collect()
    }

    #[test]
    fn routine_requests_raise_no_epoch_and_so_cause_no_check() {
        assert_eq!(renewals(300, OTHER), [0]);
    }

    #[test]
    fn the_epochs_of_a_client_that_is_refused_here_or_keeps_asking_rise() {
        assert_eq!(renewals(300, SHARD).len(), 40);
        assert_eq!(renewals(1, OTHER), [0, 16, 32]);
    }

    /// Another connection may have had a later reading in the old term.
    #[test]
    fn a_new_term_needs_a_new_reading() {
        let readings = Readings { kept: [(SHARD, (3, 7000))].into(), ..Readings::default() };
        assert_eq!([3, 4].map(|term| readings.time_ms(SHARD, term)), [Some(7000), None]);
    }
}
