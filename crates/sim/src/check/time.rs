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
    for (_, id, slice) in sightings(history) {
        timeline.insert((slice.shard, slice.mark.stamp), slice.mark.logged_ms);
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
        let was_set_back = history.accepted_clocks.iter().any(|&(shard, skew)| {
            let accepted_ms = skew.wall_ms - TOLERANCE.as_millis() as u64;
            let doubted_ms = skew.logged_ms + TOLERANCE.as_millis() as u64;
            shard == later.0.0
                && [accepted_ms, *later.1, *earlier.1, doubted_ms].is_sorted()
                && earlier.1 - later.1 > TOLERANCE.as_millis() as u64
        });
        require!(
            !is_same_shard || earlier.1 <= later.1 || was_set_back,
            "time goes from {earlier:?} to {later:?}"
        );
    }
    Ok(())
}
