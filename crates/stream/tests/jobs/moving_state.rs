//! A job that trusted its producers is upgraded to check them, and its state follows its keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tagline_dataflow::inspect::InspectError;
use tagline_stream::{
    Budget, Definition, Job, Keys, Memory, Movable, Out, Partitioner, Process, Queues, Rehearsal,
    RescaleSpec, Scheduler, Sink, Sizes, Source, State, Table, Time,
};

use crate::rehearse;
use crate::state::Pages;

const PARTITIONS: u32 = 4;
const CHECKING: Definition = Definition::new("test", collect::<true>).version(2);

/// The partition that an item was sent to, and its number there.
type Item = (u32, u32);
/// A key with an item to add, or with none to ask for all that it has.
type Event = (u32, Option<Item>);
type Answer = (u32, u32, Vec<Item>);

#[derive(Serialize, Deserialize)]
enum Entry {
    Count(u32, u32),
    Item(u32, Item),
}

struct Collector {
    counts: Table<u32, u32>,
    items: Queues<u32, Item>,
}

impl Collector {
    fn new(state: &mut State<u32>) -> Self {
        Self { counts: state.table("counts").on_demand(), items: state.queues("items") }
    }
}

impl Process for Collector {
    type Key = u32;
    type In = Event;
    type Out = Answer;

    fn on_event(&mut self, key: &u32, (_, item): Event, out: &mut Out<'_, Answer>) {
        if let Some(item) = item {
            *self.counts.entry(key) += 1;
            return self.items.push(key, item);
        }
        let mut items = Vec::new();
        self.items.for_each(key, |&item| items.push(item));
        out.emit((*key, *self.counts.entry(key), items));
    }

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.counts.prefetch(key);
    }
}

impl Movable for Collector {
    type Entry = Entry;

    fn keys(&self) -> Keys<u32> {
        Box::new(self.counts.keys().chain(self.items.keys()))
    }

    fn take_entry(&mut self, key: &u32) -> Option<Entry> {
        let count = self.counts.remove(key).map(|count| Entry::Count(*key, count));
        count.or_else(|| Some(Entry::Item(*key, self.items.pop_if(key, |_| true)?)))
    }

    fn on_entry(&mut self, entry: Entry, _: Time) {
        match entry {
            Entry::Count(key, count) => *self.counts.entry(&key) += count,
            Entry::Item(key, item) => self.items.push(&key, item),
        }
    }
}

fn collect<const CHECKS: bool>(job: &mut Job) {
    let events = job.read(Source::json("in")).key_by(|event: &Event| event.0);
    let events = match CHECKS {
        true => events.partitioned_by(job.param("partitioner", Partitioner::Murmur2)),
        false => events.already_partitioned(),
    };
    events.process_movable(Collector::new).write(Sink::json("out"));
}

fn send(job: &mut Rehearsal, partition: u32, events: impl Iterator<Item = Event>) {
    let values = Vec::from_iter(events.map(|event| serde_json::to_vec(&event).unwrap()));
    job.send_batch("in", partition, values.iter().map(|value| (None, Some(&value[..]))));
}

/// Sends every partition items with these numbers, for the keys in turn.
fn add(job: &mut Rehearsal, keys: u32, numbers: std::ops::Range<u32>) {
    for partition in 0..PARTITIONS {
        send(job, partition, numbers.clone().map(|it| (it % keys, Some((partition, it)))));
    }
}

/// A job that has just been upgraded. Every partition has so many items of each key, and one more to read.
fn upgraded(tasks: u32, keys: u32, items: u32) -> Rehearsal {
    let memory = Memory::new(Budget::new(0), Box::new(Pages::default()), Sizes::TINY, 7);
    let mut job = rehearse(collect::<false>, PARTITIONS, tasks).with_memory(memory);
    add(&mut job, keys, 0..keys * items);
    job.run();
    add(&mut job, keys, keys * items..keys * (items + 1));
    job.upgrade(CHECKING).unwrap();
    job
}

#[track_caller]
fn assert_whole(job: &mut Rehearsal, keys: u32, items: u32) {
    job.run();
    send(job, 0, (0..keys).map(|key| (key, None)));
    let answers = job.take::<Answer>("out");
    assert_eq!(answers.len() as u32, keys);
    for (key, count, found) in answers {
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        found.into_iter().for_each(|it| by_partition.entry(it.0).or_default().push(it.1));
        let numbers = Vec::from_iter((0..=items).map(|it| key + it * keys));
        assert_eq!(by_partition, (0..PARTITIONS).map(|it| (it, numbers.clone())).collect());
        assert_eq!(count, PARTITIONS * (items + 1));
    }
}

