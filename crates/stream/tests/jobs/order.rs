//! A key's events from one partition keep their order by every way through a job, and operators know
//! their watermark after a shuffle and after a takeover.

use std::time::Duration;

use tagline_stream::{
    Budget, Definition, Either, Job, Memory, Rehearsal, Sink, Sizes, Source, Stream, Time,
};

use crate::rehearse;
use crate::state::Pages;

/// A product, and its new price, or none for a sale.
type Change = (u32, Option<u32>);

fn priced_sales(job: &mut Job) {
    let sort = |(product, price): Change| match price {
        None => Either::Left(product),
        Some(price) => Either::Right((product, price)),
    };
    let (sales, prices) = job.read(Source::json("changes")).map(sort).split();
    sales
        .key_by(u32::clone)
        .table_join("prices", prices.key_by(|it| it.0))
        .map(|(_, row)| row.map(|it| it.1))
        .write(Sink::json("paid"));
}

#[test]
fn a_sale_has_the_price_before_it_in_its_partition_however_the_job_is_timed() {
    for keeps_up in [true, false] {
        let mut job = Rehearsal::new(Definition::new("sales", priced_sales));
        for price in [Some(10), None, Some(20), None] {
            job.send("changes", "7", &(7, price));
            if keeps_up {
                job.run();
            }
        }
        assert_eq!(job.take::<Option<u32>>("paid"), [Some(10), Some(20)], "keeps up: {keeps_up}");
    }
}

fn counts(job: &mut Job) {
    let times = job.read(Source::json("times").timed_by(|&time: &Time| time));
    let keyed = times.key_by(|_| 0_u8).already_partitioned();
    let (on_time, late) = keyed.scan("none", |_: &mut u8, time, out| out.emit(time)).split_late();
    late.write(Sink::json("late"));
    let windows = on_time.key_by(|_| 0_u8).tumbling(Duration::from_secs(1)).count("counts");
    windows.map(|row| row.start).write(Sink::json("windows"));
}

#[test]
fn a_closed_window_gets_no_second_row() {
    for crashes in [false, true] {
        let mut job = Rehearsal::new(Definition::new("counts", counts));
        job.send("times", "", &10);
        job.send("times", "", &5_000);
        assert_eq!(job.take::<Time>("windows"), [0]);
        if crashes {
            job.crash();
        }
        job.send("times", "", &20);
        let outputs = ["late", "windows"].map(|stream| job.take::<Time>(stream));
        assert_eq!(outputs, [vec![20], vec![]], "after a crash: {crashes}");
    }
}

fn watermarks<const SHUFFLES: bool>(job: &mut Job) {
    let keyed = job.read(Source::json("times").timed_by(|&time: &Time| time)).key_by(|_| 0_u8);
    let keyed = if SHUFFLES { keyed } else { keyed.already_partitioned() };
    keyed.scan("none", |_: &mut u8, _, out| out.emit(out.watermark())).write(Sink::json("seen"));
}

#[test]
fn a_process_without_timers_sees_the_watermark() {
    for define in [watermarks::<false>, watermarks::<true>] {
        let mut job = Rehearsal::new(Definition::new("watermarks", define));
        job.send("times", "", &5_000);
        job.run();
        job.send("times", "", &20);
        assert_eq!(job.take::<Time>("seen")[1], 5_000);
    }
}

#[test]
fn a_process_without_timers_sees_the_least_watermark_of_several_partitions() {
    let mut job = rehearse(watermarks::<true>, 2, 3);
    for (partition, time) in [(0, "5000"), (1, "3000"), (0, "20")] {
        job.send_batch("times", partition, [(None, Some(time.as_bytes()))]);
        job.run();
    }
    assert_eq!(job.take::<Time>("seen")[2], 3_000);
}

#[test]
fn a_watermark_that_nothing_waits_for_reaches_a_thousand_tasks_a_second_and_still_arrives() {
    let mut job = rehearse(watermarks::<true>, 40, 80);
    for tenth in 0..40 {
        let time = (100 * tenth).to_string();
        (0..40).for_each(|it| job.send_batch("times", it, [(None, Some(time.as_bytes()))]));
        job.leap(Duration::from_millis(100));
    }
    assert!(job.take::<Time>("seen").into_iter().max() > Some(2_000));
    let tag = job.stored().map(|it| it.tag).filter(|it| it.is_shared()).max_by_key(|it| it.space());
    let deliveries = 40 * job.stored().filter(|it| Some(it.tag) == tag).count() as u128;
    assert!((1_600..=job.now().as_millis() + 40).contains(&deliveries), "{deliveries}");
}

/// The even numbers and the odd ones.
fn halves(job: &mut Job) -> (Stream<u32>, Stream<u32>) {
    let sort = |n: u32| if n.is_multiple_of(2) { Either::Left(n) } else { Either::Right(n) };
    job.read(Source::json("in")).map(sort).split()
}

fn shuffled(numbers: Stream<u32>) -> Stream<u32> {
    numbers.key_by(|_| 0_u8).shuffled()
}

