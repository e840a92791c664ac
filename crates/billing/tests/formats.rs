//! Avro, Protobuf and renamed fields give the charges that plain JSON does.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::{BILLING, BILLING_2};
use tagline_stream::schema::{Format, Framed, SchemaId, SchemaTexts};
use tagline_stream::{Definition, JobSpec, Rehearsal, Scheduler};

pub const NOW: u64 = 1_800_000_000_000;
const PROTO: &str = r#"syntax = "proto3";
    message Impression { string impression_id = 1; string advertiser = 2; int64 cpc = 3; int64 ts = 4; }
    message Click { string click_id = 1; string impression_id = 2; int64 ts = 3; }"#;
const AVRO: &str = r#"{"type": "record", "name": "Impression", "fields": [
    {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-micros"}}, {"name": "cpc", "type": "long"},
    {"name": "advertiser", "type": "string"}, {"name": "impression_id", "type": ["null", "string"]}]}"#;
pub const PROTO_FRAME: &[u8] = b"\0\0\0\0\x01\0";

pub fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    [bytes, vec![number as u8]].concat()
}

/// Texts and then numbers, in fields that count from 1. Zeros are left out.
fn protobuf(texts: [&str; 2], numbers: &[u64]) -> Vec<u8> {
    let texts =
        (1..).zip(texts).map(|(at, it)| [&[at << 3 | 2, it.len() as u8], it.as_bytes()].concat());
    let numbers = (3..)
        .zip(numbers)
        .filter(|it| *it.1 > 0)
        .map(|(at, &it)| [vec![at << 3], varint(it)].concat());
    texts.chain(numbers).flatten().collect()
}

pub fn avro(id: &str, cpc: u64, ts: u64) -> Vec<u8> {
    let text = |it: &str| [&[2 * it.len() as u8], it.as_bytes()].concat();
    [b"\0\0\0\0\x02".to_vec(), varint(2000 * ts), varint(2 * cpc), text("acme"), vec![2], text(id)]
        .concat()
}

pub fn start(definition: Definition, params: &[(&str, &str)]) -> Rehearsal {
    let params = params.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let mut job = Rehearsal::with(definition, &spec).unwrap();
    job.register_schema(SchemaId::Id(1), SchemaTexts::new(Format::Protobuf, PROTO));
    job.register_schema(SchemaId::Id(2), SchemaTexts::new(Format::Avro, AVRO));
    job.set_log_time(NOW as i64);
    job
}

pub fn send(job: &mut Rehearsal, stream: &str, value: &[u8]) {
    job.send_batch(stream, 0, [(None, Some(value))]);
}

pub fn column(job: &mut Rehearsal, stream: &str, name: &str) -> Vec<Value> {
    job.take::<Value>(stream).into_iter().map(|mut it| it[name].take()).collect()
}

#[test]
fn each_record_is_charged_or_rejected_once_however_tasks_crash_and_wait_for_schemas() {
    for seed in 0..40 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut scheduler =
            Scheduler::new(start(BILLING, &[("schema.clicks", "1:Click")]), seed, 100);
        let (mut costs, mut bad_offsets, mut offset) = (Vec::new(), Vec::new(), 0);
        for _ in 0..12 {
            // Records are read one by one after a jump of the clocks.
            let lead_s = if rng.random_ratio(1, 4) { 2 } else { 0 };
            scheduler.job().set_clock_lead(lead_s, lead_s);
            let mut batch = Vec::new();
            for _ in 0..1 << rng.random_range(0..8) {
                let (id, cpc) = (format!("i{offset}"), rng.random_range(0..3) * 1000);
                let event =
                    json!({"impression_id": id, "advertiser": "acme", "cpc": cpc, "ts": NOW});
                let form = rng.random_range(0..32);
                batch.push(match form {
                    0 => {
                        [&[0, 0, 0, 1, rng.random_range(0..3)], &avro(&id, cpc, NOW)[5..]].concat()
                    }
                    1 => avro(&id, cpc, NOW)[..9].to_vec(),
                    2..12 => avro(&id, cpc, NOW),
                    12..22 => [PROTO_FRAME, &protobuf([&id, "acme"], &[cpc, NOW])].concat(),
                    22..27 => [b"\0\0\0\0\x09", event.to_string().as_bytes()].concat(),
                    _ => event.to_string().into(),
                });
                match form {
                    0 | 1 => bad_offsets.push(json!(offset)),
                    _ => costs.push((id.clone(), cpc)),
                }
                send(scheduler.job(), "clicks", &protobuf([&format!("c{offset}"), &id], &[NOW]));
                offset += 1;
            }
            scheduler.job().send_batch(
                "impressions",
                0,
                batch.iter().map(|it| (None, Some(&it[..]))),
            );
            scheduler.run(rng.random_range(0..200));
        }
        let job = scheduler.drained();
        let charge = |it: Value| {
            (it["impression_id"].as_str().unwrap().to_owned(), it["amount"].as_u64().unwrap())
        };
        let mut charged = Vec::from_iter(job.take("charges").into_iter().map(charge));
        charged.sort();
        costs.sort();
        assert_eq!(charged, costs, "seed {seed}");
        assert_eq!(column(job, "rejects", "offset"), bad_offsets, "seed {seed}");
    }
}

