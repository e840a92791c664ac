//! Rule 6: a click waits while older impressions still arrive.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Partitioner, Rehearsal, RescaleSpec};

use crate::placement::{PARTITIONS, START, heartbeats, partitioned_by, send, start};

const CLICKS: u32 = 40;

/// A job with a grace of 10 s, in which a punctual producer has moved the watermarks past some waiting clicks.
fn with_waiting_clicks() -> Rehearsal {
    let mut job = start(Partitioner::Murmur2, 7);
    job.set_log_time(START + 60_000);
    heartbeats(&mut job, START + 60_000);
    for id in 0..CLICKS {
        send(&mut job, "clicks", 0, &json!({"impression_id": id, "click_id": 1, "ts": START}));
    }
    job
}

/// Sends impressions to partitions that are mostly not their own.
fn show(job: &mut Rehearsal, ids: std::ops::Range<u32>, ts: i64) {
    for id in ids {
        let shown = json!({"impression_id": id, "advertiser": 1, "cpc": 1, "ts": ts});
        send(job, "impressions", id % PARTITIONS, &shown);
    }
    job.run();
}

fn pass_seconds(job: &mut Rehearsal, seconds: u64) {
    job.pass_age(Duration::from_secs(seconds));
    job.run();
}

fn outcomes(job: &mut Rehearsal) -> [usize; 2] {
    ["charges", "unbilled"].map(|stream| job.take::<Value>(stream).len())
}

#[test]
fn a_shipper_that_is_many_graces_behind_loses_no_click_through_crashes_and_rescales() {
    let more = RescaleSpec { input_partitions: Some(8), ..RescaleSpec::default() };
    let fewer_tasks = RescaleSpec { tasks: Some(2), ..RescaleSpec::default() };
    let mut changes = vec![partitioned_by(Partitioner::Crc32), more, fewer_tasks];
    let mut job = with_waiting_clicks();
    for round in 1..12 {
        show(&mut job, 100 * round..100 * (round + 1), START - 100 + i64::from(round));
        pass_seconds(&mut job, 3);
        if let Some(spec) = changes.pop_if(|_| round % 3 == 0) {
            job.rescale_with(&spec).unwrap();
            job.run();
            heartbeats(&mut job, START + 60_000);
        }
        job.crash();
        pass_seconds(&mut job, 5);
    }
    show(&mut job, 0..CLICKS / 2, START);
    assert_eq!(outcomes(&mut job), [CLICKS as usize / 2, 0]);
    pass_seconds(&mut job, 20);
    assert_eq!(outcomes(&mut job), [0, CLICKS as usize / 2]);
}

#[test]
fn impressions_that_are_too_new_to_match_a_click_do_not_delay_its_row() {
    let mut job = with_waiting_clicks();
    for round in 1..5 {
        show(&mut job, 100 * round..100 * (round + 1), START + 50_000);
        pass_seconds(&mut job, 5);
    }
    assert_eq!(outcomes(&mut job), [0, CLICKS as usize]);
}

fn one_partition(grace: &str) -> Rehearsal {
    let params = [("grace".into(), grace.into())].into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let mut job = Rehearsal::with(BILLING, &spec).unwrap();
    job.set_log_time(START + 60_000);
    job.send("impressions", "", &json!({"heartbeat": true, "ts": START + 60_000}));
    job
}

fn show_one(job: &mut Rehearsal) {
    let shown = json!({"impression_id": "stale", "advertiser": 1, "cpc": 1, "ts": START});
    job.send("impressions", "", &shown);
}

#[test]
fn a_shortened_grace_applies_at_once_to_what_older_impressions_have_extended() {
    for grace in ["0s", "1s"] {
        let mut job = one_partition("1d");
        job.send("clicks", "", &json!({"impression_id": 1, "click_id": 1, "ts": START}));
        pass_seconds(&mut job, 1);
        show_one(&mut job);
        job.run();
        job.upgrade_with(BILLING, &[("grace", grace)]).unwrap();
        job.run();
        pass_seconds(&mut job, 2);
        assert_eq!(outcomes(&mut job), [0, 1], "with a grace of {grace}");
    }
}

#[test]
fn most_clicks_that_one_stale_impression_holds_stay_in_queues_which_can_leave_memory() {
    const COUNT: usize = 20_000;
    let held = || {
        let mut job = one_partition("10s");
        for id in 0..COUNT {
            job.send("clicks", "", &json!({"impression_id": id, "click_id": 1, "ts": START}));
        }
        pass_seconds(&mut job, 8);
        show_one(&mut job);
        pass_seconds(&mut job, 8);
        job.crash();
        assert_eq!(outcomes(&mut job), [0, 0]);
        job
    };
    let entries = held().into_tasks().1.into_iter().flat_map(|task| task.view(0, None));
    let in_memory = entries.filter(|(store, _)| store == "young clicks backdated").count();
    assert!((1..COUNT / 4).contains(&in_memory), "{in_memory}");
    let mut job = held();
    pass_seconds(&mut job, 3);
    assert_eq!(outcomes(&mut job), [0, COUNT]);
}
