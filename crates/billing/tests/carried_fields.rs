//! The parameter `carry`.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::{BILLING, BILLING_2};
use tagline_stream::schema::Framed;
use tagline_stream::{JobSpec, Partitioner, Rehearsal, Scheduler};

use crate::formats::{NOW, avro, column, send, start};
use crate::placement::{heartbeats, partitioned_by};

/// The new rows of an output of a job with these parameters, which writes Avro or Protobuf.
pub fn decoded(job: &mut Rehearsal, params: &[(&str, &str)], stream: &str) -> Vec<Value> {
    let params = params.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    let graph = BILLING.build(&params).unwrap();
    let output = graph.outputs.iter().find(|it| it.stream == stream).unwrap();
    let texts = &output.schema.as_ref().unwrap().texts;
    let decode = |bytes: &[u8]| {
        let (message, payload) = Framed::parse(bytes).unwrap().open(texts.format).unwrap();
        let mut json = Vec::new();
        texts.compile().unwrap().to_json(&message, payload, &mut json).unwrap();
        serde_json::from_slice(&json).unwrap()
    };
    job.take_records(stream).iter().map(|it| decode(&it.value)).collect()
}

fn impression(id: usize, fields: &str) -> String {
    format!(r#"{{"impression_id":"{id}","advertiser":"acme","cpc":1,{fields},"ts":{NOW}}}"#)
}

fn click(job: &mut Rehearsal, id: usize) {
    job.send("clicks", &id.to_string(), &json!({"click_id": "c", "impression_id": id, "ts": NOW}));
}

#[test]
fn any_value_is_copied_as_it_is_from_json_and_from_columns() {
    let long = format!("\"{}\"", "é".repeat(300));
    let values = [
        "\"spring\"",
        "7",
        "-1.50",
        "true",
        "null",
        "\"\"",
        "\"a\\u0000\\n\"",
        &long,
        "[1,\n2]",
        "{\"a\":{}}",
    ];
    for (as_columns, carry) in
        [(false, "campaign,site"), (true, " campaign, site,"), (true, "campaign,site,cpc")]
    {
        let mut job = start(BILLING, &[("carry", carry)]);
        if as_columns {
            job.store_as_columns();
        }
        for (number, value) in values.iter().enumerate() {
            let ids = 50 * number..50 * number + 50;
            let batch = Vec::from_iter(
                ids.clone().map(|id| impression(id, &format!("\"campaign\":{value}"))),
            );
            job.send_batch("impressions", 0, batch.iter().map(|it| (None, Some(it.as_bytes()))));
            ids.for_each(|id| click(&mut job, id));
            let mut fields =
                json!({"campaign": serde_json::from_str::<Value>(value).unwrap(), "site": null});
            if carry.ends_with("cpc") {
                fields["cpc"] = 1.into();
            }
            assert_eq!(column(&mut job, "charges", "fields"), vec![fields; 50], "{carry}");
        }
    }
}

#[test]
fn no_value_makes_a_charge_unreadable_in_any_format() {
    let fields = r#""a":"\ud800","b":1e999,"site":{"id":7,"tags":["x"]}"#;
    for format in ["json", "avro", "protobuf"] {
        let params = [("carry", "a,b,site.id,site.tags,none"), ("output-format", format)];
        let mut job = start(BILLING, &params);
        click(&mut job, 1);
        send(&mut job, "impressions", impression(1, fields).as_bytes());
        let mut expected =
            json!({"a": r#""\ud800""#, "b": "1e999", "site.id": "7", "site.tags": r#"["x"]"#});
        if format != "protobuf" {
            expected["none"] = Value::Null;
        }
        let rows = match format {
            "json" => {
                (expected["site.id"], expected["site.tags"]) = (json!(7), json!(["x"]));
                job.take("charges")
            }
            _ => decoded(&mut job, &params, "charges"),
        };
        assert_eq!(rows[0]["fields"], expected, "{format}");
    }
}

#[test]
fn more_than_eight_fields_are_read_from_avro_and_too_much_is_rejected() {
    let mut job = start(BILLING, &[("carry", "a,b,c,d,cpc")]);
    send(&mut job, "impressions", &avro("1", 5, NOW));
    click(&mut job, 1);
    let fields = json!({"a": null, "b": null, "c": null, "d": null, "cpc": 5});
    assert_eq!(column(&mut job, "charges", "fields"), [fields]);
    send(
        &mut job,
        "impressions",
        impression(2, &format!(r#""a":"{}""#, "a".repeat(70_000))).as_bytes(),
    );
    assert!(column(&mut job, "rejects", "error")[0].to_string().contains("over 65536"));
}

#[test]
fn tasks_that_are_not_upgraded_yet_take_what_others_forward_and_adjustments_can_follow() {
    for seed in 0..4 {
        let spec = JobSpec { partitions: Some(4), ..JobSpec::default() };
        let mut scheduler = Scheduler::new(Rehearsal::with(BILLING, &spec).unwrap(), seed, 0);
        scheduler.job().set_log_time(NOW as i64);
        scheduler.roll_out(|job| job.upgrade_with(BILLING, &[("carry", "a")])).unwrap();
        let mut count = 0;
        while scheduler.is_rolling_out() {
            send(scheduler.job(), "impressions", impression(count, r#""a":1"#).as_bytes());
            click(scheduler.job(), count);
            scheduler.run(20);
            count += 1;
        }
        assert_eq!(scheduler.drained().take_records("charges").len(), count);
        scheduler.drained().upgrade_with(BILLING, &[("adjustments", "refunds")]).unwrap();
    }
}

#[test]
fn a_held_impression_keeps_its_fields_through_upgrades_archiving_and_a_repartitioning() {
    let spec = JobSpec { partitions: Some(4), ..JobSpec::default() };
    let mut job = Rehearsal::with(BILLING_2, &spec).unwrap();
    job.set_log_time(NOW as i64);
    let show = |job: &mut Rehearsal, ids: std::ops::Range<usize>| {
        ids.for_each(|id| {
            send(job, "impressions", impression(id, r#""a":"A","b":"B""#).as_bytes())
        });
        job.run();
    };
    show(&mut job, 0..10);
    job.upgrade_with(BILLING, &[("carry", "a"), ("grace", "auto")]).unwrap();
    show(&mut job, 10..20);
    job.upgrade_with(BILLING, &[("carry", "b,a")]).unwrap();
    show(&mut job, 20..31);
    heartbeats(&mut job, NOW as i64 + 7_200_000);
    job.run();
    job.pass_age(Duration::from_secs(7200));
    job.run();
    assert!(job.archive_bytes() > 0);
    job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
    job.run();
    for id in 0..30 {
        click(&mut job, id);
        let fields = json!({"a": (id >= 10).then_some("A"), "b": (id >= 20).then_some("B")});
        assert_eq!(column(&mut job, "charges", "fields"), [fields], "{id}");
    }
    job.upgrade_with(BILLING, &[("carry", "")]).unwrap();
    click(&mut job, 30);
    assert_eq!(job.take::<Value>("charges")[0].get("fields"), None);
}

#[test]
fn a_field_whose_name_has_half_of_a_surrogate_pair_is_ignored() {
    let mut job = start(BILLING, &[("carry", "campaign,site.name")]);
    let fields = r#""\ud800":1,"campaign":"spring","site":{"\udc00":2,"name":"news"}"#;
    send(&mut job, "impressions", impression(1, fields).as_bytes());
    click(&mut job, 1);
    let carried = json!({"campaign": "spring", "site.name": "news"});
    assert_eq!(column(&mut job, "charges", "fields"), [carried]);
}
