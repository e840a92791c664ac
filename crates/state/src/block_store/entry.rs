//! The bytes of a block, which are the same in memory, in the cache and in the changelog.
//!
//! ```text
//! block = seed: u64, base expiry: i64, 0: u8, base birth: i56, entry*
//! entry = length of the rest, key length * 4 + flags, key, [[form], expiry - base, [birth - base], value]
//! ```
//!
//! An entry that removes its key has no expiry and no value, and one that never expires has no birth.
//! On an entry that goes on after its key, a removal's flag says that there is a form. The first is left out.
//!
//! In format 18 the first entry, whose length is never 0, follows the base expiry. No entry has a birth
//! there, and all count as born at age 0, which is when the job was upgraded.

use crate::cpu::{CACHE_LINE_BYTES, prefetch};
use crate::encoding::{DecodeError, Time, put, take, take_bytes};
use crate::schema::codec::Form;

const HEADER_BYTES: usize = 24;
const FORMAT_18_HEADER_BYTES: usize = 16;
const REMOVED_OR_HAS_FORM: usize = 1;
const COLLIDES: usize = 2;

/// An encoded key and value, and when they expire.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub form: Form,
    pub value: &'a [u8],
    /// `Time::MIN` if the entry removes its key.
    pub expiry: Time,
    /// The age clock's reading when it was written, or `Time::MIN` if age has no bearing on it.
    pub born: Time,
}

/// An entry as it lies in a block.
#[derive(Clone, Copy)]
pub(super) struct Stored<'a> {
    pub entry: Entry<'a>,
    /// Whether another live key may have the same fingerprint.
    pub collides: bool,
    pub bytes: usize,
}

/// What a block starts with.
#[derive(Clone, Copy)]
pub(super) struct Header {
    pub seed: u64,
    /// What its entries' expiries are counted from.
    expiry: Time,
    /// The same for their births, if they have any.
    born: Option<Time>,
}

impl Header {
    pub fn encode(seed: u64, expiry: Time, born: Time) -> [u8; HEADER_BYTES] {
        let words = [seed, expiry as u64, (born as u64) << 8].map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("three words")
    }

    #[inline]
    pub fn of(block: &[u8]) -> Result<Self, DecodeError> {
        let word = |at: usize| {
            block.as_chunks().0.get(at).map(|&it| Time::from_le_bytes(it)).ok_or(DecodeError)
        };
        let born = (header_bytes(block) == HEADER_BYTES).then(|| word(2)).transpose()?;
        Ok(Self { seed: word(0)? as u64, expiry: word(1)?, born: born.map(|it| it >> 8) })
    }
}

/// Where a block's first entry starts.
#[inline]
pub(super) fn header_bytes(block: &[u8]) -> usize {
    match block.get(FORMAT_18_HEADER_BYTES) {
        Some(0) => HEADER_BYTES,
        _ => FORMAT_18_HEADER_BYTES,
    }
}

fn zigzag(number: Time) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

fn varint_bytes(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

impl<'a> Entry<'a> {
    pub fn removal(key: &'a [u8]) -> Self {
        Self { key, form: Form::FIRST, value: &[], expiry: Time::MIN, born: Time::MIN }
    }

    /// One that stays until it is removed.
    pub fn lasting(key: &'a [u8], form: Form, value: &'a [u8]) -> Self {
        Self { key, form, value, expiry: Time::MAX, born: Time::MIN }
    }

    pub fn is_removal(self) -> bool {
        self.expiry == Time::MIN
    }

    /// The most that it takes in a block, unless its times are ages apart from the others.
    pub(super) fn max_bytes(self) -> usize {
        self.key.len() + self.value.len() + 20 + 5 * usize::from(self.form != Form::FIRST)
    }

    #[inline(always)]
    pub(super) fn put(self, out: &mut Vec<u8>, base: Header, collides: bool) {
        let head = self.key.len() << 2 | if collides { COLLIDES } else { 0 };
        let keyed_bytes = varint_bytes(head as u64) + self.key.len();
        if self.is_removal() {
            put(out, &(keyed_bytes, head | REMOVED_OR_HAS_FORM));
            return out.extend_from_slice(self.key);
        }
        let expiry = zigzag(self.expiry.wrapping_sub(base.expiry));
        let born = base.born.filter(|_| self.expiry != Time::MAX);
        let born = born.map(|base| zigzag(self.born.wrapping_sub(base)));
        let times_bytes = varint_bytes(expiry) + born.map_or(0, varint_bytes);
        let bytes = keyed_bytes + times_bytes + self.value.len();
        if self.form == Form::FIRST {
            put(out, &(bytes, head));
            out.extend_from_slice(self.key);
        } else {
            put(out, &(bytes + varint_bytes(self.form.0.into()), head | REMOVED_OR_HAS_FORM));
            out.extend_from_slice(self.key);
            put(out, &self.form);
        }
        put(out, &expiry);
        born.iter().for_each(|born| put(out, born));
        out.extend_from_slice(self.value);
    }
}

/// Takes the flags and the key from the front of an entry's body.
#[inline]
fn take_key<'a>(body: &mut &'a [u8]) -> Result<(usize, &'a [u8]), DecodeError> {
    let head = match **body {
        [head @ ..0x80, ref rest @ ..] => {
            *body = rest;
            usize::from(head)
        }
        _ => take(body)?,
    };
    Ok((head, body.split_off(..head >> 2).ok_or(DecodeError)?))
}

