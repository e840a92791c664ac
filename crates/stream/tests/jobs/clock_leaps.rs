//! A leap of the nodes' clocks may be an outage or an error, and the log cannot tell which.

use std::time::Duration;

use tagline_stream::{Definition, Job, JobSpec, Rehearsal, Sink, Source, Time};

use crate::rehearse;

const NOW: Time = 1_800_000_000_000;
const LEAP_S: u32 = 1500;
const LEAP: Time = 1000 * LEAP_S as Time;

fn late_events(job: &mut Job, source: Source<Time>) {
    let (_, late) = job.read(source.timed_by(|time| *time)).split_late();
    late.write(Sink::json("late"));
}

/// Sends an event by the clocks that have leapt, and then one for `time`. Says whether that is late.
fn is_late_after_a_leap(define: fn(&mut Job), time: Time) -> bool {
    let mut job = rehearse(define, 1, 1);
    job.set_log_time(NOW + LEAP);
    job.set_clock_lead(LEAP_S, LEAP_S);
    job.send("events", "", &(NOW + LEAP));
    job.send("events", "", &time);
    !job.take::<Time>("late").is_empty()
}

#[test]
fn a_long_outage_of_the_log_does_not_hold_back_a_plain_source() {
    assert!(is_late_after_a_leap(|job| late_events(job, Source::json("events")), NOW + LEAP - 1));
}

#[test]
fn clocks_that_were_ahead_make_no_event_of_a_steady_source_late() {
    let define = |job: &mut Job| late_events(job, Source::json("events").steady());
    assert!(!is_late_after_a_leap(define, NOW + 1));
    assert!(is_late_after_a_leap(define, NOW - 1));
}

#[test]
fn a_steady_watermark_catches_up_without_more_input_and_goes_no_further() {
    let mut job = rehearse(|job| late_events(job, Source::json("events").steady()), 1, 1);
    job.set_log_time(NOW + LEAP);
    job.set_clock_lead(LEAP_S, LEAP_S);
    job.send("events", "", &(NOW + LEAP));
    job.idle(LEAP_S / 4);
    job.leap(Duration::from_secs(86_400));
    job.run();
    job.crash();
    job.send("events", "", &(NOW + LEAP / 2));
    job.idle(LEAP_S);
    [NOW + LEAP - 1, NOW + LEAP].iter().for_each(|time| job.send("events", "", time));
    assert_eq!(job.take::<Time>("late"), [NOW + LEAP - 1]);
}

#[test]
fn a_source_that_is_steady_until_believed_never_waits_and_follows_only_a_leap_that_lasts() {
    for (wall_s, late) in [(LEAP_S, vec![NOW + 60_000]), (0, vec![])] {
        let define =
            |job: &mut Job| late_events(job, Source::json("events").steady_until_believed());
        let mut job = rehearse(define, 1, 1);
        job.set_log_time(NOW + LEAP);
        job.set_clock_lead(LEAP_S, LEAP_S);
        [NOW + LEAP, NOW + 1, NOW - 1].iter().for_each(|time| job.send("events", "", time));
        let slices = job.stored().count();
        job.step();
        assert!(job.stored().count() > slices, "the first turn has committed its output");
        job.set_clock_lead(LEAP_S, wall_s);
        assert_eq!(job.take::<Time>("late"), [NOW - 1]);
        job.send("events", "", &(NOW + 60_000));
        assert_eq!(job.take::<Time>("late"), late);
    }
}

#[test]
fn a_second_leap_gains_nothing_from_the_wait_of_the_first() {
    let define = |job: &mut Job| late_events(job, Source::json("events").steady_until_believed());
    let mut job = rehearse(define, 1, 1);
    job.set_log_time(NOW + LEAP);
    for (wall_s, time) in [(LEAP_S, NOW + LEAP), (0, NOW + 1)] {
        job.set_clock_lead(LEAP_S, wall_s);
        job.send("events", "", &time);
    }
    // The clocks are wrong again just when the first wait runs out.
    job.set_clock_lead(LEAP_S, LEAP_S);
    job.run();
    job.set_clock_lead(LEAP_S, 0);
    job.send("events", "", &(NOW + 60_000));
    assert_eq!(job.take::<Time>("late"), [0; 0]);
}

/// The late events of a plain source, if each of these is sent at its own time, with these leads.
fn late_of(events: &[(Time, Time, [u32; 2])], crashes: bool) -> Vec<Time> {
    let mut job = rehearse(|job| late_events(job, Source::json("events")), 1, 1);
    for &(time, logged, [logged_s, wall_s]) in events {
        job.set_log_time(logged);
        job.set_clock_lead(logged_s, wall_s);
        job.send("events", "", &time);
    }
    if crashes {
        job.step();
        job.step();
        job.crash();
    }
    job.take("late")
}

