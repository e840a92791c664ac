//! One id with thousands of waiting clicks, and an impression that comes again and again.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Rehearsal};

use super::contract::{Limits, Model};
use super::outputs::Outputs;
use super::{STREAMS, params, pass_age};

const LIMITS: Limits = Limits { attribution: 100, grace: 10_000, skew: 30, lateness: 0 };
const START: i64 = 1_000_000;
const END: i64 = 2 * START;

fn send(job: &mut Rehearsal, model: &mut Model, stream: &'static str, values: &[Value]) {
    values.iter().for_each(|value| model.add(stream, 0, value, END));
    let values = Vec::from_iter(values.iter().map(Value::to_string));
    job.send_batch(stream, 0, values.iter().map(|value| (None, Some(value.as_bytes()))));
}

fn heartbeat(ts: i64) -> [Value; 1] {
    [json!({"heartbeat": true, "ts": ts})]
}

#[test]
fn long_queues_with_reused_ids_and_takeovers_are_billed_by_the_rules_and_leave_no_state() {
    for seed in 0..12 {
        let spec = JobSpec { partitions: Some(1), params: params(LIMITS), ..JobSpec::default() };
        let (job, model) = (&mut Rehearsal::with(BILLING, &spec).unwrap(), &mut Model::new(LIMITS));
        let (mut rng, mut clicks) = (SmallRng::seed_from_u64(seed), 0);
        job.set_log_time(END);
        send(job, model, "clicks", &heartbeat(END));
        send(job, model, "impressions", &heartbeat(START));
        let spread = [300, 3_000, 30_000][seed as usize % 3];
        for round in 0..400 {
            let now = model.watermark("impressions", 0);
            match rng.random_range(0..24) {
                0 => job.crash(),
                1..3 => {
                    let numbers = clicks..clicks + (1 << rng.random_range(0..11));
                    clicks = numbers.end;
                    let batch = numbers.map(|number| {
                        let ts = now + rng.random_range(-150..spread);
                        json!({"click_id": number.to_string(), "impression_id": "hot", "ts": ts})
                    });
                    send(job, model, "clicks", &Vec::from_iter(batch));
                }
                3..11 => {
                    let ts = now + rng.random_range(-120..20);
                    let shown =
                        json!({"impression_id": "hot", "advertiser": "a", "cpc": round, "ts": ts});
                    send(job, model, "impressions", &[shown]);
                }
                11..16 => {
                    send(job, model, "impressions", &heartbeat(now + rng.random_range(0..80)))
                }
                16..20 => pass_age(job, model, 10_000),
                _ => (0..5).for_each(|_| _ = job.step()),
            }
        }
        send(job, model, "impressions", &heartbeat(END));
        send(job, model, "bids", &heartbeat(END));
        pass_age(job, model, 60_000);
        let mut outputs = Outputs::default();
        outputs.check(job, model, &STREAMS.map(|stream| (stream, 1)));
        assert!(outputs.outcomes.len() == clicks && outputs.charges.len() > 3, "seed {seed}");
        job.pass_age(Duration::from_hours(7 * 24 + 1));
        job.run();
        assert!(job.state_bytes() < 500, "seed {seed} left {} bytes", job.state_bytes());
    }
}
