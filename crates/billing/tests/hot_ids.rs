//! One impression id with a host of waiting clicks: no commit is large, and no impression goes through
//! them all again.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, ProgressCounter, Rehearsal};

const ATTRIBUTION: i64 = 100;
const START: i64 = 1_000_000;
const FAR_AHEAD: i64 = 2 * START;
const OVER_THE_GRACE: Duration = Duration::from_secs(10);

fn start() -> Rehearsal {
    let params = [("attribution", "100ms"), ("lateness", "0s"), ("skew", "0s"), ("grace", "1s")];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

fn send(job: &mut Rehearsal, stream: &str, values: impl IntoIterator<Item = Value>) {
    let values = Vec::from_iter(values.into_iter().map(|value| value.to_string()));
    for batch in values.chunks(500) {
        job.send_batch(stream, 0, batch.iter().map(|value| (None, Some(value.as_bytes()))));
    }
}

fn click(number: usize, ts: i64) -> Value {
    json!({"click_id": number.to_string(), "impression_id": "hot", "ts": ts})
}

fn impression(ts: i64) -> Value {
    json!({"impression_id": "hot", "advertiser": "a", "cpc": 1, "ts": ts})
}

fn heartbeat(ts: i64) -> Value {
    json!({"heartbeat": true, "ts": ts})
}

fn number(row: &Value) -> usize {
    row["click_id"].as_str().unwrap().parse().unwrap()
}

/// Has `trigger` release 40,000 clicks, with a takeover after every few commits.
fn check_release_in_small_commits(first_ts: i64, trigger: &[Value], charged: usize) {
    const CLICKS: usize = 40_000;
    let mut job = start();
    send(&mut job, "clicks", (0..CLICKS).map(|n| click(n, if n == 0 { first_ts } else { START })));
    send(&mut job, "impressions", [heartbeat(START)]);
    job.pass_age(OVER_THE_GRACE);
    job.run();
    send(&mut job, "impressions", trigger.iter().cloned());
    for _ in 0..3 {
        (0..4).for_each(|_| _ = job.step());
        job.crash();
    }
    job.run();
    let largest = job.stored().map(|slice| slice.data.len()).max().unwrap();
    assert!(largest < 1 << 20, "one commit wrote a slice of {largest} bytes");
    assert!(job.take::<Value>("unbilled").iter().map(number).eq(charged..CLICKS));
    assert_eq!(job.take::<Value>("charges").len(), charged);
}

#[test]
fn clicks_that_a_watermark_frees_are_released_in_small_commits() {
    check_release_in_small_commits(FAR_AHEAD, &[heartbeat(FAR_AHEAD + 1)], 0);
}

#[test]
fn clicks_that_an_impression_frees_are_released_in_small_commits() {
    check_release_in_small_commits(START, &[impression(START)], 1);
}

/// The work that 1,000 impressions cause behind 10,000 clicks, none of which they match.
fn check_work_of_impressions(events: impl Fn(i64) -> Vec<Value>) {
    let mut job = start();
    send(&mut job, "impressions", [heartbeat(START)]);
    send(&mut job, "clicks", (0..10_000).map(|n| click(n, [FAR_AHEAD, 0][n % 2])));
    job.pass_age(OVER_THE_GRACE);
    job.run();
    for n in 0..1_000 {
        send(&mut job, "impressions", events(n));
        job.pass_age(OVER_THE_GRACE);
    }
    let visits = ProgressCounter::beats_during(|| job.run());
    assert!(visits < 100_000, "the clicks were visited {visits} times");
}

#[test]
fn stale_repeats_of_an_impression_do_not_go_through_its_waiting_clicks() {
    check_work_of_impressions(|_| vec![impression(0)]);
}

#[test]
fn nor_do_repeats_that_each_come_just_before_they_expire() {
    check_work_of_impressions(|n| {
        vec![impression(START + n - ATTRIBUTION), heartbeat(START + n + 1)]
    });
}

#[test]
fn a_backlog_of_large_batches_takes_little_more_memory_than_one_of_small_batches() {
    let memory_bytes = |batch_clicks| {
        let mut job = start();
        let clicks = Vec::from_iter((0..400_000).map(|n| click(n, FAR_AHEAD).to_string()));
        for batch in clicks.chunks(batch_clicks) {
            job.send_batch("clicks", 0, batch.iter().map(|value| (None, Some(value.as_bytes()))));
        }
        job.run();
        job.memory_bytes()
    };
    let (small, large) = (memory_bytes(100), memory_bytes(10_000));
    assert!(large < small * 3 / 2, "{large} bytes against {small}");
}