#[test]
fn events_that_part_and_meet_again_after_shuffles_keep_their_order() {
    let jobs: [fn(&mut Job); 4] = [
        |job| {
            let (even, odd) = halves(job);
            let both = even.key_by(|_| 0_u8).ahead().connect(odd.key_by(|_| 0_u8));
            let numbers = both.shuffled().map(|(Either::Left(n) | Either::Right(n))| n);
            numbers.write(Sink::json("out"));
        },
        |job| {
            let (even, odd) = halves(job);
            shuffled(even).merge(shuffled(odd)).write(Sink::json("out"));
        },
        |job| {
            let (even, odd) = halves(job);
            [even, odd].map(shuffled).into_iter().for_each(|it| it.write(Sink::json("out")));
        },
        |job| {
            let (even, odd) = halves(job);
            shuffled(shuffled(even)).merge(shuffled(shuffled(odd))).write(Sink::json("out"));
        },
    ];
    for (number, define) in jobs.into_iter().enumerate() {
        for (partitions, tasks) in [(1, 1), (1, 3), (3, 7)] {
            let mut job = rehearse(define, partitions, tasks);
            (0..50).for_each(|n| job.send("in", "", &n));
            assert_eq!(job.take::<u32>("out"), Vec::from_iter(0..50), "job {number}");
        }
    }
}

#[test]
fn no_event_overtakes_one_that_waits_for_its_state() {
    fn define(job: &mut Job) {
        let (even, odd) = halves(job);
        let keyed = even.key_by(u32::clone).already_partitioned();
        let even = keyed.scan("texts", |text: &mut String, n, out| {
            *text = "text ".repeat(20);
            out.emit(n);
        });
        even.merge(odd).write(Sink::json("out"));
    }
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7);
    let mut job = rehearse(define, 1, 1).with_memory(memory);
    for _ in 0..2 {
        for tens in 0..100 {
            (0..10).for_each(|ones| job.send("in", "", &(10 * tens + ones)));
            job.run();
        }
        assert_eq!(job.take::<u32>("out"), Vec::from_iter(0..1_000));
        job.crash();
    }
}

#[test]
fn events_that_pass_different_numbers_of_shuffles_keep_their_order() {
    fn define(job: &mut Job) {
        let (even, odd) = halves(job);
        shuffled(shuffled(even).merge(odd)).write(Sink::json("out"));
    }
    let mut job = rehearse(define, 3, 7);
    for key in 0..10 {
        (0..50).for_each(|n| job.send("in", &key.to_string(), &n));
        assert!(job.take::<u32>("out").is_sorted(), "one way was quicker than the other");
    }
}

/// Each partition of the output must have its numbers in order, also across takeovers.
fn assert_ordered(define: fn(&mut Job)) {
    for (partitions, tasks) in [(1, 1), (1, 4), (1, 9), (3, 1), (3, 4), (3, 13)] {
        let mut job = rehearse(define, partitions, tasks);
        for key in 0..6 {
            for n in 0..200 {
                job.send("in", &key.to_string(), &n);
                match n % 70 {
                    20 | 21 | 50 => _ = job.step(),
                    22 => job.crash(),
                    _ => {}
                }
            }
            let records = job.take_records("out").into_iter();
            let rows = Vec::from_iter(
                records.map(|it| (it.partition, serde_json::from_slice::<u32>(&it.value).unwrap())),
            );
            assert_eq!(rows.len(), 200);
            assert!(rows.is_sorted(), "out of order with {partitions} partitions, {tasks} tasks");
        }
    }
}

#[test]
fn events_that_had_different_keys_at_one_shuffle_keep_their_order_at_the_next() {
    assert_ordered(|job| {
        let spread = job.read(Source::json("in")).key_by(u32::clone).shuffled();
        shuffled(spread).write(Sink::json("out"));
    });
}

#[test]
fn streams_that_are_connected_from_different_stages_keep_their_order() {
    assert_ordered(|job| {
        let (even, odd) = halves(job);
        let deep = shuffled(even.key_by(u32::clone).shuffled());
        let both = deep.key_by(|_| 0_u8).connect(odd.key_by(|_| 0_u8).ahead());
        both.shuffled().map(|(Either::Left(n) | Either::Right(n))| n).write(Sink::json("out"));
    });
}

#[test]
fn streams_that_are_merged_from_different_stages_and_written_keep_their_order() {
    assert_ordered(|job| {
        let (even, odd) = halves(job);
        even.key_by(u32::clone).shuffled().merge(odd).write(Sink::json("out"));
    });
}

#[test]
fn sinks_of_one_stream_in_different_stages_keep_their_order() {
    assert_ordered(|job| {
        let (even, odd) = halves(job);
        odd.write(Sink::json("out"));
        even.key_by(u32::clone).shuffled().write(Sink::json("out"));
    });
    assert_ordered(|job| {
        let (even, odd) = halves(job);
        shuffled(even.key_by(u32::clone).shuffled()).write(Sink::json("out"));
        odd.write(Sink::json("out").keyed_by(|_| "key"));
    });
}

#[test]
fn tied_rows_of_a_window_that_get_one_key_have_one_order_with_any_number_of_tasks() {
    fn define(job: &mut Job) {
        let events = job.read(Source::json("in").timed_by(|event: &(u32, Time)| event.1));
        let rows = events.key_by(|it| it.0).tumbling(Duration::from_secs(1)).count("counts");
        let (sorted, _) = rows.map(|row| row.key).key_by(|_| 0_u8).shuffled().split_late();
        sorted.write(Sink::json("out"));
    }
    let [few, many] = [1, 12].map(|tasks| {
        let mut job = rehearse(define, 4, tasks);
        for time in [500, 5_000] {
            (0..40).for_each(|key| job.send("in", &key.to_string(), &(key, time)));
        }
        job.take::<u32>("out")
    });
    assert_eq!((few.len(), many.len()), (40, 40));
    assert_eq!(few, many, "the number of tasks changed the order of tied rows");
}
