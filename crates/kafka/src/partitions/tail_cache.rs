//! The newest batches of each partition that is being fetched, pushed here by the log.
//!
//! The partitions of one shard that are first fetched together share a *feed*: one read of the log,
//! which lasts until none of them is fetched any more. So a commit wakes one task however many
//! partitions it touches, a waiting fetch costs no message, and further consumers cost the log
//! nothing.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tagline_batch::Batch;
use tagline_log::{
    Client, Cursor, Failure, Order, Position, ReadSpec, Reader, ShardId, Slice, Stamp, Start, Tag,
    TagInfo,
};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::buffer::Buffer;
use super::{Allowance, restore};

/// A tail may grow while all together hold less than this, and is always allowed an equal share
/// of it. So they never hold twice as much for longer than a sweep or two.
const TOTAL_BYTES: usize = 64 << 20;
const MAX_TAIL_BYTES: usize = 8 << 20;

/// A batch is kept for one to two of these, or, while there is room, until its readers have had it.
/// History is far dearer to serve, so a reader that an overload had pushed there would stay there.
const SWEEP: Duration = Duration::from_secs(1);
/// A tail that nobody has looked at for this many sweeps keeps nothing.
const IDLE_SWEEPS: u32 = 10;
/// How often a feed asks where its partitions start. The log does not push that.
const START_REFRESH: Duration = Duration::from_secs(1);
/// For how long after it was asked for a start may be relied on. A deletion at another node waits this out.
pub const START_LEASE: Duration = Duration::from_secs(2);
/// A start that has moved is not told to consumers for this many sweeps. librdkafka seeks to the beginning
/// by the start that it was last told, and goes to the end if that has expired. Without one, it asks.
const SETTLING_SWEEPS: u32 = 10;

struct Tail {
    buffer: Buffer,
    /// The end as the shard's leader last confirmed it, which the feed may not have reached.
    confirmed_end: u64,
    /// The size of all that lies before the further of those two ends, trimmed batches too.
    total_bytes: u64,
    /// That of the last batch before there.
    end_stamp: Stamp,
    /// How many offsets before the confirmed end were skipped.
    skipped: u64,
    /// See [`OffsetStatus::next`].
    next: u64,
    /// See [`OffsetStatus::arrival`].
    arrival: u64,
    /// How many more sweeps must pass before the start counts as settled.
    unsettled_sweeps: u32,
    /// See [`OffsetStatus::expired_end`].
    expired_end: u64,
    /// Until when `expired_end` may be relied on.
    start_leased_until: Option<Instant>,
    /// The end at the last sweep.
    swept_end: u64,
    /// The least offset that was asked for, in the last sweep's time in which any was.
    asked: u64,
    /// For how many sweeps a reader has held batches without moving on.
    stuck_sweeps: u32,
    idle_sweeps: u32,
    /// Woken, and forgotten, by the next batch.
    waiters: SmallVec<[Weak<Notify>; 2]>,
}

/// Where an offset stands in its partition.
#[derive(Clone, Copy, Debug, Default)]
pub struct OffsetStatus {
    /// The start that consumers are told, unless it is on the move or on an earlier home.
    pub start: Option<u64>,
    /// The offset after the last record that has expired. It may be a second out of date.
    pub expired_end: u64,
    /// Whether that is older than [`START_LEASE`], so that it may lack a deletion that has been answered.
    pub is_start_stale: bool,
    /// The offset at which the partition came to its present home.
    pub arrival: u64,
    /// The offset after the last record that is committed. There may be more by now.
    pub end: u64,
    /// The offset that the next record was to get, when the shard was last asked. A gap puts it beyond `end`.
    pub next: u64,
    /// That of the last batch before `end`.
    pub end_stamp: Stamp,
    /// The size of all that lies before `end`, trimmed batches too.
    pub total_bytes: u64,
    /// How many offsets before `end` were skipped.
    pub skipped: u64,
    /// How much is in memory from the offset on, or none if the offset is older than all that is.
    pub ready_bytes: Option<usize>,
}

