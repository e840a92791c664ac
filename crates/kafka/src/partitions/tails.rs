//! The last second or two of each partition that is being fetched, pushed here by the log.
//!
//! The partitions of one shard that are first fetched together share a *feed*: one read of the log,
//! which lasts until none of them is fetched any more. So a commit wakes one task however many
//! partitions it touches, a waiting fetch costs no message, and further consumers cost the log
//! nothing.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tagline_log::{
    Client, Cursor, Failure, Order, Position, ReadSpec, Reader, ShardId, Slice, Stamp, Start, Tag,
};
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::Allowance;
use super::buffer::Buffer;

/// What all tails may hold, in equal shares.
const TOTAL_BYTES: usize = 128 << 20;
const MAX_TAIL_BYTES: usize = 8 << 20;

/// A batch is kept for one to two of these.
const SWEEP: Duration = Duration::from_secs(1);
/// A tail that nobody has looked at for this many sweeps keeps nothing.
const IDLE_SWEEPS: u32 = 10;

struct Tail {
    buffer: Buffer,
    /// The end as the shard's leader last confirmed it, which the feed may not have reached.
    confirmed_end: u64,
    /// The end at the last sweep.
    swept_end: u64,
    idle_sweeps: u32,
    /// Woken, and forgotten, by the next batch.
    waiters: Vec<Weak<Notify>>,
}

/// Where an offset stands in its partition.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// Everything before this is committed. So may more be, by now.
    pub end: u64,
    /// How much is in memory from the offset on, or none if the offset is older than all that is.
    pub ready_bytes: Option<usize>,
}

#[derive(Clone)]
pub struct Tails {
    client: Client,
    tails: Arc<Mutex<FxHashMap<Tag, Tail>>>,
}

/// All the tails, held still.
pub struct View<'a>(MutexGuard<'a, FxHashMap<Tag, Tail>>);

impl View<'_> {
    /// None if the tag has no tail. Otherwise `waiter` is notified of the tag's next batch.
    pub fn watch(&mut self, tag: Tag, offset: u64, waiter: &Arc<Notify>) -> Option<Standing> {
        let tail = self.0.get_mut(&tag)?;
        tail.idle_sweeps = 0;
        if !tail.waiters.iter().any(|it| it.as_ptr() == Arc::as_ptr(waiter)) {
            tail.waiters.push(Arc::downgrade(waiter));
        }
        let buffer = &tail.buffer;
        Some(Standing {
            end: tail.confirmed_end.max(buffer.end_offset()),
            ready_bytes: (offset >= buffer.start_offset()).then(|| buffer.bytes_from(offset)),
        })
    }

    /// The batches from `offset` on, if they are in memory, and an end that none of them passes.
    pub fn copy(&self, tag: Tag, offset: u64, allowance: Allowance) -> Option<(Bytes, u64)> {
        let buffer = &self.0.get(&tag)?.buffer;
        let is_here = offset >= buffer.start_offset();
        is_here.then(|| (buffer.copy_from(offset, allowance), buffer.end_offset()))
    }
}

impl Tails {
    pub fn new(client: Client) -> Self {
        Self { client, tails: Arc::default() }
    }

    pub fn view(&self) -> View<'_> {
        View(self.tails.lock())
    }

    /// Learns from the leader of `shard` where these tags end, and starts the tails that are
    /// missing. Gives the ends, in order.
    pub async fn confirm(&self, shard: ShardId, tags: Vec<Tag>) -> Result<Vec<u64>, Failure> {
        let described = self.client.describe(shard, tags).await?;
        // The answer is of one moment, so none of the tags has a slice between its own last one
        // and the highest of all their stamps.
        let (mut new_tags, mut stamp) = (Vec::new(), Stamp::ZERO);
        let mut tails = self.tails.lock();
        for info in &described {
            let end = info.end_offset();
            let tail = tails.entry(info.tag).or_insert_with(|| {
                new_tags.push(info.tag);
                stamp = stamp.max(info.trimmed).max(info.last.unwrap_or_default().stamp);
                Tail::starting_at(end)
            });
            tail.confirmed_end = tail.confirmed_end.max(end);
        }
        if !new_tags.is_empty() {
            let from = Start::After(Cursor::after(Position { stamp, shard }));
            let spec = ReadSpec { from, order: Order::Ahead, ..ReadSpec::new(new_tags.clone()) };
            tokio::spawn(self.clone().feed(self.client.reader(spec), new_tags));
        }
        Ok(described.iter().map(|info| info.end_offset()).collect())
    }

    async fn feed(self, mut reader: Reader, tags: Vec<Tag>) {
        let mut sweeps = interval_at(Instant::now() + SWEEP, SWEEP);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                batch = reader.next() => match batch {
                    Ok(Some(batch)) => self.push(&batch.slices),
                    Ok(None) | Err(_) => break,
                },
                _ = sweeps.tick() => if !self.sweep(&tags) { break },
            }
        }
        let mut tails = self.tails.lock();
        tags.iter().filter_map(|tag| tails.remove(tag)).for_each(|mut tail| tail.wake());
    }

    fn push(&self, slices: &[Slice]) {
        let mut tails = self.tails.lock();
        let share = (TOTAL_BYTES / tails.len()).min(MAX_TAIL_BYTES);
        for slice in slices {
            let tail = tails.get_mut(&slice.tag).expect("only its feed removes a tail");
            tail.buffer.push(slice, if tail.idle_sweeps < IDLE_SWEEPS { share } else { 0 });
            tail.wake();
        }
    }

    /// Drops old batches. False once none of the tags is being fetched.
    fn sweep(&self, tags: &[Tag]) -> bool {
        let mut tails = self.tails.lock();
        let mut is_wanted = false;
        for tag in tags {
            let tail = tails.get_mut(tag).expect("only its feed removes a tail");
            tail.buffer.drop_before(tail.swept_end);
            tail.swept_end = tail.buffer.end_offset();
            tail.waiters.retain(|waiter| waiter.strong_count() > 0);
            tail.idle_sweeps = tail.idle_sweeps.saturating_add(1);
            is_wanted |= tail.idle_sweeps < IDLE_SWEEPS;
        }
        is_wanted
    }
}

impl Tail {
    fn starting_at(end: u64) -> Self {
        Self {
            buffer: Buffer::starting_at(end),
            confirmed_end: end,
            swept_end: end,
            idle_sweeps: 0,
            waiters: Vec::new(),
        }
    }

    fn wake(&mut self) {
        self.waiters.drain(..).filter_map(|it| it.upgrade()).for_each(|it| it.notify_one());
    }
}
