//! The batches of one stream that wait for one shard. No I/O, and no clock.
//!
//! A quiet stream's batches go at once, and so do an urgent one's. A busy stream's linger for a few
//! milliseconds, unless their producer can send nothing more until it has an answer.
//!
//! The log takes a merged item only if all its parts are new and in sequence. If one is a retry, the
//! parts come back here and are sent singly. Their producers' next batches must not overtake them, so a command
//! waits for the answer to one that has a merged item. It goes sooner only if a producer is blocked, and none of
//! its batches [could overtake](super::in_flight).
//!
//! A batch that could hardly be answered before its producer gives up is refused. Otherwise an
//! overloaded log would work only on such batches, while their retries aged behind them.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagline_log::phases::Phase;
use tagline_log::{Failure, PublishItem, Published, Refusal};
use tagline_metadata::Priority;

use super::held::{Held, Sender};
use super::in_flight::{InFlight, Waiting};
use super::merge::{Merger, ProducedBatch, SMALL_BYTES, mergeable};
use super::throttle::Throttle;

/// A command takes no batch that would make it larger than this, except as its first.
const COMMAND_BYTES: usize = 2 << 20;
/// The same for what it may have to decompress and merge, which holds up the thread.
const COMMAND_UNPACKED_BYTES: usize = 4 << 20;
/// A batch may wait here for this share of its producer's patience. The rest is for its commit.
const WAITING_SHARE: f64 = 0.75;
const MAX_COMMANDS_IN_FLIGHT: usize = 8;
/// The least time between two commands of a busy stream.
const NORMAL_LINGER: Duration = Duration::from_millis(5);
const BULK_LINGER: Duration = Duration::from_millis(10);
/// The least time from a command that has a merged item to one that is sent before its answer.
const HURRIED_LINGER: Duration = Duration::from_micros(500);
/// A stream is busy if so many batches came in one period, or of a bulk stream, so many bytes.
const BUSY_PERIOD: Duration = Duration::from_millis(10);
const BUSY_BATCHES: usize = 24;
const BUSY_BULK_BYTES: usize = 4 << 10;
/// Merging makes the next command wait, so an urgent stream does it only for at least this many.
const URGENT_MERGE_BATCHES: usize = 4;
/// A stream is heavy if so many batches came in one period. Only then is a job's urgent input merged.
const HEAVY_BATCHES: usize = 400;
/// A job's input is not merged while a batch that has waited so long is left for the next command.
const BEHIND: Duration = Duration::from_millis(250);
/// A queue that waits for an answer still looks this often for batches that have waited too long.
const BLOCKED_PAUSE: Duration = Duration::from_millis(100);
/// Whatever their pace, held batches stay held while this much is on its way.
const WINDOW_BYTES: usize = 4 << 20;

/// A batch's first offset, or why it has none.
pub type AppendResult = Result<u64, Failure>;

/// The batches that one request has for a queue, and what is known of their stream and producer.
pub struct Submission {
    pub batches: Vec<ProducedBatch>,
    pub priority: Priority,
    pub max_batch_bytes: usize,
    /// How long the producer waits for an answer, if it wants one.
    pub patience: Option<Duration>,
    /// Whether the producer has as many requests unanswered as it is likely to send.
    pub is_blocking: bool,
    /// Whether the producer also sends something more urgent, which would be held up with this.
    pub is_mixed: bool,
    /// Tells the producer's connection from all others.
    pub connection: u64,
}

/// A submission of which some fates are open.
struct Open<R> {
    reply: R,
    fates: Vec<AppendResult>,
    undecided: usize,
}

/// What came in the present [`BUSY_PERIOD`], and until when the last busy one counts.
#[derive(Default)]
struct Load {
    period_end: Duration,
    batches: usize,
    bytes: usize,
    busy_until: Duration,
    heavy_until: Duration,
}

/// Whether the next command is to go without waiting for the answers to merged ones.
#[derive(Clone, Copy, PartialEq)]
enum Haste {
    /// No producer is known to be blocked.
    None,
    Wanted,
    /// A batch that waits could overtake one that is in flight.
    Unsafe,
}

