//! `GET /api/jobs/billing/impressions/ID`.

use serde_json::{Value, json};
use tagline_billing::{BILLING, BILLING_2};
use tagline_stream::Partitioner;

use crate::archive::with_defaults;
use crate::placement::{START, partitioned_by};
use crate::remembering::Exchange;

const HOUR: i64 = 3_600_000;

fn ask(it: &mut Exchange, id: &str) -> Value {
    it.job.ask("impressions", id).unwrap().unwrap()
}

/// Whether it is held, whether it is charged, and to which click.
fn gist(it: &mut Exchange, id: &str) -> Value {
    let answer = ask(it, id);
    json!([answer["held"], answer["charged"], answer["click_id"]])
}

#[test]
fn an_impression_is_explained_in_memory_in_the_archive_and_once_it_is_dropped() {
    let mut it = with_defaults(3);
    assert_eq!(gist(&mut it, "clicked"), json!([false, false, null]));
    ["shown", "clicked late"].iter().for_each(|id| it.show(id, START));
    assert_eq!(it.pair("clicked", START), "charged");
    for hours in [0, 3] {
        it.pass(hours * HOUR);
        it.job.crash();
        assert_eq!(it.job.archive_bytes() > 0, hours > 0);
        assert_eq!(gist(&mut it, "clicked"), json!([true, true, "c"]));
        assert_eq!(gist(&mut it, "clicked late"), json!([true, false, null]));
        let shown = json!({"advertiser": "acme", "cpc": 1, "ts": START});
        assert_eq!(ask(&mut it, "shown")["impression"], shown);
    }
    it.click("clicked late", START);
    for hours in [0, 3] {
        it.pass(hours * HOUR);
        assert_eq!(gist(&mut it, "clicked late"), json!([true, true, "c"]));
    }
    it.pass(48 * HOUR);
    it.pass(HOUR);
    assert_eq!(gist(&mut it, "clicked"), json!([false, true, "c"]));
    let dropped = ask(&mut it, "shown");
    assert_eq!(dropped["held"], false);
    assert!(dropped["reach"]["dropped_through"].as_i64() >= Some(START), "{dropped}");
    assert_eq!(dropped["reach"]["forgotten_through"], Value::Null);
    it.pass(8 * 24 * HOUR);
    it.pass(HOUR);
    let forgotten = ask(&mut it, "clicked");
    assert_eq!(forgotten["charged"], false);
    assert!(forgotten["reach"]["forgotten_through"].as_i64() >= Some(START), "{forgotten}");
}

#[test]
fn waiting_clicks_are_listed_with_the_causes_that_their_rows_will_have() {
    let mut it = with_defaults(2);
    (0..150).for_each(|_| it.click("never shown", START));
    it.click("too early", START - HOUR);
    it.show("too early", START);
    it.pass(HOUR);
    it.job.crash();
    let answer = ask(&mut it, "never shown");
    assert_eq!(answer["waiting_count"], 150);
    assert_eq!(answer["waiting"].as_array().unwrap().len(), 100);
    assert_eq!(answer["waiting"][0]["cause"], "not_seen");
    assert_eq!(answer["summary"].as_array().unwrap().len(), 103);
    let left = answer["waiting"][0]["grace_left_ms"].as_i64().unwrap();
    assert!(left.abs_diff(23 * HOUR) < 60_000, "{left}");
    assert_eq!(ask(&mut it, "too early")["waiting"][0]["cause"], "outside_attribution");
    it.pass(25 * HOUR);
    let rows = it.settle();
    assert_eq!(rows.iter().filter(|it| *it == "not_seen").count(), 150);
    assert_eq!(rows.iter().filter(|it| *it == "outside_attribution").count(), 1);
    assert_eq!(ask(&mut it, "never shown")["waiting_count"], 0);
}

#[test]
fn asking_writes_nothing_and_answers_outlast_a_change_of_partitions() {
    let mut it = with_defaults(3);
    let ids = Vec::from_iter((0..20).map(|it| format!("i\0/{it}")));
    ids.iter().for_each(|id| assert_eq!(it.pair(id, START), "charged"));
    it.pass(3 * HOUR);
    it.job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
    it.pass(60_000);
    let written = it.job.changelog_bytes_written();
    ids.iter().for_each(|id| assert_eq!(gist(&mut it, id), json!([true, true, "c"])));
    assert_eq!(it.job.changelog_bytes_written(), written);
    for id in [String::new(), "x".repeat(513)] {
        assert!(!matches!(it.job.ask::<Value>("impressions", &id), Ok(Some(_))));
    }
}

#[test]
fn a_charge_of_version_2_is_explained_without_its_click() {
    let mut it = Exchange::new(BILLING_2, 1);
    it.show("i", it.now);
    it.click("i", it.now);
    assert_eq!(gist(&mut it, "i"), json!([true, true, null]));
    it.job.upgrade_with(BILLING, &[]).unwrap();
    assert_eq!(gist(&mut it, "i"), json!([true, true, null]));
}

#[test]
fn the_earlier_charge_of_an_id_that_is_used_again_is_listed_but_is_not_the_new_impressions() {
    let mut it = with_defaults(3);
    assert_eq!(it.pair("i", START), "charged");
    [48 * HOUR, HOUR].into_iter().for_each(|ms| it.pass(ms));
    let (again, charge) = (it.now, |ts| json!({"click_id": "c", "impression_ts": ts}));
    it.show("i", again);
    assert_eq!(gist(&mut it, "i"), json!([true, false, null]));
    assert_eq!(ask(&mut it, "i")["charges"], json!([charge(START)]));
    it.click("i", again);
    it.job.run();
    it.job.crash();
    assert_eq!(gist(&mut it, "i"), json!([true, true, "c"]));
    assert_eq!(ask(&mut it, "i")["charges"], json!([charge(START), charge(again)]));
}

#[test]
fn a_charged_click_is_not_counted_as_waiting_however_many_wait_before_it() {
    for early in [1, 150] {
        let mut it = with_defaults(1);
        (0..early).for_each(|_| it.click("i", START - HOUR));
        it.click("i", START);
        it.show("i", START);
        assert_eq!(ask(&mut it, "i")["waiting_count"], early);
        it.job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
        it.pass(1);
        assert_eq!(ask(&mut it, "i")["waiting_count"], early);
        it.pass(25 * HOUR);
        it.click("i", START - HOUR);
        assert_eq!(ask(&mut it, "i")["waiting_count"], 1);
    }
}
