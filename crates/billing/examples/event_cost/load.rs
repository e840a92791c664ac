//! Seeded input for each job, in small batches as a broker stores them: as columns if they are not urgent, and
//! otherwise compressed with lz4.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use tagline_batch::{Batch, BatchBuilder, ColumnBuilder, Compression, Unpacker};
use tagline_stream::Partitioner;

use crate::binary::Serializer;
use crate::thread::{START_MS, Thread};

/// The events of a turn come in at least this many batches.
const PRODUCERS: u32 = 3;
/// A click or a payment is for one of this many latest ids of its partition.
const RECENT_IDS: usize = 10_000;

const COLUMNAR_STREAMS: [&str; 2] = ["bids", "impressions"];

/// Makes an event of a partition for this time, and gives its stream and its JSON.
pub type Recipe = fn(&mut Load, usize, u64) -> (&'static str, String);

pub struct Load {
    recipe: Recipe,
    serializer: Option<Serializer>,
    rng: SmallRng,
    /// Samples of the ranks of 9,000 advertisers.
    ranks: Vec<u16>,
    /// For each partition, ids that belong there, and how many of them have been used.
    ids: Vec<(Vec<u64>, usize)>,
    batches: BTreeMap<&'static str, BatchBuilder>,
}

impl Load {
    pub fn new(recipe: Recipe, partitions: u32, serializer: Option<Serializer>) -> Self {
        let (mut rng, law) =
            (SmallRng::seed_from_u64(1), Zipf::new(9_000.0, 1.1).expect("positive"));
        Self {
            recipe,
            serializer,
            ranks: (0..1 << 19).map(|_| rng.sample::<f64, _>(law) as u16).collect(),
            rng,
            ids: vec![Default::default(); partitions as usize],
            batches: BTreeMap::new(),
        }
    }

    pub fn send(&mut self, thread: &mut Thread, partition: u32, now: Duration, events: u32) {
        for left in (0..events).rev() {
            let ts = START_MS + (now - crate::EVENT_PERIOD * left).as_millis() as u64;
            let (stream, value) = (self.recipe)(self, partition as usize, ts);
            let binary = self.serializer.as_mut().map(|it| it.encode(thread, stream, &value));
            let value = binary.unwrap_or(value.into_bytes());
            let batch =
                self.batches.entry(stream).or_insert_with(|| BatchBuilder::new(Compression::Lz4));
            batch.push(ts as i64, None, Some(&value));
            if left % events.div_ceil(PRODUCERS).max(PRODUCERS) > 0 {
                continue;
            }
            for (stream, batch) in self.batches.iter_mut().filter(|(_, it)| !it.is_empty()) {
                let (count, mut data) = (batch.count(), Vec::new());
                batch.finish(None, &mut data);
                if COLUMNAR_STREAMS.contains(stream) && self.serializer.is_none() {
                    data = as_columns(&data);
                }
                thread.send(
                    now,
                    thread.job.tag(stream, partition).expect("it is read"),
                    count,
                    data,
                );
            }
        }
    }

    fn rank(&mut self) -> u32 {
        self.ranks[self.rng.random_range(0..self.ranks.len())].into()
    }

    fn new_id(&mut self, partition: usize) -> u64 {
        while self.ids[partition].0.len() == self.ids[partition].1 {
            let id: u64 = self.rng.random();
            let home = Partitioner::Murmur2
                .partition(format!("{id:016x}").as_bytes(), self.ids.len() as u32);
            self.ids[home as usize].0.push(id);
        }
        let (ids, used) = &mut self.ids[partition];
        *used += 1;
        ids[*used - 1]
    }

    fn recent_id(&mut self, partition: usize) -> u64 {
        let (ids, used) = &self.ids[partition];
        let back = self.rng.random_range(1..=RECENT_IDS.min(*used).max(1));
        used.checked_sub(back).map_or(0, |at| ids[at])
    }
}

fn as_columns(batch: &[u8]) -> Vec<u8> {
    let (mut columns, mut data) = (ColumnBuilder::default(), Vec::new());
    let batch = Batch::parse(batch).expect("it was just built");
    Unpacker::new().validate_with(batch, |record| columns.push(record)).expect("it is sound");
    assert!(columns.finish(Compression::Lz4, None, &mut data), "its values are JSON objects");
    data
}

pub fn billing(load: &mut Load, partition: usize, ts: u64) -> (&'static str, String) {
    let (id, rank, price) =
        (load.rng.random::<u64>(), load.rank(), load.rng.random_range(1..2_000_000));
    match load.rng.random_range(0..20_000) {
        0 => ("budgets", format!(r#"{{"advertiser":"a{rank}","budget":{price},"ts":{ts}}}"#)),
        1..400 => {
            let shown = load.recent_id(partition);
            (
                "clicks",
                format!(r#"{{"click_id":"{id:016x}","impression_id":"{shown:016x}","ts":{ts}}}"#),
            )
        }
        400..6_000 => {
            let id = load.new_id(partition);
            (
                "impressions",
                format!(
                    r#"{{"impression_id":"{id:016x}","advertiser":"a{rank}","cpc":{price},"ts":{ts}}}"#
                ),
            )
        }
        _ => (
            "bids",
            format!(r#"{{"bid_id":"{id:016x}","advertiser":"a{rank}","price":{price},"ts":{ts}}}"#),
        ),
    }
}

pub fn visits(load: &mut Load, _: usize, ts: u64) -> (&'static str, String) {
    let (user, page) = (16 * load.rank() + load.rng.random_range(0..16), load.rank());
    ("views", format!(r#"{{"user":"user{user}","page":"/pages/{page}","ts":{ts}}}"#))
}

pub fn orders(load: &mut Load, partition: usize, ts: u64) -> (&'static str, String) {
    let (stream, id) = match load.rng.random() {
        true => ("orders", load.new_id(partition)),
        false => ("payments", load.recent_id(partition)),
    };
    (stream, format!(r#"{{"order":{},"ts":{ts}}}"#, id >> 16))
}