/// `R` is handed back with each submission's fates.
pub struct Queue<R> {
    priority: Priority,
    is_input: bool,
    max_batch_bytes: usize,
    open: FxHashMap<u64, Open<R>>,
    last_submission: u64,
    /// The batches that wait for the throttle, and those that wait only for the next command.
    held: Held<Waiting>,
    waiting: VecDeque<Waiting>,
    in_flight: VecDeque<InFlight>,
    finished: VecDeque<(R, Vec<AppendResult>)>,
    load: Load,
    haste: Haste,
    lingers_until: Duration,
    throttled_until: Duration,
    throttle: Throttle,
    merger: Merger,
}

impl<R> Default for Queue<R> {
    fn default() -> Self {
        let (open, waiting, in_flight, finished, load, throttle, merger) = Default::default();
        Self {
            priority: Priority::Urgent,
            is_input: false,
            max_batch_bytes: 0,
            open,
            last_submission: 0,
            held: Held::default(),
            waiting,
            in_flight,
            finished,
            load,
            haste: Haste::None,
            lingers_until: Duration::ZERO,
            throttled_until: Duration::ZERO,
            throttle,
            merger,
        }
    }
}

impl<R> Queue<R> {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn push(&mut self, now: Duration, submission: Submission, reply: R) {
        let Submission {
            batches,
            priority,
            max_batch_bytes,
            patience,
            is_blocking,
            is_mixed,
            connection,
        } = submission;
        (self.priority, self.max_batch_bytes) = (priority, max_batch_bytes);
        self.is_input = batches.first().is_some_and(|batch| batch.is_input);
        self.load.note(now, priority, &batches);
        if is_blocking {
            let merged = self.in_flight.back().filter(|it| it.has_merged_item());
            self.lingers_until = merged.map_or(Duration::ZERO, |it| it.sent + HURRIED_LINGER);
            if self.haste == Haste::None {
                self.haste = Haste::Wanted;
            }
        }
        self.last_submission += 1;
        let (number, undecided) = (self.last_submission, batches.len());
        let fates = vec![Err(Failure::Unknown); undecided];
        self.open.insert(number, Open { reply, fates, undecided });
        let expires =
            patience.map_or(Duration::MAX, |patience| now + patience.mul_f64(WAITING_SHARE));
        for (place, batch) in batches.into_iter().enumerate() {
            let sender = batch
                .serial
                .map_or(Sender::Connection(connection), |it| Sender::Numbered(it.source));
            let waiting = Waiting { batch, sender, origin: (number, place), came: now, expires };
            if is_mixed || priority != Priority::Bulk {
                self.held.release_all(sender, &mut self.waiting);
                self.waiting.push_back(waiting);
            } else {
                self.held.push(sender, waiting);
            }
        }
    }

    /// Takes the latency of the jobs that read the stream.
    pub fn set_job_latency(&mut self, latency: Duration) {
        self.throttle.job_latency = latency;
    }

    pub fn is_urgent_input(&self) -> bool {
        self.is_input && self.priority == Priority::Urgent
    }

    /// Whether making its commands takes long enough to hold up a thread.
    pub fn is_heavy(&self, now: Duration) -> bool {
        now < self.load.heavy_until || self.held.len() + self.waiting.len() >= HEAVY_BATCHES
    }

    /// Whether a command has been unanswered for so long.
    pub fn has_waited(&self, now: Duration, time: Duration) -> bool {
        self.in_flight.front().is_some_and(|oldest| now >= oldest.sent + time)
    }

    /// Whether it can send nothing more until it has an answer.
    fn is_blocked(&self) -> bool {
        self.in_flight.len() >= MAX_COMMANDS_IN_FLIGHT
            || self.haste != Haste::Wanted && self.in_flight.iter().any(InFlight::has_merged_item)
    }

    /// Whether a blocking submission could end its pause.
    pub fn can_be_hurried(&self) -> bool {
        self.haste == Haste::None && self.in_flight.len() < MAX_COMMANDS_IN_FLIGHT
    }

    /// Until when a submission would only wait, unless it is blocking or an answer comes.
    pub fn paused_until(&self, now: Duration) -> Option<Duration> {
        let until = if self.is_blocked() { now + BLOCKED_PAUSE } else { self.lingers_until };
        (until > now).then_some(until)
    }

