//! A rescale changes no result, whatever kinds of state the job has, and copies no large state.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tagline_stream::{
    Budget, Definition, Expiring, Job, JobSpec, Memory, Out, Process, Queues, Rehearsal, Sink,
    Sizes, Source, Time, Timers,
};

use crate::rehearse;

const PARTITIONS: u32 = 3;
const OUTPUTS: [&str; 6] = ["counts", "delayed", "pairs", "windows", "sessions", "totals"];

#[derive(Clone, Serialize, Deserialize)]
struct Event {
    key: u32,
    time: Time,
}

/// Gives out each event a second later, with the time of the one before it if that is recent.
struct Delay {
    waiting: Queues<u32, Time>,
    /// Not under the key of the events, which no rescale may assume.
    recent: Expiring<String, Time>,
    timers: Timers<u32>,
}

impl Process for Delay {
    type Key = u32;
    type In = Event;
    type Out = (u32, Time, Option<Time>);

    fn on_event(&mut self, key: &u32, event: Event, _: &mut Out<'_, Self::Out>) {
        self.waiting.push(key, event.time);
        self.timers.set(key, event.time + 1000);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Self::Out>) {
        let (name, time) = (format!("key {key}"), self.waiting.pop_if(key, |_| true).unwrap());
        let before = self.recent.get(&name).map(|(time, _)| time);
        out.emit((*key, time, before.filter(|before| time - before < 2000)));
        self.recent.insert(&name, &time, time + 4000);
    }
}

/// Three stages, with every kind of state after a shuffle.
fn everything(job: &mut Job) {
    let events = job.read(Source::json("in").timed_by(|event: &Event| event.time));
    let (events, counted) = events.branch(Event::clone);
    let (events, paired) = events.branch(Event::clone);
    let (events, windowed) = events.branch(|event| event.key % 7);
    let (events, in_sessions) = events.branch(|event| event.key);

    let count = |count: &mut u64, event: Event, out: &mut Out<'_, _>| {
        *count += 1;
        out.emit((event.key, *count, event.time));
    };
    let counts = counted.key_by(|event| event.key).ahead().scan("counts", count);
    counts.write(Sink::json("counts").keyed_by(|row: &(u32, u64, Time)| row.0));
    let delayed = events.key_by(|event| event.key).process(|state| Delay {
        waiting: state.queues("waiting"),
        recent: state.expiring("recent"),
        timers: state.timers("timers"),
    });
    delayed.write(Sink::json("delayed"));
    let (left, right) = paired.branch(Event::clone);
    let pairs = left.key_by(|it| it.key).interval_join("pairs", right.key_by(|it| it.key), 1..=900);
    pairs.write(Sink::json("pairs"));
    let sessions = in_sessions.key_by(u32::clone).sessions(Duration::from_millis(800));
    sessions.count("sessions").write(Sink::json("sessions"));

    let windows =
        windowed.key_by(u32::clone).hopping(Duration::from_secs(2), Duration::from_secs(1));
    let (windows, totals) = windows.count("windows").branch(|window| window.value);
    windows.write(Sink::json("windows"));
    let totals = totals.key_by(|_| 0_u8).tumbling(Duration::from_secs(5));
    let totals = totals.aggregate("totals", |sum: &mut u64, it| *sum += it, |sum, it| *sum += it);
    totals.write(Sink::json("totals"));
}

/// Each output's rows, under their partitions. Those of `counts` are in order for each key.
fn play(job: &mut Rehearsal, mut between: impl FnMut(&mut Rehearsal)) -> Vec<Vec<(u32, Vec<u8>)>> {
    let mut rng = SmallRng::seed_from_u64(1);
    for time in (0..30_000).step_by(20) {
        let key: u32 = rng.random_range(0..60);
        job.send("in", &key.to_string(), &Event { key, time });
        between(job);
    }
    for partition in 0..PARTITIONS {
        let last = serde_json::to_vec(&Event { key: 100 + partition, time: 1_000_000 }).unwrap();
        job.send_batch("in", partition, [(None, Some(&last[..]))]);
    }
    let rows = |stream| {
        let mut rows = job.take_records(stream);
        rows.sort_by_key(|row| row.key.clone().ok_or_else(|| row.value.clone()));
        Vec::from_iter(rows.into_iter().map(|row| (row.partition, row.value)))
    };
    OUTPUTS.map(rows).into()
}

fn tiny_memory(seed: u64) -> Memory {
    Memory::new(Budget::new(0), Box::new(Vec::new()), Sizes::TINY, seed)
}

