//! Every kind of state goes on through releases that change its types, add it or drop it.

use std::cell::Cell;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tagline_stream::{
    Budget, Data, Definition, Expiring, Job, JobSpec, Memory, Out, Partitioner, Process, Queues,
    Rehearsal, Sink, Sizes, Source, Table, Time, Timers,
};

use crate::state::Pages;

/// Small enough that a short test's state overflows, is renewed, and is fetched on demand.
fn tiny_memory() -> Memory {
    Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), Sizes::TINY, 7)
}

/// An amount, as one release or another stores it.
trait Money: Data + Default + Clone {
    fn of(cents: u64) -> Self;
    fn cents(&self) -> u64;

    fn add(&mut self, more: &Self) {
        *self = Self::of(self.cents() + more.cents());
    }
}

macro_rules! money {
    ($($name:ident { $unit:ident / $scale:literal $(, $added:ident: $type:ty = $value:expr)* })*) => {$(
        #[derive(Clone, Default, Serialize, Deserialize)]
        struct $name { $(#[serde(default)] $added: $type,)* $unit: u64 }

        impl Money for $name {
            fn of(cents: u64) -> Self {
                Self { $($added: $value,)* $unit: cents * $scale }
            }

            fn cents(&self) -> u64 {
                self.$unit / $scale
            }
        }
    )*};
}

money! {
    First { cents / 1 }
    Second { cents / 1, currency: String = "EUR".into() }
    Third { micros / 10_000 }
    Fourth { micros / 10_000, rate: u16 = 300 }
}

/// A key, an amount and a time.
type Sale = (u32, u64, Time);
/// Which operator it is from, a key, a time and an amount.
type Row = (String, u32, Time, u64);

/// Repeats each sale a second later, with the key's last amount if that has not expired.
struct Echo<M> {
    last: Expiring<u32, M>,
    delayed: Queues<u32, (Time, M)>,
    due: Timers<u32>,
}

impl<M: Money> Process for Echo<M> {
    type Key = u32;
    type In = (u32, M);
    type Out = Row;

    fn on_event(&mut self, key: &u32, (_, money): Self::In, out: &mut Out<'_, Row>) {
        let time = out.time();
        let last = self.last.get(key).filter(|&(_, expiry)| expiry > time);
        out.emit(("last".into(), *key, time, last.map_or(0, |(last, _)| last.cents())));
        self.last.insert(key, &money, time + 20_000);
        self.delayed.push(key, (time, money));
        self.due.set(key, time + 1_000);
    }

    fn prefetch(&mut self, key: &u32, _: &Self::In) {
        self.last.prefetch(key);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Row>) {
        let (time, money) = self.delayed.pop_if(key, |_| true).expect("each timer has a sale");
        out.emit(("echo".into(), *key, time, money.cents()));
    }
}

fn everything<M: Money>(job: &mut Job) {
    let sales = job.read(Source::json("sales").timed_by(|sale: &Sale| sale.2));
    let mut sales = Some(sales.map(|(key, cents, _)| (key, M::of(cents))));
    let mut keyed = || {
        let (rest, copy) = sales.take().unwrap().branch(Clone::clone);
        sales = Some(rest);
        copy.key_by(|sale: &(u32, M)| sale.0)
    };
    let add = |sum: &mut M, (_, money): (u32, M)| sum.add(&money);
    let row = |name: &str, key, time, money: &M| (name.to_string(), key, time, money.cents());
    let second = Duration::from_secs(1);

    let totals = keyed().scan("totals", move |sum: &mut M, sale, out| {
        let key = sale.0;
        add(sum, sale);
        out.emit(row("total", key, out.time(), sum));
    });
    let echoes = keyed().process(|state| Echo {
        last: state.expiring("last").on_demand(),
        delayed: state.queues("delayed"),
        due: state.timers("due"),
    });
    let windows = keyed().hopping(4 * second, 2 * second).aggregate("windows", add, M::add);
    let sessions = keyed().sessions(second).aggregate("sessions", add, M::add);
    let pairs = keyed().interval_join("pairs", keyed(), 1..=500).timed();
    let latest = keyed().already_partitioned().table_join("latest", keyed().already_partitioned());
    totals
        .merge(echoes)
        .merge(windows.map(move |it| row("window", it.key, it.start, &it.value)))
        .merge(sessions.map(move |it| row("session", it.key, it.start, &it.value)))
        .merge(pairs.map(move |(time, (left, _))| row("pair", left.0, time, &left.1)))
        .write(Sink::json("rows"));
    let latest =
        latest.map(move |(sale, last)| row("latest", sale.0, 0, &last.unwrap_or_default().1));
    latest.write(Sink::json("more"));
}

fn in_micros<M: Money>(job: &mut Job) {
    job.convert(|old: Second| M::of(old.cents()), |new| Second::of(new.cents()));
    everything::<M>(job);
}

const RELEASES: [Definition; 4] = [
    Definition::new("everything", everything::<First>),
    Definition::new("everything", everything::<Second>).version(2),
    Definition::new("everything", in_micros::<Third>).version(3),
    Definition::new("everything", in_micros::<Fourth>).version(4),
];

/// The job's rows, in no order. `meddle` is called before each step of its tasks.
fn rows_with(mut meddle: impl FnMut(&mut Rehearsal)) -> Vec<Row> {
    // With two partitions, shuffled events wait in sorters.
    let spec = JobSpec { partitions: Some(2), tasks: Some(2), ..JobSpec::default() };
    let mut job = Rehearsal::with(RELEASES[0], &spec).unwrap().with_memory(tiny_memory());
    let mut rng = SmallRng::seed_from_u64(0);
    for round in 0..60 {
        for sale in 0..10 {
            // A few keys are busy, and the others rest through several releases.
            let keys = if rng.random() { 4 } else { 200 };
            let time = 400 * round + 40 * sale;
            let key = rng.random_range(0..keys);
            job.send("sales", &key.to_string(), &(key, rng.random_range(1..999), time));
        }
        for _ in 0..2 {
            meddle(&mut job);
            job.step();
        }
    }
    (0..10).for_each(|key| job.send("sales", &key.to_string(), &(key, 0, 1_000_000)));
    let mut rows = [job.take::<Row>("rows"), job.take("more")].concat();
    rows.sort();
    rows
}

#[test]
fn upgrades_rollbacks_and_crashes_at_any_step_change_no_row_of_any_operator() {
    let expected = rows_with(|_| {});
    let mut last_releases = Vec::new();
    for seed in 0..12 {
        let (mut rng, mut release, mut is_on_trial) = (SmallRng::seed_from_u64(seed), 0, false);
        let rows = rows_with(|job| match (rng.random_range(0..12 + 2 * seed), is_on_trial) {
            (0 | 1, false) if release + 1 < RELEASES.len() => {
                (release, is_on_trial) = (release + 1, true);
                job.upgrade(RELEASES[release]).unwrap();
            }
            (0, true) => {
                (release, is_on_trial) = (release - 1, false);
                job.roll_back().unwrap();
            }
            (1, true) => {
                is_on_trial = false;
                job.finalize().unwrap();
            }
            (2, _) => job.crash(),
            _ => {}
        });
        assert!(rows == expected, "seed {seed} gave {} rows for {}", rows.len(), expected.len());
        last_releases.push(release);
    }
    assert!(last_releases.contains(&3), "{last_releases:?}");
}

#[test]
fn an_upgrade_converts_and_rewrites_only_what_is_used() {
    thread_local!(static CONVERTED: Cell<usize> = const { Cell::new(0) });
    fn totals<M: Money>(job: &mut Job) {
        let add = |sum: &mut M, _, out: &mut Out<'_, u64>| {
            sum.add(&M::of(1));
            out.emit(sum.cents());
        };
        let keys = job.read(Source::json("keys")).key_by(u32::clone).already_partitioned();
        keys.scan("totals", add).write(Sink::json("totals"));
    }
    let converting = Definition::new("totals", |job| {
        let forward = |old: First| {
            CONVERTED.set(CONVERTED.get() + 1);
            Third::of(old.cents)
        };
        job.convert(forward, |new| First::of(new.cents()));
        totals::<Third>(job);
    });
    let sizes = Sizes { fingerprint_bits: 32, ..Sizes::TINY };
    let memory = Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), sizes, 7);
    let mut job = Rehearsal::new(Definition::new("totals", totals::<First>)).with_memory(memory);
    for key in 0..5_000 {
        job.send("keys", "", &key);
        job.step();
    }
    assert_eq!(job.take::<u64>("totals").len(), 5_000);
    let (written, state_bytes) = (job.changelog_bytes_written(), job.state_bytes());

    job.upgrade(converting.version(2)).unwrap();
    job.send("keys", "", &7);
    assert_eq!(job.take::<u64>("totals"), [2]);
    assert!(CONVERTED.get() < 500, "{} values were converted", CONVERTED.get());
    assert!(job.changelog_bytes_written() - written < state_bytes / 4);
}

