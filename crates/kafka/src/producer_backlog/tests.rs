//! A model of a producer that makes a request every 10 ms, in front of a node whose commits turn slow.

use std::ops::Range;

use super::*;

const SPACE: u32 = 7;
const SLOW_MS: Range<u64> = 5_000..25_000;
const UNLIMITED: usize = usize::MAX;

#[derive(Clone, Copy)]
struct Scene {
    /// The most open requests, by the producer's choice and by the node's.
    limits: [usize; 2],
    slow_commit_ms: u64,
    /// Whether a request takes all that waits.
    fills_requests: bool,
    timestamp: fn(u64) -> u64,
}

const SLOW: Scene = Scene {
    limits: [UNLIMITED; 2],
    slow_commit_ms: 300,
    fills_requests: false,
    timestamp: |it| it,
};

fn partition(index: u32) -> Tag {
    Tag::local(tagline_log::ShardId(1), SPACE, index)
}

/// When the input was said to wait, and when the last record that had waited for over 2 s was stored.
fn run(scene: Scene) -> (Vec<u64>, u64) {
    let start = Instant::now();
    let (mut backlog, mut reports, mut caught_up_ms) =
        (ProducerBacklog::new(start, 0), Vec::new(), 0);
    let (mut made, mut open) = (VecDeque::new(), VecDeque::new());
    for now_ms in 0..60_000 {
        let now = start + Duration::from_millis(now_ms);
        made.extend((now_ms % 10 == 0).then_some(now_ms));
        while let Some((made_ms, _)) = open.pop_front_if(|it: &mut (u64, u64)| it.1 <= now_ms) {
            caught_up_ms = if now_ms > made_ms + 2_000 { now_ms } else { caught_up_ms };
        }
        let mut waiting = backlog.update(now, open.len(), false);
        while open.len() < scene.limits[0].min(scene.limits[1])
            && let Some(first_ms) = made.pop_front()
        {
            let records = if scene.fills_requests { 1 + made.len() as u32 } else { 1 };
            let rest = if scene.fills_requests { made.drain(..).next_back() } else { None };
            backlog.note_batch(
                now,
                partition(0),
                (scene.timestamp)(rest.unwrap_or(first_ms)),
                records,
            );
            let commit_ms = if SLOW_MS.contains(&now_ms) { scene.slow_commit_ms } else { 2 };
            open.push_back((first_ms, now_ms + commit_ms));
        }
        let is_unread = !made.is_empty() && open.len() < scene.limits[0];
        waiting.extend(backlog.update(now, open.len(), is_unread));
        reports.extend((waiting == [SPACE]).then_some(now_ms));
    }
    (reports, caught_up_ms)
}

#[test]
fn input_is_said_to_wait_until_it_has_caught_up_wherever_it_waits() {
    for scene in [
        Scene { slow_commit_ms: 3_000, timestamp: |_| 0, ..SLOW },
        Scene { limits: [UNLIMITED, 10], timestamp: |_| 0, ..SLOW },
        Scene { limits: [5, UNLIMITED], ..SLOW },
        Scene { limits: [1, UNLIMITED], timestamp: |it| it + (1 << 40), ..SLOW },
    ] {
        let (reports, caught_up_ms) = run(scene);
        let (first, last) = (reports[0], reports[reports.len() - 1]);
        assert!((SLOW_MS.start..=SLOW_MS.start + 2_000).contains(&first), "{reports:?}");
        assert!(reports.is_sorted_by(|a, b| b - a <= 1_000), "{reports:?}");
        assert!(last.abs_diff(caught_up_ms) <= 1_000, "{last} and {caught_up_ms}");
    }
}

#[test]
fn a_producer_that_keeps_up_never_stops_age_whatever_its_timestamps() {
    let timestamps: [fn(u64) -> u64; 4] = [|it| it, |_| 0, |_| u64::MAX, |it| 60 * it];
    for timestamp in timestamps {
        for limit in [1, 5, UNLIMITED] {
            let limits = [limit, UNLIMITED];
            assert_eq!(run(Scene { limits, fills_requests: true, timestamp, ..SLOW }), (vec![], 0));
        }
    }
}

#[test]
fn a_refusal_is_reported_once_even_if_the_producer_then_backs_off() {
    let start = Instant::now();
    let mut backlog = ProducerBacklog::new(start, 0);
    backlog.note_batch(start, partition(0), 0, 1);
    backlog.note_refusal();
    assert_eq!(backlog.update(backlog.due().unwrap(), 0, false), [SPACE]);
    assert_eq!(backlog.due(), None);
}

/// When a producer with one request at a time was said to wait, in a minute. Its requests go
/// to two partitions in turn, whose lags follow from the time.
fn reports_of(commit_ms: usize, lags_ms: fn(u64) -> [u64; 2]) -> Vec<u64> {
    reports_with_sizes(commit_ms, lags_ms, |_| 1)
}

