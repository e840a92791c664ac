//! Watermarks that are held back, because an outage has kept a transaction of their partition waiting.

use std::time::Duration;

use tagline_stream::{Job, Rehearsal, Sink, Source, Time};

use crate::rehearse;

const OUTAGE_S: u32 = 60;

fn source() -> Source<Time> {
    Source::json("in").timed_by(|&time: &Time| time).lateness(Duration::from_secs(15))
}

/// Counts the punctual events of each ten seconds, and sets the others aside.
fn count(job: &mut Job, source: Source<Time>) {
    let (punctual, late) = job.read(source).split_late();
    late.write(Sink::json("late"));
    let windows = punctual.key_by(|_| 0).tumbling(Duration::from_secs(10));
    windows.count("counts").map(|it| (it.start, it.value)).write(Sink::json("out"));
}

const JOBS: [fn(&mut Job); 4] = [
    |job| count(job, source()),
    |job| count(job, source().steady()),
    |job| count(job, source().steady_until_believed()),
    |job| count(job, source().idle_timeout(Duration::from_secs(1))),
];

/// Logs a tick at each of these seconds, and lets as much time pass for the workers.
fn tick(job: &mut Rehearsal, seconds: std::ops::RangeInclusive<Time>) {
    for second in seconds {
        job.set_log_time(1_000 * second);
        job.pass_age(Duration::from_secs(1));
        job.idle(1);
    }
}

/// An outage begins at 5 s, and another producer gets through first after it.
fn interrupted(define: fn(&mut Job)) -> Rehearsal {
    let mut job = rehearse(define, 1, 1);
    tick(&mut job, 1..=5);
    job.send("in", "", &5_000);
    job.set_hold(OUTAGE_S);
    job.set_log_time(65_000);
    job.send("in", "", &65_000);
    job
}

#[test]
fn the_events_of_a_transaction_that_an_outage_has_delayed_are_not_late() {
    for (define, crashes) in JOBS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut job = interrupted(define);
        tick(&mut job, 66..=70);
        if crashes {
            job.crash();
        }
        // The transaction's coordinator stays away for longer.
        for second in 71..=120 {
            job.set_hold(second as u32 - 10);
            tick(&mut job, second..=second);
        }
        job.send("in", "", &4_000);
        job.set_hold(0);
        job.send("in", "", &120_000);
        assert_eq!(job.take::<Time>("late"), [0; 0]);
        assert_eq!(job.take::<(Time, u64)>("out"), [(0, 2), (60_000, 1)]);
    }
}

#[test]
fn the_first_tick_after_an_abort_closes_the_windows_that_the_transaction_held_open() {
    for (define, crashes) in JOBS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut job = interrupted(define);
        tick(&mut job, 66..=70);
        assert_eq!(job.take::<(Time, u64)>("out"), []);
        if crashes {
            job.crash();
        }
        job.set_hold(0);
        tick(&mut job, 71..=71);
        assert_eq!(job.take::<(Time, u64)>("out"), [(0, 1)]);
    }
}