#[test]
fn every_entry_arrives_once_and_before_new_input_whichever_step_a_crash_follows() {
    for steps in 0.. {
        let mut job = upgraded(3, 50, 25);
        let is_unfinished = (0..steps).all(|_| job.step());
        job.crash();
        assert_whole(&mut job, 50, 25);
        if !is_unfinished {
            return assert!(steps > 8, "only {steps} steps were tried");
        }
    }
}

#[test]
fn state_moves_while_tasks_run_at_their_own_speeds_and_are_replaced() {
    for (seed, (keys, items)) in (0..12).zip([(3000, 1), (2, 3000), (40, 5)].into_iter().cycle()) {
        let job = upgraded(1 + seed as u32 % PARTITIONS, keys, items);
        let mut cluster = Scheduler::new(job, seed, 150);
        cluster.run(2000);
        assert_whole(cluster.drained(), keys, items);
    }
}

#[test]
fn a_later_upgrade_moves_nothing_and_makes_no_task_wait_for_another() {
    let mut job = upgraded(4, 10, 1);
    assert_whole(&mut job, 10, 1);
    job.upgrade(CHECKING.version(3)).unwrap();
    job.send("in", "77", &(77, None::<Item>));
    job.step();
    assert!(job.stored().any(|slice| slice.data.windows(9).any(|it| it == b"[77,0,[]]")));
}

#[test]
fn the_upgrade_cannot_be_undone_and_the_partitioner_cannot_change() {
    let mut job = upgraded(4, 10, 1);
    assert!(job.roll_back().unwrap_err().to_string().contains("cannot be undone"));
    let refusal = job.upgrade(Definition::new("test", collect::<false>)).unwrap_err();
    assert!(refusal.to_string().contains("forwarding"), "{refusal}");
    let refusal = job.upgrade_with(CHECKING, &[("partitioner", "crc32")]).unwrap_err();
    assert!(refusal.to_string().contains("murmur2"), "{refusal}");
}

#[test]
fn an_upgrade_that_would_leave_state_behind_is_refused() {
    let define = |job: &mut Job| {
        let events = job.read(Source::json("in")).key_by(|event: &Event| event.0);
        events.partitioned_by(Partitioner::Crc32).process(Collector::new).write(Sink::json("out"));
    };
    let mut job = rehearse(collect::<false>, PARTITIONS, 2);
    let refusal = job.upgrade(Definition::new("test", define).version(2)).unwrap_err();
    assert!(refusal.to_string().contains("state that cannot move"), "{refusal}");
}

/// Looks up each of 20 keys after every step, and says how often that was refused.
fn refused_lookups(job: &mut Rehearsal, count: u32) -> usize {
    let mut refusals = 0;
    while job.step() {
        for key in 0..20 {
            match job.look_up("counts", &key.to_string()) {
                Err(InspectError::Rescaling) => refusals += 1,
                found => assert_eq!(found, Ok(Some(count)), "key {key}"),
            }
            match job.look_up_in_tasks("counts", &key.to_string()) {
                Err(InspectError::Rescaling) => {}
                found => assert_eq!(found, Ok(Some(count)), "key {key}, from its task"),
            }
        }
    }
    refusals
}

#[test]
fn a_lookup_gives_a_keys_value_or_is_refused_at_every_step_of_a_move() {
    fn with_a_sorter(job: &mut Job) {
        let source = Source::json("in").timed_by(|_: &Event| 0);
        let events = job.read(source).key_by(|event: &Event| event.0);
        let answers = events.partitioned_by(Partitioner::Murmur2).process_movable(Collector::new);
        let windows = answers.key_by(|it| it.1).tumbling(std::time::Duration::from_secs(1));
        windows.count("windows").write(Sink::json("out"));
    }
    for (define, tasks) in [(collect::<true> as fn(&mut Job), 2), (with_a_sorter, 1)] {
        let mut job = rehearse(define, PARTITIONS, tasks);
        add(&mut job, 20, 0..20);
        job.run();
        job.rescale_with(&RescaleSpec { input_partitions: Some(7), ..RescaleSpec::tasks(tasks) })
            .unwrap();
        assert!(refused_lookups(&mut job, PARTITIONS) > 0);
        assert_eq!(
            ["3", "20"].map(|key| job.look_up("counts", key)),
            [Ok(Some(PARTITIONS)), Ok(None)]
        );
    }
}