    /// When it will have a command, unless that takes a submission or an answer.
    pub fn due(&self) -> Option<Duration> {
        let due = match self.waiting.is_empty() {
            _ if self.is_blocked() => return None,
            true if self.held.is_empty() || self.bytes_in_flight() >= WINDOW_BYTES => return None,
            true => self.throttled_until,
            false => Duration::ZERO,
        };
        Some(due.max(self.lingers_until))
    }

    fn bytes_in_flight(&self) -> usize {
        self.in_flight.iter().map(|command| command.bytes).sum()
    }

    /// Frees as many held batches as the throttle allows, up to a command's worth.
    fn release_held(&mut self, now: Duration) {
        if self.held.is_empty() {
            return;
        }
        let unanswered = self.in_flight.front().map_or(Duration::ZERO, |it| now - it.sent);
        self.throttle.update(now, unanswered);
        let room = WINDOW_BYTES.saturating_sub(self.bytes_in_flight()).min(COMMAND_BYTES);
        let mut bytes: usize = self.waiting.iter().map(|it| it.batch.weight()).sum();
        while let Some(next) = self.held.pop_if(|_| bytes < room && self.throttle.wait().is_zero())
        {
            if now < next.expires {
                bytes += next.batch.weight();
                self.throttle.note_released(next.batch.weight());
            }
            self.waiting.push_back(next);
        }
        self.refuse_expired(now);
        self.throttled_until = match self.throttle.wait() {
            Duration::ZERO => Duration::ZERO,
            wait => now + wait.max(NORMAL_LINGER),
        };
    }

    /// The items to publish now, if any. Commands must be answered in the order that they are given.
    pub fn poll_command(&mut self, now: Duration) -> Option<Vec<PublishItem>> {
        self.refuse_expired(now);
        self.due().filter(|&due| due <= now)?;
        self.release_held(now);
        self.waiting.front()?;
        let overtakes = |sent: &InFlight| {
            sent.has_merged_item() && self.waiting.iter().any(|it| sent.has_predecessor_of(it))
        };
        if self.in_flight.iter().any(overtakes) {
            self.haste = Haste::Unsafe;
            return None;
        }
        self.haste = Haste::None;
        let (mut bytes, mut unpacked_bytes) = (0, 0);
        let mut batches = Vec::with_capacity(self.waiting.len().min(4 * HEAVY_BATCHES));
        while unpacked_bytes + SMALL_BYTES <= COMMAND_UNPACKED_BYTES
            && let Some(next) = (self.waiting)
                .pop_front_if(|next| bytes == 0 || bytes + next.batch.weight() <= COMMAND_BYTES)
        {
            bytes += next.batch.weight();
            unpacked_bytes += next.batch.small_bytes().unwrap_or(0);
            batches.push(next);
            self.refuse_expired(now);
        }
        self.lingers_until =
            now + if now < self.load.busy_until { self.linger() } else { Duration::ZERO };
        if self.is_input && self.priority != Priority::Bulk {
            let phase =
                if self.is_urgent_input() { Phase::UrgentQueue } else { Phase::NormalQueue };
            // A request's batches came together, so one stands for all.
            let firsts = batches.iter().filter(|it| it.origin.1 == 0);
            firsts.for_each(|it| phase.observe(now.saturating_sub(it.came)));
        }
        // A batch is large, and this sort moves each only once.
        batches.sort_by_cached_key(|waiting| waiting.batch.tag);
        let (items, item_lens) = self.make_items(now, &batches);
        self.in_flight.push_back(InFlight::new(now, bytes, batches, item_lens));
        Some(items)
    }

    /// Sees to it that the first batch that waits is still worth sending.
    fn refuse_expired(&mut self, now: Duration) {
        while let Some(expired) = (self.waiting.pop_front_if(|next| next.expires <= now))
            .or_else(|| self.held.pop_if(|next| next.expires <= now))
        {
            self.decide(expired.origin, Err(Refusal::Busy.into()));
        }
    }

    fn linger(&self) -> Duration {
        match self.priority {
            Priority::Urgent => Duration::ZERO,
            Priority::Normal => NORMAL_LINGER,
            Priority::Bulk => BULK_LINGER,
        }
    }

