//! The index's entry for one slice, and how a run of them is packed.
//!
//! An item is stored as eight differences from what the item before it predicts: a byte that says
//! which are not zero, then those as varints. So a slice usually costs six to ten bytes,
//! in memory as on disk.

use super::FileName;
use super::page::Place;
use super::value_log::LogId;
use crate::{Mark, Stamp, varint};

/// A slice's mark, and where its bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Item {
    pub mark: Mark,
    pub place: Place,
}

impl Item {
    pub fn stamp(&self) -> Stamp {
        self.mark.stamp
    }

    /// About what the slice takes in a table that holds its bytes. Never zero.
    pub fn weight(&self) -> u64 {
        u64::from(self.place.len) + 8
    }

    fn fields(&self) -> Fields {
        let Mark { stamp, offset, count, logged_ms, peak_ms, bytes_before } = self.mark;
        let (address, len) = (self.place.address(), self.place.len.into());
        [stamp.0, offset, count.into(), logged_ms, peak_ms, bytes_before, address, len]
    }

    fn from_fields(kind: fn(u32) -> FileName, fields: Fields) -> Self {
        let [stamp, offset, count, logged_ms, peak_ms, bytes_before, address, len] = fields;
        let (stamp, count) = (Stamp(stamp), count as u32);
        let mark = Mark { stamp, offset, count, logged_ms, peak_ms, bytes_before };
        Self { mark, place: Place::at(kind, address, len as u32) }
    }
}

type Fields = [u64; 8];

fn predict(previous: Fields) -> Fields {
    let [stamp, offset, count, logged_ms, peak_ms, bytes_before, address, len] = previous;
    let past = |start: u64| start.wrapping_add(len);
    [stamp, offset.wrapping_add(count), 1, logged_ms, peak_ms, past(bytes_before), past(address), 0]
}

/// Packs items whose bytes are all in segments, or all in tables.
#[derive(Clone, Copy, Default)]
pub(super) struct Packer {
    expected: Fields,
}

impl Packer {
    /// As any packer is once it has packed `item`.
    pub fn after(item: &Item) -> Self {
        Self { expected: predict(item.fields()) }
    }

    #[inline(always)]
    pub fn push(&mut self, item: &Item, output: &mut Vec<u8>) {
        let (fields, mask_at, mut mask) = (item.fields(), output.len(), 0);
        output.push(0);
        for (bit, (field, expected)) in fields.iter().zip(&self.expected).enumerate() {
            let mut difference = field.wrapping_sub(*expected);
            mask |= u8::from(difference != 0) << bit;
            while difference != 0 {
                output.push(difference as u8 & 0x7F | u8::from(difference > 0x7F) << 7);
                difference >>= 7;
            }
        }
        output[mask_at] = mask;
        self.expected = predict(fields);
    }

    /// The stamp of the last item, and the address at which its bytes end.
    pub fn last(&self) -> (Stamp, u64) {
        let [stamp, .., end_address, _] = self.expected;
        (Stamp(stamp), end_address)
    }
}

pub(super) fn pack(items: impl IntoIterator<Item = Item>, output: &mut Vec<u8>) {
    let mut packer = Packer::default();
    items.into_iter().for_each(|item| packer.push(&item, output));
}

/// The inverse of [`pack`].
pub(super) fn unpack(kind: fn(u32) -> FileName, input: &[u8]) -> impl Iterator<Item = Item> {
    unpack_from(Packer::default(), kind, input)
}

/// Items in segments that were packed after `first`.
pub(super) fn unpack_after(first: &Item, input: &[u8]) -> impl Iterator<Item = Item> {
    unpack_from(Packer::after(first), FileName::Segment, input)
}

fn unpack_from(
    Packer { mut expected }: Packer,
    kind: fn(u32) -> FileName,
    mut input: &[u8],
) -> impl Iterator<Item = Item> {
    std::iter::from_fn(move || {
        let (mut mask, mut fields) = (*input.split_off_first()?, expected);
        while mask != 0 {
            let field = &mut fields[mask.trailing_zeros() as usize];
            *field = field.wrapping_add(varint::take(&mut input)?);
            mask &= mask - 1;
        }
        expected = predict(fields);
        Some(Item::from_fields(kind, fields))
    })
}

/// Whether reading this run where it lies would mostly read other tags' bytes. In a value log they
/// do not count, since they are those of the same stream, which is usually read as a whole.
pub(super) fn is_scattered(items: &[Item], page_bytes: u32) -> bool {
    if items.first().is_some_and(|item| LogId::of_address(item.place.address()) != LogId::WAL) {
        return false;
    }
    let gap = |pair: &[Item]| pair[1].place.address().wrapping_sub(pair[0].place.end_address());
    let gaps: u64 = items.windows(2).map(|pair| gap(pair).min(page_bytes.into())).sum();
    gaps + u64::from(page_bytes) > 4 * items.iter().map(Item::weight).sum::<u64>()
}
