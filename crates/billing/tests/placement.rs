//! Rule 8: keys and partitions change no result.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Partitioner, Rehearsal, Scheduler};

const PARTITIONS: u32 = 5;
const START: i64 = 1_800_000_000_000;
const STEP_MS: i64 = 200;
const STEPS: i64 = 1_500;

/// How one producer chooses partitions. `None` is one that sends no key.
type Placer = Option<Partitioner>;

fn start(partitioner: Partitioner, tasks: u32) -> Rehearsal {
    let params =
        [("attribution", "20s"), ("grace", "10s"), ("partitioner", &partitioner.to_string())];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let spec =
        JobSpec { partitions: Some(PARTITIONS), tasks: Some(tasks), params, ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

fn send(job: &mut Rehearsal, stream: &str, partition: u32, value: &Value) {
    job.send_batch(stream, partition, [(None, Some(value.to_string().as_bytes()))]);
}

fn heartbeats(job: &mut Rehearsal, ts: i64) {
    job.set_log_time(ts);
    for stream in ["bids", "impressions", "clicks"] {
        (0..PARTITIONS).for_each(|it| send(job, stream, it, &json!({"heartbeat": true, "ts": ts})));
    }
}

/// Five minutes of traffic that is on time. Gives every row, less what depends on the order of charges.
fn play(job: Rehearsal, [server, tracker]: [Placer; 2], seed: u64) -> Vec<String> {
    let (mut traffic, mut chance) = (SmallRng::seed_from_u64(1), SmallRng::seed_from_u64(seed));
    let (mut cluster, mut seen) = (Scheduler::new(job, seed, 20), BTreeSet::new());
    for number in 0..STEPS {
        let (job, ts) = (cluster.job(), START + number * STEP_MS);
        let clicked = number + traffic.random_range(-120..40);
        let shown =
            json!({"impression_id": number, "advertiser": number % 7, "cpc": number, "ts": ts});
        let click = json!({"impression_id": clicked, "click_id": "c", "ts": ts});
        job.set_log_time(ts);
        let events = [("impressions", server, number, shown), ("clicks", tracker, clicked, click)];
        // Which of two clicks in different partitions is charged is left open, so an id has only one.
        for (stream, placer, id, event) in
            events.into_iter().take(1 + usize::from(seen.insert(clicked)))
        {
            let keyed = placer.map(|it| it.partition(id.to_string().as_bytes(), PARTITIONS));
            send(job, stream, keyed.unwrap_or_else(|| chance.random_range(0..PARTITIONS)), &event);
        }
        if number % 5 == 0 {
            heartbeats(job, ts);
            job.pass_age(Duration::from_secs(1));
        }
        cluster.run(chance.random_range(0..60));
    }
    let job = cluster.drained();
    heartbeats(job, START + 2 * STEPS * STEP_MS);
    job.run();
    job.pass_age(Duration::from_secs(40));
    let rows = ["charges", "unbilled", "spend"].into_iter().flat_map(|it| job.take::<Value>(it));
    let mut rows = Vec::from_iter(rows.map(|mut row| {
        row.as_object_mut().unwrap().retain(|field, _| field != "seq" && field != "total");
        row.to_string()
    }));
    rows.sort_unstable();
    rows
}

#[test]
fn producers_with_any_partitioners_or_with_no_keys_get_the_same_rows() {
    let [murmur2, crc32, fnv1a] = Partitioner::ALL.map(Some);
    let expected = play(start(Partitioner::Murmur2, 1), [murmur2; 2], 0);
    let count = |field| expected.iter().filter(|row| row.contains(field)).count();
    assert!(count("amount") > 600 && count("no_impression") > 100 && count("window_start") == 35);

    let placers = [[crc32, murmur2], [crc32; 2], [None; 2], [fnv1a, None], [murmur2, crc32]];
    for (seed, placers) in (0..10).zip(placers.into_iter().cycle()) {
        let job = start(Partitioner::ALL[seed % 3], [1, 3, 7, 10][seed % 4]);
        assert!(play(job, placers, seed as u64) == expected, "seed {seed}");
    }
}

#[test]
fn a_misplaced_click_gets_its_row_in_its_own_partition_after_the_grace_and_within_30_seconds_of_it()
{
    for (partitioner, partition) in Partitioner::ALL.into_iter().cycle().zip(0..PARTITIONS) {
        let mut job = start(partitioner, 7);
        heartbeats(&mut job, START + 60_000);
        let click = json!({"impression_id": "lost", "click_id": "c", "ts": START});
        send(&mut job, "clicks", partition, &click);
        let mut rows_after = |seconds| {
            for _ in 0..seconds {
                job.run();
                job.pass_age(Duration::from_secs(1));
            }
            Vec::from_iter(job.take_records("unbilled").iter().map(|row| row.partition))
        };
        assert!(rows_after(10).is_empty());
        assert_eq!(rows_after(30), [partitioner.partition(b"lost", PARTITIONS)]);
    }
}

/// Tasks read a backlog at different speeds, and so forward events from far ahead to each other.
#[test]
fn a_job_that_has_caught_up_has_settled_every_click_whose_grace_ended_while_it_was_stopped() {
    for seed in 0..10 {
        let mut cluster = Scheduler::new(start(Partitioner::Murmur2, 7), seed, 20);
        let job = cluster.job();
        heartbeats(job, START + 60_000);
        for number in 0..100 * PARTITIONS {
            let click = json!({"impression_id": number, "click_id": "c", "ts": START});
            send(job, "clicks", number % PARTITIONS, &click);
            if number % PARTITIONS == PARTITIONS - 1 {
                job.pass_age(Duration::from_secs(1));
            }
        }
        cluster.run(300 * seed as u32);
        let rows = cluster.drained().take::<Value>("unbilled").len() as u32;
        // The clicks of 90 s are past their grace. Rule 6 allows a row 30 s, and this allows it 5 s.
        assert!((85 * PARTITIONS..=90 * PARTITIONS).contains(&rows), "seed {seed}: {rows} rows");
    }
}
