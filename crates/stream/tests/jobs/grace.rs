//! No producer's time takes state away from another's events, and state still goes in the end.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{
    Budget, Expiring, Job, Keyed, Memory, Out, Process, Rehearsal, Sink, Sizes, Source, Time,
};

use crate::rehearse;
use crate::state::Pages;

/// A key and a time.
type Event = (u32, Time);

const MINUTE: Duration = Duration::from_secs(60);
const MINUTE_MS: Time = 60_000;
const LIFE_MS: Time = 10 * MINUTE_MS;

fn read(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    job.read(Source::json(stream).timed_by(|event: &Event| event.1)).key_by(|event| event.0)
}

/// Passes on each key unless it was seen within this many milliseconds.
struct FirstSeen(Expiring<u32, ()>, Time);

impl Process for FirstSeen {
    type Key = u32;
    type In = Event;
    type Out = u32;

    fn on_event(&mut self, key: &u32, (_, time): Event, out: &mut Out<'_, u32>) {
        if self.0.get(key).is_none() {
            self.0.insert(key, &(), time + self.1);
            out.emit(*key);
        }
    }

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.0.prefetch(key);
    }
}

fn first_seen<const LIFE_MS: Time>(job: &mut Job) {
    let firsts = read(job, "in").process(|it| FirstSeen(it.expiring("seen").on_demand(), LIFE_MS));
    firsts.write(Sink::json("out"));
}

fn pairs(job: &mut Job) {
    read(job, "left").interval_join("j", read(job, "right"), 0..=LIFE_MS).write(Sink::json("out"));
}

fn tiny(job: Rehearsal) -> Rehearsal {
    let sizes = Sizes { block_bytes: 256, fingerprint_bits: 12, ..Sizes::TINY };
    job.with_memory(Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), sizes, 7))
}

fn firsts(job: &mut Rehearsal, events: &[Event]) -> Vec<u32> {
    events.iter().for_each(|event| job.send("in", "", event));
    job.take("out")
}

/// Lets age pass a minute at a time, with a takeover after each.
fn wait(job: &mut Rehearsal, minutes: u32) {
    for _ in 0..minutes {
        job.pass_age(MINUTE);
        job.run();
        job.crash();
    }
}

#[test]
fn an_entry_that_the_watermark_has_passed_is_seen_only_by_events_within_its_expiry() {
    let mut job = rehearse(first_seen::<LIFE_MS>, 1, 2);
    assert_eq!(
        firsts(&mut job, &[(1, 0), (2, 0), (3, 0), (9, 6 * LIFE_MS), (4, 0)]),
        [1, 2, 3, 9, 4]
    );
    wait(&mut job, 59);
    assert_eq!(firsts(&mut job, &[(1, LIFE_MS), (2, LIFE_MS + 1), (4, 5)]), [2]);
    wait(&mut job, 11);
    assert_eq!(firsts(&mut job, &[(3, 0), (9, 6 * LIFE_MS)]), [3]);
}

#[test]
fn an_entry_that_is_older_than_the_grace_still_gets_it_when_the_watermark_passes() {
    const LONG_MS: Time = 180 * MINUTE_MS;
    let mut job = rehearse(first_seen::<LONG_MS>, 1, 2);
    assert_eq!(firsts(&mut job, &[(1, 0)]), [1]);
    wait(&mut job, 181);
    assert_eq!(firsts(&mut job, &[(9, LONG_MS + MINUTE_MS)]), [9]);
    wait(&mut job, 59);
    assert_eq!(firsts(&mut job, &[(1, LONG_MS)]), [0; 0]);
}

#[test]
fn with_no_grace_the_watermark_alone_lets_an_entry_go() {
    let define = |job: &mut Job| {
        first_seen::<LIFE_MS>(job);
        job.grace(Duration::ZERO);
    };
    assert_eq!(firsts(&mut rehearse(define, 1, 2), &[(1, 0), (9, 2 * LIFE_MS), (1, 0)]), [1, 9, 1]);
}

