//! The bytes of a block, which are the same in memory, in the cache and in the changelog.
//!
//! ```text
//! block = seed: u64, base: i64, entry*
//! entry = length of the rest, key length * 4 + flags, key, [expiry - base, value]
//! ```
//!
//! An entry that removes its key has no expiry and no value.

use crate::Time;
use crate::encoding::{Misfit, put, take, take_bytes};

pub(super) const HEADER_BYTES: usize = 16;
const REMOVED: usize = 1;
const COLLIDES: usize = 2;

/// An encoded key and value, and when they expire.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    /// `Time::MIN` if the entry removes its key.
    pub expiry: Time,
}

/// An entry as it lies in a block.
#[derive(Clone, Copy)]
pub(super) struct Stored<'a> {
    pub entry: Entry<'a>,
    /// Whether another live key may have the same fingerprint.
    pub collides: bool,
    pub bytes: usize,
}

pub(super) fn header(seed: u64, base: Time) -> [u8; HEADER_BYTES] {
    (u128::from(base as u64) << 64 | u128::from(seed)).to_le_bytes()
}

/// A block's seed, and the time that its expiries are counted from.
#[inline]
pub(super) fn parse_header(block: &[u8]) -> Result<(u64, Time), Misfit> {
    let both = u128::from_le_bytes(*block.first_chunk().ok_or(Misfit)?);
    Ok((both as u64, (both >> 64) as Time))
}

fn varint_bytes(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

impl Entry<'_> {
    pub fn is_removal(self) -> bool {
        self.expiry == Time::MIN
    }

    /// The most that it can take in a block.
    pub(super) fn max_bytes(self) -> usize {
        self.key.len() + self.value.len() + 20
    }

    #[inline]
    pub(super) fn put(self, out: &mut Vec<u8>, base: Time, collides: bool) {
        let head = self.key.len() << 2 | if collides { COLLIDES } else { 0 };
        let keyed_bytes = varint_bytes(head as u64) + self.key.len();
        if self.is_removal() {
            put(out, &(keyed_bytes, head | REMOVED));
            return out.extend_from_slice(self.key);
        }
        let ahead = self.expiry.wrapping_sub(base);
        let zigzag = (ahead << 1 ^ ahead >> 63) as u64;
        put(out, &(keyed_bytes + varint_bytes(zigzag) + self.value.len(), head));
        out.extend_from_slice(self.key);
        put(out, &zigzag);
        out.extend_from_slice(self.value);
    }
}

/// Takes the flags and the key from the front of an entry's body.
#[inline]
fn take_key<'a>(body: &mut &'a [u8]) -> Result<(usize, &'a [u8]), Misfit> {
    let head = match **body {
        [head @ ..0x80, ref rest @ ..] => {
            *body = rest;
            usize::from(head)
        }
        _ => take(body)?,
    };
    Ok((head, body.split_off(..head >> 2).ok_or(Misfit)?))
}

/// The entry that starts at `offset` in a block.
#[inline]
pub(super) fn entry_at(block: &[u8], offset: usize) -> Result<Stored<'_>, Misfit> {
    let mut rest = block.get(offset..).ok_or(Misfit)?;
    let mut body = take_bytes(&mut rest)?;
    let (head, key) = take_key(&mut body)?;
    let expiry = match head & REMOVED {
        0 => parse_header(block)?.1.wrapping_add(take(&mut body)?),
        _ => Time::MIN,
    };
    let (collides, bytes) = (head & COLLIDES != 0, block.len() - offset - rest.len());
    Ok(Stored { entry: Entry { key, value: body, expiry }, collides, bytes })
}

/// The entries of a block that is known to be sound, oldest first.
pub(super) fn entries(block: &[u8]) -> impl Iterator<Item = Stored<'_>> {
    let mut offset = HEADER_BYTES;
    std::iter::from_fn(move || entry_at(block, offset).ok().inspect(|it| offset += it.bytes))
}

/// The offset of the key's last entry in a block that is known to be sound.
#[inline]
pub(super) fn find(block: &[u8], key: &[u8]) -> Option<usize> {
    let (mut rest, mut found) = (&block[HEADER_BYTES..], None);
    loop {
        let offset = block.len() - rest.len();
        let Ok(mut body) = take_bytes(&mut rest) else { return found };
        // The last byte tells most keys apart without a call.
        if take_key(&mut body).is_ok_and(|(_, it)| it.last() == key.last() && it == key) {
            found = Some(offset);
        }
    }
}
