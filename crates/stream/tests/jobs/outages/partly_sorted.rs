//! One stream is sorted for its timers. Another joins it later, and a window follows both.

use super::*;

/// Partitions and tasks. The job has four stages.
const LAYOUTS: [(u32, u32); 3] = [(3, 1), (2, 6), (3, 9)];

/// The sink before the window keeps the second stream from being sorted too.
fn enriched(job: &mut Job) -> Keyed<u32, Event> {
    let left = by_key(read(job, "left")).process(Witness::new);
    let both = by_key(left).connect(by_key(read(job, "right"))).shuffled();
    let (both, copy) = both.map(|(Either::Left(it) | Either::Right(it))| it).branch(Clone::clone);
    copy.write(Sink::json("copy"));
    by_key(both)
}

fn sessions(job: &mut Job) {
    enriched(job).sessions(Duration::from_millis(40)).count("n").write(Sink::json("out"));
}

#[test]
fn sessions_close_once_both_watermarks_have_passed_although_later_events_wait_to_be_sorted() {
    for (partitions, tasks) in LAYOUTS {
        let mut job = rehearse(sessions, partitions, tasks);
        let events = [("right", "[1,100]"), ("left", "[1,110]"), ("left", "[2,5000]")];
        let later = [("left", "[2,5000]"), ("right", "[1,120]"), ("right", "[2,5100]")];
        for (stream, event) in events.into_iter().chain(later) {
            for partition in 0..partitions {
                job.send_batch(stream, partition, [(None, Some(event.as_bytes()))]);
            }
            job.run();
        }
        let rows = job.take::<tagline_stream::Window<u32, u32>>("out");
        let rows = Vec::from_iter(rows.iter().map(|it| (it.key, it.value)));
        assert_eq!(rows, [(1, 3 * partitions), (1, 1)], "the second is that of the timer");
    }
}

#[test]
#[should_panic(expected = "the session is still open")]
fn known_issue_sessions_stay_open_if_one_input_feeds_both_a_sorted_and_an_unsorted_shuffle() {
    let define = |job: &mut Job| {
        let (left, again) = read(job, "left").branch(Event::clone);
        let timed = by_key(left).process(Witness::new).filter(|_| false);
        let others = by_key(again.merge(read(job, "right"))).shuffled();
        let (both, copy) = timed.merge(others).branch(Event::clone);
        copy.write(Sink::json("copy"));
        by_key(both).sessions(Duration::from_millis(40)).count("n").write(Sink::json("out"));
    };
    let mut job = rehearse(define, 2, 6);
    let left = ["[1,100]", "[2,5000]", "[2,5000]"].map(|it| ("left", it));
    for (stream, event) in left.into_iter().chain([("right", "[2,5100]")]) {
        (0..2).for_each(|it| job.send_batch(stream, it, [(None, Some(event.as_bytes()))]));
        job.run();
    }
    let prompt = job.take_records("out").len();
    (0..2).for_each(|it| job.send_batch("left", it, [(None, Some(&b"[2,5001]"[..]))]));
    assert_eq!(prompt + job.take_records("out").len(), 1);
    assert_eq!(prompt, 1, "the session is still open");
}

#[test]
fn their_sessions() {
    assert_timeless_in(&LAYOUTS, 150, sessions);
}

#[test]
fn their_windows() {
    assert_timeless_in(&LAYOUTS, 150, |job| {
        enriched(job).tumbling(Duration::from_millis(50)).count("n").write(Sink::json("out"));
    });
}

fn counts(events: Stream<Event>) -> Stream<Event> {
    let counts = by_key(events).tumbling(Duration::from_millis(50)).count("counts");
    counts.map(|row| (row.key, row.value as Time))
}

#[test]
fn timers_behind_a_window_and_a_stream_whose_rows_are_merged_with_a_slower_stream() {
    assert_timeless_in(&LAYOUTS, LATENESS_MS, |job| {
        let (left, again) = read(job, "left").branch(Event::clone);
        let timed = by_key(counts(left)).connect(by_key(again)).process(Witness::new);
        let slower = job.read(source("right").lateness(Duration::from_millis(200)));
        timed.merge(slower).write(Sink::json("out"));
    });
}

fn sessions_of_counts(events: Stream<Event>) -> Stream<Event> {
    let rows = by_key(counts(events)).already_partitioned();
    let sessions = rows.sessions(Duration::from_millis(80)).count("sessions");
    sessions.map(|row| (row.key, row.start + row.value as Time))
}

#[test]
fn sessions_of_a_windows_late_rows_that_are_merged_with_other_events() {
    assert_timeless(|job| {
        sessions_of_counts(read(job, "left")).merge(read(job, "right")).write(Sink::json("out"));
    });
}

#[test]
fn sessions_of_a_windows_late_rows_that_are_merged_with_their_own_events() {
    assert_timeless_in(&LAYOUTS[..2], 150, |job| {
        let (events, again) = merged(job).branch(Event::clone);
        sessions_of_counts(events).merge(again).write(Sink::json("out"));
    });
}

#[test]
fn windows_of_a_windows_late_rows_that_are_merged_with_other_events() {
    assert_timeless_in(&LAYOUTS[..2], 150, |job| {
        let rows = by_key(counts(read(job, "left"))).already_partitioned();
        let rows = rows.tumbling(Duration::from_millis(100)).count("rows");
        let rows = rows.map(|row| (row.key, row.start + row.value as Time));
        rows.merge(read(job, "right")).write(Sink::json("out"));
    });
}

#[test]
fn windows_that_are_merged_with_sessions_of_the_same_stream() {
    assert_timeless(|job| {
        let (events, again) = merged(job).branch(Event::clone);
        let sessions = by_key(events).sessions(Duration::from_millis(50)).count("sessions");
        let sessions = sessions.map(|row| (row.key, row.start));
        sessions.merge(counts(again)).write(Sink::json("out"));
    });
}

#[test]
fn an_event_that_waits_in_such_a_job_may_yet_extend_the_session() {
    let define = |job: &mut Job| {
        let (left, again) = read(job, "left").branch(Event::clone);
        let timed = by_key(left).process(Witness::new).filter(|_| false);
        let others = by_key(again.merge(read(job, "right"))).scan("none", |_: &mut u8, it, out| {
            if it.0 == 3 { out.emit_at(110, (1, 110)) } else { out.emit(it) }
        });
        let (both, copy) = timed.merge(others).branch(Event::clone);
        copy.write(Sink::json("copy"));
        by_key(both).sessions(Duration::from_millis(40)).count("n").write(Sink::json("out"));
    };
    let mut job = rehearse(define, 2, 6);
    let left = ["[1,100]", "[2,5000]", "[3,5000]"].map(|it| ("left", it));
    for (stream, event) in left.into_iter().chain([("right", "[2,5100]"), ("left", "[2,5001]")]) {
        (0..2).for_each(|it| job.send_batch(stream, it, [(None, Some(event.as_bytes()))]));
        job.run();
    }
    let rows = job.take::<tagline_stream::Window<u32, u32>>("out");
    assert_eq!(Vec::from_iter(rows.iter().map(|it| it.value)), [4]);
}
