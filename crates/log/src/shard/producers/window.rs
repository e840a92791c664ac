//! What a shard remembers of one producer on one tag: in full as a [`Window`], or in a few bytes as
//! part of a [`Summary`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Published, Refusal, Serial, Tag};

/// An idempotent Kafka producer has at most this many batches of a partition in flight.
const BATCHES: usize = 5;
/// Sequence numbers wrap to zero after this.
const MAX_SEQUENCE: u32 = i32::MAX as u32;
/// Half of all sequence numbers, so that one that is ahead never passes for one that is behind.
const MAX_MERGED: u32 = 1 << 30;

pub(in crate::shard) enum Verdict {
    New,
    /// It was stored before. Where is no longer known if its producer was summarised since.
    Repeat(Option<Published>),
}

/// The last batches that one producer stored in one tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Window {
    epoch: u16,
    /// The sequence number that the next batch must start with.
    next: u32,
    /// Newest first, with no gap between them. A place that is unused has a count of zero.
    batches: [Batch; BATCHES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Batch {
    count: u32,
    /// Set if it stands for all the batches that were in a summary. Then `at` means nothing.
    is_merged: bool,
    at: Published,
}

const UNUSED: Batch =
    Batch { count: 0, is_merged: false, at: Published { offset: 0, logged_ms: 0 } };

impl Window {
    pub const EMPTY: Self = Self { epoch: 0, next: 0, batches: [UNUSED; BATCHES] };

    pub fn check(&self, serial: Serial, count: u32) -> Result<Verdict, Refusal> {
        if serial.epoch < self.epoch {
            return Err(Refusal::Replaced);
        } else if serial.epoch > self.epoch {
            return if serial.first == 0 { Ok(Verdict::New) } else { Err(Refusal::OutOfOrder) };
        }
        let mut first = self.next;
        for batch in &self.batches {
            first = first.wrapping_sub(batch.count) & MAX_SEQUENCE;
            let start = serial.first.wrapping_sub(first) & MAX_SEQUENCE;
            if batch.is_merged && start.saturating_add(count) <= batch.count {
                return Ok(Verdict::Repeat(None));
            } else if start == 0 && count == batch.count {
                return Ok(Verdict::Repeat(Some(batch.at)));
            }
        }
        if serial.first == self.next { Ok(Verdict::New) } else { Err(Refusal::OutOfOrder) }
    }

    pub fn record(&mut self, serial: Serial, count: u32, at: Published) {
        if self.epoch != serial.epoch {
            *self = Self { epoch: serial.epoch, ..Self::EMPTY };
        }
        self.batches.copy_within(..BATCHES - 1, 1);
        self.batches[0] = Batch { count, is_merged: false, at };
        self.next = serial.first.wrapping_add(count) & MAX_SEQUENCE;
    }
}

/// Windows of one producer, reduced to the sequence numbers that they cover. It is kept encoded,
/// at about five bytes a tag, so that a checkpoint only has to copy it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Summary(Bytes);

/// One window in a [`Summary`].
#[derive(Serialize, Deserialize)]
struct SequenceRange {
    /// The tag's bits less those of the tag before it.
    tag_step: u64,
    epoch: u16,
    next: u32,
    /// So many sequence numbers just before `next` are known to be stored.
    count: u32,
}

impl Summary {
    pub fn new<'a>(windows: impl Iterator<Item = (Tag, &'a Window)>) -> Self {
        let mut windows = Vec::from_iter(windows);
        windows.sort_unstable_by_key(|&(tag, _)| tag);
        let mut previous = 0;
        let ranges = windows.into_iter().map(|(tag, &Window { epoch, next, batches })| {
            let tag_step = tag.to_bits() - std::mem::replace(&mut previous, tag.to_bits());
            let count = batches.iter().map(|batch| batch.count).fold(0, u32::saturating_add);
            SequenceRange { tag_step, epoch, next, count: count.min(MAX_MERGED) }
        });
        let bytes = postcard::to_stdvec(&Vec::from_iter(ranges)).expect("it can be serialized");
        Self(bytes.into_boxed_slice().into())
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// How many windows it has. Their list is encoded with its length in front.
    pub fn len(&self) -> usize {
        postcard::from_bytes::<u32>(&self.0).unwrap_or(0) as usize
    }

    /// A summary that no shard made yields nothing.
    pub fn windows(&self) -> impl Iterator<Item = (Tag, Window)> + use<> {
        let ranges: Vec<SequenceRange> = postcard::from_bytes(&self.0).unwrap_or_default();
        let mut bits = 0u64;
        ranges.into_iter().map(move |SequenceRange { tag_step, epoch, next, count }| {
            bits = bits.wrapping_add(tag_step);
            let mut window = Window { epoch, next, ..Window::EMPTY };
            window.batches[0] = Batch { count, is_merged: true, ..UNUSED };
            (Tag::from_bits(bits), window)
        })
    }
}
