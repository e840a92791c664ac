//! Rule 9: an adjustment's verdict follows from the log, however the job's tasks happen to run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{Budget, JobSpec, Memory, Rehearsal, RescaleSpec, Scheduler, Sizes};

use crate::formats::{NOW, column};
use crate::pages::Pages;
use crate::placement::heartbeats;

const PARTITIONS: u32 = 4;
const SECOND: Duration = Duration::from_secs(1);

fn start(partitions: u32, tasks: u32, seed: u64) -> Rehearsal {
    let params = [("adjustments".into(), "refunds".into())].into();
    let (partitions, tasks) = (Some(partitions), Some(tasks));
    let spec = JobSpec { partitions, tasks, params, ..JobSpec::default() };
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, seed);
    let mut job = Rehearsal::with(BILLING, &spec).unwrap().with_memory(memory);
    job.set_log_time(NOW as i64);
    job
}

fn send_to(job: &mut Rehearsal, stream: &str, partition: u32, event: &Value) {
    job.send_batch(stream, partition, [(None, Some(event.to_string().as_bytes()))]);
}

/// Serves as an impression and as its click.
fn pair(id: &str, advertiser: &str, cpc: i64) -> Value {
    json!({"impression_id": id, "click_id": id, "advertiser": advertiser, "cpc": cpc, "ts": NOW})
}

fn refund(id: &str, advertiser: &str, amount: i64) -> Value {
    json!({"adjustment_id": id, "advertiser": advertiser, "amount": amount, "ts": NOW})
}

fn send_pair(job: &mut Rehearsal, id: &str, advertiser: &str, cpc: i64) {
    for stream in ["impressions", "clicks"] {
        job.send(stream, id, &pair(id, advertiser, cpc));
    }
}

#[test]
fn a_job_that_catches_up_applies_each_refund_after_its_click() {
    for tasks in [1, 2, 8] {
        let mut job = start(PARTITIONS, tasks, 0);
        let ids = Vec::from_iter((0..200).map(|it| it.to_string()));
        ids.iter().for_each(|id| send_pair(&mut job, id, id, 1000));
        ids.iter().for_each(|id| send_to(&mut job, "refunds", 0, &refund(id, id, -1000)));
        assert_eq!(column(&mut job, "rejects", "error"), [(); 0].map(Value::from), "{tasks} tasks");
        assert_eq!(job.take_records("charges").len(), 400);
    }
}

#[test]
fn an_impression_that_is_sent_again_does_not_date_the_charge_of_its_forwarded_copy() {
    let mut job = start(PARTITIONS, 8, 0);
    let ids = Vec::from_iter((0..50).map(|it| it.to_string()));
    for stream in ["impressions", "clicks"] {
        ids.iter().for_each(|id| send_to(&mut job, stream, 0, &pair(id, id, 1000)));
    }
    ids.iter().for_each(|id| send_to(&mut job, "refunds", 0, &refund(id, id, -1000)));
    job.pass_age(6 * SECOND);
    ids.iter().for_each(|id| job.send("impressions", id, &pair(id, id, 1000)));
    assert_eq!(column(&mut job, "rejects", "error"), [(); 0].map(Value::from));
    assert_eq!(job.take_records("charges").len(), 100);
}

#[test]
fn nor_does_it_if_the_first_copy_is_old_or_archived() {
    for minutes in [71, 600] {
        let mut job = start(PARTITIONS, 8, 0);
        let ids = Vec::from_iter((0..50).map(|it| it.to_string()));
        ids.iter().for_each(|id| job.send("impressions", id, &pair(id, id, 1000)));
        job.run();
        heartbeats(&mut job, NOW as i64 + minutes * 60_000);
        job.pass_age(Duration::from_mins(minutes as u64));
        job.run();
        ids.iter().for_each(|id| send_to(&mut job, "clicks", 0, &pair(id, id, 1000)));
        ids.iter().for_each(|id| send_to(&mut job, "refunds", 0, &refund(id, id, -1000)));
        job.pass_age(6 * SECOND);
        ids.iter().for_each(|id| job.send("impressions", id, &pair(id, id, 1000)));
        assert_eq!(column(&mut job, "rejects", "error"), [(); 0].map(Value::from), "{minutes}");
        assert_eq!(job.take_records("charges").len(), 100);
    }
}

