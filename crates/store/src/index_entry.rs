//! The index's entry for one slice, and how a run of them is packed.
//!
//! An item is stored as eight differences from what the item before it predicts: a byte that says
//! which are not zero, then those as varints. So a slice usually costs six to ten bytes on
//! disk. In memory, where speed counts for more, small differences have a fixed form instead:
//!
//! ```text
//! 0, stamp: u24, count, logged_ms, peak_ms: u8, length: u16, address: u24
//! ```
//!
//! A mark's [`ClockLead`] is nearly always zero, and takes the upper halves of the count and the length.

use tagline_log::{ClockLead, SliceMeta, Stamp, varint};

use super::FileName;
use super::page::Place;
use super::value_log::LogId;

/// A slice's mark, and where its bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct IndexEntry {
    pub mark: SliceMeta,
    pub place: Place,
}

impl IndexEntry {
    pub fn stamp(&self) -> Stamp {
        self.mark.stamp
    }

    /// About what the slice takes in a table that holds its bytes. Never zero.
    pub fn weight(&self) -> u64 {
        u64::from(self.place.len) + 8
    }

    #[inline(always)]
    fn fields(&self) -> Fields {
        let SliceMeta { stamp, offset, count, logged_ms, peak_ms, bytes_before, lead } = self.mark;
        let [low, high] = lead.to_words();
        let count = u64::from(count) | u64::from(low) << 32;
        let len = u64::from(self.place.len) | u64::from(high) << 32;
        [stamp.0, offset, count, logged_ms, peak_ms, bytes_before, self.place.address(), len]
    }

    #[inline(always)]
    fn from_fields(kind: fn(u32) -> FileName, fields: Fields) -> Self {
        let [stamp, offset, count, logged_ms, peak_ms, bytes_before, address, len] = fields;
        let lead = ClockLead::from_words([(count >> 32) as u32, (len >> 32) as u32]);
        let (stamp, count) = (Stamp(stamp), count as u32);
        let mark = SliceMeta { stamp, offset, count, logged_ms, peak_ms, bytes_before, lead };
        Self { mark, place: Place::at(kind, address, len as u32) }
    }
}

type Fields = [u64; 8];

const FIXED_BYTES: usize = 12;

#[inline(always)]
fn predict(previous: Fields) -> Fields {
    let [stamp, offset, count, logged_ms, peak_ms, bytes_before, address, len] = previous;
    let (count, len) = (u64::from(count as u32), u64::from(len as u32));
    let past = |start: u64| start.wrapping_add(len);
    [stamp, offset.wrapping_add(count), 1, logged_ms, peak_ms, past(bytes_before), past(address), 0]
}

/// A plain loop, because the compiler leaves `array::from_fn` and `map` as a call for each field.
#[inline(always)]
fn combine(mut fields: Fields, others: Fields, by: impl Fn(u64, u64) -> u64) -> Fields {
    for nth in 0..fields.len() {
        fields[nth] = by(fields[nth], others[nth]);
    }
    fields
}

/// Packs items whose bytes are all in segments, or all in tables.
#[derive(Clone, Copy, Default)]
pub(super) struct Packer {
    expected: Fields,
}

impl Packer {
    /// Packs an item as tightly as it can.
    #[inline(always)]
    pub fn push(&mut self, item: &IndexEntry, output: &mut Vec<u8>) {
        put_varints(&self.advance(item), output);
    }

    /// Packs an item in the fixed form, if it fits. That takes no branch that depends on the item.
    #[inline(always)]
    pub fn push_quickly(&mut self, item: &IndexEntry, output: &mut Vec<u8>) {
        let differences = self.advance(item);
        let [stamp, offset, count, logged_ms, peak_ms, bytes_before, address, len] = differences;
        let small = count | logged_ms | peak_ms;
        if (stamp | address) >> 24 | small >> 8 | len >> 16 | offset | bytes_before == 0 {
            let low = stamp << 8 | count << 32 | logged_ms << 40 | peak_ms << 48 | len << 56;
            let high = len >> 8 | address << 8;
            let fixed = u128::from(low) | u128::from(high) << 64;
            output.extend_from_slice(&fixed.to_le_bytes()[..FIXED_BYTES]);
        } else {
            put_varints_aside(differences, output);
        }
    }

    /// Moves on to `item`, and returns how it differs from what was expected.
    #[inline(always)]
    fn advance(&mut self, item: &IndexEntry) -> Fields {
        let fields = item.fields();
        let expected = std::mem::replace(&mut self.expected, predict(fields));
        combine(fields, expected, u64::wrapping_sub)
    }