    /// The items for batches that are in order of tag, and how many of them each stands for.
    fn make_items(
        &mut self,
        now: Duration,
        mut batches: &[Waiting],
    ) -> (Vec<PublishItem>, Vec<usize>) {
        let is_behind = self.waiting.front().is_some_and(|next| now >= next.came + BEHIND);
        let least = match self.priority {
            // A backlog would get one command for each commit, and fall behind its partner in a join.
            Priority::Urgent | Priority::Normal if self.is_input && is_behind => usize::MAX,
            Priority::Urgent if self.is_input && now >= self.load.heavy_until => usize::MAX,
            Priority::Urgent => URGENT_MERGE_BATCHES,
            Priority::Normal | Priority::Bulk => 2,
        };
        let as_columns = self.is_input && self.priority != Priority::Urgent;
        let (mut items, mut lens) = (Vec::new(), Vec::new());
        while let [first, ..] = batches {
            let rest = batches.iter().map(|waiting| &waiting.batch);
            let run =
                (batches.len() >= least).then(|| mergeable(rest.clone(), self.max_batch_bytes));
            let (item, len) = match run {
                Some(len) if len >= least => (self.merger.merge(rest.take(len), as_columns), len),
                _ => (self.merger.alone(&first.batch, as_columns), 1),
            };
            items.push(item);
            lens.push(len);
            batches = &batches[len..];
        }
        (items, lens)
    }

    /// Takes the answer to the oldest command in flight. If that was committed, says how long it took.
    pub fn handle_answer(
        &mut self,
        now: Duration,
        answer: Result<Vec<Result<Published, Refusal>>, Failure>,
    ) -> Option<Duration> {
        let InFlight { sent, batches, item_lens, .. } =
            self.in_flight.pop_front().expect("only commands are answered");
        if self.haste == Haste::Unsafe {
            self.haste = Haste::Wanted;
        }
        if answer.is_ok() {
            self.throttle.note_commit(now, now - sent);
        }
        let (mut batches, mut again) = (batches.into_iter(), Vec::new());
        for (index, len) in item_lens.into_iter().enumerate() {
            let mut fate = answer.as_ref().map_err(|failure| *failure).and_then(|fates| {
                Ok(fates.get(index).ok_or(Failure::Unknown)?.map(|published| published.offset)?)
            });
            for mut waiting in batches.by_ref().take(len) {
                if fate == Err(Refusal::SendSingly.into()) {
                    waiting.batch.mergeable_bytes = None;
                    again.push(waiting);
                } else {
                    self.decide(waiting.origin, fate);
                    fate = fate.map(|offset| offset + u64::from(waiting.batch.count));
                }
            }
        }
        again.into_iter().rev().for_each(|waiting| self.waiting.push_front(waiting));
        answer.is_ok().then(|| now - sent)
    }

    fn decide(&mut self, (number, place): (u64, usize), fate: AppendResult) {
        let open = self.open.get_mut(&number).expect("a batch's submission is open");
        open.fates[place] = fate;
        open.undecided -= 1;
        if open.undecided == 0 {
            let Open { reply, fates, .. } = self.open.remove(&number).expect("found above");
            self.finished.push_back((reply, fates));
        }
    }

    /// The next submission whose fates are all known.
    pub fn poll_finished(&mut self) -> Option<(R, Vec<AppendResult>)> {
        self.finished.pop_front()
    }
}

impl Load {
    fn note(&mut self, now: Duration, priority: Priority, batches: &[ProducedBatch]) {
        if now >= self.period_end {
            (self.period_end, self.batches, self.bytes) = (now + BUSY_PERIOD, 0, 0);
        }
        self.batches += batches.len();
        self.bytes += batches.iter().map(ProducedBatch::weight).sum::<usize>();
        if self.batches >= BUSY_BATCHES
            || priority == Priority::Bulk && self.bytes >= BUSY_BULK_BYTES
        {
            self.busy_until = self.period_end + BUSY_PERIOD;
        }
        if self.batches >= HEAVY_BATCHES {
            self.heavy_until = self.period_end + BUSY_PERIOD;
        }
    }
}