#[test]
fn an_interval_join_pairs_the_events_of_producers_that_are_behind_and_its_state_levels_off() {
    for (partitions, tasks) in [(1, 2), (3, 6)] {
        let mut job = tiny(rehearse(pairs, partitions, tasks));
        let (mut rng, mut sent) = (SmallRng::seed_from_u64(3), [Vec::new(), Vec::new()]);
        let mut sizes = Vec::new();
        for minute in 0..400 {
            for _ in 0..20 {
                let behind = [0, 0, 1, 20, 55][rng.random_range(0..5)];
                let time = (minute - behind) * MINUTE_MS - rng.random_range(0..MINUTE_MS);
                let (side, event) = (rng.random_range(0..2), (rng.random_range(0..200), time));
                job.send(["left", "right"][side], &time.to_string(), &event);
                sent[side].push(event);
                match rng.random_range(0..100) {
                    0 => job.crash(),
                    1..20 => _ = job.step(),
                    _ => {}
                }
            }
            job.pass_age(MINUTE);
            job.run();
            sizes.push(job.state_bytes());
        }
        let all = sent[0].iter().flat_map(|&left| sent[1].iter().map(move |&right| (left, right)));
        let is_pair = |(l, r): &(Event, Event)| l.0 == r.0 && (0..=LIFE_MS).contains(&(r.1 - l.1));
        let (mut expected, mut found) =
            (Vec::from_iter(all.filter(is_pair)), job.take::<(Event, Event)>("out"));
        expected.sort_unstable();
        found.sort_unstable();
        assert!(found == expected, "{} pairs of {}", found.len(), expected.len());
        assert!(sizes[399] < sizes[150] * 3 / 2, "{sizes:?}");
    }
}

#[test]
fn a_backlog_whose_partitions_are_read_unevenly_loses_no_pair() {
    let mut job = tiny(rehearse(pairs, 2, 4));
    let mut send = |stream, partition, events: &[Event], minutes| {
        let values = Vec::from_iter(events.iter().map(|it| serde_json::to_vec(it).unwrap()));
        job.send_batch(stream, partition, values.iter().map(|it| (None, Some(&it[..]))));
        job.pass_age(minutes * MINUTE);
    };
    for key in 0..20 {
        let time = Time::from(key) * 50 * MINUTE_MS;
        send("left", 0, &[(key, time), (99, time + 50 * MINUTE_MS)], 0);
        send("left", 1, &[(99, time + 50 * MINUTE_MS)], 0);
        send("right", 0, &[(98, time + 50 * MINUTE_MS)], 0);
        send("right", 1, &Vec::from_iter((100..2_000).map(|it| (it, time + 50 * MINUTE_MS))), 50);
        send("right", 1, &[(key, time + 1)], 0);
    }
    assert_eq!(job.take::<(Event, Event)>("out").len(), 20);
}

/// Passes on each key once. An event is a key, a time, and the time at which it was logged.
struct Once(Expiring<u32, ()>);

impl Process for Once {
    type Key = u32;
    type In = (u32, Time, Time);
    type Out = u32;

    fn on_event(&mut self, key: &u32, (_, time, logged): Self::In, out: &mut Out<'_, u32>) {
        if time + LIFE_MS > self.0.floor() && self.0.get_held(key).is_none() {
            self.0.insert_capped(key, &(), time + LIFE_MS, logged + LIFE_MS);
            out.emit(*key);
        }
    }

    fn prefetch(&mut self, key: &u32, _: &Self::In) {
        self.0.prefetch(key);
    }
}

fn once(job: &mut Job) {
    let events = job.read(Source::json("in").timed_by(|event: &(u32, Time, Time)| event.1));
    let keyed = events.key_by(|event| event.0).already_partitioned();
    let firsts = keyed.process(|state| Once(state.expiring_once("seen", 10 * MINUTE).on_demand()));
    firsts.write(Sink::json("out"));
}

#[test]
fn a_floor_refuses_all_that_comes_again_and_nothing_new_whatever_the_clocks() {
    for leads in [&[0][..], &[1], &[0, 0, 0, 55], &[-50, 0, 2], &[0, 0, 0, 0, 0, 0, 0, 100_000]] {
        let mut job = tiny(rehearse(once, 1, 1));
        let (mut rng, mut sent, mut sizes) = (SmallRng::seed_from_u64(4), Vec::new(), Vec::new());
        for key in 0..6_000 {
            let logged = Time::from(key) * MINUTE_MS / 10;
            sent.push((key, logged + leads[rng.random_range(0..leads.len())] * MINUTE_MS, logged));
            job.send("in", "", &sent[key as usize]);
            job.send("in", "", &sent[rng.random_range(0..sent.len())]);
            if key % 10 == 9 {
                job.pass_age(MINUTE);
                job.run();
                sizes.push(job.state_bytes());
            } else if rng.random_ratio(1, 100) {
                job.step();
                job.crash();
            }
        }
        assert!(job.take::<u32>("out").into_iter().eq(0..6_000), "{leads:?}");
        assert!(sizes[599] < 2 * sizes[199], "{leads:?}: {sizes:?}");
    }
}

#[test]
fn a_floor_stays_below_an_old_entry_that_the_watermark_has_not_passed() {
    let mut job = rehearse(once, 1, 1);
    job.send("in", "", &(1, 3 * LIFE_MS, 3 * LIFE_MS));
    wait(&mut job, 100);
    job.send("in", "", &(2, 0, 13 * LIFE_MS));
    assert_eq!(job.take::<u32>("out"), [1, 2]);
}
