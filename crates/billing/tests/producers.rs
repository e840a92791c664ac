//! Ordinary producers, with a grace of an hour: no producer's time settles another's events.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_billing::BILLING;
use tagline_stream::Rehearsal;

const SECOND: i64 = 1_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const START: i64 = 1_800_000_000_000;

/// The job, and the true time.
struct Site {
    job: Rehearsal,
    now: i64,
}

impl Site {
    fn new() -> Self {
        let mut site = Self { job: crate::placement::with_an_hours_grace(), now: START };
        site.wait(SECOND);
        site
    }

    /// Lets time pass, while a prompt producer keeps every watermark up.
    fn wait(&mut self, ms: i64) {
        self.job.pass_age(Duration::from_millis(ms as u64));
        self.stop_log_for(ms);
    }

    /// The same, but that producer is the first to come back after an outage.
    fn stop_log_for(&mut self, ms: i64) {
        self.now += ms;
        self.job.set_log_time(self.now);
        self.heartbeat(self.now);
    }

    fn heartbeat(&mut self, ts: i64) {
        for stream in ["bids", "impressions", "clicks"] {
            self.job.send(stream, "", &json!({"heartbeat": true, "ts": ts}));
        }
        self.job.run();
    }

    fn impression(&mut self, id: &str, ts: i64) {
        let value = json!({"impression_id": id, "advertiser": "acme", "cpc": 1, "ts": ts});
        self.job.send("impressions", id, &value);
    }

    fn click(&mut self, id: &str, ts: i64) {
        self.job.send("clicks", id, &json!({"click_id": id, "impression_id": id, "ts": ts}));
    }

    fn pair(&mut self, id: &str, ts: i64) {
        self.impression(id, ts);
        self.click(id, ts + 1);
    }

    /// How many new rows `charges` and `unbilled` have.
    fn outcomes(&mut self) -> [usize; 2] {
        ["charges", "unbilled"].map(|stream| self.job.take::<Value>(stream).len())
    }
}

#[test]
fn another_attribution_applies_to_held_impressions_and_lets_none_be_charged_again() {
    let mut site = Site::new();
    let change = |site: &mut Site, attribution| {
        site.job.upgrade_with(BILLING, &[("attribution", attribution), ("grace", "1m")]).unwrap();
    };
    let wait_minutes = |site: &mut Site, minutes| (0..minutes).for_each(|_| site.wait(MINUTE));
    change(&mut site, "10m");
    let long_ago = site.now;
    site.pair("gone", long_ago);
    wait_minutes(&mut site, 15);
    let then = site.now;
    ["far", "too far"].iter().for_each(|id| site.impression(id, then));
    assert_eq!(site.outcomes(), [1, 0]);

    change(&mut site, "30m");
    site.pair("gone", long_ago);
    wait_minutes(&mut site, 29);
    site.click("far", then + 30 * MINUTE);
    site.click("too far", then + 30 * MINUTE + 1);
    assert_eq!(site.outcomes(), [1, 1]);

    let now = site.now;
    ["new", "new and too far"].iter().for_each(|id| site.impression(id, now));
    site.job.run();
    change(&mut site, "2m");
    site.click("new", now + 2 * MINUTE);
    site.click("new and too far", now + 2 * MINUTE + 1);
    wait_minutes(&mut site, 6);
    site.pair("new", now);
    wait_minutes(&mut site, 3);
    assert_eq!(site.outcomes(), [1, 3]);
}

#[test]
fn what_producers_kept_during_an_outage_is_charged_however_long_that_was() {
    let mut site = Site::new();
    let then = site.now;
    site.impression("shown", then);
    site.click("clicked", then);
    site.stop_log_for(5 * HOUR);
    site.click("kept", then + MINUTE);
    site.wait(MINUTE);
    site.click("shown", then);
    site.impression("clicked", then);
    site.impression("kept", then + MINUTE);
    assert_eq!(site.outcomes(), [3, 0]);
}

