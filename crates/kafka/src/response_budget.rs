//! One budget for the memory of all the answers that a node's Kafka clients have not read yet.
//!
//! Nobody waits for a slow reader. While half the budget is taken, fetches get smaller answers. If
//! it is exceeded all the same, the connections with the oldest unread answers are closed, and no
//! further answer is made until they have gone.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::{join_all, poll_fn};
use parking_lot::Mutex;
use tagline_log::{NodeMemory, ShardId};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

const MAX_UNREAD_BYTES: usize = 512 << 20;
/// An answer of up to this size is not counted. A connection writes one at a time.
const SMALL_BYTES: usize = 16 << 10;
/// The size of a fetch's answer while memory is short. Its first batch may exceed that.
const SHORT_FETCH_BYTES: usize = 256 << 10;
/// What all the fetches that are reading from the log may expect to get.
const MAX_READING_BYTES: usize = 256 << 20;
/// How long a large copy waits for its coordinator, whose shard may hang while others need the turn.
pub const COPY_PATIENCE: Duration = Duration::from_secs(10);

pub struct ResponseBudget {
    max_unread_bytes: usize,
    max_reading_bytes: usize,
    state: Mutex<State>,
    /// Has a permit for each byte. Whoever holds some waits only for the log.
    reading: Semaphore,
    /// Has one permit. Whoever holds it waits only for shards that this node leads.
    copying: Semaphore,
    /// The shards on which a read has failed. Nobody keeps a turn while waiting for one of these.
    doubted: Mutex<BTreeSet<ShardId>>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    /// The size of each answer that may stay, oldest first. Dropping its sender evicts it.
    staying: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
    staying_bytes: usize,
    /// Includes the evicted answers that are not dropped yet.
    held_bytes: usize,
}

/// An answer's part of the budget, until this is dropped.
pub struct ResponsePermit<'a> {
    budget: &'a ResponseBudget,
    id: u64,
    bytes: usize,
    eviction: oneshot::Receiver<()>,
}

impl ResponseBudget {
    pub fn new(memory: NodeMemory) -> Self {
        let [max_unread_bytes, max_reading_bytes] =
            [MAX_UNREAD_BYTES, MAX_READING_BYTES].map(|it| memory.budget(it));
        let reading = Semaphore::new(max_reading_bytes);
        let copying = Semaphore::new(1);
        Self {
            max_unread_bytes,
            max_reading_bytes,
            state: Mutex::default(),
            reading,
            copying,
            doubted: Mutex::default(),
        }
    }

    /// Counts an answer that is about to be written, unless it is small.
    pub fn hold(&self, bytes: usize) -> Option<ResponsePermit<'_>> {
        if bytes <= SMALL_BYTES {
            return None;
        }
        let (mut state, (sender, eviction)) = (self.state.lock(), oneshot::channel());
        let id = state.last_id + 1;
        state.last_id = id;
        state.staying.insert(id, (bytes, sender));
        state.staying_bytes += bytes;
        state.held_bytes += bytes;
        while state.staying_bytes > self.max_unread_bytes {
            let (_, (bytes, _)) = state.staying.pop_first().expect("its bytes are counted");
            state.staying_bytes -= bytes;
        }
        Some(ResponsePermit { budget: self, id, bytes, eviction })
    }

    /// Runs work that may make an answer, but not while evicted answers are still in memory. Many
    /// requests can be woken at once, and would all be answered before those had their turn to close.
    pub async fn within<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|cx| {
            if self.state.lock().held_bytes <= self.max_unread_bytes {
                return work.as_mut().poll(cx);
            }
            cx.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }

    /// Waits for a turn to copy about so much of what groups or transactions hold. A small copy needs none. A copy
    /// is kept until its coordinator is confirmed, so the large ones are made one at a time.
    pub async fn turn_to_copy(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        if bytes <= SMALL_BYTES {
            return None;
        }
        Some(self.copying.acquire().await.expect("it is never closed"))
    }

    /// How much of `wanted` a fetch may gather now.
    pub async fn fetch_bytes(&self, wanted: usize) -> usize {
        let is_short =
            self.within(async { self.state.lock().held_bytes > self.max_unread_bytes / 2 });
        if is_short.await { wanted.min(SHORT_FETCH_BYTES) } else { wanted }
    }

    /// Notes that a read on a shard has failed.
    pub fn doubt(&self, shard: ShardId) {
        self.doubted.lock().insert(shard);
    }

    /// Waits for a turn to read about so much from `shards`. Any on which a read has failed is first
    /// asked whether it `answers`. Those that do not are taken out, and with none left there is no turn.
    pub async fn turn_to_read_from<F: Future<Output = bool>>(
        &self,
        shards: &mut BTreeSet<ShardId>,
        bytes: u64,
        answers: impl Fn(ShardId) -> F,
    ) -> Option<SemaphorePermit<'_>> {
        let turn = self.turn_to_read(bytes).await;
        let doubted = &*self.doubted.lock() & &*shards;
        if doubted.is_empty() {
            return Some(turn);
        }
        drop(turn);
        let outcomes = join_all(doubted.iter().copied().map(answers)).await;
        for (shard, has_answered) in doubted.iter().zip(outcomes) {
            if has_answered {
                self.doubted.lock().remove(shard);
            } else {
                shards.remove(shard);
            }
        }
        if shards.is_empty() { None } else { Some(self.turn_to_read(bytes).await) }
    }

    /// Waits for a turn to read about so much from the log.
    async fn turn_to_read(&self, bytes: u64) -> SemaphorePermit<'_> {
        let permits = bytes.min(self.max_reading_bytes as u64) as u32;
        self.reading.acquire_many(permits).await.expect("it is never closed")
    }
}

