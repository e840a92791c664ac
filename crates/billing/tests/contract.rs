//! Each rule of `docs/billing.md`, on the real tasks, in memory.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{JobSpec, Rehearsal};

const LATENESS: i64 = 5_000;
const ATTRIBUTION: i64 = 600_000;
const SKEW: i64 = 5_000;

struct Exchange(Rehearsal);

impl Exchange {
    fn new() -> Self {
        Self(crate::placement::with_an_hours_grace())
    }

    fn impression(&mut self, id: &str, cpc: u64, ts: i64) {
        let value = json!({"impression_id": id, "advertiser": "acme", "cpc": cpc, "ts": ts});
        self.0.send("impressions", id, &value);
    }

    fn click(&mut self, click: &str, id: &str, ts: i64) {
        self.0.send("clicks", id, &json!({"click_id": click, "impression_id": id, "ts": ts}));
    }

    fn bid(&mut self, ts: i64) {
        self.0.send(
            "bids",
            "",
            &json!({"bid_id": "b", "advertiser": "acme", "price": 1, "ts": ts}),
        );
    }

    fn budget(&mut self, budget: u64) {
        self.0.send("budgets", "acme", &json!({"advertiser": "acme", "budget": budget, "ts": 0}));
        self.0.run();
    }

    fn watermark(&mut self, streams: &[&str], watermark: i64) {
        for stream in streams {
            self.0.send(stream, "", &json!({"heartbeat": true, "ts": watermark + LATENESS}));
        }
    }

    /// Makes all that has been sent older than the attribution and the grace.
    fn age(&mut self) {
        self.0.pass_age(Duration::from_secs(2 * 3600));
    }

    fn raw(&mut self, stream: &str, value: &[u8]) {
        self.0.send_batch(stream, 0, [(None, Some(value))]);
    }

    /// The new rows of a stream, each as these fields' values with spaces between.
    fn rows(&mut self, stream: &str, fields: &[&str]) -> Vec<String> {
        let text = |value: &Value| value.to_string().replace('"', "");
        let line =
            |row: Value| fields.iter().map(|it| text(&row[it])).collect::<Vec<_>>().join(" ");
        self.0.take(stream).into_iter().map(line).collect()
    }

    fn charged(&mut self) -> Vec<String> {
        self.rows("charges", &["click_id"])
    }

    fn unbilled(&mut self) -> Vec<String> {
        self.rows("unbilled", &["click_id", "reason"])
    }

    fn spend(&mut self) -> Vec<String> {
        self.rows("spend", &["window_start", "bids", "impressions", "clicks", "spend"])
    }
}

const EVENT_STREAMS: &[&str] = &["bids", "impressions", "clicks"];

#[test]
fn a_charge_has_the_impressions_price_the_clicks_time_and_a_running_total() {
    let mut job = Exchange::new();
    job.impression("i1", 30, 1_000);
    job.click("c1", "i1", 2_000);
    job.click("c2", "i2", 3_000);
    job.impression("i2", 12, 2_500);
    let charges = job.0.take_records("charges");
    assert_eq!(charges[1].key.as_deref(), Some(&b"acme"[..]));
    assert_eq!(
        serde_json::from_slice::<Value>(&charges[1].value).unwrap(),
        json!({"click_id": "c2", "impression_id": "i2", "advertiser": "acme",
               "amount": 12, "seq": 2, "total": 42, "ts": 3_000})
    );
}

#[test]
fn the_ends_of_the_skew_and_the_attribution_match_and_nothing_beyond_them() {
    let mut job = Exchange::new();
    for (id, ts) in [("early", 999), ("first", 1_000), ("last", 606_000), ("late", 606_001)] {
        job.impression(id, 1, 6_000);
        job.click(id, id, ts);
    }
    assert_eq!(job.charged(), ["first", "last"]);
    job.age();
    job.watermark(&["impressions"], 700_000);
    assert_eq!(job.unbilled(), ["early no_impression", "late no_impression"]);
}

