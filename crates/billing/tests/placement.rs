//! Rule 8: keys and partitions change no result.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Partitioner, Rehearsal, RescaleSpec, Scheduler};

pub const PARTITIONS: u32 = 5;
pub const START: i64 = 1_800_000_000_000;
const STEP_MS: i64 = 200;
const STEPS: i64 = 1_500;

/// How one producer chooses partitions. `None` is one that sends no key.
type Placer = Option<Partitioner>;

pub fn start(partitioner: Partitioner, tasks: u32) -> Rehearsal {
    let params =
        [("attribution", "20s"), ("grace", "10s"), ("partitioner", &partitioner.to_string())];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let spec =
        JobSpec { partitions: Some(PARTITIONS), tasks: Some(tasks), params, ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

pub fn send(job: &mut Rehearsal, stream: &str, partition: u32, value: &Value) {
    job.send_batch(stream, partition, [(None, Some(value.to_string().as_bytes()))]);
}

pub fn heartbeats(job: &mut Rehearsal, ts: i64) {
    job.set_log_time(ts);
    for stream in ["bids", "impressions", "clicks"] {
        (0..job.partitions(stream))
            .for_each(|it| send(job, stream, it, &json!({"heartbeat": true, "ts": ts})));
    }
}

/// Five minutes of traffic that is on time. Gives every row, less what depends on the order of charges.
fn play(job: Rehearsal, placers: [Placer; 2], seed: u64) -> Vec<String> {
    play_with(job, placers, seed, |_, _| {})
}

/// The same with something to be done before each step.
fn play_with(
    job: Rehearsal,
    [server, tracker]: [Placer; 2],
    seed: u64,
    mut meddle: impl FnMut(&mut Rehearsal, i64),
) -> Vec<String> {
    let (mut traffic, mut chance) = (SmallRng::seed_from_u64(1), SmallRng::seed_from_u64(seed));
    let (mut cluster, mut seen) = (Scheduler::new(job, seed, 20), BTreeSet::new());
    for number in 0..STEPS {
        let (job, ts) = (cluster.job(), START + number * STEP_MS);
        meddle(job, number);
        let partitions = job.partitions("clicks");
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
            let keyed = placer.map(|it| it.partition(id.to_string().as_bytes(), partitions));
            send(job, stream, keyed.unwrap_or_else(|| chance.random_range(0..partitions)), &event);
        }
        if number % 5 == 0 {
            heartbeats(job, ts);
            job.pass_age(Duration::from_secs(1));
        }
        cluster.run(chance.random_range(0..60));
    }
    let job = cluster.drained();
    while job.is_rescaling() && job.step() {}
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

/// The job with one partition and a grace of an hour.
pub fn with_an_hours_grace() -> Rehearsal {
    let params = [("grace".into(), "1h".into())].into();
    Rehearsal::with(BILLING, &JobSpec { partitions: Some(1), params, ..JobSpec::default() })
        .unwrap()
}

pub fn partitioned_by(partitioner: Partitioner) -> RescaleSpec {
    RescaleSpec {
        partitioner: Some(("partitioner".into(), partitioner.to_string())),
        ..RescaleSpec::default()
    }
}

#[test]
fn another_partitioner_and_more_partitions_change_no_row() {
    let [murmur2, crc32, _] = Partitioner::ALL.map(Some);
    let expected = play(start(Partitioner::Murmur2, 1), [murmur2; 2], 0);
    for (seed, placers) in (0..).zip([[crc32; 2], [None, murmur2], [murmur2; 2]]) {
        let (mut rng, mut changes) = (SmallRng::seed_from_u64(seed), 0);
        let meddle = |job: &mut Rehearsal, number| {
            if number % 100 == 50 && !job.is_rescaling() {
                changes += 1;
                let spec = RescaleSpec {
                    tasks: Some(rng.random_range(1..8)),
                    input_partitions: Some(job.partitions("clicks") + u32::from(changes % 3 == 0)),
                    ..partitioned_by(Partitioner::ALL[rng.random_range(0..3)])
                };
                job.rescale_with(&spec).unwrap();
            }
        };
        assert!(
            play_with(start(Partitioner::Murmur2, 4), placers, seed, meddle) == expected,
            "seed {seed}"
        );
        assert!(changes > 3);
    }
}

#[test]
fn an_impression_that_was_let_go_is_not_charged_again_in_its_new_own_partition() {
    let mut job = start(Partitioner::Murmur2, 7);
    let show_and_click = |job: &mut Rehearsal| {
        for id in 0..20 {
            send(
                job,
                "impressions",
                0,
                &json!({"impression_id": id, "advertiser": 1, "cpc": 1, "ts": START + id}),
            );
            send(
                job,
                "clicks",
                0,
                &json!({"impression_id": id, "click_id": "c", "ts": START + id}),
            );
        }
        job.take::<Value>("charges").len()
    };
    job.set_log_time(START + 20);
    assert_eq!(show_and_click(&mut job), 20);
    heartbeats(&mut job, START + 60_000);
    job.run();
    job.pass_age(Duration::from_secs(60));
    job.run();
    job.rescale_with(&RescaleSpec {
        input_partitions: Some(8),
        ..partitioned_by(Partitioner::Crc32)
    })
    .unwrap();
    job.run();
    assert_eq!((job.partitions("clicks"), show_and_click(&mut job)), (8, 0));
}

#[test]
fn a_move_ends_though_many_ids_have_both_an_impression_and_a_click_that_misses_it() {
    let mut job = start(Partitioner::Murmur2, 4);
    job.set_log_time(START);
    for id in (0..5_000).map(|it| format!("{it:x>200}")) {
        let shown = json!({"impression_id": id, "advertiser": 1, "cpc": 1, "ts": START});
        job.send("impressions", &id, &shown);
        job.send("clicks", &id, &json!({"impression_id": id, "click_id": 1, "ts": START - 6_000}));
    }
    job.run();
    job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
    (0..2_000).for_each(|_| _ = job.step());
    assert!(!job.is_rescaling());
}

fn show_and_click(job: &mut Rehearsal, id: i64, partition: u32) {
    let ts = START + id * STEP_MS;
    let event = json!({"impression_id": id, "click_id": "c", "advertiser": 1, "cpc": 1, "ts": ts});
    ["impressions", "clicks"].into_iter().for_each(|it| send(job, it, partition, &event));
}

fn partition_of(partitioner: Partitioner, id: i64) -> u32 {
    partitioner.partition(id.to_string().as_bytes(), PARTITIONS)
}

const STALL_IDS: i64 = 400;

/// 80 s of pairs, in which those that `stalled` puts in partition 0 are not sent. Gives their ids.
fn stall(job: &mut Rehearsal, placer: Partitioner, stalled: Partitioner) -> Vec<i64> {
    let mut kept = Vec::new();
    for id in 0..STALL_IDS {
        heartbeats(job, START + id * STEP_MS);
        match partition_of(stalled, id) {
            0 => kept.push(id),
            _ => show_and_click(job, id, partition_of(placer, id)),
        }
        if id % 5 == 4 {
            job.run();
            job.pass_age(Duration::from_secs(1));
        }
    }
    kept
}

/// The ids that are charged once the stalled pairs have been sent too.
fn charged_after_stall(placer: Partitioner, stalled: Partitioner) -> BTreeSet<String> {
    let mut job = start(Partitioner::Murmur2, 4);
    for id in stall(&mut job, placer, stalled) {
        show_and_click(&mut job, id, partition_of(placer, id));
    }
    job.take::<Value>("charges").iter().map(|row| row["impression_id"].to_string()).collect()
}

#[test]
fn the_same_stalled_events_get_the_same_charges_wherever_they_are_sent() {
    let [first, second, third] =
        Partitioner::ALL.map(|placer| charged_after_stall(placer, Partitioner::Crc32));
    assert!(first.len() > 300 && first == second && first == third);
}

#[test]
fn old_input_that_is_sent_again_to_a_stalled_partition_is_not_charged_again() {
    let mut job = start(Partitioner::Murmur2, 4);
    let kept = stall(&mut job, Partitioner::Crc32, Partitioner::Crc32);
    assert_eq!(job.take::<Value>("charges").len() + kept.len(), STALL_IDS as usize);
    (0..STALL_IDS).filter(|id| !kept.contains(id)).for_each(|id| show_and_click(&mut job, id, 0));
    assert_eq!(job.take::<Value>("charges").len(), 0);
}

#[test]
fn a_stalled_partition_costs_no_charge_whatever_the_producers_partitioner() {
    let [own, other] =
        [Partitioner::Murmur2, Partitioner::Crc32].map(|it| charged_after_stall(it, it).len());
    assert_eq!(own, STALL_IDS as usize);
    assert_eq!(other, own, "the producers' partitioner has cost charges");
}