/// Counts each key's events in each of the states that it has.
#[derive(Default)]
struct Counters {
    always: Option<Table<u32, u64>>,
    table: Option<Table<u32, u64>>,
    map: Option<Expiring<u32, u64>>,
    queue: Option<Queues<u32, ()>>,
    timers: Option<Timers<u32>>,
}

/// A key, and its four counts. A timer gives none.
type Counts = (u32, Vec<u64>);

impl Process for Counters {
    type Key = u32;
    type In = (u32, Time);
    type Out = Counts;

    fn on_event(&mut self, key: &u32, (_, time): Self::In, out: &mut Out<'_, Counts>) {
        let mut counts = Vec::new();
        for table in self.always.iter_mut().chain(&mut self.table) {
            *table.entry(key) += 1;
            counts.push(*table.entry(key));
        }
        if let (Some(map), Some(queue), Some(timers)) =
            (&mut self.map, &mut self.queue, &mut self.timers)
        {
            let (count, mut length) = (map.get(key).map_or(1, |(count, _)| count + 1), 0);
            map.insert(key, &count, time + 1_000_000);
            queue.push(key, ());
            queue.for_each(key, |()| length += 1);
            timers.set(key, time + 1_000);
            counts.extend([count, length]);
        }
        out.emit((*key, counts));
    }

