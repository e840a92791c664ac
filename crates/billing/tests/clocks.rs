//! Nodes and producers whose clocks have leapt ahead together. No later click may go unbilled for it.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::Rehearsal;

const NOW: i64 = 1_800_000_000_000;
const MINUTE: i64 = 60_000;
const LEAP_S: u32 = 25 * 60;
const LEAP: i64 = 1000 * LEAP_S as i64;

fn click(job: &mut Rehearsal, id: &str, ts: i64) {
    let shown = json!({"impression_id": id, "advertiser": "acme", "cpc": 1, "ts": ts});
    job.send("impressions", id, &shown);
    job.send("clicks", id, &json!({"click_id": id, "impression_id": id, "ts": ts}));
}

fn beat(job: &mut Rehearsal, ts: i64) {
    for stream in ["bids", "impressions", "clicks"] {
        job.send(stream, "", &json!({"heartbeat": true, "ts": ts}));
    }
}

fn count(job: &mut Rehearsal, stream: &str) -> usize {
    job.take::<Value>(stream).len()
}

#[test]
fn events_and_heartbeats_by_clocks_that_leapt_expire_no_later_impression() {
    // A step while a leader lasts, one at an election, and the same once the nodes are right again.
    for (logged_s, wall_s) in [(0, LEAP_S), (LEAP_S, LEAP_S), (LEAP_S, 0)] {
        let mut job = Rehearsal::new(BILLING);
        job.set_log_time(NOW + 1000 * i64::from(logged_s));
        job.set_clock_lead(logged_s, wall_s);
        click(&mut job, "ahead", NOW + LEAP);
        beat(&mut job, NOW + LEAP);
        job.run();
        job.set_clock_lead(logged_s, 0);
        click(&mut job, "right", NOW + 1000);
        assert_eq!([count(&mut job, "charges"), count(&mut job, "unbilled")], [2, 0]);
    }
}

/// Until the last click, the log is that of an outage after which a producer closes its windows.
#[test]
fn heartbeats_that_are_set_ahead_of_clocks_that_leapt_cost_no_charge() {
    let mut job = Rehearsal::new(BILLING);
    job.set_log_time(NOW + LEAP);
    job.set_clock_lead(LEAP_S, LEAP_S);
    beat(&mut job, NOW + LEAP + 21_000);
    job.run();
    job.set_clock_lead(LEAP_S, 0);
    click(&mut job, "right", NOW + 30_000);
    let outcomes = [count(&mut job, "charges"), count(&mut job, "unbilled")];
    assert_eq!(outcomes, [1, 0]);
}

#[test]
fn a_click_is_late_by_the_nodes_clocks_and_not_by_a_leap_that_they_have_taken_back() {
    for (wall_s, late) in [(0, Value::Null), (LEAP_S, Value::Bool(true))] {
        let mut job = Rehearsal::new(BILLING);
        job.upgrade_with(BILLING, &[("grace", "1m")]).unwrap();
        job.set_log_time(NOW + LEAP);
        job.set_clock_lead(LEAP_S, wall_s);
        job.send("clicks", "", &json!({"click_id": "a", "impression_id": "none", "ts": NOW}));
        job.pass_age(Duration::from_secs(120));
        beat(&mut job, NOW + LEAP + MINUTE);
        assert_eq!(job.take::<Value>("unbilled")[0]["late"], late);
    }
}

#[test]
fn a_leap_beyond_the_grace_that_the_watermarks_followed_costs_no_later_charge() {
    for (logged_s, wall_s) in [(0, LEAP_S), (LEAP_S, LEAP_S), (LEAP_S, 0)] {
        let mut job = Rehearsal::new(BILLING);
        job.upgrade_with(BILLING, &[("grace", "1m")]).unwrap();
        job.set_log_time(NOW + 1000 * i64::from(logged_s));
        job.set_clock_lead(logged_s, wall_s);
        click(&mut job, "ahead", NOW + LEAP);
        beat(&mut job, NOW + LEAP + 11 * MINUTE);
        job.pass_age(Duration::from_secs(12 * 60));
        job.set_clock_lead(logged_s.saturating_sub(12 * 60), 0);
        click(&mut job, "right", NOW + 12 * MINUTE);
        assert_eq!(count(&mut job, "charges"), 2, "with leads of {logged_s} and {wall_s} s");
    }
}

/// A job after an outage of the log, with a click that has an impression and one that has none.
/// Both are older than the grace.
fn after_an_outage() -> Rehearsal {
    let mut job = crate::placement::with_an_hours_grace();
    job.set_log_time(NOW + LEAP);
    job.set_clock_lead(LEAP_S, LEAP_S);
    click(&mut job, "new", NOW + LEAP);
    job.send("clicks", "", &json!({"click_id": "a", "impression_id": "none", "ts": NOW + LEAP}));
    job.pass_age(Duration::from_secs(2 * 3600));
    job
}

#[test]
fn heartbeats_that_are_old_or_ahead_on_purpose_count_in_full_after_a_leap() {
    let mut job = Rehearsal::new(BILLING);
    job.set_log_time(NOW + LEAP);
    job.set_clock_lead(LEAP_S, LEAP_S);
    click(&mut job, "old", 0);
    click(&mut job, "new", NOW + LEAP);
    beat(&mut job, MINUTE + 5000);
    assert_eq!(count(&mut job, "spend"), 1);
    beat(&mut job, NOW + LEAP + MINUTE + 4999);
    assert_eq!(count(&mut job, "spend"), 0);
    beat(&mut job, NOW + LEAP + MINUTE + 5000);
    assert_eq!(count(&mut job, "spend"), 1);
}

#[test]
fn a_jump_of_the_workers_clock_does_not_let_a_leap_of_the_nodes_through() {
    let mut job = after_an_outage();
    beat(&mut job, NOW + LEAP);
    job.idle(5);
    job.leap(Duration::from_secs(86_400));
    job.idle(5);
    job.set_clock_lead(LEAP_S, 0);
    click(&mut job, "right", NOW + 10_000);
    assert_eq!([count(&mut job, "charges"), count(&mut job, "unbilled")], [2, 0]);
}

#[test]
fn a_click_is_settled_on_time_after_a_long_outage_and_no_window_closes_early() {
    for steps in 0..6 {
        let mut job = after_an_outage();
        beat(&mut job, NOW + LEAP + 15_000);
        (0..steps).for_each(|_| _ = job.step());
        job.crash();
        let start = job.now();
        assert_eq!([count(&mut job, "spend"), count(&mut job, "unbilled")], [0, 1]);
        assert!(job.now() - start < Duration::from_secs(30), "the row is later than rule 6 allows");
    }
}