    /// The stamp of the last item, and the address at which its bytes end.
    pub fn last(&self) -> (Stamp, u64) {
        let [stamp, .., end_address, _] = self.expected;
        (Stamp(stamp), end_address)
    }
}

#[inline(always)]
fn put_varints(differences: &Fields, output: &mut Vec<u8>) {
    let (mask_at, mut mask) = (output.len(), 0);
    output.push(0);
    for (bit, &difference) in differences.iter().enumerate().filter(|(_, it)| **it != 0) {
        mask |= 1 << bit;
        varint::put(difference, output);
    }
    output[mask_at] = mask;
    // With no difference at all, it has begun the fixed form.
    if mask == 0 {
        output.resize(mask_at + FIXED_BYTES, 0);
    }
}

/// Keeps the rare case out of the loop that indexes an entry.
#[inline(never)]
fn put_varints_aside(differences: Fields, output: &mut Vec<u8>) {
    put_varints(&differences, output);
}

#[inline(always)]
fn take_differences(input: &mut &[u8]) -> Option<Fields> {
    let mut mask = *input.split_off_first()?;
    if mask == 0 {
        let [s0, s1, s2, count, logged_ms, peak_ms, l0, l1, a0, a1, a2] =
            input.split_off(..FIXED_BYTES - 1)?.try_into().ok()?;
        let wide = |low, middle, high| u64::from(u32::from_le_bytes([low, middle, high, 0]));
        let (stamp, len, address) = (wide(s0, s1, s2), wide(l0, l1, 0), wide(a0, a1, a2));
        return Some([stamp, 0, count.into(), logged_ms.into(), peak_ms.into(), 0, address, len]);
    }
    let mut differences = Fields::default();
    while mask != 0 {
        differences[mask.trailing_zeros() as usize] = varint::take(input)?;
        mask &= mask - 1;
    }
    Some(differences)
}

pub(super) fn pack(items: impl IntoIterator<Item = IndexEntry>, output: &mut Vec<u8>) {
    let mut packer = Packer::default();
    items.into_iter().for_each(|item| packer.push(&item, output));
}

/// The inverse of [`pack`].
pub(super) fn unpack(
    kind: fn(u32) -> FileName,
    mut input: &[u8],
) -> impl Iterator<Item = IndexEntry> {
    let mut expected = Fields::default();
    std::iter::from_fn(move || {
        let differences = take_differences(&mut input)?;
        let fields = combine(expected, differences, u64::wrapping_add);
        expected = predict(fields);
        Some(IndexEntry::from_fields(kind, fields))
    })
}

/// The same for items in segments, all at once. Filing spends most of its time here.
pub(super) fn unpack_into(mut input: &[u8], items: &mut Vec<IndexEntry>) {
    let mut expected = Fields::default();
    while let Some(differences) = take_differences(&mut input) {
        let fields = combine(expected, differences, u64::wrapping_add);
        expected = predict(fields);
        items.push(IndexEntry::from_fields(FileName::Segment, fields));
    }
}

/// Whether reading this run where it lies would mostly read other tags' bytes. In a value log they
/// do not count, since they are those of the same stream, which is usually read as a whole.
pub(super) fn is_scattered(items: &[IndexEntry], page_bytes: u32) -> bool {
    if items.first().is_some_and(|item| LogId::of_address(item.place.address()) != LogId::WAL) {
        return false;
    }
    let gap =
        |pair: &[IndexEntry]| pair[1].place.address().wrapping_sub(pair[0].place.end_address());
    let gaps: u64 = items.windows(2).map(|pair| gap(pair).min(page_bytes.into())).sum();
    gaps + u64::from(page_bytes) > 4 * items.iter().map(IndexEntry::weight).sum::<u64>()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn items_come_back_whichever_way_each_was_packed(steps in prop::collection::vec(
            (any::<bool>(), prop::array::uniform8(prop_oneof![
                12 => Just(0u64),
                3 => prop::sample::select(vec![8, 16, 24]).prop_flat_map(|bits| {
                    (1u64 << bits) - 1..=1 << bits
                }),
                1 => any::<u64>(),
            ])),
            0..40,
        )) {
            let (mut packer, mut packed, mut items) = (Packer::default(), Vec::new(), Vec::new());
            for (is_quick, differences) in steps {
                let fields = std::array::from_fn(|nth| packer.expected[nth].wrapping_add(differences[nth]));
                let item = IndexEntry::from_fields(FileName::Segment, fields);
                let push = if is_quick { Packer::push_quickly } else { Packer::push };
                push(&mut packer, &item, &mut packed);
                items.push(item);
            }
            prop_assert_eq!(Vec::from_iter(unpack(FileName::Segment, &packed)), items);
        }
    }
}
