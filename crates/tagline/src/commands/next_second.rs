//! Keeps what follows a restore out of the second in which the undone history ended.
//!
//! Consumers tell the two histories apart by their batches' epochs, and an epoch is one second of the
//! clock. Nothing in a folder shows that it was rolled back. But the undone history ended before this
//! process began, so it is enough that every restart waits for the next second.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

const BATCH_EPOCH: Duration = Duration::from_secs(1);

/// How long a node that is restarted at `now` must wait before it takes part in its shards.
pub fn time_to_wait(now: SystemTime) -> Duration {
    let into_second_ns = now.duration_since(UNIX_EPOCH).unwrap_or_default().subsec_nanos();
    BATCH_EPOCH - Duration::from_nanos(into_second_ns.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_node_waits_until_the_next_second_begins() {
        let wait = |ms| time_to_wait(UNIX_EPOCH + Duration::from_millis(ms)).as_millis();
        assert_eq!([7000, 7300, 7999].map(wait), [1000, 700, 1]);
    }
}
