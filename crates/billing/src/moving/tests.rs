//! The join, upgraded from a version that trusts how its events were placed.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_stream::{Definition, Job, JobSpec, Partitioner, Rehearsal, Scheduler, Sink, Time};

use crate::events::{BulkEvent, Click, Id, Impression};
use crate::grace::Grace;
use crate::join::{Join, Limits};
use crate::outcomes::Change;
use crate::version::Version3;

const PARTITIONS: u32 = 4;
const MINUTE: Duration = Duration::from_secs(60);
const START: Time = 1_800_000_000_000;
const HOUR_MS: Time = 3_600_000;

fn join<const CHECKS: bool>(job: &mut Job) {
    job.grace(MINUTE);
    let impressions = job.read(Impression::source("impressions"));
    let impressions = impressions.key_by(|it| it.impression_id.clone());
    let clicks = job.read(Click::source("clicks")).key_by(|it| it.impression_id.clone());
    let both = match CHECKS {
        true => impressions
            .partitioned_by(Partitioner::Murmur2)
            .connect(clicks.partitioned_by(Partitioner::Murmur2)),
        false => impressions.already_partitioned().connect(clicks.already_partitioned()),
    };
    let limits = Limits {
        has_adjustments: false,
        when_full: None,
        attribution: MINUTE,
        initial_attribution: MINUTE,
        grace: Grace::Exactly(MINUTE),
        longest_hold: Duration::ZERO,
        skew: Duration::ZERO,
    };
    let (charges, unbilled) =
        both.process_movable(|state| Join::<Version3>::new(state, limits)).split();
    let billable = |it| if let Change::Match(it) = it { Some(it.billable) } else { None };
    let (charges, advertisers) = charges.filter_map(billable).branch(|it| it.advertiser.clone());
    advertisers
        .key_by(Id::clone)
        .tumbling(MINUTE)
        .merging_late_events()
        .aggregate("counts", |count: &mut u64, _| *count += 1, |count, more| *count += more)
        .map(|window| window.value)
        .write(Sink::json("counts"));
    charges.write(Sink::json("charges"));
    unbilled.write(Sink::json("unbilled"));
}

fn start() -> Rehearsal {
    let spec = JobSpec { partitions: Some(PARTITIONS), tasks: Some(3), ..JobSpec::default() };
    let mut job = Rehearsal::with(Definition::new("join", join::<false>), &spec).unwrap();
    job.set_log_time(START);
    job
}

fn upgrade(job: &mut Rehearsal) {
    job.upgrade(Definition::new("join", join::<true>).version(2)).unwrap();
}

fn send(job: &mut Rehearsal, stream: &str, partition: u32, value: &Value) {
    job.send_batch(stream, partition % PARTITIONS, [(None, Some(value.to_string().as_bytes()))]);
}

fn show(job: &mut Rehearsal, partition: u32, id: &str) {
    let value = json!({"impression_id": id, "advertiser": "acme", "cpc": 1, "ts": START});
    send(job, "impressions", partition, &value);
}

fn click(job: &mut Rehearsal, partition: u32, id: &str, click_id: u32) {
    let value = json!({"click_id": click_id, "impression_id": id, "ts": START});
    send(job, "clicks", partition, &value);
}

/// Lets these partitions' watermarks and all age pass the attribution and the grace.
fn move_on(job: &mut Rehearsal, partitions: std::ops::Range<u32>) {
    job.set_log_time(START + HOUR_MS);
    let heartbeat = json!({"heartbeat": true, "ts": START + HOUR_MS});
    for partition in partitions {
        ["impressions", "clicks"].iter().for_each(|it| send(job, it, partition, &heartbeat));
    }
    job.run();
    job.pass_age(10 * MINUTE);
    job.run();
}

/// The ids that have been charged since the last call, sorted.
fn charged(job: &mut Rehearsal) -> Vec<String> {
    let rows = job.take::<Value>("charges");
    let mut ids =
        Vec::from_iter(rows.iter().map(|it| it["impression_id"].as_str().unwrap().to_owned()));
    ids.sort_unstable();
    ids
}

/// Enough ids that some are in their own partitions and some are not, each after a partition.
fn ids(label: &str) -> impl Iterator<Item = (u32, String)> {
    (0..16).map(move |number| (number, format!("{label}-{number:02}")))
}

fn names(labels: &[&str]) -> Vec<String> {
    labels.iter().flat_map(|label| ids(label)).map(|(_, id)| id).collect()
}

