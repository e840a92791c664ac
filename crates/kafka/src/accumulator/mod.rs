//! The accumulator: gathers the batches of all connections into few commands to the log.
//!
//! Kafka's producers do this for their own records. But a fleet of a hundred producers that each
//! write to every partition sends batches of one or two records, and the log's cost would follow
//! their number. So each stream has a [`queue`] for each shard, in which small batches of a
//! partition are [merged](merge) into one, and a stream that nobody is waiting for is
//! [throttled](throttle) when commits or jobs become slow.
//!
//! A producer's batches for a partition are logged in the order in which they were submitted. Those of different
//! streams are not: an urgent stream overtakes the others.

mod form_backoff;
mod held;
mod in_flight;
mod job_latencies;
mod merge;
mod publisher;
mod queue;
mod throttle;

#[cfg(test)]
mod overload_tests;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tagline_log::net::local::LocalNode;
use tagline_log::phases::Phase;
use tagline_log::{Failure, Refusal, ShardId, Stamp};
use tagline_metadata::Priority;
use tagline_metadata::protocol::JobLatency;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use self::job_latencies::JobLatencies;
use self::publisher::Publisher;
use self::queue::Queue;
use crate::api::MAX_PRODUCE_MEMORY_BYTES;
use crate::headroom::Headroom;
use crate::host::Host;
use crate::threads::{Place, Threads, Weight};

pub use self::form_backoff::FormBackoffs;
pub use self::merge::ProducedBatch;
pub use self::queue::{AppendResult, Submission};

/// The most that may wait in all queues of bulk streams, and again in all others.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// So much more may wait of jobs' input that is not bulk, so that it is the last to be refused.
const INPUT_RESERVE_BYTES: usize = 16 << 20;
/// The batches of longer requests have a limit of their own, which any one request fits. On a small
/// node such a request would otherwise never fit, or would leave no room for others.
const LARGE_REQUEST_BYTES: usize = 16 << 20;
/// A queue that has had nothing for this long is dropped. One that has had no answer stops waiting.
const IDLE: Duration = Duration::from_secs(30);

/// A shard, and the space of a stream.
type QueueKey = (ShardId, u32);
type Arrival = (Instant, Submission, Reply);

struct Inbox {
    arrivals: mpsc::UnboundedSender<Arrival>,
    /// Makes a queue that lingers look at its arrivals.
    hurry: Arc<Notify>,
}

/// Where a submission's fates go. Its room is given back with them.
struct Reply {
    fates: oneshot::Sender<Vec<AppendResult>>,
    _room: Room,
}

/// A part of a count of bytes, until it is dropped.
struct Room(Arc<AtomicUsize>, usize);

impl Drop for Room {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

pub struct Accumulator {
    node: LocalNode,
    threads: Threads,
    headroom: Arc<Mutex<Headroom>>,
    job_latencies: Mutex<JobLatencies>,
    inboxes: Mutex<FxHashMap<QueueKey, Inbox>>,
    max_waiting_bytes: usize,
    bulk_bytes: Arc<AtomicUsize>,
    other_bytes: Arc<AtomicUsize>,
    large_request_bytes: Arc<AtomicUsize>,
}

impl Accumulator {
    pub fn new(host: &Host, headroom: Arc<Mutex<Headroom>>) -> Arc<Self> {
        let (node, threads) = (host.local.clone(), host.threads.clone());
        let (job_latencies, inboxes, bulk_bytes, other_bytes) = Default::default();
        Arc::new(Self {
            node,
            threads,
            headroom,
            job_latencies,
            inboxes,
            max_waiting_bytes: host.memory.budget(MAX_WAITING_BYTES),
            bulk_bytes,
            other_bytes,
            large_request_bytes: Arc::default(),
        })
    }

    /// Queues one or more batches of one stream for a shard. They came in a request of
    /// `request_bytes`. The result gives their fates.
    pub fn submit(
        self: &Arc<Self>,
        now: Instant,
        shard: ShardId,
        submission: Submission,
        request_bytes: usize,
    ) -> impl Future<Output = Result<Vec<AppendResult>, Failure>> + use<> {
        if submission.priority == Priority::Urgent && submission.batches[0].is_input {
            // A timestamp is rounded down to its millisecond.
            let made_ns = |it: &ProducedBatch| it.max_timestamp_ms.saturating_mul(1_000_000);
            let stamps = submission.batches.iter().map(|it| Stamp(made_ns(it)).plus(500_000));
            Phase::Producer.observe_ages(stamps);
        }
        let fates = self.make_room(&submission, request_bytes).map(|room| {
            let ((sender, fates), is_blocking) = (oneshot::channel(), submission.is_blocking);
            let key = (shard, submission.batches[0].tag.space());
            let mut inboxes = self.inboxes.lock();
            let inbox = inboxes.entry(key).or_insert_with(|| self.start_queue(key));
            drop(inbox.arrivals.send((now, submission, Reply { fates: sender, _room: room })));
            if is_blocking {
                inbox.hurry.notify_one();
            }
            fates
        });
        async { fates.ok_or(Refusal::Busy)?.await.map_err(|_| Failure::Unknown) }
    }