    fn prefetch(&mut self, key: &u32, _: &Self::In) {
        self.map.iter_mut().for_each(|map| map.prefetch(key));
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Counts>) {
        out.emit((*key, Vec::new()));
    }
}

fn counters(job: &mut Job, has_all: bool) {
    let events = job.read(Source::json("in").timed_by(|event: &(u32, Time)| event.1));
    let counts = events.key_by(|event| event.0).already_partitioned().process(|state| {
        let mut counters = Counters::default();
        if has_all {
            counters.table = Some(state.table("table"));
            counters.map = Some(state.expiring("map").on_demand());
            counters.queue = Some(state.queues("queue"));
            counters.timers = Some(state.timers("timers"));
        }
        Counters { always: Some(state.table("always")), ..counters }
    });
    counts.write(Sink::json("out"));
}

const ALL: Definition = Definition::new("counters", |job| counters(job, true));
const FEW: Definition = Definition::new("counters", |job| {
    ["table", "map", "queue", "timers"].iter().for_each(|name| job.drop_state(name));
    counters(job, false);
});

/// Sends each of 100 keys, and gives the last one's counts and the number of timers that fired.
fn count(job: &mut Rehearsal, time: Time) -> (Vec<u64>, usize) {
    (0..100).for_each(|key| job.send("in", "", &(key, time)));
    let (timers, mut rows): (Vec<_>, Vec<_>) =
        job.take::<Counts>("out").into_iter().partition(|it| it.1.is_empty());
    assert!(rows.iter().all(|row| row.1 == rows[0].1), "{rows:?}");
    job.crash();
    (rows.pop().unwrap().1, timers.len())
}

