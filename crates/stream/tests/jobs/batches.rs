//! A job writes the same rows in the same order however its input is cut into batches, and however those are stored.

use std::cell::RefCell;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tagline_stream::{
    Decoded, Either, FlatValue, Job, Out, Partitioner, Process, Sink, Source, Stream, Table, Time,
    Timers,
};

use crate::rehearse;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Event {
    key: u32,
    ts: Time,
    note: Option<String>,
    share: Option<f64>,
}

/// Mostly events, a little out of order, of which some need the full parser and some are bad.
fn input() -> Vec<String> {
    let mut rng = SmallRng::seed_from_u64(1);
    Vec::from_iter((0..3_000).map(|number| {
        let (key, ts) = (rng.random_range(0..9), 100 + number / 4 - rng.random_range(0..12));
        let more = match rng.random_range(0..40) {
            0 => r#","note":"a\n""#,
            1 => r#","note":null,"share":-0.5"#,
            2 => r#","share":3"#,
            3 => r#","other":{"key":[1]}"#,
            4 => r#","note":7"#,
            5 => r#","key":1"#,
            6 => return format!(r#"{{"schema":0,"payload":{{"key":{key},"ts":{ts}}}}}"#),
            7..20 => r#","note":"é""#,
            _ => "",
        };
        format!(r#"{{"key":{key},"ts":{ts}{more}}}"#)
    }))
}

fn read(job: &mut Job) -> Stream<Event> {
    job.rejects().write(Sink::json("out"));
    job.read(Source::json("in").timed_by(|it: &Event| it.ts).lateness(Duration::from_millis(5)))
}

/// The job's rows, if it runs after every `run` records, and those come in slices of `slice`.
fn rows(define: fn(&mut Job), (run, slice): (usize, usize), as_columns: bool) -> Vec<String> {
    let mut job = rehearse(define, 1, 1);
    if as_columns {
        job.store_as_columns();
    }
    for values in input().chunks(run) {
        for values in values.chunks(slice) {
            job.send_batch("in", 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
        }
        job.run();
    }
    Vec::from_iter(
        job.take_records("out").into_iter().map(|it| String::from_utf8(it.value).unwrap()),
    )
}

fn assert_batches_change_nothing(define: fn(&mut Job)) {
    let singly = rows(define, (1, 1), false);
    assert!(singly.len() > 300, "only {} rows", singly.len());
    for (sizes, as_columns) in
        [(4, 1), (50, 3), (3_000, 1_000)].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        assert!(rows(define, sizes, as_columns) == singly, "{sizes:?}, as columns: {as_columns}");
    }
}

/// Shows the watermark at each event, and sets timers of which some are due at once.
struct Witness(Table<u32, u32>, Timers<u32>);

impl Process for Witness {
    type Key = u32;
    type In = Event;
    type Out = Event;

    fn on_event(&mut self, key: &u32, event: Event, out: &mut Out<'_, Event>) {
        *self.0.entry(key) += 1;
        self.1.set(key, event.ts + 2);
        out.emit(Event { ts: out.watermark(), ..event });
    }

    fn on_timer(&mut self, &key: &u32, out: &mut Out<'_, Event>) {
        out.emit(Event {
            key,
            ts: out.time(),
            note: None,
            share: self.0.remove(&key).map(f64::from),
        });
    }
}

/// Four ways from one source, which meet again.
fn branches(job: &mut Job) -> Stream<Event> {
    let (events, copies) = read(job).branch(Event::clone);
    let sides = events.map(|it| if it.key < 6 { Either::Left(it) } else { Either::Right(it) });
    let (low, high) = sides.split();
    let low = low.key_by(|it| it.key).already_partitioned();
    let low = low.process(|state| Witness(state.table("counts"), state.timers("timers")));
    let (high, twice) = high.branch(Event::clone);
    let high = high.merge(twice.flat_map(|it| [it.clone(), it]));
    low.merge(copies.filter(|it| it.ts % 3 > 0)).merge(high)
}

#[test]
fn branches_reach_one_sink_in_the_order_of_their_records() {
    assert_batches_change_nothing(|job| branches(job).write(Sink::json("out")));
}

#[test]
fn branches_reach_one_aggregate_in_the_order_of_their_records() {
    assert_batches_change_nothing(|job| {
        let windows = branches(job)
            .key_by(|it| it.key)
            .already_partitioned()
            .tumbling(Duration::from_millis(10));
        let add = |times: &mut Vec<Time>, event: Event| times.push(event.ts);
        windows.aggregate("times", add, |times, more| times.extend(more)).write(Sink::json("out"));
    });
}

#[test]
fn timers_fire_between_the_events_of_a_batch() {
    assert_batches_change_nothing(|job| {
        let events = read(job).key_by(|it| it.key).already_partitioned();
        events
            .process(|state| Witness(state.table("counts"), state.timers("timers")))
            .write(Sink::json("out"));
    });
}

#[test]
fn an_event_is_late_by_the_watermark_that_the_events_before_it_have_made() {
    assert_batches_change_nothing(|job| {
        let (on_time, late) = read(job).split_late();
        on_time.map(Either::Left).merge(late.map(Either::Right)).write(Sink::json("out"));
    });
}

thread_local! {
    static CALLS: RefCell<String> = const { RefCell::new(String::new()) };
}

fn note(call: char) -> char {
    CALLS.with_borrow_mut(|calls| calls.push(call));
    call
}

#[test]
fn each_step_without_state_takes_the_records_of_several_slices_together() {
    let define = |job: &mut Job| {
        let source = Source::new("in", |_| Ok(Decoded::Event(note('j'), 0)));
        let source = source.with_columns(["n"], |[n], _, _| {
            (n != Some(FlatValue::Whole(2))).then(|| Decoded::Event(note('c'), 0))
        });
        let events =
            job.read(source).map(|_| note('m')).key_by(|_| 0).partitioned_by(Partitioner::Murmur2);
        events
            .shuffled()
            .filter_map(|_| Some(note('f')))
            .write(Sink::new("out", |_, _| _ = note('s')));
    };
    let mut job = rehearse(define, 1, 1);
    job.store_as_columns();
    for value in [r#"{"n":1}"#, r#"{"n":2}"#, r#"{"n":2,"n":3}"#] {
        job.send_batch("in", 0, [(None, Some(value.as_bytes()))]);
    }
    assert_eq!(job.take_records("out").len(), 3);
    assert_eq!(CALLS.take(), "cjcmmmfffsss");
}
