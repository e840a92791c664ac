//! How an entry holds the items of its publishes, from format 17 on.
//!
//! ```text
//! items = for each publish of the entry: number of items, item*
//! item  = name step, route, count, time step, 2 * number of parts + is_repeat, part*, length, bytes
//! part  = producer, [source: u64, epoch], first, [count]
//! ```
//!
//! Numbers are varints, and steps are signed differences from the item before. `producer` counts the
//! entry's distinct producers, and the next unused number brings in a new one. The last part of an
//! item has no count, since that is what the others leave. Most of what format 16 spends on an item
//! is its tag, its time and its producer's id, and in one entry those hardly differ.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::{Command, Item, Part, Serial, Tag, varint};

/// The format that has this packing.
pub(super) const SINCE_FORMAT: u32 = 17;
/// No item or part is packed smaller, which bounds what a count can make a reader allocate.
const LEAST_ITEM_BYTES: usize = 6;
const LEAST_PART_BYTES: usize = 2;

/// Takes the items out of the publishes among `commands`, a list for each.
pub(super) fn take_out(commands: &mut [Command]) -> Vec<Vec<Item>> {
    publishes(commands).map(std::mem::take).collect()
}

fn publishes<B>(commands: &mut [Command<B>]) -> impl Iterator<Item = &mut Vec<Item<B>>> {
    commands.iter_mut().filter_map(|command| match command {
        Command::Publish(items) => Some(items),
        _ => None,
    })
}

/// Packs lists of items that have been [vetted](crate::vetting).
pub(super) fn pack(lists: &[Vec<Item<Bytes>>], output: &mut Vec<u8>) {
    let (mut producers, mut last_name, mut last_time_ms) = (FxHashMap::default(), 0, 0);
    for items in lists {
        varint::put(items.len() as u64, output);
        for &Item { tag, count, time_ms, ref parts, is_repeat, ref data } in items {
            let (name, route) = tag.to_parts();
            put_step(&mut last_name, name, output);
            varint::put(route, output);
            varint::put(count.into(), output);
            put_step(&mut last_time_ms, time_ms, output);
            varint::put((parts.len() as u64) << 1 | u64::from(is_repeat), output);
            for (nth, &Part { serial: Serial { source, epoch, first }, count }) in (1..).zip(parts)
            {
                let known = producers.len() as u64;
                let number = *producers.entry((source, epoch)).or_insert(known);
                varint::put(number, output);
                if number == known {
                    output.extend_from_slice(&source.to_le_bytes());
                    varint::put(epoch.into(), output);
                }
                varint::put(first.into(), output);
                if nth < parts.len() {
                    varint::put(count.into(), output);
                }
            }
            varint::put(data.len() as u64, output);
            output.extend_from_slice(data);
        }
    }
}

/// Puts the items back into the publishes among `commands`. None unless `input` is just those.
pub(super) fn unpack<'a>(mut input: &'a [u8], commands: &mut [Command<&'a [u8]>]) -> Option<()> {
    let (input, mut producers, mut name, mut time_ms) = (&mut input, Vec::new(), 0, 0);
    for items in publishes(commands) {
        let len: usize = take(input).filter(|&len| len <= input.len() / LEAST_ITEM_BYTES)?;
        items.reserve_exact(len);
        for _ in 0..len {
            take_step(&mut name, input)?;
            let (tag, count) = (Tag::from_parts(name, take(input)?)?, take(input)?);
            take_step(&mut time_ms, input)?;
            let parts_and_repeat: usize = take(input)?;
            let parts = take_parts(parts_and_repeat >> 1, count, &mut producers, input)?;
            let data_len = take(input)?;
            let (is_repeat, data) = (parts_and_repeat & 1 == 1, input.split_off(..data_len)?);
            items.push(Item { tag, count, time_ms, parts, is_repeat, data });
        }
    }
    input.is_empty().then_some(())
}

#[inline]
fn take_parts(
    len: usize,
    mut count_left: u32,
    producers: &mut Vec<(u64, u16)>,
    input: &mut &[u8],
) -> Option<Vec<Part>> {
    let mut parts = Vec::with_capacity(len.min(input.len() / LEAST_PART_BYTES));
    for nth in 1..=len {
        let number: usize = take(input)?;
        if number == producers.len() {
            let source = u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?);
            producers.push((source, take(input)?));
        }
        let (&(source, epoch), first) = (producers.get(number)?, take(input)?);
        let count = if nth < len { take(input)? } else { count_left };
        count_left = count_left.checked_sub(count)?;
        parts.push(Part { serial: Serial { source, epoch, first }, count });
    }
    Some(parts)
}

