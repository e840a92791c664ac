//! The accumulator: gathers the batches of all connections into few commands to the log.
//!
//! Kafka's producers do this for their own records. But a fleet of a hundred producers that each
//! write to every partition sends batches of one or two records, and the log's cost would follow
//! their number. So each stream has a [`queue`] for each shard, in which small batches of a
//! partition are [merged](merge) into one, and a stream that nobody is waiting for is
//! [throttled](throttle) when commits become slow.
//!
//! A partition's batches are logged in the order in which they were submitted. Those of different
//! streams are not: an urgent stream overtakes the others.

mod merge;
mod queue;
mod throttle;

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tagline_log::{Client, Failure, NodeId, Refusal, ShardId};
use tagline_metadata::Priority;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use self::queue::Queue;

pub use self::merge::ProducedBatch;
pub use self::queue::{AppendResult, Submission};

/// The most that may wait in all queues of bulk streams, and again in all others.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// A queue that has had nothing for this long is dropped.
const IDLE: Duration = Duration::from_secs(60);
/// The node answers every command, at the latest when it loses the lead. This is only a last resort.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// A shard, and the space of a stream.
type QueueKey = (ShardId, u32);
type Inboxes = Mutex<FxHashMap<QueueKey, mpsc::UnboundedSender<(Submission, Reply)>>>;

/// Where a submission's fates go. Its room is given back with them.
struct Reply {
    fates: oneshot::Sender<Vec<AppendResult>>,
    _room: OwnedSemaphorePermit,
}

pub struct Accumulator {
    node: NodeId,
    client: Client,
    inboxes: Arc<Inboxes>,
    bulk_room: Arc<Semaphore>,
    other_room: Arc<Semaphore>,
}

impl Accumulator {
    pub fn new(node: NodeId, client: &Client) -> Self {
        let [bulk_room, other_room] = [(); 2].map(|()| Semaphore::new(MAX_WAITING_BYTES).into());
        let client = client.with_patience(COMMIT_TIMEOUT);
        Self { node, client, inboxes: Arc::default(), bulk_room, other_room }
    }

    /// Queues one or more batches of one stream for a shard, now. The result gives their fates.
    pub fn submit(
        &self,
        shard: ShardId,
        submission: Submission,
    ) -> impl Future<Output = Result<Vec<AppendResult>, Failure>> + use<> {
        let is_bulk = submission.priority == Priority::Bulk;
        let room = Arc::clone(if is_bulk { &self.bulk_room } else { &self.other_room });
        let bytes: usize = submission.batches.iter().map(ProducedBatch::weight).sum();
        let fates = room.try_acquire_many_owned(bytes as u32).map(|room| {
            let (sender, fates) = oneshot::channel();
            let key = (shard, submission.batches[0].tag.space());
            let mut inboxes = self.inboxes.lock();
            let inbox = inboxes.entry(key).or_insert_with(|| self.start_queue(key));
            drop(inbox.send((submission, Reply { fates: sender, _room: room })));
            fates
        });
        async { fates.map_err(|_| Refusal::Busy)?.await.map_err(|_| Failure::Unknown) }
    }

    fn start_queue(&self, key: QueueKey) -> mpsc::UnboundedSender<(Submission, Reply)> {
        let (sender, inbox) = mpsc::unbounded_channel();
        tokio::spawn(drive(key, inbox, Arc::clone(&self.inboxes), self.node, self.client.clone()));
        sender
    }
}

/// Runs one queue until it has been idle for long.
async fn drive(
    key: QueueKey,
    mut inbox: mpsc::UnboundedReceiver<(Submission, Reply)>,
    inboxes: Arc<Inboxes>,
    node: NodeId,
    client: Client,
) {
    let (started, mut queue) = (Instant::now(), Queue::<Reply>::default());
    let (mut answers, mut arrivals) = (FuturesOrdered::new(), Vec::new());
    let mut idle_check = tokio::time::interval_at(started + IDLE, IDLE);
    let mut was_used = false;
    loop {
        let due = queue.due();
        tokio::select! {
            biased;
            Some(answer) = answers.next() => queue.handle_answer(started.elapsed(), answer),
            _ = inbox.recv_many(&mut arrivals, usize::MAX) => {}
            () = async { sleep_until(started + due.unwrap_or_default()).await }, if due.is_some() => {}
            _ = idle_check.tick() => {
                // Submissions are sent under the lock, so none can slip in after this look.
                let mut inboxes = inboxes.lock();
                if !std::mem::take(&mut was_used) && queue.is_empty() && inbox.is_empty() {
                    inboxes.remove(&key);
                    return;
                }
            }
        }
        let now = started.elapsed();
        for (submission, reply) in arrivals.drain(..) {
            queue.push(now, submission, reply);
            was_used = true;
        }
        while let Some(items) = queue.poll_command(now) {
            answers.push_back(client.publish(node, key.0, items));
        }
        while let Some((reply, fates)) = queue.poll_finished() {
            drop(reply.fates.send(fates));
        }
    }
}
