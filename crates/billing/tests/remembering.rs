//! Rule 6: what is remembered of a charge, for how long, and what version 2 leaves behind.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::{BILLING, BILLING_2};
use tagline_stream::{Definition, JobSpec, Partitioner, Rehearsal};

use crate::placement::{START, heartbeats, partitioned_by};

const SECOND: i64 = 1_000;
const MINUTE: i64 = 60_000;

/// Billing with 20 s of attribution and 10 s of grace, and its present time.
pub struct Exchange {
    pub job: Rehearsal,
    pub now: i64,
}

impl Exchange {
    pub fn new(definition: Definition, partitions: u32) -> Self {
        let params = [("attribution", "20s"), ("grace", "10s")];
        let params = params.map(|(name, value)| (name.into(), value.into())).into();
        let spec = JobSpec { partitions: Some(partitions), params, ..JobSpec::default() };
        let mut job = Rehearsal::with(definition, &spec).unwrap();
        job.set_log_time(START);
        Self { job, now: START }
    }

    pub fn with_horizon(horizon: &str, partitions: u32) -> Self {
        let mut exchange = Self::new(BILLING, partitions);
        exchange.job.upgrade_with(BILLING, &[("horizon", horizon)]).unwrap();
        exchange
    }

    pub fn show(&mut self, id: &str, ts: i64) {
        let shown = json!({"impression_id": id, "advertiser": "acme", "cpc": 1, "ts": ts});
        self.job.send("impressions", id, &shown);
    }

    pub fn click(&mut self, id: &str, ts: i64) {
        self.job.send("clicks", id, &json!({"impression_id": id, "click_id": "c", "ts": ts}));
    }

    pub fn pass(&mut self, ms: i64) {
        self.job.run();
        self.now += ms;
        heartbeats(&mut self.job, self.now);
        self.job.run();
        self.job.pass_age(Duration::from_millis(ms as u64));
        self.job.run();
    }

    /// Lets a minute pass, in which every hold ends. Gives each click's outcome: charged, or else its cause or reason.
    pub fn settle(&mut self) -> Vec<String> {
        self.pass(MINUTE);
        let rows = ["charges", "unbilled"].map(|it| self.job.take::<Value>(it)).concat();
        let outcome = |row: &Value| {
            row["cause"].as_str().or(row["reason"].as_str()).unwrap_or("charged").to_owned()
        };
        rows.iter().map(outcome).collect()
    }

    /// Sends an impression and its click, and gives the click's outcome.
    pub fn pair(&mut self, id: &str, ts: i64) -> String {
        self.show(id, ts);
        self.click(id, ts);
        self.settle().concat()
    }
}

#[test]
fn version_2_is_the_one_that_release_0_5_0_declares() {
    assert_eq!(BILLING_2.code().fingerprint, 8_095_957_581_781_383_778);
}

#[test]
fn a_stalled_pair_is_charged_once_until_a_later_charge_has_been_forgotten() {
    let mut it = Exchange::with_horizon("10m", 1);
    assert_eq!(it.pair("first", START), "charged");
    assert_eq!(it.pair("stalled", START - 1), "charged");
    it.pass(5 * MINUTE);
    assert_eq!([it.pair("first", START), it.pair("stalled", START - 1)], ["duplicate"; 2]);
    it.pass(3 * MINUTE);
    assert_eq!([it.pair("first", START), it.pair("too old", START)], ["duplicate", "expired"]);
    assert_eq!(it.pair("just in time", START + 1), "charged");
    // The first was still kept from when it had been sent again.
    it.pass(10 * MINUTE);
    assert_eq!(it.pair("first", START), "expired");
}

