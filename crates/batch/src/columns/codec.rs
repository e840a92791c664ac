//! The encodings of one column.
//!
//! ```text
//! column  = NUMBERS, numbers
//!         | SAME, the index of an earlier column
//!         | PLAIN, prefix, lengths: numbers, the texts without their prefix
//!         | LZ4, prefix, lengths: numbers, a block of the same
//!         | HEX, as in `hex`
//! numbers = the least, bits: u8, each number less the least in that many bits
//! ```

use lz4_flex::block::{self, CompressTable};

use super::{MAX_PLAIN_BYTES, hex};
use crate::varint::{put, put_bytes, take_bytes, take_i32, take_i64};

const NUMBERS: u8 = 0;
const SAME: u8 = 1;
const PLAIN: u8 = 2;
const LZ4: u8 = 3;
const HEX: u8 = 4;

/// A shorter prefix is not worth copying for each row.
const MIN_PREFIX_BYTES: usize = 3;
const MIN_HEX_BYTES: usize = 8;
/// lz4 finds nothing in texts that are shorter than this on average.
const MIN_LZ4_BYTES: usize = 8;
/// A wider number could not be read with one load wherever it starts.
const MAX_PACKED_BITS: u32 = 56;

/// The values of a column, as they are collected.
#[derive(Default, PartialEq)]
pub struct Column {
    pub is_text: bool,
    /// The values, or their lengths.
    pub numbers: Vec<u64>,
    pub texts: Vec<u8>,
}

impl Column {
    #[inline(always)]
    pub fn push_text(&mut self, text: &[u8]) {
        self.numbers.push(text.len() as u64);
        self.texts.extend_from_slice(text);
    }

    pub fn truncate(&mut self, rows: usize) {
        let dropped = self.numbers.drain(rows..);
        if self.is_text {
            self.texts.truncate(self.texts.len() - dropped.sum::<u64>() as usize);
        }
    }

    pub fn clear(&mut self) {
        self.numbers.clear();
        self.texts.clear();
    }

    fn each_text(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.texts[..];
        self.numbers.iter().map_while(move |&len| rest.split_off(..len as usize))
    }

    /// What all texts start with, if that is long enough or is all that they have.
    fn prefix(&self) -> &[u8] {
        let mut prefix = self.each_text().next().unwrap_or_default();
        let least = MIN_PREFIX_BYTES.min(prefix.len());
        for text in self.each_text() {
            if !text.starts_with(prefix) {
                prefix = &prefix[..prefix.iter().zip(text).take_while(|(a, b)| a == b).count()];
            }
            if prefix.len() < least {
                return &[];
            }
        }
        prefix
    }
}

pub struct Encoder {
    hex: hex::Encoder,
    table: CompressTable,
    rests: Vec<u8>,
    compressed: Vec<u8>,
}

impl Default for Encoder {
    fn default() -> Self {
        let (hex, rests, compressed) = Default::default();
        Self { hex, table: CompressTable::small(), rests, compressed }
    }
}

impl Encoder {
    /// Adds a column, which may be the same as one of the `earlier` ones.
    pub fn encode(&mut self, column: &Column, earlier: &[Column], out: &mut Vec<u8>) {
        if let Some(index) = earlier.iter().position(|it| it == column) {
            out.push(SAME);
            put(out, index as i64);
        } else if column.is_text {
            self.encode_texts(column, out);
        } else {
            out.push(NUMBERS);
            put_numbers(&column.numbers, 0, out);
        }
    }

    fn encode_texts(&mut self, column: &Column, out: &mut Vec<u8>) {
        let Column { numbers: lens, texts, .. } = column;
        let (prefix, len, kind_at) = (column.prefix(), lens[0] as usize, out.len());
        out.push(HEX);
        if len >= MIN_HEX_BYTES
            && lens.iter().all(|&it| it == lens[0])
            && self.hex.encode(texts, len, len - prefix.len(), out)
        {
            return;
        }
        put_bytes(out, Some(prefix));
        put_numbers(lens, prefix.len() as u64, out);
        let mut rests = texts;
        if !prefix.is_empty() {
            self.rests.clear();
            column.each_text().for_each(|text| self.rests.extend_from_slice(&text[prefix.len()..]));
            rests = &self.rests;
        }
        if lens.len() > 1 && rests.len() >= MIN_LZ4_BYTES * lens.len() {
            let room = block::get_maximum_output_size(rests.len()).max(self.compressed.len());
            self.compressed.resize(room, 0);
            let len = block::compress_into_with_table(rests, &mut self.compressed, &mut self.table)
                .expect("the room is the codec's own bound");
            if len < rests.len() / 8 * 7 {
                out[kind_at] = LZ4;
                return put_bytes(out, Some(&self.compressed[..len]));
            }
        }
        out[kind_at] = PLAIN;
        out.extend_from_slice(rests);
    }
}