    pub fn note_job_latency(&self, report: &JobLatency) {
        self.job_latencies.lock().note(Instant::now(), &report.spaces, report.latency);
    }

    fn make_room(&self, submission: &Submission, request_bytes: usize) -> Option<Room> {
        let (waiting, limit) = match (submission.priority, submission.batches[0].is_input) {
            _ if request_bytes > LARGE_REQUEST_BYTES => {
                (&self.large_request_bytes, self.max_waiting_bytes.max(MAX_PRODUCE_MEMORY_BYTES))
            }
            (Priority::Bulk, _) => (&self.bulk_bytes, self.max_waiting_bytes),
            (_, true) => (&self.other_bytes, self.max_waiting_bytes + INPUT_RESERVE_BYTES),
            _ => (&self.other_bytes, self.max_waiting_bytes),
        };
        let bytes = submission.batches.iter().map(ProducedBatch::weight).sum();
        let fits = waiting.fetch_add(bytes, Relaxed) + bytes <= limit;
        Some(Room(Arc::clone(waiting), bytes)).filter(|_| fits)
    }

    fn start_queue(self: &Arc<Self>, key: QueueKey) -> Inbox {
        let ((arrivals, inbox), hurry) = (mpsc::unbounded_channel(), Arc::<Notify>::default());
        self.threads.spawn(Arc::clone(self).drive(key, inbox, Arc::clone(&hurry)));
        Inbox { arrivals, hurry }
    }

    /// Runs one queue until it has been idle for long.
    async fn drive(
        self: Arc<Self>,
        key: QueueKey,
        mut inbox: mpsc::UnboundedReceiver<Arrival>,
        hurry: Arc<Notify>,
    ) {
        let (started, mut queue) = (Instant::now(), Queue::<Reply>::default());
        let mut publisher = Publisher::new(self.node.clone(), key.0);
        let mut idle_check = tokio::time::interval_at(started + IDLE, IDLE);
        idle_check.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut place, mut weight) = (Place::MAIN, Weight::default());
        let (mut now, mut used_at) = (Duration::ZERO, Duration::ZERO);
        loop {
            // Arrivals that could only wait do not wake the thread.
            let pause = queue.paused_until(now);
            let (due, mut first) = (pause.or(queue.due()), None);
            tokio::select! {
                biased;
                () = publisher.receive(), if !publisher.is_idle() => {}
                _ = idle_check.tick() => if queue.has_waited(started.elapsed(), IDLE) {
                    publisher.give_up();
                } else if queue.is_empty() && started.elapsed() >= used_at + IDLE {
                    // Submissions are sent under the lock, so none can slip in after this look.
                    let mut inboxes = self.inboxes.lock();
                    if inbox.is_empty() {
                        inboxes.remove(&key);
                        return;
                    }
                },
                arrival = inbox.recv(), if pause.is_none() => first = arrival,
                () = hurry.notified(), if pause.is_some() && queue.can_be_hurried() => {}
                () = async { sleep_until(started + due.unwrap_or_default()).await }, if due.is_some() => {}
            }
            let more = (0..inbox.len()).map_while(|_| inbox.try_recv().ok());
            for (at, submission, reply) in first.into_iter().chain(more) {
                used_at = at - started;
                queue.push(used_at, submission, reply);
            }
            now = started.elapsed();
            while let Some(outcome) = publisher.poll_outcome() {
                // The log's thread must not wait for a lock, and one sample more or less is no loss.
                if let Some(latency) = queue.handle_answer(now, outcome)
                    && queue.is_urgent_input()
                    && let Some(mut headroom) = self.headroom.try_lock()
                {
                    headroom.note_commit((started + now).into_std(), latency);
                }
            }
            reply(&mut queue);
            weight.note_turn(queue.is_heavy(now));
            let wanted = match (weight.is_heavy(), queue.is_urgent_input()) {
                (true, _) => Place::Bulk,
                (false, true) => Place::Log,
                (false, false) => Place::MAIN,
            };
            if std::mem::replace(&mut place, wanted) != wanted {
                self.threads.move_to(place).await;
            }
            if !queue.is_urgent_input() {
                queue.set_job_latency(self.job_latencies.lock().of(started + now, key.1));
            }
            while let Some(items) = queue.poll_command(now) {
                publisher.send(items);
            }
            reply(&mut queue);
        }
    }
}

fn reply(queue: &mut Queue<Reply>) {
    while let Some((reply, fates)) = queue.poll_finished() {
        drop(reply.fates.send(fates));
    }
}
