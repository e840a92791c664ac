//! How an entry holds the items of its publishes, from format 20 on.
//!
//! ```text
//! items = for each publish of the entry: number of items, item*
//! item  = name step, route, count, time step, 8 * number of parts + flags, part*, [rare fields], length, bytes
//! part  = 4 * producer + flags, [the producer], first, count, [checksum: u32], [second checksum: u32]
//! ```
//!
//! Numbers are varints, and steps are signed differences from the item before. `producer` counts the entry's
//! distinct producers, and the next unused number brings in a new one. Most of what format 19 spends on a batch
//! is its tag, its time and its producer, and in one entry those hardly differ.

use std::num::NonZeroU32;

use bytes::Buf;
use foldhash::HashMap;
use tagline_log::{
    Command, ProducerBatch, ProducerSequence, PublishItem, RetryEvidence, Tag, format, varint,
};

/// The format that has this packing.
pub(super) const SINCE_FORMAT: u32 = 20;
/// The low bits of a tag, which name its shard.
const ROUTE_BITS: u32 = 13;
/// No item or part is packed smaller, which bounds what a count can make a reader allocate.
const LEAST_ITEM_BYTES: usize = 6;
const LEAST_PART_BYTES: usize = 3;

const IS_REPEAT: u64 = 1;
const IS_INPUT: u64 = 2;
const HAS_RARE_FIELDS: u64 = 4;
const HAS_CHECKSUM: u64 = 1;
const HAS_SECOND_CHECKSUM: u64 = 2;

/// Takes the items out of the publishes among `commands`, a list for each.
pub(super) fn take_out(commands: &mut [Command]) -> Vec<Vec<PublishItem>> {
    publishes(commands).map(std::mem::take).collect()
}

fn publishes<B>(commands: &mut [Command<B>]) -> impl Iterator<Item = &mut Vec<PublishItem<B>>> {
    commands.iter_mut().filter_map(|command| match command {
        Command::Publish(items) => Some(items),
        _ => None,
    })
}

pub(super) fn pack(lists: &[Vec<PublishItem>], output: &mut Vec<u8>) {
    let (mut producers, mut last_name, mut last_time_ms) = (Producers::default(), 0, 0);
    for items in lists {
        varint::put(items.len() as u64, output);
        for item in items {
            let PublishItem {
                tag,
                count,
                time_ms,
                is_repeat,
                is_input,
                plausible_ms,
                ref parts,
                ref data,
                ref opening,
            } = *item;
            put_step(&mut last_name, tag.to_bits() >> ROUTE_BITS, output);
            varint::put(tag.to_bits() % (1 << ROUTE_BITS), output);
            varint::put(count.into(), output);
            put_step(&mut last_time_ms, time_ms, output);
            let is_rare = opening.is_some() || plausible_ms.is_some();
            let flags = flag(is_repeat, IS_REPEAT)
                | flag(is_input, IS_INPUT)
                | flag(is_rare, HAS_RARE_FIELDS);
            varint::put((parts.len() as u64) << 3 | flags, output);
            parts.iter().for_each(|part| producers.put_part(part, output));
            if is_rare {
                format::append(&(opening, plausible_ms), output);
            }
            varint::put(data.len() as u64, output);
            output.extend_from_slice(data);
        }
    }
}

/// The producers that an entry has brought in. One whose other fields change is brought in again.
#[derive(Default)]
struct Producers {
    /// By source: its last number, and all of a part that is not packed each time.
    latest: HashMap<u64, (u64, ProducerBatch)>,
    count: u64,
}

