//! Short strings, stored in as few bits a character as their characters allow.
//!
//! ```text
//! packed = alphabet * 64 + length - 1: u8, codes          the first code in the lowest bits
//!        | 0xc0, 0xff, text                               if it has over 64 bytes
//! ```
//!
//! The second form starts as a text of the one byte 0xff would, which is not UTF-8.

use std::fmt;

use arrayvec::{ArrayString, ArrayVec};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::put;
use crate::id::Id;

const MAX_SHORT: usize = 64;
const MAX_LONG: usize = 512;
const LONG_HEAD: u8 = 0xc0;
const LONG_CODE: u8 = 0xff;

/// The characters of ids in common use, narrowest first: hashes, UUIDs, and names or base64url.
/// Any other text is stored as it is, as if by a fourth alphabet that has every byte.
const ALPHABETS: [&[u8]; 3] = [
    b"0123456789abcdef",
    b"0123456789abcdefABCDEF-_.:/+=#@|",
    b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_",
];
const BITS: [usize; 4] = [4, 5, 6, 8];
const ABSENT: u8 = 0x80;

/// For each byte, its code in each of the [`ALPHABETS`] or [`ABSENT`], and then the byte itself.
static CODES: [[u8; 4]; 256] = {
    let (mut codes, mut byte) = ([[ABSENT; 4]; 256], 0);
    while byte < 256 {
        codes[byte][3] = byte as u8;
        let mut alphabet = 0;
        while alphabet < ALPHABETS.len() {
            if byte < ALPHABETS[alphabet].len() {
                codes[ALPHABETS[alphabet][byte] as usize][alphabet] = byte as u8;
            }
            alphabet += 1;
        }
        byte += 1;
    }
    codes
};

/// A string of 1 to 512 bytes, for state that holds millions of them. Hex digits take half of their
/// usual room, a UUID five eighths and most names three quarters. One of over 64 bytes is not
/// made smaller, and takes two bytes more.
///
/// ```
/// let id = tagline_stream::Packed::new("9f86d081884c7d65").unwrap();
/// assert_eq!(id.text().as_str(), "9f86d081884c7d65");
/// ```
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Packed(Form);

#[derive(Clone, PartialEq, Eq, Hash)]
enum Form {
    Short(Short),
    Long(Box<str>),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Short {
    head: u8,
    codes: ArrayVec<u8, MAX_SHORT>,
}

/// The alphabet and the length that a head stands for.
fn unfold(head: u8) -> (usize, usize) {
    (usize::from(head) / MAX_SHORT, usize::from(head) % MAX_SHORT + 1)
}

impl Packed {
    /// Packs the text, unless it is empty or too long.
    #[inline]
    pub fn new(text: &str) -> Option<Self> {
        match text.len() {
            1..=MAX_SHORT => Some(Self(Form::Short(Short::new(text)))),
            length => (1..=MAX_LONG).contains(&length).then(|| Self(Form::Long(text.into()))),
        }
    }

    /// Adds the bytes that it is stored as. Serde would take them one at a time.
    #[inline]
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        let Form::Short(Short { head, codes }) = &self.0 else { return put(out, self) };
        out.push(*head);
        out.extend_from_slice(codes);
    }

    /// The text that was packed.
    pub fn text(&self) -> Id {
        match &self.0 {
            Form::Short(short) => Id::new(&short.text()),
            Form::Long(text) => Id::new(text),
        }
    }
}

impl Short {
    #[inline]
    fn new(text: &str) -> Self {
        Self::of_hex_words(text).unwrap_or_else(|| Self::of_any(text))
    }

    /// Packs a text in the first alphabet eight characters at a time, if none is left over.
    #[inline]
    fn of_hex_words(text: &str) -> Option<Self> {
        const ONES: u64 = u64::MAX / 0xff;
        let (words, []) = text.as_bytes().as_chunks() else { return None };
        let mut codes = ArrayVec::new();
        for &word in words {
            let word = u64::from_le_bytes(word);
            let digits = ((word & (ONES * 0x0f)) + 9 * (word >> 6 & ONES)) & (ONES * 0x0f);
            let letters = (digits + ONES * 6) >> 4 & ONES;
            if digits + ONES * u64::from(b'0') + letters * u64::from(b'a' - b'0' - 10) != word {
                return None;
            }
            let pairs = (digits | digits >> 4) & 0x00ff_00ff_00ff_00ff;
            let fours = (pairs | pairs >> 8) & 0x0000_ffff_0000_ffff;
            codes.try_extend_from_slice(&((fours | fours >> 16) as u32).to_le_bytes()).ok()?;
        }
        Some(Self { head: text.len() as u8 - 1, codes })
    }

    #[inline]
    fn of_any(text: &str) -> Self {
        let codes_of = |byte: &u8| CODES[usize::from(*byte)];
        let seen = text.bytes().fold(0, |seen, byte| seen | u32::from_le_bytes(codes_of(&byte)));
        let alphabet = (0..3).find(|&it| seen.to_le_bytes()[it] & ABSENT == 0).unwrap_or(3);
        // Eight codes fill a whole number of bytes.
        let (bits, mut all) = (BITS[alphabet], [0; MAX_SHORT]);
        for (number, group) in text.as_bytes().chunks(8).enumerate() {
            let word =
                group.iter().rfold(0, |word, it| word << bits | u64::from(codes_of(it)[alphabet]));
            all[number * bits..][..8].copy_from_slice(&word.to_le_bytes());
        }
        let mut codes = ArrayVec::from(all);
        codes.truncate((text.len() * bits).div_ceil(8));
        Self { head: (alphabet * MAX_SHORT + text.len() - 1) as u8, codes }
    }