#[test]
fn every_kind_of_state_survives_rescales_and_crashes_and_each_row_stays_in_its_partition() {
    let expected = play(&mut rehearse(everything, PARTITIONS, 5), |_| {});
    assert!(expected.iter().all(|rows| rows.len() > 5));
    for seed in 0..4 {
        let (mut job, mut rng) =
            (rehearse(everything, PARTITIONS, 5), SmallRng::seed_from_u64(seed));
        if seed % 2 == 0 {
            job = job.with_memory(tiny_memory(seed));
        }
        let rows = play(&mut job, |job| match rng.random_range(0..100) {
            0 => job.rescale([1, 3, 4, 5, 8, 13, 20][rng.random_range(0..7)]).unwrap(),
            1 => job.crash(),
            2..30 => _ = job.step(),
            _ => {}
        });
        for ((rows, expected), stream) in rows.iter().zip(&expected).zip(OUTPUTS) {
            assert!(rows == expected, "seed {seed} differs in {stream}");
        }
    }
}

fn remember(job: &mut Job) {
    let numbers = job.read(Source::<u32>::json("in")).key_by(u32::clone);
    let before = numbers.scan("seen", |seen: &mut String, number, out| {
        out.emit((number, !seen.is_empty()));
        *seen = format!("{number:0200}");
    });
    before.write(Sink::json("out"));
}

/// A job with a table of 30,000 entries, most of them in blocks.
fn with_large_table() -> Rehearsal {
    let sizes = Sizes { decoded_bytes: 50_000, index_blocks: 8, ..Sizes::USUAL };
    let memory = Memory::new(Budget::new(usize::MAX), Box::new(Vec::new()), sizes, 7);
    let mut job = rehearse(remember, 2, 2).with_memory(memory);
    for hundreds in 0..300 {
        (0..100).for_each(|ones| job.send("in", &ones.to_string(), &(100 * hundreds + ones)));
        job.take_records("out");
    }
    job
}

fn remembers(job: &mut Rehearsal, numbers: impl Iterator<Item = u32>) -> bool {
    numbers.for_each(|number| job.send("in", "", &number));
    job.take::<(u32, bool)>("out").into_iter().all(|(_, was_seen)| was_seen)
}

#[test]
fn large_state_is_handed_over_by_reference_through_several_rescales() {
    let mut job = with_large_table();
    let (state, written, read) =
        (job.state_bytes(), job.changelog_bytes_written(), job.changelog_bytes_read());
    assert!(state > 6_000_000 && written > state);
    for tasks in [8, 3, 1] {
        job.rescale(tasks).unwrap();
        job.run();
        assert!(job.changelog_bytes_written() < state / 20, "{}", job.changelog_bytes_written());
    }
    assert!(job.changelog_bytes_read() - read < 2 * state, "{}", job.changelog_bytes_read() - read);
    assert!(remembers(&mut job, (0..30_000).step_by(7)));
}

#[test]
fn however_often_a_job_is_rescaled_it_keeps_the_changelogs_of_only_a_few_generations() {
    let mut job = with_large_table();
    for round in 0..12 {
        job.rescale(2 + round % 5).unwrap();
        assert!(remembers(&mut job, (round..30_000).step_by(997)));
    }
    let changelogs = job.stored().filter(|slice| !slice.tag.is_shared());
    let spaces = BTreeMap::from_iter(changelogs.map(|slice| (slice.tag.space(), ())));
    assert!(spaces.len() <= 2 + 6, "{spaces:?}");
    assert!(remembers(&mut job, 0..30_000));
}

#[test]
fn a_size_that_the_job_cannot_have_is_refused_with_what_limits_it() {
    let spec =
        JobSpec { partitions: Some(4), tasks: Some(3), max_tasks: Some(20), ..JobSpec::default() };
    let mut job = Rehearsal::with(Definition::new("test", remember), &spec).unwrap();
    job.rescale(20).unwrap();
    let refusal = job.rescale(21).unwrap_err().to_string();
    assert!(refusal.contains("at most 20 tasks") && refusal.contains("input has 4"), "{refusal}");
    assert!(job.rescale(0).is_err());

    let copy = |job: &mut Job| job.read(Source::<u32>::json("in")).write(Sink::json("out"));
    let mut job = rehearse(copy, 4, 1);
    job.rescale(4).unwrap();
    assert!(job.rescale(5).unwrap_err().to_string().contains("no shuffle"));
}
