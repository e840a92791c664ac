//! Real queues in front of a model of a shard and its workers, each of which takes so many bytes a second.

use std::collections::VecDeque;
use std::time::Duration;

use tagline_metadata::Priority::{Bulk, Normal, Urgent};

use super::ProducedBatch;
use super::queue::{Queue, Submission};
use super::tests::{batch, ms, sources, stored, submission};

const BATCH_BYTES: usize = 10_000;
const PLENTY: f64 = 1000.0;

/// Rates are in megabytes a second.
#[derive(Clone, Copy)]
struct Scene {
    offered: [f64; 2],
    log: f64,
    workers: f64,
    commit_ms: u64,
    /// For how long workers stall at the start of each second.
    stall_ms: u64,
    is_mixed: bool,
    seconds: u64,
}

const OVERLOAD: Scene = Scene {
    offered: [28.0, 12.0],
    log: PLENTY,
    workers: PLENTY,
    commit_ms: 2,
    stall_ms: 0,
    is_mixed: false,
    seconds: 20,
};

/// The rates at which bulk and normal input are taken in the last ten seconds, and the longest
/// that an urgent record would take to be committed and processed then, in milliseconds.
fn run(scene: Scene) -> ([u32; 2], u128) {
    let large = batch(0, 0, BATCH_BYTES);
    let mut streams = [Bulk, Normal].map(|it| (it, Queue::default(), VecDeque::new(), 0, 0));
    let (mut log_free, mut workers_free, mut longest) = (ms(0), ms(0), ms(0));
    let time_for =
        |count: usize, rate| Duration::from_micros((count * BATCH_BYTES) as u64).div_f64(rate);
    let mut urgent = VecDeque::new();
    for now_ms in 0..1000 * scene.seconds {
        let (now, is_timed) = (ms(now_ms), now_ms >= 1000 * (scene.seconds - 10));
        workers_free = workers_free.max(ms(now_ms / 1000 * 1000 + scene.stall_ms));
        for ((priority, queue, in_flight, sent, taken), rate) in
            streams.iter_mut().zip(scene.offered)
        {
            while time_for(*sent, rate) < now {
                let plain = submission(*priority, [large.clone()]);
                queue.push(now, Submission { is_mixed: scene.is_mixed, ..plain }, ());
                *sent += 1;
            }
            while let Some((_, count)) = in_flight.pop_front_if(|(at, _)| *at <= now) {
                queue.handle_answer(now, Ok(vec![stored(0); count]));
                *taken += if is_timed { count } else { 0 };
            }
            while let Some(items) = queue.poll_command(now) {
                log_free = log_free.max(now) + time_for(items.len(), scene.log);
                let committed = log_free + ms(scene.commit_ms);
                workers_free = workers_free.max(committed) + time_for(items.len(), scene.workers);
                in_flight.push_back((committed, items.len()));
            }
        }
        // Workers can tell a record's latency only once they have come to it.
        urgent.push_back((now, workers_free.max(log_free.max(now) + ms(scene.commit_ms))));
        while let Some((sent, done)) = urgent.pop_front_if(|(_, done)| *done + ms(20) <= now) {
            streams.iter_mut().for_each(|it| it.1.set_job_latency(done - sent));
            longest = if is_timed { longest.max(done - sent) } else { ms(0) };
        }
    }
    (streams.map(|it| ((it.4 * BATCH_BYTES) as f64 / 1e7).round() as u32), longest.as_millis())
}

#[test]
fn twice_what_the_log_or_the_workers_can_take_costs_only_bulk_its_throughput() {
    for scene in [Scene { log: 20.0, ..OVERLOAD }, Scene { workers: 20.0, ..OVERLOAD }] {
        let outcome = run(scene);
        assert!(matches!(outcome, ([8, 12], ..80)), "{outcome:?}");
    }
}

#[test]
fn a_job_that_is_too_slow_for_a_normal_stream_leaves_its_lag_in_the_log() {
    for seconds in [20, 50, 80] {
        assert_eq!(run(Scene { workers: 10.0, seconds, ..OVERLOAD }).0, [0, 12]);
    }
}

#[test]
fn a_normal_stream_that_alone_is_too_much_gets_the_whole_log_and_delays_urgent_input_by_its_window()
{
    let outcome = run(Scene { log: 10.0, ..OVERLOAD });
    // Eight commands of 2 MiB take 1,678 ms.
    assert!(matches!(outcome, ([0, 10], ..1_700)), "{outcome:?}");
}