#[test]
fn an_old_orphan_waits_until_the_impressions_watermark_alone_is_above_it_and_the_skew() {
    let mut job = Exchange::new();
    job.click("c", "i", 10_000);
    job.watermark(&["clicks", "bids"], 9_000_000);
    job.age();
    job.watermark(&["impressions"], 10_000 + SKEW);
    assert!(job.unbilled().is_empty());
    job.watermark(&["impressions"], 10_001 + SKEW);
    assert_eq!(job.unbilled(), ["c no_impression"]);
}

#[test]
fn unbilled_rows_wait_for_earlier_ones_of_their_impression_and_charges_do_not() {
    let mut job = Exchange::new();
    job.impression("i", 1, 1_000);
    job.click("too-late", "i", 700_000);
    job.click("good", "i", 2_000);
    job.click("good", "i", 2_000);
    assert_eq!(job.charged(), ["good"]);
    assert!(job.unbilled().is_empty());
    job.age();
    job.watermark(&["impressions"], 700_001 + SKEW);
    assert_eq!(job.unbilled(), ["too-late no_impression", "good duplicate"]);
}

#[test]
fn of_clicks_that_came_before_their_impression_the_first_in_the_partition_is_charged() {
    let mut job = Exchange::new();
    job.click("before", "i", 500);
    job.click("first", "i", 9_000);
    job.click("second", "i", 2_000);
    // Far past the attribution, but only after those clicks.
    job.watermark(&["clicks"], 9_000_000);
    job.0.run();
    job.impression("i", 1, 6_000);
    job.age();
    job.watermark(&["impressions"], 501 + SKEW);
    assert_eq!(job.charged(), ["first"]);
    assert_eq!(job.unbilled(), ["before no_impression", "second duplicate"]);
}

#[test]
fn an_old_impression_is_held_until_the_clicks_watermark_is_past_its_attribution() {
    let mut job = Exchange::new();
    job.impression("i", 1, 1_000);
    job.watermark(&["impressions"], 9_000_000);
    job.watermark(&["clicks"], 1_000 + ATTRIBUTION);
    job.age();
    job.0.run();
    job.click("c", "i", 1_000);
    assert_eq!(job.charged(), ["c"]);
}

#[test]
fn a_repeated_impression_is_counted_but_never_charged_again() {
    let mut job = Exchange::new();
    job.impression("i", 7, 1_000);
    job.impression("i", 9, 1_000);
    job.click("c1", "i", 2_000);
    for streams in [&["clicks"], EVENT_STREAMS] {
        job.watermark(streams, 9_000_000);
        job.age();
        job.0.run();
        job.click("again", "i", 2_000);
        job.impression("i", 7, 1_000);
    }
    job.age();
    assert_eq!(job.rows("charges", &["click_id", "amount"]), ["c1 7"]);
    assert_eq!(job.unbilled(), ["again duplicate", "again duplicate"]);
    assert_eq!(job.spend(), ["0 0 3 1 7", "0 0 1 0 0"]);
}

#[test]
fn an_impression_that_is_sent_again_after_its_expiry_is_held_as_charged() {
    let mut job = Exchange::new();
    for click_id in ["c1", "again"] {
        job.impression("i", 7, 1_000);
        job.click(click_id, "i", 2_000);
        job.watermark(EVENT_STREAMS, 9_000_000);
        job.age();
        job.0.run();
    }
    assert_eq!(job.rows("charges", &["click_id", "amount"]), ["c1 7"]);
    assert_eq!(job.unbilled(), ["again duplicate"]);
}

#[test]
fn a_cutoff_fires_once_and_a_new_budget_replaces_one_that_is_armed() {
    let mut job = Exchange::new();
    job.budget(0);
    job.budget(5);
    job.budget(20);
    for id in ["a", "b", "c"] {
        job.impression(id, 10, 1_000);
        job.click(id, id, 1_000);
    }
    assert_eq!(job.charged().len(), 3);
    job.budget(30);
    assert_eq!(job.rows("cutoffs", &["budget", "seq", "total"]), ["0 0 0", "20 2 20", "30 3 30"]);
}

