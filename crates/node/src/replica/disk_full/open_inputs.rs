//! The streams that a leader goes on taking while space is low, because a job's ticks
//! [ask for that](tagline_log::Tick::keeps_open).
//!
//! State ages only while the log takes its partners. If all producers were refused, state that has filled the
//! disks would never grow old enough to go. Such a stream may use the first half of the room for markers. It can
//! be only an allowance ahead of its job, which needs room for what it makes of the records.

use std::collections::{BTreeMap, VecDeque};

use tagline_log::shard::ShardState;
use tagline_log::{PublishItem, Stamp, Tag};

/// A stream stays open for this much uptime after the last tick that asked for it.
const LEASE_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct OpenInputs(BTreeMap<u32, OpenInput>);

#[derive(Default)]
struct OpenInput {
    asked_ms: u64,
    /// The last uptime at which a batch was refused, or might have been.
    closed_ms: u64,
    /// The batches that the job has not read: each one's tag, a stamp before it, and its size.
    unread: VecDeque<(Tag, Stamp, u64)>,
    unread_bytes: u64,
}

impl OpenInputs {
    pub fn keep_open(&mut self, space: u32, now_ms: u64) {
        self.0.retain(|_, it| now_ms <= it.asked_ms + LEASE_MS);
        let new = || OpenInput { closed_ms: now_ms, ..OpenInput::default() };
        self.0.entry(space).or_insert_with(new).asked_ms = now_ms;
    }

    /// Notes that the leader would refuse even these streams now.
    pub fn note_closed(&mut self, now_ms: u64) {
        self.0.values_mut().for_each(|it| it.closed_ms = now_ms);
    }

    /// Since when all batches of the stream with this space have been taken.
    pub fn open_since_ms(&self, space: u32) -> Option<u64> {
        self.0.get(&space).map(|it| it.closed_ms)
    }

    /// Whether all of these items are to be taken although space is low.
    pub fn admit(
        &mut self,
        items: &[PublishItem],
        state: &ShardState,
        allowance_bytes: u64,
    ) -> bool {
        let now_ms = state.clock.uptime_ms();
        for OpenInput { unread, unread_bytes, .. } in self.0.values_mut() {
            while let Some(read) = unread.pop_front_if(|it| state.tags.is_read_past(it.0, it.1)) {
                *unread_bytes -= read.2;
            }
        }
        let has_room =
            |it: &OpenInput| now_ms <= it.asked_ms + LEASE_MS && it.unread_bytes < allowance_bytes;
        let are_taken = items.iter().all(|it| self.0.get(&it.tag.space()).is_some_and(has_room));
        for item in items {
            match self.0.get_mut(&item.tag.space()) {
                Some(input) if are_taken => {
                    input.unread.push_back((item.tag, state.last_stamp, item.data.len() as u64));
                    input.unread_bytes += item.data.len() as u64;
                }
                Some(input) => input.closed_ms = now_ms,
                None => {}
            }
        }
        are_taken && !items.is_empty()
    }
}
