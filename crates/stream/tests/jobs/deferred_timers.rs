//! Events and timers take the same turns whether or not events have to wait for their state.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{
    Budget, Job, Keyed, Memory, Out, Process, Scheduler, Sink, Sizes, Source, Stream, Table, Time,
    Timers,
};

use crate::rehearse;
use crate::state::Pages;

/// A key, a time, and a number that depends on all that has led to the event.
type Event = (u32, Time, u64);

const KEYS: u32 = 1_500;

/// Passes on each event and each timer, with a digest of the key's events and of the order of its calls.
struct Witness {
    digests: Table<u32, (u64, String)>,
    timers: Timers<u32>,
    /// The digest of each key's timers, which cannot announce the keys that they use.
    fired: Table<u32, u64>,
}

fn mix(digest: u64, time: Time) -> u64 {
    digest.wrapping_mul(31).wrapping_add_signed(time)
}

impl Process for Witness {
    type Key = u32;
    type In = Event;
    type Out = Event;

    fn on_event(&mut self, key: &u32, (_, time, number): Event, out: &mut Out<'_, Event>) {
        let before = self.digests.get(key).map_or(0, |it| it.0);
        let fired = self.fired.get(key).map_or(0, |it| *it);
        let digest = mix(before ^ number, time) ^ fired;
        self.digests.insert(key, (digest, "ballast ".repeat(10)));
        // Many share a time, and some are overdue.
        self.timers.set(key, time - time % 500 + 500 * (digest % 3) as Time);
        out.emit((*key, time, digest));
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Event>) {
        let digest = mix(self.fired.get(key).map_or(0, |it| *it), out.time());
        self.fired.insert(key, digest);
        out.emit((*key, out.time(), digest));
    }

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.digests.prefetch(key);
    }
}

fn witness(events: Keyed<u32, Event>, name: &str) -> Stream<Event> {
    events.process(|state| Witness {
        digests: state.table(&format!("{name} digests")).on_demand(),
        timers: state.timers(&format!("{name} timers")),
        fired: state.table(&format!("{name} fired")),
    })
}

fn two_witnesses<const SHUFFLES: bool>(job: &mut Job) {
    let events = job.read(Source::json("in").timed_by(|event: &Event| event.1));
    let first = witness(events.key_by(|it| it.0).already_partitioned(), "first").key_by(|it| it.0);
    let first = if SHUFFLES { first } else { first.already_partitioned() };
    witness(first, "second").write(Sink::json("out"));
}

/// Each key's output, in order.
fn outcome(define: fn(&mut Job), partitions: u32, seed: u64, is_disturbed: bool) -> Vec<Event> {
    let mut job = rehearse(define, partitions, partitions.min(2));
    if is_disturbed {
        let sizes = Sizes { fingerprint_bits: 32, ..Sizes::TINY };
        job = job.with_memory(Memory::new(
            Budget::new(usize::MAX),
            Box::<Pages>::default(),
            sizes,
            7,
        ));
    }
    let (rng, mut time) = (&mut SmallRng::seed_from_u64(seed), 10_000);
    for number in 0..400 {
        let partition = rng.random_range(0..partitions);
        let values = Vec::from_iter((0..rng.random_range(1..30)).map(|_| {
            time += if rng.random_ratio(1, 500) { [400, 3_000][rng.random_range(0..2)] } else { 0 };
            let key = rng.random_range(0..KEYS) * partitions + partition;
            format!("[{key},{},{number}]", time - rng.random_range(0..20))
        }));
        job.send_batch("in", partition, values.iter().map(|it| (None, Some(it.as_bytes()))));
        match (is_disturbed, rng.random_range(0..20)) {
            (true, 0) => job.crash(),
            (true, 1..3) => job.run(),
            (true, 3..15) => _ = job.step(),
            _ => {}
        }
    }
    let mut events = job.take::<Event>("out");
    events.sort_by_key(|event| event.0);
    events
}

#[test]
fn takeovers_that_leave_state_in_the_log_change_no_result() {
    let jobs: [fn(&mut Job); 2] = [two_witnesses::<false>, two_witnesses::<true>];
    for seed in 0..12 {
        let (define, partitions) = (jobs[seed as usize % 2], 1 + seed as u32 % 3);
        let [calm, disturbed] = [false, true].map(|it| outcome(define, partitions, seed, it));
        assert!(calm.len() > 10_000, "seed {seed} made {} events", calm.len());
        let difference = calm.iter().zip(&disturbed).find(|(one, other)| one != other);
        assert_eq!((difference, calm.len()), (None, disturbed.len()), "seed {seed}");
    }
}

