//! A task whose state is only in the log gets through a backlog in few round trips, whatever the shape of its job.

use std::time::Duration;

use tagline_stream::{
    Budget, Job, Keyed, Memory, Out, Process, Rehearsal, Sink, Sizes, Source, Stream, Table, Time,
    Timers,
};

use crate::rehearse;
use crate::state::Pages;

/// A key and a time.
type Event = (u32, Time);

const KEYS: u32 = 20_000;
const BATCH: u32 = 100;
const HOUR_MS: Time = 3_600_000;

fn read(job: &mut Job, stream: &str) -> Stream<Event> {
    job.read(Source::json(stream).timed_by(|it: &Event| it.1))
}

fn start(define: fn(&mut Job)) -> Rehearsal {
    let sizes = Sizes { block_bytes: 256, decoded_bytes: 1_000, ..Sizes::USUAL };
    let memory = Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), sizes, 7);
    rehearse(define, 1, 1).with_memory(memory)
}

fn send(job: &mut Rehearsal, stream: &str, keys: impl Iterator<Item = u32>, time: Time) {
    let values = Vec::from_iter(keys.map(|key| format!("[{key},{time}]")));
    job.send_batch(stream, 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
}

/// Sends each key once, in many commits.
fn fill(job: &mut Rehearsal, stream: &str, time: Time) {
    for first in (0..KEYS).step_by(BATCH as usize) {
        send(job, stream, first..first + BATCH, time);
        job.run();
    }
}

/// Sends each key again, in such an order that every turn meets some commits for the first time.
fn send_backlog(job: &mut Rehearsal, stream: &str, time: Time) {
    for first in (0..KEYS).step_by(BATCH as usize).rev() {
        send(job, stream, first..first + BATCH, time);
    }
}

#[track_caller]
fn assert_round_trips(job: &mut Rehearsal, most: usize) {
    let round_trips = job.run_counting_round_trips();
    assert!((1..=most).contains(&round_trips), "{round_trips} round trips");
}

/// Gives each key with the number of times that it has come.
fn repeats(events: Keyed<u32, Event>, name: &str) -> Stream<Event> {
    events.scan(name, |seen: &mut (u32, String), event, out| {
        *seen = (seen.0 + 1, "ballast ".repeat(3));
        out.emit((event.0, seen.0.into()));
    })
}

#[track_caller]
fn check_counts(define: fn(&mut Job), most: usize) {
    let mut job = start(define);
    fill(&mut job, "in", 0);
    job.take::<Event>("out");
    job.crash();
    send_backlog(&mut job, "in", 0);
    assert_round_trips(&mut job, most);
    let firsts = (0..KEYS).step_by(BATCH as usize).rev();
    let expected = firsts.flat_map(|first| first..first + BATCH).map(|key| (key, 2));
    assert!(job.take::<Event>("out").into_iter().eq(expected));
}

#[test]
fn a_process_that_reads_a_source() {
    let define = |job: &mut Job| {
        let events = read(job, "in").flat_map(Some).key_by(|it| it.0).already_partitioned();
        repeats(events, "seen").write(Sink::json("out"));
    };
    check_counts(define, 12);
}

#[test]
fn a_process_after_a_shuffle() {
    let define = |job: &mut Job| {
        repeats(read(job, "in").key_by(|it| it.0), "seen").write(Sink::json("out"));
    };
    check_counts(define, 12);
}

#[test]
fn a_process_behind_another() {
    let define = |job: &mut Job| {
        let first = repeats(read(job, "in").key_by(|it| it.0).already_partitioned(), "first");
        // Its keys are in another order, so that the first one's fetches bring none of its blocks in time.
        let scattered = first.key_by(|it| it.0 * 7_919 % KEYS).already_partitioned();
        repeats(scattered, "second").write(Sink::json("out"));
    };
    check_counts(define, 30);
}

/// Gives each key when its timer fires, with what it has kept for it.
struct Alarms(Table<u32, (Time, String)>, Timers<u32>);

impl Process for Alarms {
    type Key = u32;
    type In = Event;
    type Out = Event;

    fn on_event(&mut self, key: &u32, (_, time): Event, _: &mut Out<'_, Event>) {
        self.0.insert(key, (time, "ballast ".repeat(25)));
        self.1.set(key, time + HOUR_MS + Time::from(*key));
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Event>) {
        out.emit((*key, self.0.remove(key).expect("it was kept").0));
    }

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.0.prefetch(key);
    }

    fn prefetch_timer(&mut self, key: &u32) {
        self.0.prefetch(key);
    }
}

#[test]
fn timers_that_need_their_keys() {
    let mut job = start(|job| {
        let events = read(job, "in").key_by(|it| it.0).already_partitioned();
        let alarms = events.process(|it| Alarms(it.table("kept").on_demand(), it.timers("alarms")));
        alarms.write(Sink::json("out"));
    });
    job.set_log_time(3 * HOUR_MS);
    fill(&mut job, "in", 1);
    job.crash();
    send(&mut job, "in", KEYS..KEYS + 1, 2 * HOUR_MS);
    assert_round_trips(&mut job, 50);
    assert!(job.take::<Event>("out").into_iter().eq((0..KEYS).map(|key| (key, 1))));
}

fn pairs(job: &mut Job) {
    job.grace(Duration::from_hours(24));
    let [left, right] = ["left", "right"].map(|it| read(job, it).key_by(|it| it.0));
    left.interval_join("pairs", right, 0..=1_000).map(|it| it.1).write(Sink::json("out"));
}

#[track_caller]
fn check_pairs(job: &mut Rehearsal, most: usize) {
    job.crash();
    send_backlog(job, "right", 10);
    assert_round_trips(job, most);
    let mut pairs = job.take::<Event>("out");
    pairs.sort_unstable();
    assert!(pairs.into_iter().eq((0..KEYS).map(|key| (key, 10))));
}

#[test]
fn an_interval_join() {
    let mut job = start(pairs);
    fill(&mut job, "left", 5);
    check_pairs(&mut job, 35);
}

#[test]
fn an_interval_join_whose_partners_are_archived() {
    let mut job = start(pairs);
    job.set_log_time(20 * HOUR_MS);
    fill(&mut job, "left", 5);
    for hour in 1..6 {
        for stream in ["left", "right"] {
            send(&mut job, stream, KEYS..KEYS + 1, hour * HOUR_MS);
        }
        job.run();
        job.pass_age(Duration::from_hours(1));
    }
    job.take::<Event>("out");
    assert!(job.archive_bytes() > 100_000, "{} bytes", job.archive_bytes());
    check_pairs(&mut job, 35);
}