#[test]
fn a_click_is_not_charged_again_to_a_copy_of_its_forgotten_impression_that_has_a_later_ts() {
    for (later_by, others) in [(1, 0), (5 * SECOND, 0), (1, 3), (5 * SECOND, 3)] {
        for minutes in 0..8 {
            let mut it = Exchange::with_horizon("2m", 1);
            it.show("i", START);
            it.click("i", START);
            for number in 1..=others {
                it.show(&number.to_string(), START + number * 10 * SECOND);
                it.click(&number.to_string(), START + number * 10 * SECOND);
                it.pass(10 * SECOND);
            }
            assert_eq!(it.settle(), vec!["charged"; 1 + others as usize]);
            it.pass(minutes * MINUTE);
            it.show("i", START + later_by);
            it.click("i", START);
            assert_ne!(it.settle(), ["charged"], "{later_by} ms later, after {minutes} minutes");
        }
    }
}

#[test]
fn nor_is_it_if_the_attribution_has_been_lengthened() {
    let mut it = Exchange::with_horizon("4m", 1);
    it.job.upgrade_with(BILLING, &[("attribution", "2m")]).unwrap();
    it.pass(MINUTE);
    for (id, ts) in [("i", START), ("other", START + 30 * SECOND)] {
        it.show(id, ts);
        it.click(id, START + MINUTE);
    }
    assert_eq!(it.settle(), ["charged"; 2]);
    (0..10).for_each(|_| it.pass(MINUTE));
    it.show("i", START + 50 * SECOND);
    it.click("i", START + MINUTE);
    assert_ne!(it.settle(), ["charged"]);
}

/// The margin of that time was enough for the click, which had to fit the attribution of that time.
#[test]
fn nor_is_it_if_the_attribution_is_lengthened_after_the_charge_was_forgotten() {
    for later_by in (0..=60).step_by(5) {
        let mut it = Exchange::with_horizon("2m", 1);
        it.job.set_log_time(START + 25 * SECOND);
        for (id, ts) in [("i", START), ("other", START + 25 * SECOND)] {
            it.show(id, ts);
            it.click(id, START + 20 * SECOND);
        }
        assert_eq!(it.settle(), ["charged"; 2]);
        (0..5).for_each(|_| it.pass(MINUTE));
        it.job.upgrade_with(BILLING, &[("attribution", "1m")]).unwrap();
        it.show("i", START + later_by * SECOND);
        it.click("i", START + 20 * SECOND);
        assert_ne!(it.settle(), ["charged"], "{later_by} s later");
    }
}

#[test]
fn nor_is_it_if_version_2_made_the_charge_and_the_impression_is_still_kept() {
    for (minutes, later_by) in [(1, 1), (1, 25 * SECOND), (600, 1), (600, 25 * SECOND)] {
        let mut it = Exchange::new(BILLING_2, 1);
        it.show("i", START);
        it.click("i", START);
        it.job.run();
        it.job.upgrade(BILLING).unwrap();
        it.show("first event of version 3", START + 1);
        assert_eq!(it.settle(), ["charged"]);
        it.pass(minutes * MINUTE);
        it.job.crash();
        let outcomes = ["i", "new"].map(|id| it.pair(id, START + later_by));
        assert_eq!(outcomes, ["duplicate", "charged"], "{later_by} ms, {minutes} minutes");
    }
}

/// A charge of `START` has been forgotten, and an impression that is 15 s later has been dropped.
fn with_a_forgotten_charge(format: u32, partitions: u32) -> Exchange {
    let params = [("attribution", "20s"), ("grace", "10s"), ("horizon", "2m")];
    let params = params.map(|(name, value)| (name.into(), value.into())).into();
    let spec = JobSpec { partitions: Some(partitions), params, ..JobSpec::default() };
    let job = Rehearsal::in_format(format, &[], BILLING, &spec).unwrap();
    let mut it = Exchange { job, now: START };
    it.job.set_log_time(START + 15 * SECOND);
    it.show("never clicked", START + 15 * SECOND);
    assert_eq!(it.pair("i", START), "charged");
    (0..5).for_each(|_| it.pass(MINUTE));
    it
}

#[test]
fn format_22_has_no_margin_below_the_floor_and_none_is_added_to_its_floor_later() {
    let mut it = with_a_forgotten_charge(22, 1);
    it.job.raise_format();
    it.job.upgrade_with(BILLING, &[("attribution", "40s")]).unwrap();
    assert_eq!([it.pair("old", START), it.pair("new", START + 1)], ["expired", "charged"]);
}