#[test]
fn a_window_closes_when_every_partition_of_every_event_stream_has_reached_its_end() {
    let spec = JobSpec { partitions: Some(3), tasks: Some(4), ..JobSpec::default() };
    let mut job = Exchange(Rehearsal::with(BILLING, &spec).unwrap());
    job.bid(0);
    job.bid(60_000);
    job.impression("i", 8, 59_999);
    job.click("c", "i", 59_999);
    let beat = |job: &mut Exchange, stream, partition, watermark: i64| {
        let value = json!({"heartbeat": true, "ts": watermark + LATENESS}).to_string();
        job.0.send_batch(stream, partition, [(None, Some(value.as_bytes()))]);
    };
    for (stream, partition) in EVENT_STREAMS.iter().flat_map(|&it| [(it, 0), (it, 1), (it, 2)]) {
        beat(&mut job, stream, partition, 59_999);
        assert!(job.spend().is_empty());
        // Late in its own partition or not, it is in time for the one row.
        job.bid(1);
        job.0.run();
        beat(&mut job, stream, partition, 60_000);
    }
    assert_eq!(job.spend(), ["0 10 1 1 8"]);
}

#[test]
fn an_event_for_a_closed_window_is_counted_in_a_further_row() {
    let mut job = Exchange::new();
    job.bid(10);
    job.watermark(EVENT_STREAMS, 180_000);
    assert_eq!(job.spend(), ["0 1 0 0 0"]);
    job.bid(20);
    assert_eq!(job.spend(), ["0 1 0 0 0"]);
}

#[test]
fn an_event_from_the_future_moves_the_watermark_only_to_when_it_was_logged() {
    let mut job = Exchange::new();
    job.0.set_log_time(100_000);
    job.click("now", "x", 94_999 - SKEW);
    job.click("soon", "y", 95_000 - SKEW);
    job.age();
    job.impression("fast-clock", 1, 3_700_000);
    assert_eq!(job.unbilled(), ["now no_impression"]);
    job.impression("too-fast", 1, 3_700_001);
    assert_eq!(job.rows("rejects", &["stream", "offset"]), ["impressions 1"]);
    job.watermark(&["impressions"], 200_000);
    assert_eq!(job.unbilled(), ["soon no_impression"]);
}

