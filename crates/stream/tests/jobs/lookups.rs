//! Reading a job's tables from its changelogs without its code, as a node does.

use std::ffi::CString;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tagline_dataflow::inspect::InspectError;
use tagline_state::UnnamedFile;
use tagline_stream::{
    Budget, Data, Definition, Job, Keyed, Memory, Out, Partitioner, Process, Rehearsal, Sink,
    Sizes, Source, Stream, Table,
};

use crate::rehearse;

#[derive(Default, Serialize, Deserialize)]
struct Seen {
    count: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Noted {
    note: Option<String>,
    count: u64,
}

fn define<T: Data + Default>(job: &mut Job, add: fn(&mut T)) -> Stream<u32> {
    let (numbers, copies) = job.read(Source::<u32>::json("numbers")).branch(u32::clone);
    let windows = copies.key_by(u32::clone).tumbling(Duration::from_secs(1));
    windows.count("windows").write(Sink::json("windows"));
    let local = numbers.key_by(u32::clone).already_partitioned();
    let numbers = local.scan("local", |count: &mut u8, number, out| {
        *count += 1;
        out.emit(number);
    });
    let (numbers, copies) = numbers.branch(u32::clone);
    let _: Stream<()> =
        numbers.key_by(|it| format!("key/{it}")).scan("seen", move |it, _, _| add(it));
    copies
}

fn first(job: &mut Job) {
    _ = define(job, |it: &mut Seen| it.count += 1);
}

fn noted(job: &mut Job) -> Stream<u32> {
    define(job, |it: &mut Noted| (it.note, it.count) = (Some("new".into()), it.count + 1))
}

fn send(job: &mut Rehearsal, numbers: std::ops::Range<u32>) {
    numbers.for_each(|it| job.send("numbers", &it.to_string(), &it));
    job.run();
}

/// What a copy on a node and the running tasks both give.
fn get(job: &mut Rehearsal, table: &str, key: &str) -> Option<Value> {
    let value = job.look_up(table, key).unwrap();
    assert_eq!(job.look_up_in_tasks(table, key).unwrap(), value, "{table}[{key}]");
    value
}

#[test]
fn a_table_of_any_stage_is_read_in_any_layout_and_across_upgrades_even_where_it_has_overflowed() {
    for (partitions, tasks) in [(1, 1), (3, 1), (5, 3), (2, 6)] {
        let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
        let memory = Memory::new(
            Budget::new(usize::MAX),
            cache,
            Sizes { decoded_bytes: 64, ..Sizes::USUAL },
            7,
        );
        let mut job = rehearse(first, partitions, tasks).with_memory(memory);
        send(&mut job, 0..200);
        send(&mut job, 0..50);
        job.send("numbers", "0", &0);
        for (number, count) in [(0, 2), (49, 2), (50, 1), (199, 1)] {
            assert_eq!(get(&mut job, "local", &number.to_string()), Some(json!(count)));
            assert_eq!(
                get(&mut job, "seen", &format!("key/{number}")),
                Some(json!({"count": count}))
            );
        }
        assert_eq!(get(&mut job, "seen", "key/200"), None);

        job.upgrade(Definition::new("test", |job| _ = noted(job)).version(2)).unwrap();
        send(&mut job, 1..2);
        assert_eq!(get(&mut job, "seen", "key/1"), Some(json!({"note": "new", "count": 3})));
        assert_eq!(get(&mut job, "seen", "key/60"), Some(json!({"note": null, "count": 1})));
        job.roll_back().unwrap();
        assert_eq!(get(&mut job, "seen", "key/1"), Some(json!({"count": 3})));

        let with_sums = |job: &mut Job| {
            let _: Stream<()> =
                noted(job).key_by(|it| it % 2 == 0).scan("sums", |sum: &mut u32, it, _| *sum += it);
        };
        let with_more = |job: &mut Job| {
            let sums =
                noted(job).key_by(|it| it % 2 == 0).scan("sums", |sum: &mut u32, it, out| {
                    *sum += it;
                    out.emit(it);
                });
            let _: Stream<()> = sums
                .key_by(u32::clone)
                .already_partitioned()
                .scan("last", |it: &mut u8, _, _| *it = 9);
        };
        job.upgrade(Definition::new("test", with_sums).version(3)).unwrap();
        job.upgrade(Definition::new("test", with_more).version(4)).unwrap();
        send(&mut job, 0..6);
        assert_eq!(get(&mut job, "sums", "true"), Some(json!(6)));
        assert_eq!(get(&mut job, "last", "5"), Some(json!(9)));
    }
}

#[test]
fn what_only_the_jobs_code_can_read_is_refused_and_never_guessed() {
    let mut job = rehearse(first, 1, 2);
    send(&mut job, 0..2);
    let converted = |job: &mut Job| {
        job.convert_one_way(|old: Seen| -(old.count as i64));
        _ = define(job, |it: &mut i64| *it -= 1);
    };
    job.upgrade(Definition::new("test", converted).version(2)).unwrap();
    send(&mut job, 1..2);
    assert_eq!(get(&mut job, "seen", "key/1"), Some(json!(-2)));
    let refusal = |table, key| job.look_up::<Value>(table, key).unwrap_err();
    assert!(matches!(refusal("seen", "key/0"), InspectError::NeedsCode(_)));
    assert!(matches!(refusal("windows", "0"), InspectError::NeedsCode(_)));
    assert!(matches!(refusal("unseen", "0"), InspectError::Unknown(_)));
    assert!(matches!(refusal("local", "one"), InspectError::NeedsCode(_)));
}

/// Like a `Uuid`, it is stored as bytes and shown otherwise.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Id(CString);

impl fmt::Display for Id {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:?}", self.0.as_bytes())
    }
}

