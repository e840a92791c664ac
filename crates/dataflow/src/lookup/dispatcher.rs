//! Carrying the questions of many searches to their tasks, and the answers back.
//!
//! A question first joins a *round*, which finds where its task's changelog ends. The task answers only once it has saved
//! that marker, so it includes all that any consumer had read when the lookup came. This is Raft's ReadIndex, one level
//! up. A round has the questions of one shard, so a shard that is down delays only its own keys.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagline_log::{NodeId, ShardId, Stamp, Tag};
use tagline_metadata::{LOOKUP_TIMEOUT, LookupResult, QuestionBatch, TaskAnswer, TaskId};

use super::threads::{ThreadKey, Threads};
use super::{Search, Step, Target};
use crate::inspect::InspectError;

/// Rounds start this often at most, however many lookups there are.
const ROUND_PERIOD: Duration = Duration::from_millis(1);
/// How often open questions are gone through, and so the pause before a task that could not answer is asked again.
const REVIEW_PERIOD: Duration = Duration::from_millis(20);
/// The same while there are none.
const IDLE_REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A task that has not answered for this long may have a successor, which is summoned. That is repeated as often.
const SUMMON_AFTER: Duration = Duration::from_millis(100);
/// A task that has not answered for this long may not be running at all.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// What a [`Dispatcher`] needs done.
pub enum Output<L, P> {
    /// A lookup has its result.
    Result(L, Result<LookupResult, InspectError>),
    /// A poll has its reply.
    Reply(P, QuestionBatch),
    /// Every replica of this shard is to get a [summons](tagline_metadata::LookupRequest::Summon) for these tasks.
    Summon(ShardId, Vec<TaskId>),
}

/// Questions that wait for the ends of some changelogs.
pub struct Round {
    /// Sorted.
    pub changelogs: Vec<Tag>,
    questions: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    InRound,
    /// With its task's changelog's end, and the thread that has it.
    Routed(Stamp, Option<ThreadKey>),
    /// It joins a round after the next review.
    PutOff,
}

struct Question {
    search: u64,
    task: TaskId,
    changelog: Tag,
    progress: Progress,
}

struct Silence {
    since: Duration,
    last_asked_at: Duration,
    summoned_at: Option<Duration>,
}

/// A node's open lookups. `L` and `P` are whatever its driver needs in order to reply to a lookup, and to a poll.
///
/// After any calls, the driver starts the [rounds](Dispatcher::poll_rounds) that are due and takes all
/// [outputs](Dispatcher::poll_output). It does so again by the [next alarm](Dispatcher::next_alarm).
pub struct Dispatcher<L, P> {
    threads: Threads<P>,
    /// Each with when it began.
    searches: FxHashMap<u64, (Search, L, Duration)>,
    questions: FxHashMap<u64, Question>,
    last_id: u64,
    /// The questions for the next rounds.
    unasked: BTreeMap<ShardId, Vec<u64>>,
    /// The tasks that have been asked, and have not answered since.
    silences: FxHashMap<TaskId, Silence>,
    summonses: BTreeMap<ShardId, BTreeSet<TaskId>>,
    results: VecDeque<Output<L, P>>,
    next_round: Duration,
    last_review: Duration,
}

impl<L, P> Dispatcher<L, P> {
    /// Its ids follow from `random`, so that no answer to an earlier life of its node is taken for one to this.
    pub fn new(random: u64) -> Self {
        Self {
            threads: Threads::new(),
            searches: FxHashMap::default(),
            questions: FxHashMap::default(),
            last_id: random >> 2,
            unasked: BTreeMap::new(),
            silences: FxHashMap::default(),
            summonses: BTreeMap::new(),
            results: VecDeque::new(),
            next_round: Duration::ZERO,
            last_review: Duration::ZERO,
        }
    }

    /// Starts a lookup. If it has no result within [`LOOKUP_TIMEOUT`], it is dropped.
    pub fn look_up(&mut self, now: Duration, target: Rc<Target>, key: &str, lookup: L) {
        let (search, step) = Search::new(target, key);
        self.last_id += 1;
        self.searches.insert(self.last_id, (search, lookup, now));
        self.take_step(self.last_id, step);
    }

    fn take_step(&mut self, search: u64, step: Step) {
        let (tasks, progress) = match step {
            Step::Ask(tasks) => (tasks, Progress::InRound),
            Step::AskLater(task) => ([task].into_iter().collect(), Progress::PutOff),
            Step::Done(result) => {
                let (_, lookup, _) = self.searches.remove(&search).expect("it took the step");
                return self.results.push_back(Output::Result(lookup, result));
            }
        };
        for task in tasks {
            let changelog = self.searches[&search].0.changelog(task);
            self.last_id += 1;
            self.questions.insert(self.last_id, Question { search, task, changelog, progress });
            if progress == Progress::InRound {
                self.unasked.entry(changelog.anchor()).or_default().push(self.last_id);
            }
        }
    }

    /// The rounds to start now. Each must ask the log only after this call.
    pub fn poll_rounds(&mut self, now: Duration) -> Vec<Round> {
        if self.unasked.is_empty() || now < self.next_round {
            return Vec::new();
        }
        self.next_round = now + ROUND_PERIOD;
        let round = |questions: Vec<u64>| {
            let open = questions.iter().filter_map(|id| self.questions.get(id));
            let changelogs = Vec::from_iter(BTreeSet::from_iter(open.map(|it| it.changelog)));
            (!changelogs.is_empty()).then_some(Round { changelogs, questions })
        };
        std::mem::take(&mut self.unasked).into_values().filter_map(round).collect()
    }

