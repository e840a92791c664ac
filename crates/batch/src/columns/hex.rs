//! Ids that are written in hexadecimal, such as UUIDs, at half a byte a digit.
//!
//! All the texts of such a column have their digits in the same places, and the same bytes between.
//! Each byte holds a digit of the first half of all digits and one of the second, so that the compiler
//! can use vector instructions.
//!
//! ```text
//! column = the letter for ten: u8, pattern, packed digits
//! pattern = (the text before a run of digits, the run's length)*
//! ```

use crate::varint::{put, put_bytes, take_bytes, take_i32};

/// A shorter run is more likely part of a word.
const MIN_RUN: usize = 4;

#[inline(always)]
fn is_digit(byte: u8, ten: u8) -> bool {
    (byte.wrapping_sub(b'0') < 10) | (byte.wrapping_sub(ten) < 6)
}

#[inline(always)]
fn value_of(digit: u8) -> u8 {
    (digit & 15) + if digit > b'9' { 9 } else { 0 }
}

#[inline]
fn runs(mut pattern: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
    std::iter::from_fn(move || {
        Some((take_bytes(&mut pattern)??, take_i32(&mut pattern)?.try_into().ok()?))
    })
}

/// Copies `len` bytes from the start of each source to that of each target, without a call for each.
#[inline(always)]
fn copy_each<'a, 'b>(
    sources: impl Iterator<Item = &'a [u8]>,
    targets: impl Iterator<Item = &'b mut [u8]>,
    len: usize,
) {
    #[inline(always)]
    fn copy_ends<const N: usize>(source: &[u8], target: &mut [u8], len: usize) {
        target[..N].copy_from_slice(&source[..N]);
        target[len - N..len].copy_from_slice(&source[len - N..len]);
    }
    let pairs = sources.zip(targets);
    match len {
        4..8 => pairs.for_each(|(source, target)| copy_ends::<4>(source, target, len)),
        8..=16 => pairs.for_each(|(source, target)| copy_ends::<8>(source, target, len)),
        _ => pairs.for_each(|(source, target)| target[..len].copy_from_slice(&source[..len])),
    }
}

/// Buffers that are kept between columns.
#[derive(Default)]
pub struct Encoder {
    pattern: Vec<u8>,
    digits: Vec<u8>,
}

impl Encoder {
    /// Adds a column of texts of `len` bytes each, if they have a pattern by which each takes under
    /// `most_bytes`.
    pub fn encode(
        &mut self,
        texts: &[u8],
        len: usize,
        most_bytes: usize,
        out: &mut Vec<u8>,
    ) -> bool {
        let first = &texts[..len];
        let count = |ten| first.iter().filter(|&&it| is_digit(it, ten)).count();
        let ten = if count(b'a') >= count(b'A') { b'a' } else { b'A' };
        let digits_each = self.find_pattern(first, ten);
        if digits_each == 0 || digits_each >= 2 * most_bytes {
            return false;
        }
        let digits = match digits_each == len {
            true => texts,
            false if self.gather(texts, len, digits_each) => &self.digits,
            false => return false,
        };
        if !digits.iter().fold(true, |all, &it| all & is_digit(it, ten)) {
            return false;
        }
        out.push(ten);
        put_bytes(out, Some(&self.pattern));
        let (low, high) = digits.split_at(digits.len().div_ceil(2));
        out.extend(low.iter().zip(high).map(|(&low, &high)| value_of(low) | value_of(high) << 4));
        out.extend(low.get(high.len()).map(|&it| value_of(it)));
        true
    }

    /// Gives the number of digits.
    fn find_pattern(&mut self, text: &[u8], ten: u8) -> usize {
        self.pattern.clear();
        let (mut copied, mut at, mut digits) = (0, 0, 0);
        for run in text.split(|&it| !is_digit(it, ten)) {
            if run.len() >= MIN_RUN {
                put_bytes(&mut self.pattern, Some(&text[copied..at]));
                put(&mut self.pattern, run.len() as i64);
                (copied, digits) = (at + run.len(), digits + run.len());
            }
            at += run.len() + 1;
        }
        if copied < text.len() {
            put_bytes(&mut self.pattern, Some(&text[copied..]));
            put(&mut self.pattern, 0);
        }
        digits
    }

    /// Collects what is in the pattern's runs. False if anything else differs from it.
    fn gather(&mut self, texts: &[u8], len: usize, digits_each: usize) -> bool {
        self.digits.resize(texts.len() / len * digits_each, 0);
        let (mut at, mut gathered) = (0, 0);
        for (before, run) in runs(&self.pattern) {
            for byte in before {
                if !texts[at..].iter().step_by(len).all(|it| it == byte) {
                    return false;
                }
                at += 1;
            }
            copy_each(
                texts[at..].chunks(len),
                self.digits[gathered..].chunks_mut(digits_each),
                run,
            );
            (at, gathered) = (at + run, gathered + run);
        }
        true
    }
}

/// Adds the column's texts to `out`, unless they take over `most_bytes`. Gives the length of each.
pub fn decode(
    input: &mut &[u8],
    rows: usize,
    most_bytes: usize,
    scratch: &mut Vec<u8>,
    out: &mut Vec<u8>,
) -> Option<usize> {
    let (ten, pattern) = (*input.split_off_first()?, take_bytes(input)??);
    let (len, digits_each) = runs(pattern)
        .fold((0, 0), |(len, digits), (text, run)| (len + text.len() + run, digits + run));
    len.checked_mul(rows).filter(|&bytes| (1..=most_bytes).contains(&bytes) && digits_each > 0)?;
    let digits = digits_each * rows;
    let packed = input.split_off(..digits.div_ceil(2))?;
    let unpack = |out: &mut Vec<u8>| {
        let digit = move |value: u8| {
            value.wrapping_add(if value < 10 { b'0' } else { ten.wrapping_sub(10) })
        };
        out.extend(packed.iter().map(move |it| digit(it & 15)));
        out.extend(packed[..digits / 2].iter().map(move |it| digit(it >> 4)));
    };
    if digits_each == len {
        unpack(out);
        return Some(len);
    }
    scratch.clear();
    unpack(scratch);
    let (mut at, mut scattered) = (out.len(), 0);
    out.resize(at + len * rows, 0);
    for (before, run) in runs(pattern) {
        for &byte in before {
            out[at..].iter_mut().step_by(len).for_each(|it| *it = byte);
            at += 1;
        }
        if run > 0 {
            copy_each(scratch[scattered..].chunks(digits_each), out[at..].chunks_mut(len), run);
        }
        (at, scattered) = (at + run, scattered + run);
    }
    Some(len)
}
