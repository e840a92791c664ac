//! What billing gives up when the log is short of room. Its promised hold is 30 s here.

use std::time::Duration;

use tagline_billing::BILLING;
use tagline_metadata::{Need, RoomNotice};
use tagline_stream::Fullness::{self, Full, NearlyFull};
use tagline_stream::{Budget, Memory, RescaleSpec, Sizes};

use crate::pages::Pages;
use crate::placement::START;
use crate::remembering::Exchange;

const SECOND: i64 = 1_000;

fn exchange(when_full: &str) -> Exchange {
    let mut exchange = Exchange::new(BILLING, 1);
    exchange.job.upgrade_with(BILLING, &[("when-full", when_full)]).unwrap();
    exchange
}

fn notify(exchange: &mut Exchange, fullness: Fullness, notices: usize) {
    for _ in 0..notices {
        exchange.job.run();
        exchange.job.announce_shortage(fullness);
        exchange.job.run();
    }
}

/// Sends one notice for each of these times, which must cost just the impression beyond the grace that has it.
fn give_up_impressions(exchange: &mut Exchange, fullness: Fullness, times: &[i64]) {
    for &ts in times {
        notify(exchange, fullness, 1);
        let answer: serde_json::Value = exchange.job.ask("impressions", "any").unwrap().unwrap();
        let reach = serde_json::json!({"dropped_through": ts, "forgotten_through": null});
        assert_eq!(answer["reach"], reach);
    }
}

