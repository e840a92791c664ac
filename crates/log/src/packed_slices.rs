//! The slices of a delivery, in the form in which they are gathered and sent.
//!
//! ```text
//! slice = FULL, tag, stamp, offset, logged_ms, peak_ms, bytes_before: u64, count, length, lead: u32, [data]
//!       | NEXT, count, length: u8, and the rise in logged_ms, peak_ms: u8 and stamp: u32, data
//! ```
//!
//! A node pushes millions of small slices a second. Each is copied here once, behind a head of fixed
//! layout, which is short if the slice follows one of the same tag. Large data is not copied, but
//! kept beside the heads by reference.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ClockLead, ShardId, Slice, SliceMeta, Stamp, Tag};

const FULL: u8 = 0;
const NEXT: u8 = 1;
/// Data of up to this length follows its head.
const MAX_INLINE_BYTES: usize = u8::MAX as usize;
const FULL_HEAD_BYTES: usize = 65;
const NEXT_HEAD_BYTES: usize = 9;

/// Slices of one shard. Each tag's are in order, and unpacking merges them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedSlices {
    #[serde(serialize_with = "serialize_bytes", deserialize_with = "deserialize_bytes")]
    packed: Vec<u8>,
    large: Vec<Bytes>,
    /// The last slice, if the next may be packed against it.
    #[serde(skip)]
    last: Option<Head>,
}

/// Where some [`PackedSlices`] ended at one time.
#[derive(Clone, Copy, Default)]
pub struct PackedEnd(usize, usize);

#[derive(Clone, Copy, Debug)]
struct Head {
    tag: Tag,
    mark: SliceMeta,
    len: u32,
}

impl Head {
    /// Where the tag's next slice begins, in offsets and in bytes.
    #[inline]
    fn end(&self) -> (u64, u64) {
        let SliceMeta { offset, count, bytes_before, .. } = self.mark;
        (offset.wrapping_add(count.into()), bytes_before.wrapping_add(self.len.into()))
    }

    /// What follows [`NEXT`] in its short form, if it has one.
    #[inline(always)]
    fn encode_after(&self, last: &Self) -> Option<u64> {
        let rise = |field: fn(&SliceMeta) -> u64| field(&self.mark).wrapping_sub(field(&last.mark));
        let (logged, peak) = (rise(|mark| mark.logged_ms), rise(|mark| mark.peak_ms));
        let (stamp, count, len) =
            (rise(|mark| mark.stamp.0), u64::from(self.mark.count), u64::from(self.len));
        let is_next = self.tag == last.tag
            && self.mark.lead == last.mark.lead
            && (self.mark.offset, self.mark.bytes_before) == last.end();
        (is_next && (count | len | logged | peak) >> 8 | stamp >> 32 == 0)
            .then_some(count | len << 8 | logged << 16 | peak << 24 | stamp << 32)
    }

    fn encode(self) -> [u8; FULL_HEAD_BYTES] {
        let SliceMeta { stamp, offset, count, logged_ms, peak_ms, bytes_before, lead } = self.mark;
        let [low, high] = lead.to_words();
        let lead = u64::from(low) | u64::from(high) << 32;
        let sizes = u64::from(count) | u64::from(self.len) << 32;
        let words =
            [self.tag.to_bits(), stamp.0, offset, logged_ms, peak_ms, bytes_before, sizes, lead];
        let mut head = [FULL; FULL_HEAD_BYTES];
        head[1..].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        head
    }

    #[inline]
    fn decode(input: &mut &[u8], last: Option<Self>) -> Option<Self> {
        match *input.split_off_first()? {
            FULL => {
                let mut words = input.split_off(..FULL_HEAD_BYTES - 1)?;
                let [tag, stamp, offset, logged_ms, peak_ms, bytes_before, sizes, lead] =
                    std::array::from_fn(|_| words.get_u64_le());
                let (stamp, count, len) = (Stamp(stamp), sizes as u32, (sizes >> 32) as u32);
                let lead = ClockLead::from_words([lead as u32, (lead >> 32) as u32]);
                let mark =
                    SliceMeta { stamp, offset, count, logged_ms, peak_ms, bytes_before, lead };
                Some(Self { tag: Tag::from_bits(tag), mark, len })
            }
            NEXT => {
                let [count, len, logged, peak, stamp @ ..]: [u8; 8] =
                    input.split_off(..NEXT_HEAD_BYTES - 1)?.try_into().ok()?;
                let (Self { tag, mark, .. }, (offset, bytes_before)) = (last?, last?.end());
                let mark = SliceMeta {
                    stamp: Stamp(mark.stamp.0.wrapping_add(u32::from_le_bytes(stamp).into())),
                    offset,
                    count: count.into(),
                    logged_ms: mark.logged_ms.wrapping_add(logged.into()),
                    peak_ms: mark.peak_ms.wrapping_add(peak.into()),
                    bytes_before,
                    lead: mark.lead,
                };
                Some(Self { tag, mark, len: len.into() })
            }
            _ => None,
        }
    }
}

