//! The time at which records are logged never goes back within a shard, except to a time that an
//! operator has accepted. While at most one clock is far off, it is also close to the truth.

use std::collections::BTreeMap;
use std::time::Duration;

use super::evidence::sightings;
use super::{Evidence, Verdict, require};
use crate::world::EPOCH;

/// Good clocks are within a second of the truth, and news of them can be some seconds old.
const TOLERANCE: Duration = Duration::from_secs(10);

pub(super) fn check(evidence: &Evidence) -> Verdict {
    let (history, mut timeline) = (evidence.history, BTreeMap::new());
    let mut settled = BTreeMap::new();
    for (_, id, slice) in sightings(history) {
        timeline.insert((slice.shard, slice.mark.stamp), slice.mark.logged_ms);
        settled.insert((slice.shard, slice.mark.stamp), history[id].settled);
        let (sent, logged) = (&history[id], Duration::from_millis(slice.mark.logged_ms));
        let latest = EPOCH + sent.settled.unwrap_or(Duration::from_secs(100)) + TOLERANCE;
        require!(
            history.clocks_were_wild || (EPOCH + sent.sent - TOLERANCE..latest).contains(&logged),
            "{id:?} was sent at {:?}, and logged at {logged:?}",
            EPOCH + sent.sent
        );
    }
    for (earlier, later) in timeline.iter().zip(timeline.iter().skip(1)) {
        let is_same_shard = earlier.0.0 == later.0.0;
        // Several times may have been accepted, one after the other, between two records.
        let tolerance_ms = TOLERANCE.as_millis() as u64;
        let accepted = history.accepted_clocks.iter().filter(|&&(shard, _, when)| {
            // An acceptance is no excuse for a record that had been acknowledged before it.
            shard == later.0.0 && settled[later.0].is_none_or(|settled| when <= settled)
        });
        let lowest_ms = accepted.fold(*earlier.1, |lowest_ms, (_, skew, _)| {
            let follows_on = lowest_ms <= skew.logged_ms + tolerance_ms;
            if follows_on { lowest_ms.min(skew.wall_ms - tolerance_ms) } else { lowest_ms }
        });
        let was_set_back = (lowest_ms..earlier.1.saturating_sub(tolerance_ms)).contains(later.1);
        require!(
            !is_same_shard || earlier.1 <= later.1 || was_set_back,
            "time goes from {earlier:?} to {later:?}"
        );
    }
    Ok(())
}
