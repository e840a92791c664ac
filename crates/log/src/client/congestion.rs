//! How much a session's writers may have in flight to a shard that has refused a run as busy.
//!
//! Without a limit, each refusal has a writer send all of its runs again at the next tick, and an
//! overloaded leader spends its time refusing them. So, as in TCP, a window is halved by a refusal
//! and grows slowly with each saved run. Writers take turns in it, one run each. A shard that has
//! not been busy lately has no window, and costs nothing here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::WriterKey;
use crate::ShardId;
use crate::protocol::RequestId;

const FIRST_WINDOW_BYTES: usize = 2 << 20;
const LEAST_WINDOW_BYTES: usize = 16 << 10;
/// A window that is full grows by one part in this many in each round trip.
const GROWTH_DIVISOR: usize = 8;
/// A window is dropped once no writer has had to wait for it for this long.
const CALM_TICKS: u64 = 100;

#[derive(Default)]
pub(super) struct Congestion(BTreeMap<ShardId, Window>);

#[derive(Default)]
struct Window {
    limit_bytes: usize,
    /// The size of each run that was sent under this window and is not answered yet, and their sum.
    in_flight: BTreeMap<RequestId, usize>,
    in_flight_bytes: usize,
    /// Runs up to this one were sent before the window last shrank, so their refusals are no news.
    shrunk_after: Option<RequestId>,
    last_sent: Option<RequestId>,
    /// The writers that wait, in turn and as a set.
    queue: VecDeque<WriterKey>,
    queued: BTreeSet<WriterKey>,
    calm_ticks: u64,
}

impl Congestion {
    /// Queues the writer for its turn if `shard` has a window, and says whether it has.
    pub fn defer(&mut self, shard: ShardId, writer: WriterKey) -> bool {
        let Some(window) = self.0.get_mut(&shard) else { return false };
        if window.queued.insert(writer) {
            window.queue.push_back(writer);
        }
        true
    }

    pub fn limits(&self, shard: ShardId) -> bool {
        self.0.contains_key(&shard)
    }

    /// The next writer that may send one run.
    pub fn next_turn(&mut self) -> Option<WriterKey> {
        let mut open = self.0.values_mut().filter(|it| it.in_flight_bytes < it.limit_bytes);
        open.find_map(|window| {
            window.queue.pop_front().inspect(|writer| _ = window.queued.remove(writer))
        })
    }

    pub fn note_sent(&mut self, shard: ShardId, attempt: RequestId, bytes: usize) {
        if let Some(window) = self.0.get_mut(&shard) {
            window.in_flight.insert(attempt, bytes);
            window.in_flight_bytes += bytes;
            window.last_sent = Some(attempt);
            window.shrunk_after.get_or_insert(attempt);
        }
    }

    /// Frees the room of an attempt that was answered or given up.
    pub fn note_finished(&mut self, attempt: RequestId) {
        for window in self.0.values_mut() {
            window.in_flight_bytes -= window.in_flight.remove(&attempt).unwrap_or(0);
        }
    }

    pub fn note_saved(&mut self, shard: ShardId, bytes: usize) {
        if let Some(window) = self.0.get_mut(&shard).filter(|window| !window.queue.is_empty()) {
            window.limit_bytes += bytes.div_ceil(GROWTH_DIVISOR);
        }
    }

    pub fn note_busy(&mut self, shard: ShardId, attempt: RequestId) {
        let first = || Window { limit_bytes: FIRST_WINDOW_BYTES, ..Window::default() };
        let window = self.0.entry(shard).or_insert_with(first);
        window.calm_ticks = 0;
        // Attempts from before there was a window are lower than any that it has counted.
        if window.shrunk_after.is_some_and(|last| attempt > last) {
            window.limit_bytes = (window.limit_bytes / 2).max(LEAST_WINDOW_BYTES);
            window.shrunk_after = window.last_sent;
        }
    }

    pub fn handle_tick(&mut self) {
        self.0.retain(|_, window| {
            window.calm_ticks = if window.queue.is_empty() { window.calm_ticks + 1 } else { 0 };
            window.calm_ticks < CALM_TICKS
        });
    }
}
