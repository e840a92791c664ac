//! What a shard remembers of one producer on one tag: in full as a [`Window`], or in a few bytes as
//! part of a [`Summary`].

use std::num::NonZeroU32;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::IDLE_MS;
use super::retry_filter::RetryFilter;
use crate::{
    EpochStart, FieldSince, ProducerBatch, Published, Refusal, RetryEvidence, Tag, format,
};

/// An idempotent Kafka producer has at most this many batches of a partition in flight to one node.
pub(in crate::shard) const BATCHES: usize = 5;
/// Sequence numbers wrap to zero after this.
pub(in crate::shard) const MAX_SEQUENCE: u32 = i32::MAX as u32;
/// Half of all sequence numbers, so that one that is ahead never passes for one that is behind.
const MAX_STORED: u32 = 1 << 30;
/// Reading or changing one window of a summary decodes at most this many.
pub(super) const CHUNK_WINDOWS: usize = 64;

pub(in crate::shard) enum Verdict {
    New,
    /// It was stored before. Where is known only of the last few batches of an active producer.
    Repeat(Option<Published>),
}

/// What one producer has stored in one tag, in its present epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Window {
    pub epoch: u16,
    /// The sequence number that the next batch must start with.
    pub next: u32,
    /// So many sequence numbers just before `next` are known to be stored.
    stored: u32,
    /// No batch that was stored, in any epoch, declared a later time.
    peak_ms: u64,
    /// The last of those, newest first and with no gap. A place that is unused has a count of zero.
    batches: [Batch; BATCHES],
    /// Set if the batches name their pipelines.
    unanswered: Option<RetryFilter>,
    /// The checksum of the epoch's contents while it has one batch, if its producer
    /// [may reuse numbers](RetryEvidence::may_reuse_numbers). Unlike `batches`, a [`Summary`] keeps it.
    #[serde(with = "FieldSince::<19>")]
    only_batch: Option<NonZeroU32>,
    /// Unless it is zero, the producer [began midway](RetryEvidence::may_begin_midway) or has lost a batch, and what looks like a retry
    /// may be another batch with the same contents. That ends with the first batch stored from this logged time on.
    #[serde(with = "FieldSince::<21>")]
    unsure_until_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Batch {
    count: u32,
    checksum: Option<NonZeroU32>,
    second_checksum: Option<NonZeroU32>,
    at: Published,
}

impl Batch {
    /// Whether a part has just its contents, although the checksum of those is the first of one and
    /// the second of the other. That is so if a client names itself on only some of its connections.
    fn has_contents_of(&self, part: ProducerBatch) -> bool {
        let pairs = [
            (self.checksum, part.evidence.second_checksum),
            (self.second_checksum, part.evidence.checksum),
        ];
        part.evidence.may_reuse_numbers
            && pairs.iter().any(|(old, new)| old.is_some() && old == new)
    }
}

/// The checksum of all of a part's contents, if its producer may reuse numbers.
fn contents(part: ProducerBatch) -> Option<NonZeroU32> {
    part.evidence
        .second_checksum
        .or(part.evidence.checksum)
        .filter(|_| part.evidence.may_reuse_numbers)
}

const UNUSED: Batch = Batch {
    count: 0,
    checksum: None,
    second_checksum: None,
    at: Published { offset: 0, logged_ms: 0 },
};

impl Window {
    pub const EMPTY: Self = Self {
        epoch: 0,
        next: 0,
        stored: 0,
        peak_ms: 0,
        batches: [UNUSED; BATCHES],
        unanswered: None,
        only_batch: None,
        unsure_until_ms: 0,
    };

    /// One that knows only where a part ends, and so takes nothing for a retry.
    pub fn after(part: ProducerBatch) -> Self {
        Self { epoch: part.serial.epoch, next: part.next_number(), ..Self::EMPTY }
    }

