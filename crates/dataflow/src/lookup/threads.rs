//! The workers' threads that poll a node, and what is waiting to go to each.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagline_log::NodeId;
use tagline_metadata::{QuestionBatch, TaskId, TaskQuestion};

/// A poll is replied to after this long at the latest, since a connection that is silent for longer is given up.
const PARKING: Duration = Duration::from_secs(4);
/// A thread that was summoned goes on polling for this long after its last question.
const INTEREST: Duration = Duration::from_secs(60);
/// The most questions in one reply, so that no thread's tasks wait long behind them.
const MAX_BATCH: usize = 256;
/// A reply takes no further questions once their keys have so many bytes.
const BATCH_KEY_BYTES: usize = 256 << 10;

/// Names a thread, by its connection.
pub type ThreadKey = u64;

struct Thread<P> {
    tasks: Vec<(TaskId, u64)>,
    poll: Option<P>,
    polled_at: Duration,
    questions: Vec<TaskQuestion>,
    summoners: Vec<NodeId>,
    asked_at: Option<Duration>,
}

/// `P` is whatever its driver needs in order to reply to a poll.
pub(super) struct Threads<P> {
    threads: BTreeMap<ThreadKey, Thread<P>>,
    /// The thread with the highest claim to each task, and among equals the latest connection.
    owners: FxHashMap<TaskId, (u64, ThreadKey)>,
    /// Those that may have both a poll and something to reply.
    ready: Vec<ThreadKey>,
    /// Polls that later ones have replaced.
    replaced: Vec<P>,
}

impl<P> Threads<P> {
    pub fn new() -> Self {
        let (threads, owners, ready, replaced) = Default::default();
        Self { threads, owners, ready, replaced }
    }

    pub fn owner(&self, task: TaskId) -> Option<ThreadKey> {
        self.owners.get(&task).map(|it| it.1)
    }

    /// Says whether any task may have another owner now.
    pub fn handle_poll(
        &mut self,
        now: Duration,
        key: ThreadKey,
        poll: P,
        tasks: Vec<(TaskId, u64)>,
    ) -> bool {
        let thread = self.threads.entry(key).or_insert_with(|| {
            let (tasks, poll, questions, summoners, asked_at) = Default::default();
            Thread { tasks, poll, polled_at: now, questions, summoners, asked_at }
        });
        self.replaced.extend(thread.poll.replace(poll));
        thread.polled_at = now;
        self.ready.push(key);
        let is_news = thread.tasks != tasks;
        if is_news {
            thread.tasks = tasks;
            self.find_owners();
        }
        is_news
    }

    fn find_owners(&mut self) {
        self.owners.clear();
        for (&key, thread) in &self.threads {
            for &(task, claim) in &thread.tasks {
                let owner = self.owners.entry(task).or_insert((claim, key));
                *owner = (claim, key).max(*owner);
            }
        }
    }

    /// Queues a question for its task's owner, and says who that is.
    pub fn ask(&mut self, now: Duration, question: TaskQuestion) -> Option<ThreadKey> {
        let key = self.owner(question.task)?;
        let thread = self.threads.get_mut(&key).expect("an owner is listed");
        self.ready.extend(thread.questions.is_empty().then_some(key));
        thread.questions.push(question);
        thread.asked_at = Some(now);
        Some(key)
    }

    pub fn summon(&mut self, node: NodeId, task: TaskId) {
        let Some(key) = self.owner(task) else { return };
        let thread = self.threads.get_mut(&key).expect("an owner is listed");
        if !thread.summoners.contains(&node) {
            thread.summoners.push(node);
            self.ready.push(key);
        }
    }

    /// Drops the questions that are no longer `is_wanted`, and the threads that no longer poll. Has old polls replied to.
    pub fn tidy(&mut self, now: Duration, is_wanted: impl Fn(u64) -> bool) {
        let is_gone = |it: &Thread<P>| it.poll.is_none() && now >= it.polled_at + 2 * PARKING;
        if self.threads.extract_if(.., |_, it| is_gone(it)).count() > 0 {
            self.find_owners();
        }
        for (&key, thread) in &mut self.threads {
            thread.questions.retain(|it| is_wanted(it.id));
            self.ready.extend(thread.has_old_poll(now).then_some(key));
        }
    }

    pub fn poll_reply(&mut self, now: Duration) -> Option<(P, QuestionBatch)> {
        if let Some(poll) = self.replaced.pop() {
            return Some((poll, QuestionBatch { expects_more: true, ..QuestionBatch::default() }));
        }
        std::iter::from_fn(|| self.ready.pop()).find_map(|key| {
            let thread = self.threads.get_mut(&key)?;
            let has_news = !(thread.questions.is_empty() && thread.summoners.is_empty());
            let is_due = has_news || thread.has_old_poll(now);
            let poll = thread.poll.take_if(|_| is_due)?;
            let mut bytes = 0;
            let fitting = thread.questions.iter().take(MAX_BATCH).take_while(|question| {
                let has_room = bytes < BATCH_KEY_BYTES;
                bytes += question.key.len();
                has_room
            });
            let count = fitting.count();
            let batch = QuestionBatch {
                questions: thread.questions.drain(..count).collect(),
                summoners: std::mem::take(&mut thread.summoners),
                expects_more: thread.asked_at.is_some_and(|at| now < at + INTEREST),
            };
            Some((poll, batch))
        })
    }
}

impl<P> Thread<P> {
    fn has_old_poll(&self, now: Duration) -> bool {
        now >= self.polled_at + PARKING
    }
}
