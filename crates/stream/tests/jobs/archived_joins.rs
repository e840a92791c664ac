//! An interval join under a long grace: its old events leave memory, and still find all their partners.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{
    Budget, Definition, Job, JobSpec, Memory, Partitioner, Rehearsal, Scheduler, Sink, Sizes,
    Source, Time,
};

use crate::state::Pages;

const HOUR_MS: Time = 3_600_000;
const WITHIN_MS: Time = 600_000;

/// A key, a time and a number of its own.
type Event = (u32, Time, usize);

fn define(job: &mut Job) {
    job.grace(Duration::from_hours(24));
    let is_shuffled = job.param("shuffled", false);
    let [left, right] = ["left", "right"].map(|name| {
        let events = job.read(Source::json(name).timed_by(|it: &Event| it.1)).key_by(|it| it.0);
        if is_shuffled { events } else { events.partitioned_by(Partitioner::Murmur2) }
    });
    let pairs = left.interval_join("pairs", right, 0..=WITHIN_MS);
    pairs.map(|(left, right)| (left.2, right.2)).write(Sink::json("pairs"));
}

#[test]
fn events_that_are_hours_late_find_each_archived_partner_once_through_crashes_and_rescales() {
    for seed in 0..12 {
        let params = [("shuffled".into(), (seed % 2 == 0).to_string())].into();
        let spec = JobSpec { partitions: Some(2), params, ..JobSpec::default() };
        let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, seed);
        let job =
            Rehearsal::with(Definition::new("join", define), &spec).unwrap().with_memory(memory);
        let (mut cluster, mut rng) =
            (Scheduler::new(job, seed, 100), SmallRng::seed_from_u64(seed));
        let mut sent = [Vec::<Event>::new(), Vec::new()];
        for hour in 0..10 {
            for _ in 0..60 {
                let (side, its_hour) =
                    (rng.random_range(0..2), rng.random_range(0..=2 * hour).min(hour));
                let time = 2 * HOUR_MS * its_hour + rng.random_range(0..2 * WITHIN_MS);
                let event = (rng.random_range(0..5), time, sent[side].len());
                cluster.job().send(["left", "right"][side], &event.0.to_string(), &event);
                sent[side].push(event);
            }
            if rng.random_ratio(1, 3) {
                cluster
                    .job()
                    .rescale(rng.random_range(if seed % 2 == 0 { 2..6 } else { 1..3 }))
                    .unwrap();
            }
            cluster.run(rng.random_range(0..3_000));
            cluster.drained().run();
            cluster.job().pass_age(Duration::from_hours(2));
            cluster.run(rng.random_range(0..3_000));
            cluster.drained().idle(10);
        }
        let job = cluster.drained();
        assert!(job.archive_bytes() > 4 * job.state_bytes() as usize / 3, "seed {seed}");
        let [lefts, rights] = &sent;
        let all = lefts.iter().flat_map(|left| rights.iter().map(move |right| (left, right)));
        let due = all.filter(|(left, right)| {
            left.0 == right.0 && (0..=WITHIN_MS).contains(&(right.1 - left.1))
        });
        let mut pairs = job.take::<(usize, usize)>("pairs");
        pairs.sort_unstable();
        assert_eq!(
            pairs,
            Vec::from_iter(due.map(|(left, right)| (left.2, right.2))),
            "seed {seed}"
        );
    }
}
