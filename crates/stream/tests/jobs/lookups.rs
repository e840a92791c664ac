//! Reading a job's tables from its changelogs without its code, as a node does.

use std::ffi::CString;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tagline_dataflow::inspect::InspectError;
use tagline_state::UnnamedFile;
use tagline_stream::{
    Budget, Data, Definition, Job, Memory, Rehearsal, Sink, Sizes, Source, Stream,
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

fn get(job: &Rehearsal, table: &str, key: &str) -> Option<Value> {
    job.look_up(table, key).unwrap()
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
            assert_eq!(get(&job, "local", &number.to_string()), Some(json!(count)));
            assert_eq!(get(&job, "seen", &format!("key/{number}")), Some(json!({"count": count})));
        }
        assert_eq!(get(&job, "seen", "key/200"), None);

        job.upgrade(Definition::new("test", |job| _ = noted(job)).version(2)).unwrap();
        send(&mut job, 1..2);
        assert_eq!(get(&job, "seen", "key/1"), Some(json!({"note": "new", "count": 3})));
        assert_eq!(get(&job, "seen", "key/60"), Some(json!({"note": null, "count": 1})));
        job.roll_back().unwrap();
        assert_eq!(get(&job, "seen", "key/1"), Some(json!({"count": 3})));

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
        assert_eq!(get(&job, "sums", "true"), Some(json!(6)));
        assert_eq!(get(&job, "last", "5"), Some(json!(9)));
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
    assert_eq!(get(&job, "seen", "key/1"), Some(json!(-2)));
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
    assert_eq!(get(&job, "counts", "A"), Some(json!(1)));
    assert!(matches!(job.look_up::<u8>("counts", "[65]"), Err(InspectError::NeedsCode(_))));
}