impl OffsetStatus {
    /// How much there is from `offset` on, if those records are of the usual size.
    pub fn likely_bytes_from(self, offset: u64) -> u64 {
        let records = self.end.saturating_sub(self.skipped).max(1);
        self.end
            .saturating_sub(offset)
            .min(records)
            .saturating_mul(self.total_bytes.div_ceil(records))
    }
}

#[derive(Clone)]
pub struct TailCache {
    client: Client,
    /// Where the feeds run, whichever thread starts them.
    runtime: Handle,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    tails: FxHashMap<Tag, Tail>,
    held_bytes: usize,
}

impl State {
    /// Changes a feed's own tail, keeping count of the bytes.
    fn change<T>(&mut self, tag: Tag, change: impl FnOnce(&mut Tail) -> T) -> T {
        let tail = self.tails.get_mut(&tag).expect("only its feed removes a tail");
        self.held_bytes -= tail.buffer.held_bytes();
        let result = change(tail);
        self.held_bytes += tail.buffer.held_bytes();
        result
    }
}

/// All the tails, held still at one moment.
pub struct View<'a>(MutexGuard<'a, State>, Instant);

impl View<'_> {
    /// None if the tag has no tail. Otherwise `waiter` is notified of the tag's next batch.
    pub fn watch(&mut self, tag: Tag, offset: u64, waiter: &Arc<Notify>) -> Option<OffsetStatus> {
        let tail = self.0.tails.get_mut(&tag)?;
        tail.note_asked(offset);
        if !tail.waiters.iter().any(|it| it.as_ptr() == Arc::as_ptr(waiter)) {
            tail.waiters.push(Arc::downgrade(waiter));
        }
        let buffer = &tail.buffer;
        Some(OffsetStatus {
            start: Some(tail.expired_end)
                .filter(|&it| tail.unsettled_sweeps == 0 && it >= tail.arrival),
            arrival: tail.arrival,
            next: tail.next,
            expired_end: tail.expired_end,
            is_start_stale: tail.start_leased_until <= Some(self.1),
            end: tail.confirmed_end.max(buffer.end_offset()),
            end_stamp: tail.end_stamp,
            total_bytes: tail.total_bytes,
            skipped: tail.skipped,
            ready_bytes: (offset >= buffer.start_offset()).then(|| buffer.bytes_from(offset)),
        })
    }

    /// The batches from `offset` on, if they are in memory, and an end that none of them passes.
    pub fn copy(&self, tag: Tag, offset: u64, allowance: Allowance) -> Option<(BytesMut, u64)> {
        let buffer = &self.0.tails.get(&tag)?.buffer;
        let is_here = offset >= buffer.start_offset();
        is_here.then(|| (buffer.copy_from(offset, allowance), buffer.end_offset()))
    }
}

impl TailCache {
    pub fn new(client: Client) -> Self {
        Self { client, runtime: Handle::current(), state: Arc::default() }
    }

