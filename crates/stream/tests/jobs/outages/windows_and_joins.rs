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

/// Events after a keyed shuffle, which are also written to "prompt".
fn also_written(job: &mut Job) -> Keyed<u32, Event> {
    let (events, copies) = by_key(merged(job)).shuffled().branch(Event::clone);
    copies.write(Sink::json("prompt"));
    events.key_by(|event| event.0 % 7)
}

#[test]
fn a_window_holds_back_no_other_branch_of_the_shuffle_before_it() {
    const SPAN: Duration = Duration::from_millis(50);
    let jobs: [fn(&mut Job); 3] = [
        |job| also_written(job).tumbling(SPAN).count("n").write(Sink::json("out")),
        |job| also_written(job).sessions(SPAN).count("n").write(Sink::json("out")),
        |job| {
            let keys = also_written(job).tumbling(SPAN).count("n").map(|it| it.key);
            keys.key_by(u32::clone).process(Witness::new).write(Sink::json("out"));
        },
    ];
    for define in jobs {
        let mut job = rehearse(define, 3, 6);
        job.send("left", "", &(1, 10));
        assert_eq!(job.take::<Event>("prompt"), [(1, 10)]);
    }
}

#[test]
fn a_join_after_a_shuffle_gives_its_pairs_while_other_partitions_are_quiet() {
    let define = |job: &mut Job| {
        let [left, right] = STREAMS.map(|it| by_key(by_key(read(job, it)).shuffled()));
        left.interval_join("pairs", right, 0..=60).write(Sink::json("out"));
    };
    let mut job = rehearse(define, 3, 6);
    job.send("left", "", &(1, 10));
    job.send("right", "", &(1, 20));
    assert_eq!(job.take::<(Event, Event)>("out"), [((1, 10), (1, 20))]);
}

#[test]
fn windows_of_late_events_after_shuffles_that_do_not_wait() {
    const SPAN: Duration = Duration::from_millis(50);
    assert_timeless(|job| also_written(job).tumbling(SPAN).count("n").write(Sink::json("out")));
    assert_timeless_in(&[(3, 1), (3, 8)], 150, |job| {
        let (events, copies) = also_written(job).shuffled().branch(Event::clone);
        copies.write(Sink::json("more"));
        by_key(events).tumbling(SPAN).count("n").write(Sink::json("out"));
    });
}

#[test]
fn sessions_of_events_that_are_on_time_after_a_shuffle_that_does_not_wait() {
    assert_timeless_in(&LAYOUTS, LATENESS_MS, sessions_beside_a_prompt_branch);
}

fn sessions_beside_a_prompt_branch(job: &mut Job) {
    also_written(job).sessions(Duration::from_millis(50)).count("n").write(Sink::json("out"));
}

#[test]
fn sessions_of_late_events_after_a_shuffle_that_does_not_wait() {
    assert_timeless(sessions_beside_a_prompt_branch);
}

#[test]
fn the_same_with_no_shuffle_of_their_own() {
    assert_timeless(|job| {
        let (events, copies) = by_key(merged(job)).shuffled().branch(Event::clone);
        copies.write(Sink::json("prompt"));
        let sessions = by_key(events).already_partitioned().sessions(Duration::from_millis(50));
        sessions.count("n").write(Sink::json("out"));
    });
}

#[test]
fn the_same_with_another_shuffle_in_between() {
    assert_timeless_in(&[(3, 1), (3, 8)], 150, |job| {
        let events = also_written(job).shuffled().key_by(|event| event.0 % 3);
        events.sessions(Duration::from_millis(20)).count("n").write(Sink::json("out"));
    });
}

#[test]
fn timers_behind_the_rows_of_late_events_after_a_shuffle_that_does_not_wait() {
    assert_timeless_in(&[(3, 1), (3, 8)], 150, |job| {
        // Each record makes two events with one key and time, which their rows tell apart.
        let (events, copies) = by_key(merged(job)).shuffled().branch(Event::clone);
        copies.write(Sink::json("prompt"));
        let events = events.flat_map(|(key, _)| [(key % 7, key), (key % 7, key + 1)]);
        let windows = events.key_by(|it| it.0).tumbling(Duration::from_millis(50));
        let sums = windows.aggregate("n", |sum: &mut u32, it| *sum += it.1, |sum, it| *sum += it);
        let rows = sums.key_by(|_| 0_u32).scan("none", |_: &mut u8, row, out| {
            out.emit_at(out.time() + Time::from(row.value), row.key);
        });
        rows.key_by(|_| 0).already_partitioned().process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn windows_of_the_pairs_and_rows_of_late_events() {
    const SPAN: Duration = Duration::from_millis(50);
    fn count(keys: Stream<u32>) {
        keys.key_by(|key| key % 7).tumbling(2 * SPAN).count("m").write(Sink::json("out"));
    }
    assert_timeless(|job| count(by_key(merged(job)).tumbling(SPAN).count("n").map(|it| it.key)));
    assert_timeless(|job| {
        let (left, right) = (by_key(read(job, "left")), by_key(read(job, "right")));
        count(left.interval_join("pairs", right, -30..=60).map(|it| it.0.0));
    });
}

#[test]
fn after_a_shuffle_a_late_event_gets_its_row_although_time_stands_still() {
    let define = |job: &mut Job| {
        let events = by_key(by_key(read(job, "left")).shuffled());
        events.tumbling(Duration::from_millis(50)).count("n").write(Sink::json("out"));
    };
    let mut job = rehearse(define, 2, 4);
    for (partition, event) in [(0, "[0,1000]"), (1, "[0,1000]"), (0, "[0,10]")] {
        job.send_batch("left", partition, [(None, Some(event.as_bytes()))]);
        job.run();
    }
    let row = Window { key: 0, start: 0, end: 50, value: 1 };
    assert_eq!(job.take::<Window<u32, u64>>("out"), [row]);
}

fn counts_of(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    let rows = by_key(read(job, stream)).tumbling(Duration::from_millis(50)).count("n");
    by_key(rows.map(|it| (it.key, it.value as Time)))
}

#[test]
fn timers_of_a_windows_rows_connected_with_events() {
    assert_timeless(|job| {
        let both = counts_of(job, "left").connect(by_key(read(job, "right")));
        both.process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_of_two_windows_rows() {
    assert_timeless(|job| {
        let both = counts_of(job, "left").connect(counts_of(job, "right"));
        both.process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_of_a_windows_rows_connected_with_its_own_events() {
    assert_timeless(|job| {
        let (events, copies) = merged(job).branch(Event::clone);
        let rows = by_key(copies).tumbling(Duration::from_millis(50)).count("n");
        let both = by_key(events).connect(rows.key_by(|it| it.key));
        both.process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_of_sessions_connected_with_events() {
    assert_timeless(|job| {
        let rows = by_key(read(job, "left")).sessions(Duration::from_millis(50)).count("n");
        let both = rows.key_by(|it| it.key).connect(by_key(read(job, "right")));
        both.process(Witness::new).write(Sink::json("out"));
    });
}
