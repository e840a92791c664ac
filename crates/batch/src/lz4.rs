//! The lz4 frame format, around libraries' block codecs. The reference decoder is quicker than
//! `lz4_flex`'s, whose encoder is the quicker one for small batches.
//!
//! Libraries' frame readers allocate a whole block for each frame, which is many times the size of
//! a typical batch. They also take linked blocks, which the Java client cannot read.

use std::hint::select_unpredictable;

use lz4_flex::block::{self, CompressTable};
use twox_hash::XxHash32;

use crate::compression::{Output, Trust};
use crate::{BatchError, Compression};

const BAD: BatchError = BatchError::Undecodable(Compression::Lz4);

const MAGIC: [u8; 4] = 0x184d_2204_u32.to_le_bytes();

/// Version 1, independent blocks, no dictionary.
const PLAIN_FLAGS: u8 = 0b0110_0000;
const BLOCK_CHECKSUMS: u8 = 1 << 4;
const CONTENT_SIZE: u8 = 1 << 3;
const CONTENT_CHECKSUM: u8 = 1 << 2;

/// Set in the length of a block that is stored as it is.
const STORED: u32 = 1 << 31;

const SMALLEST_BLOCK_BYTES: usize = 64 << 10;
const SMALLEST_BLOCK_CODE: u8 = 0x40;

/// No byte of a block yields more bytes than this.
const MAX_RATIO: usize = 255;

struct Frame<'a> {
    flags: u8,
    max_block_bytes: usize,
    content_size: Option<u64>,
    rest: &'a [u8],
}

enum Block<'a> {
    Stored(&'a [u8]),
    Compressed(&'a [u8]),
}

impl<'a> Frame<'a> {
    fn open(bytes: &'a [u8]) -> Result<Self, BatchError> {
        let descriptor = bytes.strip_prefix(&MAGIC).ok_or(BAD)?;
        let mut rest = descriptor;
        let [flags, size_code] = take(&mut rest)?;
        let content_size = match flags & CONTENT_SIZE {
            0 => None,
            _ => Some(u64::from_le_bytes(take(&mut rest)?)),
        };
        let checksum = descriptor_checksum(&descriptor[..descriptor.len() - rest.len()]);
        if take(&mut rest)? != [checksum]
            || flags & !(BLOCK_CHECKSUMS | CONTENT_SIZE | CONTENT_CHECKSUM) != PLAIN_FLAGS
            || !matches!(size_code, 0x40 | 0x50 | 0x60 | 0x70)
        {
            return Err(BAD);
        }
        let max_block_bytes = SMALLEST_BLOCK_BYTES << ((size_code - SMALLEST_BLOCK_CODE) >> 3);
        Ok(Self { flags, max_block_bytes, content_size, rest })
    }

    fn next_block(&mut self) -> Result<Option<Block<'a>>, BatchError> {
        let word = u32::from_le_bytes(take(&mut self.rest)?);
        if word == 0 {
            return Ok(None);
        }
        let data = self.rest.split_off(..(word & !STORED) as usize).ok_or(BAD)?;
        if data.is_empty() || data.len() > self.max_block_bytes {
            return Err(BAD);
        }
        self.take_checksum(BLOCK_CHECKSUMS, data)?;
        Ok(Some(if word & STORED == 0 { Block::Compressed(data) } else { Block::Stored(data) }))
    }

    /// If `flag` is set, a checksum of `data` comes next.
    fn take_checksum(&mut self, flag: u8, data: &[u8]) -> Result<(), BatchError> {
        let is_sound = self.flags & flag == 0
            || take(&mut self.rest)? == XxHash32::oneshot(0, data).to_le_bytes();
        if is_sound { Ok(()) } else { Err(BAD) }
    }
}

fn take<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], BatchError> {
    let (bytes, rest) = input.split_first_chunk().ok_or(BAD)?;
    *input = rest;
    Ok(*bytes)
}

fn descriptor_checksum(descriptor: &[u8]) -> u8 {
    (XxHash32::oneshot(0, descriptor) >> 8) as u8
}

pub fn decompress(bytes: &[u8], trust: Trust, output: &mut Output) -> Result<(), BatchError> {
    let mut frame = Frame::open(bytes)?;
    while let Some(next) = frame.next_block()? {
        let len = match next {
            Block::Stored(data) => {
                output.room(data.len()).copy_from_slice(data);
                data.len()
            }
            Block::Compressed(data) => {
                if trust == Trust::Unchecked {
                    check_block(data, frame.max_block_bytes).ok_or(BAD)?;
                }
                let most = frame.max_block_bytes.min(data.len() * MAX_RATIO);
                ::lz4::block::decompress_to_buffer(data, Some(most as i32), output.room(most))
                    .map_err(|_| BAD)?
            }
        };
        output.advance(len)?;
    }
    if trust == Trust::Validated {
        return Ok(());
    }
    frame.take_checksum(CONTENT_CHECKSUM, output.written())?;
    let size_agrees = frame.content_size.is_none_or(|it| it == output.written().len() as u64);
    if size_agrees && frame.rest.is_empty() { Ok(()) } else { Err(BAD) }
}