    pub fn view(&self) -> View<'_> {
        View(self.state.lock(), Instant::now())
    }

    /// Learns from the leader of `shard` where these tags end, and starts the tails that are
    /// missing. Gives the ends, in order, and none for a tag that has moved away or been deleted.
    /// Each runs from the offset after the last record to that of the next.
    pub async fn confirm(
        &self,
        shard: ShardId,
        tags: Vec<Tag>,
    ) -> Result<Vec<Option<RangeInclusive<u64>>>, Failure> {
        let asked_at = Instant::now();
        let described = self.client.describe(shard, tags).await?;
        let is_here = |info: &TagInfo| info.moved_to.is_none() && !info.is_retired();
        // The answer is of one moment, so none of the tags has a slice between its own last one
        // and the highest of all their stamps.
        let (mut new_tags, mut stamp) = (Vec::new(), Stamp::ZERO);
        let tails = &mut self.state.lock().tails;
        for info in described.iter().filter(|info| is_here(info)) {
            let end = info.written_end();
            let tail = tails.entry(info.tag).or_insert_with(|| {
                new_tags.push(info.tag);
                stamp = stamp.max(info.trimmed).max(info.last.unwrap_or_default().stamp);
                let (expired_end, arrival) =
                    (info.gaps.rewind(info.expired_below), info.arrival_offset);
                Tail { expired_end, arrival, ..Tail::starting_at(end) }
            });
            tail.note_start(info, asked_at);
            tail.skipped = tail.skipped.max(end - info.gaps.count(0..end));
            tail.next = tail.next.max(info.end_offset());
            tail.confirmed_end = tail.confirmed_end.max(end);
            tail.total_bytes = tail.total_bytes.max(info.total_bytes);
            tail.end_stamp = tail.end_stamp.max(info.last.unwrap_or_default().stamp);
        }
        if !new_tags.is_empty() {
            let from = Start::After(Cursor::after(Position { stamp, shard: ShardId::MAX }));
            let spec = ReadSpec { from, order: Order::Ahead, ..ReadSpec::new(new_tags.clone()) };
            self.runtime.spawn(self.clone().feed(shard, self.client.reader(spec), new_tags));
        }
        Ok(described
            .iter()
            .map(|it| is_here(it).then(|| it.written_end()..=it.end_offset()))
            .collect())
    }

    async fn feed(self, shard: ShardId, mut reader: Reader, tags: Vec<Tag>) {
        let mut sweeps = interval_at(Instant::now() + SWEEP, SWEEP);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut refreshing = Box::pin(self.refresh_starts(shard, tags.clone()));
        loop {
            tokio::select! {
                () = &mut refreshing => break,
                batch = reader.next() => match batch {
                    Ok(Some(batch)) => self.take_in(batch.slices).await,
                    Ok(None) | Err(_) => break,
                },
                _ = sweeps.tick() => if !self.sweep(&tags) { break },
            }
        }
        let mut state = self.state.lock();
        for tag in tags {
            let mut tail = state.tails.remove(&tag).expect("only its feed removes a tail");
            state.held_bytes -= tail.buffer.held_bytes();
            tail.wake();
        }
    }

    /// Ends once one of the tags has moved away, since this shard no longer knows its start.
    async fn refresh_starts(&self, shard: ShardId, tags: Vec<Tag>) {
        loop {
            tokio::time::sleep(START_REFRESH).await;
            let asked_at = Instant::now();
            let described = self.client.describe(shard, tags.clone()).await;
            let mut state = self.state.lock();
            for info in described.iter().flatten() {
                if info.moved_to.is_some() {
                    return;
                }
                state.change(info.tag, |tail| tail.note_start(info, asked_at));
            }
        }
    }

    /// Batches are restored on another thread and outside the lock, so that no other consumer waits for that.
    async fn take_in(&self, slices: Vec<Slice>) {
        if !slices.iter().any(|it| Batch::parse(&it.data).is_ok_and(Batch::is_in_own_form)) {
            return self.push(slices.iter().map(|it| (it, it.data.len())));
        }
        let cache = self.clone();
        let rebuilding = tokio::task::spawn_blocking(move || {
            for mut slice in slices {
                let stored_bytes = slice.data.len();
                slice.data = restore(&slice.data).map_or(slice.data, Into::into);
                cache.push([(&slice, stored_bytes)]);
            }
        });
        drop(rebuilding.await);
    }

    /// Each slice comes with the size that it is stored in.
    fn push<'a>(&self, slices: impl IntoIterator<Item = (&'a Slice, usize)>) {
        let mut state = self.state.lock();
        let share = TOTAL_BYTES / state.tails.len();
        for (slice, stored_bytes) in slices {
            let spare = TOTAL_BYTES.saturating_sub(state.held_bytes);
            state.change(slice.tag, |tail| {
                let capacity = (tail.buffer.held_bytes() + spare).max(share).min(MAX_TAIL_BYTES);
                tail.buffer.push(slice, if tail.is_wanted() { capacity } else { 0 });
                let total_bytes = slice.mark.bytes_before + stored_bytes as u64;
                tail.total_bytes = tail.total_bytes.max(total_bytes);
                tail.end_stamp = tail.end_stamp.max(slice.mark.stamp);
                tail.wake();
            });
        }
    }

    /// False once none of the tags is being fetched.
    fn sweep(&self, tags: &[Tag]) -> bool {
        let mut state = self.state.lock();
        tags.iter().filter(|&&tag| state.change(tag, Tail::sweep)).count() > 0
    }
}