/// Shows three impressions, five seconds apart. Gives their ids and times.
fn show_three(exchange: &mut Exchange) -> [(&'static str, i64); 3] {
    ["a", "b", "c"].map(|id| {
        exchange.pass(5 * SECOND);
        exchange.show(id, exchange.now);
        (id, exchange.now)
    })
}

#[test]
fn nearly_full_disks_cost_the_oldest_charges_first_and_none_is_made_twice() {
    let mut exchange = exchange("refuse");
    let pairs = ["a", "b"].map(|id| (id, exchange.now, exchange.pair(id, exchange.now)));
    give_up_impressions(&mut exchange, NearlyFull, &[pairs[0].1, pairs[1].1]);
    notify(&mut exchange, NearlyFull, 1);
    let again = pairs.map(|(id, ts, first)| [first, exchange.pair(id, ts)]);
    assert_eq!(again, [["charged", "expired"], ["charged", "duplicate"]]);
}

#[test]
fn by_default_full_disks_cost_nothing_that_was_promised() {
    let mut exchange = exchange("refuse");
    let shown = show_three(&mut exchange);
    exchange.click("waiting", START);
    exchange.click("a", shown[0].1);
    notify(&mut exchange, Full, 50);
    exchange.show("waiting", START);
    shown.into_iter().for_each(|(id, ts)| exchange.click(id, ts));
    assert_eq!(exchange.settle(), ["charged", "charged", "charged", "charged", "duplicate"]);
    assert_eq!(exchange.pair("a", shown[0].1), "duplicate");
}

#[test]
fn under_shorten_nothing_promised_goes_while_producers_are_still_served() {
    let mut exchange = exchange("shorten");
    let shown = show_three(&mut exchange);
    notify(&mut exchange, NearlyFull, 50);
    shown.into_iter().for_each(|(id, ts)| exchange.click(id, ts));
    assert_eq!(exchange.settle(), ["charged"; 3]);
}

#[test]
fn under_shorten_each_notice_of_full_disks_drops_only_the_oldest_impressions() {
    for notices in 1..=3 {
        let mut exchange = exchange("shorten");
        let shown = show_three(&mut exchange);
        notify(&mut exchange, Full, notices);
        exchange.job.crash();
        shown.into_iter().for_each(|(id, ts)| exchange.click(id, ts));
        let expected = [vec!["charged"; 3 - notices], vec!["expired"; notices]].concat();
        assert_eq!(exchange.settle(), expected);
    }
}

#[test]
fn under_shorten_unpromised_charges_go_before_any_impression() {
    let mut exchange = exchange("shorten");
    assert_eq!(exchange.pair("old", START), "charged");
    let [(id, ts), ..] = show_three(&mut exchange);
    give_up_impressions(&mut exchange, Full, &[START]);
    notify(&mut exchange, Full, 1);
    exchange.click(id, ts);
    assert_eq!(exchange.settle(), ["charged"]);
    assert_eq!(exchange.pair("old", START), "expired");
}

#[test]
fn under_shorten_a_pair_that_is_dropped_while_young_is_not_charged_again() {
    for notices in 0..4 {
        let mut exchange = exchange("shorten");
        let shown = show_three(&mut exchange);
        shown.into_iter().for_each(|(id, ts)| exchange.click(id, ts));
        notify(&mut exchange, Full, notices);
        for (id, ts) in shown {
            exchange.show(id, ts);
            exchange.click(id, ts);
        }
        exchange.show("new", exchange.now + 1);
        exchange.click("new", exchange.now + 1);
        let charges = exchange.settle().into_iter().filter(|it| it == "charged").count();
        assert_eq!(charges, 4, "after {notices} notices");
    }
}

/// Full disks have cost a charge of `START`, and then these impressions that were never clicked.
fn after_shortening(unclicked: &[i64]) -> Exchange {
    let mut exchange = exchange("shorten");
    exchange.show("charged", START);
    exchange.click("charged", START);
    exchange.pass(4 * SECOND);
    unclicked.iter().for_each(|&ts| exchange.show(&ts.to_string(), ts));
    notify(&mut exchange, Full, 50);
    exchange.job.crash();
    assert_eq!(exchange.settle(), ["charged"]);
    exchange
}

#[test]
fn under_shorten_a_later_copy_of_a_dropped_pair_is_not_charged_again() {
    for unclicked in [&[][..], &[START + 4 * SECOND]] {
        for later_by in [0, 1, 5 * SECOND, 25 * SECOND] {
            let outcome = after_shortening(unclicked).pair("charged", START + later_by);
            assert_eq!(outcome, if later_by == 0 { "expired" } else { "duplicate" });
        }
    }
}

#[test]
fn under_shorten_no_impression_is_refused_that_is_later_than_every_forgotten_charge() {
    assert_eq!(after_shortening(&[START + 4 * SECOND]).pair("new", START + 1), "charged");
}

/// Fills the state with charges, all of one moment, and has full disks cost whatever they can.
fn after_shortening_many_charges() -> Exchange {
    let mut exchange = exchange("shorten");
    for id in (0..15_000).map(|it| format!("{it:0400}")) {
        exchange.show(&id, START);
        exchange.click(&id, START);
    }
    assert_eq!(exchange.job.take_records("charges").len(), 15_000);
    exchange.pass(SECOND);
    notify(&mut exchange, Full, 50);
    exchange
}

#[test]
fn under_shorten_even_the_latest_charges_go_if_they_are_what_takes_the_room() {
    let mut exchange = after_shortening_many_charges();
    assert!(exchange.job.changelog_bytes() < 100_000, "{}", exchange.job.changelog_bytes());
    assert_eq!(exchange.pair(&format!("{:0400}", 1), START), "expired");
    assert_eq!(exchange.pair("new", START + 25 * SECOND + 1), "charged");
}

#[test]
fn whatever_may_be_a_copy_of_one_of_those_is_refused_also_after_a_move() {
    let mut exchange = after_shortening_many_charges();
    for partitions in [2, 5] {
        exchange.job.crash();
        for (id, later_by) in [(1, 1), (2, 5 * SECOND), (3, 25 * SECOND)] {
            assert_eq!(exchange.pair(&format!("{id:0400}"), START + later_by), "expired");
        }
        let spec = RescaleSpec { input_partitions: Some(partitions), ..RescaleSpec::default() };
        exchange.job.rescale_with(&spec).unwrap();
        exchange.job.run();
    }
}

#[test]
#[should_panic(expected = "a sound impression was refused")]
fn known_issue_new_impressions_are_refused_with_those_copies() {
    let outcome = after_shortening_many_charges().pair("new", START + 1);
    assert!(outcome == "charged", "a sound impression was refused");
}

#[test]
fn under_shorten_the_oldest_waiting_clicks_are_settled_although_no_watermark_has_passed_them() {
    let mut exchange = exchange("shorten");
    let ts = START + 60 * SECOND;
    (0..1000).for_each(|_| exchange.click("bot", ts));
    exchange.pass(3 * SECOND);
    exchange.click("young", ts);
    exchange.job.run();
    exchange.job.announce_shortage(Full);
    for _ in 0..3 {
        exchange.job.step();
        exchange.job.crash();
    }
    exchange.job.run();
    let rows = exchange.job.take::<serde_json::Value>("unbilled");
    assert_eq!(rows.len(), 1000);
    assert!(rows.iter().all(|it| it["impression_id"] == "bot" && it["cause"] == "expired"));
    exchange.show("young", ts);
    assert_eq!(exchange.settle(), ["charged"]);
}

#[test]
fn settled_clicks_free_their_share_of_the_changelog() {
    let mut exchange = exchange("shorten");
    let sizes = Sizes { decoded_bytes: 10_000, ..Sizes::USUAL };
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), sizes, 7);
    exchange.job = exchange.job.with_memory(memory);
    for second in 0..8 {
        (0..1000).for_each(|it| exchange.click(&format!("{second}-{it:0200}"), exchange.now));
        exchange.pass(SECOND);
    }
    let before = exchange.job.changelog_bytes();
    notify(&mut exchange, Full, 2);
    notify(&mut exchange, NearlyFull, 10);
    exchange.pass(SECOND);
    assert_eq!(exchange.job.take::<serde_json::Value>("unbilled").len(), 2000);
    let after = exchange.job.changelog_bytes();
    assert!(after < before, "{before} bytes became {after}");
}