#[test]
fn a_dropped_state_is_gone_for_good_and_its_name_can_be_used_again() {
    let mut job = Rehearsal::new(ALL).with_memory(tiny_memory());
    assert_eq!(count(&mut job, 0), (vec![1, 1, 1, 1], 0));
    let bytes_with_all = job.state_bytes();
    assert_eq!(job.upgrade(FEW.version(2)).unwrap()[0], "state \"table\" is dropped");
    assert!(job.roll_back().unwrap_err().to_string().contains("is final"));
    assert!(job.state_bytes() < bytes_with_all / 2);
    assert_eq!(count(&mut job, 2_000), (vec![2], 0));
    job.upgrade(ALL.version(3)).unwrap();
    assert_eq!(count(&mut job, 9_000), (vec![3, 1, 1, 1], 0));
}

#[test]
fn an_added_state_starts_empty_each_time() {
    let mut job = Rehearsal::new(FEW).with_memory(tiny_memory());
    assert_eq!(count(&mut job, 0), (vec![1], 0));
    assert_eq!(job.upgrade(ALL.version(2)).unwrap()[0], "state \"table\" is added");
    assert_eq!(count(&mut job, 1), (vec![2, 1, 1, 1], 0));
    assert_eq!(count(&mut job, 2_000), (vec![3, 2, 2, 2], 100));
    job.roll_back().unwrap();
    assert_eq!(count(&mut job, 4_000), (vec![4], 0));
    job.upgrade(ALL.version(2)).unwrap();
    assert_eq!(count(&mut job, 6_000), (vec![5, 1, 1, 1], 0));
    assert_eq!(count(&mut job, 8_000), (vec![6, 2, 2, 2], 100));
}

#[test]
fn every_lane_of_a_task_keeps_its_own_state_while_states_come_and_go_around_it() {
    /// Counts each key under each name in turn, beside the key's input partition.
    fn chain(job: &mut Job, names: &[&str]) {
        let mut counts =
            job.read(Source::json("in")).map(|(key, _): (u32, Time)| (key, Vec::new()));
        for name in names {
            let keyed = counts.key_by(|it: &Counts| it.0).already_partitioned();
            counts = keyed.scan(name, |count: &mut u64, (key, earlier): Counts, out| {
                *count += 1;
                out.emit((key, [earlier, vec![*count]].concat()));
            });
        }
        job.drop_state("pieces of cake");
        counts.write(Sink::json("out"));
    }
    let spec = JobSpec { partitions: Some(6), tasks: Some(2), ..JobSpec::default() };
    let first = Definition::new("chain", |job| chain(job, &["pieces of cake", "b", "b"]));
    let mut job = Rehearsal::with(first, &spec).unwrap().with_memory(tiny_memory());
    assert_eq!(count(&mut job, 0).0, [1, 1, 1]);
    job.upgrade(Definition::new("chain", |job| chain(job, &["\"c\"", "b", "b"])).version(2))
        .unwrap();
    assert_eq!(count(&mut job, 0).0, [1, 2, 2]);
    let third = Definition::new("chain", |job| chain(job, &["b", "d", "\"c\"", "b"]));
    job.upgrade(third.version(3)).unwrap();
    assert_eq!(count(&mut job, 0).0, [3, 1, 2, 3]);
    assert_eq!(count(&mut job, 0).0, [4, 2, 3, 4]);
}

