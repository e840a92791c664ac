//! Leaving a stream in the log delays no row for events that are on time.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Rehearsal};

const STREAMS: [&str; 2] = ["impressions", "clicks"];

fn start(pace_above: &str, tasks: u32) -> Rehearsal {
    let params = [("pace-above".into(), pace_above.into())].into();
    let spec = JobSpec { partitions: Some(1), tasks: Some(tasks), params, ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

#[test]
fn clicks_are_charged_to_the_end_of_the_attribution_while_impressions_are_silent() {
    let mut job = start("0", 2);
    for id in 1..=10 {
        let id = id.to_string();
        let impression = json!({"impression_id": id, "advertiser": "a", "cpc": 1, "ts": 0});
        job.send("impressions", &id, &impression);
    }
    for minute in 1..=10 {
        let id = minute.to_string();
        job.send(
            "clicks",
            &id,
            &json!({"click_id": "c", "impression_id": id, "ts": minute * 60_000}),
        );
        assert_eq!(job.take::<Value>("charges").len(), 1, "after {minute} minutes");
    }
}

/// Two hours of impressions and of clicks, each in order of time, with ids of every kind.
fn traffic(rng: &mut SmallRng) -> [Vec<Value>; 2] {
    let (mut impressions, mut clicks) = (Vec::new(), BTreeMap::new());
    for n in 0..2_000_i64 {
        let padding = ["0", "F", "z", " "][rng.random_range(0..4)].repeat(rng.random_range(0..60));
        let (id, ts) = (format!("{padding}a{n}"), 100_000 + n * 3_600);
        impressions
            .push(json!({"impression_id": id, "advertiser": padding + "é", "cpc": n, "ts": ts}));
        for click in 0..rng.random_range(0..3) {
            let ts = ts + rng.random_range(-100_000..700_000);
            let event = json!({"click_id": click.to_string(), "impression_id": id, "ts": ts});
            clicks.insert((ts, n, click), event);
        }
    }
    [impressions, clicks.into_values().collect()]
}

/// The new rows, less what depends on the order in which the ledger met its clicks.
fn news(job: &mut Rehearsal) -> Vec<String> {
    let mut rows = ["charges", "unbilled", "spend"].map(|it| job.take::<Value>(it)).concat();
    rows.iter_mut().for_each(|row| (row["seq"], row["total"]) = (Value::Null, Value::Null));
    let mut rows = Vec::from_iter(rows.iter().map(Value::to_string));
    rows.sort();
    rows
}

#[test]
fn however_the_streams_take_turns_and_the_tasks_crash_every_row_is_out_as_early_as_unpaced() {
    for seed in 0..6 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut free, mut paced) = (start("1GiB", 2), start("0", 1 + seed as u32 % 3));
        for job in [&mut free, &mut paced] {
            job.send("bids", "", &json!({"heartbeat": true, "ts": 100_000_000}));
        }
        let mut streams = traffic(&mut rng).map(Vec::into_iter);
        while streams.iter().any(|rest| rest.len() > 0) {
            let side = rng.random_range(0..2);
            for event in streams[side].by_ref().take(rng.random_range(0..300)) {
                free.send(STREAMS[side], "", &event);
                paced.send(STREAMS[side], "", &event);
                match rng.random_range(0..100) {
                    0 => paced.crash(),
                    1..15 => _ = paced.step(),
                    _ => {}
                }
            }
            assert!(news(&mut paced) == news(&mut free), "seed {seed}");
        }
    }
}
