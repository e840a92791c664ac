use rustc_hash::FxHashSet;

use super::*;
use crate::load::{Encoder, Mess, Params};

fn script(seed: u64, mess: Mess) -> Script {
    let [duration, attribution, grace] = [20, 10, 3].map(Duration::from_secs);
    let params = Params { attribution, grace, ..Params::BENCHMARK };
    let load = Load { rate: 10_000, duration, seed, params, mess };
    Script::new(load, [3, 4, 4, 2, 0], 1_800_000_000_000)
}

fn events(mut script: Script, stream: Stream) -> Vec<Event> {
    let mut events = Vec::new();
    for beat in 0..=script.last_beat() {
        script.play(beat, stream, |_, event| events.push(*event));
    }
    events
}

#[test]
fn the_standard_load_has_the_contracts_mix_and_skew() {
    let count = |stream, wanted: fn(&Event) -> bool| {
        events(script(1, Mess::default()), stream).into_iter().filter(wanted).count()
    };
    assert_eq!(count(Stream::Bids, |it| matches!(it, Event::Bid { .. })), 140_000);
    assert_eq!(count(Stream::Impressions, |it| matches!(it, Event::Impression(_))), 56_000);
    assert_eq!(count(Stream::Clicks, |it| matches!(it, Event::Click(_))), 4_000);
    assert_eq!(count(Stream::Budgets, |it| matches!(it, Event::Budget { .. })), 2_000);
    let top = count(Stream::Bids, |it| matches!(it, Event::Bid { advertiser: 0, .. }));
    assert!((20_500..22_500).contains(&top), "the top advertiser has 15%, not {top}");
}

#[test]
fn each_standard_click_matches_an_impression_of_its_own() {
    let mut clicked = FxHashSet::default();
    for event in events(script(2, Mess::default()), Stream::Clicks) {
        if let Event::Click(Click { ts, impression, impression_id, .. }) = event {
            assert!((0..=10_000).contains(&(ts - impression.unwrap().ts)));
            assert!(clicked.insert(impression_id));
        }
    }
}

#[test]
fn a_seed_decides_every_byte() {
    let bytes = |seed| {
        let (script, mut encoder, mut bytes) =
            (script(seed, Mess::SOME), Encoder::new(&Habits::PLAIN), vec![]);
        for event in Stream::INPUTS.into_iter().flat_map(|it| events(script.clone(), it)) {
            bytes.extend(encoder.encode(&event, script.advertisers()).1.unwrap_or_default());
        }
        bytes.into_iter().collect::<Vec<u8>>()
    };
    assert!(bytes(3) == bytes(3) && bytes(3) != bytes(4));
}

#[test]
fn an_earlier_end_changes_no_click_that_was_sent_before_it_was_decided() {
    let (planned, decided_at) = (script(5, Mess::SOME), Duration::from_secs(4));
    let mut shortened = planned.clone();
    shortened.end_at(decided_at + planned.foresight());
    for beat in (0..).take_while(|&beat| planned.due(beat) <= decided_at) {
        let [before, after] = [&planned, &shortened].map(|script| script.click(beat));
        let facts = |it: Click| (it.impression_id.0, it.ts, it.impression.is_some());
        assert_eq!(facts(before), facts(after));
    }
}

#[test]
fn a_misplacing_load_puts_no_event_in_its_own_partition() {
    let script = script(6, Mess { misplace: true, ..Mess::default() });
    for (beat, stream) in (0..500).zip([Stream::Impressions, Stream::Clicks].into_iter().cycle()) {
        script.clone().play(beat, stream, |partition, event| match event {
            Event::Impression(it) => assert_ne!(partition, script.own_partition(it.id)),
            Event::Click(it) => assert_ne!(partition, script.own_partition(it.impression_id)),
            _ => {}
        });
    }
}
