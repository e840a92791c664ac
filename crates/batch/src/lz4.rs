//! The lz4 frame format, around the library's block codec.
//!
//! Libraries' frame readers allocate a whole block for each frame, which is many times the size of
//! a typical batch. They also take linked blocks, which the Java client cannot read.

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
                let room = output.room(frame.max_block_bytes.min(data.len() * MAX_RATIO));
                block::decompress_into(data, room).map_err(|_| BAD)?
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

/// Checks that each block ends as the format requires. Our decoder does not mind, but the
/// reference decoder, which most clients use, does.
pub fn check_block_endings(bytes: &[u8]) -> Result<(), BatchError> {
    let mut frame = Frame::open(bytes)?;
    while let Some(next) = frame.next_block()? {
        if let Block::Compressed(data) = next {
            check_ending(data, frame.max_block_bytes).ok_or(BAD)?;
        }
    }
    Ok(())
}

/// A block's last match must be followed by 5 literals, and start 12 bytes before the room ends.
fn check_ending(mut block: &[u8], room: usize) -> Option<()> {
    fn take_length(input: &mut &[u8], nibble: u8) -> Option<usize> {
        let (mut length, mut has_more) = (usize::from(nibble), nibble == 15);
        while has_more {
            let byte = *input.split_off_first()?;
            length += usize::from(byte);
            has_more = byte == 255;
        }
        Some(length)
    }

    let (mut written, mut last_match) = (0, None);
    loop {
        let token = *block.split_off_first()?;
        let literals = take_length(&mut block, token >> 4)?;
        if literals == block.len() {
            let is_sound = last_match.map_or(literals > 0, |at| literals >= 5 && at + 12 <= room);
            return is_sound.then_some(());
        }
        block = block.get(literals + 2..)?;
        last_match = Some(written + literals);
        written += literals + 4 + take_length(&mut block, token & 15)?;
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
