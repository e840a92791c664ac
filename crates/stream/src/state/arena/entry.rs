//! The bytes of a block, which are the same in memory, in the cache and in the changelog.
//!
//! ```text
//! block = seed: u64, base: i64, entry*
//! entry = length of the rest, key length * 4 + flags, key, [[form], expiry - base, value]
//! ```
//!
//! An entry that removes its key has nothing after the key. Otherwise the flag that marks a removal says
//! that there is a form, which is left out if it is the [first](Form::FIRST).

use crate::Time;
use crate::encoding::{Misfit, put, take, take_bytes};
use crate::schema::Form;

pub(super) const HEADER_BYTES: usize = 16;
const REMOVED_OR_HAS_FORM: usize = 1;
const COLLIDES: usize = 2;

/// An encoded key and value, and when they expire.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub form: Form,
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

impl<'a> Entry<'a> {
    pub fn removal(key: &'a [u8]) -> Self {
        Self { key, form: Form::FIRST, value: &[], expiry: Time::MIN }
    }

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
            put(out, &(keyed_bytes, head | REMOVED_OR_HAS_FORM));
            return out.extend_from_slice(self.key);
        }
        let ahead = self.expiry.wrapping_sub(base);
        let zigzag = (ahead << 1 ^ ahead >> 63) as u64;
        let bytes = keyed_bytes + varint_bytes(zigzag) + self.value.len();
        if self.form == Form::FIRST {
            put(out, &(bytes, head));
            out.extend_from_slice(self.key);
        } else {
            put(out, &(bytes + varint_bytes(self.form.0.into()), head | REMOVED_OR_HAS_FORM));
            out.extend_from_slice(self.key);
            put(out, &self.form);
        }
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
    let (mut form, mut expiry) = (Form::FIRST, Time::MIN);
    if !body.is_empty() {
        if head & REMOVED_OR_HAS_FORM != 0 {
            form = take(&mut body)?;
        }
        expiry = parse_header(block)?.1.wrapping_add(take(&mut body)?);
    }
    let (collides, bytes) = (head & COLLIDES != 0, block.len() - offset - rest.len());
    Ok(Stored { entry: Entry { key, form, value: body, expiry }, collides, bytes })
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
        // The last few bytes tell most keys apart without a call, also those that end in a counter.
        let is_key = |it: &[u8]| it.last_chunk::<4>() == key.last_chunk() && it == key;
        if take_key(&mut body).is_ok_and(|(_, it)| is_key(it)) {
            found = Some(offset);
        }
    }
}