    /// The same, if its last batch is not stored after all. For a while nothing is then taken for a retry.
    pub fn with_lost_batch(self) -> Self {
        Self { unsure_until_ms: self.batches[0].at.logged_ms.saturating_add(IDLE_MS), ..self }
    }

    pub fn check(&self, part: ProducerBatch, time_ms: u64) -> Result<Verdict, Refusal> {
        match self.check_numbers(part, time_ms) {
            Ok(Verdict::Repeat(_)) if self.unsure_until_ms > 0 => Err(Refusal::MayBeStored),
            verdict => verdict,
        }
    }

    fn check_numbers(&self, part: ProducerBatch, time_ms: u64) -> Result<Verdict, Refusal> {
        let ProducerBatch { serial, count, evidence } = part;
        let RetryEvidence { checksum, may_restart, may_reuse_numbers, .. } = evidence;
        if serial.epoch < self.epoch {
            return Err(Refusal::Replaced);
        } else if serial.epoch > self.epoch {
            // A batch that looks the same is most likely a retry, but it may be a new one. So it is
            // neither stored nor acknowledged.
            return match serial.first {
                0 if self.may_be_renumbered(part, time_ms) => Err(Refusal::MayBeStored),
                0 => Ok(Verdict::New),
                _ => Err(Refusal::OutOfOrder),
            };
        }
        let behind = u64::from(self.next.wrapping_sub(serial.first) & MAX_SEQUENCE);
        if behind == 0 {
            return Ok(Verdict::New);
        }
        let mut recent = 0;
        for batch in &self.batches {
            recent += u64::from(batch.count);
            if behind == recent && count == batch.count {
                let differ =
                    |old: Option<_>, new| old.zip(new).is_some_and(|(old, new)| old != new);
                let differs = differ(batch.checksum, checksum)
                    || may_reuse_numbers
                        && serial.first == 0
                        && differ(batch.second_checksum, part.evidence.second_checksum);
                let differs = differs && !batch.has_contents_of(part);
                // A batch that comes after others starts at zero only because the numbers wrapped.
                let is_first = serial.first == 0 && recent >= u64::from(self.stored);
                let was_answered = may_restart && is_first && recent > u64::from(count);
                let repeat = Verdict::Repeat(Some(batch.at));
                return if differs || was_answered { Err(Refusal::OutOfOrder) } else { Ok(repeat) };
            }
        }
        // The bounds of older batches are not known. The time keeps the new records of a producer
        // that has begun to count again from passing for those.
        let is_older = (recent + u64::from(count)..=self.stored.into()).contains(&behind);
        if !is_older || time_ms > self.peak_ms || may_reuse_numbers && !self.has_lost_batches() {
            Err(Refusal::OutOfOrder)
        } else if !(may_restart || may_reuse_numbers)
            || serial.first > 0
            || self.only_batch.is_some_and(|it| Some(it) == contents(part))
        {
            Ok(Verdict::Repeat(None))
        } else if self.has_lost_batches() {
            // Only the checksum could tell a retry from the start of a new count.
            Err(Refusal::MayBeStored)
        } else {
            Err(Refusal::OutOfOrder)
        }
    }

    /// Whether a part of a later epoch may be one of the stored batches.
    pub fn may_be_renumbered(&self, part: ProducerBatch, time_ms: u64) -> bool {
        let may_be_stored = |checksum| {
            self.batches.iter().any(|batch| batch.checksum == Some(checksum))
                || self.unanswered.as_ref().is_some_and(|it| it.may_include(checksum, time_ms))
        };
        let is_settled = part.evidence.settled.is_some_and(|(epoch, next)| {
            self.epoch < epoch || (self.epoch, self.next) == (epoch, next)
        });
        let is_unsure = self.has_lost_batches() && time_ms <= self.peak_ms;
        let is_alike = part.evidence.exact_before.is_none_or(|epoch| self.epoch >= epoch)
            && part.evidence.checksum.is_some_and(|own| may_be_stored(own) || is_unsure);
        let is_equal = part.evidence.second_checksum.is_some_and(|own| {
            self.batches.iter().any(|batch| batch.second_checksum == Some(own)) || is_unsure
        });
        let is_equal = is_equal || self.batches.iter().any(|batch| batch.has_contents_of(part));
        part.serial.epoch > self.epoch && !is_settled && (is_alike || is_equal)
    }