#[test]
fn forwarded_events_are_converted_on_their_way() {
    fn totals<M: Money>(job: &mut Job) {
        let sales = job.read(Source::json("keys")).map(|key: u32| (key, M::of(7)));
        let sales = sales.key_by(|sale| sale.0).partitioned_by(Partitioner::Crc32);
        let add = |sum: &mut M, (_, money), out: &mut Out<'_, u64>| {
            sum.add(&money);
            out.emit(sum.cents());
        };
        sales.scan("totals", add).write(Sink::json("totals"));
    }
    let spec = JobSpec { partitions: Some(3), ..JobSpec::default() };
    let mut job = Rehearsal::with(Definition::new("totals", totals::<First>), &spec).unwrap();
    let leave_on_their_way = |job: &mut Rehearsal| {
        job.run();
        (0..30).for_each(|key| job.send("keys", &key.to_string(), &key));
        job.step();
    };
    leave_on_their_way(&mut job);
    job.upgrade(Definition::new("totals", totals::<Second>).version(2)).unwrap();
    leave_on_their_way(&mut job);
    job.roll_back().unwrap();
    assert_eq!(job.take::<u64>("totals").iter().sum::<u64>(), 30 * (7 + 14));
}

#[test]
fn a_pane_that_travels_in_pieces_is_converted_like_any_other() {
    fn large<M: Money>(job: &mut Job) {
        let times = job.read(Source::json("in").timed_by(Time::clone)).key_by(|_| 0);
        let add = |all: &mut Vec<M>, _| all.extend(vec![M::of(1 << 40); 400_000]);
        let windows = times.tumbling(Duration::from_secs(1));
        let windows = windows.aggregate("all", add, |all, more| all.extend_from_slice(more));
        windows.map(|it| it.value.iter().map(M::cents).sum::<u64>()).write(Sink::json("out"));
    }
    let second = Definition::new("large", large::<Second>).version(2);
    for (steps, is_rolled_back) in (0..10).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut job = Rehearsal::new(Definition::new("large", large::<First>));
        job.send("in", "", &0);
        job.run();
        if is_rolled_back {
            job.upgrade(second).unwrap();
        }
        job.send("in", "", &1_000);
        (0..2 * steps).for_each(|_| _ = job.step());
        if is_rolled_back { job.roll_back() } else { job.upgrade(second).map(drop) }.unwrap();
        assert_eq!(job.take::<u64>("out"), [400_000 << 40], "after {steps} steps");
    }
}

#[test]
fn a_state_is_never_dropped_unless_the_job_says_so() {
    let forgetful = Definition::new("counters", |job| counters(job, false)).version(2);
    let refusal = Rehearsal::new(ALL).upgrade(forgetful).unwrap_err().to_string();
    let advice = "state \"table\" would be gone; keep its name, or say job.drop_state(\"table\")";
    assert!(refusal.contains(advice), "{refusal}");
}

#[test]
fn a_job_goes_on_after_a_rollback_takes_away_its_only_state_on_demand() {
    struct Count(Table<u32, u32>);
    impl Process for Count {
        type Key = u32;
        type In = u32;
        type Out = u32;

        fn on_event(&mut self, key: &u32, _: u32, out: &mut Out<u32>) {
            let count = self.0.get(key).map_or(1, |it| *it + 1);
            self.0.insert(key, count);
            out.emit(count);
        }
    }
    fn counts(job: &mut Job) -> tagline_stream::Stream<u32> {
        let keyed = job.read(Source::json("in")).key_by(|_| 0).already_partitioned();
        keyed.process(|state| Count(state.table("count")))
    }
    let second = |job: &mut Job| {
        let keyed = counts(job).key_by(|count| format!("{count:0100}")).already_partitioned();
        keyed.deduplicate("seen").write(Sink::json("out"));
    };
    let first = Definition::new("test", |job| counts(job).write(Sink::json("out")));
    let mut job = Rehearsal::new(first).with_memory(tiny_memory());
    job.upgrade(Definition::new("test", second).version(2)).unwrap();
    for _ in 0..100 {
        (0..10).for_each(|_| job.send("in", "", &0));
        assert_eq!(job.take::<u32>("out").len(), 10);
    }
    job.roll_back().unwrap();
    job.send("in", "", &0);
    assert_eq!(job.take::<u32>("out"), [1_001]);
}
