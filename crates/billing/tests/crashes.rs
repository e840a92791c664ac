//! Random traffic gives the same results however the job is cut into tasks, and whenever they
//! crash.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Rehearsal};

const PARTITIONS: u32 = 4;
/// The notes of its progress that each new instance commits are no longer than this, and every row is.
const NOTE_BYTES: usize = 64;

/// Sends three minutes of traffic, none of it late, calling `between` after each event.
fn drive(job: &mut Rehearsal, seed: u64, mut between: impl FnMut(&mut Rehearsal)) {
    let mut rng = SmallRng::seed_from_u64(seed);
    for n in 0..6_000_i64 {
        let (ts, advertiser) = (n * 30 + rng.random_range(0..2_000), rng.random_range(0..700));
        let advertiser = format!("advertiser-{advertiser}");
        let id = |n: i64| format!("{n:048}");
        let bid = json!({"bid_id": "b", "advertiser": advertiser, "price": 1, "ts": ts});
        job.send("bids", &id(n), &bid);
        let impression =
            json!({"impression_id": id(n), "advertiser": advertiser, "cpc": n, "ts": ts});
        job.send("impressions", &id(n), &impression);
        let clicked = id(n + rng.random_range(-900..40));
        job.send(
            "clicks",
            &clicked,
            &json!({"click_id": n.to_string(), "impression_id": clicked, "ts": ts}),
        );
        if n % 100 == 0 {
            job.pass_age(Duration::from_secs(3));
        }
        between(job);
    }
    job.pass_age(Duration::from_secs(60));
    let end = json!({"heartbeat": true, "ts": 1_000_000}).to_string();
    for (stream, partition) in ["bids", "impressions", "clicks"]
        .into_iter()
        .flat_map(|it| (0..PARTITIONS).map(move |p| (it, p)))
    {
        job.send_batch(stream, partition, [(None, Some(end.as_bytes()))]);
        between(job);
    }
}

/// Every output, less what depends on the order in which a ledger met its clicks.
fn results(job: &mut Rehearsal) -> Vec<String> {
    let (mut rows, mut ledgers) = (Vec::new(), BTreeMap::<String, (u64, u64)>::new());
    for mut charge in job.take::<Value>("charges") {
        let ledger = ledgers.entry(charge["advertiser"].to_string()).or_default();
        *ledger = (ledger.0 + 1, ledger.1 + charge["amount"].as_u64().unwrap());
        assert_eq!(
            (charge["seq"].take(), charge["total"].take()),
            (json!(ledger.0), json!(ledger.1))
        );
        rows.push(charge.to_string());
    }
    for stream in ["unbilled", "spend", "rejects"] {
        rows.extend(job.take::<Value>(stream).iter().map(Value::to_string));
    }
    rows.sort();
    rows
}

fn start(tasks: u32, horizon: &str) -> Rehearsal {
    let params = [("attribution", "20s"), ("grace", "10s"), ("horizon", horizon)];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let spec =
        JobSpec { partitions: Some(PARTITIONS), tasks: Some(tasks), params, ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

#[test]
fn crashes_and_the_number_of_tasks_change_no_result() {
    // No impression is left in the end, so the job must come to rest however often it crashes.
    play("30s", |job| {
        while (0..4).all(|_| job.step()) {
            job.crash();
        }
    });
}

#[test]
fn nor_do_they_while_impressions_are_kept_beyond_the_grace() {
    // Each new instance begins to move those out of its memory, so it never rests between crashes.
    // It is left in peace once ten instances in a row have committed only notes.
    play("7days", |job| {
        let last_work = |job: &Rehearsal| {
            job.stored().filter(|it| it.data.len() > NOTE_BYTES).map(|it| it.mark.stamp).max()
        };
        let mut done = None;
        while done != last_work(job) {
            done = last_work(job);
            for _ in 0..10 {
                (0..4).for_each(|_| _ = job.step());
                job.crash();
            }
        }
    });
}

fn play(horizon: &str, crash_until_done: fn(&mut Rehearsal)) {
    for (seed, tasks) in [(1, 2), (2, 5), (3, 13), (4, 1)] {
        let mut calm = start(3, horizon);
        drive(&mut calm, seed, |_| {});
        let expected = results(&mut calm);
        assert!(expected.iter().filter(|row| row.contains("amount")).count() > 2_000);

        let (mut stormy, mut rng) = (start(tasks, horizon), SmallRng::seed_from_u64(seed));
        drive(&mut stormy, seed, |job| match rng.random_range(0..100) {
            0 => job.crash(),
            1..15 => _ = job.step(),
            _ => {}
        });
        crash_until_done(&mut stormy);
        let end = stormy.stored().map(|it| it.mark.stamp).max();
        let later = |job: &Rehearsal| job.stored().filter(|it| Some(it.mark.stamp) > end).count();
        stormy.run();
        let with_rows = later(&stormy);
        assert!(results(&mut stormy) == expected, "seed {seed}");
        // Taking the results removes their slices.
        assert_eq!(later(&stormy), with_rows, "some rows had to wait until the crashes ended");
    }
}