    /// Whether a part that would begin a new epoch may repeat some of the stored records.
    pub fn may_overlap(
        &self,
        part: ProducerBatch,
        EpochStart { first_ms, checksums }: &EpochStart,
    ) -> bool {
        let is_listed = |batch: &Batch| {
            batch.checksum.iter().chain(&batch.second_checksum).any(|it| checksums.contains(it))
        };
        let may_be_unlisted =
            |batch: &Batch| batch.count.min(part.count) as usize > checksums.len();
        let is_unsure = self.has_lost_batches() || self.batches.iter().any(may_be_unlisted);
        part.serial.epoch > self.epoch
            && (self.batches.iter().any(is_listed) || is_unsure && *first_ms <= self.peak_ms)
    }

    /// Whether some of the last five batches are missing, because it was part of a [`Summary`].
    fn has_lost_batches(&self) -> bool {
        let known: u64 = self.batches.iter().map(|batch| u64::from(batch.count)).sum();
        self.batches[BATCHES - 1].count == 0 && known < u64::from(self.stored)
    }

    /// Takes the part's sequence numbers, if they are the next ones of the present epoch.
    #[inline]
    pub fn claim(&mut self, ProducerBatch { serial, count, .. }: ProducerBatch) -> bool {
        let is_next = (serial.epoch, serial.first) == (self.epoch, self.next);
        if is_next {
            self.next = serial.first.wrapping_add(count) & MAX_SEQUENCE;
        }
        is_next
    }

    /// Undoes the last claim.
    pub fn release(&mut self, part: ProducerBatch) {
        self.next = part.serial.first;
    }

    pub fn record(&mut self, part: ProducerBatch, time_ms: u64, at: Published) {
        let ProducerBatch { serial, count, evidence } = part;
        let RetryEvidence { checksum, second_checksum, .. } = evidence;
        if self.epoch != serial.epoch {
            *self = Self { epoch: serial.epoch, peak_ms: self.peak_ms, ..Self::EMPTY };
        }
        if part.evidence.may_begin_midway && self.stored == 0 && serial.first > 0 {
            self.unsure_until_ms = at.logged_ms.saturating_add(IDLE_MS);
        } else if at.logged_ms >= self.unsure_until_ms {
            self.unsure_until_ms = 0;
        }
        self.batches.copy_within(..BATCHES - 1, 1);
        self.batches[0] = Batch { count, checksum, second_checksum, at };
        self.only_batch = contents(part).filter(|_| self.stored == 0);
        if let Some((via, checksum)) = part.evidence.via.zip(checksum) {
            // A window that was part of a summary has lost its checksums.
            let earlier = || match self.stored {
                0 => RetryFilter::default(),
                _ => RetryFilter::any_until(self.peak_ms),
            };
            self.unanswered.get_or_insert_with(earlier).add(via, checksum, time_ms, at.logged_ms);
        }
        self.next = serial.first.wrapping_add(count) & MAX_SEQUENCE;
        self.stored = self.stored.saturating_add(count).min(MAX_STORED);
        self.peak_ms = self.peak_ms.max(time_ms);
    }
}

/// Windows of one producer, reduced to the sequence numbers that they cover. It is kept encoded,
/// at five to ten bytes a tag, so that a checkpoint only has to copy it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Summary {
    /// The highest of its windows'.
    pub peak_ms: u64,
    /// Lists of [`SequenceRange`], in order of tag. None is empty.
    chunks: Vec<Bytes>,
}

