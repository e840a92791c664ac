//! No bill depends on whether an impression is in memory, in the cache or only in the log, nor on
//! which ids share a fingerprint.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{Budget, JobSpec, Memory, Rehearsal, Sizes};

use crate::pages::Pages;

const EVENTS: i64 = 5_000;

fn start(partitions: u32, tasks: u32) -> Rehearsal {
    let params = [("attribution", "30s"), ("grace", "10s")];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let spec =
        JobSpec { partitions: Some(partitions), tasks: Some(tasks), params, ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

/// Sends traffic in which ids repeat before and after they expire, some events are very late or
/// from a fast clock, and clicks stop for over two minutes. Calls `between` after each step.
fn drive(job: &mut Rehearsal, partitions: u32, seed: u64, mut between: impl FnMut(&mut Rehearsal)) {
    let mut rng = SmallRng::seed_from_u64(seed);
    for n in 0..EVENTS {
        let now = 100_000 + n * 100;
        job.set_log_time(now);
        let mut event = |behind: i64| {
            let id = format!("id-{}", n - rng.random_range(-1 - behind / 20..=behind));
            let ts = match rng.random_range(0..40) {
                0 => now - rng.random_range(0..60_000),
                1 => now + rng.random_range(0..200_000),
                _ => now - rng.random_range(0..2_000),
            };
            let advertiser = format!("advertiser-{}", rng.random_range(0..50));
            let event = json!({"impression_id": id, "click_id": n.to_string(), "advertiser": advertiser, "cpc": n, "ts": ts});
            (id, event)
        };
        let (id, impression) = event(if n % 5 == 0 { 600 } else { 0 });
        job.send("impressions", &id, &impression);
        let (id, click) = event(400);
        if !(2_000..3_500).contains(&n) {
            job.send("clicks", &id, &click);
        }
        if n % 10 == 0 {
            job.pass_age(Duration::from_secs(1));
        }
        between(job);
    }
    job.pass_age(Duration::from_secs(60));
    let end = json!({"heartbeat": true, "ts": 2_000_000}).to_string();
    for stream in ["bids", "impressions", "clicks"] {
        (0..partitions).for_each(|it| job.send_batch(stream, it, [(None, Some(end.as_bytes()))]));
    }
}

/// Each click's outcome, and each advertiser's sums in each window.
fn bills(job: &mut Rehearsal) -> (Vec<String>, BTreeMap<String, [u64; 3]>) {
    let mut outcomes = Vec::new();
    for row in ["charges", "unbilled"].map(|stream| job.take::<Value>(stream)).concat() {
        let fields = ["click_id", "advertiser", "amount", "reason"];
        outcomes.push(fields.map(|name| row[name].to_string()).join(" "));
    }
    outcomes.sort();
    let mut spend = BTreeMap::<_, [u64; 3]>::new();
    for row in job.take::<Value>("spend") {
        let sums = spend.entry(format!("{} {}", row["advertiser"], row["window_start"]));
        for (sum, name) in sums.or_default().iter_mut().zip(["impressions", "clicks", "spend"]) {
            *sum += row[name].as_u64().unwrap();
        }
    }
    (outcomes, spend)
}

/// Both jobs call `after_step` after each step of the traffic.
fn compare_calm_and_cramped(partitions: u32, after_step: fn(&mut Rehearsal)) {
    for seed in 0..8 {
        let mut calm = start(partitions, 2);
        drive(&mut calm, partitions, seed, after_step);
        let expected = bills(&mut calm);
        assert_eq!(expected.0.len() as i64, EVENTS - 1_500);
        assert!(expected.0.iter().filter(|row| row.contains("advertiser")).count() > 500);

        let sizes = Sizes { fingerprint_bits: [7, 32][seed as usize % 2], ..Sizes::TINY };
        let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), sizes, seed);
        let tasks = [2, 4][seed as usize / 2 % 2];
        let mut cramped = start(partitions, tasks).with_memory(memory);
        let mut rng = SmallRng::seed_from_u64(seed);
        drive(&mut cramped, partitions, seed, |job| {
            match rng.random_range(0..100) {
                0 => job.crash(),
                1..25 => _ = job.step(),
                _ => {}
            }
            after_step(job);
        });
        assert!(bills(&mut cramped) == expected, "seed {seed}");
    }
}

#[test]
fn takeovers_with_no_memory_for_state_and_colliding_ids_change_no_bill() {
    compare_calm_and_cramped(1, |_| {});
}

#[test]
fn a_successor_gets_through_thousands_of_events_for_each_round_trip() {
    const IMPRESSIONS: usize = 40_000;
    // One new id in a hundred has the fingerprint of an old one, as with tens of millions of them.
    let sizes = Sizes { fingerprint_bits: 22, block_bytes: 256, ..Sizes::USUAL };
    let memory = Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), sizes, 7);
    let mut job = start(1, 2).with_memory(memory);
    job.set_log_time(100_000);
    let send = |job: &mut Rehearsal, stream, numbers: &mut dyn Iterator<Item = usize>| {
        let event = |n| json!({"impression_id": format!("id-{n}"), "click_id": format!("{n}"), "advertiser": "a", "cpc": 1, "ts": 100_000});
        let values = Vec::from_iter(numbers.map(|n| event(n).to_string()));
        job.send_batch(stream, 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
    };
    send(&mut job, "clicks", &mut (0..1));
    for first in (0..IMPRESSIONS).step_by(100) {
        send(&mut job, "impressions", &mut (first..first + 100));
        job.run();
    }
    job.crash();
    for first in (0..IMPRESSIONS).step_by(100) {
        send(&mut job, "impressions", &mut (IMPRESSIONS + first..IMPRESSIONS + first + 100));
        send(&mut job, "clicks", &mut (first + 1..first + 100).step_by(10));
    }
    let round_trips = job.run_counting_round_trips();
    assert!((1..=12).contains(&round_trips), "{round_trips} round trips");
    assert_eq!(job.take::<Value>("charges").len(), 1 + IMPRESSIONS / 10);
}

/// A record is held for longer than rule 6 asks while another partition's task is behind. This traffic
/// could tell, so here all tasks catch up after each step.
#[test]
fn nor_do_they_with_several_partitions() {
    compare_calm_and_cramped(2, Rehearsal::run);
}