impl Producers {
    #[inline]
    fn put_part(&mut self, part: &ProducerBatch, output: &mut Vec<u8>) {
        let serial = ProducerSequence { first: 0, ..part.serial };
        let evidence = RetryEvidence { checksum: None, second_checksum: None, ..part.evidence };
        let rest = ProducerBatch { serial, count: 0, evidence };
        let flags = flag(part.evidence.checksum.is_some(), HAS_CHECKSUM)
            | flag(part.evidence.second_checksum.is_some(), HAS_SECOND_CHECKSUM);
        if let Some((number, _)) = self.latest.get(&serial.source).filter(|it| it.1 == rest) {
            varint::put(number << 2 | flags, output);
        } else {
            varint::put(self.count << 2 | flags, output);
            format::append_in(
                if part.evidence.may_begin_midway { 21 } else { SINCE_FORMAT },
                &rest,
                output,
            );
            self.latest.insert(serial.source, (self.count, rest));
            self.count += 1;
        }
        varint::put(part.serial.first.into(), output);
        varint::put(part.count.into(), output);
        for checksum in
            [part.evidence.checksum, part.evidence.second_checksum].into_iter().flatten()
        {
            output.extend_from_slice(&checksum.get().to_le_bytes());
        }
    }
}

/// Puts the items back into the publishes among `commands`, and takes them from `input`.
pub(super) fn unpack<'a>(input: &mut &'a [u8], commands: &mut [Command<&'a [u8]>]) -> Option<()> {
    let (mut producers, mut name, mut time_ms) = (Vec::new(), 0, 0);
    for items in publishes(commands) {
        let len: usize = take(input).filter(|&len| len <= input.len() / LEAST_ITEM_BYTES)?;
        items.reserve_exact(len);
        for _ in 0..len {
            take_step(&mut name, input)?;
            let tag = Tag::from_bits(name << ROUTE_BITS | varint::take(input)?);
            let count = take(input)?;
            take_step(&mut time_ms, input)?;
            let head = varint::take(input)?;
            let mut parts =
                Vec::with_capacity((input.len() / LEAST_PART_BYTES).min((head >> 3) as usize));
            for _ in 0..head >> 3 {
                parts.push(take_part(&mut producers, input)?);
            }
            let (mut opening, mut plausible_ms) = (None, None);
            if head & HAS_RARE_FIELDS != 0 {
                ((opening, plausible_ms), *input) = format::take(input).ok()?;
            }
            let data_len = take(input)?;
            let data = input.split_off(..data_len)?;
            let (is_repeat, is_input) = (head & IS_REPEAT != 0, head & IS_INPUT != 0);
            items.push(PublishItem {
                tag,
                count,
                time_ms,
                parts,
                is_repeat,
                data,
                is_input,
                opening,
                plausible_ms,
            });
        }
    }
    Some(())
}

#[inline(always)]
fn take_part(producers: &mut Vec<ProducerBatch>, input: &mut &[u8]) -> Option<ProducerBatch> {
    let head = varint::take(input)?;
    let number = (head >> 2) as usize;
    if number == producers.len() {
        let (producer, rest) = format::take(input).ok()?;
        producers.push(producer);
        *input = rest;
    }
    let mut part = *producers.get(number)?;
    (part.serial.first, part.count) = (take(input)?, take(input)?);
    if head & HAS_CHECKSUM != 0 {
        part.evidence.checksum = NonZeroU32::new(input.try_get_u32_le().ok()?);
    }
    if head & HAS_SECOND_CHECKSUM != 0 {
        part.evidence.second_checksum = NonZeroU32::new(input.try_get_u32_le().ok()?);
    }
    Some(part)
}