#[test]
fn a_key_that_is_stored_as_bytes_is_not_denied() {
    let define = |job: &mut Job| {
        let numbers = job.read(Source::<u8>::json("numbers"));
        let keyed = numbers.key_by(|&it| Id(CString::new([it]).unwrap()));
        let _: Stream<()> = keyed.scan("counts", |count: &mut u8, _, _| *count += 1);
    };
    let mut job = rehearse(define, 1, 1);
    send(&mut job, 65..66);
    assert_eq!(get(&mut job, "counts", "A"), Some(json!(1)));
    assert!(matches!(job.look_up::<u8>("counts", "[65]"), Err(InspectError::NeedsCode(_))));
}

/// Remembers the last word of each number.
struct Words(Table<u32, String>);

impl Process for Words {
    type Key = u32;
    type In = u32;
    type Out = ();

    fn on_event(&mut self, key: &u32, _: u32, _: &mut Out<'_, ()>) {
        self.0.insert(key, format!("word {key}"));
    }

    fn prefetch(&mut self, key: &u32, _: &u32) {
        self.0.prefetch(key);
    }

    fn prefetch_answer(&mut self, key: &u32) {
        self.0.prefetch(key);
    }

    fn answer(&mut self, key: &u32) -> Option<String> {
        self.0.get(key).map(|word| json!(*word).to_string())
    }
}

fn words(keyed: Keyed<u32, u32>) {
    _ = keyed.process(|state| {
        state.answers("words");
        state.divide_by_key();
        Words(state.table("words").on_demand())
    });
}

fn numbers(job: &mut Job) -> Keyed<u32, u32> {
    job.read(Source::<u32>::json("numbers")).key_by(u32::clone)
}

#[test]
fn a_process_answers_in_the_task_that_has_the_key_even_from_state_that_is_only_in_the_log() {
    let jobs: [fn(&mut Job); 2] =
        [|job| words(numbers(job)), |job| words(numbers(job).partitioned_by(Partitioner::Crc32))];
    for (define, (partitions, tasks)) in
        jobs.into_iter().flat_map(|it| [(it, (1, 1)), (it, (6, 4))])
    {
        let cache = Box::new(UnnamedFile::new(std::env::temp_dir()));
        let memory = Memory::new(Budget::new(usize::MAX), cache, Sizes::TINY, 7);
        let mut job = rehearse(define, partitions, tasks).with_memory(memory);
        (0..100).for_each(|tens| send(&mut job, 10 * tens..10 * tens + 10));
        job.crash();
        for number in (0..1_100).step_by(37) {
            let (key, word) =
                (number.to_string(), (number < 1_000).then(|| format!("word {number}")));
            assert_eq!(job.ask("words", &key), Ok(word));
            assert_eq!(get(&mut job, "words", &(number + 5).to_string()).is_some(), number < 995);
        }
        assert!(matches!(job.ask::<String>("words", "one"), Err(InspectError::NeedsCode(_))));
        assert!(matches!(job.ask::<String>("deeds", "1"), Err(InspectError::Unknown(_))));
    }
}

#[test]
fn a_process_whose_keys_could_be_in_any_task_does_not_guess() {
    let mut job = rehearse(|job| words(numbers(job).already_partitioned()), 2, 2);
    send(&mut job, 0..4);
    assert!(matches!(job.ask::<String>("words", "1"), Err(InspectError::Unknown(_))));
}

#[test]
fn a_value_that_is_too_large_to_send_is_refused() {
    let define = |job: &mut Job| {
        let _: Stream<()> = numbers(job).scan("texts", |text: &mut String, mib, _| {
            *text = "\0".repeat((mib as usize) << 20);
        });
    };
    let mut job = rehearse(define, 1, 1);
    send(&mut job, 1..3);
    assert_eq!(job.look_up_in_tasks::<String>("texts", "1").unwrap().unwrap().len(), 1 << 20);
    let refusal = job.look_up_in_tasks::<String>("texts", "2").unwrap_err();
    assert!(refusal.to_string().contains("at most 8 MiB"), "{refusal}");
}
