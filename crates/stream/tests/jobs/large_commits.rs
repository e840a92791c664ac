//! Much that falls due at once must go into many commits, since a worker holds each in memory.

use std::time::Duration;

use tagline_stream::{
    Budget, Job, Keyed, Memory, Out, Process, Rehearsal, Sink, Sizes, Source, State, Stream, Table,
    Time, Timers,
};

use crate::rehearse;
use crate::state::Pages;

/// A key and a time.
type Event = (u32, Time);

/// Their rows come to 4 MB, where a commit should have about 256 KiB.
const MANY: u32 = 4_000;
const LATER: Time = 1_000_000;

fn read(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    let events = job.read(Source::json(stream).timed_by(|event: &Event| event.1));
    events.key_by(|event| event.0).already_partitioned()
}

fn row<T>(_: T) -> String {
    "x".repeat(1_000)
}

fn send(job: &mut Rehearsal, stream: &str, events: impl IntoIterator<Item = Event>) {
    let values = Vec::from_iter(events.into_iter().map(|(key, time)| format!("[{key},{time}]")));
    for batch in values.chunks(100) {
        job.send_batch(stream, 0, batch.iter().map(|value| (None, Some(value.as_bytes()))));
    }
}

/// Only one enormous step fills a slice.
fn assert_rows_come_in_small_commits(mut job: Rehearsal) {
    job.run();
    let largest = job.stored().map(|slice| slice.data.len()).max().unwrap();
    assert_eq!(job.take_records("out").len(), MANY as usize);
    assert!(largest < 1 << 20, "one commit wrote a slice of {largest} bytes");
}

/// Remembers every key, and gives a row by a timer for each that is below [`MANY`].
struct Alarms {
    seen: Table<u32, String>,
    timers: Timers<u32>,
}

impl Alarms {
    fn new(state: &mut State<u32>) -> Self {
        Self { seen: state.table("seen").on_demand(), timers: state.timers("alarms") }
    }
}

impl Process for Alarms {
    type Key = u32;
    type In = Event;
    type Out = u32;

    fn on_event(&mut self, key: &u32, event: Event, _: &mut Out<'_, u32>) {
        if self.seen.get(key).is_none() {
            self.seen.insert(key, "seen ".repeat(20));
        }
        if *key < MANY {
            self.timers.set(key, event.1 + 1_000);
        }
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, u32>) {
        out.emit(*key);
    }

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.seen.prefetch(key);
    }
}

fn alarms(job: &mut Job) {
    read(job, "events").process(Alarms::new).map(row).write(Sink::json("out"));
}

fn send_keys_from(job: &mut Rehearsal, first: u32) {
    for tens in 0..MANY / 10 {
        send(job, "events", (0..10).map(|ones| (first + 10 * tens + ones, 0)));
        job.run();
    }
}

/// Has one event make something due for each of many keys, just after a takeover.
fn check_all_due_at_once(mut job: Rehearsal) {
    send_keys_from(&mut job, 0);
    job.crash();
    send(&mut job, "events", [(MANY + 500, LATER), (MANY + 1_000, LATER)]);
    assert_rows_come_in_small_commits(job);
}

#[test]
fn timers_that_are_all_due_at_once_fire_in_small_commits() {
    check_all_due_at_once(rehearse(alarms, 1, 1));
}

/// A job that has seen the keys from [`MANY`] on. They are older than every timer, so a successor leaves
/// them in the log.
fn with_old_keys(define: fn(&mut Job)) -> Rehearsal {
    let sizes = Sizes { fingerprint_bits: 32, ..Sizes::TINY };
    let memory = Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), sizes, 7);
    let mut job = rehearse(define, 1, 1).with_memory(memory);
    send_keys_from(&mut job, MANY);
    job
}

#[test]
fn timers_behind_an_event_that_waits_for_its_state_fire_in_small_commits() {
    check_all_due_at_once(with_old_keys(alarms));
}

#[test]
fn so_do_those_that_a_small_rise_of_the_watermark_makes_due() {
    let mut job = with_old_keys(alarms);
    send_keys_from(&mut job, 0);
    send(&mut job, "events", [(2 * MANY, 999)]);
    job.run();
    job.crash();
    send(&mut job, "events", [(MANY + 500, 1_000), (MANY + 1_000, 1_000)]);
    assert_rows_come_in_small_commits(job);
}

/// Like [`Alarms`], but each timer sets the next, until there have been [`MANY`].
struct Ticks<const CHAINS: u32, const DELAY_MS: Time>(Alarms);

impl<const CHAINS: u32, const DELAY_MS: Time> Process for Ticks<CHAINS, DELAY_MS> {
    type Key = u32;
    type In = Event;
    type Out = u32;

    fn on_event(&mut self, key: &u32, event: Event, out: &mut Out<'_, u32>) {
        self.0.on_event(key, event, out);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, u32>) {
        out.emit(*key);
        if key + CHAINS < MANY {
            self.0.timers.set(&(key + CHAINS), out.time() + DELAY_MS);
        }
    }

    fn prefetch(&mut self, key: &u32, event: &Event) {
        self.0.prefetch(key, event);
    }
}

