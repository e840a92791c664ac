//! The parameter `reject-values`.

use serde_json::{Value, json};
use tagline_billing::BILLING;

use crate::formats::{NOW, column, send, start};

#[test]
fn a_row_has_its_records_key_and_value_only_once_that_is_asked_for() {
    let mut job = start(BILLING, &[]);
    send(&mut job, "clicks", b"{}");
    assert_eq!(job.take::<Value>("rejects")[0].as_object().unwrap().len(), 4);
    job.upgrade_with(BILLING, &[("reject-values", "true")]).unwrap();
    // Records are read one by one after a jump of the clocks.
    for lead_s in [0, 2] {
        job.set_clock_lead(lead_s, lead_s);
        job.send_batch(
            "clicks",
            0,
            [(Some(&b"k"[..]), Some(&b"[1]"[..])), (Some(b"\xff"), None), (None, Some(b"a\xfe"))],
        );
        let mut rows = job.take::<Value>("rejects");
        for row in &mut rows {
            row.as_object_mut()
                .unwrap()
                .retain(|name, _| !"stream partition offset error".contains(name));
        }
        let expected = [
            json!({"key": "k", "value": "[1]"}),
            json!({"key": "\u{fffd}", "key_base64": "/w==", "value": null}),
            json!({"key": null, "value": "a\u{fffd}", "value_base64": "Yf4="}),
        ];
        assert_eq!(rows, expected);
    }
}

#[test]
fn records_that_are_stored_as_columns_are_shown_as_they_were_sent() {
    let mut job = start(
        BILLING,
        &[
            ("reject-values", "true"),
            ("adjustments", "refunds"),
            ("field.adjustments.amount", "cpc"),
        ],
    );
    job.store_as_columns();
    let event =
        |id| json!({"adjustment_id": id, "advertiser": "acme", "cpc": "-1", "ts": NOW}).to_string();
    let values = Vec::from_iter((0..50).map(event));
    for stream in ["impressions", "refunds"] {
        job.send_batch(stream, 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
        assert_eq!(column(&mut job, "rejects", "value"), values);
    }
}

#[test]
fn the_largest_records_are_cut_and_stop_nothing() {
    let mut job = start(BILLING, &[("reject-values", "true")]);
    let huge = [vec![0xff], vec![2; 2 << 20]].concat();
    job.send_batch("bids", 0, [(Some(&huge[..]), Some(&huge[..])); 3]);
    assert_eq!(column(&mut job, "rejects", "truncated"), [true; 3]);
}
