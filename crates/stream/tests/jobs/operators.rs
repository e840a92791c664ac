//! Windows and joins give what a plain loop over the same events gives, with crashes in between.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::de::DeserializeOwned;
use tagline_stream::{Job, Keyed, Rehearsal, Reject, Sink, Source, Time, Window};

use crate::rehearse;

/// A key and a time.
type Event = (u32, Time);

const PARTITIONS: u32 = 3;
/// The key of the events that close everything at the end.
const CLOSER: u32 = 1_000;

fn events(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    let source = Source::json(stream).timed_by(|event: &Event| event.1);
    job.read(source.lateness(Duration::from_millis(100))).key_by(|event| event.0)
}

/// Sends events, a little out of order, to any partition of each stream, crashing now and then.
fn play(job: &mut Rehearsal, streams: &[&str]) -> Vec<Vec<Event>> {
    let (mut rng, mut sent) = (SmallRng::seed_from_u64(7), vec![Vec::new(); streams.len()]);
    for now in (0..6_000).step_by(5) {
        let event = (rng.random_range(0..20), now + rng.random_range(0..100));
        let stream = rng.random_range(0..streams.len());
        job.send(streams[stream], &now.to_string(), &event);
        sent[stream].push(event);
        match rng.random_range(0..30) {
            0 => job.crash(),
            1..10 => _ = job.step(),
            _ => {}
        }
    }
    let end = format!("[{CLOSER},100000]");
    for (stream, partition) in streams.iter().flat_map(|it| (0..PARTITIONS).map(move |p| (it, p))) {
        job.send_batch(stream, partition, [(None, Some(end.as_bytes()))]);
    }
    sent
}

fn sorted<T: DeserializeOwned + Ord>(job: &mut Rehearsal) -> Vec<T> {
    let mut rows = job.take("out");
    rows.sort();
    rows
}

fn flat(window: Window<u32, u64>) -> (u32, Time, Time, u64) {
    (window.key, window.start, window.end, window.value)
}

#[test]
fn hopping_windows_count_an_event_in_every_window_that_covers_it() {
    fn define(job: &mut Job) {
        let (size, hop) = (Duration::from_millis(500), Duration::from_millis(200));
        events(job, "in").hopping(size, hop).count("n").map(flat).write(Sink::json("out"));
    }
    let mut job = rehearse(define, PARTITIONS, 5);
    let mut expected = BTreeMap::<_, u64>::new();
    for (key, time) in play(&mut job, &["in"]).concat() {
        for start in (-400..=time).step_by(200).filter(|start| time < start + 500) {
            *expected.entry((key, start)).or_default() += 1;
        }
    }
    let expected = expected.into_iter().map(|((key, start), n)| (key, start, start + 500, n));
    assert_eq!(sorted::<(u32, Time, Time, u64)>(&mut job), expected.collect::<Vec<_>>());
}

#[test]
fn a_session_takes_in_events_of_all_partitions_until_there_is_a_gap() {
    fn define(job: &mut Job) {
        let sessions = events(job, "in").sessions(Duration::from_millis(130));
        let counts = sessions.aggregate("n", |n: &mut u64, _| *n += 1, |n, more| *n += more);
        counts.map(flat).write(Sink::json("out"));
    }
    let mut job = rehearse(define, PARTITIONS, 4);
    let mut sent = play(&mut job, &["in"]).concat();
    sent.sort_unstable();
    let sessions = sent.chunk_by(|a, b| a.0 == b.0 && b.1 - a.1 < 130);
    let expected = sessions.map(|it| (it[0].0, it[0].1, it[it.len() - 1].1 + 130, it.len() as u64));
    assert_eq!(sorted::<(u32, Time, Time, u64)>(&mut job), expected.collect::<Vec<_>>());
}

#[test]
fn an_event_for_a_session_that_has_closed_is_counted_in_one_of_its_own() {
    fn define(job: &mut Job) {
        let counts = events(job, "in").sessions(Duration::from_millis(100)).count("n");
        counts.map(flat).write(Sink::json("out"));
    }
    let mut job = rehearse(define, 1, 2);
    let mut rows_after = |events: &[Event]| {
        events.iter().for_each(|event| job.send("in", "", event));
        sorted::<(u32, Time, Time, u64)>(&mut job)
    };
    assert_eq!(rows_after(&[(1, 0), (1, 99), (2, 50), (1, 199)]), []);
    assert_eq!(rows_after(&[(CLOSER, 1_000)]), [(1, 0, 199, 2), (1, 199, 299, 1), (2, 50, 150, 1)]);
    assert_eq!(rows_after(&[(1, 10)]), [(1, 10, 110, 1)]);
}

#[test]
fn an_interval_join_finds_every_pair_once() {
    fn define(job: &mut Job) {
        let pairs = events(job, "left").interval_join("j", events(job, "right"), -50..=300);
        pairs.filter(|(left, _)| left.0 != CLOSER).write(Sink::json("out"));
    }
    let mut job = rehearse(define, PARTITIONS, 6);
    let sent = play(&mut job, &["left", "right"]);
    let pairs = sent[0].iter().flat_map(|&left| sent[1].iter().map(move |&right| (left, right)));
    let mut expected: Vec<_> =
        pairs.filter(|(l, r)| l.0 == r.0 && (-50..=300).contains(&(r.1 - l.1))).collect();
    expected.sort_unstable();
    assert_eq!(sorted::<(Event, Event)>(&mut job), expected);
}