#[test]
fn so_do_timers_that_each_set_the_next() {
    let mut job = with_old_keys(|job| {
        let ticks = read(job, "events").process(|state| Ticks::<1, 100>(Alarms::new(state)));
        ticks.map(row).write(Sink::json("out"));
    });
    send_keys_from(&mut job, 2 * MANY);
    job.crash();
    send(&mut job, "events", [(MANY + 500, 0), (0, 0), (MANY + 700, LATER), (MANY + 900, LATER)]);
    assert_rows_come_in_small_commits(job);
}

/// A job with timers that repeat every 20 ms, starting at 1,000, for each of a hundred keys that comes.
fn with_fast_ticks() -> Rehearsal {
    let mut job = with_old_keys(|job| {
        let ticks = read(job, "events").process(|state| Ticks::<100, 20>(Alarms::new(state)));
        ticks.map(row).write(Sink::json("out"));
    });
    send_keys_from(&mut job, 2 * MANY);
    job
}

#[test]
fn so_do_a_few_timers_that_each_repeat_many_times_within_a_second() {
    let mut job = with_fast_ticks();
    send(&mut job, "events", (0..100).map(|key| (key, 0)).chain([(3 * MANY, 999)]));
    job.run();
    job.crash();
    send(&mut job, "events", [(MANY + 500, 999), (MANY + 700, 1_900), (MANY + 900, 1_900)]);
    assert_rows_come_in_small_commits(job);
}

#[test]
fn so_do_repeating_timers_that_deferred_events_set() {
    let mut job = with_fast_ticks();
    send(&mut job, "events", [(3 * MANY, 999)]);
    job.run();
    job.crash();
    job.run();
    send(&mut job, "events", [(MANY + 500, 999)]);
    send(&mut job, "events", (0..100).map(|key| (key, 0)));
    send(&mut job, "events", [(MANY + 700, 1_900), (MANY + 900, 1_900)]);
    assert_rows_come_in_small_commits(job);
}

#[test]
fn so_do_windows_behind_such_an_event() {
    check_all_due_at_once(with_old_keys(|job| {
        let events = read(job, "events").scan("seen", |seen: &mut String, event: Event, out| {
            *seen = "seen ".repeat(20);
            if event.0 < MANY {
                out.emit(event);
            }
        });
        let windows = events.key_by(|event| event.0).already_partitioned();
        windows.tumbling(Duration::from_secs(1)).count("n").map(row).write(Sink::json("out"));
    }));
}

#[test]
fn windows_and_sessions_that_all_close_at_once_do_so_in_small_commits() {
    const SPAN: Duration = Duration::from_secs(1);
    let jobs: [fn(&mut Job); 2] = [
        |job| read(job, "events").tumbling(SPAN).count("n").map(row).write(Sink::json("out")),
        |job| read(job, "events").sessions(SPAN).count("n").map(row).write(Sink::json("out")),
    ];
    jobs.into_iter().for_each(|define| check_all_due_at_once(rehearse(define, 1, 1)));
}

fn pairs(job: &mut Job) -> Stream<(Event, Event)> {
    let (left, right) = (read(job, "left"), read(job, "right"));
    left.interval_join("pairs", right, 0..=1_000)
}

#[test]
fn the_pairs_of_one_event_of_an_interval_join_come_in_small_commits() {
    let mut job = rehearse(|job| pairs(job).map(row).write(Sink::json("out")), 1, 1);
    send(&mut job, "right", (0..MANY).map(|_| (7, 0)));
    job.run();
    send(&mut job, "left", [(7, 0)]);
    assert_rows_come_in_small_commits(job);
}

#[test]
fn small_events_bring_only_a_few_wide_values_into_memory_at_a_time() {
    const WIDE: u32 = 400;
    fn define(job: &mut Job) {
        let lengths = read(job, "events").scan("notes", |note: &mut String, event, out| {
            let length = if note.is_empty() && event.0 < WIDE { 100_000 } else { 100 };
            note.push_str(&"x".repeat(length));
            out.emit(note.len());
        });
        lengths.write(Sink::json("out"));
    }
    for is_taken_over in [false, true] {
        let sizes = Sizes { decoded_bytes: 500_000, ..Sizes::USUAL };
        let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), sizes, 7);
        let mut job = rehearse(define, 1, 1).with_memory(memory);
        for key in 0..WIDE {
            send(&mut job, "events", [(key, 0)]);
            job.run();
        }
        send(&mut job, "events", (WIDE..10_000).map(|key| (key, 0)));
        job.take_records("out");
        if is_taken_over {
            job.crash();
        }
        send(&mut job, "events", (0..WIDE).map(|key| (key, 0)));
        let (mut written, mut most) = (job.changelog_bytes_written(), 0);
        while job.step() {
            let before = std::mem::replace(&mut written, job.changelog_bytes_written());
            most = most.max(written - before).max(job.memory_bytes());
        }
        assert_eq!(job.take::<usize>("out"), [100_100; WIDE as usize]);
        assert!(most < 4 << 20, "{most} bytes; taken over: {is_taken_over}");
    }
}
