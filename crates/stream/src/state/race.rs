//! An experiment: billing's use of its held impressions, on our store and on an embedded one.
//!
//! `TASKS=25 HELD=400000 BUDGET_MB=64 cargo test --release -p tagline-stream race -- --ignored --nocapture`

use std::cell::RefCell;
use std::rc::Rc;

use super::{Arena, Store};
use crate::{Expiring, Time};

type Value = ([u8; 7], u32, bool);

trait Map {
    fn get(&mut self, task: usize, key: [u8; 9]) -> Option<Value>;
    fn insert(&mut self, task: usize, key: [u8; 9], value: Value, expiry: Time);
    /// Expires entries, and gives the bytes of changelog that a commit adds.
    fn commit(&mut self, task: usize, watermark: Time) -> usize;
}

fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

fn counter(file: &str, label: &str) -> u64 {
    let table = std::fs::read_to_string(file).unwrap();
    let line = table.lines().find_map(|it| it.strip_prefix(label)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

fn cpu_ns() -> u64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap() * 10_000_000).sum()
}

/// Tasks take turns of 14 impressions and a click. The second half is measured, with state at full size.
fn drive(map: &mut impl Map) {
    let (tasks, held) = (setting("TASKS", 25), setting("HELD", 400_000));
    let key = |task: u64, number: u64| {
        let mut key = [15; 9];
        key[1..].copy_from_slice(
            &(task << 40 | number).wrapping_mul(0x9E37_79B9_7F4A_7C15).to_be_bytes(),
        );
        key
    };
    let time = |number: u64| 1_800_000_000_000 + (number * 1000 / 2800) as Time;
    let (mut start, mut logged) = (None, 0);
    for first in (0..2 * held).step_by(14) {
        if first >= held && start.is_none() {
            (start, logged) = (Some((cpu_ns(), counter("/proc/self/io", "wchar:"))), 0);
        }
        for task in 0..tasks {
            for number in first..first + 14 {
                assert!(map.get(task as usize, key(task, number)).is_none());
                map.insert(
                    task as usize,
                    key(task, number),
                    ([7; 7], 50_000, false),
                    time(number + held),
                );
            }
            let age = (700.0 * (0.9 * held as f64 / 700.0).powf(rand::random())) as u64;
            let clicked = first.saturating_sub(age);
            let value = map.get(task as usize, key(task, clicked)).unwrap();
            map.insert(
                task as usize,
                key(task, clicked),
                (value.0, value.1, true),
                time(clicked + held),
            );
            logged += map.commit(task as usize, time(first));
        }
    }
    let ((cpu, written), count) = (start.unwrap(), (tasks * held) as f64);
    println!(
        "an impression: {:.0} ns, {:.1} bytes of changelog, {:.1} written locally, {:.1} of memory",
        (cpu_ns() - cpu) as f64 / count,
        logged as f64 / count,
        (counter("/proc/self/io", "wchar:") - written) as f64 / count,
        (counter("/proc/self/status", "VmHWM:") << 10) as f64 / count,
    );
}

struct Ours(Vec<(Expiring<[u8; 9], Value>, Rc<RefCell<Arena>>, u64)>, Vec<u8>);

impl Map for Ours {
    fn get(&mut self, task: usize, key: [u8; 9]) -> Option<Value> {
        self.0[task].0.get(&key).map(|it| it.0)
    }

    fn insert(&mut self, task: usize, key: [u8; 9], value: Value, expiry: Time) {
        self.0[task].0.insert(&key, &value, expiry);
    }

    fn commit(&mut self, task: usize, watermark: Time) -> usize {
        let ((_, arena, place), out) = (&mut self.0[task], &mut self.1);
        let mut arena = arena.borrow_mut();
        while arena.expire(watermark) {}
        out.clear();
        arena.prepare_commit(*place);
        arena.write_delta(*place, out);
        let stamp = tagline_log::Stamp(1_800_000_000_000_000_000 + *place * 10_000);
        let span = super::arena::Span { from: stamp, through: stamp };
        arena.note_saved(*place, tagline_log::Position { stamp, ..Default::default() }, span);
        arena.oldest();
        *place += out.len() as u64;
        out.len()
    }
}

#[test]
#[ignore = "an experiment"]
fn race_ours() {
    let budget = super::Budget::new((setting("BUDGET_MB", 1 << 20) << 20) as usize);
    let cache = Box::new(super::UnnamedFile::new(std::env::temp_dir()));
    let memory = super::Memory::new(budget, cache, super::Sizes::USUAL, 1);
    let make = |_| {
        let arena = Rc::new(RefCell::new(Arena::new()));
        arena.borrow_mut().attach(&memory);
        arena.borrow_mut().resume();
        (Expiring::new(arena.clone()).without_read_back(), arena, 0)
    };
    drive(&mut Ours((0..setting("TASKS", 25)).map(make).collect(), Vec::new()));
}

/// All tasks share one tree. It is spared expiry, and the changelog that it would need as well.
struct Embedded(fjall::Keyspace);

impl Map for Embedded {
    fn get(&mut self, _: usize, key: [u8; 9]) -> Option<Value> {
        self.0.get(key).unwrap().map(|it| crate::encoding::recall(&it))
    }

    fn insert(&mut self, _: usize, key: [u8; 9], value: Value, expiry: Time) {
        self.0.insert(key, postcard::to_stdvec(&(value, expiry)).unwrap()).unwrap();
    }

    fn commit(&mut self, _: usize, _: Time) -> usize {
        0
    }
}

#[test]
#[ignore = "an experiment"]
fn race_embedded() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), setting("BUDGET_MB", 64) << 20);
    let builder = fjall::Database::builder(folder.path()).manual_journal_persist(true);
    let database = builder.cache_size(bytes).worker_threads(2).open().unwrap();
    let options = || {
        fjall::KeyspaceCreateOptions::default()
            .manual_journal_persist(true)
            .max_memtable_size(16 << 20)
    };
    drive(&mut Embedded(database.keyspace("held", options).unwrap()));
}
