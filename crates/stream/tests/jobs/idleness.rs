//! Sources with an idle timeout.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_metadata::TickNote;
use tagline_stream::{Definition, Job, Rehearsal, Scheduler, Sink, Source, Time};

use crate::rehearse;

/// A window's start, and its count.
type Count = (Time, u64);

fn count(job: &mut Job, source: Source<Time>) {
    let windows = job.read(source).key_by(|_| 0).tumbling(Duration::from_secs(10));
    windows.count("counts").map(|it| (it.start, it.value)).write(Sink::json("out"));
}

fn timed_by_events(job: &mut Job) {
    let source = Source::json("in").timed_by(|&time| time).lateness(Duration::from_secs(2));
    count(job, source.idle_timeout(Duration::from_secs(5)));
}

fn send(job: &mut Rehearsal, partition: u32, time: Time) {
    job.send_batch("in", partition, [(None, Some(time.to_string().as_bytes()))]);
}

/// Logs a tick at each of these seconds.
fn tick(job: &mut Rehearsal, seconds: std::ops::RangeInclusive<Time>) {
    for second in seconds {
        job.set_log_time(1_000 * second);
        job.pass_age(Duration::from_secs(1));
    }
}

#[test]
fn quiet_partitions_follow_the_logs_clock_less_the_timeout_and_the_lateness() {
    let mut job = rehearse(timed_by_events, 3, 4);
    tick(&mut job, 1..=1);
    send(&mut job, 0, 900);
    tick(&mut job, 2..=16);
    assert_eq!(job.take::<Count>("out"), []);
    tick(&mut job, 17..=17);
    assert_eq!(job.take::<Count>("out"), [(0, 1)]);
}

#[test]
fn after_a_restore_the_timeout_starts_with_the_jobs_first_record() {
    let mut job = rehearse(timed_by_events, 3, 4);
    tick(&mut job, 1..=1);
    send(&mut job, 0, 900);
    for second in 2..=60 {
        job.set_log_time(1_000 * second);
        job.log_tick(Duration::from_secs(1), TickNote { awaits_input: true, shortage: None });
    }
    for (partition, second) in (0..3).zip(61..) {
        send(&mut job, partition, 1_000);
        tick(&mut job, second..=second);
    }
    assert_eq!(job.take::<Count>("out"), []);
    tick(&mut job, 64..=70);
    assert_eq!(job.take::<Count>("out"), [(0, 4)]);
}

#[test]
fn a_partition_that_gets_old_events_is_not_idle() {
    let mut job = rehearse(timed_by_events, 2, 3);
    for second in 1..=60 {
        tick(&mut job, second..=second);
        send(&mut job, 0, second);
    }
    assert_eq!(job.take::<Count>("out"), []);
    tick(&mut job, 61..=65);
    assert_eq!(job.take::<Count>("out"), [(0, 60)]);
}

#[test]
fn after_an_outage_of_the_log_producers_have_the_whole_timeout() {
    let mut job = rehearse(timed_by_events, 2, 3);
    tick(&mut job, 1..=20);
    tick(&mut job, 600..=604);
    send(&mut job, 0, 31_000);
    send(&mut job, 1, 32_000);
    tick(&mut job, 605..=620);
    assert_eq!(job.take::<Count>("out"), [(30_000, 2)]);
}

#[test]
fn clocks_that_leap_ahead_carry_no_watermark_with_them() {
    let mut job = rehearse(timed_by_events, 1, 1);
    tick(&mut job, 1..=1);
    send(&mut job, 0, 900);
    job.set_clock_lead(86_400, 86_400);
    tick(&mut job, 86_402..=86_416);
    assert_eq!(job.take::<Count>("out"), []);
}

#[test]
fn a_source_that_is_timed_by_the_log_closes_its_windows_with_no_further_record() {
    let mut job = rehearse(|job| count(job, Source::json("in").idle_timeout(Duration::ZERO)), 3, 4);
    tick(&mut job, 1..=9);
    send(&mut job, 1, 0);
    assert_eq!(job.take::<Count>("out"), []);
    tick(&mut job, 10..=10);
    assert_eq!(job.take::<Count>("out"), [(0, 1)]);
}

#[test]
fn no_timing_crash_or_rescale_changes_which_events_idleness_has_made_late() {
    let run = |seed: u64, actions| {
        let mut cluster = Scheduler::new(rehearse(timed_by_events, 4, 6), seed, 100);
        let mut rng = SmallRng::seed_from_u64(1);
        for second in 1..400 {
            tick(cluster.job(), second..=second);
            while second < 370 && rng.random_bool(0.4) {
                let time = 1_000 * second - rng.random_range(0..15_000);
                send(cluster.job(), rng.random_range(0..3), time);
            }
            cluster.run(actions);
            if seed % 2 == 1 && second % 7 == 0 {
                _ = cluster.job().rescale(1 + second as u32 % 8);
            }
        }
        let mut rows = cluster.drained().take::<Count>("out");
        rows.sort_unstable();
        rows
    };
    let as_a_backlog = run(0, 0);
    assert!(as_a_backlog.len() > 50, "some events must be late");
    (0..8).for_each(|seed| assert_eq!(run(seed, 20 << (seed % 3)), as_a_backlog, "seed {seed}"));
}

#[test]
fn a_backlog_finds_an_event_late_that_idleness_has_made_late() {
    let define = |job: &mut Job| {
        let source = Source::json("in").timed_by(|&time: &Time| time);
        let source = source.lateness(Duration::from_secs(2)).idle_timeout(Duration::from_secs(5));
        job.read(source).split_late().1.write(Sink::json("late"));
    };
    let mut job = rehearse(define, 1, 1);
    tick(&mut job, 1..=1);
    send(&mut job, 0, 900);
    tick(&mut job, 2..=20);
    send(&mut job, 0, 901);
    assert_eq!(job.take::<Time>("late"), [901]);
}

/// Keeps the number and the sum of its events in two tables of the reading task.
fn totals(job: &mut Job, source: Source<Time>) {
    let counted = job.read(source).key_by(|_| 0).scan("counts", |count: &mut Time, cost, out| {
        *count += 1;
        out.emit((*count, cost));
    });
    let summed = counted.key_by(|_| 0).scan("costs", |sum: &mut Time, (count, cost), out| {
        *sum += cost;
        out.emit((count, *sum));
    });
    summed.write(Sink::json("out"));
}

fn totals_with_a_timeout() -> Rehearsal {
    let mut job =
        rehearse(|job| totals(job, Source::json("in").idle_timeout(Duration::ZERO)), 1, 1);
    send(&mut job, 0, 1_000);
    assert_eq!(job.take::<(Time, Time)>("out"), [(1, 1_000)]);
    job
}

#[test]
fn a_lookup_beside_an_idle_timeout_reads_the_table_that_it_names() {
    let job = totals_with_a_timeout();
    let found = ["counts", "costs"].map(|table| job.look_up::<Time>(table, "0").unwrap());
    assert_eq!(found, [Some(1), Some(1_000)]);
}

#[test]
fn other_state_goes_on_when_an_upgrade_drops_an_idle_timeout() {
    let without = |job: &mut Job| {
        job.drop_state("idleness of in");
        totals(job, Source::json("in"));
    };
    let mut job = totals_with_a_timeout();
    job.upgrade(Definition::new("test", without).version(2)).unwrap();
    send(&mut job, 0, 1_000);
    assert_eq!(job.take::<(Time, Time)>("out"), [(2, 2_000)]);
}
