//! A partition as a vector, with which every reader and every size must agree after each seeded change.

use std::collections::BTreeSet;

use kafka_protocol::ResponseError::OffsetOutOfRange;
use kafka_protocol::messages::DescribeLogDirsRequest;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tagline_batch::BatchBuilder;
use tagline_log::Command;
use tagline_log::backup::BackupId;

use crate::compaction::{consume, delete};
use crate::configs::set;
use crate::extents::{begin_backup, call, fetched_extent, move_to_new_shard};
use crate::harness::{Cluster, until};
use crate::wire::*;

const MAX_TIMESTAMP: i64 = -3;
const BATCH_RECORDS: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Step {
    Append,
    Delete,
    ExpireBySize,
    ExpireByAge,
    Compact,
    Move,
    DeleteDuringBackup,
    Jump,
}

struct Record {
    offset: i64,
    key: u8,
    time_ms: i64,
    is_replaced: bool,
}

struct Model {
    cluster: Cluster,
    rng: StdRng,
    shard: u16,
    /// All that it has had, of which the first few are deleted.
    records: Vec<Record>,
    deleted: usize,
    next: i64,
    /// Every batch has the same size.
    batch_bytes: usize,
    /// How many records the last pass of compaction covered, and the size of its copy.
    compacted: (usize, usize),
}

impl Model {
    /// The offset after so many records.
    fn after(&self, records: usize) -> i64 {
        self.records[..records].last().map_or(0, |it| it.offset + 1)
    }

    fn kept(&self) -> impl Iterator<Item = &Record> {
        self.records[self.deleted..].iter().filter(|it| !it.is_replaced)
    }