#[inline(always)]
fn flag(is_set: bool, bit: u64) -> u64 {
    if is_set { bit } else { 0 }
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
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tagline_log::{EpochStart, ProducerConnection, ShardId, Stamp};

    use super::*;

    fn packed(lists: &[Vec<PublishItem>]) -> Vec<u8> {
        let mut output = Vec::new();
        pack(lists, &mut output);
        output
    }

    /// For each partition, the merged batches of so many producers.
    fn merged(partitions: u32, producers: u64) -> Vec<PublishItem> {
        let serial =
            |nth| ProducerSequence { source: 1 << 63 | nth, epoch: 0, first: 50_000, owner: 1 };
        let parts = Vec::from_iter((0..producers).map(|nth| ProducerBatch::new(serial(nth), 1)));
        let item = |nth| PublishItem {
            time_ms: 1_800_000_000_000,
            parts: parts.clone(),
            ..PublishItem::new(
                Tag::local(ShardId(1), 70, 3 * nth),
                producers as u32,
                None,
                "".into(),
            )
        };
        (0..partitions).map(item).collect()
    }

    #[test]
    fn a_batch_costs_under_a_third_of_the_bytes_that_it_did() {
        let bytes_a_batch = |producers| {
            let items = merged(100, producers);
            [format::encoded_len(&items), packed(&[items]).len()]
                .map(|it| it / 100 / producers as usize)
        };
        assert_eq!([bytes_a_batch(1), bytes_a_batch(20)], [[41, 11], [22, 5]]);
    }

    fn number(rng: &mut SmallRng) -> u64 {
        if rng.random_ratio(3, 4) { rng.random_range(0..2) } else { rng.random() }
    }

    fn any_part(rng: &mut SmallRng) -> ProducerBatch {
        let [source, epoch, first, owner, count, one, two] = std::array::from_fn(|_| number(rng));
        let serial = ProducerSequence { source, epoch: epoch as u16, first: first as u32, owner };
        let [may_restart, may_reuse_numbers, may_begin_midway, a, b, c] =
            std::array::from_fn(|_| rng.random_ratio(1, 9));
        let evidence = RetryEvidence {
            checksum: NonZeroU32::new(one as u32),
            second_checksum: NonZeroU32::new(two as u32),
            may_restart,
            via: a.then(|| ProducerConnection(rng.random())),
            settled: b.then(|| rng.random()),
            exact_before: c.then(|| rng.random()),
            may_reuse_numbers,
            may_begin_midway,
        };
        ProducerBatch { serial, count: count as u32, evidence }
    }

    fn any_item(rng: &mut SmallRng) -> PublishItem {
        let opening = EpochStart { first_ms: number(rng), checksums: vec![NonZeroU32::MAX] };
        PublishItem {
            tag: Tag::from_bits(number(rng)),
            count: number(rng) as u32,
            time_ms: number(rng),
            parts: (0..rng.random_range(0..20)).map(|_| any_part(rng)).collect(),
            is_repeat: rng.random(),
            data: vec![rng.random(); rng.random_range(0..200)].into(),
            is_input: rng.random(),
            opening: rng.random_ratio(1, 4).then(|| opening.into()),
            plausible_ms: rng.random_ratio(1, 4).then(|| number(rng)),
        }
    }

    #[test]
    fn publishes_get_back_their_own_items_and_damage_causes_no_panic() {
        let rng = &mut SmallRng::seed_from_u64(0);
        for _ in 0..2000 {
            let mut original = Vec::new();
            for _ in 0..rng.random_range(1..4) {
                let items = (0..rng.random_range(0..5)).map(|_| any_item(rng)).collect();
                original.extend([Command::Advance(Stamp(1)), Command::Publish(items)]);
            }
            let mut emptied = original.clone();
            let (mut bytes, head) = (packed(&take_out(&mut emptied)), format::encode(&emptied));
            let unpacked = |bytes: &[u8]| {
                let mut input = bytes;
                let mut commands: Vec<Command<&[u8]>> = format::decode(&head).unwrap();
                unpack(&mut input, &mut commands)?;
                Some((format::encode(&commands), input.len()))
            };
            assert_eq!(unpacked(&bytes), Some((format::encode(&original), 0)));
            let at = rng.random_range(0..bytes.len());
            assert_eq!(unpacked(&bytes[..at]), None);
            bytes[at] = rng.random();
            unpacked(&bytes);
        }
    }
}
