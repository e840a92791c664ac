//! What a task has made since its last marker: a slice in the making for each tag.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_batch::BatchBuilder;
use tagline_log::Tag;
use tagline_state::Time;
use tagline_state::encoding::{partition_hash, put};

use super::forward::ItemHeader;

/// A task takes no more input once its next marker is about this large.
const FULL_BYTES: usize = 256 << 10;
/// A slice takes nothing more once it is this large. Only one enormous step can get it there.
const SLICE_BYTES: usize = 1 << 20;
/// One record or event must leave room in a marker for a slice's worth of others. Headers do not count,
/// because they differ from stage to stage, and what one stage has committed the next must be able to pass on.
const MAX_ITEM_BYTES: usize = 4 << 20;

/// One slice of a marker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub tag: Tag,
    pub count: u32,
    pub data: Bytes,
}

/// The tags to which a job's plan has its tasks write. All tasks of a thread share it.
pub(crate) trait Destinations {
    /// How many partitions each output has.
    fn output_partitions(&self) -> u32;

    /// A partition of the stream that has this place in the plan.
    fn output_tag(&self, stream: usize, partition: u32) -> Tag;

    /// Where a shuffle to stage `to` sends the keys with this hash.
    fn shuffle_tag(&self, shuffle: usize, to: usize, hash: u32) -> Tag;

    /// The number of the task of a stage that has the keys with this hash.
    fn task_for(&self, stage: usize, hash: u32) -> u32;

    /// Where items are forwarded to a partition of the first stage.
    fn forwarding_tag(&self, partition: u32) -> Tag;

    /// Where rejects are sent back to the first task.
    fn returned_rejects(&self) -> Tag;
}

pub struct Outbox {
    destinations: Rc<dyn Destinations>,
    /// Each sink's stream, by its place in the plan.
    sinks: Vec<usize>,
    /// How many partitions each has.
    partitions: u32,
    /// The partitions of what is being run, in order. It may write each, modulo `partitions`.
    pub(crate) writable: Rc<[u32]>,
    /// The number of the lane that is being run. No other lane of its stage has it, in any task.
    pub sender: u32,
    batches: BTreeMap<Tag, BatchBuilder>,
    shuffled: BTreeMap<Tag, (u32, Vec<u8>)>,
    /// Slices that were full, oldest first.
    closed: Vec<Part>,
    bytes: usize,
    /// How many records and events it has ever taken.
    items: u64,
    /// What the next marker's state delta is expected to add.
    pub(crate) state_bytes: usize,
}

impl Outbox {
    pub(crate) fn new(destinations: Rc<dyn Destinations>, sinks: Vec<usize>) -> Self {
        Self {
            partitions: destinations.output_partitions(),
            destinations,
            sinks,
            writable: Rc::new([]),
            sender: 0,
            batches: BTreeMap::new(),
            shuffled: BTreeMap::new(),
            closed: Vec::new(),
            bytes: 0,
            items: 0,
            state_bytes: 0,
        }
    }