/// Ends if the answer's connection must close.
pub async fn evicted(answer: &mut Option<ResponsePermit<'_>>) {
    match answer {
        Some(answer) => drop((&mut answer.eviction).await),
        None => std::future::pending().await,
    }
}

impl Drop for ResponsePermit<'_> {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        state.held_bytes -= self.bytes;
        if state.staying.remove(&self.id).is_some() {
            state.staying_bytes -= self.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const LARGE: usize = MAX_UNREAD_BYTES / 4;

    #[test]
    fn fetches_that_wait_for_a_hung_shard_leave_the_turns_to_those_of_other_shards() {
        let (budget, hung, sound) =
            (&ResponseBudget::new(NodeMemory::default()), ShardId(1), ShardId(2));
        let fetch = |shard, answer: Option<bool>| {
            Box::pin(async move {
                let answers = |_| async move {
                    let Some(answer) = answer else { return std::future::pending().await };
                    answer
                };
                budget.turn_to_read_from(&mut [shard].into(), u64::MAX, answers).await
            })
        };
        let first = fetch(hung, None).now_or_never().expect("nothing is known against it yet");
        let mut queued = [hung, hung, sound].map(|shard| fetch(shard, None));
        assert!(queued.iter_mut().all(|it| it.now_or_never().is_none()));

        budget.doubt(hung);
        drop(first);
        let turns = queued.each_mut().map(|it| it.now_or_never().flatten().is_some());
        assert_eq!(turns, [false, false, true]);
        let gets_turn = |answer| fetch(hung, answer).now_or_never().map(|turn| turn.is_some());
        assert_eq!([Some(false), Some(true), None].map(gets_turn), [false, true, true].map(Some));
    }

    #[test]
    fn large_copies_are_made_one_at_a_time_and_small_ones_do_not_wait() {
        let budget = ResponseBudget::new(NodeMemory::default());
        let first = budget.turn_to_copy(LARGE).now_or_never().expect("it is the first");
        assert!(budget.turn_to_copy(LARGE).now_or_never().is_none());
        assert!(budget.turn_to_copy(SMALL_BYTES).now_or_never().is_some());
        drop(first);
        assert!(budget.turn_to_copy(LARGE).now_or_never().is_some());
    }

    #[tokio::test]
    async fn fetches_shrink_and_then_the_oldest_unread_answer_makes_room() {
        let budget = ResponseBudget::new(NodeMemory::default());
        let mut answers = Vec::from_iter((0..4).map(|_| budget.hold(LARGE)));
        assert_eq!(budget.fetch_bytes(LARGE).await, SHORT_FETCH_BYTES);
        assert!(answers.iter_mut().all(|it| evicted(it).now_or_never().is_none()));

        answers.push(budget.hold(LARGE));
        let are_evicted = answers.iter_mut().map(|it| evicted(it).now_or_never().is_some());
        assert_eq!(Vec::from_iter(are_evicted), [true, false, false, false, false]);
        assert_eq!(budget.fetch_bytes(LARGE).now_or_never(), None);
        answers.drain(..3);
        assert_eq!(budget.fetch_bytes(LARGE).await, LARGE);
    }

    #[test]
    fn a_small_node_keeps_fewer_unread_answers() {
        let budget = ResponseBudget::new(NodeMemory::new(3 << 30));
        let mut answers = [(); 2].map(|()| budget.hold(LARGE));
        assert_eq!(
            answers.each_mut().map(|it| evicted(it).now_or_never().is_some()),
            [true, false]
        );
    }
}