/// Each key's output, in order, when the same records are cut into batches as the `schedule` decides. A
/// job that has one is taken over after up to every commit. One that has none is left in peace.
fn outcome_in(define: fn(&mut Job), seed: u64, schedule: Option<u64>) -> Vec<Event> {
    let partitions = 1 + seed as u32 % 3;
    let mut job = rehearse(define, partitions, 1 + seed as u32 / 6 % partitions);
    let cuts = &mut SmallRng::seed_from_u64(schedule.unwrap_or_default());
    if schedule.is_some() {
        let sizes = Sizes { fingerprint_bits: [7, 32][cuts.random_range(0..2)], ..Sizes::TINY };
        let budget = Budget::new([0, usize::MAX][cuts.random_range(0..2)]);
        job = job.with_memory(Memory::new(budget, Box::<Pages>::default(), sizes, 7));
    }
    let mut cluster = Scheduler::new(job, cuts.random(), [200, 1000][cuts.random_range(0..2)]);
    let (rng, mut time) = (&mut SmallRng::seed_from_u64(seed), 10_000);
    for number in 0..60 {
        let partition = rng.random_range(0..partitions);
        let values = Vec::from_iter((0..rng.random_range(1..150)).map(|_| {
            let leap = [1, 30, 400, 3_000][rng.random_range(0..4)];
            time += if rng.random_ratio(1, 100) { leap } else { 0 };
            let key = rng.random_range(0..KEYS / 3) * partitions + partition;
            format!("[{key},{},{number}]", time - rng.random_range(0..20))
        }));
        for batch in values.chunks(1 << cuts.random_range(0..8)) {
            let records = batch.iter().map(|it| (None, Some(it.as_bytes())));
            cluster.job().send_batch("in", partition, records);
        }
        cluster.run(schedule.map_or(0, |_| cuts.random_range(0..400)));
    }
    let mut events = cluster.drained().take::<Event>("out");
    events.sort_by_key(|event| event.0);
    events
}

#[test]
fn no_cut_into_batches_and_no_takeover_after_any_commit_changes_a_result() {
    let jobs: [fn(&mut Job); 2] = [two_witnesses::<false>, two_witnesses::<true>];
    for seed in 0..12 {
        let define = jobs[seed as usize % 2];
        let [calm, disturbed] = [None, Some(seed)].map(|it| outcome_in(define, seed, it));
        assert!(calm.len() > 3_000, "seed {seed} made {} events", calm.len());
        let difference = calm.iter().zip(&disturbed).find(|(one, other)| one != other);
        assert_eq!((difference, calm.len()), (None, disturbed.len()), "seed {seed}");
    }
}

/// As [`outcome_in`], with backlogs of thousands of events, in which a successor scouts far ahead and defers much.
fn outcome_of_backlogs(define: fn(&mut Job), seed: u64, is_disturbed: bool) -> Vec<Event> {
    let (mut job, cuts) = (rehearse(define, 1, 1), &mut SmallRng::seed_from_u64(!seed));
    if is_disturbed {
        let fingerprint_bits = [14, 32][cuts.random_range(0..2)];
        let sizes = Sizes { fingerprint_bits, index_blocks: 16, ..Sizes::TINY };
        let budget = Budget::new([0, usize::MAX][cuts.random_range(0..2)]);
        job = job.with_memory(Memory::new(budget, Box::<Pages>::default(), sizes, 7));
    }
    let mut cluster = Scheduler::new(job, seed, if is_disturbed { 30 } else { 0 });
    let (rng, mut time) = (&mut SmallRng::seed_from_u64(seed), 10_000);
    for number in 0..5 {
        let values = Vec::from_iter((0..4_000).map(|_| {
            time += if rng.random_ratio(1, 2_000) { 700 } else { 0 };
            format!("[{},{time},{number}]", rng.random_range(0..4 * KEYS))
        }));
        for batch in values.chunks(16 << cuts.random_range(0..8)) {
            cluster.job().send_batch("in", 0, batch.iter().map(|it| (None, Some(it.as_bytes()))));
        }
        if is_disturbed {
            cluster.drained().crash();
            cluster.run(cuts.random_range(0..2_000));
            cluster.drained().run_counting_round_trips();
        }
    }
    cluster.drained().take("out")
}

#[test]
fn nor_does_a_takeover_with_a_long_backlog() {
    let jobs: [fn(&mut Job); 2] = [two_witnesses::<false>, two_witnesses::<true>];
    for seed in 0..6 {
        let define = jobs[seed as usize % 2];
        let [calm, disturbed] = [false, true].map(|it| outcome_of_backlogs(define, seed, it));
        assert!(calm.len() > 20_000, "seed {seed} made {} events", calm.len());
        let difference = calm.iter().zip(&disturbed).find(|(one, other)| one != other);
        assert_eq!((difference, calm.len()), (None, disturbed.len()), "seed {seed}");
    }
}
