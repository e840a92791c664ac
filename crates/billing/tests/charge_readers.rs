//! Jobs that have windows over `charges`.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{
    Definition, Job, JobSpec, Rehearsal, RescaleSpec, Scheduler, Sink, Source, Window,
};

use crate::placement::{PARTITIONS, START, send};

const CLICKS_PER_SECOND: u32 = 10;

fn count_charges(job: &mut Job) {
    let charges = Source::json("charges").timed_by(|it: &Value| it["ts"].as_i64().unwrap());
    let windows = job.read(charges).key_by(|_| 0).tumbling(Duration::from_secs(10));
    windows.count("n").write(Sink::json("counts"));
}

/// It gets no bid, budget or heartbeat, so its own watermark never moves.
fn click_for_a_second(job: &mut Rehearsal, second: u32) {
    let ts = START + 1000 * i64::from(second);
    job.set_log_time(ts);
    for id in second * CLICKS_PER_SECOND..(second + 1) * CLICKS_PER_SECOND {
        let shown = json!({"impression_id": id, "advertiser": id % 3, "cpc": 1, "ts": ts});
        // Most are in another partition than their own, and so are forwarded.
        send(job, "impressions", id % PARTITIONS, &shown);
        send(
            job,
            "clicks",
            id % PARTITIONS,
            &json!({"impression_id": id, "click_id": 1, "ts": ts}),
        );
    }
    job.pass_age(Duration::from_secs(1));
}

#[test]
fn each_window_over_charges_has_one_whole_row_after_outages_and_a_rescale() {
    for seed in 0..8 {
        let spec = JobSpec { partitions: Some(PARTITIONS), tasks: Some(7), ..JobSpec::default() };
        let mut billing = Scheduler::new(Rehearsal::with(BILLING, &spec).unwrap(), seed, 20);
        let mut reader = Rehearsal::with(Definition::new("count", count_charges), &spec).unwrap();
        for outage in 0..4 {
            (30 * outage..30 * (outage + 1)).for_each(|it| click_for_a_second(billing.job(), it));
            if outage == 2 {
                billing.job().rescale_with(&RescaleSpec::tasks(9)).unwrap();
            }
            billing.run(2_000);
        }
        let billing = billing.drained();
        click_for_a_second(billing, 120);
        for _ in 0..12 {
            billing.run();
            billing.pass_age(Duration::from_secs(1));
        }
        reader.set_log_time(START + 200_000);
        reader.receive_from(billing, "charges");
        let counts =
            Vec::from_iter(reader.take::<Window<u32, u32>>("counts").iter().map(|it| it.value));
        assert_eq!(counts, [10 * CLICKS_PER_SECOND; 12], "seed {seed}");
    }
}