#[test]
fn a_click_waits_the_whole_grace_for_a_slow_shipper_and_little_longer() {
    let mut site = Site::new();
    let then = site.now;
    site.click("slow", then);
    site.click("lost", then);
    site.wait(HOUR);
    site.job.crash();
    site.impression("slow", then);
    assert_eq!(site.outcomes(), [1, 0]);
    // That impression has started the other click's grace again.
    site.wait(HOUR);
    assert_eq!(site.outcomes(), [0, 0]);
    site.wait(30 * SECOND + HOUR / 20);
    assert_eq!(site.outcomes(), [0, 1]);
}

#[test]
fn an_impression_waits_the_attribution_and_the_grace_for_a_slow_tracker() {
    let mut site = Site::new();
    let then = site.now;
    site.impression("i", then);
    site.wait(10 * MINUTE + HOUR);
    site.click("i", then + SECOND);
    assert_eq!(site.outcomes(), [1, 0]);
}

#[test]
fn past_logs_that_are_loaded_file_by_file_are_all_charged() {
    let mut site = Site::new();
    for is_click in [false, true] {
        for server in ["east", "west"] {
            for n in 0..240 {
                let (id, ts) = (format!("{server}{n}"), START - 24 * HOUR + n * 30 * SECOND);
                if is_click { site.click(&id, ts + 20 * SECOND) } else { site.impression(&id, ts) }
            }
            site.wait(MINUTE);
        }
    }
    assert_eq!(site.outcomes(), [480, 0]);
}

#[test]
fn one_clock_that_is_an_hour_fast_costs_no_charge_then_or_later() {
    let mut site = Site::new();
    site.heartbeat(site.now + HOUR);
    site.impression("fast", site.now + HOUR);
    for n in 0..30 {
        let (id, ts) = (n.to_string(), site.now);
        site.impression(&id, ts);
        site.wait(5 * MINUTE);
        site.click(&id, ts + MINUTE);
        site.heartbeat(site.now + HOUR);
    }
    assert_eq!(site.outcomes(), [30, 0]);
}

#[test]
fn an_upload_that_is_retried_with_new_times_is_charged_once() {
    let mut site = Site::new();
    site.pair("i", site.now);
    site.wait(15 * MINUTE);
    site.pair("i", site.now);
    site.wait(2 * HOUR);
    assert_eq!(site.outcomes(), [1, 1]);
}

#[test]
fn a_click_that_is_stamped_in_whole_seconds_matches_an_impression_later_in_that_second() {
    let mut site = Site::new();
    site.impression("first", START + 200);
    site.click("first", START);
    site.click("second", START);
    site.impression("second", START + 999);
    assert_eq!(site.outcomes(), [2, 0]);
}

#[test]
fn old_input_that_is_sent_again_is_not_charged_again_in_either_order() {
    for lead in [0, 50 * MINUTE] {
        let mut site = Site::new();
        let ts = site.now + lead;
        ["a", "b"].iter().for_each(|id| site.pair(id, ts));
        site.wait(3 * HOUR);
        site.job.crash();
        site.pair("a", ts);
        site.click("b", ts + 1);
        site.impression("b", ts);
        site.wait(2 * HOUR);
        assert_eq!(site.outcomes(), [2, 2]);
    }
}

#[test]
fn only_an_unmatched_click_that_was_logged_over_the_grace_after_its_time_is_called_late() {
    let mut site = Site::new();
    site.click("prompt", site.now - HOUR);
    site.click("late", site.now - HOUR - 1);
    site.pair("twice", site.now - 2 * HOUR);
    site.click("twice", site.now - 2 * HOUR);
    site.wait(2 * HOUR);
    let rows = site.job.take::<Value>("unbilled");
    let late =
        Vec::from_iter(rows.iter().filter_map(|it| Some((&it["click_id"], it.get("late")?))));
    assert_eq!((rows.len(), late), (3, vec![(&json!("late"), &json!(true))]));
}