#[test]
fn clocks_that_were_ahead_for_seconds_make_no_event_of_a_plain_source_late() {
    let events = [
        (NOW + LEAP, NOW + LEAP, [LEAP_S; 2]),
        (NOW + LEAP + 2_000, NOW + LEAP + 2_000, [LEAP_S - 2; 2]),
        (NOW + 5_000, NOW + LEAP + 5_000, [LEAP_S - 2, 0]),
        // This producer's clock is put right after the nodes'.
        (NOW + LEAP + 6_000, NOW + LEAP + 6_000, [LEAP_S - 2, 0]),
        (NOW + 9_000, NOW + LEAP + 9_000, [LEAP_S - 2, 0]),
        (NOW, NOW + LEAP + 9_000, [LEAP_S - 2, 0]),
    ];
    for crashes in [false, true] {
        assert_eq!(late_of(&events, crashes), [NOW]);
    }
}

#[test]
fn a_leap_that_lasts_or_is_accepted_counts_in_full_from_its_first_record() {
    let first = [
        (NOW + LEAP, NOW + LEAP, [LEAP_S; 2]),
        (NOW + LEAP - 1, NOW + LEAP + 1_000, [LEAP_S - 1; 2]),
    ];
    for (after_ms, lead_s) in [(40_000, LEAP_S - 40), (2_000, 0)] {
        let last = (NOW + LEAP + after_ms, NOW + LEAP + after_ms, [lead_s; 2]);
        assert_eq!(late_of(&[first[0], first[1], last], false), [NOW + LEAP - 1]);
    }
}

#[test]
fn a_takeover_at_any_step_of_the_wait_after_a_leap_changes_nothing() {
    let believed = (NOW + LEAP - 1, NOW + LEAP + 1_000, [LEAP_S - 1; 2]);
    let disproved = (NOW + 5_000, NOW + LEAP + 5_000, [LEAP_S - 2, 0]);
    for (second, late) in [(believed, vec![believed.0]), (disproved, vec![])] {
        for steps in 0..12 {
            let mut job = rehearse(|job| late_events(job, Source::json("events")), 1, 1);
            for (time, logged, lead) in [(NOW + LEAP, NOW + LEAP, [LEAP_S; 2]), second] {
                job.set_log_time(logged);
                job.set_clock_lead(lead[0], lead[1]);
                job.send("events", "", &time);
            }
            (0..steps).for_each(|_| _ = job.step());
            job.crash();
            assert_eq!(job.take::<Time>("late"), late, "after {steps} steps");
        }
    }
}

#[test]
fn a_takeover_at_any_step_changes_nothing_if_no_record_shows_what_became_of_a_leap() {
    for (lead, late) in [([LEAP_S - 30; 2], vec![NOW + 60_000]), ([LEAP_S - 2, 0], vec![])] {
        for steps in 0..12 {
            let mut job = rehearse(|job| late_events(job, Source::json("events")), 1, 1);
            job.set_log_time(NOW + LEAP);
            job.set_clock_lead(LEAP_S, LEAP_S);
            job.send("events", "", &(NOW + LEAP));
            job.set_log_time(NOW + LEAP + 30_000);
            job.set_clock_lead(lead[0], lead[1]);
            (0..steps).for_each(|_| _ = job.step());
            job.crash();
            job.run();
            job.send("events", "", &(NOW + 60_000));
            assert_eq!(job.take::<Time>("late"), late, "after {steps} steps");
        }
    }
}

/// Until the last record, the log is that of a leap that lasts, which needs the other answer.
#[test]
#[should_panic(expected = "an event by a right clock is late")]
fn known_issue_clocks_that_stay_ahead_make_events_of_a_plain_source_late() {
    let events = [
        (NOW + LEAP, NOW + LEAP, [LEAP_S; 2]),
        (NOW + LEAP + 40_000, NOW + LEAP + 40_000, [LEAP_S - 40; 2]),
        (NOW + 90_000, NOW + LEAP + 90_000, [LEAP_S - 40, 0]),
    ];
    assert!(late_of(&events, false).is_empty(), "an event by a right clock is late");
}

#[test]
fn a_jump_of_a_workers_clock_does_not_cut_the_history_short() {
    let define = |job: &mut Job| {
        let texts = job.read(Source::<String>::json("texts")).key_by(|_| 0u8).already_partitioned();
        let lengths = texts.scan("last", |last: &mut String, text, out| {
            out.emit(std::mem::replace(last, text).len());
        });
        lengths.write(Sink::json("lengths"));
    };
    let params = [("history".into(), "1m".into())].into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let mut job = Rehearsal::with(Definition::new("last", define), &spec).unwrap();
    let is_whole_after_work = |job: &mut Rehearsal| {
        for number in 0..200 {
            job.send("texts", "", &format!("{number:20000}"));
            job.run();
        }
        job.changelog_bytes() as u64 == job.changelog_bytes_written()
    };
    job.idle(1);
    assert!(is_whole_after_work(&mut job));
    job.leap(Duration::from_secs(86_400));
    assert!(is_whole_after_work(&mut job));
    job.idle(60);
    assert!(!is_whole_after_work(&mut job));
}
