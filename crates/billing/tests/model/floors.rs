//! Rule 6: an impression that has been let go is never charged again.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::{Budget, Memory, Rehearsal, Sizes};

use crate::pages::Pages;

const START: i64 = 1_800_000_000_000;
const LATER: i64 = START + 7_200_000;

#[test]
fn a_partition_that_holds_no_impression_keeps_its_floor_through_a_takeover() {
    let memory = Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), Sizes::TINY, 1);
    let mut job = Rehearsal::new(BILLING).with_memory(memory);
    let show_and_click = |job: &mut Rehearsal| {
        job.send(
            "impressions",
            "i",
            &json!({"impression_id": "i", "advertiser": 1, "cpc": 1, "ts": START}),
        );
        job.send("clicks", "i", &json!({"impression_id": "i", "click_id": "c", "ts": START}));
        job.take::<Value>("charges").len()
    };
    job.set_log_time(START);
    assert_eq!(show_and_click(&mut job), 1);
    job.set_log_time(LATER);
    for stream in ["impressions", "clicks"] {
        job.send(stream, "", &json!({"heartbeat": true, "ts": LATER}));
    }
    job.pass_age(Duration::from_secs(7_200));
    // Bids go on, and so the changelog is trimmed past all that it had of impressions.
    for price in 0..3_000 {
        job.send("bids", "", &json!({"bid_id": "b", "advertiser": 1, "price": price, "ts": LATER}));
        job.run();
    }
    job.crash();
    assert_eq!(show_and_click(&mut job), 0);
}

#[test]
fn a_shortened_grace_applies_to_what_is_held_although_age_stands_still() {
    let mut job = Rehearsal::new(BILLING);
    job.upgrade_with(BILLING, &[("attribution", "1s"), ("grace", "24h")]).unwrap();
    for second in 0..300 {
        let ts = START + 1_000 * second;
        job.set_log_time(ts);
        let shown = json!({"impression_id": second, "advertiser": 1, "cpc": 1, "ts": ts});
        job.send("impressions", "", &shown);
        job.send("clicks", "", &json!({"heartbeat": true, "ts": ts}));
        job.pass_age(Duration::from_secs(1));
    }
    job.run();
    job.upgrade_with(BILLING, &[("grace", "10s"), ("horizon", "11s")]).unwrap();
    job.run();
    for second in 0..300 {
        let click = json!({"impression_id": second, "click_id": 1, "ts": START + 1_000 * second});
        job.send("clicks", "", &click);
    }
    assert_eq!(job.take::<Value>("charges").len(), 11);
}
