//! Choosing the rows that an announcement brings.

use std::collections::BTreeMap;

use bytes::Bytes;
use tagline_batch::{Batch, BatchBuilder, Unpacker};
use tagline_state::Time;

/// An announcement takes no further witness once it has so many, or so many bytes of them.
const MAX_WITNESSES: usize = 32;
const WITNESS_BYTES: usize = 16 << 10;
/// The same for one that stands for batches of another job.
const MAX_RELAYED_WITNESSES: usize = 512;
const RELAYED_WITNESS_BYTES: usize = 128 << 10;
/// Batches of so many bytes wait for no later announcement.
const MAX_WAITING_BYTES: usize = 1 << 20;

pub(super) fn parse(data: &[u8]) -> Batch<'_> {
    Batch::parse(data).expect("it was written here")
}

/// A batch of the latest row that the watermark has passed, and of the latest in each of the last steps of time that it
/// has not. A deletion shows no time, and is left out.
pub(super) fn witnesses(batches: &[Batch<'_>], step: Time, watermark: Time) -> Vec<u8> {
    let mut unpackers = Vec::from_iter(batches.iter().map(|_| Unpacker::new()));
    let records = unpackers.iter_mut().zip(batches).flat_map(|(it, &batch)| it.records(batch));
    let mut latest = BTreeMap::new();
    for record in records.flatten().flatten().filter(|it| it.value.is_some()) {
        let open_step = (record.timestamp_ms >= watermark).then(|| record.timestamp_ms / step);
        let kept = latest.entry(open_step).or_insert(record);
        if record.timestamp_ms >= kept.timestamp_ms {
            *kept = record;
        }
    }
    let (passed, mut batch, mut data) = (latest.remove(&None), BatchBuilder::default(), Vec::new());
    for record in passed.iter().chain(latest.values().rev()).take(MAX_WITNESSES) {
        let bytes = record.value.map_or(0, <[u8]>::len) + record.key.map_or(0, <[u8]>::len);
        if batch.is_empty() || batch.size() + bytes <= WITNESS_BYTES {
            batch.push_record(record);
        }
    }
    batch.finish(None, &mut data);
    data
}

/// The batches that a task which goes by age has written since its last announcement, as far as they may have a witness.
#[derive(Default)]
pub(super) struct Unwitnessed {
    batches: Vec<Bytes>,
    bytes: usize,
    /// The age that their input had at most.
    age: Time,
    /// Whether that input is another job's output. The rows that were logged last need not be the latest then, since
    /// that job's tasks write their backlogs at their own paces.
    pub is_relayed: bool,
}

impl Unwitnessed {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.is_relayed && self.bytes > MAX_WAITING_BYTES
    }

    pub fn add(&mut self, data: &Bytes, age: Time) {
        let time = |data: &Bytes| parse(data).max_timestamp_ms();
        if !self.is_relayed {
            if self.batches.last().is_some_and(|it| time(it) > time(data)) {
                return;
            }
            self.batches.clear();
        }
        self.batches.push(data.clone());
        (self.bytes, self.age) = (self.bytes + data.len(), age);
    }

    /// A batch of their witnesses, and its age.
    pub fn take(&mut self) -> (Vec<u8>, Time) {
        let Self { batches, age, is_relayed, .. } = std::mem::take(self);
        self.is_relayed = is_relayed;
        let batches = Vec::from_iter(batches.iter().map(|it| parse(it)));
        (
            if is_relayed {
                last_of_each_input(&batches)
            } else {
                witnesses(&batches, 1, Time::MAX)
            },
            age,
        )
    }
}

/// A batch of the last row of each timestamp, which is the last of each batch of the input. If those are too many, it has
/// some that are evenly spread.
fn last_of_each_input(batches: &[Batch<'_>]) -> Vec<u8> {
    let mut unpackers = Vec::from_iter(batches.iter().map(|_| Unpacker::new()));
    let mut last = BTreeMap::new();
    for (at, (unpacker, &batch)) in unpackers.iter_mut().zip(batches).enumerate() {
        let records = unpacker.records(batch).into_iter().flatten().flatten();
        records
            .filter(|it| it.value.is_some())
            .for_each(|it| _ = last.insert((it.timestamp_ms, at), it));
    }
    let sizes =
        last.values().map(|it| it.value.map_or(0, <[u8]>::len) + it.key.map_or(0, <[u8]>::len));
    let by_bytes = sizes.sum::<usize>().div_ceil(RELAYED_WITNESS_BYTES);
    let stride = last.len().div_ceil(MAX_RELAYED_WITNESSES).max(by_bytes).max(1);
    let (mut batch, mut data) = (BatchBuilder::default(), Vec::new());
    for record in last.values().rev().step_by(stride) {
        let bytes = record.value.map_or(0, <[u8]>::len) + record.key.map_or(0, <[u8]>::len);
        if batch.is_empty() || batch.size() + bytes <= 2 * RELAYED_WITNESS_BYTES {
            batch.push_record(record);
        }
    }
    batch.finish(None, &mut data);
    data
}