impl Tail {
    fn starting_at(end: u64) -> Self {
        Self {
            buffer: Buffer::starting_at(end),
            confirmed_end: end,
            total_bytes: 0,
            end_stamp: Stamp::ZERO,
            skipped: 0,
            next: end,
            arrival: 0,
            unsettled_sweeps: 0,
            expired_end: 0,
            start_leased_until: None,
            swept_end: end,
            asked: end,
            stuck_sweeps: 0,
            idle_sweeps: 0,
            waiters: SmallVec::new(),
        }
    }

    fn note_start(&mut self, TagInfo { gaps, expired_below, .. }: &TagInfo, asked_at: Instant) {
        self.start_leased_until = self.start_leased_until.max(Some(asked_at + START_LEASE));
        let expired_end = gaps.rewind(*expired_below);
        if expired_end > self.expired_end {
            (self.expired_end, self.unsettled_sweeps) = (expired_end, SETTLING_SWEEPS);
        }
    }

    fn note_asked(&mut self, offset: u64) {
        self.asked = if self.idle_sweeps == 0 { self.asked.min(offset) } else { offset };
        self.idle_sweeps = 0;
    }

    fn is_wanted(&self) -> bool {
        self.idle_sweeps < IDLE_SWEEPS
    }

    /// Drops old batches, and says whether it is still wanted.
    fn sweep(&mut self) -> bool {
        self.idle_sweeps = self.idle_sweeps.saturating_add(1);
        self.unsettled_sweeps = self.unsettled_sweeps.saturating_sub(1);
        let asked = self.buffer.batch_start(self.asked);
        let is_stuck = asked < self.swept_end && asked <= self.buffer.start_offset();
        self.stuck_sweeps = if is_stuck { self.stuck_sweeps.saturating_add(1) } else { 0 };
        // One that never moves on must not go on being served what retention has removed.
        let is_awaited = self.is_wanted() && self.stuck_sweeps < IDLE_SWEEPS;
        let unread = if is_awaited { asked } else { u64::MAX };
        self.buffer.drop_before(self.swept_end.min(unread));
        self.swept_end = self.buffer.end_offset();
        self.waiters.retain(|waiter| waiter.strong_count() > 0);
        self.is_wanted()
    }

    fn wake(&mut self) {
        self.waiters.drain(..).filter_map(|it| it.upgrade()).for_each(|it| it.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::SliceMeta;

    use super::*;

    #[test]
    fn batches_wait_for_a_slow_reader_but_not_for_one_that_never_moves_on() {
        let mut tail = Tail::starting_at(0);
        for offset in 0..3 {
            let mark = SliceMeta { offset, count: 1, ..SliceMeta::default() };
            let (tag, shard, data) = (Tag::from_bits(0), ShardId(0), vec![0; 100].into());
            tail.buffer.push(&Slice { tag, shard, mark, data }, usize::MAX);
        }
        let mut start_after = |asked: &[u64], sweeps| {
            asked.iter().for_each(|&offset| tail.note_asked(offset));
            (0..sweeps).for_each(|_| _ = tail.sweep());
            tail.buffer.start_offset()
        };
        assert_eq!(start_after(&[0], IDLE_SWEEPS - 1), 0);
        assert_eq!(start_after(&[1, 3], 2), 1);
        assert_eq!((0..IDLE_SWEEPS).map(|_| start_after(&[1], 1)).max(), Some(3));
    }

    #[test]
    fn a_batch_waits_as_long_for_a_reader_that_asks_for_its_middle() {
        let mut tail = Tail::starting_at(0);
        for offset in [0, 2, 4] {
            let mark = SliceMeta { offset, count: 2, ..SliceMeta::default() };
            let (tag, shard, data) = (Tag::from_bits(0), ShardId(0), vec![0; 100].into());
            tail.buffer.push(&Slice { tag, shard, mark, data }, usize::MAX);
        }
        tail.sweep();
        let starts = Vec::from_iter((0..=IDLE_SWEEPS).map(|_| {
            tail.note_asked(3);
            tail.sweep();
            tail.buffer.start_offset()
        }));
        assert_eq!((starts[1], starts.last()), (2, Some(&6)), "{starts:?}");
    }
}
