//! Rule 9, and budgets that are cancelled (rule 4).

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_billing::{BILLING, BILLING_2};
use tagline_stream::schema::{Format, SchemaId, SchemaTexts};
use tagline_stream::{Budget, JobSpec, Memory, Rehearsal, RescaleSpec, Scheduler, Sizes};

use crate::formats::{NOW, column, send, start};
use crate::pages::Pages;
use crate::placement::heartbeats;

const REFUNDS: (&str, &str) = ("adjustments", "refunds");

fn charge(job: &mut Rehearsal, id: &str, advertiser: &str, cpc: u64) {
    let event = json!({"impression_id": id, "click_id": id, "advertiser": advertiser, "cpc": cpc, "ts": NOW});
    ["impressions", "clicks"].iter().for_each(|stream| job.send(stream, id, &event));
}

fn adjust(job: &mut Rehearsal, id: &str, advertiser: &str, amount: i64) {
    let event = json!({"adjustment_id": id, "advertiser": advertiser, "amount": amount, "ts": NOW});
    job.send("refunds", advertiser, &event);
}

fn with_a_total_of(total: u64) -> Rehearsal {
    let mut job = start(BILLING, &[REFUNDS]);
    charge(&mut job, "i", "acme", total);
    assert_eq!(column(&mut job, "charges", "total"), [total]);
    job
}

#[test]
fn an_adjustment_is_one_row_of_the_ledger_and_spend_stays_gross() {
    let mut job = with_a_total_of(100);
    let refund = json!({"adjustment_id": "r", "advertiser": "acme", "amount": -30, "ts": NOW - 5,
                        "click_id": "i", "note": "a \"bot\""});
    job.send("refunds", "acme", &refund);
    adjust(&mut job, "fee", "acme", 7);
    let mut row = refund;
    (row["seq"], row["total"]) = (2.into(), 70.into());
    let fee = json!({"adjustment_id": "fee", "advertiser": "acme", "amount": 7, "seq": 3, "total": 77, "ts": NOW});
    assert_eq!(job.take::<Value>("charges"), [row, fee]);
    heartbeats(&mut job, NOW as i64 + 120_000);
    assert_eq!(column(&mut job, "spend", "spend"), [100]);
}

#[test]
fn a_repeat_does_nothing_for_good_and_one_with_another_amount_is_rejected() {
    let mut job = with_a_total_of(100);
    adjust(&mut job, "r", "acme", -100);
    job.run();
    job.pass_age(Duration::from_secs(400 * 24 * 3600));
    job.crash();
    adjust(&mut job, "r", "acme", -100);
    adjust(&mut job, "r", "acme", 5);
    adjust(&mut job, "r", "other", 5);
    assert_eq!(column(&mut job, "charges", "total"), [0, 5]);
    let error = "adjustment_id was used before, with the amount -100";
    let reject = json!({"stream": "refunds", "partition": 0, "offset": 2, "error": error});
    assert_eq!(job.take::<Value>("rejects"), [reject]);
}

#[test]
fn one_that_would_go_below_zero_is_rejected_and_can_be_sent_again() {
    let mut job = with_a_total_of(100);
    adjust(&mut job, "r", "acme", -101);
    adjust(&mut job, "r", "nobody", -1);
    let mut errors = column(&mut job, "rejects", "error");
    errors.sort_by_key(Value::to_string);
    assert_eq!(
        errors,
        [0, 100].map(|it| format!("amount would take the total of {it} below zero"))
    );
    assert_eq!(job.look_up::<Value>("accounts", "nobody").unwrap(), None);
    adjust(&mut job, "fee", "acme", 1);
    adjust(&mut job, "r", "acme", -101);
    assert_eq!(column(&mut job, "charges", "total"), [101, 0]);
}

#[test]
fn no_adjustment_raises_a_total_beyond_what_every_format_holds() {
    let mut job = start(BILLING, &[REFUNDS, ("output-format", "avro")]);
    (0..1000).for_each(|it| adjust(&mut job, &it.to_string(), "acme", 10_i64.pow(15)));
    adjust(&mut job, "too much", "acme", 1);
    job.run();
    charge(&mut job, "i", "acme", 5);
    job.run();
    adjust(&mut job, "refund", "acme", -1);
    assert_eq!(["charges", "rejects"].map(|it| job.take_records(it).len()), [1002, 1]);
}

#[test]
fn cutoffs_go_by_the_net_total_and_none_is_undone() {
    let mut job = with_a_total_of(100);
    job.send("budgets", "acme", &json!({"advertiser": "acme", "budget": 150, "ts": NOW}));
    adjust(&mut job, "r", "acme", -60);
    job.run();
    charge(&mut job, "j", "acme", 100);
    assert!(job.take_records("cutoffs").is_empty());
    [10, -50, 50].iter().for_each(|&it| adjust(&mut job, &it.to_string(), "acme", it));
    let cutoff = json!({"advertiser": "acme", "budget": 150, "seq": 4, "total": 150});
    assert_eq!(job.take::<Value>("cutoffs"), [cutoff]);
}