#[test]
fn a_hot_key_costs_an_interval_join_no_more_for_each_event() {
    fn define(job: &mut Job) {
        let pairs = events(job, "left").interval_join("j", events(job, "right"), 0..=100_000);
        pairs.write(Sink::json("out"));
    }
    let mut job = rehearse(define, 1, 2);
    for time in 0..2_000 {
        job.send("left", "", &(1, time));
        job.run();
    }
    job.send("right", "", &(1, 2_000));
    assert_eq!(job.take::<(Event, Event)>("out").len(), 2_000);
    assert!(job.changelog_bytes_written() < 2_000 * 300, "{}", job.changelog_bytes_written());
}

#[test]
fn a_table_join_sees_the_latest_row() {
    fn define(job: &mut Job) {
        events(job, "events").table_join("rows", events(job, "rows")).write(Sink::json("out"));
    }
    let mut job = rehearse(define, 1, 2);
    for (stream, event) in
        [("events", (1, 0)), ("rows", (1, 5)), ("rows", (1, 3)), ("events", (1, 9))]
    {
        job.send(stream, "", &event);
        job.run();
    }
    assert_eq!(job.take::<(Event, Option<Event>)>("out"), [((1, 0), None), ((1, 9), Some((1, 3)))]);
}

#[test]
fn event_time_crosses_several_shuffles_and_a_merge_of_unequal_depths() {
    fn define(job: &mut Job) {
        let second = Duration::from_secs(1);
        let counted = events(job, "deep").tumbling(second).count("by key").map(|it| it.value);
        let direct = job.read(Source::json("shallow").timed_by(|it: &Event| it.1).lateness(second));
        let all = counted.merge(direct.map(|_| 1)).key_by(|_| 0).tumbling(2 * second);
        let sums = all.aggregate("in all", |sum: &mut u64, n| *sum += n, |sum, n| *sum += n);
        sums.map(flat).write(Sink::json("out"));
    }
    let mut job = rehearse(define, PARTITIONS, 7);
    let sent = play(&mut job, &["deep", "shallow"]).concat();
    let count = |start| sent.iter().filter(|it| (start..start + 2_000).contains(&it.1)).count();
    let expected =
        [0, 2_000, 4_000, 6_000].map(|start| (0, start, start + 2_000, count(start) as u64));
    assert_eq!(sorted::<(u32, Time, Time, u64)>(&mut job), expected);
}

#[test]
fn after_a_shuffle_a_key_is_in_the_partition_where_a_java_client_would_put_it() {
    fn define(job: &mut Job) {
        let keys = job.read(Source::<String>::json("in"));
        let (direct, moved) = keys.branch(String::clone);
        direct.write(Sink::json("direct").keyed_by(String::clone));
        moved.key_by(String::clone).shuffled().write(Sink::json("moved").keyed_by(String::clone));
    }
    for tasks in [2, 7, 12, 23] {
        let mut job = rehearse(define, 5, tasks);
        (0..200).map(|it| it.to_string()).for_each(|key| job.send("in", &key, &key));
        let [direct, moved] = ["direct", "moved"].map(|stream| {
            job.take_records(stream)
                .into_iter()
                .map(|it| (it.key, it.partition))
                .collect::<BTreeMap<_, _>>()
        });
        assert_eq!((direct.len(), &direct), (200, &moved));
    }
}

#[test]
#[should_panic = "use Job::rejects"]
fn a_bad_record_is_never_dropped_silently() {
    let mut job = rehearse(|job| job.read(Source::<u8>::json("in")).write(Sink::json("out")), 1, 1);
    job.send("in", "", &"text");
    job.run();
}

#[test]
fn a_bad_record_is_rejected_however_much_of_it_the_error_quotes() {
    let define = |job: &mut Job| {
        job.read(Source::<u8>::json("in")).write(Sink::json("out"));
        job.rejects().write(Sink::json("rejects"));
    };
    let mut job = rehearse(define, 1, 1);
    job.send("in", "", &"\x7f".repeat(700_000));
    job.send("in", "", &7);
    assert_eq!(job.take::<u8>("out"), [7]);
    assert_eq!(job.take::<Reject>("rejects").len(), 1);
}

#[test]
fn every_call_of_rejects_gets_each_bad_record() {
    let define = |job: &mut Job| {
        job.rejects().write(Sink::json("rejects"));
        job.read(Source::<u8>::json("in")).write(Sink::json("out"));
        job.rejects().map(|it| it.offset).write(Sink::json("alerts"));
    };
    let mut job = rehearse(define, 1, 1);
    job.send("in", "", &7);
    job.send("in", "", &"bad");
    assert_eq!(job.take::<Reject>("rejects").len(), 1);
    assert_eq!(job.take::<u64>("alerts"), [1]);
}
