//! Timers and windows on each of two streams whose shuffles are sorted together, since their rows meet later.

use super::*;

const SPAN: Duration = Duration::from_millis(50);
const SOME_LAYOUTS: [(u32, u32); 2] = [(1, 1), (3, 9)];

fn timers(job: &mut Job, stream: &str) -> Stream<Event> {
    by_key(read(job, stream)).process(Witness::new)
}

fn windows(job: &mut Job, stream: &str) -> Stream<Event> {
    by_key(read(job, stream)).tumbling(SPAN).count("n").map(|it| (it.key, it.value as Time))
}

fn sessions(job: &mut Job, stream: &str) -> Stream<Event> {
    by_key(read(job, stream)).sessions(SPAN).count("n").map(|it| (it.key, it.value as Time))
}

fn write_digests(events: Stream<Event>) {
    by_key(events).process(Witness::new).write(Sink::json("out"));
}

#[test]
fn two_processes_with_timers_that_write_one_stream() {
    assert_timeless_for_any_tasks(&SOME_LAYOUTS, |job| {
        STREAMS.into_iter().for_each(|it| timers(job, it).write(Sink::json("out")));
    });
}

#[test]
fn the_sessions_of_two_streams_that_are_written_to_one() {
    assert_timeless_for_any_tasks(&SOME_LAYOUTS, |job| {
        STREAMS.into_iter().for_each(|it| sessions(job, it).write(Sink::json("out")));
    });
}

#[test]
fn timers_of_two_windows_rows_that_are_merged() {
    assert_timeless_in(&SOME_LAYOUTS, 150, |job| {
        write_digests(windows(job, "left").merge(windows(job, "right")));
    });
}

#[test]
fn timers_of_a_windows_rows_merged_with_those_of_other_timers() {
    assert_timeless_in(&SOME_LAYOUTS, 150, |job| {
        write_digests(timers(job, "left").merge(windows(job, "right")));
    });
}

#[test]
fn a_window_of_two_windows_rows_that_are_merged() {
    assert_timeless_in(&SOME_LAYOUTS, 150, |job| {
        let rows = windows(job, "left").merge(windows(job, "right"));
        rows.key_by(|it| it.0 % 7).tumbling(2 * SPAN).count("m").write(Sink::json("out"));
    });
}

#[test]
fn timers_of_two_windows_rows_that_are_connected_and_also_written_to_one_stream() {
    assert_timeless_in(&SOME_LAYOUTS, 150, |job| {
        let [left, right] = STREAMS.map(|it| {
            let (rows, copies) = windows(job, it).branch(Event::clone);
            copies.write(Sink::json("copies"));
            by_key(rows)
        });
        left.connect(right).process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn the_timers_of_one_stream_fire_while_the_other_is_quiet() {
    let define = |job: &mut Job| {
        STREAMS.into_iter().for_each(|it| timers(job, it).write(Sink::json("out")));
    };
    let mut job = rehearse(define, 3, 9);
    job.send_batch("left", 0, [(None, Some(&b"[5,100]"[..]))]);
    (0..3).for_each(|it| job.send_batch("left", it, [(None, Some(&b"[6,1000]"[..]))]));
    // One row is the event's, and the other is its timer's.
    assert_eq!(job.take::<Event>("out").iter().filter(|it| it.0 == 5).count(), 2);
}

#[test]
fn timers_of_one_stream_beside_timers_of_both() {
    assert_timeless_for_any_tasks(&SOME_LAYOUTS, |job| {
        let (left, again) = read(job, "left").branch(Event::clone);
        write_digests(left);
        write_digests(again.merge(read(job, "right")));
    });
}

#[test]
fn a_streams_sessions_are_the_same_whether_or_not_they_share_their_output() {
    let rows = |define| play(rehearse(define, 3, 9), [3; 2], 150, Timing::Live);
    let alone = rows(|job| {
        sessions(job, "left").write(Sink::json("out"));
        sessions(job, "right").write(Sink::json("other"));
    });
    let shared = rows(|job| {
        sessions(job, "left").write(Sink::json("out"));
        sessions(job, "right").filter(|_| false).write(Sink::json("out"));
    });
    assert!(alone.len() > 100 && alone == shared, "{} rows became {}", alone.len(), shared.len());
}