/// Sends the halves of 50 pairs to partition 0 and refunds them. Six seconds later `again` go to their own partitions.
fn refund_and_send_again(job: &mut Rehearsal, first: [&str; 2], again: &[&str]) {
    let ids = Vec::from_iter((0..50).map(|it| it.to_string()));
    for (stream, is_own) in first.into_iter().zip([false, again.len() == 1]) {
        for id in &ids {
            match is_own {
                true => job.send(stream, id, &pair(id, id, 1000)),
                false => send_to(job, stream, 0, &pair(id, id, 1000)),
            }
        }
    }
    ids.iter().for_each(|id| send_to(job, "refunds", 0, &refund(id, id, -1000)));
    job.pass_age(6 * SECOND);
    for stream in again {
        ids.iter().for_each(|id| job.send(stream, id, &pair(id, id, 1000)));
    }
}

#[test]
fn a_charge_that_later_copies_have_made_is_dated_back_by_the_forwarded_ones() {
    let [shown, clicked] = ["impressions", "clicks"];
    for (first, again) in [
        ([shown, clicked], &[shown][..]),
        ([clicked, shown], &[clicked]),
        ([shown, clicked], &[shown, clicked]),
        ([clicked, shown], &[clicked, clicked]),
    ] {
        let mut job = start(PARTITIONS, 8, 0);
        refund_and_send_again(&mut job, first, again);
        assert_eq!(column(&mut job, "rejects", "error"), [(); 0].map(Value::from), "{again:?}");
        assert_eq!(job.take_records("charges").len(), 100);
    }
}

#[test]
fn a_click_that_was_logged_later_does_not_pay_for_a_refund_and_does_not_wait_for_it() {
    let mut job = start(PARTITIONS, 8, 0);
    send_to(&mut job, "refunds", 3, &refund("r", "acme", -5));
    job.pass_age(3 * SECOND);
    (0..20).for_each(|it| send_pair(&mut job, &it.to_string(), "acme", 1));
    assert_eq!(column(&mut job, "charges", "total"), Vec::from_iter(1..=20));
    assert_eq!(
        column(&mut job, "rejects", "error"),
        ["amount would take the total of 0 below zero"]
    );
}

#[test]
fn a_refund_finds_a_charge_on_a_shard_that_is_two_seconds_ahead() {
    let mut job = start(PARTITIONS, 8, 0);
    send_to(&mut job, "refunds", 3, &refund("r", "acme", -5));
    job.pass_age(2 * SECOND);
    while job.step() {}
    send_pair(&mut job, "i", "acme", 5);
    assert_eq!(column(&mut job, "charges", "total"), [5, 0]);
}

#[test]
fn positions_that_stand_still_ahead_of_the_clocks_hold_no_refund() {
    let mut job = start(PARTITIONS, 8, 0);
    job.pass_age(3600 * SECOND);
    job.set_log_time(0);
    let event = json!({"adjustment_id": "r", "advertiser": "acme", "amount": -1, "ts": 0});
    send_to(&mut job, "refunds", 0, &event);
    job.pass_age(Duration::ZERO);
    while job.step() {}
    let is_reject = |data: &[u8]| data.windows(10).any(|it| it == b"below zero");
    assert!(job.stored().any(|slice| is_reject(&slice.data)));
}

#[test]
fn the_ledger_keeps_nothing_of_charges_that_the_whole_join_has_passed() {
    let mut job = start(PARTITIONS, 8, 0);
    for second in 0..200 {
        send_pair(&mut job, &second.to_string(), "acme", 1);
        job.pass_age(SECOND);
    }
    job.run();
    assert_eq!(job.look_up::<Value>("later totals", "acme").unwrap(), None);
}

/// A partition, an offset and an error.
type Rejected = (u64, u64, String);

/// What was sent, by the second in which it was logged.
#[derive(Default)]
struct Model {
    /// Each with its advertiser and amount, by the later of its two records.
    charges: Vec<(u32, String, i64)>,
    /// Each with its partition and offset.
    adjustments: Vec<(u32, (u32, u64), Value)>,
    offsets: BTreeMap<u32, u64>,
}