#[test]
fn two_minutes_of_slow_commits_never_hold_back_a_normal_stream_whatever_its_job_reports() {
    for (job_latency, bytes) in [(0, BATCH_BYTES), (300, BATCH_BYTES), (300, 3_000)] {
        let (mut queue, mut in_flight) = (Queue::default(), VecDeque::new());
        let input = ProducedBatch { serial: None, is_input: true, ..batch(0, 0, bytes) };
        let mut answered = 0;
        queue.set_job_latency(ms(job_latency));
        for now_ms in 0..120_000 {
            queue.push(ms(now_ms), submission(Normal, [input.clone()]), ());
            while let Some((_, count)) = in_flight.pop_front_if(|(at, _)| *at <= now_ms) {
                queue.handle_answer(ms(now_ms), Ok(vec![stored(0); count]));
            }
            while let Some(items) = queue.poll_command(ms(now_ms)) {
                in_flight.push_back((now_ms + if now_ms < 1_000 { 2 } else { 150 }, items.len()));
            }
            while let Some(((), fates)) = queue.poll_finished() {
                answered += u64::from(fates[0].is_ok());
            }
            // A batch may wait for the commit before its own, and linger.
            assert!(now_ms <= answered + 310, "{answered} are answered after {now_ms} ms");
        }
    }
}

#[test]
fn a_slow_log_is_sent_as_much_of_a_normal_stream_as_of_an_urgent_one() {
    let sent = [Urgent, Normal].map(|priority| {
        let mut queue = Queue::default();
        queue.set_job_latency(ms(300));
        queue.push(ms(0), submission(priority, vec![batch(0, 0, BATCH_BYTES); 1_000]), ());
        let commands = (1..10).filter_map(|second| queue.poll_command(ms(1_000 * second)));
        commands.map(|items| items.len()).sum::<usize>()
    });
    assert_eq!(sent, [1_000; 2]);
}

#[test]
fn slow_commits_take_as_much_of_a_normal_input_as_of_an_urgent_one_whatever_its_batches_size() {
    for bytes in [3_000, BATCH_BYTES] {
        let rounds = [Urgent, Normal].map(|priority| {
            let mut queue = Queue::default();
            let input = ProducedBatch { serial: None, is_input: true, ..batch(0, 0, bytes) };
            queue.push(
                ms(0),
                Submission {
                    patience: None,
                    ..submission(priority, vec![input; 40_000_000 / bytes])
                },
                (),
            );
            (1..).find(|&round| {
                let commands =
                    (0..).map_while(|it| queue.poll_command(ms(1_000 * round + 10 * it)));
                for items in Vec::from_iter(commands) {
                    let published = Ok(tagline_log::Published { offset: 0, logged_ms: 0 });
                    queue.handle_answer(ms(1_000 * round + 900), Ok(vec![published; items.len()]));
                }
                queue.is_empty()
            })
        });
        assert_eq!(rounds, [Some(3); 2], "with batches of {bytes} bytes");
    }
}

#[test]
fn distant_replicas_and_short_stalls_cost_bulk_nothing() {
    for scene in [Scene { commit_ms: 100, ..OVERLOAD }, Scene { stall_ms: 250, ..OVERLOAD }] {
        assert_eq!(run(scene).0, [28, 12]);
    }
}

#[test]
fn a_producer_that_also_sends_something_urgent_is_not_held_back() {
    assert_eq!(run(Scene { workers: 20.0, is_mixed: true, ..OVERLOAD }).0, [28, 12]);
}

#[test]
fn such_a_producer_passes_the_held_batches_of_others_but_not_its_own() {
    let mut queue = Queue::default();
    queue.push(ms(0), submission(Bulk, [batch(0, 9, 1_000_000)]), ());
    queue.poll_command(ms(0)).unwrap();
    let unnumbered = |len| ProducedBatch { serial: None, ..batch(0, 0, len) };
    for (connection, batch) in
        (1..).zip([batch(0, 1, 5000), batch(0, 2, 5000), unnumbered(5000), unnumbered(6000)])
    {
        queue.push(ms(0), Submission { connection, ..submission(Bulk, [batch]) }, ());
    }
    for (connection, batch) in [(7, batch(0, 2, 7000)), (4, unnumbered(8000))] {
        queue.push(
            ms(0),
            Submission { connection, is_mixed: true, ..submission(Bulk, [batch]) },
            (),
        );
    }
    let items = queue.poll_command(ms(10)).unwrap();
    assert_eq!(sources(&items), [vec![2], vec![2], vec![], vec![]]);
    assert_eq!(Vec::from_iter(items.iter().map(|it| it.data.len() / 1000)), [5, 7, 6, 8]);
}
