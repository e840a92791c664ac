//! Finding where JSON values end. Whatever these functions take is sound JSON in UTF-8.
//!
//! Each is given a whole text and a place in it, so that it can read eight bytes at a time.

/// A number of this many digits fits in 63 bits.
const MAX_DIGITS: usize = 18;
/// Far less than any parser's limit.
pub const MAX_DEPTH: u32 = 16;
/// A one in each byte.
const ONES: u64 = u64::MAX / 0xff;
const HIGH_BITS: u64 = 0x80 * ONES;
const POWERS_OF_TEN: [u64; 9] =
    [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];

/// Eight bytes, with zeros for those beyond the end.
#[inline(always)]
fn word_at(text: &[u8], at: usize) -> u64 {
    match (text.get(at..).and_then(<[u8]>::first_chunk), text.last_chunk()) {
        (Some(word), _) => u64::from_le_bytes(*word),
        (_, Some(last)) => {
            u64::from_le_bytes(*last).unbounded_shr(8 * (at + 8 - text.len()) as u32)
        }
        _ => text.iter().skip(at).rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// The value and the end of up to 18 digits that have no needless zero in front.
#[inline(always)]
pub fn whole(text: &[u8], start: usize) -> Option<(u64, usize)> {
    let (mut number, mut end) = (0_u64, start);
    loop {
        let word = word_at(text, end) ^ (0x30 * ONES);
        let count = ((word.wrapping_add(0x76 * ONES) | word) & HIGH_BITS).trailing_zeros() / 8;
        let digits = word.unbounded_shl(64 - 8 * count);
        let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
        let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
        let eight = fours.wrapping_mul(10_000 << 32 | 1) >> 32;
        number = number.wrapping_mul(POWERS_OF_TEN[count as usize]).wrapping_add(eight);
        end += count as usize;
        if count < 8 {
            let len = end - start;
            let is_plain = len == 1 || (2..=MAX_DIGITS).contains(&len) && text[start] != b'0';
            return is_plain.then_some((number, end));
        }
    }
}

/// The closing quote of a string without escapes, whose contents begin at `start`.
#[inline(always)]
pub fn plain_end(text: &[u8], start: usize) -> Option<usize> {
    let mut end = start;
    loop {
        let word = word_at(text, end);
        let below = |word: u64, limit: u64| word.wrapping_sub(limit * ONES);
        let (quotes, backslashes) = (word ^ (0x22 * ONES), word ^ (0x5c * ONES));
        let stops =
            (word | below(word, 0x20) | below(quotes, 1) | below(backslashes, 1)) & HIGH_BITS;
        end += stops.trailing_zeros() as usize / 8;
        if stops != 0 {
            return if *text.get(end)? == b'"' {
                Some(end)
            } else {
                plain_end_beyond_ascii(text, end)
            };
        }
    }
}

#[cold]
fn plain_end_beyond_ascii(text: &[u8], at: usize) -> Option<usize> {
    unescaped_end(text, at).filter(|&end| text[end] == b'"')
}

/// The next quote, backslash or control character.
fn unescaped_end(text: &[u8], at: usize) -> Option<usize> {
    let rest = text.get(at..)?;
    let len = rest.iter().position(|byte| matches!(byte, b'"' | b'\\' | ..0x20))?;
    str::from_utf8(&rest[..len]).is_ok().then_some(at + len)
}

pub fn skip_space(text: &[u8], mut at: usize) -> usize {
    while matches!(text.get(at), Some(b' ' | b'\t' | b'\n' | b'\r')) {
        at += 1;
    }
    at
}

/// The place after `byte` and the space around it, if that comes next.
pub fn past(byte: u8, text: &[u8], at: usize) -> Option<usize> {
    let at = skip_space(text, at);
    (*text.get(at)? == byte).then(|| skip_space(text, at + 1))
}

/// The end of any value that is nested no more than `depth` times.
pub fn value_end(text: &[u8], at: usize, depth: u32) -> Option<usize> {
    let word = |word: &str| text[at..].starts_with(word.as_bytes()).then_some(at + word.len());
    match *text.get(at)? {
        b'"' => string_end(text, at),
        b't' => word("true"),
        b'f' => word("false"),
        b'n' => word("null"),
        b'[' => list_end(text, at, b']', |at| value_end(text, at, depth.checked_sub(1)?)),
        b'{' => list_end(text, at, b'}', |at| {
            value_end(text, past(b':', text, string_end(text, at)?)?, depth.checked_sub(1)?)
        }),
        _ => number_end(text, at),
    }
}

/// The end of the array or object that opens at `at`. `item_end` is given the start of each item.
pub fn list_end(
    text: &[u8],
    at: usize,
    closer: u8,
    mut item_end: impl FnMut(usize) -> Option<usize>,
) -> Option<usize> {
    let mut at = skip_space(text, at + 1);
    if *text.get(at)? == closer {
        return Some(at + 1);
    }
    loop {
        at = skip_space(text, item_end(at)?);
        if *text.get(at)? == closer {
            return Some(at + 1);
        }
        at = past(b',', text, at)?;
    }
}

fn string_end(text: &[u8], at: usize) -> Option<usize> {
    let mut at = (*text.get(at)? == b'"').then_some(at + 1)?;
    loop {
        at = unescaped_end(text, at)?;
        at += match text[at..] {
            [b'"', ..] => return Some(at + 1),
            [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
            [b'\\', b'u', a, b, c, d, ..] if [a, b, c, d].iter().all(u8::is_ascii_hexdigit) => 6,
            _ => return None,
        };
    }
}

fn number_end(text: &[u8], at: usize) -> Option<usize> {
    let is_at = |at: usize, bytes: &[u8]| text.get(at).is_some_and(|it| bytes.contains(it));
    let digits_end = |at: usize| {
        let len = text.get(at..)?.iter().take_while(|it| it.is_ascii_digit()).count();
        (len > 0).then_some(at + len)
    };
    let mut at = at + usize::from(is_at(at, b"-"));
    at = if is_at(at, b"0") { at + 1 } else { digits_end(at)? };
    if is_at(at, b".") {
        at = digits_end(at + 1)?;
    }
    if is_at(at, b"eE") {
        at = digits_end(at + 1 + usize::from(is_at(at + 1, b"+-")))?;
    }
    Some(at)
}