    /// A number that stays with the lane that is being run. Tasks that share a partition have the same.
    pub fn lane(&self) -> u32 {
        self.writable[0]
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(crate) fn items(&self) -> u64 {
        self.items
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.bytes + self.state_bytes >= FULL_BYTES
    }

    /// Whether its output alone is several times what a marker should have.
    pub(crate) fn is_overfull(&self) -> bool {
        self.bytes >= 3 * FULL_BYTES
    }

    /// The partition to which the lane that is being run writes a record with this key.
    pub fn partition_for(&self, key: Option<&[u8]>) -> u32 {
        // A task with several partitions takes the one for the key if it has it, or else another.
        let partition = match (&self.writable[..], key) {
            (writable @ [_, _, ..], Some(key)) => {
                let hash = partition_hash(key);
                let at = writable.binary_search(&(hash % self.partitions));
                writable[at.unwrap_or(hash as usize % writable.len())]
            }
            (writable, _) => writable[0],
        };
        partition % self.partitions
    }

    /// The number of the task of a stage that has the keys with this hash.
    pub(crate) fn task_for(&self, stage: usize, hash: u32) -> u32 {
        self.destinations.task_for(stage, hash)
    }

    /// Adds a record to one of the lane's partitions of the stream of sink number `sink`.
    pub fn write(
        &mut self,
        (sink, partition): (usize, u32),
        time: Time,
        (key, value): (Option<&[u8]>, Option<&[u8]>),
        headers: &[(String, Option<Vec<u8>>)],
    ) {
        let tag = self.destinations.output_tag(self.sinks[sink], partition);
        let batch = self.batches.entry(tag).or_default();
        let before = batch.size();
        if headers.is_empty() {
            batch.push(time.max(0), key, value);
            check_size(key.map_or(0, <[u8]>::len) + value.map_or(0, <[u8]>::len));
        } else {
            let headers =
                Vec::from_iter(headers.iter().map(|(name, value)| (&**name, value.as_deref())));
            batch.push_with_headers(time.max(0), key, value, &headers);
            check_size(batch.size() - before);
        }
        self.bytes += batch.size() - before;
        self.items += 1;
        if batch.size() >= SLICE_BYTES {
            self.closed.extend(self.batches.remove_entry(&tag).map(batch_part));
        }
    }

    /// Adds the event that `encode` writes to a shuffle, for the task of stage `to` that has
    /// `hash`. `encode` gives the event's size without its header.
    pub fn send(
        &mut self,
        shuffle: usize,
        to: usize,
        hash: u32,
        encode: impl FnOnce(&mut Vec<u8>) -> usize,
    ) {
        self.add_item(self.destinations.shuffle_tag(shuffle, to, hash), encode);
    }

    /// Adds the item that `encode` writes, for a partition of the first stage. `encode` gives its size.
    pub fn forward(&mut self, header: ItemHeader, encode: impl FnOnce(&mut Vec<u8>) -> usize) {
        self.add_item(self.destinations.forwarding_tag(header.partition), |out| {
            put(out, &header);
            encode(out)
        });
    }

    /// Adds the reject that `encode` writes, for the job's first task.
    pub(crate) fn return_reject(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        self.add_item(self.destinations.returned_rejects(), |out| {
            let start = out.len();
            encode(out);
            out.len() - start
        });
    }

    /// Adds a small item to each of these tags of a shuffle.
    pub(crate) fn broadcast(&mut self, tags: &[Tag], encode: impl Fn(&mut Vec<u8>)) {
        for &tag in tags {
            self.add_item(tag, |out| {
                encode(out);
                0
            });
        }
    }

    #[inline]
    fn add_item(&mut self, tag: Tag, encode: impl FnOnce(&mut Vec<u8>) -> usize) {
        let (count, events) =
            self.shuffled.entry(tag).or_insert_with(|| (0, Vec::with_capacity(256)));
        let before = events.len();
        check_size(encode(events));
        *count += 1;
        self.items += 1;
        self.bytes += events.len() - before;
        if events.len() >= SLICE_BYTES {
            self.closed.extend(self.shuffled.remove_entry(&tag).map(shuffle_part));
        }
    }

    /// Everything, with each tag's parts in order.
    pub(crate) fn take(&mut self) -> Vec<Part> {
        let mut parts = std::mem::take(&mut self.closed);
        parts.extend(std::mem::take(&mut self.batches).into_iter().map(batch_part));
        parts.extend(std::mem::take(&mut self.shuffled).into_iter().map(shuffle_part));
        (self.bytes, self.state_bytes) = (0, 0);
        parts
    }
}

fn check_size(bytes: usize) {
    assert!(
        bytes <= MAX_ITEM_BYTES,
        "an event of {bytes} bytes is over the limit of 4 MiB; split it"
    );
}

fn batch_part((tag, mut batch): (Tag, BatchBuilder)) -> Part {
    let (count, mut data) = (batch.count(), Vec::new());
    batch.finish(None, &mut data);
    tagline_batch::mark_as_from_job(&mut data);
    Part { tag, count, data: data.into() }
}

fn shuffle_part((tag, (count, events)): (Tag, (u32, Vec<u8>))) -> Part {
    Part { tag, count, data: events.into() }
}
