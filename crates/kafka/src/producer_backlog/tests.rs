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
    let (mut backlog, mut reports, mut caught_up_ms) = (ProducerBacklog::new(start), Vec::new(), 0);
    let (mut made, mut open) = (VecDeque::new(), VecDeque::new());
    for now_ms in 0..60_000 {
        let now = start + Duration::from_millis(now_ms);
        made.extend((now_ms % 10 == 0).then_some(now_ms));
        while let Some((made_ms, _)) = open.pop_front_if(|it: &mut (u64, u64)| it.1 <= now_ms) {
            caught_up_ms = if now_ms > made_ms + 2_000 { now_ms } else { caught_up_ms };
        }
        let mut waiting = backlog.update(now, open.len(), false).kept_waiting;
        while open.len() < scene.limits[0].min(scene.limits[1])
            && let Some(first_ms) = made.pop_front()
        {
            let rest = if scene.fills_requests { made.drain(..).next_back() } else { None };
            backlog.note_batch(now, partition(0), (scene.timestamp)(rest.unwrap_or(first_ms)));
            let commit_ms = if SLOW_MS.contains(&now_ms) { scene.slow_commit_ms } else { 2 };
            open.push_back((first_ms, now_ms + commit_ms));
        }
        let is_unread = !made.is_empty() && open.len() < scene.limits[0];
        waiting.extend(backlog.update(now, open.len(), is_unread).kept_waiting);
        reports.extend((waiting == [SPACE]).then_some(now_ms));
    }
    (reports, caught_up_ms)
}

#[test]
fn input_is_said_to_wait_in_the_node_or_its_socket_until_it_has_caught_up() {
    for scene in [
        Scene { slow_commit_ms: 3_000, timestamp: |_| 0, ..SLOW },
        Scene { limits: [UNLIMITED, 10], timestamp: |_| 0, ..SLOW },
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
    let mut backlog = ProducerBacklog::new(start);
    backlog.note_batch(start, partition(0), 0);
    backlog.note_refusal();
    assert_eq!(backlog.update(backlog.due().unwrap(), 0, false).kept_waiting, [SPACE]);
    assert_eq!(backlog.due(), None);
}

#[test]
fn a_producer_that_falls_behind_its_timestamps_is_found_behind_and_stops_no_clock() {
    let timestamps: [fn(u64) -> u64; 3] = [|it| it / 2, |it| it, |it| it + (1 << 40)];
    for (timestamp, is_behind) in timestamps.into_iter().zip([true, false, false]) {
        let start = Instant::now();
        let mut backlog = ProducerBacklog::new(start);
        let verdicts = Vec::from_iter((0..5_000).step_by(100).map(|now_ms| {
            let now = start + Duration::from_millis(now_ms);
            backlog.note_batch(now, partition(0), timestamp(now_ms));
            backlog.update(now, 0, false)
        }));
        assert_eq!(verdicts.iter().any(|it| it.is_behind), is_behind);
        assert!(verdicts.iter().all(|it| it.kept_waiting.is_empty()));
    }
}