#[test]
fn a_cancelled_budget_never_fires_and_a_later_one_does() {
    let mut job = start(BILLING, &[]);
    let budget = |job: &mut Rehearsal, fields: &str| {
        send(job, "budgets", format!(r#"{{"advertiser":"acme",{fields},"ts":{NOW}}}"#).as_bytes());
        job.run();
    };
    [
        r#""cancel":true"#,
        r#""budget":5"#,
        r#""budget":0,"cancel":true"#,
        r#""budget":0,"cancel":1"#,
    ]
    .iter()
    .for_each(|it| budget(&mut job, it));
    charge(&mut job, "i", "acme", 10);
    job.run();
    budget(&mut job, r#""budget":6,"cancel":false"#);
    budget(&mut job, r#""budget":7,"cancel":"""#);
    assert_eq!(column(&mut job, "cutoffs", "budget"), [6, 7]);
    assert_eq!(column(&mut job, "rejects", "error"), ["cancel is neither true nor false"]);

    let mut old = start(BILLING_2, &[]);
    budget(&mut old, r#""budget":0,"cancel":true"#);
    assert_eq!(column(&mut old, "cutoffs", "budget"), [0]);
}

#[test]
fn an_amount_may_be_spelt_as_any_number_may_and_a_bad_field_is_named() {
    let mut job = with_a_total_of(1000);
    let long_note = format!(r#""amount":1,"note":"{}""#, "n".repeat(4097));
    let cases = [
        (r#""amount":-5,"click_id":null,"note":"""#, Ok(-5)),
        (r#""amount":"-5","click_id":"""#, Ok(-5)),
        (r#""amount":"\u002d5""#, Ok(-5)),
        (r#""amount":-0.5E1"#, Ok(-5)),
        (r#""amount":-0"#, Ok(0)),
        (r#""amount":1e15"#, Ok(1_000_000_000_000_000)),
        (r#""amount":-1000000000000000"#, Ok(-1_000_000_000_000_000_i64)),
        (r#""amount":1000000000000001"#, Err("amount is over 1000000000000000")),
        (r#""amount":-1e300"#, Err("amount is below -1000000000000000")),
        (r#""amount":-1.5"#, Err("amount is not a whole number")),
        (r#""amount":"--5""#, Err("amount is neither a number nor a string of digits alone")),
        (r#""amount":"-""#, Err("amount is neither a number nor a string of digits alone")),
        (r#""amount":null"#, Err("amount is null")),
        (r#""amount":1,"note":[]"#, Err("note is neither a string nor a number of digits alone")),
        (&long_note, Err("note has 4097 bytes, over 4096")),
        (r#""heartbeat":true"#, Err("adjustments takes no heartbeats")),
    ];
    for (id, (fields, expected)) in cases.into_iter().enumerate() {
        let value = format!(r#"{{"adjustment_id":{id},"advertiser":"acme",{fields},"ts":{NOW}}}"#);
        send(&mut job, "refunds", value.as_bytes());
        let found = [column(&mut job, "charges", "amount"), column(&mut job, "rejects", "error")];
        let expected =
            expected.map_or_else(|it| [vec![], vec![json!(it)]], |it| [vec![json!(it)], vec![]]);
        assert_eq!(found, expected, "{fields}");
    }
}

#[test]
fn adjustments_may_be_protobuf_with_other_names_and_so_may_their_rows() {
    const PROTO: &str = r#"syntax = "proto3"; message Credit { message Money { sint64 micros = 1; }
        string adjustment_id = 1; string advertiser = 2; Money money = 3; string click_id = 4; int64 ts = 5; }"#;
    let params =
        [REFUNDS, ("field.adjustments.amount", "money.micros"), ("output-format", "protobuf")];
    let (mut job, schema) = (start(BILLING, &params), SchemaTexts::new(Format::Protobuf, PROTO));
    job.register_schema(SchemaId::Id(3), schema.clone());
    for (id, micros) in [("a", 9), ("b", -4), ("c", -6)] {
        let event = json!({"adjustment_id": id, "advertiser": "acme", "money": {"micros": micros}, "ts": NOW});
        let (encoder, mut bytes) = (schema.encoder("Credit", 3).unwrap(), Vec::new());
        encoder.encode(event.to_string().as_bytes(), &mut bytes).unwrap();
        send(&mut job, "refunds", &bytes);
    }
    let rows = crate::carried_fields::decoded(&mut job, &params, "charges");
    let rows = rows
        .iter()
        .map(|it| json!([it["adjustment_id"], it["click_id"], it["amount"], it["total"]]));
    assert_eq!(Vec::from_iter(rows), [json!(["a", null, 9, 9]), json!(["b", null, -4, 5])]);
    assert_eq!(crate::carried_fields::decoded(&mut job, &params, "rejects")[0]["offset"], 2);
}

#[test]
fn an_upgrade_cannot_take_the_stream_away_or_give_it_a_second_use() {
    let mut job = with_a_total_of(1);
    for (other, lost) in [("", "returned rejects"), ("other", "input refunds")] {
        let refusal = job.upgrade_with(BILLING, &[("adjustments", other)]).unwrap_err().to_string();
        assert!(refusal.contains(&format!("{lost} would be gone")), "{refusal}");
    }
    for used in ["clicks", "charges"] {
        assert!(start(BILLING, &[]).upgrade_with(BILLING, &[("adjustments", used)]).is_err());
    }
}

#[test]
fn a_replacement_writes_the_rejects_that_are_on_their_way_or_is_refused() {
    for (seed, tasks) in (0..12).zip([1, 2, 5].into_iter().cycle()) {
        let params = [(REFUNDS.0.into(), REFUNDS.1.into())].into();
        let spec =
            JobSpec { partitions: Some(3), tasks: Some(tasks), params, ..JobSpec::default() };
        let mut job = Rehearsal::with(BILLING, &spec).unwrap();
        job.set_log_time(NOW as i64);
        let refusal = job.replace_with(BILLING, &Default::default()).unwrap_err().to_string();
        assert!(refusal.contains("must keep a call of `reject`"), "{refusal}");
        let mut scheduler = Scheduler::new(job, seed, 100);
        for number in 0..60 {
            adjust(scheduler.job(), "r", &number.to_string(), -1);
            scheduler.run(3);
            if number == 30 {
                scheduler.job().replace(BILLING).unwrap();
            }
        }
        assert_eq!(column(scheduler.drained(), "rejects", "error").len(), 60, "seed {seed}");
    }
}

#[test]
fn a_job_of_version_2_gains_them_and_takes_each_once_through_crashes_and_rescales() {
    for seed in 0..24 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (partitions, tasks) = [(1, 1), (1, 2), (4, 3), (4, 7)][seed as usize % 4];
        let spec =
            JobSpec { partitions: Some(partitions), tasks: Some(tasks), ..JobSpec::default() };
        let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, seed);
        let mut job = Rehearsal::with(BILLING_2, &spec).unwrap().with_memory(memory);
        job.set_log_time(NOW as i64);
        let mut totals = BTreeMap::from_iter((0..5).map(|it| (format!("a{it}"), vec![100])));
        totals.keys().for_each(|it| charge(&mut job, it, it, 100));
        job.run();
        job.upgrade_with(BILLING, &[REFUNDS, ("reject-values", "true")]).unwrap();

        let (mut scheduler, mut applied, mut refused) =
            (Scheduler::new(job, seed, 100), BTreeMap::new(), Vec::new());
        for number in 0..300 {
            let (advertiser, id) =
                (format!("a{}", rng.random_range(0..5)), rng.random_range(0..50));
            let amount = [-90, -40, 60][rng.random_range(0..3)];
            let event = json!({"adjustment_id": id, "advertiser": advertiser, "amount": amount, "ts": NOW + number});
            scheduler.job().send("refunds", &advertiser, &event);
            let ledger = totals.get_mut(&advertiser).unwrap();
            let total = ledger.last().unwrap() + amount;
            match applied.get(&(advertiser.clone(), id)) {
                Some(&known) if known == amount => {}
                None if total >= 0 => {
                    applied.insert((advertiser, id), amount);
                    ledger.push(total);
                }
                _ => refused.push(event.to_string()),
            }
            scheduler.run(rng.random_range(0..60));
            if number % 60 == 30 && !scheduler.job().is_rescaling() {
                let spec = RescaleSpec::tasks(rng.random_range(2..9));
                scheduler.drained().rescale_with(&spec).unwrap();
            }
        }
        let (job, mut found) = (scheduler.drained(), BTreeMap::<String, Vec<i64>>::new());
        for row in job.take::<Value>("charges") {
            let ledger = found.entry(row["advertiser"].as_str().unwrap().into()).or_default();
            ledger.push(row["total"].as_i64().unwrap());
            assert_eq!(row["seq"], ledger.len(), "seed {seed}");
        }
        assert_eq!(found, totals, "seed {seed}");
        let mut values = column(job, "rejects", "value");
        values.sort_by_key(Value::to_string);
        refused.sort();
        assert_eq!(values, refused, "seed {seed}");
    }
}

#[test]
fn an_adjustments_id_takes_only_a_few_bytes_of_memory() {
    const IDS: u64 = 30_000;
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::USUAL, 7);
    let mut job = start(BILLING, &[REFUNDS]).with_memory(memory);
    let mut memory_after = |round: u64| {
        for thousands in 0..IDS / 1000 {
            let id = |it| format!("refund-{round}-{thousands}-{it}-of-some-length");
            (0..1000).for_each(|it| adjust(&mut job, &id(it), &format!("a{it}"), 1));
            assert_eq!(job.take_records("charges").len(), 1000);
        }
        job.memory_bytes()
    };
    let (first, second) = (memory_after(0), memory_after(1));
    assert!(second < first + 16 * IDS, "{first} bytes, and then {second}");
}