#[test]
fn a_task_that_a_rescale_adds_gives_up_nothing_for_a_shortage_that_is_over() {
    let mut exchange = exchange("shorten");
    notify(&mut exchange, Full, 5);
    exchange.pass(SECOND);
    let ids = Vec::from_iter((0..100).map(|id| id.to_string()));
    ids.iter().for_each(|id| exchange.click(id, START));
    exchange.pass(SECOND);
    let spec = RescaleSpec { tasks: Some(5), input_partitions: Some(4), ..RescaleSpec::default() };
    exchange.job.rescale_with(&spec).unwrap();
    for _ in 0..200 {
        exchange.job.step();
        exchange.job.crash();
    }
    exchange.job.run();
    ids.iter().for_each(|id| exchange.show(id, START));
    assert_eq!(exchange.settle(), ["charged"; 100]);
}

/// Logs 50 notices like this one.
fn repeat(exchange: &mut Exchange, notice: RoomNotice) {
    for _ in 0..50 {
        exchange.job.log_tick(Duration::ZERO, notice.clone().into());
        exchange.job.run();
    }
}

#[test]
fn a_task_gives_up_nothing_for_notices_that_do_not_name_it() {
    let mut exchange = exchange("shorten");
    let shown = show_three(&mut exchange);
    let for_all = RoomNotice::for_all(Full, Default::default());
    repeat(&mut exchange, RoomNotice { tasks: Some(Vec::new()), is_roll_call: true, ..for_all });
    shown.into_iter().for_each(|(id, ts)| exchange.click(id, ts));
    assert_eq!(exchange.settle(), ["charged"; 3]);
}

#[test]
fn one_nearly_full_replica_costs_only_the_impressions_beyond_the_grace() {
    let mut exchange = exchange("shorten");
    exchange.show("old", START);
    assert_eq!(exchange.pair("charged", START), "charged");
    let shown = show_three(&mut exchange);
    let (mut notice, tasks) =
        (RoomNotice::for_all(Full, Default::default()), exchange.job.holders());
    (notice.need, notice.tasks) = (Need::OneVoter, Some(tasks));
    repeat(&mut exchange, notice);
    shown.into_iter().for_each(|(id, ts)| exchange.click(id, ts));
    exchange.click("old", START);
    assert_eq!(exchange.settle(), ["charged", "charged", "charged", "expired"]);
    assert_eq!(
        [exchange.pair("old", START), exchange.pair("charged", START)],
        ["charged", "duplicate"]
    );
}