#[test]
fn held_impressions_and_waiting_clicks_meet_in_their_own_partitions_through_any_crashes() {
    for seed in 0..40 {
        let mut job = start();
        for (at, id) in ids("paid") {
            (0..2).for_each(|copy| show(&mut job, at + copy, &id));
            (1..3).for_each(|number| click(&mut job, at + number, &id, number));
        }
        for (at, id) in ids("apart") {
            show(&mut job, at, &id);
            (0..3).for_each(|number| click(&mut job, at + 1, &id, number));
        }
        ids("held").for_each(|(at, id)| show(&mut job, at, &id));
        for (at, id) in ids("early").chain(ids("orphan")) {
            (0..3).for_each(|number| click(&mut job, at, &id, number));
        }
        assert_eq!(charged(&mut job), names(&["paid"]));

        upgrade(&mut job);
        ids("paid").chain(ids("held")).for_each(|(at, id)| click(&mut job, at, &id, 3));
        ids("early").for_each(|(at, id)| show(&mut job, at + 2, &id));
        let mut cluster = Scheduler::new(job, seed, 400);
        cluster.run(100 * seed as u32);
        let job = cluster.drained();
        job.crash();
        assert_eq!(charged(job), names(&["apart", "early", "held"]), "seed {seed}");

        move_on(job, 0..PARTITIONS);
        let rows = job.take::<Value>("unbilled");
        for (label, reason, clicks) in [
            ("paid", "duplicate", 2..4),
            ("apart", "duplicate", 1..3),
            ("early", "duplicate", 1..3),
            ("orphan", "no_impression", 0..3),
            ("held", "", 0..0),
        ] {
            let due = Vec::from_iter(clicks.map(|it| json!([it.to_string(), reason])));
            for (_, id) in ids(label) {
                let own = rows.iter().filter(|it| it["impression_id"] == id);
                let own = Vec::from_iter(own.map(|it| json!([it["click_id"], it["reason"]])));
                assert_eq!(own, due, "{id} with seed {seed}");
            }
        }
    }
}

#[test]
fn what_one_partition_had_let_go_is_not_charged_again_and_the_backlog_of_another_is_charged() {
    let mut job = start();
    let pair = |job: &mut Rehearsal, partition, id: &str| {
        show(job, partition, id);
        click(job, partition, id, 0);
    };
    ids("gone").for_each(|(_, id)| pair(&mut job, 0, &id));
    move_on(&mut job, 0..1);
    assert_eq!(charged(&mut job), names(&["gone"]));

    ids("unread").for_each(|(_, id)| pair(&mut job, 1, &id));
    upgrade(&mut job);
    job.run();
    job.set_log_time(START + HOUR_MS + 1);
    ids("gone").for_each(|(at, id)| pair(&mut job, at, &id));
    assert_eq!(charged(&mut job), names(&["unread"]));
}

#[test]
fn old_input_that_is_sent_again_to_any_partition_while_state_moves_is_not_charged_again() {
    // Its task first has the many entries of partition 0 to move.
    let last = PARTITIONS - 1;
    let mut job = start();
    let pair = |job: &mut Rehearsal, partition, id: &str| {
        show(job, partition, id);
        click(job, partition, id, 0);
    };
    (0..3000).for_each(|number| show(&mut job, 0, &format!("held-{number}")));
    ids("gone").for_each(|(_, id)| pair(&mut job, last, &id));
    move_on(&mut job, last..PARTITIONS);
    assert_eq!(charged(&mut job), names(&["gone"]));

    upgrade(&mut job);
    job.step();
    job.set_log_time(START + HOUR_MS + 1);
    ids("gone").for_each(|(at, id)| pair(&mut job, at, &id));
    job.set_log_time(START + HOUR_MS + 2);
    assert_eq!(charged(&mut job), names(&[]));
}

#[test]
fn charges_that_a_move_makes_are_in_their_window_though_the_tasks_crash_after_any_commit() {
    for steps in 0..30 {
        let mut job = start();
        for (at, id) in ids("apart") {
            show(&mut job, at, &id);
            click(&mut job, at + 1, &id, 0);
        }
        job.run();
        upgrade(&mut job);
        (0..steps).for_each(|_| _ = job.step());
        job.crash();
        move_on(&mut job, 0..PARTITIONS);
        let counted: u64 = job.take::<u64>("counts").iter().sum();
        assert_eq!((charged(&mut job), counted), (names(&["apart"]), 16), "after {steps} steps");
    }
}
