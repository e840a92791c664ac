//! Questions to the cluster that clients share: one at a time for each thing that is sought, whose
//! answer is passed on for a short while.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// The wait after a failure. The client's other requests wait too, and may be for healthy shards.
const WAIT_AGAIN: Duration = Duration::from_millis(50);
/// How long a failure is held against what was sought.
const GRUDGE: Duration = Duration::from_secs(10);
/// How long an answer is passed on that came after its clients had stopped waiting. They must find it
/// when they come back, or on a shard whose commits are all slow they would never learn of a leader.
const LATE_FRESHNESS: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SingleFlight<V> {
    Open { started: Instant, due: Instant, failed_before: bool },
    Over { found: Option<V>, fresh_until: Instant },
}

impl<V: Copy> SingleFlight<V> {
    /// A new search, unless `last` is open or still fresh.
    fn after(last: Option<Self>, now: Instant, wait: Duration) -> Option<Self> {
        let failed_before = match last {
            Some(Self::Open { .. }) => return None,
            Some(Self::Over { fresh_until, .. }) if now < fresh_until => return None,
            Some(Self::Over { found, fresh_until }) => {
                found.is_none() && now < fresh_until + GRUDGE
            }
            None => false,
        };
        let due = now + if failed_before { WAIT_AGAIN } else { wait };
        Some(Self::Open { started: now, due, failed_before })
    }

    fn end(self, found: Option<V>, now: Instant, freshness: Duration) -> Self {
        let is_late = found.is_some() && matches!(self, Self::Open { due, .. } if now >= due);
        Self::Over { found, fresh_until: now + if is_late { LATE_FRESHNESS } else { freshness } }
    }

    /// Whether it has succeeded, or there is no reason yet to think that it will fail.
    pub fn is_hopeful(self) -> bool {
        match self {
            Self::Open { due, failed_before, .. } => !failed_before && Instant::now() < due,
            Self::Over { found, .. } => found.is_some(),
        }
    }
}

pub struct SingleFlightMap<K, V> {
    searches: watch::Sender<BTreeMap<K, SingleFlight<V>>>,
    /// How long a client is kept waiting for an answer.
    wait: Duration,
    /// How long an answer is passed on without asking again.
    freshness: Duration,
}

impl<K, V> SingleFlightMap<K, V>
where
    K: Copy + Ord + Send + Sync + 'static,
    V: Copy + Send + Sync + 'static,
{
    pub fn new(wait: Duration, freshness: Duration) -> Self {
        Self { searches: watch::Sender::default(), wait, freshness }
    }

    /// The current search for `key`, which is started with `ask` if need be.
    pub fn start<F>(&self, key: K, ask: impl FnOnce() -> F) -> SingleFlight<V>
    where
        F: Future<Output = Option<V>> + Send + 'static,
    {
        self.start_with(key, self.freshness, ask)
    }

    /// The same, for an answer that is passed on for another time than usual.
    pub fn start_with<F>(
        &self,
        key: K,
        freshness: Duration,
        ask: impl FnOnce() -> F,
    ) -> SingleFlight<V>
    where
        F: Future<Output = Option<V>> + Send + 'static,
    {
        let mut new = None;
        self.searches.send_if_modified(|searches| {
            new = SingleFlight::after(searches.get(&key).copied(), Instant::now(), self.wait);
            searches.extend(new.map(|search| (key, search)));
            // Nobody waits for a search to start.
            false
        });
        let Some(search) = new else { return self.searches.borrow()[&key] };
        let (answer, searches) = (ask(), self.searches.clone());
        tokio::spawn(async move {
            let over = search.end(answer.await, Instant::now(), freshness);
            searches.send_modify(|searches| _ = searches.insert(key, over));
        });
        search
    }

    /// What `search` finds before it is due, and within `patience` of its start.
    pub async fn outcome(
        &self,
        key: K,
        mut search: SingleFlight<V>,
        patience: Duration,
    ) -> Option<V> {
        if let SingleFlight::Open { started, due, .. } = search {
            let mut searches = self.searches.subscribe();
            let is_over = searches.wait_for(|searches| {
                search = searches[&key];
                matches!(search, SingleFlight::Over { .. })
            });
            drop(timeout_at(due.min(started + patience), is_over).await);
        }
        if let SingleFlight::Over { found, .. } = search { found } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const WAIT: Duration = Duration::from_millis(500);

    /// What a client that comes a second after a search ended would start, and when that is.
    fn next_after(found: Option<()>, took: Duration) -> (Option<SingleFlight<()>>, Instant) {
        let start = Instant::now();
        let over =
            SingleFlight::after(None, start, WAIT).unwrap().end(found, start + took, WAIT / 10);
        (SingleFlight::after(Some(over), start + took + SECOND, WAIT), start + took + SECOND)
    }

    #[test]
    fn a_leader_that_was_slow_to_find_is_kept_for_the_clients_that_gave_up() {
        assert_eq!(next_after(Some(()), 2 * WAIT).0, None);
        assert!(next_after(Some(()), WAIT / 2).0.is_some());
    }

    #[test]
    fn a_shard_that_had_no_leader_holds_clients_up_only_briefly() {
        let (next, started) = next_after(None, 3 * SECOND);
        let due = started + WAIT_AGAIN;
        assert_eq!(next, Some(SingleFlight::Open { started, due, failed_before: true }));
    }
}