#[test]
fn bad_input_gives_one_reject_each_and_moves_no_watermark() {
    let with = |field: &str| {
        format!(r#"{{"impression_id":"i","advertiser":"a","cpc":1,"ts":99999,{field}}}"#)
    };
    let fields = [
        r#""cpc":1000000001"#,
        r#""cpc":-1"#,
        r#""cpc":-0.1"#,
        r#""cpc":1.5"#,
        r#""cpc":1e-3"#,
        r#""cpc":"one""#,
        r#""cpc":null"#,
        r#""cpc":01"#,
        r#""ts":99999999999999999999"#,
        r#""advertiser":"""#,
        r#""advertiser":-7"#,
        r#""advertiser":"\ud800""#,
        r#""other":"\x""#,
        r#""other":[1,]"#,
        r#""\x":1"#,
        "\"a\tb\":1",
        "1:1",
        &format!(r#""advertiser":"{}\u00e9""#, "a".repeat(511)),
    ];
    let mut bad: Vec<Vec<u8>> = fields.map(|it| with(it).into_bytes()).into();
    let others = ["", "{", "{}", "null", r#"[99999,false,"i","a",1]"#, r#"{"heartbeat":true}"#];
    bad.extend(others.map(Vec::from));
    bad.push((with(r#""x":0"#) + "}").into());
    bad.push(with(r#""x":"?""#).bytes().map(|it| if it == b'?' { 0xff } else { it }).collect());

    let mut job = Exchange::new();
    job.click("c", "i", 0);
    job.age();
    job.0.send_batch(
        "impressions",
        0,
        bad.iter().map(|it| (None, Some(&it[..]))).chain([(None, None)]),
    );
    job.raw("budgets", br#"{"heartbeat":true,"advertiser":"a","budget":0,"ts":0}"#);
    let expected = (0..=bad.len()).map(|offset| format!("impressions 0 {offset}"));
    let expected: Vec<_> = expected.chain(["budgets 0 0".into()]).collect();
    assert_eq!(job.rows("rejects", &["stream", "partition", "offset"]), expected);
    assert!(job.unbilled().is_empty() && job.charged().is_empty());
}

#[test]
fn odd_but_sound_json_is_understood() {
    let (mut job, id) = (Exchange::new(), "\\u0069".repeat(64));
    let deep = "[".repeat(100_000) + &"]".repeat(100_000);
    let impression = format!(
        r#" {{"x":{deep},"cpc":"?","price":1e999,"t\u0073":5,"heartbeat":false,
              "impression_id":"{id}","advertiser":"a\"é","cpc":1000000000}} "#
    );
    job.raw("impressions", impression.as_bytes());
    job.raw("impressions", br#"{"heartbeat":true,"ts":1,"cpc":"anything"}"#);
    job.click("c", &"i".repeat(64), 5);
    let charge = &job.0.take::<Value>("charges")[0];
    assert_eq!((&charge["advertiser"], &charge["amount"]), (&json!("a\"é"), &json!(1_000_000_000)));
    assert!(job.rows("rejects", &[]).is_empty());
}

#[test]
fn minus_zero_is_zero() {
    let mut job = Exchange::new();
    job.raw("impressions", br#"{"impression_id":"i","advertiser":"a","cpc":-0,"ts":-0}"#);
    job.click("c", "i", 0);
    assert_eq!(job.rows("charges", &["amount", "ts"]), ["0 0"]);
}

#[test]
fn an_unknown_field_is_ignored_whatever_its_name() {
    let (mut job, long) = (Exchange::new(), "\\u0078".repeat(100));
    for name in ["", "\\ud800", "ts\\u0000", &long] {
        job.raw("clicks", format!(r#"{{"heartbeat":true,"ts":0,"{name}":-1}}"#).as_bytes());
    }
    assert!(job.rows("rejects", &[]).is_empty());
}

#[test]
fn a_flood_of_clicks_on_one_impression_is_too_large_for_a_marker_and_still_comes_out_once() {
    let mut job = Exchange::new();
    let clicks: Vec<_> = (0..60_000)
        .map(|n| json!({"click_id": format!("{n:064}"), "impression_id": "i", "ts": 9}).to_string())
        .collect();
    job.0.send_batch("clicks", 0, clicks.iter().map(|it| (None, Some(it.as_bytes()))));
    job.0.run();
    job.impression("i", 1, 0);
    // Crashes fall among the commit's pieces, and then among its deliveries.
    for steps in 1..10 {
        (0..steps).for_each(|_| _ = job.0.step());
        job.0.crash();
    }
    assert_eq!(job.charged(), [format!("{:064}", 0)]);
    assert!(job.unbilled().into_iter().eq((1..60_000).map(|n| format!("{n:064} duplicate"))));
}

#[test]
fn a_click_costs_the_same_however_many_are_waiting_on_its_impression() {
    let mut job = Exchange::new();
    for ts in 0..2_000 {
        job.click(&ts.to_string(), "unknown", ts);
        job.0.run();
    }
    job.age();
    for watermark in 1..=2_000 {
        job.watermark(&["impressions"], watermark + SKEW);
        assert_eq!(job.unbilled(), [format!("{} no_impression", watermark - 1)]);
    }
    let written = job.0.changelog_bytes_written();
    assert!(written < 2_000 * 500, "{written} bytes");
}