impl PackedSlices {
    /// Makes room for one tag's slices of these lengths.
    #[inline]
    pub fn reserve(&mut self, lengths: impl Iterator<Item = usize>) {
        let bytes =
            |len| if len <= MAX_INLINE_BYTES { NEXT_HEAD_BYTES + len } else { FULL_HEAD_BYTES };
        self.packed.reserve(FULL_HEAD_BYTES + lengths.map(bytes).sum::<usize>());
    }

    /// Adds slices of one tag, whose data is a part of `owner`.
    #[inline(always)]
    pub fn extend<'a>(
        &mut self,
        tag: Tag,
        slices: impl IntoIterator<Item = (SliceMeta, &'a [u8])>,
        owner: &Bytes,
    ) {
        // Local copies stay in registers.
        let (mut packed, mut last) = (std::mem::take(&mut self.packed), self.last);
        for (mark, data) in slices {
            let head = Head { tag, mark, len: data.len() as u32 };
            match last.and_then(|last| head.encode_after(&last)) {
                Some(short) => {
                    packed.push(NEXT);
                    packed.extend_from_slice(&short.to_le_bytes());
                }
                None => packed.extend_from_slice(&head.encode()),
            }
            if data.len() <= MAX_INLINE_BYTES {
                append_small(&mut packed, data);
            } else {
                self.large.push(owner.slice_ref(data));
            }
            last = Some(head);
        }
        (self.packed, self.last) = (packed, last);
    }

    /// Adds slices that follow these.
    pub fn append(&mut self, mut later: Self) {
        if self.is_empty() {
            *self = later;
        } else {
            self.packed.append(&mut later.packed);
            self.large.append(&mut later.large);
            self.last = later.last;
        }
    }

    /// Whether there is no slice.
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    /// About how many bytes they take in a message.
    pub fn encoded_bytes(&self) -> usize {
        self.packed.len() + self.large.iter().map(Bytes::len).sum::<usize>()
    }

    /// Where they end now.
    pub fn end(&self) -> PackedEnd {
        PackedEnd(self.packed.len(), self.large.len())
    }

    /// Takes out what was pushed after `end`.
    pub fn truncate(&mut self, PackedEnd(packed, large): PackedEnd) {
        self.packed.truncate(packed);
        self.large.truncate(large);
        self.last = None;
    }

    /// The slices in order of stamp and tag, or none if no node packed these bytes. Each has its own
    /// copy of its data, so that a reader who keeps one does not keep the whole delivery.
    pub fn unpack(self, shard: ShardId) -> Option<Vec<Slice>> {
        const USUAL_SLICE_BYTES: usize = 32;
        let inline = self.packed.len().saturating_sub(FULL_HEAD_BYTES * self.large.len())
            / USUAL_SLICE_BYTES;
        let mut slices = Vec::with_capacity(self.large.len() + inline);
        let (mut rest, mut large, mut last) = (&self.packed[..], self.large.into_iter(), None);
        while !rest.is_empty() {
            let head @ Head { tag, mark, len } = Head::decode(&mut rest, last)?;
            let data = match len as usize {
                len @ ..=MAX_INLINE_BYTES => Bytes::copy_from_slice(rest.split_off(..len)?),
                len => large.next().filter(|data| data.len() == len)?,
            };
            slices.push(Slice { tag, shard, mark, data });
            last = Some(head);
        }
        slices.sort_by_key(|slice| (slice.mark.stamp, slice.tag));
        large.next().is_none().then_some(slices)
    }
}

impl FromIterator<Slice> for PackedSlices {
    fn from_iter<I: IntoIterator<Item = Slice>>(slices: I) -> Self {
        let mut packed = Self::default();
        slices
            .into_iter()
            .for_each(|it| packed.extend(it.tag, [(it.mark, &it.data[..])], &it.data));
        packed
    }
}

impl PartialEq for PackedSlices {
    fn eq(&self, other: &Self) -> bool {
        (&self.packed, &self.large) == (&other.packed, &other.large)
    }
}

impl Eq for PackedSlices {}