/// One window in a [`Summary`].
#[derive(Serialize, Deserialize)]
struct SequenceRange {
    /// The tag's bits less those of the tag before it in its chunk.
    tag_step: u64,
    epoch: u16,
    next: u32,
    stored: u32,
    #[serde(with = "FieldSince::<19>")]
    only_batch: Option<NonZeroU32>,
    #[serde(with = "FieldSince::<21>")]
    unsure_until_ms: u64,
}

impl Summary {
    pub fn new(windows: impl Iterator<Item = (Tag, Window)>) -> Self {
        let mut windows = Vec::from_iter(windows);
        windows.sort_unstable_by_key(|&(tag, _)| tag);
        let peak_ms = windows.iter().map(|(_, window)| window.peak_ms).max().unwrap_or(0);
        Self { peak_ms, chunks: windows.chunks(CHUNK_WINDOWS).map(encode).collect() }
    }

    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| 2 + chunk.len()).sum()
    }

    /// How many windows it has. Each list is encoded with its length in front.
    pub fn len(&self) -> usize {
        let len = |chunk: &Bytes| format::decode::<u32>(chunk).unwrap_or(0) as usize;
        self.chunks.iter().map(len).sum()
    }

    pub fn windows(&self) -> impl Iterator<Item = (Tag, Window)> {
        self.chunks.iter().flat_map(|chunk| decode(chunk, self.peak_ms))
    }

    pub fn get(&self, tag: Tag) -> Option<Window> {
        let mut windows = decode(self.chunks.get(self.chunk_of(tag))?, self.peak_ms);
        windows.find(|it| it.0 == tag).map(|it| it.1)
    }

    /// Sets the window of a tag, or that it has none.
    pub fn set(&mut self, tag: Tag, window: Option<Window>) {
        self.peak_ms = self.peak_ms.max(window.map_or(0, |it| it.peak_ms));
        let index = self.chunk_of(tag);
        let place = index..self.chunks.len().min(index + 1);
        let old = self.chunks[place.clone()].iter().flat_map(|chunk| decode(chunk, 0));
        let mut windows = Vec::from_iter(old.filter(|it| it.0 != tag));
        if let Some(window) = window {
            windows.insert(windows.partition_point(|it| it.0 < tag), (tag, window));
        }
        let len = if windows.len() > CHUNK_WINDOWS { CHUNK_WINDOWS / 2 + 1 } else { CHUNK_WINDOWS };
        self.chunks.splice(place, windows.chunks(len).map(encode));
    }

    fn chunk_of(&self, tag: Tag) -> usize {
        let starts_by = |chunk: &Bytes| {
            let len_and_first = format::decode::<(u32, u64)>(chunk);
            len_and_first.is_ok_and(|(_, first)| first <= tag.to_bits())
        };
        self.chunks.partition_point(starts_by).saturating_sub(1)
    }
}

fn encode(windows: &[(Tag, Window)]) -> Bytes {
    let mut previous = 0;
    let ranges = windows.iter().map(
        |&(tag, Window { epoch, next, stored, only_batch, unsure_until_ms, .. })| {
            let tag_step =
                tag.to_bits().wrapping_sub(std::mem::replace(&mut previous, tag.to_bits()));
            SequenceRange { tag_step, epoch, next, stored, only_batch, unsure_until_ms }
        },
    );
    format::encode(&Vec::from_iter(ranges)).into_boxed_slice().into()
}

/// A chunk that no shard made yields nothing.
fn decode(chunk: &[u8], peak_ms: u64) -> impl Iterator<Item = (Tag, Window)> + use<> {
    let ranges: Vec<SequenceRange> = format::decode(chunk).unwrap_or_default();
    let mut bits = 0u64;
    ranges.into_iter().map(move |range| {
        let SequenceRange { tag_step, epoch, next, stored, only_batch, unsure_until_ms } = range;
        bits = bits.wrapping_add(tag_step);
        (
            Tag::from_bits(bits),
            Window { epoch, next, stored, peak_ms, only_batch, unsure_until_ms, ..Window::EMPTY },
        )
    })
}