/// Adds some numbers, each less `subtrahend`.
pub fn put_numbers(numbers: &[u64], subtrahend: u64, out: &mut Vec<u8>) {
    let (least, most) = numbers.iter().fold((u64::MAX, 0), |(a, b), &it| (a.min(it), b.max(it)));
    let bits = u64::BITS - (most - least).leading_zeros();
    let bits = if bits > MAX_PACKED_BITS { u64::BITS } else { bits };
    put(out, (least - subtrahend) as i64);
    out.push(bits as u8);
    let (mut word, mut filled) = (0, 0);
    for number in numbers.iter().map(|it| it - least) {
        word |= number << filled;
        filled += bits;
        if filled >= u64::BITS {
            out.extend_from_slice(&word.to_le_bytes());
            filled -= u64::BITS;
            word = number.unbounded_shr(bits - filled);
        }
    }
    out.extend_from_slice(&word.to_le_bytes());
    out.truncate(out.len() - 8 + filled.div_ceil(8) as usize);
}

#[inline]
pub fn take_numbers(input: &mut &[u8], rows: usize, out: &mut Vec<u64>) -> Option<()> {
    let (least, bits) = (take_i64(input)? as u64, usize::from(*input.split_off_first()?));
    // A load may run into what follows the column, which the mask then drops.
    let (bytes, mask) = (*input, !u64::MAX.unbounded_shl(bits as u32));
    input.split_off(..(rows * bits).div_ceil(8))?;
    out.extend((0..rows).map(move |row| {
        let rest = &bytes[row * bits / 8..];
        let word = match rest.first_chunk() {
            Some(word) => u64::from_le_bytes(*word),
            None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        least.wrapping_add(word >> (row * bits % 8) & mask)
    }));
    Some(())
}

/// The index of the column that the next one repeats, if it does.
#[inline]
pub fn take_repeat(input: &mut &[u8]) -> Option<usize> {
    let mut rest = input.strip_prefix(&[SAME])?;
    let index = take_i32(&mut rest)?.try_into().ok()?;
    *input = rest;
    Some(index)
}

/// The cell of a text, which is its start and its end.
#[inline(always)]
fn cell(start: usize, end: usize) -> u64 {
    (start as u64) << 32 | end as u64
}

#[inline(always)]
pub fn span(cell: u64) -> std::ops::Range<usize> {
    (cell >> 32) as usize..cell as u32 as usize
}

/// Adds a cell for each row of a column: its number, or where its text now is in `texts`.
#[inline]
pub fn decode(
    input: &mut &[u8],
    rows: usize,
    cells: &mut Vec<u64>,
    texts: &mut Vec<u8>,
    scratch: &mut Vec<u8>,
) -> Option<()> {
    let (start, room) = (texts.len(), MAX_PLAIN_BYTES.checked_sub(texts.len())?);
    match *input.split_off_first()? {
        NUMBERS => take_numbers(input, rows, cells)?,
        HEX => {
            let len = hex::decode(input, rows, room, scratch, texts)?;
            cells.extend((0..rows).map(|row| cell(start + row * len, start + row * len + len)));
        }
        kind @ (PLAIN | LZ4) => {
            let (prefix, first) = (take_bytes(input)??, cells.len());
            take_numbers(input, rows, cells)?;
            let lens = &mut cells[first..];
            let bytes = lens.iter().fold(0, |sum: usize, &len| sum.saturating_add(len as usize));
            room.checked_sub(bytes)?.checked_sub(prefix.len() * rows)?;
            let rests = if kind == PLAIN {
                input.split_off(..bytes)?
            } else {
                scratch.resize(bytes, 0);
                let len = block::decompress_into(take_bytes(input)??, scratch).ok()?;
                (len == bytes).then_some(&scratch[..])?
            };
            lay_out(prefix, rests, lens, texts);
        }
        _ => return None,
    }
    Some(())
}

/// Turns the lengths of what follows each prefix into cells.
#[inline]
fn lay_out(prefix: &[u8], rests: &[u8], lens: &mut [u64], texts: &mut Vec<u8>) {
    let mut start = texts.len();
    if rests.is_empty() {
        texts.extend_from_slice(prefix);
        lens.fill(cell(start, texts.len()));
    } else if prefix.is_empty() {
        texts.extend_from_slice(rests);
        for len in lens {
            let end = start + *len as usize;
            (*len, start) = (cell(start, end), end);
        }
    } else {
        let mut at = 0;
        for len in lens {
            texts.extend_from_slice(prefix);
            texts.extend_from_slice(&rests[at..][..*len as usize]);
            at += *len as usize;
            (*len, start) = (cell(start, texts.len()), texts.len());
        }
    }
}