/// The same where the number of records in a batch follows from the time too.
fn reports_with_sizes(
    commit_ms: usize,
    lags_ms: fn(u64) -> [u64; 2],
    records: fn(u64) -> u32,
) -> Vec<u64> {
    let (start, wall_ms) = (Instant::now(), 1 << 40);
    let mut backlog = ProducerBacklog::new(start, wall_ms as i64);
    // It once had more requests open.
    backlog.update(start, 5, false);
    Vec::from_iter((0..60_000).step_by(commit_ms).filter(|&now_ms| {
        let now = start + Duration::from_millis(now_ms);
        let waiting = backlog.update(now, 0, false);
        let index = now_ms as usize / commit_ms % 2;
        let timestamp_ms = wall_ms + now_ms - lags_ms(now_ms)[index];
        backlog.note_batch(now, partition(index as u32), timestamp_ms, records(now_ms));
        backlog.update(now, 1, false);
        waiting == [SPACE]
    }))
}

#[test]
fn a_backlog_is_seen_in_one_partition_alone_and_from_an_earlier_connection() {
    let lags: [fn(u64) -> [u64; 2]; 3] = [|it| [it / 2; 2], |it| [0, it / 2], |_| [15_000; 2]];
    for reports in lags.map(|lags_ms| reports_of(600, lags_ms)) {
        assert!(reports.first().is_some_and(|&it| it <= 4_000), "{reports:?}");
        assert!(reports.is_sorted_by(|a, b| b - a <= 1_000) && reports.last() > Some(&59_000));
    }
}

#[test]
fn a_step_of_the_producers_clock_stops_age_only_under_slow_commits_and_only_for_a_while() {
    let step = |now_ms| [if now_ms < 5_000 { 0 } else { 2_000 }; 2];
    assert_eq!(reports_of(5, step), [0; 0]);
    assert!(reports_of(100, step).last().is_some_and(|&it| it < 30_000));
}

/// Asserts that age stands still throughout this time. A node keeps a report for 2.5 s.
fn assert_paused(reports: &[u64], time_ms: Range<u64>) {
    let is_paused = |at: &u64| reports.iter().any(|it| (*it..it + 2_500).contains(at));
    let missed = time_ms.step_by(100).find(|it| !is_paused(it));
    assert_eq!(missed, None, "age ran during a backlog: {reports:?}");
}

#[test]
fn a_backlog_is_seen_although_timestamps_stand_still_or_jump() {
    let timestamps: [fn(u64) -> u64; 5] = [
        |_| 0,
        |_| u64::MAX,
        |it| 60 * it,
        |it| it / 200 * 200,
        |it| if it < 7_000 { it } else { it + 30_000 },
    ];
    for timestamp in timestamps {
        for limit in [1, 5] {
            let (reports, caught_up_ms) =
                run(Scene { limits: [limit, UNLIMITED], timestamp, ..SLOW });
            assert_paused(&reports, SLOW_MS.start + 2_500..caught_up_ms);
            assert!(reports.last() < Some(&(caught_up_ms + 4_000)), "{reports:?}");
        }
    }
}

#[test]
fn a_backlog_is_not_forgotten_when_two_periods_end_in_one_burst() {
    let lags_ms = |it| [15_000 + if (10_000..11_500).contains(&it) { it - 10_000 } else { 0 }; 2];
    assert_paused(&reports_of(100, lags_ms), 2_000..60_000);
}

#[test]
fn a_backlog_is_not_forgotten_when_its_producer_stalls_for_a_moment() {
    let (start, wall_ms) = (Instant::now(), 1 << 40);
    let mut backlog = ProducerBacklog::new(start, wall_ms as i64);
    let reports = Vec::from_iter((0..60_000).step_by(100).filter(|now_ms| {
        let now = start + Duration::from_millis(*now_ms);
        let waiting = backlog.update(now, 0, false);
        if !(10_000..11_000).contains(now_ms) {
            backlog.note_batch(now, partition(0), wall_ms + now_ms - 15_000, 1);
            backlog.update(now, 1, false);
        }
        waiting == [SPACE]
    }));
    assert_paused(&reports, 2_000..60_000);
}

#[test]
fn a_backlog_that_is_steady_or_grows_slowly_is_not_forgiven_while_batches_are_full() {
    assert_paused(&reports_with_sizes(100, |_| [2_000; 2], |_| 30), 2_000..60_000);
    assert_paused(&reports_with_sizes(100, |it| [it / 30; 2], |_| 30), 32_000..60_000);
    let uneven = reports_with_sizes(100, |_| [2_000; 2], |it| 20 + (it % 700 / 30) as u32);
    assert!(uneven.last() < Some(&30_000), "{uneven:?}");
}

/// The node sees the same of a producer that keeps up, and makes just what the log takes.
#[test]
#[should_panic(expected = "age ran during a backlog")]
fn known_issue_a_backlog_is_seen_if_timestamps_never_move_and_answers_were_never_quick() {
    assert_paused(&reports_with_sizes(300, |it| [it; 2], |_| 30), 10_000..60_000);
}

/// The node sees the same of a producer that keeps up, and whose clock is slow.
#[test]
#[should_panic(expected = "age ran during a backlog")]
fn known_issue_a_backlog_that_grows_slowly_is_seen_if_batches_do_not_look_full() {
    assert_paused(&reports_of(100, |it| [it / 30; 2]), 45_000..60_000);
}
