//! The same for windows, sessions and joins, with events that are on time and events that are late.

use tagline_stream::Window;

use super::*;

#[test]
fn late_events_are_set_aside_alike_after_a_shuffle() {
    assert_timeless(|job| by_key(merged(job)).shuffled().split_late().1.write(Sink::json("out")));
}

#[test]
fn windows_of_events_that_are_on_time() {
    assert_timeless(|job| {
        let (size, hop) = (Duration::from_millis(500), Duration::from_millis(200));
        by_key(merged(job).split_late().0).hopping(size, hop).count("n").write(Sink::json("out"));
    });
}

#[test]
fn sessions_of_events_that_are_on_time() {
    assert_timeless(|job| {
        let sessions = by_key(merged(job).split_late().0).sessions(Duration::from_millis(80));
        sessions.count("n").write(Sink::json("out"));
    });
}

fn pairs(job: &mut Job) {
    let (left, right) = (by_key(read(job, "left")), by_key(read(job, "right")));
    left.interval_join("pairs", right, -30..=60).write(Sink::json("out"));
}

#[test]
fn an_interval_join_of_events_that_are_on_time() {
    assert_timeless_in(&LAYOUTS, LATENESS_MS, pairs);
}

#[test]
fn an_interval_join_of_one_partitions_late_events() {
    assert_timeless_in(&LAYOUTS[..2], 150, pairs);
}

#[test]
fn a_table_join_of_one_partition() {
    assert_timeless_in(&LAYOUTS[..2], 150, |job| {
        let (events, rows) = (by_key(read(job, "left")), by_key(read(job, "right")));
        events.table_join("rows", rows).write(Sink::json("out"));
    });
}

fn windows(job: &mut Job) {
    by_key(merged(job)).tumbling(Duration::from_millis(50)).count("n").write(Sink::json("out"));
}

fn sessions(job: &mut Job) {
    by_key(merged(job)).sessions(Duration::from_millis(50)).count("n").write(Sink::json("out"));
}

#[test]
fn windows_and_sessions_of_one_partitions_late_events() {
    assert_timeless_in(&LAYOUTS[..2], 150, windows);
    assert_timeless_in(&LAYOUTS[..2], 150, sessions);
}

#[test]
fn windows_of_several_partitions_late_events() {
    assert_timeless(windows);
    assert_timeless(|job| {
        let (size, hop) = (Duration::from_millis(100), Duration::from_millis(40));
        by_key(merged(job)).hopping(size, hop).count("n").write(Sink::json("out"));
    });
}

#[test]
fn sessions_of_several_partitions_late_events() {
    assert_timeless(sessions);
}

#[test]
fn an_interval_join_of_several_partitions_late_events() {
    assert_timeless(pairs);
    assert_timeless_with_widths([3, 1], pairs);
}

#[test]
fn windows_sessions_and_joins_of_late_events_after_a_shuffle() {
    const SPAN: Duration = Duration::from_millis(50);
    fn deep(events: Stream<Event>) -> Keyed<u32, Event> {
        by_key(events).shuffled().unordered().key_by(|event| event.0 % 7)
    }
    assert_timeless(|job| deep(merged(job)).tumbling(SPAN).count("n").write(Sink::json("out")));
    assert_timeless(|job| deep(merged(job)).sessions(SPAN).count("n").write(Sink::json("out")));
    assert_timeless(|job| {
        let (left, right) = (deep(read(job, "left")), deep(read(job, "right")));
        left.interval_join("pairs", right, -30..=60).write(Sink::json("out"));
    });
    assert_timeless(|job| {
        let (left, right) = (deep(read(job, "left")), by_key(read(job, "right")));
        left.interval_join("pairs", right, -30..=60).write(Sink::json("out"));
    });
}

#[test]
fn timers_behind_the_rows_and_pairs_of_late_events() {
    const SPAN: Duration = Duration::from_millis(50);
    fn witness(keys: Stream<u32>) {
        keys.key_by(|key| key % 7).process(Witness::new).write(Sink::json("out"));
    }
    assert_timeless(|job| witness(by_key(merged(job)).tumbling(SPAN).count("n").map(|it| it.key)));
    assert_timeless(|job| witness(by_key(merged(job)).sessions(SPAN).count("n").map(|it| it.key)));
    assert_timeless(|job| {
        let (left, right) = (by_key(read(job, "left")), by_key(read(job, "right")));
        witness(left.interval_join("pairs", right, -30..=60).map(|it| it.0.0));
    });
}

#[test]
fn a_late_event_gets_its_row_once_its_window_has_closed_and_waits_for_nothing_more() {
    let mut job = rehearse(windows, 2, 3);
    let mut counts_after = |partition, times: &[Time]| {
        for (stream, time) in times.iter().flat_map(|time| STREAMS.map(|it| (it, time))) {
            job.send_batch(stream, partition, [(None, Some(format!("[0,{time}]").as_bytes()))]);
        }
        job.run();
        job.crash();
        Vec::from_iter(job.take::<Window<u32, u64>>("out").into_iter().map(|it| it.value))
    };
    assert_eq!(counts_after(0, &[10, 1_000, 20]), [0; 0]);
    assert_eq!(counts_after(1, &[30, 100]), [4, 1, 1]);
    assert_eq!(counts_after(0, &[40]), [1, 1]);
}