    fn rows_from(&self, offset: i64) -> Vec<String> {
        let later = self.kept().filter(|it| it.offset >= offset);
        later
            .map(|Record { offset, key, .. }| format!(r#"{offset}:{key}={{"v":"{offset:020}"}}"#))
            .collect()
    }

    /// A batch, like a copy, takes its room until all of it is deleted.
    fn bytes(&self) -> usize {
        let (covered, copy_bytes) = self.compacted;
        let batches = (self.records.len() - covered.max(self.deleted)).div_ceil(BATCH_RECORDS);
        batches * self.batch_bytes + if self.deleted < covered { copy_bytes } else { 0 }
    }

    /// The start, the end and the size that `stream describe` gives.
    fn described(&self) -> [i64; 3] {
        let printed = self.cluster.cli().run(&["stream", "describe", TOPIC, "--json"]).unwrap();
        let described: Value = serde_json::from_str(&printed).unwrap();
        ["start", "end", "bytes"].map(|it| described["offsets"][0][it].as_i64().unwrap())
    }

    fn append(&mut self, keys: [u8; BATCH_RECORDS]) {
        let (mut builder, mut data) = (BatchBuilder::default(), Vec::new());
        for key in keys {
            let (offset, time_ms) = (self.next, self.rng.random_range(1..60));
            let value = format!(r#"{{"v":"{offset:020}"}}"#);
            builder.push(time_ms, Some(key.to_string().as_bytes()), Some(value.as_bytes()));
            self.records.push(Record { offset, key, time_ms, is_replaced: false });
            self.next += 1;
        }
        builder.finish(None, &mut data);
        self.batch_bytes = data.len();
        self.cluster.with_leader(|wire| wire.produce(data.clone()));
    }

    fn delete(&mut self) {
        self.deleted = self.rng.random_range(self.deleted..=self.records.len());
        let start = self.after(self.deleted);
        assert_eq!(self.cluster.with_leader(|wire| delete(wire, start)), start);
    }

    /// Sets a limit until it has left only so many batches.
    fn expire(&mut self, setting: &'static str, limit: usize, batches: usize) {
        self.deleted = self.records.len() - batches * BATCH_RECORDS;
        set(&mut self.cluster.leader(), setting, limit);
        until(|| Ok(self.cluster.leader().list_offset(EARLIEST)? >= self.after(self.deleted)));
        set(&mut self.cluster.leader(), setting, -1);
    }

    fn compact(&mut self) {
        // A replaced record in the last batch shows when a pass has covered everything.
        self.append([0, 0, 1]);
        let mut keys = BTreeSet::new();
        self.records.iter_mut().rev().for_each(|it| it.is_replaced = !keys.insert(it.key));
        let (mut wire, start) = (self.cluster.leader(), self.after(self.deleted));
        set(&mut wire, "cleanup.policy", "compact,delete");
        set(&mut wire, "max.compaction.lag.ms", 1);
        until(|| Ok(consume(&mut self.cluster.leader(), start)?.len() <= self.kept().count()));
        set(&mut wire, "cleanup.policy", "delete");
        self.compacted = (self.records.len(), self.described()[2] as usize);
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Append => {
                let keys = [(); BATCH_RECORDS].map(|()| self.rng.random_range(0..6));
                self.append(keys);
            }
            Step::Delete => self.delete(),
            Step::ExpireBySize => {
                let batches = self.rng.random_range(1..3);
                (0..=batches).for_each(|_| self.take(Step::Append));
                self.expire("retention.bytes", batches * self.batch_bytes, batches);
            }
            Step::ExpireByAge => self.expire("retention.ms", 1, 0),
            Step::Compact => self.compact(),
            Step::Move => {
                self.shard += 1;
                move_to_new_shard(&self.cluster, self.shard);
            }
            Step::DeleteDuringBackup => {
                self.deleted = self.rng.random_range(self.deleted..=self.records.len());
                let end_backup =
                    begin_backup(&self.cluster, self.shard, BackupId(self.rng.random()));
                self.cluster.with_leader(|wire| delete(wire, self.after(self.deleted)));
                self.check_readers();
                end_backup();
            }
            Step::Jump => {
                self.next += 1 << 40;
                call(&self.cluster, self.shard, Command::SkipOffsets(self.next as u64));
            }
        }
    }

    fn check_kafka(&self, wire: &mut Wire) -> Outcome<()> {
        let (start, end) = (self.after(self.deleted), self.after(self.records.len()));
        assert_eq!((wire.list_offset(EARLIEST)?, wire.list_offset(LATEST)?), (start, end));
        for offset in (self.deleted..=self.records.len()).map(|it| self.after(it)) {
            // The newest batches are still served from memory for a few seconds after a pass.
            let replaced = || self.records.iter().filter(|it| it.is_replaced);
            let mut rows = consume(wire, offset)?;
            rows.retain(|row| !replaced().any(|it| row.starts_with(&format!("{}:", it.offset))));
            assert_eq!(rows, self.rows_from(offset));
        }
        for offset in [end, end.midpoint(self.next), self.next] {
            let (_, told_end, has_batches) = fetched_extent(wire, offset)?;
            assert_eq!((told_end, has_batches), (offset, false));
        }
        let newest_ms = self.kept().map(|it| it.time_ms).max().unwrap_or(0);
        for (question, time_ms) in [(0, 0), (30, 30), (50, 50), (MAX_TIMESTAMP, newest_ms)] {
            let first = self.kept().find(|it| it.time_ms >= time_ms).map_or(-1, |it| it.offset);
            assert_eq!(wire.list_offset(question)?, first, "at the time {question}");
        }
        Ok(())
    }

    fn check_readers(&self) {
        self.cluster.with_leader(|wire| self.check_kafka(wire));
        // A fetch learns of a new start within a second.
        for offset in
            [self.after(self.deleted) - 1, self.next + 1].into_iter().filter(|&it| it >= 0)
        {
            until(|| {
                Ok(fetched_extent(&mut self.cluster.leader(), offset) == Err(OffsetOutOfRange))
            });
        }
        let query = format!(
            "SET 'execution.runtime-mode' = 'batch'; \
             CREATE TABLE {TOPIC} (v STRING); SELECT v FROM {TOPIC};"
        );
        for command in [["stream", "read", TOPIC], ["sql", "-e", &query]] {
            let printed = self.cluster.cli().run(&command).unwrap();
            let values = printed.split(|it: char| !it.is_ascii_digit()).filter(|it| it.len() == 20);
            let offsets = Vec::from_iter(values.map(|it| it.parse::<i64>().unwrap()));
            assert_eq!(offsets, Vec::from_iter(self.kept().map(|it| it.offset)), "{command:?}");
        }
        let first = self.records.get(self.deleted).map_or(self.next, |it| it.offset);
        assert_eq!(self.described()[..2], [first, self.next]);
    }

    /// Room is freed some time after the start has risen.
    fn check_sizes(&self) {
        let bytes = self.bytes() as i64;
        until(|| Ok(self.described()[2] <= bytes));
        let request = DescribeLogDirsRequest::default().with_topics(None);
        let directories = self.cluster.leader().call(&request).unwrap();
        let told = directories.results[0].topics[0].partitions[0].partition_size;
        // After a move, a copy is written again at some time, without its records that were deleted.
        let (covered, copy_bytes) = self.compacted;
        let may_shrink = self.shard > 1 && (1..covered).contains(&self.deleted);
        let least = if may_shrink { bytes - copy_bytes as i64 + 1 } else { bytes };
        for size in [self.described()[2], told] {
            assert!((least..=bytes).contains(&size), "{size} bytes are given for {bytes}");
        }
    }
}

fn run(seed: u64) {
    use Step::*;
    let (cluster, mut rng) = (Cluster::start(&["--partitions", "1"]), StdRng::seed_from_u64(seed));
    let mut steps = [Delete, ExpireBySize, Compact, Move, DeleteDuringBackup, Jump].repeat(2);
    steps.extend([Append; 6].into_iter().chain([Delete, Jump, ExpireByAge]));
    steps.shuffle(&mut rng);
    let (records, deleted, next, batch_bytes, compacted) = Default::default();
    let mut model =
        Model { cluster, rng, shard: 1, records, deleted, next, batch_bytes, compacted };
    for step in steps {
        println!("seed {seed}: {step:?}");
        model.take(step);
        model.check_readers();
        model.check_sizes();
    }
}

#[test]
fn every_reader_and_size_agrees_with_a_vector_under_every_kind_of_change() {
    let seeds = std::env::var("SEEDS").map_or(3, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in 0..seeds {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || run(seed)).unwrap();
        }
    });
}