#[inline(always)]
fn take<T: TryFrom<u64>>(input: &mut &[u8]) -> Option<T> {
    varint::take(input)?.try_into().ok()
}

/// The sign goes in the lowest bit, so that a small step either way is a small number.
#[inline(always)]
fn put_step(last: &mut u64, next: u64, output: &mut Vec<u8>) {
    let step = next.wrapping_sub(std::mem::replace(last, next)) as i64;
    varint::put(((step << 1) ^ (step >> 63)) as u64, output);
}

#[inline(always)]
fn take_step(last: &mut u64, input: &mut &[u8]) -> Option<()> {
    let folded = varint::take(input)?;
    *last = last.wrapping_add((folded >> 1) ^ (folded & 1).wrapping_neg());
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{ShardId, Stamp, format};

    fn packed(lists: &[Vec<Item>]) -> Vec<u8> {
        let mut output = Vec::new();
        pack(lists, &mut output);
        output
    }

    /// One producer's request, with a batch for each of so many partitions.
    fn request(partitions: u32) -> Vec<Item> {
        let serial = Some(Serial { source: 1 << 62, epoch: 0, first: 50_000 });
        let item = |nth| Item::new(Tag::local(ShardId(1), 70, 3 * nth), 2, serial, "x".into());
        (0..partitions).map(|nth| Item { time_ms: 1_800_000_000_000, ..item(nth) }).collect()
    }

    #[test]
    fn items_are_packed_as_format_17_has_them() {
        let mut items = request(2);
        items[1].parts = vec![Part { count: 1, ..items[1].parts[0] }; 2];
        let recorded = "0280808046020280c0e285e3680200000000000000004000d086030178\
                        060202000400d086030100d086030178";
        assert_eq!(format!("{:x}", Bytes::from(packed(&[items]))), recorded);
    }

    #[test]
    fn a_batch_costs_ten_bytes_beside_its_own_where_it_cost_thirty() {
        let overhead = |bytes: usize| bytes / 100 - "x".len();
        assert_eq!(overhead(format::encoded_len(&request(100))), 30);
        assert_eq!(overhead(packed(&[request(100)]).len()), 10);
    }

    fn any_item() -> impl Strategy<Value = Item> {
        let source = prop_oneof![0..3u64, any::<u64>()];
        let part = (source, prop_oneof![0..2u16, any::<u16>()], any::<u32>(), 1..1000u32);
        let fields = (any::<u64>(), 1..=u32::MAX, any::<u64>(), vec(part, 0..4), any::<bool>());
        (fields, vec(any::<u8>(), 0..200)).prop_map(
            |((tag, count, time_ms, parts, is_repeat), data)| {
                let part = |(source, epoch, first, count)| Part {
                    serial: Serial { source, epoch, first },
                    count,
                };
                let parts = Vec::from_iter(parts.into_iter().map(part));
                let count = if parts.is_empty() {
                    count
                } else {
                    parts.iter().map(|part| part.count).sum()
                };
                Item {
                    tag: Tag::from_bits(tag),
                    count,
                    time_ms,
                    parts,
                    is_repeat,
                    data: data.into(),
                }
            },
        )
    }

    proptest! {
        #[test]
        fn publishes_get_back_their_own_items(lists in vec(vec(any_item(), 0..5), 0..4)) {
            let pair = |items| [Command::Advance(Stamp(1)), Command::Publish(items)];
            let original = Vec::from_iter(lists.into_iter().flat_map(pair));
            let mut emptied = original.clone();
            let (items, head) = (packed(&take_out(&mut emptied)), format::encode(&emptied));
            let mut commands: Vec<Command<&[u8]>> = format::decode(&head).unwrap();
            prop_assert_eq!(unpack(&items, &mut commands), Some(()));
            prop_assert_eq!(format::encode(&commands), format::encode(&original));
        }

        #[test]
        fn damage_never_makes_it_panic(items in vec(any_item(), 1..4), at: usize, byte: u8, cut: bool) {
            let mut bytes = packed(&[items]);
            let at = at % bytes.len();
            if cut { bytes.truncate(at) } else { bytes[at] = byte }
            let outcome = unpack(&bytes, &mut [Command::Publish(Vec::new())]);
            prop_assert!(!cut || outcome.is_none());
        }
    }
}