#[test]
fn a_waiting_click_holds_back_no_window_and_its_charge_gets_a_further_row() {
    let mut site = Site::new();
    let sums = |site: &mut Site| {
        let rows = site.job.take::<Value>("spend");
        ["impressions", "clicks"]
            .map(|it| rows.iter().filter_map(|row| row[it].as_u64()).sum::<u64>())
    };
    site.impression("other", START);
    site.click("i", START);
    site.wait(2 * MINUTE);
    assert_eq!(sums(&mut site), [1, 0]);
    site.impression("i", START);
    assert_eq!(sums(&mut site), [1, 1]);
}

#[test]
fn a_new_grace_applies_to_what_is_already_held() {
    let mut site = Site::new();
    let set_grace = |site: &mut Site, grace: &str| {
        site.job.upgrade_with(BILLING, &[("grace", grace)]).unwrap();
    };
    site.impression("shown", START);
    site.click("lost", START);
    site.wait(30 * MINUTE);
    set_grace(&mut site, "3h");
    site.wait(2 * HOUR);
    site.click("shown", START);
    assert_eq!(site.outcomes(), [1, 0]);
    set_grace(&mut site, "1m");
    assert_eq!(site.outcomes(), [0, 1]);
}

/// The grace ends while every producer is silent, and an operator then makes it three hours.
fn lengthen_grace_in_silence(site: &mut Site) {
    site.job.pass_age(Duration::from_hours(2));
    site.job.run();
    site.now += 2 * HOUR;
    site.job.upgrade_with(BILLING, &[("grace", "3h")]).unwrap();
    site.wait(MINUTE);
}

#[test]
fn a_click_that_had_outlived_a_shorter_grace_gets_its_row_when_the_longer_one_ends() {
    let mut site = Site::new();
    site.click("lost", site.now);
    lengthen_grace_in_silence(&mut site);
    assert_eq!(site.outcomes(), [0, 0]);
    site.job.crash();
    site.wait(59 * MINUTE + 30 * SECOND);
    assert_eq!(site.outcomes(), [0, 1]);
}

#[test]
fn a_click_that_was_only_behind_another_gets_its_row_when_a_longer_grace_ends() {
    for is_first_charged in [false, true] {
        let mut site = Site::new();
        site.click("i", START + HOUR);
        site.wait(10 * MINUTE);
        site.click("i", START);
        lengthen_grace_in_silence(&mut site);
        if is_first_charged {
            site.impression("i", START + HOUR);
        }
        (0..60).for_each(|_| site.wait(MINUTE));
        assert_eq!(site.outcomes(), if is_first_charged { [1, 1] } else { [0, 2] });
    }
}

#[test]
fn an_impression_that_had_outlived_a_shorter_grace_is_held_for_the_longer_one() {
    let mut site = Site::new();
    site.impression("shown", START);
    lengthen_grace_in_silence(&mut site);
    site.click("shown", START);
    assert_eq!(site.outcomes(), [1, 0]);
}

#[test]
fn a_longer_grace_holds_each_impression_by_its_own_age_and_not_by_that_of_an_older_one() {
    let mut site = Site::new();
    site.impression("prompt", START);
    site.wait(9 * MINUTE);
    site.impression("slow", START);
    lengthen_grace_in_silence(&mut site);
    site.wait(69 * MINUTE);
    site.click("slow", START);
    assert_eq!(site.outcomes(), [1, 0]);
}

#[test]
fn the_first_of_many_clicks_that_a_longer_grace_holds_again_is_the_one_that_is_charged() {
    let mut site = Site::new();
    site.job.upgrade_with(BILLING, &[("grace", "1m"), ("horizon", "11m")]).unwrap();
    // The others outlive their grace behind this one, and an impression then passes over them.
    site.click("i", START + HOUR);
    (0..200).for_each(|number| site.click("i", START + SECOND + number));
    site.wait(2 * MINUTE);
    site.impression("i", START);
    site.wait(15 * MINUTE);
    site.job.upgrade_with(BILLING, &[("grace", "3h")]).unwrap();
    site.impression("i", START + 6 * SECOND + 100);
    let charges = site.job.take::<Value>("charges");
    assert_eq!(Vec::from_iter(charges.iter().map(|it| &it["ts"])), [START + SECOND + 100]);
}