    /// Takes the last stamp of each of a round's changelogs, or word that they could not be found.
    pub fn handle_ends(&mut self, now: Duration, round: Round, ends: Option<Vec<Stamp>>) {
        for id in round.questions {
            let Some(question) = self.questions.get_mut(&id) else { continue };
            let at = round.changelogs.binary_search(&question.changelog).expect("it was listed");
            question.progress =
                ends.as_ref().map_or(Progress::PutOff, |ends| Progress::Routed(ends[at], None));
            self.route(now, id);
        }
    }

    /// Has a question go to its task's thread, unless it is there already.
    fn route(&mut self, now: Duration, id: u64) {
        let Question { search, task, changelog, progress } =
            self.questions.get_mut(&id).expect("it is open");
        let (Progress::Routed(end, thread), Some((search, ..))) =
            (progress, self.searches.get(search))
        else {
            return;
        };
        if thread.is_none() || *thread != self.threads.owner(*task) {
            *thread = self.threads.ask(now, search.question(id, *task, *end));
        }
        let new = Silence { since: now, last_asked_at: now, summoned_at: None };
        let silence = self.silences.entry(*task).or_insert(new);
        silence.last_asked_at = now;
        let is_lost = thread.is_none() || now >= silence.since + SUMMON_AFTER;
        if is_lost && silence.summoned_at.is_none_or(|at| now >= at + SUMMON_AFTER) {
            silence.summoned_at = Some(now);
            self.summonses.entry(changelog.anchor()).or_default().insert(*task);
        }
    }

    fn route_all(&mut self, now: Duration) {
        let mut open = Vec::from_iter(self.questions.keys().copied());
        open.sort_unstable();
        open.into_iter().for_each(|id| self.route(now, id));
    }

    /// Takes a [poll](tagline_metadata::LookupRequest::Poll) that came on this connection.
    pub fn handle_poll(
        &mut self,
        now: Duration,
        (connection, poll): (u64, P),
        tasks: Vec<(TaskId, u64)>,
        answers: Vec<(u64, TaskAnswer)>,
    ) {
        for (id, answer) in answers {
            let Some(Question { search, task, .. }) = self.questions.remove(&id) else { continue };
            if answer != TaskAnswer::NotNow {
                self.silences.remove(&task);
            }
            if let Some((it, ..)) = self.searches.get_mut(&search) {
                let step = it.handle_answer(task, answer);
                self.take_step(search, step);
            }
        }
        if self.threads.handle_poll(now, connection, poll, tasks) {
            self.route_all(now);
        }
    }

    /// Takes a node's [summons](tagline_metadata::LookupRequest::Summon).
    pub fn handle_summons(&mut self, node: NodeId, tasks: &[TaskId]) {
        tasks.iter().for_each(|&task| self.threads.summon(node, task));
    }

    /// Whether it is time for a [review](Dispatcher::review).
    pub fn is_review_due(&self, now: Duration) -> bool {
        now >= self.next_review()
    }

    /// Goes through the open lookups. `is_wanted` is shown each, and whether one of its tasks is overdue.
    pub fn review(
        &mut self,
        now: Duration,
        mut is_wanted: impl FnMut(&mut L, &Target, bool) -> bool,
    ) {
        self.last_review = now;
        self.silences.retain(|_, it| now < it.last_asked_at + LOOKUP_TIMEOUT);
        let is_overdue =
            |task| self.silences.get(&task).is_some_and(|it| now >= it.since + OVERDUE_AFTER);
        let overdue = self.questions.values().filter(|it| is_overdue(it.task));
        let overdue = BTreeSet::from_iter(overdue.map(|it| it.search));
        self.searches.retain(|id, (search, lookup, since)| {
            now < *since + LOOKUP_TIMEOUT
                && is_wanted(lookup, search.target(), overdue.contains(id))
        });
        self.questions.retain(|_, it| self.searches.contains_key(&it.search));
        for (&id, question) in
            self.questions.iter_mut().filter(|it| it.1.progress == Progress::PutOff)
        {
            question.progress = Progress::InRound;
            self.unasked.entry(question.changelog.anchor()).or_default().push(id);
        }
        self.threads.tidy(now, |id| self.questions.contains_key(&id));
        self.route_all(now);
    }

    fn next_review(&self) -> Duration {
        self.last_review
            + if self.questions.is_empty() { IDLE_REVIEW_PERIOD } else { REVIEW_PERIOD }
    }

    /// When a round or a review is next due.
    pub fn next_alarm(&self) -> Duration {
        let round = (!self.unasked.is_empty()).then_some(self.next_round);
        round.into_iter().fold(self.next_review(), Duration::min)
    }

    /// The next thing to do.
    pub fn poll_output(&mut self, now: Duration) -> Option<Output<L, P>> {
        let reply = self.threads.poll_reply(now).map(|(poll, batch)| Output::Reply(poll, batch));
        reply.or_else(|| self.results.pop_front()).or_else(|| {
            let (shard, tasks) = self.summonses.pop_first()?;
            Some(Output::Summon(shard, tasks.into_iter().collect()))
        })
    }
}
