//! The default grace and horizon: a day of impressions and a week of charges, of which little is in memory.

use std::time::Duration;

use serde_json::json;
use tagline_billing::{BILLING, BILLING_2};
use tagline_stream::Fullness::{Full, NearlyFull};
use tagline_stream::{Budget, JobSpec, Memory, Partitioner, Rehearsal, Sizes};

use crate::pages::Pages;
use crate::placement::{START, partitioned_by};
use crate::remembering::Exchange;

const MINUTE: i64 = 60_000;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;

fn exchange_of(job: Rehearsal) -> Exchange {
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::USUAL, 7);
    let mut exchange = Exchange { job: job.with_memory(memory), now: START };
    exchange.job.set_log_time(START);
    exchange
}

pub fn with_defaults(partitions: u32) -> Exchange {
    let spec = JobSpec { partitions: Some(partitions), ..JobSpec::default() };
    exchange_of(Rehearsal::with(BILLING, &spec).unwrap())
}

/// For so many periods of ten minutes, shows a thousand impressions in each and clicks one in ten.
fn run_for(it: &mut Exchange, periods: i64) {
    for _ in 0..periods {
        let id = |number: i64| format!("{:016x}", (it.now + number).wrapping_mul(0x9E37_79B9_7F4A));
        let records = |step| {
            Vec::from_iter((0..1000).step_by(step).map(|number| {
                let (id, ts) = (id(number), it.now - 600 * number);
                json!({"impression_id": id, "click_id": 1, "advertiser": 1, "cpc": 1, "ts": ts})
                    .to_string()
            }))
        };
        for (stream, values) in [("impressions", records(1)), ("clicks", records(10))] {
            it.job.send_batch(stream, 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
        }
        it.pass(10 * MINUTE);
        assert_eq!(it.job.take_records("charges").len(), 100);
    }
}

#[test]
fn the_archive_is_emptied_of_impressions_that_were_never_charged() {
    let mut it = with_defaults(1);
    it.show("never clicked", START);
    it.pass(DAY - 2 * MINUTE);
    assert!(it.job.archive_bytes() > 0);
    it.pass(8 * DAY);
    it.pass(HOUR);
    assert_eq!(it.job.archive_bytes(), 0);
}

#[test]
fn either_event_may_come_a_day_after_the_other_and_a_resend_is_recognised_for_a_week() {
    // Format 22 keeps no margin of charges, so nothing may be left.
    let spec = JobSpec { partitions: Some(1), ..JobSpec::default() };
    let mut it = exchange_of(Rehearsal::in_format(22, &[], BILLING, &spec).unwrap());
    play_a_week(&mut it);
    assert_eq!(it.job.archive_bytes(), 0);

    let mut it = with_defaults(1);
    play_a_week(&mut it);
    // The last charges stay until a later one is as old. The archive then has only that.
    let archived_with = |it: &mut Exchange, id| {
        assert_eq!(it.pair(id, it.now), "charged");
        it.pass(8 * DAY);
        it.pass(HOUR);
        it.job.archive_bytes()
    };
    assert_eq!(archived_with(&mut it, "last"), archived_with(&mut with_defaults(1), "last"));
}

fn play_a_week(it: &mut Exchange) {
    ["clicked late", "clicked too late"].iter().for_each(|id| it.show(id, START));
    ["shown late", "never shown"].iter().for_each(|id| it.click(id, START));
    assert_eq!(it.pair("resent", START), "charged");
    it.pass(DAY - 2 * MINUTE);
    it.job.crash();
    assert!(it.job.archive_bytes() > 0);
    it.show("shown late", START);
    ["clicked late", "clicked late", "resent"].iter().for_each(|id| it.click(id, START + 1));
    assert_eq!(it.settle(), ["charged", "charged", "duplicate", "duplicate"]);
    it.pass(DAY + HOUR);
    it.click("clicked too late", START);
    it.pass(DAY + HOUR);
    assert_eq!(it.settle(), ["not_seen", "expired"]);
    it.pass(3 * DAY);
    assert_eq!(["resent", "clicked late"].map(|id| it.pair(id, START)), ["duplicate"; 2]);
    assert_eq!(it.pair("clicked too late", START), "charged");
    it.pass(8 * DAY);
    it.pass(HOUR);
}

#[test]
fn an_impression_that_is_charged_from_the_archive_stays_charged_although_the_charge_is_forgotten() {
    let mut it = with_defaults(1);
    it.job.upgrade_with(BILLING, &[("horizon", "1m")]).unwrap();
    assert_eq!(it.pair("forgotten", START + 1), "charged");
    it.show("i", START);
    for outcome in ["charged", "duplicate", "duplicate"] {
        it.pass(5 * HOUR);
        it.click("i", START);
        assert_eq!(it.settle(), [outcome]);
    }
}

#[test]
fn an_archived_impression_counts_as_charged_once_a_repeat_with_another_time_is() {
    let mut it = with_defaults(1);
    it.show("i", START);
    it.pass(2 * HOUR);
    it.show("i", START + 9 * MINUTE);
    it.click("i", START + 15 * MINUTE);
    assert_eq!(it.settle(), ["charged"]);
    it.pass(2 * HOUR);
    it.click("i", START);
    assert_eq!(it.settle(), ["duplicate"]);
}

#[test]
fn eight_times_the_hold_takes_hardly_more_memory_and_nothing_is_logged_again() {
    let mut it = with_defaults(1);
    let mut measure = |periods| {
        let before = it.job.changelog_bytes_written();
        run_for(&mut it, periods);
        let written = (it.job.changelog_bytes_written() - before) / periods as u64;
        it.job.crash();
        [it.job.memory_bytes(), written]
    };
    let (first, later) = (measure(10), measure(70));
    assert!(
        first.iter().zip(later).all(|(first, later)| 5 * later < 6 * first),
        "{first:?} {later:?}"
    );
    assert!(it.job.changelog_bytes() < it.job.archive_bytes() / 3);
    assert!(
        (70_000 * 20..80_000 * 35).contains(&it.job.archive_bytes()),
        "{}",
        it.job.archive_bytes()
    );
}

#[test]
fn archives_follow_their_ids_through_rescales_and_are_trimmed_in_the_old_tags() {
    let mut it = with_defaults(2);
    let ids = Vec::from_iter((0..300).map(|id| id.to_string()));
    ids.iter().for_each(|id| it.show(id, START));
    for (round, partitioner) in
        [None, Some(Partitioner::Crc32), Some(Partitioner::Murmur2), None].into_iter().enumerate()
    {
        it.pass(2 * HOUR);
        match partitioner {
            Some(partitioner) => _ = it.job.rescale_with(&partitioned_by(partitioner)).unwrap(),
            None => _ = it.job.rescale(2 + round as u32).unwrap(),
        }
        it.pass(2 * HOUR);
        ids[..60 * (round + 1)].iter().for_each(|id| it.click(id, START));
        assert_eq!(it.settle(), [vec!["charged"; 60], vec!["duplicate"; 60 * round]].concat());
    }
    it.pass(2 * HOUR);
    let bytes = it.job.archive_bytes();
    it.pass(DAY + HOUR);
    it.pass(MINUTE);
    assert!(
        (1..bytes / 2).contains(&it.job.archive_bytes()),
        "{bytes}, {}",
        it.job.archive_bytes()
    );
}

#[test]
fn archived_entries_keep_their_age_in_a_repartitioning_and_so_can_still_be_given_up() {
    for is_short_of_room in [false, true] {
        let mut it = with_defaults(2);
        let ids = Vec::from_iter((0..100).map(|id| id.to_string()));
        ids.iter().for_each(|id| it.show(id, START));
        it.pass(20 * HOUR);
        it.job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
        it.pass(MINUTE);
        ids[..50].iter().for_each(|id| it.click(id, START));
        assert_eq!(it.settle(), ["charged"; 50]);
        match is_short_of_room {
            true => (0..20).for_each(|_| it.job.announce_shortage(Full)),
            false => it.pass(6 * HOUR),
        }
        it.job.run();
        ids[50..].iter().for_each(|id| it.click(id, START));
        it.pass(2 * DAY);
        assert_eq!(it.settle(), ["expired"; 50]);
    }
}

#[test]
fn full_disks_cost_old_impressions_and_clicks_before_charges_and_nothing_of_the_last_hour() {
    let mut it = with_defaults(1);
    assert_eq!(it.pair("charged", START), "charged");
    it.show("old", START);
    it.click("old orphan", START);
    run_for(&mut it, 30);
    let (young, bytes) = (it.now, it.job.archive_bytes());
    it.show("young", young);
    it.click("young orphan", young);
    it.pass(HOUR - MINUTE);
    let notify = |it: &mut Exchange, fullness, notices| {
        (0..notices).for_each(|_| it.job.announce_shortage(fullness));
        it.job.run();
        it.job.crash();
    };
    notify(&mut it, NearlyFull, 12);
    it.click("old", START);
    assert_eq!(it.settle(), ["not_seen"]);
    assert_eq!(it.pair("charged", START), "duplicate");
    assert!(it.job.archive_bytes() < bytes * 3 / 4);
    notify(&mut it, Full, 50);
    it.show("young orphan", young);
    it.click("young", young);
    assert_eq!(it.settle(), ["charged", "charged"]);
    assert!(it.job.archive_bytes() < bytes / 20, "{bytes}, {}", it.job.archive_bytes());
}

#[test]
fn a_job_of_version_2_keeps_its_hour_until_it_is_told_otherwise() {
    // Impressions are kept beyond that hour as far as the horizon allows, so only a lone click shows it by default.
    for (params, expected) in [
        (&[][..], &["charged", "duplicate", "not_seen"][..]),
        (&[("horizon", "70m")], &["expired"; 3]),
        (&[("grace", "auto")], &["charged", "duplicate"]),
    ] {
        let mut it = exchange_of(Rehearsal::new(BILLING_2));
        it.show("unclicked", START);
        assert_eq!(it.pair("charged", START), "charged");
        it.job.upgrade_with(BILLING, params).unwrap();
        it.job.upgrade_with(BILLING, &[("lateness", "1s")]).unwrap();
        it.pass(3 * HOUR);
        it.show("charged", START);
        ["unclicked", "charged", "lone"].iter().for_each(|id| it.click(id, START));
        it.pass(2 * HOUR);
        assert_eq!(it.settle(), expected, "{params:?}");
    }
}

#[test]
fn waiting_clicks_take_little_memory_and_a_takeover_reads_few_of_them() {
    const CLICKS: u64 = 100_000;
    let mut it = with_defaults(1);
    for thousands in 0..CLICKS / 1000 {
        let click = |number| json!({"impression_id": 1000 * thousands + number, "click_id": 1, "ts": START});
        let values = Vec::from_iter((0..1000).map(|number| click(number).to_string()));
        it.job.send_batch("clicks", 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
        it.job.pass_age(Duration::from_secs(1));
        it.job.run();
    }
    assert!(it.job.memory_bytes() < 40 * CLICKS, "{}", it.job.memory_bytes());
    it.job.crash();
    let (restored, all) = (it.job.restored_bytes(), it.job.changelog_bytes() as u64);
    assert!(restored < all / 4, "{restored} of {all}");
    it.show("77", START);
    assert_eq!(it.settle(), ["charged"]);
    it.pass(DAY + HOUR);
    assert_eq!(it.job.take_records("unbilled").len() as u64, CLICKS - 1);
    let largest = it.job.stored().map(|slice| slice.data.len()).max();
    assert!(largest < Some(1 << 20), "{largest:?}");
}

#[test]
fn a_click_finds_an_archived_impression_although_the_index_has_another_with_its_id() {
    let mut it = with_defaults(1);
    for ts in [START, START + 2 * HOUR] {
        it.show("i", ts);
        it.pass(2 * HOUR);
    }
    it.show("i", START + 4 * HOUR);
    for outcome in ["charged", "duplicate"] {
        (0..3).for_each(|number| it.click("i", START + 2 * HOUR * number));
        assert_eq!(it.settle(), [outcome; 3]);
    }
}

#[test]
fn a_repeat_in_the_index_counts_as_charged_once_the_archived_impression_is() {
    let mut it = with_defaults(1);
    it.show("i", START);
    it.pass(2 * HOUR);
    it.show("i", START + 9 * MINUTE);
    it.click("i", START);
    assert_eq!(it.settle(), ["charged"]);
    it.pass(20 * MINUTE);
    it.click("i", START + 15 * MINUTE);
    assert_eq!(it.settle(), ["duplicate"]);
}

#[test]
fn a_move_charges_nothing_twice_before_the_cluster_has_format_23() {
    let spec = JobSpec { partitions: Some(2), ..JobSpec::default() };
    let mut it = exchange_of(Rehearsal::in_format(22, &[], BILLING, &spec).unwrap());
    let ids = Vec::from_iter((0..50).map(|id| id.to_string()));
    for (ts, outcomes) in
        [(START, ["charged", "duplicate"]), (START + 5 * HOUR, ["charged", "duplicate"])]
    {
        ids.iter().for_each(|id| it.show(id, ts));
        it.pass(2 * HOUR);
        for (partitioner, outcome) in
            [Partitioner::Crc32, Partitioner::Murmur2].into_iter().zip(outcomes)
        {
            it.job.rescale_with(&partitioned_by(partitioner)).unwrap();
            it.job.run();
            ids.iter().for_each(|id| it.click(id, ts));
            assert_eq!(it.settle(), [outcome; 50]);
            it.pass(89 * MINUTE);
        }
    }
}

#[test]
fn a_click_whose_impression_was_refused_for_an_archived_one_has_expired() {
    let mut it = with_defaults(1);
    it.job.upgrade_with(BILLING, &[("horizon", "10m")]).unwrap();
    assert_eq!(it.pair("forgotten", START), "charged");
    it.pass(2 * HOUR);
    it.show("stalled", START);
    it.click("stalled", START);
    let answer: serde_json::Value = it.job.ask("impressions", "stalled").unwrap().unwrap();
    assert_eq!(answer["waiting"][0]["cause"], "expired");
    assert_eq!(answer["reach"]["dropped_through"], START);
}

#[test]
fn moved_clicks_keep_to_a_grace_that_is_then_shortened() {
    let mut it = with_defaults(2);
    it.pass(1_000);
    (0..50).for_each(|id| it.click(&format!("lone {id}"), START));
    (0..50).for_each(|id| it.show(&id.to_string(), START));
    it.job.rescale_with(&partitioned_by(Partitioner::Crc32)).unwrap();
    it.job.run();
    it.job.upgrade_with(BILLING, &[("grace", "1s")]).unwrap();
    it.pass(20_000);
    assert_eq!(it.job.take_records("unbilled").len(), 50);
}

fn with_short_grace(horizon: &str) -> Exchange {
    let mut it = with_defaults(1);
    it.job
        .upgrade_with(BILLING, &[("attribution", "5s"), ("grace", "5s"), ("horizon", horizon)])
        .unwrap();
    it
}

#[test]
fn beyond_an_explicit_grace_an_impression_is_kept_for_a_day_or_the_horizon() {
    for (horizon, kept) in [("7days", DAY), ("2h", 2 * HOUR), ("1m", MINUTE)] {
        let mut it = with_short_grace(horizon);
        ["in time", "too late"].iter().for_each(|id| it.show(id, START));
        it.pass(kept - 1);
        it.job.crash();
        assert_eq!(it.job.archive_bytes() > 0, kept > HOUR);
        it.click("in time", START);
        it.pass(kept / 8);
        it.click("too late", START);
        assert_eq!(it.settle(), ["charged", "expired"], "horizon {horizon}");
    }
}

#[test]
fn full_disks_cost_the_impressions_beyond_an_explicit_grace_before_any_charge() {
    let mut it = with_short_grace("7days");
    it.show("old", START);
    assert_eq!(it.pair("charged", START), "charged");
    it.pass(HOUR);
    it.job.announce_shortage(Full);
    it.click("old", START);
    assert_eq!(it.settle(), ["expired"]);
    assert_eq!(it.pair("charged", START), "duplicate");
}

#[test]
fn the_first_of_two_impressions_stays_while_a_silent_partition_holds_it_beyond_an_explicit_grace() {
    let mut it = with_short_grace("7days");
    it.show("i", START);
    it.job.run();
    it.job.pass_age(Duration::from_hours(2));
    it.show("i", START + 1_000);
    it.click("i", START + 6_000);
    assert_eq!(it.settle(), ["outside_attribution"]);
}