/// For the usual sizes, two copies of fixed length that overlap cost less than a call of `memcpy`.
#[inline(always)]
fn append_small(output: &mut Vec<u8>, data: &[u8]) {
    match (data.first_chunk::<16>(), data.last_chunk::<16>()) {
        (Some(first), Some(last)) if data.len() <= 32 => {
            output.extend_from_slice(first);
            output.truncate(output.len() + data.len() - 32);
            output.extend_from_slice(last);
        }
        _ => output.extend_from_slice(data),
    }
}

/// Serde would take a vector a byte at a time.
fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn deserialize_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    Bytes::deserialize(deserializer).map(Vec::from)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const SHARD: ShardId = ShardId(8);

    /// The slice of `tag` that follows `last`, with each of its figures raised by a step.
    fn after(last: &Slice, tag: u64, len: usize, steps: [u64; 6]) -> Slice {
        let [stamp, offset, count, logged, peak, bytes] = steps;
        let mark = SliceMeta {
            stamp: Stamp(last.mark.stamp.0.wrapping_add(stamp)),
            offset: last.mark.offset.wrapping_add(last.mark.count.into()).wrapping_add(offset),
            count: count as u32,
            logged_ms: last.mark.logged_ms.wrapping_add(logged),
            peak_ms: last.mark.peak_ms.wrapping_add(peak),
            lead: if logged > 255 {
                ClockLead::from_words([logged as u32, peak as u32])
            } else if peak == 255 {
                ClockLead::default()
            } else {
                last.mark.lead
            },
            bytes_before: last
                .mark
                .bytes_before
                .wrapping_add(last.data.len() as u64)
                .wrapping_add(bytes),
        };
        Slice {
            tag: Tag::from_bits(tag),
            shard: SHARD,
            mark,
            data: (0..len).map(|nth| stamp as u8 ^ nth as u8).collect(),
        }
    }

    fn first() -> Slice {
        let (stamp, offset, count, logged_ms, peak_ms, bytes_before) = (Stamp(2), 3, 7, 4, 5, 6);
        let lead = ClockLead::new(8, 9);
        let mark = SliceMeta { stamp, offset, count, logged_ms, peak_ms, bytes_before, lead };
        Slice { tag: Tag::from_bits(1), shard: SHARD, mark, data: "x".into() }
    }

    #[test]
    fn slices_are_sent_alike_until_the_format_rises() {
        let slices = PackedSlices::from_iter([first(), after(&first(), 1, 1, [9, 0, 2, 3, 4, 0])]);
        let words = [1, 2, 3, 4, 5, 6, 7 | 1 << 32, 8 | 9 << 32].map(u64::to_le_bytes).concat();
        let sent = [&[76, FULL][..], &words, b"x\x01\x02\x01\x03\x04\x09\0\0\0\x09\0"].concat();
        assert_eq!(postcard::to_stdvec(&slices).unwrap(), sent, "raise FORMAT");
    }

    #[test]
    fn slices_that_are_cut_short_or_lack_their_data_are_an_error() {
        let whole = PackedSlices::from_iter([first(), after(&first(), 1, 300, [1; 6])]);
        let flaws: [fn(&mut PackedSlices); 4] = [
            |slices| slices.packed.truncate(FULL_HEAD_BYTES),
            |slices| slices.packed[0] = NEXT,
            |slices| slices.large.clear(),
            |slices| slices.large.push(Bytes::new()),
        ];
        for flaw in flaws {
            let mut slices = whole.clone();
            flaw(&mut slices);
            assert_eq!(slices.unpack(SHARD), None);
        }
    }

    proptest! {
        #[test]
        fn slices_arrive_unchanged_and_in_order(
            steps in vec((1..3u64, prop_oneof![0..40usize, 254..258usize], prop::array::uniform6(
                prop_oneof![20 => Just(0), 2 => 254..258u64, 1 => any::<u64>()],
            )), 0..30),
            split in 0..30usize,
        ) {
            let mut slices = vec![first()];
            for (tag, len, steps) in steps {
                slices.push(after(&slices[slices.len() - 1], tag, len, steps));
            }
            let mut packed = PackedSlices::from_iter(slices.iter().take(split).cloned());
            packed.append(slices.iter().skip(split).cloned().collect());
            let sent = postcard::to_stdvec(&packed).unwrap();
            let arrived: PackedSlices = postcard::from_bytes(&sent).unwrap();
            slices.sort_by_key(|slice| (slice.mark.stamp, slice.tag));
            prop_assert_eq!(arrived.unpack(SHARD), Some(slices));
        }
    }
}
