//! Events as ordinary producers write them, and the errors of those that are bad (rule 7).

use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::Rehearsal;

const NOW: i64 = 1_800_000_000_000;

fn job_with(records: &[(&str, &[u8])]) -> Rehearsal {
    let mut job = Rehearsal::new(BILLING);
    job.set_log_time(NOW);
    for &(stream, value) in records {
        job.send_batch(stream, 0, [(None, Some(value))]);
        job.run();
        job.crash();
    }
    job
}

/// Of a repeated name the last counts, so `fields` replace the usual ones.
fn impression(fields: &str) -> String {
    format!(r#"{{"impression_id":"i","advertiser":"a","cpc":250000,"ts":{NOW},{fields}}}"#)
}

fn click(fields: &str) -> String {
    format!(r#"{{"click_id":"c","impression_id":"i","ts":{NOW},{fields}}}"#)
}

/// The one charge of a pair, which must be the same whichever of the two comes first.
fn charge(impression: impl AsRef<[u8]>, click: impl AsRef<[u8]>) -> Value {
    let (impression, click) = (("impressions", impression.as_ref()), ("clicks", click.as_ref()));
    let mut charges = job_with(&[impression, click]).take::<Value>("charges");
    assert_eq!(job_with(&[click, impression]).take::<Value>("charges"), charges);
    assert_eq!(charges.len(), 1);
    charges.remove(0)
}

#[test]
fn ids_and_advertisers_of_up_to_512_bytes_are_billed() {
    for length in [1, 64, 65, 330, 512] {
        let id = "Qx7_k-2Zb9".repeat(52)[..length].to_owned();
        let ids = format!(r#""impression_id":"{id}","advertiser":"{id}","click_id":"{id}""#);
        let charge = charge(impression(&ids), click(&ids));
        for field in ["impression_id", "advertiser", "click_id"] {
            assert_eq!(charge[field], id);
        }
    }
}

#[test]
fn an_id_that_is_a_number_is_the_same_as_the_string_of_its_digits() {
    for digits in ["0", "40000000", "9007199254740993", &"7".repeat(19), &"7".repeat(512)] {
        let charge = charge(
            impression(&format!(r#""impression_id":{digits},"advertiser":{digits}"#)),
            click(&format!(r#""impression_id":"{digits}""#)),
        );
        assert_eq!(charge["advertiser"], digits);
    }
}

#[test]
fn a_whole_number_is_taken_in_any_spelling() {
    for cpc in ["250000.0", "2.5E5", "25e+4", "2500000e-1", r#""250000""#, r#""25000\u0030""#] {
        let charge = charge(impression(&format!(r#""cpc":{cpc}"#)), click(r#""ts":1.8E12"#));
        assert_eq!((&charge["amount"], &charge["ts"]), (&json!(250_000), &json!(NOW)));
    }
}

#[test]
fn an_event_may_be_framed_as_the_usual_serializers_do() {
    let framings =
        [("\u{feff}", ""), ("\0\0\0\0*", ""), (r#"{"schema":{"type":"struct"},"payload":"#, "}")];
    for (before, after) in framings {
        let frame = |event: String| format!("{before}{event}{after}");
        let charge = charge(frame(impression(r#""x":0"#)), frame(click(r#""x":0"#)));
        assert_eq!(charge["amount"], 250_000);
    }
}

#[test]
fn a_reject_names_its_cause() {
    let with = |fields: &str| impression(fields).into_bytes();
    let cases: [(Vec<u8>, &str); 19] = [
        (with(r#""ts":1800000000"#), "ts seems to be in seconds"),
        (br#"{"heartbeat":true,"ts":1800000000}"#.into(), "ts seems to be in seconds"),
        (with(r#""ts":1800000000000000"#), "ts seems to be in microseconds"),
        (with(r#""ts":1800000000000000000"#), "ts seems to be in nanoseconds"),
        (with(r#""ts":1800003600001"#), "ts is over an hour ahead"),
        (with(r#""cpc":250000.000000000000001"#), "cpc is not a whole number"),
        (with(r#""cpc":"1.000""#), "cpc is neither a number nor a string of digits"),
        (with(r#""cpc":-1"#), "cpc is negative"),
        (with(r#""cpc":1e10"#), "cpc is over 1000000000"),
        (with(r#""cpc":null"#), "cpc is null"),
        (with(r#""advertiser":7.0"#), "advertiser is neither a string nor a number of digits"),
        (with(r#""advertiser":"""#), "advertiser is empty"),
        (with(&format!(r#""advertiser":"{}""#, "é".repeat(257))), "advertiser has 514 bytes"),
        (with(r#""x":0}{"x":0"#), "bytes follow the object"),
        (with(r#""x":'y'"#), "bad JSON: expected value"),
        (br#"{"schema":null,"payload":{},"x":0}"#.into(), "ts is missing"),
        (br#"{"schema":null,"payload":null}"#.into(), "the value is not a JSON object"),
        (b"\xff\xfe{\0}\0".into(), "the value is UTF-16"),
        (b"\0\0\0\0\x01\x02i\xa0\xc2".into(), "the schema 1 is not in the registry"),
    ];
    for (value, cause) in cases {
        let rejects = job_with(&[("impressions", &value)]).take::<Value>("rejects");
        let errors = Vec::from_iter(rejects.iter().filter_map(|row| row["error"].as_str()));
        assert!(matches!(errors[..], [error] if error.contains(cause)), "{errors:?}: {cause}");
    }
}

#[test]
fn a_time_is_taken_for_seconds_only_within_ten_years() {
    let ten_years_s = 3652 * 86_400 + 43_200;
    for (ts, rejects) in [(0, 0), (NOW / 1000 - ten_years_s, 1), (NOW / 1000 + ten_years_s + 1, 0)]
    {
        let value = impression(&format!(r#""ts":{ts}"#));
        let mut job = job_with(&[("impressions", value.as_bytes())]);
        assert_eq!(job.take::<Value>("rejects").len(), rejects, "{ts}");
    }
}
