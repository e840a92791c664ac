//! Making room in a crowded producer table.
//!
//! What is known of retired tags goes first, since nothing can be stored there again. After that, idle
//! producers are forgotten, but only those of owners that have more than an equal share or are short of room.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::quotas::{EvictedBounds, Key, Usage};
use super::window::Summary;
use super::{Producers, SWEEP_PAUSE_MS};
use crate::{Spaces, Stamp};

/// Idle producers are forgotten once the table is this full, and until it is down to the second.
pub(super) const CROWDED_PERCENT: u8 = 75;
pub(super) const ROOMY_PERCENT: u8 = 60;
/// Idle producers that have declared times in the future may keep one in this many of the table's
/// places, and this many pairs.
const AHEAD_SHARE: usize = 16;
const MAX_AHEAD_PAIRS: usize = 100_000;

impl Producers {
    /// Makes room where it is needed, if it is time to look. True if it was. The retired spaces come
    /// with the stamp of their last change.
    pub fn sweep(&mut self, now_ms: u64, logged_ms: u64, retired: (&Spaces, Stamp)) -> bool {
        if now_ms < self.next_sweep_ms {
            return false;
        }
        self.next_sweep_ms = now_ms.saturating_add(SWEEP_PAUSE_MS.min(self.limits.idle_ms));
        if self.percent_full() >= CROWDED_PERCENT && self.retired_through != retired.1 {
            self.drop_retired(retired.0);
            self.retired_through = retired.1;
        }
        if self.percent_full() >= CROWDED_PERCENT {
            self.forget_idle(now_ms, logged_ms);
        }
        true
    }

    /// Takes retired tags out of the summaries. Active producers lose theirs when they are summarised.
    #[cold]
    fn drop_retired(&mut self, retired: &Spaces) {
        for (&(owner, _), producer) in &mut self.summarised {
            let summary = &mut producer.windows;
            if summary.windows().any(|it| retired.has(it.0)) {
                let had = summary.len();
                *summary = Summary::new(summary.windows().filter(|it| !retired.has(it.0)));
                let pairs = had - summary.len();
                self.summarised_pairs -= pairs;
                self.owners.refund(owner, Usage { producers: 0, pairs });
            }
        }
    }

    /// Forgets summarised producers that are idle: first those that have no windows left, and then the idlest.
    #[cold]
    pub(super) fn forget_idle(&mut self, now_ms: u64, logged_ms: u64) {
        let (spared, owners) = (self.furthest_ahead(logged_ms), self.owners.count());
        let idle = self.summarised.iter().filter(|(key, producer)| {
            now_ms.saturating_sub(producer.heard_ms) >= self.limits.idle_ms && !spared.contains(key)
        });
        let mut in_order =
            Vec::from_iter(idle.map(|(&key, it)| (it.windows.len() > 0, it.heard_ms, key)));
        in_order.sort_unstable();
        for (has_windows, _, key @ (owner, id)) in in_order {
            if self.percent_full() <= ROOMY_PERCENT {
                break;
            }
            if self.keeps_its_producers(owner, owners) {
                continue;
            }
            let summary = self.summarised.remove(&key).expect("it was just listed").windows;
            self.summarised_pairs -= summary.len();
            self.owners.refund(owner, Usage { producers: 1, pairs: summary.len() });
            if has_windows {
                let forgotten = EvictedBounds { highest_id: id, peak_ms: summary.peak_ms };
                self.owners.note_forgotten(owner, forgotten);
            }
        }
    }

    /// Whether an owner has at most an equal share of a roomy table, and room to spare. One that is
    /// short of room must lose idle producers, or they would keep its new ones out for good.
    fn keeps_its_producers(&self, owner: u64, owners: usize) -> bool {
        let Usage { producers, pairs } = self.owners.usage(owner);
        let for_all = Usage { producers: producers * owners, pairs: pairs * owners };
        let fuller =
            Usage { producers: self.producers() + producers / 4, pairs: self.pairs() + pairs / 4 };
        let room = self.owners.room(owner, fuller, self.limit());
        self.percent_of(for_all) <= ROOMY_PERCENT && room.for_producer && room.for_pair
    }

    /// The summarised producers whose times are furthest in the future, as many as may be kept for
    /// that. Once one was forgotten, its owner's older producers would be refused until its time.
    fn furthest_ahead(&self, logged_ms: u64) -> BTreeSet<Key> {
        let ahead = self.summarised.iter().filter(|(_, it)| it.windows.peak_ms > logged_ms);
        let mut ahead = Vec::from_iter(ahead.map(|(&key, it)| (key, &it.windows)));
        ahead.sort_by_key(|(_, summary)| Reverse(summary.peak_ms));
        let mut room = MAX_AHEAD_PAIRS;
        let fitting = ahead.into_iter().filter_map(|(key, summary)| {
            room = room.checked_sub(summary.len())?;
            Some(key)
        });
        fitting.take(self.limits.producers / AHEAD_SHARE).collect()
    }
}