#[test]
fn a_reject_names_its_cause_and_a_schema_that_comes_later_is_used() {
    let mut job = start(BILLING, &[]);
    let (body, header) = (
        protobuf(["i1", "acme"], &[5, NOW]),
        [(Framed::VALUE_HEADER, Some(&b"\0\0\0\0\x03\0"[..]))],
    );
    job.send_with_headers("impressions", 0, (None, Some(&body)), &header);
    send(&mut job, "impressions", &[PROTO_FRAME, &protobuf(["i1", "acme"], &[5])].concat());
    let causes = ["the schema 3 is not in the registry", "ts is missing, or 0"];
    assert_eq!(column(&mut job, "rejects", "error"), causes);
    job.register_schema(SchemaId::Id(3), SchemaTexts::new(Format::Protobuf, PROTO));
    job.send_with_headers("impressions", 0, (None, Some(&body)), &header);
    job.send("clicks", "i1", &json!({"click_id": "c1", "impression_id": "i1", "ts": NOW}));
    assert_eq!(column(&mut job, "charges", "amount"), [5]);
}

#[test]
fn version_2_goes_on_rejecting_binary_records() {
    let mut job = start(BILLING_2, &[]);
    send(&mut job, "impressions", &avro("i1", 5, NOW));
    assert_eq!(column(&mut job, "rejects", "offset"), [0]);
}

#[test]
fn json_is_read_under_other_names_and_paths_also_from_columns() {
    let params = [
        ("input.clicks", "taps"),
        ("field.clicks.click_id", "id"),
        ("field.impressions.cpc", "imp.0.price"),
    ];
    for as_columns in [false, true] {
        let mut job = start(BILLING, &params);
        if as_columns {
            job.store_as_columns();
        }
        let impression = |n: u64| json!({"impression_id": n, "advertiser": "acme", "cpc": 9, "imp": [{"price": n}], "ts": NOW});
        let click = |n: u64| json!({"id": format!("c{n}"), "click_id": "other", "impression_id": n, "ts": NOW});
        for (stream, make) in
            [("impressions", &impression as &dyn Fn(u64) -> Value), ("taps", &click)]
        {
            let values = Vec::from_iter((0..50).map(|it| make(it).to_string()));
            job.send_batch(stream, 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
        }
        job.send("taps", "", &json!({"click_id": "c", "impression_id": 1, "ts": NOW}));
        let charges = job
            .take::<Value>("charges")
            .into_iter()
            .map(|it| json!([it["click_id"], it["amount"]]));
        assert_eq!(
            Vec::from_iter(charges),
            Vec::from_iter((0..50).map(|n| json!([format!("c{n}"), n])))
        );
        assert_eq!(column(&mut job, "rejects", "stream"), ["taps"]);
    }
}

#[test]
fn a_time_that_a_parameter_names_may_be_as_stream_read_prints_it() {
    let pair =
        |ts| json!({"impression_id": "i", "click_id": "c", "advertiser": "a", "cpc": 1, "ts": ts});
    let named = [("field.impressions.ts", "ts"), ("field.clicks.ts", "ts")];
    for (params, ts, charged) in [
        (&named[..], "2027-01-15T08:00:00.250Z", vec![NOW + 250]),
        (&named, "2027-01-15T08:00:00Z", vec![NOW]),
        (&named, "2027-01-15T08:00:00+00:00", vec![NOW]),
        (&named, "2027-01-15T09:00:00.250+01:00", vec![NOW + 250]),
        (&named, "2027-01-15T03:00:00.250-05:00", vec![NOW + 250]),
        (&named, "2027-01-15T08:00:00", vec![]),
        (&named, "2027-01-15 08:00:00", vec![]),
        (&named, "2027-01-15T08:00:00Z-05", vec![]),
        (&named, "2027-01-15T08:00:00Zulu!!", vec![]),
        (&named, "2027-01-15T08:00:00.Z", vec![]),
        (&named, "1969-12-31T23:59:59Z", vec![]),
        (&named, "2027-01-15", vec![]),
        (&[], "2027-01-15T08:00:00Z", vec![]),
    ] {
        let mut job = start(BILLING, params);
        for stream in ["impressions", "clicks"] {
            send(&mut job, stream, pair(ts).to_string().as_bytes());
        }
        assert_eq!(column(&mut job, "charges", "ts"), charged, "{ts}");
        assert_eq!(job.take_records("rejects").len(), 2 - 2 * charged.len(), "{ts}");
    }
}

#[test]
fn a_job_that_is_told_of_no_bids_closes_its_windows_without_them() {
    let mut job = start(BILLING, &[]);
    job.set_log_time(NOW as i64 + 120_000);
    for ts in [NOW, NOW + 120_000] {
        let pair =
            json!({"impression_id": ts, "click_id": "c", "advertiser": "a", "cpc": 1, "ts": ts});
        for stream in ["impressions", "clicks"] {
            send(&mut job, stream, pair.to_string().as_bytes());
        }
    }
    job.pass_age(std::time::Duration::from_secs(1));
    assert!(job.take_records("spend").is_empty());
    job.upgrade_with(BILLING, &[("no-bids", "true")]).unwrap();
    job.pass_age(std::time::Duration::from_secs(1));
    assert_eq!(column(&mut job, "spend", "window_start"), [NOW]);
}