/// Checks the rules of the format that some decoders enforce and others do not. A match must begin within what has
/// been written. The last one must be followed by 5 literals, and start 12 bytes before the room ends.
fn check_block(block: &[u8], room: usize) -> Option<()> {
    // In wide events about every other length takes a further byte, so that is no branch.
    #[inline(always)]
    fn take_length(block: &[u8], at: &mut usize, nibble: u8) -> Option<usize> {
        let mut more = select_unpredictable(nibble == 15, *block.get(*at)?, 0);
        let mut length = usize::from(nibble) + usize::from(more);
        *at += usize::from(nibble == 15);
        while more == 255 {
            more = *block.get(*at)?;
            (length, *at) = (length + usize::from(more), *at + 1);
        }
        Some(length)
    }

    let (mut at, mut written, mut last_match) = (0, 0, None);
    loop {
        let token = *block.get(at)?;
        at += 1;
        let literals = take_length(block, &mut at, token >> 4)?;
        (at, written) = (at + literals, written + literals);
        let Some(&[low, high]) = block.get(at..at + 2) else {
            let is_sound = last_match.is_none_or(|start| literals >= 5 && start + 12 <= room);
            return (is_sound && at == block.len() && written <= room).then_some(());
        };
        if !(1..=written).contains(&usize::from(u16::from_le_bytes([low, high]))) {
            return None;
        }
        (at, last_match) = (at + 2, Some(written));
        written += 4 + take_length(block, &mut at, token & 15)?;
    }
}

pub struct Encoder {
    table: CompressTable,
}

impl Encoder {
    pub fn new() -> Self {
        Self { table: CompressTable::small() }
    }

    pub fn compress(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        let descriptor = [PLAIN_FLAGS, SMALLEST_BLOCK_CODE];
        out.extend_from_slice(&MAGIC);
        out.extend_from_slice(&descriptor);
        out.push(descriptor_checksum(&descriptor));
        // Blocks just under the limit are short enough for the small table.
        for chunk in plain.chunks(SMALLEST_BLOCK_BYTES - 2) {
            let start = out.len();
            out.resize(start + 4 + block::get_maximum_output_size(chunk.len()), 0);
            let (word, room) = out[start..].split_at_mut(4);
            let len = block::compress_into_with_table(chunk, room, &mut self.table)
                .expect("the room is the codec's own bound");
            if len < chunk.len() {
                word.copy_from_slice(&(len as u32).to_le_bytes());
            } else {
                word.copy_from_slice(&(chunk.len() as u32 | STORED).to_le_bytes());
                room[..chunk.len()].copy_from_slice(chunk);
            }
            out.truncate(start + 4 + len.min(chunk.len()));
        }
        out.extend_from_slice(&[0; 4]);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn put_length(length: usize, block: &mut Vec<u8>) {
        if let Some(more) = length.checked_sub(15) {
            block.extend(std::iter::repeat_n(255, more / 255).chain([(more % 255) as u8]));
        }
    }

    /// A block that is near the format's limits, and whether it keeps the rules for its end.
    fn near_miss(rng: &mut SmallRng, room: usize) -> (Vec<u8>, bool) {
        let lengths = [0, 1, 4, 5, 6, 8, 14, 15, 16, 40, 269, 270, 271, 525];
        let (mut block, mut written, mut last_match) = (Vec::new(), 0, None);
        for matches_left in (0..rng.random_range(1..6)).rev() {
            let [literals, mut copied] = [(); 2].map(|()| *lengths.choose(rng).unwrap());
            written += literals;
            if matches_left == 2 && rng.random_ratio(1, 4) {
                copied = room.saturating_sub(written + rng.random_range(10..40));
            }
            block.push((literals.min(15) << 4 | copied.min(15)) as u8);
            put_length(literals, &mut block);
            block.extend((0..literals).map(|_| rng.random::<u8>()));
            if matches_left == 0 {
                let least = if last_match.is_some() { 5 } else { 1 };
                return (block, literals >= least && last_match.is_none_or(|at| at + 12 <= room));
            }
            block.extend((rng.random_range(0..written + 2) as u16).to_le_bytes());
            put_length(copied, &mut block);
            (last_match, written) = (Some(written), written + 4 + copied);
        }
        unreachable!("the last sequence ends the block")
    }

    fn decode(block: &[u8], trust: Trust) -> Option<Vec<u8>> {
        let mut frame = Vec::new();
        Encoder::new().compress(&[], &mut frame);
        let end = frame.split_off(frame.len() - 4);
        frame.extend([&(block.len() as u32).to_le_bytes(), block, &end].concat());
        let mut output = Output::default();
        decompress(&frame, trust, &mut output).ok().map(|()| output.written().to_vec())
    }

    /// Earlier releases stored just the blocks that `lz4_flex` reads and that end soundly.
    #[test]
    fn a_block_is_taken_just_if_it_ends_soundly_and_another_decoder_reads_it_alike() {
        let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
        let mut room = vec![0; SMALLEST_BLOCK_BYTES];
        let mut other =
            |it: &[u8]| block::decompress_into(it, &mut room).ok().map(|len| room[..len].to_vec());
        for _ in 0..20_000 {
            let (mut block, ends_soundly) = near_miss(&mut rng, SMALLEST_BLOCK_BYTES);
            let expected = other(&block).filter(|_| ends_soundly);
            assert_eq!(decode(&block, Trust::Unchecked), expected, "{block:?}");
            if expected.is_some() {
                assert_eq!(decode(&block, Trust::Validated), expected, "{block:?}");
                taken += 1;
            }
            let at = rng.random_range(0..block.len());
            block[at] = rng.random();
            block.truncate(if rng.random() { at + 1 } else { usize::MAX });
            if let Some(ours) = decode(&block, Trust::Unchecked) {
                assert_eq!(Some(ours), other(&block), "{block:?}");
            }
        }
        assert!(taken > 5_000, "{taken}");
    }
}
