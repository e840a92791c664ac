//! One side of the join is silent, or far ahead of the other, for much longer than the grace.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Rehearsal};

/// Longer than the default attribution and grace together.
const LONG: Duration = Duration::from_secs(2 * 3600);

fn start(partitions: u32, tasks: u32) -> Rehearsal {
    let spec = JobSpec { partitions: Some(partitions), tasks: Some(tasks), ..JobSpec::default() };
    Rehearsal::with(BILLING, &spec).unwrap()
}

/// Sends an impression that costs `number`, or its click.
fn send(job: &mut Rehearsal, stream: &str, number: u64, ts: u64) {
    let id = format!("{number:048}");
    let event =
        json!({"impression_id": id, "click_id": id, "advertiser": "a", "cpc": number, "ts": ts});
    job.send(stream, &id, &event);
}

#[test]
fn clicks_are_charged_to_the_end_of_the_attribution_while_impressions_are_silent() {
    let mut job = start(1, 2);
    (1..=10).for_each(|number| send(&mut job, "impressions", number, 0));
    for minute in 1..=10 {
        job.pass_age(LONG);
        send(&mut job, "clicks", minute, minute * 60_000);
        assert_eq!(job.take::<Value>("charges").len(), 1, "after {minute} minutes");
    }
}

#[test]
fn a_heartbeat_ahead_on_impressions_costs_no_charge() {
    let mut job = start(1, 2);
    job.send("clicks", "", &json!({"heartbeat": true, "ts": 0}));
    job.send("impressions", "", &json!({"heartbeat": true, "ts": 120_000}));
    for number in 1..=200 {
        job.run();
        send(&mut job, "impressions", number, number);
        send(&mut job, "clicks", number, number + 1);
    }
    assert_eq!(job.take::<Value>("charges").len(), 200);
}

#[test]
fn either_side_waits_through_crashes_for_the_other_and_every_click_is_charged_once() {
    const EVENTS: u64 = 8_000;
    for (streams, tasks) in [(["impressions", "clicks"], 2), (["clicks", "impressions"], 1)] {
        let (mut job, mut rng) = (start(4, tasks), SmallRng::seed_from_u64(1));
        for stream in streams {
            for number in 0..EVENTS {
                send(&mut job, stream, number, number * 100);
                match rng.random_range(0..400) {
                    0 => job.crash(),
                    1..15 => _ = job.step(),
                    _ => {}
                }
            }
            job.pass_age(LONG);
            job.run();
        }
        let charges = job.take::<Value>("charges");
        let mut amounts = Vec::from_iter(charges.iter().map(|it| it["amount"].as_u64().unwrap()));
        amounts.sort_unstable();
        assert!(amounts.into_iter().eq(0..EVENTS), "{streams:?} gave {} charges", charges.len());
        assert!(job.take::<Value>("unbilled").is_empty());
    }
}