impl Model {
    /// Each advertiser's applied adjustments in order, and those that are rejected.
    fn verdicts(&self) -> (BTreeMap<String, Vec<Value>>, BTreeSet<Rejected>) {
        let (mut rows, mut rejects) = (BTreeMap::<String, Vec<Value>>::new(), BTreeSet::new());
        for (second, (partition, offset), event) in &self.adjustments {
            let advertiser = event["advertiser"].as_str().unwrap();
            let applied = rows.entry(advertiser.into()).or_default();
            let counted = self.charges.iter().filter(|it| it.1 == advertiser && it.0 < second + 3);
            let total = counted.map(|it| it.2).sum::<i64>()
                + applied.iter().map(|it| it[1].as_i64().unwrap()).sum::<i64>();
            let error = match applied.iter().find(|it| it[0] == event["adjustment_id"]) {
                Some(known) if known[1] == event["amount"] => continue,
                Some(known) => {
                    format!("adjustment_id was used before, with the amount {}", known[1])
                }
                None if total + event["amount"].as_i64().unwrap() < 0 => {
                    format!("amount would take the total of {total} below zero")
                }
                None => {
                    applied.push(json!([event["adjustment_id"], event["amount"]]));
                    continue;
                }
            };
            rejects.insert((u64::from(*partition), *offset, error));
        }
        rows.retain(|_, applied| !applied.is_empty());
        (rows, rejects)
    }
}

/// Events go to any partition, the two of a pair are seconds apart, and the job runs from not at all to all the time.
#[test]
fn verdicts_are_those_of_the_log_through_backlogs_forwarding_crashes_and_rescales() {
    check_verdicts(false);
}

#[test]
fn events_that_are_sent_again_to_any_partition_change_no_verdict() {
    check_verdicts(true);
}

fn check_verdicts(sends_again: bool) {
    for seed in 0..60 {
        let mut sent = Vec::new();
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (partitions, tasks) = [(1, 1), (4, 1), (4, 2), (4, 5), (4, 8)][seed as usize % 5];
        let mut scheduler = Scheduler::new(start(partitions, tasks, seed), seed, 30);
        let (mut model, mut halves) = (Model::default(), Vec::<(&str, Value)>::new());
        let (mut second, pace) = (0, [1, 20, 100, 400][seed as usize % 4]);
        for number in 0..400 {
            let (job, partition) = (scheduler.job(), rng.random_range(0..partitions));
            let advertiser = format!("a{}", rng.random_range(0..3));
            match rng.random_range(0..10) {
                0..3 => {
                    let event = pair(&number.to_string(), &advertiser, rng.random_range(1..100));
                    let [first, other] =
                        [["impressions", "clicks"], ["clicks", "impressions"]][number % 2];
                    send_to(job, first, partition, &event);
                    sent.push((first, event.clone()));
                    halves.push((other, event));
                }
                3..6 if !halves.is_empty() => {
                    let (stream, event) = halves.swap_remove(rng.random_range(0..halves.len()));
                    send_to(job, stream, partition, &event);
                    let advertiser = event["advertiser"].as_str().unwrap().into();
                    model.charges.push((second, advertiser, event["cpc"].as_i64().unwrap()));
                    sent.push((stream, event));
                }
                6..8 => {
                    let id = rng.random_range(0..80).to_string();
                    let event =
                        refund(&id, &advertiser, [-200, -120, -60, 20][rng.random_range(0..4)]);
                    send_to(job, "refunds", partition, &event);
                    let offset = model.offsets.entry(partition).or_default();
                    model.adjustments.push((second, (partition, *offset), event));
                    *offset += 1;
                }
                _ => {
                    job.pass_age(SECOND);
                    second += 1;
                }
            }
            for _ in 0..if sends_again { sent.len().min(3) } else { 0 } {
                let (stream, event) =
                    &sent[rng.random_range(sent.len().saturating_sub(30)..sent.len())];
                send_to(scheduler.job(), stream, rng.random_range(0..partitions), event);
            }
            scheduler.run(rng.random_range(0..pace));
            if number % 100 == 50 && seed % 3 > 0 && !scheduler.job().is_rescaling() {
                let spec = RescaleSpec::tasks(rng.random_range(2..9));
                scheduler.drained().rescale_with(&spec).unwrap();
            }
        }
        let (job, mut rows) = (scheduler.drained(), BTreeMap::<String, Vec<Value>>::new());
        let (adjusted, charged): (Vec<Value>, _) =
            job.take("charges").into_iter().partition(|it: &Value| it["adjustment_id"].is_string());
        for row in adjusted {
            let applied = rows.entry(row["advertiser"].as_str().unwrap().into()).or_default();
            applied.push(json!([row["adjustment_id"], row["amount"]]));
        }
        let rejects = job.take::<Value>("rejects").into_iter().map(|it| {
            let [partition, offset] =
                ["partition", "offset"].map(|name| it[name].as_u64().unwrap());
            (partition, offset, it["error"].as_str().unwrap().to_owned())
        });
        assert_eq!(charged.len(), model.charges.len(), "seed {seed}");
        assert_eq!((rows, rejects.collect()), model.verdicts(), "seed {seed}");
    }
}