#[test]
fn rescales_keep_the_floor_that_refuses_where_it_is() {
    let mut it = with_a_forgotten_charge(23, 5);
    it.job.rescale(3).unwrap();
    it.job.run();
    it.job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
    it.job.run();
    it.job.crash();
    for number in 0..8 {
        assert_eq!(it.pair(&format!("old {number}"), START), "expired");
    }
    assert_eq!(it.pair("new", START + 1), "charged");
}

#[test]
fn impressions_that_were_never_charged_refuse_nothing() {
    let mut it = Exchange::with_horizon("1m", 1);
    it.show("unclicked", START);
    it.pass(60 * MINUTE);
    assert_eq!(it.pair("stalled", START - MINUTE), "charged");
}

#[test]
fn a_repeat_counts_as_charged_if_it_is_within_the_attribution_and_the_skew_of_a_charge() {
    let mut it = Exchange::new(BILLING, 1);
    assert_eq!(it.pair("i", START), "charged");
    let outcomes = [25_000, -25_000, -25_001, 25_001, 0].map(|by| it.pair("i", START + by));
    assert_eq!(outcomes, ["duplicate", "duplicate", "charged", "charged", "duplicate"]);
}

#[test]
fn a_charge_that_is_dated_ahead_is_remembered_beyond_the_horizon_and_refuses_nothing_later() {
    let mut it = Exchange::with_horizon("1m", 1);
    assert_eq!(it.pair("ahead", START + 30 * MINUTE), "charged");
    it.pass(40 * MINUTE);
    it.show("unclicked", it.now);
    it.pass(2 * MINUTE);
    assert_eq!(it.pair("stalled", START + 1), "charged");
    assert_eq!(it.pair("ahead", START + 30 * MINUTE), "duplicate");
}

#[test]
fn an_impression_that_is_sent_again_just_before_it_would_be_dropped_is_held_anew() {
    let mut it = Exchange::new(BILLING, 1);
    it.show("i", START);
    it.pass(29 * SECOND);
    it.show("i", START);
    it.pass(29 * SECOND);
    it.click("i", START);
    assert_eq!(it.settle(), ["charged"]);
}

#[test]
fn a_click_that_is_sent_again_before_its_impression_is_a_duplicate() {
    let mut it = Exchange::new(BILLING, 1);
    assert_eq!(it.pair("i", START), "charged");
    it.click("i", START);
    it.show("i", START);
    assert_eq!(it.job.take::<Value>("unbilled")[0]["reason"], "duplicate");
}

#[test]
fn clicks_that_wait_in_line_are_duplicates_of_impressions_that_came_in_any_order_of_time() {
    let mut it = Exchange::new(BILLING, 1);
    it.click("i", START + 10 * MINUTE);
    for ts in [START, START - 2 * MINUTE, START - MINUTE] {
        (0..2).for_each(|_| it.click("i", ts));
        it.show("i", ts);
        assert_eq!(it.settle(), ["charged"]);
    }
    it.pass(10 * MINUTE);
    assert_eq!(it.settle(), ["outside_attribution", "duplicate", "duplicate", "duplicate"]);
}

#[test]
fn an_earlier_impression_finds_the_many_clicks_that_were_too_early_for_a_later_one() {
    let mut it = Exchange::with_horizon("30s", 1);
    // The others wait in line behind this one, until a longer grace holds them again.
    it.click("i", START + 10 * MINUTE);
    (0..200).for_each(|number| it.click("i", START - MINUTE + number));
    it.show("i", START);
    assert!(it.settle().is_empty());
    it.job.upgrade_with(BILLING, &[("grace", "1h")]).unwrap();
    it.show("i", START - MINUTE);
    assert_eq!(it.job.take::<Value>("charges")[0]["ts"], START - MINUTE);
}