/// The entry that starts at `offset` in a block.
#[inline]
pub(super) fn entry_at(block: &[u8], offset: usize) -> Result<Stored<'_>, DecodeError> {
    let mut rest = block.get(offset..).ok_or(DecodeError)?;
    let mut body = take_bytes(&mut rest)?;
    let (head, key) = take_key(&mut body)?;
    let mut entry = Entry::removal(key);
    if head & REMOVED_OR_HAS_FORM == 0 || !body.is_empty() {
        let form = if head & REMOVED_OR_HAS_FORM == 0 { Form::FIRST } else { take(&mut body)? };
        let base = Header::of(block)?;
        let expiry = base.expiry.wrapping_add(take(&mut body)?);
        let born = match (expiry, base.born) {
            (Time::MAX, _) => Time::MIN,
            (_, Some(base)) => base.wrapping_add(take(&mut body)?),
            (_, None) => 0,
        };
        entry = Entry { key, form, value: body, expiry, born };
    }
    let (collides, bytes) = (head & COLLIDES != 0, block.len() - offset - rest.len());
    Ok(Stored { entry, collides, bytes })
}

/// The entries of a block that is known to be sound, oldest first.
pub(super) fn entries(block: &[u8]) -> impl Iterator<Item = Stored<'_>> {
    let mut offset = header_bytes(block);
    std::iter::from_fn(move || entry_at(block, offset).ok().inspect(|it| offset += it.bytes))
}

/// The offset of the key's last entry in a block that is known to be sound.
#[inline]
pub(super) fn find(block: &[u8], key: &[u8]) -> Option<usize> {
    // Each entry says where the next starts, so without this their cache misses come one by one.
    block.iter().step_by(CACHE_LINE_BYTES).for_each(prefetch);
    let (mut offset, mut found) = (header_bytes(block), None);
    // A usual entry has one byte of length and one of flags, so one word tells whether it can have the key.
    let start = key.iter().take(6).rfold(0, |word, &byte| word << 8 | u64::from(byte));
    let wanted = start << 16 | (key.len() as u64) << 10;
    let mask = match key.len() {
        len @ ..32 => u64::MAX >> (8 * (6 - len.min(6))) & !0x3ff,
        _ => 0,
    };
    loop {
        while let Some(word) = block.get(offset..offset + 8) {
            let word = u64::from_le_bytes(word.try_into().expect("eight bytes"));
            if word & 0x80 != 0 || (word ^ wanted) & mask == 0 {
                break;
            }
            offset += 1 + usize::from(word as u8);
        }
        let mut rest = block.get(offset..).unwrap_or_default();
        let Ok(mut body) = take_bytes(&mut rest) else { return found };
        if take_key(&mut body).is_ok_and(|(_, it)| it.last() == key.last() && it == key) {
            found = Some(offset);
        }
        offset = block.len() - rest.len();
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_last_entry_of_a_key_is_found_among_entries_of_any_size() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut block, mut offsets) =
            (Header::encode(1, 2, 3).to_vec(), std::collections::BTreeMap::new());
        let header = Header::of(&block).unwrap();
        for _ in 0..2_000 {
            let key = Vec::from_iter(
                (0..rng.random_range(0..40)).map(|_| u8::from(rng.random_bool(0.1))),
            );
            assert_eq!(find(&block, &key), offsets.insert(key.clone(), block.len()));
            let value = vec![0; rng.random_range(0..150)];
            let entry = Entry::lasting(&key, Form::FIRST, &value);
            if rng.random() { entry } else { Entry::removal(&key) }.put(
                &mut block,
                header,
                rng.random(),
            );
        }
    }
}
