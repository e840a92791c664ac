use std::cell::Cell;

use tagline_batch::Unpacker;
use tagline_log::{Position, Slice, Stamp};
use tagline_metadata::{LookupResult, LookupSubject, Partitioner, TaskAnswer, TaskQuestion};
use tagline_state::{Budget, Fetch, Memory, Novelty, Once, Sizes, Time, UnnamedFile};

use super::*;
use crate::api::{Definition, Job, Out, Process, Sink, Source};
use crate::task::{OpenQuestion, Task};
use crate::test_driver::Rehearsal;

const KEYS: u32 = 1_000;
const ALL_TIMES: std::ops::RangeInclusive<Time> = 0..=Time::MAX;

thread_local! {
    /// How often the process has been asked what an answer needs.
    static TRIES: Cell<u32> = const { Cell::new(0) };
}

/// Each key comes at the time of its number of seconds.
struct Seen(Once<u32>);

impl Process for Seen {
    type Key = u32;
    type In = u32;
    type Out = bool;

    fn on_event(&mut self, key: &u32, _: u32, out: &mut Out<'_, bool>) {
        out.emit(self.0.check(key, out.time()) == Novelty::Seen);
        self.0.insert(key, out.time(), out.time());
    }

    fn prefetch(&mut self, key: &u32, _: &u32) {
        self.0.prefetch(key);
    }

    fn prefetch_archived(&mut self, key: &u32, _: &u32, time: Time) {
        self.0.prefetch_archived(key, time, 0);
    }

    fn prefetch_answer(&mut self, key: &u32) {
        TRIES.set(TRIES.get() + 1);
        self.0.prefetch_remembered(key, ALL_TIMES);
    }

    fn answer(&mut self, key: &u32) -> Option<String> {
        Some(self.0.remembered(key, ALL_TIMES).len().to_string())
    }
}

fn define(job: &mut Job) {
    job.horizon(Duration::from_hours(24));
    let numbers = job.read(Source::json("numbers").timed_by(|it: &u32| Time::from(*it) * 1000));
    let keyed = numbers.key_by(u32::clone).partitioned_by(Partitioner::Murmur2);
    let seen = keyed.process(|state| {
        state.answers("seen");
        Seen(state.archived_once("seen"))
    });
    seen.write(Sink::json("repeats"));
}

/// A task with hundreds of segments, which has been offered an old key.
struct OldTask {
    task: Task,
    log: Vec<Slice>,
    last: Position,
    /// The questions that are open, and the answers to the others.
    open: Vec<OpenQuestion>,
    answers: Vec<TaskAnswer>,
    now: Duration,
}

impl OldTask {
    fn new() -> Self {
        let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
        let sizes = Sizes { fingerprint_bits: 32, ..Sizes::TINY };
        let memory = Memory::new(Budget::new(usize::MAX), cache, sizes, 7);
        let mut job = Rehearsal::new(Definition::new("seen", define)).with_memory(memory);
        for key in 0..KEYS {
            job.send("numbers", &key.to_string(), &key);
            job.pass_age(Duration::from_secs(1));
            job.run();
        }
        job.send("numbers", "7", &7);
        let (log, now) = (Vec::from_iter(job.stored().cloned()), job.now());
        let last = log.iter().map(Slice::position).max().unwrap();
        let (open, answers) = Default::default();
        Self { task: job.into_first_task(), log, last, open, answers, now }
    }

    fn ask(&mut self, key: u32) {
        let (task, subject) = (self.task.id(), LookupSubject::Process("seen".into()));
        let key = key.to_string().into_bytes();
        let question = TaskQuestion { id: 0, task, subject, key, changelog_end: Stamp::ZERO };
        self.open.push(OpenQuestion::new(self.now, question));
        self.try_questions();
    }

    fn try_questions(&mut self) {
        self.open.retain_mut(|open| {
            self.task.answer(self.now, open).map(|it| self.answers.push(it)).is_pending()
        });
    }

    /// Does what a worker does for one round trip to the log, with a turn after each page. Gives how many it has read.
    fn round_trip(&mut self) -> usize {
        let fetches = Vec::from_iter(std::iter::from_fn(|| self.task.poll_fetch()));
        self.turn();
        for &fetch in &fetches {
            let Fetch { span, ancestor, .. } = fetch;
            let (tag, stamps) =
                (ancestor.unwrap_or(self.task.changelog()), span.from..=span.through);
            let wanted =
                self.log.iter().filter(|it| it.tag == tag && stamps.contains(&it.mark.stamp));
            self.task.supply(fetch, &Vec::from_iter(wanted.cloned())).unwrap();
            self.turn();
        }
        fetches.len()
    }

    fn turn(&mut self) {
        self.task.turn(self.now, &mut Unpacker::new()).unwrap();
        while self.task.poll_marker(self.now).is_some() {
            self.last.stamp = self.last.stamp.plus(1);
            self.task.saved(self.last);
        }
        self.try_questions();
    }

    fn found(&self) -> usize {
        let is_found = |it: &&TaskAnswer| matches!(it, TaskAnswer::Final(LookupResult::Found { json, .. }) if json == "1");
        self.answers.iter().filter(is_found).count()
    }
}

#[test]
fn a_question_goes_through_the_segments_only_a_few_times_however_many_pages_it_reads() {
    let mut it = OldTask::new();
    (100..105).for_each(|key| it.ask(key));
    let pages: usize = (0..100).map(|_| it.round_trip()).sum();
    assert!(pages > 5 * 400, "{pages} pages");
    assert_eq!(it.found(), 5);
    assert!(TRIES.get() <= 5 * 4, "{} tries", TRIES.get());
}

#[test]
fn an_event_that_needs_a_page_waits_for_no_question() {
    let mut it = OldTask::new();
    (100..160).for_each(|key| it.ask(key));
    let before = it.task.outputs();
    (0..3).for_each(|_| _ = it.round_trip());
    assert!(it.task.outputs() > before && it.answers.is_empty());
}

#[test]
fn under_too_many_questions_a_turn_goes_to_one_that_has_time_left() {
    let mut it = OldTask::new();
    (100..103).for_each(|key| it.ask(key));
    it.now += LOOKUP_TIMEOUT * 3 / 4;
    it.ask(103);
    (0..100).for_each(|_| _ = it.round_trip());
    assert_eq!((it.found(), it.open.len()), (2, 2));
}

#[test]
fn a_question_that_is_given_up_leaves_nothing_to_read_and_holds_no_other_back() {
    let mut it = OldTask::new();
    it.ask(100);
    it.round_trip();
    it.open.clear();
    it.task.pass_time(it.now);
    assert!((0..10).map(|_| it.round_trip()).sum::<usize>() < 5);
    it.ask(101);
    (0..100).for_each(|_| _ = it.round_trip());
    assert_eq!(it.found(), 1);
}
