//! The same for the operators that need no scene of their own.

use std::time::Duration;

use tagline_stream::{AsOf, Keyed, Partitioner, TableSource};

use super::*;

const SPAN: Duration = Duration::from_millis(10);

fn keyed(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    read(job, stream).key_by(|it| it.0)
}

fn write<T: serde::Serialize + 'static>(rows: Stream<T>) {
    rows.write(Sink::json("out"));
}

/// The events have one time, are close, are far apart or come newest first. A second partition is quiet meanwhile.
fn assert_linear_from(size: Time, streams: &[&str], define: fn(&mut Job)) {
    for stride in [0, 1, 50, -50] {
        assert_linear(size, |events| {
            let mut job = rehearse(define, 2, 2);
            for first in (0..events).step_by(100) {
                for stream in streams {
                    let times = (first..first + 100).map(|it| 10_000_000 + it * stride);
                    send(&mut job, (stream, 0), times);
                }
            }
            for stream in streams {
                (0..2).for_each(|it| send(&mut job, (stream, it), [20_000_000, 30_000_000]));
            }
            let cost = cost_of(&mut job);
            assert!(!job.take_records("out").is_empty());
            cost
        });
    }
}

fn assert_linear_in(streams: &[&str], define: fn(&mut Job)) {
    assert_linear_from(2_000, streams, define);
}

/// A smaller backlog passes a window within one commit, and so logs no state at all.
fn assert_windows_are_linear(define: fn(&mut Job)) {
    assert_linear_from(10_000, &["a"], define);
}

#[test]
fn a_scan_behind_a_shuffle_or_forwarding() {
    fn count(events: Keyed<u32, Event>) {
        write(events.scan("n", |count: &mut u32, _, out| {
            *count += 1;
            out.emit(*count);
        }));
    }
    assert_linear_in(&["a"], |job| count(keyed(job, "a")));
    assert_linear_in(&["a"], |job| count(keyed(job, "a").partitioned_by(Partitioner::Murmur2)));
}

#[test]
fn tumbling_and_hopping_windows() {
    assert_windows_are_linear(|job| write(keyed(job, "a").tumbling(SPAN).count("n")));
    assert_windows_are_linear(|job| write(keyed(job, "a").hopping(3 * SPAN, SPAN).count("n")));
}

#[test]
fn sessions() {
    assert_windows_are_linear(|job| write(keyed(job, "a").sessions(SPAN).count("n")));
}

#[test]
fn a_top_n() {
    assert_linear_in(&["a"], |job| write(keyed(job, "a").top_n("n", 3, |a, b| b.cmp(a))));
}

#[test]
fn deduplication() {
    assert_linear_in(&["a"], |job| write(keyed(job, "a").deduplicate("n")));
    assert_linear_in(&["a"], |job| write(keyed(job, "a").deduplicate_within("n", SPAN)));
}

#[test]
fn late_events_that_are_set_apart_behind_a_connection() {
    assert_linear_in(&["a", "b"], |job| {
        let (on_time, late) = keyed(job, "a").connect(keyed(job, "b")).shuffled().split_late();
        write(on_time.merge(late));
    });
}

#[test]
fn a_table_join() {
    assert_linear_in(&["a", "b"], |job| write(keyed(job, "b").table_join("n", keyed(job, "a"))));
}

#[test]
fn as_of_joins() {
    fn join(job: &mut Job, as_of: AsOf) {
        let table = job.read_table(TableSource::new("a", |message| {
            let (key, time): Event = serde_json::from_slice(message.value.unwrap()).unwrap();
            Ok(tagline_stream::Decoded::Event((key, Some(time)), time))
        }));
        write(keyed(job, "b").left_join_as_of("n", table, as_of));
    }
    assert_linear_in(&["a", "b"], |job| join(job, AsOf::LogOrder));
    assert_linear_in(&["a", "b"], |job| join(job, AsOf::EventTime));
}

#[test]
fn a_few_wide_pairs_of_an_interval_join_come_in_small_commits() {
    fn join<const LEFT: usize, const RIGHT: usize>(job: &mut Job) {
        let [left, right] = [("a", LEFT), ("b", RIGHT)].map(|(stream, bytes)| {
            read(job, stream).map(move |it| (it, "x".repeat(bytes))).key_by(|it| it.0.0)
        });
        write(left.interval_join("pairs", right, 0..=100_000));
    }
    let defines: [fn(&mut Job); 2] = [join::<100_000, 0>, join::<0, 100_000>];
    for (define, partners) in [(defines[0], 30), (defines[1], 30), (defines[1], 300)] {
        let send_all = |job: &mut Rehearsal| {
            (0..partners).for_each(|it| send(job, ("a", 0), [it]));
            send(job, ("b", 0), [partners]);
        };
        let mut job = rehearse(define, 1, 2);
        send_all(&mut job);
        let cost = cost_of(&mut job);
        assert!(cost.largest_slice_bytes < 1 << 20, "{cost:?}");
        assert_eq!(assert_undisturbed(define, send_all).len() as Time, partners);
    }
}

#[test]
fn waiting_events_are_handed_over_in_small_commits_and_a_crash_between_those_loses_none() {
    fn wide(job: &mut Job) -> Keyed<Time, (Time, String)> {
        read(job, "a").map(|it| (it.1, "x".repeat(500))).key_by(|it| it.0 % 10)
    }
    let sorted: fn(&mut Job) = |job| write(wide(job).shuffled().split_late().0.map(|it| it.0));
    let joined: fn(&mut Job) = |job| {
        let table = TableSource::new("b", |_| Ok(tagline_stream::Decoded::Event((0, Some(0)), 0)));
        let table = job.read_table(table.wait_for_versions(Duration::from_secs(600)));
        write(wide(job).left_join_as_of("n", table, AsOf::LogOrder).map(|it| it.0.0));
    };
    for (define, crash_at) in [sorted, joined].into_iter().flat_map(|it| [(it, 0), (it, 16)]) {
        let sizes = Sizes { decoded_bytes: 64 << 10, ..Sizes::USUAL };
        let memory = Memory::new(Budget::new(1 << 20), Box::<Pages>::default(), sizes, 7);
        let mut job = rehearse(define, 2, 5).with_memory(memory);
        (0..200).for_each(|it| send(&mut job, ("a", 0), 100 * it..100 * it + 100));
        assert!(job.take_records("out").is_empty());
        job.rescale(3).unwrap();
        let (mut logged, mut steps) = (job.changelog_bytes_written(), 0);
        while job.step() {
            let before = std::mem::replace(&mut logged, job.changelog_bytes_written());
            assert!(logged < before + (1 << 20), "{} bytes at once", logged - before);
            steps += 1;
            if steps == crash_at {
                assert!(job.is_rescaling());
                job.crash();
            }
        }
        (0..2).for_each(|partition| send(&mut job, ("a", partition), [20_000]));
        job.pass_age(Duration::from_secs(700));
        let mut times = job.take::<Time>("out");
        times.retain(|&it| it < 20_000);
        times.sort_by_key(|it| it % 10);
        assert!(times.into_iter().eq((0..10).flat_map(|key| (key..20_000).step_by(10))));
    }
}
