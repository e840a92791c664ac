//! Whether the node writes so much that long syncs and lost packets are only to be expected.
//!
//! A broken disk or link lets few bytes through. An overloaded one lets many through, and a follower
//! must write the same bytes as a leader. So a transfer of leadership would cost a pause, and gain nothing.
//!
//! Under overload, syncs are large and far apart. So a large one counts for as many periods as it
//! would have filled.

/// But for no more than these, or a disk that stops under load would be found too late.
const MOST_PERIODS: u64 = 8;

#[derive(Default)]
pub(crate) struct Load {
    written_bytes: Option<u64>,
    /// What is left of the most that a recent period has written.
    recent_bytes: u64,
    is_busy: bool,
}

impl Load {
    /// Takes all that the store has synced so far. A period of `busy_bytes` or more is a busy one.
    pub fn end_period(&mut self, written_bytes: u64, busy_bytes: u64) {
        let earlier = self.written_bytes.replace(written_bytes).unwrap_or(written_bytes);
        let faded = self.recent_bytes.saturating_sub(busy_bytes);
        self.recent_bytes =
            faded.max(written_bytes.saturating_sub(earlier)).min(MOST_PERIODS * busy_bytes);
        self.is_busy = self.recent_bytes >= busy_bytes;
    }

    pub(super) fn is_busy(&self) -> bool {
        self.is_busy
    }
}