#[test]
fn each_unmatched_click_has_its_cause() {
    let mut it = Exchange::with_horizon("5m", 1);
    it.click("orphan", START);
    assert_eq!(it.settle(), ["not_seen"]);
    let now = it.now;
    it.click("before", now - 6 * SECOND);
    ["before", "after", "dropped"].into_iter().for_each(|id| it.show(id, now));
    it.click("after", now + 21 * SECOND);
    assert_eq!(it.settle(), ["outside_attribution"; 2]);
    it.pass(5 * MINUTE);
    it.click("dropped", now + 20 * SECOND);
    it.click("orphan", now + 20 * SECOND + 1);
    assert_eq!(it.settle(), ["expired", "not_seen"]);
}

#[test]
fn what_version_2_charged_is_not_charged_again_and_later_stalls_are_billed() {
    let mut it = Exchange::new(BILLING_2, 3);
    assert_eq!(it.pair("dropped", START), "charged");
    assert_eq!(it.pair("dropped", START), "no_impression");
    let upgraded_at = it.now;
    it.show("held", upgraded_at);
    it.click("held", upgraded_at);
    it.click("waiting", upgraded_at);
    it.job.run();
    it.job.upgrade(BILLING).unwrap();
    assert_eq!(it.settle(), ["charged", "not_seen"]);
    for number in 0..20 {
        it.show(&number.to_string(), it.now);
    }
    for partitioner in [Partitioner::Murmur2, Partitioner::Crc32, Partitioner::Fnv1a] {
        it.job.rescale_with(&partitioned_by(partitioner)).ok();
        it.pass(MINUTE);
        assert_eq!(
            [it.pair("dropped", START), it.pair("held", upgraded_at)],
            ["expired", "duplicate"]
        );
        assert_eq!(it.pair(&format!("stalled under {partitioner}"), upgraded_at + 1), "charged");
    }
    it.pass(25 * 60 * MINUTE);
    assert_eq!(it.pair("held", upgraded_at), "expired");
}

#[test]
fn a_charge_that_version_2_holds_with_a_time_ahead_refuses_nothing_after_the_upgrade() {
    let mut it = Exchange::new(BILLING_2, 1);
    assert_eq!(it.pair("ahead", START + 50 * MINUTE), "charged");
    it.job.upgrade(BILLING).unwrap();
    // Its time has come before the new version takes its first event.
    it.pass(60 * MINUTE);
    it.show("lifts the floor of impressions", it.now);
    it.pass(MINUTE);
    assert_eq!(it.pair("stalled", START + 2 * MINUTE), "charged");
    assert_eq!(it.pair("ahead", START + 50 * MINUTE), "duplicate");
}

#[test]
fn a_forgotten_charge_is_refused_in_its_new_partition() {
    let mut it = Exchange::with_horizon("2m", 5);
    assert_eq!(it.pair("i", START), "charged");
    // A charge is forgotten only along with a later one of its partition.
    let own = |id: &str| Partitioner::Murmur2.partition(id.as_bytes(), 5);
    let later = (0..).map(|it| it.to_string()).find(|id| own(id) == own("i")).unwrap();
    assert_eq!(it.pair(&later, it.now), "charged");
    it.pass(3 * MINUTE);
    for partitioner in [Partitioner::Crc32, Partitioner::Fnv1a] {
        it.job.rescale_with(&partitioned_by(partitioner)).unwrap();
        it.job.run();
        assert_eq!(it.pair("i", START), "expired");
    }
}

#[test]
fn a_rescale_does_not_charge_clicks_that_were_too_late_under_an_earlier_attribution() {
    for definition in [BILLING_2, BILLING] {
        let mut it = Exchange::new(definition, 5);
        for id in (0..20).map(|it| it.to_string()) {
            it.show(&id, START - 30 * SECOND);
            it.click(&id, START);
        }
        it.job.run();
        it.job.upgrade_with(definition, &[("attribution", "40s")]).unwrap();
        it.job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
        let outcomes = it.settle();
        assert!(outcomes.len() == 20 && !outcomes.contains(&"charged".into()), "{outcomes:?}");
    }
}