    fn text(&self) -> ArrayString<MAX_SHORT> {
        let ((alphabet, len), mut text) = (unfold(self.head), ArrayString::new());
        let Some(characters) = ALPHABETS.get(alphabet) else {
            text.push_str(str::from_utf8(&self.codes).expect("checked when it was made"));
            return text;
        };
        let bits = BITS[alphabet];
        let words = self
            .codes
            .chunks(bits)
            .map(|it| it.iter().rfold(0, |word, &it| word << 8 | u64::from(it)));
        let codes = words.flat_map(|word| (0..8).map(move |at| (word >> (at * bits)) as usize));
        codes.take(len).for_each(|code| text.push(characters[code & ((1 << bits) - 1)].into()));
        text
    }
}

impl fmt::Display for Packed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text().fmt(f)
    }
}

impl fmt::Debug for Packed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.text())
    }
}

/// In JSON it is a plain string.
impl Serialize for Packed {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.serialize_str(&self.text());
        }
        let Short { head, codes } = match &self.0 {
            Form::Short(short) => short,
            Form::Long(text) => return (LONG_HEAD, LONG_CODE, text).serialize(serializer),
        };
        let mut tuple = serializer.serialize_tuple(1 + codes.len())?;
        tuple.serialize_element(head)?;
        codes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_str(Reader),
            false => deserializer.deserialize_tuple(1 + MAX_SHORT, Reader),
        }
    }
}

struct Reader;

impl<'de> Visitor<'de> for Reader {
    type Value = Packed;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string of 1 to 512 bytes")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Packed, E> {
        Packed::new(text).ok_or_else(|| E::invalid_length(text.len(), &self))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Packed, A::Error> {
        let mut next = || bytes.next_element::<u8>()?.ok_or_else(|| A::Error::custom("cut short"));
        let head = next()?;
        let (alphabet, len) = unfold(head);
        let codes = (0..(len * BITS[alphabet]).div_ceil(8)).map(|_| next());
        let codes: ArrayVec<u8, MAX_SHORT> = codes.collect::<Result<_, _>>()?;
        if head == LONG_HEAD && codes[0] == LONG_CODE {
            let text = bytes.next_element::<String>()?;
            return self.visit_str(&text.ok_or_else(|| A::Error::custom("cut short"))?);
        } else if alphabet == ALPHABETS.len() {
            str::from_utf8(&codes).map_err(A::Error::custom)?;
        }
        Ok(Packed(Form::Short(Short { head, codes })))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::encoding::{put, take};

    fn stored(text: &str) -> Vec<u8> {
        let mut bytes = Vec::new();
        put(&mut bytes, &Packed::new(text).unwrap());
        bytes
    }

    #[test]
    fn words_of_hex_digits_are_packed_as_any_text_is() {
        for (at, stray) in (0..16).flat_map(|at| ('\0'..='ÿ').map(move |stray| (at, stray))) {
            let mut text = String::from("0123456789abcdef");
            text.replace_range(at..16.min(at + stray.len_utf8()), &stray.to_string());
            assert!(Short::new(&text) == Short::of_any(&text), "{text:?}");
        }
    }

    #[test]
    fn common_ids_take_fewer_bytes_and_no_short_one_takes_more() {
        assert_eq!(stored("9f86d081884c7d65").len(), 1 + 8);
        assert_eq!(stored("123E4567-e89b-12d3-a456-426614174000").len(), 1 + 23);
        assert_eq!(stored("Acme-Corp_12").len(), 1 + 9);
        assert_eq!(stored("crème brûlée").len(), 1 + 15);
        assert_eq!(stored(&"0".repeat(512)).len(), 2 + 2 + 512);
        assert!(Packed::new("").is_none() && Packed::new(&"0".repeat(513)).is_none());
    }

    proptest! {
        #[test]
        fn any_text_comes_back_from_between_other_values(
            text in "[0-9a-f]{1,64}|[0-9a-fA-F_.:/+=#@|-]{1,64}|[0-9a-zA-Z_-]{1,64}|[ -~]{1,70}|.{1,128}"
        ) {
            let bytes = [&stored(&text)[..], &[7]].concat();
            let (packed, next): (Packed, u8) = take(&mut &bytes[..]).unwrap();
            prop_assert_eq!((packed.to_string(), next), (text.clone(), 7));
            let json = serde_json::to_string(&packed).unwrap();
            prop_assert_eq!(&json, &serde_json::to_string(&text).unwrap());
            prop_assert_eq!(serde_json::from_str::<Packed>(&json).unwrap(), packed);
        }

        #[test]
        fn no_stored_bytes_make_it_panic(bytes: Vec<u8>) {
            let _ = take::<Packed>(&mut &bytes[..]).map(|it| it.text());
        }
    }
}
